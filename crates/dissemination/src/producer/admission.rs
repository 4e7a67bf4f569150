//! Which of the clients' batches enter the queue, and how long the admitted ones have waited.

use std::sync::Arc;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, BatchError, SubmissionError};

use super::queued_batch::QueuedBatch;
use super::{BASE_WINDOW_BYTES, Producer};
use crate::MAX_RUN_BYTES;
use crate::context::Context;
use crate::store::ChunkStore;

/// A signer may queue this many further batches whose counterparts are waiting for them.
const MATCHING_BATCH_COUNT: usize = 4;

impl Producer {
    /// The queues hold about one second of the stream.
    pub fn submit_batch(
        &mut self,
        context: &mut Context,
        batch: Arc<Batch>,
    ) -> Result<(), SubmissionError> {
        let signer = batch.signer();
        let length = batch.encoded_length();
        if length > MAX_RUN_BYTES {
            return Err(BatchError::TooLarge { length }.into());
        }
        let is_streamed =
            self.pool.iter_copies(&batch).any(|((id, _), _)| id.stream == self.stream.id);
        if is_streamed || self.queue.contains_batch(&batch) || self.pool.is_executed(&batch) {
            return Ok(());
        }
        let queued = QueuedBatch::new(context, batch);
        if !self.has_capacity(context, &queued) {
            context.counters.refused_batch_count += 1;
            return Err(SubmissionError::Overloaded {
                signer,
                queued_count: self.queue.count_confirmations(signer),
            });
        }
        if self.queue.ready_bytes() == 0 {
            self.flush_at = context.now() + self.stream.get_flush_delay(context);
        }
        self.queue.push_batch(queued);
        Ok(())
    }

    fn has_capacity(&self, context: &Context, queued: &QueuedBatch) -> bool {
        let batch = &queued.batch;
        let bytes_per_s = self.quorum.get_bytes_per_s(self.stream.id);
        let capacity_bytes = BASE_WINDOW_BYTES + self.stream.estimate_batch_bytes(bytes_per_s);
        // Everyone waits for the largest signers, so their queues must outlast their clients' backoff.
        let share_bytes =
            self.unmatched.get_proportional_share(context, batch.signer(), capacity_bytes);
        if self.queue.has_capacity(batch, capacity_bytes, share_bytes) {
            return true;
        }
        // Batches that are ahead may be waiting for this one, so they must not keep it out.
        let congestion = self.get_congestion(context);
        let is_ahead = |queued: &QueuedBatch| self.unmatched.is_ahead(context, queued, congestion);
        let is_matched = self.unmatched.is_mostly_matched(context, queued);
        let matching_bytes =
            usize::from(is_matched) * MATCHING_BATCH_COUNT * batch.encoded_length();
        !is_ahead(queued)
            && self.queue.is_within_share(
                batch.signer(),
                capacity_bytes,
                share_bytes + matching_bytes,
                is_ahead,
            )
    }

    pub fn find_omission_start(&self, store: &ChunkStore) -> Option<Instant> {
        let oldest = store.streams.keys().filter_map(|&id| self.pool.iter_stream(id, 0).next());
        let streamed_at = oldest.map(|(_, candidate)| candidate.arrived_at).min()?;
        Some(self.get_oldest_admission()?.max(streamed_at))
    }

    pub(super) fn get_oldest_admission(&self) -> Option<Instant> {
        let streamed = self.pool.iter_stream(self.stream.id, 0).next();
        streamed
            .map(|(_, oldest)| oldest.arrived_at)
            .into_iter()
            .chain(self.queue.get_oldest_admission())
            .min()
    }
}
