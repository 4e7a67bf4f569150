//! Connections between hosts, and what happens to the messages on them.

use std::time::Duration;

use hinterland_consensus::{Event, Message, Progress};
use hinterland_types::{NodeId, QuorumCertificate, Slot};
use rand::RngExt;

use crate::cluster::{Cluster, Scheduled};
use crate::host::Input;
use crate::link::{BULK_LANE, Route, get_lane_and_flow};
use crate::{HostId, LinkQuality, Violation};

const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(250);
/// The one-way delays in a TCP handshake followed by a TLS handshake.
const HANDSHAKE_DELAY_COUNT: u32 = 4;

/// A message that is about to leave its sender.
#[derive(Clone, Copy)]
pub struct Envelope<'a> {
    pub now: Duration,
    pub sender: NodeId,
    pub recipient: NodeId,
    pub message: &'a Message,
}

/// Returns how long the sender withholds a message, or `None` to drop it.
pub type Interceptor = Box<dyn FnMut(Envelope) -> Option<Duration>>;

/// Separates `side` from all other hosts.
#[derive(Debug, Clone, Default)]
pub struct Partition {
    pub side: Vec<HostId>,
    /// Whether `side` still receives the messages of the other hosts.
    pub is_one_way: bool,
    /// When the transport closes the affected connections. With `None`, it never does.
    pub detection_time: Option<Duration>,
}

/// One host's end of a connection.
#[derive(Clone, Default)]
struct Endpoint {
    is_open: bool,
    /// Counts the connections between the two hosts. Closing one drops its messages.
    generation: u32,
    /// Whether a partition drops what this end sends.
    is_blocked: bool,
    /// The latest arrival time of what this end has sent in each lane.
    lane_busy_until: [Duration; 3],
}

pub enum NetworkEvent {
    Send {
        sender: usize,
        recipient: usize,
        incarnation: u32,
        message: Message,
    },
    Arrive {
        sender: usize,
        recipient: usize,
        generation: u32,
        message: Message,
    },
    /// The previous turn on the route has ended.
    Turn(Route),
    Connect {
        first: usize,
        second: usize,
    },
    Close {
        host: usize,
        peer: usize,
        generation: u32,
        is_partition_timeout: bool,
    },
}

pub struct Network {
    host_count: usize,
    endpoints: Vec<Endpoint>,
    pub link: LinkQuality,
    pub interceptor: Option<Interceptor>,
    /// Since when every message has arrived within the delay that the timers allow for.
    pub timely_since: Option<Duration>,
}

impl Network {
    pub fn new(host_count: usize, link: LinkQuality) -> Self {
        let endpoints = vec![Endpoint::default(); host_count * host_count];
        Self { host_count, endpoints, link, interceptor: None, timely_since: None }
    }

    fn get_endpoint(&mut self, host: usize, peer: usize) -> &mut Endpoint {
        &mut self.endpoints[host * self.host_count + peer]
    }

    /// Returns whether the connection of `route` still carries messages.
    pub fn is_open(&mut self, route: Route) -> bool {
        let endpoint = self.get_endpoint(route.sender, route.recipient);
        endpoint.is_open && !endpoint.is_blocked && endpoint.generation == route.generation
    }

    fn is_cut(&mut self, host: usize, peer: usize) -> bool {
        self.get_endpoint(host, peer).is_blocked || self.get_endpoint(peer, host).is_blocked
    }
}

impl Cluster {
    pub fn set_link_quality(&mut self, link: LinkQuality) {
        self.trace_disruption(format_args!("set {link:?}"));
        self.network.link = link;
        self.update_timeliness();
    }

    /// Passes every later message through `interceptor`. The network still counts as timely, so
    /// the interceptor should affect only the messages to and from faulty nodes.
    pub fn set_interceptor(
        &mut self,
        interceptor: impl FnMut(Envelope) -> Option<Duration> + 'static,
    ) {
        self.network.interceptor = Some(Box::new(interceptor));
    }

    /// Exempts `slot` from the check of P6, for an interceptor that withholds every producer's block of it.
    pub fn allow_missed_slot(&mut self, slot: Slot) {
        self.checker.exempt_slot = Some(slot);
    }

    /// Adds `partition` to the existing ones.
    pub fn add_partition(&mut self, partition: &Partition) {
        self.trace_disruption(format_args!("add {partition:?}"));
        let (inside, outside): (Vec<usize>, Vec<usize>) =
            (0..self.hosts.len()).partition(|&host| partition.side.contains(&self.hosts[host].id));
        for (&host, &peer) in inside.iter().flat_map(|h| outside.iter().map(move |p| (h, p))) {
            self.network.get_endpoint(host, peer).is_blocked = true;
            self.network.get_endpoint(peer, host).is_blocked |= !partition.is_one_way;
            if let Some(detection_time) = partition.detection_time {
                self.schedule_close(host, peer, detection_time, true);
                self.schedule_close(peer, host, detection_time, true);
            }
        }
        self.update_timeliness();
    }

