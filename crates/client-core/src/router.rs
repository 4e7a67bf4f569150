//! Selects the producer for a batch, and estimates how long the batch takes to reach a block.
//!
//! Every producer streams its batches to all nodes, so any of them can deliver a batch to the
//! producer of a block. A near one is the fastest, and all together have the most bandwidth.

mod producer_state;
mod uplink;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{Chain, EpochRegistry, MAX_BATCH_CONFIRMATIONS, ProducerIndex, Role, Slot};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};

use self::producer_state::ProducerState;
use self::uplink::Uplink;
use crate::probe::{NEAR_ROUND_TRIP, Probe};

/// About as many confirmations fill one chunk of a stream, and TCP's initial congestion window.
pub const SMALL_BATCH_CONFIRMATIONS: usize = 200;
/// Shorter than the idle timeout, so an active client keeps one connection to each producer.
const PROBE_INTERVALS: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(16);
/// A doubtful probe is repeated after 1 to 2 s, and then after 2 to 4 s.
const DOUBTFUL_INTERVAL_DIVISOR: u32 = 8;
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(10);
/// The time after which a request is abandoned. Its batch is resent much earlier.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const ACKNOWLEDGEMENT_MARGIN: Duration = Duration::from_millis(50);
/// Added to the timeout of a full batch. It belongs to a backlog, which a resend only lengthens.
const BACKLOG_MARGIN: Duration = Duration::from_secs(1);
/// Added to the timeout in a busy network, where an acknowledgement queues behind chunks and feeds.
const BUSY_MARGIN: Duration = Duration::from_millis(120);
/// The limit on the margin that timeouts get after they have proven too short.
const MAX_LOAD_MARGIN: Duration = Duration::from_secs(1);
/// Each block lowers that margin by one part in this number.
const LOAD_MARGIN_DECAY_DIVISOR: u32 = 8;
/// The least spare time of a route through a distant producer.
const QUEUE_MARGIN: Duration = Duration::from_millis(15);
/// The time that a producer and a relay take to pass a batch on, without the network's delay.
const FORWARDING_MARGIN: Duration = Duration::from_millis(10);
/// Covers the timer's resolution of 1 ms, and the queue that forms when every client flushes at once.
const FLUSH_MARGIN: Duration = Duration::from_millis(4);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    Accepted,
    /// Status 429.
    Overloaded,
    /// No connection or any other status. It says nothing about the batch.
    Failed,
}

/// A request that has no reply yet.
pub struct OpenRequest {
    pub producer: ProducerIndex,
    pub confirmation_count: usize,
    pub sent_at: Instant,
    /// `None` once the request has timed out. A late reply still counts.
    pub deadline: Option<Instant>,
    /// The time after which the request is abandoned.
    pub max_duration: Duration,
}

/// The block that a batch should reach.
#[derive(Clone, Copy)]
pub struct Target {
    pub slot: Slot,
    pub time_left: Duration,
    /// Whether the traffic needs the bandwidth of all producers.
    pub is_busy: bool,
    /// Whether many members send their only batch for the slot at about this time.
    pub is_crowded: bool,
    /// Whether the traffic may be too much for the primary's stream, if it crosses sites.
    pub exceeds_one_stream: bool,
}

pub struct Router {
    epochs: EpochRegistry,
    chain: Arc<Chain>,
    /// Includes those that have left, which may still answer a request.
    producers: BTreeMap<ProducerIndex, ProducerState>,
    last_request_at: Option<Instant>,
    uplink: Uplink,
    /// Added to every timeout, so that slow producers do not all get each batch.
    load_margin: Duration,
    random: StdRng,
}

