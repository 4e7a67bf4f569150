//! The file of epoch proofs. It is replaced as a whole when an epoch starts.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use hinterland_types::{Chain, Epoch, EpochProof, FinalityProof, Height};

use crate::StoreReader;
use crate::envelope::{encode_envelope, read_envelope};
use crate::error::{Result, StorageError, ignore_corruption};
use crate::files::{replace_file, sync_file};

const FILE_NAME: &str = "epochs";

/// Verifies the proofs in `data_directory`, and returns `chain` in the latest epoch. A damaged file
/// counts as a missing one, because the log or the other nodes have the same proofs.
pub fn load_epochs(data_directory: &Path, chain: &Chain) -> Result<Chain> {
    let path = data_directory.join(FILE_NAME);
    let proofs: Vec<Arc<EpochProof>> = read_envelope(&path)?.unwrap_or_default();
    chain.with_epochs(&proofs).map_err(|error| StorageError::damaged(&path, error))
}

/// Durably stores the proofs that lead to the epoch of `chain`.
pub fn store_epochs(data_directory: &Path, chain: &Chain) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    let content = encode_envelope(&chain.list_epoch_proofs(chain.epoch()));
    // A restart must not depend on free space.
    if fs::read(&path).is_ok_and(|stored| stored == content) {
        return sync_file(&path);
    }
    replace_file(&path.with_added_extension("tmp"), &path, &content)
}

/// Rebuilds the proof that ends `epoch` from the block that ends it, if `log` has that block. The
/// proof is not verified.
pub fn rebuild_epoch_proof(log: &StoreReader, epoch: Epoch) -> Result<Option<EpochProof>> {
    // A binary search for the last stored block of `epoch`, which is in `low..=high`.
    let mut low = Height(0);
    let mut high = log.get_greatest_height();
    while low < high {
        let base = Height(low.0.midpoint(high.0));
        match log.read_next_proof(base)? {
            Some(proof) if proof.get_epoch() <= epoch => low = proof.header().height,
            _ => high = base,
        }
    }
    let finalized = ignore_corruption(log.read_finalized(low))?;
    Ok(finalized.and_then(|last| EpochProof::for_block(&last.block, &last.proof.certificate)))
}

/// Returns the proof of the last intact final block of `log`.
pub fn read_last_proof(log: &StoreReader) -> Result<Option<FinalityProof>> {
    let heights = (1..=log.get_greatest_height().0).rev().map(Height);
    heights
        .map(|height| ignore_corruption(log.read_proof(height)))
        .find_map(Result::transpose)
        .transpose()
}
