//! Decides whether the leader of the latest regular term should be replaced, and by whom.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Height, NodeId, Role, Slot, Term};

use super::heartbeats::HeartbeatReceiver;
use super::pacemaker::Target;
use super::suspicion::Suspicion;
use super::terms::{get_handover_term, get_next_leader_term, get_next_standby_term};
use crate::context::{Context, PeerError};
use crate::fallback::Responsiveness;
use crate::replica::Replica;
use crate::{HeartbeatData, Instant, SignedHeartbeat, TimeoutReason};

/// What the validator has observed in one term.
#[derive(Default)]
struct TermState {
    term: Term,
    heartbeats: HeartbeatReceiver,
    /// Since when the latest proposal has been known to be invalid.
    invalid_since: Option<Instant>,
    /// The term that the leader, a standby, asks to hand back to.
    handback_term: Option<Term>,
}

#[derive(Default)]
pub(crate) struct LeaderMonitor {
    pub suspicion: Suspicion,
    /// When the timers started, which is once recovery has the statuses.
    started_at: Option<Instant>,
    current: TermState,
    /// Since when the leader has led. It may have had several terms, with attempts between them.
    leader_since: Instant,
    is_leader_suspected: bool,
}

impl LeaderMonitor {
    pub fn get_handover_term(&self, context: &Context, final_height: Height) -> Term {
        get_handover_term(context.chain, self.current.term, final_height, self.is_leader_suspected)
    }

    pub fn handle_heartbeat(
        &mut self,
        context: &Context,
        sender: NodeId,
        term: Term,
        handback_term: Option<Term>,
    ) {
        if term == self.current.term && context.chain.is_leader(sender, term) {
            self.current.heartbeats.alive_at = context.now.monotonic;
            self.set_handback_term(context, handback_term);
        }
    }

    pub fn handle_signed_heartbeat(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        heartbeat: Arc<SignedHeartbeat>,
        must_relay: bool,
    ) -> Result<(), PeerError> {
        let HeartbeatData { term, handback_term, .. } = heartbeat.data;
        if term != self.current.term {
            return Ok(());
        }
        if context.chain.is_leader(sender, term) {
            self.current.heartbeats.handle_direct(context, heartbeat, must_relay)?;
        } else if !self.current.heartbeats.handle_relayed(context, &heartbeat)? {
            return Ok(());
        }
        self.set_handback_term(context, handback_term);
        Ok(())
    }

    fn set_handback_term(&mut self, context: &Context, handback_term: Option<Term>) {
        let (chain, term) = (context.chain, self.current.term);
        self.current.handback_term = handback_term.filter(|&target| {
            chain.get_leader(term).role == Role::Producer
                && chain.get_leader(target).role == Role::Leader
                && (term..get_next_standby_term(chain, term)).contains(&target)
        });
    }

    /// An attempt has no leader to ask.
    pub fn request_heartbeats(&mut self, context: &mut Context, replica: &Replica) {
        let term = self.current.term;
        if replica.certificates().term() == term {
            self.current.heartbeats.request_if_late(context, context.chain.get_leader(term));
        }
    }

    /// A leader that started shortly before a stall is not its cause, and keeps its turn.
    pub fn record_timeout(&mut self, context: &Context, (target, reason): Target) {
        self.is_leader_suspected |= match reason {
            TimeoutReason::Stall => {
                context.is_due(self.leader_since + context.timing.min_leader_tenure)
            }
            TimeoutReason::Joined => target.get_offset() > self.current.term.get_offset(),
            TimeoutReason::LeaderDisconnected
            | TimeoutReason::HeartbeatMissing
            | TimeoutReason::LeaderUnresponsive
            | TimeoutReason::InvalidProposal
            | TimeoutReason::LateCertificates
            | TimeoutReason::ProducerComplaint
            | TimeoutReason::Handback => true,
            TimeoutReason::AttemptWithoutChoice
            | TimeoutReason::AttemptExpired
            | TimeoutReason::AttemptSkipped
            | TimeoutReason::Handover => false,
        };
    }

    pub fn observe_chain(&mut self, context: &Context, replica: &Replica) {
        let now = context.now.monotonic;
        let term = replica.certificates().regular_term();
        let is_first = self.started_at.is_none();
        self.started_at.get_or_insert(now);
        let leader = context.chain.get_leader(term);
        if is_first || leader != context.chain.get_leader(self.current.term) {
            self.leader_since = now;
            self.is_leader_suspected = false;
            self.suspicion.start_leader(context, is_first || leader.role == Role::Producer);
        }
        if is_first || term != self.current.term {
            let heartbeats = HeartbeatReceiver::new(now);
            self.current = TermState { term, heartbeats, ..Default::default() };
        }
        if let Some(proposal) = replica.get_proposal() {
            let is_invalid = replica.tree().is_invalid(proposal.data().block);
            self.current.invalid_since =
                is_invalid.then(|| self.current.invalid_since.unwrap_or(now));
        }
        self.suspicion.record_certificate(context, replica.certificates().high_qc().view());
    }

    /// Returns the term that should follow, and sets the timers at which that can change.
    pub fn poll_replacement(
        &self,
        context: &mut Context,
        responsiveness: &Responsiveness,
    ) -> Option<Target> {
        let chain = context.chain;
        let TermState { term, handback_term, .. } = self.current;
        match self.poll_failure(context, responsiveness).or(self.suspicion.find_reason(context)) {
            Some(reason @ TimeoutReason::ProducerComplaint) => {
                Some((get_next_standby_term(chain, term), reason))
            }
            // The slow leader would follow itself, and have to certify its open blocks again.
            Some(TimeoutReason::LateCertificates)
                if !context.iter_leaders().any(|other| {
                    other != chain.get_leader(term)
                        && responsiveness.poll_responsive(context, other)
                }) =>
            {
                None
            }
            Some(reason) => Some((get_next_leader_term(chain, term), reason)),
            None => handback_term
                .filter(|&target| context.is_reachable(chain.get_leader(target)))
                .map(|target| (target, TimeoutReason::Handback)),
        }
    }

    fn poll_failure(
        &self,
        context: &mut Context,
        responsiveness: &Responsiveness,
    ) -> Option<TimeoutReason> {
        let timeout = context.timing.heartbeat_timeout;
        let TermState { term, ref heartbeats, invalid_since, .. } = self.current;
        // Until genesis and after this node's start, the leader gets time to connect.
        if !context.poll_deadline(self.started_at? + context.timing.recovery_time)
            || !context.poll_deadline(context.get_slot_deadline(Slot(0), Duration::ZERO))
        {
            None
        } else if !context.is_reachable(context.chain.get_leader(term)) {
            Some(TimeoutReason::LeaderDisconnected)
        } else if context.poll_deadline(heartbeats.alive_at + timeout) {
            Some(TimeoutReason::HeartbeatMissing)
        } else if responsiveness.poll_overdue(context, context.chain.get_leader(term)) {
            Some(TimeoutReason::LeaderUnresponsive)
        } else {
            context
                .poll_deadline(invalid_since? + timeout)
                .then_some(TimeoutReason::InvalidProposal)
        }
    }
}
