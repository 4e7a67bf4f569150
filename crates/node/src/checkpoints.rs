//! The checkpoint thread, and the storage of a snapshot that the executor imports.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;

use hinterland_consensus::{Publication, SnapshotStore};
use hinterland_ledger::{IndexChunk, LedgerView};
use hinterland_storage::{CheckpointWriter, SnapshotWriter, StateDirectory, StorageError};
use hinterland_types::{FinalityProof, Height, IndexEntry, TradeIndex};
use tokio::sync::watch;

use crate::inbox::Inbox;

/// The storage thread waits once the checkpoint thread is this many blocks behind.
pub(crate) const CHECKPOINT_QUEUE_LENGTH: usize = 64;

#[expect(clippy::large_enum_variant, reason = "nearly every job is a block")]
pub(crate) enum CheckpointJob {
    /// A final block that is durable in the log.
    Block(LedgerView, FinalityProof, Vec<IndexEntry>),
    /// The following blocks extend an imported snapshot.
    Writer(Box<CheckpointWriter>),
}

pub(crate) struct CheckpointThread {
    pub writer: CheckpointWriter,
    /// No restart needs the blocks up to this height.
    pub covered_height: Arc<AtomicU64>,
    /// The height of the latest checkpoint of a release's last block, from which the next binary starts.
    pub release_checkpoint_height: watch::Sender<Height>,
    pub inbox: Inbox,
}

impl CheckpointThread {
    pub fn run_jobs(mut self, jobs: Receiver<CheckpointJob>) {
        hinterland_storage::lower_thread_priority();
        for job in jobs {
            match job {
                CheckpointJob::Writer(writer) => self.writer = *writer,
                CheckpointJob::Block(view, proof, entries) => {
                    if let Err(error) = self.append_block(&view, &proof, &entries) {
                        return self.inbox.push_failure(error);
                    }
                }
            }
            self.covered_height.store(self.writer.get_covered_height().0, Ordering::Relaxed);
        }
    }

    fn append_block(
        &mut self,
        view: &LedgerView,
        proof: &FinalityProof,
        entries: &[IndexEntry],
    ) -> Result<(), StorageError> {
        self.writer.append_block(view, proof, entries)?;
        let (chain, block) = (view.chain(), view.block());
        if chain.start_block() == block && chain.find_other_release().is_some() {
            self.writer.write_checkpoint(proof)?;
            self.release_checkpoint_height.send_replace(block.height);
        }
        Ok(())
    }
}

pub(crate) struct DiskSnapshotStore {
    pub state: StateDirectory,
    pub writer: Option<SnapshotWriter>,
}

const NO_IMPORT: &str = "start_import has been called";

impl DiskSnapshotStore {
    /// Makes the installed snapshot the state that a restart loads.
    pub fn commit_import(&mut self, block: &Publication) -> Result<CheckpointWriter, StorageError> {
        self.writer.take().expect(NO_IMPORT).commit(block.view.clone(), &block.finalized.proof)
    }
}

impl SnapshotStore for DiskSnapshotStore {
    type Error = StorageError;

    fn start_import(&mut self, height: Height) -> Result<(), StorageError> {
        tracing::info!(%height, "loading a snapshot");
        self.writer = Some(SnapshotWriter::create(&self.state, height)?);
        Ok(())
    }

    fn discard_import(&mut self) -> Result<(), StorageError> {
        self.writer.take().map_or(Ok(()), SnapshotWriter::discard)
    }

    fn store_chunks(&mut self, chunks: Vec<IndexChunk>) -> Result<(), StorageError> {
        self.writer.as_mut().expect(NO_IMPORT).append_chunks(chunks)
    }

    fn build_index(&mut self) -> Result<Arc<dyn TradeIndex>, StorageError> {
        self.writer.as_mut().expect(NO_IMPORT).build_index()
    }
}
