//! Ends a lengthened attempt when its cause, an absent standby or quorum, is over.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{NodeId, Role, Term};

use super::attempt::get_step_factor;
use crate::context::Context;
use crate::replica::Replica;
use crate::{Decision, FallbackStep, Instant, Message};

/// A standby's side. It lasts for one final height.
#[derive(Default)]
pub(super) struct ResumeSender {
    /// The validators whose connection has caused a request.
    validators: BTreeSet<NodeId>,
    is_due: bool,
    advanced_at: Option<Instant>,
}

impl ResumeSender {
    pub fn handle_returned_validator(&mut self, validator: NodeId) {
        self.is_due |= self.validators.insert(validator);
    }

    /// Waits for the node's own fallback block, without which the next attempt could fail too.
    pub fn advance(&mut self, context: &mut Context, replica: &Replica) {
        // A standby that was paused has kept its connections.
        let previous_at = self.advanced_at.replace(context.now.monotonic);
        self.is_due |=
            previous_at.is_some_and(|at| context.is_due(at + context.timing.stall_timeout));
        let term = replica.certificates().term();
        let mut producers = replica.iter_fallback_blocks().map(|block| block.header().producer);
        if producers.any(|producer| context.node == producer.into())
            && std::mem::take(&mut self.is_due)
            && get_step_factor(get_odd_attempt(term)) > 1
        {
            let decision = Decision::Fallback(FallbackStep::ResumeSent);
            context.record_decision(decision, format_args!("term {term}"));
            context.send_to_role(Role::Validator, Message::Resume);
        }
    }
}

/// A validator's side. It lasts for one final height.
#[derive(Default)]
pub(super) struct ResumeReceiver {
    skip_counts: BTreeMap<NodeId, usize>,
    skipped_term: Term,
}

impl ResumeReceiver {
    /// An honest `standby` needs one skip per validator. The limit ends a faulty one's.
    pub fn handle_request(&mut self, context: &Context, standby: NodeId, term: Term) {
        let skip_count = self.skip_counts.entry(standby).or_default();
        let term = get_odd_attempt(term);
        if term > self.skipped_term
            && get_step_factor(term) > 1
            && *skip_count < context.chain.count_nodes(Role::Validator)
        {
            *skip_count += 1;
            self.skipped_term = term;
        }
    }

    pub fn is_skipped(&self, term: Term) -> bool {
        term == self.skipped_term
    }
}

/// Returns `term` if it is an odd attempt, and else the next one.
fn get_odd_attempt(term: Term) -> Term {
    Term(term.0 | 1)
}
