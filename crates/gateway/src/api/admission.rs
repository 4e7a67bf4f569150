//! Checks a request's token and the limits, and reads its body.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{BodyDataStream, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::StreamExt;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};

use super::error::{ApiResult, ErrorCode};
use crate::data_directory::Tokens;

const MAX_BODY_BYTES: usize = 8 << 20;
/// The bodies of one token's unanswered requests. Each counts as at least `MIN_REQUEST_BYTES`.
const MAX_UNANSWERED_BYTES: usize = 32 << 20;
const MIN_REQUEST_BYTES: usize = 2 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// A client that sends nothing of a refused body for this long is waiting for the answer.
const DISCARD_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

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

    fn find_account(&self, headers: &HeaderMap) -> Option<&TokenAccount> {
        let value = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
        let (_, token) = value.split_once(' ').filter(|(s, _)| s.eq_ignore_ascii_case("bearer"))?;
        let token = token.trim().as_bytes();
        self.accounts.iter().find(|account| account.token.as_bytes().ct_eq(token).into())
    }

    fn check_token(&self, headers: &HeaderMap) -> ApiResult<&TokenAccount> {
        let account = self.find_account(headers).ok_or_else(|| {
            ErrorCode::Unauthenticated.with_message(
                "the header `Authorization: Bearer TOKEN` needs the content of the file `token` or \
                 `read-only-token` in the gateway's data directory",
            )
        })?;
        account.rate_limiter.check().map_err(|_| {
            let limit = self.max_requests_per_s;
            ErrorCode::Overloaded.with_message(format_args!("the token exceeds {limit} requests/s"))
        })?;
        Ok(account)
    }
}

impl TokenAccount {
    fn reserve_bytes(&self, byte_count: usize) -> ApiResult<SemaphorePermit<'_>> {
        self.unanswered_bytes.try_acquire_many(byte_count as u32).map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "the token's unanswered requests exceed {MAX_UNANSWERED_BYTES} bytes"
            ))
        })
    }

    /// Returns the body, and its share of `MAX_UNANSWERED_BYTES`. Without a `Content-Length`, that
    /// share grows with the chunks.
    async fn read_body(
        &self,
        chunks: &mut BodyDataStream,
    ) -> ApiResult<(Vec<u8>, SemaphorePermit<'_>)> {
        let declared_length = check_length(HttpBody::size_hint(chunks).lower())?;
        let mut permit = self.reserve_bytes(declared_length.max(MIN_REQUEST_BYTES))?;
        let mut bytes = Vec::new();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
            let length = check_length((bytes.len() + chunk.len()) as u64)?;
            permit.merge(self.reserve_bytes(length.saturating_sub(permit.num_permits()))?);
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, permit))
    }
}

fn check_length(byte_count: u64) -> ApiResult<usize> {
    match byte_count <= MAX_BODY_BYTES as u64 {
        true => Ok(byte_count as usize),
        false => Err(ErrorCode::TooLarge
            .with_message(format_args!("the body exceeds {MAX_BODY_BYTES} bytes"))),
    }
}

/// Reads the rest of a refused body. A client that is still sending would otherwise get a broken
/// connection in place of the answer.
async fn discard_body(mut chunks: BodyDataStream) {
    while let Ok(Some(Ok(_))) = timeout(DISCARD_IDLE_TIMEOUT, chunks.next()).await {}
}

pub async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (mut parts, body) = request.into_parts();
    let (mut chunks, deadline) = (body.into_data_stream(), Instant::now() + BODY_TIMEOUT);
    let admit = async {
        let account = admission.check_token(&parts.headers)?;
        Ok((account.may_trade, account.read_body(&mut chunks).await?))
    };
    let admitted: ApiResult<_> = timeout_at(deadline, admit).await.map_err(|_| {
        let message = format!("the body did not arrive within {BODY_TIMEOUT:?}");
        ErrorCode::RequestTimeout.with_message(message)
    })?;
    if admitted.is_err() {
        let _ = timeout_at(deadline, discard_body(chunks)).await;
    }
    let (may_trade, (bytes, _permit)) = admitted?;
    if may_trade {
        parts.extensions.insert(MayTrade);
    }
    Ok(next.run(Request::from_parts(parts, bytes.into())).await)
}
