//! The parts of a request, with errors in the API's form.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;

use super::GatewayState;
use super::admission::MayTrade;
use super::error::{ApiError, ApiResult, ErrorCode};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 128;
/// How long a read waits for one of the running ones to end.
const READ_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(
            query.map_err(|error| ErrorCode::InvalidRequest.with_message(error.body_text()))?.0,
        ))
    }
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|error| ErrorCode::InvalidRequest.with_message(error.body_text()))?.0))
    }
}

/// A request with the trading token.
pub struct Trader {
    pub idempotency_key: Option<Box<str>>,
}

impl<S: Sync> FromRequestParts<S> for Trader {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        if parts.extensions.get::<MayTrade>().is_none() {
            return Err(ErrorCode::Forbidden.with_message("the read-only token cannot trade"));
        }
        let Some(value) = parts.headers.get("idempotency-key") else {
            return Ok(Self { idempotency_key: None });
        };
        match value.to_str() {
            Ok(key) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
                Ok(Self { idempotency_key: Some(key.into()) })
            }
            _ => Err(ErrorCode::InvalidRequest.with_message(format_args!(
                "Idempotency-Key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} ASCII characters"
            ))),
        }
    }
}

/// Limits the concurrent reads, which take the nodes' budget for this member or a blocking thread.
pub struct ReadPermit(#[expect(dead_code, reason = "dropping releases it")] OwnedSemaphorePermit);

impl FromRequestParts<Arc<GatewayState>> for ReadPermit {
    type Rejection = ApiError;

    async fn from_request_parts(_: &mut Parts, state: &Arc<GatewayState>) -> ApiResult<Self> {
        let acquisition = state.read_permits.clone().acquire_owned();
        match tokio::time::timeout(READ_PERMIT_TIMEOUT, acquisition).await {
            Ok(Ok(permit)) => Ok(Self(permit)),
            _ => Err(ErrorCode::Overloaded.with_message("too many reads are running")),
        }
    }
}

pub struct Body {
    pub bytes: Bytes,
    pub is_csv: bool,
}

impl Body {
    pub fn parse_json<T: DeserializeOwned>(&self) -> ApiResult<T> {
        // The path is tracked only for the error, because that is slower.
        serde_json::from_slice(&self.bytes).map_err(|error| {
            let mut deserializer = serde_json::Deserializer::from_slice(&self.bytes);
            let located = serde_path_to_error::deserialize::<_, T>(&mut deserializer).err();
            let reason = located.map_or(error.to_string(), |error| error.to_string());
            ErrorCode::InvalidRequest.with_message(format_args!("invalid JSON body: {reason}"))
        })
    }
}

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let media_type = request.headers().get(header::CONTENT_TYPE);
        let is_csv =
            media_type.is_some_and(|t| t.as_bytes().to_ascii_lowercase().starts_with(b"text/csv"));
        let bytes = Bytes::from_request(request, state).await;
        let bytes = bytes.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        Ok(Self { bytes, is_csv })
    }
}
