//! The times at which trades of given deliveries can settle.

use std::ops::Range;

use crate::{Chain, MAX_GATE_EXTENSION, QuarterHour, Timestamp};

const QUARTER_HOURS_PER_DAY: u32 = 96;

impl Chain {
    /// Returns the timestamps of the blocks that can settle a trade whose `delivery_start` is in
    /// `deliveries`: from their entry into the delivery horizon until no extension keeps a gate open.
    pub fn get_trading_window(&self, deliveries: &Range<QuarterHour>) -> Range<Timestamp> {
        let horizon = self.parameters().delivery_horizon_days * QUARTER_HOURS_PER_DAY;
        let start = QuarterHour(deliveries.start.0.saturating_sub(horizon)).start();
        start..deliveries.end.start() + MAX_GATE_EXTENSION
    }
}
