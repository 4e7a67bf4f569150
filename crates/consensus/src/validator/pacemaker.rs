//! Decides which terms a validator asks for. It affects liveness only: a timeout does not stop the
//! validator from voting in the current term.
//!
//! | State | The term is | The validator times out for |
//! |---|---|---|
//! | `Following` | Regular | A later leader if this one fails, and attempt 0 if finality stalls |
//! | `Attempting` | An attempt at the final height | The next attempt, if this one fails |
//! | `HandingOver` | An attempt at an earlier height | A standby, and attempt 0 if finality stalls |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_types::{NodeId, SignatureShare, Term, TimeoutCertificate};

use super::leader_monitor::LeaderMonitor;
use super::terms::iter_leader_terms;
use crate::context::{Context, PeerError, Ticker};
use crate::fallback::{AttemptPhase, Fallback};
use crate::replica::Replica;
use crate::voter::Voter;
use crate::{Decision, Message, Timeout, TimeoutReason};

/// A term to time out for.
pub(super) type Target = (Term, TimeoutReason);

#[derive(Debug, Clone, Copy)]
enum State {
    Following { replacement: Option<Target>, is_stalled: bool },
    Attempting { phase: AttemptPhase, has_choice: bool, is_skipped: bool },
    HandingOver { standby_term: Term, is_stalled: bool },
}

impl State {
    /// `first_attempt` is attempt 0 at the final height.
    fn list_targets(self, term: Term, first_attempt: Term) -> Vec<Target> {
        let (target, is_stalled) = match self {
            // Once the regular terms of a height are used up, an attempt moves on to a later height.
            Self::Following { replacement: Some((target, reason)), .. } if target.is_attempt() => {
                (Some((first_attempt, reason)), false)
            }
            Self::Following { replacement, is_stalled } => (replacement, is_stalled),
            Self::HandingOver { standby_term, is_stalled } => {
                (Some((standby_term, TimeoutReason::Handover)), is_stalled)
            }
            Self::Attempting { phase, has_choice, is_skipped } => {
                let reason = match (phase, has_choice) {
                    _ if is_skipped => Some(TimeoutReason::AttemptSkipped),
                    (AttemptPhase::Open, _) | (AttemptPhase::Closed, true) => None,
                    (_, false) => Some(TimeoutReason::AttemptWithoutChoice),
                    (AttemptPhase::Expired, true) => Some(TimeoutReason::AttemptExpired),
                };
                (reason.map(|reason| (term.next(), reason)), false)
            }
        };
        let stall = is_stalled.then_some((first_attempt, TimeoutReason::Stall));
        target.into_iter().chain(stall).collect()
    }
}

#[derive(Default)]
pub(crate) struct Pacemaker {
    /// The later regular terms that f + 1 validators have asked for.
    joined_terms: BTreeSet<Term>,
    /// The timeouts that are being repeated.
    timeouts: BTreeMap<Term, (SignatureShare, Ticker)>,
}

impl Pacemaker {
    /// Joins f + 1 timeouts: an honest validator is among their signers. A timeout for an attempt is
    /// never joined, or one validator whose clock is ahead could end the attempt for all.
    pub fn handle_join(
        &mut self,
        context: &Context,
        replica: &Replica,
        certificate: &TimeoutCertificate,
    ) -> Result<(), PeerError> {
        let term = certificate.data.term;
        if term > replica.certificates().term()
            && !term.is_attempt()
            && !self.joined_terms.contains(&term)
        {
            certificate.verify(context.chain, context.chain.fault_threshold() + 1)?;
            self.joined_terms.insert(term);
        }
        Ok(())
    }

    pub fn repeat_timeouts(&self, context: &mut Context, replica: &Replica, leader: NodeId) {
        for (&term, &(share, _)) in &self.timeouts {
            context.send(leader, create_timeout(replica, term, share));
        }
    }

