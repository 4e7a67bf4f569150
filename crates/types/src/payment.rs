//! Payments between the participants and the clearing house, and their references.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{AdminAction, Amount, Height, MAX_PAYMENT_AMOUNT, Name, TradeId, TransactionError};

/// Identifies a payment outside the ledger. It has the syntax of a trade id, and that of a new payment
/// also passes [`check_payment_reference`].
pub type PaymentReference = TradeId;

#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum PaymentDirection {
    /// The participant has paid the clearing house, so its cash balance rises.
    FromParticipant,
    ToParticipant,
}

impl PaymentDirection {
    /// Returns the change of the participant's cash balance by a payment of `amount`.
    pub fn get_cash_change(self, amount: Amount) -> Amount {
        match self {
            Self::FromParticipant => amount,
            Self::ToParticipant => Amount(-amount.0),
        }
    }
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

pub(crate) fn check_payment_amount(amount: Amount) -> Result<(), TransactionError> {
    let is_valid = (Amount(1)..=MAX_PAYMENT_AMOUNT).contains(&amount);
    is_valid.then_some(()).ok_or(TransactionError::InvalidAmount { amount })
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
