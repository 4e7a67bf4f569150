//! The interface between the ledger and the index of final results.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, QuarterHour, ResultLocation};

/// A collision-resistant, uniformly distributed digest of `(buyer, seller, trade_id)`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IdentityDigest(pub u128);

/// What the ledger remembers about a trade with a final result.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IndexEntry {
    pub identity: IdentityDigest,
    /// A digest of the whole trade, which tells a resubmission from a conflict.
    pub terms_digest: u128,
    /// Determines when the entry expires.
    pub delivery_start: QuarterHour,
    pub location: ResultLocation,
}

impl IndexEntry {
    /// Returns the Borsh encoding: the fields in order, little-endian.
    #[inline]
    pub fn to_bytes(&self) -> [u8; 48] {
        // Whole words stay in registers. A load that spans narrower stores stalls the processor.
        let last_word = u128::from(self.delivery_start.0)
            | u128::from(self.location.height.0) << 32
            | u128::from(self.location.leaf_index) << 96;
        let words = [
            self.identity.0.to_le_bytes(),
            self.terms_digest.to_le_bytes(),
            last_word.to_le_bytes(),
        ];
        *words.as_flattened().first_chunk().expect("three words have 48 bytes")
    }

    /// The inverse of [`Self::to_bytes`].
    #[inline]
    pub fn from_bytes(bytes: &[u8; 48]) -> Self {
        #[inline(always)]
        fn read_field<const LENGTH: usize>(bytes: &[u8; 48], offset: usize) -> [u8; LENGTH] {
            *bytes[offset..].first_chunk().expect("the field ends within the entry")
        }
        Self {
            identity: IdentityDigest(u128::from_le_bytes(read_field(bytes, 0))),
            terms_digest: u128::from_le_bytes(read_field(bytes, 16)),
            delivery_start: QuarterHour(u32::from_le_bytes(read_field(bytes, 32))),
            location: ResultLocation {
                height: Height(u64::from_le_bytes(read_field(bytes, 36))),
                leaf_index: u32::from_le_bytes(read_field(bytes, 44)),
            },
        }
    }
}

/// One write per entry. The derived implementation has one per field.
impl BorshSerialize for IndexEntry {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.to_bytes())
    }
}

impl BorshDeserialize for IndexEntry {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = [0; 48];
        reader.read_exact(&mut bytes).map(|()| Self::from_bytes(&bytes))
    }
}

/// Final results by identity. The index is local to a node and can be rebuilt from the blocks.
///
/// One thread writes while others read. A method that meets an I/O error or a wrong checksum
/// panics, because a wrong answer could settle a trade twice.
pub trait TradeIndex: Send + Sync {
    /// Returns the entry of `identity` with the greatest height. It may have expired.
    fn find_entry(&self, identity: IdentityDigest) -> Option<IndexEntry>;

    /// Returns what `find_entry` finds for `identities`, each with its index in them, in order. It is
    /// faster than separate calls in an index that overlaps their cache misses.
    fn find_entries(&self, identities: &[IdentityDigest]) -> Vec<(usize, IndexEntry)> {
        let find_entry = |(index, &identity)| Some((index, self.find_entry(identity)?));
        identities.iter().enumerate().filter_map(find_entry).collect()
    }

    /// Prepares a later lookup of `identities`, so that it waits less for the disk. It changes no answer.
    fn prefetch_entries(&self, _identities: &[IdentityDigest]) {}

    /// Returns whether an expired entry that was found before this call may have had a successor
    /// with the same identity, which the index has dropped.
    fn may_hold_superseded_entries(&self) -> bool {
        false
    }

    /// Adds the entries of the final block at `height`. Heights arrive in increasing order, and a
    /// height that the index already holds is ignored. The entries whose `delivery_start` is before
    /// `oldest_retained` have expired, and the index may drop them.
    fn insert_entries(&self, height: Height, entries: &[IndexEntry], oldest_retained: QuarterHour);

    /// Calls `visit` with every entry, in any order. Expired entries may be included.
    fn visit_entries(&self, visit: &mut dyn FnMut(IndexEntry));
}
