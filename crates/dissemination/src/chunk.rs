//! The unit in which a stream is signed, relayed, acknowledged and repaired.
//!
//! A *run* is a sequence of whole batches. It fills one chunk, or several consecutive ones if it is
//! longer, so it decodes without any earlier part of the stream.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    Batch, Chain, ChainId, Hash, ProducerIndex, PublicKey, Signable, Signature, SigningKey,
    append_encoding,
};

use crate::compression::{compress_run, decompress_run};

/// A relay takes about 25 ms to send this to its group at 100 Mbit/s, and TCP's initial congestion
/// window holds it.
pub const BASE_CHUNK_BYTES: usize = 12_000;
/// Only fast streams exceed `BASE_CHUNK_BYTES`. At this length, the signature and the system calls of a
/// chunk cost a third as much as its decoding.
pub const MAX_CHUNK_BYTES: usize = 8 * BASE_CHUNK_BYTES;
/// Enough for the largest transaction, which is longer than a batch of trades.
pub const MAX_RUN_CHUNKS: usize = 32;
pub const MAX_RUN_BYTES: usize = MAX_RUN_CHUNKS * BASE_CHUNK_BYTES;

/// A stream lasts as long as its producer's process. The producer names the key to each peer over
/// their authenticated connection, so a relay can neither forge a stream nor revive an old one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct StreamId {
    pub producer: ProducerIndex,
    /// Signs the stream's chunks and relayed manifests, and nothing else.
    pub key: PublicKey,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChunkId {
    pub stream: StreamId,
    pub index: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkHeader {
    pub id: ChunkId,
    /// The digest of the previous chunk's header.
    pub previous_digest: Hash,
    /// The first chunk with a batch that its producer has not seen executed. A node that has missed
    /// data resumes there.
    pub first_needed: u64,
    /// The number of chunks of the same run before and after this one.
    pub preceding_count: u8,
    pub following_count: u8,
    /// Whether the payloads of the run are compressed together. Its last chunk decides.
    pub is_compressed: bool,
    pub payload_digest: Hash,
}

impl ChunkHeader {
    /// Returns the indexes of the chunks of its run. The header must have been verified.
    pub(crate) fn get_run_indexes(&self) -> Range<u64> {
        let index = self.id.index;
        index - u64::from(self.preceding_count)..index + u64::from(self.following_count) + 1
    }
}

impl Signable for ChunkHeader {
    const DOMAIN: &'static str = "hinterland/chunk";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedChunkHeader {
    pub header: ChunkHeader,
    pub signature: Signature,
}

impl SignedChunkHeader {
    pub fn verify(&self, chain: &Chain) -> bool {
        let ChunkHeader { id, first_needed, preceding_count, following_count, .. } = self.header;
        usize::from(preceding_count) + usize::from(following_count) < MAX_RUN_CHUNKS
            && first_needed <= id.index
            && (u64::from(preceding_count)..u64::MAX / 2).contains(&id.index)
            && chain.verify(id.stream.key, &self.header, self.signature)
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub signed: SignedChunkHeader,
    pub payload: Vec<u8>,
    /// The batches of the run that this chunk ends, once they are decoded. The hash chain makes
    /// them a function of this chunk's header.
    #[borsh(skip)]
    pub(crate) batches: OnceLock<Vec<Arc<Batch>>>,
    /// The chain on which [`Chunk::prepare`] has found this value valid.
    #[borsh(skip)]
    verified_chain: OnceLock<ChainId>,
}

impl Chunk {
    pub fn new(signed: SignedChunkHeader, payload: Vec<u8>) -> Self {
        Self { signed, payload, batches: OnceLock::new(), verified_chain: OnceLock::new() }
    }

    pub fn header(&self) -> &ChunkHeader {
        &self.signed.header
    }

    pub fn id(&self) -> ChunkId {
        self.header().id
    }

    pub fn verify(&self, chain: &Chain) -> bool {
        self.verified_chain.get() == Some(&chain.id())
            || (self.payload.len() <= MAX_CHUNK_BYTES
                && compute_payload_digest(&self.payload) == self.header().payload_digest
                && self.signed.verify(chain))
    }

    /// Verifies a received chunk and, if it is a whole run, decodes it. The data path then repeats neither, so
    /// this can run on another thread. The chunk must not be modified afterwards.
    pub fn prepare(&self, chain: &Chain) {
        if !self.verify(chain) {
            return;
        }
        self.verified_chain.get_or_init(|| chain.id());
        if self.header().get_run_indexes().count() == 1 {
            self.batches.get_or_init(|| decode_run(&self.payload, self.header().is_compressed));
        }
    }
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Self) -> bool {
        (&self.signed, &self.payload) == (&other.signed, &other.payload)
    }
}

impl Eq for Chunk {}

/// Cuts runs into the signed chunks of one stream.
#[derive(Clone)]
pub(crate) struct ChunkWriter {
    pub id: StreamId,
    pub key: SigningKey,
    pub chunk_count: u64,
    last_digest: Hash,
    pub first_needed: u64,
    compresses_runs: bool,
    /// The payload that the next run aims at. A chunk may exceed it by as much as it exceeds `BASE_CHUNK_BYTES`.
    pub chunk_bytes: usize,
    /// The length of the encoded batches that are expected to fit into `BASE_CHUNK_BYTES`.
    pub run_capacity_bytes: usize,
}

impl ChunkWriter {
    pub fn new(producer: ProducerIndex, key: SigningKey, compresses_runs: bool) -> Self {
        let id = StreamId { producer, key: key.public_key() };
        Self {
            id,
            key,
            chunk_count: 0,
            last_digest: Hash::ZERO,
            first_needed: 0,
            compresses_runs,
            chunk_bytes: BASE_CHUNK_BYTES,
            run_capacity_bytes: BASE_CHUNK_BYTES,
        }
    }

    /// Follows the compression ratio, with a margin of 1/16. Longer runs have more weight.
    fn update_run_capacity(&mut self, encoded_length: usize, payload_length: usize) {
        let sample =
            (BASE_CHUNK_BYTES * 15 / 16 * encoded_length / payload_length).max(BASE_CHUNK_BYTES);
        let previous_weight = 4 * self.chunk_bytes;
        self.run_capacity_bytes = (self.run_capacity_bytes * previous_weight
            + sample * encoded_length)
            / (previous_weight + encoded_length);
    }

    /// Returns the chunks of the run of `batches`, which are of about equal length.
    pub fn write_run(&mut self, chain: &Chain, batches: &[Arc<Batch>]) -> Vec<Chunk> {
        let encoded_length = batches.iter().map(|batch| batch.encoded_length()).sum();
        let compressed =
            self.compresses_runs.then(|| compress_run(batches, encoded_length)).flatten();
        let is_compressed = compressed.is_some();
        let payload = compressed.unwrap_or_else(|| {
            let mut encoded_run = Vec::with_capacity(encoded_length);
            batches.iter().for_each(|batch| append_encoding(&mut encoded_run, batch));
            encoded_run
        });
        self.update_run_capacity(encoded_length, payload.len());
        // A run of one chunk costs every node one signature, and can be decoded by `Chunk::prepare`.
        let max_length = (2 * self.chunk_bytes - BASE_CHUNK_BYTES).min(MAX_CHUNK_BYTES);
        let count = payload.len().div_ceil(max_length);
        let write_chunk = |(preceding_count, payload): (u8, &[u8])| {
            let header = ChunkHeader {
                id: ChunkId { stream: self.id, index: self.chunk_count },
                previous_digest: self.last_digest,
                first_needed: self.first_needed,
                preceding_count,
                following_count: count as u8 - 1 - preceding_count,
                is_compressed,
                payload_digest: compute_payload_digest(payload),
            };
            self.chunk_count += 1;
            self.last_digest = chain.compute_digest(&header);
            let signature = chain.sign(&self.key, &header);
            Chunk::new(SignedChunkHeader { header, signature }, payload.to_vec())
        };
        (0..).zip(payload.chunks(payload.len().div_ceil(count))).map(write_chunk).collect()
    }
}

pub fn compute_payload_digest(payload: &[u8]) -> Hash {
    Hash(blake3::hash(payload).into())
}

/// Returns the batches at the start of `payload`, up to the first that is malformed. A compressed
/// payload has all of its batches or none.
pub(crate) fn decode_run(mut payload: &[u8], is_compressed: bool) -> Vec<Arc<Batch>> {
    if is_compressed {
        return decompress_run(payload).unwrap_or_default();
    }
    std::iter::from_fn(|| Batch::deserialize(&mut payload).ok().map(Arc::new)).collect()
}
