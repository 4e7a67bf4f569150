//! Keeps counterparties at the same pace during an overload (`journal/data-path/matching.md`).
//!
//! A trade settles at the pace of its slower side. With equal shares alone, small participants stay
//! current while large ones fall behind, and blocks fill with confirmations that cannot settle yet.
//! The oldest batch of a backlog is the one whose counterparts are already in the streams, so the
//! batches that match go first, at whichever producer they wait.

use std::time::Duration;

use hinterland_types::{Batch, Intent, MAX_BATCH_CONFIRMATIONS, Name};

use super::queue::QueuedBatch;
use super::unmatched::{Participant, RECENT_BLOCK_COUNT, Unmatched};
use crate::context::Context;

/// The limits below are fractions of `pending_quota`, up to the default size of the ledger's pool.
const MAX_POOL_SIZE: usize = 500_000;
/// Whole batches are too coarse to keep within a lower quota, so waiting would only delay the retries.
const MIN_POOL_SIZE: usize = 10 * MAX_BATCH_CONFIRMATIONS;
/// The bounds on the part of an allowance that is equal for all. The upper allows one full batch.
const MIN_BASE_ALLOWANCE: usize = 32;
const MAX_BASE_ALLOWANCE: usize = 3 * MAX_BATCH_CONFIRMATIONS / 2;
/// A batch waits at most this long while no counterparty matches a confirmation of its signer.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// Nobody waits for a counterparty without a batch in this time, because it may be waiting too. A
/// client backs off for up to 1 s.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The number of trades from which the effect of a batch is estimated.
const SAMPLE_SIZE: usize = 16;

fn get_pool_size(context: &Context) -> usize {
    (context.directory.settings().pending_quota as usize).clamp(MIN_POOL_SIZE, MAX_POOL_SIZE)
}

/// Returns the number of trades for which each sample of `batch` stands.
fn get_stride(batch: &Batch) -> usize {
    batch.trade_count().div_ceil(SAMPLE_SIZE).max(1)
}

fn iter_samples(batch: &Batch) -> impl ExactSizeIterator<Item = usize> {
    let stride = get_stride(batch);
    (stride / 2..batch.trade_count()).step_by(stride)
}

impl Unmatched {
    /// Returns the part of `capacity` that corresponds to the recent matches of `signer`.
    pub fn get_proportional_share(
        &self,
        context: &Context,
        signer: Name,
        capacity: usize,
    ) -> usize {
        let index = context.directory.find_participant_index(signer);
        let match_count = index.map_or(0, |index| self.get_participant(index).recent_match_count);
        capacity * match_count / self.totals().recent_match_count.max(match_count).max(1)
    }

    /// Returns the surplus up to which `participant` is not ahead: an equal share, and what it matches
    /// while its counterparties' producers learn of its confirmations.
    fn get_allowance(&self, context: &Context, participant: Participant) -> usize {
        let totals = self.totals();
        let budget = get_pool_size(context) / 10;
        let equal_share = budget / totals.active_count.max(1);
        let divisor = (4 * RECENT_BLOCK_COUNT).max(totals.recent_match_count / (2 * budget));
        equal_share.clamp(MIN_BASE_ALLOWANCE, MAX_BASE_ALLOWANCE)
            + participant.recent_match_count / divisor
    }

    /// Returns whether `queued` would take its signer too far ahead of its counterparties. Without
    /// congestion, only the quota limits that.
    pub fn is_ahead(&self, context: &Context, queued: &QueuedBatch, is_congested: bool) -> bool {
        let batch = &queued.batch;
        let pool_size = get_pool_size(context);
        if !is_congested && self.count_confirmations() <= pool_size / 4 {
            return false;
        }
        let Some(signer) = context.directory.find_participant_index(batch.signer()) else {
            return false;
        };
        let participant = self.get_participant(signer);
        // A counterparty that has yet to reach a burst in its backlog also seems to withhold it.
        let counts_withheld = is_congested
            && self.count_confirmations() > pool_size / 2
            && participant.unmatched_count > pool_size / 50;
        let surplus =
            if counts_withheld { participant.unmatched_count } else { participant.surplus };
        let allowance = self.get_allowance(context, participant);
        // With spare capacity, other members' confirmations must not tie a signer to a slow counterparty.
        let follows_matches = is_congested || participant.unmatched_count > pool_size / 4;
        let is_overdue = match follows_matches {
            true => {
                context.now() >= queued.admitted_at.max(participant.matched_at) + MAX_WAIT
                    && self.totals().surplus < pool_size / 3
            }
            false => context.now() >= queued.admitted_at + MAX_WAIT,
        };
        if is_overdue || surplus + batch.trade_count() <= allowance {
            return false;
        }
        // Two signers whose batches exceed their allowances would otherwise wait for each other.
        let max_growth = (allowance.checked_sub(surplus))
            .map_or(0, |remainder| remainder + participant.recent_match_count);
        self.estimate_growth(context, signer, batch, counts_withheld) > max_growth
    }

    /// Returns whether the counterparts of the first, middle and last trade of `batch` are in a stream.
    pub fn has_counterparts(&self, batch: &Batch) -> bool {
        let identities = &batch.get_digests().identities;
        let samples = [identities.first(), identities.get(identities.len() / 2), identities.last()];
        samples
            .into_iter()
            .all(|sample| sample.is_some_and(|&identity| self.find_signer(identity).is_some()))
    }

    /// Returns whether the streams hold the counterparts of at least about half of the trades of `batch`.
    pub fn is_mostly_matched(&self, batch: &Batch) -> bool {
        let identities = &batch.get_digests().identities;
        let samples = iter_samples(batch);
        let min_count = samples.len().div_ceil(2).max(1);
        samples.filter(|&index| self.find_signer(identities[index]).is_some()).count() >= min_count
    }

    /// Estimates what `batch` would add to the surplus of `signer`, less what it would match.
    fn estimate_growth(
        &self,
        context: &Context,
        signer: usize,
        batch: &Batch,
        counts_withheld: bool,
    ) -> usize {
        if batch.intent() == Intent::Withdraw {
            return 0;
        }
        let stride = get_stride(batch);
        let mut match_count = 0;
        let mut counterparties = Vec::with_capacity(SAMPLE_SIZE);
        for trade_index in iter_samples(batch) {
            let trade = batch.get_trade(trade_index);
            match self.find_signer(batch.get_digests().identities[trade_index]) {
                Some(first_signer) => match_count += stride * usize::from(first_signer != signer),
                None if trade.has_party(batch.signer()) => {
                    let name =
                        if *trade.buyer == batch.signer() { trade.seller } else { trade.buyer };
                    counterparties.extend(context.directory.find_participant_index(*name));
                }
                None => {}
            }
        }
        counterparties.retain(|&index| {
            let streamed_at = self.get_participant(index).streamed_at;
            streamed_at.is_some_and(|streamed_at| context.now() < streamed_at + SILENCE_TIMEOUT)
        });
        counterparties.sort_unstable();
        let additions = counterparties.chunk_by(usize::eq).map(|samples| {
            let size = stride * samples.len();
            match self.get_surplus_capacity(signer, samples[0]) {
                _ if counts_withheld => size,
                // A single sample also stands for the counterparties that the others have missed.
                1.. if samples.len() == 1 => size,
                capacity => size.min(capacity),
            }
        });
        additions.sum::<usize>().saturating_sub(match_count)
    }
}

#[cfg(test)]
mod tests;
