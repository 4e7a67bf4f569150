//! The two forms in which a block travels without its batches.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Batch, BatchId, Signature, SignedHeader};

use crate::StreamId;

/// A block as its header and the parts of the streams that hold its batches.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub header: SignedHeader,
    /// In order of execution. The ranges of one stream ascend without overlap, so that a short
    /// manifest cannot describe a long block of copies.
    pub ranges: Vec<ChunkRange>,
}

impl Manifest {
    pub(crate) fn count_bytes(&self) -> usize {
        borsh::object_length(self).expect("a manifest has an encoding")
    }
}

/// Consecutive whole runs of one stream.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRange {
    pub stream: StreamId,
    pub indexes: Range<u64>,
    /// The first 16 bytes of the digest of the last chunk, which reveal another version of the stream.
    pub last_digest: u128,
    /// One bit per batch of those runs, least significant first, set if the block includes it.
    pub inclusions: Vec<u8>,
}

impl ChunkRange {
    pub(crate) fn includes_batch(&self, batch_index: usize) -> bool {
        self.inclusions.get(batch_index / 8).is_some_and(|byte| byte >> (batch_index % 8) & 1 == 1)
    }

    pub(crate) fn include_batch(&mut self, batch_index: usize) {
        self.inclusions.resize(self.inclusions.len().max(batch_index / 8 + 1), 0);
        self.inclusions[batch_index / 8] |= 1 << (batch_index % 8);
    }
}

/// Identifies a batch with its signature, because its signer can sign one batch id in many ways.
pub type BatchKey = (BatchId, Signature);

pub(crate) fn get_batch_key(batch: &Batch) -> BatchKey {
    (batch.id(), batch.signature())
}

/// A block as its header and the list that `payload_root` commits to. It needs no stream, and lets
/// a node fetch the batches from several peers and check each on arrival.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadIndex {
    pub header: SignedHeader,
    pub batch_keys: Vec<BatchKey>,
    /// The batches themselves if the block is small, which saves a round trip.
    pub batches: Vec<Arc<Batch>>,
}
