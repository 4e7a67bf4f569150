//! Why a node cannot be initialised or has stopped.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use hinterland_api::TlsError;
use hinterland_consensus::{FaultError, RestoreError};
use hinterland_storage::StorageError;
use hinterland_trust::TrustError;
use hinterland_types::{
    ChainId, Epoch, GenesisError, Height, NodeId, ProofError, Release, RestorePlanError,
};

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
    #[error(
        "history.archives must be empty for {node}, because an archive prunes only what its own objects hold"
    )]
    ArchivePrunes { node: NodeId },
    #[error("history.object_store is set, but {node} is not an archive")]
    UnusedObjectStore { node: NodeId },
    #[error(transparent)]
    ObjectStore(#[from] hinterland_objects::ConfigError),
    #[error(transparent)]
    ApiTls(#[from] TlsError),
    #[error(transparent)]
    Fault(#[from] FaultError),
    #[error(
        "data_directory {data_directory} is not empty: it holds {entry}; init never overwrites data"
    )]
    AlreadyInitialised { data_directory: PathBuf, entry: PathBuf },
    #[error(
        "a verified proof contradicts the final block at height {height}, so the chain has forked; \
         keep data_directory, which may hold the only copy of settled trades, and tell the operators, \
         who select a branch with `hinterland restore`; if they have, run `hinterland restore install` \
         with their certificate"
    )]
    Fork { height: Height },
    #[error(
        "epoch_floor_file {path} belongs to {owner}; give each node its own path, or delete \
         {owner_path} and that file if the other node no longer exists"
    )]
    SharedWatermark { path: PathBuf, owner: String, owner_path: PathBuf },
    #[error(
        "the epoch proofs in {path} are invalid, or contradict those of the node's other files: {cause}"
    )]
    EpochProofs { path: PathBuf, cause: Box<ProofError> },
    #[error(
        "a restore continues the chain from height {start_height} in epoch {next_epoch}, and abandons \
         blocks that this node has finalized; get its certificate from the operators, run \
         `hinterland restore install` and start again"
    )]
    UninstalledRestore { next_epoch: Epoch, start_height: Height },
    #[error(
        "data_directory has blocks after epoch {epoch}, but not the proof that ends it; copy the file \
         `epochs` from the data directory of another node, or if a restore has ended that epoch, run \
         `hinterland restore install` with its certificate"
    )]
    LostEpochProof { epoch: Epoch },
    #[error(
        "data_directory belongs to user {owner}, who could not write the files that root creates \
         there; run the command as that user"
    )]
    ForeignDataDirectory { owner: u32 },
    #[error("{path} has an epoch or a block that is not of this node's chain: {cause}")]
    ForeignBlocks { path: PathBuf, cause: Box<ProofError> },
    #[error(
        "the block at height {height} in {path} is of another branch than this node's; give the node \
         an empty data_directory first, or select another node"
    )]
    ForeignBranch { path: PathBuf, height: Height },
    #[error(transparent)]
    RestorePlan(#[from] Box<RestorePlanError>),
    #[error(transparent)]
    Trust(#[from] Box<TrustError>),
    #[error("the archive restarts, because {reason}")]
    RestartRequired { reason: String },
    #[error(
        "data_directory has blocks of release {release}, and this binary is of {}; stage that release \
         with `hinterland upgrade stage`, so that {path} exists",
        Release::OWN
    )]
    LaterRelease { release: Release, path: PathBuf },
    #[error(
        "a restore has undone release {} of this staged binary, which cannot execute the installed \
         one: {cause}; start the node again",
        Release::OWN
    )]
    ReleaseUndone { cause: io::Error },
    #[error("cannot execute the staged binary {path}: {cause}")]
    StagedBinary { path: PathBuf, cause: io::Error },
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
    pub(crate) fn wrap_io_error(operation: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::System { operation, cause }
    }
}
