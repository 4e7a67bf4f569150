//! Finds out which blocks a stopped node holds, and which of them it could send to its peers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_consensus::HistoryStore;
use hinterland_ledger::SnapshotImporter;
use hinterland_storage::{ObjectScrubber, Scrubber, StorageError, StoreReader, ignore_corruption};
use hinterland_types::{BlockRun, BlockState, Chain, FinalityProof, Height, ServedBlocks};

use super::StoppedNode;
use crate::history::DiskHistory;

/// Bounds the search for damage in the blocks that a restore does not need to resume.
const MAX_SCRUB_TIME: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, StorageError>;

impl StoppedNode {
    /// Reads everything that a peer would need from this node.
    pub(super) fn survey_blocks(&mut self) -> Result<ServedBlocks> {
        let log = self.restored.store.create_reader();
        scrub_blocks(&log)?;

        let final_height = self.get_ledger_height();
        let mut has_snapshot = self.verify_snapshot()?;
        if !has_snapshot && let Some(proof) = read_intact_proof(&log, final_height)? {
            // A snapshot needs its block, which the log may lack for the latest checkpoint.
            self.restored.checkpoints.write_checkpoint(&proof)?;
            has_snapshot = self.verify_snapshot()?;
        }
        let mut least_peer_height = if has_snapshot { Height(0) } else { final_height };
        while read_intact_proof(&log, least_peer_height)?.is_some() {
            least_peer_height.0 -= 1;
        }
        Ok(ServedBlocks { least_peer_height, later_runs: list_runs(&log, final_height)? })
    }

    /// Returns whether a peer would accept the node's snapshot.
    fn verify_snapshot(&self) -> Result<bool> {
        let log = self.restored.store.create_reader();
        let history = DiskHistory::new(log, self.config.get_state_directory());
        match import_snapshot(&history, self.restored.chain.clone()) {
            Err(StorageError::DamagedState { .. }) => Ok(false),
            result => result,
        }
    }

    /// Lists the first and the last height of each range that the node holds, or that is declared lost.
    pub fn list_held_heights(&self) -> Vec<(Height, Height)> {
        let mut blocks = self.restored.store.create_reader().get_block_map();
        blocks.set_lost_blocks(self.restored.executor.get_view().lost_blocks());
        let is_held = |state| !matches!(state, BlockState::Missing | BlockState::Pruned);
        let ranges = blocks.list_ranges().into_iter().filter(|&(_, state)| is_held(state));
        ranges.map(|(heights, _)| heights.into_inner()).collect()
    }

    /// Returns the greatest height that the node's files show to have been final.
    pub fn get_last_final_height(&self) -> Height {
        self.restored.store.create_reader().get_greatest_height()
    }
}

/// Records the damage in the segments and in the packs, so that the plan can name the gaps.
fn scrub_blocks(log: &StoreReader) -> Result<()> {
    let (mut scrubber, started_at) = (Scrubber::new(log.clone()), Instant::now());
    while started_at.elapsed() < MAX_SCRUB_TIME && scrubber.verify_next_block()? {}
    let Some(objects) = log.get_objects() else { return Ok(()) };
    let (mut scrubber, started_at) =
        (ObjectScrubber::new(objects.clone(), log.clone()), Instant::now());
    while (scrubber.is_first_pass() || started_at.elapsed() < MAX_SCRUB_TIME)
        && scrubber.verify_next_pack()?
    {}
    Ok(())
}

fn import_snapshot(history: &DiskHistory, chain: Arc<Chain>) -> Result<bool> {
    let Some((height, manifest)) = history.read_manifest(Height(0))? else { return Ok(false) };
    let Some(finalized) = history.read_finalized(height)? else { return Ok(false) };
    let importer = SnapshotImporter::new(chain, finalized.block.header(), Height(0), &manifest);
    let Ok(mut importer) = importer else { return Ok(false) };
    while let Some(chunk_id) = importer.get_next_chunk_id() {
        let chunk = history.read_chunk(height, chunk_id)?;
        if chunk.is_none_or(|bytes| importer.import_chunk(chunk_id, &bytes).is_err()) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the proof of the block at `height`, if all of that block is intact.
fn read_intact_proof(log: &StoreReader, height: Height) -> Result<Option<FinalityProof>> {
    Ok(ignore_corruption(log.read_packed(height, true))?.map(|(.., proof)| proof))
}

fn list_runs(log: &StoreReader, mut base: Height) -> Result<Vec<BlockRun>> {
    let mut runs = Vec::<BlockRun>::new();
    while let Some(height) = log.find_next_height(base) {
        base = height;
        let Some(last) = read_intact_proof(log, height)? else { continue };
        let parent_id = last.header().parent_id;
        match runs.last_mut().filter(|run| run.last.header().compute_id() == parent_id) {
            Some(run) => run.last = last,
            None => runs.push(BlockRun { first_height: height, parent_id, last }),
        }
    }
    Ok(runs)
}
