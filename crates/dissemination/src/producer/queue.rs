//! The admitted batches that are not yet in the stream, in one queue per signer.
//!
//! The signers take turns by bytes, with fair queuing: the first batch of each queue has a finish tag,
//! and the lowest tag goes next. A small batch therefore passes the large ones that are waiting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Name, Nonce, Slot};

use super::queued_batch::QueuedBatch;
use crate::BatchKey;
use crate::manifest::get_batch_key;

/// Beyond this, even a signer with an empty queue is refused.
const MAX_TOTAL_BYTES: usize = 128 << 20;
/// The capacity is this many times larger for a batch that a later one of its signer has overtaken.
/// Both sides of a trade confirm in about the same order, so each gap leaves a batch of trades pending.
const OVERTAKEN_CAPACITY_FACTOR: usize = 4;
/// A batch that is this many times shorter than the mean in its signer's queue is always admitted, so
/// that a file does not shut out its signer's withdrawals. Each such batch lowers the mean.
const SMALL_BATCH_DIVISOR: usize = 16;
/// The number of a signer's first batches that `promote_batch` examines.
const MAX_PROMOTION_DISTANCE: usize = 64;

/// What a batch reveals of the order in which its client has signed it.
#[derive(Clone, Copy)]
struct SigningOrder {
    expiry_slot: Slot,
    nonce: Nonce,
}

impl SigningOrder {
    fn precedes(self, other: Self) -> bool {
        (self.expiry_slot, self.nonce.get_sequence_distance(other.nonce)) < (other.expiry_slot, 0)
    }
}

fn get_order(batch: &Batch) -> SigningOrder {
    SigningOrder { expiry_slot: batch.expiry_slot(), nonce: batch.nonce() }
}

#[derive(Default)]
struct SignerQueue {
    /// In order of signing where that is known, and otherwise of arrival.
    batches: VecDeque<QueuedBatch>,
    /// Includes the signer's deferred batches, as `Queue::byte_count` does.
    byte_count: usize,
    /// The bytes of `batches`.
    ready_bytes: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    signers: BTreeMap<Name, SignerQueue>,
    /// The finish tag of each signer that has a batch ready and is not paused.
    turns: BTreeSet<(u64, Name)>,
    /// The signers that may not send their first batch yet.
    paused_signers: BTreeSet<Name>,
    /// The bytes that each waiting signer would have sent so far, if they all sent at the same time.
    virtual_time: u64,
    /// The batches that have had their turn and cannot be sent yet.
    deferred: Vec<QueuedBatch>,
    keys: BTreeSet<BatchKey>,
    byte_count: usize,
    ready_bytes: usize,
    /// The calls of `pause_signer`.
    #[cfg(test)]
    pub pause_count: usize,
}

impl Queue {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// The bytes of the batches that are neither deferred nor of a paused signer.
    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    /// Returns whether a batch waits for `resume_batches`.
    pub fn has_waiting_batch(&self) -> bool {
        !self.deferred.is_empty() || !self.paused_signers.is_empty()
    }

    pub fn contains_batch(&self, batch: &Batch) -> bool {
        self.keys.contains(&get_batch_key(batch))
    }

    pub fn count_confirmations(&self, signer: Name) -> usize {
        let batches = self.signers.get(&signer).into_iter().flat_map(|queue| &queue.batches);
        batches.map(|queued| queued.batch.trade_count()).sum()
    }

    /// Returns whether `batch` may be added. Beyond `capacity_bytes`, only a signer below an equal share
    /// plus `extra_bytes` may add one, so that a flood from one does not shut out the others.
    pub fn has_capacity(
        &self,
        batch: &Batch,
        mut capacity_bytes: usize,
        extra_bytes: usize,
    ) -> bool {
        let queue = self.signers.get(&batch.signer());
        let newest = queue.and_then(|queue| queue.batches.back());
        if newest.is_some_and(|newest| get_order(batch).precedes(get_order(&newest.batch))) {
            capacity_bytes *= OVERTAKEN_CAPACITY_FACTOR;
        }
        let signer_bytes = queue.map_or(0, |queue| queue.byte_count);
        let is_below_share = signer_bytes <= self.get_equal_share(capacity_bytes) + extra_bytes;
        let is_small = queue.is_some_and(|queue| {
            SMALL_BATCH_DIVISOR * batch.encoded_length() * queue.batches.len() < queue.ready_bytes
        });
        self.byte_count < MAX_TOTAL_BYTES
            && (self.byte_count < capacity_bytes || is_below_share || is_small)
    }

    /// Returns whether `signer` is within an equal share plus `extra_bytes`, apart from its batches that are
    /// `is_exempt`. Such exemptions may fill half of `MAX_TOTAL_BYTES`.
    pub fn is_within_share(
        &self,
        signer: Name,
        capacity_bytes: usize,
        extra_bytes: usize,
        is_exempt: impl Fn(&QueuedBatch) -> bool,
    ) -> bool {
        let is_within_share = |queue: &SignerQueue| {
            let exempt = queue.batches.iter().filter(|queued| is_exempt(queued));
            let exempt_bytes: usize = exempt.map(|queued| queued.batch.encoded_length()).sum();
            queue.byte_count - exempt_bytes <= self.get_equal_share(capacity_bytes) + extra_bytes
        };
        self.byte_count < MAX_TOTAL_BYTES / 2
            && self.signers.get(&signer).is_none_or(is_within_share)
    }

