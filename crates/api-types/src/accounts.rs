//! All accounts of one block.

use hinterland_types::merkle::{LeafHasher, LeafKind, compute_root};
use hinterland_types::{
    Account, AccountLeaf, Amount, BlockHeader, Directory, Genesis, Hash, ProofError, Salt,
};
use serde::{Deserialize, Serialize};

use crate::DirectoryResponse;

/// The response of `GET /v1/accounts`, for an operator or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountsResponse {
    /// All leaves of the tree of accounts, in order of admission.
    pub accounts: Vec<AccountRow>,
    /// The other side of all payments and obligations. With it, the cash balances sum to zero.
    pub clearing_balance: Amount,
    /// The directory of the same block. Its proof ties the root of `accounts` to a final header.
    #[serde(flatten)]
    pub directory: DirectoryResponse,
}

/// An account, with the rest of its leaf.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountRow {
    #[serde(flatten)]
    pub account: Account,
    pub salt: Salt,
    pub pending_count: u64,
    pub positions_root: Hash,
}

impl From<AccountLeaf<'_>> for AccountRow {
    fn from(AccountLeaf { salt, account, pending_count, positions_root }: AccountLeaf) -> Self {
        Self { account: account.clone(), salt, pending_count, positions_root }
    }
}

pub(crate) fn compute_accounts_root(rows: &[AccountRow]) -> Hash {
    let mut hasher = LeafHasher::default();
    compute_root(rows.iter().map(|row| {
        let &AccountRow { ref account, salt, pending_count, positions_root } = row;
        let leaf = AccountLeaf { salt, account, pending_count, positions_root };
        hasher.hash_leaf(LeafKind::Account, &leaf)
    }))
}

impl AccountsResponse {
    /// Checks that `accounts` are exactly those of `header`, which the caller has proven final, and
    /// that they sum to zero with `clearing_balance`. Returns the directory.
    pub fn verify(&self, genesis: &Genesis, header: &BlockHeader) -> Result<Directory, ProofError> {
        let directory = self.directory.verify(genesis, header)?;
        let expected_root = self.directory.proof.accounts_root;
        ProofError::check_root(
            "accounts_root",
            compute_accounts_root(&self.accounts),
            expected_root,
        )?;
        let cash_sum: i128 = self.accounts.iter().map(|row| row.account.cash_balance.0).sum();
        ProofError::check_field("clearing_balance", self.clearing_balance, Amount(-cash_sum))?;
        Ok(directory)
    }
}
