//! The conversion of every failure into an [`ErrorResponse`].

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hinterland_api_types::{ErrorCode, ErrorResponse};
use hinterland_storage::StorageError;
use hinterland_types::{BatchError, Height, SubmissionError};

use crate::ContainedPanic;

/// A message may quote a value from the request, which can be as long as the body.
const MAX_MESSAGE_CHARACTERS: usize = 500;
const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");

#[derive(Debug)]
pub struct ApiError(ErrorResponse);

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        let message = message.to_string().chars().take(MAX_MESSAGE_CHARACTERS).collect();
        Self(ErrorResponse { code, message, height: None })
    }

    /// Adds the height at which the node found that something does not exist.
    pub fn with_height(self, height: Height) -> Self {
        Self(ErrorResponse { height: Some(height), ..self.0 })
    }

    pub fn code(&self) -> ErrorCode {
        self.0.code
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.code();
        let status = StatusCode::from_u16(code.get_http_status()).expect("the status has 3 digits");
        let mut response = (status, Json(self.0)).into_response();
        let headers = response.headers_mut();
        if code.is_retryable() {
            headers.insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        if code == ErrorCode::Unauthenticated {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl From<BatchError> for ApiError {
    fn from(error: BatchError) -> Self {
        let code = match error {
            BatchError::InvalidSignature { .. } => ErrorCode::InvalidSignature,
            BatchError::Expired { .. } => ErrorCode::BatchExpired,
            BatchError::ExpiryTooLate { .. } => ErrorCode::ExpiryTooLate,
            BatchError::InvalidTransaction(_) => ErrorCode::InvalidTransaction,
            _ => ErrorCode::InvalidBatch,
        };
        Self::new(code, error)
    }
}

impl From<SubmissionError> for ApiError {
    fn from(error: SubmissionError) -> Self {
        match error {
            SubmissionError::Invalid(error) => error.into(),
            // Whoever has seen a batch can send it again, so the signer's queue length is omitted.
            SubmissionError::Overloaded { signer, .. } => Self::new(
                ErrorCode::Overloaded,
                format_args!("signer {signer} has reached its share of the producer's queue"),
            ),
            SubmissionError::Stalled { .. } | SubmissionError::NoSpaceForTrades => {
                Self::new(ErrorCode::Stalled, error)
            }
            SubmissionError::Syncing => Self::new(ErrorCode::Syncing, error),
            SubmissionError::NotProducer => Self::new(ErrorCode::NotProducer, error),
        }
    }
}

impl From<ContainedPanic> for ApiError {
    fn from(error: ContainedPanic) -> Self {
        Self::new(ErrorCode::InternalError, error)
    }
}

impl From<std::io::Error> for ApiError {
    /// Writing a response fails only when its client has disconnected.
    fn from(error: std::io::Error) -> Self {
        Self::new(ErrorCode::RequestTimeout, error)
    }
}

impl From<StorageError> for ApiError {
    /// The cause names local paths, so it goes to the log and not to the client.
    fn from(error: StorageError) -> Self {
        tracing::warn!(%error, "a read from storage failed");
        Self::new(ErrorCode::StorageUnavailable, "the node failed to read from its storage")
    }
}
