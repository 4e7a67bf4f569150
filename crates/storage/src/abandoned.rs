//! Sets aside the blocks and checkpoints of a branch that a restore has abandoned.

use std::path::Path;

use hinterland_types::{
    BlockHeader, BlockRef, Chain, Epoch, FinalityProof, Height, NodeId, ProofError,
};

use crate::error::Result;
use crate::{StateDirectory, Store};

pub(crate) const DIRECTORY_NAME: &str = "abandoned";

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
    state.move_checkpoints(&directory, |header| {
        is_abandoned(chain, header.epoch, header.to_ref())
    })?;
    let log = store.create_reader();
    let kept = find_kept_block(chain, log.get_greatest_height(), |base| log.read_next_proof(base))?;
    let kept_height = kept.header.map_or(Height(0), |header| header.height);
    let kept_height = kept.has_abandoned_block.then_some(kept_height);
    if let Some(kept_height) = kept_height {
        let path = directory.display();
        tracing::warn!(%kept_height, %path, "setting aside the blocks that a restore has abandoned");
        store.move_blocks_above(kept_height, &directory)?;
    }
    Ok(kept_height)
}

pub(crate) fn is_abandoned(chain: &Chain, epoch: Epoch, block: BlockRef) -> bool {
    matches!(chain.check_block(epoch, block), Err(ProofError::Abandoned { .. }))
}

pub(crate) struct KeptBlock {
    /// The last intact block that is not abandoned.
    pub header: Option<BlockHeader>,
    pub has_abandoned_block: bool,
}

/// `read_next_proof` returns the proof of the first intact block above a height.
pub(crate) fn find_kept_block(
    chain: &Chain,
    greatest_height: Height,
    read_next_proof: impl Fn(Height) -> Result<Option<FinalityProof>>,
) -> Result<KeptBlock> {
    // The descendants of an abandoned block are abandoned, which permits a binary search.
    let (mut kept_height, mut end) = (Height(0), greatest_height.next());
    let mut kept = KeptBlock { header: None, has_abandoned_block: false };
    while kept_height.next() < end {
        let middle = Height(kept_height.0.midpoint(end.0));
        let proof = read_next_proof(Height(middle.0 - 1))?;
        match proof.as_ref().map(FinalityProof::header).filter(|header| header.height < end) {
            Some(header) if is_abandoned(chain, header.epoch, header.to_ref()) => {
                (end, kept.has_abandoned_block) = (middle, true);
            }
            Some(header) => (kept_height, kept.header) = (header.height, Some(header.clone())),
            None => end = middle,
        }
    }
    Ok(kept)
}
