//! When a queued batch enters the stream.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Authority, Batch, Role};

use super::outcomes::InclusionLimit;
use super::pacing::Congestion;
use super::queued_batch::QueuedBatch;
use super::relays::Relays;
use super::{Producer, get_authority};
use crate::StreamId;
use crate::context::Context;
use crate::store::{ChunkStore, Stream};

/// A batch is not sent while another stream's unacknowledged copy is younger than this.
const COPY_TIMEOUT: Duration = Duration::from_millis(500);
/// With fewer unexecuted blocks in the streams, the next block may not be full.
const FULL_BACKLOG_BLOCK_COUNT: usize = 2;
/// A congestion lasts this long after its latest sign. Pacing itself shortens the backlog, and the end
/// of a congestion releases every batch that has waited long (`journal/data-path/long-overloads.md`).
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval at which paused signers and deferred batches get another turn.
const DEFERRAL_TIME: Duration = Duration::from_millis(50);
/// The other producers learn of a batch within about this many of those intervals.
const EXCESS_INTERVAL_COUNT: usize = 3;

impl Producer {
    /// Returns when to call `send_due_chunks`. A queue that is due waits for an acknowledgement or a block.
    pub fn get_deadline(&self, context: &Context) -> Instant {
        let now = context.now();
        let flush_at = Some(self.flush_at).filter(|&at| at > now && self.queue.ready_bytes() > 0);
        let resume_at = self.queue.has_waiting_batch().then_some(self.resume_at);
        let deadlines =
            [flush_at, resume_at, self.quorum.get_deadline(), self.overdue.get_deadline(context)];
        deadlines.into_iter().flatten().fold(self.stream.next_status_at, Instant::min)
    }

    pub fn send_due_chunks(&mut self, context: &mut Context, store: &mut ChunkStore) {
        self.stream.send_status_if_due(context, store, &self.quorum);
        self.quorum.update_if_due(context, store);
        self.stream.update_chunk_bytes(context, &self.quorum);
        self.overdue.request_if_due(context, store, &self.quorum);
        if context.now() >= self.resume_at {
            self.resume_at = context.now() + DEFERRAL_TIME;
            self.queue.resume_batches();
            self.recent_excess -= self.recent_excess.div_ceil(EXCESS_INTERVAL_COUNT);
            let size_limit = self.get_size_limit(context, &[]);
            if self.pool.size() > size_limit {
                self.backlogged_until = context.now() + CONGESTION_TIMEOUT;
            }
            if self.quorum.is_saturated(context) {
                self.saturated_until = context.now() + CONGESTION_TIMEOUT;
            }
        }
        let run_bytes = self.stream.estimate_run_bytes();
        let min_bytes = if context.now() >= self.flush_at { 1 } else { run_bytes };
        self.send_queued_batches(context, store, min_bytes);
    }

    /// Sends chunks while the window has room, and begins a new run if the queue holds `min_bytes`.
    pub(super) fn send_queued_batches(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        min_bytes: usize,
    ) {
        if self.queue.ready_bytes() < min_bytes && !self.stream.has_unsent_chunk() {
            return;
        }
        let id = self.stream.id;
        let (mut unacknowledged_bytes, window_bytes) =
            self.get_flow(context, id, &store.streams[&id]);
        let mut relays = None;
        while unacknowledged_bytes < window_bytes {
            if !self.stream.has_unsent_chunk() {
                if self.queue.ready_bytes() < min_bytes {
                    return;
                }
                let batches = self.take_run(context);
                if batches.is_empty() {
                    return;
                }
                let run = self.stream.write_run(context, store, batches);
                self.pool.insert_run(context.now(), &run, true);
                run.batches.iter().for_each(|batch| self.unmatched.record_batch(context, batch));
            }
            let relays = relays.get_or_insert_with(|| {
                Relays::select(context, &self.quorum, id, &store.streams[&id])
            });
            unacknowledged_bytes += self.stream.send_chunk(context, store, relays);
        }
    }

