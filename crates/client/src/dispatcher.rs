//! Signs batches and sends each until a final block executes it or passes its expiry slot.
//!
//! A batch executes at most once, so it is resent unchanged. Its trades are signed again only when
//! the feed has proven that it never executes. No reply from a producer ends a batch.

mod resends;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashSet;
use hinterland_types::{
    Batch, BatchContent, BatchId, Chain, EpochRegistry, MAX_BATCH_CONFIRMATIONS,
    MAX_BATCH_LIFETIME, Name, ProducerIndex, SigningKey, Slot, Timestamp, VerifiedResults, encode,
};

use crate::BatchTiming;
use crate::clock::{Now, get_slot_time};
use crate::delivery::{Delivery, QueuedTrade};
use crate::router::{Reply, Router};
use crate::schedule::Schedule;
use crate::session::Session;
use crate::tracker::{Duplicate, EntryKey, Tracker};

/// The time for which nothing is sent after status 429.
const OVERLOAD_DELAY: Duration = Duration::from_millis(25);
pub(crate) type RequestId = u64;

#[derive(Debug)]
pub(crate) struct Request {
    pub id: RequestId,
    pub producer: ProducerIndex,
    /// The encoded batch.
    pub body: Bytes,
}

struct OpenRequest {
    producer: ProducerIndex,
    batch_sequence: u64,
    sent_at: Instant,
    /// `None` once the request has timed out. A late reply still counts.
    deadline: Option<Instant>,
}

struct SignedBatch {
    id: BatchId,
    body: Bytes,
    expiry_slot: Slot,
    keys: Vec<EntryKey>,
    signed_at: Instant,
    /// When the first acknowledgement left its producer.
    accepted_at: Option<Instant>,
    /// The producers that are being sent the batch or have acknowledged it.
    recipients: Vec<ProducerIndex>,
    /// The chain time of the first acknowledgement since the batch was last queued.
    acknowledged_at: Option<Duration>,
    omission_count: u32,
    /// Whether the batch was resent because only the primary of an overdue block had it.
    was_overdue: bool,
}

pub(crate) struct Dispatcher {
    chain: Arc<Chain>,
    signer: Name,
    key: SigningKey,
    pub session: Arc<Session>,
    max_batch_size: usize,
    tracker: Tracker,
    pub router: Router,
    schedule: Schedule,
    /// Nothing is signed before the first block of the feed. That block was final before any batch
    /// existed, so the feed misses no block that executes one.
    has_feed: bool,
    /// The slot after that of the latest block, until its block is overdue.
    awaited_slot: Option<Slot>,
    /// Whether the unsigned submissions are due although they do not fill a batch.
    is_flushing: bool,
    overloaded_until: Option<Instant>,
    batches: BTreeMap<u64, SignedBatch>,
    /// The number of further producers that each batch must be sent to, oldest batch first.
    send_queue: BTreeMap<u64, usize>,
    requests: BTreeMap<RequestId, OpenRequest>,
    next_sequence: u64,
    /// The number of batches of [`MAX_BATCH_CONFIRMATIONS`] that have been signed.
    full_batch_count: u64,
}

impl Dispatcher {
    pub fn new(
        epochs: EpochRegistry,
        signer: Name,
        key: SigningKey,
        max_batch_size: usize,
    ) -> Self {
        assert!((1..=MAX_BATCH_CONFIRMATIONS).contains(&max_batch_size));
        Self {
            signer,
            key,
            session: Session::new(),
            max_batch_size,
            tracker: Tracker::new(signer),
            router: Router::new(epochs.clone()),
            schedule: Schedule::new(epochs.clone()),
            has_feed: false,
            awaited_slot: None,
            is_flushing: false,
            overloaded_until: None,
            batches: BTreeMap::new(),
            send_queue: BTreeMap::new(),
            requests: BTreeMap::new(),
            next_sequence: 0,
            full_batch_count: 0,
            chain: epochs.get_chain(),
        }
    }

    pub fn insert_trade(&mut self, queued: QueuedTrade) {
        self.tracker.insert_trade(queued);
    }

