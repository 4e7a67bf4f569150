//! A dedicated or standby leader. In every term it aggregates votes, timeouts and recovery statuses.
//! In its own term it also assigns slots and proposes.

mod announcer;
mod collector;
mod failure_detector;
mod handback;
mod proposer;
mod scheduler;
mod statuses;
mod timeouts;
mod votes;

use std::sync::Arc;

use hinterland_types::{
    BlockHeader, BlockRef, NodeId, Nonce, QuorumCertificate, Role, SigningKey, ValidatorIndex, Vote,
};

use self::announcer::Announcer;
use self::collector::Suspects;
use self::failure_detector::FailureDetector;
use self::handback::Handback;
use self::proposer::Proposer;
use self::statuses::StatusAggregator;
use self::timeouts::TimeoutAggregator;
use self::votes::VoteAggregator;
use crate::context::{Context, PeerError, Ticker};
use crate::replica::{Replica, VerifiedQc};
use crate::{Message, Status, Timeout};

pub(crate) struct Leader {
    leader_key: SigningKey,
    /// Present while this node leads the current term.
    proposer: Option<Proposer>,
    detector: FailureDetector,
    handback: Handback,
    votes: VoteAggregator,
    timeouts: TimeoutAggregator,
    statuses: StatusAggregator,
    suspects: Suspects,
    /// The certificates that this node has formed and not yet sent.
    new_qcs: Vec<VerifiedQc>,
    announcer: Announcer,
    leader_heartbeat: Ticker,
    node_heartbeat: Ticker,
}

impl Leader {
    pub fn new(leader_key: SigningKey) -> Self {
        Self {
            leader_key,
            proposer: None,
            detector: FailureDetector::default(),
            handback: Handback::default(),
            votes: VoteAggregator::default(),
            timeouts: TimeoutAggregator::default(),
            statuses: StatusAggregator::default(),
            suspects: Suspects::new(),
            new_qcs: Vec::new(),
            announcer: Announcer::default(),
            leader_heartbeat: Ticker::default(),
            node_heartbeat: Ticker::default(),
        }
    }

    pub fn handle_connection(&mut self, context: &mut Context, replica: &Replica, peer: NodeId) {
        if let Some(proposer) = &mut self.proposer {
            replica.send_progress(context, peer);
            proposer.handle_connection(context, peer);
        }
    }

    /// Notes that a producer has delivered the block of `header`.
    pub fn handle_header(&mut self, header: &BlockHeader) {
        if let Some(proposer) = &mut self.proposer {
            proposer.scheduler.handle_block(header);
        }
    }

    pub fn handle_heartbeat(&mut self, context: &Context, sender: NodeId) {
        self.detector.handle_heartbeat(context, sender);
    }

    pub fn handle_recovery_request(&mut self, sender: NodeId, nonce: Nonce) {
        self.statuses.handle_request(sender, nonce);
    }

    pub fn handle_status(
        &mut self,
        context: &Context,
        replica: &mut Replica,
        signer: ValidatorIndex,
        status: &Status,
    ) -> Result<(), PeerError> {
        self.statuses.handle_status(context, replica, &self.suspects, signer, status)
    }

    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        signer: ValidatorIndex,
        timeout: &Timeout,
    ) -> Result<(), PeerError> {
        self.timeouts.handle_timeout(context, replica, &self.suspects, signer, timeout)
    }

    pub fn handle_vote(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        voter: ValidatorIndex,
        vote: Arc<Vote>,
    ) -> Result<(), PeerError> {
        self.votes.handle_vote(context, replica, &self.suspects, voter, vote)
    }

    pub fn handle_lock(
        &mut self,
        context: &Context,
        replica: &mut Replica,
        lock: &QuorumCertificate,
    ) -> Result<(), PeerError> {
        let proposer = self.proposer.as_mut();
        proposer.map_or(Ok(()), |proposer| proposer.handle_lock(context, replica, lock))
    }

    /// Forms the certificates for which enough signatures have arrived.
    pub fn aggregate_signatures(&mut self, context: &mut Context, replica: &mut Replica) {
        self.statuses.advance(context, replica, &mut self.suspects);
        self.timeouts.advance(context, replica, &mut self.suspects);
        while let Some(qc) = self.votes.advance(context, replica, &mut self.suspects) {
            self.new_qcs.push(qc);
        }
    }

    /// Proposes, and sends certificates and heartbeats. Returns the block that it needs executed next.
    pub fn advance(&mut self, context: &mut Context, replica: &mut Replica) -> Option<BlockRef> {
        self.follow_term(context, replica);
        let proposer = self.proposer.as_mut().filter(|_| replica.has_statuses());
        let required_block = proposer
            .and_then(|proposer| proposer.advance(context, replica, &self.detector, &self.votes));
        for qc in self.new_qcs.drain(..) {
            self.announcer.announce_qc(context, replica, &qc);
        }
        self.announcer.advance(context, replica);
        self.send_heartbeats(context, replica);
        required_block
    }

    fn follow_term(&mut self, context: &Context, replica: &Replica) {
        let term = replica.certificates().term();
        self.handback.observe_term(
            context,
            replica.certificates().regular_term(),
            replica.certificates().final_block().slot,
        );
        self.proposer.take_if(|proposer| proposer.term != term);
        if self.proposer.is_none() && context.chain.is_leader(context.node, term) {
            self.proposer = Some(Proposer::new(term, self.leader_key.clone()));
            self.leader_heartbeat = Ticker::default();
        }
    }

    fn send_heartbeats(&mut self, context: &mut Context, replica: &Replica) {
        let interval = context.timing.heartbeat_interval;
        if let Some(Proposer { term, .. }) = self.proposer
            && self.leader_heartbeat.poll_tick(context, interval)
        {
            let handback_term = self.handback.choose_term(context, &self.detector);
            context.send_to_role(Role::Validator, Message::LeaderHeartbeat { term, handback_term });
        }
        if replica.is_caught_up(context.chain, context.timing)
            && self.node_heartbeat.poll_tick(context, interval)
        {
            context.send_to_leaders(Message::Heartbeat);
        }
    }
}
