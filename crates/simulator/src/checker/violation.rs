//! The ways in which a run can break a promise.

use std::time::Duration;

use hinterland_types::{
    Amount, BlockId, Epoch, Height, Name, NodeId, NodeStatus, ProofError, RestorePlanError, Slot,
    TradeId, View,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("no change has ended epoch {epoch}")]
    EpochNotEnded { epoch: Epoch },
    #[error("a change has ended epoch {epoch} although {unready_nodes:?} have not been ready")]
    UnreadyActivation { epoch: Epoch, unready_nodes: std::collections::BTreeSet<NodeId> },
    #[error("{node} has voted in epoch {epoch} with the binary of another release")]
    VoteUnderOtherRelease { node: NodeId, epoch: Epoch },
    #[error("{node} has entered an epoch on a false proof: {error}")]
    FalseEpochProof { node: NodeId, error: ProofError },
    #[error("{node} has voted in epoch {epoch}, which is not the latest on its disk")]
    VoteOutsideEpoch { node: NodeId, epoch: Epoch },
    #[error("P2: {node} has voted in epoch {epoch} for a child of a block that ends it")]
    VoteAfterEpochEnd { node: NodeId, epoch: Epoch },
    #[error("P2: {node} has voted in epoch {epoch} after a restore has ended it")]
    VoteAfterRestore { node: NodeId, epoch: Epoch },
    #[error("the restore fails: {0}")]
    RestoreFailed(RestorePlanError),
    #[error(
        "P1: a restore to height {start_height} omits the block at height {height} that {node} reports"
    )]
    ReportedBlockLost { node: NodeId, height: Height, start_height: Height },
    #[error("no report has the start block of a restore, at height {height}")]
    StartBlockMissing { height: Height },
    #[error("P4: {node} answers reads from an abandoned block at height {height}")]
    AbandonedBlockRead { node: NodeId, height: Height },
    #[error("P1: trade_id {trade_id} settles again at height {height}")]
    SettledTwice { trade_id: TradeId, height: Height },
    #[error("P1: {participant} has cash_balance {actual:?}; expected {expected}")]
    WrongBalance { participant: Name, actual: Option<Amount>, expected: Amount },
    #[error("P1: {node} sent its vote of view {view} before the vote and its block were durable")]
    VoteNotDurable { node: NodeId, view: View },
    #[error("P2: {node} finalizes {actual} at height {height}; another node finalized {expected}")]
    Fork { node: NodeId, height: Height, actual: BlockId, expected: BlockId },
    #[error("P2: {node} holds a proof that contradicts its final block at height {height}")]
    ForkReported { node: NodeId, height: Height },
    #[error("P2: {node} serves a block of another branch at height {height}")]
    OtherBranchServed { node: NodeId, height: Height },
    #[error("P1: {node} prunes the block at height {height}, which {copy_count} archives hold")]
    LastCopiesPruned { node: NodeId, height: Height, copy_count: usize },
    #[error("P2: {node} signed two votes in view {view}")]
    ConflictingVotes { node: NodeId, view: View },
    #[error(
        "P2: {node} voted in view {view} on justify_view {justify_view}, below its lock {lock}"
    )]
    LockViolated { node: NodeId, view: View, justify_view: View, lock: View },
    #[error("P3: {node} finalizes an invalid block at height {height}: {reason}")]
    InvalidFinalBlock { node: NodeId, height: Height, reason: String },
    #[error("P3: {node} voted in view {view} for a block that it has not executed")]
    VoteWithoutReplay { node: NodeId, view: View },
    #[error("P4: {node} reports height {height} after height {previous}")]
    HeightDecreased { node: NodeId, height: Height, previous: Height },
    #[error("P4: {node} reports height {height}, but only {durable_height} is durable")]
    HeightNotDurable { node: NodeId, height: Height, durable_height: Height },
    #[error("P5: no block after height {height} is final, although it could be since {since:?}")]
    FinalityGap { height: Height, since: Duration },
    #[error("P5: batches wait, but only empty blocks have become final since {since:?}")]
    OnlyEmptyBlocks { since: Duration },
    #[error("P5: {unsettled_count} trades are unsettled after healing")]
    UnsettledTrades { unsettled_count: usize },
    #[error("P5: expected height {expected} after healing; stored {stored_height}, {status:?}")]
    NotConverged { status: NodeStatus, stored_height: Height, expected: Height },
    #[error(
        "P6: slot {slot} has no block, although the leader, a producer and a quorum are faultless"
    )]
    MissedSlot { slot: Slot },
    #[error("{node} stores evidence that is invalid or accuses the honest node {offender}")]
    FalseEvidence { node: NodeId, offender: NodeId },
    #[error("{node} keeps setting wake_at to a time that has passed")]
    BusyLoop { node: NodeId },
    #[error("a node panicked: {message}")]
    Panic { message: String },
}
