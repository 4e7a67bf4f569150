//! The encoding of index entries and of the checksummed pages that hold them.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Height, IdentityDigest, IndexEntry, QuarterHour, ResultLocation};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_LENGTH: usize = 4096;
pub const ENTRY_LENGTH: usize = 48;
const COMPACT_ENTRY_LENGTH: usize = 42;
const ENTRY_COUNT_OFFSET: usize = 4080;
pub const WIDE_ENTRIES_PER_PAGE: usize = ENTRY_COUNT_OFFSET / ENTRY_LENGTH;
pub const COMPACT_ENTRIES_PER_PAGE: usize = ENTRY_COUNT_OFFSET / COMPACT_ENTRY_LENGTH;
const LAYOUT_OFFSET: usize = ENTRY_COUNT_OFFSET + 1;
/// The layout of earlier releases, and of a page with an entry that is not compactable.
const WIDE_LAYOUT: u8 = 0;
const COMPACT_LAYOUT: u8 = 1;
const CHECKSUM_OFFSET: usize = PAGE_LENGTH - size_of::<u64>();

pub type Page = [u8; PAGE_LENGTH];
pub type EncodedEntry = [u8; ENTRY_LENGTH];
type CompactEntry = [u8; COMPACT_ENTRY_LENGTH];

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

/// Returns whether `height` fits 32 bits, and `delivery_start` and `leaf_index` 24 bits each.
#[inline]
fn is_compactable(bytes: &EncodedEntry) -> bool {
    let IndexEntry { delivery_start, location, .. } = IndexEntry::from_bytes(bytes);
    location.height.0 >> u32::BITS == 0 && (delivery_start.0 | location.leaf_index) >> 24 == 0
}

/// Omits the high bytes of the last three fields, which [`is_compactable`] requires to be zero.
#[inline]
fn compact_entry(bytes: &EncodedEntry, output: &mut CompactEntry) {
    output[..35].copy_from_slice(&bytes[..35]);
    output[35..39].copy_from_slice(&bytes[36..40]);
    output[39..].copy_from_slice(&bytes[44..47]);
}

/// The inverse of [`compact_entry`].
#[inline]
fn expand_entry(bytes: &CompactEntry) -> EncodedEntry {
    // Whole words stay in registers. A load that spans narrower stores stalls the processor.
    let read_word = |offset| u128::from_le_bytes(*bytes[offset..].first_chunk().expect("a word"));
    let fields = read_word(COMPACT_ENTRY_LENGTH - 16) >> 48;
    let location = ResultLocation {
        height: Height(u64::from((fields >> 24) as u32)),
        leaf_index: (fields >> 56) as u32,
    };
    let delivery_start = QuarterHour(fields as u32 & 0xff_ffff);
    let (identity, terms_digest) = (IdentityDigest(read_word(0)), read_word(16));
    IndexEntry { identity, terms_digest, delivery_start, location }.to_bytes()
}

/// The entries of a page. One of the two slices is empty.
#[derive(Clone, Copy)]
pub struct PageEntries<'a> {
    wide: &'a [EncodedEntry],
    compact: &'a [CompactEntry],
}

impl<'a> PageEntries<'a> {
    /// Returns `None` if the page has an unknown layout or too many entries.
    fn parse(page: &'a Page) -> Option<Self> {
        let (slots, entry_count) = (&page[..ENTRY_COUNT_OFFSET], page[ENTRY_COUNT_OFFSET].into());
        Some(match page[LAYOUT_OFFSET] {
            WIDE_LAYOUT => Self { wide: slots.as_chunks().0.get(..entry_count)?, compact: &[] },
            COMPACT_LAYOUT => Self { wide: &[], compact: slots.as_chunks().0.get(..entry_count)? },
            _ => return None,
        })
    }

    pub fn count(self) -> usize {
        self.wide.len() + self.compact.len()
    }

    pub fn is_full(self) -> bool {
        self.wide.len() == WIDE_ENTRIES_PER_PAGE || self.compact.len() == COMPACT_ENTRIES_PER_PAGE
    }

    #[inline]
    pub fn iter(self) -> impl DoubleEndedIterator<Item = EncodedEntry> + 'a {
        self.wide.iter().copied().chain(self.compact.iter().map(expand_entry))
    }
}

/// Overwrites `page` with as many of the first `entries` as it holds, and returns them. `seed` binds
/// the page to its run and its offset.
pub fn encode_page<'a>(page: &'a mut Page, entries: &[EncodedEntry], seed: u64) -> PageEntries<'a> {
    let mut entries = &entries[..entries.len().min(COMPACT_ENTRIES_PER_PAGE)];
    let (layout, length) = if entries.iter().all(is_compactable) {
        let slots = page.as_chunks_mut().0.iter_mut();
        entries.iter().zip(slots).for_each(|(bytes, slot)| compact_entry(bytes, slot));
        (COMPACT_LAYOUT, entries.len() * COMPACT_ENTRY_LENGTH)
    } else {
        entries = &entries[..entries.len().min(WIDE_ENTRIES_PER_PAGE)];
        page[..size_of_val(entries)].copy_from_slice(entries.as_flattened());
        (WIDE_LAYOUT, size_of_val(entries))
    };
    page[length..].fill(0);
    (page[ENTRY_COUNT_OFFSET], page[LAYOUT_OFFSET]) = (entries.len() as u8, layout);
    let checksum = xxh3_64_with_seed(&page[..CHECKSUM_OFFSET], seed);
    page[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
    PageEntries::parse(page).expect("the page has a known layout")
}

/// Returns the entries of `page`, or `None` if it is damaged.
pub fn decode_page(page: &Page, seed: u64) -> Option<PageEntries<'_>> {
    let (content, checksum) = page.split_at(CHECKSUM_OFFSET);
    PageEntries::parse(page).filter(|_| xxh3_64_with_seed(content, seed).to_le_bytes() == checksum)
}
