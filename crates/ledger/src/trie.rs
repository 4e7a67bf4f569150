//! An immutable, authenticated ordered map whose versions share their unchanged nodes.
//!
//! The shape depends on the keys alone. A set of at most `BUCKET_SIZE` entries is one bucket. A
//! larger set splits at the highest bit in which its keys differ, so the depth is at most 128.

use std::hint::black_box;
use std::iter;
use std::sync::Arc;
use std::vec::Drain;

use hinterland_types::Hash;
use hinterland_types::merkle::{LeafHasher, compute_split_key, hash_node};

pub(crate) trait Entry: Clone {
    const BUCKET_SIZE: usize;

    fn get_key(&self) -> u128;

    /// Returns the value that [`Trie::list_expired`] compares with its cutoff.
    fn get_expiry(&self) -> u64 {
        u64::MAX
    }

    /// Returns the entry's share of the limit of [`Trie::list_subtrees`].
    fn get_weight(&self) -> usize {
        1
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash;
}

#[derive(Clone)]
pub(crate) struct Trie<E>(Option<Arc<Node<E>>>);

struct Node<E> {
    digest: Hash,
    first_key: u128,
    last_key: u128,
    entry_count: usize,
    weight: usize,
    min_expiry: u64,
    content: Content<E>,
}

enum Content<E> {
    Bucket(Vec<E>),
    Branch([Trie<E>; 2]),
}

impl<E> Node<E> {
    fn get_split_key(&self) -> u128 {
        compute_split_key(self.first_key, self.last_key)
    }
}

impl<E: Entry> Trie<E> {
    pub const EMPTY: Self = Self(None);

    /// Builds the trie of `entries`, whose keys are strictly increasing.
    pub fn from_sorted(hasher: &mut LeafHasher, mut entries: Vec<E>) -> Self {
        if entries.len() <= E::BUCKET_SIZE {
            return Self::from_bucket(hasher, entries);
        }
        Self::from_prefix(hasher, entries.len(), &mut entries.drain(..))
    }

    /// Returns `None` unless the keys of `entries` are strictly increasing.
    pub fn try_from_sorted(hasher: &mut LeafHasher, entries: Vec<E>) -> Option<Self> {
        let is_sorted = entries.is_sorted_by(|left, right| left.get_key() < right.get_key());
        is_sorted.then(|| Self::from_sorted(hasher, entries))
    }

    /// Moves the first `entry_count` of `entries` into a trie.
    fn from_prefix(hasher: &mut LeafHasher, entry_count: usize, entries: &mut Drain<E>) -> Self {
        if entry_count <= E::BUCKET_SIZE {
            return Self::from_bucket(hasher, entries.take(entry_count).collect());
        }
        let prefix = &entries.as_slice()[..entry_count];
        let split_key = compute_split_key(prefix[0].get_key(), prefix[entry_count - 1].get_key());
        let left_count = prefix.partition_point(|entry| entry.get_key() < split_key);
        let left = Self::from_prefix(hasher, left_count, entries);
        let right = Self::from_prefix(hasher, entry_count - left_count, entries);
        Self::join(hasher, left, right)
    }

    fn from_bucket(hasher: &mut LeafHasher, entries: Vec<E>) -> Self {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Self::EMPTY };
        let first_key = first.get_key();
        let last_key = last.get_key();
        Self(Some(Arc::new(Node {
            digest: E::hash_bucket(hasher, &entries),
            first_key,
            last_key,
            entry_count: entries.len(),
            weight: entries.iter().map(E::get_weight).sum(),
            min_expiry: entries.iter().map(E::get_expiry).fold(u64::MAX, u64::min),
            content: Content::Bucket(entries),
        })))
    }

    fn split_entries(hasher: &mut LeafHasher, entries: &[E], split_key: u128) -> [Self; 2] {
        let halves = entries.split_at(entries.partition_point(|entry| entry.get_key() < split_key));
        <[_; 2]>::from(halves).map(|half| Self::from_sorted(hasher, half.to_vec()))
    }

