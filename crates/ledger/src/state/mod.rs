//! The state after a block, and its commitment.

mod trie_entries;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafKind, compute_state_root, hash_leaf, hash_node};
use hinterland_types::{
    Amount, Chain, Directory, Epoch, Hash, HeadCoverage, Height, LostBlocks, PendingChange,
    RECENT_SIZE_COUNT, Rules, RulesVersion, Salt, Slot,
};

pub(crate) use self::trie_entries::{AccountEntry, Accumulator, BatchEntry};
use crate::clearing::ClearingState;
use crate::corrections::{CorrectionEntry, CorrectionFilter};
use crate::day_heads::MemberHeads;
use crate::expiry_hold::ExpiryHold;
use crate::member_table::MemberTable;
use crate::payments::Payments;
use crate::pending::PendingSet;
use crate::records::Record;
use crate::trie::Trie;

/// All that execution reads. A clone shares the tries.
#[derive(Clone)]
pub(crate) struct State {
    /// The rules under which the block executed.
    pub rules: Rules,
    pub fixed_state: FixedState,
    /// The hold that covered the block. Absent under rules version 1.
    pub expiry_hold: Option<ExpiryHold>,
    pub directory: Arc<Directory>,
    pub accounts: MemberTable<AccountEntry>,
    pub pending: PendingSet,
    /// Empty under rules version 1.
    pub corrections: Trie<CorrectionEntry>,
    pub correction_filter: CorrectionFilter,
    pub batches: Trie<BatchEntry>,
    pub accumulators: Trie<Accumulator>,
    pub records: Trie<Record>,
    /// Present exactly if the rules have day heads.
    pub head_coverage: Option<HeadCoverage>,
    /// Has every participant if `head_coverage` is present, and is empty otherwise.
    pub member_heads: MemberTable<MemberHeads>,
    /// Disjoint and ordered by height.
    pub lost_blocks: Arc<[LostBlocks]>,
    /// It stays after it has expired, or a restore has ended its epoch.
    pub pending_change: Option<Arc<PendingChange>>,
    pub payments: Payments,
    pub clearing: ClearingState,
}

/// The roots of the tries other than that of the accounts.
pub(crate) struct TrieRoots {
    pub pending: Hash,
    pub batches: Hash,
    pub accumulators: Hash,
    pub records: Hash,
    pub corrections: Hash,
    pub member_heads: Hash,
    pub payments: Hash,
    pub clearing: Hash,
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
    /// The other side of every payment and obligation. With it, the cash balances sum to zero.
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
            rules: RulesVersion::V1.get_rules(),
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
            accounts: MemberTable::from_entries(accounts.collect()),
            pending: PendingSet::new(Trie::EMPTY),
            corrections: Trie::EMPTY,
            correction_filter: CorrectionFilter::default(),
            batches: Trie::EMPTY,
            accumulators: Trie::EMPTY,
            records: Trie::EMPTY,
            head_coverage: None,
            member_heads: MemberTable::default(),
            lost_blocks: Arc::default(),
            pending_change: None,
            payments: Payments::new(Trie::EMPTY),
            clearing: ClearingState::default(),
        }
    }

    pub fn get_account(&self, participant_index: usize) -> &AccountEntry {
        self.accounts.find_entry(participant_index).expect("a participant has an account")
    }

    pub fn get_roots(&self) -> TrieRoots {
        TrieRoots {
            pending: self.pending.trie().root(),
            batches: self.batches.root(),
            accumulators: self.accumulators.root(),
            records: self.records.root(),
            corrections: self.corrections.root(),
            member_heads: self.member_heads.root(),
            payments: self.payments.trie().root(),
            clearing: self.clearing.compute_root(),
        }
    }

    /// Returns the digest of the state that no client reads. It includes the salt seed.
    pub fn compute_core_digest(&self, roots: &TrieRoots) -> Hash {
        let content =
            (&self.fixed_state, [roots.pending, roots.batches, roots.accumulators, roots.records]);
        if !self.rules.has_settings {
            return hash_leaf(LeafKind::InternalState, &content);
        }
        let content = (content, self.rules.version, roots.corrections, self.expiry_hold);
        if !self.rules.has_lost_blocks {
            return hash_leaf(LeafKind::InternalState, &content);
        }
        let content = (content, roots.payments, &*self.lost_blocks, &self.pending_change);
        hash_leaf(LeafKind::InternalState, &content)
    }

    /// Returns the digest of the state that a proof of day heads does not open.
    pub fn compute_hidden_digest(&self, roots: &TrieRoots) -> Hash {
        let core_digest = self.compute_core_digest(roots);
        if self.rules.has_clearing { hash_node(&roots.clearing, &core_digest) } else { core_digest }
    }

    /// Returns the digest of all state other than the accounts, the directory and the settings.
    pub fn compute_secret_digest(&self, roots: &TrieRoots) -> Hash {
        let hidden_digest = self.compute_hidden_digest(roots);
        self.head_coverage.map_or(hidden_digest, |coverage| {
            coverage.compute_secret_digest(roots.member_heads, hidden_digest)
        })
    }

    /// Returns the digest of all state other than the accounts and the directory.
    pub fn compute_private_digest(&self, roots: &TrieRoots) -> Hash {
        let secret_digest = self.compute_secret_digest(roots);
        if self.rules.has_settings {
            self.directory.compute_private_digest(secret_digest)
        } else {
            secret_digest
        }
    }

    /// Returns the digest of all state other than the accounts.
    pub fn compute_internal_digest(&self, roots: &TrieRoots) -> Hash {
        self.directory.compute_internal_digest(self.compute_private_digest(roots))
    }

    pub fn compute_root(&self) -> Hash {
        compute_state_root(&self.accounts.root(), &self.compute_internal_digest(&self.get_roots()))
    }
}

/// Returns the salt of a leaf of the participant that the block with `salt_seed` changes.
pub(crate) fn derive_salt(domain: &str, salt_seed: Hash, participant_index: usize) -> Salt {
    Salt(Hash::of_value(domain, &(salt_seed, participant_index as u32)).truncate().to_le_bytes())
}
