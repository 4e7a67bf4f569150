//! What the clearing actions of a block did, as its write set and its summaries hold it.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, Batch, Confirmation, DeliveryDay, Name, ObligationReference, PaymentDirection,
    PaymentReference, ProofError, ResultLocation, Trade, TransactionId, TransactionOutcome,
    iter_transactions,
};

/// The effect of a clearing action on one participant. It reveals nothing of the action's other rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ClearingEntry {
    pub transaction_id: TransactionId,
    /// The change of the participant's `cash_balance`.
    pub cash_change: Amount,
    pub event: ClearingEvent,
}

/// The index of a variant is its tag in the binary encoding.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum ClearingEvent {
    /// The operators have set the collateral.
    Collateral { collateral: Amount },
    /// A cycle has moved `amount` out of the cash balance.
    Obligation {
        cycle: Name,
        value_date: DeliveryDay,
        direction: PaymentDirection,
        amount: Amount,
        reference: ObligationReference,
    },
    /// What is not in `cash_change` has paid the obligation of `cycle`.
    Payment {
        direction: PaymentDirection,
        amount: Amount,
        reference: PaymentReference,
        cycle: Option<Name>,
    },
    /// The payment with these fields is undone.
    PaymentReversal {
        direction: PaymentDirection,
        amount: Amount,
        reference: PaymentReference,
        cycle: Option<Name>,
    },
    /// The trade that settled at `location` is reversed, with its positions.
    Cancellation { trade: Trade, location: ResultLocation },
    /// A row of `post_entries`. With `cycle`, the magnitude of `amount` has paid that obligation.
    Transfer { amount: Amount, reference: PaymentReference, cycle: Option<Name> },
}

/// The part of a block's write set that only clearing actions fill.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClearingResults {
    /// One per row of the block's transactions, in order.
    pub row_outcomes: Vec<TransactionOutcome>,
    /// By participant index. No list is empty.
    pub entries: BTreeMap<u32, Vec<ClearingEntry>>,
    /// The replacements and close-outs that have settled. Their leaves follow those of the confirmations.
    pub booked_trades: Vec<Confirmation>,
}

impl ClearingResults {
    /// Omits the text of references and trade ids, which is in the block's transactions too.
    pub fn estimate_memory_bytes(&self) -> usize {
        let count_list_bytes = |entries: &Vec<ClearingEntry>| {
            size_of::<(u32, Vec<ClearingEntry>)>() + entries.capacity() * size_of::<ClearingEntry>()
        };
        self.entries.values().map(count_list_bytes).sum::<usize>()
            + size_of_val(&self.row_outcomes[..])
            + size_of_val(&self.booked_trades[..])
    }

    /// Checks that no part lies outside the leaves of the block, so that `results_root` covers all.
    pub(crate) fn check_shape(
        &self,
        batches: &[Arc<Batch>],
        participant_count: usize,
    ) -> Result<(), ProofError> {
        let row_count = iter_transactions(batches).map(|t| t.action.count_row_outcomes()).sum();
        ProofError::check_field("the number of row_outcomes", self.row_outcomes.len(), row_count)?;
        let lists = self.entries.range(..participant_count as u32);
        let list_count = lists.filter(|(_, entries)| !entries.is_empty()).count();
        ProofError::check_field("the number of lists of entries", self.entries.len(), list_count)
    }
}

/// What the leaf of a clearing action holds besides its outcome.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionDetails {
    /// The members whose signatures the block holds, in order of name.
    pub signers: Vec<Name>,
    /// One per row of `record_payments` or `close_out`.
    pub row_outcomes: Vec<TransactionOutcome>,
}
