//! The unresolved submissions, and the rules that match a block's results to them.

mod order;
mod quota;
mod screening;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hinterland_types::{
    Chain, Height, Intent, MAX_BATCH_BYTES, Name, Outcome, ProvenResult, ResultLocation, Slot,
    Trade, VerifiedResults,
};
use slotmap::SlotMap;

pub use self::order::AbandonedTrade;
use self::order::BatchOrder;
use self::quota::QuotaRetries;
use crate::clock::Now;
use crate::refusals::{CheckedRefusals, Refusal, may_hide_pending};
use crate::resolution::{Resolution, ResultHandle};
use crate::submission::{EntryKey, QueuedTrade, UpdateSink};

/// The bytes of a batch that are reserved for its fields other than the trades.
const BATCH_OVERHEAD_BYTES: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Unexecuted,
    /// The block that is being processed executed the confirmation.
    Executed,
    /// The confirmation was refused, but an earlier one of the same terms may be pending.
    Refused,
    /// The confirmation got `quota_exceeded`, and waits for a retry.
    OverQuota,
    Pending,
}

struct Entry<R> {
    queued: QueuedTrade<R>,
    identity_hash: u64,
    sequence: u64,
    state: State,
    /// Whether the submission was repeated after a `Mismatch` that may have been another process's.
    has_repeated_mismatch: bool,
    /// The intent of its next batch. Every batch after the first names the expiry of the first, so
    /// that a retry does not outrank what another process has submitted in between.
    intent: Intent,
    /// Whether a later submission of the identity has other terms or another intent.
    is_corrected: bool,
    /// Whether such a submission replaces or withdraws it, so that it is not sent again.
    is_superseded: bool,
    /// Whether it waits for the check of its id, and is in no queue.
    is_unscreened: bool,
    /// Whether a batch that may still execute holds it.
    is_in_batch: bool,
    /// The greatest first expiry of the identity's earlier submissions.
    min_first_expiry: Slot,
    /// The replacement with its terms that a withdrawal has stopped. It is null for an abandoned one.
    stopped_replacement: Option<EntryKey>,
    /// Whether it is a withdrawal that was sent while an abandoned batch could execute, so that its
    /// refusal does not count.
    is_provisional: bool,
    /// Whether a node's feed has reported the other party's confirmation.
    has_reported_match: bool,
    /// Whether such a confirmation is known, and has not caused a retry yet.
    has_unused_match: bool,
}

/// A submission that the ledger answered with the location of its original result.
pub struct Duplicate<R> {
    pub location: ResultLocation,
    pub queued: QueuedTrade<R>,
}

/// The submissions whose resolution needs a read.
pub struct RequiredReads<R> {
    pub duplicates: Vec<Duplicate<R>>,
    pub refusals: Vec<Refusal>,
    /// Each needs a call of [`Tracker::accept_id`] or [`Tracker::refuse_id`].
    pub unscreened: Vec<(EntryKey, Trade)>,
    /// Each with an answer that its terms also get once their result is no longer retained.
    pub searches: Vec<(QueuedTrade<R>, Resolution)>,
    /// Whether [`Tracker::apply_open_items`] must be called.
    pub needs_open_items: bool,
}

impl<R> Default for RequiredReads<R> {
    fn default() -> Self {
        Self {
            duplicates: Vec::new(),
            refusals: Vec::new(),
            unscreened: Vec::new(),
            searches: Vec::new(),
            needs_open_items: false,
        }
    }
}

