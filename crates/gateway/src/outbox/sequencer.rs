//! Decides when each open submission is sent, and which answer is its result. It has no I/O.
//!
//! Of an identity's submissions that wait, the latest intention goes first: a withdrawal, or else the
//! last replacement. It stops the terms that it overtakes, and the client library orders it behind the
//! batches that have been signed. Overtaken terms are sent only if the ledger already has them,
//! whatever a restart or a restore has left open.
//!
//! Each submission is sent as the repetition of a batch that was signed at its acceptance, so it
//! cannot replace what another process with the same key has submitted since.

mod entry;
#[cfg(test)]
mod model_gateway;
#[cfg(test)]
mod model_tests;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hinterland_client::{Resolution, ResultHandle};
use hinterland_types::{IdentityDigest, Intent, ResultLocation, Slot, Timestamp, Trade};

use self::entry::{Entry, State};
use super::submission::{Status, Submission, SubmissionId, has_any_terms};

/// The client library retries while one of its own results can release quota. After that, the
/// outbox retries at this interval until the gate closes.
const QUOTA_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Checks for a reused id, and gets [`Answer::Screened`].
    Screen,
    /// Hands the terms to the client library.
    Send(Intent),
    /// Keeps the client library from signing the terms, or from signing them again.
    Stop,
    /// Gets [`Answer::HasTerms`].
    CheckTerms,
    /// Gets [`Answer::PendingTerms`].
    FindPendingTerms,
    /// Searches the member's own feed for batches with this first expiry, and gets [`Answer::FeedResult`].
    SearchFeed(Slot),
}

/// The next step of a submission.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dispatch {
    pub id: SubmissionId,
    pub trade: Trade,
    pub action: Action,
}

pub enum Answer {
    /// With the status of an objection.
    Screened(Option<Status>),
    /// Whether the terms are the member's pending ones, or have a final result.
    HasTerms(bool),
    /// The member's pending terms under the identity of a withdrawal.
    PendingTerms(Option<Box<Trade>>),
    /// A final result, `Unauthorised` if the feed proves that there is none, or `Unknown`.
    FeedResult(Status, Option<ResultHandle>),
    /// The ledger has answered `quota_exceeded`, and the client library retries.
    OverQuota,
    /// No batch with the terms can execute any more after [`Action::Stop`].
    Stopped,
    /// With the result if `Status::is_final`.
    Status(Status, Option<ResultHandle>),
}

