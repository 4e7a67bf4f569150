//! The movements of cash and energy that follow from a participant's feed, and their sums.

use std::collections::BTreeMap;

use hinterland_client::BlockActivity;
use hinterland_types::{
    Amount, ClearingEntry, ClearingEvent, Name, Outcome, PaymentDirection, PositionChange,
    Quantity, QuarterHour, Trade, sum_position_changes,
};

/// One participant's side of a trade's energy.
#[derive(Debug, Clone, Copy)]
pub struct Delivery {
    pub zone: Name,
    pub delivery_start: QuarterHour,
    pub duration_min: u8,
    /// Positive for the buyer.
    pub quantity_mwh: Quantity,
}

pub struct CashEntry {
    pub participant: Name,
    pub kind: &'static str,
    /// The change of the cash balance.
    pub amount: Amount,
    pub reference: String,
    pub trade_side: Option<(Name, Delivery)>,
}

fn create_trade_entry(participant: Name, trade: &Trade) -> CashEntry {
    let &Trade { zone, delivery_start, duration_min, .. } = trade;
    let sign = if participant == trade.buyer { 1 } else { -1 };
    let quantity_mwh = Quantity(sign * trade.quantity_mwh.0);
    let delivery = Delivery { zone, delivery_start, duration_min, quantity_mwh };
    CashEntry {
        participant,
        kind: "trade",
        amount: Amount(-i128::from(sign) * trade.compute_amount().0),
        reference: trade.trade_id.to_string(),
        trade_side: Some((trade.get_other_party(participant), delivery)),
    }
}

fn convert_clearing_entry(participant: Name, entry: &ClearingEntry) -> Option<CashEntry> {
    let (kind, reference) = match &entry.event {
        ClearingEvent::Collateral { .. } => return None,
        ClearingEvent::Cancellation { trade, .. } => {
            let reversed = Trade { quantity_mwh: Quantity(-trade.quantity_mwh.0), ..trade.clone() };
            let (kind, amount) = ("cancellation", entry.cash_change);
            return Some(CashEntry { kind, amount, ..create_trade_entry(participant, &reversed) });
        }
        ClearingEvent::Transfer { reference, .. } => ("transfer", reference.to_string()),
        ClearingEvent::Obligation { reference, .. } => ("obligation", reference.to_string()),
        ClearingEvent::Payment { reference, .. } => ("payment", reference.to_string()),
        ClearingEvent::PaymentReversal { reference, .. } => {
            ("payment_reversal", reference.to_string())
        }
    };
    Some(CashEntry { participant, kind, amount: entry.cash_change, reference, trade_side: None })
}

/// Iterates over everything in `block` that changes the cash or the positions of `participant`.
pub fn iter_cash_entries(
    participant: Name,
    block: &BlockActivity,
) -> impl Iterator<Item = CashEntry> {
    let results = block.results.iter().filter(|result| result.outcome == Outcome::Settled);
    let trades = results.map(|result| &result.trade).filter(move |t| t.has_party(participant));
    let payments = block.transactions.iter().filter_map(|t| t.action.as_payment());
    let payments = payments.map(move |(terms, reference)| {
        let sign = if terms.direction == PaymentDirection::FromParticipant { 1 } else { -1 };
        let (amount, reference) = (Amount(sign * terms.amount.0), reference.to_string());
        CashEntry { participant, kind: "payment", amount, reference, trade_side: None }
    });
    let clearing = block.entries.iter().filter_map(move |e| convert_clearing_entry(participant, e));
    trades.map(move |trade| create_trade_entry(participant, trade)).chain(payments).chain(clearing)
}

/// The changes of the tables `balances` and `positions`.
#[derive(Default)]
pub struct Sums {
    balances: BTreeMap<Name, i128>,
    changes: BTreeMap<(Name, Name), Vec<PositionChange>>,
}

impl Sums {
    pub fn add_entry(&mut self, participant: Name, amount: Amount, delivery: Option<Delivery>) {
        *self.balances.entry(participant).or_default() += amount.0;
        if let Some(Delivery { zone, delivery_start, duration_min, quantity_mwh }) = delivery {
            let change =
                PositionChange { zone_index: 0, delivery_start, duration_min, quantity_mwh };
            self.changes.entry((participant, zone)).or_default().push(change);
        }
    }

    pub fn iter_balances(&self) -> impl Iterator<Item = (Name, Amount)> {
        self.balances.iter().map(|(&participant, &units)| (participant, Amount(units)))
    }

    /// Yields the participant, the zone, the quarter-hour and the net energy.
    pub fn iter_positions(&self) -> impl Iterator<Item = (Name, Name, QuarterHour, Amount)> {
        self.changes.iter().flat_map(|(&(participant, zone), changes)| {
            let records = sum_position_changes(changes.iter());
            records.map(move |r| (participant, zone, r.delivery_start, r.net_quantity_mwh))
        })
    }
}
