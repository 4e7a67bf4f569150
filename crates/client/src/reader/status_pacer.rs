//! Paces the status requests of one round. If all started at once on a slow link, no handshake would
//! end before the timeout. So each answer starts as many as keep the latency below that timeout.

use std::time::Duration;

const INITIAL_REQUEST_COUNT: f64 = 8.0;
/// The target latency, as a share of the timeout.
const TARGET_SHARE: f64 = 0.8;
/// The timeout is at least this multiple of the least latency, so that requests double on a distant link.
const MIN_LATENCY_FACTOR: f64 = 2.0 / TARGET_SHARE;

pub(super) struct StatusPacer {
    /// The number of requests that may start now.
    credit: f64,
    min_timeout: Duration,
    min_latency: Option<Duration>,
}

impl StatusPacer {
    /// With `is_link_fast`, all requests may start at once.
    pub fn new(min_timeout: Duration, is_link_fast: bool) -> Self {
        let credit = if is_link_fast { f64::INFINITY } else { INITIAL_REQUEST_COUNT };
        Self { credit, min_timeout, min_latency: None }
    }

    /// Returns the silence after which the round ends.
    pub fn get_timeout(&self) -> Duration {
        self.min_timeout.max(self.min_latency.unwrap_or_default().mul_f64(MIN_LATENCY_FACTOR))
    }

    /// Returns the number of requests to start, which is at most `max_count`.
    pub fn take_requests(&mut self, max_count: usize) -> usize {
        let count = max_count.min(self.credit as usize);
        self.credit -= count as f64;
        count
    }

    /// `latency` is `None` for a failure, which says nothing about the link.
    pub fn record_answer(&mut self, latency: Option<Duration>) {
        self.min_latency = self.min_latency.into_iter().chain(latency).min();
        let compute_gain = |latency| TARGET_SHARE * self.get_timeout().div_duration_f64(latency);
        self.credit += latency.map_or(1.0, compute_gain);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of consecutive waves in which 100 requests start, if a third stay silent.
    fn count_waves(latency_ms: u64) -> usize {
        let mut pacer = StatusPacer::new(Duration::from_millis(2_500), false);
        let mut started_count = 0;
        let has_started_all = |_: &usize| {
            let count = pacer.take_requests(100 - started_count);
            started_count += count;
            for _ in 0..count * 2 / 3 {
                pacer.record_answer(Some(Duration::from_millis(latency_ms)));
            }
            started_count == 100
        };
        (1..100).find(has_started_all).unwrap()
    }

    #[test]
    fn pacing_adds_few_waves_on_a_fast_link() {
        assert_eq!([10, 150, 450].map(count_waves), [2, 3, 4]);
        assert!(count_waves(1_200) <= 7);
    }
}
