//! A stream that a test writes itself, in the name of any producer and without flow control.

use std::sync::Arc;

use hinterland_types::{Batch, Chain, Hash, ProducerIndex, SigningKey};

use crate::chunk::ChunkWriter;
use crate::{Chunk, DataMessage, StreamId, StreamStatus};

/// A clone continues the same stream in another version.
#[derive(Clone)]
pub struct ScriptedStream {
    writer: ChunkWriter,
}

impl ScriptedStream {
    pub fn new(producer: ProducerIndex, key_seed: u64) -> Self {
        let key = SigningKey::from(Hash::of_value("hinterland/test-stream", &(producer, key_seed)));
        Self { writer: ChunkWriter::new(producer, key) }
    }

    pub fn id(&self) -> StreamId {
        self.writer.id
    }

    pub fn set_first_needed(&mut self, first_needed: u64) {
        self.writer.first_needed = first_needed;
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
}
