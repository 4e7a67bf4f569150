//! The limits under which the ledger postpones the expiry of pending confirmations.

use std::time::Duration;

use crate::{Chain, Slot};

/// The greatest number of confirmations that expire in one block. The others carry over.
pub const MAX_EXPIRIES_PER_BLOCK: usize = 10_000;
/// The time of empty slots from which any gap is an outage. Producers refuse writes after it.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// A hold is counted in blocks, so that a further outage does not consume it.
const HOLD_DURATION: Duration = Duration::from_secs(10);
const MIN_HOLD_BLOCK_COUNT: u64 = 2;

impl Chain {
    /// Returns whether the gap between a block in `slot` and its parent is an outage by its length.
    pub fn is_outage(&self, parent_slot: Slot, slot: Slot) -> bool {
        self.get_slot_start(slot) >= self.get_slot_start(parent_slot.next()) + MIN_OUTAGE_DURATION
    }

    /// Returns the number of blocks after an outage for which expiry is suspended.
    pub fn count_expiry_hold_blocks(&self) -> u64 {
        (HOLD_DURATION.as_millis() as u64)
            .div_ceil(self.parameters().block_interval_ms)
            .max(MIN_HOLD_BLOCK_COUNT)
    }
}
