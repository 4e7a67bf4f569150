//! Makes the submissions of one identity take effect in the order of their calls.
//!
//! `testing::contract` is the sequential model that these rules implement.

use std::time::{Duration, Instant};

use foldhash::HashSet;
use hinterland_types::{
    BATCH_LIFETIME, Batch, BatchId, Height, Intent, Outcome, ProvenResult, Slot, Timestamp, Trade,
};

use super::{Entry, State, Tracker, has_same_identity};
use crate::clock::Now;
use crate::submission::{EntryKey, overtakes_submission};

/// How long after its call a submission may rank. Without it, a backlog would need a batch for each
/// slot of calls, and a client whose blocks arrive late would lose against earlier calls.
const ORDER_TOLERANCE: Duration = Duration::from_secs(2);

/// A trade in a batch that a closed client has signed, and that may still execute.
#[derive(Debug, Clone)]
pub struct AbandonedTrade {
    pub batch_id: BatchId,
    pub expiry_slot: Slot,
    pub intent: Intent,
    pub trade: Trade,
}

impl AbandonedTrade {
    pub fn iter_batch(batch: &Batch) -> impl Iterator<Item = Self> {
        let (batch_id, expiry_slot, intent) = (batch.id(), batch.expiry_slot(), batch.intent());
        let trades = batch.iter_trades().map(|trade| trade.to_trade());
        trades.map(move |trade| Self { batch_id, expiry_slot, intent, trade })
    }
}

/// How the ledger orders a batch among the signer's others.
pub(super) struct BatchOrder {
    pub intent: Intent,
    /// The `intent` of its entries.
    entry_intent: Intent,
    pub first_expiry: Slot,
    ranked_at: Instant,
}

impl BatchOrder {
    pub fn admits_entry<R>(&self, entry: &Entry<R>) -> bool {
        let called_at = entry.queued.called_at;
        let has_order = entry.intent.is_repetition() || entry.intent == Intent::Withdraw;
        entry.intent == self.entry_intent
            && (has_order
                || ((called_at..=called_at + ORDER_TOLERANCE).contains(&self.ranked_at)
                    && entry.min_first_expiry <= self.first_expiry))
    }
}

impl<R> Tracker<R> {
    /// Returns the `expiry_slot` of a batch that was signed `age` before `now`.
    pub fn compute_expiry_slot(&self, now: Now, age: Duration) -> Slot {
        let signed_at = Timestamp(0) + now.lower_bound.saturating_sub(age);
        let next_slot = self.chain.get_slot_at(signed_at).next();
        self.chain.get_slot_at(signed_at + BATCH_LIFETIME).max(next_slot)
    }

    /// Returns the order of a batch that starts with `entry`. A submission that has waited is sent as
    /// the repetition of a batch from the time of its call. So is every replacement, because a first one
    /// would outrank a later confirmation if its batch were delayed.
    pub(super) fn select_order(&self, now: Now, entry: &Entry<R>) -> BatchOrder {
        let ranked_at = now.instant.min(entry.queued.called_at + ORDER_TOLERANCE);
        // `lower_bound` may be that of a block from before a stall, and the rank of a confirmation is permanent.
        let may_rank_too_low = now.is_system_time_ahead && entry.intent.is_confirm();
        let age = if may_rank_too_low { Duration::ZERO } else { now.instant - ranked_at };
        let first_expiry = self.compute_expiry_slot(now, age);
        let first_expiry = first_expiry.max(entry.min_first_expiry);
        let is_late = first_expiry < self.compute_expiry_slot(now, Duration::ZERO);
        let intent = if is_late || entry.intent.is_correction() {
            entry.intent.to_repetition(first_expiry)
        } else {
            entry.intent
        };
        BatchOrder { intent, entry_intent: entry.intent, first_expiry, ranked_at }
    }