    pub fn heal_partitions(&mut self) {
        self.trace_disruption(format_args!("heal partitions"));
        self.network.endpoints.iter_mut().for_each(|endpoint| endpoint.is_blocked = false);
        (0..self.hosts.len()).for_each(|host| self.connect_peers(host, 0..host));
        self.update_timeliness();
    }

    /// Closes every connection of `host`, which then reconnects.
    pub fn reset_connections(&mut self, host: impl Into<HostId>) {
        let host = self.begin_disruption("reset connections of", host);
        self.hosts[host].undisturbed_since = self.now();
        for peer in 0..self.hosts.len() {
            let delay = self.sample_delay();
            self.schedule_close(host, peer, Duration::ZERO, false);
            self.schedule_close(peer, host, delay, false);
        }
    }

    /// Sends `message` from the process of `sender` without passing it through the interceptor.
    pub fn inject_message(&mut self, sender: NodeId, recipient: NodeId, message: Message) {
        let sender = self.find_host(sender.into());
        self.find_hosts(recipient).for_each(|host| self.transmit_message(sender, host, &message));
    }

    pub(crate) fn update_timeliness(&mut self) {
        let now = self.now();
        let network = &mut self.network;
        let is_timely = network.link.max_delay + self.config.region_delay
            <= self.fixture.chain.parameters().network_delay()
            && network.link.loss_probability == 0.0
            && network.link.reordering_probability == 0.0
            && network.endpoints.iter().all(|endpoint| !endpoint.is_blocked);
        let lanes = network.endpoints.iter().flat_map(|endpoint| endpoint.lane_busy_until);
        let drained_at = lanes.fold(now, Duration::max);
        network.timely_since = is_timely.then(|| network.timely_since.unwrap_or(drained_at));
    }

    pub(crate) fn sample_delay(&mut self) -> Duration {
        self.sample_duration(self.network.link.min_delay, self.network.link.max_delay)
    }

    /// Schedules a connection from `host` to each of `candidates` that needs one.
    pub(crate) fn connect_peers(&mut self, host: usize, candidates: std::ops::Range<usize>) {
        for peer in candidates {
            if self.can_connect(host, peer) {
                let backoff = self.sample_duration(Duration::ZERO, MAX_RECONNECT_BACKOFF);
                let delay = backoff + self.sample_delay() * HANDSHAKE_DELAY_COUNT;
                self.schedule_network(delay, NetworkEvent::Connect { first: host, second: peer });
            }
        }
    }

    /// Closes the ends of a stopped host. Its peers notice after `detection_time`.
    pub(crate) fn drop_connections(&mut self, host: usize, detection_time: Duration) {
        for peer in 0..self.hosts.len() {
            self.network.get_endpoint(host, peer).is_open = false;
            let delay = detection_time + self.sample_delay();
            self.schedule_close(peer, host, delay, false);
        }
    }

    pub(crate) fn send_message(&mut self, sender: usize, recipient: NodeId, message: &Message) {
        let now = self.now();
        let node = self.hosts[sender].id.node;
        let envelope = Envelope { now, sender: node, recipient, message };
        let interceptor = self.network.interceptor.as_mut();
        let Some(delay) = interceptor.map_or(Some(Duration::ZERO), |i| i(envelope)) else {
            // An attacker that withholds certificates sends old ones, or it would count as unresponsive.
            if matches!(message, Message::Progress(_))
                && node.role.can_lead()
                && self.config.scripted_nodes.contains(&node)
            {
                let progress = Progress::for_qc(QuorumCertificate::for_genesis(self.chain()));
                self.inject_message(node, recipient, Message::Progress(progress.into()));
            }
            return;
        };
        for recipient in self.find_hosts(recipient) {
            if delay.is_zero() {
                self.transmit_message(sender, recipient, message);
            } else {
                let incarnation = self.hosts[sender].incarnation;
                let message = message.clone();
                let event = NetworkEvent::Send { sender, recipient, incarnation, message };
                self.schedule_network(delay, event);
            }
        }
    }

    fn transmit_message(&mut self, sender: usize, recipient: usize, message: &Message) {
        let link = self.network.link;
        let endpoint = self.network.get_endpoint(sender, recipient);
        let generation = endpoint.generation;
        let copy_lane = message.has_bulk_copy().then_some(BULK_LANE);
        for lane_index in [get_lane_and_flow(message).0].into_iter().chain(copy_lane) {
            let route = Route { sender, recipient, generation, lane_index };
            if !self.network.is_open(route) || self.sample_event(link.loss_probability) {
                continue;
            }
            for _ in 0..1 + u32::from(self.sample_event(link.duplication_probability)) {
                self.queue_message(route, message.clone());
            }
        }
    }

