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
