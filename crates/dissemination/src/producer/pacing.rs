//! Keeps counterparties at the same pace during an overload (`journal/data-path/matching.md`).
//!
//! A trade settles at the pace of its slower side. With equal shares alone, small participants stay
//! current while large ones fall behind, and blocks fill with confirmations that cannot settle yet.
//! The oldest batch of a backlog is the one whose counterparts are already in the streams, so the
//! batches that match go first, at whichever producer they wait.
//!
//! Pacing cannot keep the chain idle (`journal/data-path/pacing-lock.md`). Blocks that are not full end
//! the congestion. From then on only a signer whose surplus exceeds its deficit waits, and not all can be
//! such signers. Batches that wait never keep the others out of the queue.

use std::time::Duration;

use hinterland_types::{MAX_BATCH_CONFIRMATIONS, Name};

use super::queued_batch::{Effect, QueuedBatch, SampledTrade};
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
/// Each turn of a signer examines many of its batches, so their estimates are reused for this long.
const EFFECT_LIFETIME: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Congestion {
    None,
    /// The streams have lately held more than one block.
    RecentBacklog,
    /// The links have lately carried less than was offered.
    SaturatedLinks,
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

    /// Returns the lead up to which `participant` is not ahead: an equal share of one budget, and a share of
    /// another by its recent matches.
    fn get_allowance(
        &self,
        context: &Context,
        participant: Participant,
        congestion: Congestion,
    ) -> usize {
        let totals = self.totals();
        let pool_size = get_pool_size(context);
        let equal_share = pool_size / 10 / totals.active_count.max(1);
        let budget = match congestion {
            // The chain may be able to carry more. A budget that followed the goodput would keep that low.
            Congestion::None | Congestion::RecentBacklog => pool_size / 5,
            // About this much is matched while the producers learn of a batch.
            Congestion::SaturatedLinks | Congestion::FullBacklog => {
                (totals.recent_match_count / (4 * RECENT_BLOCK_COUNT)).min(pool_size / 5)
            }
        };
        equal_share.clamp(MIN_BASE_ALLOWANCE, MAX_BASE_ALLOWANCE)
            + budget * participant.recent_match_count / totals.recent_match_count.max(1)
    }

    /// Returns whether `size` further confirmations may pass although their signers are ahead. Without
    /// congestion, pacing matters only if counterparties are far behind, as when a client is slow.
    pub fn has_spare_space(&self, context: &Context, congestion: Congestion, size: usize) -> bool {
        congestion == Congestion::None && self.totals().surplus + size <= get_pool_size(context) / 4
    }

    /// Returns whether `queued` would take its signer too far ahead of its counterparties.
    pub fn is_ahead(
        &self,
        context: &Context,
        queued: &QueuedBatch,
        congestion: Congestion,
    ) -> bool {
        let Some(signer) = queued.signer_index else { return false };
        let is_congested = congestion != Congestion::None;
        let pool_size = get_pool_size(context);
        let participant = self.get_participant(signer);
        // A counterparty that has yet to reach a burst in its backlog also seems to withhold it.
        let free_count = (pool_size * 3 / 4).saturating_sub(self.count_units());
        let counts_withheld = is_congested
            && free_count < pool_size / 4
            && participant.unmatched_count > free_count / WITHHELD_SHARE_DIVISOR;
        let lead = match congestion {
            // The deficits add up to the surpluses, so some signer of any cycle has no lead.
            Congestion::None => participant.surplus.saturating_sub(participant.deficit),
            _ if counts_withheld => participant.unmatched_count,
            _ => participant.surplus,
        };
        let allowance = self.get_allowance(context, participant, congestion);
        let max_lead = match congestion {
            Congestion::FullBacklog => (allowance / FULL_BLOCK_DIVISOR).max(MIN_BASE_ALLOWANCE),
            _ => allowance,
        };
        // Other producers may be sending the preceding batches, so those use up the remainder first. The
        // next batch may exceed it, or two signers with large batches would wait for each other.
        let preceding_count = participant.count_preceding_batches(queued.batch.nonce());
        let max_size = max_lead.saturating_sub(lead) / (preceding_count + 1);
        let max_growth = match preceding_count == 0 && lead <= max_lead {
            true if lead == 0 && !is_congested => usize::MAX,
            true => allowance - lead + participant.recent_match_count,
            false => 0,
        };
        if queued.batch.trade_count() <= max_size.max(max_growth) {
            return false;
        }
        let effect @ Effect { match_count, .. } = self.get_effect(context, queued);
        let addition = if counts_withheld { effect.gross_addition } else { effect.addition };
        if addition + match_count <= max_size || addition <= match_count + max_growth {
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
    pub fn is_mostly_matched(&self, context: &Context, queued: &QueuedBatch) -> bool {
        self.get_effect(context, queued).is_mostly_matched
    }

    fn get_effect(&self, context: &Context, queued: &QueuedBatch) -> Effect {
        let cached = queued.effect.get().filter(|effect| context.now() < effect.expires_at);
        let effect = cached.unwrap_or_else(|| self.estimate_effect(context, queued));
        queued.effect.set(Some(effect));
        effect
    }

    fn estimate_effect(&self, context: &Context, queued: &QueuedBatch) -> Effect {
        let silence_timeout =
            if self.is_surplus_critical(context) { MAX_WAIT } else { SILENCE_TIMEOUT };
        let is_active = |&counterparty: &usize| {
            let streamed_at = self.get_participant(counterparty).streamed_at;
            streamed_at.is_some_and(|streamed_at| context.now() < streamed_at + silence_timeout)
        };
        let (mut match_count, mut addition, mut gross_addition) = (0, 0, 0);
        for trades in queued.sample.chunk_by(|left, right| left.counterparty == right.counterparty)
        {
            let mut new_count = 0;
            for trade in trades {
                match self.find_signer(trade.identity) {
                    None => new_count += 1,
                    first_signer => match_count += usize::from(first_signer != queued.signer_index),
                }
            }
            let counterparty = trades[0].counterparty.filter(|_| new_count > 0).filter(is_active);
            let Some((signer, counterparty)) = queued.signer_index.zip(counterparty) else {
                continue;
            };
            let size = queued.scale_count(new_count);
            gross_addition += size;
            addition += match self.get_pair(signer, counterparty).get_capacity() {
                // A single trade also stands for the counterparties that the sample has missed.
                1.. if new_count == 1 => size,
                capacity => size.min(capacity),
            };
        }
        Effect {
            match_count: queued.scale_count(match_count),
            is_mostly_matched: match_count >= queued.sample.len().div_ceil(2).max(1),
            addition,
            gross_addition,
            expires_at: context.now() + EFFECT_LIFETIME,
        }
    }
}

#[cfg(test)]
mod progress_tests;
#[cfg(test)]
mod tests;
