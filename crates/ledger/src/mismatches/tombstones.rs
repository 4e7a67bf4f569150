//! The terms that were replaced or refused under an identity, from rules version 3. If their delivery
//! is later than that of its result, they would otherwise settle as a new trade once it is free.
//!
//! A tombstone, and the count of each signer's tombstones, are stored as a [`MismatchEntry`].

use std::collections::BTreeSet;

use hinterland_types::{
    Hash, IdentityDigest, MAX_EXPIRIES_PER_BLOCK, Price, Quantity, QuarterHour,
};

use super::{MismatchDraft, MismatchEntry};

/// Values of `duration_min` that no trade has. A tombstone is provisional until its identity has a
/// final result.
const PROVISIONAL_TAG: u8 = 1;
pub(super) const ACTIVE_TAG: u8 = 2;
const COUNTER_TAG: u8 = 3;
/// The bits of a key that depend on the terms. The tombstones of one identity are thus adjacent.
const TERMS_MASK: u128 = (1 << 40) - 1;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Tombstone {
    /// The participant index of the signer whose limit it counts against.
    pub submitter: usize,
    pub delivery_start: QuarterHour,
    /// Whether the terms were pending, or were refused with the intent `replace`.
    pub refuses_replace: bool,
    pub is_active: bool,
}

fn get_first_key(identity: IdentityDigest) -> u128 {
    (identity.0 ^ (1 << 127)) & !TERMS_MASK
}

fn get_tombstone_key(identity: IdentityDigest, trade_digest: &Hash) -> u128 {
    get_first_key(identity) | (trade_digest.truncate() & TERMS_MASK)
}

impl MismatchEntry {
    fn create_tagged(key: u128, tag: u8, submitter: u32, value: i64) -> Self {
        Self {
            identity: key,
            submitter,
            zone_index: 0,
            delivery_start: QuarterHour(0),
            duration_min: tag,
            quantity_mwh: Quantity(value),
            price_per_mwh: Price(0),
        }
    }

    pub(super) fn is_tombstone_or_counter(&self) -> bool {
        (PROVISIONAL_TAG..=COUNTER_TAG).contains(&self.duration_min)
    }
}

impl MismatchDraft<'_> {
    #[inline]
    pub fn find_tombstone(
        &self,
        identity: IdentityDigest,
        trade_digest: &Hash,
    ) -> Option<Tombstone> {
        self.find_entry(get_tombstone_key(identity, trade_digest)).map(|entry| Tombstone {
            submitter: entry.submitter as usize,
            delivery_start: entry.delivery_start,
            refuses_replace: entry.quantity_mwh.0 != 0,
            is_active: entry.duration_min == ACTIVE_TAG,
        })
    }

    /// Returns false if the terms have no tombstone and the submitter already has `limit`.
    pub fn add_tombstone(
        &mut self,
        identity: IdentityDigest,
        trade_digest: &Hash,
        mut tombstone: Tombstone,
        limit: i64,
    ) -> bool {
        match self.find_tombstone(identity, trade_digest) {
            Some(stored)
                if (stored.is_active && !tombstone.is_active) || !tombstone.refuses_replace =>
            {
                return true;
            }
            Some(stored) => tombstone.submitter = stored.submitter,
            None if self.count_tombstones(tombstone.submitter as u32) >= limit => return false,
            None => self.change_tombstone_count(tombstone.submitter as u32, 1),
        }
        let Tombstone { submitter, delivery_start, refuses_replace, is_active } = tombstone;
        let key = get_tombstone_key(identity, trade_digest);
        let tag = if is_active { ACTIVE_TAG } else { PROVISIONAL_TAG };
        let entry =
            MismatchEntry::create_tagged(key, tag, submitter as u32, refuses_replace.into());
        self.changes.insert(key, Some(MismatchEntry { delivery_start, ..entry }));
        true
    }

    /// Activates the identity's provisional tombstones whose delivery is after `result_delivery`,
    /// and removes the others. Without a result it removes all.
    #[cold]
    pub(super) fn resolve_tombstones(
        &mut self,
        identity: IdentityDigest,
        result_delivery: Option<QuarterHour>,
    ) {
        let first_key = get_first_key(identity);
        let range = first_key..=first_key | TERMS_MASK;
        let inherited = self.parent.iter_from(first_key).map(|entry| entry.identity);
        let mut keys = BTreeSet::from_iter(inherited.take_while(|key| range.contains(key)));
        keys.extend(self.changes.range(range).map(|(&key, _)| key));
        for key in keys {
            match self.find_entry(key).filter(|entry| entry.duration_min == PROVISIONAL_TAG) {
                Some(&entry) if result_delivery.is_some_and(|d| d < entry.delivery_start) => {
                    let active = MismatchEntry { duration_min: ACTIVE_TAG, ..entry };
                    self.changes.insert(key, Some(active));
                }
                Some(&entry) => self.remove_tombstone(&entry),
                None => {}
            }
        }
    }

    /// Removes active tombstones whose gates can no longer open. It precedes all other changes.
    pub fn remove_expired_tombstones(&mut self, oldest_result: QuarterHour) {
        for entry in self.parent.list_expired(oldest_result.0.into(), MAX_EXPIRIES_PER_BLOCK) {
            self.remove_tombstone(entry);
        }
    }

    fn remove_tombstone(&mut self, entry: &MismatchEntry) {
        self.changes.insert(entry.identity, None);
        self.change_tombstone_count(entry.submitter, -1);
    }

    fn count_tombstones(&self, submitter: u32) -> i64 {
        self.find_entry(submitter.into()).map_or(0, |counter| counter.quantity_mwh.0)
    }

    fn change_tombstone_count(&mut self, submitter: u32, difference: i64) {
        let count = self.count_tombstones(submitter) + difference;
        let counter = MismatchEntry::create_tagged(submitter.into(), COUNTER_TAG, submitter, count);
        self.changes.insert(counter.identity, (count != 0).then_some(counter));
    }
}
