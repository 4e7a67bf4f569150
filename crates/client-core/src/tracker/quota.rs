//! Submits trades again after `quota_exceeded`, when they can execute.
//!
//! A refused submission is retried when the other party has confirmed its terms, since a match needs
//! no quota, or when another submission has a final result. Probes find quota that has another
//! source, such as a higher limit. Its refusal is reported once nothing of
//! this client can release quota, or no retry has succeeded within the timeout. One whose gate has closed
//! is retried for the refusal that proves it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{DetachedProof, Height, Outcome, QuarterHour, Slot, Trade};

use super::{State, Tracker};
use crate::resolution::{Resolution, ResultHandle};
use crate::submission::{EntryKey, UpdateSink};

/// This exceeds 1, so that the retries grow until they fill the quota.
const RETRIES_PER_RELEASE: usize = 2;
/// The time without progress before the first read of the open items. It doubles with each read.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(2);
/// The time without progress after which one submission is retried as a probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A probe that meets no refusal is followed at once by one that is this much larger.
const PROBE_GROWTH_FACTOR: usize = 4;
/// How often a gate is probed that has closed unless the operators have extended it.
const GATE_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Durations count one block interval per block, so that a stall ends no retry.
pub(super) struct QuotaRetries {
    /// Zero disables the retries.
    timeout: Duration,
    block_interval: Duration,
    /// The refused submissions by their sequence number. A `ResultHandle` would keep all results of
    /// its block in memory.
    waiting: BTreeMap<u64, (EntryKey, DetachedProof)>,
    /// The retries whose outcome is not known yet.
    retried: Vec<EntryKey>,
    /// The waiting submissions that a later one has corrected or withdrawn.
    corrected: Vec<EntryKey>,
    /// The height of the first refusal since `waiting` and `retried` were last empty.
    first_refusal_height: Option<Height>,
    time_without_progress: Duration,
    /// The `time_without_progress` at the start of the latest read of the open items.
    checked_at: Duration,
    is_checking: bool,
    /// The `time_without_progress` at the latest probe.
    probed_at: Duration,
    /// The size of the probe that is on its way, or 0 after a refusal.
    probe_size: usize,
    /// No waiting submission has an earlier delivery.
    first_delivery: QuarterHour,
    next_gate_probe: Slot,
}

impl QuotaRetries {
    pub fn new(timeout: Duration, block_interval: Duration) -> Self {
        Self {
            timeout,
            block_interval,
            waiting: BTreeMap::new(),
            retried: Vec::new(),
            corrected: Vec::new(),
            first_refusal_height: None,
            time_without_progress: Duration::ZERO,
            checked_at: Duration::ZERO,
            is_checking: false,
            probed_at: Duration::ZERO,
            probe_size: 0,
            first_delivery: QuarterHour(u32::MAX),
            next_gate_probe: Slot(0),
        }
    }

    pub fn remove_waiting(&mut self, sequence: u64) {
        self.waiting.remove(&sequence);
    }

    fn record_progress(&mut self) {
        (self.time_without_progress, self.checked_at) = (Duration::ZERO, Duration::ZERO);
        self.probed_at = Duration::ZERO;
    }

    /// Returns the number of submissions to retry now although no quota is known to be free.
    fn start_probe(&mut self) -> usize {
        if !self.retried.is_empty() {
            return 0;
        }
        let is_due = self.time_without_progress >= self.probed_at + PROBE_INTERVAL;
        if is_due {
            self.probed_at = self.time_without_progress;
        }
        let size = (PROBE_GROWTH_FACTOR * self.probe_size).max(is_due.into());
        self.probe_size = size.min(self.waiting.len());
        self.probe_size
    }
}

impl<R> Tracker<R> {
    /// Returns the height from which the driver is to pass the feed's `awaiting` to
    /// [`Self::apply_awaiting`], if a submission waits for quota.
    pub fn find_awaiting_height(&self) -> Option<Height> {
        self.quota.first_refusal_height
    }

    /// Retries the submissions with the terms of `trades`, which the other parties have confirmed
    /// according to one node. A node can invent them, so this retries each submission only once.
    pub fn apply_awaiting(&mut self, trades: &[Trade]) {
        for key in self.list_keys_with_terms(trades) {
            let entry = &mut self.entries[key];
            if !std::mem::replace(&mut entry.has_reported_match, true) {
                self.retry_match(key);
            }
        }
    }

