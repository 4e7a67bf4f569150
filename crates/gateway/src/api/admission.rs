//! Checks a request's token and the limits, before its body is read.

use std::num::NonZeroU32;
use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;

use super::error::{ApiResult, ErrorCode};
use crate::data_directory::Tokens;

pub const MAX_BODY_BYTES: usize = 8 << 20;
/// The bodies of one token's unanswered requests. Each counts as at least `MIN_REQUEST_BYTES`.
const MAX_UNANSWERED_BYTES: usize = 32 << 20;
const MIN_REQUEST_BYTES: usize = 2 << 10;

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
}

pub async fn admit_request(
    State(admission): State<Arc<Admission>>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let account = admission.find_account(&request).ok_or_else(|| {
        ErrorCode::Unauthenticated.with_message(
            "the header `Authorization: Bearer TOKEN` needs the content of the file `token` or \
             `read-only-token` in the gateway's data directory",
        )
    })?;
    account.rate_limiter.check().map_err(|_| {
        let limit = admission.max_requests_per_s;
        ErrorCode::Overloaded.with_message(format_args!("the token exceeds {limit} requests/s"))
    })?;
    let byte_count = request.body().size_hint().upper().unwrap_or(MAX_BODY_BYTES as u64);
    if byte_count > MAX_BODY_BYTES as u64 {
        let message = format!("the body has {byte_count} bytes; the limit is {MAX_BODY_BYTES}");
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    let permit_count = (byte_count as u32).max(MIN_REQUEST_BYTES as u32);
    let _permit = account.unanswered_bytes.try_acquire_many(permit_count).map_err(|_| {
        ErrorCode::Overloaded.with_message(format_args!(
            "the token's unanswered requests exceed {MAX_UNANSWERED_BYTES} bytes"
        ))
    })?;
    if account.may_trade {
        request.extensions_mut().insert(MayTrade);
    }
    Ok(next.run(request).await)
}
