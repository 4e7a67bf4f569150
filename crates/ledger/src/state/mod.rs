//! The state after a block, and its commitment.

mod trie_entries;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind, compute_state_root};
use hinterland_types::{
    Amount, Chain, Directory, Epoch, Hash, Height, RECENT_SIZE_COUNT, RulesVersion, Slot,
};

pub(crate) use self::trie_entries::{AccountEntry, Accumulator, BatchEntry};
use crate::expiry_hold::ExpiryHold;
use crate::mismatches::MismatchEntry;
use crate::pending::PendingSet;
use crate::records::Record;
use crate::trie::Trie;

/// All that execution reads. A clone shares the tries.
#[derive(Clone)]
pub(crate) struct State {
    /// The version under which the block executed.
    pub rules_version: RulesVersion,
    pub fixed_state: FixedState,
    /// The hold that covered the block. Absent under rules version 1.
    pub expiry_hold: Option<ExpiryHold>,
    pub directory: Arc<Directory>,
    pub accounts: Trie<AccountEntry>,
    pub pending: PendingSet,
    /// Empty under rules version 1.
    pub mismatches: Trie<MismatchEntry>,
    pub batches: Trie<BatchEntry>,
    pub accumulators: Trie<Accumulator>,
    pub records: Trie<Record>,
}

/// The part of the state that has a fixed size.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FixedState {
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

impl State {
    pub fn for_genesis(chain: &Chain) -> Self {
        let participants = chain.genesis().participants.iter().enumerate();
        let accounts =
            participants.map(|(index, p)| AccountEntry::new(index, p.name, p.credit_limit));
        Self {
            rules_version: RulesVersion::V1,
            fixed_state: FixedState {
                salt_seed: Hash(chain.id().0),
                height: Height(0),
                slot: Slot(0),
                recent_sizes: [0; RECENT_SIZE_COUNT],
                clearing_balance: Amount(0),
                epoch: Epoch(0),
            },
            expiry_hold: None,
            directory: chain.genesis_directory().clone(),
            accounts: Trie::from_sorted(&mut LeafHasher::default(), accounts.collect()),
            pending: PendingSet::new(Trie::EMPTY),
            mismatches: Trie::EMPTY,
            batches: Trie::EMPTY,
            accumulators: Trie::EMPTY,
            records: Trie::EMPTY,
        }
    }

    pub fn get_account(&self, participant_index: usize) -> &AccountEntry {
        self.accounts.find_entry(participant_index as u128).expect("a participant has an account")
    }

    pub fn compute_secret_digest(&self, hasher: &mut LeafHasher) -> Hash {
        let roots = [
            self.pending.trie().root(),
            self.batches.root(),
            self.accumulators.root(),
            self.records.root(),
            self.mismatches.root(),
        ];
        self.hash_secret_state(hasher, roots)
    }

    /// Returns the digest of all state other than the accounts, the directory and the settings, given
    /// the roots of the pending confirmations, the batch ids, the accumulators, the records and the mismatches.
    pub fn hash_secret_state(&self, hasher: &mut LeafHasher, roots: [Hash; 5]) -> Hash {
        let [roots @ .., mismatches_root] = roots;
        let content = (&self.fixed_state, roots);
        match self.rules_version {
            RulesVersion::V1 => hasher.hash_leaf(LeafKind::InternalState, &content),
            version => {
                let content = (content, version, mismatches_root, self.expiry_hold);
                hasher.hash_leaf(LeafKind::InternalState, &content)
            }
        }
    }

    pub fn compute_internal_digest(&self, hasher: &mut LeafHasher) -> Hash {
        self.hash_internal_state(self.compute_secret_digest(hasher))
    }

    pub fn hash_internal_state(&self, secret_digest: Hash) -> Hash {
        let private_digest =
            self.directory.compute_private_digest(self.rules_version, secret_digest);
        self.directory.compute_internal_digest(private_digest)
    }

    pub fn compute_root(&self, hasher: &mut LeafHasher) -> Hash {
        compute_state_root(&self.accounts.root(), &self.compute_internal_digest(hasher))
    }
}
