//! One measurement of the round trip to a node and of its clock.

use std::time::{Duration, Instant};

use hinterland_types::Timestamp;

use crate::clock::Now;

/// Round trips that differ by less than this count as equal, and a shorter one is within a site.
pub const NEAR_ROUND_TRIP: Duration = Duration::from_millis(10);
/// After a shorter round trip, no further sample would change a decision.
pub const NEGLIGIBLE_ROUND_TRIP: Duration = Duration::from_millis(2);
/// Limits the delay that a producer with a wrong clock adds to the trades of its slots.
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(250);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe {
    /// On an open connection.
    pub round_trip: Duration,
    /// How far the node's clock is ahead of the client's. A clock that is behind counts as zero, so
    /// that an error of measurement never makes a flush late.
    pub clock_offset: Duration,
    /// The node's claim of the current setting.
    pub network_delay_ms: u64,
}

impl Probe {
    /// `node_time` and `network_delay_ms` are from the status that the node returned.
    pub fn new(
        sent: Now,
        received_at: Instant,
        node_time: Timestamp,
        network_delay_ms: u64,
    ) -> Self {
        let round_trip = received_at.saturating_duration_since(sent.instant);
        let offset =
            Duration::from_millis(node_time.0).saturating_sub(sent.estimate + round_trip / 2);
        Self { round_trip, clock_offset: offset.min(MAX_CLOCK_OFFSET), network_delay_ms }
    }
}
