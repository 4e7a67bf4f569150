//! A list whose items can be found by identity.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hinterland_types::IdentityDigest;
use hinterland_types::prefetch::prefetch_value;

const EMPTY_BUCKET: u32 = 0;

pub(crate) trait Identified {
    fn identity(&self) -> IdentityDigest;
}

impl Identified for IdentityDigest {
    #[inline]
    fn identity(&self) -> IdentityDigest {
        *self
    }
}

/// Items in order of insertion, with a linear-probing hash table of their indexes.
///
/// Unlike in `hashbrown`, an operation touches one cache line of the table, and that line can be
/// loaded in advance. The seed is random because participants can choose bits of a digest.
pub(crate) struct IdentityTable<T> {
    items: Vec<T>,
    /// The length is a power of two. A bucket holds an item's index plus one in the bits below that
    /// power, and a tag from the item's hash in the other bits.
    buckets: Vec<u32>,
    hasher: RandomState,
}

impl<T: Identified> IdentityTable<T> {
    /// The table cannot grow beyond `capacity` items.
    pub fn with_capacity(capacity: usize) -> Self {
        let buckets = vec![EMPTY_BUCKET; (2 * capacity).next_power_of_two()];
        Self { items: Vec::with_capacity(capacity), buckets, hasher: RandomState::default() }
    }

    /// Indexes `items`, whose identities are distinct.
    pub fn from_items(items: Vec<T>) -> Self {
        let buckets = vec![EMPTY_BUCKET; (2 * items.len()).next_power_of_two()];
        let mut table = Self { items, buckets, hasher: RandomState::default() };
        for (item, item_number) in table.items.iter().zip(1..) {
            let (bucket_index, tag) = table.hash_identity(item.identity());
            let (bucket_index, _) = table.probe_buckets((bucket_index, tag), |_| false);
            table.buckets[bucket_index] = tag | item_number;
        }
        table
    }

    pub fn items(&self) -> &[T] {
        &self.items
    }

    /// Returns those of `identities` that have an item, each as its index and that of the item.
    pub fn find_matches(&self, identities: &[IdentityDigest]) -> Vec<(usize, usize)> {
        let mut matches = Vec::with_capacity(identities.len());
        for (index, hash) in self.prefetch_buckets(identities).into_iter().enumerate() {
            self.probe_buckets(hash, |item_index| {
                prefetch_value(&self.items[item_index]);
                matches.push((index, item_index));
                false
            });
        }
        // Equal tags nearly always mean equal identities.
        matches
            .retain(|&(index, item_index)| self.items[item_index].identity() == identities[index]);
        matches
    }

    pub fn push_item(&mut self, item: T) {
        let hash = self.hash_identity(item.identity());
        self.push_at_bucket(self.probe_buckets(hash, |_| false).0, hash.1, item);
    }

    /// Returns the hashes of `identities`, and starts to load their buckets into the processor's cache.
    fn prefetch_buckets(&self, identities: &[IdentityDigest]) -> Vec<(usize, u32)> {
        let hashes = identities.iter().map(|&identity| self.hash_identity(identity));
        hashes.inspect(|&(bucket_index, _)| prefetch_value(&self.buckets[bucket_index])).collect()
    }

    /// Returns the index of the first bucket to probe, and the tag.
    #[inline]
    fn hash_identity(&self, identity: IdentityDigest) -> (usize, u32) {
        let hash = self.hasher.hash_one(identity);
        let mask = self.buckets.len() - 1;
        (hash as usize & mask, (hash >> u32::BITS) as u32 & !(mask as u32))
    }

    /// Passes the index of each item with `tag` to `is_match`, from `bucket_index` up to a match or
    /// an empty bucket. Returns the index of that bucket, and that of the matching item.
    #[inline]
    fn probe_buckets(
        &self,
        (mut bucket_index, tag): (usize, u32),
        mut is_match: impl FnMut(usize) -> bool,
    ) -> (usize, Option<usize>) {
        let mask = self.buckets.len() - 1;
        while self.buckets[bucket_index] != EMPTY_BUCKET {
            // Another tag leaves bits above the mask.
            let item_number = (self.buckets[bucket_index] ^ tag) as usize;
            if item_number <= mask && is_match(item_number - 1) {
                return (bucket_index, Some(item_number - 1));
            }
            bucket_index = (bucket_index + 1) & mask;
        }
        (bucket_index, None)
    }

    /// Returns the index of `item`.
    #[inline]
    fn push_at_bucket(&mut self, bucket_index: usize, tag: u32, item: T) -> usize {
        let item_index = self.items.len();
        assert!(item_index < self.buckets.len() / 2, "the table is at most half full");
        self.buckets[bucket_index] = tag | (item_index as u32 + 1);
        self.items.push(item);
        item_index
    }
}

impl IdentityTable<IdentityDigest> {
    /// Appends those of `identities` that are new, and returns the index of each.
    pub fn intern_identities(&mut self, identities: &[IdentityDigest]) -> Vec<u32> {
        let hashes = self.prefetch_buckets(identities);
        // Without a branch. An empty bucket or another tag gives an index beyond the items.
        let last_index = self.items.len().saturating_sub(1);
        for &(bucket_index, tag) in &hashes {
            let item_index = ((self.buckets[bucket_index] ^ tag) as usize).wrapping_sub(1);
            self.items.get(item_index.min(last_index)).inspect(|item| prefetch_value(*item));
        }
        let intern_identity = |(&identity, hash): (_, (usize, u32))| {
            let (bucket_index, item_index) =
                self.probe_buckets(hash, |item_index| self.items[item_index] == identity);
            item_index.unwrap_or_else(|| self.push_at_bucket(bucket_index, hash.1, identity)) as u32
        };
        identities.iter().zip(hashes).map(intern_identity).collect()
    }
}
