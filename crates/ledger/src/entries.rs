//! The final results under the identities of one block.

use foldhash::HashSet;
use hinterland_types::prefetch::prefetch_value;
use hinterland_types::{IdentityDigest, IndexEntry};

use crate::request::RequestGroup;

#[derive(Clone, Copy)]
enum EntryIndex {
    Inherited(u32),
    Added(u32),
}

pub(crate) struct BlockEntries {
    /// The entries that the block adds, ordered by location.
    pub added: Vec<IndexEntry>,
    /// The keys of those of `added` that are tombstones and not final results.
    pub tombstone_keys: HashSet<IdentityDigest>,
    inherited: Vec<IndexEntry>,
    /// By identity index.
    latest: Vec<Option<EntryIndex>>,
}

impl BlockEntries {
    pub fn with_capacity(capacity: usize) -> Self {
        let added = Vec::with_capacity(capacity);
        let latest = Vec::with_capacity(capacity);
        Self { added, tombstone_keys: HashSet::default(), inherited: Vec::new(), latest }
    }

    pub fn add_identities(&mut self, count: usize) {
        self.latest.resize(self.latest.len() + count, None);
    }

    /// Adds the new identities of `group`, and loads all of its identities into the cache.
    pub fn prepare_group(&mut self, group: &RequestGroup) {
        self.add_identities(group.inherited_pending.len());
        for &(identity_index, entry) in &group.inherited_entries {
            self.latest[identity_index] = Some(EntryIndex::Inherited(self.inherited.len() as u32));
            self.inherited.push(entry);
        }
        group.identity_indexes.iter().for_each(|&i| prefetch_value(&self.latest[i as usize]));
    }

    /// Returns the latest final result of the identity, in this block or in an ancestor.
    #[inline]
    pub fn find_entry(&self, identity_index: usize) -> Option<&IndexEntry> {
        self.latest[identity_index].map(|entry_index| match entry_index {
            EntryIndex::Inherited(index) => &self.inherited[index as usize],
            EntryIndex::Added(index) => &self.added[index as usize],
        })
    }

    #[inline]
    pub fn add_entry(&mut self, identity_index: usize, entry: IndexEntry) {
        self.latest[identity_index] = Some(EntryIndex::Added(self.added.len() as u32));
        self.added.push(entry);
    }

    /// Ignores a tombstone that the block has already added.
    pub fn add_tombstone(&mut self, entry: IndexEntry) {
        if self.tombstone_keys.insert(entry.identity) {
            self.added.push(entry);
        }
    }

    pub fn count_results(&self) -> usize {
        self.added.len() - self.tombstone_keys.len()
    }
}
