//! Records of final results: their accumulators, and an index held in memory.

use std::borrow::Borrow;
use std::sync::RwLock;

use borsh::BorshSerialize;
use foldhash::HashMap;
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{Hash, Height, IdentityDigest, IndexEntry, QuarterHour, TradeIndex};

/// An accumulator absorbs the entries of this many consecutive leaves of one block at a time.
pub(crate) const LEAVES_PER_LINK: u32 = 4_096;

/// Returns whether two entries of one delivery are in the same link of its hash chain.
pub(crate) fn are_in_same_link(first: &IndexEntry, second: &IndexEntry) -> bool {
    let get_link = |e: &IndexEntry| (e.location.height, e.location.leaf_index / LEAVES_PER_LINK);
    get_link(first) == get_link(second)
}

/// Returns the head of the hash chain `head` after `entries`, which are ordered by location.
pub(crate) fn accumulate_entries(
    hasher: &mut LeafHasher,
    head: Hash,
    entries: &[IndexEntry],
) -> Hash {
    entries.chunk_by(are_in_same_link).fold(head, |head, link| accumulate_link(hasher, head, link))
}

/// Returns the head of the hash chain `head` after the entries of one `link`.
pub(crate) fn accumulate_link(
    hasher: &mut LeafHasher,
    head: Hash,
    link: &[impl Borrow<IndexEntry> + BorshSerialize],
) -> Hash {
    hasher.hash_leaf(LeafKind::InternalState, &(head, link))
}

/// A trade index that is held in memory, for tests and simulations.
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
