//! A producer's part of the data path.
//!
//! A client's batch waits in `queue`, enters the `stream` when `quorum` leaves room in the window,
//! and is a candidate in the `pool` of every producer until a `selection` that includes it is final.

mod outcomes;
mod pool;
mod queue;
mod quorum;
mod selection;
mod stream;
mod surplus;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{
    Authority, Batch, BatchError, Block, Chain, Directory, Height, Name, NodeId, ProducerIndex,
    RECENT_SIZE_COUNT, Role, SigningKey, Slot, SubmissionError, Transaction,
};

use self::outcomes::{Outcomes, Reliance};
use self::pool::Pool;
use self::queue::{Queue, QueuedBatch};
pub(crate) use self::quorum::BASE_WINDOW_BYTES;
use self::quorum::QuorumTracker;
use self::selection::{Selection, create_manifest, reduce_to_limits};
use self::stream::{OwnStream, Relays, get_flush_delay};
use self::surplus::Surpluses;
use crate::acknowledgement::MIN_SIZE_LIMIT;
use crate::context::Context;
use crate::manifest::get_batch_key;
use crate::store::{ChunkStore, Run, Stream};
use crate::verification::Verifier;
use crate::{
    Acknowledgement, DataMessage, Item, MAX_CHUNK_BYTES, MAX_RUN_CHUNKS, Manifest,
    ProducerStatistics, SlotStatus, StreamId, VerificationReport,
};

/// The streams together hold this many blocks of unexecuted batches.
const BACKLOG_BLOCK_COUNT: usize = 3;
/// They hold of one signer at most twice what the final blocks of this period have executed.
const SIGNER_BACKLOG_PERIOD_MS: u64 = 1_000;
/// One signer gets this fraction of what a quorum replays in time, because all others in the block wait
/// for its build and its replay (`journal/data-path/bursts.md`).
const SIGNER_SHARE_DIVISOR: u32 = 4;
/// A batch is not sent while another stream's unacknowledged copy is younger than this.
const COPY_TIMEOUT: Duration = Duration::from_millis(500);
const DEFERRAL_TIME: Duration = Duration::from_millis(50);

/// Returns whether no block from `slot` on may execute `batch`.
fn is_expired(chain: &Chain, batch: &Batch, slot: Slot) -> bool {
    let has_expired =
        |transaction: &Transaction| transaction.expires_at.0 <= chain.get_slot_start(slot);
    batch.expiry_slot() < slot || batch.transaction().is_some_and(has_expired)
}

fn get_authority(batch: &Batch) -> Option<Authority> {
    batch.transaction().map(|transaction| transaction.action.get_authority())
}

/// While this is unchanged, `may_extend_backlog` cannot become true for any signer.
#[derive(PartialEq)]
struct BacklogState {
    removal_count: u64,
    backlog_limit: usize,
    signer_limit: usize,
}

pub(crate) struct Producer {
    queue: Queue,
    /// When the queue is flushed although it fills no chunk.
    flush_at: Instant,
    /// When the deferred batches get another turn.
    resume_at: Instant,
    /// The state in which no ready signer may extend the backlog. It saves a scan of them per event.
    blocked_state: Option<BacklogState>,
    stream: OwnStream,
    quorum: QuorumTracker,
    pool: Pool,
    surpluses: Surpluses,
    /// The latest selection, and whether it has omitted a candidate.
    selection: (Selection, bool),
    outcomes: Outcomes,
    /// The `confirmation_count` of the latest consecutive final blocks, newest first.
    recent_sizes: VecDeque<u32>,
    final_height: Height,
}

impl Producer {
    pub fn new(index: ProducerIndex, stream_key: SigningKey, compresses_runs: bool) -> Self {
        Self {
            queue: Queue::default(),
            flush_at: Instant::default(),
            resume_at: Instant::default(),
            blocked_state: None,
            stream: OwnStream::new(index, stream_key, compresses_runs),
            quorum: QuorumTracker::default(),
            pool: Pool::default(),
            surpluses: Surpluses::default(),
            selection: Default::default(),
            outcomes: Outcomes::default(),
            recent_sizes: VecDeque::new(),
            final_height: Height(0),
        }
    }

