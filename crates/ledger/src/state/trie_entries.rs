//! The accounts, positions, batch ids and accumulators, as the tries of the state hold them.

use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind, TrieEntry};
use hinterland_types::{
    Account, AccountLeaf, Amount, Batch, Hash, Name, PositionRecord, QuarterHour, Salt, Slot,
};

use crate::member_table::MemberEntry;
use crate::positions::{MERGE_CHANGE_COUNT, Positions};
use crate::trie::{Entry, Trie};

#[derive(Clone)]
pub(crate) struct AccountEntry {
    pub participant_index: u32,
    /// Renewed whenever the account changes.
    pub salt: Salt,
    pub account: Account,
    /// The sum of the quota units of the participant's pending confirmations.
    pub pending_count: u64,
    pub positions: Positions,
}

impl AccountEntry {
    pub fn new(participant_index: usize, participant: Name, credit_limit: Amount) -> Self {
        Self {
            participant_index: participant_index as u32,
            salt: Salt::ZERO,
            account: Account { participant, cash_balance: Amount(0), credit_limit },
            pending_count: 0,
            positions: Positions::from_trie(Trie::EMPTY),
        }
    }

    pub fn to_leaf(&self) -> AccountLeaf<'_> {
        let &Self { salt, ref account, pending_count, ref positions, .. } = self;
        let positions_root = positions.compute_root(positions.trie.root());
        AccountLeaf { salt, account, pending_count, positions_root }
    }
}

/// With consecutive keys and one entry per bucket, the trie has the shape of a `MerkleTree`.
impl Entry for AccountEntry {
    const BUCKET_SIZE: usize = 1;

    fn get_key(&self) -> u128 {
        self.participant_index.into()
    }

    /// An account counts as expired when one of its positions has, or when it awaits a merge.
    fn get_expiry(&self) -> u64 {
        let is_full = self.positions.change_count() >= MERGE_CHANGE_COUNT;
        if is_full { 0 } else { self.positions.get_min_expiry() }
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::Account, &entries[0].to_leaf())
    }
}

impl MemberEntry for AccountEntry {
    const PREFETCH_DEPTH: usize = 2;

    #[inline]
    fn prefetch(&self, depth: usize) {
        black_box((self.account.cash_balance, self.pending_count, self.participant_index));
        self.positions.prefetch(depth);
    }
}

impl Entry for PositionRecord {
    const BUCKET_SIZE: usize = <Self as TrieEntry>::BUCKET_SIZE;

    fn get_key(&self) -> u128 {
        TrieEntry::get_key(self)
    }

    fn get_expiry(&self) -> u64 {
        self.delivery_start.0.into()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        TrieEntry::hash_bucket(hasher, entries)
    }
}

/// A batch that has executed and has not expired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchEntry {
    key: u128,
    expiry_slot: Slot,
}

impl BatchEntry {
    /// The key starts with the low 16 bits of `expiry_slot`, so that batches that arrive and expire
    /// together share a subtree. The other 112 bits are from the batch id.
    pub fn new(batch: &Batch) -> Self {
        let expiry_slot = batch.expiry_slot();
        let key = u128::from(expiry_slot.0) << 112 | Hash(batch.id().0).truncate() >> 16;
        Self { key, expiry_slot }
    }
}

impl Entry for BatchEntry {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        self.key
    }

    fn get_expiry(&self) -> u64 {
        self.expiry_slot.0
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}

/// The head of the hash chain of the index entries of one delivery quarter-hour.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accumulator {
    pub delivery_start: QuarterHour,
    pub head: Hash,
}

impl Entry for Accumulator {
    const BUCKET_SIZE: usize = 4;

    fn get_key(&self) -> u128 {
        self.delivery_start.0.into()
    }

    fn get_expiry(&self) -> u64 {
        self.delivery_start.0.into()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}
