//! The window of final blocks that a lagging node fetches, and the buffer of those it has received.
//!
//! A buffered block is unverified until the node applies it. Peers may fetch it earlier, since they
//! verify it themselves.

use std::collections::BTreeMap;

use hinterland_types::{FinalizedBlock, Height, NodeId};

use super::downloader::{Demand, Downloader, Source};
use super::{Position, SyncItem};
use crate::SYNC_RESPONSE_BYTES;

pub const MAX_BLOCKS_PER_RESPONSE: u64 = 64;
pub const MAX_WINDOW_BLOCKS: u64 = 512;
/// About 20 s of the chain at 30,000 trades/s, so that every member of a group has a block to fetch.
const WINDOW_BYTES: u64 = 64 * 1024 * 1024;
/// The size of a request for several blocks.
const TARGET_RESPONSE_BYTES: u64 = 512 * 1024;

struct BufferedBlock {
    sender: NodeId,
    finalized: FinalizedBlock,
    byte_count: u64,
}

#[derive(Default)]
pub struct BlockWindow {
    /// The greatest height to fetch, while the node needs blocks.
    pub last_height: Option<Height>,
    /// A block stays until it is published, so that peers can fetch it throughout.
    blocks: BTreeMap<Height, BufferedBlock>,
    /// The mean size of the blocks of the latest answer.
    answered_block_bytes: u64,
}

impl BlockWindow {
    pub fn list_heights(&self) -> Vec<Height> {
        self.blocks.keys().copied().collect()
    }

    /// Returns the block at `height`, and its sender.
    pub fn get_block(&self, height: Height) -> Option<(NodeId, &FinalizedBlock)> {
        self.blocks.get(&height).map(|block| (block.sender, &block.finalized))
    }

    /// Returns what an answer to a request from `first_height` holds, and its size.
    pub fn read_blocks(&self, first_height: Height, max_count: u32) -> (Vec<FinalizedBlock>, u64) {
        let mut blocks = Vec::new();
        let mut byte_count = 0;
        for height in (first_height.0..=u64::MAX).take(max_count as usize) {
            let block = self.blocks.get(&Height(height));
            let Some(block) = block.filter(|_| byte_count <= SYNC_RESPONSE_BYTES as u64) else {
                break;
            };
            byte_count += block.byte_count;
            blocks.push(block.finalized.clone());
        }
        (blocks, byte_count)
    }

    /// `blocks` has consecutive heights. It keeps no more of them than an honest peer sends.
    pub fn insert_blocks(&mut self, sender: NodeId, blocks: Vec<FinalizedBlock>) {
        let mut total_bytes = 0;
        for (finalized, block_count) in blocks.into_iter().zip(1..) {
            if total_bytes > SYNC_RESPONSE_BYTES as u64 {
                break;
            }
            let byte_count = borsh::object_length(&finalized).expect("a block is encodable") as u64;
            total_bytes += byte_count;
            self.answered_block_bytes = total_bytes / block_count;
            let height = finalized.block.header().height;
            self.blocks.entry(height).or_insert(BufferedBlock { sender, finalized, byte_count });
        }
    }

    /// Like [`Self::insert_blocks`], but `blocks` take precedence over the buffered ones.
    pub fn replace_blocks(&mut self, sender: NodeId, blocks: Vec<FinalizedBlock>) {
        for finalized in &blocks {
            self.blocks.remove(&finalized.block.header().height);
        }
        self.insert_blocks(sender, blocks);
    }

    pub fn has_block_from(&self, sender: NodeId) -> bool {
        self.blocks.values().any(|block| block.sender == sender)
    }

    /// Forgets the blocks of `sender` that have not been applied.
    pub fn discard_blocks(&mut self, sender: NodeId, finalized_height: Height) {
        self.blocks.retain(|&height, block| block.sender != sender || height <= finalized_height);
    }

    pub fn remove_published_blocks(&mut self, published_height: Height) {
        self.blocks.retain(|&height, _| height > published_height);
        if self.blocks.is_empty() {
            // This frees the root of the tree.
            self.blocks.clear();
        }
    }

    /// Divides the missing part of the window into requests. They are aligned, so that the nodes of
    /// a region ask for the same ranges.
    pub fn list_demands(&self, position: &Position, downloader: &Downloader) -> Vec<Demand> {
        let Some(last_height) = self.last_height else { return Vec::new() };
        let block_bytes = self.answered_block_bytes.max(position.estimate_block_bytes());
        let (range_length, window_length) = match self.answered_block_bytes {
            // The node has just started, and its first answer shows the size of a block.
            0 if position.finalized_block_size == 0 => (1, 1),
            _ => (
                1 << (TARGET_RESPONSE_BYTES / block_bytes)
                    .clamp(1, MAX_BLOCKS_PER_RESPONSE)
                    .ilog2(),
                (WINDOW_BYTES / block_bytes).clamp(2, MAX_WINDOW_BLOCKS),
            ),
        };
        let end = last_height.0.min(position.finalized.height.0 + window_length);
        let unapplied = self.blocks.range(position.finalized.height.next()..);
        let is_full = unapplied.map(|(_, block)| block.byte_count).sum::<u64>() > WINDOW_BYTES;
        let transfers =
            downloader.iter_pending_transfers().filter(|transfer| !transfer.item.is_repair());
        let mut requested: Vec<_> = transfers.filter_map(|t| t.item.get_heights()).collect();
        // An answer may end early. Repeating its request would then fetch only the same blocks.
        requested.retain(|heights| {
            *heights.start() > position.finalized.height
                && !self.blocks.contains_key(heights.start())
        });
        let mut demands = Vec::new();
        let mut first = position.finalized.height.next();
        while first.0 <= end && !(is_full && first > position.finalized.height.next()) {
            if self.blocks.contains_key(&first) {
                first = first.next();
                continue;
            }
            let heights = requested.iter().find(|heights| heights.contains(&first)).cloned();
            let heights = heights.unwrap_or_else(|| {
                let starts = requested.iter().map(|heights| *heights.start());
                let next_buffered = self.blocks.range(first..).next().map(|(&height, _)| height);
                let next_start = starts.filter(|&start| start > first).chain(next_buffered).min();
                let last = (first.0 | (range_length - 1)).min(last_height.0);
                first..=Height(next_start.map_or(last, |start| last.min(start.0 - 1)))
            });
            demands.push(Demand {
                item: SyncItem::for_heights(*heights.start(), *heights.end()),
                source: Source::Any,
                expected_bytes: block_bytes * (heights.end().0 - heights.start().0 + 1),
            });
            first = heights.end().next();
        }
        demands
    }
}
