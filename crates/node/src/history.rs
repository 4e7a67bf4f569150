//! The log and the checkpoints as the protocol crate's [`HistoryStore`].

use std::sync::Arc;

use hinterland_consensus::{HistoryStore, Publication, SyncedBlock};
use hinterland_ledger::{ChunkId, Ledger};
use hinterland_storage::{
    CheckpointWriter, RestoredState, SnapshotReader, StateDirectory, StorageError, StoreReader,
    ignore_corruption,
};
use hinterland_types::{BlockState, Chain, FinalityProof, FinalizedBlock, Height};

type Result<T> = std::result::Result<T, StorageError>;

/// Maps a corrupt block and an outage of the object store to `None`, for a block that peers also have.
pub(crate) fn ignore_unreadable<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(StorageError::ObjectStore(_)) => Ok(None),
        result => ignore_corruption(result),
    }
}

/// Reading a snapshot's chunks fills a cache, which lives as long as this value.
pub(crate) struct DiskHistory {
    log: StoreReader,
    state: StateDirectory,
    snapshots: SnapshotReader,
}

impl DiskHistory {
    pub fn new(log: StoreReader, state: StateDirectory) -> Self {
        Self { log, snapshots: SnapshotReader::new(state.clone()), state }
    }
}

impl HistoryStore for DiskHistory {
    type Error = StorageError;
    type CheckpointWriter = CheckpointWriter;

    fn read_finalized(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        ignore_corruption(self.log.read_finalized(height))
    }

    fn read_synced(&self, height: Height, includes_block: bool) -> Result<Option<SyncedBlock>> {
        let parts = ignore_unreadable(self.log.read_packed(height, includes_block))?;
        Ok(parts.map(|(block, results, proof)| SyncedBlock::new(block, &results, proof)))
    }

    fn is_linked(&self, height: Height) -> bool {
        self.log.get_block_state(height) == BlockState::Linked
    }

    fn get_contiguous_height(&self, base: Height) -> Height {
        self.log.get_contiguous_height(base)
    }

    fn read_manifest(&self, min_height: Height) -> Result<Option<(Height, Vec<u8>)>> {
        let stored = self.snapshots.read_manifest(min_height)?;
        Ok(stored.map(|(proof, manifest)| (proof.header().height, manifest)))
    }

    fn read_chunk(&self, height: Height, chunk_id: ChunkId) -> Result<Option<Vec<u8>>> {
        self.snapshots.read_chunk(height, chunk_id)
    }

    fn load_checkpoint(
        &self,
        chain: &Arc<Chain>,
    ) -> Result<(Ledger, Option<FinalityProof>, CheckpointWriter)> {
        let RestoredState { ledger, proof, writer } =
            self.state.restore_ledger(chain, &self.log)?;
        Ok((ledger, proof, writer))
    }

    fn append_block(writer: &mut CheckpointWriter, block: &Publication) -> Result<()> {
        writer.append_block(&block.view, &block.finalized.proof, &block.entries)
    }
}
