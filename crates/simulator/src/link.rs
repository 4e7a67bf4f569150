//! What a message meets between two hosts: the queue of its lane, the sender's uplink, the
//! recipient's downlink, the distance, and retransmissions.
//!
//! Each stream or bulk connection has one *turn* of at most `MAX_TURN_BYTES` on the two ports, so the
//! connections share a port equally. A control message waits for those turns only. The stream lane
//! follows the rules of the network crate's outbox.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hinterland_consensus::Message;
use hinterland_dissemination::TrafficClass;

use crate::cluster::Cluster;
use crate::network::NetworkEvent;
use crate::{Bandwidth, HostId};

/// In its turn, a flow takes no further frame beyond this size.
const MIN_TURN_BYTES: usize = 8 * 1024;
/// A longer frame takes several turns.
const MAX_TURN_BYTES: usize = 16 * 1024;
pub(crate) const MAX_STREAM_FRAME_AGE: Duration = Duration::from_secs(1);
const MAX_STREAM_FLOW_BYTES: usize = 8 << 20;
const PACKET_BYTES: usize = 1_448;
/// The loss of a packet among fewer is noticed only by a timeout.
const FAST_RETRANSMIT_PACKET_COUNT: usize = 4;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// What the links have done since the start.
#[derive(Debug, Default, Clone, Copy)]
pub struct LinkStatistics {
    /// The frames of the stream lane that were too old, or found their flow's queue full.
    pub dropped_frame_count: u64,
    pub retransmission_count: u64,
    /// The messages that queues or retransmissions have delayed beyond δ.
    pub late_message_count: u64,
}

/// One direction of a host's link.
#[derive(Clone, Default)]
struct Port {
    bytes_per_s: Option<u32>,
    busy_until: Duration,
}

impl Port {
    /// Returns when `byte_count` further bytes have passed.
    fn reserve_bytes(&mut self, now: Duration, byte_count: usize) -> Duration {
        let Some(rate) = self.bytes_per_s else { return now };
        self.busy_until = self.busy_until.max(now) + Duration::from_secs(byte_count as u64) / rate;
        self.busy_until
    }
}

struct Frame {
    message: Message,
    queued_at: Duration,
    remaining_bytes: usize,
}

#[derive(Default)]
struct Flow {
    frames: VecDeque<Frame>,
    byte_count: usize,
}

/// The unsent frames of one lane of a connection. It exists while a turn is under way.
#[derive(Default)]
struct LaneQueue {
    flows: BTreeMap<u16, Flow>,
    next_flow: u16,
}

impl LaneQueue {
    /// Returns the frames that the next flow's turn completes, and the bytes of the turn.
    fn take_turn(&mut self) -> Option<(Vec<Frame>, usize)> {
        self.flows.retain(|_, flow| !flow.frames.is_empty());
        let (&id, _) =
            self.flows.range(self.next_flow..).next().or(self.flows.first_key_value())?;
        self.next_flow = id.wrapping_add(1);
        let flow = self.flows.get_mut(&id)?;
        let mut frames = Vec::new();
        let mut turn_bytes = 0;
        while turn_bytes < MIN_TURN_BYTES
            && let Some(frame) = flow.frames.front_mut()
        {
            let byte_count = frame.remaining_bytes.min(MAX_TURN_BYTES);
            frame.remaining_bytes -= byte_count;
            turn_bytes += byte_count;
            frames.extend(flow.frames.pop_front_if(|frame| frame.remaining_bytes == 0));
        }
        flow.byte_count -= turn_bytes;
        Some((frames, turn_bytes))
    }

    /// Returns the number of frames that were queued before `time`.
    fn remove_frames_before(&mut self, time: Duration) -> u64 {
        let mut removed_count = 0;
        for Flow { frames, byte_count } in self.flows.values_mut() {
            while let Some(frame) = frames.pop_front_if(|frame| frame.queued_at < time) {
                *byte_count -= frame.remaining_bytes;
                removed_count += 1;
            }
        }
        removed_count
    }
}

/// One direction of one lane of a connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub sender: usize,
    pub recipient: usize,
    pub generation: u32,
    pub lane_index: usize,
}

const CONTROL_LANE: usize = 0;
const STREAM_LANE: usize = 1;
pub(crate) const BULK_LANE: usize = 2;

