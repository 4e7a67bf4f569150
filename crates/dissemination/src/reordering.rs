//! Tells a lost chunk from one that waits in a relay's queue.
//!
//! The *lateness* of a relay's copy is the time since the node learned that the chunk exists. Queues
//! delay consecutive copies of many relays. A retransmission delays one copy, and at most a third of the
//! relays are faulty. The repair delay therefore follows the lateness that more than a third of the relays
//! have reached twice in a row. `journal/repair-delay.md` has the measurements behind the constants.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_types::NodeId;
use hinterland_types::clock::Instant;

const MIN_REPAIR_DELAY: Duration = Duration::from_millis(20);
/// The transport drops a chunk that has been queued for this long.
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(1);
/// If lateness is distributed exponentially, 1% of the copies exceed this multiple of what a third exceed.
const LATENESS_FACTOR: u32 = 4;
/// The estimate rises at once, and falls by this fraction with each copy.
const DECAY_DIVISOR: u32 = 512;
/// A relay that has forwarded nothing for this long has no queue.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);

/// The latest copy of one relay.
struct Sample {
    arrived_at: Instant,
    lateness: Duration,
    /// The lesser of `lateness` and that of the previous copy.
    repeated_lateness: Duration,
}

#[derive(Default)]
pub(crate) struct ReorderingEstimator {
    /// Holds only the relays whose latest copy was late.
    samples: BTreeMap<NodeId, Sample>,
    common_lateness: Duration,
}

impl ReorderingEstimator {
    /// Returns how long a missing chunk counts as merely queued.
    pub fn get_repair_delay(&self) -> Duration {
        MIN_REPAIR_DELAY + self.common_lateness * LATENESS_FACTOR
    }

    /// Records a forwarded chunk, if `sender` is one of the `relays` of the node's group.
    pub fn record_copy(
        &mut self,
        now: Instant,
        relays: &[NodeId],
        sender: NodeId,
        lateness: Duration,
    ) {
        if !relays.contains(&sender) {
            return;
        }
        self.common_lateness -= self.common_lateness / DECAY_DIVISOR;
        let previous = self.samples.remove(&sender);
        if lateness.is_zero() {
            return;
        }
        let repeated_lateness = previous.map_or(Duration::ZERO, |last| last.lateness.min(lateness));
        self.samples.insert(sender, Sample { arrived_at: now, lateness, repeated_lateness });
        self.samples.retain(|_, sample| now < sample.arrived_at + SAMPLE_LIFETIME);
        let mut values: Vec<_> = self.samples.values().map(|s| s.repeated_lateness).collect();
        if let Some(index) = values.len().checked_sub(relays.len() / 3 + 1) {
            let lateness = *values.select_nth_unstable(index).1;
            let max_lateness = (MAX_REPAIR_DELAY - MIN_REPAIR_DELAY) / LATENESS_FACTOR;
            self.common_lateness = lateness.clamp(self.common_lateness, max_lateness);
        }
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::Role;

    use super::*;

    /// Returns the repair delay in ms after rotations through 25 relays. In each of them, the given number
    /// of relays are 100 ms late.
    fn compute_delay_ms(late_counts: &[u16]) -> u128 {
        let relays: Vec<_> = (0..25).map(|index| NodeId::new(Role::Validator, index)).collect();
        let mut estimator = ReorderingEstimator::default();
        for (rotation, &late_count) in (0..).zip(late_counts) {
            let now = Instant(Duration::from_millis(rotation * 100));
            for &relay in &relays {
                let lateness = Duration::from_millis(100) * u32::from(relay.index < late_count);
                estimator.record_copy(now, &relays, relay, lateness);
            }
        }
        estimator.get_repair_delay().as_millis()
    }

    #[test]
    fn only_more_than_a_third_of_the_relays_lengthen_the_repair_delay() {
        assert_eq!(compute_delay_ms(&[8; 100]), 20);
        assert_eq!(compute_delay_ms(&[9; 2]), 407);
    }

    #[test]
    fn isolated_late_copies_do_not_lengthen_the_repair_delay() {
        assert_eq!(compute_delay_ms(&[25, 0, 25, 0, 25]), 20);
    }

    #[test]
    fn repair_delay_returns_to_its_minimum_once_the_queues_are_empty() {
        assert_eq!(compute_delay_ms(&[&[25; 2][..], &[0; 130]].concat()), 20);
    }
}