    /// Removes the submissions from `executed` that ranked before their calls, and queues them with a
    /// greater rank. That happens if the client has seen only blocks from before a stall. A confirmation is
    /// repeated only if `results` has its `Mismatch`, which an earlier call's replacement may have caused.
    pub fn repeat_underranked_entries(
        &mut self,
        now: Now,
        results: &[ProvenResult],
        executed: &mut Vec<EntryKey>,
    ) {
        let mismatches = results.iter().filter(|result| result.outcome == Outcome::Mismatch);
        let mismatched = HashSet::from_iter(mismatches.map(|result| &result.trade));
        executed.retain(|&key| {
            let Some(entry) = self.entries.get(key).filter(|entry| !entry.is_superseded) else {
                return true;
            };
            let (rank, tolerance) = match (entry.queued.intent, entry.intent) {
                (Intent::Replace, Intent::RepeatReplace(rank)) => (rank, Duration::ZERO),
                (Intent::Confirm, Intent::RepeatConfirm(rank))
                    if mismatched.contains(&entry.queued.trade) =>
                {
                    (rank, ORDER_TOLERANCE)
                }
                _ => return true,
            };
            let age = now.instant.saturating_duration_since(entry.queued.called_at);
            let is_underranked = rank < self.compute_expiry_slot(now, age + tolerance);
            if is_underranked {
                let intent = entry.queued.intent.to_repetition(self.compute_expiry_slot(now, age));
                self.entries[key].intent = intent;
                self.enqueue_repetition(key);
            }
            !is_underranked
        });
    }

    /// Makes other terms and intents wait for `trades`. After the first block, that holds for later calls.
    pub fn insert_abandoned(&mut self, trades: Vec<AbandonedTrade>) {
        if trades.is_empty() {
            return;
        }
        for abandoned in trades {
            let identity_hash = self.hash_identity(&abandoned.trade);
            self.abandoned.entry(identity_hash).or_default().push(abandoned);
        }
        if self.latest_height == Height(0) {
            (self.unsigned, self.repetitions) = Default::default();
            let screened = self.entries.iter().filter(|(_, entry)| !entry.is_unscreened);
            self.deferred = screened.map(|(key, _)| key).collect();
            self.deferred.sort_by_key(|&key| self.entries[key].sequence);
        }
    }

    /// Forgets the abandoned batches that the block of `slot`, with `batch_ids`, executes or outlasts.
    pub fn remove_abandoned(&mut self, slot: Slot, has_batch: impl Fn(&BatchId) -> bool) {
        self.abandoned.retain(|_, trades| {
            trades.retain(|trade| slot < trade.expiry_slot && !has_batch(&trade.batch_id));
            !trades.is_empty()
        });
    }

    /// Stops the submissions of the identity of `trade` that `is_selected` from being signed. Unless
    /// `may_supersede` selects them too, a signed batch is still resent, so that its other trades and the
    /// correction do not wait for its expiry.
    pub fn stop_trade(&mut self, trade: &Trade, is_selected: impl Fn(&R) -> bool) {
        let selected = self.iter_entries(trade).filter(|(_, e)| is_selected(&e.queued.recipient));
        for key in Vec::from_iter(selected.map(|(key, _)| key)) {
            self.stop_entry(key);
        }
    }

    /// Ends the retries of what the new submission `key` corrects, and stops what it overtakes.
    pub(super) fn correct_earlier_entries(&mut self, key: EntryKey) {
        let mut earlier_keys = self.list_earlier_keys(key);
        earlier_keys.sort_by_key(|&earlier_key| self.entries[earlier_key].sequence);
        let mut has_stopped = false;
        for earlier_key in earlier_keys {
            let [later, earlier] =
                self.entries.get_disjoint_mut([key, earlier_key]).expect("valid");
            let has_same_terms = later.queued.trade == earlier.queued.trade;
            if !later.queued.differs_from(earlier.queued.intent, &earlier.queued.trade) {
                later.stopped_replacement = earlier.stopped_replacement;
                continue;
            }
            let is_withdrawal = later.intent == Intent::Withdraw;
            // Other terms that follow the withdrawn ones would be pending in their place.
            let has_named_terms = has_same_terms || (is_withdrawal && has_stopped);
            let is_overtaken = !earlier.is_superseded
                && (self.may_supersede)(&earlier.queued.recipient)
                && overtakes_submission(later.intent, earlier.intent, has_named_terms);
            if is_overtaken && is_withdrawal && earlier.state != State::Pending {
                has_stopped = true;
                if has_same_terms && earlier.intent.is_correction() {
                    later.stopped_replacement = Some(earlier_key);
                }
            }
            match is_overtaken {
                true => self.stop_entry(earlier_key),
                false => self.mark_corrected(earlier_key),
            }
        }
    }

