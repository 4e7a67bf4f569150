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
    Batch, Block, BlockHeader, BlockId, Chain, Height, MAX_BLOCK_BYTES, NodeId, Role,
};

use self::pool::{BatchPool, compute_digest};
use crate::{
    Action, CompactBlock, Event, ExecutionReport, ImportTask, Instant, MAX_STREAM_MESSAGE_BYTES,
    Message, Output, Protocol, Task, Time, Timing,
};

/// How long a producer streams the other producers' batches of its blocks again, after a block whose
/// batches peers had to fetch was not finalized. Producers that stream to it alone could otherwise
/// make every one of its blocks late.
const RESTREAM_DURATION: Duration = Duration::from_secs(10);
const MAX_INCOMPLETE_BLOCKS_PER_SENDER: usize = 4;
/// Keeps a request within the size of a control message.
const MAX_REQUESTED_BATCHES: usize = 50_000;

/// A compact block that names a batch which has not arrived.
struct IncompleteBlock {
    compact: Arc<CompactBlock>,
    /// The block's producer, or a leader that stands in for it.
    sender: NodeId,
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
    /// This node's unfinalized blocks of which a peer has requested batches.
    repaired_blocks: BTreeSet<(Height, BlockId)>,
    restreams_until: Instant,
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
            repaired_blocks: BTreeSet::new(),
            restreams_until: Instant::default(),
            late_at: Instant::default(),
        }
    }

    /// Returns whether the protocol needs `message` too.
    fn observe_message(&mut self, now: Instant, sender: NodeId, message: &Message) -> bool {
        let may_send_blocks = matches!(sender.role, Role::Producer | Role::Leader);
        match message {
            Message::Batches(batches) if may_send_blocks => {
                self.pool.insert_batches(sender, batches);
                return self.node.role == Role::Producer;
            }
            Message::CompactBlock(compact) if may_send_blocks => {
                self.insert_compact_block(now, sender, compact);
                return false;
            }
            // The protocol may drop a block that another peer sends.
            Message::Block(block) if sender == block.header().producer.into() => {
                self.cancel_fetch(block);
            }
            Message::BatchRequest { height, block_id, .. } => {
                let key = (*height, *block_id);
                let block = self.executed_blocks.get(&key);
                if block.is_some_and(|block| self.node == block.header().producer.into()) {
                    self.repaired_blocks.insert(key);
                }
            }
            _ => {}
        }
        true
    }

    fn cancel_fetch(&mut self, block: &Block) {
        self.incomplete_blocks.retain(|held| held.compact.header != *block.signed_header());
    }

    fn insert_compact_block(&mut self, now: Instant, sender: NodeId, compact: &Arc<CompactBlock>) {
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
    fn complete_blocks(&mut self, now: Time, actions: &mut Vec<Action>) {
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
        match message {
            Message::Batches(batches) => self.pool.insert_batches(self.node, batches),
            Message::Block(block) if self.may_compact(now, block) => {
                let batch_digests: Vec<_> =
                    block.batches().iter().map(|b| compute_digest(b)).collect();
                let is_own = self.node == block.header().producer.into();
                let is_streamed = |digest| {
                    let source = self.pool.get_source(digest);
                    source.is_some_and(|source| source == self.node || now >= self.restreams_until)
                };
                let entries = block.batches().iter().zip(&batch_digests);
                let unsent = entries.filter(|(_, d)| is_own && !is_streamed(d));
                let unsent: Vec<_> = unsent.map(|(batch, _)| batch.clone()).collect();
                self.pool.insert_batches(self.node, &unsent);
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
        let header = block.header();
        let is_timely = now < self.late_at && self.node == header.producer.into();
        (is_timely || header.confirmation_count > self.timing.stall_block_size)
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
                let decided = self.repaired_blocks.extract_if(.., |&(height, _)| height <= key.0);
                let is_lost = decided.filter(|&repaired| repaired != key).count() > 0;
                // A stall shows nothing about the other producers' streams.
                let was_interrupted = self.late_at < now.min(self.restreams_until);
                if is_lost || was_interrupted {
                    self.restreams_until = now + RESTREAM_DURATION;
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
