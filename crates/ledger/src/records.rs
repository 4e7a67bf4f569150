//! The records that make a transaction, a payment reference and a member's key take effect at most once.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Hash, PaymentReference, PublicKey, ReferenceMatching, ResultLocation, Timestamp, Transaction,
    TransactionId,
};

use crate::payment_reference::{canonicalize_reference, list_common_spellings};
use crate::trie::Entry;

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
        let retained_until = transaction.get_retention_end();
        Self { key: get_transaction_key(transaction.compute_id()), location, retained_until }
    }

    pub fn create_permanent(key: u128, location: ResultLocation) -> Self {
        Self { key, location, retained_until: PERMANENT }
    }

    /// Returns the records of a payment before version 3: that of the exact reference, and from
    /// version 2 that of its canonical form.
    pub fn list_for_payment(
        reference: &PaymentReference,
        location: ResultLocation,
        matching: ReferenceMatching,
    ) -> impl Iterator<Item = Self> + use<> {
        let canonical_key =
            (matching == ReferenceMatching::CanonicalForm).then(|| get_canonical_key(reference));
        let keys = [get_exact_key(reference.as_str())].into_iter().chain(canonical_key);
        keys.map(move |key| Self::create_permanent(key, location))
    }
}

/// Returns the key of the record that a member no longer has `public_key`.
pub(crate) fn get_retirement_key(public_key: PublicKey) -> u128 {
    Hash::of_value("hinterland/retired-key", &public_key).truncate()
}

pub(crate) fn get_exact_key(reference: &str) -> u128 {
    Hash::of_value("hinterland/payment", &reference).truncate()
}

fn get_canonical_key(reference: &PaymentReference) -> u128 {
    let canonical_form = canonicalize_reference(reference.as_str());
    Hash::of_value("hinterland/canonical-payment", &canonical_form).truncate()
}

/// Returns the keys of the records that make `reference` a duplicate before version 3.
pub(crate) fn list_duplicate_keys(
    reference: &PaymentReference,
    matching: ReferenceMatching,
) -> Vec<u128> {
    if matching == ReferenceMatching::Identical {
        return vec![get_exact_key(reference.as_str())];
    }
    let spellings = list_common_spellings(reference.as_str());
    let exact_keys = spellings.iter().map(|spelling| get_exact_key(spelling));
    exact_keys.chain([get_canonical_key(reference)]).collect()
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
