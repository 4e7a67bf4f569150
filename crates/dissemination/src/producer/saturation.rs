//! Tells whether the links limit the streams, so that a full window would only fill their queues.
//!
//! Faulty relays and slow validators delay chunks too. A smaller window then only lowers the rate, so
//! saturation ends unless the delay falls, and after a lasting fall in the rate.

use std::time::Duration;

use hinterland_types::clock::Instant;

/// At a lower rate, the cause of a delay is more likely a fault than the links.
const MIN_CAPACITY_BYTES_PER_S: usize = 1_000_000;
/// The time in which the queues drain, and the mean delay shows it.
const DRAIN_TIME: Duration = Duration::from_secs(3);
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a smaller window that has not helped stays unused, or one that may be too small in use.
const RETRY_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub(super) struct Sample {
    /// Whether the own stream uses half of its window.
    pub is_busy: bool,
    /// Whether it or another stream may have more to send than the links carry.
    pub has_demand: bool,
    /// Whether its chunks have recently been acknowledged late.
    pub is_delayed: bool,
    /// The rate of all streams together.
    pub bytes_per_s: usize,
}

struct Saturation {
    /// The rate at which it began.
    capacity: usize,
    /// When it ends unless the delay has fallen.
    drain_deadline: Option<Instant>,
    /// When the own stream was last busy, and when the rate was last near `capacity`.
    busy_at: Instant,
    steady_at: Instant,
}

#[derive(Default)]
pub(super) struct SaturationDetector {
    saturation: Option<Saturation>,
    disabled_until: Instant,
}

impl SaturationDetector {
    /// Returns the bytes per second that the links carry, if they are saturated.
    pub fn get_capacity(&self) -> Option<usize> {
        self.saturation.as_ref().map(|saturation| saturation.capacity)
    }

    pub fn record_sample(&mut self, now: Instant, sample: Sample) {
        let Sample { is_busy, has_demand, is_delayed, bytes_per_s } = sample;
        let Some(saturation) = &mut self.saturation else {
            let has_begun = is_busy
                && has_demand
                && is_delayed
                && bytes_per_s >= MIN_CAPACITY_BYTES_PER_S
                && now >= self.disabled_until;
            self.saturation = has_begun.then_some(Saturation {
                capacity: bytes_per_s,
                drain_deadline: Some(now + DRAIN_TIME),
                busy_at: now,
                steady_at: now,
            });
            return;
        };
        saturation.drain_deadline.take_if(|_| !is_delayed);
        if is_busy {
            saturation.busy_at = now;
        }
        if bytes_per_s >= saturation.capacity * 7 / 8 {
            saturation.steady_at = now;
        }
        if saturation.drain_deadline.is_some_and(|deadline| now > deadline) {
            self.disabled_until = now + RETRY_INTERVAL;
        }
        if now < self.disabled_until
            || now > saturation.busy_at + IDLE_TIMEOUT
            || now > saturation.steady_at + RETRY_INTERVAL
            || bytes_per_s > saturation.capacity * 3 / 2
        {
            self.saturation = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Sample =
        Sample { is_busy: true, has_demand: true, is_delayed: true, bytes_per_s: 1_000_000 };
    const DRAINED: Sample = Sample { is_delayed: false, ..FULL };

    /// Returns the seconds at which the links are saturated, with `FULL` at 0 s and then `sample`.
    fn list_saturated_seconds(sample: Sample) -> Vec<u64> {
        let mut detector = SaturationDetector::default();
        let is_saturated = |&time_s: &u64| {
            let now = Instant(Duration::from_secs(time_s));
            detector.record_sample(now, if time_s == 0 { FULL } else { sample });
            detector.get_capacity().is_some()
        };
        (0..26).filter(is_saturated).collect()
    }

    #[test]
    fn saturation_lasts_while_the_smaller_window_keeps_the_rate_without_the_delay() {
        assert_eq!(list_saturated_seconds(DRAINED), Vec::from_iter(0..26));
    }

    #[test]
    fn delay_that_does_not_fall_is_no_saturation_until_the_next_try() {
        assert_eq!(list_saturated_seconds(FULL), [0, 1, 2, 3, 24, 25]);
    }

    #[test]
    fn saturation_ends_with_the_load_or_after_a_change_of_the_rate() {
        assert_eq!(list_saturated_seconds(Sample { is_busy: false, ..DRAINED }), [0, 1]);
        assert_eq!(list_saturated_seconds(Sample { bytes_per_s: 1_500_001, ..DRAINED }), [0]);
        let slower = Sample { bytes_per_s: 800_000, ..DRAINED };
        assert_eq!(list_saturated_seconds(slower), Vec::from_iter(0..=20));
    }
}