pub struct Tracker<R> {
    chain: Arc<Chain>,
    signer: Name,
    entries: SlotMap<EntryKey, Entry<R>>,
    /// A multimap from the hash of an identity to its submissions.
    keys_by_identity: HashTable<(u64, EntryKey)>,
    hasher: RandomState,
    next_sequence: u64,
    /// The submissions that have not been in a batch yet, in order.
    unsigned: VecDeque<EntryKey>,
    /// The submissions to sign again, by intent and sequence number, because a batch has one intent.
    /// They precede the new ones, which would otherwise take the released quota. Withdrawals wait here
    /// from the start, because the other party could match their trades during a backlog.
    repetitions: BTreeMap<(Intent, u64), EntryKey>,
    /// The submissions that wait for an earlier one with the same identity and other terms or
    /// another intent to execute. Batches can overtake each other, which must not reverse a correction.
    deferred: Vec<EntryKey>,
    /// By the hash of their identity.
    abandoned: HashMap<u64, Vec<AbandonedTrade>>,
    /// The final result with other terms that has followed the refusal of a `State::Refused` entry.
    conflicts: BTreeMap<EntryKey, ResultHandle>,
    latest_height: Height,
    /// The ledger orders replacements by their expiry, so they wait for a second block. The first
    /// may precede a stall, and then does not tell the chain's time.
    has_second_block: bool,
    /// They also wait while the client reads the current height, because its first node may lag.
    is_synchronizing: bool,
    /// Their terms may have had a final result in between, so they wait for the feed.
    checked_refusals: Vec<CheckedRefusals>,
    required_reads: RequiredReads<R>,
    quota: QuotaRetries,
    /// Selects the submissions that a later replacement or withdrawal ends before their next batch.
    /// The others execute first, because their recipients need a result of the ledger.
    pub may_supersede: fn(&R) -> bool,
    /// Selects the submissions that are signed only after the check of their ids.
    pub needs_screening: fn(&R) -> bool,
    superseded: Vec<QueuedTrade<R>>,
}

impl<R> Tracker<R> {
    pub fn new(chain: Arc<Chain>, signer: Name, quota_timeout: Duration) -> Self {
        let block_interval = chain.parameters().block_interval();
        Self {
            chain,
            signer,
            entries: SlotMap::default(),
            keys_by_identity: HashTable::new(),
            hasher: RandomState::default(),
            next_sequence: 0,
            unsigned: VecDeque::new(),
            repetitions: BTreeMap::new(),
            deferred: Vec::new(),
            abandoned: HashMap::default(),
            conflicts: BTreeMap::new(),
            latest_height: Height(0),
            has_second_block: false,
            is_synchronizing: false,
            checked_refusals: Vec::new(),
            required_reads: RequiredReads::default(),
            quota: QuotaRetries::new(quota_timeout, block_interval),
            may_supersede: |_| false,
            needs_screening: |_| false,
            superseded: Vec::new(),
        }
    }

    pub fn insert_trade(&mut self, queued: QueuedTrade<R>) {
        let identity_hash = self.hash_identity(&queued.trade);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let entry = Entry {
            intent: queued.intent,
            queued,
            identity_hash,
            sequence,
            state: State::Unexecuted,
            has_repeated_mismatch: false,
            is_corrected: false,
            is_superseded: false,
            is_unscreened: false,
            is_in_batch: false,
            min_first_expiry: Slot(0),
            stopped_replacement: None,
            is_provisional: false,
            has_reported_match: false,
            has_unused_match: false,
        };
        let key = self.entries.insert(entry);
        self.request_screening(key);
        self.correct_earlier_entries(key);
        self.enqueue_entry(key);
        self.keys_by_identity.insert_unique(identity_hash, (identity_hash, key), |item| item.0);
    }

    pub fn count_unsigned(&self) -> usize {
        self.unsigned.len() + self.repetitions.len()
    }

    /// Removes as many unsigned submissions as fit in one batch, and at most `max_count`. They have
    /// one intent.
    pub fn take_unsigned(
        &mut self,
        max_count: usize,
        now: Now,
    ) -> (Vec<EntryKey>, Vec<Trade>, Intent) {
        let capacity = max_count.min(self.count_unsigned());
        let mut keys = Vec::with_capacity(capacity);
        let mut trades = Vec::with_capacity(capacity);
        let mut byte_count = BATCH_OVERHEAD_BYTES;
        let mut order: Option<BatchOrder> = None;
        while keys.len() < max_count
            && let Some(&key) = self.repetitions.values().next().or(self.unsigned.front())
        {
            if let Some(entry) = self.entries.get(key) {
                let order = order.get_or_insert_with(|| self.select_order(now, entry));
                byte_count += borsh::object_length(&entry.queued.trade).expect("a trade is small");
                if !keys.is_empty() && (byte_count > MAX_BATCH_BYTES || !order.admits_entry(entry))
                {
                    break;
                }
                keys.push(key);
                trades.push(entry.queued.trade.clone());
                let entry = &mut self.entries[key];
                entry.intent = entry.intent.to_repetition(order.first_expiry);
                entry.is_in_batch = true;
            }
            if self.repetitions.pop_first().is_none() {
                self.unsigned.pop_front();
            }
        }
        (keys, trades, order.map(|order| order.intent).unwrap_or_default())
    }

