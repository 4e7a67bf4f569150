//! Adds the final blocks of the log to the identity record, in order of height.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hinterland_storage::{IdentityRecord, StorageError, ignore_corruption};
use hinterland_types::{
    BlockState, FinalizedBlock, Height, IndexEntry, QuarterHour, ResultLocation, Slot,
};

use crate::state::{OpenRecord, ServerState};

/// The record follows the chain in steps of a minute, each of which writes a partition.
const STEP_INTERVAL: Duration = Duration::from_millis(QuarterHour::LENGTH_MS / 15);
/// A step also ends with the block that reaches one of these limits.
const MAX_STEP_ENTRIES: usize = 1 << 18;
const MAX_STEP_BLOCKS: usize = 1 << 12;
/// A partition is merged and deleted once per level, and a year of the highest load has 11 levels.
const MAINTENANCE_STEP_COUNT: usize = 32;

/// Its caller decides how much CPU time it gets.
pub struct IdentityRecorder {
    state: Arc<ServerState>,
    directory: PathBuf,
}

impl IdentityRecorder {
    pub(crate) fn new(state: Arc<ServerState>, directory: PathBuf) -> Self {
        Self { state, directory }
    }

    /// Returns false if there is nothing to do at present. It deletes a record that is not needed.
    pub fn run_step(&self) -> Result<bool, StorageError> {
        let Some(published) = self.state.get_expiry_position() else { return Ok(false) };
        let record = self.state.get_record();
        match (self.state.needs_identity_record(), record) {
            (true, Some((record, expiry_slot))) => {
                if let Some(height) = self.find_invalid_height(&record)? {
                    return self.remove_blocks(&record, height).map(|()| true);
                }
                // Each gets a turn, so that a rebuild does not accumulate unmerged partitions.
                let mut has_merged = false;
                for _ in 0..MAINTENANCE_STEP_COUNT {
                    has_merged |= record.run_maintenance()?;
                }
                Ok(self.advance_record(&record, expiry_slot, published)? || has_merged)
            }
            (true, None) => self.open_record(published.0),
            (false, _) => self.remove_record().map(|()| false),
        }
    }

    /// A restore may have abandoned the record's last blocks, and then those are removed.
    fn open_record(&self, published_height: Height) -> Result<bool, StorageError> {
        let store = self.state.blocks.get_store();
        let record = IdentityRecord::open(&self.directory, store.get_objects().map(Arc::as_ref))?;
        while let Some(last) = record.get_last_block() {
            let is_on_chain = match store.get_block_state(last.height) {
                _ if last.height > published_height.max(store.get_greatest_height()) => false,
                BlockState::Lost => false,
                BlockState::Linked => match ignore_corruption(store.read_proof(last.height))? {
                    Some(proof) => proof.header().to_ref() == last,
                    None => return Ok(false),
                },
                // A rebuild takes far longer than the repair of that block.
                BlockState::Missing | BlockState::Unlinked | BlockState::Pruned => {
                    return Ok(false);
                }
            };
            if is_on_chain {
                break;
            }
            record.remove_blocks_from(last.height)?;
        }
        *self.state.identity_record.write() =
            Some(OpenRecord { record: record.into(), expiry_slot: Slot(0), target: None });
        Ok(true)
    }

    /// Returns the first height of a damaged partition, or of skipped blocks that are no longer lost.
    fn find_invalid_height(&self, record: &IdentityRecord) -> Result<Option<Height>, StorageError> {
        let ranges = self.state.blocks.get_store().get_block_map().list_ranges();
        let has_returned = |skipped: &Range<u64>| {
            ranges.iter().any(|(heights, state)| {
                *state != BlockState::Lost
                    && heights.start().0 < skipped.end
                    && skipped.start <= heights.end().0
            })
        };
        let returned = record.list_skipped_heights().into_iter().find(has_returned);
        let returned = returned.map(|skipped| Height(skipped.start));
        Ok(returned.into_iter().chain(record.find_damaged_height()?).min())
    }

    /// No lookup may take the shorter record for a complete one.
    fn remove_blocks(&self, record: &IdentityRecord, height: Height) -> Result<(), StorageError> {
        *self.state.identity_record.write() = None;
        record.remove_blocks_from(height)
    }

    /// `published` has the height and the completed expiry slot of the current view.
    fn advance_record(
        &self,
        record: &IdentityRecord,
        expiry_slot: Slot,
        published: (Height, Slot),
    ) -> Result<bool, StorageError> {
        let is_first_step = expiry_slot == Slot(0) && published.1 > Slot(0);
        if !is_first_step && self.state.measure_lag(expiry_slot, published.1) < STEP_INTERVAL {
            return Ok(false);
        }
        let has_appended = self.append_blocks(record, published.0)?;
        let mut guard = self.state.identity_record.write();
        let open_record = guard.as_mut().expect("only this thread closes it");
        let (target_height, target_slot) = *open_record.target.get_or_insert(published);
        let has_reached_target = record.get_height() >= target_height;
        if has_reached_target {
            (open_record.expiry_slot, open_record.target) = (target_slot, None);
        }
        Ok(has_appended || has_reached_target)
    }

    fn append_blocks(
        &self,
        record: &IdentityRecord,
        published_height: Height,
    ) -> Result<bool, StorageError> {
        let (mut entries, mut last_block) = (Vec::new(), None);
        let store = self.state.blocks.get_store();
        let first_height = record.get_height().next();
        let ranges = store.get_block_map().list_ranges();
        // An unlinked block may be of an abandoned branch.
        let ranges = ranges.into_iter().filter(|(heights, _)| *heights.end() >= first_height);
        let ranges =
            ranges.take_while(|(_, state)| matches!(state, BlockState::Linked | BlockState::Lost));
        let (lost, linked): (Vec<_>, Vec<_>) =
            ranges.partition(|(_, state)| *state == BlockState::Lost);
        let to_range = |(heights, _): (RangeInclusive<Height>, _)| {
            first_height.max(*heights.start()).0..published_height.min(*heights.end()).next().0
        };
        for height in linked.into_iter().flat_map(to_range).map(Height).take(MAX_STEP_BLOCKS) {
            let Some(finalized) = ignore_corruption(store.read_finalized(height))? else { break };
            entries.extend(iter_entries(&finalized));
            last_block = Some(finalized.block.to_ref());
            if entries.len() >= MAX_STEP_ENTRIES {
                break;
            }
        }
        let Some(last_block) = last_block else { return Ok(false) };
        let skipped =
            lost.into_iter().map(to_range).filter(|lost| lost.start < last_block.height.0);
        record.append_blocks(&entries, last_block, skipped.collect())?;
        Ok(true)
    }

    fn remove_record(&self) -> Result<(), StorageError> {
        *self.state.identity_record.write() = None;
        IdentityRecord::remove_files(&self.directory)
    }
}

fn iter_entries(
    FinalizedBlock { block, results, .. }: &FinalizedBlock,
) -> impl Iterator<Item = IndexEntry> {
    let leaves = results.iter_results(block.batches()).zip(results.get_first_result_index()..);
    leaves.filter(|(result, _)| result.outcome.is_final()).map(|(result, leaf_index)| IndexEntry {
        identity: result.trade.to_trade().to_identity().compute_digest(),
        // No lookup compares terms.
        terms_digest: 0,
        delivery_start: result.trade.delivery_start,
        location: ResultLocation { height: block.header().height, leaf_index },
    })
}
