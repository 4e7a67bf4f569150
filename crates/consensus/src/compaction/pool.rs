//! The batches that producers have streamed and no final block has executed.

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::{Batch, Block, Hash, MAX_BLOCK_BYTES, NodeId};

/// Beyond this much memory for one sender, its oldest batches are dropped. A block that names
/// one of them then needs a fetch. It holds about a million confirmations.
pub(super) const MAX_BYTES_PER_SOURCE: usize = 3 * MAX_BLOCK_BYTES;

/// The same limit while the node downloads a snapshot, and so executes no block.
const MAX_BYTES_PER_SOURCE_IN_IMPORT: usize = 4 << 20;

/// Identifies a batch with its signature, because its signer can sign one batch id in many ways.
pub(super) fn compute_digest(batch: &Batch) -> Hash {
    Hash::of_value("hinterland/signed-batch", &(batch.id(), batch.signature()))
}

/// Estimates the memory of the decoded `batch`, its digests and its entries in the pool.
fn estimate_bytes(batch: &Batch) -> usize {
    2_048 + 2 * batch.encoded_length() + 128 * batch.trade_count()
}

struct PooledBatch {
    batch: Arc<Batch>,
    /// The node that sent it first.
    source: NodeId,
    sequence: u64,
}

#[derive(Default)]
struct Stream {
    /// The digests by `sequence`, which is the order of arrival.
    digests: BTreeMap<u64, Hash>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct BatchPool {
    batches: BTreeMap<Hash, PooledBatch>,
    streams: BTreeMap<NodeId, Stream>,
    last_sequence: u64,
}

impl BatchPool {
    pub fn get_batch(&self, digest: &Hash) -> Option<&Arc<Batch>> {
        self.batches.get(digest).map(|pooled| &pooled.batch)
    }

    pub fn get_source(&self, digest: &Hash) -> Option<NodeId> {
        self.batches.get(digest).map(|pooled| pooled.source)
    }

    pub fn insert_batches(&mut self, source: NodeId, batches: &[Arc<Batch>]) {
        let stream = self.streams.entry(source).or_default();
        for batch in batches {
            self.batches.entry(compute_digest(batch)).or_insert_with_key(|&digest| {
                self.last_sequence += 1;
                stream.digests.insert(self.last_sequence, digest);
                stream.byte_count += estimate_bytes(batch);
                PooledBatch { batch: batch.clone(), source, sequence: self.last_sequence }
            });
        }
        self.drop_oldest(source, |stream, _| stream.byte_count > MAX_BYTES_PER_SOURCE);
    }

    /// Removes the batches that the final `block` has executed or outlived.
    pub fn remove_final_batches(&mut self, block: &Block) {
        block.batches().iter().for_each(|batch| self.remove_batch(compute_digest(batch)));
        for source in self.streams.keys().copied().collect::<Vec<_>>() {
            self.drop_oldest(source, |_, batch| batch.expiry_slot() <= block.header().slot);
        }
    }

    /// Keeps only the batches that the next blocks are likely to name.
    pub fn shrink_for_import(&mut self) {
        for source in self.streams.keys().copied().collect::<Vec<_>>() {
            self.drop_oldest(source, |s, _| s.byte_count > MAX_BYTES_PER_SOURCE_IN_IMPORT);
        }
    }

    fn drop_oldest(&mut self, source: NodeId, must_drop: impl Fn(&Stream, &Batch) -> bool) {
        while let Some(stream) = self.streams.get(&source)
            && let Some((_, &digest)) = stream.digests.first_key_value()
            && must_drop(stream, &self.batches[&digest].batch)
        {
            self.remove_batch(digest);
        }
    }

    fn remove_batch(&mut self, digest: Hash) {
        if let Some(PooledBatch { batch, source, sequence }) = self.batches.remove(&digest) {
            let stream = self.streams.entry(source).or_default();
            stream.digests.remove(&sequence);
            stream.byte_count -= estimate_bytes(&batch);
        }
    }
}
