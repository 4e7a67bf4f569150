//! Removes segments from the log, after it has appended the records that must outlive them.

use std::path::Path;

use hinterland_types::Height;
use rangemap::RangeSet;

use super::Store;
use crate::error::{IoContext, Result, ignore_corruption};
use crate::files;
use crate::log::catalog::is_subset;
use crate::log::recovery::load_summary;
use crate::log::segment::Segment;

/// Permits an archive to delete the segments without a block above `height` whose final blocks have all
/// been read back from the objects.
pub struct Eviction {
    pub(crate) verified_heights: RangeSet<u64>,
    pub(crate) height: Height,
}

impl Store {
    /// Deletes the oldest segment if it is sealed and has no block above `height`, and returns
    /// whether it did. Its evidence and the latest safety record are appended again first.
    pub fn prune_segment(&mut self, height: Height) -> Result<bool> {
        // The stored height covers every pruned block that is absent, and need not cover the others.
        // A height below the estimate is not stored, because the next start would then make none.
        let estimated_height = self.reader.read_catalog().blocks.estimated_pruned_height;
        if height >= estimated_height
            && self.reader.list_gaps().first().is_some_and(|gap| *gap.start() <= height)
        {
            self.store_pruned_height(height)?;
        }
        self.raise_pruned_height(height);
        self.poison_on_error(|store| {
            let Some((segment, greatest_height)) = store.find_oldest_segment(height)? else {
                return Ok(false);
            };
            store.store_pruned_height(store.reader.get_pruned_height())?;
            let heights = 0..greatest_height.next().0;
            store.delete_segment(&segment, &RangeSet::from_iter([heights])).map(|()| true)
        })
    }

    /// Like [`Self::prune_segment`], for an archive, whose objects go on serving the blocks.
    pub fn evict_segment(&mut self, eviction: &Eviction) -> Result<bool> {
        self.poison_on_error(|store| {
            let Some((segment, _)) = store.find_oldest_segment(eviction.height)? else {
                return Ok(false);
            };
            let catalog = store.reader.read_catalog();
            let heights = catalog.get_segment_heights(segment.sequence());
            if !is_subset(&heights, &(&eviction.verified_heights & &catalog.archived_heights)) {
                return Ok(false);
            }
            drop(catalog);
            store.delete_segment(&segment, &heights).map(|()| true)
        })
    }

    /// Returns the oldest segment and its greatest height, if it is sealed and that is at most `height`.
    fn find_oldest_segment(&mut self, height: Height) -> Result<Option<(Segment, Height)>> {
        let oldest = self.reader.read_catalog().segments.values().next().cloned();
        let active_sequence = self.active.segment.sequence();
        let Some(segment) = oldest.filter(|oldest| oldest.sequence() != active_sequence) else {
            return Ok(None);
        };
        if self.oldest_segment.is_some_and(|(sequence, greatest_height)| {
            sequence == segment.sequence() && greatest_height > height
        }) {
            return Ok(None);
        }
        let greatest_height = load_summary(&segment)?.get_greatest_height();
        self.oldest_segment = Some((segment.sequence(), greatest_height));
        Ok((greatest_height <= height).then_some((segment, greatest_height)))
    }

    fn delete_segment(&mut self, segment: &Segment, heights: &RangeSet<u64>) -> Result<()> {
        self.copy_evidence(segment.sequence())?;
        self.copy_safety_record()?;
        self.sync()?;
        self.unfinalized_blocks.retain(|_, position| position.sequence != segment.sequence());
        self.reader.write_catalog().remove_segment(segment.sequence(), heights);
        // A reader that has found damage may have removed the summary already.
        std::fs::remove_file(segment.get_summary_path()).ok();
        let result = files::ignore_data_loss(std::fs::remove_file(&segment.path));
        result.context("remove", &segment.path)?;
        // Deletions become durable in order, because a gap would hide the safety record.
        files::sync_directory(&self.location.directory)
    }

    /// Moves every segment with a final block above `height` to `directory`, and closes the log.
    /// The other records of those segments are appended again first.
    pub(crate) fn move_blocks_above(mut self, height: Height, directory: &Path) -> Result<()> {
        self.start_next_segment()?;
        let mut segment_heights = self.reader.read_catalog().segment_heights.clone();
        segment_heights.retain(|_, heights| heights.overlaps(&(height.next().0..u64::MAX)));
        let is_moved = |sequence| segment_heights.contains_key(&sequence);
        let blocks = self.unfinalized_blocks.extract_if(.., |_, block| is_moved(block.sequence));
        for (_, position) in Vec::from_iter(blocks) {
            if let Some(block) = self.reader.read_block(position)? {
                self.store_block(&block)?;
            }
        }
        let heights = RangeSet::from_iter(segment_heights.values().cloned().flatten());
        for kept_height in heights.into_iter().flatten().map(Height).take_while(|&h| h <= height) {
            if let Some(finalized) = ignore_corruption(self.reader.read_finalized(kept_height))? {
                self.store_finalized(&finalized)?;
            }
        }
        segment_heights.keys().try_for_each(|&sequence| self.copy_evidence(sequence))?;
        self.copy_safety_record()?;
        self.sync()?;
        if self.stored_pruned_height > Some(height) {
            self.store_pruned_height(height)?;
        }
        for sequence in segment_heights.keys() {
            let segment = self.reader.read_catalog().segments[sequence].clone();
            for path in [segment.get_summary_path(), segment.path] {
                files::move_file(
                    &path,
                    directory,
                    path.file_name().expect("a segment has a name"),
                )?;
            }
        }
        Ok(())
    }

    /// Appends the evidence of the segment at `sequence` again.
    fn copy_evidence(&mut self, sequence: u32) -> Result<()> {
        let positions = self.reader.read_catalog().evidence.clone();
        for position in positions.into_iter().filter(|position| position.sequence == sequence) {
            if let Some(evidence) = self.reader.read_value(position)? {
                self.store_evidence(&evidence)?;
            }
        }
        Ok(())
    }

    fn copy_safety_record(&mut self) -> Result<()> {
        self.safety_record.clone().map_or(Ok(()), |record| self.append_safety_record(&record))
    }
}
