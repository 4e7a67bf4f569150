//! The driver's half of a repair.

use hinterland_types::{Chain, Directory, FinalizedBlock};

use crate::verify_finalized_block;

/// Returns the blocks of a [`crate::Action::RepairBlocks`] that precede the first false one.
pub fn select_verified_blocks(
    chain: &Chain,
    directory: &Directory,
    blocks: Vec<FinalizedBlock>,
) -> Vec<FinalizedBlock> {
    let mut parent_id = None;
    let is_valid = |finalized: &FinalizedBlock| {
        // The blocks of an abandoned branch have valid proofs too.
        let expected_id = parent_id.replace(finalized.block.header().parent_id);
        if expected_id.is_some_and(|expected_id| expected_id != finalized.block.id()) {
            return false;
        }
        let result = verify_finalized_block(chain, directory, finalized);
        result.inspect_err(|error| tracing::warn!(%error, "a peer sent a false block")).is_ok()
    };
    blocks.into_iter().take_while(is_valid).collect()
}
