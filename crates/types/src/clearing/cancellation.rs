//! A participant's cancelled trades, which its book commits to as a hash chain.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Book, DateTime, Hash, Height, ProofError, ResultLocation, Trade, TransactionId};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Cancellation {
    /// The leaf of the trade's result, which is in its receipt.
    pub location: ResultLocation,
    /// The block that cancelled the trade.
    pub height: Height,
    pub block_time: DateTime,
    pub details_digest: Hash,
    /// Absent for an agent, which may not read all trades of the participant.
    pub details: Option<CancellationDetails>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct CancellationDetails {
    /// It is unpredictable, so the digest reveals nothing of the trade.
    pub transaction_id: TransactionId,
    pub trade: Trade,
}

impl CancellationDetails {
    pub fn compute_digest(&self) -> Hash {
        Hash::of_value("hinterland/cancellation-details", self)
    }
}

/// The settlement or the cancellation of a trade, with its block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TradeEvent {
    pub height: Height,
    pub block_time: DateTime,
    pub trade: Trade,
    pub is_cancellation: bool,
}

impl Cancellation {
    /// Returns `None` without `details`.
    pub fn to_event(&self) -> Option<TradeEvent> {
        let trade = self.details.as_ref()?.trade.clone();
        Some(TradeEvent {
            height: self.height,
            block_time: self.block_time,
            trade,
            is_cancellation: true,
        })
    }

    /// Returns the `cancellations_head` that follows `previous_head`.
    pub fn extend_head(&self, previous_head: Hash) -> Hash {
        let &Self { location, height, block_time, details_digest, .. } = self;
        let link = (previous_head, location, height, block_time, details_digest);
        Hash::of_value("hinterland/cancellation", &link)
    }
}

impl Book {
    /// Checks that `cancellations` are all those of this verified book, in order.
    pub fn verify_cancellations(&self, cancellations: &[Cancellation]) -> Result<(), ProofError> {
        let mut head = Hash::ZERO;
        for cancellation @ Cancellation { details, details_digest, .. } in cancellations {
            if let Some(details) = details {
                ProofError::check_root(
                    "details_digest",
                    details.compute_digest(),
                    *details_digest,
                )?;
            }
            head = cancellation.extend_head(head);
        }
        ProofError::check_root("cancellations_head", head, self.cancellations_head)
    }
}