    /// Returns the number of further trades after which [`Self::poll_requests`] must be called
    /// even before the deadline.
    pub fn get_wake_threshold(&self) -> usize {
        match self.tracker.count_unsigned() {
            0 => 1,
            count => self.max_batch_size - count % self.max_batch_size,
        }
    }

    /// Returns when [`Self::poll_requests`] must next be called.
    pub fn get_deadline(&self, now: Now) -> Option<Instant> {
        let timeouts = self.requests.values().map(|request| request.deadline);
        let others = [
            self.schedule.get_deadline(now, &self.router),
            self.router.get_next_retry(now.instant),
            self.get_overdue_delay(now).map(|delay| now.instant + delay),
            self.overloaded_until.filter(|&until| until > now.instant),
        ];
        timeouts.chain(others).flatten().min()
    }

    /// Applies the timers and passes each request that is due to `send`.
    pub fn poll_requests(&mut self, now: Now, mut send: impl FnMut(Request)) {
        self.router.follow_epoch();
        if !self.has_feed {
            return;
        }
        self.apply_timeouts(now.instant);
        self.queue_overdue_batches(now);
        self.is_flushing |= self.schedule.take_due_step(now, &self.router);
        let slot = self.schedule.get_target_slot(now);
        if self.overloaded_until <= Some(now.instant) {
            self.resend_batches(now, slot, &mut send);
            self.send_new_batches(now, slot, &mut send);
        }
        self.is_flushing &= self.tracker.count_unsigned() > 0;
        if self.tracker.count_unsigned() > 0 && !self.is_flushing {
            self.schedule.select_next_step(now, &self.router);
        }
    }

    pub fn handle_reply(&mut self, now: Now, id: RequestId, reply: Reply, received_at: Instant) {
        let request = self.requests.remove(&id).expect("each request has one reply");
        let (producer, was_overdue) = (request.producer, request.deadline.is_none());
        self.router.record_reply(producer, reply, request.sent_at, received_at, was_overdue);
        if reply == Reply::Overloaded {
            self.overloaded_until = Some(received_at + OVERLOAD_DELAY);
        }
        let sequence = request.batch_sequence;
        let Some(batch) = self.batches.get_mut(&sequence) else { return };
        if reply == Reply::Accepted {
            let age = now.instant.saturating_duration_since(received_at);
            batch.accepted_at.get_or_insert(received_at - self.router.get_one_way_delay(producer));
            let producer_time = now.estimate + self.router.get_clock_offset(producer);
            batch.acknowledged_at.get_or_insert(producer_time.saturating_sub(age));
            return;
        }
        batch.recipients.retain(|&recipient| recipient != producer);
        if batch.acknowledged_at.is_none() {
            self.send_queue.entry(sequence).or_insert(1);
        }
    }

    /// Processes the next block of the feed. Returns the duplicates, whose originals are needed.
    pub fn handle_block(
        &mut self,
        now: Now,
        block: &Arc<VerifiedResults>,
        delivery: &mut Delivery,
    ) -> Vec<Duplicate> {
        self.has_feed = true;
        let header = block.header();
        self.awaited_slot = Some(header.slot.next());
        self.schedule.record_block_size(header.confirmation_count);
        let primary = self.router.get_primary(header.slot);
        let summary = block.summary().expect("the feed checks the summary");
        let batch_ids: HashSet<&BatchId> = summary.batch_ids.iter().collect();
        let is_foreign = |id| self.session.find_batch(id).is_none();
        let follows_foreign_batch = !summary.batch_ids.iter().map(is_foreign).is_sorted();
        let (mut executed, mut expired) = (Vec::new(), Vec::new());
        let (mut last_executed, mut is_primary_mute) = (None, false);
        let has_ended = |_: &u64, batch: &mut SignedBatch| {
            batch_ids.contains(&batch.id) || batch.expiry_slot <= header.slot
        };
        for (sequence, batch) in self.batches.extract_if(.., has_ended) {
            self.send_queue.remove(&sequence);
            self.session.remove_batch(&batch.id);
            if !batch_ids.contains(&batch.id) {
                expired.extend(batch.keys);
                continue;
            }
            delivery.batches.push(BatchTiming {
                height: header.height,
                confirmation_count: batch.keys.len() as u32,
                sent_at: batch.signed_at,
                accepted_at: batch.accepted_at.unwrap_or(batch.signed_at),
            });
            executed.extend(batch.keys);
            last_executed = Some(sequence);
            is_primary_mute |= header.producer != primary
                && batch.was_overdue
                && batch.recipients.contains(&primary);
            if batch.recipients.contains(&header.producer) {
                self.router.record_inclusion(header.producer);
            }
        }
        if is_primary_mute {
            self.router.record_omission(primary, now.instant);
        }
        self.tracker.restore_unsigned(&expired);
        self.is_flushing |= !expired.is_empty();
        self.queue_omitted_batches(now, header, last_executed);
        self.tracker.apply_block(block, &executed, follows_foreign_batch, delivery)
    }

