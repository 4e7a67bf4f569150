//! The small messages that accompany a transfer of blocks or snapshot parts.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::Height;

use crate::{Message, SnapshotRequest};

/// What one request asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncItem {
    Blocks { first_height: Height, max_count: u32, kind: SyncKind },
    Snapshot(SnapshotRequest),
}

/// What an answer holds from `first_height` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncKind {
    /// For a node that applies them.
    Ascending,
    /// The same without the batches, for a node that holds the blocks.
    WriteSets,
    /// For a repair, which verifies each block by the `parent_id` of the one before.
    Descending,
}

impl SyncKind {
    /// Iterates over the heights of a complete answer.
    pub fn iter_heights(
        self,
        first_height: Height,
        max_count: u32,
    ) -> impl Iterator<Item = Height> {
        (0..u64::from(max_count)).map_while(move |distance| match self {
            Self::Ascending | Self::WriteSets => first_height.0.checked_add(distance).map(Height),
            Self::Descending => first_height.0.checked_sub(distance).map(Height),
        })
    }
}

impl SyncItem {
    pub(super) fn for_height(first_height: Height) -> Self {
        Self::Blocks { first_height, max_count: 1, kind: SyncKind::Ascending }
    }

    pub(super) fn get_heights(self) -> Option<RangeInclusive<Height>> {
        let Self::Blocks { first_height, max_count, kind } = self else { return None };
        let distance = u64::from(max_count.saturating_sub(1));
        Some(match kind {
            SyncKind::Ascending | SyncKind::WriteSets => {
                first_height..=Height(first_height.0.saturating_add(distance))
            }
            SyncKind::Descending => Height(first_height.0.saturating_sub(distance))..=first_height,
        })
    }

    pub(super) fn is_repair(self) -> bool {
        matches!(self, Self::Blocks { kind: SyncKind::Descending, .. })
    }

    /// Returns whether an answer to one item starts as an answer to the other does.
    pub(super) fn has_same_start(self, other: Self) -> bool {
        match (self, other) {
            (Self::Blocks { first_height: own, .. }, Self::Blocks { first_height, .. }) => {
                own == first_height
            }
            _ => self == other,
        }
    }

    /// Returns whether a node that has fetched this item will be able to serve `other`.
    pub(super) fn provides(self, other: Self) -> bool {
        match other {
            Self::Blocks { first_height, .. } => {
                self.get_heights().is_some_and(|heights| heights.contains(&first_height))
            }
            Self::Snapshot(SnapshotRequest::Manifest { .. }) => matches!(self, Self::Snapshot(_)),
            Self::Snapshot(SnapshotRequest::Chunk { .. }) => false,
        }
    }

    pub(super) fn create_request(self) -> Message {
        match self {
            Self::Blocks { first_height, max_count, kind } => {
                Message::SyncRequest { first_height, max_count, kind }
            }
            Self::Snapshot(request) => Message::SnapshotRequest(request),
        }
    }
}

/// How far a peer is with a request. It overtakes the answer, so that the requester can tell a slow
/// transfer from an unresponsive peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncProgress {
    /// The peer has no budget, and sends no answer.
    Busy,
    Reading,
    Sending {
        byte_count: u64,
    },
}

/// What a node that is catching up holds and fetches. It is unverified, and only selects peers.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncStatus {
    pub published_height: Height,
    /// The blocks above `published_height` that it can serve.
    pub buffered_heights: Vec<Height>,
    /// The items that it is fetching from other regions.
    pub remote_items: Vec<SyncItem>,
}
