//! How far a quorum of validators has received each stream, and the window beyond that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{NodeId, Role, Slot};

use crate::acknowledgement::MAX_ACKNOWLEDGEMENT_DELAY;
use crate::context::Context;
use crate::store::{ChunkStore, Stream};
use crate::{Acknowledgement, Lag, StreamId, StreamOffset};

/// The part of the window that the streams divide. It holds the largest batch of trades.
pub(crate) const BASE_WINDOW_BYTES: usize = 128 * 1024;
/// The time over which the rate of a stream is measured.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// A window follows a rate of at most this multiple of its stream's own. A faulty producer that bypasses
/// the relays could otherwise make the other streams queue until the transport drops their chunks.
const MAX_RATE_RATIO: usize = 3;
/// The positions are recomputed this many times per acknowledgement period at most.
const UPDATES_PER_PERIOD: u32 = 10;
/// After f failures a quorum needs the slowest validator. It holds a stream back only once it is this
/// far behind the others (`journal/measurements/bare-quorum.md`).
const STRAGGLER_ALLOWANCE: Duration = Duration::from_millis(300);
/// The time constant of the mean lag. The members' flushes before a slot queue for a shorter time.
const LAG_SMOOTHING_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Report {
    /// The greatest reported position whose digest is that of this node's copy.
    matched_count: u64,
    /// A later position, which this node may not have reached yet.
    unmatched: Option<StreamOffset>,
}

impl Report {
    fn match_position(&mut self, stream: &Stream) {
        if let Some(StreamOffset { chunk_count, digest }) = self.unmatched
            && let Some(last) = stream.chunks.get(&chunk_count.wrapping_sub(1))
        {
            self.unmatched = None;
            if last.digest.truncate() == digest {
                self.matched_count = chunk_count;
            }
        }
    }
}

struct Advance {
    time: Instant,
    byte_count: usize,
}

#[derive(Default)]
struct Progress {
    reports: BTreeMap<NodeId, Report>,
    /// Whether a report has changed since the last update, or has yet to be matched.
    has_news: bool,
    /// The quorum position. Within the fault bound it proves f + 1 honest copies.
    position: u64,
    /// Its advances in the last `RATE_PERIOD`, and the sum of their bytes.
    advances: VecDeque<Advance>,
    bytes_per_s: usize,
}

impl Progress {
    /// Returns the position that a quorum has reported, or a later one that the same fraction of the
    /// current validators has.
    fn match_reports(&mut self, context: &Context, stream: &Stream) -> u64 {
        if !std::mem::take(&mut self.has_news) {
            return self.position;
        }
        for report in self.reports.values_mut() {
            report.match_position(stream);
            self.has_news |= report.unmatched.is_some();
        }
        let counts = self.reports.iter().map(|(&node, report)| (node, report.matched_count));
        let position = find_quorum_value(context, counts.clone()).unwrap_or(0);
        let position = position.max(stream.first_needed);
        let typical = find_typical_value(context, counts).filter(|&typical| typical > position);
        let mut chunks = stream.chunks.range(position..typical.unwrap_or(position)).peekable();
        let Some(end) = chunks.peek().map(|(_, first)| first.arrived_at + STRAGGLER_ALLOWANCE)
        else {
            return position;
        };
        let allowed = chunks.take_while(|(_, stored)| stored.arrived_at <= end);
        allowed.last().map_or(position, |(&index, _)| index + 1)
    }
}

#[derive(Default)]
pub(super) struct QuorumTracker {
    streams: BTreeMap<StreamId, Progress>,
    /// The time and the replay capacity of each validator's latest acknowledgement.
    latest_reports: BTreeMap<NodeId, (Instant, u32)>,
    /// The capacity of the slowest validator of the fastest quorum, once a quorum has reported.
    replay_capacity: Option<u32>,
    /// The mean of the streams' lags, weighted by their rates and smoothed.
    mean_lag: Duration,
    has_changed: bool,
    updated_at: Instant,
    next_update_at: Instant,
}