    /// Queues a submission that has been in a batch, unless it has been resolved or stopped.
    pub fn enqueue_repetition(&mut self, key: EntryKey) {
        let Some(entry) = self.entries.get_mut(key) else { return };
        entry.is_in_batch = false;
        if entry.is_superseded {
            let queued = self.remove_entry(key);
            self.superseded.push(queued);
        } else {
            self.repetitions.insert((entry.intent, entry.sequence), key);
        }
    }

    /// Returns whether the batch that holds the submission must not be resent.
    pub fn is_superseded(&self, key: EntryKey) -> bool {
        let entry = self.entries.get(key);
        entry.is_some_and(|entry| {
            entry.is_superseded && (self.may_supersede)(&entry.queued.recipient)
        })
    }

    #[cfg(any(test, feature = "testing"))]
    pub(crate) fn get_recipient(&self, key: EntryKey) -> &R {
        &self.entries[key].queued.recipient
    }

    /// Returns the submissions that have ended without a result, and that no batch can execute.
    pub fn take_superseded(&mut self) -> Vec<QueuedTrade<R>> {
        std::mem::take(&mut self.superseded)
    }

    pub fn take_required_reads(&mut self) -> RequiredReads<R> {
        std::mem::take(&mut self.required_reads)
    }

    pub fn apply_checked_refusals(
        &mut self,
        checked: CheckedRefusals,
        updates: &mut impl UpdateSink<R>,
    ) {
        for refusal in &checked.pending {
            if let Some(result) = self.conflicts.remove(&refusal.key) {
                updates
                    .add_resolution(self.remove_entry(refusal.key), Resolution::Conflict(result));
            } else if let Some(entry) = self.entries.get_mut(refusal.key) {
                entry.state = State::Pending;
                updates.add_pending(&mut entry.queued.recipient);
            }
        }
        self.checked_refusals.push(checked);
        self.resolve_checked_refusals(updates);
    }

    fn resolve_checked_refusals(&mut self, updates: &mut impl UpdateSink<R>) {
        let reached = self.checked_refusals.extract_if(.., |c| c.height <= self.latest_height);
        for Refusal { key, result, pending_terms, .. } in
            Vec::from_iter(reached.flat_map(|checked| checked.absent))
        {
            let Some(entry) = self.entries.get_mut(key) else { continue };
            if entry.intent == Intent::Withdraw {
                // Without pending terms, the repetition gets the result that has ended them.
                if let Some(trade) = pending_terms {
                    entry.queued.trade = trade;
                }
                entry.state = State::Unexecuted;
                self.enqueue_repetition(key);
            } else if let Some(conflict) = self.conflicts.remove(&key) {
                // The terms may have been pending until then, or have an earlier result.
                let queued = self.remove_entry(key);
                self.required_reads.searches.push((queued, Resolution::Conflict(conflict)));
            } else {
                self.refuse_entry(key, result, updates);
            }
        }
    }

    fn refuse_entry(
        &mut self,
        key: EntryKey,
        result: ResultHandle,
        updates: &mut impl UpdateSink<R>,
    ) {
        let entry = &mut self.entries[key];
        if entry.is_provisional {
            entry.state = State::Unexecuted;
            return self.deferred.push(key);
        }
        let queued = self.remove_entry(key);
        match result.outcome() {
            Outcome::OutsideWindow => {
                self.required_reads.searches.push((queued, Resolution::Refused(result)))
            }
            _ => updates.add_resolution(queued, Resolution::Refused(result)),
        }
    }

