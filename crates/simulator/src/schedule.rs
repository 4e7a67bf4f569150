//! Random schedules: a cluster, a phase of random disruptions, and a healed phase.

mod restores;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use hinterland_consensus::Fault;
use hinterland_types::{Height, NodeId, Role, TopologyScale};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::costs::sample_block_cost;
use crate::host::MAX_CLOCK_ERROR_MS;
use crate::{
    Backup, Bandwidth, Cluster, ClusterConfig, Coverage, HostId, LinkQuality, Load, Market,
    Partition, Random, Violation,
};

/// One seed in this many has a [`Market`], seven producers and distant regions.
const LOADED_SEED_PERIOD: u64 = 7;
const MARKET_PARTICIPANT_COUNT: u16 = 24;
/// One seed in this many has one of `SHORT_BLOCK_INTERVALS_MS`.
const SHORT_BLOCK_SEED_PERIOD: u64 = 11;
const SHORT_BLOCK_INTERVALS_MS: [u16; 3] = [60, 100, 250];
/// In one seed in this many, any number of the other validators replay slowly.
const CPU_LIMITED_SEED_PERIOD: u64 = 13;
/// The nodes of one seed in this many prune. It is a multiple of 3, because pruning needs checkpoints.
const PRUNING_SEED_PERIOD: u64 = 9;
/// Half of the seeds of this period compress their streams. The others fill the links sooner.
const COMPRESSION_SEED_PERIOD: u64 = 17;
/// The seeds without a market that have one of these remainders modulo 19 restore the whole network.
const RESTORE_SEED_REMAINDERS: [u64; 4] = [1, 2, 4, 6];
/// Four seeds in this many follow the rules of a large network, with groups of `SMALL_GROUP_SIZE`.
const LARGE_NETWORK_SEED_PERIOD: u64 = 23;
const SMALL_GROUP_SIZE: usize = 4;
/// A market stops after this many trades, which bounds the cost of a schedule and of its healed phase.
const MAX_MARKET_TRADE_COUNT: usize = 20_000;
/// What slow blocks add to the time for settling after healing. Under a market nearly every block is slow.
const SLOW_BLOCK_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Copy, Default)]
pub struct ScheduleOptions {
    /// With `None`, the seed selects 4 to 10 validators.
    pub validator_count: Option<u16>,
    /// Whether every seed that can restore the network does, and not only some.
    pub prefers_restores: bool,
    /// Whether no seed prunes or restores the network. It overrides `prefers_restores`.
    pub keeps_all_blocks: bool,
    /// Whether no seed applies the rules of a large network to a smaller one.
    pub keeps_default_topology: bool,
    /// Whether some batches and some slots make a block slow.
    pub has_slow_blocks: bool,
    pub prints_trace: bool,
}

impl ScheduleOptions {
    /// Returns whether the schedule of `seed` may prune or restore the network.
    pub fn may_remove_blocks(&self, seed: u64) -> bool {
        self.has_restores(seed) || (!self.keeps_all_blocks && seed % PRUNING_SEED_PERIOD == 6)
    }

    /// Returns whether the schedule of `seed` applies the rules of a large network at any size.
    pub fn scales_topology(&self, seed: u64) -> bool {
        !self.keeps_default_topology && seed % LARGE_NETWORK_SEED_PERIOD < 4
    }

