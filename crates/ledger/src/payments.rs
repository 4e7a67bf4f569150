//! The applied payments, which a new one may repeat or resemble.
//!
//! The state holds each payment under its normalized reference, with a record under its terms. No
//! rule reads that record, which only serves [`LedgerView`].

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Amount, EarlierPayment, Hash, Height, PaymentReference, PaymentRow, PaymentTerms,
    ResultLocation,
};

use crate::LedgerView;
use crate::legacy::{FormCache, list_resembling_payments};
use crate::records::{Record, RecordDraft};
use crate::trie::Entry;
use crate::trie_draft::TrieDraft;

/// The bits in which the keys of the records of equal terms differ.
const REFERENCE_MASK: u128 = u64::MAX as u128;
/// Normalized texts that a reader mistakes for each other. No rule depends on them.
const LOOK_ALIKES: [(&str, &str); 7] =
    [("O", "0"), ("I", "1"), ("L", "1"), ("|", "1"), ("RN", "M"), ("`", "'"), ("\"", "''")];

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentEntry {
    pub height: Height,
    pub row: PaymentRow,
    /// The part of the amount that has paid the obligation of `row.cycle`.
    pub obligation_amount: Amount,
    pub is_reversed: bool,
}

impl PaymentEntry {
    pub fn get_cash_change(&self) -> Amount {
        self.row.direction.get_cash_change(Amount(self.row.amount.0 - self.obligation_amount.0))
    }

    /// The low half of the record's key is the high half of the payment's.
    pub fn create_terms_record(&self, location: ResultLocation) -> Record {
        let key = get_terms_keys(self.row.get_terms()).start() | self.get_key() >> u64::BITS;
        Record::create_permanent(key, location)
    }

    fn to_earlier_payment(&self) -> EarlierPayment {
        let reference = self.row.reference.to_string();
        EarlierPayment { height: self.height, reference, terms: Some(self.row.get_terms()) }
    }
}

impl Entry for PaymentEntry {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        get_reference_key(&self.row.reference)
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}

fn normalize_reference(reference: &str) -> String {
    reference.replace(' ', "").to_ascii_uppercase()
}

fn merge_look_alikes(reference: &PaymentReference) -> String {
    let normalized = normalize_reference(reference.as_str());
    LOOK_ALIKES.iter().fold(normalized, |text, (from, to)| text.replace(from, to))
}

pub(crate) fn get_reference_key(reference: &PaymentReference) -> u128 {
    let normalized = normalize_reference(reference.as_str());
    Hash::of_value("hinterland/payment-reference", &normalized).truncate()
}

fn get_terms_keys(terms: PaymentTerms) -> RangeInclusive<u128> {
    let key = Hash::of_value("hinterland/payment-terms", &terms).truncate();
    key & !REFERENCE_MASK..=key | REFERENCE_MASK
}

/// Returns the payment that makes `reference` a duplicate. No new reference can equal an old one with
/// other characters than ASCII, so for such a payment the resemblance of rules version 3 decides.
pub(crate) fn find_duplicated_payment(
    records: &RecordDraft,
    payments: &TrieDraft<PaymentEntry>,
    forms: &mut FormCache,
    reference: &PaymentReference,
) -> Option<EarlierPayment> {
    if let Some(entry) = payments.find_entry(get_reference_key(reference)) {
        return Some(entry.to_earlier_payment());
    }
    let normalized = normalize_reference(reference.as_str());
    let resembling = list_resembling_payments(records, forms, reference).into_iter();
    resembling
        .filter(|old| {
            !old.reference.is_ascii() || normalize_reference(&old.reference) == normalized
        })
        .min_by_key(|old| old.height)
}

impl LedgerView {
    /// Returns the payment because of which one with `reference` gets `duplicate_reference`.
    pub fn find_duplicated_payment(&self, reference: &PaymentReference) -> Option<EarlierPayment> {
        let records = TrieDraft::new(&self.state.records);
        let payments = TrieDraft::new(&self.state.payments);
        find_duplicated_payment(&records, &payments, &mut FormCache::default(), reference)
    }

    /// Returns a payment with `terms`, or with unknown terms, whose reference looks like `reference`,
    /// unless `reference` is a duplicate. The ledger would apply the new payment as well.
    pub fn find_similar_payment(
        &self,
        terms: PaymentTerms,
        reference: &PaymentReference,
    ) -> Option<EarlierPayment> {
        if self.find_duplicated_payment(reference).is_some() {
            return None;
        }
        let records = TrieDraft::new(&self.state.records);
        let merged = merge_look_alikes(reference);
        let similar = records
            .iter_range(get_terms_keys(terms))
            .filter_map(|record| self.state.payments.find_first_entry(record.key << u64::BITS))
            .filter(|entry| entry.row.get_terms() == terms && !entry.is_reversed)
            .find(|entry| merge_look_alikes(&entry.row.reference) == merged);
        similar.map(PaymentEntry::to_earlier_payment).or_else(|| {
            list_resembling_payments(&records, &mut FormCache::default(), reference).pop()
        })
    }
}
