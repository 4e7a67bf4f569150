//! The ranges of `delivery_start` that a block's timestamp implies.

use std::time::Duration;

use hinterland_types::{Chain, Directory, GateExtension, QuarterHour, Slot, Timestamp};

use crate::expiry_hold::ExpiryHold;

const QUARTER_HOURS_PER_DAY: u32 = 96;
/// How long after its `delivery_start` a position stays in the state, in quarter-hours.
const POSITION_RETENTION: u32 = 7 * QUARTER_HOURS_PER_DAY;

#[derive(Debug, Clone, Copy)]
pub struct Cutoffs {
    /// The earliest delivery whose gate is open.
    pub first_open: QuarterHour,
    /// The earliest delivery whose pending confirmations do not expire. It is at most `first_open`.
    pub(crate) first_unexpired: QuarterHour,
    /// The latest delivery within the horizon.
    pub last_open: QuarterHour,
    /// The earliest delivery whose final results are retained.
    pub oldest_result: QuarterHour,
    /// The earliest delivery whose positions are retained.
    pub oldest_position: QuarterHour,
}

impl Cutoffs {
    pub fn new(chain: &Chain, directory: &Directory, slot: Slot) -> Self {
        let timestamp = chain.get_slot_start(slot);
        let parameters = chain.parameters();
        let gate_closure = Duration::from_mins(parameters.gate_closure_min.into());
        let horizon = parameters.delivery_horizon_days * QUARTER_HOURS_PER_DAY;
        let current = QuarterHour::containing(timestamp).0;
        let first_open = QuarterHour::containing(timestamp + gate_closure).0.saturating_add(1);
        let mut cutoffs = Self {
            first_open: QuarterHour(first_open),
            first_unexpired: QuarterHour(first_open),
            last_open: QuarterHour(current.saturating_add(horizon)),
            oldest_result: QuarterHour(first_open.saturating_sub(QuarterHour::RESULT_RETENTION)),
            oldest_position: QuarterHour(current.saturating_sub(POSITION_RETENTION - 1)),
        };
        for extension in &directory.state().gate_extensions {
            if timestamp < extension.closes_at.0 {
                cutoffs.open_gates(extension.first_delivery);
            }
            if is_in_retention(extension, timestamp) {
                cutoffs.oldest_result = cutoffs.oldest_result.min(extension.first_delivery);
            }
        }
        cutoffs
    }

    /// Like `new`, but expiry and retention stay at the slot of `hold`.
    pub(crate) fn with_hold(
        chain: &Chain,
        directory: &Directory,
        slot: Slot,
        hold: Option<ExpiryHold>,
    ) -> Self {
        let current = Self::new(chain, directory, slot);
        hold.map_or(current, |hold| {
            let Self { first_unexpired, oldest_result, .. } =
                Self::new(chain, directory, hold.slot);
            Self { first_unexpired, oldest_result, ..current }
        })
    }

    /// A gate reopens only while its results are retained, or a trade could settle twice.
    pub(crate) fn allows_extension(&self, extension: &GateExtension, timestamp: Timestamp) -> bool {
        extension.closes_at.0 > timestamp && extension.first_delivery >= self.oldest_result
    }

    pub(crate) fn open_gates(&mut self, first_delivery: QuarterHour) {
        self.first_open = self.first_open.min(first_delivery);
        self.first_unexpired = self.first_unexpired.min(first_delivery);
    }
}

/// Returns whether the results of the deliveries that `extension` covers are retained because of it.
pub(crate) fn is_in_retention(extension: &GateExtension, timestamp: Timestamp) -> bool {
    let retention = Duration::from_millis(QuarterHour::LENGTH_MS) * QuarterHour::RESULT_RETENTION;
    timestamp < extension.closes_at.0 + retention
}
