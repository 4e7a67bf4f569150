//! The newest entries, in memory.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use hinterland_types::{IdentityDigest, IndexEntry};

use super::page::{EncodedEntry, HashedEntry, IndexSalt, decode_identity};
use super::sort::{COPY_ENTRY_COUNT, copy_entries, sort_keys};

#[derive(Default)]
pub struct Memtable {
    /// An encoded entry takes 48 bytes, and an `IndexEntry` 64.
    pub entries: Vec<EncodedEntry>,
    /// Indexes into `entries`. The table is small enough to stay in the processor's cache.
    table: HashTable<u32>,
}

impl Memtable {
    /// Keeps the allocations, because the first write to a new page costs more than its entries.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.table.clear();
    }

    #[inline]
    pub fn find_entry(&self, hash: u64, identity: IdentityDigest) -> Option<IndexEntry> {
        // After a large block the table is empty but large, and a probe would be a cache miss.
        if self.entries.is_empty() {
            return None;
        }
        let is_match = |&index: &u32| decode_identity(&self.entries[index as usize]) == identity;
        Some(IndexEntry::from_bytes(&self.entries[*self.table.find(hash, is_match)? as usize]))
    }

    pub fn insert_entries(&mut self, salt: IndexSalt, new_entries: &[IndexEntry]) {
        let Self { entries, table } = self;
        entries.reserve(new_entries.len());
        table.reserve(new_entries.len(), |&i| salt.hash_entry(&entries[i as usize]));
        for entry in new_entries {
            match table.entry(
                salt.hash_identity(entry.identity),
                |&i| decode_identity(&entries[i as usize]) == entry.identity,
                |&i| salt.hash_entry(&entries[i as usize]),
            ) {
                Entry::Occupied(bucket) => entries[*bucket.get() as usize] = entry.to_bytes(),
                Entry::Vacant(bucket) => {
                    bucket.insert(entries.len() as u32);
                    entries.push(entry.to_bytes());
                }
            }
        }
    }

    /// Iterates over the entries in the order of a run. `keys` is a reusable buffer.
    pub fn iter_sorted(
        &self,
        salt: IndexSalt,
        keys: &mut Vec<u64>,
    ) -> impl Iterator<Item = HashedEntry> {
        sort_keys(&self.entries, salt, keys);
        keys.chunks(COPY_ENTRY_COUNT).flat_map(move |keys| copy_entries(&self.entries, salt, keys))
    }
}
