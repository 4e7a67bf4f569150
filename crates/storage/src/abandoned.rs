//! Sets aside the blocks and checkpoints of a branch that a restore has abandoned.

use std::path::Path;

use hinterland_types::{BlockHeader, Chain, Height, NodeId, ProofError};

use crate::error::{Result, ignore_corruption};
use crate::{StateDirectory, Store, StoreReader};

const DIRECTORY_NAME: &str = "abandoned";

/// Moves the final blocks and checkpoints that the restores of `chain` have abandoned to the subdirectory
/// `abandoned` of `data_directory`. If it has moved a block, it returns the greatest height that the
/// log keeps. The next [`StateDirectory::restore_ledger`] drops their index entries. After a crash,
/// the next call completes the work.
pub fn set_aside_abandoned_blocks(
    data_directory: &Path,
    state: &StateDirectory,
    chain: &Chain,
    node: NodeId,
) -> Result<Option<Height>> {
    let directory = data_directory.join(DIRECTORY_NAME);
    let (store, _) = Store::open(data_directory, chain.id(), node)?;
    state.move_checkpoints(&directory, |header| is_abandoned(chain, header))?;
    let kept_height = find_kept_height(&store.create_reader(), chain)?;
    if let Some(kept_height) = kept_height {
        let path = directory.display();
        tracing::warn!(%kept_height, %path, "setting aside the blocks that a restore has abandoned");
        store.move_blocks_above(kept_height, &directory)?;
    }
    Ok(kept_height)
}

fn is_abandoned(chain: &Chain, header: &BlockHeader) -> bool {
    matches!(chain.check_block(header.epoch, header.to_ref()), Err(ProofError::Abandoned { .. }))
}

/// Returns the greatest stored height that is not abandoned, or 0, if a later one is abandoned.
fn find_kept_height(log: &StoreReader, chain: &Chain) -> Result<Option<Height>> {
    // The descendants of an abandoned block are abandoned, which permits a binary search.
    let (mut kept_height, mut end) = (Height(0), log.get_greatest_height().next());
    let mut has_abandoned_block = false;
    while kept_height.next() < end {
        let middle = Height(kept_height.0.midpoint(end.0));
        let Some(height) = log.find_next_height(Height(middle.0 - 1)).filter(|&next| next < end)
        else {
            end = middle;
            continue;
        };
        match ignore_corruption(log.read_proof(height))? {
            Some(proof) if is_abandoned(chain, proof.header()) => {
                (end, has_abandoned_block) = (middle, true);
            }
            Some(_) => kept_height = height,
            // The height is missing from now on.
            None => {}
        }
    }
    Ok(has_abandoned_block.then_some(kept_height))
}
