//! Sums cash entries to the changes of balances and positions.

use std::collections::BTreeMap;

use hinterland_types::{
    Amount, Name, PositionChange, Quantity, QuarterHour, TradeRef, sum_position_changes,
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

impl Delivery {
    pub fn for_party(party: Name, trade: TradeRef) -> Self {
        let TradeRef { zone: &zone, delivery_start, duration_min, quantity_mwh, .. } = trade;
        let delivery = Self { zone, delivery_start, duration_min, quantity_mwh };
        if party == *trade.buyer { delivery } else { delivery.to_reversed() }
    }

    pub fn to_reversed(self) -> Self {
        Self { quantity_mwh: Quantity(-self.quantity_mwh.0), ..self }
    }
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
            let records = sum_position_changes(changes.iter()).into_iter();
            records.map(move |r| (participant, zone, r.delivery_start, r.net_quantity_mwh))
        })
    }
}
