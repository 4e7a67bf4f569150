//! The terms that got `mismatch` against a pending confirmation, kept so that both parties can read
//! them. No rule reads them. The same trie holds what the rules need to know of corrections.

mod tombstones;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Directory, Hash, IdentityDigest, Price, Quantity, QuarterHour, Slot, Trade,
};

pub(crate) use self::tombstones::{Tombstone, get_overflow_key};
use crate::request::Request;
use crate::trie::{Entry, Trie};

/// The latest refused terms under an identity that has the other party's pending confirmation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MismatchEntry {
    identity: u128,
    /// The participant index of the signer of the refused terms.
    submitter: u32,
    zone_index: u16,
    delivery_start: QuarterHour,
    duration_min: u8,
    quantity_mwh: Quantity,
    price_per_mwh: Price,
}

impl MismatchEntry {
    /// Returns the refused trade, given the `pending` one with its identity.
    pub fn to_trade(self, directory: &Directory, pending: &Trade) -> Trade {
        let Self { delivery_start, duration_min, quantity_mwh, price_per_mwh, .. } = self;
        let zone = directory.zones()[usize::from(self.zone_index)];
        Trade { zone, delivery_start, duration_min, quantity_mwh, price_per_mwh, ..pending.clone() }
    }
}

/// What has happened under an identity while it had a pending confirmation. It is stored as a
/// [`MismatchEntry`] under [`get_history_key`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CorrectionHistory {
    /// The latest `delivery_start` of the replaced or refused terms that have no tombstone.
    pub latest_delivery: QuarterHour,
    /// The greatest `expiry_slot` of the batches that stored a confirmation with the intent `replace`.
    pub replacement_expiry: Slot,
}

impl CorrectionHistory {
    const EMPTY: Self = Self { latest_delivery: QuarterHour(0), replacement_expiry: Slot(0) };
}

/// All keys of an identity differ only in their low bits, so that a final result searches one path of
/// the trie.
fn get_history_key(identity: IdentityDigest) -> u128 {
    identity.0 ^ 1
}

impl Entry for MismatchEntry {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        self.identity
    }

    /// Only a tombstone leaves the state by age.
    fn get_expiry(&self) -> u64 {
        if self.is_tombstone() { self.delivery_start.0.into() } else { u64::MAX }
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}

/// The mismatches with the changes of one block.
pub(crate) struct MismatchDraft<'a> {
    parent: &'a Trie<MismatchEntry>,
    /// `None` removes the parent's entry.
    changes: BTreeMap<u128, Option<MismatchEntry>>,
}

impl<'a> MismatchDraft<'a> {
    pub fn new(parent: &'a Trie<MismatchEntry>) -> Self {
        Self { parent, changes: BTreeMap::new() }
    }

    pub fn add_entry(&mut self, request: &Request) {
        let entry = MismatchEntry {
            identity: request.identity.0,
            submitter: request.submitter as u32,
            zone_index: request.indexes.zone as u16,
            delivery_start: request.trade.delivery_start,
            duration_min: request.trade.duration_min,
            quantity_mwh: request.trade.quantity_mwh,
            price_per_mwh: request.trade.price_per_mwh,
        };
        self.changes.insert(entry.identity, Some(entry));
    }

    #[inline]
    fn find_entry(&self, key: u128) -> Option<&MismatchEntry> {
        self.changes.get(&key).map_or_else(|| self.parent.find_entry(key), Option::as_ref)
    }

    #[inline]
    pub fn get_history(&self, identity: IdentityDigest) -> CorrectionHistory {
        self.find_entry(get_history_key(identity)).map_or(CorrectionHistory::EMPTY, |entry| {
            CorrectionHistory {
                latest_delivery: entry.delivery_start,
                replacement_expiry: Slot(entry.price_per_mwh.0.cast_unsigned()),
            }
        })
    }

    /// `submitter` is the participant index of the signer of the pending confirmation.
    pub fn set_history(
        &mut self,
        identity: IdentityDigest,
        submitter: usize,
        history: CorrectionHistory,
    ) {
        let entry = MismatchEntry {
            identity: get_history_key(identity),
            submitter: submitter as u32,
            zone_index: 0,
            delivery_start: history.latest_delivery,
            duration_min: 0,
            quantity_mwh: Quantity(0),
            price_per_mwh: Price(history.replacement_expiry.0.cast_signed()),
        };
        self.changes.insert(entry.identity, Some(entry));
    }

    /// Removes the refused terms and the history.
    #[inline]
    pub fn remove_entry(&mut self, identity: IdentityDigest) {
        for key in [identity.0, get_history_key(identity)] {
            if self.parent.find_entry(key).is_some() || self.changes.contains_key(&key) {
                self.changes.insert(key, None);
            }
        }
    }

    /// Removes the refused terms and histories whose signer's participant index satisfies `is_removed`.
    pub fn remove_submitters(&mut self, is_removed: impl Fn(usize) -> bool) {
        let is_removed = |entry: &MismatchEntry| {
            !entry.is_tombstone_or_counter() && is_removed(entry.submitter as usize)
        };
        for entry in self.parent.iter_from(0).filter(|entry| is_removed(entry)) {
            self.changes.entry(entry.identity).or_insert(None);
        }
        self.changes.values_mut().for_each(|change| *change = change.filter(|e| !is_removed(e)));
    }

    pub fn commit(&self, hasher: &mut LeafHasher) -> Trie<MismatchEntry> {
        let changes = Vec::from_iter(self.changes.iter().map(|(&key, &change)| (key, change)));
        self.parent.update(hasher, &changes, &|_, change| *change)
    }
}
