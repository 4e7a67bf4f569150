//! The errors of the public interface.

use std::path::PathBuf;

use hinterland_api_types::{CursorMismatch, ErrorCode, ErrorResponse};
use hinterland_trust::{Contradiction, TrustError};
use hinterland_types::{BatchError, GenesisError, Name, NodeId, TradeError};

use crate::ResultHandle;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot read {}: {source}", path.display())]
    Io { path: PathBuf, source: std::io::Error },
    #[error("{} is not {expected}: {source}", path.display())]
    Malformed { path: PathBuf, expected: &'static str, source: serde_json::Error },
    #[error("{} is not a valid genesis file: {source}", path.display())]
    InvalidGenesis { path: PathBuf, source: Box<GenesisError> },
    #[error(transparent)]
    Trust(#[from] TrustError),
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// Only a member reads the directory, so the two causes cannot be told apart.
    #[error(
        "{name} is not a participant, an auditor or an operator of this chain, or the signing key is not the key of {name} in the directory"
    )]
    UnknownMember { name: Name },
    #[error("{name} is not a participant of this chain")]
    NotParticipant { name: Name },
    #[error("the signing key is not the key of {name} in the directory")]
    WrongKey { name: Name },
    #[error("the endpoint {url:?} of {node} is not an http or https URL")]
    InvalidEndpoint { node: NodeId, url: String },
    #[error("tls_roots_pem is invalid: {reason}")]
    InvalidTlsRoots { reason: String },
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error(transparent)]
    Unreachable(#[from] ReadError),
}

/// Why a trade was not queued. Nothing was sent.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    InvalidTrade(#[from] TradeError),
    #[error("unresolved submissions fill max_queued_bytes {max_queued_bytes}; retry later")]
    QueueFull { max_queued_bytes: usize },
    #[error("the key of {name} has been rotated; connect again with the new key")]
    KeyRotated { name: Name },
    #[error(
        "the chain lacks blocks that this client has verified, as after a restore; connect again, which names any further step"
    )]
    ChainRestored,
}

#[derive(Debug, thiserror::Error)]
pub enum TransactionFailure {
    /// `expires_at` has passed or is too far ahead, and the transaction has no known result.
    #[error(transparent)]
    Invalid(#[from] BatchError),
    /// The nodes refuse the transaction as it is, and it has no known result.
    #[error(transparent)]
    Refused(ErrorResponse),
    /// The trust file cannot be written, so nothing was sent.
    #[error(transparent)]
    Trust(Box<TrustError>),
    /// The identities of booked trades have these results, so nothing was sent.
    #[error("nothing was sent, because {} of the booked trades have a trade_id with a final result", .0.len())]
    ReusedIds(Vec<ResultHandle>),
    #[error("nothing was sent, because the lookup of the booked trades' ids has failed: {0}")]
    Unchecked(ReadError),
    #[error("nothing was sent, because the lookup of the booked trades' ids needs credentials")]
    NeedsCredentials,
    /// The transaction may still execute. Submitting it again is safe.
    #[error("the result is unknown, and submitting again is safe: {0}")]
    Unknown(ReadError),
}

impl From<ReadError> for TransactionFailure {
    fn from(error: ReadError) -> Self {
        Self::Unknown(error)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// Proven by a final header, so no retry can succeed.
    #[error(transparent)]
    CursorMismatch(#[from] CursorMismatch),
    /// The reader refuses the chain, so no retry can succeed.
    #[error(transparent)]
    Contradiction(#[from] Contradiction),
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// Why no complete list of settled trades could be proven.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SettlementError {
    /// With the failure of the first node that was asked, which is an archive if one responds.
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("no node that could hold the trades responds")]
    NoResponsiveNode,
    /// Only days that opened before rules version 4 need the feed.
    #[error(transparent)]
    Feed(#[from] FeedError),
    #[error("cannot store the trades until they are verified")]
    Storage(#[from] std::io::Error),
    #[error("party {party} is neither the buyer nor the seller")]
    NotParty { party: Name },
}

/// The client was dropped, its key rotated or the network restored before the trade was resolved.
/// The trade may still execute, and submitting it again is safe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the client was dropped, its key rotated or the network restored before the trade was resolved"
)]
pub struct ClientClosed;

#[derive(Debug, Clone, thiserror::Error)]
#[error("no node gave a verified answer to {path}; {node}: {reason}")]
pub struct ReadError {
    pub path: String,
    /// The node that failed last.
    pub node: NodeId,
    pub kind: ReadErrorKind,
    pub reason: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum ReadErrorKind {
    /// f + 1 validators gave this refusal, or the one node of a download did. A retry gets it again.
    Refused(ErrorCode),
    /// The last response was malformed, too long, or did not verify.
    InvalidResponse,
    /// The chain verifiably lacks a trusted block or epoch. Every later read of this reader fails too.
    Contradiction,
    /// Too few nodes answered. A retry may succeed.
    Unavailable,
}
