//! A first-in, first-out cache of blocks that is bounded in bytes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hinterland_types::Height;
use parking_lot::{Mutex, MutexGuard};

use super::provable::ProvableBlock;

#[derive(Default)]
pub struct BlockCache {
    entries: Mutex<CacheEntries>,
}

#[derive(Default)]
struct CacheEntries {
    blocks: BTreeMap<Height, Arc<ProvableBlock>>,
    insertion_order: VecDeque<Height>,
    byte_count: usize,
}

impl BlockCache {
    fn lock_entries(&self) -> MutexGuard<'_, CacheEntries> {
        self.entries.lock()
    }

    pub fn find_block(&self, height: Height) -> Option<Arc<ProvableBlock>> {
        self.lock_entries().blocks.get(&height).cloned()
    }

    pub fn insert_block(&self, block: Arc<ProvableBlock>) {
        let mut entries = self.lock_entries();
        if !entries.blocks.contains_key(&block.height()) {
            entries.insertion_order.push_back(block.height());
            entries.byte_count += block.byte_count;
            entries.blocks.insert(block.height(), block);
        }
    }

    /// Evicts blocks until the cache is within `max_bytes` or only `min_count` remain.
    pub fn evict_blocks(&self, max_bytes: usize, min_count: usize) {
        // Each block is freed after the lock has been released.
        while self.pop_excess_block(max_bytes, min_count).is_some() {}
    }

    pub fn clear_blocks(&self) {
        // The blocks are freed after the lock has been released.
        let _entries = std::mem::take(&mut *self.lock_entries());
    }

    fn pop_excess_block(&self, max_bytes: usize, min_count: usize) -> Option<Arc<ProvableBlock>> {
        let mut entries = self.lock_entries();
        if entries.byte_count <= max_bytes || entries.blocks.len() <= min_count {
            return None;
        }
        let height = entries.insertion_order.pop_front()?;
        let block = entries.blocks.remove(&height)?;
        entries.byte_count -= block.byte_count;
        Some(block)
    }
}
