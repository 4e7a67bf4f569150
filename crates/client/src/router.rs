//! What the client has observed of each producer, and the selection of one for a request.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{Chain, EpochRegistry, ProducerIndex, Role, Slot};

use crate::probe::{CONNECTION_COUNT, Probe};

/// The limit on unanswered requests to one producer. Each occupies a connection.
const MAX_WINDOW: usize = 64;
const SAMPLE_COUNT: usize = 5;
/// A producer that was slow may get no further request, so its samples must expire.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// Short enough to keep the connections open if a producer's slots are up to 10 s apart.
const PROBE_INTERVAL: Duration = Duration::from_secs(8);
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(10);
const ACKNOWLEDGEMENT_MARGIN: Duration = Duration::from_millis(50);
/// About the time that a producer takes to pass a batch on.
const FORWARDING_MARGIN: Duration = Duration::from_millis(10);
/// Covers the timer's resolution of 1 ms, and the queue that forms when every client flushes at once.
const FLUSH_MARGIN: Duration = Duration::from_millis(4);
/// The time for which a producer gets no request after it failed or refused one.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The time for which other producers are preferred after a failure or a timeout.
const FAILURE_AVOIDANCE: Duration = Duration::from_secs(2);
/// The same after a producer's block omitted a batch. It doubles with each repetition.
const CENSORSHIP_AVOIDANCE: Duration = Duration::from_secs(10);
const MAX_CENSORSHIP_DOUBLINGS: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reply {
    Accepted,
    /// Status 429.
    Overloaded,
    /// No connection or any other status. It says nothing about the batch.
    Failed,
}

#[derive(Default)]
struct ProducerState {
    round_trips: VecDeque<Duration>,
    sampled_at: Option<Instant>,
    probe: Option<Probe>,
    probed_at: Option<Instant>,
    request_count: usize,
    /// The unanswered requests that have timed out. The producer gets no other meanwhile.
    overdue_count: usize,
    window: usize,
    retry_at: Option<Instant>,
    avoided_until: Option<Instant>,
    omission_count: u32,
}

impl ProducerState {
    fn with_initial_window() -> Self {
        Self { window: MAX_WINDOW / 4, ..Default::default() }
    }

    fn is_available(&self, now: Instant) -> bool {
        self.overdue_count == 0 && self.retry_at <= Some(now)
    }

    fn avoid_until(&mut self, deadline: Instant) {
        self.avoided_until = self.avoided_until.max(Some(deadline));
    }
}

pub(crate) struct Router {
    epochs: EpochRegistry,
    chain: Arc<Chain>,
    /// Includes those that have left, which may still answer a request.
    producers: BTreeMap<ProducerIndex, ProducerState>,
    /// Stands in for the round trip of a producer that has not answered yet.
    last_round_trip: Duration,
    last_request_at: Option<Instant>,
}

impl Router {
    pub fn new(epochs: EpochRegistry) -> Self {
        let (chain, producers) = (epochs.get_chain(), BTreeMap::new());
        let mut router = Self {
            epochs,
            chain,
            producers,
            last_round_trip: INITIAL_ROUND_TRIP,
            last_request_at: None,
        };
        router.follow_epoch();
        router
    }

    /// Switches to the producers of the latest known epoch.
    pub fn follow_epoch(&mut self) {
        let latest = self.epochs.get_chain();
        if !self.producers.is_empty() && latest.epoch() == self.chain.epoch() {
            return;
        }
        self.chain = latest;
        for producer in self.list_producers() {
            self.get_state_mut(producer);
        }
    }

    /// Uses the router's epoch, because another task may add a later one between two calls.
    pub fn get_primary(&self, slot: Slot) -> ProducerIndex {
        self.chain.get_producer(slot, 0)
    }

    pub fn list_producers(&self) -> Vec<ProducerIndex> {
        self.chain.iter_node_ids(Role::Producer).filter_map(|node| node.as_producer()).collect()
    }

