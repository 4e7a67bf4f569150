//! Memoisation of a pure function in bounded memory.

use std::hash::Hash;
use std::sync::RwLock;

use foldhash::HashMap;

/// Holds at most `CAPACITY` results, and discards all of them when it is full. A hit therefore
/// writes nothing, and a miss costs little more than the function itself.
pub(crate) struct BoundedCache<K, V, const CAPACITY: usize>(RwLock<HashMap<K, V>>);

impl<K: Eq + Hash, V: Copy, const CAPACITY: usize> BoundedCache<K, V, CAPACITY> {
    pub fn new() -> Self {
        Self(RwLock::default())
    }

    pub fn get_or_compute(&self, key: K, compute_value: impl FnOnce() -> V) -> V {
        if let Some(&value) = self.0.read().expect("no writer panics").get(&key) {
            return value;
        }
        let value = compute_value();
        let mut entries = self.0.write().expect("no writer panics");
        if entries.len() == CAPACITY {
            entries.clear();
        }
        entries.insert(key, value);
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_cache_discards_its_results() {
        let cache = BoundedCache::<u8, u8, 2>::new();
        let keys = [1, 2, 1, 3, 3, 1];
        let values = (0..).zip(keys).map(|(call, key)| cache.get_or_compute(key, || call));
        assert_eq!(Vec::from_iter(values), [0, 1, 0, 3, 3, 5]);
    }
}
