//! An honest node: a replica with the roles that its keys give it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use hinterland_dissemination::{self as data, Dissemination, Statistics};
use hinterland_types::{
    Chain, NodeId, NodeKeys, NodeState, NodeStatus, Nonce, Regions, SubmissionError, Topology,
    TopologyScale,
};

use crate::activation::Activation;
use crate::components::Components;
use crate::context::Context;
use crate::epochs::{Membership, RestoreMonitor, may_receive};
use crate::fallback::Fallback;
use crate::forks::ForkAnnouncer;
use crate::leader::Leader;
use crate::producer::Producer;
use crate::replica::{Archives, Replica};
use crate::validator::Validator;
use crate::voter::{Voter, VotingState};
use crate::{Action, Event, Instant, Message, NodeSetup, Output, Protocol, Task, Time, Timing};

pub struct Node {
    chain: Arc<Chain>,
    timing: Timing,
    regions: Arc<Regions>,
    topology_scale: TopologyScale,
    topology: Arc<Topology>,
    id: NodeId,
    keys: NodeKeys,
    are_keys_withheld: bool,
    membership: Membership,
    /// Set by [`Action::ReportFork`] and [`Action::ReportRestore`].
    is_halted: bool,
    recovery_nonce: Nonce,
    /// What the next validator starts from. A running validator has the current value.
    voting_state: VotingState,
    connected_peers: BTreeSet<NodeId>,
    components: Components,
    /// When `components` next have to advance. The data path has its own deadline.
    wake_at: Option<Instant>,
    data: Dissemination,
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
            topology_scale,
            directory,
            ..
        } = setup;
        let topology = Arc::new(Topology::with_scale(&chain, &regions, topology_scale));
        let data_setup = data::Setup {
            chain: chain.clone(),
            topology: topology.clone(),
            directory,
            node: id,
            network_key: &keys.network_key,
            nonce: recovery_nonce,
            compresses_runs: setup.compresses_runs,
        };
        let fallback = Fallback::new(None, replica.certificates().final_block());
        let archives = Archives::new(keys.network_key.clone());
        let mut node = Self {
            timing: Timing::for_topology(&chain, &topology),
            data: Dissemination::new(data_setup, now),
            wake_at: None,
            are_keys_withheld: false,
            membership: Membership::Joining,
            is_halted: false,
            regions,
            topology_scale,
            topology,
            chain,
            id,
            keys,
            recovery_nonce,
            voting_state: VotingState {
                record: safety_record,
                sequence: 0,
                is_rolled_back: setup.is_rolled_back,
            },
            connected_peers: BTreeSet::new(),
            components: Components {
                replica,
                archives,
                restores: RestoreMonitor::default(),
                forks: ForkAnnouncer::default(),
                activation: Activation::default(),
                fallback,
                validator: None,
                leader: None,
                producer: None,
            },
        };
        node.start_roles(now);
        node
    }

    /// Creates the roles that the node's keys have in its epoch.
    fn start_roles(&mut self, now: Time) {
        let Components { replica, fallback, validator, leader, producer, .. } =
            &mut self.components;
        if let Some(validator) = validator.take() {
            self.voting_state = validator.voter.into_voting_state();
        }
        let member = self.chain.get_node(self.id);
        let usable_keys = (!self.are_keys_withheld).then_some(&self.keys);
        self.membership = Membership::new(&self.chain, self.id, usable_keys);
        let keys = (self.membership == Membership::Member).then_some(&self.keys);
        *validator = (keys.and_then(|keys| keys.voting_key.clone()))
            .and_then(|key| Voter::new(&self.chain, key, self.voting_state.clone()))
            .map(Validator::new);
        let leader_key = keys.and_then(|keys| keys.leader_key.clone());
        *fallback = Fallback::new(leader_key.clone(), replica.certificates().final_block());
        *leader = leader_key.map(|key| Leader::new(key, self.recovery_nonce));
        *producer = member.and(self.id.as_producer()).map(|index| {
            let create_producer = || Producer::new(index, self.recovery_nonce, now.monotonic);
            producer.take().unwrap_or_else(create_producer)
        });
    }

    /// Restarts everything that depends on the set of nodes, beginning with recovery.
    fn enter_epoch(&mut self, now: Time, chain: Chain, actions: &mut Vec<Action>) {
        self.chain = Arc::new(chain);
        self.topology =
            Topology::with_scale(&self.chain, &self.regions, self.topology_scale).into();
        self.timing = Timing::for_topology(&self.chain, &self.topology);
        self.data.enter_epoch(self.chain.clone(), self.topology.clone());
        self.components.replica.enter_epoch(&self.chain, self.recovery_nonce, now, actions);
        self.components.activation = Activation::default();
        self.start_roles(now);
        let proof = self.chain.start_proof().expect("a later epoch has a proof").clone();
        let recipients = self.connected_peers.iter().copied().collect();
        // The proof is stored before the block that it names, so no restart finds only the block.
        let announcement = Action::Send { recipients, message: Message::EpochProof(proof) };
        let task = Action::Execute(Task::EnterEpoch(self.chain.clone()));
        actions.splice(..0, [announcement, Action::EnterEpoch(self.chain.clone()), task]);
    }

    /// Returns the last action of a node whose final blocks a certificate or `next_chain` contradicts.
    fn find_contradiction(&self, next_chain: Option<&Chain>) -> Option<Action> {
        let replica = &self.components.replica;
        let restore = next_chain.and_then(|chain| chain.start_proof()?.as_restore());
        if let Some(restore) = restore.filter(|restore| replica.is_abandoned_by(restore)) {
            return Some(Action::ReportRestore(restore.clone()));
        }
        let height = replica.find_fork_height(next_chain.map(Chain::start_block))?;
        let chain = next_chain.map_or(self.chain.clone(), |chain| Arc::new(chain.clone()));
        Some(Action::ReportFork { chain, height })
    }

    pub(crate) fn data(&self) -> &Dissemination {
        &self.data
    }

    /// Appends to `output`. Returns the next epoch if `event` has ended the current one.
    fn dispatch_event(&mut self, now: Time, event: Event, output: &mut Output) -> Option<Chain> {
        if let Some(chain) =
            self.chain.adopt_network_delay(self.components.replica.directory().settings())
        {
            self.timing = Timing::for_topology(&chain, &self.topology);
            self.chain = chain.into();
        }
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
        let mut must_advance = self.components.must_advance(&self.chain, &event)
            || self.wake_at.is_some_and(|wake_at| wake_at <= now.monotonic);
        context.output.wake_at = self.wake_at.filter(|_| !must_advance);
        self.components.handle_event(&mut context, event);
        let data_deadline = loop {
            if must_advance {
                self.components.poll_components(&mut context);
            }
            let data_deadline = context.data.poll_timers();
            must_advance = self.components.handle_data_outputs(&mut context);
            match context.loopback.pop_front() {
                // A leader would keep proposing to itself, because no proposal extends both branches.
                _ if self.components.replica.find_fork_height(None).is_some() => {
                    break data_deadline;
                }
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

    fn has_recovery_quorum(&self) -> bool {
        self.components.replica.has_recovery_quorum()
    }

    fn handle_event(&mut self, now: Time, mut event: Event) -> Output {
        let mut output = Output::default();
        match &event {
            _ if self.is_halted => return output,
            Event::PeerConnected(peer) => drop(self.connected_peers.insert(*peer)),
            Event::PeerDisconnected(peer) => drop(self.connected_peers.remove(peer)),
            Event::KeysLoaded(keys) => {
                self.keys = NodeKeys::clone(keys);
                self.components.archives = Archives::new(keys.network_key.clone());
                self.start_roles(now);
                let task = keys.producer_key.clone().map(Task::SetProducerKey);
                output.actions.extend(task.map(Action::Execute));
            }
            &Event::KeysWithheld(are_withheld) => {
                self.are_keys_withheld = are_withheld;
                self.start_roles(now);
            }
            &Event::BatchSubmitted { request_id, .. }
                if self.membership == Membership::Keyless && self.components.producer.is_some() =>
            {
                let result = Err(SubmissionError::Syncing);
                output.actions.push(Action::AnswerSubmission { request_id, result });
                event = Event::Tick;
            }
            _ => {}
        }
        loop {
            let next_chain = self.dispatch_event(now, event, &mut output);
            if let Some(action) = self.find_contradiction(next_chain.as_ref()) {
                self.is_halted = true;
                return Output { actions: vec![action], wake_at: None };
            }
            let Some(chain) = next_chain else { break };
            self.enter_epoch(now, chain, &mut output.actions);
            event = Event::Tick;
        }
        let learners = self.components.activation.learners();
        output.actions.retain_mut(|action| {
            let Action::Send { recipients, message } = action else { return true };
            recipients.retain(|&recipient| may_receive(&self.chain, learners, recipient, message));
            !recipients.is_empty()
        });
        output
    }

    fn get_status(&self, now: Time) -> NodeStatus {
        let replica = &self.components.replica;
        let term = replica.certificates().term();
        NodeStatus {
            name: self.id,
            role: self.id.role,
            state: match self.membership {
                _ if self.is_halted => NodeState::Syncing,
                Membership::Member => replica.get_state(&self.chain, &self.timing, now),
                Membership::Joining => NodeState::Recovering,
                // Clients ask a node in this state for the proofs of later epochs.
                Membership::Keyless | Membership::Removed => NodeState::Syncing,
            },
            term,
            leader: self.chain.get_leader(replica.certificates().regular_term()),
            finalized_height: replica.published_height(),
            known_height: replica.certificates().final_block().height,
            certified_height: replica.certificates().high_qc().block().height,
        }
    }
}