    /// Returns the available producer with the lowest rank in `slot` that `is_excluded` does not
    /// name. An avoided producer is selected only if there is no other.
    pub fn select_producer(
        &self,
        now: Instant,
        slot: Slot,
        is_excluded: impl Fn(ProducerIndex) -> bool,
    ) -> Option<ProducerIndex> {
        (0..self.chain.count_nodes(Role::Producer) as u16)
            .map(|rank| self.chain.get_producer(slot, rank))
            .filter(|&producer| {
                self.get_state(producer).is_available(now) && !is_excluded(producer)
            })
            .min_by_key(|&producer| self.get_state(producer).avoided_until > Some(now))
    }

    /// Returns whether a batch that leaves `time_left` before a slot may reach the primary too late
    /// through `producer`, when it would be sooner through the nearest one.
    pub fn may_forward_late(&self, producer: ProducerIndex, time_left: Duration) -> bool {
        let delays = self.list_producers().into_iter().map(|other| self.get_one_way_delay(other));
        let (minimum, maximum) = delays.fold((Duration::MAX, Duration::ZERO), |range, delay| {
            (range.0.min(delay), range.1.max(delay))
        });
        let delay = self.get_one_way_delay(producer);
        delay > minimum + FORWARDING_MARGIN && time_left < delay + maximum + FORWARDING_MARGIN
    }

    pub fn has_capacity(&self, producer: ProducerIndex) -> bool {
        self.get_state(producer).request_count < self.get_state(producer).window
    }

    /// Returns the next time after `now` at which a producer becomes available.
    pub fn get_next_retry(&self, now: Instant) -> Option<Instant> {
        self.producers.values().filter_map(|state| state.retry_at).filter(|&at| at > now).min()
    }

    /// Allows a second round trip, which a new TCP connection needs.
    pub fn get_acknowledgement_timeout(&self, producer: ProducerIndex) -> Duration {
        2 * self.get_round_trips(producer).1 + ACKNOWLEDGEMENT_MARGIN
    }

    /// Returns the timeout of a request that leaves now. If the connections that a probe opens are
    /// all busy, it allows a third round trip for a TLS handshake.
    pub fn get_request_timeout(&self, producer: ProducerIndex) -> Duration {
        let may_connect = self.get_state(producer).request_count >= CONNECTION_COUNT;
        let handshake_time = self.get_round_trips(producer).0 * u32::from(may_connect);
        self.get_acknowledgement_timeout(producer) + handshake_time
    }

    /// Returns how long before its slot a batch must leave: the usual acknowledgement time, less
    /// the time that the acknowledgement travels, on the producer's clock.
    pub fn get_flush_lead(&self, producer: ProducerIndex) -> Duration {
        let (minimum, median) = self.get_round_trips(producer);
        median - minimum / 2 + FLUSH_MARGIN + self.get_clock_offset(producer)
    }

    pub fn get_one_way_delay(&self, producer: ProducerIndex) -> Duration {
        self.get_round_trips(producer).0 / 2
    }

    pub fn get_clock_offset(&self, producer: ProducerIndex) -> Duration {
        self.get_state(producer).probe.map_or(Duration::ZERO, |probe| probe.clock_offset)
    }

    /// Returns whether `producer` is to be probed now. An idle client lets its connections close.
    pub fn take_due_probe(&mut self, producer: ProducerIndex, now: Instant) -> bool {
        let is_active = self.last_request_at.is_some_and(|at| now < at + MAX_IDLE_TIME);
        let state = self.get_state_mut(producer);
        let is_due = state.probed_at.is_none_or(|at| is_active && at + PROBE_INTERVAL <= now);
        if is_due {
            state.probed_at = Some(now);
        }
        is_due
    }

    pub fn record_probe(&mut self, producer: ProducerIndex, probe: Probe) {
        self.get_state_mut(producer).probe = Some(probe);
    }

    pub fn record_request(&mut self, producer: ProducerIndex) {
        self.get_state_mut(producer).request_count += 1;
    }

    pub fn record_timeout(&mut self, producer: ProducerIndex, now: Instant) {
        let state = self.get_state_mut(producer);
        state.overdue_count += 1;
        state.avoid_until(now + FAILURE_AVOIDANCE);
    }

