//! The terms that were replaced or refused under an identity. If their delivery is later than that of
//! its result, they would otherwise settle as a new trade once it is free.
//!
//! Beyond the signer's limit, terms that get `Conflict` have an entry in the trade index instead.

use std::ops::RangeInclusive;

use hinterland_types::{Hash, IdentityDigest, MAX_EXPIRIES_PER_BLOCK, QuarterHour};

use super::{CorrectionDraft, CorrectionEntry, CorrectionRecord, ReplaceRefusal, Tombstone};
use crate::state::State;

/// The bits of a key that depend on the terms. The tombstones of one identity are thus adjacent.
pub(super) const TERMS_MASK: u128 = (1 << 40) - 1;
/// The key of a signer's overflow marker is this plus its participant index. The marker is an active
/// tombstone with the latest delivery of the signer's tombstones in the trade index.
const FIRST_MARKER_KEY: u128 = 1 << u32::BITS;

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
        let entries = self.corrections.iter_from(FIRST_MARKER_KEY);
        let markers = entries.take_while(|entry| entry.key < 2 * FIRST_MARKER_KEY);
        markers.map(|marker| marker.submitter as usize).collect()
    }
}

impl Tombstone {
    pub fn refuses_replace(&self) -> bool {
        self.replace_refusal == ReplaceRefusal::Always
    }
}

impl CorrectionEntry {
    /// Returns the tombstone, and the submitter whose limit it counts against.
    #[inline]
    fn to_tombstone(self) -> Option<(Tombstone, usize)> {
        match self.record {
            CorrectionRecord::Tombstone(tombstone) => Some((tombstone, self.submitter as usize)),
            _ => None,
        }
    }
}

impl CorrectionDraft<'_> {
    #[inline]
    fn find_stored_tombstone(&self, key: u128) -> Option<(Tombstone, usize)> {
        self.find_entry(key)?.to_tombstone()
    }

    #[inline]
    pub fn find_tombstone(
        &self,
        identity: IdentityDigest,
        trade_digest: &Hash,
    ) -> Option<Tombstone> {
        Some(self.find_stored_tombstone(get_tombstone_key(identity, trade_digest))?.0)
    }

    /// Returns false if the terms have no tombstone and `submitter` already has `limit`.
    pub fn add_tombstone(
        &mut self,
        identity: IdentityDigest,
        trade_digest: &Hash,
        submitter: usize,
        new: Tombstone,
        limit: i64,
    ) -> bool {
        let key = get_tombstone_key(identity, trade_digest);
        let (tombstone, submitter) = match self.find_stored_tombstone(key) {
            Some((stored, _)) if stored.refuses_replace() || !new.refuses_replace() => return true,
            Some((stored, submitter)) if stored.is_active && !new.is_active => {
                (Tombstone { replace_refusal: ReplaceRefusal::FromNextResult, ..stored }, submitter)
            }
            Some((_, submitter)) => (new, submitter),
            None if self.count_tombstones(submitter) >= limit => return false,
            None => {
                self.change_tombstone_count(submitter, 1);
                (new, submitter)
            }
        };
        self.set_record(key, submitter, CorrectionRecord::Tombstone(tombstone));
        true
    }

    /// Activates the tombstone of the terms, if they have one.
    pub fn activate_tombstone(&mut self, identity: IdentityDigest, trade_digest: &Hash) {
        let key = get_tombstone_key(identity, trade_digest);
        if let Some((stored, submitter)) = self.find_stored_tombstone(key)
            && !stored.is_active
        {
            let tombstone = Tombstone { is_active: true, ..stored };
            self.set_record(key, submitter, CorrectionRecord::Tombstone(tombstone));
        }
    }

    /// Records that `submitter` has a tombstone for `delivery_start` in the trade index.
    pub fn add_overflow_marker(&mut self, submitter: usize, delivery_start: QuarterHour) {
        let key = FIRST_MARKER_KEY + submitter as u128;
        match self.find_stored_tombstone(key) {
            Some((marker, _)) if marker.delivery_start >= delivery_start => return,
            Some(_) => {}
            None => self.change_tombstone_count(submitter, 1),
        }
        let replace_refusal = ReplaceRefusal::Never;
        let marker = Tombstone { delivery_start, is_active: true, replace_refusal };
        self.set_record(key, submitter, CorrectionRecord::Tombstone(marker));
    }

    /// Activates the identity's provisional tombstones whose delivery is after `result_delivery`,
    /// by which its result is retained, and removes the others.
    #[inline]
    pub fn resolve_tombstones(&mut self, identity: IdentityDigest, result_delivery: QuarterHour) {
        let first_key = get_first_key(identity);
        let range = first_key..=first_key | TERMS_MASK;
        if self.filter.may_contain_key(first_key) && self.trie.may_have_range(&range) {
            self.resolve_key_range(range, result_delivery);
        }
    }

    #[cold]
    fn resolve_key_range(&mut self, range: RangeInclusive<u128>, result_delivery: QuarterHour) {
        for entry in Vec::from_iter(self.trie.iter_range(range).copied()) {
            let Some((mut tombstone, submitter)) = entry.to_tombstone() else { continue };
            if tombstone.replace_refusal == ReplaceRefusal::FromNextResult {
                tombstone.replace_refusal = ReplaceRefusal::Always;
            } else if tombstone.is_active {
                continue;
            } else if result_delivery < tombstone.delivery_start {
                tombstone.is_active = true;
            } else {
                self.remove_tombstone(&entry);
                continue;
            }
            self.set_record(entry.key, submitter, CorrectionRecord::Tombstone(tombstone));
        }
    }

    /// Removes tombstones whose gates can no longer open. It precedes all other changes.
    pub fn remove_expired_tombstones(&mut self, oldest_result: QuarterHour) {
        for entry in self.trie.parent().list_expired(oldest_result.0.into(), MAX_EXPIRIES_PER_BLOCK)
        {
            self.remove_tombstone(entry);
        }
    }

    fn remove_tombstone(&mut self, entry: &CorrectionEntry) {
        self.trie.remove_entry(entry.key);
        self.change_tombstone_count(entry.submitter as usize, -1);
    }

    fn count_tombstones(&self, submitter: usize) -> i64 {
        match self.find_record(submitter as u128) {
            Some(CorrectionRecord::TombstoneCount(count)) => count,
            _ => 0,
        }
    }

    fn change_tombstone_count(&mut self, submitter: usize, difference: i64) {
        let key = submitter as u128;
        match self.count_tombstones(submitter) + difference {
            0 => self.trie.remove_entry(key),
            count => self.set_record(key, submitter, CorrectionRecord::TombstoneCount(count)),
        }
    }
}
