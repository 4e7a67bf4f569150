//! The batches that await a block, queued per participant and bounded in size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Batch, BatchId, Block, Name, Slot};

use crate::Instant;

/// Sizes are counted in confirmations, and every 128 bytes count as at least one.
const BYTES_PER_CONFIRMATION: usize = 128;

pub fn get_size(batch: &Batch) -> usize {
    batch.trade_count().max(batch.encoded_length().div_ceil(BYTES_PER_CONFIRMATION))
}

fn get_key(batch: &Batch) -> (Slot, BatchId) {
    (batch.expiry_slot(), batch.id())
}

#[derive(Default)]
struct Queue {
    /// The batches with their arrival times, oldest first.
    batches: VecDeque<(Arc<Batch>, Instant)>,
    size: usize,
}

#[derive(Default)]
pub(super) struct Mempool {
    queues: BTreeMap<Name, Queue>,
    size: usize,
    /// The unexpired batches that are queued or final, ordered by expiry.
    known_batches: BTreeSet<(Slot, BatchId)>,
}

impl Mempool {
    pub fn is_known(&self, batch: &Batch) -> bool {
        self.known_batches.contains(&get_key(batch))
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn get_queued_size(&self, signer: Name) -> usize {
        self.queues.get(&signer).map_or(0, |queue| queue.size)
    }

    /// Returns whether `signer` may add a batch. Beyond `capacity`, only the participants below an
    /// equal share may, so that a flood from one of them does not shut out the others. Only
    /// `max_size` limits those, because `capacity` can fall far below what is already queued.
    pub fn has_capacity(&self, signer: Name, capacity: usize, max_size: usize) -> bool {
        self.size < capacity || (!self.has_full_share(signer, capacity) && self.size < max_size)
    }

    pub fn has_full_share(&self, signer: Name, capacity: usize) -> bool {
        self.get_queued_size(signer) >= capacity / (self.queues.len() + 1)
    }

    pub fn get_oldest_arrival(&self) -> Option<Instant> {
        self.queues.values().filter_map(|queue| queue.batches.front()).map(|&(_, at)| at).min()
    }

    pub fn insert_batch(&mut self, batch: Arc<Batch>, now: Instant) {
        if self.known_batches.insert(get_key(&batch)) {
            let queue = self.queues.entry(batch.signer()).or_default();
            queue.size += get_size(&batch);
            self.size += get_size(&batch);
            queue.batches.push_back((batch, now));
        }
    }

    /// Forgets the queued batches of `signer`, who may sign the same contents again.
    pub fn remove_signer(&mut self, signer: Name) {
        let queue = self.queues.remove(&signer).unwrap_or_default();
        self.size -= queue.size;
        for (batch, _) in &queue.batches {
            self.known_batches.remove(&get_key(batch));
        }
    }

    /// Removes the batches that the final `block` has executed or outlived.
    pub fn remove_final_batches(&mut self, block: &Block) {
        let executed: BTreeSet<_> = block.batches().iter().map(|batch| get_key(batch)).collect();
        let next_slot = block.header().slot.next();
        self.queues.retain(|_, queue| {
            queue.batches.retain(|(batch, _)| {
                let key = get_key(batch);
                let is_obsolete = key.0 < next_slot || executed.contains(&key);
                if is_obsolete {
                    queue.size -= get_size(batch);
                    self.size -= get_size(batch);
                }
                !is_obsolete
            });
            !queue.batches.is_empty()
        });
        self.known_batches.extend(executed);
        self.known_batches = self.known_batches.split_off(&(next_slot, BatchId::ZERO));
    }

    /// Returns batches that are not `excluded`, until they hold `confirmation_limit` confirmations.
    ///
    /// The oldest batch goes first, because the two sides of a trade arrive together and a block
    /// that splits them has to store one as pending. So that a flood cannot shut out the others, an
    /// age counts up to `max_age`, and half a block of one participant's batches cancels that much.
    /// The backlogged signers count as one participant, so that they keep the order of admission.
    pub fn select_batches(
        &self,
        excluded: &BTreeSet<BatchId>,
        confirmation_limit: usize,
        now: Instant,
        max_age: Duration,
        is_backlogged: impl Fn(Name) -> bool,
    ) -> Vec<Arc<Batch>> {
        let (mut queues, mut backlog) = (Vec::new(), Vec::new());
        for (&signer, queue) in &self.queues {
            let batches = queue.batches.iter().filter(|(batch, _)| !excluded.contains(&batch.id()));
            match is_backlogged(signer) {
                true => backlog.extend(batches),
                false => queues.push(batches.collect()),
            }
        }
        backlog.sort_by_key(|(_, arrived_at)| arrived_at);
        queues.push(backlog);
        let mut queues: Vec<_> = queues.into_iter().map(|q| q.into_iter().peekable()).collect();
        let create_turn = |queue_index: usize, selected_count: usize, arrived_at: Instant| {
            let penalty = 2 * max_age * selected_count as u32 / confirmation_limit.max(1) as u32;
            let rank = penalty + max_age.saturating_sub(now.duration_since(arrived_at));
            Reverse((rank, arrived_at, queue_index, selected_count))
        };
        let mut turns: BinaryHeap<_> = (queues.iter_mut().enumerate())
            .filter_map(|(index, queue)| Some(create_turn(index, 0, queue.peek()?.1)))
            .collect();
        let (mut selected, mut total_count) = (Vec::new(), 0);
        while total_count < confirmation_limit
            && let Some(Reverse((_, _, index, count))) = turns.pop()
            && let Some((batch, _)) = queues[index].next()
        {
            selected.push(batch.clone());
            total_count += batch.trade_count();
            let count = count + batch.trade_count();
            turns.extend(queues[index].peek().map(|next| create_turn(index, count, next.1)));
        }
        selected
    }
}

#[cfg(test)]
mod tests;
