//! Bounds the pending confirmations of each participant, and their sum over all participants.
//!
//! Each participant has an equal share of `RESERVED_UNITS`. What it holds beyond that share counts
//! against a pool that all have in common.

use std::sync::OnceLock;

use hinterland_types::Rules;

use crate::state::State;

const RESERVED_UNITS: u64 = 250_000;

/// The quota during one block. Released units return to the pool only in the next block, so that
/// after a refusal only a final result of the same participant lets it store another confirmation.
pub(crate) struct PendingQuota<'a> {
    parent: &'a State,
    participant_limit: u64,
    fair_share: u64,
    pool_limit: u64,
    /// The units of the pool that the parent's accounts hold. Most blocks do not need it.
    inherited_pool_units: OnceLock<u64>,
    added_pool_units: u64,
}

impl<'a> PendingQuota<'a> {
    pub fn new(parent: &'a State, rules: Rules) -> Self {
        let participant_limit = parent.directory.settings().pending_quota.into();
        let fair_share = match rules.min_quota_pool_units {
            Some(_) => RESERVED_UNITS / parent.directory.participants().len() as u64,
            None => participant_limit,
        };
        Self {
            parent,
            participant_limit,
            fair_share,
            // One participant can always reach its quota.
            pool_limit: rules.min_quota_pool_units.unwrap_or(0).max(participant_limit),
            inherited_pool_units: OnceLock::new(),
            added_pool_units: 0,
        }
    }

    #[inline]
    pub fn has_capacity(&self, pending_count: u64) -> bool {
        pending_count < self.participant_limit
            && (pending_count < self.fair_share
                || self.count_inherited_units() + self.added_pool_units < self.pool_limit)
    }

    /// Records that a participant's greatest `pending_count` in this block has risen
    /// from `old_peak` to `new_peak`.
    #[inline]
    pub fn record_peak(&mut self, old_peak: u64, new_peak: u64) {
        self.added_pool_units += new_peak.saturating_sub(old_peak.max(self.fair_share));
    }

    fn count_inherited_units(&self) -> u64 {
        *self.inherited_pool_units.get_or_init(|| {
            let indexes = 0..self.parent.directory.participants().len();
            let counts = indexes.map(|index| self.parent.get_account(index).pending_count);
            counts.map(|count| count.saturating_sub(self.fair_share)).sum()
        })
    }
}
