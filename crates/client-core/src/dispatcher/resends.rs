//! When a batch goes to one more producer: after a failure, a timeout, an overdue block or an omission.

use std::time::{Duration, Instant};

use hinterland_types::{BlockHeader, MAX_BATCH_CONFIRMATIONS, ProducerIndex};

use super::{Dispatcher, Request};
use crate::clock::{Now, get_slot_time};
use crate::router::Target;

/// A batch that may be waiting for space in a block is resent after this time, in case its producer
/// lost it or the congestion is feigned. The time doubles with each such resend.
pub(super) const INITIAL_RESEND_DELAY: Duration = Duration::from_secs(2);
/// How long before the leader asks the backups a batch must leave to be in their blocks.
const BACKUP_MARGIN: Duration = Duration::from_millis(100);
/// The network delays within which a stream delivers a batch to every producer.
const DELIVERY_DELAY_COUNT: u32 = 4;
/// The same for a stream with a full window, whose connections are too slow for it.
const BUSY_DELIVERY_DELAY_COUNT: u32 = 14;
/// A batch that is overtaken after this many omissions is more likely in a full block's backlog than lost.
const MAX_OVERTAKEN_OMISSION_COUNT: u32 = 2;

/// The sequence numbers of the last batches that a block has executed after one request.
#[derive(Default)]
pub(super) struct LastExecuted {
    pub any: Option<u64>,
    /// Of those in their target slot. The block then had no backlog of this client.
    pub timely: Option<u64>,
}

impl<R> Dispatcher<R> {
    /// Queues the batches that a block with free space should have included, and those that have
    /// waited for their `resend_delay`. Without blocks nothing is resent, so a stall adds no traffic.
    /// The block counts as one omission for each of `suspects` and of the batches' latest recipients.
    pub(super) fn queue_omitted_batches(
        &mut self,
        now: Now,
        header: &BlockHeader,
        last_executed: LastExecuted,
        mut suspects: Vec<ProducerIndex>,
    ) {
        let sealed_at = get_slot_time(&self.chain, header.slot);
        let parameters = self.chain.parameters();
        let producers = self.router.list_producers();
        let primary = self.router.get_primary(header.slot);
        // The producer's size limit is not in the header, so a full block can only be inferred.
        let is_large = header.confirmation_count as usize + MAX_BATCH_CONFIRMATIONS
            > parameters.base_block_size as usize;
        // A fallback block is empty, whatever waits.
        let is_fallback = header.is_fallback();
        let is_overloaded = self.router.is_overloaded(now.instant);
        let is_late = self.schedule.crowd.is_late(&self.chain, now, header.slot);
        for (&sequence, batch) in &mut self.batches {
            let Some(acknowledged_at) = batch.acknowledged_at else { continue };
            batch.recipients.retain(|producer| producers.contains(producer));
            let has_every_producer = batch.recipients.len() == producers.len();
            let is_overtaken = last_executed.timely > Some(sequence)
                && batch.omission_count < MAX_OVERTAKEN_OMISSION_COUNT;
            let may_be_full = ((is_large || has_every_producer) && !is_overtaken)
                || last_executed.any.is_some_and(|last| last < sequence);
            let is_congested = may_be_full || is_fallback || is_overloaded;
            // A primary that has lost its slot may not have passed its batches on either.
            let needs_no_stream =
                batch.recipients.contains(&header.producer) || batch.recipients == [primary];
            let delay = match (is_congested, needs_no_stream) {
                (true, _) => batch.resend_delay * (1 + u32::from(is_overloaded || is_late)),
                (false, _) if is_large => parameters.network_delay() * BUSY_DELIVERY_DELAY_COUNT,
                (false, true) => Duration::ZERO,
                (false, false) => parameters.network_delay() * DELIVERY_DELAY_COUNT,
            };
            if acknowledged_at + delay >= sealed_at {
                continue;
            }
            if !is_overloaded && !is_fallback && !has_every_producer {
                suspects.extend(batch.recipients.last());
            }
            if is_congested {
                batch.resend_delay *= 2;
            }
            if has_every_producer {
                batch.recipients.clear();
            }
            batch.omission_count += 1;
            batch.acknowledged_at = None;
            self.send_queue.insert(sequence);
        }
        suspects.sort();
        suspects.dedup();
        suspects
            .into_iter()
            .for_each(|producer| self.router.record_omission(producer, now.instant, is_large));
    }

