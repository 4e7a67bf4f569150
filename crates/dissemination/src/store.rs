//! The chunks of every stream.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Hash, Parameters, ProducerIndex};

use crate::chunk::decode_run;
use crate::context::Context;
use crate::manifest_relay::SequenceWindow;
use crate::{Chunk, ChunkId, MAX_RUN_BYTES, StreamId, StreamOffset, StreamStatus};

/// The current stream of a producer, and the one before its restart.
pub(crate) const MAX_STREAMS_PER_PRODUCER: usize = 2;
/// The least age at which a chunk that is no longer needed is dropped. Until then it serves the
/// nodes that lag.
const RETENTION_TIME: Duration = Duration::from_secs(1);
/// A stream is dropped after this long without a status or a new chunk.
const STREAM_TIMEOUT: Duration = Duration::from_secs(10);
/// The store holds this much per confirmation of `max_block_size`: 256 MB by default.
const CAPACITY_BYTES_PER_CONFIRMATION: usize = 512;
/// After large blocks it holds up to twice that. A confirmation takes about 200 bytes, and honest streams then
/// hold 2.25 times `max_block_size` of backlog, and the final blocks that it overlaps.
const MAX_CAPACITY_FACTOR: usize = 2;
/// The size of the largest final block loses this fraction with each later one.
const BLOCK_SIZE_DECAY_DIVISOR: u32 = 16;
const MIN_CAPACITY_BYTES: usize = 64 << 20;
/// The estimated memory of a chunk without its payload, with its entries in the collections.
const CHUNK_OVERHEAD_BYTES: usize = 1_024;

/// Estimates the memory of the decoded `batch`, its digests and its entries in a producer's pool.
fn estimate_bytes(batch: &Batch) -> usize {
    1_536 + batch.encoded_length() + 80 * (batch.trade_count() + batch.name_count())
}

pub(crate) struct StoredChunk {
    pub chunk: Arc<Chunk>,
    pub digest: Hash,
    /// In the node's own stream, when the chunk was sent.
    pub arrived_at: Instant,
    /// When the node learned that the chunk exists.
    pub known_at: Instant,
    /// Whether this chunk ends a run that the store has decoded.
    has_batches: bool,
    memory_bytes: usize,
    /// Whether a peer has been asked for the chunk.
    pub was_requested: bool,
    /// Whether the group has had the chunk from a relay.
    pub is_relayed: bool,
    /// Whether the producer has made this node the second relay. A repetition must cause no further copy.
    pub is_second_relay: bool,
    /// Likewise for the first member of a row.
    pub is_passed_to_row: bool,
}

impl StoredChunk {
    pub fn batches(&self) -> &[Arc<Batch>] {
        self.chunk.batches.get().filter(|_| self.has_batches).map_or(&[], Vec::as_slice)
    }
}

/// The batches of consecutive chunks.
pub(crate) struct Run {
    pub stream: StreamId,
    pub indexes: Range<u64>,
    pub last_digest: Hash,
    pub batches: Vec<Arc<Batch>>,
}

#[derive(Default)]
pub(crate) struct Stream {
    pub chunks: BTreeMap<u64, StoredChunk>,
    pub first_needed: u64,
    pub position: StreamOffset,
    /// The number of chunks that are known to exist.
    pub known_count: u64,
    /// The `sequence` of each signed manifest that has arrived.
    pub manifest_sequences: SequenceWindow,
    active_at: Instant,
    memory_bytes: usize,
}

impl Stream {
    /// Returns the first index that is needed and not covered by the position.
    pub fn get_resume_index(&self) -> u64 {
        self.position.chunk_count.max(self.first_needed)
    }

    /// Returns the payload bytes of the held chunks at `indexes`.
    pub fn count_bytes(&self, indexes: Range<u64>) -> usize {
        let chunks = self.chunks.range(indexes.start..indexes.end.max(indexes.start));
        chunks.map(|(_, stored)| stored.chunk.payload.len()).sum()
    }

