//! Answers requests, within a budget per peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::RateLimiter;
use hinterland_types::{Block, NodeId, Role};

use crate::context::Context;
use crate::manifest::get_batch_key;
use crate::store::ChunkStore;
use crate::{BatchKey, BlockKey, DataMessage, Item, PayloadIndex, RelayDuty};

/// The latest final blocks are still served, because fetching the missing batches of one is much
/// cheaper than catching up.
const RECENT_BLOCK_COUNT: usize = 3;
/// The payload up to which a block is sent whole with its index.
const MAX_INLINE_BYTES: usize = 32 * 1024;
/// An answer takes no further batch beyond this size.
const MAX_ANSWER_BYTES: usize = 256 * 1024;
/// What all validators together may request: 800 Mbit/s, so that a third of them cannot fill a
/// producer's link.
const TOTAL_BYTES_PER_S: u32 = 100_000_000;
const MAX_BURST: Duration = Duration::from_secs(2);
/// What a request costs beside the bytes of its answer.
const REQUEST_COST_BYTES: usize = 1_024;

#[derive(Default)]
pub(crate) struct Server {
    recent_blocks: VecDeque<Arc<Block>>,
    limiter: RateLimiter<NodeId>,
}

impl Server {
    pub fn record_final_block(&mut self, block: &Arc<Block>) {
        self.recent_blocks.truncate(RECENT_BLOCK_COUNT - 1);
        self.recent_blocks.push_front(block.clone());
    }

    /// Answers with `item`, or states that it is unavailable. A peer beyond its budget gets no answer.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        find_block: impl Fn(BlockKey) -> Option<Arc<Block>>,
        (peer, item): (NodeId, Item),
    ) {
        if !self.charge_bytes(context, peer, REQUEST_COST_BYTES, MAX_BURST) {
            return;
        }
        let find_block = |key: BlockKey| {
            let recent =
                self.recent_blocks.iter().find(|block| (block.header().height, block.id()) == key);
            recent.cloned().or_else(|| find_block(key))
        };
        let answer = match &item {
            Item::Chunk(id) => store.find_chunk(*id).map(|stored| {
                (
                    DataMessage::Chunk(stored.chunk.clone(), RelayDuty::Repair),
                    stored.chunk.payload.len(),
                )
            }),
            Item::PayloadIndex(key) => find_block(*key).map(|block| create_index(&block)),
            Item::Batches(key, indexes) => {
                find_block(*key).map(|block| collect_batches(&block, &item, indexes))
            }
        };
        let (message, byte_count) = answer.unwrap_or((DataMessage::Unavailable(item), 0));
        self.charge_bytes(context, peer, byte_count, Duration::MAX);
        context.send_message(vec![peer], message);
    }

    fn charge_bytes(
        &mut self,
        context: &Context,
        peer: NodeId,
        byte_count: usize,
        max_burst: Duration,
    ) -> bool {
        let validator_count = context.chain.count_nodes(Role::Validator).min(100);
        let cost = Duration::from_secs((byte_count * validator_count) as u64) / TOTAL_BYTES_PER_S;
        self.limiter.try_acquire(context.now(), peer, cost, max_burst).is_ok()
    }
}

/// Returns the answer and about its length.
fn create_index(block: &Block) -> (DataMessage, usize) {
    let batch_keys: Vec<_> = block.batches().iter().map(|batch| get_batch_key(batch)).collect();
    let inline_bytes = Some(block.count_payload_bytes()).filter(|&bytes| bytes <= MAX_INLINE_BYTES);
    let batches = inline_bytes.map(|_| block.batches().to_vec()).unwrap_or_default();
    let byte_count = batch_keys.len() * size_of::<BatchKey>() + inline_bytes.unwrap_or_default();
    let index = PayloadIndex { header: block.signed_header().clone(), batch_keys, batches };
    (DataMessage::PayloadIndex(Arc::new(index)), byte_count)
}

/// Returns the answer and about its length.
fn collect_batches(block: &Block, item: &Item, indexes: &[u32]) -> (DataMessage, usize) {
    let mut batches = Vec::new();
    let mut byte_count = size_of_val(indexes);
    for batch in indexes.iter().map_while(|&index| block.batches().get(index as usize)) {
        if byte_count > MAX_ANSWER_BYTES {
            break;
        }
        byte_count += batch.encoded_length();
        batches.push(batch.clone());
    }
    (DataMessage::Batches(item.clone(), batches), byte_count)
}