    /// Resolves what `block` decides, given the submissions in the batches that it executed.
    /// `follows_foreign_batch` states that one of those followed a batch of another process, and
    /// `has_foreign_batch` that the block has such a batch.
    pub fn apply_block(
        &mut self,
        block: &Arc<VerifiedResults>,
        executed: &[EntryKey],
        follows_foreign_batch: bool,
        has_foreign_batch: bool,
        updates: &mut impl UpdateSink<R>,
    ) {
        self.has_second_block = self.latest_height > Height(0);
        self.latest_height = block.header().height;
        for &key in executed {
            if let Some(entry) = self.entries.get_mut(key) {
                (entry.state, entry.is_in_batch) = (State::Executed, false);
            }
        }
        let entry_count = self.entries.len();
        let superseded = self.apply_final_results(block, updates);
        let final_count = entry_count - self.entries.len() + superseded.len();
        if follows_foreign_batch {
            self.retry_ambiguous_entries(block.results());
        }
        self.apply_other_results(block, has_foreign_batch, updates);
        for (key, result) in superseded {
            match self.entries.get(key).map(|entry| entry.state) {
                Some(State::Refused) => _ = self.conflicts.insert(key, result),
                Some(_) => {
                    updates.add_resolution(self.remove_entry(key), Resolution::Conflict(result))
                }
                None => {}
            }
        }
        // The summary proves that no result is hidden, and only `Pending` has no result.
        for &key in executed {
            if let Some(entry) = self.entries.get_mut(key)
                && entry.state == State::Executed
            {
                entry.state = State::Pending;
                updates.add_pending(&mut entry.queued.recipient);
            }
        }
        self.enqueue_deferred();
        self.resolve_checked_refusals(updates);
        self.poll_quota_retries(block.header().slot, final_count, updates);
    }

    pub fn set_synchronizing(&mut self, is_synchronizing: bool) {
        self.is_synchronizing = is_synchronizing;
        self.enqueue_deferred();
    }

    fn enqueue_deferred(&mut self) {
        for key in std::mem::take(&mut self.deferred) {
            self.enqueue_entry(key);
        }
    }

    /// Resolves every submission with the terms of a final result, executed or not. Returns the
    /// submissions with other terms that may have been pending when the result was decided. Later
    /// ones get their own answer from the ledger, which alone knows whether it still retains the
    /// identity.
    fn apply_final_results(
        &mut self,
        block: &Arc<VerifiedResults>,
        updates: &mut impl UpdateSink<R>,
    ) -> Vec<(EntryKey, ResultHandle)> {
        let mut superseded = Vec::new();
        let mut matching_keys = Vec::new();
        for (index, result) in block.results().iter().enumerate() {
            if !result.outcome.is_final() {
                continue;
            }
            let create_handle = || ResultHandle::new(block.clone(), index);
            for (key, entry) in self.iter_entries(&result.trade) {
                // Expiry precedes the block's batches.
                let may_be_pending = matches!(entry.state, State::Pending | State::Refused)
                    || (entry.state == State::Executed && result.outcome != Outcome::Expired);
                if entry.queued.trade == result.trade {
                    matching_keys.push(key);
                } else if may_be_pending {
                    superseded.push((key, create_handle()));
                }
            }
            for key in matching_keys.drain(..) {
                let is_unexecuted = self.entries[key].state == State::Unexecuted;
                let (queued, handle) = (self.remove_entry(key), create_handle());
                // The block may precede the call, and the operators may have cancelled the trade since.
                if is_unexecuted && result.outcome == Outcome::Settled {
                    let location = handle.location();
                    self.required_reads.duplicates.push(Duplicate { location, queued });
                } else {
                    updates.add_resolution(queued, Resolution::Final(handle));
                }
            }
        }
        superseded
    }

    /// Queues the submissions again whose outcome `results` leave open. A result names its signer
    /// and terms but not its batch, so the first one may be another process's. This client's outcome
    /// is then a later one, or `Pending` if a final result has released quota in between, or if it
    /// replaces the terms that caused a `Mismatch`. One repetition decides that case, because the
    /// replaced terms cause no further one.
    fn retry_ambiguous_entries(&mut self, results: &[ProvenResult]) {
        // Expiry precedes the batches, and a match by the signer releases the other party's quota.
        let last_release_index = results.iter().rposition(|result| {
            result.outcome == Outcome::Withdrawn
                || (result.outcome.is_final() && result.submitter != self.signer)
        });
        let mut first_outcomes = HashMap::default();
        let mut ambiguous = Vec::new();
        for (index, result) in results.iter().enumerate() {
            for (key, entry) in self.iter_candidates(result) {
                let may_be_stored = match result.outcome {
                    Outcome::QuotaExceeded => Some(index) < last_release_index,
                    Outcome::Mismatch => {
                        entry.queued.intent != Intent::Withdraw && !entry.has_repeated_mismatch
                    }
                    _ => false,
                };
                let first_outcome = *first_outcomes.entry(key).or_insert(result.outcome);
                if may_be_stored || first_outcome != result.outcome {
                    ambiguous.push((key, result.outcome));
                }
            }
        }
        for (key, outcome) in ambiguous {
            let Some(entry) = self.entries.get_mut(key) else { continue };
            entry.has_repeated_mismatch |= outcome == Outcome::Mismatch;
            if std::mem::replace(&mut entry.state, State::Unexecuted) == State::Executed {
                self.enqueue_repetition(key);
            }
        }
    }

