//! A dedicated or standby leader. In every term it aggregates timeouts and recovery statuses. In
//! its own term it also assigns slots, proposes and aggregates votes.

mod announcer;
mod collector;
mod handover;
mod liveness;
mod proposer;
mod scheduler;
mod size_limit;
mod statuses;
mod timeouts;

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::{
    BlockRef, Chain, Evidence, NodeId, Role, SigningKey, Term, ValidatorIndex, Vote,
};

use self::announcer::Announcer;
use self::collector::Suspects;
use self::handover::Handover;
use self::liveness::Liveness;
use self::proposer::Proposer;
use self::scheduler::{Scheduler, choose_slot, is_too_old};
use self::size_limit::SizeLimit;
use self::statuses::StatusAggregator;
use self::timeouts::TimeoutAggregator;
use crate::context::{Context, PeerError, Ticker};
use crate::replica::{BlockState, Entry, Replica, VerifiedQc, get_key};
use crate::validator::MAX_UNFINALIZED_HEIGHTS;
use crate::{BuildRequest, Message};

pub(crate) struct Leader {
    leader_key: SigningKey,
    /// Present while this node leads the current term.
    proposer: Option<Proposer>,
    /// The highest certificate whose block this node has executed.
    executed_qc: Option<VerifiedQc>,
    /// What a standby has asked its own producer for during a stall.
    stall_request: Option<BuildRequest>,
    scheduler: Scheduler,
    size_limit: SizeLimit,
    liveness: Liveness,
    handover: Handover,
    timeouts: TimeoutAggregator,
    statuses: StatusAggregator,
    suspects: Suspects,
    last_votes: BTreeMap<ValidatorIndex, Arc<Vote>>,
    announcer: Announcer,
    leader_heartbeat: Ticker,
    node_heartbeat: Ticker,
}

impl Leader {
    pub fn new(chain: &Chain, leader_key: SigningKey) -> Self {
        Self {
            leader_key,
            proposer: None,
            executed_qc: None,
            stall_request: None,
            scheduler: Scheduler::default(),
            size_limit: SizeLimit::new(chain),
            liveness: Liveness::default(),
            handover: Handover::default(),
            timeouts: TimeoutAggregator::default(),
            statuses: StatusAggregator::default(),
            suspects: Suspects::new(),
            last_votes: BTreeMap::new(),
            announcer: Announcer::default(),
            leader_heartbeat: Ticker::default(),
            node_heartbeat: Ticker::default(),
        }
    }

