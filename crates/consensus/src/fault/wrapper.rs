//! Passes the events and actions of an honest node through a [`Behaviour`].

use std::collections::VecDeque;
use std::sync::Arc;

use hinterland_dissemination::{DataMessage, Statistics};
use hinterland_types::{
    Batch, Block, BlockHeader, BlockId, Chain, NodeId, NodeKeys, NodeStatus, Role, SignedHeader,
    SignedProposal, VoteData, compute_payload_root,
};

use crate::{
    Action, EndorsedItem, Event, ExecutionReport, Instant, Item, Message, Node, NodeSetup, Output,
    Proposal, Protocol, Task, Time,
};

const RECENT_BLOCK_COUNT: usize = 16;

/// A deviation from the protocol. The default of each method is honest. A behaviour sees the node's
/// own blocks whole, and they leave as manifests where the streams hold their batches.
pub trait Behaviour: Send {
    /// Returns the event that the honest node receives instead of `event`.
    fn filter_event(&mut self, _context: &mut Context, event: Event) -> Option<Event> {
        Some(event)
    }

    /// Emits what the node does instead of sending `message`.
    fn filter_message(&mut self, context: &mut Context, recipients: Vec<NodeId>, message: Message) {
        context.send_message(recipients, message);
    }

    /// Returns whether the node's own blocks bypass the relays of a large network, so that `filter_message`
    /// decides what each validator gets.
    fn bypasses_relays(&self) -> bool {
        true
    }

    /// Emits what the node does instead of an action other than [`Action::Send`].
    fn filter_action(&mut self, context: &mut Context, action: Action) {
        context.actions.push(action);
    }
}

/// Appends `item`, and keeps only the latest few items.
pub fn push_recent<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() == RECENT_BLOCK_COUNT {
        items.pop_front();
    }
    items.push_back(item);
}

pub enum Deferred {
    Event(Event),
    Send { recipients: Vec<NodeId>, message: Message },
}

/// What a behaviour knows, and what it has emitted.
pub struct Context {
    pub chain: Arc<Chain>,
    pub node: NodeId,
    pub keys: NodeKeys,
    pub now: Instant,
    pub actions: Vec<Action>,
    /// The latest blocks that the honest node has built or replayed.
    pub recent_blocks: VecDeque<Arc<Block>>,
    /// Ordered by time.
    deferred: VecDeque<(Instant, Deferred)>,
}

impl Context {
    pub fn send_message(&mut self, recipients: Vec<NodeId>, message: Message) {
        if !recipients.is_empty() {
            self.actions.push(Action::Send { recipients, message });
        }
    }

    /// Delivers or sends `item` at `time`, without filtering it again.
    pub fn defer_until(&mut self, time: Instant, item: Deferred) {
        let index = self.deferred.partition_point(|&(earlier, _)| earlier <= time);
        self.deferred.insert(index, (time, item));
    }

    fn record_block(&mut self, block: &Arc<Block>) {
        if self.find_block(block.id()).is_none() {
            push_recent(&mut self.recent_blocks, block.clone());
        }
    }

    /// Returns whether `message` is a chunk that this node passes on as a validator.
    pub fn is_relaying(&self, message: &Message) -> bool {
        self.node.as_validator().is_some()
            && matches!(message, Message::Data(DataMessage::Chunk(..)))
    }

    /// Returns this producer's fallback block, if `message` carries it alone or as an item.
    pub fn find_own_fallback_header<'a>(&self, message: &'a Message) -> Option<&'a BlockHeader> {
        let signed = match message {
            Message::FallbackBlock(signed) => signed,
            Message::Item(endorsed) if let Item::Block(signed) = &endorsed.item => signed,
            _ => return None,
        };
        Some(&signed.header).filter(|header| self.node == header.producer.into())
    }

    /// Returns a message of the same kind as `message`, with the own fallback block `block`.
    pub fn replace_fallback_block(&self, message: &Message, block: &Block) -> Message {
        let (Message::Item(original), Some(key)) = (message, &self.keys.leader_key) else {
            return Message::for_fallback_block(block);
        };
        let item = Item::Block(block.signed_header().clone());
        let mut endorsed =
            EndorsedItem { term: original.term, item, endorsements: Default::default() };
        endorsed.add_endorsement(&self.chain, block.header().producer, key);
        Message::Item(endorsed.into())
    }

    pub fn is_own_block(&self, block: &Block) -> bool {
        self.node == block.header().producer.into()
    }

    pub fn find_block(&self, block_id: BlockId) -> Option<&Arc<Block>> {
        self.recent_blocks.iter().find(|block| block.id() == block_id)
    }

    /// Signs a block with the producer key, or forges its signature on a dedicated leader.
    pub fn sign_block(&self, mut header: BlockHeader, batches: Vec<Arc<Batch>>) -> Arc<Block> {
        header.payload_root = compute_payload_root(&batches);
        let key = self.keys.producer_key.as_ref().unwrap_or(&self.keys.network_key);
        let signed_header = SignedHeader { signature: self.chain.sign(key, &header), header };
        Arc::new(Block::new(signed_header, batches).expect("payload_root is that of the batches"))
    }

    /// Returns `proposal` with `data` as its signed content.
    pub fn sign_proposal(&self, proposal: &Proposal, data: VoteData) -> Message {
        let key = self.keys.leader_key.as_ref().expect("a proposer has a leader_key");
        let signed = SignedProposal::sign(&self.chain, key, data);
        Message::Proposal(Arc::new(Proposal { signed, ..proposal.clone() }))
    }
}

