//! Takes trades off the path from sealing to voting.
//!
//! Producers stream the batches that they accept to every node, which decodes and verifies them on
//! arrival. This layer, between the protocol and the network, then sends a block as its header and
//! its batches' digests, and assembles it again at each peer. The protocol sees whole blocks only, and
//! `payload_root` authenticates the result, so a fault here can only delay a block.

mod pool;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::api::NodeStatus;
use hinterland_types::{
    Batch, Block, BlockId, Chain, Height, MAX_BLOCK_BYTES, NodeId, ProducerIndex, Role,
};

use self::pool::{BatchPool, compute_digest};
use crate::{
    Action, CompactBlock, Event, ExecutionReport, ImportTask, Instant, Message, Output, Protocol,
    Task, Time, Timing,
};

/// How long a producer sends whole those blocks that hold other producers' batches, after peers had
/// to fetch one. It limits the delay from a producer that streams to only some nodes.
const WHOLE_BLOCK_DURATION: Duration = Duration::from_secs(10);
const MAX_INCOMPLETE_BLOCKS_PER_PRODUCER: usize = 4;

/// A compact block that names a batch which has not arrived.
struct IncompleteBlock {
    compact: Arc<CompactBlock>,
    /// The number of leading batches that have arrived, so that no event looks them up again, or
    /// `usize::MAX` once assembly has failed.
    found_count: usize,
    fetch_at: Instant,
}

pub(crate) struct CompactionLayer {
    inner: Box<dyn Protocol>,
    inner_wake_at: Option<Instant>,
    chain: Arc<Chain>,
    timing: Timing,
    node: NodeId,
    pool: BatchPool,
    incomplete_blocks: Vec<IncompleteBlock>,
    /// The blocks at the executor, whose batches leave the pool when they become final.
    executed_blocks: BTreeMap<(Height, BlockId), Arc<Block>>,
    finalized_height: Height,
    /// The last block that this node sent in compact form, and the peers that fetched it anyway.
    last_compacted: (BlockId, BTreeSet<NodeId>),
    whole_blocks_until: Instant,
    /// When the next final block is late.
    late_at: Instant,
}

impl CompactionLayer {
    pub fn new(inner: Box<dyn Protocol>, chain: Arc<Chain>, node: NodeId) -> Self {
        Self {
            inner,
            inner_wake_at: None,
            timing: Timing::new(&chain),
            chain,
            node,
            pool: BatchPool::default(),
            incomplete_blocks: Vec::new(),
            executed_blocks: BTreeMap::new(),
            finalized_height: Height(0),
            last_compacted: (BlockId::ZERO, BTreeSet::new()),
            whole_blocks_until: Instant::default(),
            late_at: Instant::default(),
        }
    }

    /// Returns whether the protocol needs `message` too.
    fn observe_message(&mut self, now: Instant, sender: NodeId, message: &Message) -> bool {
        match (message, sender.as_producer()) {
            (Message::Batches(batches), Some(source)) => {
                self.pool.insert_batches(source, batches);
                return self.node.role == Role::Producer;
            }
            (Message::CompactBlock(compact), Some(producer)) => {
                self.insert_compact_block(now, producer, compact);
                return false;
            }
            // The protocol may drop a block that another peer sends.
            (Message::Block(block), Some(producer)) if block.header().producer == producer => {
                let is_other =
                    |held: &IncompleteBlock| held.compact.header != *block.signed_header();
                self.incomplete_blocks.retain(is_other);
            }
            (Message::BlockRequest { block_id, .. }, _) if *block_id == self.last_compacted.0 => {
                let requesters = &mut self.last_compacted.1;
                requesters.insert(sender);
                if sender.role == Role::Leader || requesters.len() > self.chain.fault_threshold() {
                    self.whole_blocks_until = now + WHOLE_BLOCK_DURATION;
                }
            }
            _ => {}
        }
        true
    }

    fn insert_compact_block(
        &mut self,
        now: Instant,
        sender: ProducerIndex,
        compact: &Arc<CompactBlock>,
    ) {
        let header = &compact.header.header;
        let is_from_sender =
            |held: &&IncompleteBlock| held.compact.header.header.producer == sender;
        if header.producer == sender
            && compact.batch_digests.len() <= self.chain.parameters().max_block_size as usize
            && self.incomplete_blocks.iter().filter(is_from_sender).count()
                < MAX_INCOMPLETE_BLOCKS_PER_PRODUCER
        {
            let fetch_at = now + self.timing.get_fetch_delay(header.confirmation_count);
            let compact = compact.clone();
            self.incomplete_blocks.push(IncompleteBlock { compact, found_count: 0, fetch_at });
        }
    }

