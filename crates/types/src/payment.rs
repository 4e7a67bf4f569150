//! Payments between the participants and the clearing house, and their references.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AdminAction, Amount, Height, Name, TradeId, TransactionError};

/// Identifies a payment outside the ledger. It has the syntax of a trade id, and that of a new payment
/// also passes [`check_payment_reference`].
pub type PaymentReference = TradeId;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum PaymentDirection {
    /// The participant has paid the clearing house, so its cash balance rises.
    FromParticipant,
    ToParticipant,
}

/// A payment without its reference.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PaymentTerms {
    pub participant: Name,
    pub direction: PaymentDirection,
    pub amount: Amount,
}

/// A payment that the ledger has applied.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EarlierPayment {
    pub height: Height,
    /// That of a payment before rules version 4 lacks its spaces and invisible characters.
    pub reference: String,
    /// Absent for a payment before rules version 4, whose terms only its block holds.
    pub terms: Option<PaymentTerms>,
}

impl fmt::Display for EarlierPayment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the payment")?;
        if let Some(PaymentTerms { participant, direction, amount }) = self.terms {
            let preposition = match direction {
                PaymentDirection::FromParticipant => "from",
                PaymentDirection::ToParticipant => "to",
            };
            write!(formatter, " of {amount} {preposition} {participant}")?;
        }
        write!(formatter, " at height {} with reference {:?}", self.height, self.reference)
    }
}

impl AdminAction {
    /// Returns `None` unless the action records a payment.
    pub fn as_payment(&self) -> Option<(PaymentTerms, &PaymentReference)> {
        match *self {
            Self::RecordPayment { participant, direction, amount, ref reference } => {
                Some((PaymentTerms { participant, direction, amount }, reference))
            }
            _ => None,
        }
    }
}

/// Checks the reference of a new payment. Stored blocks before rules version 4 hold others too.
pub fn check_payment_reference(reference: &PaymentReference) -> Result<(), TransactionError> {
    // No trade id has a control character.
    match reference.as_str().chars().find(|character| !character.is_ascii()) {
        Some(character) => Err(TransactionError::NonAsciiReference { character }),
        None if reference.as_str().trim().is_empty() => Err(TransactionError::BlankReference),
        None => Ok(()),
    }
}
