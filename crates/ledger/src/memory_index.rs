//! A trade index that is held in memory, for tests and simulations.

use std::sync::RwLock;

use foldhash::HashMap;
use hinterland_types::{Height, IdentityDigest, IndexEntry, QuarterHour, TradeIndex};

#[derive(Default)]
pub struct MemoryIndex(RwLock<MemoryIndexContent>);

#[derive(Default)]
struct MemoryIndexContent {
    height: Height,
    oldest_retained: Option<QuarterHour>,
    entries: HashMap<IdentityDigest, IndexEntry>,
}

const POISONED_LOCK: &str = "no thread panics while it writes to the index";

impl TradeIndex for MemoryIndex {
    fn find_entry(&self, identity: IdentityDigest) -> Option<IndexEntry> {
        self.0.read().expect(POISONED_LOCK).entries.get(&identity).copied()
    }

    fn insert_entries(&self, height: Height, entries: &[IndexEntry], oldest_retained: QuarterHour) {
        let mut content = self.0.write().expect(POISONED_LOCK);
        if height <= content.height {
            return;
        }
        content.height = height;
        if content.oldest_retained.replace(oldest_retained) != Some(oldest_retained) {
            content.entries.retain(|_, entry| entry.delivery_start >= oldest_retained);
        }
        content.entries.extend(entries.iter().map(|entry| (entry.identity, *entry)));
    }

    fn visit_entries(&self, visit: &mut dyn FnMut(IndexEntry)) {
        self.0.read().expect(POISONED_LOCK).entries.values().copied().for_each(visit);
    }
}