    pub fn handle_connection(&mut self, context: &mut Context, replica: &Replica, peer: NodeId) {
        let Some(proposer) = &self.proposer else { return };
        replica.send_progress(context, peer);
        proposer.resend_proposal(context, peer);
        if let Some(producer) = peer.as_producer() {
            self.scheduler.handle_reconnection(producer);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: NodeId,
        message: &Message,
    ) -> Result<(), PeerError> {
        match (message, sender.as_validator()) {
            (Message::Heartbeat, None) => self.liveness.handle_heartbeat(context, sender),
            (Message::Block(block), None) if sender == block.header().producer.into() => {
                self.scheduler.handle_block(block.header());
                self.size_limit.handle_block(context, block.id());
            }
            (Message::RecoveryRequest(nonce), _) => self.statuses.handle_request(sender, *nonce),
            (Message::Status(status), Some(signer)) => {
                self.statuses.handle_status(context, replica, &self.suspects, signer, status)?;
            }
            (Message::Timeout(timeout), Some(signer)) => {
                self.timeouts.handle_timeout(context, replica, &self.suspects, signer, timeout)?;
            }
            (Message::Vote(vote), Some(voter)) => {
                self.handle_vote(context, replica, voter, vote)?
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_vote(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        voter: ValidatorIndex,
        vote: &Arc<Vote>,
    ) -> Result<(), PeerError> {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_vote(voter, vote, &self.suspects);
        }
        match self.last_votes.insert(voter, vote.clone()) {
            Some(previous)
                if previous.data.view == vote.data.view && previous.data != vote.data =>
            {
                let votes = Box::new([Vote::clone(&previous), Vote::clone(vote)]);
                replica.evidence.report(context, Evidence::ConflictingVotes { voter, votes })
            }
            _ => Ok(()),
        }
    }

    /// Forms the certificates for which enough signatures have arrived. Returns whether one of them
    /// is a quorum certificate, which the peers have yet to learn of.
    pub fn aggregate_signatures(&mut self, context: &mut Context, replica: &mut Replica) -> bool {
        self.statuses.advance(context, replica, &mut self.suspects);
        self.timeouts.advance(context, replica, &mut self.suspects);
        self.follow_term(context, replica);
        let proposer = self.proposer.as_mut();
        proposer
            .is_some_and(|proposer| proposer.collect_votes(context, replica, &mut self.suspects))
    }

    fn follow_term(&mut self, context: &mut Context, replica: &Replica) {
        let term = replica.certificates.term();
        self.handover.observe_term(context, term, replica.certificates.final_block().slot);
        if self.proposer.take_if(|proposer| proposer.term != term).is_some() {
            self.scheduler.end_term();
        }
        if self.proposer.is_none() && context.chain.get_leader(term) == context.node {
            self.proposer = Some(Proposer::new(term));
            self.leader_heartbeat = Ticker::default();
            context.broadcast(replica.create_progress_message());
        }
    }

    /// Proposes, assigns the next slot and sends heartbeats. Returns the block that it needs
    /// executed next.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        has_new_qc: bool,
    ) -> Option<BlockRef> {
        let high_qc = replica.certificates.high_qc();
        if replica.tree.is_executed(high_qc.block()) {
            self.executed_qc = Some(high_qc.clone());
        }
        self.size_limit.finish_measurement(context, replica);
        if has_new_qc {
            self.announcer.select_recipients(context, replica);
        }
        let required_block = self.lead_term(context, replica);
        let justify_view = self.proposer.as_ref().and_then(Proposer::get_open_justify_view);
        let is_carried = justify_view == Some(replica.certificates.high_qc().view());
        self.announcer.advance(context, replica, has_new_qc, is_carried);
        self.size_limit.start_measurement(context, replica);
        self.send_heartbeats(context, replica);
        required_block
    }

    fn send_heartbeats(&mut self, context: &mut Context, replica: &Replica) {
        let interval = context.timing.heartbeat_interval;
        if let Some(Proposer { term, .. }) = self.proposer
            && self.leader_heartbeat.poll_tick(context, interval)
        {
            let handover_term = self.handover.choose_term(context, &self.liveness);
            context.send_to_role(Role::Validator, Message::LeaderHeartbeat { term, handover_term });
        }
        if replica.is_caught_up(context.chain, context.timing)
            && self.node_heartbeat.poll_tick(context, interval)
        {
            context.send_to_leaders(Message::Heartbeat);
        }
    }

    fn lead_term(&mut self, context: &mut Context, replica: &mut Replica) -> Option<BlockRef> {
        let proposer = self.proposer.as_ref().filter(|_| replica.has_statuses())?;
        let term = proposer.term;
        let is_stalled = self.is_stalled(context, replica);
        if proposer.get_open_block().is_some() {
            return self.prepare_next_block(context, replica, is_stalled);
        }

        // During a stall there is no time to fetch the block of a certificate that a faulty node
        // has just revealed. If an honest validator is locked on it, the proposal is repeated.
        let high_view = replica.certificates.high_qc().view();
        let justify = self.executed_qc.clone().filter(|qc| {
            replica.tree.is_executed(qc.block()) && (qc.view() == high_view || is_stalled)
        })?;
        let parent = justify.block();
        let is_parent_final = parent.height <= replica.certificates.final_block().height;
        let must_confirm = !is_parent_final || proposer.must_propose();
        let candidate = match (is_stalled, is_parent_final) {
            (true, true) => self.find_stall_block(context, replica, term, parent),
            (true, false) => None,
            (false, _) => self.find_next_block(context, replica, term, parent),
        };
        let height_limit = replica.tree.finalized().height.0 + MAX_UNFINALIZED_HEIGHTS / 2;
        // Validators replay the block anyway, so the proposal need not wait for this node's replay.
        // A producer can waste one round that way, and is then known by the evidence.
        let is_ready = |Entry { block, state, .. }: &Entry| {
            *state == BlockState::Executed
                || !(must_confirm || replica.evidence.accuses(block.header().producer.into()))
        };
        let block = match candidate {
            Some(entry) if is_ready(entry) && parent.height.0 < height_limit => {
                entry.block.to_ref()
            }
            _ if must_confirm && !(is_stalled && is_parent_final) => parent,
            _ => return candidate.map(|entry| entry.block.to_ref()),
        };

        let proposer = self.proposer.as_mut()?;
        let round = proposer.choose_round(context, justify.view())?;
        if is_stalled && !proposer.has_proposed() {
            push_block(context, replica, &justify, block);
        }
        // Every validator has verified the certificate that justified the confirmation round.
        let known_qc = proposer.find_confirmed_qc(&justify);
        let justify =
            known_qc.filter(|_| block != parent && self.announcer.is_partial()).unwrap_or(justify);
        let proposal = (round, justify, block, self.size_limit.get_limit());
        proposer.propose_block(context, replica, &self.leader_key, proposal);
        self.prepare_next_block(context, replica, is_stalled)
    }

    /// Asks for a child of the proposed block while the validators vote. During a stall it does
    /// not: if they are overloaded, a full block from every standby in turn would keep them so.
    fn prepare_next_block(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        is_stalled: bool,
    ) -> Option<BlockRef> {
        // `is_stalled` covers standbys only. Without a quorum a dedicated leader keeps its term too.
        let stall_at = replica.progress_at() + context.timing.stall_timeout;
        let proposer =
            self.proposer.as_ref().filter(|_| !is_stalled && context.now.monotonic < stall_at)?;
        let (term, parent) = (proposer.term, proposer.get_open_block()?);
        if !replica.tree.is_executed(parent) {
            return None;
        }
        self.find_next_block(context, replica, term, parent).map(|entry| entry.block.to_ref())
    }

    /// Returns whether this node is a standby that validators will replace unless it finalizes a
    /// block at once.
    fn is_stalled(&self, context: &mut Context, replica: &Replica) -> bool {
        let timing = context.timing;
        let stall_at = replica.progress_at() + (timing.stall_timeout - timing.network_delay * 4);
        context.node.role == Role::Producer
            && (context.has_passed(stall_at) || self.timeouts.is_stall_reported(context, replica))
    }

    fn find_next_block<'a>(
        &mut self,
        context: &mut Context,
        replica: &'a Replica,
        term: Term,
        parent: BlockRef,
    ) -> Option<&'a Entry> {
        if replica.tree.ends_epoch(parent, context.chain.epoch()) {
            return None;
        }
        // A dedicated leader ends a stall with an empty block, as a standby does.
        let stall_at = replica.progress_at() + context.timing.stall_timeout;
        let size_limit =
            if context.now.monotonic < stall_at { self.size_limit.get_limit() } else { 0 };
        let assignment = (term, parent, size_limit);
        self.scheduler.request_block(context, &replica.tree, &self.liveness, assignment);
        self.scheduler.find_candidate(context, &replica.tree, parent)
    }

