//! What a node knows about a final block.

use serde::{Deserialize, Serialize};

/// The history must survive the loss of one archive. With fewer archives, every node keeps it.
pub const MIN_ARCHIVE_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum BlockState {
    /// The block is stored, and parent ids have shown that it is on the chain. Only these are served.
    Linked,
    /// The block is stored, but may be of another branch.
    Unlinked,
    /// The node should hold the block, and does not.
    Missing,
    /// The archives hold the block, so the node need not.
    Pruned,
    /// The operators have declared that no node holds the block.
    Lost,
}

impl BlockState {
    /// Returns whether the node has yet to fetch or link the block.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Missing | Self::Unlinked)
    }
}
