//! The driver's half of a repair.

use std::error::Error;
use std::sync::Arc;

use hinterland_types::{Chain, Directory, FinalizedBlock};

use crate::{SyncedBlock, verify_finalized_block};

/// Returns the blocks of a [`crate::Action::RepairBlocks`] that precede the first false one.
pub fn select_verified_blocks(
    chain: &Chain,
    directory: &Directory,
    blocks: &[Arc<SyncedBlock>],
) -> Vec<FinalizedBlock> {
    let verify_block = |synced: &Arc<SyncedBlock>| -> Result<_, Box<dyn Error>> {
        let finalized = synced.decode(None)?;
        verify_finalized_block(chain, directory, &finalized)?;
        Ok(finalized)
    };
    let verified = blocks.iter().map_while(|synced| {
        verify_block(synced)
            .inspect_err(|error| tracing::warn!(%error, "a peer sent a false block"))
            .ok()
    });
    let mut parent_id = None;
    // The blocks of an abandoned branch have valid proofs too.
    let is_linked = |FinalizedBlock { block, .. }: &FinalizedBlock| {
        parent_id.replace(block.header().parent_id).is_none_or(|id| id == block.id())
    };
    verified.take_while(is_linked).collect()
}
