//! Limits the CPU time that all clients' reads of history take on a node without a member index.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::Rate;
use crate::budget::{TokenBucket, read_cpu_clock_us};

/// Reads take turns, so the budget is overdrawn by at most one of them.
pub struct HistoryBudget(Arc<Mutex<TokenBucket>>);

/// The right to read until it is dropped.
pub struct HistoryPermit(OwnedMutexGuard<TokenBucket>);

impl HistoryBudget {
    pub fn new(cpu_time_us: Rate) -> Self {
        Self(Arc::new(TokenBucket::new(cpu_time_us).into()))
    }

    /// Waits for the earlier reads, and then until the budget is not overdrawn.
    pub async fn acquire_permit(&self) -> HistoryPermit {
        let bucket = self.0.clone().lock_owned().await;
        bucket.wait_for_balance().await;
        HistoryPermit(bucket)
    }
}

impl HistoryPermit {
    /// Charges the CPU time of the calling thread since its clock showed `start_us`.
    pub fn charge_cpu_time(self, start_us: u64) {
        self.0.charge_amount(read_cpu_clock_us() - start_us);
    }
}