    pub fn send_status(&self, context: &mut Context, peers: Vec<NodeId>) {
        context.send_message(peers, DataMessage::StreamStatus(self.stream.create_status()));
    }

    /// The queues hold about one second of the stream.
    pub fn submit_batch(
        &mut self,
        context: &mut Context,
        batch: Arc<Batch>,
    ) -> Result<(), SubmissionError> {
        let signer = batch.signer();
        let length = batch.encoded_length();
        if length > MAX_RUN_CHUNKS * MAX_CHUNK_BYTES {
            return Err(BatchError::TooLarge { length }.into());
        }
        let is_streamed =
            self.pool.iter_copies(&batch).any(|((id, _), _)| id.stream == self.stream.id);
        if is_streamed || self.queue.contains_batch(&batch) || self.pool.is_executed(&batch) {
            return Ok(());
        }
        let bytes_per_s = self.quorum.get_bytes_per_s(self.stream.id);
        let capacity_bytes = BASE_WINDOW_BYTES + self.stream.estimate_batch_bytes(bytes_per_s);
        if !self.queue.has_capacity(&batch, capacity_bytes) {
            self.surpluses.record_refusal(context);
            context.counters.refused_batch_count += 1;
            return Err(SubmissionError::Overloaded {
                signer,
                queued_count: self.queue.count_confirmations(signer),
            });
        }
        if self.queue.ready_bytes() == 0 {
            self.flush_at = context.now() + get_flush_delay(context);
        }
        let queued = QueuedBatch { batch, admitted_at: context.now() };
        self.queue.push_batch(queued);
        if self.may_extend_backlog(context, signer, self.get_backlog_limit(context)) {
            self.blocked_state = None;
        }
        Ok(())
    }

    pub fn find_omission_start(&self, store: &ChunkStore) -> Option<Instant> {
        let oldest = store.streams.keys().filter_map(|&id| self.pool.iter_stream(id, 0).next());
        let streamed_at = oldest.map(|(_, candidate)| candidate.arrived_at).min()?;
        Some(self.get_oldest_admission()?.max(streamed_at))
    }

