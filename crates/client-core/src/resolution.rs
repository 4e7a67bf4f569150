//! What a client learns about a submitted trade.

use std::sync::Arc;
use std::time::Instant;

use hinterland_types::{
    BlockHeader, BlockId, Cancellation, Height, Name, Outcome, Receipt, ResultLocation, Trade,
    VerifiedResults,
};

/// One verified result of a final block. A clone shares the block's proof.
#[derive(Debug, Clone)]
pub struct ResultHandle {
    results: Arc<VerifiedResults>,
    index: usize,
    pub(crate) is_superseded: bool,
    cancellation: Option<Arc<Cancellation>>,
}

impl ResultHandle {
    pub fn new(results: Arc<VerifiedResults>, index: usize) -> Self {
        Self { results, index, is_superseded: false, cancellation: None }
    }

    /// Requires that `cancellation` is verified.
    pub fn set_cancellation(&mut self, cancellation: Cancellation) {
        self.cancellation = Some(cancellation.into());
    }

    /// Returns the operators' reversal of a resubmitted trade. Its outcome remains `Settled`, as
    /// its receipt proves. An agent gets no `details`.
    pub fn cancellation(&self) -> Option<&Cancellation> {
        self.cancellation.as_deref()
    }

    pub fn outcome(&self) -> Outcome {
        self.results.results()[self.index].outcome
    }

    pub fn trade(&self) -> &Trade {
        &self.results.results()[self.index].trade
    }

    /// Returns the signer of the confirmation that caused the result.
    pub fn submitter(&self) -> Name {
        self.results.results()[self.index].submitter
    }

    pub fn header(&self) -> &BlockHeader {
        self.results.header()
    }

    pub fn height(&self) -> Height {
        self.results.header().height
    }

    pub fn location(&self) -> ResultLocation {
        ResultLocation {
            height: self.height(),
            leaf_index: self.results.results()[self.index].leaf_index,
        }
    }

    pub fn block_id(&self) -> BlockId {
        self.results.block_id()
    }

    /// Returns the results that share the proof, and the index of this one among them.
    pub fn get_source(&self) -> (&Arc<VerifiedResults>, usize) {
        (&self.results, self.index)
    }

    /// Builds the receipt, which verifies offline.
    pub fn create_receipt(&self) -> Receipt {
        self.results.create_receipt(self.index)
    }
}

/// The definite, verified answer to one submission.
#[derive(Debug, Clone)]
pub enum Resolution {
    /// The submitted terms are settled, credit-rejected, expired or withdrawn, permanently. For a
    /// resubmission this is the original result, with its [`ResultHandle::cancellation`].
    Final(ResultHandle),
    /// The identity has a final result with other terms, or the other party has withdrawn it. The
    /// handle holds the ledger's `conflict` outcome or that final result.
    Conflict(ResultHandle),
    /// The outcome is `mismatch`, `quota_exceeded`, `outside_window`, `unauthorised`, `suspended`,
    /// `outside_limits` or `not_pending`. No confirmation changed, and confirmed terms are not
    /// pending. `unauthorised` says nothing about an earlier result.
    Refused(ResultHandle),
    /// The verified directory shows that a party has revoked this agent, which therefore cannot look up
    /// the `trade_id`. The trade was not sent.
    Unauthorised,
}

impl Resolution {
    /// Returns the result that proves the resolution. Only `Unauthorised` has none.
    pub fn result(&self) -> Option<&ResultHandle> {
        match self {
            Self::Final(result) | Self::Conflict(result) | Self::Refused(result) => Some(result),
            Self::Unauthorised => None,
        }
    }

    /// Returns whether this is a replacement that another process's has overtaken. It may have
    /// executed first in its block, in which case the `mismatch` is that of another batch.
    pub fn is_superseded(&self) -> bool {
        self.result().is_some_and(|result| result.is_superseded)
    }

    /// Returns whether the submitted terms have settled earlier, and the operators have reversed them.
    pub fn is_cancelled(&self) -> bool {
        self.result().is_some_and(|result| result.cancellation.is_some())
    }

    /// Returns the outcome for the submitted terms. It is never `Pending` or `Duplicate`.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Conflict(_) => Outcome::Conflict,
            Self::Unauthorised => Outcome::Unauthorised,
            Self::Final(result) | Self::Refused(result) => result.outcome(),
        }
    }
}

/// How a batch reached the producers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchTiming {
    /// The height of the block that executed the batch.
    pub height: Height,
    pub confirmation_count: u32,
    /// When the batch was first sent.
    pub sent_at: Instant,
    /// When its first acknowledgement left a producer, estimated from the round trip. It equals
    /// `sent_at` if the block arrived first.
    pub accepted_at: Instant,
}
