//! The terms that were replaced or refused under an identity, from rules version 3. If their delivery
//! is later than that of its result, they would otherwise settle as a new trade once it is free.
//!
//! A tombstone, and the count of each signer's tombstones, are stored as a [`MismatchEntry`].
//! Beyond the signer's limit, terms that get `Conflict` have an entry in the trade index instead.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hinterland_types::{
    Hash, IdentityDigest, MAX_EXPIRIES_PER_BLOCK, Price, Quantity, QuarterHour,
};

use super::{MismatchDraft, MismatchEntry};
use crate::state::State;

/// Values of `duration_min` that no trade has. A tombstone is provisional until its identity has a
/// final result.
const PROVISIONAL_TAG: u8 = 1;
const ACTIVE_TAG: u8 = 2;
const COUNTER_TAG: u8 = 3;
/// Values of `quantity_mwh`. With the second, an active tombstone refuses the intent `replace` only
/// from its identity's next result.
const REFUSES_REPLACE: Quantity = Quantity(1);
const DEFERRED_REFUSAL: Quantity = Quantity(2);
/// The bits of a key that depend on the terms. The tombstones of one identity are thus adjacent.
const TERMS_MASK: u128 = (1 << 40) - 1;
/// The key of a signer's overflow marker is this plus its participant index. The marker is an active
/// tombstone with the latest delivery of the signer's tombstones in the trade index.
const FIRST_MARKER_KEY: u128 = 1 << u32::BITS;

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
    (identity.0 ^ (TERMS_MASK + 1)) & !TERMS_MASK
}

fn get_tombstone_key(identity: IdentityDigest, trade_digest: &Hash) -> u128 {
    get_first_key(identity) | (trade_digest.truncate() & TERMS_MASK)
}

/// Returns the key of a tombstone in the trade index. It depends on `refuses_replace`, because a later
/// entry hides an earlier one with its key.
pub(crate) fn get_overflow_key(trade_digest: &Hash, refuses_replace: bool) -> IdentityDigest {
    IdentityDigest(trade_digest.truncate() ^ u128::from(refuses_replace))
}

impl State {
    /// Returns the participant index of each signer that has tombstones in the trade index, in order.
    pub fn list_overflowed_signers(&self) -> Vec<usize> {
        let entries = self.mismatches.iter_from(FIRST_MARKER_KEY);
        let markers = entries.take_while(|entry| entry.identity < 2 * FIRST_MARKER_KEY);
        markers.map(|marker| marker.submitter as usize).collect()
    }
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

    pub(super) fn is_tombstone(&self) -> bool {
        matches!(self.duration_min, PROVISIONAL_TAG | ACTIVE_TAG)
    }

    pub(super) fn is_tombstone_or_counter(&self) -> bool {
        self.is_tombstone() || self.duration_min == COUNTER_TAG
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
            refuses_replace: entry.quantity_mwh == REFUSES_REPLACE,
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
        let mut quantity_mwh =
            if tombstone.refuses_replace { REFUSES_REPLACE } else { Quantity(0) };
        match self.find_tombstone(identity, trade_digest) {
            Some(stored) if stored.refuses_replace || !tombstone.refuses_replace => return true,
            Some(stored) if stored.is_active && !tombstone.is_active => {
                (tombstone, quantity_mwh) = (stored, DEFERRED_REFUSAL);
            }
            Some(stored) => tombstone.submitter = stored.submitter,
            None if self.count_tombstones(tombstone.submitter as u32) >= limit => return false,
            None => self.change_tombstone_count(tombstone.submitter as u32, 1),
        }
        let Tombstone { submitter, delivery_start, is_active, .. } = tombstone;
        let key = get_tombstone_key(identity, trade_digest);
        let tag = if is_active { ACTIVE_TAG } else { PROVISIONAL_TAG };
        let entry = MismatchEntry::create_tagged(key, tag, submitter as u32, quantity_mwh.0);
        self.changes.insert(key, Some(MismatchEntry { delivery_start, ..entry }));
        true
    }

    /// Records that `submitter` has a tombstone for `delivery_start` in the trade index.
    pub fn add_overflow_marker(&mut self, submitter: usize, delivery_start: QuarterHour) {
        let key = FIRST_MARKER_KEY + submitter as u128;
        match self.find_entry(key) {
            Some(marker) if marker.delivery_start >= delivery_start => return,
            Some(_) => {}
            None => self.change_tombstone_count(submitter as u32, 1),
        }
        let marker = MismatchEntry::create_tagged(key, ACTIVE_TAG, submitter as u32, 0);
        self.changes.insert(key, Some(MismatchEntry { delivery_start, ..marker }));
    }

    /// Activates the identity's provisional tombstones whose delivery is after `result_delivery`,
    /// by which its result is retained, and removes the others.
    #[inline]
    pub fn resolve_tombstones(&mut self, identity: IdentityDigest, result_delivery: QuarterHour) {
        let first_key = get_first_key(identity);
        let range = first_key..=first_key | TERMS_MASK;
        if self.parent.find_first_entry(first_key).is_some_and(|e| range.contains(&e.identity))
            || self.changes.range(range.clone()).next().is_some()
        {
            self.resolve_key_range(range, result_delivery);
        }
    }

    #[cold]
    fn resolve_key_range(&mut self, range: RangeInclusive<u128>, result_delivery: QuarterHour) {
        let inherited = self.parent.iter_from(*range.start()).map(|entry| entry.identity);
        let mut keys = BTreeSet::from_iter(inherited.take_while(|key| range.contains(key)));
        keys.extend(self.changes.range(range).map(|(&key, _)| key));
        for key in keys {
            match self.find_entry(key).filter(|entry| entry.is_tombstone()) {
                Some(&entry) if entry.quantity_mwh == DEFERRED_REFUSAL => {
                    let refusing = MismatchEntry { quantity_mwh: REFUSES_REPLACE, ..entry };
                    self.changes.insert(key, Some(refusing));
                }
                Some(entry) if entry.duration_min == ACTIVE_TAG => {}
                Some(&entry) if result_delivery < entry.delivery_start => {
                    let active = MismatchEntry { duration_min: ACTIVE_TAG, ..entry };
                    self.changes.insert(key, Some(active));
                }
                Some(&entry) => self.remove_tombstone(&entry),
                None => {}
            }
        }
    }

    /// Removes tombstones whose gates can no longer open. It precedes all other changes.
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