    /// Returns the time until the awaited block is overdue, if a batch awaits a block.
    pub(super) fn get_overdue_delay(&self, now: Now) -> Option<Duration> {
        let slot = self.awaited_slot.filter(|_| !self.batches.is_empty())?;
        let timeout = self.chain.parameters().get_producer_timeout() - BACKUP_MARGIN;
        Some((get_slot_time(&self.chain, slot) + timeout).saturating_sub(now.estimate))
    }

    /// Queues the batches that only the primary of an overdue block has acknowledged. If it is
    /// merely slow, it has passed them on, and the second recipient does not stream them again. After an
    /// earlier late block, the primary is not the likely cause.
    pub(super) fn queue_overdue_batches(&mut self, now: Now) {
        let is_overdue = self.get_overdue_delay(now) == Some(Duration::ZERO);
        if let Some(slot) = self.awaited_slot.take_if(|_| is_overdue)
            && !self.schedule.is_late()
        {
            self.queue_sole_copies(self.router.get_primary(slot));
        }
    }

    /// Queues the batches that only `producer` has acknowledged.
    pub(super) fn queue_sole_copies(&mut self, producer: ProducerIndex) {
        for (&sequence, batch) in &self.batches {
            if batch.recipients == [producer] && batch.acknowledged_at.is_some() {
                self.send_queue.insert(sequence);
            }
        }
    }

    pub(super) fn apply_timeouts(&mut self, now: Instant) {
        for (sequence, request) in self.requests.values_mut() {
            if request.deadline.take_if(|deadline| *deadline <= now).is_none() {
                continue;
            }
            self.router.record_timeout(request.producer, now);
            if self.batches.get(sequence).is_some_and(|batch| batch.acknowledged_at.is_none()) {
                self.send_queue.insert(*sequence);
            }
        }
    }

    /// Returns the next time after `now` at which the pause of a queued batch ends.
    pub(super) fn find_next_resend(&self, now: Instant) -> Option<Instant> {
        let times = self.send_queue.iter().map(|sequence| self.batches[sequence].sendable_at);
        times.filter(|&at| at > now).min()
    }

    /// Sends the queued batches, oldest first. Returns false if one has to wait for capacity, or for
    /// the pause after a refusal.
    pub(super) fn resend_batches(
        &mut self,
        now: Now,
        target: Target,
        send: &mut impl FnMut(Request),
    ) -> bool {
        let mut next_sequence = 0;
        while let Some(&sequence) = self.send_queue.range(next_sequence..).next() {
            next_sequence = sequence + 1;
            let batch = self.batches.get_mut(&sequence).expect("a queued batch exists");
            // Its other trades are signed again after its expiry, unless an earlier copy executes.
            if batch.keys.iter().any(|&key| self.tracker.is_superseded(key)) {
                self.send_queue.remove(&sequence);
                continue;
            }
            if batch.sendable_at > now.instant {
                match batch.recipients.is_empty() {
                    true => return false,
                    false => continue,
                }
            }
            let mut candidates =
                self.router.list_candidates(now.instant, target.slot, &batch.recipients);
            if batch.accepted_at.is_some() {
                self.router.retain_most_reliable(&mut candidates);
            }
            if candidates.is_empty() && !batch.recipients.is_empty() {
                if batch.accepted_at.is_none() {
                    continue;
                }
                // No other producer is available. A later omission queues the batch again.
                batch.acknowledged_at.get_or_insert(now.estimate);
                batch.recipients = self.router.list_producers();
            } else if let Some(producer) =
                self.router.select_producer(candidates, target, batch.keys.len())
            {
                send(self.open_request(now.instant, target, producer, sequence));
            } else {
                return false;
            }
            self.send_queue.remove(&sequence);
        }
        true
    }
}
