//! The applied payments, which a new one may repeat or resemble.
//!
//! The state commits to each payment under its main reference. An index, which follows from those
//! entries, finds it under its other references and under the look-alikes of all of them.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Amount, EarlierPayment, Hash, Height, PaymentReference, PaymentRow, PaymentTerms,
    ResultLocation, normalize_payment_reference,
};

use crate::LedgerView;
use crate::legacy::{FormCache, list_resembling_payments};
use crate::records::{Record, RecordDraft};
use crate::trie::{Entry, Trie};
use crate::trie_draft::TrieDraft;

/// The bits of a key that differ between the payments that share its other bits.
const PAYMENT_MASK: u128 = u64::MAX as u128;
/// Normalized texts that a reader mistakes for each other. Rules version 5 depends on them.
const LOOK_ALIKES: [(&str, &str); 7] =
    [("O", "0"), ("I", "1"), ("L", "1"), ("|", "1"), ("RN", "M"), ("`", "'"), ("\"", "''")];
/// The repetitions of a payment add no reference beyond this number of `other_references`.
const MAX_STORED_REFERENCE_COUNT: usize = 15;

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

    /// Returns the record that rules version 4 adds for the payment. Nothing reads it.
    pub fn create_terms_record(&self, location: ResultLocation) -> Record {
        let terms_key =
            Hash::of_value("hinterland/payment-terms", &self.row.get_terms()).truncate();
        Record::create_permanent(self.combine_key(terms_key), location)
    }

    /// Returns the high half of `shared_key`, followed by the high half of the payment's key.
    fn combine_key(&self, shared_key: u128) -> u128 {
        shared_key & !PAYMENT_MASK | self.get_key() >> u64::BITS
    }

    fn iter_aliases(&self) -> impl Iterator<Item = PaymentAlias> {
        let (row, payment_key) = (&self.row, self.get_key());
        let get_similar_key =
            |reference| self.combine_key(*get_look_alike_keys(row.get_terms(), reference).start());
        let keys = row.other_references.iter().map(get_reference_key);
        keys.chain(row.iter_references().map(get_similar_key))
            .map(move |key| PaymentAlias { key, payment_key })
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

    fn get_weight(&self) -> usize {
        1 + self.row.other_references.len()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}

/// A further key under which a payment is found.
#[derive(Clone, Copy)]
struct PaymentAlias {
    key: u128,
    payment_key: u128,
}

impl Entry for PaymentAlias {
    const BUCKET_SIZE: usize = 32;

    fn get_key(&self) -> u128 {
        self.key
    }

    /// No root covers the aliases.
    fn hash_bucket(_: &mut LeafHasher, _: &[Self]) -> Hash {
        Hash::ZERO
    }
}

fn merge_look_alikes(reference: &PaymentReference) -> String {
    let normalized = normalize_payment_reference(reference.as_str());
    LOOK_ALIKES.iter().fold(normalized, |text, (from, to)| text.replace(from, to))
}

pub(crate) fn get_reference_key(reference: &PaymentReference) -> u128 {
    let normalized = normalize_payment_reference(reference.as_str());
    Hash::of_value("hinterland/payment-reference", &normalized).truncate()
}

fn get_look_alike_keys(terms: PaymentTerms, reference: &PaymentReference) -> RangeInclusive<u128> {
    let content = (terms, merge_look_alikes(reference));
    let key = Hash::of_value("hinterland/payment-look-alike", &content).truncate();
    key & !PAYMENT_MASK..=key | PAYMENT_MASK
}

/// The payments from rules version 4. A clone shares everything.
#[derive(Clone)]
pub(crate) struct Payments {
    trie: Trie<PaymentEntry>,
    aliases: Trie<PaymentAlias>,
}

impl Payments {
    pub fn new(trie: Trie<PaymentEntry>) -> Self {
        let mut aliases = Vec::from_iter(trie.iter_from(0).flat_map(PaymentEntry::iter_aliases));
        aliases.sort_unstable_by_key(|alias| alias.key);
        aliases.dedup_by_key(|alias| alias.key);
        Self { aliases: Trie::from_sorted(&mut LeafHasher::default(), aliases), trie }
    }

    pub fn trie(&self) -> &Trie<PaymentEntry> {
        &self.trie
    }
}

/// The payments with the changes of one block.
pub(crate) struct PaymentDraft<'a> {
    trie: TrieDraft<'a, PaymentEntry>,
    aliases: TrieDraft<'a, PaymentAlias>,
    /// For the comparison with the references from before rules version 4.
    pub forms: FormCache,
}

impl<'a> PaymentDraft<'a> {
    pub fn new(parent: &'a Payments) -> Self {
        let (trie, aliases) = (TrieDraft::new(&parent.trie), TrieDraft::new(&parent.aliases));
        Self { trie, aliases, forms: FormCache::default() }
    }

