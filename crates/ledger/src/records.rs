//! The records that make a transaction, a payment reference and a member's key take effect at most once.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{Hash, PublicKey, ResultLocation, Timestamp, Transaction, TransactionId};

use crate::trie::Entry;
use crate::trie_draft::TrieDraft;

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
}

/// Returns the key of the record that a member no longer has `public_key`.
pub(crate) fn get_retirement_key(public_key: PublicKey) -> u128 {
    Hash::of_value("hinterland/retired-key", &public_key).truncate()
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

/// The records with the changes of one block.
pub(crate) type RecordDraft<'a> = TrieDraft<'a, Record>;
