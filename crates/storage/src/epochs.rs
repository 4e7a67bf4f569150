//! The file of epoch proofs. It is replaced as a whole when an epoch starts.

use std::path::Path;
use std::sync::Arc;

use hinterland_types::{Chain, EpochProof};

use crate::envelope::{encode_envelope, read_envelope};
use crate::error::{Result, StorageError};
use crate::files::create_file_atomically;

const FILE_NAME: &str = "epochs";

/// Verifies the proofs in `data_directory`, and returns `chain` in the latest epoch.
pub fn load_epochs(data_directory: &Path, chain: &Chain) -> Result<Chain> {
    let path = data_directory.join(FILE_NAME);
    let proofs: Vec<Arc<EpochProof>> = match read_envelope(&path)? {
        Some(proofs) => proofs,
        None if path.exists() => return Err(StorageError::damaged(&path, "wrong checksum")),
        None => Vec::new(),
    };
    for proof in &proofs {
        chain.add_epoch(proof).map_err(|error| StorageError::damaged(&path, error))?;
    }
    Ok(chain.get_latest_epoch())
}

/// Durably stores the proofs that lead to the epoch of `chain`.
pub fn store_epochs(data_directory: &Path, chain: &Chain) -> Result<()> {
    let content = encode_envelope(&chain.list_epoch_proofs(chain.epoch()));
    create_file_atomically(data_directory, &data_directory.join(FILE_NAME), &content)
}
