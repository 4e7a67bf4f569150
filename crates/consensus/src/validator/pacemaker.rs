//! Decides when a validator asks for another leader. It affects liveness only: a timeout does not
//! stop the validator from voting in the current term.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Height, NodeId, Role, SignatureShare, Slot, Term, TimeoutCertificate};

use super::suspicion::Suspicion;
use super::terms::{get_next_leader_term, get_next_retry_term, get_next_standby_term};
use crate::context::{Context, PeerError, Ticker};
use crate::replica::Replica;
use crate::voter::Voter;
use crate::{Instant, Message, Timeout};

/// A new leader's timeouts double after each rotation without a final block, up to this factor.
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// What the validator has observed in one term.
#[derive(Default)]
struct TermState {
    term: Term,
    started_at: Instant,
    heartbeat_at: Instant,
    has_proposal: bool,
    /// Since when the latest proposal has been known to be invalid. An honest leader withdraws it.
    invalid_since: Option<Instant>,
    /// The term that the leader, a standby, asks to hand back to.
    handover_term: Option<Term>,
}

#[derive(Default)]
pub(crate) struct Pacemaker {
    pub suspicion: Suspicion,
    /// When the timers started, which is once recovery has the statuses.
    started_at: Option<Instant>,
    current: TermState,
    /// The greatest height known to be final, and when it became known.
    progress: (Height, Instant),
    /// The number of terms that have started since then.
    failed_term_count: u32,
    /// The number of those that were a standby's, started during a stall and followed the last turn
    /// of a dedicated leader.
    failed_standby_count: usize,
    /// The later terms that f + 1 validators have asked for.
    joined_terms: BTreeSet<Term>,
    /// The timeouts that are being repeated.
    timeouts: BTreeMap<Term, (SignatureShare, Ticker)>,
}

impl Pacemaker {
    pub fn handle_heartbeat(
        &mut self,
        context: &Context,
        sender: NodeId,
        term: Term,
        handover_term: Option<Term>,
    ) {
        let chain = context.chain;
        if term == self.current.term && sender == chain.get_leader(term) {
            self.current.heartbeat_at = context.now.monotonic;
            self.current.handover_term = handover_term.filter(|&target| {
                sender.role == Role::Producer
                    && chain.get_leader(target).role == Role::Leader
                    && target.0 / chain.rotation_length() == term.0 / chain.rotation_length() + 1
            });
        }
    }

    /// Returns to the shortest timeouts, with which a producer that has just become reachable gets
    /// its term within 5 s.
    pub fn reset_backoff(&mut self) {
        (self.failed_term_count, self.failed_standby_count) = (0, 0);
    }

    /// Joins f + 1 timeouts: an honest validator is among their signers.
    pub fn handle_join(
        &mut self,
        context: &Context,
        certificate: &TimeoutCertificate,
    ) -> Result<(), PeerError> {
        let term = certificate.data.term;
        if term > self.current.term && !self.joined_terms.contains(&term) {
            certificate.verify(context.chain, context.chain.fault_threshold() + 1)?;
            self.joined_terms.insert(term);
        }
        Ok(())
    }

    pub fn advance(&mut self, context: &mut Context, replica: &Replica, voter: &Voter) {
        self.observe_chain(context, replica);
        // A faulty leader may show a join request to only some validators, so none of these terms
        // replaces another: the honest validators could then split between two of them for good.
        let mut terms = self.joined_terms.clone();
        terms.extend(self.choose_timeout_term(context, replica));
        self.timeouts.retain(|term, _| terms.contains(term));
        for term in terms {
            let (share, resend) = self
                .timeouts
                .entry(term)
                .or_insert_with(|| (voter.sign_timeout(context.chain, term), Ticker::default()));
            if resend.poll_tick(context, context.timing.resend_interval) {
                let progress = replica.certificates().create_progress();
                let timeout = Timeout { term, share: *share, progress };
                context.send_to_leaders(Message::Timeout(Arc::new(timeout)));
            }
        }
    }

