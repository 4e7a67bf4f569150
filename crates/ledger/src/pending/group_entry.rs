//! A group as the trie holds it in memory. Its representation affects no root and no snapshot.

use std::borrow::Cow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::LeafHasher;
use hinterland_types::{Confirmation, Hash, IdentityDigest, Name, QuarterHour};

use super::group::{BatchOrigin, PendingGroup, TradeSet};
use crate::trie::Entry;

/// A group with at most this many pending trades stays encoded. Decoding adds about 1 KB to a
/// group, and a larger group divides that among its trades. See `journal/ledger/pending-memory.md`.
const MAX_ENCODED_PENDING_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct GroupEntry {
    origin: BatchOrigin,
    earliest_delivery: QuarterHour,
    snapshot_length: u32,
    content: Content,
}

#[derive(Clone)]
enum Content {
    Decoded(Box<PendingGroup>),
    /// The number of pending trades, the leaf, and the result of [`PendingGroup::encode_sparse`]. Any
    /// other access decodes the group.
    Encoded(Box<[u8]>),
}

const PREFIX_LENGTH: usize = size_of::<u8>() + size_of::<Hash>();

fn decode_prefix(bytes: &[u8]) -> (u8, Hash) {
    borsh::from_slice(&bytes[..PREFIX_LENGTH]).expect("an encoded group starts with its prefix")
}

impl GroupEntry {
    pub(super) fn new(group: PendingGroup) -> Self {
        Self {
            origin: group.origin(),
            earliest_delivery: group.earliest_delivery(),
            snapshot_length: group.encoded_length() as u32,
            content: if group.count_pending() <= MAX_ENCODED_PENDING_COUNT {
                let leaf = group.compute_leaf(&mut LeafHasher::default());
                Content::Encoded(group.encode_sparse((group.count_pending() as u8, leaf)))
            } else {
                Content::Decoded(Box::new(group))
            },
        }
    }

    pub fn origin(&self) -> BatchOrigin {
        self.origin
    }

    pub fn count_pending(&self) -> usize {
        match &self.content {
            Content::Decoded(group) => group.count_pending(),
            Content::Encoded(bytes) => decode_prefix(bytes).0.into(),
        }
    }

    pub fn list_identities(&self) -> Vec<IdentityDigest> {
        self.get_group().iter_records().map(|record| record.identity).collect()
    }

    /// Returns the confirmations of the trades to which `participant` is a party.
    pub fn list_party_confirmations(&self, participant: Name) -> Vec<Confirmation> {
        self.get_group().list_party_confirmations(participant)
    }

    pub(super) fn get_group(&self) -> Cow<'_, PendingGroup> {
        match &self.content {
            Content::Decoded(group) => Cow::Borrowed(group),
            Content::Encoded(bytes) => {
                Cow::Owned(PendingGroup::decode_sparse(self.origin, &bytes[PREFIX_LENGTH..]))
            }
        }
    }

    /// Returns the group without the `removed` trades, which are pending, unless none remains.
    pub(super) fn remove_trades(&self, removed: &TradeSet) -> Option<Self> {
        let has_remainder = removed.count_indexes() < self.count_pending();
        has_remainder.then(|| self.get_group().remove_trades(removed).map(Self::new))?
    }
}

impl BorshSerialize for GroupEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_group().serialize(writer)
    }
}

impl BorshDeserialize for GroupEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        PendingGroup::deserialize_reader(reader).map(Self::new)
    }
}

impl Entry for GroupEntry {
    const BUCKET_SIZE: usize = 1;

    fn get_key(&self) -> u128 {
        self.origin.get_key()
    }

    fn get_expiry(&self) -> u64 {
        self.earliest_delivery.0.into()
    }

    fn get_weight(&self) -> usize {
        self.snapshot_length as usize
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        match &entries[0].content {
            Content::Decoded(group) => group.compute_leaf(hasher),
            Content::Encoded(bytes) => decode_prefix(bytes).1,
        }
    }
}