impl From<Resolution> for Answer {
    fn from(resolution: Resolution) -> Self {
        match resolution {
            Resolution::Final(result) => Self::Status(result.outcome().into(), Some(result)),
            other if other.is_superseded() => Self::Status(Status::Superseded, None),
            other => Self::Status(other.outcome().into(), None),
        }
    }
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

/// Returns whether the ledger certainly has the final result of the terms at that time, if they have one.
type RetentionCheck = Box<dyn Fn(&Trade, Timestamp) -> bool + Send>;

pub struct Sequencer {
    entries: HashMap<SubmissionId, Box<Entry>>,
    /// In increasing order.
    ids_by_identity: HashMap<IdentityDigest, Vec<SubmissionId>>,
    changed_identities: Vec<IdentityDigest>,
    timers: BTreeSet<(Instant, SubmissionId)>,
    /// When the last batch of the previous process has expired.
    recovery_end: Instant,
    is_retained_at: RetentionCheck,
    /// Whether another process may have replaced pending terms since they were last listed.
    has_foreign_batch: bool,
    unexecuted_count: usize,
    pending_count: usize,
    stops: Vec<Dispatch>,
    changes: Vec<Change>,
}

impl Sequencer {
    pub fn new(
        recovery_end: Instant,
        is_retained_at: impl Fn(&Trade, Timestamp) -> bool + Send + 'static,
    ) -> Self {
        Self {
            entries: HashMap::default(),
            ids_by_identity: HashMap::default(),
            changed_identities: Vec::new(),
            timers: BTreeSet::new(),
            recovery_end,
            is_retained_at: Box::new(is_retained_at),
            has_foreign_batch: true,
            unexecuted_count: 0,
            pending_count: 0,
            stops: Vec::new(),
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
        self.insert_submission(submission, history);
        let entry = self.get_entry(submission.id);
        (entry.is_recovered, entry.is_unsent) = (true, false);
        let last_correction = history.iter().rfind(|other| other.intent.is_correction());
        for later in history.iter().filter(|other| other.id > submission.id) {
            // A replacement that a further correction has stopped has had no effect of its own.
            let is_stopped = later.status == Status::Superseded
                && !later.was_executed
                && last_correction.is_some_and(|last| last.id > later.id);
            if is_stopped && submission.was_executed {
                continue;
            }
            // After a refused replacement, the member relies on the terms that had executed.
            let is_refused = later.intent == Intent::Replace && later.status.is_refusal();
            if !(is_refused && submission.was_executed) {
                entry.overtaken_status =
                    entry.find_overtaken_status(later).or(entry.overtaken_status);
            }
        }
    }

    /// Adds an open submission, in the order of the ids. `history` holds the earlier ones of its identity.
    pub fn insert_submission(&mut self, submission: &Submission, history: &[Submission]) {
        let mut entry = Entry::new(submission, has_any_terms(submission, history));
        // The refusal of such terms waits for a search for their result, which can take minutes.
        entry.needs_pending_terms =
            entry.has_any_terms && !(self.is_retained_at)(&entry.trade, submission.accepted_at.0);
        let ids = self.ids_by_identity.entry(entry.identity).or_default();
        let earlier_ids = ids.clone();
        ids.push(submission.id);
        for earlier_id in earlier_ids {
            let earlier = self.get_entry(earlier_id);
            earlier.is_corrected |=
                (&earlier.trade, earlier.intent) != (&entry.trade, entry.intent);
            if let Some(status) = earlier.find_overtaken_status(submission) {
                self.overtake_entry(earlier_id, status);
            }
        }
        self.unexecuted_count += 1;
        self.pending_count += usize::from(entry.is_pending);
        self.changed_identities.push(entry.identity);
        self.entries.insert(submission.id, Box::new(entry));
    }

    fn overtake_entry(&mut self, id: SubmissionId, status: Status) {
        let entry = self.get_entry(id);
        (entry.overtaken_status, entry.is_checked) = (Some(status), false);
        if entry.state == State::Screening {
            self.set_state(id, State::Waiting);
        } else if entry.may_be_signed() {
            let trade = entry.trade.clone();
            self.stops.push(Dispatch { id, trade, action: Action::Stop });
        }
    }

    /// Records that a block has executed a batch that another process has signed with the member's key.
    pub fn record_foreign_batch(&mut self) {
        self.has_foreign_batch = true;
    }

    /// Returns whether the caller must list the member's pending terms for [`Self::handle_own_terms`].
    pub fn take_listing_request(&mut self) -> bool {
        self.pending_count > 0 && std::mem::take(&mut self.has_foreign_batch)
    }

    /// Ends the submissions that another process has replaced with one of `trades`, so that a rotation
    /// or a restore does not make the outbox confirm them again. The list may be old, so each is looked up.
    pub fn handle_own_terms(&mut self, trades: &[Trade]) {
        for trade in trades {
            let ids = self.ids_by_identity.get(&trade.to_identity().compute_digest());
            for id in ids.cloned().unwrap_or_default() {
                let entry = self.get_entry(id);
                entry.is_replaced = entry.trade != *trade;
                if entry.is_pending && entry.is_replaced {
                    let status = entry.overtaken_status.unwrap_or(Status::Superseded);
                    self.overtake_entry(id, status);
                    self.request_lookup(id);
                }
            }
        }
    }

    /// Ignores the answer to a submission that already has its result, or that no longer waits for that
    /// read. `time` is not before the chain's.
    pub fn handle_answer(
        &mut self,
        (now, time): (Instant, Timestamp),
        id: SubmissionId,
        answer: Answer,
    ) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let is_feed_result = matches!(answer, Answer::FeedResult(..));
        let (status, result) = match (answer, entry.state) {
            (Answer::Screened(None), State::Screening)
            | (Answer::HasTerms(true), State::LookingUp) => {
                entry.is_checked = true;
                return self.set_state(id, State::Waiting);
            }
            (Answer::Screened(Some(status)), State::Screening) => (status, None),
            (Answer::HasTerms(false), State::LookingUp) => {
                (entry.overtaken_status.expect("only overtaken terms are checked"), None)
            }
            (Answer::PendingTerms(terms), _) => {
                // Without pending terms, the repetition gets the result that has ended them.
                entry.is_checked &= terms.as_ref().is_none_or(|terms| **terms == entry.trade);
                if let Some(terms) = terms {
                    entry.trade = *terms;
                }
                return self.set_state(id, State::Waiting);
            }
            (Answer::OverQuota, State::Sent) => return self.set_state(id, State::Executed),
            (Answer::Stopped, State::Sent | State::Executed) => {
                return self.set_state(id, State::Waiting);
            }
            (Answer::Status(status, result) | Answer::FeedResult(status, result), _) => {
                (status, result)
            }
            _ => return,
        };
        if status == Status::Pending {
            if !std::mem::replace(&mut entry.is_pending, true) {
                self.pending_count += 1;
                self.changes.push(Change { id, status, result: None, trade: None });
            }
            // The list may be newer than this answer.
            self.has_foreign_batch |= std::mem::take(&mut entry.is_replaced);
            self.set_state(id, State::Executed);
            return self.resolve_corrected(time, id, Status::Superseded, None);
        }
        if entry.may_miss_pending_terms(status) {
            (entry.needs_pending_terms, entry.is_checked) = (true, true);
            return self.set_state(id, State::Waiting);
        }
        // A revoked agent may not look its trades up, but its feed has what the previous process has sent.
        if status == Status::Unauthorised && entry.is_recovered && !is_feed_result {
            entry.needs_feed_search = true;
            return self.set_state(id, State::Waiting);
        }
        if entry.may_be_changed_by_old_batch(status) {
            entry.is_checked = false;
            // The later terms are sent meanwhile, so these are only looked up again.
            if status == Status::QuotaExceeded && entry.is_corrected {
                entry.overtaken_status.get_or_insert(status);
            }
            self.timers.insert((self.recovery_end, id));
            return self.set_state(id, State::AwaitingExpiry);
        }
        if status == Status::QuotaExceeded && !entry.is_corrected {
            self.timers.insert((now + QUOTA_RETRY_DELAY, id));
            return self.set_state(id, State::AwaitingQuota);
        }
        if status.is_final() {
            self.resolve_corrected(time, id, Status::Superseded, Some((status, &result)));
        } else if status == Status::NotPending {
            self.resolve_corrected(time, id, Status::Retracted, Some((Status::Retracted, &None)));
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
                State::AwaitingQuota | State::AwaitingExpiry => self.set_state(id, State::Waiting),
                _ => {}
            }
        }
    }

