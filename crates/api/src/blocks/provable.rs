//! A final block with its result tree, from which receipts are created.

use std::sync::Arc;

use hinterland_types::{
    Block, Chain, FinalityProof, FinalizedBlock, Height, ProvenResult, RECEIPT_FORMAT_VERSION,
    Receipt, ResultTree,
};
use tokio::sync::OnceCell;

use super::pool::run_blocking_task;
use crate::error::ApiResult;

/// A larger tree is built during its block's votes, and a larger proof off the async threads, so that
/// other feeds and the acknowledgements of batches do not wait for it.
pub const MAX_INLINE_LEAF_COUNT: u32 = 1_000;
/// Estimates of the memory that a block takes in addition to its encoded batches.
const BYTES_PER_CONFIRMATION: usize = 256;
const BYTES_PER_LEAF: usize = 128;
pub(super) const BYTES_PER_HEADER: usize = 1024;

pub struct ProvableBlock {
    pub block: Arc<Block>,
    pub proof: FinalityProof,
    pub tree: Arc<ResultTree>,
    pub(super) byte_count: usize,
    /// Lets all feeds wait for one blocking task.
    preparation: OnceCell<()>,
}

impl ProvableBlock {
    pub fn new(finalized: FinalizedBlock, tree: Arc<ResultTree>) -> Self {
        let FinalizedBlock { block, results, proof } = finalized;
        let byte_count = block.count_payload_bytes()
            + (results.outcomes.len() + results.expired.len()) * BYTES_PER_CONFIRMATION
            + results.clearing.estimate_memory_bytes()
            + tree.leaf_count() as usize * BYTES_PER_LEAF
            + proof.headers.len() * BYTES_PER_HEADER;
        Self { block, proof, tree, byte_count, preparation: OnceCell::new() }
    }

    /// Waits until a proof takes no time that depends on the size of the block.
    pub async fn prepare_proofs(&self) -> ApiResult<()> {
        if self.tree.leaf_count() <= MAX_INLINE_LEAF_COUNT {
            return Ok(());
        }
        let prepare = || {
            let tree = self.tree.clone();
            run_blocking_task(move || tree.prepare_proofs())
        };
        self.preparation.get_or_try_init(prepare).await.copied()
    }

    pub fn height(&self) -> Height {
        self.block.header().height
    }

    /// Returns `None` if the leaf holds no result.
    pub fn create_receipt(&self, chain: &Chain, leaf_index: u32) -> Option<Receipt> {
        let mut proven = self.tree.prove_results(&[leaf_index], self.proof.clone());
        let ProvenResult { leaf_index, salt, submitter, outcome, trade } = proven.results.pop()?;
        Some(Receipt {
            format_version: RECEIPT_FORMAT_VERSION,
            chain_id: chain.id(),
            trade,
            result: outcome,
            submitter,
            height: self.height(),
            block_id: self.block.id(),
            leaf_index,
            salt,
            merkle_path: proven.siblings,
            epoch_proofs: chain.list_epoch_proofs(self.proof.get_epoch()),
            finality_proof: proven.finality_proof,
        })
    }
}
