//! A producer's part of the data path.
//!
//! A client's batch passes `admission` and waits in `queue`. It enters the `stream` when
//! `flow_control` allows, and is a candidate in the `pool` of every producer until a `selection` that
//! includes it is final.

mod admission;
mod backlog;
mod built_block;
mod flow_control;
mod outcomes;
mod overdue;
mod pacing;
mod pool;
mod queue;
mod queued_batch;
mod quorum;
mod readiness;
mod relays;
mod selection;
mod stream;
#[cfg(test)]
mod tests;
mod unmatched;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{
    Authority, Batch, Block, BlockHeader, Chain, Directory, Height, Name, NodeId, ProducerIndex,
    RECENT_SIZE_COUNT, SigningKey, Slot, Transaction,
};

use self::outcomes::Outcomes;
use self::overdue::OverdueMonitor;
use self::pool::Pool;
use self::queue::Queue;
pub(crate) use self::quorum::BASE_WINDOW_BYTES;
use self::quorum::QuorumTracker;
use self::selection::Selection;
use self::stream::OwnStream;
use self::unmatched::Unmatched;
use crate::context::Context;
use crate::store::{ChunkStore, Run};
use crate::{Acknowledgement, DataMessage, Item, ProducerStatistics, VerificationReport};

/// Returns whether no block from `slot` on may execute `batch`.
fn is_expired(chain: &Chain, batch: &Batch, slot: Slot) -> bool {
    let has_expired =
        |transaction: &Transaction| transaction.expires_at.0 <= chain.get_slot_start(slot);
    batch.expiry_slot() < slot || batch.transaction().is_some_and(has_expired)
}

fn get_authority(batch: &Batch) -> Option<Authority> {
    batch.transaction().map(|transaction| transaction.action.get_authority())
}

pub(crate) struct Producer {
    queue: Queue,
    /// When the queue is flushed although it fills no chunk.
    flush_at: Instant,
    /// When the paused signers and the deferred batches get another turn.
    resume_at: Instant,
    /// When each kind of congestion ends, unless it continues.
    backlogged_until: Instant,
    saturated_until: Instant,
    /// The confirmations that have lately entered the stream although their signers were ahead.
    recent_excess: usize,
    stream: OwnStream,
    quorum: QuorumTracker,
    overdue: OverdueMonitor,
    pool: Pool,
    unmatched: Unmatched,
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
            backlogged_until: Instant::default(),
            saturated_until: Instant::default(),
            recent_excess: 0,
            stream: OwnStream::new(index, stream_key, compresses_runs),
            quorum: QuorumTracker::default(),
            overdue: OverdueMonitor::default(),
            pool: Pool::default(),
            unmatched: Unmatched::default(),
            selection: Default::default(),
            outcomes: Outcomes::default(),
            recent_sizes: VecDeque::new(),
            final_height: Height(0),
        }
    }

    pub fn send_status(&self, context: &mut Context, peers: Vec<NodeId>) {
        context.send_message(peers, DataMessage::StreamStatus(self.stream.create_status()));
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

    pub fn record_replay(&mut self, context: &Context, header: &BlockHeader, duration: Duration) {
        self.outcomes.record_replay(context, header, duration);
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
                } else if let Some(batch) = self.pool.mark_verified((*id, batch_index)) {
                    self.unmatched.record_batch(context, batch);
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
        block.batches().iter().for_each(|batch| self.unmatched.record_final_batch(context, batch));
        self.unmatched.handle_final_block();
        self.pool.remove_final_batches(&context.chain, block);
        self.queue.remove_matching(|batch| {
            self.pool.is_executed(batch) || is_expired(&context.chain, batch, header.slot.next())
        });
        self.outcomes.handle_final_block(context, block);
        tracing::debug!(
            target: "backlog",
            slot = header.slot.0,
            confirmation_count = header.confirmation_count,
            trade_count = header.trade_count,
            batch_count = block.batches().len(),
            size_limit = self.get_size_limit(context, &[]),
            replay_capacity = self.quorum.replay_capacity(),
            backlog_size = self.pool.size(),
            unmatched_count = self.unmatched.count_confirmations(),
            surplus = self.unmatched.totals().surplus,
            queued_bytes = self.queue.byte_count(),
        );

        let oldest = self.pool.iter_stream(self.stream.id, 0).next();
        self.stream.set_first_needed(oldest.map(|(_, oldest)| oldest.run_indexes.start));
        store.handle_status(context.now(), self.stream.create_status());
        self.quorum.record_change();
    }

    pub fn get_statistics(&self, context: &Context) -> ProducerStatistics {
        let oldest_admission = self.get_oldest_admission().unwrap_or(context.now());
        ProducerStatistics {
            size_limit: self.get_size_limit(context, &[]),
            queued_bytes: self.queue.byte_count(),
            backlog_size: self.pool.size(),
            unmatched_count: self.unmatched.count_confirmations(),
            oldest_batch_age: context.now().duration_since(oldest_admission),
        }
    }
}
