//! Which batches a producer queues, from clients and from the other producers.

use std::sync::Arc;

use hinterland_types::{Batch, BatchError, Chain, Directory, SubmissionError, Timestamp};

use super::{MEMPOOL_BLOCK_COUNT, Producer, get_size_limit};
use crate::context::Context;
use crate::replica::Replica;

/// The limit on the capacity, in confirmations of at most 128 bytes.
const MAX_MEMPOOL_CAPACITY: usize = 1_000_000;
/// The size beyond which even a participant below its share is refused.
const MAX_MEMPOOL_SIZE: usize = 2 * MAX_MEMPOOL_CAPACITY;

impl Producer {
    /// Queues a client's batch and streams it, so that any primary or backup can include it.
    pub fn handle_submission(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        batch: Arc<Batch>,
    ) -> Result<(), SubmissionError> {
        let chain = context.chain;
        let stalled_for = context.now.monotonic.duration_since(replica.progress_at());
        if stalled_for >= context.timing.write_refusal_timeout {
            return Err(SubmissionError::Stalled { duration_ms: stalled_for.as_millis() as u64 });
        }
        // A producer that has finalized the previous epoch does not wait for recovery in this one.
        let is_at_epoch_start = chain.start_proof().is_some()
            && replica.tree.finalized() == chain.start_block()
            && replica.certificates.final_block() == chain.start_block();
        if !is_at_epoch_start && !replica.is_caught_up(chain, context.timing) {
            return Err(SubmissionError::Syncing);
        }
        batch.verify(chain, &replica.directory)?;
        check_expiry(chain, replica, &batch, context.now.wall)?;
        if self.mempool.is_known(&batch) {
            return Ok(());
        }
        let signer = batch.signer();
        if !self.admits_batch(context, replica, &batch) {
            let participant_count = replica.directory.participants().len();
            self.overload.record_overload(context.now.monotonic, participant_count);
            let queued_count = self.mempool.get_queued_size(signer);
            return Err(SubmissionError::Overloaded { signer, queued_count });
        }
        let excess_size = self.get_excess_size(context, replica);
        self.queue_batch(context, replica, &batch);
        self.stream.push_batch(context, batch, excess_size);
        Ok(())
    }

    /// A signer that is ahead of its counterparties leaves the second half of the mempool to them.
    fn admits_batch(&self, context: &Context, replica: &Replica, batch: &Batch) -> bool {
        let capacity = get_mempool_capacity(context, replica);
        let index = replica.directory.find_participant_index(batch.signer());
        let is_ahead = |index| self.overload.is_ahead(index, batch.trade_count(), capacity);
        if batch.transaction().is_none() && index.is_some_and(is_ahead) {
            return self.mempool.size() < capacity / 2;
        }
        self.mempool.has_capacity(batch.signer(), capacity, MAX_MEMPOOL_SIZE)
    }

    /// Queues the verified `batch`, which is not known.
    fn queue_batch(&mut self, context: &Context, replica: &Replica, batch: &Arc<Batch>) {
        let (now, directory) = (context.now.monotonic, &replica.directory);
        let capacity = get_mempool_capacity(context, replica);
        self.mempool.insert_batch(batch.clone(), now);
        if self.mempool.size() >= capacity {
            self.overload.record_overload(now, directory.participants().len());
        }
        if self.overload.is_active()
            && let Some(signer) = directory.find_participant_index(batch.signer())
            && let Ok(trades) = batch.resolve_trades(context.chain, directory)
        {
            let indexes = (0..batch.trade_count()).map(|index| trades.get_indexes(index));
            let parties = indexes.map(|indexes| [indexes.buyer, indexes.seller]);
            let has_full_share = self.mempool.has_full_share(batch.signer(), capacity);
            self.overload.record_batch(now, signer, parties, has_full_share, capacity);
        }
    }

    pub fn handle_streamed_batches(
        &mut self,
        context: &Context,
        replica: &Replica,
        batches: &[Arc<Batch>],
    ) {
        self.stream.remove_batches(batches);
        for batch in batches {
            self.insert_forwarded_batch(context, replica, batch);
        }
    }

    pub fn handle_backlog(&mut self, context: &Context, replica: &Replica, batch: Arc<Batch>) {
        if self.insert_forwarded_batch(context, replica, &batch) {
            self.stream.push_backlog(batch, false);
        }
    }

    /// Returns whether `batch` was queued. Its sender has acknowledged it, so the limits are looser.
    /// An invalid batch is dropped without a penalty, because its sender may have another directory.
    fn insert_forwarded_batch(
        &mut self,
        context: &Context,
        replica: &Replica,
        batch: &Arc<Batch>,
    ) -> bool {
        let chain = context.chain;
        let expiry_check =
            check_expiry(chain, replica, batch, context.now.wall + context.timing.max_block_age);
        let is_admitted = !self.mempool.is_known(batch)
            && expiry_check.is_ok()
            && self.mempool.has_capacity(
                batch.signer(),
                2 * get_mempool_capacity(context, replica),
                2 * MAX_MEMPOOL_SIZE,
            )
            && batch.verify(chain, &replica.directory).is_ok();
        if is_admitted {
            self.queue_batch(context, replica, batch);
        }
        is_admitted
    }

    /// Drops the batches of each participant whose key has been rotated.
    pub fn handle_directory(&mut self, old: &Directory, new: &Directory) {
        if old.digest() != new.digest() {
            for (before, after) in old.participants().iter().zip(new.participants()) {
                if before.public_key != after.public_key {
                    self.mempool.remove_signer(before.name);
                }
            }
        }
    }
}

/// Only a final block makes a batch expire, because this node's clock may be wrong and a client
/// acts on the refusal. `now` limits how far ahead the expiry may be.
fn check_expiry(
    chain: &Chain,
    replica: &Replica,
    batch: &Batch,
    now: Timestamp,
) -> Result<(), BatchError> {
    let next_slot = replica.certificates.final_block().slot.next();
    batch.check_expiry(chain, chain.get_slot_at(now).min(batch.expiry_slot()).max(next_slot))
}

fn get_mempool_capacity(context: &Context, replica: &Replica) -> usize {
    let capacity = MEMPOOL_BLOCK_COUNT * get_size_limit(context, replica);
    capacity.min(MAX_MEMPOOL_CAPACITY).max(context.chain.parameters().base_block_size as usize)
}