impl Router {
    pub fn new(epochs: EpochRegistry, random: &mut impl Rng) -> Self {
        let chain = epochs.get_chain();
        let producers = BTreeMap::new();
        let mut router = Self {
            epochs,
            chain,
            producers,
            last_request_at: None,
            uplink: Uplink::default(),
            load_margin: Duration::ZERO,
            random: StdRng::from_rng(random),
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

    pub fn count_validators(&self) -> usize {
        self.chain.count_nodes(Role::Validator)
    }

    pub fn list_producers(&self) -> Vec<ProducerIndex> {
        self.chain.iter_node_ids(Role::Producer).filter_map(|node| node.as_producer()).collect()
    }

    /// Lists the available producers except `excluded`, by their rank in `slot`. It lists avoided
    /// ones only if there is no other.
    pub fn list_candidates(
        &self,
        now: Instant,
        slot: Slot,
        excluded: &[ProducerIndex],
    ) -> Vec<ProducerIndex> {
        let ranks = 0..self.chain.count_nodes(Role::Producer) as u16;
        let (avoided, others): (Vec<_>, Vec<_>) = ranks
            .map(|rank| self.chain.get_producer(slot, rank))
            .filter(|producer| !excluded.contains(producer))
            .filter(|&producer| self.get_state(producer).is_available(now))
            .partition(|&producer| self.get_state(producer).is_avoided(now));
        if others.is_empty() { avoided } else { others }
    }

    /// Keeps the `candidates` without an omission since their last inclusion, if there are any. Greater
    /// counts are not compared, because a censoring producer's block also counts against the others.
    pub fn retain_most_reliable(&self, candidates: &mut Vec<ProducerIndex>) {
        let is_reliable = |&producer: &ProducerIndex| self.get_state(producer).omission_count == 0;
        if candidates.iter().any(is_reliable) {
            candidates.retain(is_reliable);
        }
    }

    /// Selects one of the `candidates` that has capacity. Just before a slot only near producers are in
    /// time, so bulk traffic spares their links while more distant ones leave time for a retransmission.
    /// Later it goes to any that is in time. A crowd's last batches go to near producers only, because its
    /// queues leave a distant route no margin. Other traffic takes the fastest route.
    pub fn select_producer(
        &mut self,
        candidates: Vec<ProducerIndex>,
        target: Target,
        confirmation_count: usize,
    ) -> Option<ProducerIndex> {
        if !self.uplink.has_capacity() {
            return None;
        }
        self.list_preferred(candidates, target, confirmation_count)
            .choose(&mut self.random)
            .copied()
    }

    fn list_preferred(
        &self,
        mut candidates: Vec<ProducerIndex>,
        target: Target,
        confirmation_count: usize,
    ) -> Vec<ProducerIndex> {
        let is_near = self.create_near_filter(&candidates);
        candidates.retain(|&producer| self.get_state(producer).has_capacity());
        let is_in_time = |producer, retransmission_count: u32| {
            let round_trip_count =
                retransmission_count + get_further_round_trips(confirmation_count);
            let margin = self.get_round_trip(producer) * round_trip_count;
            self.get_route_time(producer, self.get_primary(target.slot)) + margin.max(QUEUE_MARGIN)
                < target.time_left
        };
        let (near, distant): (Vec<_>, Vec<_>) =
            candidates.iter().partition(|&&producer| is_near(producer));
        let mut preferred = Vec::new();
        if target.is_busy || confirmation_count == MAX_BATCH_CONFIRMATIONS {
            let list_in_time =
                |count| Vec::from_iter(distant.iter().copied().filter(|&p| is_in_time(p, count)));
            let [first_count, last_count] = if target.is_crowded { [2, 2] } else { [1, 0] };
            preferred = list_in_time(first_count);
            if preferred.len() <= near.len() {
                preferred = [list_in_time(last_count), near].concat();
            }
        } else if target.exceeds_one_stream {
            preferred = near.into_iter().filter(|&producer| is_in_time(producer, 0)).collect();
        }
        if preferred.is_empty() {
            preferred = self.list_fastest(&candidates);
        }
        preferred
    }

    /// Returns the first of `candidates` if it is near, since it is expected to build the block, and
    /// otherwise all that are near.
    fn list_fastest(&self, candidates: &[ProducerIndex]) -> Vec<ProducerIndex> {
        let is_near = self.create_near_filter(candidates);
        match candidates.first() {
            Some(&first) if is_near(first) => vec![first],
            _ => candidates.iter().copied().filter(|&producer| is_near(producer)).collect(),
        }
    }

    /// Returns the predicate for the producers that are about as near as the nearest of `candidates`.
    fn create_near_filter<'a>(
        &'a self,
        candidates: &[ProducerIndex],
    ) -> impl Fn(ProducerIndex) -> bool + use<'a> {
        let minimum = candidates.iter().map(|&producer| self.get_round_trip(producer)).min();
        move |producer| {
            self.get_round_trip(producer) < minimum.unwrap_or_default() + NEAR_ROUND_TRIP
        }
    }

