//! The operators' declaration that no node holds a range of final blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Height};

/// The number of disjoint ranges at which no transaction declares another.
pub const MAX_LOST_RANGE_COUNT: usize = 1_000;

/// Consecutive final blocks that no node holds. The range includes both heights.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct LostBlocks {
    pub first_height: Height,
    pub last_height: Height,
    /// The id of the block below `first_height`, which no later block's `parent_id` leads to.
    pub previous_block_id: BlockId,
}

impl LostBlocks {
    pub fn overlaps(&self, other: &Self) -> bool {
        self.first_height <= other.last_height && other.first_height <= self.last_height
    }
}
