//! Reads one participant's results from the member index, or from the blocks that it lacks.

use hinterland_storage::{MemberPart, StorageError};
use hinterland_types::{
    Confirmation, Height, LeafResult, MemberResults, ParticipantSummary, ProvenResults, ResultRef,
};

use super::{BYTES_PER_HEADER, BlockSource, charge_disk_read};
use crate::budget::{Connection, Reservation};
use crate::error::ApiResult;

/// Its methods block, and take published heights in ascending order.
pub struct MemberReader {
    participant_index: usize,
    part: Option<(MemberPart, Reservation)>,
}

impl MemberReader {
    pub fn new(participant_index: usize) -> Self {
        Self { participant_index, part: None }
    }

    /// Returns a height from `height` on, below which no block holds a result of the participant.
    pub fn skip_empty_blocks(&mut self, blocks: &BlockSource, height: Height) -> Height {
        let next = self.find_part(blocks, height).map_or(height, |part| part.skip_to_entry(height));
        // The part may continue with the blocks of another branch.
        let unlinked = blocks.get_store().inspect_blocks(|map| map.find_unlinked_height(height));
        unlinked.map_or(next, |unlinked| unlinked.min(next))
    }

    /// Calls `visit` with the participant's results at `height`, and possibly with others.
    pub fn visit_results(
        &mut self,
        blocks: &BlockSource,
        height: Height,
        mut visit: impl FnMut(ResultRef) -> std::io::Result<()>,
    ) -> ApiResult<()> {
        if let Some(entry) = self.read_entry(blocks, height) {
            let results = entry.map(|entry| entry.results).unwrap_or_default();
            return Ok(results.iter().try_for_each(|result| visit(result.as_result()))?);
        }
        let (block, results) = match blocks.find_cached(height) {
            Some(cached) => (cached.block.clone(), cached.tree.results().clone()),
            None => {
                blocks.request_indexing(height);
                blocks.read_finalized(height).map(|stored| (stored.block, stored.results))?
            }
        };
        Ok(results.iter_results(block.batches()).try_for_each(visit)?)
    }

    /// Proves those of the participant's results at `height` that are selected, if any is.
    pub fn prove_selection(
        &mut self,
        blocks: &BlockSource,
        height: Height,
        is_selected: impl Fn(ResultRef) -> bool,
    ) -> ApiResult<Option<ProvenResults>> {
        if let Some(entry) = self.read_entry(blocks, height) {
            let mut results = entry.map(|entry| entry.results).unwrap_or_default();
            results.retain(|result| is_selected(result.as_result()));
            if results.is_empty() {
                return Ok(None);
            }
            if let Some(proven) = self.prove_from_index(blocks, height, None, results)? {
                return Ok(Some(proven));
            }
        }
        let block = blocks.read_provable(height)?;
        if self.participant_index >= block.tree.participant_count() {
            return Ok(None);
        }
        let mut leaf_indexes = block.tree.get_participant_leaves(self.participant_index).to_vec();
        leaf_indexes.retain(|&index| block.tree.get_result(index).is_some_and(&is_selected));
        let prove = || block.tree.prove_results(&leaf_indexes, block.proof.clone());
        Ok((!leaf_indexes.is_empty()).then(prove))
    }

    /// Proves the participant's summary and all its results at `height`, which is above its
    /// admission. Also returns the confirmations that await it.
    pub fn prove_block(
        &mut self,
        blocks: &BlockSource,
        height: Height,
    ) -> ApiResult<(ProvenResults, Vec<Confirmation>)> {
        let index = self.participant_index;
        // A follower of the latest blocks does not open a part for each page.
        if (self.part.is_some() || blocks.find_cached(height).is_none())
            && let Some(entry) = self.read_entry(blocks, height)
        {
            let MemberResults { summary, results, awaiting } = entry.unwrap_or_else(|| {
                let name = blocks.get_directory().participants()[index].name;
                let summary = ParticipantSummary::create_empty(name);
                MemberResults { summary, results: Vec::new(), awaiting: Vec::new() }
            });
            if let Some(proven) = self.prove_from_index(blocks, height, Some(summary), results)? {
                return Ok((proven, awaiting));
            }
        }
        let block = blocks.read_provable(height)?;
        let proven = block.tree.prove_participant(index, block.proof.clone());
        Ok((proven, block.tree.list_awaiting(index)))
    }

    /// The inner `None` is a block that holds nothing for the participant.
    fn read_entry(
        &mut self,
        blocks: &BlockSource,
        height: Height,
    ) -> Option<Option<MemberResults>> {
        self.read_part(blocks, height, |part| part.read_results(&blocks.get_directory(), height))
    }

    fn prove_from_index(
        &mut self,
        blocks: &BlockSource,
        height: Height,
        summary: Option<ParticipantSummary>,
        results: Vec<LeafResult>,
    ) -> ApiResult<Option<ProvenResults>> {
        let directory = blocks.get_directory();
        let proof = blocks.read_proof(height)?;
        charge_disk_read(BYTES_PER_HEADER + proof.header().confirmation_count as usize);
        let summary = summary.map(|summary| (self.participant_index as u32, summary));
        let prove = |part: &mut MemberPart| part.prove_leaves(&directory, summary, results, proof);
        Ok(self.read_part(blocks, height, prove).flatten())
    }

    /// Returns `None` if the index lacks `height`, or is damaged there.
    fn read_part<T>(
        &mut self,
        blocks: &BlockSource,
        height: Height,
        read: impl FnOnce(&mut MemberPart) -> Result<T, StorageError>,
    ) -> Option<T> {
        let part = self.find_part(blocks, height)?;
        let result = read(part);
        if let Err(error) = &result {
            blocks.member_index.get()?.discard_part(part, error);
            self.part = None;
        }
        result.ok()
    }

    fn find_part(&mut self, blocks: &BlockSource, height: Height) -> Option<&mut MemberPart> {
        blocks.check_link(height).ok()?;
        if !self.part.as_ref().is_some_and(|(part, _)| part.contains(height)) {
            let previous = self.part.take().map(|(part, _)| part);
            let index = blocks.member_index.get()?;
            let part = index.find_part(self.participant_index, height, previous)?;
            charge_disk_read(BYTES_PER_HEADER + part.count_bytes());
            let reservation = Connection::get_current().reserve_memory(part.count_held_bytes());
            self.part = Some((part, reservation));
        }
        self.part.as_mut().map(|(part, _)| part)
    }
}
