//! One simulated machine and the node process on it.

use std::collections::{BTreeMap, LinkedList};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{
    Event, ExecutionReport, Executor, Fault, Instant, Protocol, Publication, Time,
};
use hinterland_history::History;
use hinterland_types::testing::FIXTURE_GENESIS_TIME;
use hinterland_types::{BlockId, Chain, Height, NodeId, Release, Timestamp};

use crate::checker::MAX_BLOCK_TIME;
use crate::disk::Disk;
use crate::processor::Processor;
use crate::readiness::Readiness;
use crate::snapshots::{Checkpoint, Journal};

/// Names a machine. A [`NodeId`] converts to the machine that is not the twin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId {
    pub node: NodeId,
    pub is_twin: bool,
}

impl From<NodeId> for HostId {
    fn from(node: NodeId) -> Self {
        Self { node, is_twin: false }
    }
}

impl fmt::Debug for HostId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.node, if self.is_twin { "-twin" } else { "" })
    }
}

/// What a process waits for.
pub enum Input {
    Event(Event),
    Timer {
        scheduled_at: Duration,
    },
    /// A fork of the executor has finished its task.
    Forked(Box<Executor>, ExecutionReport),
    /// The executor has finalized a block.
    Finalized(Box<Publication>, Option<Arc<Checkpoint>>),
    /// An fsync of the first `record_count` records has returned.
    Synced {
        record_count: usize,
        event: Option<Event>,
    },
    /// The operator gives the node the certificate of the latest restore, and restarts it.
    InstallRestore,
    CheckReadiness,
    /// The staged binary replaces the process.
    SwitchRelease,
    PollHistory,
    TimeSlice,
    /// An archive has checked its blocks, and states their height.
    Scrub,
}

pub struct Process {
    pub protocol: Box<dyn Protocol>,
    /// Shares the list of the epochs that the protocol has entered.
    pub chain: Arc<Chain>,
    pub release: Release,
    pub readiness: Readiness,
    pub executor: Executor,
    pub history: History,
    pub journal: Journal,
    pub started_at: Duration,
    pub wake_at: Option<Duration>,
    /// The time of the one [`Input::Timer`] that is not obsolete.
    pub timer_at: Option<Duration>,
    /// The number of consecutive ticks that have asked for another tick at once.
    pub immediate_tick_count: u32,
    pub executor_busy_until: Duration,
    pub(crate) processor: Option<Processor>,
    /// An overrunning validator's replays of over `MAX_REPLAY_TIME`, each with its end time.
    pub slow_replays: Vec<(BlockId, Duration)>,
    pub disk_busy_until: Duration,
    pub published_height: Height,
    /// `Some` while the process is paused, with the inputs that wait for it. A list grows evenly, so
    /// a test of the nodes' memory sees no doubling of a buffer.
    pub backlog: Option<LinkedList<Input>>,
}

pub struct Host {
    pub id: HostId,
    pub fault: Option<Fault>,
    /// Whether the node follows the protocol, however slowly.
    pub is_honest: bool,
    pub disk: Disk,
    /// When a fault last took each final block from the disk.
    pub loss_times: BTreeMap<Height, Duration>,
    pub process: Option<Process>,
    /// Counts the starts, so that a process receives no input of an earlier one.
    pub incarnation: u32,
    pub clock_offset_ms: i64,
    /// See [`crate::Cluster::set_sync_time`].
    pub sync_time: Option<Duration>,
    /// When the process last started, resumed, had its clock set or, as a validator, imported a part of a snapshot.
    pub undisturbed_since: Duration,
    /// When the node first held the latest final block after `undisturbed_since`, if this is later.
    pub caught_up_at: Duration,
    /// When the disk last went from no safety record, or a rolled-back one, to a current one.
    pub has_record_since: Duration,
    /// Whether a validator's watermark shows that its disk is from a backup.
    pub is_rolled_back: bool,
    /// Whether the node's epochs lack the latest restore.
    pub lacks_restore: bool,
    pub has_staged_releases: bool,
}

/// The largest clock error with which a node counts as available.
pub const MAX_CLOCK_ERROR_MS: i64 = 25;

impl Host {
    pub fn new(id: HostId, fault: Option<Fault>, is_honest: bool) -> Self {
        Self {
            id,
            fault,
            is_honest,
            disk: Disk::default(),
            loss_times: BTreeMap::new(),
            process: None,
            incarnation: 0,
            clock_offset_ms: 0,
            sync_time: None,
            undisturbed_since: Duration::ZERO,
            caught_up_at: Duration::ZERO,
            has_record_since: Duration::ZERO,
            is_rolled_back: false,
            lacks_restore: false,
            has_staged_releases: true,
        }
    }

    pub fn read_clock(&self, now: Duration) -> Time {
        let started_at = self.process.as_ref().map_or(now, |process| process.started_at);
        let wall_ms = (FIXTURE_GENESIS_TIME + now).0.saturating_add_signed(self.clock_offset_ms);
        Time { wall: Timestamp(wall_ms), monotonic: Instant(now - started_at) }
    }

    pub fn has_correct_clock(&self) -> bool {
        self.clock_offset_ms.abs() <= MAX_CLOCK_ERROR_MS
    }

    pub fn is_responsive(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.backlog.is_none())
    }

    /// Returns since when the node has been honest and responsive, with a correct clock, the latest restore
    /// and its epoch's release.
    pub fn get_available_since(&self) -> Option<Duration> {
        let is_slow = matches!(self.fault, Some(Fault::Slow(delay)) if delay > MAX_BLOCK_TIME)
            || self.process.as_ref().is_some_and(|process| process.processor.is_some());
        (self.is_honest
            && !self.lacks_restore
            && self
                .process
                .as_ref()
                .is_none_or(|process| process.chain.find_other_release().is_none())
            && !is_slow
            && self.has_correct_clock()
            && self.is_responsive())
        .then_some(self.undisturbed_since)
    }

    pub fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the host runs a process")
    }
}