    /// Returns the steps to take now, in order. The caller first stores the submissions and the changes.
    pub fn take_dispatches(&mut self, now: Instant) -> Vec<Dispatch> {
        let mut dispatches = std::mem::take(&mut self.stops);
        for identity in std::mem::take(&mut self.changed_identities) {
            dispatches.extend(std::iter::from_fn(|| self.dispatch_next(now, identity)));
        }
        dispatches
    }

    fn dispatch_next(&mut self, now: Instant, identity: IdentityDigest) -> Option<Dispatch> {
        let entries = self.ids_by_identity.get(&identity)?.iter().map(|id| (id, &self.entries[id]));
        let mut waiting = entries.clone().filter(|(_, entry)| entry.state == State::Waiting);
        let withdrawal = waiting.clone().find(|(_, entry)| entry.intent == Intent::Withdraw);
        let replacement = waiting.clone().rfind(|(_, entry)| entry.intent == Intent::Replace);
        let (&id, entry) = withdrawal.or(replacement).or_else(|| waiting.next())?;
        if entries.clone().any(|(&other_id, other)| entry.must_wait_for(other, other_id < id)) {
            return None;
        }
        let has_recovered = entries.clone().any(|(_, entry)| entry.is_recovered);
        let entry = self.entries.get_mut(&id)?;
        entry.is_provisional = has_recovered && now < self.recovery_end;
        let dispatch = Dispatch { id, action: entry.start_step(), trade: entry.trade.clone() };
        if entry.state == State::Sent {
            for other_id in &self.ids_by_identity[&identity] {
                self.entries.get_mut(other_id)?.is_unsent = false;
            }
        }
        Some(dispatch)
    }

    /// Ends the submissions that the correction `id` has overtaken. Those with other terms get
    /// `other_terms_status`, and those with its terms `same_terms_result` if there is one.
    fn resolve_corrected(
        &mut self,
        time: Timestamp,
        id: SubmissionId,
        other_terms_status: Status,
        same_terms_result: Option<(Status, &Option<ResultHandle>)>,
    ) {
        let correction = &self.entries[&id];
        if correction.intent.is_confirm() {
            return;
        }
        let ids = self.ids_by_identity[&correction.identity].iter().copied();
        let earlier_ids =
            ids.filter(|other| *other < id && self.entries[other].intent != Intent::Withdraw);
        for earlier_id in Vec::from_iter(earlier_ids) {
            let trades = [earlier_id, id].map(|id| &self.entries[&id].trade);
            let result = match trades[0] == trades[1] {
                true => same_terms_result,
                false => Some((other_terms_status, &None)),
            };
            let Some((status, result)) = result else { continue };
            if status.is_final() || trades.iter().all(|trade| (self.is_retained_at)(trade, time)) {
                self.resolve_entry(earlier_id, status, result.clone());
            } else {
                // The identity may have been free between the two, each of which then has its own result.
                self.get_entry(earlier_id).is_replaced = true;
                self.request_lookup(earlier_id);
            }
        }
    }

    /// Has overtaken terms looked up, unless they wait for an answer anyway.
    fn request_lookup(&mut self, id: SubmissionId) {
        if matches!(self.entries[&id].state, State::Executed | State::AwaitingExpiry) {
            self.set_state(id, State::Waiting);
        }
    }

    fn get_entry(&mut self, id: SubmissionId) -> &mut Entry {
        self.entries.get_mut(&id).expect("the submission is open")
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
        self.pending_count -= usize::from(entry.is_pending);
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
