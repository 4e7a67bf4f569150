//! What every driver does with its stored blocks and checkpoints. The node and the simulator differ
//! only in their [`HistoryStore`], and in when and on which thread they call these functions.

pub(crate) mod repair;
mod restore;
mod serving;
mod state_chunks;

use std::sync::Arc;

use hinterland_ledger::{ChunkId, Ledger};
use hinterland_types::{Chain, FinalityProof, FinalizedBlock, Height, PackedBlock};
pub use repair::select_verified_blocks;
pub use restore::{RestoreError, RestoredExecutor, restore_executor};
pub use serving::{answer_snapshot_request, answer_sync_request, create_served_event};
pub(crate) use state_chunks::import_chunk_answer;

use crate::{Publication, SyncedBlock};

/// A node's durable final blocks and checkpoints.
pub trait HistoryStore {
    type Error;
    /// Creates the later checkpoints from the blocks that follow a loaded one.
    type CheckpointWriter;

    /// Returns `None` if `height` is missing or corrupt. It counts as missing from then on.
    fn read_finalized(&self, height: Height) -> Result<Option<FinalizedBlock>, Self::Error>;

    /// Like [`Self::read_finalized`], for a peer. A store that holds the block packed need not decode it.
    fn read_synced(
        &self,
        height: Height,
        includes_block: bool,
    ) -> Result<Option<SyncedBlock>, Self::Error> {
        Ok(self.read_finalized(height)?.map(|FinalizedBlock { block, results, proof }| {
            SyncedBlock::new(includes_block.then(|| PackedBlock::new(&block)), &results, proof)
        }))
    }

    /// Returns whether the block at `height` is known to be on the chain, so that peers may get it.
    fn is_linked(&self, height: Height) -> bool;

    /// Returns the greatest height such that no height above `base` and up to it is missing.
    fn get_contiguous_height(&self, base: Height) -> Height;

    /// Returns the height and the manifest of the latest checkpoint, unless it is below `min_height`.
    fn read_manifest(&self, min_height: Height) -> Result<Option<(Height, Vec<u8>)>, Self::Error>;

    /// Returns a chunk of the snapshot at `height`.
    fn read_chunk(&self, height: Height, chunk_id: ChunkId)
    -> Result<Option<Vec<u8>>, Self::Error>;

    /// Loads the latest intact checkpoint with its proof, or else genesis. The ledger's index may
    /// hold the entries up to the contiguous height above the checkpoint.
    fn load_checkpoint(
        &self,
        chain: &Arc<Chain>,
    ) -> Result<(Ledger, Option<FinalityProof>, Self::CheckpointWriter), Self::Error>;

    fn append_block(
        writer: &mut Self::CheckpointWriter,
        block: &Publication,
    ) -> Result<(), Self::Error>;
}
