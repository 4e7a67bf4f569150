//! Assembles compact blocks from the pool, and fetches the batches that they lack.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Block, BlockHeader, MAX_BLOCK_BYTES, NodeId, Role};

use super::CompactionLayer;
use crate::{Action, CompactBlock, Event, Instant, Message, Time};

const MAX_INCOMPLETE_BLOCKS_PER_SENDER: usize = 4;
/// Keeps a request within the size of a control message.
const MAX_REQUESTED_BATCHES: usize = 50_000;

/// A compact block that names a batch which has not arrived.
pub(super) struct IncompleteBlock {
    compact: Arc<CompactBlock>,
    /// The block's producer, or a leader that stands in for it.
    sender: NodeId,
    /// The number of leading batches that have arrived, so that no event looks them up again, or
    /// `usize::MAX` once assembly has failed.
    found_count: usize,
    pub fetch_at: Instant,
    /// Whether the node has requested the missing batches. It then waits until `fetch_at` again.
    is_repairing: bool,
}

impl CompactionLayer {
    pub(super) fn cancel_fetch(&mut self, block: &Block) {
        self.incomplete_blocks.retain(|held| held.compact.header != *block.signed_header());
    }

    pub(super) fn insert_compact_block(
        &mut self,
        now: Instant,
        sender: NodeId,
        compact: &Arc<CompactBlock>,
    ) {
        let held_count = self.incomplete_blocks.iter().filter(|held| held.sender == sender).count();
        if held_count < MAX_INCOMPLETE_BLOCKS_PER_SENDER
            && compact.batch_digests.len() <= self.chain.parameters().max_block_size as usize
        {
            self.incomplete_blocks.push(IncompleteBlock {
                compact: compact.clone(),
                sender,
                found_count: 0,
                fetch_at: now + self.get_repair_delay(sender, compact),
                is_repairing: false,
            });
        }
    }

    /// Returns how long the missing batches of `compact` may still be on their way. A leader sends a
    /// block only once its producer has failed, and the streams have had that time.
    fn get_repair_delay(&self, sender: NodeId, compact: &CompactBlock) -> Duration {
        let header = &compact.header.header;
        if sender != header.producer.into() {
            return Duration::ZERO;
        }
        let found = compact.batch_digests.iter().filter_map(|digest| self.pool.get_batch(digest));
        let missing_size = found.fold(header.confirmation_count, |size, batch| {
            size.saturating_sub(batch.trade_count() as u32)
        });
        let is_relayed = self.node.role == Role::Validator && self.chain.has_relays();
        self.timing.get_fetch_delay(missing_size) + self.timing.network_delay * is_relayed.into()
    }

    /// Returns the block in the one call that finds its last batch, unless an earlier batch has been
    /// dropped since or `payload_root` is false.
    fn assemble_block(&self, held: &mut IncompleteBlock) -> Option<Block> {
        let CompactBlock { header, batch_digests } = &*held.compact;
        let find_batch = |digest| self.pool.get_batch(digest);
        held.found_count +=
            batch_digests.get(held.found_count..)?.iter().map_while(find_batch).count();
        if held.found_count < batch_digests.len() {
            return None;
        }
        held.found_count = usize::MAX;
        let batches = batch_digests.iter().map(|digest| find_batch(digest).cloned());
        let block = Block::new(header.clone(), batches.collect::<Option<_>>()?).ok();
        block.filter(|block| block.count_payload_bytes() <= MAX_BLOCK_BYTES)
    }

    /// Delivers the blocks that are complete, and fetches the overdue ones.
    pub(super) fn complete_blocks(&mut self, now: Time, actions: &mut Vec<Action>) {
        for mut held in std::mem::take(&mut self.incomplete_blocks) {
            let compact = held.compact.clone();
            let header = &compact.header.header;
            let sender = held.sender;
            if header.height <= self.finalized_height {
                // The block is useless, but shows the leader when its producer delivered it.
                let message = Message::CompactBlock(held.compact);
                self.deliver_event(now, Event::MessageReceived { sender, message }, actions);
            } else if let Some(block) = self.assemble_block(&mut held) {
                let message = Message::Block(Arc::new(block));
                self.deliver_event(now, Event::MessageReceived { sender, message }, actions);
            } else if now.monotonic < held.fetch_at {
                self.incomplete_blocks.push(held);
            } else if let Some(message) = self.create_request(&held) {
                if let Message::BatchRequest { .. } = message {
                    held.fetch_at = now.monotonic + self.get_repair_timeout(header);
                    self.incomplete_blocks.push(IncompleteBlock { is_repairing: true, ..held });
                }
                actions.push(Action::Send { recipients: vec![sender], message });
            }
        }
    }

    /// Requests only the missing batches, because most nodes may lack the same few. If that fails,
    /// the block may hold an invalid batch, which only the whole block proves. A validator leaves
    /// that to the leaders, and fetches the block from there if it is proposed.
    fn create_request(&self, held: &IncompleteBlock) -> Option<Message> {
        let CompactBlock { header, batch_digests } = &*held.compact;
        let (height, block_id) = (header.header.height, header.header.compute_id());
        if held.is_repairing && self.node.role == Role::Validator {
            return None;
        }
        if held.is_repairing || held.found_count == usize::MAX {
            return Some(Message::BlockRequest { height, block_id });
        }
        let missing = (0..).zip(batch_digests).filter(|(_, d)| self.pool.get_batch(d).is_none());
        let indexes = missing.map(|(index, _)| index).take(MAX_REQUESTED_BATCHES).collect();
        Some(Message::BatchRequest { height, block_id, indexes })
    }

    fn get_repair_timeout(&self, header: &BlockHeader) -> Duration {
        let timing = &self.timing;
        match self.node.role {
            Role::Validator => timing.max_block_age,
            _ => timing.network_delay * 2 + timing.get_fetch_delay(header.confirmation_count),
        }
    }
}
