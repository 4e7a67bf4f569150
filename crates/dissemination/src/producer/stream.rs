//! Sends each chunk of the producer's stream to two relays per group.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Hash, NodeId, ProducerIndex, SigningKey};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::quorum::{QuorumTracker, get_round_trip};
use crate::chunk::ChunkWriter;
use crate::context::Context;
use crate::store::{ChunkStore, Run, Stream};
use crate::{
    BASE_CHUNK_BYTES, Chunk, DataMessage, Lag, MAX_CHUNK_BYTES, RelayDuty, StreamId, StreamStatus,
};

/// The bounds on the time for which a partial chunk waits for further batches. The lower one grows with the
/// length of the chunks.
const MIN_FLUSH_DELAY: Duration = Duration::from_millis(3);
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(100);
/// The time in which a relay sends a chunk to its group.
const MAX_FORWARDING_TIME_MS: usize = 25;
/// The time within which each relay gets a chunk. TCP resets the congestion window of a connection that is
/// idle for longer.
const MAX_IDLE_TIME_MS: usize = 200;
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// In a group with fewer connected validators, a second relay would save almost no copies.
const MIN_RELAY_COUNT: usize = 4;
/// Up to this rate of the stream, each member of such a group gets a copy. Above it the validators take
/// turns as the only relay, because one connection carries only 2.5 Mbit/s over 80 ms with 0.5% loss.
const MAX_DIRECT_BYTES_PER_S: usize = 250_000;

pub(super) struct OwnStream {
    pub id: StreamId,
    writer: ChunkWriter,
    /// The rest of the latest run, which waits for room in the window.
    unsent_chunks: VecDeque<Arc<Chunk>>,
    /// The number of sent chunks at the latest periodic status, and at the one before.
    status_counts: [u64; 2],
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

    pub fn send_status_if_due(&mut self, context: &mut Context, store: &mut ChunkStore) {
        if context.now() >= self.next_status_at {
            self.next_status_at = context.now() + STATUS_INTERVAL;
            self.status_counts = [self.count_sent_chunks(), self.status_counts[0]];
            store.handle_status(context.now(), self.create_status());
            let peers = context.peers().to_vec();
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
        let slack = context
            .get_time_to_next_slot()
            .saturating_sub(context.directory.settings().network_delay());
        let min_delay = MIN_FLUSH_DELAY * (self.writer.chunk_bytes / BASE_CHUNK_BYTES) as u32;
        (slack / 2).clamp(min_delay, MAX_FLUSH_DELAY)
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
        let turn = chunk.id().index as usize;
        let get_first = |group: &Vec<NodeId>| group[turn % group.len()];
        let get_second = |group: &Vec<NodeId>| group[get_second_index(turn, group.len())];
        let large_groups = relays.groups.iter().filter(|group| group.len() >= MIN_RELAY_COUNT);
        for (recipients, duty) in [
            (relays.groups.iter().map(get_first).collect(), RelayDuty::Forward),
            (relays.direct_recipients.clone(), RelayDuty::None),
            (large_groups.map(get_second).collect(), RelayDuty::Announce),
        ] {
            context.send_message(recipients, DataMessage::Chunk(chunk.clone(), duty));
        }
        chunk.payload.len()
    }
}

/// Returns the index of the second relay of the chunk whose first relay is at `turn % relay_count`.
///
/// The two are at least a third of the rotation apart, because two chunks in quick succession exceed the
/// congestion window of an idle connection. The distance varies, because the second relay serves the group
/// when the first is slow, so in a fixed pair each would keep the other overloaded.
fn get_second_index(turn: usize, relay_count: usize) -> usize {
    let min_distance = relay_count.div_ceil(3);
    let distance = min_distance + turn / relay_count % (relay_count + 1 - 2 * min_distance);
    (turn + distance) % relay_count
}

/// The nodes to which the producer sends chunks.
#[derive(Default)]
pub(super) struct Relays {
    /// The validators of each group that take turns as its relays.
    groups: Vec<Vec<NodeId>>,
    /// The members of the groups that have too few of them.
    direct_recipients: Vec<NodeId>,
}

impl Relays {
    /// Selects the validators of each group that keep up with the stream about as well as its fastest
    /// quarter. One relay with a queue would delay the whole group, whose positions wait for each chunk.
    ///
    /// Each stream has its own random order. Only a later chunk reveals a loss, so faulty relays must not
    /// be able to follow each other.
    pub fn select(
        context: &Context,
        quorum: &QuorumTracker,
        id: StreamId,
        stream: &Stream,
    ) -> Self {
        let mut random = ChaCha8Rng::from_seed(Hash::of_value("hinterland/relay-order", &id).0);
        // Saturated links delay every validator, and need every relay.
        let max_lag = get_round_trip(context) * if quorum.is_saturated(context) { 4 } else { 1 };
        let get_time = |validator| quorum.get_acknowledged_time(id, stream, validator);
        let is_fast = quorum.get_bytes_per_s(id) > MAX_DIRECT_BYTES_PER_S;
        let min_relay_count = if is_fast { 2 } else { MIN_RELAY_COUNT };
        let mut selected = Self::default();
        for group in context.topology.groups() {
            let mut relays = group.validators.clone();
            relays.shuffle(&mut random);
            relays.retain(|&validator| context.receives_streams(validator));
            // The others then relay at most twice as much.
            let is_current =
                |validator: &NodeId| context.lags.get_peer_lag(*validator) == Lag::None;
            if relays.iter().copied().filter(is_current).count()
                >= MIN_RELAY_COUNT.max(relays.len() / 2)
            {
                relays.retain(is_current);
            }
            let mut times: Vec<_> = relays.iter().copied().map(get_time).collect();
            let is_small = times.len() < MIN_RELAY_COUNT;
            let fastest_count = if is_small { 1 } else { MIN_RELAY_COUNT.max(times.len() / 4) };
            if let Some(index) = times.len().checked_sub(fastest_count) {
                let min_time = *times.select_nth_unstable(index).1 - max_lag;
                relays.retain(|&relay| get_time(relay) >= min_time);
            }
            if relays.len() < min_relay_count {
                selected.direct_recipients.extend(
                    group.iter_members().filter(|&member| context.receives_streams(member)),
                );
            } else {
                selected.groups.push(relays);
            }
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn five_consecutive_chunks_use_ten_relays_and_each_relay_has_many_second_relays() {
        let list_relays = |turn| [turn % 25, get_second_index(turn, 25)];
        let count_relays = |turn| BTreeSet::from_iter((turn..turn + 5).flat_map(list_relays)).len();
        // The distance returns to its minimum after 200 chunks.
        assert_eq!((0..=195).map(count_relays).min(), Some(10));
        let second_relays = (0..8).map(|rotation| get_second_index(25 * rotation, 25));
        assert_eq!(Vec::from_iter(second_relays), Vec::from_iter(9..=16));
    }
}
