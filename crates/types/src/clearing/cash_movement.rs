//! Every cause of a change of a participant's cash balance, in one form.

use crate::{
    AdminAction, Amount, ClearingEntry, ClearingEvent, Name, Outcome, ResultRef, TradeRef,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CashMovement {
    /// `trade`, or the `type` of a [`ClearingEvent`].
    pub kind: &'static str,
    /// The `trade_id`, or the reference of the payment, the obligation or the entries.
    pub reference: String,
    /// The other party of a trade.
    pub counterparty: Option<Name>,
    pub cycle: Option<Name>,
    /// What a payment or a transfer gave the participant's balance and its obligation together.
    /// Otherwise it equals `cash_change`.
    pub amount: Amount,
    pub cash_change: Amount,
}

impl CashMovement {
    fn for_trade(
        kind: &'static str,
        participant: Name,
        trade: TradeRef,
        cash_change: Amount,
    ) -> Self {
        let counterparty = if *trade.buyer == participant { trade.seller } else { trade.buyer };
        let reference = trade.to_trade_id().to_string();
        Self {
            kind,
            reference,
            counterparty: Some(*counterparty),
            cycle: None,
            amount: cash_change,
            cash_change,
        }
    }

    /// Returns `None` unless `result` settles a trade to which `participant` is a party.
    pub fn from_result(
        participant: Name,
        ResultRef { outcome, trade, .. }: ResultRef,
    ) -> Option<Self> {
        let sign = if *trade.buyer == participant { -1 } else { 1 };
        (outcome == Outcome::Settled && trade.has_party(participant)).then(|| {
            Self::for_trade("trade", participant, trade, Amount(sign * trade.compute_amount().0))
        })
    }

    /// `action` is in the participant's summary. Returns `None` unless it is `record_payment`.
    pub fn from_action(action: &AdminAction) -> Option<Self> {
        let (terms, reference) = action.as_payment()?;
        let (amount, reference) =
            (terms.direction.get_cash_change(terms.amount), reference.to_string());
        Some(Self {
            kind: "payment",
            reference,
            counterparty: None,
            cycle: None,
            amount,
            cash_change: amount,
        })
    }

    /// Returns `None` for a change of the collateral, which is not cash.
    pub fn from_entry(participant: Name, entry: &ClearingEntry) -> Option<Self> {
        let cash_change = entry.cash_change;
        let (kind, reference, cycle, amount) = match entry.event {
            ClearingEvent::Collateral { .. } => return None,
            ClearingEvent::Cancellation { ref trade, .. } => {
                return Some(Self::for_trade(
                    "cancellation",
                    participant,
                    trade.to_ref(),
                    cash_change,
                ));
            }
            ClearingEvent::Obligation { cycle, reference, .. } => {
                ("obligation", reference.to_string(), Some(cycle), cash_change)
            }
            ClearingEvent::Payment { direction, amount, ref reference, cycle } => {
                ("payment", reference.to_string(), cycle, direction.get_cash_change(amount))
            }
            ClearingEvent::PaymentReversal { direction, amount, ref reference, cycle } => (
                "payment_reversal",
                reference.to_string(),
                cycle,
                direction.get_cash_change(Amount(-amount.0)),
            ),
            ClearingEvent::Transfer { amount, ref reference, cycle } => {
                ("transfer", reference.to_string(), cycle, amount)
            }
        };
        Some(Self { kind, reference, counterparty: None, cycle, amount, cash_change })
    }
}
