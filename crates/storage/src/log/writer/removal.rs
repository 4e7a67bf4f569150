//! Removes segments from the log, after it has appended the records that must outlive them.

use std::path::Path;

use hinterland_types::Height;
use rangemap::RangeSet;

use super::Store;
use crate::error::{IoContext, Result, ignore_corruption};
use crate::files;
use crate::log::recovery::load_summary;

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
            let oldest = store.reader.read_catalog().segments.values().next().cloned();
            let active_sequence = store.active.segment.sequence();
            let Some(segment) = oldest.filter(|oldest| oldest.sequence() != active_sequence) else {
                return Ok(false);
            };
            if store.oldest_segment.is_some_and(|(sequence, greatest_height)| {
                sequence == segment.sequence() && greatest_height > height
            }) {
                return Ok(false);
            }
            let greatest_height = load_summary(&segment)?.get_greatest_height();
            store.oldest_segment = Some((segment.sequence(), greatest_height));
            if greatest_height > height {
                return Ok(false);
            }
            store.copy_evidence(segment.sequence())?;
            store.copy_safety_record()?;
            store.sync()?;
            store.store_pruned_height(store.reader.get_pruned_height())?;
            store.unfinalized_blocks.retain(|_, position| position.sequence != segment.sequence());
            store.reader.write_catalog().remove_segment(segment.sequence(), greatest_height);
            // A reader that has found damage may have removed the summary already.
            std::fs::remove_file(segment.get_summary_path()).ok();
            let result = files::ignore_data_loss(std::fs::remove_file(&segment.path));
            result.context("remove", &segment.path)?;
            // Deletions become durable in order, because a gap would hide the safety record.
            files::sync_directory(&store.location.directory)?;
            Ok(true)
        })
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
