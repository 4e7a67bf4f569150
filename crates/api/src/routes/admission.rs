//! The middleware of every route, which charges a request to the subject of its token.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use hinterland_types::Reader;

use crate::budget::{Account, Connection, VerifiedToken};
use crate::error::ApiResult;
use crate::extract::parse_token;
use crate::panics::contain_future;
use crate::state::ServerState;

pub async fn admit_request(
    State(state): State<Arc<ServerState>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (connection, headers) = (Connection::get_current(), request.headers());
    connection.admit_request(|| find_member_account(&connection, &state, headers)).await?;
    let (parts, body) = contain_future(next.run(request)).await?.into_parts();
    Ok((parts, connection.reserve_body(body).await?).into_response())
}

/// Returns the account of the subject of a valid token.
fn find_member_account(
    connection: &Connection,
    state: &ServerState,
    headers: &HeaderMap,
) -> Option<Arc<Account>> {
    let header = headers.get(header::AUTHORIZATION)?;
    let directory = state.blocks.get_directory();
    let directory_digest = directory.digest();
    let mut cached = connection.verified_token.lock();
    if let Some(token) = &*cached
        && (&token.header, token.directory_digest) == (header, directory_digest)
        && state.get_token_time(token.expiry) < token.expiry
    {
        return Some(token.account.clone());
    }
    let token = parse_token(headers).ok()?;
    let now = state.get_token_time(token.expiry());
    let (Reader::Participant(subject) | Reader::Auditor(subject)) =
        token.verify(&state.chain, &directory, now).ok()?;
    let account = connection.get_member_account(subject);
    let header = HeaderValue::from_bytes(header.as_bytes()).ok()?;
    let expiry = token.expiry();
    *cached = Some(VerifiedToken { header, expiry, directory_digest, account: account.clone() });
    Some(account)
}
