//! The records that make a transaction, and a payment reference, take effect at most once.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Authority, Hash, Height, PaymentReference, ResultLocation, RulesVersion, Timestamp,
    Transaction, TransactionId,
};

use crate::LedgerView;
use crate::payment_reference::{canonicalize_reference, list_common_spellings};
use crate::trie::Entry;

/// How long after `expires_at` the result of a participant's transaction can be looked up.
const PARTICIPANT_RECORD_RETENTION: Duration = Duration::from_hours(1);
const PERMANENT: Timestamp = Timestamp(u64::MAX);

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub key: u128,
    pub location: ResultLocation,
    retained_until: Timestamp,
}

pub(crate) fn get_transaction_key(transaction_id: TransactionId) -> u128 {
    Hash(transaction_id.0).truncate()
}

impl Record {
    /// Only the operators create permanent records, so no participant can grow the state for ever.
    pub fn for_transaction(transaction: &Transaction, location: ResultLocation) -> Self {
        let retained_until = match transaction.action.get_authority() {
            Authority::Operators => PERMANENT,
            Authority::Participant(_) => transaction.expires_at.0 + PARTICIPANT_RECORD_RETENTION,
        };
        Self { key: get_transaction_key(transaction.compute_id()), location, retained_until }
    }

    /// Returns the records of the exact reference and, from version 2, of its canonical form.
    pub fn list_for_payment(
        reference: &PaymentReference,
        location: ResultLocation,
        rules_version: RulesVersion,
    ) -> impl Iterator<Item = Self> + use<> {
        let canonical_key =
            (rules_version >= RulesVersion::V2).then(|| get_canonical_key(reference));
        let keys = [get_exact_key(reference.as_str())].into_iter().chain(canonical_key);
        keys.map(move |key| Self { key, location, retained_until: PERMANENT })
    }
}

fn get_exact_key(reference: &str) -> u128 {
    Hash::of_value("hinterland/payment", &reference).truncate()
}

fn get_canonical_key(reference: &PaymentReference) -> u128 {
    let canonical_form = canonicalize_reference(reference.as_str());
    Hash::of_value("hinterland/canonical-payment", &canonical_form).truncate()
}

/// Returns the keys of the records that make `reference` a duplicate.
pub(crate) fn list_duplicate_keys(
    reference: &PaymentReference,
    rules_version: RulesVersion,
) -> Vec<u128> {
    if rules_version == RulesVersion::V1 {
        return vec![get_exact_key(reference.as_str())];
    }
    let spellings = list_common_spellings(reference.as_str());
    let exact_keys = spellings.iter().map(|spelling| get_exact_key(spelling));
    exact_keys.chain([get_canonical_key(reference)]).collect()
}

impl LedgerView {
    /// Returns whether a payment with `reference` would get `duplicate_reference`.
    pub fn is_reference_recorded(&self, reference: &PaymentReference) -> bool {
        let keys = list_duplicate_keys(reference, RulesVersion::LATEST);
        keys.into_iter().any(|key| self.state.records.find_entry(key).is_some())
    }

    /// Returns the heights of the payments that executed under rules version 1. Only they have
    /// exactly two records at one location: of the transaction and of the exact reference.
    pub fn list_legacy_payment_heights(&self) -> BTreeSet<Height> {
        let records = self.state.records.list_entries().into_iter();
        let mut locations: Vec<_> =
            records.map(|record| (record.location.height, record.location.leaf_index)).collect();
        locations.sort_unstable();
        let groups = locations.chunk_by(PartialEq::eq);
        groups.filter(|group| group.len() == 2).map(|group| group[0].0).collect()
    }
}

impl Entry for Record {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        self.key
    }

    fn get_expiry(&self) -> u64 {
        self.retained_until.0
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}