    fn observe_chain(&mut self, context: &mut Context, replica: &Replica) {
        let (now, term) = (context.now.monotonic, replica.certificates().term());
        if self.started_at.is_none() || term != self.current.term {
            self.started_at.get_or_insert(now);
            // A shorter term was no turn: validators that had counted fewer standbys ended it.
            if context.chain.get_leader(self.current.term).role == Role::Leader
                && now >= self.current.started_at + context.timing.reply_timeout
            {
                self.failed_standby_count = 0;
            }
            self.current =
                TermState { term, started_at: now, heartbeat_at: now, ..Default::default() };
            self.failed_term_count = self.failed_term_count.saturating_add(1);
            let is_standby = context.chain.get_leader(term).role == Role::Producer;
            self.failed_standby_count += usize::from(is_standby && replica.is_stalled(context));
            self.joined_terms.retain(|&joined_term| joined_term > term);
            self.suspicion.start_term(context);
            // The leader may not know yet that its term has started.
            replica.send_progress(context, context.chain.get_leader(term));
        }
        if let Some(proposal) = replica.get_proposal() {
            self.current.has_proposal = true;
            let is_invalid = replica.tree().is_invalid(proposal.data().block);
            self.current.invalid_since =
                is_invalid.then(|| self.current.invalid_since.unwrap_or(now));
        }
        self.suspicion.record_certificate(context, replica.certificates().high_qc().view());
        let final_height = replica.certificates().final_block().height;
        if final_height > self.progress.0 {
            let previous_at = self.progress.1.max(self.current.started_at);
            self.suspicion.record_block_gap(context, now.duration_since(previous_at));
            self.progress = (final_height, now);
            self.reset_backoff();
        }
    }

    fn choose_timeout_term(&self, context: &mut Context, replica: &Replica) -> Option<Term> {
        let (chain, timing, current) = (context.chain, context.timing, &self.current);
        // Until genesis and after this node's start, the leader gets time to connect.
        let connected_by = self.started_at.unwrap_or_default() + timing.heartbeat_timeout * 2;
        let is_leader_dead = context.poll_deadline(connected_by)
            && context.poll_deadline(context.get_slot_deadline(Slot(0), Duration::ZERO))
            && (!context.is_reachable(chain.get_leader(current.term))
                || context.poll_deadline(current.heartbeat_at + timing.heartbeat_timeout));

        if context.poll_deadline(replica.get_stall_start(timing)) {
            let rotation_count = self.failed_term_count / (chain.rotation_length() as u32 + 1);
            let factor = 2u32.saturating_pow(rotation_count).min(MAX_TIMEOUT_FACTOR);
            let is_retry = self.failed_standby_count >= chain.count_nodes(Role::Producer);
            let timeout = match (chain.get_leader(current.term).role, current.has_proposal) {
                // The 5 s allow for seven standbys only.
                (Role::Leader, _) if !is_retry => Duration::ZERO,
                (Role::Leader, _) => timing.first_finality_timeout + timing.producer_timeout,
                (_, false) => timing.reply_timeout * factor,
                (_, true) => timing.first_finality_timeout * factor,
            };
            let has_failed = is_leader_dead
                || current.invalid_since.is_some()
                || context.poll_deadline(current.started_at + timeout);
            let retry_term = Some(get_next_retry_term(chain, current.term))
                .filter(|&term| is_retry && context.is_reachable(chain.get_leader(term)));
            has_failed.then(|| retry_term.unwrap_or(get_next_standby_term(chain, current.term)))
        } else if is_leader_dead
            || current
                .invalid_since
                .is_some_and(|at| context.poll_deadline(at + timing.heartbeat_timeout))
            || self.suspicion.is_leader_suspect(context)
        {
            Some(get_next_leader_term(chain, current.term))
        } else {
            current.handover_term.filter(|&term| context.is_reachable(chain.get_leader(term)))
        }
    }
}

#[cfg(test)]
mod tests;
