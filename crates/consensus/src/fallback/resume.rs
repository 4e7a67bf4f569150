//! Ends a lengthened attempt when its cause, an absent standby or quorum, is over.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{NodeId, Role, Term};

use super::attempt::get_step_factor;
use crate::context::Context;
use crate::{Decision, FallbackStep, Instant, Message};

#[derive(Default)]
pub(crate) struct Resume {
    /// A standby's validators that have connected, each with whether it has sent its certificates.
    connections: BTreeMap<NodeId, bool>,
    /// The validators whose connection has caused a request at this height.
    served_validators: BTreeSet<NodeId>,
    is_request_due: bool,
    advanced_at: Option<Instant>,
    /// How many attempts each standby has made a validator skip at this height.
    skip_counts: BTreeMap<NodeId, usize>,
    skipped_term: Term,
}

impl Resume {
    pub fn start_height(&mut self) {
        *self = Self { connections: std::mem::take(&mut self.connections), ..Self::default() };
    }

    pub fn handle_connection(&mut self, peer: NodeId) {
        self.connections.insert(peer, false);
    }

    pub fn handle_progress(&mut self, sender: NodeId) {
        self.connections.entry(sender).and_modify(|has_sent| *has_sent = true);
    }

    /// A standby waits for its own fallback block, without which the next attempt could fail too.
    pub fn poll_request(&mut self, context: &mut Context, term: Term, has_own_block: bool) {
        for (validator, _) in self.connections.extract_if(.., |_, has_sent| *has_sent) {
            self.is_request_due |= self.served_validators.insert(validator);
        }
        // A standby that was paused has kept its connections.
        let previous_at = self.advanced_at.replace(context.now.monotonic);
        self.is_request_due |=
            previous_at.is_some_and(|at| context.is_due(at + context.timing.stall_timeout));
        if has_own_block
            && std::mem::take(&mut self.is_request_due)
            && find_lengthened_attempt(term).is_some()
        {
            let decision = Decision::Fallback(FallbackStep::ResumeSent);
            context.record_decision(decision, format_args!("term {term}"));
            context.send_to_role(Role::Validator, Message::Resume);
        }
    }

    /// An honest `standby` needs one skip per validator. The limit ends a faulty one's.
    pub fn handle_request(&mut self, context: &Context, standby: NodeId, term: Term) {
        let skip_count = self.skip_counts.entry(standby).or_default();
        if let Some(term) = find_lengthened_attempt(term).filter(|&term| term > self.skipped_term)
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

/// Returns the current or next odd attempt, if that is lengthened.
fn find_lengthened_attempt(term: Term) -> Option<Term> {
    Some(Term(term.0 | 1)).filter(|&odd_term| get_step_factor(odd_term) > 1)
}
