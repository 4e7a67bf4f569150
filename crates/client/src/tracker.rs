//! The unresolved submissions, and the rules that match a block's results to them.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hinterland_types::{
    BlockHeader, Chain, Height, Intent, MAX_BATCH_BYTES, MAX_EXPIRIES_PER_BLOCK, Name, Outcome,
    ProvenResult, ResultLocation, Slot, Trade, VerifiedResults,
};
use slotmap::SlotMap;

use crate::delivery::{Delivery, QueuedTrade};
use crate::{Resolution, ResultHandle};

/// The bytes of a batch that are reserved for its fields other than the trades.
const BATCH_OVERHEAD_BYTES: usize = 256;

slotmap::new_key_type! {
    /// Refers to a submission. It becomes invalid when the submission is resolved.
    pub(crate) struct EntryKey;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Unexecuted,
    /// The block that is being processed executed the confirmation.
    Executed,
    Pending,
}

struct Entry {
    queued: QueuedTrade,
    identity_hash: u64,
    sequence: u64,
    state: State,
    /// Whether an earlier confirmation had an ambiguous result, and may be pending.
    may_be_stored: bool,
    /// Whether the submission was repeated after a `Mismatch` that may have been another process's.
    has_repeated_mismatch: bool,
}

/// A submission that the ledger answered with the location of its original result.
pub(crate) struct Duplicate {
    pub location: ResultLocation,
    pub queued: QueuedTrade,
}

pub(crate) struct Tracker {
    signer: Name,
    entries: SlotMap<EntryKey, Entry>,
    /// A multimap from the hash of an identity to its submissions.
    keys_by_identity: HashTable<(u64, EntryKey)>,
    hasher: RandomState,
    next_sequence: u64,
    /// The submissions that are in no batch, in order.
    unsigned: VecDeque<EntryKey>,
    /// The submissions that wait for an earlier one with the same identity and other terms or
    /// another intent to execute. Batches can overtake each other, which must not reverse a correction.
    deferred: Vec<EntryKey>,
    latest_slot: Option<Slot>,
    /// The first height that no expiry hold after a known or possible outage covers.
    hold_end_height: Height,
}

impl Tracker {
    pub fn new(signer: Name) -> Self {
        Self {
            signer,
            entries: SlotMap::default(),
            keys_by_identity: HashTable::new(),
            hasher: RandomState::default(),
            next_sequence: 0,
            unsigned: VecDeque::new(),
            deferred: Vec::new(),
            latest_slot: None,
            hold_end_height: Height(0),
        }
    }

    pub fn insert_trade(&mut self, queued: QueuedTrade) {
        let identity_hash = self.hash_identity(&queued.trade);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let entry = Entry {
            queued,
            identity_hash,
            sequence,
            state: State::Unexecuted,
            may_be_stored: false,
            has_repeated_mismatch: false,
        };
        let key = self.entries.insert(entry);
        self.enqueue_entry(key);
        self.keys_by_identity.insert_unique(identity_hash, (identity_hash, key), |item| item.0);
    }

    pub fn count_unsigned(&self) -> usize {
        self.unsigned.len()
    }

    /// Removes as many unsigned submissions as fit in one batch, and at most `max_count`. They have
    /// one intent.
    pub fn take_unsigned(&mut self, max_count: usize) -> (Vec<EntryKey>, Vec<Trade>, Intent) {
        let capacity = max_count.min(self.unsigned.len());
        let mut keys = Vec::with_capacity(capacity);
        let mut trades = Vec::with_capacity(capacity);
        let mut byte_count = BATCH_OVERHEAD_BYTES;
        let mut intent = None;
        while keys.len() < max_count
            && let Some(&key) = self.unsigned.front()
        {
            if let Some(Entry { queued, .. }) = self.entries.get(key) {
                byte_count += borsh::object_length(&queued.trade).expect("a trade is small");
                if byte_count > MAX_BATCH_BYTES
                    || *intent.get_or_insert(queued.intent) != queued.intent
                {
                    break;
                }
                keys.push(key);
                trades.push(queued.trade.clone());
            }
            self.unsigned.pop_front();
        }
        (keys, trades, intent.unwrap_or_default())
    }

