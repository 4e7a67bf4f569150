//! The selection of a participant's settled trades.

use std::ops::Range;

use hinterland_types::{DeliveryDay, Height, Name, QuarterHour, Trade, TradeIdentity};

/// Selects the settled trades to which `participant` is a party.
#[derive(Debug, Clone)]
pub struct SettlementQuery {
    pub participant: Name,
    /// The values of `delivery_start`. A node sends all trades of the UTC days that they touch.
    pub deliveries: Range<QuarterHour>,
    /// The last block to cover. The default is the latest.
    pub height: Option<Height>,
    /// Selects only the trades with this identity.
    pub identity: Option<TradeIdentity>,
}

impl SettlementQuery {
    pub(in crate::reader) fn selects_trade(&self, trade: &Trade) -> bool {
        self.deliveries.contains(&trade.delivery_start)
            && trade.has_party(self.participant)
            && self.identity.as_ref().is_none_or(|identity| trade.to_identity() == *identity)
    }

    pub(super) fn touches_day(&self, day: DeliveryDay) -> bool {
        let Range { start, end } = self.deliveries;
        start < end
            && DeliveryDay::containing(start) <= day
            && day <= DeliveryDay::containing(QuarterHour(end.0 - 1))
    }
}
