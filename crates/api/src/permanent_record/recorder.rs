//! Adds the final blocks of the log to the identity record, in order of height.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hinterland_storage::{IdentityRecord, StorageError, ignore_corruption};
use hinterland_types::{
    BlockRef, BlockState, FinalizedBlock, Height, IndexEntry, ResultLocation, Slot,
};

use super::OpenRecord;
use crate::contain_panic;
use crate::state::ServerState;

/// The record follows the chain in steps of this length, each of which writes a file.
const STEP_INTERVAL: Duration = Duration::from_secs(60);
/// A step also ends with the block that reaches one of these limits.
const MAX_STEP_ENTRIES: usize = 1 << 16;
const MAX_STEP_BLOCKS: u64 = 1 << 12;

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
        let is_open = self.state.identity_record.read().is_some();
        let result = match (self.state.needs_identity_record(), is_open) {
            (true, true) => self.advance_record(published),
            (true, false) => self.open_record(published.0),
            (false, _) => self.remove_record().map(|()| false),
        };
        // The record keeps new entries in memory after a failed write, until it is opened again.
        result.inspect_err(|_| self.close_record())
    }

    /// A restore may have abandoned the record's last block, and then the record starts again.
    fn open_record(&self, published_height: Height) -> Result<bool, StorageError> {
        let record = IdentityRecord::open(&self.directory, published_height)?;
        if record.get_height() > Height(0) {
            let last_block = self.read_block(record.get_height())?.map(|last| last.block.to_ref());
            let is_last =
                |block: BlockRef| contain_panic(|| record.ends_with(block)).unwrap_or(false);
            if !last_block.is_some_and(is_last) {
                drop(record);
                return self.remove_record().map(|()| true);
            }
        }
        *self.state.identity_record.write() =
            Some(OpenRecord { record, expiry_slot: Slot(0), target: None });
        Ok(true)
    }

    /// `published` has the height and the expiry slot of the current view.
    fn advance_record(&self, published: (Height, Slot)) -> Result<bool, StorageError> {
        let guard = self.state.identity_record.read();
        let open_record = guard.as_ref().expect("only this thread closes it");
        if self.state.measure_lag(open_record.expiry_slot, published.1) < STEP_INTERVAL {
            return Ok(false);
        }
        let has_appended = self.append_blocks(&open_record.record, published.0)?;
        drop(guard);
        let mut guard = self.state.identity_record.write();
        let open_record = guard.as_mut().expect("only this thread closes it");
        let (target_height, target_slot) = *open_record.target.get_or_insert(published);
        let has_reached_target = open_record.record.get_height() >= target_height;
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
        let heights = (record.get_height().0 + 1..=published_height.0).map(Height);
        let blocks = self.state.blocks.get_store().get_block_map();
        let heights = heights.filter(|&height| blocks.get_state(height) != BlockState::Lost);
        for height in heights.take(MAX_STEP_BLOCKS as usize) {
            let Some(finalized) = self.read_block(height)? else { break };
            entries.extend(iter_entries(&finalized));
            last_block = Some(finalized.block.to_ref());
            if entries.len() >= MAX_STEP_ENTRIES {
                break;
            }
        }
        let Some(last_block) = last_block else { return Ok(false) };
        record.append_blocks(entries, last_block)?;
        Ok(true)
    }

    /// Returns `None` for a block that is absent, damaged, or possibly of an abandoned branch.
    fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>, StorageError> {
        if self.state.blocks.read_proof(height).is_err() {
            return Ok(None);
        }
        ignore_corruption(self.state.blocks.get_store().read_finalized(height))
    }

    /// Waits for the record's threads only after it has released the lock.
    fn close_record(&self) {
        let open_record = self.state.identity_record.write().take();
        drop(open_record);
    }

    fn remove_record(&self) -> Result<(), StorageError> {
        self.close_record();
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