    /// Returns the submissions of expired batches to the front of the queue.
    pub fn restore_unsigned(&mut self, keys: &[EntryKey]) {
        for &key in keys.iter().rev() {
            self.unsigned.push_front(key);
        }
    }

    /// Precedes each [`Self::apply_block`]. An outage may have preceded the first header.
    pub fn observe_header(&mut self, chain: &Chain, header: &BlockHeader) {
        let parent_slot = self.latest_slot.replace(header.slot);
        if parent_slot.is_none_or(|parent_slot| chain.is_outage(parent_slot, header.slot)) {
            self.hold_end_height = Height(header.height.0 + chain.count_expiry_hold_blocks());
        }
    }

    /// Resolves what `block` decides, given the submissions in the batches that it executed.
    /// `follows_foreign_batch` states that one of those followed a batch of another process.
    pub fn apply_block(
        &mut self,
        block: &Arc<VerifiedResults>,
        executed: &[EntryKey],
        follows_foreign_batch: bool,
        delivery: &mut Delivery,
    ) -> Vec<Duplicate> {
        let mut may_be_ambiguous = follows_foreign_batch;
        for &key in executed {
            if let Some(entry) = self.entries.get_mut(key) {
                entry.state = State::Executed;
                may_be_ambiguous |= entry.may_be_stored;
            }
        }
        let superseded = self.apply_final_results(block, delivery);
        if may_be_ambiguous {
            self.retry_ambiguous_entries(block, follows_foreign_batch);
        }
        let duplicates = self.apply_other_results(block, delivery);
        for (key, result) in superseded {
            if self.entries.contains_key(key) {
                delivery.add_resolution(self.remove_entry(key), Resolution::Conflict(result));
            }
        }
        // The summary proves that no result is hidden, and only `Pending` has no result.
        for &key in executed {
            if let Some(entry) = self.entries.get_mut(key)
                && entry.state == State::Executed
            {
                entry.state = State::Pending;
                delivery.add_pending(&mut entry.queued.recipient);
            }
        }
        for key in std::mem::take(&mut self.deferred) {
            self.enqueue_entry(key);
        }
        duplicates
    }

    /// Resolves every submission with the terms of a final result, executed or not. Returns the
    /// submissions with other terms that may have been pending when the result was decided. Later
    /// ones get their own answer from the ledger, which alone knows whether it still retains the
    /// identity.
    fn apply_final_results(
        &mut self,
        block: &Arc<VerifiedResults>,
        delivery: &mut Delivery,
    ) -> Vec<(EntryKey, ResultHandle)> {
        let mut superseded = Vec::new();
        let mut matching_keys = Vec::new();
        for (index, result) in block.results().iter().enumerate() {
            if !result.outcome.is_final() {
                continue;
            }
            let create_handle = || ResultHandle { results: block.clone(), index };
            for (key, entry) in self.iter_entries(&result.trade) {
                // Expiry precedes the block's batches.
                let may_be_pending = entry.state == State::Pending
                    || (entry.state == State::Executed && result.outcome != Outcome::Expired);
                if entry.queued.trade == result.trade {
                    matching_keys.push(key);
                } else if may_be_pending {
                    superseded.push((key, create_handle()));
                }
            }
            for key in matching_keys.drain(..) {
                delivery.add_resolution(self.remove_entry(key), Resolution::Final(create_handle()));
            }
        }
        superseded
    }