    /// Returns the union of two tries. Every key of `left` is less than every key of `right`.
    pub fn join(hasher: &mut LeafHasher, left: Self, right: Self) -> Self {
        let (Some(left_node), Some(right_node)) = (&left.0, &right.0) else {
            return Self(left.0.or(right.0));
        };
        let entry_count = left_node.entry_count + right_node.entry_count;
        if entry_count <= E::BUCKET_SIZE {
            return Self::from_sorted(hasher, [left.list_entries(), right.list_entries()].concat());
        }
        let first_key = left_node.first_key;
        let last_key = right_node.last_key;
        let split_key = compute_split_key(first_key, last_key);
        let mut split_node = |node: &Node<E>| match &node.content {
            Content::Bucket(entries) => Self::split_entries(hasher, entries, split_key),
            Content::Branch(children) => children.clone(),
        };
        if left_node.last_key >= split_key {
            let [left, middle] = split_node(left_node);
            let right = Self::join(hasher, middle, right);
            return Self::join(hasher, left, right);
        }
        if right_node.first_key < split_key {
            let [middle, right] = split_node(right_node);
            let left = Self::join(hasher, left, middle);
            return Self::join(hasher, left, right);
        }
        Self(Some(Arc::new(Node {
            digest: hash_node(&left_node.digest, &right_node.digest),
            first_key,
            last_key,
            entry_count,
            weight: left_node.weight + right_node.weight,
            min_expiry: left_node.min_expiry.min(right_node.min_expiry),
            content: Content::Branch([left, right]),
        })))
    }

    /// Returns the digest of all entries, which is all zeros if there is none.
    pub fn root(&self) -> Hash {
        self.0.as_ref().map_or(Hash::ZERO, |node| node.digest)
    }

    pub fn entry_count(&self) -> usize {
        self.0.as_ref().map_or(0, |node| node.entry_count)
    }

    pub fn min_expiry(&self) -> u64 {
        self.0.as_ref().map_or(u64::MAX, |node| node.min_expiry)
    }

    pub fn find_entry(&self, key: u128) -> Option<&E> {
        let node =
            self.0.as_ref().filter(|node| (node.first_key..=node.last_key).contains(&key))?;
        match &node.content {
            Content::Bucket(entries) => {
                entries.binary_search_by_key(&key, E::get_key).ok().map(|index| &entries[index])
            }
            Content::Branch(children) => {
                children[usize::from(key >= node.get_split_key())].find_entry(key)
            }
        }
    }

    /// Returns the entry with the least key that is at least `first_key`.
    pub fn find_first_entry(&self, first_key: u128) -> Option<&E> {
        match &self.0.as_ref().filter(|node| node.last_key >= first_key)?.content {
            Content::Bucket(entries) => entries.iter().find(|entry| entry.get_key() >= first_key),
            Content::Branch(children) => {
                children.iter().find_map(|child| child.find_first_entry(first_key))
            }
        }
    }

    /// Loads the root node into the processor's cache at a `depth` of 0, and its content at 1.
    #[inline]
    pub fn prefetch_root(&self, depth: usize) {
        match self.0.as_ref().map(|node| (node, depth)) {
            Some((node, 0)) => {
                let fields = (node.digest.0[0], node.first_key as u8, node.min_expiry);
                black_box((Arc::strong_count(node), fields));
            }
            Some((node, _)) if let Content::Bucket(entries) = &node.content => {
                black_box(entries.last().map(E::get_key));
            }
            _ => {}
        }
    }

    /// Cuts the trie into its largest subtrees with a weight of at most `limit`, and lists them in
    /// postfix order. `None` stands for the parent of the two preceding items.
    pub fn list_subtrees(&self, limit: usize) -> Vec<Option<&Self>> {
        match self.0.as_deref() {
            None => Vec::new(),
            Some(Node { content: Content::Branch([left, right]), weight, .. })
                if *weight > limit =>
            {
                [left.list_subtrees(limit), right.list_subtrees(limit), vec![None]].concat()
            }
            Some(_) => vec![Some(self)],
        }
    }

    /// Returns the entries in key order.
    pub fn list_entries(&self) -> Vec<E> {
        self.list_matching(&|_| true, usize::MAX).into_iter().cloned().collect()
    }

    /// Iterates in key order over the entries whose key is at least `first_key`.
    pub fn iter_from(&self, first_key: u128) -> impl Iterator<Item = &E> {
        let mut subtrees = vec![self];
        let next_bucket = move || loop {
            let node = subtrees.pop()?.0.as_deref().filter(|node| node.last_key >= first_key);
            match node.map(|node| &node.content) {
                None => {}
                Some(Content::Bucket(entries)) => return Some(entries),
                Some(Content::Branch([left, right])) => subtrees.extend([right, left]),
            }
        };
        iter::from_fn(next_bucket).flatten().filter(move |entry| entry.get_key() >= first_key)
    }

