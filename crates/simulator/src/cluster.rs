//! The event loop, and what a test can observe.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Decision, Fault};
use hinterland_dissemination::Statistics;
use hinterland_types::testing::Fixture;
use hinterland_types::{
    BlockId, Chain, Evidence, Height, NodeId, NodeStatus, Regions, Role, SafetyRecord, Slot,
    Topology,
};
use rand::{RngExt, SeedableRng};

use crate::checker::Checker;
use crate::clients::{ClientEvent, Clients};
use crate::costs::BlockCost;
use crate::disk::Record;
use crate::host::{Host, Input};
use crate::link::Links;
use crate::network::{Network, NetworkEvent};
use crate::queue::EventQueue;
use crate::trace::Trace;
use crate::{ClusterConfig, Coverage, FinalBlock, HostId, MAX_FINALITY_GAP, Random, Violation};

/// How long a healed cluster may take to settle every trade and bring every node up to date.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub enum Scheduled {
    Input { host: usize, incarnation: u32, input: Input },
    Network(NetworkEvent),
    Client(ClientEvent),
}

/// Nodes, their network and their clients in virtual time, which starts at genesis.
pub struct Cluster {
    pub(crate) config: ClusterConfig,
    pub(crate) fixture: &'static Fixture,
    pub(crate) regions: Arc<Regions>,
    /// The lower bound on the network delay of each process that starts.
    pub min_network_delay_ms: u64,
    /// That of the first epoch.
    pub(crate) topology: Topology,
    pub(crate) random: Random,
    pub(crate) queue: EventQueue<Scheduled>,
    /// A twin directly follows the host whose keys it has.
    pub(crate) hosts: Vec<Host>,
    /// The indexes into `hosts` by role and node index.
    host_ranges: [Vec<Range<usize>>; Role::ALL.len()],
    pub(crate) network: Network,
    pub(crate) links: Links,
    pub(crate) clients: Clients,
    /// What the honest processes that have stopped had reached.
    pub(crate) stopped_coverage: Coverage,
    /// How often the honest nodes have left the path of a healthy slot, by reason.
    pub(crate) decision_counts: BTreeMap<Decision, u64>,
    pub(crate) pruned_block_count: u64,
    pub(crate) block_cost: Option<BlockCost>,
    /// The slots of the blocks that have been built since `block_cost` was set.
    pub(crate) block_slots: BTreeMap<BlockId, Slot>,
    pub(crate) checker: Checker,
    pub(crate) trace: Trace,
}

pub(crate) fn is_benign(fault: Option<Fault>) -> bool {
    matches!(fault, None | Some(Fault::Slow(_) | Fault::SlowReplay(_)))
}

impl Cluster {
    /// Starts every node and the clients.
    pub fn new(config: ClusterConfig) -> Self {
        let fixture = config.get_fixture();
        let mut hosts = Vec::new();
        let mut host_ranges: [Vec<_>; _] = Default::default();
        let iter_role =
            |role| (0..config.count_hosts(role)).map(move |index| NodeId::new(role, index));
        for node in Role::ALL.into_iter().flat_map(iter_role) {
            let fault = config.faults.get(&node).copied();
            let has_twin = config.twins.contains(&node);
            let is_honest = is_benign(fault) && !has_twin && !config.scripted_nodes.contains(&node);
            let first_index = hosts.len();
            for is_twin in [false, true].into_iter().filter(|&is_twin| has_twin || !is_twin) {
                let mut host = Host::new(HostId { node, is_twin }, fault, is_honest);
                if node.role == Role::Validator {
                    let record = SafetyRecord::for_genesis(&fixture.chain);
                    host.disk.append_record(Record::Safety(Box::new(record)));
                    host.disk.sync_records(1);
                }
                hosts.push(host);
            }
            host_ranges[node.role as usize].push(first_index..hosts.len());
        }
        let regions = Arc::new(config.create_regions());
        let mut cluster = Self {
            topology: Topology::with_scale(&fixture.chain, &regions, config.topology_scale),
            regions,
            min_network_delay_ms: 1,
            random: Random::seed_from_u64(config.seed),
            queue: EventQueue::new(),
            network: Network::new(hosts.len(), config.link),
            links: Links::new(hosts.len(), config.get_bandwidth()),
            stopped_coverage: Coverage::default(),
            decision_counts: BTreeMap::new(),
            pruned_block_count: 0,
            block_cost: None,
            block_slots: BTreeMap::new(),
            clients: Clients::new(config.load),
            checker: Checker::new(fixture.chain.clone(), &hosts),
            trace: Trace::new(config.prints_trace),
            config,
            fixture,
            hosts,
            host_ranges,
        };
        (0..cluster.hosts.len()).for_each(|host| cluster.start_process(host));
        cluster.update_timeliness();
        cluster.queue.schedule_event(Duration::ZERO, Scheduled::Client(ClientEvent::CreateTrades));
        cluster
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) -> Result<(), Violation> {
        self.run_for(Duration::from_millis(duration_ms))
    }

