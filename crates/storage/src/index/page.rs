//! The encoding of index entries and of the checksummed pages that hold them.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{IdentityDigest, IndexEntry, QuarterHour};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_LENGTH: usize = 4096;
pub const ENTRIES_PER_PAGE: usize = 85;
pub const ENTRY_LENGTH: usize = 48;
const ENTRY_COUNT_OFFSET: usize = ENTRIES_PER_PAGE * ENTRY_LENGTH;
const CHECKSUM_OFFSET: usize = PAGE_LENGTH - size_of::<u64>();

pub type Page = [u8; PAGE_LENGTH];
pub type EncodedEntry = [u8; ENTRY_LENGTH];

/// A random value that never leaves the node. A participant can search for identities with chosen
/// digest bits, but not for identities that collide under this salt.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct IndexSalt(pub u64);

impl IndexSalt {
    #[inline]
    pub fn hash_identity(self, identity: IdentityDigest) -> u64 {
        xxh3_64_with_seed(&identity.0.to_le_bytes(), self.0)
    }

    #[inline]
    pub fn hash_entry(self, bytes: &EncodedEntry) -> u64 {
        self.hash_identity(decode_identity(bytes))
    }
}

/// An encoded entry with the salted hash of its identity.
#[derive(Clone, Copy)]
pub struct HashedEntry {
    pub hash: u64,
    pub bytes: EncodedEntry,
}

impl HashedEntry {
    #[inline]
    pub fn new(salt: IndexSalt, bytes: &EncodedEntry) -> Self {
        Self { hash: salt.hash_entry(bytes), bytes: *bytes }
    }

    #[inline]
    pub fn get_sort_key(&self) -> (u64, IdentityDigest) {
        (self.hash, decode_identity(&self.bytes))
    }
}

#[inline]
pub fn decode_identity(bytes: &EncodedEntry) -> IdentityDigest {
    IndexEntry::from_bytes(bytes).identity
}

#[inline]
pub fn decode_delivery_start(bytes: &EncodedEntry) -> QuarterHour {
    IndexEntry::from_bytes(bytes).delivery_start
}

/// Overwrites `page` with the next `ENTRIES_PER_PAGE` of `entries` or the rest, and returns them.
/// `seed` binds the page to its run and its offset.
pub fn encode_page<'a>(
    page: &'a mut Page,
    entries: &mut impl Iterator<Item = HashedEntry>,
    seed: u64,
) -> &'a [EncodedEntry] {
    let slots = page[..ENTRY_COUNT_OFFSET].as_chunks_mut().0.iter_mut();
    let mut entry_count = 0;
    for (slot, entry) in slots.zip(entries) {
        *slot = entry.bytes;
        entry_count += 1;
    }
    page[entry_count * ENTRY_LENGTH..].fill(0);
    page[ENTRY_COUNT_OFFSET] = entry_count as u8;
    let checksum = xxh3_64_with_seed(&page[..CHECKSUM_OFFSET], seed);
    page[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
    &page.as_chunks().0[..entry_count]
}

/// Returns the entries of `page`, or `None` if it is damaged.
pub fn decode_page(page: &Page, seed: u64) -> Option<&[EncodedEntry]> {
    let (content, checksum) = page.split_at(CHECKSUM_OFFSET);
    let entries = content.as_chunks().0.get(..page[ENTRY_COUNT_OFFSET].into());
    entries.filter(|_| xxh3_64_with_seed(content, seed).to_le_bytes() == checksum)
}
