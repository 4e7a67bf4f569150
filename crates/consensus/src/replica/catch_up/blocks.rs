//! The window of final blocks that a lagging node fetches, and the buffer of those it has received.
//!
//! A buffered block is unverified until the node applies it. Peers may fetch it earlier, since they
//! verify it themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_types::{Height, NodeId};

use super::downloader::{Demand, Downloader, Source};
use super::{ChainProgress, SyncItem, SyncKind};
use crate::SyncedBlock;
use crate::synced_block::take_answer;

pub const MAX_BLOCKS_PER_RESPONSE: u64 = 64;
pub const MAX_WINDOW_BLOCKS: u64 = 512;
/// About 30 s of the chain at 40,000 trades/s, so that every member of a group has a block to fetch.
const WINDOW_BYTES: u64 = 64 * 1024 * 1024;
/// The size of a request for several blocks.
const TARGET_RESPONSE_BYTES: u64 = 128 * 1024;
/// The same while one remote archive supplies the blocks, because a peer gets one request per round trip.
const ARCHIVE_RESPONSE_BYTES: u64 = 2 * 1024 * 1024;
/// An outcome takes about one byte, and its confirmation 25.
const BLOCK_TO_WRITE_SET_RATIO: u64 = 16;

struct BufferedBlock {
    sender: NodeId,
    synced: Arc<SyncedBlock>,
    byte_count: u64,
}

#[derive(Default)]
pub struct BlockWindow {
    /// The greatest height to fetch, while the node needs blocks.
    pub last_height: Option<Height>,
    /// A block stays until it is published, so that peers can fetch it throughout.
    blocks: BTreeMap<Height, BufferedBlock>,
    /// The mean size of the blocks of the latest answer that had batches.
    answered_block_bytes: u64,
}

impl BlockWindow {
    pub fn can_serve(&self, height: Height) -> bool {
        self.blocks.get(&height).is_some_and(|buffered| buffered.synced.block.is_some())
    }

    /// Returns the heights that the window can serve.
    pub fn list_heights(&self) -> Vec<Height> {
        self.blocks.keys().copied().filter(|&height| self.can_serve(height)).collect()
    }

    /// Returns the block at `height`, and its sender.
    pub fn get_block(&self, height: Height) -> Option<(NodeId, &Arc<SyncedBlock>)> {
        self.blocks.get(&height).map(|block| (block.sender, &block.synced))
    }

    /// Returns the answer to a request.
    pub fn read_blocks(
        &self,
        first_height: Height,
        max_count: u32,
        kind: SyncKind,
    ) -> Vec<Arc<SyncedBlock>> {
        let heights = kind.iter_heights(first_height, max_count).take_while(|&h| self.can_serve(h));
        take_answer(heights.map(|height| &self.blocks[&height].synced).map(|synced| match kind {
            SyncKind::WriteSets => Arc::new(synced.to_write_set()),
            SyncKind::Ascending | SyncKind::Descending => synced.clone(),
        }))
    }

    pub fn insert_blocks(&mut self, sender: NodeId, blocks: Vec<Arc<SyncedBlock>>) {
        let mut total_bytes = 0;
        for (synced, block_count) in blocks.into_iter().zip(1..) {
            let byte_count = synced.count_bytes();
            total_bytes += byte_count;
            if synced.block.is_some() {
                self.answered_block_bytes = total_bytes / block_count;
            }
            let entry = self.blocks.entry(synced.get_height());
            entry.or_insert(BufferedBlock { sender, synced, byte_count });
        }
    }

    /// Like [`Self::insert_blocks`], but `synced` takes precedence over a buffered block.
    pub fn replace_block(&mut self, sender: NodeId, synced: Arc<SyncedBlock>) {
        self.blocks.remove(&synced.get_height());
        self.insert_blocks(sender, vec![synced]);
    }

    pub fn has_block_from(&self, sender: NodeId) -> bool {
        self.blocks.values().any(|block| block.sender == sender)
    }

    /// Forgets the blocks of `sender` that have not been applied.
    pub fn discard_blocks(&mut self, sender: NodeId, finalized_height: Height) {
        self.blocks.retain(|&height, block| block.sender != sender || height <= finalized_height);
    }

    /// Removes the published blocks, and the write sets whose blocks the node no longer holds.
    pub fn remove_obsolete_blocks(
        &mut self,
        position: &ChainProgress,
        held_heights: &BTreeSet<Height>,
    ) {
        self.blocks.retain(|height, BufferedBlock { synced, .. }| {
            *height > position.published_height
                && (synced.block.is_some() || held_heights.contains(height))
        });
        if self.blocks.is_empty() {
            // This frees the root of the tree.
            self.blocks.clear();
        }
    }

    /// Divides the missing part of the window into requests. They are aligned, so that the nodes of
    /// a region ask for the same ranges. For `held_heights` they ask only for write sets.
    pub fn list_demands(
        &self,
        position: &ChainProgress,
        downloader: &Downloader,
        held_heights: &BTreeSet<Height>,
    ) -> Vec<Demand> {
        let Some(last_height) = self.last_height else { return Vec::new() };
        let block_bytes = self.answered_block_bytes.max(position.estimate_block_bytes());
        let response_bytes = match downloader.depends_on_archive() {
            true => ARCHIVE_RESPONSE_BYTES,
            false => TARGET_RESPONSE_BYTES,
        };
        let (range_length, window_length) = match self.answered_block_bytes {
            // The node has just started, and its first answer shows the size of a block.
            0 if position.finalized_block_size == 0 => (1, 1),
            _ => (
                1 << (response_bytes / block_bytes).clamp(1, MAX_BLOCKS_PER_RESPONSE).ilog2(),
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
            let is_held = held_heights.contains(&first);
            let heights = requested.iter().find(|heights| heights.contains(&first)).cloned();
            let heights = heights.unwrap_or_else(|| {
                let starts = requested.iter().map(|heights| *heights.start());
                let next_buffered = self.blocks.range(first..).next().map(|(&height, _)| height);
                let next_start = starts.filter(|&start| start > first).chain(next_buffered).min();
                let last = (first.0 | (range_length - 1)).min(last_height.0);
                let last = next_start.map_or(last, |start| last.min(start.0 - 1));
                let is_alike = |&height: &u64| held_heights.contains(&Height(height)) == is_held;
                first..=Height((first.0..=last).take_while(is_alike).last().unwrap_or(first.0))
            });
            let max_count = heights.end().0 - heights.start().0 + 1;
            let are_all_held = held_heights.range(heights.clone()).count() as u64 == max_count;
            let kind = if are_all_held { SyncKind::WriteSets } else { SyncKind::Ascending };
            demands.push(Demand {
                item: SyncItem::Blocks {
                    first_height: *heights.start(),
                    max_count: max_count as u32,
                    kind,
                },
                source: Source::Any,
                expected_bytes: block_bytes * max_count
                    / if are_all_held { BLOCK_TO_WRITE_SET_RATIO } else { 1 },
            });
            first = heights.end().next();
        }
        demands
    }
}
