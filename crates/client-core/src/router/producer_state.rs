//! What the client has observed of one producer: its distance, its refusals and its faults.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::{Rng, RngExt};

use crate::probe::{NEGLIGIBLE_ROUND_TRIP, Probe};

/// The limits on unanswered requests. Each occupies a connection.
const INITIAL_WINDOW: usize = 4;
const MAX_WINDOW: usize = 64;
const SAMPLE_COUNT: usize = 5;
/// A producer that was slow may get no further request, so its samples must expire.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// A queue at either end lengthens every sample while it lasts, so the distance is the shortest round
/// trip of this many probes, which span about 100 s, and of the acknowledgements between them.
const DISTANCE_PROBE_COUNT: usize = 8;
/// The bounds on the backoff after status 429. The delay is random between half of it and all of it.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The time for which a producer gets no request after it failed one.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The time for which other producers are preferred after a failure or a timeout.
const FAILURE_AVOIDANCE: Duration = Duration::from_secs(2);
/// The same after a second batch in a row was omitted. It doubles with each repetition.
const CENSORSHIP_AVOIDANCE: Duration = Duration::from_secs(10);
const MAX_CENSORSHIP_DOUBLINGS: u32 = 5;
/// After large blocks the avoidance starts this many doublings lower, because the stream may only lag, and
/// the others then have to carry its load.
const LAG_HALVING_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct ProducerState {
    /// The acknowledgement times of the latest small batches, newest first.
    samples: VecDeque<Duration>,
    sampled_at: Option<Instant>,
    /// The latest two probes, because one may have met a busy producer or opened a connection.
    probes: [Option<Probe>; 2],
    /// The shortest round trip from each of the latest probes until the next, newest first.
    distances: VecDeque<Duration>,
    /// When the latest probe started, and the interval until the next.
    pub probe_timer: Option<(Instant, Duration)>,
    /// Includes the probes that have failed.
    pub probe_count: u32,
    pub request_count: usize,
    /// The unanswered requests that have timed out. The producer gets no other meanwhile.
    pub overdue_count: usize,
    /// The limit on `request_count`, if it differs from `INITIAL_WINDOW`.
    window: Option<usize>,
    backoff: Duration,
    refused_at: Option<Instant>,
    pub retry_at: Option<Instant>,
    avoided_until: Option<Instant>,
    pub omission_count: u32,
    /// Whether the latest request was abandoned, and no probe has been answered since.
    pub is_silent: bool,
}

impl ProducerState {
    pub fn is_available(&self, now: Instant) -> bool {
        self.overdue_count == 0 && self.retry_at <= Some(now)
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.is_silent || self.avoided_until > Some(now)
    }

    /// A client with a backlog is refused again within `MAX_BACKOFF`.
    pub fn is_refusing(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|refused_at| now < refused_at + 2 * MAX_BACKOFF)
    }

    pub fn has_capacity(&self) -> bool {
        self.request_count < self.get_window()
    }

    fn get_window(&self) -> usize {
        self.window.unwrap_or(INITIAL_WINDOW)
    }

    /// Clients that start together delay each other's first probes, which makes their flushes early.
    pub fn is_doubtful(&self) -> bool {
        self.probe_count <= 2 && self.get_distance() >= Some(NEGLIGIBLE_ROUND_TRIP)
    }

    /// Returns the round trip without queues, once the producer has answered a probe.
    pub fn get_distance(&self) -> Option<Duration> {
        self.distances.iter().copied().min()
    }

    /// Leaves out the part that a queue before the producer's reading of its clock can explain.
    pub fn get_clock_offset(&self) -> Duration {
        let Some(probe) = self.probes.into_iter().flatten().min() else { return Duration::ZERO };
        let queue_time = probe.round_trip - self.get_distance().unwrap_or(probe.round_trip);
        probe.clock_offset.saturating_sub(queue_time / 2)
    }

    /// Never exceeds the acknowledgement time.
    pub fn get_round_trip(&self) -> Option<Duration> {
        self.samples.iter().copied().chain(self.get_distance()).min()
    }

    /// Returns the median acknowledgement time. A single sample may be one of a new connection.
    pub fn get_acknowledgement_time(&self) -> Option<Duration> {
        let count = self.samples.len();
        let mut samples: [_; SAMPLE_COUNT] =
            std::array::from_fn(|index| self.samples.get(index).copied().unwrap_or(Duration::MAX));
        samples.sort_unstable();
        (count > 1).then(|| samples[(count - 1) / 2])
    }

    pub fn record_probe(&mut self, probe: Probe) {
        self.is_silent = false;
        self.probes = [Some(probe), self.probes[0]];
        self.distances.truncate(DISTANCE_PROBE_COUNT - 1);
        self.distances.push_front(probe.round_trip);
    }

    pub fn record_sample(&mut self, sample: Duration, now: Instant) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        self.sampled_at = Some(now);
        if let Some(distance) = self.distances.front_mut() {
            *distance = sample.min(*distance);
        }
    }

    pub fn remove_expired_samples(&mut self, now: Instant) {
        if self.sampled_at.take_if(|at| *at + SAMPLE_LIFETIME < now).is_some() {
            self.samples.clear();
        }
    }

    /// The window grows only while it is full, so a client opens no more connections than it needs.
    pub fn record_acceptance(&mut self) {
        self.backoff /= 2;
        if !self.has_capacity() && self.backoff < MIN_BACKOFF {
            self.window = Some(MAX_WINDOW.min(self.get_window() + 1));
        }
    }

    /// The refusals of concurrent requests count as one.
    pub fn record_refusal(&mut self, sent_at: Instant, now: Instant, random: &mut impl Rng) {
        if self.refused_at <= Some(sent_at) {
            self.backoff = (2 * self.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
            self.window = Some(self.get_window().div_ceil(2));
            self.retry_at = Some(now + random.random_range(self.backoff / 2..=self.backoff));
            self.refused_at = Some(now);
        }
    }

    pub fn record_failure(&mut self, now: Instant) {
        self.window = Some(1);
        self.retry_at = Some(now + RETRY_DELAY);
        self.avoid_until(now + FAILURE_AVOIDANCE);
    }

    pub fn record_timeout(&mut self, now: Instant) {
        self.overdue_count += 1;
        self.avoid_until(now + FAILURE_AVOIDANCE);
    }

    /// One omission proves nothing: the batch may have been late, or another producer at fault.
    pub fn record_omission(&mut self, now: Instant, may_lag: bool) {
        if let Some(count) = self.omission_count.checked_sub(1) {
            let halving_count = LAG_HALVING_COUNT * u32::from(may_lag);
            let factor = 1 << count.min(MAX_CENSORSHIP_DOUBLINGS + halving_count);
            self.avoid_until(now + CENSORSHIP_AVOIDANCE * factor / (1 << halving_count));
        }
        self.omission_count = self.omission_count.saturating_add(1);
    }

    fn avoid_until(&mut self, deadline: Instant) {
        self.avoided_until = self.avoided_until.max(Some(deadline));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avoidance_starts_lower_after_large_blocks_and_reaches_the_same_limit() {
        let now = Instant::now();
        let compute_avoidance_ms = |omission_count, may_lag| {
            let mut state = ProducerState::default();
            (0..omission_count).for_each(|_| state.record_omission(now, may_lag));
            (state.avoided_until.unwrap() - now).as_millis()
        };
        assert_eq!([2, 20].map(|count| compute_avoidance_ms(count, false)), [10_000, 320_000]);
        assert_eq!([2, 20].map(|count| compute_avoidance_ms(count, true)), [1_250, 320_000]);
    }
}
