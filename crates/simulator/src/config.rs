//! The parameters of a simulated cluster.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use hinterland_consensus::Fault;
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::{Chain, NodeId, Parameters, Regions, Role, TopologyScale, encode};

use crate::scheme::InsecureScheme;

/// The number of utilities that trade in a [`Load`].
pub(crate) const LOAD_PARTICIPANT_COUNT: u16 = 4;

/// What happens to the messages on an open connection.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct LinkQuality {
    pub min_delay: Duration,
    pub max_delay: Duration,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// The probability that a message may overtake earlier ones in its lane.
    pub reordering_probability: f64,
    /// The probability that a packet between regions is lost. TCP retransmits it and slows down.
    pub packet_loss_probability: f64,
}

impl LinkQuality {
    /// Returns a lossless, ordered link with a one-way delay between the two bounds.
    pub fn with_delay_ms(min_delay_ms: u64, max_delay_ms: u64) -> Self {
        Self {
            min_delay: Duration::from_millis(min_delay_ms),
            max_delay: Duration::from_millis(max_delay_ms),
            loss_probability: 0.0,
            duplication_probability: 0.0,
            reordering_probability: 0.0,
            packet_loss_probability: 0.0,
        }
    }
}

/// The rates of a host's link. `None` is unlimited.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Bandwidth {
    pub uplink_bytes_per_s: Option<u32>,
    pub downlink_bytes_per_s: Option<u32>,
}

impl Bandwidth {
    /// Returns a link with the same rate in both directions.
    pub const fn from_mbit_per_s(mbit_per_s: u32) -> Self {
        let bytes_per_s = Some(mbit_per_s * 125_000);
        Self { uplink_bytes_per_s: bytes_per_s, downlink_bytes_per_s: bytes_per_s }
    }
}

/// Every `interval`, the clients submit `trade_count` new trades.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Load {
    pub interval: Duration,
    pub trade_count: u32,
}

#[derive(Debug, Clone)]
pub struct ClusterConfig {
    pub seed: u64,
    pub validator_count: u16,
    pub producer_count: u16,
    pub leader_count: u16,
    pub archive_count: u16,
    /// Node i of each role is labelled with region i modulo this.
    pub region_count: u16,
    /// The one-way delay between two regions, beyond that of `link`.
    pub region_delay: Duration,
    pub topology_scale: TopologyScale,
    /// The number of utilities.
    pub participant_count: u16,
    pub block_interval_ms: u16,
    /// The other parameters of the genesis file.
    pub parameters: Parameters,
    /// The number of further hosts of each role but archives, which a change can add.
    pub spare_count: u16,
    pub faults: BTreeMap<NodeId, Fault>,
    /// The nodes whose keys a second, otherwise honest process also uses.
    pub twins: Vec<NodeId>,
    /// The nodes that a test controls by intercepting or injecting their messages.
    pub scripted_nodes: Vec<NodeId>,
    /// The validators that may take over `MAX_REPLAY_TIME` for a certified block, because no size
    /// limit is small enough for them. P5 does not count them until such a replay ends.
    pub overrunning_validators: Vec<NodeId>,
    /// As on a real node. Off by default, because scenarios fill links with padding that compresses.
    pub compresses_runs: bool,
    /// Whether clients put sequence numbers in their nonces, which the API leaves optional.
    pub numbers_batches: bool,
    /// Whether the clients of a market run the product's client core, and not the model. Setting
    /// `SIMULATOR_CLIENT_CORE` enables it by default.
    pub uses_client_core: bool,
    pub link: LinkQuality,
    /// The rate at which each host sends, until [`crate::Cluster::set_bandwidth`]. `None` is unlimited.
    pub uplink_bytes_per_s: Option<u32>,
    pub load: Load,
    pub max_fsync_time: Duration,
    /// The lag from which a node loads a snapshot, and the interval between checkpoints, in blocks.
    pub snapshot_threshold: Option<u64>,
    /// The number of blocks that a node keeps once two archives hold the older ones. `None` keeps all.
    pub retention_blocks: Option<u64>,
    pub uses_real_signatures: bool,
    /// Prints every event to standard output. Setting `SIMULATOR_TRACE` enables it by default.
    pub prints_trace: bool,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            seed: 0,
            validator_count: 4,
            producer_count: 3,
            leader_count: 2,
            archive_count: 0,
            region_count: 1,
            region_delay: Duration::ZERO,
            topology_scale: TopologyScale::default(),
            participant_count: LOAD_PARTICIPANT_COUNT,
            block_interval_ms: 500,
            parameters: Parameters::default(),
            spare_count: 0,
            faults: BTreeMap::new(),
            twins: Vec::new(),
            scripted_nodes: Vec::new(),
            overrunning_validators: Vec::new(),
            compresses_runs: false,
            numbers_batches: true,
            uses_client_core: std::env::var_os("SIMULATOR_CLIENT_CORE").is_some(),
            link: LinkQuality::with_delay_ms(1, 5),
            uplink_bytes_per_s: None,
            load: Load { interval: Duration::from_millis(200), trade_count: 2 },
            max_fsync_time: Duration::from_millis(5),
            snapshot_threshold: None,
            retention_blocks: None,
            uses_real_signatures: false,
            prints_trace: std::env::var_os("SIMULATOR_TRACE").is_some(),
        }
    }
}

