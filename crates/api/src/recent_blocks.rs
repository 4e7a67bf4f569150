//! The public facts about the latest final blocks, for the dashboard.

use std::collections::VecDeque;

use hinterland_api_types::BlockOverview;
use hinterland_types::{BlockHeader, Chain, FinalityProof, Height};
use parking_lot::Mutex;

use crate::NodeHandle;

const MAX_BLOCK_COUNT: usize = 128;

#[derive(Default)]
pub struct RecentBlocks(Mutex<VecDeque<BlockOverview>>);

impl RecentBlocks {
    pub fn record_block(&self, chain: &Chain, proof: &FinalityProof, node: &dyn NodeHandle) {
        let &BlockHeader { epoch, height, slot, producer, trade_count, .. } = proof.header();
        let overview = BlockOverview {
            epoch,
            height,
            slot,
            timestamp_ms: chain.get_slot_start(slot),
            published_ms: node.read_time(),
            was_syncing: !node.get_status().state.may_answer_reads(),
            producer,
            producer_rank: chain.get_header_rank(proof.header()),
            is_fallback: proof.header().is_fallback(),
            trade_count,
            signers: proof.certificate.votes.signers.clone(),
        };
        let mut blocks = self.0.lock();
        // The slots of the blocks that a snapshot has skipped are unknown, not empty.
        if blocks.back().is_some_and(|last| last.height.next() != height) {
            blocks.clear();
        }
        if blocks.len() == MAX_BLOCK_COUNT {
            blocks.pop_front();
        }
        blocks.push_back(overview);
    }

    pub fn list_blocks(&self, from_height: Height) -> Vec<BlockOverview> {
        let blocks = self.0.lock();
        blocks.iter().filter(|block| block.height >= from_height).cloned().collect()
    }
}
