//! An immutable, authenticated array with one entry per participant, whose versions share their
//! unchanged entries.
//!
//! It has the root of the [`Trie`] of its entries. A block changes a large share of them, so the digests
//! are in flat arrays that it copies and hashes with SIMD. See `journal/ledger/member-tables.md`.

use std::sync::Arc;

use hinterland_types::Hash;
use hinterland_types::merkle::{LeafHasher, MerkleTree};

use crate::parallel::Parallelism;
use crate::trie::{Entry, Trie};

/// A new version shares each page of this many entries in which it changes none.
const PAGE_LENGTH: usize = 16;
/// The number of entries whose cache misses overlap in an update.
const PREFETCH_GROUP_LENGTH: usize = 16;

/// An [`Entry`] whose key is its participant index, with a `BUCKET_SIZE` of 1.
pub(crate) trait MemberEntry: Entry + Send + Sync {
    /// The number of dependent cache misses that a change of the entry takes.
    const PREFETCH_DEPTH: usize;

    /// Loads what a change reads into the processor's cache, `depth` pointers away from the entry.
    fn prefetch(&self, depth: usize);
}

#[derive(Clone)]
pub(crate) struct MemberTable<E>(Arc<Content<E>>);

#[derive(Clone)]
struct Content<E> {
    pages: Vec<Arc<[Arc<E>]>>,
    expiries: Vec<u64>,
    tree: MerkleTree,
}

/// A new entry, with what the table would otherwise have to load it again for.
struct Change<E> {
    index: usize,
    entry: Arc<E>,
    expiry: u64,
    leaf: Hash,
}

impl<E: MemberEntry> Change<E> {
    fn new(hasher: &mut LeafHasher, index: usize, entry: E) -> Self {
        let leaf = E::hash_bucket(hasher, std::slice::from_ref(&entry));
        Self { index, expiry: entry.get_expiry(), leaf, entry: Arc::new(entry) }
    }
}

impl<E: MemberEntry> Default for MemberTable<E> {
    fn default() -> Self {
        let tree = MerkleTree::new(Vec::new());
        Self(Arc::new(Content { pages: Vec::new(), expiries: Vec::new(), tree }))
    }
}

impl<E: MemberEntry> MemberTable<E> {
    /// `entries` are in the order of the directory.
    pub fn from_entries(entries: Vec<E>) -> Self {
        let hasher = &mut LeafHasher::default();
        let changes =
            entries.into_iter().enumerate().map(|(i, entry)| Change::new(hasher, i, entry));
        Self::default().apply_changes(changes.collect())
    }

    pub fn to_trie(&self) -> Trie<E> {
        Trie::from_sorted(&mut LeafHasher::default(), self.iter_entries().cloned().collect())
    }

    /// Returns the digest of all entries, which is all zeros if there is none.
    pub fn root(&self) -> Hash {
        self.0.tree.root()
    }

    pub fn entry_count(&self) -> usize {
        self.0.expiries.len()
    }

