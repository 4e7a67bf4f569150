//! The proof of a transaction's outcome.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::merkle::{LeafKind, compute_root_from_path, hash_leaf};
use crate::{
    BlockHeader, Chain, EpochProof, FinalityProof, Hash, ProofError, RECEIPT_FORMAT_VERSION, Salt,
    Transaction, TransactionId, TransactionOutcome,
};

pub(crate) fn hash_transaction_leaf(
    salt: Salt,
    transaction_id: TransactionId,
    outcome: TransactionOutcome,
) -> Hash {
    hash_leaf(LeafKind::TransactionResult, &(salt, transaction_id, outcome))
}

/// The outcome of a transaction, with its path to `results_root`. It does not reveal the action.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionResult {
    pub outcome: TransactionOutcome,
    pub leaf_index: u32,
    pub salt: Salt,
    pub merkle_path: Vec<Hash>,
    pub finality_proof: FinalityProof,
}

impl TransactionResult {
    /// Returns the header of the final block that executed `transaction_id` with this outcome.
    pub fn verify(
        &self,
        chain: &Chain,
        transaction_id: TransactionId,
    ) -> Result<&BlockHeader, ProofError> {
        let header = self.finality_proof.verify(chain)?;
        let leaf = hash_transaction_leaf(self.salt, transaction_id, self.outcome);
        let root =
            compute_root_from_path(header.leaf_count, self.leaf_index, leaf, &self.merkle_path)?;
        ProofError::check_root("results_root", root, header.results_root)?;
        Ok(header)
    }
}

/// A transaction with its result, verifiable with the genesis file alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionReceipt {
    pub format_version: u32,
    pub transaction: Transaction,
    pub result: TransactionResult,
    /// The proofs that lead from the genesis file to the epoch of the finality proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_proofs: Vec<Arc<EpochProof>>,
}

impl TransactionReceipt {
    pub fn verify(&self, chain: &Chain) -> Result<&BlockHeader, ProofError> {
        ProofError::check_field("format_version", self.format_version, RECEIPT_FORMAT_VERSION)?;
        ProofError::check_field("chain_id", self.transaction.chain_id, chain.id())?;
        let chain = &chain.with_receipt_epochs(&self.epoch_proofs, &self.result.finality_proof)?;
        self.result.verify(chain, self.transaction.compute_id())
    }
}
