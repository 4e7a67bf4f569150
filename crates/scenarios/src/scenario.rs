//! The vocabulary in which the catalog describes a scenario.

use std::ops::Range;

use hinterland_devnet::{DevnetOptions, Fault};
use hinterland_node::HistoryConfig;
use hinterland_types::{AdminAction, NodeId, Parameters, Regions, Role};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

pub type Nodes = Vec<NodeId>;

/// Lists the first `count` nodes of `role`.
pub fn list_nodes(role: Role, count: u16) -> Nodes {
    (0..count).map(|index| NodeId::new(role, index)).collect()
}

/// The load runs for as long as the steps do.
#[derive(Debug, Clone)]
pub enum Step {
    /// Lets the load run for this many seconds, times the duration scale.
    Run(u32),
    /// Waits for this many seconds at any scale, because a timeout of the protocol must pass.
    Hold(u32),
    /// Waits until `offset_ms` after the start of the next slot of `producer`.
    WaitForSlot {
        producer: NodeId,
        offset_ms: i64,
    },
    /// Multiplies the configured rate by this factor from here on.
    MultiplyRate(u32),
    Kill(Nodes),
    Pause(Nodes),
    Resume(Nodes),
    /// Starts stopped nodes without a fault.
    Start(Nodes),
    /// Kills nodes and starts them with a fault.
    InjectFaults(Vec<(NodeId, Fault)>),
    /// Waits until the nodes are active. Each call may take this many seconds of load.
    WaitUntilActive(Nodes, u32),
    /// Copies the data directories of stopped or paused nodes.
    SaveDisks(Nodes),
    /// Replaces the data directories of stopped nodes with their copies.
    RestoreDisks(Nodes),
    EraseDisks(Nodes),
    /// Deletes the watermarks of the stopped network, which rolls back every validator, and runs
    /// `hinterland restore run`.
    RestoreNetwork,
    DamageDisks(Nodes, Damage),
    /// Makes a write fail in the middle of a record, waits until the validators among the nodes,
    /// or f + 1 of them, have exited by themselves, and kills the other nodes.
    FillDisks(Nodes),
    /// Blocks traffic between the scenario's `isolated_nodes` and the others.
    Partition(Blocked),
    /// Submits a transaction, and fails unless it is applied.
    Apply(AdminAction),
    /// Creates and starts the `additions`, stages keys for the `rekeyings`, and applies the change.
    ChangeNodes {
        additions: Nodes,
        removals: Nodes,
        rekeyings: Nodes,
    },
    /// Rotates the agent's key while it trades and reads with both the old and the new key.
    RotateAgentKey,
    /// Exports the chain as an auditor, and fails unless it replays offline.
    ReplayChain,
    /// Fails unless one of the nodes has logged this text, which shows that a fault took effect.
    ExpectLog(Nodes, &'static str),
    /// Declares that the previous step has removed the quorum.
    BeginStall,
    /// Declares that the previous step has restored the quorum.
    EndStall,
    SampleMemory,
}

#[derive(Debug, Clone, Copy)]
pub enum Damage {
    /// Flips bits in, zeroes a page of, truncates or deletes the files of one type or of all types.
    /// The nodes get different cases.
    Random,
    /// Flips bits in every segment of the log. The node may be running.
    FlippedLog,
    /// Appends the remains of an unsynced write to the log.
    TornTail,
}

/// The directions that are blocked, as seen from the isolated nodes.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Blocked {
    pub inbound: bool,
    pub outbound: bool,
}

