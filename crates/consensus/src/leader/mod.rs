//! A dedicated or standby leader. In every term it aggregates votes, timeouts and recovery statuses.
//! In its own term it also assigns slots and proposes.

mod announcer;
mod collector;
mod failure_detector;
mod fallback_timer;
mod handback;
mod heartbeats;
mod proposer;
mod scheduler;
mod statuses;
mod timeouts;
mod votes;

use hinterland_types::{Nonce, Role, SigningKey};

use self::announcer::Announcer;
use self::collector::Suspects;
use self::failure_detector::FailureDetector;
use self::fallback_timer::FallbackTimer;
use self::handback::Handback;
use self::heartbeats::HeartbeatSender;
use self::proposer::{Inputs, Proposer};
use self::statuses::StatusAggregator;
use self::timeouts::TimeoutAggregator;
use self::votes::VoteAggregator;
use crate::Message;
use crate::context::{Context, Ticker};
use crate::fallback::Fallback;
use crate::replica::{Certificates, Demand, Replica, VerifiedQc};

pub(crate) struct Leader {
    leader_key: SigningKey,
    /// Different at every start.
    nonce: Nonce,
    /// Present while this node leads the current term.
    pub proposer: Option<Proposer>,
    pub detector: FailureDetector,
    fallback_timer: FallbackTimer,
    handback: Handback,
    pub votes: VoteAggregator,
    pub timeouts: TimeoutAggregator,
    pub statuses: StatusAggregator,
    pub suspects: Suspects,
    /// The certificates that this node has formed and not yet sent.
    new_qcs: Vec<VerifiedQc>,
    announcer: Announcer,
    pub heartbeats: HeartbeatSender,
    node_heartbeat: Ticker,
}

impl Leader {
    pub fn new(leader_key: SigningKey, nonce: Nonce) -> Self {
        Self {
            leader_key,
            nonce,
            proposer: None,
            detector: FailureDetector::default(),
            fallback_timer: FallbackTimer::default(),
            handback: Handback::default(),
            votes: VoteAggregator::default(),
            timeouts: TimeoutAggregator::default(),
            statuses: StatusAggregator::default(),
            suspects: Suspects::new(),
            new_qcs: Vec::new(),
            announcer: Announcer::default(),
            heartbeats: HeartbeatSender::default(),
            node_heartbeat: Ticker::default(),
        }
    }

    /// Forms the certificates for which enough signatures have arrived.
    pub fn aggregate_signatures(&mut self, context: &mut Context, certificates: &mut Certificates) {
        self.statuses.poll_certificate(context, certificates, &mut self.suspects);
        self.timeouts.poll_certificate(context, certificates, &mut self.suspects);
        while let Some(qc) = self.votes.poll_certificate(context, certificates, &mut self.suspects)
        {
            self.new_qcs.push(qc);
        }
    }

    /// Proposes, and sends certificates and heartbeats.
    pub fn poll_broadcasts(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        fallback: &Fallback,
        demand: &mut Demand,
    ) {
        let certificates = replica.certificates();
        self.follow_term(context, certificates);
        let replaced_at = self.proposer.as_ref().and_then(Proposer::find_replacement_time);
        self.fallback_timer.observe_chain(context, replica, replaced_at);
        if let Some(proposer) = self.proposer.as_mut().filter(|_| replica.has_recovery_quorum()) {
            let inputs = Inputs {
                replica,
                fallback,
                detector: &self.detector,
                votes: &self.votes,
                fallback_timer: &self.fallback_timer,
            };
            proposer.poll_proposal(context, &inputs, &self.leader_key, demand);
        }
        let justify_view = self.proposer.as_ref().and_then(Proposer::find_justify_view);
        self.announcer.poll_announcements(
            context,
            certificates,
            self.new_qcs.drain(..),
            justify_view,
        );
        self.send_heartbeats(context, replica);
    }

    fn follow_term(&mut self, context: &Context, certificates: &Certificates) {
        let term = certificates.term();
        self.handback.observe_term(context, certificates);
        if self.proposer.take_if(|proposer| proposer.term != term).is_some() {
            self.heartbeats = HeartbeatSender::default();
        }
        if self.proposer.is_none() && context.chain.is_leader(context.node, term) {
            self.proposer = Some(Proposer::new(term));
        }
    }

    fn send_heartbeats(&mut self, context: &mut Context, replica: &Replica) {
        let interval = context.timing.heartbeat_interval;
        if let Some(Proposer { term, .. }) = self.proposer
            && self.heartbeats.poll_tick(context)
        {
            let handback_term = self.handback.choose_term(context, &self.detector);
            self.heartbeats.send_heartbeat(
                context,
                (&self.leader_key, self.nonce),
                term,
                handback_term,
            );
        }
        if replica.is_caught_up(context.chain, context.timing)
            && self.node_heartbeat.poll_tick(context, interval)
        {
            context.send_to_leaders(Message::Heartbeat);
            if context.node.role == Role::Producer {
                let leader = context.chain.get_leader(replica.certificates().regular_term());
                context.send(leader, Message::BulkHeartbeat);
            }
        }
    }
}
