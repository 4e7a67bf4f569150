//! When each streamed batch has become *ready*: the streams hold the counterparts of most of its
//! confirmations, so a block can settle its trades.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use hinterland_types::clock::Instant;
use hinterland_types::{Batch, BatchId};

/// A batch is ready once at most one in this many of its confirmations awaits a counterpart.
const AWAITED_DIVISOR: usize = 8;
/// A batch is ready after this long in any case.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A batch is forgotten after this long. Its time of arrival then orders it.
const RETENTION_TIME: Duration = Duration::from_secs(5);

/// Numbers the batches in order of recording, and wraps around.
pub(super) type BatchNumber = u32;

struct Progress {
    id: BatchId,
    /// The matches that the batch needs to be ready.
    missing_count: usize,
    /// In the future while `missing_count` is positive, unless `MAX_WAIT` has passed.
    ready_at: Instant,
}

#[derive(Default)]
pub(super) struct Readiness {
    batches: VecDeque<Progress>,
    first_number: BatchNumber,
    numbers: HashMap<BatchId, BatchNumber>,
}

impl Readiness {
    pub fn get_next_number(&self) -> BatchNumber {
        self.first_number.wrapping_add(self.batches.len() as BatchNumber)
    }

    /// Records the batch of `get_next_number`, of which `awaited_count` confirmations await counterparts.
    pub fn record_batch(&mut self, now: Instant, batch: &Batch, awaited_count: usize) {
        self.remove_old_batches(now);
        let missing_count = awaited_count.saturating_sub(batch.trade_count() / AWAITED_DIVISOR);
        let ready_at = if missing_count == 0 { now } else { now + MAX_WAIT };
        self.numbers.insert(batch.id(), self.get_next_number());
        self.batches.push_back(Progress { id: batch.id(), missing_count, ready_at });
    }

    /// Records the counterpart of an awaited confirmation of the batch `number`.
    #[inline]
    pub fn record_match(&mut self, now: Instant, number: BatchNumber) {
        let index = number.wrapping_sub(self.first_number) as usize;
        if let Some(progress @ Progress { missing_count: 1.., .. }) = self.batches.get_mut(index) {
            progress.missing_count -= 1;
            if progress.missing_count == 0 {
                progress.ready_at = progress.ready_at.min(now);
            }
        }
    }

    /// Returns when `batch` has become ready, or will at the latest.
    pub fn find_ready_time(&self, batch: &Batch) -> Option<Instant> {
        let index = self.numbers.get(&batch.id())?.wrapping_sub(self.first_number);
        Some(self.batches[index as usize].ready_at)
    }

    fn remove_old_batches(&mut self, now: Instant) {
        while let Some(old) = self.batches.pop_front_if(|old| old.ready_at + RETENTION_TIME <= now)
        {
            self.numbers.remove(&old.id);
            self.first_number = self.first_number.wrapping_add(1);
        }
    }
}
