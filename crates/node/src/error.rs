//! Why a node cannot be initialised or has stopped.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use hinterland_api::TlsError;
use hinterland_consensus::{FaultError, RestoreError};
use hinterland_storage::StorageError;
use hinterland_types::{ChainId, Epoch, GenesisError, Height, NodeId};

/// Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot access {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("{path} is not a valid configuration file: {cause}")]
    MalformedConfig { path: PathBuf, cause: String },
    #[error("cannot parse {path}: {cause}")]
    MalformedJson { path: PathBuf, cause: serde_json::Error },
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("genesis_file has chain_id {actual}; the configuration expects {expected}")]
    WrongChainId { actual: ChainId, expected: ChainId },
    #[error("min_network_delay_ms is invalid: {0}")]
    WrongMinNetworkDelay(GenesisError),
    #[error("node {node} is not in genesis_file")]
    UnknownNode { node: NodeId },
    #[error("key_file {key_file} does not hold the keys that genesis_file lists for {node}")]
    WrongKeys { key_file: PathBuf, node: NodeId },
    #[error("api_listen_address {address} is not a loopback address, so api_tls is required")]
    TlsRequired { address: SocketAddr },
    #[error(
        "history.snapshot_threshold_blocks {threshold} is not between 1 and \
         history.retention_blocks {retention_blocks}"
    )]
    WrongSnapshotThreshold { threshold: u64, retention_blocks: u64 },
    #[error("history.archives lists {archive}, which is not an archive")]
    UnknownArchive { archive: NodeId },
    #[error("history.archives must be empty for {node}, because an archive never prunes")]
    ArchivePrunes { node: NodeId },
    #[error(transparent)]
    ApiTls(#[from] TlsError),
    #[error(transparent)]
    Fault(#[from] FaultError),
    #[error(
        "data_directory {data_directory} is not empty: it holds {entry}; init never overwrites data"
    )]
    AlreadyInitialised { data_directory: PathBuf, entry: PathBuf },
    #[error(
        "a verified proof contradicts the final block at height {height}, so the chain has forked or \
         was restored; if the other nodes finalize blocks, move data_directory aside and start again, \
         but keep it: it may hold the only copy of some blocks, and an archive's that of the pruned ones; \
         if a restore has abandoned this node's epoch, move epoch_floor_file aside too"
    )]
    Fork { height: Height },
    #[error(
        "a restore of the network to height {start_height}, which starts epoch {next_epoch}, abandons \
         final blocks of this node; run `hinterland restore install` with the operators' certificate"
    )]
    UninstalledRestore { next_epoch: Epoch, start_height: Height },
    #[error(
        "data_directory is in an epoch {epoch} that a restore has abandoned; move it aside, keep \
         epoch_floor_file, and start again"
    )]
    AbandonedEpoch { epoch: Epoch },
    #[error("the archive restarts to apply the blocks below its snapshot at height {height}")]
    RestartRequired { height: Height },
    #[error("cannot listen on {field} {address}: {cause}")]
    Listen { field: &'static str, address: SocketAddr, cause: io::Error },
    #[error("cannot {operation}: {cause}")]
    System { operation: &'static str, cause: io::Error },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Restore(#[from] RestoreError<StorageError>),
}

impl NodeError {
    /// Returns a function that wraps an error of `operation`.
    pub(crate) fn during(operation: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::System { operation, cause }
    }
}
