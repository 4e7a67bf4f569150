//! An honest node: a replica with the roles that its keys give it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use hinterland_dissemination::{self as data, DataMessage, Dissemination, Statistics};
use hinterland_types::api::NodeStatus;
use hinterland_types::{
    Block, Chain, EpochProof, NodeId, NodeKeys, Nonce, Regions, SubmissionError, Topology,
};

use crate::context::{Context, PeerError};
use crate::leader::Leader;
use crate::producer::{Producer, handle_submission};
use crate::replica::{Archives, Replica};
use crate::validator::{Validator, VotingState};
use crate::{
    Action, Event, ExecutionReport, Instant, Message, NodeSetup, Output, Protocol, Task, Time,
    Timing, epochs,
};

pub struct Node {
    chain: Arc<Chain>,
    timing: Timing,
    regions: Arc<Regions>,
    topology: Arc<Topology>,
    id: NodeId,
    keys: NodeKeys,
    recovery_nonce: Nonce,
    /// What the next validator starts from. A running validator has the current value.
    voting_state: VotingState,
    connected_peers: BTreeSet<NodeId>,
    components: Components,
    /// When `components` next have to advance. The data path has its own deadline.
    wake_at: Option<Instant>,
    data: Dissemination,
}

/// A producer process has a producer and a standby leader. An archive has only the replica.
struct Components {
    replica: Replica,
    validator: Option<Validator>,
    leader: Option<Leader>,
    producer: Option<Producer>,
}

impl Node {
    pub fn new(setup: NodeSetup, now: Time) -> Self {
        let replica = Replica::new(&setup, now);
        let NodeSetup {
            chain,
            node: id,
            keys,
            recovery_nonce,
            safety_record,
            regions,
            directory,
            ..
        } = setup;
        let topology = Arc::new(Topology::new(&chain, &regions));
        let data_setup = data::Setup {
            chain: chain.clone(),
            topology: topology.clone(),
            directory,
            node: id,
            network_key: &keys.network_key,
            nonce: recovery_nonce,
        };
        let mut node = Self {
            timing: Timing::new(&chain),
            data: Dissemination::new(data_setup, now),
            wake_at: None,
            regions,
            topology,
            chain,
            id,
            keys,
            recovery_nonce,
            voting_state: VotingState { record: safety_record, sequence: 0 },
            connected_peers: BTreeSet::new(),
            components: Components { replica, validator: None, leader: None, producer: None },
        };
        node.start_roles(now);
        node
    }

    /// Creates the roles that the node's keys have in its epoch.
    fn start_roles(&mut self, now: Time) {
        let Components { validator, leader, producer, .. } = &mut self.components;
        if let Some(validator) = validator.take() {
            self.voting_state = validator.into_voting_state();
        }
        let member = self.chain.get_node(self.id);
        let keys = member.filter(|member| self.keys.matches(&member.keys)).map(|_| &self.keys);
        *validator = (keys.and_then(|keys| keys.voting_key.clone()))
            .and_then(|key| Validator::new(&self.chain, key, self.voting_state.clone()));
        *leader = keys.and_then(|keys| Some(Leader::new(keys.leader_key.clone()?)));
        *producer = member.and(self.id.as_producer()).map(|index| {
            let create_producer = || Producer::new(index, self.recovery_nonce, now.monotonic);
            producer.take().unwrap_or_else(create_producer)
        });
    }

    /// Restarts everything that depends on the set of nodes, beginning with recovery.
    fn enter_epoch(&mut self, now: Time, chain: Chain, actions: &mut Vec<Action>) {
        self.chain = Arc::new(chain);
        self.timing = Timing::new(&self.chain);
        self.topology = Arc::new(Topology::new(&self.chain, &self.regions));
        self.data.enter_epoch(self.chain.clone(), self.topology.clone());
        self.components.replica.enter_epoch(&self.chain, self.recovery_nonce, now);
        self.start_roles(now);
        let proof = self.chain.start_proof().expect("a later epoch has a proof").clone();
        let recipients = self.connected_peers.iter().copied().collect();
        // The proof is stored before the block that it names, so no restart finds only the block.
        let announcement = Action::Send { recipients, message: Message::EpochProof(proof) };
        let task = Action::Execute(Task::EnterEpoch(self.chain.clone()));
        actions.splice(..0, [announcement, Action::EnterEpoch(self.chain.clone()), task]);
    }

    pub(crate) fn data(&self) -> &Dissemination {
        &self.data
    }