    fn stop_entry(&mut self, key: EntryKey) {
        self.mark_corrected(key);
        let entry = &mut self.entries[key];
        entry.is_superseded = true;
        if entry.state == State::Unexecuted && !entry.is_in_batch {
            self.enqueue_repetition(key);
        }
    }

    /// Returns whether a withdrawal that gets `Mismatch` is to name the pending terms instead, because
    /// it has stopped the replacement of those.
    pub(super) fn follows_pending_terms(&self, entry: &Entry<R>) -> bool {
        let is_pending = |key| self.entries.get(key).is_some_and(|e| e.state == State::Pending);
        entry.stopped_replacement.is_some_and(|key| !is_pending(key))
    }

    /// Queues a submission, or defers it while a batch with other terms or another intent could execute
    /// after its own.
    pub(super) fn enqueue_entry(&mut self, key: EntryKey) {
        let Some(entry) = self.entries.get(key).filter(|entry| !entry.is_unscreened) else {
            return;
        };
        let Entry { intent, sequence, mut min_first_expiry, mut stopped_replacement, .. } = *entry;
        let mut must_wait =
            intent.is_correction() && (!self.has_second_block || self.is_synchronizing);
        for earlier in self.list_earlier_keys(key).into_iter().map(|key| &self.entries[key]) {
            if let Intent::RepeatConfirm(slot) | Intent::RepeatReplace(slot) = earlier.intent {
                min_first_expiry = min_first_expiry.max(slot);
            }
            let may_execute = earlier.state == State::Unexecuted
                || (earlier.state == State::Refused && earlier.intent == Intent::Withdraw);
            must_wait |= may_execute
                && entry.queued.differs_from(earlier.queued.intent, &earlier.queued.trade);
        }
        let mut has_abandoned = false;
        for AbandonedTrade { intent: earlier_intent, trade, .. } in
            self.abandoned.get(&entry.identity_hash).into_iter().flatten()
        {
            has_abandoned |= has_same_identity(trade, &entry.queued.trade)
                && entry.queued.differs_from(*earlier_intent, trade);
            let is_stopped = intent == Intent::Withdraw && *trade == entry.queued.trade;
            if is_stopped && earlier_intent.is_correction() {
                stopped_replacement = Some(EntryKey::default());
            }
        }
        // The abandoned batch may have executed while no client followed the feed. A withdrawal that
        // succeeds is final, so it does not wait for the expiry before its first attempt.
        let may_pass = intent == Intent::Withdraw && !entry.is_provisional;
        let entry = &mut self.entries[key];
        (entry.min_first_expiry, entry.stopped_replacement) =
            (min_first_expiry, stopped_replacement);
        if must_wait || (has_abandoned && !may_pass) {
            self.deferred.push(key);
        } else if intent == Intent::Withdraw {
            entry.is_provisional = has_abandoned;
            self.repetitions.insert((intent, sequence), key);
        } else {
            self.unsigned.push_back(key);
        }
    }

    fn list_earlier_keys(&self, key: EntryKey) -> Vec<EntryKey> {
        let Entry { identity_hash, sequence, ref queued, .. } = self.entries[key];
        let entries = self.iter_hashed_entries(identity_hash, &queued.trade);
        entries.filter(|(_, other)| other.sequence < sequence).map(|(key, _)| key).collect()
    }
}