    /// Iterates over the executed submissions that a refusal, conflict or duplicate can be for.
    fn iter_candidates(
        &self,
        result: &ProvenResult,
    ) -> impl Iterator<Item = (EntryKey, &Entry<R>)> {
        let is_candidate = !result.outcome.is_final() && result.submitter == self.signer;
        let entries = is_candidate.then(|| self.iter_entries(&result.trade)).into_iter().flatten();
        entries.filter(|(_, Entry { state, queued, .. })| {
            *state == State::Executed
                && queued.trade == result.trade
                && queued.intent.may_cause_refusal(result.outcome)
        })
    }

    /// Matches each refusal, conflict and duplicate to one confirmation that the block executed.
    fn apply_other_results(
        &mut self,
        block: &Arc<VerifiedResults>,
        has_foreign_batch: bool,
        updates: &mut impl UpdateSink<R>,
    ) {
        for (index, result) in block.results().iter().enumerate() {
            let candidates = self.iter_candidates(result);
            let Some((key, entry)) = candidates.min_by_key(|(_, entry)| entry.sequence) else {
                continue;
            };
            updates.add_answer(&entry.queued.recipient);
            // A `Mismatch` may be another process's, or be caused by its later replacement.
            let may_have_other_cause = result.outcome == Outcome::Mismatch
                && (has_foreign_batch || entry.queued.intent.is_correction());
            let needs_pending_terms = match entry.queued.intent {
                Intent::Withdraw => {
                    self.follows_pending_terms(entry) && result.outcome == Outcome::Mismatch
                }
                _ => may_have_other_cause || may_hide_pending(result, self.signer),
            };
            let intent = entry.queued.intent;
            if result.outcome == Outcome::OutsideWindow {
                self.retry_closed_gates(block.header().slot, result.trade.delivery_start);
            }
            let result = ResultHandle::new(block.clone(), index);
            match result.outcome() {
                Outcome::Duplicate(location) => {
                    let queued = self.remove_entry(key);
                    self.required_reads.duplicates.push(Duplicate { location, queued });
                }
                Outcome::Conflict => {
                    let queued = self.remove_entry(key);
                    self.required_reads.searches.push((queued, Resolution::Conflict(result)));
                }
                Outcome::QuotaExceeded => self.wait_for_quota(key, result, updates),
                _ if needs_pending_terms => {
                    self.entries[key].state = State::Refused;
                    let refusal = Refusal { key, intent, result, pending_terms: None };
                    self.required_reads.refusals.push(refusal);
                }
                _ => self.refuse_entry(key, result, updates),
            }
        }
    }

    fn remove_entry(&mut self, key: EntryKey) -> QueuedTrade<R> {
        let entry = self.entries.remove(key).expect("the key is valid");
        let item = self.keys_by_identity.find_entry(entry.identity_hash, |item| item.1 == key);
        item.expect("every entry is indexed").remove();
        match entry.state {
            State::OverQuota => self.quota.remove_waiting(entry.sequence),
            State::Refused => _ = self.conflicts.remove(&key),
            _ => {}
        }
        entry.queued
    }

    /// Iterates over the submissions with the identity of `trade`.
    fn iter_entries(&self, trade: &Trade) -> impl Iterator<Item = (EntryKey, &Entry<R>)> {
        self.iter_hashed_entries(self.hash_identity(trade), trade)
    }

    fn iter_hashed_entries(
        &self,
        identity_hash: u64,
        trade: &Trade,
    ) -> impl Iterator<Item = (EntryKey, &Entry<R>)> {
        self.keys_by_identity
            .iter_hash(identity_hash)
            .filter(move |item| item.0 == identity_hash)
            .map(|&(_, key)| (key, &self.entries[key]))
            .filter(move |(_, entry)| has_same_identity(&entry.queued.trade, trade))
    }

    fn hash_identity(&self, trade: &Trade) -> u64 {
        self.hasher.hash_one((&trade.buyer, &trade.seller, &trade.trade_id))
    }
}

fn has_same_identity(first: &Trade, second: &Trade) -> bool {
    first.trade_id == second.trade_id
        && (first.buyer, first.seller) == (second.buyer, second.seller)
}
