//! The boundary between the protocol and its driver.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hinterland_dissemination::{Statistics, VerificationReport, VerificationTask};
use hinterland_types::{
    ArchivedHeights, Batch, Block, Chain, Directory, EpochProof, Evidence, FinalityProof,
    ForkProof, Hash, Height, NodeId, NodeKeys, NodeStatus, Nonce, PendingChange,
    ReadinessSignature, Regions, Restore, SafetyRecord, SubmissionError, TopologyScale,
};

use crate::{
    Decision, ExecutionReport, ImportResult, ImportTask, Instant, Message, SnapshotRequest,
    SyncKind, SyncedBlock, Task, Time,
};

/// What a node starts from.
#[derive(Clone)]
pub struct NodeSetup {
    /// The node starts in the latest epoch that it knows.
    pub chain: Arc<Chain>,
    pub node: NodeId,
    pub keys: NodeKeys,
    pub regions: Arc<Regions>,
    pub topology_scale: TopologyScale,
    /// Unpredictable, and different at every start.
    pub recovery_nonce: Nonce,
    /// The proof of the last stored final block, which the [`crate::Executor`] has restored.
    pub finalized: Option<FinalityProof>,
    /// The directory after that block.
    pub directory: Arc<Directory>,
    pub safety_record: Option<SafetyRecord>,
    pub unfinalized_blocks: Vec<Arc<Block>>,
    /// The lag in blocks from which the node loads a snapshot. `None` applies every block.
    pub snapshot_threshold: Option<u64>,
    /// See [`hinterland_dissemination::Setup::compresses_runs`].
    pub compresses_runs: bool,
    /// Whether the validator's disk is known to be older than a vote that it has sent. It then signs no
    /// status until its first [`Action::Persist`] is durable, which follows a recovery from other validators.
    pub is_rolled_back: bool,
}

#[derive(Debug, Clone)]
pub enum Event {
    /// The node has started, or [`Output::wake_at`] has passed. An early tick is harmless.
    Tick,
    /// `sender` is authenticated by the transport.
    MessageReceived {
        sender: NodeId,
        message: Message,
    },
    /// Messages that were sent to the peer while it was disconnected are lost.
    PeerConnected(NodeId),
    PeerDisconnected(NodeId),
    /// Answered by one [`Action::AnswerSubmission`] with the same `request_id`.
    BatchSubmitted {
        request_id: u64,
        batch: Arc<Batch>,
    },
    Executed(ExecutionReport),
    /// The result of an [`Action::VerifyBatches`].
    BatchesVerified(VerificationReport),
    /// The result of an [`ImportTask::Verify`].
    Imported(SnapshotRequest, ImportResult),
    /// The [`Action::Persist`] with this `sequence` and all earlier ones are durable.
    Persisted {
        sequence: u64,
    },
    /// The final block at `height` and its state are durable and readable.
    Published {
        height: Height,
        /// The directory after the block at `height`.
        directory: Arc<Directory>,
    },
    /// The store lacks the final blocks at `heights`, or has found them corrupt. The driver repeats
    /// the event until [`Action::RepairBlocks`] has filled the gap.
    BlocksMissing {
        heights: RangeInclusive<Height>,
    },
    /// The store holds the block after the published one, because a start has stopped at a gap below it.
    NextBlockRead(Arc<SyncedBlock>),
    /// The answer of an [`Action::ServeFinalized`] or [`Action::ServeSnapshot`] is about to be sent.
    Served {
        peer: NodeId,
        byte_count: u64,
    },
    /// The blocks at `heights` are durable. Only an archive's driver sends it, periodically.
    HistoryStored {
        heights: ArchivedHeights,
    },
    /// An unverified proof that did not come from a peer.
    EpochProofFetched(Arc<EpochProof>),
    /// An unverified proof from the node's store. The node ignores one of another epoch.
    ForkProofRead(Arc<ForkProof>),
    /// The node's keys in the epoch of the latest [`Action::EnterEpoch`], if they differ from those
    /// that it holds. Until then it neither votes nor leads.
    KeysLoaded(Box<NodeKeys>),
    /// Whether the node must act as if it lacked its keys, because it could forget its epoch. It
    /// precedes the [`Event::Persisted`] of every vote in that epoch.
    KeysWithheld(bool),
    /// The pending change of the latest published block differs from that of the previous such event.
    ChangePending(Option<Arc<PendingChange>>),
    /// The node could work after the pending change. The driver repeats the event while that holds.
    Ready {
        change_digest: Hash,
        signature: ReadinessSignature,
    },
}

