//! What a node reports about its progress.

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Chain, Epoch, Height, NodeId, Role, Term};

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
    /// No block has been finalized for 5 s. The node answers reads and refuses writes. A validator is
    /// also in this state from its recovery until two further blocks are final.
    Stalled,
}

impl NodeState {
    pub fn may_answer_reads(self) -> bool {
        matches!(self, Self::Active | Self::Stalled)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "NodeStatusBody", into = "NodeStatusBody")]
pub struct NodeStatus {
    pub name: NodeId,
    pub role: Role,
    pub state: NodeState,
    pub term: Term,
    pub leader: NodeId,
    /// The greatest height that is durable on this node. It can be below an earlier one unless `state`
    /// may answer reads: see [`NodeStatus::find_readable_height`].
    pub finalized_height: Height,
    pub known_height: Height,
    pub certified_height: Height,
}

impl NodeStatus {
    /// Returns `finalized_height` if the node answers reads. That height never decreases.
    pub fn find_readable_height(&self) -> Option<Height> {
        self.state.may_answer_reads().then_some(self.finalized_height)
    }

    /// Returns whether the node has finalized no block since the latest change of the nodes.
    pub fn precedes_epoch(&self, chain: &Chain) -> bool {
        chain.epoch() > Epoch(0) && self.finalized_height <= chain.start_block().height
    }
}

/// The body of `GET /v1/status`, without the additional fields of `StatusResponse`.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
struct NodeStatusBody {
    name: NodeId,
    role: Role,
    state: NodeState,
    term: Term,
    /// The node that leads the latest regular term. A producer's name stands for its standby leader.
    leader: NodeId,
    /// The height at which the node answers reads, which never decreases. It is null while `state` is
    /// `recovering` or `syncing`.
    finalized_height: Option<Height>,
    /// How far the node has caught up. It is present only while `finalized_height` is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    sync_height: Option<Height>,
    /// The greatest height for which the node has seen a finalizing certificate.
    known_height: Height,
    /// The height of the block of the node's highest certificate, which need not be final yet.
    #[serde(default)]
    certified_height: Height,
}

impl From<NodeStatus> for NodeStatusBody {
    fn from(status: NodeStatus) -> Self {
        let finalized_height = status.find_readable_height();
        let sync_height = finalized_height.is_none().then_some(status.finalized_height);
        let NodeStatus { name, role, state, term, leader, known_height, certified_height, .. } =
            status;
        Self {
            name,
            role,
            state,
            term,
            leader,
            finalized_height,
            sync_height,
            known_height,
            certified_height,
        }
    }
}

impl From<NodeStatusBody> for NodeStatus {
    fn from(body: NodeStatusBody) -> Self {
        let finalized_height = body.finalized_height.or(body.sync_height).unwrap_or_default();
        let NodeStatusBody {
            name, role, state, term, leader, known_height, certified_height, ..
        } = body;
        Self { name, role, state, term, leader, finalized_height, known_height, certified_height }
    }
}

#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for NodeStatus {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        NodeStatusBody::schema()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for NodeStatus {
    fn schemas(schemas: &mut Vec<(String, utoipa::openapi::RefOr<utoipa::openapi::Schema>)>) {
        NodeStatusBody::schemas(schemas);
    }
}
