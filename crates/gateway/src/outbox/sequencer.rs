//! Decides when each open submission is sent, and which answer is its result. It has no I/O.
//!
//! An identity has at most one submission that is sent and not executed. Of those that wait, the
//! latest intention goes first: a withdrawal, or else the last replacement. Terms that the member has
//! corrected are therefore never sent again, whatever a restart or a restore has left open.
//!
//! Each submission is sent as the repetition of a batch that was signed at its acceptance, so it
//! cannot replace what another process with the same key has submitted since.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hinterland_client::ResultHandle;
use hinterland_types::{IdentityDigest, Intent, ResultLocation, Slot, Trade};

use super::submission::{Status, Submission, SubmissionId, find_overtaken_status};

/// The client library retries while one of its own results can release quota. After that, the
/// outbox retries at this interval until the gate closes.
const QUOTA_RETRY_DELAY: Duration = Duration::from_secs(10);

/// A submission to hand to the client library.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dispatch {
    pub id: SubmissionId,
    pub trade: Trade,
    pub intent: Intent,
    pub needs_screening: bool,
    /// Whether to send nothing, and to answer with [`Answer::PendingTerms`].
    pub needs_pending_terms: bool,
    /// If present, the terms are sent only to follow a confirmation or a result that the ledger
    /// already has. Otherwise this is the answer.
    pub overtaken_status: Option<Status>,
}

pub enum Answer {
    /// The ledger has answered `quota_exceeded`, and the client library retries.
    OverQuota,
    /// The member's pending terms under the identity of a withdrawal.
    PendingTerms(Option<Box<Trade>>),
    /// With the result if `Status::is_final`.
    Status(Status, Option<ResultHandle>),
}

/// A status to store.
pub struct Change {
    pub id: SubmissionId,
    pub status: Status,
    pub result: Option<ResultHandle>,
    /// The terms of a withdrawal, which may differ from those at its acceptance.
    pub trade: Option<Box<Trade>>,
}

impl Change {
    pub fn find_location(&self) -> Option<ResultLocation> {
        let (block, index) = self.result.as_ref()?.get_source();
        let leaf_index = block.results()[index].leaf_index;
        Some(ResultLocation { height: block.header().height, leaf_index })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Sent,
    /// Refused, but a batch of the previous process may still execute. It is sent again afterwards.
    AwaitingExpiry,
    AwaitingQuota,
    /// Pending, or retried for quota by the client library.
    Executed,
}

struct Entry {
    identity: IdentityDigest,
    trade: Trade,
    intent: Intent,
    state: State,
    is_pending: bool,
    allow_id_reuse: bool,
    is_recovered: bool,
    /// Whether no submission of the identity has been sent since its acceptance.
    is_unsent: bool,
    /// Whether it was sent while batches of the previous process could execute.
    is_provisional: bool,
    /// Whether a later submission of the identity has other terms or another intent.
    is_corrected: bool,
    /// It is 0 if the submission has been pending or a later correction has, so that it replaces nothing.
    first_expiry: Slot,
    /// Set by a later correction, even if the ledger refuses that.
    overtaken_status: Option<Status>,
    /// Whether a withdrawal has named other terms than the pending ones, which it must look up.
    needs_pending_terms: bool,
}

impl Entry {
    fn record_later_submission(&mut self, later: &Submission) {
        if self.intent != Intent::Withdraw {
            self.overtaken_status =
                find_overtaken_status(&self.trade, later).or(self.overtaken_status);
        }
    }

    fn is_unexecuted(&self) -> bool {
        matches!(self.state, State::Waiting | State::Sent | State::AwaitingExpiry)
    }
}

pub struct Sequencer {
    entries: HashMap<SubmissionId, Box<Entry>>,
    /// In increasing order.
    ids_by_identity: HashMap<IdentityDigest, Vec<SubmissionId>>,
    changed_identities: Vec<IdentityDigest>,
    timers: BTreeSet<(Instant, SubmissionId)>,
    /// When the last batch of the previous process has expired.
    recovery_end: Instant,
    /// Whether the ledger certainly still has the final result of these terms, if they have one.
    is_retained: Box<dyn Fn(&Trade) -> bool + Send>,
    unexecuted_count: usize,
    changes: Vec<Change>,
}

impl Sequencer {
    pub fn new(
        recovery_end: Instant,
        is_retained: impl Fn(&Trade) -> bool + Send + 'static,
    ) -> Self {
        Self {
            entries: HashMap::default(),
            ids_by_identity: HashMap::default(),
            changed_identities: Vec::new(),
            timers: BTreeSet::new(),
            recovery_end,
            is_retained: Box::new(is_retained),
            unexecuted_count: 0,
            changes: Vec::new(),
        }
    }

    pub fn count_open(&self) -> usize {
        self.entries.len()
    }