#[derive(Debug, Clone)]
#[expect(clippy::large_enum_variant, reason = "an action lives for one event")]
pub enum Action {
    /// Delivery is in order per peer and [`Message::get_class`], and may fail.
    Send {
        recipients: Vec<NodeId>,
        message: Message,
    },
    /// Tasks start in order on the [`crate::Executor`], and end in order unless [`Task::is_concurrent`].
    Execute(Task),
    /// Runs at low priority, apart from the executor.
    VerifyBatches(VerificationTask),
    /// Runs on the [`crate::Executor`], in order with the other tasks.
    Import(ImportTask),
    /// Stores `blocks`, then `record`, syncs, and reports [`Event::Persisted`].
    Persist {
        sequence: u64,
        blocks: Vec<Arc<Block>>,
        record: SafetyRecord,
    },
    /// Stores and syncs a block that is being executed, so that the `Persist` before a vote on it
    /// has little left to write. Nothing depends on it.
    StoreBlock(Arc<Block>),
    /// Appends a block that the proof of a later `Task::Finalize` names. The sync of that proof covers it.
    AppendDescendant(Arc<Block>),
    /// Sends `peer` one [`Message::FinalizedBlocks`] with consecutive linked blocks from
    /// `first_height`: at most `max_count`, and no more than one answer holds.
    /// It reports [`Event::Served`], or drops the action when it is busy.
    ServeFinalized {
        peer: NodeId,
        first_height: Height,
        max_count: u32,
        kind: SyncKind,
    },
    /// Sends `peer` one [`Message::Snapshot`], and reports or drops it likewise.
    ServeSnapshot {
        peer: NodeId,
        request: SnapshotRequest,
    },
    /// Stores the descending blocks for an [`Event::BlocksMissing`], as far as they verify and are
    /// linked. The driver may drop the action when it is busy.
    RepairBlocks {
        blocks: Vec<Arc<SyncedBlock>>,
        directory: Arc<Directory>,
    },
    /// `archive` has just stated that it durably holds the blocks at `heights`.
    RecordArchivedHeight {
        archive: NodeId,
        heights: ArchivedHeights,
    },
    /// Makes the epoch proofs of the chain durable before every later write, and connects to the
    /// nodes of its epoch.
    EnterEpoch(Arc<Chain>),
    /// The node has halted until its epoch ends. Every later start begins with an
    /// [`Event::ForkProofRead`] of this proof.
    StoreForkProof(Arc<ForkProof>),
    /// A verified proof contradicts the node's final block at `height`, and no fork proof of the current
    /// epoch follows from it. The driver stores the epoch proofs of `chain`, so that a restart resumes no
    /// ended epoch, and exits. No action follows.
    ReportFork {
        chain: Arc<Chain>,
        height: Height,
    },
    /// The validators of the node's epoch have signed a restore that abandons a block which the node
    /// knows to be final. Only its operator may discard that block, so the driver exits. No action follows.
    ReportRestore(Restore),
    StoreEvidence(Evidence),
    /// Counts a decision that the node has logged.
    CountDecision(Decision),
    AnswerSubmission {
        request_id: u64,
        result: Result<(), SubmissionError>,
    },
}

#[derive(Debug, Default)]
pub struct Output {
    /// To be started in order.
    pub actions: Vec<Action>,
    /// When to deliver [`Event::Tick`]. It replaces the previous value.
    pub wake_at: Option<Instant>,
}

/// One node's protocol state machine.
pub trait Protocol: Send {
    fn handle_event(&mut self, now: Time, event: Event) -> Output;

    fn get_status(&self, now: Time) -> NodeStatus;

    /// Returns whether recovery has received the statuses of a quorum of the node's epoch.
    fn has_recovery_quorum(&self) -> bool;

    fn get_data_statistics(&self) -> Statistics;
}
