//! The values of the clearing actions, and their checks.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis_validation::check_risk_price;
use crate::payment::check_payment_amount;
use crate::{
    AdminAction, Amount, CENT, DeliveryDay, MAX_BATCH_BYTES, MAX_CREDIT_LIMIT, Name, PaymentRow,
    RiskPrice, Trade, TransactionError, check_payment_reference, encode,
};

pub const MAX_ROW_COUNT: usize = 1_000;
/// It leaves room in a batch for the signatures of all operators.
pub const MAX_ACTION_BYTES: usize = MAX_BATCH_BYTES - 10 * 1024;
/// 9999-12-31.
pub(super) const MAX_DATE: DeliveryDay = DeliveryDay(2_932_896);

/// One row of `post_entries`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransferRow {
    pub participant: Name,
    /// What the participant receives. It is negative for a debit.
    pub amount: Amount,
    /// The cycle whose obligation the row pays: a debt if `amount` is positive, and otherwise a payout.
    pub cycle: Option<Name>,
}

impl TransferRow {
    pub fn check_values(&self) -> Result<(), TransactionError> {
        check_payment_amount(Amount(self.amount.0.saturating_abs()))?;
        check_cents(self.amount, self.cycle)
    }
}

pub(super) fn check_cents(amount: Amount, cycle: Option<Name>) -> Result<(), TransactionError> {
    let is_valid = cycle.is_none() || amount.0 % CENT.0 == 0;
    is_valid.then_some(()).ok_or(TransactionError::FractionalCents { amount })
}

fn check_transfer_totals(rows: &[TransferRow]) -> Result<(), TransactionError> {
    let mut keys = BTreeSet::new();
    if let Some(row) = rows.iter().find(|row| !keys.insert((row.participant, row.cycle))) {
        return Err(TransactionError::RepeatedParticipant { participant: row.participant });
    }
    match rows.iter().map(|row| row.amount.0).sum() {
        0 => Ok(()),
        sum => Err(TransactionError::UnbalancedEntries { sum: Amount(sum) }),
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
                | Self::CancelTrade { .. }
                | Self::OpenHouseAccount { .. }
                | Self::PostEntries { .. }
                | Self::CloseOut { .. }
        )
    }

    /// Returns the number of rows that have an outcome of their own.
    pub fn count_row_outcomes(&self) -> usize {
        match self {
            Self::CloseOut { trades, .. } => trades.len(),
            _ => self.get_payment_rows().len(),
        }
    }

    /// Returns the trades that the action books if it is applied.
    pub fn get_booked_trades(&self) -> &[Trade] {
        match self {
            Self::CancelTrade { replacement, .. } => {
                replacement.as_deref().map_or(&[], std::slice::from_ref)
            }
            Self::CloseOut { trades, .. } => trades,
            _ => &[],
        }
    }

    /// Returns the participant who must sign in addition to the operators.
    pub fn get_cosigner(&self) -> Option<Name> {
        match *self {
            Self::CloseOut { confirmed_by, .. } => confirmed_by,
            _ => None,
        }
    }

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
            Self::CloseCycle { value_date, .. } if value_date > MAX_DATE => {
                Err(TransactionError::InvalidValueDate { value_date })
            }
            Self::RecordPayments { ref payments } => {
                self.check_rows(payments, PaymentRow::check_values)
            }
            Self::ReversePayment { amount, .. } => check_payment_amount(amount),
            Self::CancelTrade { ref trade, replacement: Some(ref replacement), .. }
                if replacement.to_identity() == trade.to_identity() =>
            {
                Err(TransactionError::ReusedTradeId)
            }
            Self::PostEntries { ref reference, ref entries } => {
                check_payment_reference(reference)?;
                self.check_rows(entries, TransferRow::check_values)?;
                check_transfer_totals(entries)
            }
            Self::CloseOut { participant, ref trades, .. } => self.check_rows(trades, |trade| {
                let error = TransactionError::ForeignTrade { participant };
                trade.has_party(participant).then_some(()).ok_or(error)
            }),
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
