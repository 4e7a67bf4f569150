//! The Python exception of each error of the Rust client.

use std::collections::BTreeMap;

use hinterland_client::api::ErrorCode;
use hinterland_client::{
    ConfigError, FeedError, ReadError, ReadErrorKind, SettlementError, SubmitError, TrustError,
};
use hinterland_types::Height;
use serde::Serialize;

/// With the suffix `Error`, a class of `hinterland.errors`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Exception {
    Hinterland,
    InvalidValue,
    InvalidTrade,
    Verification,
    Unavailable,
    AccessDenied,
    KeyRefused,
    CursorMismatch,
    Contradiction,
}

#[derive(Debug, Clone, Serialize)]
pub struct Failure {
    pub exception: Exception,
    pub message: String,
    pub index: Option<usize>,
    pub return_height: Option<Height>,
    pub node_errors: BTreeMap<String, String>,
}

impl Failure {
    pub fn new(exception: Exception, message: impl ToString) -> Self {
        let (message, node_errors) = (message.to_string(), BTreeMap::new());
        Self { exception, message, index: None, return_height: None, node_errors }
    }

    pub fn from_invalid_value(message: impl ToString) -> Self {
        Self::new(Exception::InvalidValue, message)
    }

    pub fn is_unavailable(&self) -> bool {
        self.exception == Exception::Unavailable
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        let exception = match error.kind {
            ReadErrorKind::Refused(ErrorCode::Unauthenticated) => Exception::KeyRefused,
            ReadErrorKind::Refused(ErrorCode::Forbidden | ErrorCode::UnknownParticipant) => {
                Exception::AccessDenied
            }
            ReadErrorKind::Refused(ErrorCode::CursorMismatch) => Exception::CursorMismatch,
            ReadErrorKind::Contradiction => Exception::Contradiction,
            _ => {
                let message = format!("no node gave a verified answer to {}", error.path);
                let node_errors = BTreeMap::from([(error.node.to_string(), error.reason)]);
                return Self { node_errors, ..Self::new(Exception::Unavailable, message) };
            }
        };
        Self::new(exception, error)
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        let exception = match error {
            ConfigError::Unreachable(error) => return error.into(),
            ConfigError::UnknownMember { .. } | ConfigError::WrongKey { .. } => {
                Exception::KeyRefused
            }
            ConfigError::Trust(TrustError::Contradiction { .. }) => Exception::Contradiction,
            ConfigError::Trust(_) => Exception::Verification,
            _ => Exception::InvalidValue,
        };
        Self::new(exception, error)
    }
}

impl From<FeedError> for Failure {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::CursorMismatch(mismatch) => Self {
                return_height: mismatch.return_height,
                ..Self::new(Exception::CursorMismatch, mismatch)
            },
            FeedError::Contradiction(error) => Self::new(Exception::Contradiction, error),
            FeedError::Read(error) => error.into(),
        }
    }
}

impl From<SettlementError> for Failure {
    fn from(error: SettlementError) -> Self {
        match error {
            SettlementError::Read(error) => error.into(),
            SettlementError::Feed(error) => error.into(),
            SettlementError::NotParty { .. } => Self::from_invalid_value(error),
            _ => Self::new(Exception::Unavailable, error),
        }
    }
}

impl From<SubmitError> for Failure {
    fn from(error: SubmitError) -> Self {
        let exception = match error {
            SubmitError::InvalidTrade(_) => Exception::InvalidTrade,
            SubmitError::QueueFull { .. } => Exception::Unavailable,
            SubmitError::KeyRotated { .. } => Exception::KeyRefused,
            SubmitError::ChainRestored => Exception::CursorMismatch,
        };
        Self::new(exception, error)
    }
}
