//! Takes trades off the path from sealing to voting.
//!
//! Producers stream the batches that they accept to every node, which decodes and verifies them on
//! arrival. This layer, between the protocol and the network, then sends a block as its header and
//! its batches' digests, and assembles it again at each peer. The protocol uses whole blocks only, and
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
    Action, CompactBlock, Event, ExecutionReport, ImportTask, Instant, MAX_STREAM_MESSAGE_BYTES,
    Message, Output, Protocol, Task, Time, Timing,
};

/// How long a producer streams the other producers' batches of its blocks again, after peers had to
/// fetch one. It limits the delay from a producer that streams to only some nodes.
const DISTRUST_DURATION: Duration = Duration::from_secs(10);
const MAX_INCOMPLETE_BLOCKS_PER_PRODUCER: usize = 4;
/// Keeps a request within the size of a control message.
const MAX_REQUESTED_BATCHES: usize = 50_000;

/// A compact block that names a batch which has not arrived.
struct IncompleteBlock {
    compact: Arc<CompactBlock>,
    /// The number of leading batches that have arrived, so that no event looks them up again, or
    /// `usize::MAX` once assembly has failed.
    found_count: usize,
    fetch_at: Instant,
    /// Whether the node has requested the missing batches. It then waits until `fetch_at` again.
    is_repairing: bool,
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
    distrusts_others_until: Instant,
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
            distrusts_others_until: Instant::default(),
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
                self.cancel_fetch(block);
            }
            (Message::BlockRequest { block_id, .. }, _) if *block_id == self.last_compacted.0 => {
                let requesters = &mut self.last_compacted.1;
                requesters.insert(sender);
                // Validators may lack a batch because of their relays, which is no producer's fault.
                let is_unrelayed = !self.chain.has_relays();
                if sender.role == Role::Leader
                    || (is_unrelayed && requesters.len() > self.chain.fault_threshold())
                {
                    self.distrusts_others_until = now + DISTRUST_DURATION;
                }
            }
            _ => {}
        }
        true
    }

    fn cancel_fetch(&mut self, block: &Block) {
        self.incomplete_blocks.retain(|held| held.compact.header != *block.signed_header());
    }

    fn is_served_by_relays(&self) -> bool {
        self.node.role == Role::Validator && self.chain.has_relays()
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
            let relay_delay = self.timing.network_delay * u32::from(self.is_served_by_relays());
            self.incomplete_blocks.push(IncompleteBlock {
                compact: compact.clone(),
                found_count: 0,
                fetch_at: now
                    + relay_delay
                    + self.timing.get_fetch_delay(header.confirmation_count),
                is_repairing: false,
            });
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
                // The block is useless, but shows the leader when its producer delivered it.
                let message = Message::CompactBlock(held.compact);
                self.deliver_event(now, Event::MessageReceived { sender, message }, actions);
            } else if let Some(block) = self.assemble_block(&mut held) {
                let message = Message::Block(Arc::new(block));
                self.deliver_event(now, Event::MessageReceived { sender, message }, actions);
            } else if now.monotonic < held.fetch_at {
                self.incomplete_blocks.push(held);
            } else if !held.is_repairing {
                let message = self.create_request(&held);
                if let Message::BatchRequest { .. } = message {
                    let fetch_at = now.monotonic + self.timing.max_block_age;
                    self.incomplete_blocks.push(IncompleteBlock {
                        fetch_at,
                        is_repairing: true,
                        ..held
                    });
                }
                actions.push(Action::Send { recipients: vec![sender], message });
            }
        }
    }

    /// A faulty relay makes a whole group miss a few batches, so its members request only those.
    fn create_request(&self, held: &IncompleteBlock) -> Message {
        let CompactBlock { header, batch_digests } = &*held.compact;
        let (height, block_id) = (header.header.height, header.header.compute_id());
        if !self.is_served_by_relays() || held.found_count == usize::MAX {
            return Message::BlockRequest { height, block_id };
        }
        let missing = (0..).zip(batch_digests).filter(|(_, d)| self.pool.get_batch(d).is_none());
        let indexes = missing.map(|(index, _)| index).take(MAX_REQUESTED_BATCHES).collect();
        Message::BatchRequest { height, block_id, indexes }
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
        let output = self.inner.handle_event(now, event);
        self.inner_wake_at = output.wake_at;
        for mut action in output.actions {
            match &mut action {
                // A message for one peer answers a request.
                Action::Send { recipients, message } if recipients.len() > 1 => {
                    let unsent = self.compact_message(now.monotonic, message);
                    actions.extend(split_batches(unsent).map(|batches| Action::Send {
                        recipients: recipients.clone(),
                        message: Message::Batches(batches),
                    }));
                }
                Action::Execute(task) => self.observe_task(now.monotonic, task),
                Action::Import(ImportTask::Verify(..)) => self.pool.shrink_for_import(),
                Action::EnterEpoch(chain) => {
                    (self.chain, self.timing) = (chain.clone(), Timing::new(chain));
                }
                _ => {}
            }
            actions.push(action);
        }
    }

    /// Returns the batches that have to be streamed ahead of `message`.
    fn compact_message(&mut self, now: Instant, message: &mut Message) -> Vec<Arc<Batch>> {
        let Some(own_index) = self.node.as_producer() else { return Vec::new() };
        match message {
            Message::Batches(batches) => self.pool.insert_batches(own_index, batches),
            Message::Block(block)
                if block.header().producer == own_index && self.may_compact(now, block) =>
            {
                let trusts_others = now >= self.distrusts_others_until;
                let is_streamed = |digest| {
                    let pooled = self.pool.get_batch(digest);
                    pooled.is_some_and(|pooled| trusts_others || pooled.source == own_index)
                };
                let batch_digests: Vec<_> =
                    block.batches().iter().map(|b| compute_digest(b)).collect();
                let entries = block.batches().iter().zip(&batch_digests);
                let unsent: Vec<_> =
                    entries.filter(|(_, d)| !is_streamed(d)).map(|(b, _)| b.clone()).collect();
                self.pool.insert_batches(own_index, &unsent);
                self.last_compacted = (block.id(), BTreeSet::new());
                let header = block.signed_header().clone();
                *message = Message::CompactBlock(Arc::new(CompactBlock { header, batch_digests }));
                return unsent;
            }
            _ => {}
        }
        Vec::new()
    }

    /// A standby may propose a small block during a stall, which leaves no time for a fetch.
    fn may_compact(&self, now: Instant, block: &Block) -> bool {
        (now < self.late_at || block.header().confirmation_count > self.timing.stall_block_size)
            && block.batches().len() <= self.chain.parameters().max_block_size as usize
    }

    fn observe_task(&mut self, now: Instant, task: &Task) {
        match task {
            Task::Replay(block) | Task::Apply { block, .. } => {
                self.cancel_fetch(block);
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

/// Divides `batches` into the messages of a stream.
fn split_batches(batches: Vec<Arc<Batch>>) -> impl Iterator<Item = Vec<Arc<Batch>>> {
    let mut batches = batches.into_iter();
    std::iter::from_fn(move || {
        let (mut message, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_STREAM_MESSAGE_BYTES
            && let Some(batch) = batches.next()
        {
            byte_count += batch.encoded_length();
            message.push(batch);
        }
        (!message.is_empty()).then_some(message)
    })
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
