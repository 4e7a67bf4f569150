//! The state of one open submission, and the rules that need no other state.

use std::mem::take;

use hinterland_client_core::submission::overtakes_submission;
use hinterland_types::{IdentityDigest, Intent, Slot, Trade};

use super::Action;
use crate::outbox::submission::{Status, Submission};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    Waiting,
    /// Not sent yet. Its id is being checked, or the terms of a withdrawal are being looked up.
    Screening,
    /// The client library has it.
    Sent,
    /// A read is finding its result. It can change nothing on the ledger, so it delays no submission.
    LookingUp,
    /// Refused, but a batch of the previous process may still execute. It is sent again afterwards.
    AwaitingExpiry,
    AwaitingQuota,
    /// Pending, or retried for quota by the client library.
    Executed,
}

pub struct Entry {
    pub identity: IdentityDigest,
    pub trade: Trade,
    pub intent: Intent,
    pub state: State,
    pub is_pending: bool,
    allow_id_reuse: bool,
    pub is_recovered: bool,
    /// Whether no submission of the identity has been sent since its acceptance.
    pub is_unsent: bool,
    /// Whether its latest step started while batches of the previous process could execute.
    pub is_provisional: bool,
    /// Whether a later submission of the identity has other terms or another intent.
    pub is_corrected: bool,
    /// Whether the ledger has shown other terms of the member since its last answer `Pending`.
    pub is_replaced: bool,
    /// Whether the latest read permits sending the terms. For a withdrawal, whether the lookup after
    /// its refusal has found no other ones.
    pub is_checked: bool,
    /// It is 0 if the submission has been pending, so that it replaces nothing.
    first_expiry: Slot,
    /// Set by a later correction, even if the ledger refuses that.
    pub overtaken_status: Option<Status>,
    /// Whether it is a withdrawal of whichever terms are pending.
    pub has_any_terms: bool,
    pub needs_pending_terms: bool,
    pub needs_feed_search: bool,
}

impl Entry {
    pub fn new(submission: &Submission, has_any_terms: bool) -> Self {
        let is_pending = submission.status == Status::Pending;
        Self {
            identity: submission.trade.to_identity().compute_digest(),
            trade: submission.trade.clone(),
            intent: submission.intent,
            state: State::Waiting,
            is_pending,
            allow_id_reuse: submission.options.allow_id_reuse,
            is_recovered: false,
            is_unsent: true,
            is_provisional: false,
            is_corrected: false,
            is_replaced: false,
            is_checked: false,
            first_expiry: if is_pending { Slot(0) } else { submission.first_expiry },
            overtaken_status: None,
            has_any_terms,
            needs_pending_terms: false,
            needs_feed_search: false,
        }
    }

    /// Returns the result that `later` gives to these terms if they are not on the ledger, or `None`
    /// unless it overtakes them.
    pub fn find_overtaken_status(&self, later: &Submission) -> Option<Status> {
        // A withdrawal that follows a submission has any terms.
        let is_withdrawal = later.intent == Intent::Withdraw;
        overtakes_submission(later.intent, self.intent, is_withdrawal || later.trade == self.trade)
            .then_some(if is_withdrawal { Status::Retracted } else { Status::Superseded })
    }

    pub fn is_unexecuted(&self) -> bool {
        !matches!(self.state, State::AwaitingQuota | State::Executed)
    }

    /// Returns whether the client library may sign a further batch with the terms.
    pub fn may_be_signed(&self) -> bool {
        self.state == State::Sent || (self.state == State::Executed && !self.is_pending)
    }

    /// A correction passes earlier terms, whose batches cannot undo it. A withdrawal also passes a held one.
    pub fn must_wait_for(&self, other: &Self, is_other_earlier: bool) -> bool {
        let is_held = other.state == State::AwaitingExpiry;
        let is_correction = !self.intent.is_confirm() && self.overtaken_status.is_none();
        let may_pass = match other.intent {
            Intent::Withdraw => is_held && self.intent == Intent::Withdraw,
            _ => is_correction && is_other_earlier,
        };
        (is_held || matches!(other.state, State::Screening | State::Sent)) && !may_pass
    }

    /// Returns whether this withdrawal may have got `status` because it names other terms than the pending ones.
    pub fn may_miss_pending_terms(&self, status: Status) -> bool {
        let is_refused_unseen = matches!(status, Status::OutsideWindow | Status::Invalid);
        self.has_any_terms
            && (status == Status::Mismatch || (is_refused_unseen && !self.is_checked))
    }

    /// Returns whether a batch of the previous process could make `status` untrue.
    pub fn may_be_changed_by_old_batch(&self, status: Status) -> bool {
        let may_change = match self.overtaken_status {
            Some(overtaken_status) if overtaken_status == status => {
                !(self.is_pending && self.is_replaced)
            }
            _ => status.is_refusal() && status != Status::Conflict,
        };
        may_change && self.is_provisional
    }

    /// Leaves `State::Waiting`.
    pub fn start_step(&mut self) -> Action {
        let action;
        (self.state, action) = match (self.intent, self.overtaken_status) {
            _ if take(&mut self.needs_feed_search) => {
                (State::LookingUp, Action::SearchFeed(self.first_expiry))
            }
            (Intent::Withdraw, _) if take(&mut self.needs_pending_terms) => {
                (State::Screening, Action::FindPendingTerms)
            }
            (Intent::Withdraw, _) => (State::Sent, Action::Send(Intent::Withdraw)),
            (_, Some(_)) if take(&mut self.is_checked) => {
                (State::Sent, Action::Send(Intent::RepeatConfirm(Slot(0))))
            }
            (_, Some(_)) => (State::LookingUp, Action::CheckTerms),
            (intent, None) if take(&mut self.is_checked) || self.allow_id_reuse => {
                (State::Sent, Action::Send(intent.to_repetition(self.first_expiry)))
            }
            (_, None) => (State::Screening, Action::Screen),
        };
        action
    }
}