    /// Returns whether a batch or its stream has to travel to a producer at another site.
    pub fn has_distant_producer(&self) -> bool {
        let is_distant =
            |producer| self.get_state(producer).get_distance() >= Some(NEAR_ROUND_TRIP);
        self.list_producers().into_iter().any(is_distant)
    }

    /// Returns how long before `slot` a batch must leave by the fastest route, and its timeout there.
    pub fn get_lead_time_and_timeout(&self, now: Instant, slot: Slot) -> (Duration, Duration) {
        let primary = self.get_primary(slot);
        let mut candidates = self.list_candidates(now, slot, &[]);
        if candidates.is_empty() {
            candidates.push(primary);
        }
        // A primary that does not answer this client may or may not build its block.
        let get_times = |recipient| {
            let [first, second] =
                [primary, candidates[0]].map(|to| self.get_route_time(recipient, to));
            (first.max(second), self.get_acknowledgement_timeout(recipient) + self.load_margin)
        };
        self.list_fastest(&candidates).into_iter().map(get_times).max().expect("one is the nearest")
    }

    /// Returns the time from a flush until `builder` has the batch through `recipient`, on the clock
    /// of `builder`. The two are assumed to be as far apart as the further one is from the client.
    fn get_route_time(&self, recipient: ProducerIndex, builder: ProducerIndex) -> Duration {
        let delay = self.get_one_way_delay(recipient);
        let forwarding_time = match recipient == builder {
            true => Duration::ZERO,
            false => delay.max(self.get_one_way_delay(builder)) + FORWARDING_MARGIN,
        };
        let admission_time = self.get_acknowledgement_time(recipient) - delay + FLUSH_MARGIN;
        admission_time + forwarding_time + self.get_clock_offset(builder)
    }

    /// Returns the next time after `now` at which a producer becomes available.
    pub fn get_next_retry(&self, now: Instant) -> Option<Instant> {
        self.producers.values().filter_map(|state| state.retry_at).filter(|&at| at > now).min()
    }

    /// Allows a second round trip, which a retransmission or a new TCP connection needs.
    fn get_acknowledgement_timeout(&self, producer: ProducerIndex) -> Duration {
        2 * self.get_acknowledgement_time(producer) + ACKNOWLEDGEMENT_MARGIN
    }

    fn get_acknowledgement_time(&self, producer: ProducerIndex) -> Duration {
        let median = self.get_state(producer).get_acknowledgement_time();
        median.unwrap_or_else(|| self.get_round_trip(producer))
    }

    /// A producer that has not answered yet counts as far as the furthest that has.
    pub fn get_round_trip(&self, producer: ProducerIndex) -> Duration {
        let get_longest =
            || self.producers.values().filter_map(ProducerState::get_round_trip).max();
        self.get_state(producer).get_round_trip().or_else(get_longest).unwrap_or(INITIAL_ROUND_TRIP)
    }

    pub fn get_one_way_delay(&self, producer: ProducerIndex) -> Duration {
        self.get_round_trip(producer) / 2
    }

    /// Returns how much nearer the primary of `slot` is than the furthest producer.
    pub fn get_primary_advantage(&self, slot: Slot) -> Duration {
        let delays = self.list_producers().into_iter().map(|p| self.get_one_way_delay(p));
        delays.max().unwrap_or_default() - self.get_one_way_delay(self.get_primary(slot))
    }

    pub fn get_clock_offset(&self, producer: ProducerIndex) -> Duration {
        self.get_state(producer).get_clock_offset()
    }