    /// Answers `RequiredReads::needs_open_items` with the terms of the signer's open items, or with
    /// none if the read has failed. They show the matches that one node hides from its feed.
    pub fn apply_open_items(&mut self, trades: &[Trade], updates: &mut impl UpdateSink<R>) {
        self.quota.is_checking = false;
        for key in self.list_keys_with_terms(trades) {
            self.retry_match(key);
        }
        if self.quota.checked_at >= self.quota.timeout {
            self.refuse_waiting(updates);
        }
    }

    /// Reports the refusals that wait for quota, and every later one at once.
    pub fn stop_quota_retries(&mut self, updates: &mut impl UpdateSink<R>) {
        self.quota.timeout = Duration::ZERO;
        self.refuse_waiting(updates);
    }

    /// Handles the `quota_exceeded` of a submission.
    pub(super) fn wait_for_quota(
        &mut self,
        key: EntryKey,
        result: ResultHandle,
        updates: &mut impl UpdateSink<R>,
    ) {
        let entry = &mut self.entries[key];
        if self.quota.timeout.is_zero() || entry.is_corrected {
            return updates.add_resolution(self.remove_entry(key), Resolution::Refused(result));
        }
        entry.state = State::OverQuota;
        self.quota.first_delivery =
            self.quota.first_delivery.min(entry.queued.trade.delivery_start);
        updates.add_over_quota(&entry.queued.recipient);
        self.quota.first_refusal_height.get_or_insert(result.height());
        let (block, index) = result.get_source();
        self.quota.waiting.insert(entry.sequence, (key, block.detach_proof(index)));
        if std::mem::take(&mut entry.has_unused_match) {
            self.retry_entry(key);
        }
    }

    /// Ends the retries of a submission, because they could reverse a later correction or withdrawal.
    pub(super) fn mark_corrected(&mut self, key: EntryKey) {
        let entry = &mut self.entries[key];
        entry.is_corrected = true;
        self.quota.corrected.extend((entry.state == State::OverQuota).then_some(key));
    }

    /// Runs after each block, which gave `final_count` submissions their final result.
    pub(super) fn poll_quota_retries(
        &mut self,
        slot: Slot,
        final_count: usize,
        updates: &mut impl UpdateSink<R>,
    ) {
        for key in std::mem::take(&mut self.quota.corrected) {
            self.refuse_if_waiting(key, updates);
        }
        self.measure_progress();
        let is_overdue = self.quota.time_without_progress >= self.quota.timeout;
        // The last read of the open items decides about all waiting submissions.
        let retry_count = if is_overdue {
            0
        } else {
            self.quota.start_probe().max(RETRIES_PER_RELEASE * final_count)
        };
        let oldest = Vec::from_iter(self.quota.waiting.values().take(retry_count).map(|w| w.0));
        oldest.into_iter().for_each(|key| self.retry_entry(key));
        self.probe_gates(slot);
        if self.quota.waiting.len() == self.entries.len() {
            self.refuse_waiting(updates);
        }
        self.request_open_items(is_overdue);
        if self.quota.waiting.is_empty() && self.quota.retried.is_empty() {
            self.quota.first_refusal_height = None;
            self.quota.record_progress();
        }
    }

    /// Retries one submission of each delivery whose regular gate has closed at `slot`.
    fn probe_gates(&mut self, slot: Slot) {
        let last_closed = self.get_last_closed_delivery(slot);
        if last_closed < self.quota.first_delivery || slot < self.quota.next_gate_probe {
            return;
        }
        let next_probe_time = self.chain.get_slot_start(slot) + GATE_PROBE_INTERVAL;
        self.quota.next_gate_probe = self.chain.get_slot_at(next_probe_time);
        let mut deliveries = BTreeSet::new();
        self.retry_deliveries(|delivery| delivery <= last_closed && deliveries.insert(delivery));
    }

    /// Handles the `outside_window` that the block of `slot` gave to `refused_delivery`.
    pub(super) fn retry_closed_gates(&mut self, slot: Slot, refused_delivery: QuarterHour) {
        let deliveries = self.quota.first_delivery..=self.get_last_closed_delivery(slot);
        if deliveries.contains(&refused_delivery) {
            self.retry_deliveries(|delivery| delivery <= refused_delivery);
        }
    }