    /// Returns whether the chunks at `indexes` are held, and each names the digest of the previous
    /// and its own offset in them. A chunk therefore belongs to one run only.
    fn has_run(&self, indexes: Range<u64>) -> bool {
        let chunks = || self.chunks.range(indexes.clone()).map(|(_, stored)| stored);
        chunks().count() as u64 == indexes.end - indexes.start
            && chunks()
                .map(|stored| stored.chunk.header())
                .all(|header| header.get_run_indexes() == indexes)
            && (chunks().zip(chunks().skip(1)))
                .all(|(previous, next)| next.chunk.header().previous_digest == previous.digest)
    }

    /// Stops at a chunk of another version of the stream, until `first_needed` has passed it.
    fn advance_position(&mut self) {
        while let index = self.get_resume_index()
            && let Some(next) = self.chunks.get(&index)
            && (index == self.first_needed
                || next.chunk.header().previous_digest.truncate() == self.position.digest)
        {
            self.position = StreamOffset { chunk_count: index + 1, digest: next.digest.truncate() };
        }
    }

    pub fn raise_first_needed(&mut self, first_needed: u64) {
        self.first_needed = self.first_needed.max(first_needed);
        self.advance_position();
    }

    /// Decodes the run of the chunk at `index`, if that has completed it.
    fn decode_run(&mut self, index: u64) -> Option<Run> {
        let header = self.chunks[&index].chunk.header();
        let indexes = header.get_run_indexes();
        let last_index = indexes.end - 1;
        let last = self.chunks.get(&last_index).filter(|last| !last.has_batches)?;
        if !self.has_run(indexes.clone()) {
            return None;
        }
        let batches = last.chunk.batches.get_or_init(|| {
            let chunks = self.chunks.range(indexes.clone());
            let payloads = Vec::from_iter(chunks.map(|(_, stored)| &stored.chunk.payload[..]));
            let is_compressed = last.chunk.header().is_compressed;
            match payloads[..] {
                [payload] => decode_run(payload, is_compressed),
                _ if self.count_bytes(indexes.clone()) > MAX_RUN_BYTES => Vec::new(),
                _ => decode_run(&payloads.concat(), is_compressed),
            }
        });
        let run = Run {
            stream: header.id.stream,
            indexes,
            last_digest: last.digest,
            batches: batches.clone(),
        };
        let memory_bytes: usize = run.batches.iter().map(|batch| estimate_bytes(batch)).sum();
        let last = self.chunks.get_mut(&last_index)?;
        last.has_batches = true;
        last.memory_bytes += memory_bytes;
        self.memory_bytes += memory_bytes;
        Some(run)
    }

    fn remove_oldest_chunk(&mut self) {
        if let Some((_, removed)) = self.chunks.pop_first() {
            self.memory_bytes -= removed.memory_bytes;
        }
    }
}

#[derive(Default)]
pub(crate) struct ChunkStore {
    pub streams: BTreeMap<StreamId, Stream>,
    /// The greatest `confirmation_count` of the final blocks, decayed.
    peak_block_size: u32,
}

impl ChunkStore {
    pub fn record_final_block(&mut self, confirmation_count: u32) {
        let decayed = self.peak_block_size - self.peak_block_size / BLOCK_SIZE_DECAY_DIVISOR;
        self.peak_block_size = decayed.max(confirmation_count);
    }

    /// The backlog follows the limit on the next block, so batches that never execute do not raise the capacity.
    fn get_capacity_bytes(&self, parameters: &Parameters) -> usize {
        let size_limit = parameters.get_block_size_limit([self.peak_block_size]) as usize;
        let size = (MAX_CAPACITY_FACTOR * size_limit).max(parameters.max_block_size as usize);
        (size * CAPACITY_BYTES_PER_CONFIRMATION).max(MIN_CAPACITY_BYTES)
    }

