//! Tells an idle chain from one that finalizes blocks but settles nothing.

use hinterland_types::Block;

/// A stall ends with one fallback block, and the blocks that are built meanwhile may be empty.
const MIN_BLOCK_COUNT: u32 = 5;

/// Counts the latest final blocks in a row of each kind.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct EmptyBlocks {
    empty_count: u32,
    fallback_count: u32,
    /// The empty blocks since this producer has held an overdue batch, if it holds one.
    omission_count: Option<u32>,
}

impl EmptyBlocks {
    pub fn record_block(&mut self, block: &Block) {
        self.count_block(block.batches().is_empty(), block.header().is_fallback());
    }

    fn count_block(&mut self, is_empty: bool, is_fallback: bool) {
        let advance = |count: u32, is_match| if is_match { count.saturating_add(1) } else { 0 };
        self.empty_count = advance(self.empty_count, is_empty);
        self.fallback_count = advance(self.fallback_count, is_fallback);
        self.omission_count = self.omission_count.map(|count| advance(count, is_empty));
    }

    pub(super) fn observe_batches(&mut self, has_overdue_batch: bool) {
        self.omission_count = has_overdue_batch.then(|| self.omission_count.unwrap_or(0));
    }

    /// Returns whether empty blocks become final while this producer holds an overdue batch.
    pub(super) fn omits_own_batch(&self) -> bool {
        self.omission_count >= Some(MIN_BLOCK_COUNT)
    }

    pub(super) fn has_only_empty_blocks(&self) -> bool {
        self.empty_count >= MIN_BLOCK_COUNT
    }

    pub(super) fn has_only_fallback_blocks(&self) -> bool {
        self.fallback_count >= MIN_BLOCK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_empty_blocks(blocks: &mut EmptyBlocks, count: u32, is_fallback: bool) {
        (0..count).for_each(|_| blocks.count_block(true, is_fallback));
    }

    #[test]
    fn only_empty_blocks_after_a_batch_is_overdue_omit_it() {
        let mut blocks = EmptyBlocks::default();
        count_empty_blocks(&mut blocks, 100, false);
        blocks.observe_batches(true);
        count_empty_blocks(&mut blocks, MIN_BLOCK_COUNT - 1, false);
        assert!(!blocks.omits_own_batch());
        blocks.observe_batches(true);
        count_empty_blocks(&mut blocks, 1, false);
        assert!(blocks.omits_own_batch());
        blocks.count_block(false, false);
        assert!(!blocks.omits_own_batch() && !blocks.has_only_empty_blocks());
    }

    #[test]
    fn a_regular_block_ends_a_run_of_fallback_blocks() {
        let mut blocks = EmptyBlocks::default();
        count_empty_blocks(&mut blocks, MIN_BLOCK_COUNT, true);
        assert!(blocks.has_only_fallback_blocks());
        count_empty_blocks(&mut blocks, 1, false);
        assert!(!blocks.has_only_fallback_blocks() && blocks.has_only_empty_blocks());
    }
}
