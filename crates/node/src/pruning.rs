//! Decides which blocks the log may delete.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hinterland_storage::{StorageError, Store, StoreContents};
use hinterland_types::{Height, NodeId};

use crate::HistoryConfig;

/// Bounds the time for which one deletion round can delay a vote.
const MAX_SEGMENTS_PER_ROUND: usize = 4;
/// The history must survive the loss of one archive.
const MIN_ARCHIVE_COUNT: usize = 2;

pub(crate) struct Pruner {
    retention_blocks: u64,
    /// The height that each configured archive has stated since the last round.
    archived_heights: BTreeMap<NodeId, Option<Height>>,
    covered_height: Arc<AtomicU64>,
}

impl Pruner {
    /// Marks the blocks that an earlier run has pruned, so that they are not fetched again. With
    /// too few archives the node prunes nothing, and fetches every block that it lacks.
    pub fn new(
        config: &HistoryConfig,
        store: &mut Store,
        contents: &StoreContents,
        covered_height: Arc<AtomicU64>,
    ) -> Self {
        let HistoryConfig { retention_blocks, ref archives, .. } = *config;
        let mut archived_heights: BTreeMap<_, _> =
            archives.iter().map(|&archive| (archive, None)).collect();
        if archived_heights.len() < MIN_ARCHIVE_COUNT {
            archived_heights.clear();
        } else {
            let expired_height = contents.greatest_height.0.saturating_sub(retention_blocks);
            let absent_height = contents.least_height.0.saturating_sub(1);
            store.raise_pruned_height(Height(expired_height.min(absent_height)));
        }
        Self { retention_blocks, archived_heights, covered_height }
    }

    /// Prunes each time that every configured archive has made a new statement.
    pub fn record_archived_height(
        &mut self,
        store: &mut Store,
        archive: NodeId,
        height: Height,
    ) -> Result<(), StorageError> {
        self.archived_heights.entry(archive).and_modify(|stated| *stated = Some(height));
        let Some(&Some(archived_height)) = self.archived_heights.values().min() else {
            return Ok(());
        };
        self.archived_heights.values_mut().for_each(|stated| *stated = None);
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