/// What a scenario expects beyond the promises. The limits are in milliseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Target {
    P99(u64),
    /// The p99 of the trades that are scheduled more than 1 s before the first fault of a step.
    P99BeforeFault(u64),
    /// The greatest p99 of the 10 s after any fault.
    P99AfterFault(u64),
    MaxLatency(u64),
    NoMissedSlot,
    NoBackupBlock,
    /// `leader-0` leads at the start of the load and not at its end.
    LeaderIsReplaced,
    /// `LeaderIsReplaced`, or else the p99 is within the limit, because other collectors form the certificates.
    LeaderIsReplacedOrP99(u64),
    /// No honest node is ever more than this many blocks behind, unless it was killed or paused.
    MaxLag(u64),
    /// In the last half of the run, blocks hold fewer trades on average than a slot's load.
    SmallerBlocks,
    /// Every party gets a receipt in every 10 s, and an idle participant's batch is never refused.
    FairService,
    NoRefusal,
    /// Some batch is refused as `stalled`, and some stalled node answers a read.
    StallIsVisible,
    /// No node grows by over 10% plus 4 MiB between the first and the last `SampleMemory`.
    FlatMemory,
    /// Some node serves evidence against a Byzantine node.
    EvidenceIsServed,
    /// Some lookup is refused as `pruned`, and after the run more than half of the nodes have
    /// pruned a block.
    NodesPrune,
    /// Some trades are `credit_rejected`, and all others settle.
    CreditIsRejected,
}

/// Which conditions of P5 and P6 hold outside the declared stalls.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// No producer is honest.
    NotPromised,
    /// P5.
    #[default]
    FinalityGap,
    /// P5, and every slot has a block.
    FilledSlots,
    /// P5, and every slot has its primary's block.
    PrimarySlots,
}

#[derive(Debug, Default, Clone)]
pub struct Scenario {
    pub name: String,
    /// Replaces the parameters of the devnet's options.
    pub parameters: Parameters,
    /// The regions on loopback. The emulated network has its own.
    pub regions: Regions,
    /// Replaces the archive count of the devnet's options.
    pub archive_count: u16,
    /// Replaces each node's settings, except its `archives`, and makes the recorder look up trades.
    pub history: Option<HistoryConfig>,
    /// The faults with which nodes are launched.
    pub faults: Vec<(NodeId, Fault)>,
    /// One side of the partition.
    pub isolated_nodes: Nodes,
    pub steps: Vec<Step>,
    pub liveness: Liveness,
    pub targets: Vec<Target>,
}

impl Scenario {
    pub fn new(name: impl Into<String>, steps: impl IntoIterator<Item = Step>) -> Self {
        Self { name: name.into(), steps: steps.into_iter().collect(), ..Self::default() }
    }

    pub fn iter_added_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.steps.iter().flat_map(|step| match step {
            Step::ChangeNodes { additions, .. } => additions.clone(),
            _ => Vec::new(),
        })
    }

    pub fn with_faults(self, faults: Vec<(NodeId, Fault)>) -> Self {
        Self { faults, ..self }
    }

    pub fn with_isolated_nodes(self, isolated_nodes: Nodes) -> Self {
        Self { isolated_nodes, ..self }
    }

    pub fn with_liveness(self, liveness: Liveness) -> Self {
        Self { liveness, ..self }
    }

    pub fn with_targets(self, targets: impl Into<Vec<Target>>) -> Self {
        Self { targets: targets.into(), ..self }
    }
}

/// The nodes of a devnet. The validators are in an order that the seed selects.
pub struct Topology {
    pub leaders: Nodes,
    pub producers: Nodes,
    pub validators: Nodes,
    /// f.
    pub fault_threshold: usize,
    pub seed: u64,
}

impl Topology {
    pub fn new(options: &DevnetOptions, seed: u64) -> Self {
        let list_role = |role: Role| -> Nodes {
            options.list_nodes().into_iter().filter(|node| node.role == role).collect()
        };
        let mut validators = list_role(Role::Validator);
        validators.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        Self {
            leaders: list_role(Role::Leader),
            producers: list_role(Role::Producer),
            fault_threshold: (validators.len() - 1) / 3,
            validators,
            seed,
        }
    }

    pub fn select_validators(&self, indexes: Range<usize>) -> Nodes {
        self.validators[indexes].to_vec()
    }

    pub fn list_nodes(&self) -> Nodes {
        [&self.leaders[..], &self.producers, &self.validators].concat()
    }
}
