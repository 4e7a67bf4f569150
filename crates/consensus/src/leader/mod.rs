//! A dedicated or standby leader. In every term it aggregates timeouts and recovery statuses. In
//! its own term it also assigns slots, proposes and aggregates votes.

mod announcer;
mod collector;
mod handover;
mod liveness;
mod proposer;
mod scheduler;
mod selection;
mod stall;
mod statuses;
mod timeouts;

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::{
    BlockHeader, BlockRef, Evidence, NodeId, Role, SigningKey, ValidatorIndex, Vote,
};

use self::announcer::Announcer;
use self::collector::Suspects;
use self::handover::Handover;
use self::liveness::Liveness;
use self::proposer::Proposer;
use self::scheduler::Scheduler;
use self::stall::StallBlockSource;
use self::statuses::StatusAggregator;
use self::timeouts::TimeoutAggregator;
use crate::Message;
use crate::context::{Context, PeerError, Ticker};
use crate::replica::{Replica, VerifiedQc};

pub(crate) struct Leader {
    leader_key: SigningKey,
    /// Present while this node leads the current term.
    proposer: Option<Proposer>,
    /// The highest certificate whose block this node has executed.
    executed_qc: Option<VerifiedQc>,
    stall_blocks: StallBlockSource,
    scheduler: Scheduler,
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
    pub fn new(leader_key: SigningKey) -> Self {
        Self {
            leader_key,
            proposer: None,
            executed_qc: None,
            stall_blocks: StallBlockSource::default(),
            scheduler: Scheduler::default(),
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

    /// Notes a block that will not be assembled, because another is final at its height. It still shows
    /// when its producer delivered.
    pub fn handle_obsolete_header(&mut self, header: &BlockHeader) {
        self.scheduler.handle_block(header);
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
        let Some(proposer) = &mut self.proposer else { return false };
        let Some(justify) = proposer.collect_votes(context, replica, &mut self.suspects) else {
            return false;
        };
        self.announcer.select_recipients(context, replica, justify);
        true
    }

    fn follow_term(&mut self, context: &mut Context, replica: &Replica) {
        let term = replica.certificates.term();
        self.handover.observe_term(context, term, replica.certificates.final_block().slot);
        if self.proposer.take_if(|proposer| proposer.term != term).is_some() {
            self.scheduler = Scheduler::default();
            self.announcer.end_term();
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
        let required_block = self.lead_term(context, replica);
        self.forward_proposed_block(context, replica);
        let justify_view = self.proposer.as_ref().and_then(Proposer::get_open_justify_view);
        let is_carried = justify_view == Some(replica.certificates.high_qc().view());
        self.announcer.advance(context, replica, has_new_qc, is_carried);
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
}
