//! Hints that load memory into the processor's cache before it is read. They change no result.
//!
//! A block's batches have arrived long before it executes, and most are too short for the processor's own
//! prefetcher. Each of their allocations would cost a cache miss.

use std::ops::Range;
use std::sync::Arc;

use crate::Batch;

const CACHE_LINE_BYTES: usize = 64;
/// The processor's prefetcher has recognised a sequential read by then.
const MAX_PREFETCH_BYTES: usize = 1_024;
/// The number of batches whose processing takes longer than a cache miss.
const BATCH_DISTANCE: usize = 2;

/// Starts to load `value`, or its start if it is long.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let length = size_of_val(value).min(MAX_PREFETCH_BYTES);
    let prefetch_byte = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    (0..length.div_ceil(CACHE_LINE_BYTES)).for_each(|line| prefetch_byte(line * CACHE_LINE_BYTES));
    if length > align_of_val(value) {
        prefetch_byte(length - 1);
    }
}

/// Iterates over `batches`, and calls `prefetch_parts` with each shortly before its turn.
#[inline]
pub fn iter_prefetched(
    batches: &[Arc<Batch>],
    prefetch_parts: impl Fn(&Batch),
) -> impl Iterator<Item = &Arc<Batch>> {
    batches.iter().enumerate().map(move |(index, batch)| {
        batches.get(index + 2 * BATCH_DISTANCE).inspect(|later| prefetch_value::<Batch>(later));
        batches.get(index + BATCH_DISTANCE).inspect(|later| prefetch_parts(later));
        batch
    })
}

impl Batch {
    /// Starts to load the numbers of the trades at `trade_indexes`, without their ids and names.
    #[inline]
    pub fn prefetch_trades(&self, trade_indexes: Range<usize>) {
        prefetch_value(&self.packed_trades().records[trade_indexes]);
    }
}