    pub fn count_unexecuted(&self) -> usize {
        self.unexecuted_count
    }

    pub fn find_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }

    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Returns the first expiry of a submission that is accepted when a new batch would get
    /// `expiry_slot`. It exceeds that of every batch that has been sent for the identity, because a
    /// delayed one wins a tie.
    pub fn select_first_expiry(&self, expiry_slot: Slot, previous: Option<&Submission>) -> Slot {
        let Some(previous) = previous else { return expiry_slot };
        let is_unsent = self.entries.get(&previous.id).is_some_and(|entry| entry.is_unsent);
        expiry_slot.max(if is_unsent {
            previous.first_expiry
        } else {
            previous.first_expiry.next()
        })
    }

    /// Adds an open submission of an earlier process. `history` holds all submissions of its identity.
    pub fn recover_submission(&mut self, submission: &Submission, history: &[Submission]) {
        self.insert_submission(submission);
        let entry = self.entries.get_mut(&submission.id).expect("it has been inserted");
        (entry.is_recovered, entry.is_unsent) = (true, false);
        for later in history.iter().filter(|other| other.id > submission.id) {
            // After a refused replacement, the member relies on the terms that had executed.
            let is_refused = later.intent == Intent::Replace && later.status.is_refusal();
            if !(is_refused && submission.was_executed) {
                entry.record_later_submission(later);
            }
        }
    }

    /// Adds an open submission, in the order of the ids.
    pub fn insert_submission(&mut self, submission: &Submission) {
        let &Submission { id, intent, ref trade, .. } = submission;
        let identity = trade.to_identity().compute_digest();
        let ids = self.ids_by_identity.entry(identity).or_default();
        for earlier_id in &*ids {
            let earlier = self.entries.get_mut(earlier_id).expect("each listed id has an entry");
            earlier.is_corrected |= (&earlier.trade, earlier.intent) != (trade, intent);
            earlier.record_later_submission(submission);
        }
        ids.push(id);
        let entry = Entry {
            identity,
            trade: trade.clone(),
            intent,
            state: State::Waiting,
            is_pending: submission.status == Status::Pending,
            allow_id_reuse: submission.options.allow_id_reuse,
            is_recovered: false,
            is_unsent: true,
            is_provisional: false,
            is_corrected: false,
            first_expiry: if submission.status == Status::Pending {
                Slot(0)
            } else {
                submission.first_expiry
            },
            overtaken_status: None,
            needs_pending_terms: false,
        };
        self.entries.insert(id, Box::new(entry));
        self.unexecuted_count += 1;
        self.changed_identities.push(identity);
    }