    pub(super) fn poll_timeouts(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        fallback: &Fallback,
        monitor: &mut LeaderMonitor,
        voter: &Voter,
    ) {
        let term = replica.certificates().term();
        let height = replica.certificates().final_block().height.max(term.get_height());
        // A faulty leader may show a join request to only some validators, so none of these terms
        // replaces another: the honest validators could then split between two of them for good.
        self.joined_terms.retain(|&joined_term| joined_term > term);
        let joined = self.joined_terms.iter().map(|&term| (term, TimeoutReason::Joined));
        let state = poll_state(context, replica, fallback, monitor);
        let own = state.list_targets(term, Term::for_first_attempt(height));
        let skip = own.first().and_then(|&(next, _)| poll_skip_target(context, fallback, next));
        let mut targets = BTreeMap::from_iter(joined.chain(own).chain(skip));
        self.timeouts.retain(|target, _| targets.contains_key(target));
        // Attempts that lack this validator's vote would grow for as long as it cannot vote. It stays
        // in an odd one, so that a short one follows its return.
        let is_odd_attempt = fallback.attempt().is_some()
            && term.find_attempt_number().is_some_and(|number| number % 2 == 1);
        let can_vote = voter.can_vote(replica)
            && replica.tree().finalized().height >= replica.certificates().final_block().height;
        if is_odd_attempt && !can_vote && !self.timeouts.contains_key(&term.next()) {
            targets.remove(&term.next());
        }
        for (target, reason) in targets {
            let (share, resend) = self.timeouts.entry(target).or_insert_with(|| {
                let detail = format_args!("from term {term} to term {target}");
                context.record_decision(Decision::Timeout(reason), detail);
                monitor.record_timeout(context, (target, reason));
                (voter.sign_timeout(context.chain, target), Ticker::default())
            });
            if resend.poll_tick(context, context.timing.resend_interval) {
                context.send_to_leaders(create_timeout(replica, target, *share));
            }
        }
    }
}

/// Returns the current state, and sets the timers at which it can change.
fn poll_state(
    context: &mut Context,
    replica: &Replica,
    fallback: &Fallback,
    monitor: &LeaderMonitor,
) -> State {
    if let Some(attempt) = fallback.attempt() {
        // The extension is zero until the close, so the steps of the agreement stay equal.
        let extension = replica.overruns().get_local_extension(context, attempt.closes_at());
        let extension = extension.min(context.now.monotonic.duration_since(attempt.closes_at()));
        let (phase, ends_at) = attempt.get_phase(context.now.monotonic - extension);
        ends_at.into_iter().for_each(|deadline| context.set_timer(deadline + extension));
        let has_choice = fallback.find_choice(context, replica.tree()).is_some();
        let is_skipped = fallback.resume.is_skipped(attempt.term());
        return State::Attempting { phase, has_choice, is_skipped };
    }
    let extension = replica.overruns().get_extension(context, replica.progress_at());
    // Without a fallback block no producer is reachable, and no other term would help.
    let is_stalled = fallback.blocks.iter().next().is_some()
        && context.poll_deadline(replica.progress_at() + context.timing.stall_timeout + extension);
    let certificates = replica.certificates();
    if !certificates.term().is_attempt() {
        let replacement = monitor.poll_replacement(context, &fallback.responsiveness);
        return State::Following { replacement, is_stalled };
    }
    let standby_term = monitor.get_handover_term(context, certificates.final_block().height);
    State::HandingOver { standby_term, is_stalled }
}

/// Returns the term of the first responsive leader after `next_term`, if the leader of that is
/// unresponsive. Ending each term between them would take a round trip.
fn poll_skip_target(context: &mut Context, fallback: &Fallback, next_term: Term) -> Option<Target> {
    let Context { chain, .. } = *context;
    let responsiveness = &fallback.responsiveness;
    let mut terms = iter_leader_terms(chain, next_term);
    responsiveness.poll_overdue(context, chain.get_leader(terms.next()?)).then_some(())?;
    let term =
        terms.find(|&term| responsiveness.poll_responsive(context, chain.get_leader(term)))?;
    Some((term, TimeoutReason::LeaderUnresponsive))
}

fn create_timeout(replica: &Replica, term: Term, share: SignatureShare) -> Message {
    let progress = replica.certificates().create_progress();
    Message::Timeout(Arc::new(Timeout { term, share, progress }))
}

#[cfg(test)]
mod tests;