impl QuorumTracker {
    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        store: &ChunkStore,
        validator: NodeId,
        acknowledgement: &Acknowledgement,
    ) {
        self.latest_reports.insert(validator, (now, acknowledgement.replay_capacity));
        // A validator also lists the streams of producers that have sent this node nothing.
        let positions = acknowledgement.positions.iter();
        let known =
            positions.filter_map(|&(id, position)| Some((id, position, store.streams.get(&id)?)));
        for (id, position, stream) in known.take(store.streams.len()) {
            let progress = self.streams.entry(id).or_default();
            let report = progress.reports.entry(validator).or_default();
            report.match_position(stream);
            report.unmatched =
                Some(position).filter(|_| position.chunk_count > report.matched_count);
            progress.has_news |= report.unmatched.is_some();
        }
        self.has_changed = true;
    }

    /// Notes that a stream has changed, so that a position may have advanced.
    pub fn record_change(&mut self) {
        self.has_changed = true;
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.has_changed.then_some(self.next_update_at)
    }

    pub fn update_if_due(&mut self, context: &Context, store: &ChunkStore) {
        let now = context.now();
        if self.get_deadline().is_none_or(|due_at| now < due_at) {
            return;
        }
        self.has_changed = false;
        self.next_update_at = now + context.get_acknowledgement_period() / UPDATES_PER_PERIOD;
        self.streams.retain(|id, _| store.streams.contains_key(id));
        for (&id, stream) in &store.streams {
            let progress = self.streams.entry(id).or_default();
            // A quorum has stored whatever is executed.
            let position = progress.match_reports(context, stream).max(stream.first_needed);
            if position > progress.position {
                let byte_count = stream.count_bytes(progress.position..position);
                progress.advances.push_back(Advance { time: now, byte_count });
                progress.bytes_per_s += byte_count;
                progress.position = position;
            }
            while let Some(advance) =
                progress.advances.pop_front_if(|advance| advance.time + RATE_PERIOD <= now)
            {
                progress.bytes_per_s -= advance.byte_count;
            }
        }
        // Without a limit, one small faulty stream could set the mean.
        let max_lag = get_round_trip(context) * 2;
        let weighted_lags = store.streams.iter().map(|(&id, stream)| {
            count_bytes_in(self.get_bytes_per_s(id), self.get_lag(now, id, stream).min(max_lag))
        });
        let total_rate = self.iter_rates().sum::<usize>().max(1);
        let mean_lag_ms = weighted_lags.sum::<usize>() * 1_000 / total_rate;
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let weight = elapsed.div_duration_f64(elapsed + LAG_SMOOTHING_TIME);
        self.mean_lag = self.mean_lag.mul_f64(1.0 - weight)
            + Duration::from_millis(mean_lag_ms as u64).mul_f64(weight);
        let capacities = self.latest_reports.iter().map(|(&node, &(_, capacity))| (node, capacity));
        self.replay_capacity =
            find_quorum_value(context, capacities.filter(|&(node, _)| context.is_connected(node)));
    }

    pub fn get_position(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(0, |progress| progress.position)
    }

    /// Returns the position that `validator` is known to have in the stream `id`.
    pub fn get_matched_count(&self, id: StreamId, validator: NodeId) -> u64 {
        let report = self.streams.get(&id).and_then(|progress| progress.reports.get(&validator));
        report.map_or(0, |report| report.matched_count)
    }

    /// Returns the time up to which `validator` is known to hold the stream `id`: the arrival of the
    /// first chunk that it has not acknowledged or, if there is none, of its latest acknowledgement.
    pub fn get_acknowledged_time(
        &self,
        id: StreamId,
        stream: &Stream,
        validator: NodeId,
    ) -> Instant {
        let matched_count = self.get_matched_count(id, validator);
        let reported_at = self.latest_reports.get(&validator).map(|&(reported_at, _)| reported_at);
        let sent_at = stream.chunks.range(matched_count..).next().map(|(_, next)| next.arrived_at);
        reported_at.unwrap_or_default().min(sent_at.unwrap_or(Instant(Duration::MAX)))
    }

    pub fn get_bytes_per_s(&self, id: StreamId) -> usize {
        self.streams.get(&id).map_or(0, |progress| progress.bytes_per_s)
    }

    /// Returns the age of the first chunk of `stream` beyond its quorum position.
    fn get_lag(&self, now: Instant, id: StreamId, stream: &Stream) -> Duration {
        let oldest = stream.chunks.range(self.get_position(id)..).next();
        oldest.map_or(Duration::ZERO, |(_, stored)| now.duration_since(stored.arrived_at))
    }

    /// Returns whether a quorum's acknowledgement of a chunk of `stream` is overdue.
    fn is_lagging(&self, context: &Context, id: StreamId, stream: &Stream) -> bool {
        self.get_lag(context.now(), id, stream) > self.get_max_lag(context)
    }

    /// Returns the age of a chunk from which its acknowledgement is overdue.
    pub fn get_max_lag(&self, context: &Context) -> Duration {
        context.get_network_delay() * 4 + self.estimate_report_interval(context)
    }

    /// Returns whether validators probably lack chunks of another producer's `stream`: it lags, or this
    /// node has had to request a chunk beyond its quorum position.
    pub fn is_withheld(&self, context: &Context, id: StreamId, stream: &Stream) -> bool {
        let mut unacknowledged = stream.chunks.range(self.get_position(id)..);
        context.node != id.producer.into()
            && (self.is_lagging(context, id, stream)
                || unacknowledged.any(|(_, stored)| stored.was_requested))
    }

    /// Returns whether the chunks of most of the traffic wait in queues.
    pub fn is_saturated(&self, context: &Context) -> bool {
        self.mean_lag > context.get_network_delay() * 3 + self.estimate_report_interval(context)
    }

    pub fn iter_rates(&self) -> impl Iterator<Item = usize> {
        self.streams.values().map(|progress| progress.bytes_per_s)
    }

    /// Returns how far beyond its quorum position a stream may be sent.
    ///
    /// Every stream has the window of the fastest, so saturated streams have equal shares. Their windows
    /// add up to 1.1 round trips of the links' capacity and one base window, which bounds the queues for
    /// any capacity and any number of streams. See `journal/data-path/saturation.md`. Without saturation
    /// a window holds two round trips, because a crowd of members sends most of a block within one.
    pub fn get_window_bytes(&self, context: &Context, id: StreamId) -> usize {
        let max_rate = self.iter_rates().max().unwrap_or(0);
        let total_rate: usize = self.iter_rates().sum();
        // Streams that are almost idle do not divide the base window.
        let base_share =
            BASE_WINDOW_BYTES * (max_rate + BASE_WINDOW_BYTES) / (total_rate + BASE_WINDOW_BYTES);
        let rate = max_rate.min(MAX_RATE_RATIO * self.get_bytes_per_s(id));
        let tenths = if self.is_saturated(context) { 11 } else { 20 };
        base_share + count_bytes_in(rate, get_round_trip(context) * tenths / 10)
    }

    /// Returns how far beyond its quorum position a block may include a stream: about what has been
    /// delivered since the acknowledgements were sent, or will be before the block. While chunks queue
    /// it is only the former, because the next producer needs the whole block and each would be later
    /// than the last.
    pub fn get_inclusion_bytes(&self, context: &Context, id: StreamId, stream: &Stream) -> usize {
        // Validators acknowledge less than half of a base window late, so that proves nothing.
        let is_congested = self.is_lagging(context, id, stream)
            && stream.count_bytes(self.get_position(id)..u64::MAX) >= BASE_WINDOW_BYTES / 2;
        let bytes_per_s = self.get_bytes_per_s(id);
        if is_congested || self.is_saturated(context) {
            return count_bytes_in(bytes_per_s, context.get_network_delay() * 2);
        }
        BASE_WINDOW_BYTES + count_bytes_in(bytes_per_s, get_round_trip(context))
    }

    /// Returns the time between two acknowledgements of a validator at the streams' current rate.
    fn estimate_report_interval(&self, context: &Context) -> Duration {
        let fill_time_ms = BASE_WINDOW_BYTES / 2 * 1_000 / self.iter_rates().sum::<usize>().max(1);
        let fill_time = Duration::from_millis(fill_time_ms as u64);
        fill_time.min(MAX_ACKNOWLEDGEMENT_DELAY).max(context.get_acknowledgement_period())
    }

    /// Returns whether a block of `slot` that starts now has no time for repairs. At a low rate they are
    /// short, and the quorum positions are too old to limit a block.
    pub fn is_late(&self, context: &Context, slot: Slot) -> bool {
        context.time.wall >= context.chain.get_slot_start(slot) + context.get_network_delay() * 3
            && self.estimate_report_interval(context) == context.get_acknowledgement_period()
    }

    /// Removes the validators of one group that replay at under two thirds of its median speed, down to
    /// `min_count`. Their copies are the latest, and after f failures every block waits for them.
    pub fn remove_slow_relays(&self, relays: &mut Vec<NodeId>, min_count: usize) {
        let get_capacity = |relay: &NodeId| Some((self.latest_reports.get(relay)?.1, *relay));
        let mut capacities = Vec::from_iter(relays.iter().filter_map(get_capacity));
        capacities.sort_unstable();
        let Some(&(median, _)) = capacities.get(capacities.len() / 2) else { return };
        capacities.truncate(relays.len().saturating_sub(min_count));
        capacities.retain(|&(capacity, _)| capacity < median / 3 * 2);
        relays.retain(|relay| capacities.iter().all(|(_, slow)| slow != relay));
    }

    pub fn replay_capacity(&self) -> Option<u32> {
        self.replay_capacity
    }
}

