//! The chunks of the hash chains of index entries.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::LeafHasher;
use hinterland_types::{Hash, Height, IndexEntry, ResultLocation};

use crate::hash_chain::{accumulate_entries, are_in_same_link};

/// A stored chunk takes no further link once it has this many entries.
const STORED_ENTRY_COUNT: usize = 16_000;
/// A requested chunk has at least this many entries unless it is the last of its chain, so a peer
/// cannot prolong a download with small answers.
const MIN_REQUESTED_ENTRY_COUNT: usize = 64_000;

/// Consecutive links of the hash chain of one delivery quarter-hour.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexChunk {
    pub previous_head: Hash,
    /// Ordered by location.
    pub entries: Vec<IndexEntry>,
}

impl IndexChunk {
    /// Answers a request for the entries before `end`, from the stored chunks of their delivery in
    /// descending order. It reads no chunk beyond the one that reaches `indexed_height`.
    pub fn join_stored(
        mut stored: impl Iterator<Item = Self>,
        end: ResultLocation,
        indexed_height: Height,
    ) -> Option<Self> {
        let mut joined = stored.find_map(|mut chunk| {
            chunk.entries.retain(|entry| entry.location < end);
            (!chunk.entries.is_empty()).then_some(chunk)
        })?;
        let mut entry_count = joined.entries.len();
        let mut later_entries = Vec::new();
        while entry_count < MIN_REQUESTED_ENTRY_COUNT && !joined.is_last(indexed_height) {
            later_entries.push(std::mem::replace(&mut joined, stored.next()?).entries);
            entry_count += joined.entries.len();
        }
        joined.entries.extend(later_entries.into_iter().rev().flatten());
        Some(joined)
    }

    /// Divides the chunk into chunks that are small enough to store.
    pub fn split_for_storage(&self) -> Vec<Self> {
        split_entries(self.previous_head, &self.entries)
    }

    /// Returns the head of the hash chain after this chunk.
    pub(super) fn compute_head(&self) -> Hash {
        accumulate_entries(&mut LeafHasher::default(), self.previous_head, &self.entries)
    }

    /// Returns whether a node whose index holds `indexed_height` needs no earlier chunk.
    pub(super) fn is_last(&self, indexed_height: Height) -> bool {
        self.previous_head == Hash::ZERO
            || self.entries.first().is_some_and(|entry| entry.location.height() <= indexed_height)
    }

    pub(super) fn has_requested_size(&self, indexed_height: Height) -> bool {
        self.entries.len() >= MIN_REQUESTED_ENTRY_COUNT || self.is_last(indexed_height)
    }
}

/// Divides the `entries` that follow `head` into chunks to store. It hashes all but the last chunk.
pub(super) fn split_entries(head: Hash, entries: &[IndexEntry]) -> Vec<IndexChunk> {
    let mut chunks = Vec::<IndexChunk>::new();
    let mut remaining = entries;
    while !remaining.is_empty() {
        let is_link_start =
            |&index: &usize| !are_in_same_link(&remaining[index - 1], &remaining[index]);
        let end = (STORED_ENTRY_COUNT..remaining.len()).find(is_link_start);
        let (entries, rest) = remaining.split_at(end.unwrap_or(remaining.len()));
        let previous_head = chunks.last().map_or(head, IndexChunk::compute_head);
        chunks.push(IndexChunk { previous_head, entries: entries.to_vec() });
        remaining = rest;
    }
    chunks
}
