//! The hash chains with which the state commits to the index entries of each delivery.

use std::borrow::Borrow;

use borsh::BorshSerialize;
use foldhash::{HashMap, HashMapExt};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{Hash, IndexEntry, QuarterHour};

use crate::state::Accumulator;
use crate::trie::{Trie, sort_changes};

/// An accumulator absorbs the entries of this many consecutive leaves of one block at a time.
const LEAVES_PER_LINK: u32 = 4_096;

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
fn accumulate_link(
    hasher: &mut LeafHasher,
    head: Hash,
    link: &[impl Borrow<IndexEntry> + BorshSerialize],
) -> Hash {
    hasher.hash_leaf(LeafKind::InternalState, &(head, link))
}

/// Returns the accumulators after the entries that a block has `added`, from `oldest_result`.
pub(crate) fn extend_accumulators(
    old: &Trie<Accumulator>,
    added: &[IndexEntry],
    oldest_result: QuarterHour,
) -> Trie<Accumulator> {
    let hasher = &mut LeafHasher::default();
    let mut chains = HashMap::<QuarterHour, (Hash, Vec<&IndexEntry>)>::new();
    for entries in added.chunk_by(are_in_same_link) {
        let mut deliveries = Vec::new();
        for entry in entries {
            let (_, link) = chains.entry(entry.delivery_start).or_insert_with(|| {
                let stored = old.find_entry(entry.delivery_start.0.into());
                (stored.map_or(Hash::ZERO, |accumulator| accumulator.head), Vec::new())
            });
            deliveries.extend(link.is_empty().then_some(entry.delivery_start));
            link.push(entry);
        }
        for delivery_start in deliveries {
            chains.entry(delivery_start).and_modify(|(head, link)| {
                *head = accumulate_link(hasher, *head, link);
                link.clear();
            });
        }
    }
    let changes = sort_changes(chains.into_iter().map(|(delivery_start, (head, _))| {
        (delivery_start.0.into(), Accumulator { delivery_start, head })
    }));
    let updated = old.update(hasher, &changes, &|_, new| Some(*new));
    updated.remove_expired(hasher, oldest_result.0.into(), usize::MAX)
}
