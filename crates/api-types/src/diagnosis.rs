//! What a node knows about the health of the network. None of it has a proof.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use hinterland_types::{Chain, MIN_ARCHIVE_COUNT, NodeId, Role};
use serde::{Deserialize, Serialize};

/// Returns whether the history depends on the nodes of `role` after the loss of a disk, so that
/// the health checks wait for their first scrub.
pub fn is_first_scrub_required(chain: &Chain, role: Role) -> bool {
    role == Role::Archive || chain.count_nodes(Role::Archive) < MIN_ARCHIVE_COUNT
}

/// The response of `GET /v1/diagnosis`, which is public and always has status 200.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Diagnosis {
    /// The critical problems come first.
    pub problems: Vec<Problem>,
    /// Null while no leader or producer reports on the validators to this node.
    pub available_validator_count: Option<usize>,
    pub unavailable_nodes: Vec<UnavailableNode>,
    /// How far the system clock is ahead of the median of the validators' clocks.
    pub clock_offset_ms: Option<i64>,
}

impl Diagnosis {
    /// Appends the messages of the critical problems to `summary`.
    pub fn append_causes(&self, summary: impl ToString) -> String {
        let causes = self.problems.iter().filter(|problem| problem.is_critical);
        causes.fold(summary.to_string(), |text, problem| format!("{text}; {}", problem.message))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Problem {
    pub kind: ProblemKind,
    /// Whether it keeps the chain from finalizing blocks or trades, or this node from following them.
    pub is_critical: bool,
    /// The nodes at fault.
    pub nodes: Vec<NodeId>,
    /// Its wording is not stable.
    pub message: String,
}

/// `docs/reference/monitoring.md` explains each kind.
#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ProblemKind {
    NotMember,
    Isolated,
    GenesisInFuture,
    QuorumLost,
    NoProducer,
    ClockBehindChain,
    ChainStalled,
    NoQuorumMargin,
    DuplicateKey,
    StorageBlocked,
    NodesUnavailable,
    ClockSkew,
    MissingBlocks,
    DiskNearlyFull,
    CertificateExpired,
    CertificateExpiring,
    MissingKeys,
    RolledBack,
    WatermarkOutdated,
    MissingRelease,
    ObjectStoreUnavailable,
    DamagedObjects,
    SharedObjectStore,
    Forked,
    NoSpaceForTrades,
    SettlementStalled,
    ClockStepped,
}

impl ProblemKind {
    pub const ALL: [Self; 27] = [
        Self::NotMember,
        Self::Isolated,
        Self::GenesisInFuture,
        Self::QuorumLost,
        Self::NoProducer,
        Self::ClockBehindChain,
        Self::ChainStalled,
        Self::NoQuorumMargin,
        Self::DuplicateKey,
        Self::StorageBlocked,
        Self::NodesUnavailable,
        Self::ClockSkew,
        Self::MissingBlocks,
        Self::DiskNearlyFull,
        Self::CertificateExpired,
        Self::CertificateExpiring,
        Self::MissingKeys,
        Self::RolledBack,
        Self::WatermarkOutdated,
        Self::MissingRelease,
        Self::ObjectStoreUnavailable,
        Self::DamagedObjects,
        Self::SharedObjectStore,
        Self::Forked,
        Self::NoSpaceForTrades,
        Self::SettlementStalled,
        Self::ClockStepped,
    ];
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnavailableNode {
    pub node: NodeId,
    pub reason: Unavailability,
}

/// Why a node takes no part in the protocol, in increasing order of severity.
#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Unavailability {
    Syncing,
    Recovering,
    /// A write to its disk does not return.
    StorageBlocked,
    /// It is connected and sends no heartbeat.
    Unresponsive,
    Disconnected,
}
