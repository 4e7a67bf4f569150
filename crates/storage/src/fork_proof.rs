//! The file that keeps a node halted across restarts.

use std::path::Path;

use hinterland_types::ForkProof;

use crate::envelope::{encode_envelope, read_envelope};
use crate::error::Result;
use crate::files::replace_file;

const FILE_NAME: &str = "fork-proof";

/// Returns the unverified proof. A damaged file counts as a missing one, because the peers have a proof too.
pub fn load_fork_proof(data_directory: &Path) -> Result<Option<ForkProof>> {
    read_envelope(&data_directory.join(FILE_NAME))
}

pub fn store_fork_proof(data_directory: &Path, proof: &ForkProof) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    replace_file(&path.with_added_extension("tmp"), &path, &encode_envelope(proof))
}
