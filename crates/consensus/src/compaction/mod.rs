//! Takes trades off the path from sealing to voting.
//!
//! Producers stream the batches that they accept to every node, which decodes and verifies them on
//! arrival. This layer, between the protocol and the network, then sends a block as its header and
//! its batches' digests, and assembles it again at each peer. The protocol uses whole blocks only, and
//! `payload_root` authenticates the result, so a fault here can only delay a block.

mod assembly;
mod outbound;
mod pool;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::api::NodeStatus;
use hinterland_types::{Block, BlockId, Chain, Height, NodeId, Role};

use self::assembly::IncompleteBlock;
pub(crate) use self::outbound::split_batches;
use self::pool::BatchPool;
use crate::{
    Action, Event, ExecutionReport, ImportTask, Instant, Message, Output, Protocol, Task, Time,
    Timing,
};

/// How long a producer streams the other producers' batches of its blocks again, after a block whose
/// batches peers had to fetch was not finalized. Producers that stream to it alone could otherwise
/// make every one of its blocks late.
const RESTREAM_DURATION: Duration = Duration::from_secs(10);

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
