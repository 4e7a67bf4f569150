//! The emulated wide-area network of a devnet or a deployment: four regions 80 ms apart.

use std::time::{Duration, Instant};

use anyhow::Result;
use derive_more::Display;
use hinterland_devnet::Placement;
use hinterland_emulator::{Counters, Emulator, HostOptions, PathOptions};
use hinterland_types::{NodeId, Regions, Role};
use serde::Serialize;

use crate::scenario::Blocked;

pub const REGION_COUNT: usize = 4;
/// The region of this process and of `bench`.
pub const CLIENT_REGION_INDEX: usize = 1;
const CLIENT_HOST_INDEX: usize = 0;
const ROUND_TRIP: Duration = Duration::from_millis(80);
const UNLIMITED_MBIT_S: u32 = 10_000;

#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// One region and no emulator.
    #[display("loopback")]
    Loopback,
    /// One region, and 10 Gbit/s for every node.
    #[display("one-site")]
    OneSite,
    /// No loss, and 10 Gbit/s for every node.
    #[display("ideal")]
    Ideal,
    /// 0.1% loss between regions, 1 Gbit/s for producers and leaders, and 100 Mbit/s for the others.
    #[display("ordinary")]
    Ordinary,
    /// 0.5% loss between regions, and 100 Mbit/s for every node.
    #[display("poor")]
    Poor,
}

impl Profile {
    pub fn is_emulated(&self) -> bool {
        *self != Self::Loopback
    }

    /// Returns how far the latency targets of a scenario exceed those on loopback.
    pub fn get_latency_allowance_ms(self) -> u64 {
        if matches!(self, Self::Loopback | Self::OneSite) { 0 } else { 250 }
    }

    pub fn get_region_index(self, node: NodeId) -> usize {
        if matches!(self, Self::Loopback | Self::OneSite) {
            CLIENT_REGION_INDEX
        } else {
            usize::from(node.index) % REGION_COUNT
        }
    }

    pub fn format_region(self, node: NodeId) -> String {
        format!("region-{}", self.get_region_index(node))
    }

    pub fn create_regions(self, nodes: &[NodeId]) -> Regions {
        nodes.iter().map(|&node| (self.format_region(node), node)).collect()
    }

    fn get_loss_percent(self) -> f64 {
        match self {
            Self::Loopback | Self::OneSite | Self::Ideal => 0.0,
            Self::Ordinary => 0.1,
            Self::Poor => 0.5,
        }
    }

    fn get_mbit_s(self, role: Role) -> u32 {
        match (self, role) {
            (Self::Loopback | Self::OneSite | Self::Ideal, _) => UNLIMITED_MBIT_S,
            (Self::Ordinary, Role::Leader | Role::Producer) => 1_000,
            (Self::Ordinary | Self::Poor, _) => 100,
        }
    }
}

/// Each node has a host of its own. Dropping this ends all traffic.
pub struct Network {
    emulator: Emulator,
    pub profile: Profile,
    pub placement: Placement,
    /// The node of each host after the client's.
    nodes: Vec<NodeId>,
}

/// The counters of all hosts at one time.
pub struct TrafficSample {
    time: Instant,
    counters: Vec<Counters>,
}

/// Mean rates, with the overhead of IP, TCP and TLS.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Traffic {
    /// The median of the validators.
    pub validator_ingress_mbit_s: f64,
    pub max_validator_egress_mbit_s: f64,
    pub max_producer_egress_mbit_s: f64,
    pub max_leader_egress_mbit_s: f64,
    pub inter_region_mbit_s: f64,
    pub queue_drop_count: u64,
    /// Above about 3, the machine was the limit and not the network.
    pub late_packet_percent: f64,
}

