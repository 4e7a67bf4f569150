//! The file of epoch proofs. It is replaced as a whole when an epoch starts.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Chain, Epoch, EpochProof, Height, Timestamp};

use crate::StoreReader;
use crate::envelope::{encode_envelope, read_envelope};
use crate::error::{IoContext, Result, StorageError, ignore_corruption};
use crate::files::{ignore_data_loss, replace_file, sync_parent};

const FILE_NAME: &str = "epochs";
const MARKER_FILE_NAME: &str = "floor-marker";

/// Verifies the proofs in `data_directory`, and returns `chain` in the latest epoch. A damaged file
/// counts as a missing one, because the log or the other nodes have the same proofs.
pub fn load_epochs(data_directory: &Path, chain: &Chain) -> Result<Chain> {
    load_epoch_file(&data_directory.join(FILE_NAME), chain)
}

/// Like [`load_epochs`], for the file at `path`.
pub fn load_epoch_file(path: &Path, chain: &Chain) -> Result<Chain> {
    let proofs = read_epoch_file(path)?.unwrap_or_default().proofs;
    chain.with_epochs(&proofs).map_err(|error| StorageError::damaged(path, error))
}

/// The content of the file `epochs` or of an epoch floor.
#[derive(Default)]
pub struct EpochFile {
    pub proofs: Vec<Arc<EpochProof>>,
    /// Any further epoch that starts before this time is abandoned. It is encoded only if it is set.
    pub abandoned_before: Option<Timestamp>,
}

/// Returns `None` if the file at `path` is absent or damaged. It verifies no proof.
pub fn read_epoch_file(path: &Path) -> Result<Option<EpochFile>> {
    if let Some(proofs) = read_envelope(path)? {
        return Ok(Some(EpochFile { proofs, abandoned_before: None }));
    }
    Ok(read_envelope(path)?
        .map(|(proofs, time)| EpochFile { proofs, abandoned_before: Some(time) }))
}

/// Records in the data directory that the node has an epoch floor, so that its loss shows.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FloorMarker {
    /// The value of `epoch_floor_file`. After a change of that setting, the node moves the floor.
    pub configured_path: Option<String>,
    /// When the node last found the declaration that the later epochs are abandoned.
    pub restored_at: Option<Timestamp>,
}

impl FloorMarker {
    pub fn load(data_directory: &Path) -> Result<Option<Self>> {
        read_envelope(&data_directory.join(MARKER_FILE_NAME))
    }

    pub fn store(&self, data_directory: &Path) -> Result<()> {
        store_envelope(&data_directory.join(MARKER_FILE_NAME), self)
    }

    pub fn remove(data_directory: &Path) -> Result<()> {
        let path = data_directory.join(MARKER_FILE_NAME);
        ignore_data_loss(fs::remove_file(&path)).map(drop).context("remove", &path)
    }
}

/// Durably stores the proofs that lead to the epoch of `chain`.
pub fn store_epochs(data_directory: &Path, chain: &Chain) -> Result<()> {
    store_epoch_file(&data_directory.join(FILE_NAME), chain, None)
}

/// Like [`store_epochs`], for the file at `path`. Other nodes may use the same directory.
pub fn store_epoch_file(
    path: &Path,
    chain: &Chain,
    abandoned_before: Option<Timestamp>,
) -> Result<()> {
    let proofs = chain.list_epoch_proofs(chain.epoch());
    match abandoned_before {
        Some(time) => store_envelope(path, &(proofs, time)),
        None => store_envelope(path, &proofs),
    }
}

/// Durably removes the file of epoch proofs at `path`, if there is one.
pub fn remove_epoch_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_parent(path)).context("remove", path),
    }
}

fn store_envelope(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    let content = encode_envelope(value);
    // A restart must not depend on free space.
    if fs::read(path).is_ok_and(|stored| stored == content) {
        return sync_parent(path).context("sync", path);
    }
    replace_file(&path.with_added_extension("tmp"), path, &content)
}

/// Rebuilds the proof that ends `epoch` from the block that ends it, if `log` has that block. The
/// proof is not verified.
pub fn rebuild_epoch_proof(log: &StoreReader, epoch: Epoch) -> Result<Option<EpochProof>> {
    // A binary search for the last stored block of `epoch`, which is in `low..=high`.
    let mut low = Height(0);
    let mut high = log.get_greatest_height();
    while low < high {
        let base = Height(low.0.midpoint(high.0));
        match read_next_epoch(log, base)? {
            Some((height, stored_epoch)) if stored_epoch <= epoch => low = height,
            _ => high = base,
        }
    }
    let finalized = ignore_corruption(log.read_finalized(low))?;
    Ok(finalized.and_then(|last| EpochProof::for_block(&last.block, &last.proof.certificate)))
}

/// Returns the epoch of the last intact final block of `log`.
pub fn read_last_epoch(log: &StoreReader) -> Result<Epoch> {
    for height in (1..=log.get_greatest_height().0).rev() {
        if let Some(proof) = ignore_corruption(log.read_proof(Height(height)))? {
            return Ok(proof.get_epoch());
        }
    }
    Ok(Epoch(0))
}

/// Returns the height and the epoch of the first intact block above `base`.
fn read_next_epoch(log: &StoreReader, base: Height) -> Result<Option<(Height, Epoch)>> {
    while let Some(height) = log.find_next_height(base) {
        if let Some(proof) = ignore_corruption(log.read_proof(height))? {
            return Ok(Some((height, proof.get_epoch())));
        }
    }
    Ok(None)
}