    /// Returns the first `limit` entries in key order whose expiry is less than `cutoff`. It
    /// visits only the subtrees that hold one.
    pub fn list_expired(&self, cutoff: u64, limit: usize) -> Vec<&E> {
        self.list_matching(&|expiry| expiry < cutoff, limit)
    }

    fn list_matching(&self, is_match: &impl Fn(u64) -> bool, limit: usize) -> Vec<&E> {
        let mut matches = Vec::new();
        let mut subtrees = vec![self];
        while matches.len() < limit
            && let Some(Self(node)) = subtrees.pop()
        {
            match node.as_ref().filter(|node| is_match(node.min_expiry)).map(|node| &node.content) {
                None => {}
                Some(Content::Bucket(entries)) => {
                    matches.extend(entries.iter().filter(|entry| is_match(entry.get_expiry())));
                }
                Some(Content::Branch([left, right])) => subtrees.extend([right, left]),
            }
        }
        matches.truncate(limit);
        matches
    }

    /// Returns the number of entries whose key is less than `key`.
    pub fn count_below(&self, key: u128) -> usize {
        let Some(node) = self.0.as_ref().filter(|node| node.first_key < key) else { return 0 };
        match &node.content {
            _ if node.last_key < key => node.entry_count,
            Content::Bucket(entries) => entries.partition_point(|entry| entry.get_key() < key),
            Content::Branch(children) => children.iter().map(|child| child.count_below(key)).sum(),
        }
    }

    /// Returns the trie without the first `limit` entries in key order whose expiry is less than `cutoff`.
    pub fn remove_expired(&self, hasher: &mut LeafHasher, cutoff: u64, limit: usize) -> Self {
        let Some(node) = self.0.as_ref().filter(|node| node.min_expiry < cutoff && limit > 0)
        else {
            return self.clone();
        };
        match &node.content {
            Content::Bucket(entries) => {
                let mut removed_count = 0;
                let retained = entries.iter().filter(|entry| {
                    let is_removed = removed_count < limit && entry.get_expiry() < cutoff;
                    removed_count += usize::from(is_removed);
                    !is_removed
                });
                Self::from_sorted(hasher, retained.cloned().collect())
            }
            Content::Branch([old_left, right]) => {
                let left = old_left.remove_expired(hasher, cutoff, limit);
                let limit = limit - (old_left.entry_count() - left.entry_count());
                let right = right.remove_expired(hasher, cutoff, limit);
                Self::join(hasher, left, right)
            }
        }
    }

    /// Returns the trie after `changes`, whose keys are strictly increasing. `apply_change` maps
    /// the old entry under a key to the new one. Each affected node is hashed once.
    pub fn update<C>(
        &self,
        hasher: &mut LeafHasher,
        changes: &[(u128, C)],
        apply_change: &impl Fn(Option<&E>, &C) -> Option<E>,
    ) -> Self {
        if changes.is_empty() {
            return self.clone();
        }
        let mut old_entries: &[E] = match self.0.as_deref() {
            None => &[],
            Some(Node { content: Content::Bucket(entries), .. }) => entries,
            Some(node @ Node { content: Content::Branch([left, right]), .. }) => {
                let split_key = node.get_split_key();
                let split_index = changes.partition_point(|(key, _)| *key < split_key);
                let left = left.update(hasher, &changes[..split_index], apply_change);
                let right = right.update(hasher, &changes[split_index..], apply_change);
                return Self::join(hasher, left, right);
            }
        };
        let mut entries = Vec::with_capacity(E::BUCKET_SIZE.min(old_entries.len() + changes.len()));
        for (key, change) in changes {
            let skipped_count = old_entries.iter().take_while(|old| old.get_key() < *key).count();
            entries.extend_from_slice(&old_entries[..skipped_count]);
            let old_entry = old_entries.get(skipped_count).filter(|old| old.get_key() == *key);
            entries.extend(apply_change(old_entry, change));
            old_entries = &old_entries[skipped_count + usize::from(old_entry.is_some())..];
        }
        entries.extend_from_slice(old_entries);
        Self::from_sorted(hasher, entries)
    }
}

/// Collects `changes`, whose keys are distinct, in the order that [`Trie::update`] requires.
pub(crate) fn sort_changes<C>(changes: impl IntoIterator<Item = (u128, C)>) -> Vec<(u128, C)> {
    let mut changes: Vec<_> = changes.into_iter().collect();
    changes.sort_unstable_by_key(|(key, _)| *key);
    changes
}
