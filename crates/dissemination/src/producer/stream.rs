//! Writes the producer's stream, and sends its chunks and statuses.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, NodeId, ProducerIndex, Role, SigningKey};

use super::quorum::QuorumTracker;
use super::relays::Relays;
use crate::chunk::ChunkWriter;
use crate::context::Context;
use crate::store::{ChunkStore, Run};
use crate::{
    BASE_CHUNK_BYTES, Chunk, DataMessage, MAX_CHUNK_BYTES, Manifest, ManifestStatement,
    SignedManifest, StreamId, StreamStatus,
};

/// The bounds on the time for which a partial chunk waits for further batches. The lower one grows with the
/// length of the chunks.
const MIN_FLUSH_DELAY: Duration = Duration::from_millis(3);
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(100);
/// With this many members, batches arrive in every `MIN_FLUSH_DELAY` before a slot. Allowing for a distant
/// primary then doubles the chunks, so a network of one region allows only `LOCAL_PRIMARY_DELAY`.
const MIN_CROWDED_MEMBER_COUNT: usize = 500;
const LOCAL_PRIMARY_DELAY: Duration = Duration::from_millis(5);
/// The time in which a relay sends a chunk to its group.
const MAX_FORWARDING_TIME_MS: usize = 25;
/// The time within which each relay gets a chunk. TCP resets the congestion window of a connection that is
/// idle for longer.
const MAX_IDLE_TIME_MS: usize = 200;
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// In a large network, a validator that has acknowledged the stream gets one in this many statuses, which
/// keeps an idle stream from its timeout.
const STATUS_TURN_COUNT: u16 = 8;

pub(super) struct OwnStream {
    pub id: StreamId,
    writer: ChunkWriter,
    /// The rest of the latest run, which waits for room in the window.
    unsent_chunks: VecDeque<Arc<Chunk>>,
    /// The number of sent chunks at the latest periodic status, and at the one before.
    status_counts: [u64; 2],
    status_turn: u16,
    manifest_sequence: u64,
    pub next_status_at: Instant,
}

impl OwnStream {
    pub fn new(producer: ProducerIndex, key: SigningKey, compresses_runs: bool) -> Self {
        let writer = ChunkWriter::new(producer, key, compresses_runs);
        Self {
            id: writer.id,
            writer,
            unsent_chunks: VecDeque::new(),
            status_counts: [0; 2],
            status_turn: 0,
            manifest_sequence: 0,
            next_status_at: Instant::default(),
        }
    }

    /// With `None`, no chunk so far is needed.
    pub fn set_first_needed(&mut self, index: Option<u64>) {
        self.writer.first_needed = index.unwrap_or(self.writer.chunk_count);
    }

    pub fn create_status(&self) -> StreamStatus {
        StreamStatus {
            stream: self.id,
            first_needed: self.writer.first_needed,
            sent_count: self.status_counts[1],
        }
    }

    pub fn send_status_if_due(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        quorum: &QuorumTracker,
    ) {
        if context.now() >= self.next_status_at {
            self.next_status_at = context.now() + STATUS_INTERVAL;
            self.status_counts = [self.count_sent_chunks(), self.status_counts[0]];
            store.handle_status(context.now(), self.create_status());
            self.status_turn = (self.status_turn + 1) % STATUS_TURN_COUNT;
            let needs_status = |&peer: &NodeId| {
                peer.role != Role::Validator
                    || !context.topology.is_large()
                    || peer.index % STATUS_TURN_COUNT == self.status_turn
                    || quorum.get_matched_count(self.id, peer) < self.status_counts[1]
            };
            let peers = context.peers().iter().copied().filter(needs_status).collect();
            context.send_message(peers, DataMessage::StreamStatus(self.create_status()));
        }
    }

    /// Estimates the length of the encoded batches that `payload_bytes` of chunks carry.
    pub fn estimate_batch_bytes(&self, payload_bytes: usize) -> usize {
        payload_bytes * self.writer.run_capacity_bytes / BASE_CHUNK_BYTES
    }

    /// Estimates the length of the encoded batches that fill a chunk.
    pub fn estimate_run_bytes(&self) -> usize {
        self.estimate_batch_bytes(self.writer.chunk_bytes)
    }

    /// Every node pays a signature, a wake-up and a write per chunk, so chunks are as long as the
    /// acknowledged rates allow. See `journal/data-path/chunk-size.md`.
    pub fn update_chunk_bytes(&mut self, context: &Context, quorum: &QuorumTracker) {
        let groups = context.topology.groups().iter();
        let relay_count = groups.map(|group| group.validators.len()).fold(1, usize::max);
        // A relay forwards one in `relay_count` chunks of all streams, and has kept up with them.
        let forwarded_bytes = quorum.iter_rates().sum::<usize>() * MAX_FORWARDING_TIME_MS / 1_000;
        let streamed_bytes = quorum.get_bytes_per_s(self.id) * MAX_IDLE_TIME_MS / 1_000;
        self.writer.chunk_bytes = (forwarded_bytes.min(streamed_bytes) / relay_count)
            .clamp(BASE_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }

    /// Returns how long a partial chunk waits: half of the time that is left to reach a far primary before
    /// the next slot.
    pub fn get_flush_delay(&self, context: &Context) -> Duration {
        let is_crowded = context.directory.participants().len() >= MIN_CROWDED_MEMBER_COUNT;
        let primary_delay = match is_crowded && context.topology.has_single_region() {
            true => LOCAL_PRIMARY_DELAY,
            false => context.directory.settings().network_delay(),
        };
        let slack = context.get_time_to_next_slot().saturating_sub(primary_delay);
        let min_delay = MIN_FLUSH_DELAY * (self.writer.chunk_bytes / BASE_CHUNK_BYTES) as u32;
        (slack / 2).clamp(min_delay, MAX_FLUSH_DELAY)
    }

    pub fn sign_manifest(
        &mut self,
        context: &Context,
        manifest: Arc<Manifest>,
        is_draft: bool,
    ) -> SignedManifest {
        self.manifest_sequence += 1;
        let statement = ManifestStatement {
            stream: self.id,
            sequence: self.manifest_sequence,
            is_draft,
            manifest,
        };
        SignedManifest { signature: context.chain.sign(&self.writer.key, &statement), statement }
    }

    pub fn has_unsent_chunk(&self) -> bool {
        !self.unsent_chunks.is_empty()
    }

    pub fn count_sent_chunks(&self) -> u64 {
        self.writer.chunk_count - self.unsent_chunks.len() as u64
    }

    /// Stores `batches` as one run, whose chunks are then unsent.
    pub fn write_run(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        batches: Vec<Arc<Batch>>,
    ) -> Run {
        let mut chunks = self.writer.write_run(&context.chain, &batches);
        chunks.last_mut().expect("a run has a chunk").batches = batches.into();
        let mut run = None;
        for chunk in chunks.into_iter().map(Arc::new) {
            self.unsent_chunks.push_back(chunk.clone());
            run = store.insert_chunk(context, chunk);
        }
        run.expect("the last chunk completes the run")
    }

    /// Sends the first unsent chunk, and returns the length of its payload.
    pub fn send_chunk(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        relays: &Relays,
    ) -> usize {
        let chunk = self.unsent_chunks.pop_front().expect("a chunk is unsent");
        if let Some(stored) = store.find_chunk_mut(chunk.id()) {
            stored.arrived_at = context.now();
        }
        relays.send_chunk(context, &chunk);
        chunk.payload.len()
    }
}
