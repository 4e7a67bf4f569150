//! What a node knows about a final block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Height};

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

/// What an archive durably holds.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedHeights {
    /// It holds every block up to this one that is not declared lost.
    pub last_height: Height,
    /// The greatest height that is declared lost and that it lacks, or 0.
    pub last_lost_height: Height,
    /// Bit `i % 64` is set if it lacks a block of the `i`-th range of heights that are declared lost.
    pub lost_range_mask: u64,
    /// The digest of the heights that it knows to be declared lost, or `None` if it lacks none of those.
    pub lost_digest: Option<Hash>,
    /// Identifies the object store that holds the blocks. Archives on one store are one copy.
    pub store_id: u64,
}
