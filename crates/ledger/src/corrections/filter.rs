//! A Bloom filter of the identities that have any entry in the trie of corrections.
//!
//! Each confirmation looks up to five keys of its identity up in that trie, and each lookup takes
//! dependent cache misses. The filter is outside the commitment. The versions of the state share it
//! and only add to it, so it is a superset of the identities of each version.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use foldhash::fast::RandomState;

use super::CorrectionEntry;
use super::tombstones::TERMS_MASK;
use crate::parallel::Parallelism;
use crate::trie::Trie;

/// The keys of one identity differ only in this many low bits.
const IDENTITY_SHIFT: u32 = TERMS_MASK.count_ones() + 1;
/// The least number of identities that a filter holds, which takes 64 bytes.
const MIN_CAPACITY: usize = 32;
const BITS_PER_IDENTITY: usize = 16;
const WORD_BITS: usize = u64::BITS as usize;
/// One thread builds the filter of this many entries in about 10 ms.
const MIN_PARALLEL_ENTRY_COUNT: usize = 1 << 17;
const ENTRIES_PER_TASK: usize = 1 << 13;

pub(super) struct IdentityFilter {
    /// The length is a power of two.
    words: Vec<AtomicU64>,
    /// It may lag behind `words` while another thread inserts, so no lookup depends on it.
    identity_count: AtomicUsize,
    /// The seed is random because participants can choose bits of a digest.
    hasher: RandomState,
}

impl IdentityFilter {
    fn from_trie(trie: &Trie<CorrectionEntry>) -> Self {
        let capacity = (2 * trie.entry_count()).next_power_of_two().max(MIN_CAPACITY);
        let word_count = capacity * BITS_PER_IDENTITY / WORD_BITS;
        let filter = Self {
            words: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
            identity_count: AtomicUsize::new(0),
            hasher: RandomState::default(),
        };
        let subtrees = Vec::from_iter(trie.list_subtrees(ENTRIES_PER_TASK).into_iter().flatten());
        let parallelism = Parallelism::for_work(trie.entry_count(), MIN_PARALLEL_ENTRY_COUNT);
        parallelism.map_chunks(&subtrees, 1, |subtrees| {
            let keys = Vec::from_iter(subtrees[0].iter_from(0).map(|entry| entry.key));
            let new_count = keys.into_iter().filter(|&key| filter.set_bits(key)).count();
            filter.identity_count.fetch_add(new_count, Relaxed);
        });
        filter
    }

    /// Returns the word of the identity of `key`, and a mask of up to three bits in that word.
    #[inline]
    fn locate_key(&self, key: u128) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one(key >> IDENTITY_SHIFT);
        let mask = [46, 52, 58].into_iter().fold(0, |mask, shift| mask | 1 << (hash >> shift & 63));
        (&self.words[hash as usize & (self.words.len() - 1)], mask)
    }

    /// Returns whether the identity of `key` is new to the filter.
    fn set_bits(&self, key: u128) -> bool {
        let (word, mask) = self.locate_key(key);
        word.load(Relaxed) & mask != mask && word.fetch_or(mask, Relaxed) & mask != mask
    }

    pub fn insert_key(&self, key: u128) {
        if self.set_bits(key) {
            self.identity_count.fetch_add(1, Relaxed);
        }
    }

    /// Returns false only if no key of the identity of `key` has been inserted.
    #[inline]
    pub fn may_contain_key(&self, key: u128) -> bool {
        let (word, mask) = self.locate_key(key);
        word.load(Relaxed) & mask == mask
    }

    fn has_capacity(&self) -> bool {
        self.identity_count.load(Relaxed) * BITS_PER_IDENTITY <= self.words.len() * WORD_BITS
    }
}

/// The filter of one version of the state. An empty value is built from the trie at its first use.
#[derive(Clone, Default)]
pub(crate) struct CorrectionFilter(OnceLock<Arc<IdentityFilter>>);

impl CorrectionFilter {
    pub(super) fn get_or_build(&self, trie: &Trie<CorrectionEntry>) -> &IdentityFilter {
        self.0.get_or_init(|| IdentityFilter::from_trie(trie).into())
    }

    /// Returns the filter of a child state, which is empty if this filter has exceeded its capacity.
    pub fn derive_child_filter(&self) -> Self {
        let filter = self.0.get().filter(|filter| filter.has_capacity());
        filter.map(|filter| Self(filter.clone().into())).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inserted_key_is_found_while_another_thread_has_set_its_bits_and_not_counted_it() {
        let filter = IdentityFilter::from_trie(&Trie::EMPTY);
        let key = 7 << IDENTITY_SHIFT;
        let (word, mask) = filter.locate_key(key);
        word.fetch_or(mask, Relaxed);
        filter.insert_key(key);
        assert!(filter.may_contain_key(key));
    }
}