    /// Returns whether every producer that is not avoided has recently answered 429. The refusals of
    /// only some prove nothing, because the queue of a producer that streams nothing also fills.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        let is_refusing = |&producer: &ProducerIndex| self.get_state(producer).is_refusing(now);
        let (refusing, others): (Vec<_>, Vec<_>) =
            self.list_producers().into_iter().partition(is_refusing);
        !refusing.is_empty() && others.into_iter().all(|p| self.get_state(p).is_avoided(now))
    }

    /// Returns whether `producer` is to be probed now. An idle client lets its connections close.
    pub fn take_due_probe(&mut self, producer: ProducerIndex, now: Instant) -> bool {
        let is_active = self.last_request_at.is_some_and(|at| now < at + MAX_IDLE_TIME);
        let state = self.producers.entry(producer).or_default();
        let is_due =
            state.probe_timer.is_none_or(|(probed_at, interval)| match state.is_doubtful() {
                true => probed_at + interval * state.probe_count / DOUBTFUL_INTERVAL_DIVISOR <= now,
                false => is_active && probed_at + interval <= now,
            });
        if is_due {
            state.probe_count = state.probe_count.saturating_add(1);
            state.probe_timer = Some((now, self.random.random_range(PROBE_INTERVALS)));
        }
        is_due
    }

    /// Lists the producers whose probes may be due after a block of `builder`. Its next slot is the
    /// furthest away, so its probe takes no flush's connection.
    pub fn list_probe_candidates(&self, builder: ProducerIndex) -> Vec<ProducerIndex> {
        let mut producers = self.list_producers();
        producers.retain(|&producer| producer == builder || self.get_state(producer).is_doubtful());
        producers
    }

    /// Includes the probes that are running or have failed.
    pub fn count_probes(&self, producer: ProducerIndex) -> u32 {
        self.get_state(producer).probe_count
    }

    pub fn record_probe(&mut self, producer: ProducerIndex, probe: Probe) {
        self.get_state_mut(producer).record_probe(probe);
    }

    /// The timeout allows for a TLS handshake if another request occupies the open connection.
    pub fn open_request(
        &mut self,
        now: Instant,
        producer: ProducerIndex,
        confirmation_count: usize,
        is_busy: bool,
    ) -> OpenRequest {
        let may_connect = self.get_state(producer).request_count > 0;
        let round_trip_count = u32::from(may_connect) + get_further_round_trips(confirmation_count);
        let extra_time = self.uplink.record_request(confirmation_count);
        let timeout = self.get_acknowledgement_timeout(producer)
            + extra_time
            + self.load_margin
            + self.get_round_trip(producer) * round_trip_count
            + BUSY_MARGIN * u32::from(is_busy)
            + BACKLOG_MARGIN * u32::from(confirmation_count == MAX_BATCH_CONFIRMATIONS);
        self.last_request_at = Some(now);
        self.get_state_mut(producer).request_count += 1;
        OpenRequest {
            producer,
            confirmation_count,
            sent_at: now,
            deadline: Some(now + timeout),
            max_duration: REQUEST_TIMEOUT + extra_time,
        }
    }

    pub fn record_timeout(&mut self, producer: ProducerIndex, now: Instant) {
        self.get_state_mut(producer).record_timeout(now);
    }

    /// Records that `request` timed out, and was still answered before its repetition to another
    /// producer. One slow or silent producer cannot cause that.
    pub fn record_futile_resend(&mut self, request: &OpenRequest, received_at: Instant) {
        let duration = received_at.saturating_duration_since(request.sent_at);
        self.load_margin = self.load_margin.max(2 * duration).min(MAX_LOAD_MARGIN);
    }

    pub fn record_block(&mut self) {
        self.load_margin -= self.load_margin / LOAD_MARGIN_DECAY_DIVISOR;
    }

    pub fn record_reply(&mut self, request: &OpenRequest, reply: Reply, received_at: Instant) {
        self.uplink.record_reply(
            request,
            reply,
            received_at,
            self.chain.count_nodes(Role::Producer),
        );
        // The late reply of a producer that was paused must not move the flushes seconds ahead.
        let timeout = self.get_acknowledgement_timeout(request.producer);
        let sample = timeout.min(received_at.saturating_duration_since(request.sent_at));
        self.producers.values_mut().for_each(|state| state.remove_expired_samples(received_at));
        let state = self.producers.entry(request.producer).or_default();
        match reply {
            Reply::Accepted => state.record_acceptance(),
            Reply::Overloaded => {
                state.record_refusal(request.sent_at, received_at, &mut self.random)
            }
            Reply::Failed => state.record_failure(received_at),
        }
        if reply == Reply::Accepted && request.confirmation_count < MAX_BATCH_CONFIRMATIONS {
            state.record_sample(sample, received_at);
        }
        state.is_silent =
            reply == Reply::Failed && received_at >= request.sent_at + request.max_duration;
        state.request_count -= 1;
        state.overdue_count -= usize::from(request.deadline.is_none());
    }

    /// Records that a block omitted a batch that only `producer` had acknowledged, and in time.
    pub fn record_omission(&mut self, producer: ProducerIndex, now: Instant, may_lag: bool) {
        self.get_state_mut(producer).record_omission(now, may_lag);
    }

    /// Records that a block executed a batch that only `producer` had.
    pub fn record_inclusion(&mut self, producer: ProducerIndex) {
        self.get_state_mut(producer).omission_count = 0;
    }

    fn get_state(&self, producer: ProducerIndex) -> &ProducerState {
        &self.producers[&producer]
    }

    fn get_state_mut(&mut self, producer: ProducerIndex) -> &mut ProducerState {
        self.producers.entry(producer).or_default()
    }
}