    /// Takes the next batches that fit into one chunk, or one larger batch.
    fn take_run(&mut self, context: &Context) -> Vec<Arc<Batch>> {
        let mut batches = Vec::<Arc<Batch>>::new();
        let mut byte_count = 0;
        let run_bytes = self.stream.estimate_run_bytes();
        let backlog = self.get_backlog_limits(context);
        let congestion = self.get_congestion(context);
        while self.queue.peek_batch().is_some() {
            // The other producers may have used as much of the space as this one.
            let excess = self.recent_excess * context.chain.count_nodes(Role::Producer);
            let has_spare_space = self.unmatched.has_spare_space(context, congestion, excess);
            let is_matched =
                |queued: &QueuedBatch| self.unmatched.is_mostly_matched(context, queued);
            let is_eligible = |queued: &QueuedBatch| {
                backlog.has_space(&self.pool, &queued.batch, || is_matched(queued))
                    && (has_spare_space || !self.unmatched.is_ahead(context, queued, congestion))
            };
            // Without sequence numbers, only its counterparts show which batch is the oldest.
            let is_awaited = |queued: &QueuedBatch| is_matched(queued) && is_eligible(queued);
            let has_awaited =
                congestion != Congestion::None && self.queue.promote_batch(is_awaited);
            if !has_awaited && !self.queue.promote_batch(is_eligible) {
                self.queue.pause_signer();
                continue;
            }
            let next = self.queue.peek_batch().expect("a batch is eligible");
            if !batches.is_empty() && byte_count + next.batch.encoded_length() > run_bytes {
                break;
            }
            let queued = self.queue.take_batch();
            if self.must_defer(context, &queued.batch, &batches) {
                self.queue.defer_batch(queued);
            } else {
                if has_spare_space && self.unmatched.is_ahead(context, &queued, congestion) {
                    self.recent_excess += queued.batch.trade_count();
                }
                self.queue.release_batch(&queued.batch);
                byte_count += queued.batch.encoded_length();
                batches.push(queued.batch);
            }
        }
        batches
    }

    pub(super) fn get_congestion(&self, context: &Context) -> Congestion {
        if self.pool.size() > FULL_BACKLOG_BLOCK_COUNT * self.get_size_limit(context, &[]) {
            Congestion::FullBacklog
        } else if context.now() < self.saturated_until {
            Congestion::SaturatedLinks
        } else if context.now() < self.backlogged_until {
            Congestion::RecentBacklog
        } else {
            Congestion::None
        }
    }

    /// Returns whether another stream is delivering `batch`, or it is a participant's transaction that
    /// would wait in the stream behind another. A block executes only one of those.
    fn must_defer(&self, context: &Context, batch: &Batch, run: &[Arc<Batch>]) -> bool {
        let now = context.now();
        let has_copy = self.outcomes.get_inclusion_limit(now) != InclusionLimit::None
            && self.pool.iter_copies(batch).any(|((id, _), copy)| {
                now < copy.arrived_at + COPY_TIMEOUT
                    || id.index < self.quorum.get_position(id.stream)
            });
        let has_predecessor = matches!(get_authority(batch), Some(Authority::Participant(_))) && {
            let streamed =
                self.pool.iter_stream(self.stream.id, 0).map(|(_, candidate)| &candidate.batch);
            streamed.chain(run).any(|other| get_authority(other) == get_authority(batch))
        };
        has_copy || has_predecessor
    }

    /// Returns the bytes of `stream` beyond its quorum position, and its window.
    pub fn get_flow(&self, context: &Context, id: StreamId, stream: &Stream) -> (usize, usize) {
        let indexes = self.quorum.get_position(id)..self.get_sent_count(id);
        (stream.count_bytes(indexes), self.quorum.get_window_bytes(context, id))
    }

    /// Returns the index from which the chunks of the stream `id` are known to be unsent.
    pub(super) fn get_sent_count(&self, id: StreamId) -> u64 {
        if id == self.stream.id { self.stream.count_sent_chunks() } else { u64::MAX }
    }
}
