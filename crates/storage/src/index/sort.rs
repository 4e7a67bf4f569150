//! Sorts entries into the order of a run, without moving them.

use std::cmp::Reverse;

use hinterland_types::IndexEntry;

use super::page::{EncodedEntry, HashedEntry, IndexSalt};

/// A key is the upper half of a hash and an index into the entries, because integers sort fastest.
const INDEX_MASK: u64 = u32::MAX as u64;
/// The number of entries that `copy_entries` copies in one loop, whose cache misses overlap.
pub const COPY_ENTRY_COUNT: usize = 256;

/// Replaces `keys` with the sorted keys of `entries`. Of the entries of one identity, the newest
/// comes first.
pub fn sort_keys(entries: &[EncodedEntry], salt: IndexSalt, keys: &mut Vec<u64>) {
    let create_key = |(index, entry)| salt.hash_entry(entry) & !INDEX_MASK | index as u64;
    keys.clear();
    keys.extend(entries.iter().enumerate().map(create_key));
    keys.sort_unstable();
    for ties in keys.chunk_by_mut(|first, second| first ^ second <= INDEX_MASK) {
        ties.sort_unstable_by_key(|key| {
            let bytes = &entries[(key & INDEX_MASK) as usize];
            let location = IndexEntry::from_bytes(bytes).location;
            (HashedEntry::new(salt, bytes).get_sort_key(), Reverse(location))
        });
    }
}

/// Returns the entries of `keys`.
pub fn copy_entries(
    entries: &[EncodedEntry],
    salt: IndexSalt,
    keys: &[u64],
) -> impl Iterator<Item = HashedEntry> + use<> {
    let copies: Vec<_> = keys.iter().map(|key| entries[(key & INDEX_MASK) as usize]).collect();
    copies.into_iter().map(move |bytes| HashedEntry::new(salt, &bytes))
}

/// Keeps the first entry of each identity in `entries`, which are sorted.
pub fn skip_older_entries(
    entries: impl Iterator<Item = HashedEntry>,
) -> impl Iterator<Item = HashedEntry> {
    let mut previous_key = None;
    entries.filter(move |entry| previous_key.replace(entry.get_sort_key()) != previous_key)
}
