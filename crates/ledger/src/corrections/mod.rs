//! What the state remembers of mismatches, replacements and refusals, in one trie.
//!
//! All keys of an identity differ only in their low bits, so that a final result searches one path.

mod filter;
mod record;
mod tombstones;

use hinterland_types::{IdentityDigest, QuarterHour, Slot, Trade};

pub(crate) use self::filter::CorrectionFilter;
use self::filter::IdentityFilter;
pub(crate) use self::record::{CorrectionEntry, CorrectionHistory, ReplaceRefusal, Tombstone};
use self::record::{CorrectionRecord, RefusedTerms};
pub(crate) use self::tombstones::get_overflow_key;
use crate::request::Request;
use crate::state::State;
use crate::trie::Trie;
use crate::trie_draft::TrieDraft;

fn get_history_key(identity: IdentityDigest) -> u128 {
    identity.0 ^ 1
}

impl State {
    /// Returns the other party's latest refused trade, given the `pending` one with its identity.
    pub fn find_refused_trade(&self, pending: &Trade) -> Option<Trade> {
        let entry = self.corrections.find_entry(pending.to_identity().compute_digest().0)?;
        let CorrectionRecord::RefusedTerms(terms) = entry.record else { return None };
        // A rotation hides the terms that the old key has signed.
        if entry.submitter != self.get_signer_id(usize::from(entry.submitter as u16)) {
            return None;
        }
        let RefusedTerms { delivery_start, duration_min, quantity_mwh, price_per_mwh, .. } = terms;
        let zone = self.directory.zones()[usize::from(terms.zone_index)];
        Some(Trade {
            zone,
            delivery_start,
            duration_min,
            quantity_mwh,
            price_per_mwh,
            ..pending.clone()
        })
    }
}

/// The correction records with the changes of one block. Each `submitter` is a participant index.
pub(crate) struct CorrectionDraft<'a> {
    trie: TrieDraft<'a, CorrectionEntry>,
    /// Covers the keys of `trie`.
    filter: &'a IdentityFilter,
}

impl<'a> CorrectionDraft<'a> {
    pub fn new(parent: &'a State) -> Self {
        let filter = parent.correction_filter.get_or_build(&parent.corrections);
        Self { trie: TrieDraft::new(&parent.corrections), filter }
    }

    #[inline]
    fn find_record(&self, key: u128) -> Option<CorrectionRecord> {
        self.find_entry(key).map(|entry| entry.record)
    }

    #[inline]
    fn find_entry(&self, key: u128) -> Option<&CorrectionEntry> {
        self.filter.may_contain_key(key).then(|| self.trie.find_entry(key)).flatten()
    }

    fn set_record(&mut self, key: u128, submitter: usize, record: CorrectionRecord) {
        self.filter.insert_key(key);
        self.trie.insert_entry(CorrectionEntry { key, submitter: submitter as u32, record });
    }

    /// Returns the `signer_id` of the identity's refused terms.
    pub fn find_refused_signer_id(&self, identity: IdentityDigest) -> Option<u32> {
        self.find_entry(identity.0).map(|entry| entry.submitter)
    }

    /// `signer_id` is the result of [`State::get_signer_id`] for the signer of `request`.
    pub fn set_refused_terms(&mut self, request: &Request, signer_id: u32) {
        let terms = RefusedTerms {
            zone_index: request.indexes.zone as u16,
            delivery_start: request.trade.delivery_start,
            duration_min: request.trade.duration_min,
            quantity_mwh: request.trade.quantity_mwh,
            price_per_mwh: request.trade.price_per_mwh,
        };
        self.set_record(
            request.identity.0,
            signer_id as usize,
            CorrectionRecord::RefusedTerms(terms),
        );
    }

    #[inline]
    pub fn get_history(&self, identity: IdentityDigest) -> CorrectionHistory {
        match self.find_record(get_history_key(identity)) {
            Some(CorrectionRecord::History(history)) => history,
            _ => CorrectionHistory {
                latest_delivery: QuarterHour(0),
                replacement_expiry: Slot(0),
                refusal_expiry: Slot(0),
            },
        }
    }

    /// `submitter` has signed the pending confirmation.
    pub fn set_history(
        &mut self,
        identity: IdentityDigest,
        submitter: usize,
        history: CorrectionHistory,
    ) {
        self.set_record(get_history_key(identity), submitter, CorrectionRecord::History(history));
    }

    /// Removes the refused terms and the history, which end with the pending confirmation.
    #[inline]
    pub fn remove_identity(&mut self, identity: IdentityDigest) {
        if self.filter.may_contain_key(identity.0) {
            self.trie.remove_entry(identity.0);
            self.trie.remove_entry(get_history_key(identity));
        }
    }

    /// Removes the refused terms and the histories whose submitter satisfies `is_removed`.
    pub fn remove_submitters(&mut self, is_removed: impl Fn(usize) -> bool) {
        let entries = self.trie.iter_range(0..=u128::MAX).filter(|entry| {
            matches!(entry.record, CorrectionRecord::RefusedTerms(_) | CorrectionRecord::History(_))
                && is_removed(entry.submitter as usize)
        });
        for key in Vec::from_iter(entries.map(|entry| entry.key)) {
            self.trie.remove_entry(key);
        }
    }

    /// Expired tombstones stay, because each block removes only a limited number.
    pub fn commit(&self) -> Trie<CorrectionEntry> {
        self.trie.commit()
    }
}
