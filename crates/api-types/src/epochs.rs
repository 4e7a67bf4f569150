//! The body of `GET /v1/epochs`.

use std::sync::Arc;

use hinterland_types::{Epoch, EpochProof, Height};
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
