//! Which participants have run ahead of their counterparties during an overload.
//!
//! A confirmation that is stored as pending costs several times as much as one that finds its match
//! in the same block. With equal shares, small participants stay current while large ones fall
//! behind, and the blocks fill with such confirmations.

use std::time::Duration;

use hinterland_types::MAX_BATCH_CONFIRMATIONS;

use crate::Instant;

/// An overload ends this long after the last refusal.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct PendingSurplus {
    /// By participant index, the lowest number of pending confirmations since the overload began.
    /// Those wait for another reason.
    baselines: Vec<u64>,
    /// By participant index, the number of further pending confirmations.
    surpluses: Vec<u64>,
    overloaded_until: Instant,
}

impl PendingSurplus {
    pub fn record_refusal(&mut self, now: Instant) {
        self.overloaded_until = now + OVERLOAD_DURATION;
    }

    pub fn record_pending_counts(&mut self, now: Instant, pending_counts: &[u64]) {
        let is_overloaded = now < self.overloaded_until;
        self.baselines.resize(pending_counts.len(), u64::MAX);
        self.surpluses.clear();
        for (baseline, &count) in self.baselines.iter_mut().zip(pending_counts) {
            *baseline = if is_overloaded { count.min(*baseline) } else { count };
            self.surpluses.push(count - *baseline);
        }
    }

    /// Returns whether the participant's surplus exceeds one batch and an equal share of `budget`.
    pub fn is_ahead(&self, participant_index: usize, budget: usize) -> bool {
        let limit = (budget / self.surpluses.len().max(1)).max(MAX_BATCH_CONFIRMATIONS);
        self.surpluses.get(participant_index).is_some_and(|&surplus| surplus > limit as u64)
    }
}

#[cfg(test)]
mod tests;
