//! The values of the clearing actions, and their checks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis_validation::check_risk_price;
use crate::payment::check_payment_amount;
use crate::{
    AdminAction, Amount, CENT, DeliveryDay, MAX_BATCH_BYTES, MAX_CREDIT_LIMIT, Name,
    PaymentDirection, PaymentReference, PaymentTerms, RiskPrice, TransactionError,
    check_payment_reference, encode,
};

pub const MAX_ROW_COUNT: usize = 1_000;
/// It leaves room in a batch for the signatures of all operators.
pub const MAX_ACTION_BYTES: usize = MAX_BATCH_BYTES - 10 * 1024;
/// 9999-12-31.
const MAX_VALUE_DATE: DeliveryDay = DeliveryDay(2_932_896);

/// One payment of `record_payments`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PaymentRow {
    pub participant: Name,
    pub direction: PaymentDirection,
    pub amount: Amount,
    pub reference: PaymentReference,
    /// The cycle whose obligation the payment settles. Without one it changes the cash balance.
    pub cycle: Option<Name>,
}

impl PaymentRow {
    pub fn get_terms(&self) -> PaymentTerms {
        let &Self { participant, direction, amount, .. } = self;
        PaymentTerms { participant, direction, amount }
    }

    pub fn check_values(&self) -> Result<(), TransactionError> {
        check_payment_amount(self.amount).and(check_payment_reference(&self.reference))?;
        if self.cycle.is_some() && self.amount.0 % CENT.0 != 0 {
            return Err(TransactionError::FractionalCents { amount: self.amount });
        }
        Ok(())
    }
}

impl AdminAction {
    /// Returns whether the action needs [`crate::Rules::has_clearing`]. Participants see such an
    /// action as a [`crate::ClearingEntry`], and its leaf has [`crate::TransactionDetails`].
    pub fn is_clearing(&self) -> bool {
        matches!(
            self,
            Self::SetCollateral { .. }
                | Self::SetRiskPrice(_)
                | Self::SetCurrency { .. }
                | Self::CloseCycle { .. }
                | Self::RecordPayments { .. }
                | Self::ReversePayment { .. }
        )
    }

    /// Returns the rows that have an outcome of their own.
    pub fn get_payment_rows(&self) -> &[PaymentRow] {
        match self {
            Self::RecordPayments { payments } => payments,
            _ => &[],
        }
    }

    pub(crate) fn check_clearing_values(&self) -> Result<(), TransactionError> {
        match *self {
            Self::SetCollateral { collateral, .. }
                if !(Amount(0)..=MAX_CREDIT_LIMIT).contains(&collateral) =>
            {
                Err(TransactionError::InvalidCollateral { collateral })
            }
            Self::SetRiskPrice(RiskPrice { risk_price, .. }) => Ok(check_risk_price(risk_price)?),
            Self::CloseCycle { value_date, .. } if value_date > MAX_VALUE_DATE => {
                Err(TransactionError::InvalidValueDate { value_date })
            }
            Self::RecordPayments { ref payments } => {
                self.check_rows(payments, PaymentRow::check_values)
            }
            Self::ReversePayment { amount, .. } => check_payment_amount(amount),
            _ => Ok(()),
        }
    }

    fn check_rows<R>(
        &self,
        rows: &[R],
        check_row: impl Fn(&R) -> Result<(), TransactionError>,
    ) -> Result<(), TransactionError> {
        let (row_count, length) = (rows.len(), encode(self).len());
        if !(1..=MAX_ROW_COUNT).contains(&row_count) || length > MAX_ACTION_BYTES {
            return Err(TransactionError::InvalidRowCount { row_count, length });
        }
        rows.iter().zip(1..).try_for_each(|(row, row_number)| {
            check_row(row)
                .map_err(|cause| TransactionError::InvalidRow { row_number, cause: cause.into() })
        })
    }
}