    pub fn find_chunk(&self, id: ChunkId) -> Option<&StoredChunk> {
        self.streams.get(&id.stream)?.chunks.get(&id.index)
    }

    pub fn find_chunk_mut(&mut self, id: ChunkId) -> Option<&mut StoredChunk> {
        self.streams.get_mut(&id.stream)?.chunks.get_mut(&id.index)
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        let chunks = self.streams.values().flat_map(|stream| stream.chunks.values());
        chunks.flat_map(StoredChunk::batches)
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.streams.values().map(|stream| stream.memory_bytes).sum()
    }

    /// Applies the status that its producer has sent, which may begin a stream.
    pub fn handle_status(&mut self, now: Instant, status: StreamStatus) {
        let stream = self.streams.entry(status.stream).or_default();
        stream.active_at = now;
        stream.known_count = stream.known_count.max(status.sent_count);
        stream.raise_first_needed(status.first_needed);
        let is_sibling = |id: &StreamId| id.producer == status.stream.producer;
        if self.streams.keys().filter(|id| is_sibling(id)).count() > MAX_STREAMS_PER_PRODUCER {
            let others =
                self.streams.iter().filter(|(id, _)| is_sibling(id) && **id != status.stream);
            let (&oldest, _) = others.min_by_key(|(_, s)| s.active_at).expect("there are others");
            self.streams.remove(&oldest);
        }
    }

    /// Stores a new, verified chunk of a known stream. Returns the run that it completes.
    pub fn insert_chunk(&mut self, context: &mut Context, chunk: Arc<Chunk>) -> Option<Run> {
        let ChunkId { stream, index } = chunk.id();
        let first_needed = chunk.header().first_needed;
        let stream = self.streams.get_mut(&stream).expect("the stream of the chunk is known");
        let stored = StoredChunk {
            digest: context.chain.compute_digest(chunk.header()),
            arrived_at: context.now(),
            known_at: context.now(),
            has_batches: false,
            memory_bytes: CHUNK_OVERHEAD_BYTES + chunk.payload.len(),
            was_requested: false,
            is_relayed: false,
            is_second_relay: false,
            is_passed_to_row: false,
            chunk,
        };
        stream.memory_bytes += stored.memory_bytes;
        stream.chunks.insert(index, stored);
        stream.active_at = context.now();
        stream.known_count = stream.known_count.max(index + 1);
        stream.raise_first_needed(first_needed);
        stream.decode_run(index)
    }

    /// Drops the oldest chunks of the producers that use the most memory, until the store is within
    /// its capacity. Flow control bounds this node's own stream instead. Returns whether it has.
    pub fn evict_chunks(&mut self, context: &mut Context) -> bool {
        let capacity = self.get_capacity_bytes(context.chain.parameters());
        let mut has_evicted = false;
        while self.count_memory_bytes() > capacity {
            let mut usage = BTreeMap::<ProducerIndex, usize>::new();
            for (id, stream) in &self.streams {
                *usage.entry(id.producer).or_default() += stream.memory_bytes;
            }
            let streams = (self.streams.iter_mut()).filter(|(id, stream)| {
                context.node != id.producer.into() && stream.memory_bytes > 0
            });
            let Some((_, largest)) =
                streams.max_by_key(|(id, s)| (usage[&id.producer], s.memory_bytes))
            else {
                break;
            };
            largest.remove_oldest_chunk();
            context.counters.evicted_chunk_count += 1;
            has_evicted = true;
        }
        has_evicted
    }

    /// Drops the chunks that are no longer needed, and the streams of the producers that are gone.
    pub fn remove_obsolete_chunks(&mut self, now: Instant) {
        self.streams.retain(|_, stream| now < stream.active_at + STREAM_TIMEOUT);
        for stream in self.streams.values_mut() {
            while let Some((&index, oldest)) = stream.chunks.first_key_value()
                && index < stream.first_needed
                && now >= oldest.arrived_at + RETENTION_TIME
            {
                stream.remove_oldest_chunk();
            }
        }
    }
}