    /// Returns a block that depends on no other node: a primary's that is already executed, or else
    /// an empty one from the producer in this process. Only the first standby of a stall proposes
    /// trades, because slow validators would otherwise start on another block in every term.
    fn find_stall_block<'a>(
        &mut self,
        context: &mut Context,
        replica: &'a Replica,
        term: Term,
        parent: BlockRef,
    ) -> Option<&'a Entry> {
        let (chain, timing) = (context.chain, context.timing);
        let first_term_end =
            replica.progress_at() + timing.stall_timeout + timing.first_finality_timeout;
        let is_first_standby = context.now.monotonic < first_term_end;
        let max_size = if is_first_standby { timing.stall_block_size } else { 0 };
        let waiting_block = replica.tree.iter_children(parent).find(|entry| {
            let header = entry.block.header();
            entry.state == BlockState::Executed
                && (header.producer == chain.get_producer(header.slot, 0)
                    || context.node == header.producer.into())
                && header.confirmation_count <= max_size
                && chain.get_slot_start(header.slot) <= context.now.wall
                && !is_too_old(context, header.slot)
        });
        let slot = choose_slot(context, parent);
        let request = BuildRequest { term, slot, parent, size_limit: 0 };
        if waiting_block.is_none() && self.stall_request.replace(request) != Some(request) {
            context.send(context.node, Message::BuildRequest(request));
        }
        waiting_block
    }
}

/// Sends the first block that a standby proposes during a stall to the validators that may lack
/// it, since they have no time to fetch it.
fn push_block(context: &mut Context, replica: &Replica, justify: &VerifiedQc, block: BlockRef) {
    let Some(Entry { block, .. }) = replica.tree.get_entry(get_key(block)) else { return };
    let header = block.header();
    if context.node != header.producer.into()
        && header.confirmation_count <= context.timing.stall_block_size
    {
        let has_voted = |node: &NodeId| {
            justify.block().id == block.id()
                && justify.votes.signers.contains(ValidatorIndex(node.index))
        };
        let recipients =
            context.chain.iter_node_ids(Role::Validator).filter(|node| !has_voted(node));
        context.multicast(recipients, Message::Block(block.clone()));
    }
}