    /// Appends to `output`. Returns the next epoch if `event` has ended the current one.
    fn dispatch_event(&mut self, now: Time, event: Event, output: &mut Output) -> Option<Chain> {
        self.data.set_time(now);
        let mut context = Context {
            topology: &self.topology,
            data: &mut self.data,
            chain: &self.chain,
            timing: &self.timing,
            node: self.id,
            now,
            connected_peers: &self.connected_peers,
            output: std::mem::take(output),
            loopback: VecDeque::new(),
            next_chain: None,
        };
        // Most events concern only the data path, and change nothing that the components act on.
        let mut must_advance = !matches!(
            event,
            Event::MessageReceived { message: Message::Data(_), .. }
                | Event::BatchSubmitted { .. }
                | Event::BatchesVerified(_)
        ) || self.wake_at.is_some_and(|wake_at| wake_at <= now.monotonic);
        context.output.wake_at = self.wake_at.filter(|_| !must_advance);
        self.components.handle_event(&mut context, event);
        let data_deadline = loop {
            if must_advance {
                self.components.advance(&mut context);
            }
            let data_deadline = context.data.advance();
            must_advance = self.components.handle_data_outputs(&mut context);
            match context.loopback.pop_front() {
                Some(message) => {
                    let event = Event::MessageReceived { sender: self.id, message };
                    self.components.handle_event(&mut context, event);
                    must_advance = true;
                }
                None if must_advance => {}
                None => break data_deadline,
            }
        };
        self.wake_at = context.output.wake_at;
        context.output.wake_at =
            Some(self.wake_at.map_or(data_deadline, |at| at.min(data_deadline)));
        if let (Some(_), Some(producer)) = (&context.next_chain, &mut self.components.producer) {
            producer.end_epoch(&context);
        }
        *output = context.output;
        context.next_chain
    }
}

impl Protocol for Node {
    fn get_data_statistics(&self) -> Statistics {
        self.data.get_statistics()
    }

    fn handle_event(&mut self, now: Time, mut event: Event) -> Output {
        let mut output = Output::default();
        match &event {
            Event::PeerConnected(peer) => drop(self.connected_peers.insert(*peer)),
            Event::PeerDisconnected(peer) => drop(self.connected_peers.remove(peer)),
            Event::KeysLoaded(keys) => {
                self.keys = NodeKeys::clone(keys);
                self.components.replica.archives = Archives::new(keys.network_key.clone());
                self.start_roles(now);
                let task = keys.producer_key.clone().map(Task::SetProducerKey);
                output.actions.extend(task.map(Action::Execute));
            }
            _ => {}
        }
        while let Some(chain) = self.dispatch_event(now, event, &mut output) {
            self.enter_epoch(now, chain, &mut output.actions);
            event = Event::Tick;
        }
        output
    }

    fn get_status(&self, now: Time) -> NodeStatus {
        let replica = &self.components.replica;
        let term = replica.certificates.term();
        NodeStatus {
            name: self.id,
            role: self.id.role,
            state: replica.get_state(&self.chain, &self.timing, now),
            term,
            leader: self.chain.get_leader(term),
            finalized_height: replica.published_height(),
            known_height: replica.certificates.final_block().height,
            certified_height: replica.certificates.high_qc().block().height,
        }
    }
}