    /// Returns the payment that has `reference` among its references.
    pub fn find_entry(&self, reference: &PaymentReference) -> Option<&PaymentEntry> {
        let key = get_reference_key(reference);
        let find_by_alias = || self.trie.find_entry(self.aliases.find_entry(key)?.payment_key);
        self.trie.find_entry(key).or_else(find_by_alias)
    }

    /// Replaces any payment with the same main reference. No other payment has one of its references.
    pub fn insert_entry(&mut self, entry: PaymentEntry) {
        entry.iter_aliases().for_each(|alias| self.aliases.insert_entry(alias));
        self.trie.insert_entry(entry);
    }

    /// Returns a payment that has a reference of `row`, and whether both are the same payment apart from
    /// their cycles. It prefers such a one, and among those one with the cycle of `row`.
    pub fn find_recorded(&self, row: &PaymentRow) -> Option<(&PaymentEntry, bool)> {
        let entries = row.iter_references().filter_map(|reference| self.find_entry(reference));
        entries
            .map(|entry| (entry, entry.row.is_same_payment(row)))
            .min_by_key(|(entry, is_same)| (!is_same, entry.row.cycle != row.cycle))
    }

    /// Adds the new references and the missing booking date of its repetition `row` to `entry`.
    pub fn merge_repetition(&mut self, mut entry: PaymentEntry, row: &PaymentRow) {
        entry.row.booking_date = entry.row.booking_date.or(row.booking_date);
        for reference in row.iter_references() {
            if self.find_entry(reference).is_none()
                && entry.row.other_references.len() < MAX_STORED_REFERENCE_COUNT
            {
                entry.row.other_references.push(reference.clone());
            }
        }
        self.insert_entry(entry);
    }

    /// Returns the payment that makes `reference` a duplicate. No new reference can equal an old one with
    /// other characters than ASCII, so for such a payment the resemblance of rules version 3 decides.
    pub fn find_duplicated(
        &mut self,
        records: &RecordDraft,
        reference: &PaymentReference,
    ) -> Option<EarlierPayment> {
        if let Some(entry) = self.find_entry(reference) {
            return Some(entry.to_earlier_payment());
        }
        let normalized = normalize_payment_reference(reference.as_str());
        let resembling = list_resembling_payments(records, &mut self.forms, reference).into_iter();
        resembling
            .filter(|old| {
                !old.reference.is_ascii()
                    || normalize_payment_reference(&old.reference) == normalized
            })
            .min_by_key(|old| old.height)
    }

    /// Returns an unreversed payment with `terms`, or one with unknown terms, that has a reference which
    /// looks like `reference`.
    pub fn find_similar(
        &mut self,
        records: &RecordDraft,
        terms: PaymentTerms,
        reference: &PaymentReference,
    ) -> Option<EarlierPayment> {
        let aliases = self.aliases.iter_range(get_look_alike_keys(terms, reference));
        let similar = aliases
            .filter_map(|alias| self.trie.find_entry(alias.payment_key))
            .find(|entry| entry.row.get_terms() == terms && !entry.is_reversed)
            .map(PaymentEntry::to_earlier_payment);
        similar.or_else(|| list_resembling_payments(records, &mut self.forms, reference).pop())
    }

    pub fn commit(&self) -> Payments {
        Payments { trie: self.trie.commit(), aliases: self.aliases.commit() }
    }
}

impl LedgerView {
    /// Returns the payment because of which one with `reference` gets `duplicate_reference`, whatever its terms.
    pub fn find_duplicated_payment(&self, reference: &PaymentReference) -> Option<EarlierPayment> {
        let records = TrieDraft::new(&self.state.records);
        PaymentDraft::new(&self.state.payments).find_duplicated(&records, reference)
    }

    /// Returns a payment with `terms`, or with unknown terms, whose reference looks like `reference`,
    /// unless `reference` is a duplicate.
    pub fn find_similar_payment(
        &self,
        terms: PaymentTerms,
        reference: &PaymentReference,
    ) -> Option<EarlierPayment> {
        if self.find_duplicated_payment(reference).is_some() {
            return None;
        }
        let records = TrieDraft::new(&self.state.records);
        PaymentDraft::new(&self.state.payments).find_similar(&records, terms, reference)
    }

    /// Returns a stored row that has a reference of `row`, whether `row` repeats it apart from the cycle,
    /// and whether it is reversed. It finds no payment from before rules version 4.
    pub fn find_recorded_payment(&self, row: &PaymentRow) -> Option<(PaymentRow, bool, bool)> {
        let payments = PaymentDraft::new(&self.state.payments);
        payments
            .find_recorded(row)
            .map(|(entry, is_repetition)| (entry.row.clone(), is_repetition, entry.is_reversed))
    }
}
