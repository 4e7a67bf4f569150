//! The proof of a transaction's outcome.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::merkle::{LeafKind, compute_root_from_path, hash_leaf};
use crate::{
    Batch, BlockHeader, BlockResults, Chain, EpochProof, FinalityProof, Hash, ProofError,
    RECEIPT_FORMAT_VERSION, Salt, Transaction, TransactionDetails, TransactionId,
    TransactionOutcome,
};

pub(crate) fn hash_transaction_leaf(
    salt: Salt,
    transaction_id: TransactionId,
    outcome: TransactionOutcome,
    details: Option<&TransactionDetails>,
) -> Hash {
    let content = (salt, transaction_id, outcome);
    match details {
        Some(details) => hash_leaf(LeafKind::TransactionResult, &(content, details)),
        None => hash_leaf(LeafKind::TransactionResult, &content),
    }
}

impl BlockResults {
    /// Iterates over the block's transactions, each with the content of its leaf.
    pub fn iter_transaction_leaves<'a>(
        &'a self,
        batches: &'a [Arc<Batch>],
    ) -> impl Iterator<Item = (&'a Transaction, TransactionOutcome, Option<TransactionDetails>)>
    {
        let mut row_outcomes = self.clearing.row_outcomes.iter().copied();
        let transactions = batches.iter().filter_map(|batch| batch.signed_transaction());
        transactions.zip(&self.transaction_outcomes).map(move |(signed, &outcome)| {
            let action = &signed.transaction.action;
            let details = action.is_clearing().then(|| TransactionDetails {
                signers: signed.signatures.iter().map(|entry| entry.signer).collect(),
                row_outcomes: row_outcomes.by_ref().take(action.count_row_outcomes()).collect(),
            });
            (&signed.transaction, outcome, details)
        })
    }
}

/// The outcome of a transaction, with its path to `results_root`. It does not reveal the action.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionResult {
    pub outcome: TransactionOutcome,
    /// Present exactly for a clearing action.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<TransactionDetails>,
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
        let leaf =
            hash_transaction_leaf(self.salt, transaction_id, self.outcome, self.details.as_ref());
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
