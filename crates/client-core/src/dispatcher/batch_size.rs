//! The size of the batches into which a backlog is cut.
//!
//! About half of a member's latest batch stays pending until its counterparties have caught up. In an
//! overload, full batches of thousands of members would exceed the ledger's pool
//! (`journal/data-path/long-overloads.md`).

use std::time::{Duration, Instant};

/// The members divide this many confirmations equally, which is a quarter of the pool.
const SHARED_COUNT: usize = 125_000;
/// A smaller batch would cost a node far more for its signature than for its trades.
const MIN_SIZE: usize = 32;
/// The network counts as overloaded for this long after a refusal. It exceeds the longest backoff.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct BatchSize {
    refused_at: Option<Instant>,
    /// The confirmations of this client in the latest block, or half of the previous value if that is more.
    executed_count: usize,
}

impl BatchSize {
    pub fn record_refusal(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    pub fn record_block(&mut self, executed_count: usize) {
        self.executed_count = executed_count.max(self.executed_count / 2);
    }

    /// In an overload, a batch holds what one block executes of this client, or an equal share.
    pub fn get_limit(&self, now: Instant, member_count: u32) -> usize {
        if self.refused_at.is_none_or(|refused_at| now >= refused_at + OVERLOAD_TIMEOUT) {
            return usize::MAX;
        }
        (SHARED_COUNT / member_count.max(1) as usize).max(self.executed_count).max(MIN_SIZE)
    }
}