    /// Signs a batch only when it can leave, so that a backlog neither expires nor fragments.
    fn send_new_batches(&mut self, now: Now, slot: Slot, send: &mut impl FnMut(Request)) {
        let min_count = if self.is_flushing { 1 } else { self.max_batch_size };
        let time_left =
            get_slot_time(&self.chain, now.get_next_slot(&self.chain)).saturating_sub(now.estimate);
        while self.send_queue.is_empty() && self.tracker.count_unsigned() >= min_count {
            // A batch's first recipient sends it to every node. Full batches go to the producers in
            // turn, or else one primary's bandwidth would limit the throughput of the chain.
            let size = self.tracker.count_unsigned().min(self.max_batch_size);
            let is_full = size == MAX_BATCH_CONFIRMATIONS;
            let slot = match is_full {
                true => Slot(slot.0 + self.full_batch_count),
                false if self.schedule.is_sharing() => Slot(rand::random::<u32>().into()),
                false => slot,
            };
            let may_forward_late =
                |producer| is_full && self.router.may_forward_late(producer, time_left);
            let producer = self.router.select_producer(now.instant, slot, may_forward_late);
            let producer =
                producer.or_else(|| self.router.select_producer(now.instant, slot, |_| false));
            let Some(producer) = producer.filter(|&index| self.router.has_capacity(index)) else {
                return;
            };
            let Some(sequence) = self.sign_batch(now) else { return };
            self.full_batch_count += u64::from(is_full);
            send(self.open_request(now.instant, producer, sequence));
        }
    }

    fn sign_batch(&mut self, now: Now) -> Option<u64> {
        let (keys, trades, intent) = self.tracker.take_unsigned(self.max_batch_size);
        if keys.is_empty() {
            return None;
        }
        let get_slot_after = |delay| self.chain.get_slot_at(Timestamp(0) + now.lower_bound + delay);
        let expiry_slot =
            get_slot_after(MAX_BATCH_LIFETIME / 2).max(get_slot_after(Duration::ZERO).next());
        let nonce = self.session.create_nonce();
        let content = BatchContent { signer: self.signer, nonce, expiry_slot, trades };
        let batch = Batch::sign_with_intent(&self.chain, &self.key, content, intent);
        let signed = SignedBatch {
            id: batch.id(),
            body: encode(&batch).into(),
            expiry_slot,
            keys,
            signed_at: now.instant,
            accepted_at: None,
            recipients: Vec::new(),
            acknowledged_at: None,
            omission_count: 0,
            was_overdue: false,
        };
        self.session.insert_batch(batch);
        let sequence = self.allocate_sequence();
        self.batches.insert(sequence, signed);
        Some(sequence)
    }

    fn open_request(
        &mut self,
        now: Instant,
        producer: ProducerIndex,
        batch_sequence: u64,
    ) -> Request {
        let id = self.allocate_sequence();
        let deadline = Some(now + self.router.get_request_timeout(producer));
        self.router.record_request(producer);
        self.requests.insert(id, OpenRequest { producer, batch_sequence, sent_at: now, deadline });
        let batch = self.batches.get_mut(&batch_sequence).expect("the batch exists");
        batch.recipients.push(producer);
        Request { id, producer, body: batch.body.clone() }
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence
    }
}
