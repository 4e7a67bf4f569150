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
    /// The archives that must hold an older block before the node deletes it. `None` stands for all
    /// archives of the current epoch.
    pub archives: Option<BTreeSet<NodeId>>,
}

impl Retention {
    /// Returns whether the node prunes, or may have pruned in an earlier epoch. Its disk then need not
    /// hold the whole chain.
    pub fn is_limited(&self, chain: &Chain) -> bool {
        match &self.archives {
            Some(archives) => archives.len() >= MIN_ARCHIVE_COUNT,
            None => chain
                .iter_epochs()
                .any(|epoch| epoch.count_nodes(Role::Archive) >= MIN_ARCHIVE_COUNT),
        }
    }

    /// Returns the greatest height beyond the retention, or 0.
    pub fn get_expired_height(&self, greatest_height: Height) -> Height {
        Height(greatest_height.0.saturating_sub(self.block_count))
    }

    /// Returns the archives that must hold a block before it is pruned, unless they are too few.
    /// While the epoch of `chain` lacks a configured archive, they are all archives of the epoch.
    pub fn select_archives(&self, chain: &Chain) -> Option<BTreeSet<NodeId>> {
        let current: BTreeSet<_> = chain.iter_node_ids(Role::Archive).collect();
        (current.len() >= MIN_ARCHIVE_COUNT && self.is_limited(chain)).then(|| {
            self.archives.clone().filter(|archives| archives.is_subset(&current)).unwrap_or(current)
        })
    }
}

/// What each archive has stated since the last round of deletions, and when.
#[derive(Default)]
pub(crate) struct Statements {
    by_archive: BTreeMap<NodeId, (ArchivedHeights, Instant)>,
    /// Whether the last complete set of statements named too few object stores.
    pub has_shared_store: bool,
}

impl Statements {
    pub fn insert_statement(
        &mut self,
        archive: NodeId,
        heights: ArchivedHeights,
        received_at: Instant,
    ) {
        self.by_archive.insert(archive, (heights, received_at));
    }

    /// Returns what all `archives` hold, once each of them has made a new statement and they use two
    /// object stores. A statement counts
    /// only if `blocks` has the same declarations of lost blocks, because a correction returns heights
    /// that the statement has passed over.
    pub fn take_archived_heights(
        &mut self,
        archives: &BTreeSet<NodeId>,
        blocks: &BlockMap,
        now: Instant,
    ) -> Option<ArchivedHeights> {
        self.by_archive.retain(|_, (heights, received_at)| {
            now < *received_at + STATEMENT_LIFETIME
                && heights.lost_digest.is_none_or(|digest| digest == blocks.compute_lost_digest())
        });
        let stated: Vec<_> = archives
            .iter()
            .map(|archive| Some(self.by_archive.get(archive)?.0))
            .collect::<Option<_>>()?;
        self.by_archive.clear();
        let store_ids = BTreeSet::from_iter(stated.iter().map(|heights| heights.store_id));
        self.has_shared_store = store_ids.len() < MIN_ARCHIVE_COUNT;
        if self.has_shared_store {
            return None;
        }
        Some(ArchivedHeights {
            last_height: stated.iter().map(|heights| heights.last_height).min()?,
            last_lost_height: stated.iter().map(|heights| heights.last_lost_height).max()?,
            lost_range_mask: stated.iter().fold(0, |mask, heights| mask | heights.lost_range_mask),
            lost_digest: stated.iter().find_map(|heights| heights.lost_digest),
            ..ArchivedHeights::default()
        })
    }
}