    /// Delivers `message` at `time`, or after the earlier ones of its lane. Returns when that is.
    pub(crate) fn schedule_arrival(
        &mut self,
        route: Route,
        time: Duration,
        message: Message,
    ) -> Duration {
        let Route { sender, recipient, generation, lane_index } = route;
        let is_ordered = !self.sample_event(self.network.link.reordering_probability);
        let endpoint = self.network.get_endpoint(sender, recipient);
        let busy_until = &mut endpoint.lane_busy_until[lane_index];
        *busy_until = time.max(*busy_until);
        let arrival = if is_ordered { *busy_until } else { time };
        let event = NetworkEvent::Arrive { sender, recipient, generation, message };
        self.queue.schedule_event(arrival, Scheduled::Network(event));
        arrival
    }

    pub(crate) fn handle_network_event(&mut self, event: NetworkEvent) -> Result<(), Violation> {
        match event {
            NetworkEvent::Send { sender, recipient, incarnation, message } => {
                if self.hosts[sender].incarnation == incarnation {
                    self.transmit_message(sender, recipient, &message);
                }
            }
            NetworkEvent::Arrive { sender, recipient, generation, message } => {
                let endpoint = self.network.get_endpoint(recipient, sender);
                if endpoint.is_open && endpoint.generation == generation {
                    let event =
                        Event::MessageReceived { sender: self.hosts[sender].id.node, message };
                    self.receive_message(recipient, event)?;
                }
            }
            NetworkEvent::Turn(route) => self.start_turn(route),
            NetworkEvent::Connect { first, second } => {
                if self.can_connect(first, second) {
                    self.open_connection(first, second)?;
                }
            }
            NetworkEvent::Close { host, peer, generation, is_partition_timeout } => {
                if self.network.get_endpoint(host, peer).generation == generation
                    && (!is_partition_timeout || self.network.is_cut(host, peer))
                {
                    self.close_endpoint(host, peer)?;
                    self.connect_peers(host, peer..peer + 1);
                }
            }
        }
        Ok(())
    }

    /// With spare hosts all nodes are peers, so that nodes outside the epoch keep sending messages.
    fn are_peers(&self, first: NodeId, second: NodeId) -> bool {
        (self.config.spare_count > 0 && first != second) || self.topology.are_peers(first, second)
    }

    fn can_connect(&mut self, first: usize, second: usize) -> bool {
        let is_connected = self.network.get_endpoint(first, second).is_open
            && self.network.get_endpoint(second, first).is_open;
        !is_connected
            && !self.network.is_cut(first, second)
            && self.hosts[first].is_responsive()
            && self.hosts[second].is_responsive()
            && self.are_peers(self.hosts[first].id.node, self.hosts[second].id.node)
    }

    fn open_connection(&mut self, first: usize, second: usize) -> Result<(), Violation> {
        if self.exchange_proofs(first, second) {
            return Ok(());
        }
        let ends = [(first, second), (second, first)];
        for (host, peer) in ends {
            self.close_endpoint(host, peer)?;
        }
        let were_connected = ends.map(|(host, peer)| self.is_connected_to_node(host, peer));
        for (host, peer) in ends {
            let endpoint = self.network.get_endpoint(host, peer);
            let generation = endpoint.generation + 1;
            *endpoint = Endpoint { is_open: true, generation, ..Endpoint::default() };
        }
        for ((host, peer), was_connected) in ends.into_iter().zip(were_connected) {
            if !was_connected {
                let event = Event::PeerConnected(self.hosts[peer].id.node);
                self.handle_input(host, Input::Event(event))?;
            }
        }
        Ok(())
    }

    fn close_endpoint(&mut self, host: usize, peer: usize) -> Result<(), Violation> {
        let was_open = std::mem::take(&mut self.network.get_endpoint(host, peer).is_open);
        if was_open && !self.is_connected_to_node(host, peer) {
            let event = Event::PeerDisconnected(self.hosts[peer].id.node);
            self.handle_input(host, Input::Event(event))?;
        }
        Ok(())
    }

    /// Returns whether `host` has a connection to `peer` or to its twin.
    fn is_connected_to_node(&mut self, host: usize, peer: usize) -> bool {
        let mut peers = self.find_hosts(self.hosts[peer].id.node);
        peers.any(|peer| self.network.get_endpoint(host, peer).is_open)
    }

    fn schedule_close(&mut self, host: usize, peer: usize, delay: Duration, is_timeout: bool) {
        let &mut Endpoint { is_open, generation, .. } = self.network.get_endpoint(host, peer);
        if is_open {
            let event =
                NetworkEvent::Close { host, peer, generation, is_partition_timeout: is_timeout };
            self.schedule_network(delay, event);
        }
    }

    pub(crate) fn schedule_network(&mut self, delay: Duration, event: NetworkEvent) {
        self.queue.schedule_event(self.now() + delay, Scheduled::Network(event));
    }

    pub(crate) fn sample_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }
}
