//! Finds the trades that a block or a run holds twice, once for each party.

use crate::Hash;
use crate::prefetch::prefetch_value;

/// The number of digests whose cache misses overlap.
const MAX_PREFETCH_COUNT: usize = 64;

/// Compares whole digests, so it reads no trade and no collision can be found for it.
#[derive(Default)]
pub(super) struct RepetitionTable {
    /// Of the trades that are no repetitions.
    digests: Vec<Hash>,
    /// By the first bytes of a digest, its index in `digests`. A collision replaces the entry, which costs
    /// only bytes.
    slots: Vec<u32>,
}

impl RepetitionTable {
    pub fn with_capacity(trade_count: usize) -> Self {
        let slots = vec![u32::MAX; (2 * trade_count).next_power_of_two()];
        Self { digests: Vec::with_capacity(trade_count), slots }
    }

    #[inline(always)]
    fn get_slot_index(&self, digest: &Hash) -> usize {
        digest.truncate() as usize & self.slots.len().wrapping_sub(1)
    }

    pub fn prefetch_slots(&self, digests: &[Hash]) {
        for digest in digests.iter().take(MAX_PREFETCH_COUNT) {
            prefetch_value(&self.slots[self.get_slot_index(digest)]);
        }
    }

    /// Follows [`Self::prefetch_slots`].
    pub fn prefetch_candidates(&self, digests: &[Hash]) {
        let Some(last_index) = self.digests.len().checked_sub(1) else { return };
        for digest in digests.iter().take(MAX_PREFETCH_COUNT) {
            let index = self.slots[self.get_slot_index(digest)] as usize;
            prefetch_value(&self.digests[index.min(last_index)]);
        }
    }

    /// Returns how many trades ago one with `digest` was inserted. If it finds none, it inserts this one.
    #[inline(always)]
    pub fn find_or_insert(&mut self, digest: &Hash) -> Option<usize> {
        let slot_index = self.get_slot_index(digest);
        let index = self.slots[slot_index] as usize;
        if self.digests.get(index) == Some(digest) {
            return Some(self.digests.len() - index);
        }
        self.slots[slot_index] = self.digests.len() as u32;
        self.digests.push(*digest);
        None
    }
}
