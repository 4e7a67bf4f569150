//! Drives one node's data path, and writes streams in the name of any producer without flow control.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::{Instant, Time};
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, Fixture};
use hinterland_types::{
    Batch, Block, Chain, Draft, Hash, NodeId, Nonce, ProducerIndex, Regions, SigningKey, Topology,
};

use crate::chunk::ChunkWriter;
use crate::{
    Chunk, ChunkHeader, DataError, DataMessage, Dissemination, ManifestStatement, Output, Setup,
    SignedChunkHeader, SignedManifest, StreamId, StreamStatus, compute_payload_digest,
};

/// A clone continues the same stream in another version.
#[derive(Clone)]
pub struct ScriptedStream {
    writer: ChunkWriter,
}

impl ScriptedStream {
    pub fn new(producer: ProducerIndex, key_seed: u64) -> Self {
        let key = SigningKey::from(Hash::of_value("hinterland/test-stream", &(producer, key_seed)));
        Self { writer: ChunkWriter::new(producer, key, false) }
    }

    pub fn id(&self) -> StreamId {
        self.writer.id
    }

    pub fn set_first_needed(&mut self, first_needed: u64) {
        self.writer.first_needed = first_needed;
    }

    pub fn sign_manifest(&self, chain: &Chain, statement: ManifestStatement) -> DataMessage {
        let signature = chain.sign(&self.writer.key, &statement);
        DataMessage::SignedManifest(SignedManifest { statement, signature }.into())
    }

    /// Returns the status that makes the stream known, and names every chunk so far.
    pub fn create_status(&self) -> DataMessage {
        let ChunkWriter { id, first_needed, chunk_count, .. } = self.writer;
        DataMessage::StreamStatus(StreamStatus {
            stream: id,
            first_needed,
            sent_count: chunk_count,
        })
    }

    /// Returns the chunks of the next run, as a recipient decodes them.
    pub fn write_run(&mut self, chain: &Chain, batches: &[Arc<Batch>]) -> Vec<Arc<Chunk>> {
        self.writer.write_run(chain, batches).into_iter().map(Arc::new).collect()
    }

    /// Returns a chunk of this stream with `payload` and the other fields of `header`.
    pub fn sign_chunk(
        &self,
        chain: &Chain,
        mut header: ChunkHeader,
        payload: Vec<u8>,
    ) -> Arc<Chunk> {
        header.id.stream = self.id();
        header.payload_digest = compute_payload_digest(&payload);
        let signature = chain.sign(&self.writer.key, &header);
        Arc::new(Chunk::new(SignedChunkHeader { header, signature }, payload))
    }
}

/// A data path that is connected to every other node of a fixture, and its outputs so far.
pub struct TestNode {
    pub data_path: Dissemination,
    pub sent_messages: Vec<(NodeId, DataMessage)>,
    /// The assembled blocks, which the node also serves.
    pub blocks: Vec<Arc<Block>>,
    pub drafts: Vec<Draft>,
    /// The number of batches of each verification task.
    pub verification_sizes: Vec<usize>,
    now: Instant,
}

fn get_time(now: Instant) -> Time {
    Time { monotonic: now, wall: FIXTURE_GENESIS_TIME + now.0 }
}

impl TestNode {
    pub fn new(fixture: &Fixture, node: NodeId) -> Self {
        Self::with_compression(fixture, node, false)
    }

    pub fn with_compression(fixture: &Fixture, node: NodeId, compresses_runs: bool) -> Self {
        let setup = Setup {
            chain: fixture.chain.clone(),
            topology: Topology::new(&fixture.chain, &Regions::default()).into(),
            directory: fixture.chain.genesis_directory().clone(),
            node,
            network_key: &fixture.node_keys[&node].network_key,
            nonce: Nonce::ZERO,
            compresses_runs,
        };
        let now = Instant::default();
        let mut data_path = Dissemination::new(setup, get_time(now));
        for &peer in fixture.node_keys.keys().filter(|&&peer| peer != node) {
            data_path.handle_connection(peer);
        }
        let mut node = Self {
            data_path,
            sent_messages: Vec::new(),
            blocks: Vec::new(),
            drafts: Vec::new(),
            verification_sizes: Vec::new(),
            now,
        };
        node.collect_outputs();
        node
    }

    pub fn deliver_message(
        &mut self,
        sender: NodeId,
        message: DataMessage,
    ) -> Result<(), DataError> {
        let find_block = |(_, id)| self.blocks.iter().find(|block| block.id() == id).cloned();
        let result = self.data_path.handle_message(sender, message, find_block);
        self.collect_outputs();
        result
    }

    /// Lets `duration_ms` pass, with a timer resolution of 1 ms.
    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while let wake_at = self.collect_outputs()
            && self.now < end
        {
            self.now = wake_at.max(self.now + Duration::from_millis(1)).min(end);
            self.data_path.set_time(get_time(self.now));
        }
    }

    /// Returns the data path's next deadline.
    fn collect_outputs(&mut self) -> Instant {
        let wake_at = self.data_path.poll_timers();
        while let Some(output) = self.data_path.poll_output() {
            match output {
                Output::Send { recipients, message } => {
                    self.sent_messages.extend(recipients.iter().map(|&to| (to, message.clone())));
                }
                Output::Block { block, .. } => self.blocks.push(block),
                Output::Draft(draft) => self.drafts.push(draft),
                Output::Verify(task) => {
                    let report = task.run();
                    self.verification_sizes.push(report.runs.iter().map(|run| run.1.len()).sum());
                    self.data_path.handle_verification(&report);
                }
            }
        }
        wake_at
    }
}
