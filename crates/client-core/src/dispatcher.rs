//! Signs batches and sends each until a final block executes it or passes its expiry slot.
//!
//! A batch executes at most once, so it is resent unchanged. Its trades are signed again only when
//! the feed has proven that it never executes. No reply from a producer ends a batch.

mod batch_size;
mod resends;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashSet;
use hinterland_types::{
    Batch, BatchContent, BatchId, Chain, EpochRegistry, MAX_BATCH_CONFIRMATIONS, Name,
    ProducerIndex, Settings, SigningKey, Slot, VerifiedResults, encode,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::batch_size::BatchSize;
use self::resends::{INITIAL_RESEND_DELAY, LastExecuted};
use crate::clock::Now;
use crate::resolution::BatchTiming;
use crate::router::{OpenRequest, Reply, Router, SMALL_BATCH_CONFIRMATIONS, Target};
use crate::schedule::Schedule;
use crate::session::Session;
use crate::submission::{EntryKey, QueuedTrade, UpdateSink};
use crate::tracker::Tracker;

pub type RequestId = u64;

#[derive(Debug, Clone, Copy)]
pub struct DispatcherOptions {
    pub max_batch_size: usize,
    /// How long a submission waits for quota while no retry succeeds. Zero disables the retries.
    pub quota_timeout: Duration,
}

impl Default for DispatcherOptions {
    fn default() -> Self {
        Self { max_batch_size: MAX_BATCH_CONFIRMATIONS, quota_timeout: Duration::from_secs(10) }
    }
}

#[derive(Debug)]
pub struct Request {
    pub id: RequestId,
    pub producer: ProducerIndex,
    /// The encoded batch.
    pub body: Bytes,
    pub max_duration: Duration,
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
    resend_delay: Duration,
    /// The slot that its first request should reach.
    target_slot: Slot,
    request_count: u32,
    /// The blocks whose omission has caused a resend.
    omission_count: u32,
    /// The earliest time of its next request.
    sendable_at: Instant,
}

pub struct Dispatcher<R> {
    chain: Arc<Chain>,
    signer: Name,
    key: SigningKey,
    pub session: Arc<Session>,
    max_batch_size: usize,
    batch_size: BatchSize,
    pub tracker: Tracker<R>,
    pub router: Router,
    schedule: Schedule,
    /// Nothing is signed before the first block of the feed. That block was final before any batch
    /// existed, so the feed misses no block that executes one.
    has_feed: bool,
    /// The expiry orders a batch among those of other processes, so nothing is signed on the basis
    /// of a first block that may precede a stall.
    has_chain_time: bool,
    /// The slot after that of the latest block, until its block is overdue.
    awaited_slot: Option<Slot>,
    /// Whether the unsigned submissions are due although they do not fill a batch.
    is_flushing: bool,
    batches: BTreeMap<u64, SignedBatch>,
    /// The batches that must be sent to one more producer.
    send_queue: BTreeSet<u64>,
    /// Each request with the sequence number of its batch.
    requests: BTreeMap<RequestId, (u64, OpenRequest)>,
    next_sequence: u64,
    random: StdRng,
}

impl<R> Dispatcher<R> {
    /// `random` seeds every random decision, and the session id and nonces, which must not repeat.
    pub fn new(
        epochs: EpochRegistry,
        signer: Name,
        key: SigningKey,
        DispatcherOptions { max_batch_size, quota_timeout }: DispatcherOptions,
        random: &mut impl Rng,
    ) -> Self {
        assert!((1..=MAX_BATCH_CONFIRMATIONS).contains(&max_batch_size));
        Self {
            signer,
            key,
            session: Session::new(random),
            max_batch_size,
            batch_size: BatchSize::default(),
            tracker: Tracker::new(epochs.get_chain(), signer, quota_timeout),
            router: Router::new(epochs.clone(), random),
            schedule: Schedule::new(epochs.get_chain(), random),
            has_feed: false,
            has_chain_time: false,
            awaited_slot: None,
            is_flushing: false,
            batches: BTreeMap::new(),
            send_queue: BTreeSet::new(),
            requests: BTreeMap::new(),
            next_sequence: 0,
            random: StdRng::from_rng(random),
            chain: epochs.get_chain(),
        }
    }

    /// Makes the delays of resends follow the `network_delay_ms` of `settings`.
    pub fn adopt_network_delay(&mut self, settings: &Settings) {
        if let Some(chain) = self.chain.adopt_network_delay(settings) {
            self.chain = chain.into();
        }
    }

    pub fn insert_trade(&mut self, queued: QueuedTrade<R>) {
        self.tracker.insert_trade(queued);
    }

    /// Returns the number of further trades after which [`Self::poll_requests`] must be called
    /// even before the deadline.
    pub fn get_wake_threshold(&self) -> usize {
        let flush_size = self.schedule.get_flush_size(&self.router).min(self.max_batch_size);
        match self.tracker.count_unsigned() {
            0 => 1,
            count if count < flush_size => flush_size - count,
            count => self.max_batch_size - count % self.max_batch_size,
        }
    }

    /// Returns when [`Self::poll_requests`] must next be called.
    pub fn get_deadline(&self, now: Now) -> Option<Instant> {
        let timeouts = self.requests.values().map(|(_, request)| request.deadline);
        let flush_delay = self.schedule.get_delay(now, &self.router, self.tracker.count_unsigned());
        let others = [
            flush_delay.map(|delay| now.instant + delay),
            self.router.get_next_retry(now.instant),
            self.find_next_resend(now.instant),
            self.get_overdue_delay(now).map(|delay| now.instant + delay),
        ];
        timeouts.chain(others).flatten().min()
    }

    /// Applies the timers and passes each request that is due to `send`.
    pub fn poll_requests(&mut self, now: Now, mut send: impl FnMut(Request)) {
        self.router.follow_epoch();
        if !self.has_chain_time {
            return;
        }
        self.apply_timeouts(now.instant);
        let oldest = self.batches.first_key_value().map(|(_, batch)| batch.target_slot);
        self.schedule.set_awaited_slot(now, oldest);
        self.queue_overdue_batches(now);
        let queued_count = self.tracker.count_unsigned();
        if queued_count > 0 && !self.is_flushing {
            self.is_flushing = self.schedule.take_due_flush(now, &self.router, queued_count);
        }
        let target = self.schedule.get_target(now, &self.router);
        if self.resend_batches(now, target, &mut send) {
            self.send_new_batches(now, target, &mut send);
        }
        self.is_flushing &= self.tracker.count_unsigned() > 0;
        if self.is_flushing || self.tracker.count_unsigned() == 0 {
            self.schedule.cancel_flush();
        }
    }

    pub fn handle_reply(&mut self, now: Now, id: RequestId, reply: Reply, received_at: Instant) {
        let (sequence, request) = self.requests.remove(&id).expect("each request has one reply");
        let producer = request.producer;
        self.router.record_reply(&request, reply, received_at);
        match reply {
            Reply::Failed => self.queue_sole_copies(producer),
            Reply::Overloaded => self.batch_size.record_refusal(received_at),
            Reply::Accepted => {}
        }
        let Some(batch) = self.batches.get_mut(&sequence) else { return };
        if reply == Reply::Accepted {
            let has_later_request = batch.recipients.last() != Some(&producer);
            if request.deadline.is_none() && has_later_request && batch.acknowledged_at.is_none() {
                self.router.record_futile_resend(&request, received_at);
            }
            let age = now.instant.saturating_duration_since(received_at);
            batch.accepted_at.get_or_insert(received_at - self.router.get_one_way_delay(producer));
            let producer_time = now.estimate + self.router.get_clock_offset(producer);
            batch.acknowledged_at.get_or_insert(producer_time.saturating_sub(age));
            if request.deadline.is_none() {
                self.send_queue.remove(&sequence);
            }
            return;
        }
        batch.recipients.retain(|&recipient| recipient != producer);
        if batch.acknowledged_at.is_none() || batch.recipients.is_empty() {
            batch.acknowledged_at = None;
            self.send_queue.insert(sequence);
        }
    }

    /// Processes the next block of the feed.
    pub fn handle_block(
        &mut self,
        now: Now,
        block: &Arc<VerifiedResults>,
        updates: &mut impl UpdateSink<R>,
    ) {
        self.has_chain_time = self.has_feed || !now.is_system_time_ahead;
        self.has_feed = true;
        let header = block.header();
        self.awaited_slot = Some(header.slot.next());
        self.schedule.record_block_size(header.confirmation_count);
        self.schedule.crowd.record_members(header);
        self.router.record_block();
        let primary = self.router.get_primary(header.slot);
        let summary = block.summary().expect("the feed checks the summary");
        let batch_ids: HashSet<&BatchId> = summary.batch_ids.iter().collect();
        let is_foreign = |id| self.session.find_batch(id).is_none();
        let follows_foreign_batch = !summary.batch_ids.iter().map(is_foreign).is_sorted();
        let has_foreign_batch = self.session.has_foreign_batch(block);
        let mut executed = Vec::new();
        let mut expired = Vec::new();
        let mut last_executed = LastExecuted::default();
        let mut suspects = Vec::new();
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
            updates.add_batch(BatchTiming {
                height: header.height,
                confirmation_count: batch.keys.len() as u32,
                sent_at: batch.signed_at,
                accepted_at: batch.accepted_at.unwrap_or(batch.signed_at),
            });
            executed.extend(batch.keys);
            match batch.recipients[..] {
                // Only a batch that was not resent shows how far the block got in the queues.
                [recipient] => {
                    last_executed.any = Some(sequence);
                    if header.slot <= batch.target_slot {
                        last_executed.timely = Some(sequence);
                    }
                    self.router.record_inclusion(recipient);
                }
                // The primary's block was overdue, and a backup has built it.
                [first, ..] if first == primary && header.producer != primary => {
                    suspects.push(first)
                }
                _ => {}
            }
        }
        expired.iter().for_each(|&key| self.tracker.enqueue_repetition(key));
        let executed_count = executed.len();
        self.tracker.repeat_underranked_entries(now, block.results(), &mut executed);
        self.is_flushing |= !expired.is_empty() || executed.len() < executed_count;
        self.batch_size.record_block(executed_count);
        self.queue_omitted_batches(now, header, last_executed, suspects);
        self.tracker.remove_abandoned(header.slot, |id| batch_ids.contains(id));
        self.tracker.apply_block(
            block,
            &executed,
            follows_foreign_batch,
            has_foreign_batch,
            updates,
        );
    }

    /// Signs a batch only when it can leave, so that a backlog neither expires nor fragments.
    fn send_new_batches(&mut self, now: Now, target: Target, send: &mut impl FnMut(Request)) {
        let min_count = if self.is_flushing { 1 } else { self.max_batch_size };
        let limit = self.batch_size.get_limit(now.instant, self.schedule.crowd.count_members());
        while self.tracker.count_unsigned() >= min_count {
            let size = self.tracker.count_unsigned().min(self.max_batch_size).min(limit);
            let candidates = self.router.list_candidates(now.instant, target.slot, &[]);
            let Some(producer) = self.router.select_producer(candidates, target, size) else {
                return;
            };
            let Some(sequence) = self.sign_batch(now, target.slot, size) else { return };
            send(self.open_request(now.instant, target, producer, sequence));
        }
    }

    fn sign_batch(&mut self, now: Now, target_slot: Slot, max_size: usize) -> Option<u64> {
        let expiry_slot = self.tracker.compute_expiry_slot(now, Duration::ZERO);
        let (keys, trades, intent) = self.tracker.take_unsigned(max_size, now);
        if keys.is_empty() {
            return None;
        }
        let nonce = self.session.create_nonce(&mut self.random);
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
            resend_delay: INITIAL_RESEND_DELAY,
            target_slot,
            request_count: 0,
            omission_count: 0,
            sendable_at: now.instant,
        };
        self.session.insert_batch(batch);
        let sequence = self.allocate_sequence();
        self.batches.insert(sequence, signed);
        Some(sequence)
    }

    fn open_request(
        &mut self,
        now: Instant,
        target: Target,
        producer: ProducerIndex,
        batch_sequence: u64,
    ) -> Request {
        let id = self.allocate_sequence();
        let batch = self.batches.get_mut(&batch_sequence).expect("the batch exists");
        batch.recipients.push(producer);
        batch.request_count += 1;
        if batch.keys.len() < SMALL_BATCH_CONFIRMATIONS {
            let pause =
                self.schedule.crowd.draw_resend_pause(batch.request_count, &mut self.random);
            batch.sendable_at = now + pause;
        }
        let request = self.router.open_request(now, producer, batch.keys.len(), target.is_busy);
        let max_duration = request.max_duration;
        self.requests.insert(id, (batch_sequence, request));
        Request { id, producer, body: batch.body.clone(), max_duration }
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence
    }
}
