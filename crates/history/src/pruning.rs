//! Selects the heights that the archives make dispensable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{ArchivedHeights, Chain, Height, MIN_ARCHIVE_COUNT, NodeId, Role};

use crate::BlockMap;

/// An archive makes a statement every 2 s. After this time without one it may have lost its disk.
const STATEMENT_LIFETIME: Duration = Duration::from_secs(5);

/// Which blocks a node is configured to keep.
#[derive(Debug, Clone)]
pub struct Retention {
    pub block_count: u64,
    /// The archives that must hold an older block before the node deletes it.
    pub archives: BTreeSet<NodeId>,
}

impl Retention {
    /// Returns whether the node prunes while the epoch has enough archives. Its disk then need not
    /// hold the whole chain.
    pub fn is_limited(&self) -> bool {
        self.archives.len() >= MIN_ARCHIVE_COUNT
    }

    /// Returns the greatest height beyond the retention, or 0.
    pub fn get_expired_height(&self, greatest_height: Height) -> Height {
        Height(greatest_height.0.saturating_sub(self.block_count))
    }

    /// Returns the archives that must hold a block before it is pruned, unless they are too few.
    /// While the epoch of `chain` lacks a configured archive, they are all archives of the epoch.
    pub fn select_archives(&self, chain: &Chain) -> Option<BTreeSet<NodeId>> {
        let current: BTreeSet<_> = chain.iter_node_ids(Role::Archive).collect();
        (self.is_limited() && current.len() >= MIN_ARCHIVE_COUNT).then(|| {
            if self.archives.is_subset(&current) { self.archives.clone() } else { current }
        })
    }
}

/// What each archive has stated since the last round of deletions, and when.
#[derive(Default)]
pub(crate) struct Statements(BTreeMap<NodeId, (ArchivedHeights, Instant)>);

impl Statements {
    pub fn insert_statement(
        &mut self,
        archive: NodeId,
        heights: ArchivedHeights,
        received_at: Instant,
    ) {
        self.0.insert(archive, (heights, received_at));
    }

    /// Returns the height up to which all `archives` hold every linked block of `blocks`, once each of
    /// them has made a new statement.
    pub fn take_archived_height(
        &mut self,
        archives: &BTreeSet<NodeId>,
        blocks: &BlockMap,
        now: Instant,
    ) -> Option<Height> {
        self.0.retain(|_, (_, received_at)| now < *received_at + STATEMENT_LIFETIME);
        let heights =
            archives.iter().map(|archive| select_held_height(self.0.get(archive)?.0, blocks));
        let height = heights.min()??;
        self.0.clear();
        Some(height)
    }
}

/// A declaration of lost blocks can be wrong, so the node keeps its copy of one until the archive has
/// fetched it. Returns `None` if the node has yet to apply the declaration.
fn select_held_height(archived: ArchivedHeights, blocks: &BlockMap) -> Option<Height> {
    let ArchivedHeights { last_height, last_lost_height } = archived;
    if last_lost_height > Height(0) && !blocks.is_lost(last_lost_height) {
        return None;
    }
    let last_copy = blocks.find_linked_lost_height().filter(|&height| height <= last_lost_height);
    Some(last_copy.map_or(last_height, |height| Height(height.0 - 1)))
}