fn count_bytes_in(bytes_per_s: usize, duration: Duration) -> usize {
    bytes_per_s * duration.as_millis() as usize / 1_000
}

/// Returns the time within which a chunk is acknowledged, unless it waits in a queue.
pub(super) fn get_round_trip(context: &Context) -> Duration {
    context.get_network_delay() * 4 + context.get_acknowledgement_period()
}

/// Returns the greatest value that a quorum of the epoch's validators has reached.
fn find_quorum_value<T: Ord + Copy>(
    context: &Context,
    values: impl Iterator<Item = (NodeId, T)>,
) -> Option<T> {
    let is_member =
        |node: NodeId| node.role == Role::Validator && context.chain.get_node(node).is_some();
    let mut values: Vec<T> =
        values.filter(|&(node, _)| is_member(node)).map(|(_, value)| value).collect();
    let index = values.len().checked_sub(context.chain.quorum_threshold())?;
    Some(*values.select_nth_unstable(index).1)
}

/// Returns the greatest value that the fraction of a quorum has reached among the validators that are
/// connected and do not lag. While all are, or fewer than a quorum, that adds nothing to the quorum's value.
fn find_typical_value(
    context: &Context,
    values: impl Iterator<Item = (NodeId, u64)>,
) -> Option<u64> {
    let is_current = |node: NodeId| {
        node.role == Role::Validator
            && context.chain.get_node(node).is_some()
            && context.is_connected(node)
            && context.lags.get_peer_lag(node) == Lag::None
    };
    let mut values: Vec<u64> =
        values.filter(|&(node, _)| is_current(node)).map(|(_, value)| value).collect();
    let threshold = context.chain.quorum_threshold();
    let count = (values.len() * threshold).div_ceil(context.chain.count_nodes(Role::Validator));
    let index = (values.len() >= threshold).then(|| values.len() - count)?;
    Some(*values.select_nth_unstable(index).1)
}
