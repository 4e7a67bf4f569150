//! The newest entries, in memory.

use std::sync::OnceLock;

use hashbrown::HashTable;
use hinterland_types::{IdentityDigest, IndexEntry};

use super::page::{EncodedEntry, HashedEntry, IndexSalt, decode_identity};
use super::sort::{COPY_ENTRY_COUNT, copy_entries, skip_older_entries, sort_keys};

/// A block with this many entries fills a memtable by itself.
const MIN_LARGE_BLOCK_ENTRY_COUNT: usize = *super::MEMTABLE_CAPACITIES.end();

#[derive(Default)]
pub struct Memtable {
    /// In order of insertion. An entry replaces the earlier ones of its identity.
    pub entries: Vec<EncodedEntry>,
    /// Indexes into `entries`. It is built on first use, because a large block is usually flushed
    /// before the next lookup.
    table: OnceLock<HashTable<u32>>,
}

impl Memtable {
    /// Keeps the allocations, because the first write to a new page costs more than its entries.
    /// The excess after an exceptionally large block is freed.
    pub fn clear(&mut self) {
        self.entries.shrink_to(4 * self.entries.len());
        self.entries.clear();
        self.table.get_mut().into_iter().for_each(HashTable::clear);
    }

    #[inline]
    pub fn find_entry(
        &self,
        salt: IndexSalt,
        hash: u64,
        identity: IdentityDigest,
    ) -> Option<IndexEntry> {
        let table = self.table.get_or_init(|| {
            let mut table = HashTable::new();
            index_entries(&mut table, salt, &self.entries, 0);
            table
        });
        let is_match = |&index: &u32| decode_identity(&self.entries[index as usize]) == identity;
        Some(IndexEntry::from_bytes(&self.entries[*table.find(hash, is_match)? as usize]))
    }

    pub fn insert_entries(&mut self, salt: IndexSalt, new_entries: &[IndexEntry]) {
        if new_entries.len() >= MIN_LARGE_BLOCK_ENTRY_COUNT {
            self.table.take();
        }
        let first_index = self.entries.len();
        self.entries.extend(new_entries.iter().map(IndexEntry::to_bytes));
        if let Some(table) = self.table.get_mut() {
            index_entries(table, salt, &self.entries, first_index);
        }
    }

    /// Iterates over the newest entry of each identity, in the order of a run. `keys` is a reusable
    /// buffer.
    pub fn iter_sorted(
        &self,
        salt: IndexSalt,
        keys: &mut Vec<u64>,
    ) -> impl Iterator<Item = HashedEntry> {
        sort_keys(&self.entries, salt, keys);
        let groups = keys.chunks(COPY_ENTRY_COUNT);
        skip_older_entries(groups.flat_map(move |keys| copy_entries(&self.entries, salt, keys)))
    }
}

/// Adds the `entries` from `first_index` on to `table`.
fn index_entries(
    table: &mut HashTable<u32>,
    salt: IndexSalt,
    entries: &[EncodedEntry],
    first_index: usize,
) {
    let get_identity = |&index: &u32| decode_identity(&entries[index as usize]);
    let hash_index = |index: &u32| salt.hash_identity(get_identity(index));
    table.reserve(entries.len() - first_index, hash_index);
    for index in first_index as u32..entries.len() as u32 {
        let is_match = |other: &u32| get_identity(other) == get_identity(&index);
        table.entry(hash_index(&index), is_match, hash_index).insert(index);
    }
}
