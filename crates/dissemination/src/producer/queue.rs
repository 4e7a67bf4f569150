//! The admitted batches that are not yet in the stream, in one queue per signer.
//!
//! The signers take turns by bytes, with self-clocked fair queuing: the first batch of each queue has
//! a finish tag, and the lowest tag goes next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Name};

use crate::BatchKey;
use crate::manifest::get_batch_key;

/// Beyond this, even a signer with an empty queue is refused.
const MAX_TOTAL_BYTES: usize = 128 << 20;

#[derive(Clone)]
pub(super) struct QueuedBatch {
    pub batch: Arc<Batch>,
    pub admitted_at: Instant,
}

#[derive(Default)]
struct SignerQueue {
    batches: VecDeque<QueuedBatch>,
    /// Includes the signer's deferred batches, as `Queue::byte_count` does.
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    signers: BTreeMap<Name, SignerQueue>,
    /// The finish tag of each signer that has a batch ready.
    turns: BTreeSet<(u64, Name)>,
    /// The tag of the latest batch that has left.
    virtual_time: u64,
    /// The batches that have had their turn and cannot be sent yet.
    deferred: Vec<QueuedBatch>,
    keys: BTreeSet<BatchKey>,
    byte_count: usize,
    ready_bytes: usize,
}

impl Queue {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// The bytes of the batches that are not deferred.
    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub fn contains_batch(&self, batch: &Batch) -> bool {
        self.keys.contains(&get_batch_key(batch))
    }

    pub fn count_confirmations(&self, signer: Name) -> usize {
        let batches = self.signers.get(&signer).into_iter().flat_map(|queue| &queue.batches);
        batches.map(|queued| queued.batch.trade_count()).sum()
    }

    /// Returns whether `signer` may add a batch. Beyond `capacity_bytes`, only a signer below an equal
    /// share may, so that a flood from one does not shut out the others.
    pub fn has_capacity(&self, signer: Name, capacity_bytes: usize) -> bool {
        let signer_bytes = self.signers.get(&signer).map_or(0, |queue| queue.byte_count);
        let is_below_share = signer_bytes <= capacity_bytes / (self.signers.len() + 1);
        self.byte_count < MAX_TOTAL_BYTES && (self.byte_count < capacity_bytes || is_below_share)
    }

    pub fn get_oldest_admission(&self) -> Option<Instant> {
        let fronts = self.signers.values().filter_map(|queue| queue.batches.front());
        fronts.chain(&self.deferred).map(|queued| queued.admitted_at).min()
    }

    /// Appends a new batch. Each byte of a signer advances its tag by `get_cost` of it.
    pub fn push_batch(&mut self, queued: QueuedBatch, get_cost: impl Fn(Name) -> u64) {
        let length = queued.batch.encoded_length();
        self.keys.insert(get_batch_key(&queued.batch));
        self.byte_count += length;
        self.signers.entry(queued.batch.signer()).or_default().byte_count += length;
        self.make_ready(queued, get_cost);
    }

    fn make_ready(&mut self, queued: QueuedBatch, get_cost: impl Fn(Name) -> u64) {
        let signer = queued.batch.signer();
        self.ready_bytes += queued.batch.encoded_length();
        let queue = &mut self.signers.get_mut(&signer).expect("the batch is counted").batches;
        queue.push_back(queued);
        if queue.len() == 1 {
            self.schedule_turn(signer, get_cost);
        }
    }

    fn schedule_turn(&mut self, signer: Name, get_cost: impl Fn(Name) -> u64) {
        if let Some(next) = self.signers[&signer].batches.front() {
            let cost = next.batch.encoded_length() as u64 * get_cost(signer);
            self.turns.insert((self.virtual_time + cost, signer));
        }
    }

    /// Returns the turn and the batch that go next among the signers that `may_send`.
    pub fn peek_batch(
        &self,
        may_send: impl Fn(Name) -> bool,
    ) -> Option<((u64, Name), &Arc<Batch>)> {
        let &turn = self.turns.iter().find(|&&(_, signer)| may_send(signer))?;
        Some((turn, &self.signers[&turn.1].batches[0].batch))
    }

    /// Takes the batch of `turn`. The caller passes it to `release_batch` or `defer_batch`.
    pub fn take_batch(&mut self, turn: (u64, Name), get_cost: impl Fn(Name) -> u64) -> QueuedBatch {
        let (tag, signer) = turn;
        self.turns.remove(&turn);
        self.virtual_time = self.virtual_time.max(tag);
        let queue = self.signers.get_mut(&signer).and_then(|queue| queue.batches.pop_front());
        let queued = queue.expect("a signer with a turn has a batch");
        self.ready_bytes -= queued.batch.encoded_length();
        self.schedule_turn(signer, get_cost);
        queued
    }

    pub fn release_batch(&mut self, batch: &Batch) {
        self.keys.remove(&get_batch_key(batch));
        self.byte_count -= batch.encoded_length();
        let queue = self.signers.get_mut(&batch.signer()).expect("the batch is counted");
        queue.byte_count -= batch.encoded_length();
        if queue.byte_count == 0 {
            self.signers.remove(&batch.signer());
        }
    }

    pub fn defer_batch(&mut self, queued: QueuedBatch) {
        self.deferred.push(queued);
    }

    /// Gives the deferred batches another turn.
    pub fn resume_deferred(&mut self, get_cost: impl Fn(Name) -> u64) {
        for queued in std::mem::take(&mut self.deferred) {
            self.make_ready(queued, &get_cost);
        }
    }

    pub fn remove_matching(&mut self, must_remove: impl Fn(&Batch) -> bool) {
        let mut removed: Vec<_> =
            self.deferred.extract_if(.., |queued| must_remove(&queued.batch)).collect();
        for queue in self.signers.values_mut() {
            queue.batches.retain(|queued| {
                let is_removed = must_remove(&queued.batch);
                if is_removed {
                    self.ready_bytes -= queued.batch.encoded_length();
                    removed.push(queued.clone());
                }
                !is_removed
            });
        }
        self.turns.retain(|(_, signer)| !self.signers[signer].batches.is_empty());
        removed.iter().for_each(|queued| self.release_batch(&queued.batch));
    }
}