/// Returns the lane of `message`, and its flow there.
pub(crate) fn get_lane_and_flow(message: &Message) -> (usize, u16) {
    match message.get_class() {
        TrafficClass::Control => (CONTROL_LANE, 0),
        TrafficClass::Stream(producer) => (STREAM_LANE, producer.0),
        TrafficClass::Bulk => (BULK_LANE, 0),
    }
}

pub struct Links {
    uplinks: Vec<Port>,
    downlinks: Vec<Port>,
    sent_bytes: Vec<u64>,
    queues: foldhash::HashMap<Route, LaneQueue>,
    statistics: LinkStatistics,
}

impl Links {
    pub fn new(host_count: usize, bandwidth: Bandwidth) -> Self {
        let create_ports = |bytes_per_s| vec![Port { bytes_per_s, ..Port::default() }; host_count];
        Self {
            uplinks: create_ports(bandwidth.uplink_bytes_per_s),
            downlinks: create_ports(bandwidth.downlink_bytes_per_s),
            sent_bytes: vec![0; host_count],
            queues: Default::default(),
            statistics: LinkStatistics::default(),
        }
    }

    pub fn set_bandwidth(&mut self, host: usize, bandwidth: Bandwidth) {
        self.uplinks[host].bytes_per_s = bandwidth.uplink_bytes_per_s;
        self.downlinks[host].bytes_per_s = bandwidth.downlink_bytes_per_s;
    }

    fn reserve_bytes(&mut self, now: Duration, route: Route, byte_count: usize) -> Duration {
        let sent_at = self.uplinks[route.sender].reserve_bytes(now, byte_count);
        sent_at.max(self.downlinks[route.recipient].reserve_bytes(now, byte_count))
    }
}

impl Cluster {
    pub fn set_bandwidth(&mut self, host: impl Into<HostId>, bandwidth: Bandwidth) {
        let index = self.begin_disruption(&format!("set {bandwidth:?} on"), host);
        self.links.set_bandwidth(index, bandwidth);
    }

    /// Returns the bytes of the stream and bulk lanes that `host` has sent over a limited link.
    pub fn get_sent_bytes(&self, host: impl Into<HostId>) -> u64 {
        self.links.sent_bytes[self.find_host(host.into())]
    }

    pub fn link_statistics(&self) -> LinkStatistics {
        self.links.statistics
    }

    pub(crate) fn get_region(&self, host: usize) -> u16 {
        self.config.get_region(self.hosts[host].id.node)
    }

    fn is_remote(&self, route: Route) -> bool {
        self.get_region(route.sender) != self.get_region(route.recipient)
    }

    /// Returns a one-way delay, without queues and retransmissions.
    pub(crate) fn sample_distance(&mut self, is_remote: bool) -> Duration {
        self.sample_delay() + self.config.region_delay * u32::from(is_remote)
    }

    fn get_round_trip(&self) -> Duration {
        (self.config.region_delay + self.network.link.max_delay) * 2
    }

    /// Returns how long TCP's congestion window makes `byte_count` bytes occupy one connection
    /// (Mathis et al., "The Macroscopic Behavior of the TCP Congestion Avoidance Algorithm").
    pub(crate) fn get_pacing_time(&self, is_remote: bool, byte_count: usize) -> Duration {
        let probability = self.network.link.packet_loss_probability * f64::from(is_remote);
        let round_trip_count = byte_count as f64 / PACKET_BYTES as f64 * (probability / 1.5).sqrt();
        self.get_round_trip().mul_f64(round_trip_count)
    }

    /// Returns the time that a lost packet adds to `byte_count` bytes, which is usually zero.
    pub(crate) fn sample_retransmission(&mut self, is_remote: bool, byte_count: usize) -> Duration {
        let probability = self.network.link.packet_loss_probability * f64::from(is_remote);
        let packet_count = byte_count.div_ceil(PACKET_BYTES);
        if !self.sample_event(1.0 - (1.0 - probability).powi(packet_count as i32)) {
            return Duration::ZERO;
        }
        self.links.statistics.retransmission_count += 1;
        let needs_timeout = packet_count < FAST_RETRANSMIT_PACKET_COUNT;
        self.get_round_trip() + MIN_RETRANSMISSION_TIMEOUT * u32::from(needs_timeout)
    }

