//! Tells a lost chunk from one that waits in a relay's queue.
//!
//! A relay's copy is *late* if the node already knew that the chunk exists, and its *lateness* is the time
//! since then. Queues delay most relays, whereas retransmissions and faults affect a minority, so the
//! repair delay follows the median relay. `journal/data-path/repair-delay.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{NodeId, ProducerIndex};

const MIN_REPAIR_DELAY: Duration = Duration::from_millis(20);
/// The transport drops a chunk that has been queued for this long.
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(1);
/// If lateness is distributed exponentially, 1/16 of the late copies exceed this multiple of the median.
const LATENESS_FACTOR: u32 = 4;
/// The estimate rises at once, and falls by this fraction with each copy.
const DECAY_DIVISOR: u32 = 512;
/// A relay that has not been late for this long has no queue.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct ReorderingEstimator {
    /// The arrival and the lateness of each relay's latest late copy.
    samples: BTreeMap<NodeId, (Instant, Duration)>,
    median_lateness: Duration,
    /// The greatest lateness of each producer's chunks. It falls like the median.
    peak_latenesses: BTreeMap<ProducerIndex, Duration>,
}

impl ReorderingEstimator {
    pub fn median_lateness(&self) -> Duration {
        self.median_lateness
    }

    /// Returns how long a missing chunk counts as merely queued.
    pub fn get_repair_delay(&self) -> Duration {
        MIN_REPAIR_DELAY + self.median_lateness * LATENESS_FACTOR
    }

    /// Returns the repair delay for the chunks of `producer`. Another producer can make every relay look
    /// late, by naming its chunks before it sends them.
    pub fn get_stream_repair_delay(&self, producer: ProducerIndex) -> Duration {
        let peak_lateness = self.peak_latenesses.get(&producer).copied().unwrap_or_default();
        MIN_REPAIR_DELAY + self.median_lateness.min(peak_lateness) * LATENESS_FACTOR
    }

    /// Records a forwarded chunk of `producer`, if `sender` is one of the `relays` of the node's group.
    pub fn record_copy(
        &mut self,
        now: Instant,
        relays: &[NodeId],
        sender: NodeId,
        producer: ProducerIndex,
        lateness: Duration,
    ) {
        if !relays.contains(&sender) {
            return;
        }
        self.median_lateness -= self.median_lateness / DECAY_DIVISOR;
        let max_lateness = (MAX_REPAIR_DELAY - MIN_REPAIR_DELAY) / LATENESS_FACTOR;
        let peak = self.peak_latenesses.entry(producer).or_default();
        *peak = lateness.clamp(*peak - *peak / DECAY_DIVISOR, max_lateness);
        if lateness.is_zero() {
            return;
        }
        self.samples.insert(sender, (now, lateness));
        self.samples.retain(|_, (arrived_at, _)| now < *arrived_at + SAMPLE_LIFETIME);
        let mut values: Vec<_> = self.samples.values().map(|&(_, lateness)| lateness).collect();
        if let Some(index) = values.len().checked_sub(relays.len() / 2 + 1) {
            let lateness = *values.select_nth_unstable(index).1;
            self.median_lateness = lateness.clamp(self.median_lateness, max_lateness);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use hinterland_types::Role;

    use super::*;

    /// Returns the repair delay in ms after rotations through 25 relays. In each of them, the relays at
    /// the given indexes are 100 ms late.
    fn compute_delay_ms(late_relays: &[Range<u16>], rotation_ms: u64) -> u128 {
        let relays: Vec<_> = (0..25).map(|index| NodeId::new(Role::Validator, index)).collect();
        let mut estimator = ReorderingEstimator::default();
        for (rotation, late_indexes) in (0..).zip(late_relays) {
            let now = Instant(Duration::from_millis(rotation * rotation_ms));
            for &relay in &relays {
                let lateness =
                    Duration::from_millis(100) * u32::from(late_indexes.contains(&relay.index));
                estimator.record_copy(now, &relays, relay, ProducerIndex(0), lateness);
            }
        }
        estimator.get_repair_delay().as_millis()
    }

    #[test]
    fn only_a_majority_of_the_relays_lengthens_the_repair_delay() {
        assert_eq!(compute_delay_ms(&vec![0..12; 100], 100), 20);
        assert_eq!(compute_delay_ms(&[0..12, 24..25], 100), 420);
    }

    #[test]
    fn old_late_copies_do_not_count() {
        assert_eq!(compute_delay_ms(&[0..12, 24..25], 4_000), 20);
    }

    #[test]
    fn repair_delay_returns_to_its_minimum_once_the_queues_are_empty() {
        assert_eq!(compute_delay_ms(&[vec![0..25; 2], vec![0..0; 130]].concat(), 100), 20);
    }
}