pub struct FaultyNode {
    honest: Node,
    honest_wake_at: Option<Instant>,
    behaviour: Box<dyn Behaviour>,
    context: Context,
}

impl FaultyNode {
    pub fn new(setup: NodeSetup, behaviour: Box<dyn Behaviour>, now: Time) -> Self {
        let context = Context {
            chain: setup.chain.clone(),
            node: setup.node,
            keys: setup.keys.clone(),
            now: now.monotonic,
            actions: Vec::new(),
            recent_blocks: VecDeque::new(),
            deferred: VecDeque::new(),
        };
        Self { honest: Node::new(setup, now), honest_wake_at: None, behaviour, context }
    }

    fn deliver_event(&mut self, now: Time, event: Event) {
        let context = &mut self.context;
        if let Event::Executed(ExecutionReport::Built { result: Ok(block), .. }) = &event {
            context.record_block(block);
        }
        let output = self.honest.handle_event(now, event);
        self.honest_wake_at = output.wake_at;
        for action in &output.actions {
            if let Action::Execute(Task::Replay(block)) = action {
                context.record_block(block);
            }
        }
        for action in output.actions {
            match action {
                Action::Send { mut recipients, mut message } => {
                    if let Message::Data(DataMessage::SignedManifest(signed)) = &message
                        && context.node.role == Role::Producer
                        && self.behaviour.bypasses_relays()
                        && !signed.statement.is_draft
                    {
                        recipients = context.chain.iter_node_ids(Role::Validator).collect();
                        message =
                            Message::Data(DataMessage::Manifest(signed.statement.manifest.clone()));
                    }
                    let block = match &message {
                        Message::Data(DataMessage::Manifest(manifest)) => {
                            context.find_block(manifest.header.header.compute_id())
                        }
                        _ => None,
                    };
                    let message = block.cloned().map_or(message, Message::Block);
                    self.behaviour.filter_message(context, recipients, message);
                }
                action => self.behaviour.filter_action(context, action),
            }
        }
    }
}

impl Protocol for FaultyNode {
    fn handle_event(&mut self, now: Time, event: Event) -> Output {
        self.context.now = now.monotonic;
        if let Some(event) = self.behaviour.filter_event(&mut self.context, event) {
            self.deliver_event(now, event);
        }
        while let Some((_, item)) = self.context.deferred.pop_front_if(|i| i.0 <= now.monotonic) {
            match item {
                Deferred::Event(event) => self.deliver_event(now, event),
                Deferred::Send { recipients, message } => {
                    self.context.send_message(recipients, message);
                }
            }
        }
        for action in &mut self.context.actions {
            if let Action::Send { message, .. } = action
                && let Message::Block(block) = message
                && self.context.node == block.header().producer.into()
                && let Some(manifest) = self.honest.data().find_manifest(block)
            {
                *message = Message::Data(DataMessage::Manifest(manifest));
            }
        }
        let deferred_at = self.context.deferred.front().map(|&(time, _)| time);
        Output {
            actions: std::mem::take(&mut self.context.actions),
            wake_at: self.honest_wake_at.into_iter().chain(deferred_at).min(),
        }
    }

    fn get_status(&self, now: Time) -> NodeStatus {
        self.honest.get_status(now)
    }

    fn has_recovery_quorum(&self) -> bool {
        self.honest.has_recovery_quorum()
    }

    fn get_data_statistics(&self) -> Statistics {
        self.honest.get_data_statistics()
    }
}