    #[inline]
    pub fn find_entry(&self, index: usize) -> Option<&E> {
        self.0.pages.get(index / PAGE_LENGTH)?.get(index % PAGE_LENGTH).map(Arc::as_ref)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &E> {
        self.0.pages.iter().flat_map(|page| page.iter().map(Arc::as_ref))
    }

    /// Returns the Merkle path of the entry at `index`.
    pub fn prove_entry(&self, index: usize) -> Vec<Hash> {
        self.0.tree.prove_leaves(&[index as u32])
    }

    /// Iterates over the indexes of the entries whose expiry is less than `cutoff`.
    pub fn iter_expired(&self, cutoff: u64) -> impl Iterator<Item = usize> {
        let expiries = self.0.expiries.iter().enumerate();
        expiries.filter(move |&(_, &expiry)| expiry < cutoff).map(|(index, _)| index)
    }

    /// Loads the entries at `indexes` into the processor's cache, up to `depth_count` pointers deep.
    /// The misses of one depth overlap.
    pub fn prefetch_entries(&self, indexes: &[usize], depth_count: usize) {
        for depth in 0..depth_count {
            indexes.iter().filter_map(|&i| self.find_entry(i)).for_each(|e| e.prefetch(depth));
        }
    }

    /// Returns the table in which `create_entry` has replaced or added the entry at each of `indexes`.
    /// They are strictly increasing, and leave no gap after the last entry.
    pub fn update(
        &self,
        indexes: &[usize],
        parallelism: Parallelism,
        create_entry: impl Fn(&mut LeafHasher, usize, Option<&E>) -> E + Sync,
    ) -> Self {
        let prefetch_group = |indexes: &[usize]| self.prefetch_entries(indexes, E::PREFETCH_DEPTH);
        self.update_with_prefetch(indexes, parallelism, prefetch_group, create_entry)
    }

    /// Like [`Self::update`], and calls `prefetch_group` before each group of `indexes`.
    pub fn update_with_prefetch(
        &self,
        indexes: &[usize],
        parallelism: Parallelism,
        prefetch_group: impl Fn(&[usize]) + Sync,
        create_entry: impl Fn(&mut LeafHasher, usize, Option<&E>) -> E + Sync,
    ) -> Self {
        let groups = parallelism.map_chunks(indexes, PREFETCH_GROUP_LENGTH, |indexes| {
            prefetch_group(indexes);
            let hasher = &mut LeafHasher::default();
            Vec::from_iter(indexes.iter().map(|&index| {
                let entry = create_entry(hasher, index, self.find_entry(index));
                Change::new(hasher, index, entry)
            }))
        });
        self.apply_changes(groups.into_iter().flatten().collect())
    }

    fn apply_changes(&self, changes: Vec<Change<E>>) -> Self {
        let Some(last) = changes.last() else { return self.clone() };
        let entry_count = self.entry_count().max(last.index + 1);
        let mut expiries = self.0.expiries.clone();
        expiries.resize(entry_count, u64::MAX);
        changes.iter().for_each(|change| expiries[change.index] = change.expiry);
        let tree = self.0.tree.replace_leaves(changes.iter().map(|c| (c.index, c.leaf)));
        let mut changes = changes.into_iter().peekable();
        let create_page = |page_index: usize| {
            let indexes = page_index * PAGE_LENGTH..entry_count.min((page_index + 1) * PAGE_LENGTH);
            let old_page = || &self.0.pages[page_index];
            if changes.peek().is_none_or(|change| change.index >= indexes.end) {
                return old_page().clone();
            }
            let get_entry = |index: usize| match changes.next_if(|change| change.index == index) {
                Some(change) => change.entry,
                None => old_page()[index % PAGE_LENGTH].clone(),
            };
            indexes.map(get_entry).collect()
        };
        let pages = (0..entry_count.div_ceil(PAGE_LENGTH)).map(create_page).collect();
        Self(Arc::new(Content { pages, expiries, tree }))
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::Amount;
    use hinterland_types::merkle::compute_root_from_path;
    use hinterland_types::testing::parse_name;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::state::AccountEntry;

    #[test]
    fn table_has_the_root_and_the_paths_of_its_trie_after_any_changes_and_additions() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut table = MemberTable::<AccountEntry>::default();
        let mut expected = Vec::new();
        for version in 0..200 {
            let old_count = table.entry_count();
            let share = [0.0, 0.02, 0.5, 1.0][version % 4];
            let new_count = old_count + random.random_range(0..4_usize).saturating_sub(1);
            let is_changed = |&index: &usize| index >= old_count || random.random_bool(share);
            let indexes = Vec::from_iter((0..new_count).filter(is_changed));
            let parallelism = [Parallelism::Sequential, Parallelism::Threads][version % 3 / 2];
            let create_entry =
                |index| AccountEntry::new(index, parse_name("a"), Amount(version as i128));
            table = table.update(&indexes, parallelism, |_, index, _| create_entry(index));
            expected.resize(new_count, create_entry(0));
            indexes.iter().for_each(|&index| expected[index] = create_entry(index));

            let trie = Trie::from_sorted(&mut LeafHasher::default(), expected.clone());
            assert_eq!([table.root(), table.to_trie().root()], [trie.root(); 2]);
            for index in 0..new_count {
                let hasher = &mut LeafHasher::default();
                let leaf = AccountEntry::hash_bucket(hasher, &expected[index..=index]);
                let path = table.prove_entry(index);
                let root = compute_root_from_path(new_count as u32, index as u32, leaf, &path);
                assert_eq!(root, Ok(trie.root()));
            }
        }
    }
}