impl Network {
    pub fn start(profile: Profile, nodes: Vec<NodeId>) -> Result<Self> {
        let client = HostOptions { region_index: CLIENT_REGION_INDEX, mbit_s: UNLIMITED_MBIT_S };
        let create_host = |&node: &NodeId| HostOptions {
            region_index: profile.get_region_index(node),
            mbit_s: profile.get_mbit_s(node.role),
        };
        let hosts: Vec<_> = [client].into_iter().chain(nodes.iter().map(create_host)).collect();
        let path = PathOptions { round_trip: ROUND_TRIP, loss_percent: profile.get_loss_percent() };
        let (emulator, mut placement) = (Emulator::start(&hosts, path)?, Placement::default());
        for (&node, index) in nodes.iter().zip(1..) {
            placement.insert_node(
                node,
                Emulator::get_address(index),
                emulator.get_namespace_file(index),
            );
        }
        Ok(Self { emulator, profile, placement, nodes })
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    fn get_host_index(&self, node: NodeId) -> usize {
        1 + self.nodes.iter().position(|&other| other == node).expect("every node has a host")
    }

    fn find_node(&self, host_index: usize) -> Option<NodeId> {
        (host_index != CLIENT_HOST_INDEX).then(|| self.nodes[host_index - 1])
    }

    pub fn set_loss(&self, loss_percent: f64) {
        self.emulator.set_path(PathOptions { round_trip: ROUND_TRIP, loss_percent });
    }

    pub fn set_link_rate(&self, node: NodeId, mbit_s: u32) {
        self.emulator.set_link_rate(self.get_host_index(node), mbit_s);
    }

    /// Removes the delay, the loss and the rate limits.
    pub fn remove_limits(&self) {
        self.emulator.set_path(PathOptions::default());
        self.nodes.iter().for_each(|&node| self.set_link_rate(node, UNLIMITED_MBIT_S));
    }

    /// Blocks packets between `isolated_nodes` and the other nodes. The clients reach all.
    pub fn set_partition(&self, isolated_nodes: &[NodeId], blocked: Blocked) {
        let is_isolated = |index| Some(isolated_nodes.contains(&self.find_node(index)?));
        self.emulator.set_partition(|source, destination| {
            match (is_isolated(source), is_isolated(destination)) {
                (Some(false), Some(true)) => blocked.inbound,
                (Some(true), Some(false)) => blocked.outbound,
                _ => false,
            }
        });
    }

    /// Blocks all packets into and out of a region, those of the clients too.
    pub fn isolate_region(&self, region_index: usize) {
        let is_inside = |index| {
            self.find_node(index)
                .map_or(CLIENT_REGION_INDEX, |node| self.profile.get_region_index(node))
                == region_index
        };
        self.emulator
            .set_partition(|source, destination| is_inside(source) != is_inside(destination));
    }

    pub fn sample_traffic(&self) -> TrafficSample {
        TrafficSample { time: Instant::now(), counters: self.emulator.read_counters() }
    }

    pub fn compute_traffic_since(&self, first: &TrafficSample) -> Traffic {
        let last = self.sample_traffic();
        let pairs = last.counters.iter().zip(&first.counters);
        let deltas: Vec<Counters> = pairs.map(|(&last, &first)| last - first).collect();
        let sum_counter = |get: fn(&Counters) -> u64| deltas.iter().map(get).sum::<u64>();
        let list_sorted = |role, get: fn(&Counters) -> u64| {
            let entries = self.nodes.iter().zip(&deltas[1..]).filter(|(node, _)| node.role == role);
            let mut values: Vec<u64> = entries.map(|(_, counters)| get(counters)).collect();
            values.sort_unstable();
            values
        };
        let duration_s = (last.time - first.time).as_secs_f64();
        let compute_mbit_s = |bytes: u64| (bytes as f64 * 8e-5 / duration_s).round() / 10.0;
        let compute_max_egress =
            |role| compute_mbit_s(list_sorted(role, |c| c.egress_bytes).pop().unwrap_or_default());
        let ingress_bytes = list_sorted(Role::Validator, |counters| counters.ingress_bytes);
        let late_packet_share = sum_counter(|counters| counters.late_packet_count) as f64
            / sum_counter(|counters| counters.packet_count).max(1) as f64;
        Traffic {
            validator_ingress_mbit_s: compute_mbit_s(ingress_bytes[ingress_bytes.len() / 2]),
            max_validator_egress_mbit_s: compute_max_egress(Role::Validator),
            max_producer_egress_mbit_s: compute_max_egress(Role::Producer),
            max_leader_egress_mbit_s: compute_max_egress(Role::Leader),
            inter_region_mbit_s: compute_mbit_s(sum_counter(|c| c.inter_region_bytes)),
            queue_drop_count: sum_counter(|counters| counters.queue_drop_count),
            late_packet_percent: (late_packet_share * 1e4).round() / 100.0,
        }
    }
}
