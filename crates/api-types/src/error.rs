//! The body of every response whose status is 400 or above.

use hinterland_types::Height;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[error("{message}")]
pub struct ErrorResponse {
    pub code: ErrorCode,
    /// Names the field and the value. Its wording is not stable.
    pub message: String,
    /// With an unknown block, trade or transaction, or a token whose key is not in the directory,
    /// the height at which the node answered. With `cursor_mismatch`, the height to return to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub height: Option<Height>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A path segment or a query parameter does not parse.
    InvalidParameter,
    /// The body does not parse, or a field is out of range.
    InvalidBody,
    /// The batch breaks a rule. No node will accept it.
    InvalidBatch,
    /// The transaction breaks a rule, or has expired.
    InvalidTransaction,
    /// A signature of the batch or the transaction does not verify.
    InvalidSignature,
    /// No later block may execute the batch. Its trades may be signed again in a new batch.
    BatchExpired,
    /// `expiry_slot` is too far ahead of the node's clock.
    ExpiryTooLate,
    /// The node is not a producer, so it accepts no batch.
    NotProducer,
    /// The token is missing, malformed, expired or not signed by its subject.
    Unauthenticated,
    /// The token's subject may not read this data.
    Forbidden,
    UnknownRoute,
    UnknownBlock,
    UnknownParticipant,
    UnknownTrade,
    UnknownTransaction,
    MethodNotAllowed,
    /// The chain has another block at the height of the feed's cursor, or a restore may have replaced it.
    CursorMismatch,
    /// The node has deleted the block. An archive has it.
    Pruned,
    /// The body did not arrive in time.
    RequestTimeout,
    BodyTooLarge,
    /// The client has used its budget, or a limit on queued confirmations, feeds or reads is reached.
    Overloaded,
    /// The node is recovering or catching up.
    Syncing,
    /// The node did not reach `min_height` in time.
    HeightNotReached,
    /// The chain finalizes no block, so the producer refuses writes.
    Stalled,
    /// The batch was accepted but was not final in time. It may execute until it expires.
    WaitTimeout,
    /// The node cannot read the data from its storage. Another node may have it.
    StorageUnavailable,
    /// The request has met a defect of the node, which continues to run. Another node may answer.
    InternalError,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidParameter
            | Self::InvalidBody
            | Self::InvalidBatch
            | Self::InvalidTransaction
            | Self::InvalidSignature
            | Self::BatchExpired
            | Self::ExpiryTooLate
            | Self::NotProducer => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::UnknownRoute
            | Self::UnknownBlock
            | Self::UnknownParticipant
            | Self::UnknownTrade
            | Self::UnknownTransaction => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::CursorMismatch => 409,
            Self::Pruned => 410,
            Self::BodyTooLarge => 413,
            Self::Overloaded => 429,
            Self::Syncing
            | Self::HeightNotReached
            | Self::Stalled
            | Self::WaitTimeout
            | Self::StorageUnavailable
            | Self::InternalError => 503,
        }
    }

    /// Returns whether the response has `Retry-After`: the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(self.get_http_status(), 429 | 503)
    }
}