    pub(crate) fn queue_message(&mut self, route: Route, message: Message) {
        let now = self.now();
        let is_remote = self.is_remote(route);
        let links = &mut self.links;
        let is_limited = links.uplinks[route.sender].bytes_per_s.is_some()
            || links.downlinks[route.recipient].bytes_per_s.is_some()
            || (is_remote && self.network.link.packet_loss_probability > 0.0);
        if !is_limited && !links.queues.contains_key(&route) {
            let arrival = now + self.sample_distance(is_remote);
            self.schedule_arrival(route, arrival, message);
            return;
        }
        let length = borsh::object_length(&message).expect("a message encodes");
        let flow_id = get_lane_and_flow(&message).1;
        let frame = Frame { message, queued_at: now, remaining_bytes: length };
        if route.lane_index == CONTROL_LANE {
            self.send_frames(route, vec![frame], length);
            return;
        }
        let is_idle = !links.queues.contains_key(&route);
        let flow = links.queues.entry(route).or_default().flows.entry(flow_id).or_default();
        if route.lane_index == STREAM_LANE && flow.byte_count + length > MAX_STREAM_FLOW_BYTES {
            return links.statistics.dropped_frame_count += 1;
        }
        flow.byte_count += length;
        flow.frames.push_back(frame);
        if is_idle {
            self.start_turn(route);
        }
    }

    pub(crate) fn start_turn(&mut self, route: Route) {
        let now = self.now();
        let is_open = self.network.is_open(route);
        let Links { queues, statistics, sent_bytes, .. } = &mut self.links;
        let queue = queues.get_mut(&route).expect("a queue lasts as long as its turns");
        if route.lane_index == STREAM_LANE {
            statistics.dropped_frame_count +=
                queue.remove_frames_before(now.saturating_sub(MAX_STREAM_FRAME_AGE));
        }
        let Some((frames, byte_count)) = queue.take_turn().filter(|_| is_open) else {
            return drop(queues.remove(&route));
        };
        sent_bytes[route.sender] += byte_count as u64;
        let duration = self.send_frames(route, frames, byte_count) - now;
        let pacing_time = self.get_pacing_time(self.is_remote(route), byte_count);
        self.schedule_network(duration.max(pacing_time), NetworkEvent::Turn(route));
    }

    /// Returns when the bytes have passed both ports. The timers allow for δ with queueing, so the
    /// network is not timely until a message that takes longer has arrived.
    fn send_frames(&mut self, route: Route, frames: Vec<Frame>, byte_count: usize) -> Duration {
        let now = self.now();
        let is_remote = self.is_remote(route);
        let sent_at = self.links.reserve_bytes(now, route, byte_count);
        let delay =
            self.sample_distance(is_remote) + self.sample_retransmission(is_remote, byte_count);
        for Frame { message, queued_at, .. } in frames {
            let arrival = self.schedule_arrival(route, sent_at + delay, message);
            if arrival > queued_at + self.chain().parameters().network_delay() {
                self.links.statistics.late_message_count += 1;
                let timely_since = &mut self.network.timely_since;
                *timely_since = timely_since.map(|since| since.max(arrival));
            }
        }
        sent_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues frames of `(flow, length, queued_at_ms)`.
    fn create_queue(frames: &[(u16, usize, u64)]) -> LaneQueue {
        let mut queue = LaneQueue::default();
        for &(flow_id, remaining_bytes, queued_at_ms) in frames {
            let message = Message::Heartbeat;
            let queued_at = Duration::from_millis(queued_at_ms);
            let flow = queue.flows.entry(flow_id).or_default();
            flow.byte_count += remaining_bytes;
            flow.frames.push_back(Frame { message, queued_at, remaining_bytes });
        }
        queue
    }

    /// Returns the number of completed frames and the bytes of each turn.
    fn list_turns(mut queue: LaneQueue) -> Vec<(usize, usize)> {
        let turns = std::iter::from_fn(|| queue.take_turn());
        turns.map(|(frames, byte_count)| (frames.len(), byte_count)).collect()
    }

    #[test]
    fn flows_take_turns_and_a_long_frame_takes_several() {
        let frames = [(0, 20_000, 0), (0, 9_000, 0), (3, 5_000, 0), (3, 5_000, 0), (3, 100, 0)];
        let expected = [(0, 16_384), (2, 10_000), (2, 12_616), (1, 100)];
        assert_eq!(list_turns(create_queue(&frames)), expected);
    }

    #[test]
    fn only_old_frames_are_removed() {
        let mut queue = create_queue(&[(0, 100, 0), (0, 200, 50), (1, 300, 49)]);
        assert_eq!(queue.remove_frames_before(Duration::from_millis(50)), 2);
        assert_eq!(list_turns(queue), [(1, 200)]);
    }
}