    /// Returns the block in the one call that finds its last batch, unless an earlier batch has been
    /// dropped since or `payload_root` is false.
    fn assemble_block(&self, held: &mut IncompleteBlock) -> Option<Block> {
        let CompactBlock { header, batch_digests } = &*held.compact;
        let find_batch = |digest| self.pool.get_batch(digest).map(|pooled| &pooled.batch);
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
    fn complete_blocks(&mut self, now: Time, actions: &mut Vec<Action>) {
        for mut held in std::mem::take(&mut self.incomplete_blocks) {
            let compact = held.compact.clone();
            let header = &compact.header.header;
            let sender = header.producer.into();
            if header.height <= self.finalized_height {
                continue;
            }
            if let Some(block) = self.assemble_block(&mut held) {
                let message = Message::Block(Arc::new(block));
                self.deliver_event(now, Event::MessageReceived { sender, message }, actions);
            } else if now.monotonic >= held.fetch_at {
                let (height, block_id) = (header.height, header.compute_id());
                let message = Message::BlockRequest { height, block_id };
                actions.push(Action::Send { recipients: vec![sender], message });
            } else {
                self.incomplete_blocks.push(held);
            }
        }
    }

    fn deliver_event(&mut self, now: Time, event: Event, actions: &mut Vec<Action>) {
        match &event {
            Event::Executed(ExecutionReport::Built { result: Ok(block), .. }) => {
                self.executed_blocks.insert((block.header().height, block.id()), block.clone());
            }
            Event::Executed(ExecutionReport::Replayed { block, result: Err(_) }) => {
                self.executed_blocks.remove(&(block.header().height, block.id()));
            }
            _ => {}
        }
        let mut output = self.inner.handle_event(now, event);
        self.inner_wake_at = output.wake_at;
        for action in &mut output.actions {
            match action {
                Action::Send { recipients, message } => {
                    self.compact_message(now, recipients, message)
                }
                Action::Execute(task) => self.observe_task(now.monotonic, task),
                Action::Import(ImportTask::Verify(..)) => self.pool.shrink_for_import(),
                _ => {}
            }
        }
        actions.append(&mut output.actions);
    }

    fn compact_message(&mut self, now: Time, recipients: &[NodeId], message: &mut Message) {
        let Some(own_index) = self.node.as_producer() else { return };
        match message {
            Message::Batches(batches) => self.pool.insert_batches(own_index, batches),
            // A block for one peer answers a request.
            Message::Block(block)
                if block.header().producer == own_index && recipients.len() > 1 =>
            {
                if let Some(compact) = self.compact_block(now.monotonic, block) {
                    self.last_compacted = (block.id(), BTreeSet::new());
                    *message = Message::CompactBlock(Arc::new(compact));
                }
            }
            _ => {}
        }
    }

    /// Returns `None` if this node's `block` has to be sent whole.
    fn compact_block(&self, now: Instant, block: &Block) -> Option<CompactBlock> {
        let (header, parameters) = (block.header(), self.chain.parameters());
        // A standby may propose a small block during a stall, which leaves no time for a fetch.
        if (now >= self.late_at && header.confirmation_count <= parameters.base_block_size)
            || block.batches().len() > parameters.max_block_size as usize
        {
            return None;
        }
        let trusts_others = now >= self.whole_blocks_until;
        let find_digest = |batch: &Arc<Batch>| {
            let digest = compute_digest(batch);
            let source = self.pool.get_batch(&digest)?.source;
            (trusts_others || source == header.producer).then_some(digest)
        };
        let batch_digests = block.batches().iter().map(find_digest).collect::<Option<_>>()?;
        Some(CompactBlock { header: block.signed_header().clone(), batch_digests })
    }

    fn observe_task(&mut self, now: Instant, task: &Task) {
        match task {
            Task::Replay(block) | Task::Apply { block, .. } => {
                self.executed_blocks.insert((block.header().height, block.id()), block.clone());
            }
            Task::Discard(block_id) => self.executed_blocks.retain(|key, _| key.1 != *block_id),
            Task::Finalize(proof) => {
                let key = (proof.header().height, proof.header().compute_id());
                if let Some(block) = self.executed_blocks.get(&key) {
                    self.pool.remove_final_batches(block);
                }
                self.executed_blocks.retain(|&(height, _), _| height > key.0);
                (self.finalized_height, self.late_at) = (key.0, now + self.timing.late_block_gap);
            }
            _ => {}
        }
    }
}

impl Protocol for CompactionLayer {
    fn handle_event(&mut self, now: Time, event: Event) -> Output {
        let is_needed = match &event {
            Event::MessageReceived { sender, message } => {
                self.observe_message(now.monotonic, *sender, message)
            }
            _ => true,
        };
        let mut actions = Vec::new();
        if is_needed {
            self.deliver_event(now, event, &mut actions);
        }
        self.complete_blocks(now, &mut actions);
        let fetch_times = self.incomplete_blocks.iter().map(|held| held.fetch_at);
        Output { actions, wake_at: fetch_times.chain(self.inner_wake_at).min() }
    }

    fn get_status(&self, now: Time) -> NodeStatus {
        self.inner.get_status(now)
    }
}

#[cfg(test)]
mod tests;