    fn get_equal_share(&self, capacity_bytes: usize) -> usize {
        capacity_bytes / (self.signers.len() + 1)
    }

    pub fn get_oldest_admission(&self) -> Option<Instant> {
        let fronts = self.signers.values().filter_map(|queue| queue.batches.front());
        fronts.chain(&self.deferred).map(|queued| queued.admitted_at).min()
    }

    pub fn push_batch(&mut self, queued: QueuedBatch) {
        let length = queued.batch.encoded_length();
        self.keys.insert(get_batch_key(&queued.batch));
        self.byte_count += length;
        self.signers.entry(queued.batch.signer()).or_default().byte_count += length;
        self.make_ready(queued);
    }

    fn make_ready(&mut self, queued: QueuedBatch) {
        let signer = queued.batch.signer();
        self.resume_signer(signer);
        self.ready_bytes += queued.batch.encoded_length();
        let SignerQueue { batches: queue, ready_bytes, .. } =
            self.signers.get_mut(&signer).expect("the batch is counted");
        *ready_bytes += queued.batch.encoded_length();
        let order = get_order(&queued.batch);
        let mut index =
            queue.partition_point(|other| other.batch.expiry_slot() <= order.expiry_slot);
        while index > 0 && order.precedes(get_order(&queue[index - 1].batch)) {
            index -= 1;
        }
        queue.insert(index, queued);
        if queue.len() == 1 {
            self.schedule_turn(signer);
        }
    }

    fn schedule_turn(&mut self, signer: Name) {
        if let Some(next) = self.signers[&signer].batches.front() {
            self.turns.insert((self.virtual_time + next.batch.encoded_length() as u64, signer));
        }
    }

    /// Returns the batch that goes next.
    pub fn peek_batch(&self) -> Option<&QueuedBatch> {
        self.turns.first().map(|(_, signer)| &self.signers[signer].batches[0])
    }

    /// Moves the next signer's first batch that `is_eligible` to the front of its queue, if it may pass
    /// the others. Returns whether the batch of `peek_batch` is then eligible.
    pub fn promote_batch(&mut self, is_eligible: impl Fn(&QueuedBatch) -> bool) -> bool {
        let Some((_, signer)) = self.turns.first() else { return false };
        let batches =
            &mut self.signers.get_mut(signer).expect("a signer with a turn has a queue").batches;
        let index = batches.iter().take(MAX_PROMOTION_DISTANCE).position(is_eligible);
        let may_pass = |&index: &usize| {
            batches[index].may_pass(batches.range(..index).map(|queued| &*queued.batch))
        };
        let promoted = index.filter(may_pass).and_then(|index| batches.remove(index));
        promoted.map(|queued| batches.push_front(queued)).is_some()
    }

    /// Takes the batch of `peek_batch`. The caller passes it to `release_batch` or `defer_batch`.
    pub fn take_batch(&mut self) -> QueuedBatch {
        let (_, signer) = self.turns.pop_first().expect("a batch is ready");
        let queue = self.signers.get_mut(&signer).expect("a signer with a turn has a queue");
        let queued = queue.batches.pop_front().expect("a signer with a turn has a batch");
        let length = queued.batch.encoded_length();
        queue.ready_bytes -= length;
        self.ready_bytes -= length;
        self.virtual_time += length.div_ceil(self.turns.len().max(1)) as u64;
        self.schedule_turn(signer);
        queued
    }

    /// Skips the signer of `peek_batch` until `resume_batches`, or until it adds a batch. It keeps no
    /// credit, with which it would later delay small signers.
    pub fn pause_signer(&mut self) {
        let (_, signer) = self.turns.pop_first().expect("a batch is ready");
        self.ready_bytes -= self.signers[&signer].ready_bytes;
        self.paused_signers.insert(signer);
        #[cfg(test)]
        {
            self.pause_count += 1;
        }
    }

    fn resume_signer(&mut self, signer: Name) {
        if self.paused_signers.remove(&signer) {
            self.ready_bytes += self.signers[&signer].ready_bytes;
            self.schedule_turn(signer);
        }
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

    /// Gives the paused signers and the deferred batches another turn.
    pub fn resume_batches(&mut self) {
        self.resume_signers();
        for queued in std::mem::take(&mut self.deferred) {
            self.make_ready(queued);
        }
    }

    fn resume_signers(&mut self) {
        while let Some(&signer) = self.paused_signers.first() {
            self.resume_signer(signer);
        }
    }

    /// Also resumes the paused signers.
    pub fn remove_matching(&mut self, must_remove: impl Fn(&Batch) -> bool) {
        self.resume_signers();
        let mut removed: Vec<_> =
            self.deferred.extract_if(.., |queued| must_remove(&queued.batch)).collect();
        for queue in self.signers.values_mut() {
            queue.batches.retain(|queued| {
                let is_removed = must_remove(&queued.batch);
                if is_removed {
                    queue.ready_bytes -= queued.batch.encoded_length();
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
