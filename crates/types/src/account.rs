//! Accounts, and the proofs of accounts and positions against a `state_root`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{LeafHasher, LeafKind, TrieEntry, compute_root_from_path, compute_state_root};
use crate::{
    Amount, BlockHeader, Directory, Hash, Name, Position, PositionChange, PositionRecord,
    ProofError, Salt, compute_positions_root,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Account {
    pub participant: Name,
    pub cash_balance: Amount,
    pub credit_limit: Amount,
}

/// The content of a leaf of the tree of accounts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct AccountLeaf<'a> {
    pub salt: Salt,
    pub account: &'a Account,
    pub pending_count: u64,
    pub positions_root: Hash,
}

/// Ties an account and its positions to a `state_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct AccountProof {
    pub salt: Salt,
    /// The participant's pending confirmations, each counted once per started 40 bytes of its id.
    pub pending_count: u64,
    pub positions_root: Hash,
    /// What `positions_root` covers in addition to the trie. Only a check of positions needs it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recent_changes: Vec<PositionChange>,
    pub leaf_index: u32,
    /// The number of accounts.
    pub leaf_count: u32,
    pub merkle_path: Vec<Hash>,
    /// The salted digest of all state other than the accounts.
    pub internal_digest: Hash,
}

impl AccountProof {
    /// Checks `account` against the `state_root` of `header`, which the caller has proven final.
    pub fn verify_account(
        &self,
        header: &BlockHeader,
        account: &Account,
    ) -> Result<(), ProofError> {
        let &Self { salt, pending_count, positions_root, leaf_index, leaf_count, .. } = self;
        let leaf = AccountLeaf { salt, account, pending_count, positions_root };
        let leaf = LeafHasher::default().hash_leaf(LeafKind::Account, &leaf);
        let accounts_root =
            compute_root_from_path(leaf_count, leaf_index, leaf, &self.merkle_path)?;
        let state_root = compute_state_root(&accounts_root, &self.internal_digest);
        ProofError::check_root("state_root", state_root, header.state_root)
    }

    /// Checks `account`, and that `positions`, in any order, are exactly its nonzero positions.
    /// `directory` is of any height at which their zones exist.
    pub fn verify_positions(
        &self,
        directory: &Directory,
        header: &BlockHeader,
        account: &Account,
        positions: &[Position],
    ) -> Result<(), ProofError> {
        self.verify_account(header, account)?;
        let create_record = |&Position { zone, delivery_start, net_quantity_mwh }| {
            let zone_index = directory.find_zone_index(zone).ok_or_else(|| {
                let actual = zone.to_string();
                let expected = "a zone of the chain".to_owned();
                ProofError::WrongField { field: "zone", actual, expected }
            })?;
            Ok(PositionRecord { zone_index: zone_index as u16, delivery_start, net_quantity_mwh })
        };
        let mut records =
            positions.iter().map(create_record).collect::<Result<Vec<_>, ProofError>>()?;
        records.sort_unstable_by_key(PositionRecord::get_key);
        records.dedup_by_key(|record| record.get_key());
        records.retain(|record| record.net_quantity_mwh.0 != 0);
        ProofError::check_field("the number of positions", positions.len(), records.len())?;
        let root = compute_positions_root(&records, &self.recent_changes);
        ProofError::check_root("positions_root", root, self.positions_root)
    }
}
