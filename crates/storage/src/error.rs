//! The errors of the log, the trade index and the checkpoints.

use std::io;
use std::path::{Path, PathBuf};

use hinterland_ledger::SnapshotError;
use hinterland_objects::RequestError;
use hinterland_types::{ChainId, Epoch, Height, NodeId, ProofError};

use crate::files::is_data_loss;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The height now counts as missing, and `Store::append_finalized` repairs it.
    #[error("the record of height {height} is corrupt")]
    CorruptBlock { height: Height },
    #[error("{path} is damaged: {reason}")]
    DamagedState { path: PathBuf, reason: String },
    #[error("{path} has a manifest of format version {version}: {cause}")]
    UnsupportedCheckpoint { path: PathBuf, version: u32, cause: SnapshotError },
    #[error("{directory} has an intact checkpoint whose proof does not verify: {cause}")]
    UnverifiableCheckpoint { directory: PathBuf, cause: Box<ProofError> },
    #[error("stored results do not match their header: {0}")]
    WrongResults(#[from] ProofError),
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("another process is using {directory}")]
    Locked { directory: PathBuf },
    #[error("{path} has format version {actual}; this program supports version {expected}")]
    UnsupportedVersion { path: PathBuf, actual: u32, expected: u32 },
    #[error("{path} belongs to chain_id {actual}; expected {expected}")]
    WrongChain { path: PathBuf, actual: ChainId, expected: ChainId },
    #[error("{path} belongs to node {actual}; expected {expected}")]
    WrongNode { path: PathBuf, actual: NodeId, expected: NodeId },
    #[error(
        "{directory} mixes two logs: it has two segments with sequence number {sequence}; \
         a backup from before the directory was emptied must replace all of it"
    )]
    DuplicateSegment { directory: PathBuf, sequence: u32 },
    #[error("a record has {length} bytes; the limit is {limit}")]
    RecordTooLong { length: usize, limit: usize },
    #[error("the log in {directory} accepts no write after a failed one")]
    Poisoned { directory: PathBuf },
    /// The store may answer later, so this is no reason to stop a running node.
    #[error(transparent)]
    ObjectStore(#[from] RequestError),
    #[error(
        "the object store {location} has objects but no intact manifest; restore the objects under \
         manifests/ from a backup, or set another history.object_store.prefix"
    )]
    NoIntactManifest { location: String },
    #[error(
        "the object store {location} has blocks of epoch {epoch}, but not the proof that starts it; copy \
         the file `epochs` from the data directory of another node, or if a restore has started that \
         epoch, run `hinterland restore install` with its certificate; to abandon those blocks, move the \
         packs that end above height {kept_height} out of the store"
    )]
    UnprovenEpoch { location: String, epoch: Epoch, kept_height: Height },
    #[error(
        "the object store and data_directory have different final blocks at height {height}; if the \
         network was restored, run `hinterland restore install`; otherwise the chain has forked, so keep \
         both, and give the archive an empty data_directory and another history.object_store.prefix"
    )]
    ForeignObjects { height: Height },
}

impl StorageError {
    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Self {
        Self::DamagedState { path: path.into(), reason: reason.to_string() }
    }

    /// Returns whether the error shows that a file is damaged, and not merely inaccessible.
    pub(crate) fn is_damage(&self) -> bool {
        match self {
            // A wrong checksum in a run is an I/O error without a code of the operating system.
            Self::Io { cause, .. } => cause.raw_os_error().is_none() || is_data_loss(cause),
            error => matches!(error, Self::DamagedState { .. }),
        }
    }
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// Maps [`StorageError::CorruptBlock`] to `None`, which every later read of that height returns.
pub fn ignore_corruption<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(StorageError::CorruptBlock { .. }) => Ok(None),
        result => result,
    }
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { operation, path: path.into(), cause })
    }
}
