//! The ids of the signed requests that a member has paid for, so that a replay costs it nothing.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::mem;
use std::time::Instant;

use hinterland_types::MAX_BATCH_LIFETIME;

/// Bounds the two generations to 36 MiB. It takes 17,000 new batches per second to reach.
const MAX_GENERATION_LENGTH: usize = 1 << 20;

/// Remembers an id for at least [`MAX_BATCH_LIFETIME`], as a keyed 64-bit hash.
pub struct RecentIds {
    hasher: RandomState,
    current: HashSet<u64>,
    previous: HashSet<u64>,
    rotated_at: Instant,
}

impl Default for RecentIds {
    fn default() -> Self {
        Self {
            hasher: Default::default(),
            current: Default::default(),
            previous: Default::default(),
            rotated_at: Instant::now(),
        }
    }
}

impl RecentIds {
    pub fn contains_id(&self, id: impl Hash) -> bool {
        let hash = self.hasher.hash_one(id);
        self.current.contains(&hash) || self.previous.contains(&hash)
    }

    /// Returns whether `id` is new.
    pub fn insert_id(&mut self, id: impl Hash) -> bool {
        if self.rotated_at.elapsed() >= MAX_BATCH_LIFETIME
            || self.current.len() >= MAX_GENERATION_LENGTH
        {
            (self.previous, self.rotated_at) = (mem::take(&mut self.current), Instant::now());
        }
        let hash = self.hasher.hash_one(id);
        self.current.insert(hash) && !self.previous.contains(&hash)
    }
}
