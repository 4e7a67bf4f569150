//! Decides which blocks the log may delete.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use hinterland_api_types::MIN_ARCHIVE_COUNT;
use hinterland_storage::{StorageError, Store, StoreContents};
use hinterland_types::{EpochRegistry, Height, NodeId, Role};

use crate::HistoryConfig;

/// Bounds the time for which one deletion round can delay a vote.
const MAX_SEGMENTS_PER_ROUND: usize = 4;
/// An archive makes a statement every 2 s. After this time without one it may have lost its disk.
const STATEMENT_LIFETIME: Duration = Duration::from_secs(5);

/// The height up to which an archive has stated that it holds every block.
#[derive(Clone, Copy)]
pub(crate) struct ArchiveStatement {
    pub archive: NodeId,
    pub height: Height,
    pub received_at: Instant,
}

pub(crate) struct Pruner {
    retention_blocks: u64,
    configured_archives: BTreeSet<NodeId>,
    epochs: EpochRegistry,
    /// The latest statement of each archive since the last round.
    statements: BTreeMap<NodeId, ArchiveStatement>,
    covered_height: Arc<AtomicU64>,
}

impl Pruner {
    /// Marks the blocks that an earlier run has pruned, so that they are not fetched again.
    pub fn new(
        config: &HistoryConfig,
        epochs: EpochRegistry,
        store: &mut Store,
        contents: &StoreContents,
        covered_height: Arc<AtomicU64>,
    ) -> Result<Self, StorageError> {
        let pruner = Self {
            retention_blocks: config.retention_blocks,
            configured_archives: config.archives.iter().copied().collect(),
            epochs,
            statements: BTreeMap::new(),
            covered_height,
        };
        let expired_height = contents.greatest_height.0.saturating_sub(config.retention_blocks);
        let absent_height = Height(expired_height.min(contents.least_height.0.saturating_sub(1)));
        match store.get_stored_pruned_height() {
            // These blocks may never have been fetched, so they are missing until the archives state them.
            None if absent_height > Height(0) => store.set_estimated_pruned_height(absent_height),
            stored_height => store.store_pruned_height(stored_height.unwrap_or_default())?,
        }
        pruner.follow_epoch(store)?;
        Ok(pruner)
    }

    /// Returns the archives that must hold a block before it is pruned, unless they are too few.
    /// While the epoch lacks a configured archive, they are all archives of the epoch.
    fn select_archives(&self) -> Option<BTreeSet<NodeId>> {
        let configured = &self.configured_archives;
        let current: BTreeSet<_> = self.epochs.get_chain().iter_node_ids(Role::Archive).collect();
        let has_enough = configured.len().min(current.len()) >= MIN_ARCHIVE_COUNT;
        has_enough
            .then(|| if configured.is_subset(&current) { configured.clone() } else { current })
    }

    /// Returns whether the epoch has the archives that any node needs to prune.
    pub fn may_peers_prune(&self) -> bool {
        self.epochs.get_chain().count_nodes(Role::Archive) >= MIN_ARCHIVE_COUNT
    }

    /// Makes the pruned blocks missing, so that they are fetched, if the epoch has too few archives.
    pub fn follow_epoch(&self, store: &mut Store) -> Result<(), StorageError> {
        if self.select_archives().is_some() {
            return Ok(());
        }
        store.set_estimated_pruned_height(Height(0));
        store.store_pruned_height(Height(0))
    }

    /// Returns the parts of `gaps` to fetch. A pruning node's disk need not hold the whole chain, so
    /// blocks beyond the retention may take only its first half.
    pub fn limit_backfill(
        &self,
        gaps: Vec<RangeInclusive<Height>>,
        greatest_height: Height,
        is_half_full: bool,
    ) -> Vec<RangeInclusive<Height>> {
        if !is_half_full || self.select_archives().is_none() {
            return gaps;
        }
        let first_retained = Height(greatest_height.0.saturating_sub(self.retention_blocks)).next();
        let retained = gaps.iter().map(|gap| first_retained.max(*gap.start())..=*gap.end());
        retained.filter(|gap| !gap.is_empty()).collect()
    }

    /// Prunes each time that every selected archive has made a new statement.
    pub fn record_archived_height(
        &mut self,
        store: &mut Store,
        statement: ArchiveStatement,
        now: Instant,
    ) -> Result<(), StorageError> {
        self.statements.insert(statement.archive, statement);
        self.statements.retain(|_, statement| now < statement.received_at + STATEMENT_LIFETIME);
        let archives = self.select_archives().into_iter().flatten();
        let heights = archives.map(|archive| Some(self.statements.get(&archive)?.height));
        let Some(Some(archived_height)) = heights.min() else { return Ok(()) };
        self.statements.clear();
        let greatest_height = store.create_reader().get_greatest_height();
        let expired_height = Height(greatest_height.0.saturating_sub(self.retention_blocks));
        let covered_height = Height(self.covered_height.load(Ordering::Relaxed));
        let height = archived_height.min(expired_height).min(covered_height);
        for _ in 0..MAX_SEGMENTS_PER_ROUND {
            if !store.prune_segment(height)? {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
