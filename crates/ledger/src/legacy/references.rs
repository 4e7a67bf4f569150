//! Finds and records the reference of a payment under rules versions 1 to 3.

use hinterland_types::{EarlierPayment, Hash, PaymentReference, ReferenceMatching, ResultLocation};

use super::{FormCache, canonicalize_reference};
use crate::records::{Record, RecordDraft};
use crate::transition::Transition;

pub(super) fn get_exact_key(reference: &str) -> u128 {
    Hash::of_value("hinterland/payment", &reference).truncate()
}

fn get_canonical_key(reference: &str) -> u128 {
    Hash::of_value("hinterland/canonical-payment", &canonicalize_reference(reference)).truncate()
}

/// Rules version 1 kept only the hash of the exact text, so its records are found by looking up the
/// common spellings of `reference`.
fn list_common_spellings(reference: &str) -> Vec<String> {
    let words: Vec<_> = reference.split([' ', '\u{a0}']).filter(|word| !word.is_empty()).collect();
    let mut spellings = vec![reference.to_owned()];
    for text in [words.join(" "), words.concat()] {
        for text in [text.to_ascii_uppercase(), text.to_ascii_lowercase(), text] {
            spellings.extend([format!("{text} "), format!(" {text}"), text]);
        }
    }
    spellings
}

/// Returns the payments in the prefix tree whose references resemble `reference`.
pub(crate) fn list_resembling_payments(
    records: &RecordDraft,
    forms: &mut FormCache,
    reference: &PaymentReference,
) -> Vec<EarlierPayment> {
    let list_keys = |range| records.iter_range(range).map(|record| record.key).collect();
    let matches = forms.list_resembling_references(reference.as_str(), list_keys).into_iter();
    let create_payment = |(key, reference)| {
        let height = records.find_entry(key)?.location.height();
        Some(EarlierPayment { height, reference, terms: None })
    };
    matches.filter_map(create_payment).collect()
}

impl Transition<'_> {
    /// The prefix tree holds every reference, because no payment executes while one is unrevealed.
    pub fn is_legacy_duplicate(&mut self, reference: &PaymentReference) -> bool {
        let has_record = |key| self.records.find_entry(key).is_some();
        let text = reference.as_str();
        match self.rules.reference_matching {
            ReferenceMatching::Identical => has_record(get_exact_key(text)),
            ReferenceMatching::CanonicalForm => {
                let spellings = list_common_spellings(text);
                spellings.iter().any(|spelling| has_record(get_exact_key(spelling)))
                    || has_record(get_canonical_key(text))
            }
            _ => !list_resembling_payments(&self.records, &mut self.payments.forms, reference)
                .is_empty(),
        }
    }

    /// `location` is that of the payment.
    pub fn record_legacy_reference(
        &mut self,
        reference: &PaymentReference,
        location: ResultLocation,
    ) {
        let text = reference.as_str();
        let keys = match self.rules.reference_matching {
            ReferenceMatching::Identical => vec![get_exact_key(text)],
            ReferenceMatching::CanonicalForm => vec![get_exact_key(text), get_canonical_key(text)],
            _ => {
                let mut keys = self.payments.forms.list_edge_keys(text);
                keys.retain(|&key| self.records.find_entry(key).is_none());
                keys
            }
        };
        for key in keys {
            self.records.insert_entry(Record::create_permanent(key, location));
        }
    }
}
