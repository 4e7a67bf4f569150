//! Why a node has left the path of a healthy slot. The driver counts each reason.

use derive_more::Display;

/// Why a validator signs a timeout.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[display(rename_all = "snake_case")]
pub enum TimeoutReason {
    LeaderDisconnected,
    HeartbeatMissing,
    /// The leader has not forwarded a timeout certificate, and has proposed nothing since.
    LeaderUnresponsive,
    InvalidProposal,
    LateCertificates,
    ProducerComplaint,
    /// A standby has asked to hand back to a dedicated leader.
    Handback,
    /// f + 1 validators have timed out.
    Joined,
    /// No block has become final for the stall timeout.
    Stall,
    /// A fallback attempt has closed without a block to vote for.
    AttemptWithoutChoice,
    AttemptExpired,
    /// A standby has asked to end a lengthened attempt.
    AttemptSkipped,
    /// A fallback attempt has finalized a block, so a regular term can start.
    Handover,
}

/// Why a leader asks a producer other than the primary for a block.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[display(rename_all = "snake_case")]
pub enum BackupReason {
    ProducerDead,
    /// The previous block of the producer was late.
    ProducerUnreliable,
    /// The leader holds evidence against the producer.
    ProducerFaulty,
    ProducerTimeout,
    /// The producer of the leading standby has a batch that other producers have omitted.
    OwnBatchWaiting,
}

/// Why a leader replaces a proposal that has no certificate.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[display(rename_all = "snake_case")]
pub enum ReplacementReason {
    /// Another producer than the assigned one has delivered.
    BackupBlock,
    /// The assigned producer has sent different blocks to different validators.
    SplitVotes,
    FallbackBlock,
    /// A validator is locked above the justification, or may be.
    HigherLock,
    /// A block beyond the justification is final.
    ParentSuperseded,
}

/// What a node does because finality is late.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[display(rename_all = "snake_case")]
pub enum FallbackStep {
    BlockBuilt,
    AttemptStarted,
    ResumeSent,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    Fallback(FallbackStep),
    Timeout(TimeoutReason),
    BackupRequest(BackupReason),
    Replacement(ReplacementReason),
}

impl Decision {
    pub fn get_kind(self) -> &'static str {
        match self {
            Self::Fallback(_) => "fallback",
            Self::Timeout(_) => "timeout",
            Self::BackupRequest(_) => "backup_request",
            Self::Replacement(_) => "replacement",
        }
    }

    pub fn format_reason(self) -> String {
        match self {
            Self::Fallback(step) => step.to_string(),
            Self::Timeout(reason) => reason.to_string(),
            Self::BackupRequest(reason) => reason.to_string(),
            Self::Replacement(reason) => reason.to_string(),
        }
    }
}
