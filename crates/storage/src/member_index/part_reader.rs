//! Reads what one part of the member index holds for one participant.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::BorshDeserialize;
use hinterland_types::{
    Directory, FinalityProof, Height, LeafPage, LeafResult, MemberResults, PagedTree,
    ParticipantSummary, ProvenResults,
};

use super::archived::PartObject;
use super::part::{IndexedBlock, OpenPart, PartKey, PartRange, find_value, open_table};
use crate::error::{Result, StorageError};
use crate::table::{self, Extent};

/// It is read in ascending order of height. A slow reader holds neither a file descriptor nor
/// another participant's data.
pub struct MemberPart {
    pub(super) range: PartRange,
    source: Source,
    entries: Vec<u8>,
    /// Where the entries begin that have not been skipped.
    offset: usize,
    /// The next parts in descending order, if they were read together with this one.
    pub(super) read_ahead: Vec<Self>,
    /// The number of parts that were requested in that read.
    pub(super) batch_length: usize,
}

/// Each list has one item per height.
enum Source {
    Memory(Vec<Weak<IndexedBlock>>),
    File { path: PathBuf, block_extents: Vec<Extent> },
    Object { object: PartObject, block_extents: Vec<Extent> },
}

impl MemberPart {
    fn new(range: PartRange, source: Source, entries: Vec<u8>) -> Self {
        Self { range, source, entries, offset: 0, read_ahead: Vec::new(), batch_length: 0 }
    }

    pub(super) fn from_object(
        range: PartRange,
        object: PartObject,
        directory: &[(PartKey, Extent)],
        entries: Vec<u8>,
    ) -> Self {
        let block_extents = list_block_extents(directory);
        Self::new(range, Source::Object { object, block_extents }, entries)
    }

    pub(super) fn is_archived(&self) -> bool {
        matches!(self.source, Source::Object { .. })
    }

    pub(super) fn from_memory(part: &OpenPart, participant_index: usize) -> Self {
        let entries = part.encode_entries(participant_index);
        let source = Source::Memory(part.blocks.iter().map(Arc::downgrade).collect());
        Self::new(part.range, source, entries)
    }

    pub(super) fn open(
        directory: &Path,
        range: PartRange,
        participant_index: usize,
    ) -> Result<Self> {
        let path = range.get_path(directory);
        let table = open_table(directory, range)?;
        let key = PartKey::Member { participant_index: participant_index as u32 };
        let decompress = |bytes: Vec<u8>| {
            table.require_value(lz4_flex::block::decompress_size_prepended(&bytes).ok())
        };
        let entries = find_value(&table, range, key)?.map_or(Ok(Vec::new()), decompress)?;
        let block_extents = list_block_extents(&table.directory);
        table.require_value((block_extents.len() == range.to_heights().count()).then_some(()))?;
        Ok(Self::new(range, Source::File { path, block_extents }, entries))
    }

    /// It is false for every height once a part that was in memory has moved to its file.
    pub fn contains(&self, height: Height) -> bool {
        let has_moved = matches!(&self.source, Source::Memory(b) if b[0].strong_count() == 0);
        self.range.contains(height) && !has_moved
    }

    /// Returns the length of the participant's entries, which this holds in memory.
    pub fn count_bytes(&self) -> usize {
        self.entries.len()
    }

    /// Like [`Self::count_bytes`], with the parts that were read ahead.
    pub fn count_held_bytes(&self) -> usize {
        self.count_bytes() + self.read_ahead.iter().map(Self::count_bytes).sum::<usize>()
    }

    /// Returns the least height from `height` on whose block holds anything for the participant, or
    /// else the height after this part.
    pub fn skip_to_entry(&mut self, height: Height) -> Height {
        let end = self.range.last.next();
        self.find_entry(height).map_or(end, |(height, _)| height)
    }

    /// Returns `None` if the block at `height` holds nothing for the participant.
    pub fn read_results(
        &mut self,
        directory: &Directory,
        height: Height,
    ) -> Result<Option<MemberResults>> {
        let entry = self.find_entry(height).filter(|entry| entry.0 == height);
        let results = entry.map(|(_, bytes)| MemberResults::decode(directory, bytes)).transpose();
        results.map_err(|_| StorageError::CorruptBlock { height })
    }

    fn find_entry(&mut self, min_height: Height) -> Option<(Height, &[u8])> {
        loop {
            let mut rest = &self.entries[self.offset..];
            let (height, length) = <(Height, u32)>::deserialize(&mut rest).ok()?;
            let bytes = rest.split_off(..length as usize)?;
            if height >= min_height {
                return Some((height, bytes));
            }
            self.offset = self.entries.len() - rest.len();
        }
    }

    /// Calls [`PagedTree::prove_leaves`] for the block of `proof`, which is in the range of this
    /// part. Returns `None` if the part has just moved to its file.
    pub fn prove_leaves(
        &self,
        directory: &Directory,
        summary: Option<(u32, ParticipantSummary)>,
        results: Vec<LeafResult>,
        proof: FinalityProof,
    ) -> Result<Option<ProvenResults>> {
        let offset = (proof.header().height.0 - self.range.first.0) as usize;
        match &self.source {
            Source::Memory(blocks) => {
                let Some(block) = blocks[offset].upgrade() else { return Ok(None) };
                let get_page = |index: usize| Ok(block.pages[index].clone());
                block.tree.prove_leaves(directory, summary, results, proof, get_page).map(Some)
            }
            Source::File { path, block_extents } => {
                let file = table::open_file(path)?;
                let (tree, extents): (PagedTree, Vec<Extent>) =
                    table::read_value(&file, path, block_extents[offset])?;
                let read_page = |index: usize| match extents.get(index) {
                    Some(&extent) => table::read_value(&file, path, extent),
                    None => Err(StorageError::damaged(path, format_args!("no page {index}"))),
                };
                tree.prove_leaves(directory, summary, results, proof, read_page).map(Some)
            }
            Source::Object { object, block_extents } => {
                let (tree, extents): (PagedTree, Vec<Extent>) =
                    object.read_value(block_extents[offset])?;
                let height = proof.header().height;
                let leaf_indexes = summary.iter().map(|&(leaf_index, _)| leaf_index);
                let leaf_indexes =
                    leaf_indexes.chain(results.iter().map(|result| result.leaf_index));
                let indexes = BTreeSet::from_iter(leaf_indexes.map(PagedTree::get_page_index));
                let extents =
                    Vec::from_iter(indexes.iter().map_while(|&i| extents.get(i).copied()));
                let pages = object.read_values::<LeafPage>(&extents)?;
                let pages = BTreeMap::from_iter(indexes.into_iter().zip(pages));
                let read_page =
                    |index| pages.get(&index).cloned().ok_or(StorageError::CorruptBlock { height });
                tree.prove_leaves(directory, summary, results, proof, read_page).map(Some)
            }
        }
    }
}

fn list_block_extents(directory: &[(PartKey, Extent)]) -> Vec<Extent> {
    directory.iter().filter(|(key, _)| *key == PartKey::Block).map(|&(_, extent)| extent).collect()
}
