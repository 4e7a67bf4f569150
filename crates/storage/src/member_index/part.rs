//! A part of the member index, which covers consecutive heights, and the format of its file.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    BlockId, BlockRef, Directory, Height, LeafPage, PagedTree, ResultTree, append_encoding,
};

use crate::error::Result;
use crate::table::{Table, TableWriter};

/// A node deletes the files of another version, and builds them again.
const FILE_SUFFIX: &str = ".v1.members";
/// The memory at which a part is stored. It is random, so that nodes write at different blocks.
const BYTE_LIMITS: Range<usize> = 6 << 20..12 << 20;
const MAX_BLOCK_COUNT: usize = 1_024;
const BYTES_PER_LEAF: usize = 34;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartRange {
    pub first: Height,
    pub last: Height,
}

impl PartRange {
    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (first, last) = name.strip_suffix(FILE_SUFFIX)?.split_once('-')?;
        let range = Self { first: Height(first.parse().ok()?), last: Height(last.parse().ok()?) };
        (range.first <= range.last).then_some(range)
    }

    pub fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{:012}-{:012}{FILE_SUFFIX}", self.first.0, self.last.0))
    }

    pub fn to_heights(self) -> RangeInclusive<u64> {
        self.first.0..=self.last.0
    }

    pub fn contains(self, height: Height) -> bool {
        self.to_heights().contains(&height.0)
    }
}

/// A value that no `results_root` verifies repeats the [`PartRange`] and its key under its checksum.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PartKey {
    /// The [`BlockId`] at the last height.
    LastBlock,
    /// The [`PagedTree`] of a block, and the extents of its [`LeafPage`]s. Each height has one, in order.
    Block,
    /// The participant's entries in the LZ4 block format, after their `u32` length. An entry is a
    /// height and the byte string of its `MemberResults`. A participant without any has no key.
    Member { participant_index: u32 },
}

pub struct IndexedBlock {
    block: BlockRef,
    pub tree: PagedTree,
    pub pages: Vec<LeafPage>,
    /// The encoded `MemberResults` that are not empty.
    bytes: Vec<u8>,
    /// For each of them, the participant index and the range of `bytes`.
    ranges: Vec<(usize, Range<usize>)>,
    byte_count: usize,
}

impl IndexedBlock {
    pub fn new(block: BlockRef, results: &ResultTree, directory: &Directory) -> Self {
        let encodings = results.encode_member_results(directory);
        let mut bytes = Vec::with_capacity(encodings.iter().map(Vec::len).sum());
        let mut ranges = Vec::new();
        for (participant_index, encoding) in encodings.iter().enumerate() {
            if !encoding.is_empty() {
                ranges.push((participant_index, bytes.len()..bytes.len() + encoding.len()));
                bytes.extend_from_slice(encoding);
            }
        }
        let (tree, pages) = results.create_pages();
        let byte_count = bytes.len() + results.leaf_count() as usize * BYTES_PER_LEAF;
        Self { block, tree, pages, bytes, ranges, byte_count }
    }
}

/// The part that is in memory.
#[derive(Clone)]
pub struct OpenPart {
    pub range: PartRange,
    pub blocks: Vec<Arc<IndexedBlock>>,
    remaining_bytes: usize,
}

impl OpenPart {
    pub fn new(first_block: BlockRef) -> Self {
        let range = PartRange { first: first_block.height, last: first_block.height };
        Self { range, blocks: Vec::new(), remaining_bytes: rand::random_range(BYTE_LIMITS) }
    }

    pub fn is_full(&self) -> bool {
        self.remaining_bytes == 0 || self.blocks.len() == MAX_BLOCK_COUNT
    }

    pub fn append_block(&mut self, block: IndexedBlock) {
        self.range.last = block.block.height;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(block.byte_count);
        self.blocks.push(Arc::new(block));
    }

    /// Returns the entries of [`PartKey::Member`], without compression.
    pub fn encode_entries(&self, participant_index: usize) -> Vec<u8> {
        let mut entries = Vec::new();
        for IndexedBlock { block, bytes, ranges, .. } in self.blocks.iter().map(Arc::as_ref) {
            if let Ok(index) = ranges.binary_search_by_key(&participant_index, |range| range.0) {
                append_encoding(&mut entries, &(block.height, &bytes[ranges[index].1.clone()]));
            }
        }
        entries
    }

    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let mut table = TableWriter::create(self.range.get_path(directory))?;
        let last_block = self.blocks.last().expect("a part has a block").block;
        table.append_value(PartKey::LastBlock, &(self.range, PartKey::LastBlock, last_block.id))?;
        for block in &self.blocks {
            let extents = block.pages.iter().map(|page| table.append_unlisted_value(page));
            let extents = extents.collect::<Result<Vec<_>>>()?;
            table.append_value(PartKey::Block, &(&block.tree, extents))?;
        }
        let last_indexes = self.blocks.iter().filter_map(|block| Some(block.ranges.last()?.0));
        for participant_index in 0..=last_indexes.max().unwrap_or(0) {
            let entries = self.encode_entries(participant_index);
            if !entries.is_empty() {
                let key = PartKey::Member { participant_index: participant_index as u32 };
                let compressed = lz4_flex::block::compress_prepend_size(&entries);
                table.append_value(key, &(self.range, key, compressed))?;
            }
        }
        table.commit()
    }
}

/// Returns the value of `key` in the `table` of `range`, or `None` if it has no such key.
pub fn find_value<V: BorshDeserialize>(
    table: &Table<PartKey>,
    range: PartRange,
    key: PartKey,
) -> Result<Option<V>> {
    let Some(&(_, extent)) = table.directory.iter().find(|(other, _)| *other == key) else {
        return Ok(None);
    };
    let (stored_range, stored_key, value): (PartRange, PartKey, V) = table.read_value(extent)?;
    table
        .require_value(Some(value).filter(|_| (stored_range, stored_key) == (range, key)))
        .map(Some)
}

/// Opens the file of `range`. A missing key means that a participant has no results, so two short
/// values must show that the table's directory belongs to this range.
pub fn open_table(directory: &Path, range: PartRange) -> Result<Table<PartKey>> {
    let table = Table::open(&range.get_path(directory))?;
    table.require_value(find_value::<BlockId>(&table, range, PartKey::LastBlock)?)?;
    let members = table.directory.iter().filter(|(key, _)| matches!(key, PartKey::Member { .. }));
    if let Some(&(key, _)) = members.min_by_key(|(_, extent)| extent.length) {
        find_value::<Vec<u8>>(&table, range, key)?;
    }
    Ok(table)
}

pub fn read_last_block_id(directory: &Path, range: PartRange) -> Result<BlockId> {
    let table = Table::open(&range.get_path(directory))?;
    table.require_value(find_value(&table, range, PartKey::LastBlock)?)
}
