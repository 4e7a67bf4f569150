//! The body of every response whose status is 400 or above.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hinterland_client::api::ErrorCode as NodeErrorCode;
use hinterland_client::{ReadError, ReadErrorKind, SettlementError};
use serde::Serialize;
use utoipa::ToSchema;

use crate::outbox::OutboxError;

pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug, Serialize, ToSchema)]
pub struct ApiError {
    code: ErrorCode,
    /// Names the field and the value. Its wording is not stable.
    message: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    TooLarge,
    Overloaded,
    Unavailable,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Display) -> ApiError {
        ApiError { code: self, message: format!("{message:#}") }
    }

    fn get_http_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let extra_header = match self.code {
            ErrorCode::Unauthenticated => Some((header::WWW_AUTHENTICATE, "Bearer")),
            ErrorCode::Overloaded | ErrorCode::Unavailable => Some((header::RETRY_AFTER, "1")),
            _ => None,
        };
        let mut response = (self.code.get_http_status(), Json(self)).into_response();
        let extra_header = extra_header.map(|(name, text)| (name, HeaderValue::from_static(text)));
        response.headers_mut().extend(extra_header);
        response
    }
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        let code = match error.kind {
            ReadErrorKind::Refused(NodeErrorCode::Forbidden) => ErrorCode::Forbidden,
            ReadErrorKind::Refused(code) if code.get_http_status() == 404 => ErrorCode::NotFound,
            ReadErrorKind::Refused(code) if code.get_http_status() == 400 => {
                ErrorCode::InvalidRequest
            }
            _ => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

impl From<SettlementError> for ApiError {
    fn from(error: SettlementError) -> Self {
        match error {
            SettlementError::Read(error) => error.into(),
            error => anyhow::Error::from(error).into(),
        }
    }
}

impl From<OutboxError> for ApiError {
    fn from(error: OutboxError) -> Self {
        let code = match error {
            OutboxError::Full { .. } => ErrorCode::Overloaded,
            OutboxError::LongHistory { .. } => ErrorCode::InvalidRequest,
            OutboxError::Stopped => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

/// A failure of the gateway's own storage.
impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        ErrorCode::Unavailable.with_message(error)
    }
}
