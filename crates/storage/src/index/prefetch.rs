//! The results of reads of runs that were made before execution needs them.
//!
//! Runs are immutable, so a result holds for ever for the heights that it covers. A lookup reads only
//! the runs with later heights. See `journal/storage/index-prefetch.md`.

use std::mem;

use foldhash::HashMap;
use hinterland_types::{Height, IdentityDigest, IndexEntry};

/// The cache holds between this many results and twice as many, in at most 8 MiB.
const GENERATION_LENGTH: usize = 28_000;

#[derive(Clone, Copy, Default)]
pub struct RunLookup {
    /// The latest entry of the identity up to `height`.
    pub entry: Option<IndexEntry>,
    pub height: Height,
}

#[derive(Default)]
pub struct PrefetchCache {
    newer: HashMap<IdentityDigest, RunLookup>,
    older: HashMap<IdentityDigest, RunLookup>,
}

impl PrefetchCache {
    /// Without a result, the lookup covers no height.
    pub fn get_lookup(&self, identity: IdentityDigest) -> RunLookup {
        let lookup = self.newer.get(&identity).or_else(|| self.older.get(&identity));
        lookup.copied().unwrap_or_default()
    }

    pub fn insert_lookup(&mut self, identity: IdentityDigest, lookup: RunLookup) {
        if self.newer.len() == GENERATION_LENGTH {
            mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(identity, lookup);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_keeps_the_latest_generation_in_bounded_memory() {
        let mut cache = PrefetchCache::default();
        let count = 10 * GENERATION_LENGTH as u64 + 1;
        for number in 1..=count {
            let lookup = RunLookup { entry: None, height: Height(number) };
            cache.insert_lookup(IdentityDigest(number.into()), lookup);
        }
        let is_held =
            |&number: &u64| cache.get_lookup(IdentityDigest(number.into())).height.0 == number;
        assert!((1..=count).filter(is_held).eq(count - GENERATION_LENGTH as u64..=count));
        let capacity = cache.newer.capacity() + cache.older.capacity();
        assert!(capacity * size_of::<(IdentityDigest, RunLookup)>() <= 8 << 20);
    }
}