impl Components {
    fn handle_event(&mut self, context: &mut Context, event: Event) {
        let replica = &mut self.replica;
        match event {
            Event::Tick | Event::KeysLoaded(_) => {}
            Event::PeerDisconnected(peer) => context.data.handle_disconnection(peer),
            Event::BatchesVerified(report) => context.data.handle_verification(&report),
            Event::EpochProofFetched(proof) => {
                if let Err(error) = epochs::accept_proof(context, &proof) {
                    tracing::debug!(%error, "a fetched epoch proof does not verify");
                }
            }
            Event::PeerConnected(peer) => {
                epochs::send_start_proof(context, context.chain, peer);
                context.data.handle_connection(peer);
                if let Some(leader) = &mut self.leader {
                    leader.handle_connection(context, replica, peer);
                }
                if let Some(validator) = &mut self.validator {
                    validator.handle_connection(peer);
                }
            }
            Event::MessageReceived { sender, message } => {
                if !replica.penalties.is_penalized(context, sender)
                    && let Err(error) = self.handle_message(context, sender, message)
                {
                    self.replica.penalties.penalize(context, sender, &error);
                }
            }
            Event::BatchSubmitted { request_id, batch } => {
                let result = match self.producer {
                    Some(_) => handle_submission(context, replica, batch),
                    None => Err(SubmissionError::NotProducer),
                };
                context.emit(Action::AnswerSubmission { request_id, result });
            }
            Event::Executed(report) => {
                replica.handle_report(context, &report);
                if let (Some(producer), ExecutionReport::Built { result, .. }) =
                    (&mut self.producer, &report)
                {
                    producer.handle_built_block(context, result.as_ref().ok());
                }
            }
            Event::Persisted { sequence } => {
                if let Some(validator) = &mut self.validator {
                    validator.handle_persisted(sequence);
                }
            }
            Event::Published { height, directory } => {
                context.data.set_directory(directory.clone());
                replica.directory = directory;
                replica.handle_published(height);
            }
            Event::BlocksMissing { heights } => replica.handle_missing_blocks(context, heights),
            Event::Imported(request, result) => replica.handle_imported(context, request, result),
            Event::HistoryStored { height } => replica.archives.announce_height(context, height),
        }
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        if !epochs::filter_message(context, sender, &message)? {
            return Ok(());
        }
        if let Message::Data(message) = message {
            return self.handle_data_message(context, sender, message);
        }
        let replica = &mut self.replica;
        if let Some(leader) = &mut self.leader {
            leader.handle_message(context, replica, sender, &message)?;
        }
        if let Some(validator) = &mut self.validator {
            validator.handle_message(context, replica, sender, &message)?;
        }
        match (message, &mut self.producer) {
            (Message::BuildRequest(request), Some(producer)) => {
                producer.handle_build_request(context, replica, sender, request);
                Ok(())
            }
            (message, _) => replica.handle_message(context, sender, message),
        }
    }

    fn handle_data_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: DataMessage,
    ) -> Result<(), PeerError> {
        let tree = &self.replica.tree;
        if let (DataMessage::Manifest(manifest), Some(leader)) = (&message, &mut self.leader)
            && let header = &manifest.header.header
            && sender == header.producer.into()
            && header.height <= tree.finalized().height
        {
            leader.handle_obsolete_header(header);
        }
        let find_block = |key| Some(tree.get_entry(key)?.block.clone());
        Ok(context.data.handle_message(sender, message, find_block)?)
    }

    /// Returns whether the data path has delivered a block.
    fn handle_data_outputs(&mut self, context: &mut Context) -> bool {
        let mut has_block = false;
        while let Some(output) = context.data.poll_output() {
            match output {
                data::Output::Send { recipients, message } => {
                    context.emit(Action::Send { recipients, message: Message::Data(message) });
                }
                data::Output::Verify(task) => context.emit(Action::VerifyBatches(task)),
                data::Output::Block { sender, block } => {
                    self.handle_assembled_block(context, sender, block);
                    has_block = true;
                }
            }
        }
        has_block
    }

    /// A block that the node needs is taken from any sender and of any earlier epoch.
    fn handle_assembled_block(&mut self, context: &mut Context, sender: NodeId, block: Arc<Block>) {
        if self.replica.is_missing(&block)
            && let Err(error) = self.replica.handle_block(context, sender, block.clone())
        {
            self.replica.penalties.penalize(context, sender, &error);
        }
        self.handle_event(
            context,
            Event::MessageReceived { sender, message: Message::Block(block) },
        );
    }

    /// Lets every component act on the current state, in the order in which a block passes them.
    fn advance(&mut self, context: &mut Context) {
        let Self { replica, validator, leader, producer } = self;
        let has_new_qc = leader.as_mut().is_some_and(|l| l.aggregate_signatures(context, replica));
        replica.track_progress(context);
        for block in replica.finalize_blocks(context) {
            let certificate = replica.certificates.finalizing_qc();
            if let Some(proof) = certificate.and_then(|qc| EpochProof::for_block(&block, qc)) {
                let result = epochs::accept_proof(context, &Arc::new(proof));
                result.expect("no certificate of an epoch finalizes a child of its last block");
            }
            if let Some(producer) = producer {
                producer.handle_final_block(context, &block);
            }
            if let Some(validator) = validator {
                validator.handle_final_block(context, &block);
            }
        }
        if context.next_chain.is_some() {
            return;
        }
        let mut required_blocks = Vec::new();
        required_blocks
            .extend(leader.as_mut().and_then(|l| l.advance(context, replica, has_new_qc)));
        required_blocks.extend(producer.as_mut().and_then(|p| p.advance(context, replica)));
        if let Some(validator) = validator {
            validator.advance(context, replica);
        }
        replica.execute_blocks(context, &required_blocks);
    }
}
