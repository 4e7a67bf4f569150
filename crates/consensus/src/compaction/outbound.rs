//! Turns a block that leaves this node into a compact block, and the batches that must precede it.

use std::sync::Arc;

use hinterland_types::{Batch, Block};

use super::CompactionLayer;
use super::pool::compute_digest;
use crate::{CompactBlock, Instant, MAX_STREAM_MESSAGE_BYTES, Message};

impl CompactionLayer {
    /// Returns the batches that have to be streamed ahead of `message`.
    pub(super) fn compact_message(
        &mut self,
        now: Instant,
        message: &mut Message,
    ) -> Vec<Arc<Batch>> {
        match message {
            Message::Batches(batches) => self.pool.insert_batches(self.node, batches),
            Message::Block(block) if self.may_compact(now, block) => {
                let batch_digests: Vec<_> =
                    block.batches().iter().map(|b| compute_digest(b)).collect();
                let is_own = self.node == block.header().producer.into();
                let is_streamed = |digest| {
                    let source = self.pool.get_source(digest);
                    source.is_some_and(|source| source == self.node || now >= self.restreams_until)
                };
                let entries = block.batches().iter().zip(&batch_digests);
                let unsent = entries.filter(|(_, d)| is_own && !is_streamed(d));
                let unsent: Vec<_> = unsent.map(|(batch, _)| batch.clone()).collect();
                self.pool.insert_batches(self.node, &unsent);
                let header = block.signed_header().clone();
                *message = Message::CompactBlock(Arc::new(CompactBlock { header, batch_digests }));
                return unsent;
            }
            _ => {}
        }
        Vec::new()
    }

    /// A standby may propose a small block during a stall, which leaves no time for a fetch.
    fn may_compact(&self, now: Instant, block: &Block) -> bool {
        let header = block.header();
        let is_timely = now < self.late_at && self.node == header.producer.into();
        (is_timely || header.confirmation_count > self.timing.stall_block_size)
            && block.batches().len() <= self.chain.parameters().max_block_size as usize
    }
}

/// Divides `batches` into the messages of a stream.
pub(crate) fn split_batches(batches: Vec<Arc<Batch>>) -> impl Iterator<Item = Vec<Arc<Batch>>> {
    let mut batches = batches.into_iter();
    std::iter::from_fn(move || {
        let (mut message, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_STREAM_MESSAGE_BYTES
            && let Some(batch) = batches.next()
        {
            byte_count += batch.encoded_length();
            message.push(batch);
        }
        (!message.is_empty()).then_some(message)
    })
}