    /// Ignores the answer to a submission that already has its result.
    pub fn handle_answer(&mut self, now: Instant, id: SubmissionId, answer: Answer) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let (status, result) = match answer {
            Answer::Status(status, result) => (status, result),
            Answer::OverQuota => return self.set_state(id, State::Executed),
            Answer::PendingTerms(terms) => {
                // Without pending terms, the repetition gets the result that has ended them.
                if let Some(terms) = terms {
                    entry.trade = *terms;
                }
                return self.set_state(id, State::Waiting);
            }
        };
        if status == Status::Pending {
            if !std::mem::replace(&mut entry.is_pending, true) {
                self.changes.push(Change { id, status, result: None, trade: None });
            }
            self.set_state(id, State::Executed);
            return self.resolve_corrected(id, Status::Superseded, None);
        }
        let Entry { intent, is_provisional, is_corrected, is_recovered, overtaken_status, .. } =
            **entry;
        // It may name the terms of an open submission that it has overtaken, or that has been replaced.
        if (status, intent) == (Status::Mismatch, Intent::Withdraw)
            && !self.list_earlier_ids(id).is_empty()
        {
            self.entries.get_mut(&id).expect("the withdrawal is open").needs_pending_terms = true;
            return self.set_state(id, State::Waiting);
        }
        let may_change = status.is_refusal() || Some(status) == overtaken_status;
        if may_change && status != Status::Conflict && is_provisional {
            self.timers.insert((self.recovery_end, id));
            return self.set_state(id, State::AwaitingExpiry);
        }
        if status == Status::QuotaExceeded && !is_corrected {
            self.timers.insert((now + QUOTA_RETRY_DELAY, id));
            return self.set_state(id, State::AwaitingQuota);
        }
        // The ledger tells a revoked agent nothing about what the previous process has sent.
        let status =
            if status == Status::Unauthorised && is_recovered { Status::Unknown } else { status };
        if status.is_final() {
            self.resolve_corrected(id, Status::Superseded, Some((status, &result)));
        } else if status == Status::NotPending {
            self.resolve_corrected(id, Status::Retracted, Some((Status::Retracted, &None)));
        }
        self.resolve_entry(id, status, result);
    }

    pub fn handle_timers(&mut self, now: Instant) {
        while let Some(&(deadline, id)) = self.timers.first()
            && deadline <= now
        {
            self.timers.pop_first();
            let Some(entry) = self.entries.get(&id) else { continue };
            match entry.state {
                State::AwaitingQuota if entry.is_corrected => {
                    self.resolve_entry(id, Status::QuotaExceeded, None)
                }
                _ => self.set_state(id, State::Waiting),
            }
        }
    }

    /// Returns the submissions to send now. The caller first stores them, and the changes.
    pub fn take_dispatches(&mut self, now: Instant) -> Vec<Dispatch> {
        let identities = std::mem::take(&mut self.changed_identities);
        identities.into_iter().filter_map(|identity| self.dispatch_next(now, identity)).collect()
    }

    fn dispatch_next(&mut self, now: Instant, identity: IdentityDigest) -> Option<Dispatch> {
        let entries = self.ids_by_identity.get(&identity)?.iter().map(|id| (id, &self.entries[id]));
        if entries.clone().any(|(_, e)| matches!(e.state, State::Sent | State::AwaitingExpiry)) {
            return None;
        }
        let mut waiting = entries.clone().filter(|(_, entry)| entry.state == State::Waiting);
        let withdrawal = waiting.clone().find(|(_, entry)| entry.intent == Intent::Withdraw);
        let replacement = waiting.clone().rfind(|(_, entry)| entry.intent == Intent::Replace);
        let (&id, _) = withdrawal.or(replacement).or_else(|| waiting.next())?;
        let has_recovered = entries.clone().any(|(_, entry)| entry.is_recovered);
        for other_id in &self.ids_by_identity[&identity] {
            self.entries.get_mut(other_id)?.is_unsent = false;
        }
        let entry = self.entries.get_mut(&id)?;
        entry.state = State::Sent;
        entry.is_provisional = has_recovered && now < self.recovery_end;
        Some(Dispatch {
            id,
            trade: entry.trade.clone(),
            intent: entry.intent.to_repetition(entry.first_expiry),
            needs_screening: entry.intent != Intent::Withdraw && !entry.allow_id_reuse,
            needs_pending_terms: std::mem::take(&mut entry.needs_pending_terms),
            // Terms whose gate has long closed cannot settle, and sending them finds their result.
            overtaken_status: entry.overtaken_status.filter(|_| (self.is_retained)(&entry.trade)),
        })
    }

    fn list_earlier_ids(&self, id: SubmissionId) -> Vec<SubmissionId> {
        let ids = self.ids_by_identity[&self.entries[&id].identity].iter().copied();
        ids.filter(|other| *other < id && self.entries[other].intent != Intent::Withdraw).collect()
    }

    /// Ends the submissions that the correction `id` has overtaken. Those with other terms get
    /// `other_terms_status`, and those with its terms `same_terms_result` if there is one.
    fn resolve_corrected(
        &mut self,
        id: SubmissionId,
        other_terms_status: Status,
        same_terms_result: Option<(Status, &Option<ResultHandle>)>,
    ) {
        if self.entries[&id].intent.is_confirm() {
            return;
        }
        for earlier_id in self.list_earlier_ids(id) {
            let trade = &self.entries[&earlier_id].trade;
            let result = match *trade == self.entries[&id].trade {
                true => same_terms_result,
                false => Some((other_terms_status, &None)),
            };
            match result {
                Some((status, result)) if status.is_final() || (self.is_retained)(trade) => {
                    self.resolve_entry(earlier_id, status, result.clone())
                }
                // It may have had its own result before the identity became free.
                _ => self.entries.get_mut(&earlier_id).expect("it is open").first_expiry = Slot(0),
            }
        }
    }

    fn set_state(&mut self, id: SubmissionId, state: State) {
        let entry = self.entries.get_mut(&id).expect("the submission is open");
        self.unexecuted_count -= usize::from(entry.is_unexecuted());
        entry.state = state;
        self.unexecuted_count += usize::from(entry.is_unexecuted());
        self.changed_identities.push(entry.identity);
    }

    fn resolve_entry(&mut self, id: SubmissionId, status: Status, result: Option<ResultHandle>) {
        let entry = self.entries.remove(&id).expect("the submission is open");
        self.unexecuted_count -= usize::from(entry.is_unexecuted());
        let ids = self.ids_by_identity.get_mut(&entry.identity).expect("each entry is listed");
        ids.retain(|&other| other != id);
        match ids.is_empty() {
            true => drop(self.ids_by_identity.remove(&entry.identity)),
            false => self.changed_identities.push(entry.identity),
        }
        let trade = (entry.intent == Intent::Withdraw).then(|| Box::new(entry.trade));
        self.changes.push(Change { id, status, result, trade });
    }
}
