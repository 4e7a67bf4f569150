//! The state after a block, and its commitment.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind, hash_node};
use hinterland_types::{
    Account, AccountLeaf, Amount, Batch, Chain, Directory, Epoch, Hash, Height, Name,
    PositionRecord, QuarterHour, Salt, Slot,
};

use crate::pending::PendingSet;
use crate::positions::Positions;
use crate::records::Record;
use crate::trie::{Entry, Trie};

/// The number of ancestors whose sizes bound the size of a block.
const RECENT_SIZE_COUNT: usize = 14;

/// All that execution reads. A clone shares the tries.
#[derive(Clone)]
pub(crate) struct State {
    pub scalars: Scalars,
    pub directory: Arc<Directory>,
    pub accounts: Trie<AccountEntry>,
    pub pending: PendingSet,
    pub batches: Trie<BatchEntry>,
    pub accumulators: Trie<Accumulator>,
    pub records: Trie<Record>,
}

/// The part of the state that has a fixed size.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Scalars {
    /// A secret that absorbs every batch id. All salts derive from it.
    pub salt_seed: Hash,
    pub height: Height,
    pub slot: Slot,
    /// The `confirmation_count` of the latest blocks, newest first.
    pub recent_sizes: [u32; RECENT_SIZE_COUNT],
    /// The other side of every recorded payment. With it, the cash balances sum to zero.
    pub clearing_balance: Amount,
    /// The epoch of the next block.
    pub epoch: Epoch,
}

impl Scalars {
    /// Returns the digest of all state other than the accounts and the directory, given the roots
    /// of the pending confirmations, the batch ids, the accumulators and the records.
    pub fn compute_private_digest(&self, hasher: &mut LeafHasher, roots: [Hash; 4]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &(self, roots))
    }
}

impl State {
    pub fn for_genesis(chain: &Chain) -> Self {
        let participants = chain.genesis().participants.iter().enumerate();
        let accounts =
            participants.map(|(index, p)| AccountEntry::new(index, p.name, p.credit_limit));
        Self {
            scalars: Scalars {
                salt_seed: Hash(chain.id().0),
                height: Height(0),
                slot: Slot(0),
                recent_sizes: [0; RECENT_SIZE_COUNT],
                clearing_balance: Amount(0),
                epoch: Epoch(0),
            },
            directory: chain.genesis_directory().clone(),
            accounts: Trie::from_sorted(&mut LeafHasher::default(), accounts.collect()),
            pending: PendingSet::new(Trie::EMPTY),
            batches: Trie::EMPTY,
            accumulators: Trie::EMPTY,
            records: Trie::EMPTY,
        }
    }

    pub fn get_account(&self, participant_index: usize) -> &AccountEntry {
        self.accounts.find_entry(participant_index as u128).expect("a participant has an account")
    }

    pub fn compute_private_digest(&self, hasher: &mut LeafHasher) -> Hash {
        let roots = [
            self.pending.trie().root(),
            self.batches.root(),
            self.accumulators.root(),
            self.records.root(),
        ];
        self.scalars.compute_private_digest(hasher, roots)
    }

    pub fn compute_internal_digest(&self, hasher: &mut LeafHasher) -> Hash {
        hash_node(&self.directory.digest(), &self.compute_private_digest(hasher))
    }

    pub fn compute_root(&self, hasher: &mut LeafHasher) -> Hash {
        hash_node(&self.accounts.root(), &self.compute_internal_digest(hasher))
    }
}

#[derive(Clone)]
pub(crate) struct AccountEntry {
    pub participant_index: u32,
    /// Renewed whenever the account changes.
    pub salt: Salt,
    pub account: Account,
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
            positions: Positions::EMPTY,
        }
    }
}

/// With consecutive keys and one entry per bucket, the trie has the shape of a `MerkleTree`.
impl Entry for AccountEntry {
    const BUCKET_SIZE: usize = 1;

    fn get_key(&self) -> u128 {
        self.participant_index.into()
    }

    /// An account counts as expired when one of its positions has.
    fn get_expiry(&self) -> u64 {
        self.positions.get_min_expiry()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        let &Self { salt, ref account, pending_count, ref positions, .. } = &entries[0];
        let positions_root = positions.compute_root(positions.trie.root());
        let leaf = AccountLeaf { salt, account, pending_count, positions_root };
        hasher.hash_leaf(LeafKind::Account, &leaf)
    }
}

impl Entry for PositionRecord {
    const BUCKET_SIZE: usize = Self::BUCKET_SIZE;

    fn get_key(&self) -> u128 {
        self.get_key()
    }

    fn get_expiry(&self) -> u64 {
        self.delivery_start.0.into()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        Self::hash_bucket(hasher, entries)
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
