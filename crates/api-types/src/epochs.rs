//! The bodies of `GET /v1/epochs` and `GET /v1/change`.

use std::sync::Arc;

use hinterland_types::{Epoch, EpochProof, Height, PendingChange, Release};
use serde::{Deserialize, Serialize};

pub const MAX_EPOCH_PROOFS_PER_RESPONSE: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EpochsResponse {
    /// Null while the node recovers or catches up.
    pub height: Option<Height>,
    /// The latest epoch that the node knows.
    pub epoch: Epoch,
    /// The consecutive proofs from the one that ends `first_epoch`.
    pub epoch_proofs: Vec<Arc<EpochProof>>,
}

/// The response of `GET /v1/change`, which is public and has no proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ChangeResponse {
    /// The latest epoch that the node knows.
    pub epoch: Epoch,
    /// The release of the running binary.
    pub release: Release,
    /// That of the node's latest final block, once it has loaded its state.
    pub rules_version: Option<u32>,
    #[serde(flatten)]
    pub readiness: NodeReadiness,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NodeReadiness {
    /// The releases in the node's `release_directory`.
    pub staged_releases: Vec<Release>,
    /// That of the node's latest final block.
    pub pending_change: Option<Arc<PendingChange>>,
    /// Why the node signs no readiness for `pending_change`. Its wording is not stable.
    pub unready_reason: Option<String>,
}
