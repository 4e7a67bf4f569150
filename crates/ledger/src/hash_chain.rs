//! The hash chains with which the state commits to the index entries of each delivery.

use std::borrow::Borrow;

use borsh::BorshSerialize;
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{Hash, IndexEntry};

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
pub(crate) fn accumulate_link(
    hasher: &mut LeafHasher,
    head: Hash,
    link: &[impl Borrow<IndexEntry> + BorshSerialize],
) -> Hash {
    hasher.hash_leaf(LeafKind::InternalState, &(head, link))
}
