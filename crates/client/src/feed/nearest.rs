//! Finds the nearest node for the feed. One TCP connection between regions carries only a few Mbit/s.
//! Within a site, a feed leaves a node whose link is too slow for all the feeds that it serves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use hinterland_client_core::probe::NEAR_ROUND_TRIP;
use hinterland_types::{NodeId, Role};
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::ChainReader;
use crate::probe::probe_node;

/// The least time between voluntary moves, since each may lead to a node that lags.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(2);
/// The handshakes of TCP and TLS, and the request.
const MOVE_ROUND_TRIP_COUNT: u32 = 3;
/// A search starts at most this many probes per block.
const CONCURRENT_PROBE_COUNT: usize = 2;
/// An overload lengthens every probe, as do clients that start together. So the producers count as
/// distant only after this time without either, by which they have been probed again.
const DISTANCE_DELAYS: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// A search misses a region with a tenth of the nodes with a probability of 3%.
const MAX_SEARCH_LENGTH: usize = 32;
const SEARCH_INTERVAL: Duration = Duration::from_secs(300);
/// A frame that takes longer within a site shows a queue, which also delays the node's other traffic.
const MAX_TRANSFER_TIME: Duration = Duration::from_millis(20);

/// The round trips to the nodes that have answered a probe since the feed last left them.
pub(crate) type RoundTrips = watch::Sender<BTreeMap<NodeId, Duration>>;

pub(super) struct NearestNodes {
    round_trips: RoundTrips,
    pub next_move_at: Instant,
    /// The nodes that the current search has probed. The driver probes the producers.
    pub searched: BTreeSet<NodeId>,
    next_search_at: Instant,
    pub distances_known_at: Instant,
    probes: JoinSet<()>,
    /// Whether the current node is at this site and exceeds `MAX_TRANSFER_TIME`.
    is_congested: bool,
    /// The latest transfer time at this site for each role, whose nodes tend to have like links.
    transfer_times: BTreeMap<Role, Duration>,
}

impl NearestNodes {
    pub fn new(round_trips: RoundTrips) -> Self {
        let now = Instant::now();
        let searched = BTreeSet::new();
        let probes = JoinSet::new();
        Self {
            round_trips,
            next_move_at: now,
            searched,
            next_search_at: now,
            distances_known_at: now + rand::random_range(DISTANCE_DELAYS),
            probes,
            is_congested: false,
            transfer_times: BTreeMap::new(),
        }
    }

    pub fn doubt_distances(&mut self) {
        self.distances_known_at = Instant::now() + rand::random_range(DISTANCE_DELAYS);
    }

    fn is_local(&self, node: NodeId) -> bool {
        self.round_trips.borrow().get(&node).is_some_and(|&time| time < NEAR_ROUND_TRIP)
    }

    pub fn record_transfer_time(&mut self, current_node: NodeId, transfer_time: Duration) {
        let is_local = self.is_local(current_node);
        self.is_congested = is_local && transfer_time > MAX_TRANSFER_TIME;
        if is_local {
            self.transfer_times.insert(current_node.role, transfer_time);
        }
    }

    /// Returns the time until a new feed from `node` would deliver, or zero if it was not probed.
    pub fn get_move_time(&self, node: NodeId) -> Duration {
        self.round_trips
            .borrow()
            .get(&node)
            .map_or(Duration::ZERO, |&time| time * MOVE_ROUND_TRIP_COUNT)
    }

    pub fn get_max_round_trip(&self) -> Duration {
        self.round_trips.borrow().values().copied().max().unwrap_or_default()
    }

    pub fn remove_node(&self, node: NodeId) {
        self.round_trips.send_modify(|round_trips| _ = round_trips.remove(&node));
    }

    /// Lists the `nodes` that have answered a probe, with their round trips.
    pub fn list_probed(&self, nodes: &[NodeId]) -> Vec<(NodeId, Duration)> {
        let round_trips = self.round_trips.borrow();
        nodes.iter().filter_map(|node| Some((*node, *round_trips.get(node)?))).collect()
    }

    /// Lists the `nodes` that are about as near as the nearest.
    pub fn list_nearest(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let mut probed = self.list_probed(nodes);
        let minimum = probed.iter().map(|&(_, round_trip)| round_trip).min().unwrap_or_default();
        probed.retain(|&(_, round_trip)| round_trip < minimum + NEAR_ROUND_TRIP);
        probed.into_iter().map(|(node, _)| node).collect()
    }

    /// Returns the next node, if a move is allowed. After a distant `current_node` that is the first of
    /// the nearest `nodes`, and after a congested one a random one of the fastest role. An untried
    /// role counts as the fastest, and the move to it is always allowed.
    pub fn take_move(&mut self, nodes: &[NodeId], current_node: NodeId) -> Option<NodeId> {
        let nearest = self.list_nearest(nodes);
        let now = Instant::now();
        let is_allowed = self.next_move_at <= now;
        let &next_node = if nearest.contains(&current_node) {
            let get_time = |node: &NodeId| self.transfer_times.get(&node.role).copied();
            let minimum = nearest.iter().map(get_time).min()?;
            if !self.is_congested || minimum.is_some() && !(is_allowed && self.probes.is_empty()) {
                return None;
            }
            let fastest = nearest.iter().filter(|&node| get_time(node) == minimum);
            fastest.filter(|&&node| node != current_node).choose(&mut rand::rng())?
        } else {
            // Long first probes may differ only by their queues, and a queue can make a probe fail.
            let is_compared = current_node.role != Role::Producer
                || self.round_trips.borrow().contains_key(&current_node);
            let is_certain = |&&node: &&NodeId| {
                is_compared && self.distances_known_at <= now || self.is_local(node)
            };
            nearest.first().filter(is_certain).filter(|_| is_allowed)?
        };
        self.next_move_at = now + MIN_MOVE_INTERVAL;
        Some(next_node)
    }

    /// Probes further `nodes` at random, if the known ones are all at other sites or the current one
    /// is congested.
    pub fn continue_search(&mut self, reader: &ChainReader, nodes: &[NodeId]) {
        while self.probes.try_join_next().is_some() {}
        if self.next_search_at <= Instant::now() {
            self.next_search_at = Instant::now() + SEARCH_INTERVAL;
            self.searched.clear();
        }
        let minimum = self.list_probed(nodes).into_iter().map(|(_, round_trip)| round_trip).min();
        let is_distant =
            minimum >= Some(NEAR_ROUND_TRIP) && self.distances_known_at <= Instant::now();
        if !is_distant && !self.is_congested {
            return;
        }
        let probe_count = (CONCURRENT_PROBE_COUNT - self.probes.len())
            .min(MAX_SEARCH_LENGTH - self.searched.len());
        let others = nodes
            .iter()
            .filter(|node| node.role != Role::Producer && !self.searched.contains(node));
        for &node in others.sample(&mut rand::rng(), probe_count) {
            self.searched.insert(node);
            let probing = probe_node(reader.clone(), node, true);
            let round_trips = self.round_trips.clone();
            self.probes.spawn(async move {
                if let (_, Some(probe)) = probing.await {
                    round_trips.send_modify(|all| _ = all.insert(node, probe.round_trip));
                }
            });
        }
    }
}