    /// Runs until `condition` holds after an event. Returns whether that was within `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now() + timeout;
        while let Some(event) = self.queue.pop_event(deadline) {
            self.checker.check_finality_gap(self.now(), &self.hosts, self.network.timely_since)?;
            match event {
                Scheduled::Input { host, incarnation, input } => {
                    if self.hosts[host].incarnation == incarnation {
                        self.handle_input(host, input)?;
                    }
                }
                Scheduled::Network(event) => self.handle_network_event(event)?,
                Scheduled::Client(event) => self.handle_client_event(event),
            }
            if condition(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Stops the load, then requires that every trade settles and that every running honest node
    /// stores and serves a block that is finalized afterwards, with all its ancestors.
    pub fn run_until_converged(&mut self) -> Result<(), Violation> {
        self.stop_load();
        let deadline = self.now() + CONVERGENCE_TIMEOUT;
        let mut target_height = None;
        loop {
            let unsettled_count = self.clients.count_unsettled_trades();
            let result = if unsettled_count > 0 {
                Err(Violation::UnsettledTrades { unsettled_count })
            } else {
                self.check_heights(*target_height.get_or_insert(self.get_final_height().next()))
            };
            match result {
                Ok(()) => {
                    let balances = self.clients.compute_expected_balances(self.fixture);
                    return self.checker.check_balances(&balances);
                }
                Err(violation)
                    if self.now() >= deadline && !self.is_delayed_by_replay(&violation) =>
                {
                    return Err(violation);
                }
                Err(_) => self.run_for(POLL_INTERVAL)?,
            }
        }
    }

    /// Requires that every running honest node stores and serves the blocks up to `height`.
    pub fn run_until_stored(&mut self, height: Height) -> Result<(), Violation> {
        let deadline = self.now() + CONVERGENCE_TIMEOUT;
        while let Err(violation) = self.check_heights(height) {
            if self.now() >= deadline && !self.is_delayed_by_replay(&violation) {
                return Err(violation);
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// A replay cannot be interrupted, so a node has `MAX_FINALITY_GAP` to catch up after one that
    /// takes longer than P5 assumes.
    fn is_delayed_by_replay(&self, violation: &Violation) -> bool {
        let Violation::NotConverged { status, .. } = violation else { return false };
        let host = &self.hosts[self.find_host(status.name.into())];
        self.now() < self.checker.find_overrun_end(host) + MAX_FINALITY_GAP
    }

    fn check_heights(&self, expected: Height) -> Result<(), Violation> {
        let chain = self.get_current_epoch();
        let members = self.hosts.iter().filter(|host| chain.get_node(host.id.node).is_some());
        for host in members.filter(|host| host.is_honest && host.is_responsive()) {
            let status = self.get_status(host.id).expect("a responsive host has a process");
            let blocks = &host.disk.block_map;
            let first_missing = blocks.list_gaps().first().map(|gap| *gap.start());
            let stored_height =
                first_missing.map_or(blocks.get_greatest_height(), |h| Height(h.0 - 1));
            if !status.state.may_answer_reads()
                || status.finalized_height.min(stored_height) < expected
            {
                return Err(Violation::NotConverged { status, stored_height, expected });
            }
        }
        Ok(())
    }

    pub fn now(&self) -> Duration {
        self.queue.now()
    }

    pub fn fixture(&self) -> &Fixture {
        self.fixture
    }

    pub fn chain(&self) -> &Chain {
        &self.fixture.chain
    }

    /// Returns `None` while the host has no process.
    pub fn get_status(&self, host: impl Into<HostId>) -> Option<NodeStatus> {
        let host = &self.hosts[self.find_host(host.into())];
        Some(host.process.as_ref()?.protocol.get_status(host.read_clock(self.now())))
    }

    /// Returns `None` while the host has no process.
    pub fn get_data_statistics(&self, host: impl Into<HostId>) -> Option<Statistics> {
        let process = self.hosts[self.find_host(host.into())].process.as_ref()?;
        Some(process.protocol.get_data_statistics())
    }

    /// Returns the leader of the term that finalized the latest block.
    pub fn get_leader(&self) -> NodeId {
        self.get_current_epoch()
            .get_leader(self.final_blocks().last().map(|b| b.term).unwrap_or_default())
    }

    /// The blocks that any honest node has finalized, by height.
    pub fn final_blocks(&self) -> &[FinalBlock] {
        &self.checker.final_blocks
    }

    pub fn get_final_height(&self) -> Height {
        Height(self.final_blocks().len() as u64)
    }

    /// Returns the longest time after `start` without a new final block.
    pub fn get_longest_gap(&self, start: Duration) -> Duration {
        let times = self.final_blocks().iter().map(|block| block.finalized_at);
        let ends = times.filter(|&time| time >= start).chain([self.now()]);
        let gaps = ends.scan(start, |previous, end| Some(end - std::mem::replace(previous, end)));
        gaps.max().unwrap_or_default()
    }

    /// The first evidence against each offender that an honest node has stored.
    pub fn get_evidence(&self, offender: NodeId) -> Option<&Evidence> {
        self.checker.evidence.get(&offender)
    }

    /// Returns how many blocks of `producer` the disk of `host` holds, final or not.
    pub fn count_stored_blocks(&self, host: impl Into<HostId>, producer: NodeId) -> usize {
        let blocks = self.hosts[self.find_host(host.into())].disk.blocks.values();
        blocks.filter(|block| producer == block.header().producer.into()).count()
    }

    /// A digest of every event so far, with its time and its host.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace.compute_hash()
    }

    pub(crate) fn find_hosts(&self, node: NodeId) -> Range<usize> {
        let ranges = &self.host_ranges[node.role as usize];
        ranges.get(usize::from(node.index)).cloned().unwrap_or_default()
    }

    pub(crate) fn find_host(&self, id: HostId) -> usize {
        let host = self.find_hosts(id.node).nth(id.is_twin.into());
        host.unwrap_or_else(|| panic!("host {id:?} does not exist"))
    }

    pub(crate) fn schedule_input(&mut self, time: Duration, host: usize, input: Input) {
        let incarnation = self.hosts[host].incarnation;
        self.queue.schedule_event(time, Scheduled::Input { host, incarnation, input });
    }

    pub(crate) fn sample_duration(&mut self, min: Duration, max: Duration) -> Duration {
        let range_us = min.as_micros() as u32..=max.as_micros() as u32;
        Duration::from_micros(self.random.random_range(range_us).into())
    }
}
