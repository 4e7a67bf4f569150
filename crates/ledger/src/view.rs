//! Reads of a finalized state.

use std::sync::Arc;

use hinterland_types::{
    Account, AccountLeaf, AccountProof, Amount, Batch, BlockRef, Chain, Confirmation, Directory,
    DirectoryProof, Height, IdentityDigest, IndexEntry, Name, Position, ResultLocation,
    RulesVersion, SettingsProof, Slot, Timestamp, TradeIdentity, TradeIndex, TransactionId,
};

use crate::cutoffs::Cutoffs;
use crate::records::get_transaction_key;
use crate::state::{AccountEntry, State};

/// An immutable finalized state for reads. It is cheap to clone, `Send` and `Sync`.
#[derive(Clone)]
pub struct LedgerView {
    pub(crate) chain: Arc<Chain>,
    pub(crate) index: Arc<dyn TradeIndex>,
    pub(crate) block: BlockRef,
    pub(crate) state: Arc<State>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TradeStatus {
    Unknown,
    Pending(Confirmation),
    Final(ResultLocation),
}

impl LedgerView {
    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    pub fn block(&self) -> BlockRef {
        self.block
    }

    /// Returns the slot that decided expiry and retention in the block. In a hold it precedes the outage.
    pub fn get_expiry_slot(&self) -> Slot {
        self.state.expiry_hold.map_or(self.block.slot, |hold| hold.slot)
    }

    /// Returns the slot up to which expiry is complete, so every result of a later block is retained until at
    /// least 1 h after it. While confirmations are overdue, that is the earliest of their gates.
    pub fn get_completed_expiry_slot(&self) -> Slot {
        let first_unexpired = self.get_cutoffs().first_unexpired;
        let overdue = self.state.pending.find_earliest_delivery().filter(|&d| d < first_unexpired);
        overdue.map_or(self.get_expiry_slot(), |delivery| {
            let gate_closure_ms = u64::from(self.chain.parameters().gate_closure_min) * 60_000;
            self.chain.get_slot_at(Timestamp(delivery.start().0.saturating_sub(gate_closure_ms)))
        })
    }

    pub(crate) fn get_cutoffs(&self) -> Cutoffs {
        Cutoffs::with_hold(&self.chain, self.directory(), self.block.slot, self.state.expiry_hold)
    }

    /// The directory under which the next block executes.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.state.directory
    }

    /// The version under which the block executed.
    pub fn rules_version(&self) -> RulesVersion {
        self.state.rules.version
    }

    pub fn clearing_balance(&self) -> Amount {
        self.state.fixed_state.clearing_balance
    }

    /// A state under rules version 1 has no settings.
    pub fn prove_directory(&self) -> (DirectoryProof, Option<SettingsProof>) {
        let roots = self.state.get_roots();
        let private_digest = self.state.compute_private_digest(&roots);
        let settings = self.state.rules.has_settings.then(|| SettingsProof {
            overrides: self.directory().overrides().to_vec(),
            secret_digest: self.state.compute_secret_digest(&roots),
        });
        (DirectoryProof { accounts_root: self.state.accounts.root(), private_digest }, settings)
    }

    /// Returns the leaf of an executed transaction, for as long as its record is retained.
    pub fn find_transaction(&self, transaction_id: TransactionId) -> Option<ResultLocation> {
        Some(self.state.records.find_entry(get_transaction_key(transaction_id))?.location)
    }

    pub fn prove_account(&self, participant: Name) -> Option<(Account, AccountProof)> {
        let entry = self.find_account(participant)?;
        let proof = AccountProof {
            salt: entry.salt,
            pending_count: entry.pending_count,
            positions_root: entry.positions.compute_root(entry.positions.trie.root()),
            recent_changes: entry.positions.list_recent_changes(),
            leaf_index: entry.participant_index,
            leaf_count: self.state.accounts.entry_count() as u32,
            merkle_path: self.state.accounts.prove_entry(entry.participant_index as usize),
            internal_digest: self.state.compute_internal_digest(&self.state.get_roots()),
        };
        Some((entry.account.clone(), proof))
    }

    /// Iterates over the leaves of all accounts, in the order of the directory.
    pub fn iter_account_leaves(&self) -> impl Iterator<Item = AccountLeaf<'_>> {
        self.state.accounts.iter_entries().map(AccountEntry::to_leaf)
    }

    /// Returns the nonzero positions, ordered by delivery and zone.
    pub fn list_positions(&self, participant: Name) -> Option<Vec<Position>> {
        let records = self.find_account(participant)?.positions.list_records();
        let positions = records.iter().map(|record| Position {
            zone: self.directory().zones()[usize::from(record.zone_index)],
            delivery_start: record.delivery_start,
            net_quantity_mwh: record.net_quantity_mwh,
        });
        let mut positions: Vec<_> = positions.collect();
        positions.sort_unstable_by_key(|position| (position.delivery_start, position.zone));
        Some(positions)
    }

    pub fn find_pending(&self, identity: IdentityDigest) -> Option<Confirmation> {
        let (origin, confirmation) = self.state.pending.find_confirmation(identity)?;
        (!self.state.is_cancelled(origin)).then_some(confirmation)
    }

    /// A final result past its retention is reported only if the local index holds it and cannot
    /// have dropped a later result of the identity.
    pub fn find_trade(&self, identity: &TradeIdentity) -> TradeStatus {
        let digest = identity.compute_digest();
        if let Some(confirmation) = self.find_pending(digest) {
            return TradeStatus::Pending(confirmation);
        }
        let entry = self.find_entries(&[digest]).pop().filter(|(_, entry)| {
            entry.delivery_start >= self.get_oldest_retained()
                || !self.index.may_hold_superseded_entries()
        });
        entry.map_or(TradeStatus::Unknown, |(_, entry)| TradeStatus::Final(entry.location))
    }

    /// Returns the height of the identity's latest result, if that is above this view. Such a result
    /// hides the earlier ones from [`Self::find_trade`].
    pub fn find_later_result_height(&self, identity: &TradeIdentity) -> Option<Height> {
        let height = self.index.find_entry(identity.compute_digest())?.location.height();
        (height > self.block.height).then_some(height)
    }

    /// Looks `identities` up in the index, which may be ahead of this view.
    pub fn find_entries(&self, identities: &[IdentityDigest]) -> Vec<(usize, IndexEntry)> {
        let mut entries = self.index.find_entries(identities);
        entries.retain(|(_, entry)| entry.location.height() <= self.block.height);
        entries
    }

    /// Prepares the lookups that the execution of `batch` makes, in whatever block and on whatever fork.
    pub fn prefetch_entries(&self, batch: &Batch) {
        self.index.prefetch_entries(&batch.get_digests().identities);
    }

    fn find_account(&self, participant: Name) -> Option<&AccountEntry> {
        let participant_index = self.directory().find_participant_index(participant)?;
        Some(self.state.get_account(participant_index))
    }
}
