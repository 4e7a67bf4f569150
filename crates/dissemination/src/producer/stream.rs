//! Sends each chunk of the producer's stream to two relays per group.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, NodeId, ProducerIndex, RelayGroup, SigningKey};

use super::quorum::QuorumTracker;
use crate::chunk::ChunkWriter;
use crate::context::Context;
use crate::store::{ChunkStore, Run, Stream};
use crate::{Chunk, DataMessage, RelayDuty, StreamId, StreamStatus};

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// A group with fewer connected validators gains little from relays, so each member gets a copy.
const MIN_RELAY_COUNT: usize = 4;

pub(super) struct OwnStream {
    pub id: StreamId,
    writer: ChunkWriter,
    /// The `chunk_count` at the latest periodic status, and at the one before.
    status_counts: [u64; 2],
    pub next_status_at: Instant,
}

impl OwnStream {
    pub fn new(producer: ProducerIndex, key: SigningKey) -> Self {
        let writer = ChunkWriter::new(producer, key);
        Self { id: writer.id, writer, status_counts: [0; 2], next_status_at: Instant::default() }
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
            self.status_counts = [self.writer.chunk_count, self.status_counts[0]];
            store.handle_status(context.now(), self.create_status());
            let peers = context.peers().to_vec();
            context.send_message(peers, DataMessage::StreamStatus(self.create_status()));
        }
    }

    /// Stores and sends `batches` as one run.
    pub fn send_run(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        quorum: &QuorumTracker,
        batches: Vec<Arc<Batch>>,
    ) -> Run {
        let (mut chunks, mut run) = (self.writer.write_run(&context.chain, &batches), None);
        chunks.last_mut().expect("a run has a chunk").batches = batches.into();
        let relays = self.select_relays(context, &store.streams[&self.id], quorum);
        for chunk in chunks.into_iter().map(Arc::new) {
            self.send_chunk(context, &relays, &chunk);
            run = store.insert_chunk(context, chunk);
        }
        run.expect("the last chunk completes the run")
    }

    /// Returns the validators of each group that keep up with the stream about as well as its fastest
    /// quarter. One relay with a queue would delay the whole group, whose positions wait for each chunk.
    fn select_relays(
        &self,
        context: &Context,
        stream: &Stream,
        quorum: &QuorumTracker,
    ) -> Vec<Vec<NodeId>> {
        let max_lag = context.get_acknowledgement_period() + context.get_network_delay();
        let get_time = |validator| quorum.get_acknowledged_time(self.id, stream, validator);
        let select_in_group = |group: &RelayGroup| {
            let mut relays = group.validators.clone();
            relays.retain(|&validator| context.is_connected(validator));
            let mut times: Vec<_> = relays.iter().copied().map(get_time).collect();
            if let Some(index) = times.len().checked_sub(MIN_RELAY_COUNT.max(times.len() / 4)) {
                let min_time = *times.select_nth_unstable(index).1 - max_lag;
                relays.retain(|&relay| get_time(relay) >= min_time);
            }
            relays
        };
        context.topology.groups().iter().map(select_in_group).collect()
    }

    /// Sends `chunk` to two of each group's `relays`, in rotation.
    fn send_chunk(&self, context: &mut Context, relays: &[Vec<NodeId>], chunk: &Arc<Chunk>) {
        let [mut first_relays, mut second_relays, mut others]: [Vec<NodeId>; 3] =
            Default::default();
        for (group, relays) in context.topology.groups().iter().zip(relays) {
            if relays.len() < MIN_RELAY_COUNT {
                others.extend(group.iter_members());
                continue;
            }
            // Each stream starts at another member, and the two relays are far apart in the group.
            let turn = chunk.id().index as usize + usize::from(self.id.producer.0) * 7;
            first_relays.push(relays[turn % relays.len()]);
            second_relays.push(relays[(turn + relays.len() / 2) % relays.len()]);
        }
        let duties = [RelayDuty::Forward, RelayDuty::None, RelayDuty::Announce];
        for (recipients, duty) in [first_relays, others, second_relays].into_iter().zip(duties) {
            context.send_message(recipients, DataMessage::Chunk(chunk.clone(), duty));
        }
    }
}
