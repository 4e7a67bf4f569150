//! Which blocks a node holds. None of it has a proof.

use hinterland_types::{BlockId, BlockState, Height};
use serde::{Deserialize, Serialize};

/// The response of `GET /v1/blocks`, which is public.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockRangesResponse {
    /// In ascending order, without a gap.
    pub ranges: Vec<BlockRange>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockRange {
    pub first_height: Height,
    pub last_height: Height,
    pub state: BlockState,
    /// The id of the block at `last_height`, if it is linked or unlinked.
    pub last_block_id: Option<BlockId>,
}
