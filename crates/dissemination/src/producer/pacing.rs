//! Keeps counterparties at the same pace during an overload (`journal/data-path/matching.md`).
//!
//! A trade settles at the pace of its slower side. With equal shares alone, small participants stay
//! current while large ones fall behind, and blocks fill with confirmations that cannot settle yet.
//! The oldest batch of a backlog is the one whose counterparts are already in the streams, so the
//! batches that match go first, at whichever producer they wait.

use std::time::Duration;

use hinterland_types::{MAX_BATCH_CONFIRMATIONS, Name, Role};

use super::queued_batch::{QueuedBatch, SampledTrade};
use super::unmatched::{Participant, RECENT_BLOCK_COUNT, Unmatched};
use crate::context::Context;

/// The limits below are fractions of `pending_quota`, up to the default size of the ledger's pool.
const MAX_POOL_SIZE: usize = 500_000;
/// Whole batches are too coarse to keep within a lower quota, so waiting would only delay the retries.
const MIN_POOL_SIZE: usize = 10 * MAX_BATCH_CONFIRMATIONS;
/// The bounds on the part of an allowance that is equal for all. The upper allows one full batch.
const MIN_BASE_ALLOWANCE: usize = 32;
const MAX_BASE_ALLOWANCE: usize = 3 * MAX_BATCH_CONFIRMATIONS / 2;
/// While blocks are full, a signer waits from this fraction of its allowance on. A trade whose sides execute in
/// different blocks costs every node more CPU time.
const FULL_BLOCK_DIVISOR: usize = 3;
/// A batch waits at most this long, unless its counterparties are catching up. Its result then
/// follows within 5 s.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Once half of the pool is in use, a signer may use this fraction of the next quarter's free space for
/// confirmations that seem to be withheld.
const WITHHELD_SHARE_DIVISOR: usize = 12;
/// Nobody waits for a counterparty without a batch in this time, because it may be waiting too. A
/// client backs off for up to 1 s.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Congestion {
    None,
    /// The links or the blocks have lately carried less than was offered.
    Recent,
    /// The next block will be full in any case, so holding a batch back costs no goodput.
    FullBacklog,
}

pub(super) fn get_pool_size(context: &Context) -> usize {
    (context.directory.settings().pending_quota as usize).clamp(MIN_POOL_SIZE, MAX_POOL_SIZE)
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
    /// congestion, that matters only if the counterparties are far behind, as when a client is slow.
    pub fn is_ahead(
        &self,
        context: &Context,
        queued: &QueuedBatch,
        congestion: Congestion,
    ) -> bool {
        let is_congested = congestion != Congestion::None;
        let pool_size = get_pool_size(context);
        let is_paced = is_congested || self.totals().surplus > pool_size / 4;
        let Some(signer) = queued.signer_index.filter(|_| is_paced) else { return false };
        let participant = self.get_participant(signer);
        // A counterparty that has yet to reach a burst in its backlog also seems to withhold it.
        let free_count = (pool_size * 3 / 4).saturating_sub(self.count_units());
        let counts_withheld = is_congested
            && free_count < pool_size / 4
            && participant.unmatched_count > free_count / WITHHELD_SHARE_DIVISOR;
        let surplus =
            if counts_withheld { participant.unmatched_count } else { participant.surplus };
        // All producers see the same remainder, so only the signer's next batch may use it up. It may
        // also exceed it, or two signers with large batches would wait for each other.
        let is_next = (participant.latest_nonce)
            .is_none_or(|latest| queued.batch.nonce().get_sequence_distance(latest) <= 1);
        let allowance = self.get_allowance(context, participant);
        let max_surplus = match congestion {
            Congestion::FullBacklog => (allowance / FULL_BLOCK_DIVISOR).max(MIN_BASE_ALLOWANCE),
            _ => allowance,
        };
        let max_growth = match max_surplus.checked_sub(surplus) {
            Some(_) if is_next => allowance - surplus + participant.recent_match_count,
            Some(remainder) => remainder / context.chain.count_nodes(Role::Producer),
            None => 0,
        };
        if queued.batch.trade_count() <= max_growth
            || self.estimate_growth(context, signer, queued, counts_withheld) <= max_growth
        {
            return false;
        }
        let is_far_behind = |trade: &SampledTrade| {
            let pair = trade.counterparty.map(|index| self.get_pair(signer, index));
            pair.is_some_and(|pair| pair.get_surplus() > pool_size / 50)
        };
        let follows_matches = is_congested
            || self.is_surplus_critical(context)
            || queued.sample.iter().any(is_far_behind);
        let waiting_since = match follows_matches {
            true => queued.admitted_at.max(participant.matched_at),
            false => queued.admitted_at,
        };
        counts_withheld || context.now() < waiting_since + MAX_WAIT
    }

    /// Returns whether the surpluses keep growing in spite of pacing, so that its timeouts would fill the pool.
    fn is_surplus_critical(&self, context: &Context) -> bool {
        self.totals().surplus > get_pool_size(context) / 3
    }

    /// Returns whether the streams hold the counterparts of at least about half of the trades of `queued`.
    pub fn is_mostly_matched(&self, queued: &QueuedBatch) -> bool {
        let is_matched = |trade: &&SampledTrade| self.find_signer(trade.identity).is_some();
        queued.sample.iter().filter(is_matched).count() >= queued.sample.len().div_ceil(2).max(1)
    }

    /// Estimates what `queued` would add to the surplus of `signer`, less what it would match.
    fn estimate_growth(
        &self,
        context: &Context,
        signer: usize,
        queued: &QueuedBatch,
        counts_withheld: bool,
    ) -> usize {
        let silence_timeout =
            if self.is_surplus_critical(context) { MAX_WAIT } else { SILENCE_TIMEOUT };
        let is_active = |&counterparty: &usize| {
            let streamed_at = self.get_participant(counterparty).streamed_at;
            streamed_at.is_some_and(|streamed_at| context.now() < streamed_at + silence_timeout)
        };
        let (mut match_count, mut addition) = (0, 0);
        for trades in queued.sample.chunk_by(|left, right| left.counterparty == right.counterparty)
        {
            let mut new_count = 0;
            for trade in trades {
                match self.find_signer(trade.identity) {
                    Some(first_signer) => match_count += usize::from(first_signer != signer),
                    None => new_count += 1,
                }
            }
            let counterparty = trades[0].counterparty.filter(|_| new_count > 0).filter(is_active);
            let size = queued.scale_count(new_count);
            addition += match counterparty.map(|index| self.get_pair(signer, index).get_capacity())
            {
                None => 0,
                Some(_) if counts_withheld => size,
                // A single trade also stands for the counterparties that the sample has missed.
                Some(1..) if new_count == 1 => size,
                Some(capacity) => size.min(capacity),
            };
        }
        addition.saturating_sub(queued.scale_count(match_count))
    }
}

#[cfg(test)]
mod tests;
