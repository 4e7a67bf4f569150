//! The file that keeps a node halted across restarts, and shows whether its log has blocks of both branches.

use std::ops::RangeInclusive;
use std::path::Path;

use hinterland_types::{BlockState, Chain, ForkProof, Height, NodeId};

use crate::envelope::{encode_envelope, read_envelope};
use crate::error::Result;
use crate::files::replace_file;
use crate::{StateDirectory, Store, StoreReader, abandoned, ignore_corruption, read_last_proof};

const FILE_NAME: &str = "fork-proof";

/// Returns the unverified proof. A damaged file counts as a missing one, because the peers have a proof too.
pub fn load_fork_proof(data_directory: &Path) -> Result<Option<ForkProof>> {
    read_envelope(&data_directory.join(FILE_NAME))
}

pub fn store_fork_proof(data_directory: &Path, proof: &ForkProof) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    replace_file(&path.with_added_extension("tmp"), &path, &encode_envelope(proof))
}

/// Undoes a snapshot of the other branch of a fork, which a node can install before it halts: moves the blocks
/// and checkpoints above the node's own blocks to the subdirectory `abandoned` of `data_directory`.
/// Returns the greatest height that the log keeps, or `None` if no fork proof of the epoch of `chain` shows
/// such a snapshot. After a crash, the next call completes the work.
pub fn set_aside_forked_snapshot(
    data_directory: &Path,
    state: &StateDirectory,
    chain: &Chain,
    node: NodeId,
) -> Result<Option<Height>> {
    let Some(proof) = load_fork_proof(data_directory)?.filter(|proof| proof.verify(chain)) else {
        return Ok(None);
    };
    let open_store = || Store::open(data_directory, chain.id(), node).map(|(store, _)| store);
    let store = open_store()?;
    let Some(own_heights) = find_own_heights(&store.create_reader(), &proof)? else {
        return Ok(None);
    };
    let (directory, kept_height) =
        (data_directory.join(abandoned::DIRECTORY_NAME), *own_heights.end());
    state.move_checkpoints(&directory, |header| header.height > kept_height)?;
    store.move_blocks_above(kept_height, &directory)?;
    // The outline of a report covers only linked blocks.
    let mut store = open_store()?;
    store.link_blocks(&store.create_reader().get_block_map().create_link(own_heights))?;
    Ok(Some(kept_height))
}

/// Returns the lowest range of blocks from before a snapshot that a branch of `fork_proof` contradicts,
/// unless that branch also contradicts the last block of `log`.
fn find_own_heights(
    log: &StoreReader,
    fork_proof: &ForkProof,
) -> Result<Option<RangeInclusive<Height>>> {
    let Some(last_proof) = read_last_proof(log)? else { return Ok(None) };
    let ranges = log.get_block_map().list_ranges().into_iter();
    for (heights, _) in ranges.filter(|(_, state)| *state == BlockState::Unlinked) {
        let is_last_range = heights.contains(&last_proof.header().height);
        for branch in &fork_proof.0 {
            if !is_last_range && branch.contradicts(&last_proof) {
                continue;
            }
            // The proof of a peer can be about a lower block than the last one of the range.
            let branch_height = branch.headers().last().map(|header| header.height);
            let branch_height = branch_height.filter(|height| heights.contains(height));
            for height in branch_height.into_iter().chain([*heights.end()]) {
                if ignore_corruption(log.read_proof(height))?
                    .is_some_and(|p| branch.contradicts(&p))
                {
                    return Ok(Some(heights));
                }
            }
        }
    }
    Ok(None)
}