    fn retry_deliveries(&mut self, mut is_selected: impl FnMut(QuarterHour) -> bool) {
        self.quota.first_delivery = QuarterHour(u32::MAX);
        for key in Vec::from_iter(self.quota.waiting.values().map(|waiting| waiting.0)) {
            match self.entries[key].queued.trade.delivery_start {
                delivery if is_selected(delivery) => self.retry_entry(key),
                delivery => self.quota.first_delivery = self.quota.first_delivery.min(delivery),
            }
        }
    }

    fn get_last_closed_delivery(&self, slot: Slot) -> QuarterHour {
        let gate_closure = Duration::from_mins(self.chain.parameters().gate_closure_min.into());
        QuarterHour::containing(self.chain.get_slot_start(slot) + gate_closure)
    }

    /// The time stands still while retries are on their way, as on a slow link.
    fn measure_progress(&mut self) {
        let (mut has_success, mut has_refusal) = (false, false);
        self.quota.retried.retain(|&key| {
            match self.entries.get(key).map(|entry| entry.state) {
                Some(State::Unexecuted) => return true,
                Some(State::OverQuota) => has_refusal = true,
                _ => has_success = true,
            }
            false
        });
        if has_refusal {
            self.quota.probe_size = 0;
        }
        if has_success {
            self.quota.record_progress();
        } else if has_refusal || self.quota.retried.is_empty() {
            self.quota.time_without_progress += self.quota.block_interval;
        }
    }

    /// Before the timeout, the lists must not compete for the link with a backlog of batches.
    fn request_open_items(&mut self, is_overdue: bool) {
        let quota = &mut self.quota;
        let is_due = self.unsigned.is_empty()
            && self.repetitions.is_empty()
            && quota.time_without_progress >= FIRST_CHECK_DELAY.max(2 * quota.checked_at);
        if (is_due || is_overdue) && !quota.is_checking && quota.first_refusal_height.is_some() {
            (quota.is_checking, quota.checked_at) = (true, quota.time_without_progress);
            self.required_reads.needs_open_items = true;
        }
    }

    fn list_keys_with_terms(&self, trades: &[Trade]) -> Vec<EntryKey> {
        let list_keys =
            |trade| self.iter_entries(trade).filter(move |(_, entry)| entry.queued.trade == *trade);
        trades.iter().flat_map(list_keys).map(|(key, _)| key).collect()
    }

    /// The match can be read before the block that refuses the submission.
    fn retry_match(&mut self, key: EntryKey) {
        match self.entries[key].state {
            State::OverQuota => self.retry_entry(key),
            _ => self.entries[key].has_unused_match = true,
        }
    }

    fn retry_entry(&mut self, key: EntryKey) {
        let entry = &mut self.entries[key];
        if !entry.is_corrected {
            entry.state = State::Unexecuted;
            self.quota.waiting.remove(&entry.sequence);
            self.quota.retried.push(key);
            self.enqueue_repetition(key);
        }
    }

    fn refuse_if_waiting(&mut self, key: EntryKey, updates: &mut impl UpdateSink<R>) {
        let waiting = self.entries.get(key).and_then(|e| self.quota.waiting.remove(&e.sequence));
        if let Some((key, proof)) = waiting {
            self.report_refusal(key, proof, updates);
        }
    }

    fn refuse_waiting(&mut self, updates: &mut impl UpdateSink<R>) {
        for (key, proof) in std::mem::take(&mut self.quota.waiting).into_values() {
            self.report_refusal(key, proof, updates);
        }
    }

    fn report_refusal(
        &mut self,
        key: EntryKey,
        proof: DetachedProof,
        updates: &mut impl UpdateSink<R>,
    ) {
        let queued = self.remove_entry(key);
        let results = proof
            .attach_result(self.signer, Outcome::QuotaExceeded, queued.trade.clone())
            .expect("the refusal has the signer and the terms of its submission");
        let result = ResultHandle::new(Arc::new(results), 0);
        updates.add_resolution(queued, Resolution::Refused(result));
    }
}