    /// Queues the submissions again whose outcome `results` leave open. A result names its signer
    /// and terms but not its batch, so the first one may be another process's. This client's outcome
    /// is then a later one, or `Pending` if a counterparty has released quota in between, or if it
    /// replaces the terms that caused a `Mismatch`. One repetition decides that case, because the
    /// replaced terms cause no further one.
    fn retry_ambiguous_entries(&mut self, block: &VerifiedResults, follows_foreign_batch: bool) {
        let (header, results) = (block.header(), block.results());
        let last_release_index =
            results.iter().rposition(|r| r.outcome.is_final() && r.submitter != self.signer);
        let mut first_outcomes = HashMap::default();
        let mut ambiguous = Vec::new();
        for (index, result) in results.iter().enumerate() {
            for (key, entry) in self.iter_candidates(result) {
                let may_be_stored = match result.outcome {
                    Outcome::QuotaExceeded => {
                        follows_foreign_batch && Some(index) < last_release_index
                    }
                    Outcome::Mismatch => {
                        follows_foreign_batch
                            && entry.queued.intent != Intent::Withdraw
                            && !entry.has_repeated_mismatch
                    }
                    // A suspension leaves a pending confirmation in place.
                    Outcome::Suspended | Outcome::OutsideLimits => entry.may_be_stored,
                    // So does a closed gate while expiry is postponed. Each expiry is a final
                    // result, and its leaf precedes those of the batches.
                    Outcome::OutsideWindow if entry.may_be_stored => {
                        let max_expiry_count = header.trade_count.min(result.leaf_index) as usize;
                        header.height < self.hold_end_height
                            || max_expiry_count >= MAX_EXPIRIES_PER_BLOCK
                    }
                    _ => false,
                };
                let first_outcome = *first_outcomes.entry(key).or_insert(result.outcome);
                if may_be_stored || (follows_foreign_batch && first_outcome != result.outcome) {
                    ambiguous.push((key, may_be_stored, result.outcome));
                }
            }
        }
        for (key, may_be_stored, outcome) in ambiguous {
            let entry = &mut self.entries[key];
            entry.may_be_stored |= may_be_stored;
            entry.has_repeated_mismatch |= outcome == Outcome::Mismatch;
            if std::mem::replace(&mut entry.state, State::Unexecuted) == State::Executed {
                self.unsigned.push_back(key);
            }
        }
    }

    /// Iterates over the executed submissions that a refusal, conflict or duplicate can be for.
    fn iter_candidates(&self, result: &ProvenResult) -> impl Iterator<Item = (EntryKey, &Entry)> {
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
        delivery: &mut Delivery,
    ) -> Vec<Duplicate> {
        let mut duplicates = Vec::new();
        for (index, result) in block.results().iter().enumerate() {
            let candidates = self.iter_candidates(result);
            let Some((key, _)) = candidates.min_by_key(|(_, entry)| entry.sequence) else {
                continue;
            };
            let queued = self.remove_entry(key);
            let handle = ResultHandle { results: block.clone(), index };
            match result.outcome {
                Outcome::Duplicate(location) => duplicates.push(Duplicate { location, queued }),
                Outcome::Conflict => delivery.add_resolution(queued, Resolution::Conflict(handle)),
                _ => delivery.add_resolution(queued, Resolution::Refused(handle)),
            }
        }
        duplicates
    }

    fn enqueue_entry(&mut self, key: EntryKey) {
        let Some(entry) = self.entries.get(key) else { return };
        let must_wait = self.iter_entries(&entry.queued.trade).any(|(_, other)| {
            other.sequence < entry.sequence
                && other.state == State::Unexecuted
                && (&other.queued.trade, other.queued.intent)
                    != (&entry.queued.trade, entry.queued.intent)
        });
        if must_wait { self.deferred.push(key) } else { self.unsigned.push_back(key) }
    }

    fn remove_entry(&mut self, key: EntryKey) -> QueuedTrade {
        let entry = self.entries.remove(key).expect("the key is valid");
        let item = self.keys_by_identity.find_entry(entry.identity_hash, |item| item.1 == key);
        item.expect("every entry is indexed").remove();
        entry.queued
    }

    /// Iterates over the submissions with the identity of `trade`.
    fn iter_entries(&self, trade: &Trade) -> impl Iterator<Item = (EntryKey, &Entry)> {
        let identity_hash = self.hash_identity(trade);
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
