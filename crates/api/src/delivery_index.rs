//! Which blocks settled a member's trades for which delivery day.
//!
//! The first statement that reads a block records it for every member and day, and later ones skip
//! the blocks without a trade of theirs. Finalizing a block does no work for the index.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use hinterland_types::{FinalizedBlock, Height, Name, Outcome};
use parking_lot::{Mutex, MutexGuard};
use roaring::RoaringTreemap;

const QUARTER_HOURS_PER_DAY: u32 = 96;
/// The index is emptied when it exceeds this size, and later statements fill it again.
const MAX_INDEX_BYTES: usize = 64 * 1024 * 1024;
/// The number of recorded blocks between two computations of the size.
const SIZE_CHECK_INTERVAL: u64 = 4_096;

#[derive(Default)]
pub struct DeliveryIndex(Mutex<Heights>);

#[derive(Default)]
struct Heights {
    recorded: RoaringTreemap,
    /// Keyed by party, and by the UTC day of `delivery_start`.
    by_party_and_day: BTreeMap<(Name, u32), RoaringTreemap>,
}

impl DeliveryIndex {
    fn lock_heights(&self) -> MutexGuard<'_, Heights> {
        self.0.lock()
    }

    /// Returns those of `heights` that may have settled a trade of `party` whose `delivery_start`
    /// is in `starts`.
    pub fn select_heights(
        &self,
        party: Name,
        starts: Range<u32>,
        heights: Range<u64>,
    ) -> RoaringTreemap {
        let mut selected = RoaringTreemap::new();
        selected.insert_range(heights);
        let days = starts.start / QUARTER_HOURS_PER_DAY..=(starts.end - 1) / QUARTER_HOURS_PER_DAY;
        let index = self.lock_heights();
        let matches = days.filter_map(|day| index.by_party_and_day.get(&(party, day)));
        selected - matches.fold(index.recorded.clone(), |skipped, matching| skipped - matching)
    }

    pub fn record_block(&self, finalized: &FinalizedBlock) {
        let Height(height) = finalized.block.header().height;
        if self.lock_heights().recorded.contains(height) {
            return;
        }
        let mut keys = HashSet::<_, foldhash::fast::RandomState>::default();
        let results = finalized.results.iter_results(finalized.block.batches());
        for trade in results.filter(|r| r.outcome == Outcome::Settled).map(|r| r.trade) {
            let day = trade.delivery_start.0 / QUARTER_HOURS_PER_DAY;
            keys.extend([(*trade.buyer, day), (*trade.seller, day)]);
        }
        let mut index = self.lock_heights();
        for key in keys {
            index.by_party_and_day.entry(key).or_default().insert(height);
        }
        index.recorded.insert(height);
        let bitmaps = index.by_party_and_day.values();
        if index.recorded.len().is_multiple_of(SIZE_CHECK_INTERVAL)
            && bitmaps.map(RoaringTreemap::serialized_size).sum::<usize>() > MAX_INDEX_BYTES
        {
            *index = Heights::default();
        }
    }
}
