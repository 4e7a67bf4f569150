//! Why a block does not execute.

use hinterland_types::{
    Authority, BatchError, BatchId, BlockId, Epoch, Height, MAX_BLOCK_BYTES, ProducerIndex,
    ReadinessError, Release, RulesVersion, Slot, TransactionId,
};

/// Why a block fails replay.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    #[error("the parent ends its epoch, and epoch {epoch} has not started")]
    EpochNotStarted { epoch: Epoch },
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("slot {slot} is not after the parent's slot {parent_slot}")]
    SlotNotAfterParent { slot: Slot, parent_slot: Slot },
    #[error("producer {producer} does not exist")]
    UnknownProducer { producer: ProducerIndex },
    #[error("the batches have {confirmation_count} confirmations; the limit is {limit}")]
    TooManyConfirmations { confirmation_count: usize, limit: usize },
    #[error("the batches are encoded in {length} bytes; the limit is {MAX_BLOCK_BYTES}")]
    TooManyBytes { length: usize },
    #[error("batch {batch_id} has already executed")]
    RepeatedBatch { batch_id: BatchId },
    #[error("transaction {transaction_id} has already executed")]
    RepeatedTransaction { transaction_id: TransactionId },
    #[error("the block has more than {limit} transactions of {authority}")]
    TooManyTransactions { authority: Authority, limit: usize },
    #[error("the block's transactions count as {row_count} rows; the limit is {limit}")]
    TooManyRows { row_count: usize, limit: usize },
    #[error("a batch has an intent, which rules version {rules_version} does not support")]
    UnsupportedIntent { rules_version: RulesVersion },
    #[error("a transaction has an action that rules version {rules_version} does not support")]
    UnsupportedAction { rules_version: RulesVersion },
    #[error(
        "no payment executes until the reference of the payment at height {height} is revealed"
    )]
    UnrevealedReference { height: Height },
    #[error("references has no exact reference of a payment that is still to be revealed")]
    NoUnrevealedReference,
    #[error("the block has more than one activate_change")]
    RepeatedActivation,
    #[error("activate_change: {0}")]
    NotReady(#[from] ReadinessError),
    #[error("the epoch has the rules of release {release}, which this binary lacks")]
    UnknownRules { release: Release },
    #[error("the header has {field} {actual}; expected {expected}")]
    WrongHeaderField { field: &'static str, actual: String, expected: String },
    /// The values are omitted because they are private.
    #[error("{field} of the write set does not belong to the block")]
    WrongWriteSet { field: &'static str },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    /// The parent is neither the finalized block nor an executed descendant of it.
    #[error("parent_id {parent_id} has not been executed")]
    UnknownParent { parent_id: BlockId },
    /// From `replay_block`, the block is invalid. From `apply_block`, the results are false.
    #[error(transparent)]
    Invalid(#[from] InvalidBlock),
}