/// The node count of each role, `participant_count`, the encoded parameters, and whether signatures are real.
type FixtureKey = ([u16; 5], Vec<u8>, bool);

/// Deriving keys takes longer than a whole schedule, so the process does it once per topology.
static FIXTURES: Mutex<BTreeMap<FixtureKey, &OnceLock<Fixture>>> = Mutex::new(BTreeMap::new());

impl ClusterConfig {
    /// Returns the topology of the default devnet: 100 validators, 7 producers and 3 leaders.
    pub fn for_devnet() -> Self {
        Self { validator_count: 100, producer_count: 7, leader_count: 3, ..Self::default() }
    }

    pub fn with_fault(mut self, nodes: impl IntoIterator<Item = NodeId>, fault: Fault) -> Self {
        self.faults.extend(nodes.into_iter().map(|node| (node, fault)));
        self
    }

    pub(crate) fn count_hosts(&self, role: Role) -> u16 {
        match role {
            Role::Leader => self.leader_count + self.spare_count,
            Role::Producer => self.producer_count + self.spare_count,
            Role::Validator => self.validator_count + self.spare_count,
            Role::Archive => self.archive_count,
        }
    }

    pub(crate) fn get_bandwidth(&self) -> Bandwidth {
        Bandwidth { uplink_bytes_per_s: self.uplink_bytes_per_s, downlink_bytes_per_s: None }
    }

    pub(crate) fn get_region(&self, node: NodeId) -> u16 {
        node.index % self.region_count
    }

    pub(crate) fn create_regions(&self) -> Regions {
        let iter_role =
            |role| (0..self.count_hosts(role)).map(move |index| NodeId::new(role, index));
        let nodes = Role::ALL.into_iter().flat_map(iter_role);
        nodes.map(|node| (format!("region-{}", self.get_region(node)), node)).collect()
    }

    pub(crate) fn get_fixture(&self) -> &'static Fixture {
        let Self { validator_count, producer_count, leader_count, archive_count, .. } = *self;
        let Self { participant_count, block_interval_ms, .. } = *self;
        let parameters =
            Parameters { block_interval_ms: block_interval_ms.into(), ..self.parameters };
        let create_fixture = || {
            let mut fixture = Fixture::new(&FixtureConfig {
                validator_count,
                producer_count,
                leader_count,
                archive_count,
                participant_count,
                parameters: parameters.clone(),
                ..FixtureConfig::default()
            });
            if !self.uses_real_signatures {
                let genesis = fixture.chain.genesis().clone();
                let scheme = Box::new(InsecureScheme::new(&genesis));
                let chain = Chain::with_scheme(genesis, scheme).expect("the fixture is valid");
                fixture.chain = Arc::new(chain);
            }
            fixture
        };
        let topology =
            [validator_count, producer_count, leader_count, archive_count, participant_count];
        let key = (topology, encode(&parameters), self.uses_real_signatures);
        let mut fixtures = FIXTURES.lock().expect("no thread panics while it holds the lock");
        let cell = *fixtures.entry(key).or_insert_with(|| Box::leak(Box::default()));
        drop(fixtures);
        cell.get_or_init(create_fixture)
    }
}
