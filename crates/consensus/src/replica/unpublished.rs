//! Limits the memory of the final blocks that await the disk.

use std::collections::VecDeque;

use hinterland_types::{Block, Height};

/// A final block takes about this much per confirmation until it is published, with its result tree, its
/// ledger view and its index entries.
const BYTES_PER_CONFIRMATION: usize = 288;
const MAX_BYTES: usize = 128 << 20;
/// This many blocks of any size may wait, so that an ordinary sync never pauses execution at peak load.
const MIN_BLOCK_COUNT: usize = 8;

/// The height and the estimated memory of each, in order.
#[derive(Default)]
pub(super) struct UnpublishedBlocks {
    entries: VecDeque<(Height, usize)>,
}

impl UnpublishedBlocks {
    pub fn push_block(&mut self, block: &Block) {
        let header = block.header();
        let byte_count = BYTES_PER_CONFIRMATION * header.confirmation_count as usize;
        self.entries.push_back((header.height, byte_count.max(block.count_payload_bytes())));
    }

    pub fn remove_published(&mut self, published_height: Height) {
        self.entries.retain(|&(height, _)| height > published_height);
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MIN_BLOCK_COUNT
            && self.entries.iter().map(|(_, byte_count)| byte_count).sum::<usize>() >= MAX_BYTES
    }

    pub fn count_blocks(&self) -> u64 {
        self.entries.len() as u64
    }
}
