//! A trie with the changes of one block, which are hashed only once, at its end.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hinterland_types::merkle::LeafHasher;

use crate::trie::{Entry, Trie};

pub(crate) struct TrieDraft<'a, E> {
    parent: &'a Trie<E>,
    /// `None` removes the parent's entry.
    changes: BTreeMap<u128, Option<E>>,
}

impl<'a, E: Entry> TrieDraft<'a, E> {
    pub fn new(parent: &'a Trie<E>) -> Self {
        Self { parent, changes: BTreeMap::new() }
    }

    pub fn parent(&self) -> &'a Trie<E> {
        self.parent
    }

    #[inline]
    pub fn find_entry(&self, key: u128) -> Option<&E> {
        self.changes.get(&key).map_or_else(|| self.parent.find_entry(key), Option::as_ref)
    }

    /// Returns false only if no entry has a key in `range`. It allocates nothing.
    #[inline]
    pub fn may_have_range(&self, range: &RangeInclusive<u128>) -> bool {
        self.parent.find_first_entry(*range.start()).is_some_and(|e| range.contains(&e.get_key()))
            || self.changes.range(range.clone()).next().is_some()
    }

    /// Iterates over the entries whose keys are in `range`: the unchanged ones, and then the others.
    pub fn iter_range(&self, range: RangeInclusive<u128>) -> impl Iterator<Item = &E> {
        let last_key = *range.end();
        let inherited = self.parent.iter_from(*range.start());
        inherited
            .take_while(move |entry| entry.get_key() <= last_key)
            .filter(|entry| !self.changes.contains_key(&entry.get_key()))
            .chain(self.changes.range(range).filter_map(|(_, change)| change.as_ref()))
    }

    /// Replaces any entry with the same key.
    pub fn insert_entry(&mut self, entry: E) {
        self.changes.insert(entry.get_key(), Some(entry));
    }

    #[inline]
    pub fn remove_entry(&mut self, key: u128) {
        if self.find_entry(key).is_some() {
            self.changes.insert(key, None);
        }
    }

    pub fn commit(&self) -> Trie<E> {
        self.commit_with_expiry(0, 0)
    }

    /// Returns the trie after the changes, without the parent's first `limit` entries that expire before `cutoff`.
    pub fn commit_with_expiry(&self, cutoff: u64, limit: usize) -> Trie<E> {
        let hasher = &mut LeafHasher::default();
        let changes = Vec::from_iter(self.changes.iter().map(|(&key, change)| (key, change)));
        let retained = self.parent.remove_expired(hasher, cutoff, limit);
        retained.update(hasher, &changes, &|_, &change| change.clone())
    }
}
