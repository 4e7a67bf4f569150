//! What a node reports about its progress.

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Height, NodeId, Role, Term};

#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum NodeState {
    /// The node is collecting statuses from validators after a start.
    Recovering,
    /// The node knows of final blocks well beyond its own.
    Syncing,
    Active,
    /// No block has been finalized for 5 s. The node answers reads and refuses writes.
    Stalled,
}

impl NodeState {
    pub fn may_answer_reads(self) -> bool {
        matches!(self, Self::Active | Self::Stalled)
    }
}

/// The body of `GET /v1/status`, without the additional fields of `StatusResponse`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NodeStatus {
    pub name: NodeId,
    pub role: Role,
    pub state: NodeState,
    pub term: Term,
    /// The node that leads `term`. A producer's name stands for its standby leader.
    pub leader: NodeId,
    /// The greatest height that is durable and readable on this node.
    pub finalized_height: Height,
    /// The greatest height for which the node has seen a finalizing certificate.
    pub known_height: Height,
    /// The height of the block of the node's highest certificate, which need not be final yet.
    #[serde(default)]
    pub certified_height: Height,
}