    fn get_oldest_admission(&self) -> Option<Instant> {
        let streamed = self.pool.iter_stream(self.stream.id, 0).next();
        streamed
            .map(|(_, oldest)| oldest.arrived_at)
            .into_iter()
            .chain(self.queue.get_oldest_admission())
            .min()
    }

    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        store: &ChunkStore,
        validator: NodeId,
        acknowledgement: &Acknowledgement,
    ) {
        self.quorum.handle_acknowledgement(now, store, validator, acknowledgement);
    }

    pub fn record_request(&mut self, item: &Item) {
        self.outcomes.record_request(self.stream.id.producer, item);
    }

    /// Handles a chunk of another stream, which may have completed `run`.
    pub fn handle_chunk(
        &mut self,
        context: &Context,
        store: &ChunkStore,
        run: Option<Run>,
        has_evicted: bool,
    ) {
        if let Some(run) = run {
            self.pool.insert_run(context.now(), &run, false);
        }
        if has_evicted {
            for (&id, stream) in &store.streams {
                self.pool
                    .remove_before(id, stream.chunks.keys().next().copied().unwrap_or(u64::MAX));
            }
        }
        self.quorum.record_change();
    }

    /// Removes the candidates whose chunks the store has dropped, or their producer no longer needs.
    pub fn remove_dropped_chunks(&mut self, store: &ChunkStore) {
        self.pool.remove_matching(|id, _| {
            store.streams.get(&id.stream).is_none_or(|stream| id.index < stream.first_needed)
        });
    }

    pub fn handle_verification(&mut self, context: &Context, report: &VerificationReport) {
        for (id, verdicts) in &report.runs {
            for (batch_index, &is_valid) in verdicts.iter().enumerate() {
                if !is_valid {
                    self.pool.remove_candidate((*id, batch_index));
                } else if let Some(batch) = self.pool.mark_verified((*id, batch_index)).cloned()
                    && self.pool.iter_copies(&batch).filter(|(_, copy)| copy.is_verified).count()
                        == 1
                {
                    self.surpluses.record_batch(context, &batch);
                }
            }
        }
    }

    /// Drops the batches of each participant whose key has been rotated.
    pub fn handle_directory(&mut self, old: &Directory, new: &Directory) {
        if old.digest() == new.digest() {
            return;
        }
        let entries = old.participants().iter().zip(new.participants());
        let rotated = entries.filter(|(before, after)| before.public_key != after.public_key);
        let signers: BTreeSet<Name> = rotated.map(|(before, _)| before.name).collect();
        self.queue.remove_matching(|batch| signers.contains(&batch.signer()));
    }

    pub fn handle_final_block(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        block: &Block,
    ) {
        let header = block.header();
        if std::mem::replace(&mut self.final_height, header.height).next() != header.height {
            self.recent_sizes.clear();
        }
        self.recent_sizes.push_front(header.confirmation_count);
        self.recent_sizes.truncate(RECENT_SIZE_COUNT);
        self.pool.remove_final_batches(&context.chain, block);
        self.queue.remove_matching(|batch| {
            self.pool.is_executed(batch) || is_expired(&context.chain, batch, header.slot.next())
        });
        self.surpluses.handle_final_block(context.now(), header.confirmation_count);
        self.outcomes.handle_final_block(context, block);

        let oldest = self.pool.iter_stream(self.stream.id, 0).next();
        self.stream.set_first_needed(oldest.map(|(_, oldest)| oldest.run_indexes.start));
        store.handle_status(context.now(), self.stream.create_status());
        self.quorum.record_change();
    }

    /// Returns when to call `advance`. A queue that is due waits for an acknowledgement or a block.
    pub fn get_deadline(&self, now: Instant) -> Instant {
        let flush_at = Some(self.flush_at).filter(|&at| at > now && self.queue.ready_bytes() > 0);
        let resume_at = self.queue.has_deferred().then_some(self.resume_at);
        let deadlines = [flush_at, resume_at, self.quorum.get_deadline()];
        deadlines.into_iter().flatten().fold(self.stream.next_status_at, Instant::min)
    }

    pub fn advance(&mut self, context: &mut Context, store: &mut ChunkStore) {
        self.stream.send_status_if_due(context, store);
        self.quorum.update_if_due(context, store);
        if context.now() >= self.resume_at {
            self.resume_at = context.now() + DEFERRAL_TIME;
            self.queue.resume_deferred();
            self.blocked_state = None;
        }
        let run_bytes = self.stream.estimate_batch_bytes(MAX_CHUNK_BYTES);
        let min_bytes = if context.now() >= self.flush_at { 1 } else { run_bytes };
        self.send_queued_batches(context, store, min_bytes);
    }

    /// Sends chunks while the window has room, and begins a new run if the queue holds `min_bytes`.
    fn send_queued_batches(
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
                run.batches.iter().for_each(|batch| self.surpluses.record_batch(context, batch));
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
        let run_bytes = self.stream.estimate_batch_bytes(MAX_CHUNK_BYTES);
        let backlog_limit = self.get_backlog_limit(context);
        let state = Some(BacklogState {
            removal_count: self.pool.removal_count(),
            backlog_limit,
            signer_limit: self.get_signer_backlog_limit(context),
        });
        if self.blocked_state == state {
            return batches;
        }
        while let Some((turn, next)) = self.queue.peek_batch(|batch| {
            self.may_extend_backlog(context, batch.signer(), backlog_limit)
                .then(|| self.surpluses.get_excess(context, batch))
        }) && (batches.is_empty() || byte_count + next.encoded_length() <= run_bytes)
        {
            let queued = self.queue.take_batch(turn);
            if self.must_defer(context, &queued.batch, &batches) {
                self.queue.defer_batch(queued);
            } else {
                self.queue.release_batch(&queued.batch);
                byte_count += queued.batch.encoded_length();
                batches.push(queued.batch);
            }
        }
        self.blocked_state = state.filter(|_| batches.is_empty());
        batches
    }

    fn get_backlog_limit(&self, context: &Context) -> usize {
        let max_block_size = context.chain.parameters().max_block_size as usize;
        (BACKLOG_BLOCK_COUNT * self.get_size_limit(context, &[])).min(2 * max_block_size)
    }

    /// Without this limit the nodes would receive and verify a whole burst at once, ahead of the other
    /// signers' batches (`journal/data-path/bursts.md`).
    fn get_signer_backlog_limit(&self, context: &Context) -> usize {
        let parameters = context.chain.parameters();
        let block_count = (SIGNER_BACKLOG_PERIOD_MS / parameters.block_interval_ms).max(2) as usize;
        let sizes = self.recent_sizes.iter().take(block_count).map(|&size| size as usize);
        (2 * sizes.sum::<usize>()).max(BACKLOG_BLOCK_COUNT * parameters.base_block_size as usize)
    }

    /// A full backlog holds back neither a stream nor a signer that has less than an equal share of it.
    fn may_extend_backlog(&self, context: &Context, signer: Name, backlog_limit: usize) -> bool {
        let producer_count = context.chain.count_nodes(Role::Producer);
        let own_size = self.pool.get_producer_size(self.stream.id.producer);
        let signer_share = backlog_limit / 2 / (self.pool.count_signers() + 1);
        let signer_size = self.pool.get_signer_size(signer);
        let has_space = self.pool.size() < backlog_limit
            || own_size < backlog_limit / producer_count
            || (own_size < 2 * backlog_limit && signer_size < signer_share);
        // Other streams may hold forgeries in the signer's name, so they never stop it entirely.
        let signer_limit = self.get_signer_backlog_limit(context);
        let own_signer_size = self.pool.get_streamed_size(self.stream.id.producer, signer);
        has_space && (signer_size < signer_limit || own_signer_size < signer_limit / producer_count)
    }

    /// Returns whether another stream is delivering `batch`, or it is a participant's transaction that
    /// would wait in the stream behind another. A block executes only one of those.
    fn must_defer(&self, context: &Context, batch: &Batch, run: &[Arc<Batch>]) -> bool {
        let now = context.now();
        let has_copy = self.outcomes.get_reliance(now) != Reliance::None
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
    fn get_sent_count(&self, id: StreamId) -> u64 {
        if id == self.stream.id { self.stream.count_sent_chunks() } else { u64::MAX }
    }

    /// Returns the least of what a quorum replays in time, what this producer's late blocks allow, and
    /// what the ledger accepts after the unfinalized `ancestors`.
    fn get_size_limit(&self, context: &Context, ancestors: &[&Block]) -> usize {
        let parameters = context.chain.parameters();
        let sizes = ancestors.iter().map(|block| block.header().confirmation_count);
        let sizes = sizes.chain(self.recent_sizes.iter().copied()).take(RECENT_SIZE_COUNT);
        let replay_capacity = self.quorum.replay_capacity().unwrap_or(parameters.base_block_size);
        let limit = parameters.get_block_size_limit(sizes).min(replay_capacity.max(MIN_SIZE_LIMIT));
        (limit as usize).min(self.outcomes.size_limit().unwrap_or(usize::MAX))
    }

    /// Returns the index from which a block may include no run of the stream `id`.
    fn get_end_index(&self, context: &Context, slot: Slot, id: StreamId, stream: &Stream) -> u64 {
        let own_reliance = (id == self.stream.id).then_some(Reliance::Window);
        let mut remaining_bytes =
            match own_reliance.unwrap_or(self.outcomes.get_reliance(context.now())) {
                Reliance::None => return 0,
                Reliance::QuorumPosition => 0,
                Reliance::Window if self.quorum.is_late(context, slot) => 0,
                Reliance::Window => self.quorum.get_inclusion_bytes(context, id, stream),
            };
        let first_excess =
            stream.chunks.range(self.quorum.get_position(id)..).find(|(_, stored)| {
                let is_excess = remaining_bytes == 0;
                remaining_bytes = remaining_bytes.saturating_sub(stored.chunk.payload.len());
                is_excess
            });
        first_excess.map_or(u64::MAX, |(&index, _)| index).min(self.get_sent_count(id))
    }

    pub fn select_batches(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        verifier: &Verifier,
        slot: Slot,
        ancestors: &[&Block],
        SlotStatus { is_overdue, is_limited }: SlotStatus,
    ) -> Vec<Arc<Batch>> {
        self.send_queued_batches(context, store, 1);
        let included = ancestors.iter().flat_map(|block| block.batches());
        let included: BTreeSet<_> = included.map(|batch| batch.id()).collect();
        let mut candidates = Selection::new();
        let mut selected_keys = BTreeSet::new();
        // The own stream comes first, so that the block takes its copy of a batch.
        let mut streams: Vec<_> = store.streams.iter().collect();
        streams.sort_by_key(|&(&id, _)| id != self.stream.id);
        for (&id, stream) in streams {
            let mut end_index = self.get_end_index(context, slot, id, stream);
            if is_overdue && self.quorum.is_withheld(context, id, stream) {
                end_index = end_index.min(self.quorum.get_position(id));
            }
            let is_suspect = verifier.is_suspect(context.now(), id.producer);
            let runs = self.pool.iter_stream(id, stream.first_needed);
            for (&location, candidate) in runs.take_while(|(_, c)| c.run_indexes.end <= end_index) {
                if (candidate.is_verified || !is_suspect)
                    && !included.contains(&candidate.batch.id())
                    && candidate.batch.check_expiry(&context.chain, slot).is_ok()
                    && selected_keys.insert(get_batch_key(&candidate.batch))
                {
                    candidates.push((location, candidate.clone()));
                }
            }
        }
        let base_block_size = context.chain.parameters().base_block_size;
        let capacity = self.quorum.replay_capacity().unwrap_or(base_block_size);
        let signer_limit = (capacity / SIGNER_SHARE_DIVISOR).max(base_block_size);
        let mut size_limit = self.get_size_limit(context, ancestors);
        if is_limited {
            let share = capacity as usize / context.chain.count_nodes(Role::Producer);
            size_limit = size_limit.min(share.max(MIN_SIZE_LIMIT as usize));
        }
        let is_full = reduce_to_limits(&mut candidates, size_limit, signer_limit as usize);
        // The first stream rotates by slot, so that no producer's clients always execute first.
        candidates.sort_by_cached_key(|((id, _), _)| {
            context.chain.get_producer_rank(slot, id.stream.producer)
        });
        self.selection = (candidates, is_full && !is_limited);
        self.selection.0.iter().map(|(_, candidate)| candidate.batch.clone()).collect()
    }

    /// Drops the selected batches that the ledger has rejected, which would otherwise take the space
    /// of valid ones in every block. A transaction may only have exceeded its authority's limit.
    pub fn record_built_block(&mut self, context: &Context, block: &Block) {
        let (selection, is_full) = &self.selection;
        let Some(manifest) = create_manifest(selection, block) else { return };
        self.outcomes.record_block(context.now(), Arc::new(manifest), *is_full);
        let mut included = block.batches().iter().peekable();
        for (location, candidate) in selection {
            let authority = get_authority(&candidate.batch);
            if included.next_if(|batch| **batch == candidate.batch).is_none()
                && (authority.is_none()
                    || block.batches().iter().all(|other| get_authority(other) != authority))
            {
                self.pool.remove_candidate(*location);
            }
        }
    }

    pub fn find_manifest(&self, block: &Block) -> Option<Arc<Manifest>> {
        self.outcomes
            .find_manifest(block)
            .or_else(|| create_manifest(&self.selection.0, block).map(Arc::new))
    }

    pub fn get_statistics(&self, context: &Context) -> ProducerStatistics {
        let oldest_admission = self.get_oldest_admission().unwrap_or(context.now());
        ProducerStatistics {
            size_limit: self.get_size_limit(context, &[]),
            queued_bytes: self.queue.byte_count(),
            oldest_batch_age: context.now().duration_since(oldest_admission),
        }
    }
}
