//! Checks a request's token and the limits, and reads its body.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::StreamExt;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::error::{ApiResult, ErrorCode};
use crate::data_directory::Tokens;

const MAX_BODY_BYTES: usize = 8 << 20;
/// The bodies of one token's unanswered requests. Each counts as at least `MIN_REQUEST_BYTES`.
const MAX_UNANSWERED_BYTES: usize = 32 << 20;
const MIN_REQUEST_BYTES: u32 = 2 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Marks a request that has the trading token.
#[derive(Clone, Copy)]
pub struct MayTrade;

/// Each token has its own limits, so a reporting job cannot delay trades.
struct TokenAccount {
    token: String,
    may_trade: bool,
    rate_limiter: DefaultDirectRateLimiter,
    unanswered_bytes: Semaphore,
}

pub struct Admission {
    accounts: [TokenAccount; 2],
    max_requests_per_s: NonZeroU32,
}

impl Admission {
    pub fn new(tokens: Tokens, max_requests_per_s: NonZeroU32) -> Self {
        let create_account = |(token, may_trade)| TokenAccount {
            token,
            may_trade,
            rate_limiter: RateLimiter::direct(Quota::per_second(max_requests_per_s)),
            unanswered_bytes: Semaphore::new(MAX_UNANSWERED_BYTES),
        };
        let accounts = [(tokens.trading, true), (tokens.read_only, false)].map(create_account);
        Self { accounts, max_requests_per_s }
    }

    fn find_account(&self, request: &Request) -> Option<&TokenAccount> {
        let value = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?;
        let (_, token) = value.split_once(' ').filter(|(s, _)| s.eq_ignore_ascii_case("bearer"))?;
        let token = token.trim().as_bytes();
        self.accounts.iter().find(|account| account.token.as_bytes().ct_eq(token).into())
    }

    /// Returns whether the request may trade, and its share of `MAX_UNANSWERED_BYTES`.
    fn check_limits(
        &self,
        request: &Request,
        byte_count: u32,
    ) -> ApiResult<(bool, SemaphorePermit<'_>)> {
        let account = self.find_account(request).ok_or_else(|| {
            ErrorCode::Unauthenticated.with_message(
                "the header `Authorization: Bearer TOKEN` needs the content of the file `token` or \
                 `read-only-token` in the gateway's data directory",
            )
        })?;
        account.rate_limiter.check().map_err(|_| {
            let limit = self.max_requests_per_s;
            ErrorCode::Overloaded.with_message(format_args!("the token exceeds {limit} requests/s"))
        })?;
        let permit = account.unanswered_bytes.try_acquire_many(byte_count.max(MIN_REQUEST_BYTES));
        let permit = permit.map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "the token's unanswered requests exceed {MAX_UNANSWERED_BYTES} bytes"
            ))
        })?;
        Ok((account.may_trade, permit))
    }
}

/// Also reads the body of a request that it refuses. A client that is still sending would otherwise
/// get a broken connection in place of the answer.
pub async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let too_large = || {
        ErrorCode::TooLarge.with_message(format_args!("the body exceeds {MAX_BODY_BYTES} bytes"))
    };
    let byte_count = request.body().size_hint().upper().unwrap_or(MAX_BODY_BYTES as u64);
    if byte_count > MAX_BODY_BYTES as u64 {
        return Err(too_large());
    }
    let admitted = admission.check_limits(&request, byte_count as u32);
    let (mut parts, body) = request.into_parts();
    let read_body = async {
        let (mut chunks, mut bytes, mut length) = (body.into_data_stream(), Vec::new(), 0);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
            length += chunk.len();
            if length > MAX_BODY_BYTES {
                return Err(too_large());
            }
            if admitted.is_ok() {
                bytes.extend_from_slice(&chunk);
            }
        }
        Ok(bytes)
    };
    let bytes = tokio::time::timeout(BODY_TIMEOUT, read_body).await.map_err(|_| {
        let message = format!("the body did not arrive within {BODY_TIMEOUT:?}");
        ErrorCode::RequestTimeout.with_message(message)
    })??;
    let (may_trade, _permit) = admitted?;
    if may_trade {
        parts.extensions.insert(MayTrade);
    }
    Ok(next.run(Request::from_parts(parts, bytes.into())).await)
}
