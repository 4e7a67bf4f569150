//! When a batch goes to a further producer: after a timeout, an overdue block or an omission.

use std::time::{Duration, Instant};

use hinterland_types::{BlockHeader, MAX_BATCH_CONFIRMATIONS, Slot};

use super::{Dispatcher, Request};
use crate::clock::{Now, get_slot_time};

/// A batch that waits for space in a block is sent once more at this interval, in case its
/// producers lost it or the congestion is feigned.
const CONGESTED_RESEND_INTERVAL: Duration = Duration::from_secs(2);

/// How long before the leader asks the backups a batch must leave to be in their blocks.
const BACKUP_MARGIN: Duration = Duration::from_millis(100);

impl Dispatcher {
    /// Queues the batches that were acknowledged before the block was sealed and are not in it:
    /// for one more producer the first time, and for all the others the second time.
    pub(super) fn queue_omitted_batches(
        &mut self,
        now: Now,
        header: &BlockHeader,
        last_executed: Option<u64>,
    ) {
        let sealed_at = get_slot_time(&self.chain, header.slot);
        let producers = self.router.list_producers();
        let producer_count = producers.len();
        // The leader's size limit is not in the header, so a full block can only be inferred.
        let may_be_full = last_executed.is_some()
            || header.confirmation_count as usize + MAX_BATCH_CONFIRMATIONS
                > self.chain.parameters().base_block_size as usize
            || self.overloaded_until.is_some_and(|at| now.instant < at + CONGESTED_RESEND_INTERVAL);
        let primary = self.router.get_primary(header.slot);
        let mut faulty_producer = None;
        for (&sequence, batch) in &mut self.batches {
            // Producers execute a signer's batches in order, so a full block omits only the latest.
            // A primary that has lost its slot may not have passed its batches on either.
            let has_only_failed_primary =
                header.producer != primary && batch.recipients == [primary];
            let is_congested =
                may_be_full && last_executed < Some(sequence) && !has_only_failed_primary;
            batch.recipients.retain(|producer| producers.contains(producer));
            let has_every_producer = batch.recipients.len() == producer_count;
            let must_wait = is_congested || has_every_producer;
            let delay = if must_wait { CONGESTED_RESEND_INTERVAL } else { Duration::ZERO };
            if batch.acknowledged_at.take_if(|at| *at + delay < sealed_at).is_none() {
                continue;
            }
            if !is_congested {
                let suspect = if has_only_failed_primary { primary } else { header.producer };
                faulty_producer =
                    faulty_producer.or(batch.recipients.contains(&suspect).then_some(suspect));
                batch.omission_count += 1;
            }
            if has_every_producer {
                batch.recipients.clear();
            }
            let remaining_count = producer_count - batch.recipients.len();
            let needs_all = batch.omission_count > 1 && !is_congested;
            self.send_queue.insert(sequence, if needs_all { remaining_count } else { 1 });
        }
        if let Some(producer) = faulty_producer {
            self.router.record_omission(producer, now.instant);
        }
    }

    /// Returns the time until the awaited block is overdue, if a batch awaits a block.
    pub(super) fn get_overdue_delay(&self, now: Now) -> Option<Duration> {
        let slot = self.awaited_slot.filter(|_| !self.batches.is_empty())?;
        let timeout = self.chain.parameters().get_producer_timeout() - BACKUP_MARGIN;
        Some((get_slot_time(&self.chain, slot) + timeout).saturating_sub(now.estimate))
    }

    /// Queues the batches that only the primary of an overdue block has acknowledged. If it is
    /// merely slow, it has passed them on, and the second recipient drops them as known.
    pub(super) fn queue_overdue_batches(&mut self, now: Now) {
        let is_overdue = self.get_overdue_delay(now) == Some(Duration::ZERO);
        let Some(slot) = self.awaited_slot.take_if(|_| is_overdue) else { return };
        let primary = self.router.get_primary(slot);
        for (&sequence, batch) in &mut self.batches {
            if batch.recipients == [primary] && batch.acknowledged_at.is_some() {
                batch.was_overdue = true;
                self.send_queue.entry(sequence).or_insert(1);
            }
        }
    }

    pub(super) fn apply_timeouts(&mut self, now: Instant) {
        for request in self.requests.values_mut() {
            if request.deadline.take_if(|deadline| *deadline <= now).is_none() {
                continue;
            }
            self.router.record_timeout(request.producer, now);
            let sequence = request.batch_sequence;
            if self.batches.get(&sequence).is_some_and(|batch| batch.acknowledged_at.is_none()) {
                self.send_queue.entry(sequence).or_insert(1);
            }
        }
    }

    pub(super) fn resend_batches(&mut self, now: Now, slot: Slot, send: &mut impl FnMut(Request)) {
        while let Some(mut entry) = self.send_queue.first_entry() {
            let sequence = *entry.key();
            let batch = self.batches.get_mut(&sequence).expect("a queued batch exists");
            let is_recipient = |producer| batch.recipients.contains(&producer);
            let Some(producer) = self.router.select_producer(now.instant, slot, is_recipient)
            else {
                if self.router.select_producer(now.instant, slot, |_| false).is_none() {
                    return;
                }
                // Every available producer has the batch. A later omission queues it again.
                batch.acknowledged_at.get_or_insert(now.estimate);
                batch.recipients = self.router.list_producers();
                entry.remove();
                continue;
            };
            if !self.router.has_capacity(producer) {
                return;
            }
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
            send(self.open_request(now.instant, producer, sequence));
        }
    }
}