/// Returns the round trips beyond the first that TCP's slow start needs for a batch.
fn get_further_round_trips(confirmation_count: usize) -> u32 {
    confirmation_count.div_ceil(SMALL_BATCH_CONFIRMATIONS).max(1).ilog2()
}

#[cfg(test)]
mod tests {
    use hinterland_types::testing::Fixture;

    use super::*;

    #[test]
    fn late_replies_raise_the_lead_time_by_little_and_not_for_long() {
        let mut router =
            Router::new(EpochRegistry::new(Fixture::default().chain), &mut rand::rng());
        let start = Instant::now();
        let exchange = |router: &mut Router, index, sent_ms, received_ms| {
            let get_instant = |ms| start + Duration::from_millis(ms);
            let request = router.open_request(get_instant(sent_ms), ProducerIndex(index), 1, false);
            router.record_reply(&request, Reply::Accepted, get_instant(received_ms));
        };
        exchange(&mut router, 0, 0, 2_000);
        assert_eq!(router.get_lead_time_and_timeout(start, Slot(0)).0, Duration::from_millis(39));
        exchange(&mut router, 1, 13_000, 13_002);
        assert_eq!(router.get_lead_time_and_timeout(start, Slot(0)).0, Duration::from_millis(5));
    }

    #[test]
    fn probes_that_meet_a_queue_change_neither_the_distance_nor_the_clock_offset() {
        let mut router =
            Router::new(EpochRegistry::new(Fixture::default().chain), &mut rand::rng());
        let producer = ProducerIndex(0);
        let mut record_probe = |round_trip_ms, offset_ms| {
            let [round_trip, clock_offset] = [round_trip_ms, offset_ms].map(Duration::from_millis);
            router.record_probe(producer, Probe { round_trip, clock_offset, ..Probe::default() });
            (router.has_distant_producer(), router.get_clock_offset(producer).as_millis())
        };
        assert_eq!(record_probe(2, 5), (false, 5));
        for _ in 0..7 {
            assert_eq!(record_probe(202, 105), (false, 5));
        }
        assert_eq!(record_probe(202, 105), (true, 105));
    }

    #[test]
    fn slow_first_probe_after_fast_acknowledgements_does_not_raise_the_lead_time() {
        let mut router =
            Router::new(EpochRegistry::new(Fixture::default().chain), &mut rand::rng());
        let (start, producer) = (Instant::now(), router.get_primary(Slot(0)));
        for _ in 0..2 {
            let request = router.open_request(start, producer, 1, false);
            router.record_reply(&request, Reply::Accepted, start + Duration::from_millis(2));
        }
        router.record_probe(
            producer,
            Probe { round_trip: Duration::from_secs(1), ..Probe::default() },
        );
        assert_eq!(router.get_lead_time_and_timeout(start, Slot(0)).0, Duration::from_millis(5));
    }

    #[test]
    fn idle_client_repeats_only_a_slow_first_probe_and_only_twice() {
        let mut router =
            Router::new(EpochRegistry::new(Fixture::default().chain), &mut rand::rng());
        let start = Instant::now();
        for (producer, round_trip_ms, expected) in [(0, 1, 1), (1, 300, 3)] {
            let probe =
                Probe { round_trip: Duration::from_millis(round_trip_ms), ..Probe::default() };
            let is_probed = |&time_s: &u64| {
                let is_due = router
                    .take_due_probe(ProducerIndex(producer), start + Duration::from_secs(time_s));
                if is_due {
                    router.record_probe(ProducerIndex(producer), probe);
                }
                is_due
            };
            assert_eq!((0..100).filter(is_probed).count(), expected);
        }
    }
}
