//! The payment references of blocks with rules version 1.
//!
//! The state has only the hash of their exact text, so the ledger recognises only common spellings
//! of them. A node therefore reads them from its blocks, and refuses every other equivalent one.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use hinterland_api_types::ErrorCode;
use hinterland_ledger::{LedgerView, canonicalize_reference};
use hinterland_types::{
    AdminAction, Height, PaymentReference, RulesVersion, TransactionOutcome, iter_transactions,
};
use tokio::sync::Mutex;

use crate::blocks::BlockSource;
use crate::error::{ApiError, ApiResult};

#[derive(Default)]
pub struct LegacyPayments(Mutex<References>);

#[derive(Default)]
struct References {
    /// Whether `unread_heights` was listed after the last block of version 1.
    is_listed: bool,
    unread_heights: BTreeSet<Height>,
    heights_by_canonical_form: HashMap<String, Height>,
}

impl LegacyPayments {
    /// Refuses `reference` if it repeats a payment that the ledger would not recognise. If this node
    /// has deleted a block that may hold such a payment, the error is `Pruned`.
    pub async fn check_reference(
        &self,
        blocks: &Arc<BlockSource>,
        view: &LedgerView,
        reference: &PaymentReference,
    ) -> ApiResult<()> {
        if view.is_reference_recorded(reference) {
            return Ok(());
        }
        let mut references = self.0.lock().await;
        if !references.is_listed {
            references.unread_heights = view.list_legacy_payment_heights();
            references.is_listed = view.rules_version() > RulesVersion::V1;
        }
        let result = references.read_blocks(blocks).await;
        let canonical_form = canonicalize_reference(reference.as_str());
        let Some(height) = references.heights_by_canonical_form.get(&canonical_form) else {
            return result;
        };
        let message = format_args!(
            "duplicate_reference: a payment at height {height} has a reference equivalent to {:?}",
            reference.as_str()
        );
        Err(ApiError::new(ErrorCode::DuplicateReference, message))
    }
}

impl References {
    /// Reads the latest block first, because a node deletes the oldest.
    async fn read_blocks(&mut self, blocks: &Arc<BlockSource>) -> ApiResult<()> {
        while let Some(&height) = self.unread_heights.last() {
            let block = blocks.load_block(height).await?;
            let outcomes = &block.tree.results().transaction_outcomes;
            for (transaction, &outcome) in iter_transactions(block.block.batches()).zip(outcomes) {
                if let AdminAction::RecordPayment { reference, .. } = &transaction.action
                    && outcome == TransactionOutcome::Applied
                {
                    let canonical_form = canonicalize_reference(reference.as_str());
                    self.heights_by_canonical_form.insert(canonical_form, height);
                }
            }
            self.unread_heights.pop_last();
        }
        Ok(())
    }
}
