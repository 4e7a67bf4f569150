//! An honest node: a replica with the roles that its keys give it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use hinterland_types::api::NodeStatus;
use hinterland_types::{Chain, EpochProof, NodeId, NodeKeys, Nonce, Role, SubmissionError};

use crate::context::{Context, PeerError};
use crate::leader::Leader;
use crate::producer::Producer;
use crate::replica::{Archives, Replica};
use crate::validator::{Validator, VotingState};
use crate::{
    Action, Event, ExecutionReport, Message, NodeSetup, Output, Protocol, Task, Time, Timing,
    epochs,
};

pub struct Node {
    chain: Arc<Chain>,
    timing: Timing,
    id: NodeId,
    keys: NodeKeys,
    recovery_nonce: Nonce,
    /// What the next validator starts from. A running validator has the current value.
    voting_state: VotingState,
    connected_peers: BTreeSet<NodeId>,
    components: Components,
}

/// A producer process has a producer and a standby leader. An archive has only the replica.
struct Components {
    replica: Replica,
    validator: Option<Validator>,
    leader: Option<Leader>,
    producer: Option<Producer>,
}

impl Node {
    pub fn new(mut setup: NodeSetup, now: Time) -> Self {
        setup.chain = Arc::new(setup.chain.get_latest_epoch());
        let replica = Replica::new(&setup, now);
        let NodeSetup { chain, node: id, keys, recovery_nonce, safety_record, .. } = setup;
        let mut node = Self {
            timing: Timing::new(&chain),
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

    /// Creates the roles that the node's keys have in its epoch. A producer keeps its mempool.
    fn start_roles(&mut self, now: Time) {
        let Components { validator, leader, producer, .. } = &mut self.components;
        if let Some(validator) = validator.take() {
            self.voting_state = validator.into_voting_state();
        }
        let member = self.chain.get_node(self.id);
        let keys = member.filter(|member| self.keys.matches(&member.keys)).map(|_| &self.keys);
        *validator = (keys.and_then(|keys| keys.voting_key.clone()))
            .and_then(|key| Validator::new(&self.chain, key, self.voting_state.clone()));
        *leader = keys.and_then(|keys| Some(Leader::new(&self.chain, keys.leader_key.clone()?)));
        *producer = member.and(self.id.as_producer()).map(|index| {
            let create_producer = || Producer::new(index, self.recovery_nonce, now.monotonic);
            producer.take().unwrap_or_else(create_producer)
        });
    }

    /// Restarts everything that depends on the set of nodes, beginning with recovery.
    fn enter_epoch(&mut self, now: Time, chain: Chain, actions: &mut Vec<Action>) {
        self.chain = Arc::new(chain);
        self.timing = Timing::new(&self.chain);
        self.components.replica.enter_epoch(&self.chain, self.recovery_nonce, now);
        self.start_roles(now);
        let proof = self.chain.start_proof().expect("a later epoch has a proof").clone();
        let recipients = self.connected_peers.iter().copied().collect();
        // The proof is stored before the block that it names, so no restart finds only the block.
        let announcement = Action::Send { recipients, message: Message::EpochProof(proof) };
        actions.splice(..0, [announcement, Action::EnterEpoch(self.chain.clone())]);
    }

    /// Appends to `output`. Returns the next epoch if `event` has ended the current one.
    fn dispatch_event(&mut self, now: Time, event: Event, output: &mut Output) -> Option<Chain> {
        let mut context = Context {
            chain: &self.chain,
            timing: &self.timing,
            node: self.id,
            now,
            connected_peers: &self.connected_peers,
            output: std::mem::take(output),
            loopback: VecDeque::new(),
            next_chain: None,
        };
        self.components.handle_event(&mut context, event);
        self.components.advance(&mut context);
        while let Some(message) = context.loopback.pop_front() {
            self.components
                .handle_event(&mut context, Event::MessageReceived { sender: self.id, message });
            self.components.advance(&mut context);
        }
        if let (Some(_), Some(producer)) = (&context.next_chain, &mut self.components.producer) {
            producer.end_epoch(&mut context);
        }
        *output = context.output;
        context.next_chain
    }
}

impl Protocol for Node {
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
            Event::Tick | Event::PeerDisconnected(_) | Event::KeysLoaded(_) => {}
            Event::EpochProofFetched(proof) => {
                if let Err(error) = epochs::accept_proof(context, &proof) {
                    tracing::debug!(%error, "a fetched epoch proof does not verify");
                }
            }
            Event::PeerConnected(peer) => {
                epochs::send_start_proof(context, context.chain, peer);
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
                let result = match &mut self.producer {
                    Some(producer) => producer.handle_submission(context, replica, batch),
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
                if let Some(producer) = &mut self.producer {
                    producer.handle_directory(&replica.directory, &directory);
                }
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
        let replica = &mut self.replica;
        if let Some(leader) = &mut self.leader {
            leader.handle_message(context, replica, sender, &message)?;
        }
        if let Some(validator) = &mut self.validator {
            validator.handle_message(context, replica, sender, &message)?;
        }
        match (message, &mut self.producer) {
            (Message::Batches(batches), Some(producer)) if sender.role == Role::Producer => {
                producer.handle_streamed_batches(context, replica, &batches);
                Ok(())
            }
            (Message::Backlog(batch), Some(producer)) if sender.role == Role::Producer => {
                producer.handle_backlog(context, replica, batch);
                Ok(())
            }
            (Message::BuildRequest(request), Some(producer)) => {
                producer.handle_build_request(context, replica, sender, request);
                Ok(())
            }
            (message, _) => replica.handle_message(context, sender, message),
        }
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
