//! The driver's half of a repair.

use std::error::Error;
use std::sync::Arc;

use hinterland_types::{Chain, Directory, FinalizedBlock, ResultTree};

use crate::SyncedBlock;
use crate::snapshot::verify_final_header;

/// Returns the blocks of a [`crate::Action::RepairBlocks`] that precede the first false one.
pub fn select_verified_blocks(
    chain: &Chain,
    directory: &Directory,
    blocks: &[Arc<SyncedBlock>],
) -> Vec<FinalizedBlock> {
    let verified = blocks.iter().map_while(|synced| {
        decode_verified_block(chain, directory, synced)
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

/// Verifies the header first, because a few hundred bytes of columns can describe a block of any size.
pub(crate) fn decode_verified_block(
    chain: &Chain,
    directory: &Directory,
    synced: &SyncedBlock,
) -> Result<FinalizedBlock, Box<dyn Error>> {
    let packed = synced.block.as_ref().ok_or("block is absent")?;
    verify_final_header(chain, &packed.signed_header, &synced.proof)?;
    let finalized = synced.decode(None)?;
    ResultTree::rebuild(directory, &finalized)?;
    Ok(finalized)
}
