//! Why a node refuses a transaction before it is executed.

use super::limits::PARTICIPANT_RECORD_RETENTION;
use crate::{
    Amount, Authority, ChainId, DateTime, DeliveryDay, GenesisError, Height, MAX_ACTION_BYTES,
    MAX_CREDIT_LIMIT, MAX_GATE_EXTENSION, MAX_PARTICIPANT_TRANSACTION_LIFETIME, MAX_PAYMENT_AMOUNT,
    MAX_REVEALED_REFERENCE_COUNT, MAX_ROW_COUNT, Name, PublicKey,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error("the transaction has chain_id {actual}; expected {expected}")]
    WrongChain { actual: ChainId, expected: ChainId },
    #[error("signatures is empty")]
    Unsigned,
    #[error("signatures has {count} entries; the action requires {threshold}")]
    TooFewSignatures { count: usize, threshold: usize },
    #[error("signer {signer} is repeated or out of order in signatures")]
    RepeatedSigner { signer: Name },
    #[error("signer {signer} may not sign for {authority}")]
    ForeignSigner { signer: Name, authority: Authority },
    #[error("the transaction expired at {expires_at}")]
    Expired { expires_at: DateTime },
    #[error(
        "expires_at {expires_at} is more than {PARTICIPANT_RECORD_RETENTION:?} ago, so the transaction cannot execute, and the ledger no longer records whether it has"
    )]
    ResultNotRetained { expires_at: DateTime },
    #[error("expires_at {expires_at} is more than {MAX_PARTICIPANT_TRANSACTION_LIFETIME:?} ahead")]
    ExpiryTooLate { expires_at: DateTime },
    #[error("public_key {public_key} has small order, so anyone can sign under it")]
    SmallOrderKey { public_key: PublicKey },
    #[error("credit_limit {credit_limit} must be from 0 to {MAX_CREDIT_LIMIT}")]
    InvalidCreditLimit { credit_limit: Amount },
    #[error("amount {amount} must be positive and at most {MAX_PAYMENT_AMOUNT}")]
    InvalidAmount { amount: Amount },
    #[error("closes_at {closes_at} is more than {MAX_GATE_EXTENSION:?} after first_delivery")]
    ExtensionTooLong { closes_at: DateTime },
    #[error("agent and participant are both {agent}")]
    OwnAgent { agent: Name },
    #[error("operator_threshold is 0; it must be at least 1")]
    ZeroThreshold,
    #[error("references has {count} entries; the limit is {MAX_REVEALED_REFERENCE_COUNT}")]
    TooManyReferences { count: usize },
    #[error("first_height {first_height} must be from 1 to last_height {last_height}")]
    InvalidHeightRange { first_height: Height, last_height: Height },
    #[error(
        "reference has the character U+{:04X}; a payment reference has only printable ASCII characters",
        u32::from(*character)
    )]
    NonAsciiReference { character: char },
    #[error(
        "other_references has {count} entries; expected at most {}",
        crate::MAX_OTHER_REFERENCE_COUNT
    )]
    TooManyOtherReferences { count: usize },
    #[error("booking_date is {day_number} days after 1970-01-01; expected at most 9999-12-31")]
    InvalidBookingDate { day_number: u32 },
    #[error("reference has only spaces")]
    BlankReference,
    #[error("collateral {collateral} must be from 0 to {MAX_CREDIT_LIMIT}")]
    InvalidCollateral { collateral: Amount },
    #[error("amount {amount} pays an obligation, so it must be whole cents")]
    FractionalCents { amount: Amount },
    #[error("the replacement has the buyer, the seller and the trade_id of the cancelled trade")]
    ReusedTradeId,
    #[error("participant {participant} is neither the buyer nor the seller")]
    ForeignTrade { participant: Name },
    #[error("participant {participant} has two rows with the same cycle, or two without one")]
    RepeatedParticipant { participant: Name },
    #[error("the amounts sum to {sum}; expected 0")]
    UnbalancedEntries { sum: Amount },
    #[error("signatures lacks that of confirmed_by {cosigner}")]
    MissingCosigner { cosigner: Name },
    #[error("value_date {value_date} is after the year 9999")]
    InvalidValueDate { value_date: DeliveryDay },
    #[error(
        "the action has {row_count} rows in {length} bytes; expected 1 to {MAX_ROW_COUNT} rows in at most {MAX_ACTION_BYTES} bytes"
    )]
    InvalidRowCount { row_count: usize, length: usize },
    #[error("row {row_number}: {cause}")]
    InvalidRow { row_number: usize, cause: Box<Self> },
    #[error(transparent)]
    InvalidSetting(Box<GenesisError>),
    #[error("the batch of a transaction has trades, a nonce, a signature or another signer")]
    MalformedBatch,
}

impl From<GenesisError> for TransactionError {
    fn from(error: GenesisError) -> Self {
        Self::InvalidSetting(Box::new(error))
    }
}