    fn has_restores(&self, seed: u64) -> bool {
        !self.keeps_all_blocks
            && (self.prefers_restores || RESTORE_SEED_REMAINDERS.contains(&(seed % 19)))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScheduleReport {
    pub result: Result<(), Violation>,
    pub trace_hash: u64,
    pub virtual_time: Duration,
    pub final_height: Height,
    pub coverage: Coverage,
}

/// Runs the schedule that `seed` and `options` determine.
pub fn run_schedule(seed: u64, options: ScheduleOptions) -> ScheduleReport {
    let mut random = Random::seed_from_u64(seed);
    random.set_stream(1);
    let (config, plan) = create_plan(&mut random, seed, options);
    if options.prints_trace {
        println!("{config:?}\n{plan:?}");
    }
    let mut schedule =
        Schedule { cluster: Cluster::new(config), plan, random, backups: BTreeMap::new() };
    if options.has_slow_blocks {
        schedule.cluster.set_block_cost(sample_block_cost(&schedule.cluster.config));
    }
    let result =
        catch_unwind(AssertUnwindSafe(|| schedule.run_phases())).unwrap_or_else(|payload| {
            let message = payload.downcast_ref::<String>().map(String::as_str);
            let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(Violation::Panic { message: message.into() })
        });
    let cluster = schedule.cluster;
    let trace_hash = cluster.get_trace_hash();
    let final_height = cluster.get_final_height();
    let virtual_time = cluster.now();
    let coverage = cluster.compute_coverage();
    ScheduleReport { result, trace_hash, virtual_time, final_height, coverage }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Disruption {
    Kill,
    CutPower,
    CutAllPower,
    Pause,
    WipeDisk,
    RollBackDisk,
    CorruptBlock,
    JumpClock,
    ResetConnections,
    Partition,
    DegradeLinks,
    ChangeNodes,
    LimitBandwidth,
    LosePackets,
    SubmitBurst,
    RestoreNetwork,
}

#[derive(Debug)]
struct Plan {
    /// Each schedule enables a random subset of the disruptions (Groce et al., "Swarm Testing").
    disruptions: Vec<Disruption>,
    step_count: u32,
    /// The hosts to disrupt. With `None`, any host.
    single_target: Option<NodeId>,
    /// The validators that may lose data or have a wrong clock. With the Byzantine ones, at most f.
    unreliable_validators: Vec<NodeId>,
    market: Option<Market>,
    /// The longest replay time per 1,500 trades among the validators that are not faulty.
    quorum_replay_time: Duration,
}

/// Returns a replay time per 1,500 trades that makes the validators the bottleneck of a backlog.
fn choose_quorum_replay_time(random: &mut Random, is_loaded: bool) -> Duration {
    let max_time_ms = if is_loaded { 600 } else { 6_000 };
    Duration::from_millis(random.random_range(max_time_ms / 10..=max_time_ms))
}

fn choose_fault(random: &mut Random, role: Role, is_loaded: bool) -> Fault {
    use Fault::*;
    let slow = Slow(Duration::from_millis(random.random_range(100..=800)));
    // Either range makes a replay take about as long as a slot.
    let replay_time_unit = Duration::from_millis(if is_loaded { 1 } else { 1_000 });
    let slow_replay = SlowReplay(replay_time_unit * random.random_range(10..=300u64) as u32);
    let faults = [slow, slow_replay, Mute, Censor, Equivocate, Invalid, Withhold];
    let faults: Vec<_> = faults.into_iter().filter(|fault| fault.applies_to(role)).collect();
    *faults.choose(random).expect("a fault applies to every role")
}

fn create_plan(random: &mut Random, seed: u64, options: ScheduleOptions) -> (ClusterConfig, Plan) {
    use Disruption::*;
    let validator_count = options.validator_count.unwrap_or_else(|| random.random_range(4..=10));
    let max_delay_ms = *[2, 10, 50].choose(random).expect("the array is not empty");
    let is_loaded = seed % LOADED_SEED_PERIOD == 3;
    let is_large = validator_count > 10 || random.random_ratio(1, 10) || is_loaded;
    let mut config = ClusterConfig {
        seed,
        validator_count,
        producer_count: if is_large { 7 } else { random.random_range(2..=3) },
        leader_count: if is_large { 3 } else { random.random_range(1..=2) },
        archive_count: random.random_ratio(1, 8).into(),
        link: LinkQuality::with_delay_ms(random.random_range(0..=max_delay_ms), max_delay_ms),
        load: Load {
            interval: Duration::from_millis(random.random_range(200..700)),
            trade_count: 2,
        },
        max_fsync_time: Duration::from_millis(random.random_range(1..=10)),
        snapshot_threshold: seed.is_multiple_of(3).then_some(2 + seed % 5),
        compresses_runs: seed % COMPRESSION_SEED_PERIOD < COMPRESSION_SEED_PERIOD / 2,
        prints_trace: options.prints_trace,
        ..ClusterConfig::default()
    };
    if seed % SHORT_BLOCK_SEED_PERIOD == 2 {
        config.block_interval_ms =
            *SHORT_BLOCK_INTERVALS_MS.choose(random).expect("the array is not empty");
        // A snapshot must stay available for as long as its download takes.
        let factor =
            u64::from(ClusterConfig::default().block_interval_ms / config.block_interval_ms);
        config.snapshot_threshold = config.snapshot_threshold.map(|threshold| threshold * factor);
    }
    let has_restores = options.has_restores(seed);
    // A restore of pruning nodes can leave blocks on no node, which only the operators can resolve.
    if options.may_remove_blocks(seed) && !has_restores {
        config.archive_count = 2;
        config.retention_blocks =
            config.snapshot_threshold.map(|threshold| threshold * (1 + seed % 2));
    }
    if options.scales_topology(seed) {
        config.topology_scale = TopologyScale { group_size: SMALL_GROUP_SIZE, min_large_count: 0 };
    }
    if seed % 5 < 2 {
        config.region_count = 2 + (seed / 5 % 3) as u16;
    }
    let market = is_loaded.then(|| {
        config.participant_count = MARKET_PARTICIPANT_COUNT;
        config.region_count = random.random_range(1..=4);
        let max_region_delay_ms = (50 - max_delay_ms) * u64::from(config.region_count > 1);
        config.region_delay = Duration::from_millis(random.random_range(0..=max_region_delay_ms));
        let trades_per_s =
            *[30, 300, 3_000, 10_000].choose(random).expect("the array is not empty");
        Market::new(0..MARKET_PARTICIPANT_COUNT, trades_per_s)
    });
    let chain = config.get_fixture().chain.clone();
    let mut shuffle_nodes = |role| {
        let mut nodes: Vec<_> = chain.iter_node_ids(role).collect();
        nodes.shuffle(random);
        nodes
    };
    let [leaders, producers, validators, _] = Role::ALL.map(&mut shuffle_nodes);
    let single_target = random.random_ratio(1, 10).then_some(producers[0]);
    let mut choose_prefix = |nodes: &[NodeId]| match random.random_ratio(1, 3) {
        true => Vec::new(),
        false => nodes[..random.random_range(0..=nodes.len())].to_vec(),
    };
    let budget = &validators[..chain.fault_threshold()];
    let faulty = match single_target {
        Some(_) => choose_prefix(&producers[..1]),
        None => [&leaders, &producers, budget].map(choose_prefix).concat(),
    };
    for &node in &faulty {
        if random.random_ratio(1, 3) {
            config.twins.push(node);
        } else {
            let fault = choose_fault(random, node.role, is_loaded);
            config.faults.insert(node, fault);
            if matches!(fault, Fault::SlowReplay(_)) && !is_loaded {
                config.overrunning_validators.push(node);
            }
        }
    }
    let mut quorum_replay_time = Duration::ZERO;
    if seed % CPU_LIMITED_SEED_PERIOD == 4 {
        let others = &validators[budget.len()..];
        for &node in &others[..random.random_range(1..=others.len())] {
            let replay_time = choose_quorum_replay_time(random, is_loaded);
            config.faults.insert(node, Fault::SlowReplay(replay_time));
            quorum_replay_time = quorum_replay_time.max(replay_time);
        }
    }
    let mut disruptions = vec![Kill, CutPower, Pause, WipeDisk, RollBackDisk, CorruptBlock];
    disruptions.extend([JumpClock, ResetConnections]);
    if single_target.is_none() {
        disruptions.extend([CutAllPower, Partition, Partition, Partition, DegradeLinks]);
    }
    disruptions.shuffle(random);
    disruptions.truncate(random.random_range(1..=disruptions.len()));
    if seed % 4 == 1 && single_target.is_none() && validator_count <= 10 {
        config.spare_count = 3;
        disruptions.extend(vec![ChangeNodes; disruptions.len().div_ceil(2)]);
    }
    if is_loaded && single_target.is_none() {
        disruptions.extend([LimitBandwidth, LimitBandwidth, LosePackets, SubmitBurst]);
    }
    if has_restores && !is_loaded && single_target.is_none() {
        disruptions.extend(vec![RestoreNetwork; disruptions.len().div_ceil(4)]);
    }
    let step_count = random.random_range(0..=24);
    let unreliable_validators = budget.to_vec();
    (
        config,
        Plan {
            disruptions,
            step_count,
            single_target,
            unreliable_validators,
            market,
            quorum_replay_time,
        },
    )
}

struct Schedule {
    cluster: Cluster,
    plan: Plan,
    random: Random,
    backups: BTreeMap<HostId, Vec<Backup>>,
}

impl Schedule {
    fn run_phases(&mut self) -> Result<(), Violation> {
        let hosts: Vec<HostId> = self.cluster.hosts.iter().map(|host| host.id).collect();
        for &host in &hosts {
            let offset_ms = self.random.random_range(-MAX_CLOCK_ERROR_MS..=MAX_CLOCK_ERROR_MS);
            self.cluster.set_clock_offset(host, offset_ms);
        }
        let warm_up_ms = if self.plan.single_target.is_some() { 3_000 } else { 0 };
        self.cluster.run_for_ms(warm_up_ms + self.random.random_range(0..2_000))?;
        if let Some(market) = &self.plan.market {
            self.cluster.add_market(market.clone());
        }
        for _ in 0..self.plan.step_count {
            if self.random.random_ratio(2, 5) {
                self.undo_disruption(&hosts);
            } else {
                self.apply_disruption(&hosts)?;
            }
            if self.plan.disruptions.contains(&Disruption::RestoreNetwork) {
                self.take_backups()?;
            }
            // Short intervals put several disruptions into one round of the protocol.
            // The longest ones let a stall reach its lengthened attempts.
            let is_long = self.plan.market.is_none() && self.random.random_ratio(1, 50);
            let max_interval_ms =
                if is_long { 20_000 } else { self.choose_item(&[20, 200, 1_000, 2_000]) };
            self.cluster.run_for_ms(self.random.random_range(0..max_interval_ms))?;
            if self.cluster.client_statistics().trade_count > MAX_MARKET_TRADE_COUNT {
                self.cluster.stop_markets();
            }
        }
        self.cluster.heal_cluster();
        let mut producers = self.cluster.hosts.iter().filter(|h| h.id.node.role == Role::Producer);
        let has_changes = self.cluster.config.spare_count > 0;
        if has_changes || producers.all(|host| host.get_available_since().is_none()) {
            self.cluster.remove_fault(NodeId::new(Role::Producer, 0));
        }
        self.wait_for_slow_replay()?;
        self.cluster.run_until_converged()
    }

    /// Gives a slow quorum the time to replay the backlog, which the convergence timeout omits.
    fn wait_for_slow_replay(&mut self) -> Result<(), Violation> {
        self.cluster.stop_load();
        let count_unsettled = |cluster: &Cluster| cluster.clients.count_unsettled_trades() as u32;
        let timeout = self.plan.quorum_replay_time * count_unsettled(&self.cluster) / 1_500
            + SLOW_BLOCK_TIMEOUT * u32::from(self.cluster.block_cost.is_some());
        self.cluster.run_until(timeout, |cluster| count_unsettled(cluster) == 0).map(drop)
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).expect("items is not empty")
    }

    fn undo_disruption(&mut self, hosts: &[HostId]) {
        match self.random.random_range(0..4) {
            0 => self.cluster.heal_partitions(),
            1 => self.cluster.heal_cluster(),
            _ => {
                for &host in hosts.iter().filter(|_| self.random.random_ratio(2, 3)) {
                    self.cluster.restore_process(host);
                }
            }
        }
    }

    fn apply_disruption(&mut self, hosts: &[HostId]) -> Result<(), Violation> {
        let disruption = *self.plan.disruptions.choose(&mut self.random).expect("one is enabled");
        match disruption {
            Disruption::CutAllPower => hosts.iter().for_each(|&host| self.cluster.cut_power(host)),
            Disruption::Partition => self.add_partition(hosts),
            Disruption::DegradeLinks => self.degrade_links(),
            Disruption::ChangeNodes => self.submit_random_change(),
            Disruption::RestoreNetwork => self.restore_network(hosts)?,
            Disruption::LimitBandwidth => self.limit_bandwidth(hosts),
            Disruption::LosePackets => {
                let packet_loss_probability = self.choose_item(&[0.001, 0.005, 0.05]);
                let link = LinkQuality { packet_loss_probability, ..self.cluster.config.link };
                self.cluster.set_link_quality(link);
            }
            Disruption::SubmitBurst => {
                let market = Market { uses_agent: self.random.random(), ..Market::new(0..2, 0) };
                self.cluster.add_burst(&market, self.random.random_range(1_000..8_000));
            }
            _ => {
                // A large cluster needs many simultaneous faults to approach its threshold.
                for _ in 0..self.random.random_range(1..=hosts.len().div_ceil(6)) {
                    let host = match self.plan.single_target {
                        Some(node) => node.into(),
                        None if self.random.random_ratio(1, 4) => self.cluster.get_leader().into(),
                        None => self.choose_item(hosts),
                    };
                    self.disrupt_host(disruption, host);
                }
            }
        }
        Ok(())
    }

    fn disrupt_host(&mut self, disruption: Disruption, host: HostId) {
        let cluster = &mut self.cluster;
        let random = &mut self.random;
        // No fault model survives the loss of a pruned block on every archive.
        let holds_last_copies =
            cluster.config.retention_blocks.is_some() && host.node == NodeId::new(Role::Archive, 0);
        let is_unreliable = (host.node.role != Role::Validator && !holds_last_copies)
            || self.plan.unreliable_validators.contains(&host.node);
        match disruption {
            Disruption::CutPower => cluster.cut_power(host),
            Disruption::Pause => return cluster.pause_process(host),
            Disruption::WipeDisk if is_unreliable => cluster.wipe_disk(host),
            Disruption::RollBackDisk if is_unreliable => cluster.roll_back_disk(host),
            Disruption::CorruptBlock if is_unreliable => {
                let height = Height(random.random_range(0..=cluster.get_final_height().0));
                return cluster.corrupt_block(host, height);
            }
            Disruption::JumpClock if is_unreliable => {
                let limit_ms = if random.random() { 1_000 } else { 100_000 };
                return cluster.set_clock_offset(host, random.random_range(-limit_ms..limit_ms));
            }
            Disruption::ResetConnections => return cluster.reset_connections(host),
            _ => cluster.kill_process(host),
        }
        if random.random() {
            cluster.restore_process(host);
        }
    }

    /// Replaces or refines the current partition. Twins are always on different sides.
    fn add_partition(&mut self, hosts: &[HostId]) {
        if self.random.random() {
            self.cluster.heal_partitions();
        }
        let probability = self.choose_item(&[0.15, 0.3, 0.5, 0.85]);
        let mut is_inside = false;
        let side = hosts.iter().copied().filter(|host| {
            is_inside =
                if host.is_twin { !is_inside } else { self.random.random_bool(probability) };
            is_inside
        });
        let side = side.collect();
        let is_one_way = self.random.random_ratio(1, 3);
        let detection_ms = self.choose_item(&[None, Some(0), Some(1_000)]);
        let detection_time = detection_ms.map(Duration::from_millis);
        self.cluster.add_partition(&Partition { side, is_one_way, detection_time });
    }

    /// Replaces or rekeys random nodes. The number of validators, and so f, stays. Two changes of
    /// one epoch may compete. One change in four is a release instead.
    fn submit_random_change(&mut self) {
        let chain = self.cluster.get_current_epoch();
        if self.random.random_range(0..4) == 0 {
            let validators = chain.iter_node_ids(Role::Validator);
            let absent_count = self.random.random_range(0..=chain.fault_threshold());
            let absent_nodes = Vec::from_iter(validators.take(absent_count));
            return self.cluster.submit_release(chain.epoch(), &absent_nodes);
        }
        let mut removals = Vec::new();
        let mut updates = Vec::new();
        for role in [Role::Leader, Role::Producer, Role::Validator] {
            let hosts = (0..self.cluster.config.count_hosts(role)).map(|i| NodeId::new(role, i));
            let (mut members, mut spares): (Vec<_>, Vec<_>) =
                hosts.partition(|&node| chain.get_node(node).is_some());
            members.shuffle(&mut self.random);
            spares.shuffle(&mut self.random);
            for member in members {
                // The healed phase relies on producer-0.
                let may_leave = member != NodeId::new(Role::Producer, 0);
                match self.random.random_range(0..4) {
                    0 => updates.push(member),
                    1 if may_leave && let Some(spare) = spares.pop() => {
                        removals.push(member);
                        updates.push(spare);
                    }
                    _ => {}
                }
            }
        }
        self.cluster.submit_node_change(chain.epoch(), &removals, &updates);
    }

    /// Limits one or both directions of some hosts' links. The lowest rate carries 500 trades/s.
    fn limit_bandwidth(&mut self, hosts: &[HostId]) {
        let mut bandwidth = Bandwidth::from_mbit_per_s(self.choose_item(&[1, 5, 20]));
        match self.random.random_range(0..4) {
            0 => bandwidth.uplink_bytes_per_s = None,
            1 => bandwidth.downlink_bytes_per_s = None,
            _ => {}
        }
        let probability = self.choose_item(&[0.3, 1.0]);
        for &host in hosts.iter().filter(|_| self.random.random_bool(probability)) {
            self.cluster.set_bandwidth(host, bandwidth);
        }
    }

    fn degrade_links(&mut self) {
        let max_delay_ms = self.choose_item(&[20, 150, 600, 2_000]);
        let [loss_probability, duplication_probability, reordering_probability] =
            [(); 3].map(|()| self.choose_item(&[0.0, 0.02, 0.3]));
        self.cluster.set_link_quality(LinkQuality {
            loss_probability,
            duplication_probability,
            reordering_probability,
            ..LinkQuality::with_delay_ms(0, max_delay_ms)
        });
    }
}