    pub fn record_reply(
        &mut self,
        producer: ProducerIndex,
        reply: Reply,
        sent_at: Instant,
        received_at: Instant,
        was_overdue: bool,
    ) {
        if reply == Reply::Overloaded {
            // Producers forward batches to each other, so their queues fill together.
            self.producers.values_mut().for_each(|state| state.window = 1);
        }
        self.last_request_at = Some(sent_at);
        let state = self.get_state_mut(producer);
        state.request_count -= 1;
        state.overdue_count -= usize::from(was_overdue);
        if reply != Reply::Accepted {
            state.window = 1;
            state.retry_at = Some(received_at + RETRY_DELAY);
            if reply == Reply::Failed {
                state.avoid_until(received_at + FAILURE_AVOIDANCE);
            }
            return;
        }
        state.window = MAX_WINDOW.min(state.window + 1);
        self.record_round_trip(
            producer,
            received_at.saturating_duration_since(sent_at),
            received_at,
        );
    }

    fn record_round_trip(&mut self, producer: ProducerIndex, round_trip: Duration, now: Instant) {
        // The late reply of a producer that was paused must not move the flushes seconds ahead.
        self.last_round_trip = round_trip.min(self.get_acknowledgement_timeout(producer));
        for state in self.producers.values_mut() {
            if state.sampled_at.take_if(|at| *at + SAMPLE_LIFETIME < now).is_some() {
                state.round_trips.clear();
            }
        }
        let sample = self.last_round_trip;
        let state = self.get_state_mut(producer);
        state.round_trips.truncate(SAMPLE_COUNT - 1);
        state.round_trips.push_front(sample);
        state.sampled_at = Some(now);
    }

    /// Records that a block of `producer` omitted a batch that it had acknowledged in time.
    pub fn record_omission(&mut self, producer: ProducerIndex, now: Instant) {
        let state = self.get_state_mut(producer);
        // The first omission is often a batch that arrived just after the block was sealed.
        let avoidance = match state.omission_count.checked_sub(1) {
            None => FAILURE_AVOIDANCE,
            Some(count) => CENSORSHIP_AVOIDANCE * (1 << count.min(MAX_CENSORSHIP_DOUBLINGS)),
        };
        state.omission_count = state.omission_count.saturating_add(1);
        state.avoid_until(now + avoidance);
    }

    /// Records that a block of `producer` executed a batch that it had acknowledged.
    pub fn record_inclusion(&mut self, producer: ProducerIndex) {
        self.get_state_mut(producer).omission_count = 0;
    }

    /// Returns the minimum and the median of the recent round trips.
    fn get_round_trips(&self, producer: ProducerIndex) -> (Duration, Duration) {
        let state = self.get_state(producer);
        let mut samples = Vec::from(state.round_trips.clone());
        // A probe is faster than a batch, so it only outweighs a single sample, which may be one
        // of a new connection.
        samples.extend(state.probe.map(|probe| probe.round_trip).filter(|_| samples.len() < 2));
        samples.sort();
        match samples.first() {
            Some(&minimum) => (minimum, samples[(samples.len() - 1) / 2]),
            None => (self.last_round_trip, self.last_round_trip),
        }
    }

    fn get_state(&self, producer: ProducerIndex) -> &ProducerState {
        &self.producers[&producer]
    }

    fn get_state_mut(&mut self, producer: ProducerIndex) -> &mut ProducerState {
        self.producers.entry(producer).or_insert_with(ProducerState::with_initial_window)
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::testing::Fixture;

    use super::*;

    #[test]
    fn a_late_reply_raises_the_flush_lead_by_little_and_not_for_long() {
        let (mut router, start) =
            (Router::new(EpochRegistry::new(Fixture::default().chain)), Instant::now());
        let exchange = |router: &mut Router, index, sent_ms, received_ms| {
            let (producer, get_instant) =
                (ProducerIndex(index), |ms| start + Duration::from_millis(ms));
            router.record_request(producer);
            router.record_reply(
                producer,
                Reply::Accepted,
                get_instant(sent_ms),
                get_instant(received_ms),
                false,
            );
        };
        exchange(&mut router, 0, 0, 2_000);
        assert_eq!(router.get_flush_lead(ProducerIndex(0)), Duration::from_millis(39));
        exchange(&mut router, 1, 13_000, 13_002);
        assert_eq!(router.get_flush_lead(ProducerIndex(0)), Duration::from_millis(5));
    }
}
