//! Parsing of a request's parameters, token and body, with an [`ApiError`] for every failure.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Query, RawPathParams, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, header};
use futures_util::StreamExt;
use hinterland_api_types::{BINARY_MEDIA_TYPE, ErrorCode, FeedCursor};
use hinterland_ledger::LedgerView;
use hinterland_types::{
    Directory, Height, Name, OpenItemCursor, Reader, SessionId, Timestamp, Token, TradeId,
};
use serde::de::DeserializeOwned;

use crate::budget::{Connection, Reservation};
use crate::error::{ApiError, ApiResult};
use crate::state::ServerState;

/// An oversized body is read and discarded up to this multiple of the limit. Closing a socket with
/// unread data resets it, and most clients would then not see the response.
const MAX_DISCARD_FACTOR: usize = 16;

pub fn create_parameter_error(message: impl Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidParameter, message)
}

fn parse_parameter<T: FromStr<Err: Display>>(name: &str, value: &str) -> ApiResult<T> {
    let parsed = value.parse();
    parsed.map_err(|error| create_parameter_error(format_args!("{name} is {value:?}: {error}")))
}

/// The percent-decoded parameters of the route's path.
pub struct PathParameters(RawPathParams);

impl PathParameters {
    pub fn parse<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<T> {
        let parameter = self.0.iter().find(|(key, _)| *key == name);
        parse_parameter(name, parameter.expect("the route declares the parameter").1)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for PathParameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let parameters = RawPathParams::from_request_parts(parts, state).await;
        parameters.map(Self).map_err(|rejection| create_parameter_error(rejection.body_text()))
    }
}

/// An unknown parameter is an error, because a misspelt `min_height` would allow a stale read.
#[derive(Default)]
pub struct QueryParameters {
    pub min_height: Height,
    pub from_height: Option<Height>,
    pub after_cursor: Option<FeedCursor>,
    pub participant: Option<Name>,
    pub wait: bool,
    pub first_epoch: Option<u32>,
    pub session: Option<SessionId>,
    pub complete: bool,
    pub matches: bool,
    pub keep_alive_ms: Option<u64>,
    pub cursor: OpenItemCursor,
    pub trade_id: Option<TradeId>,
}

impl<S: Send + Sync> FromRequestParts<S> for QueryParameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri)
            .map_err(|rejection| create_parameter_error(rejection.body_text()))?;
        let mut parameters = Self::default();
        for (name, value) in &pairs {
            match name.as_str() {
                "min_height" => parameters.min_height = Height(parse_parameter(name, value)?),
                "from_height" => {
                    parameters.from_height = Some(Height(parse_parameter(name, value)?))
                }
                "after_cursor" => parameters.after_cursor = Some(parse_parameter(name, value)?),
                "session" => parameters.session = Some(parse_parameter(name, value)?),
                "complete" => parameters.complete = parse_parameter(name, value)?,
                "matches" => parameters.matches = parse_parameter(name, value)?,
                "keep_alive_ms" => parameters.keep_alive_ms = Some(parse_parameter(name, value)?),
                "cursor" => parameters.cursor = parse_parameter(name, value)?,
                "trade_id" => parameters.trade_id = Some(parse_parameter(name, value)?),
                "participant" => parameters.participant = Some(parse_parameter(name, value)?),
                "first_epoch" => parameters.first_epoch = Some(parse_parameter(name, value)?),
                "wait" => parameters.wait = parse_parameter(name, value)?,
                _ => {
                    return Err(create_parameter_error(format_args!(
                        "the query parameter {name:?} does not exist"
                    )));
                }
            }
        }
        Ok(parameters)
    }
}

/// The query of a route with parameters of its own.
pub struct TypedQuery<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for TypedQuery<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let query = Query::try_from_uri(&parts.uri).map(|Query(value)| Self(value));
        query.map_err(|rejection| create_parameter_error(rejection.body_text()))
    }
}

fn create_token_error(message: impl Display) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, message)
}

pub fn parse_token(headers: &HeaderMap) -> ApiResult<Token> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let (_, text) = credentials
        .and_then(|credentials| credentials.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| create_token_error("the header Authorization: Bearer TOKEN is required"))?;
    let token = text.trim().parse();
    token.map_err(|_| create_token_error("the token in the Authorization header is malformed"))
}

/// The subject of the request's verified token.
pub struct Caller {
    pub reader: Reader,
    pub expiry: Timestamp,
    /// The directory under which the token was verified.
    pub directory: Arc<Directory>,
    token: Token,
}

impl Caller {
    pub async fn authenticate(
        state: &ServerState,
        headers: &HeaderMap,
        min_height: Height,
    ) -> ApiResult<Self> {
        let token = parse_token(headers)?;
        let view = state.get_readable_view(min_height).await?;
        Self::verify_token(state, token, &view)
    }

    /// Returns the view at which a read is answered, if the token is still valid there. A route
    /// that waits after authentication uses it, because authority can end meanwhile.
    pub async fn get_readable_view(
        &self,
        state: &ServerState,
        min_height: Height,
    ) -> ApiResult<LedgerView> {
        let view = state.get_readable_view(min_height).await?;
        if view.directory().digest() != self.directory.digest()
            || state.get_token_time(self.expiry) >= self.expiry
        {
            Self::verify_token(state, self.token.clone(), &view)?;
        }
        Ok(view)
    }

    fn verify_token(state: &ServerState, token: Token, view: &LedgerView) -> ApiResult<Self> {
        let directory = view.directory().clone();
        let now = state.get_token_time(token.expiry());
        if now >= token.expiry() {
            state.check_clock(token.expiry())?;
        }
        let reader = token.verify(&state.chain, &directory, now).map_err(|error| {
            if error.is_caused_by_key() {
                create_token_error(error).with_height(view.block().height)
            } else {
                create_token_error(error)
            }
        })?;
        Ok(Self { reader, expiry: token.expiry(), directory, token })
    }

    pub fn subject(&self) -> Name {
        let (Reader::Participant(subject) | Reader::Auditor(subject)) = self.reader;
        subject
    }

    /// Refuses a participant for which `is_allowed` is false. An auditor may read everything.
    pub fn authorise(
        &self,
        resource: impl Display,
        is_allowed: impl FnOnce(Name) -> bool,
    ) -> ApiResult<()> {
        match self.reader {
            Reader::Participant(subject) if !is_allowed(subject) => Err(ApiError::new(
                ErrorCode::Forbidden,
                format_args!("the token's subject {subject} may not read {resource}"),
            )),
            _ => Ok(()),
        }
    }

    pub fn authorise_parties(
        &self,
        directory: &Directory,
        buyer: Name,
        seller: Name,
    ) -> ApiResult<()> {
        let resource = format_args!("the trades of buyer {buyer} and seller {seller}");
        self.authorise(resource, |subject| directory.may_confirm(subject, buyer, seller))
    }
}

impl FromRequestParts<Arc<ServerState>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ServerState>) -> ApiResult<Self> {
        // The route checks the other parameters.
        let TypedQuery(query) =
            TypedQuery::<BTreeMap<String, String>>::from_request_parts(parts, state).await?;
        let min_height = query.get("min_height").map(|text| parse_parameter("min_height", text));
        let min_height = Height(min_height.transpose()?.unwrap_or_default());
        Self::authenticate(state, &parts.headers, min_height).await
    }
}

/// Returns whether the header `name`, `Content-Type` or `Accept`, starts with the Borsh media type.
pub fn has_binary_media_type(headers: &HeaderMap, name: HeaderName) -> bool {
    let prefix =
        headers.get(name).and_then(|value| value.as_bytes().get(..BINARY_MEDIA_TYPE.len()));
    prefix.is_some_and(|prefix| prefix.eq_ignore_ascii_case(BINARY_MEDIA_TYPE.as_bytes()))
}

/// A body that arrived within the limits on size and time.
pub struct RequestBody {
    bytes: Vec<u8>,
    _reservation: Reservation,
}

pub fn create_body_error(message: impl Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidBody, message)
}

impl RequestBody {
    pub fn parse_json<T: DeserializeOwned>(&self) -> ApiResult<T> {
        let describe =
            |error: &dyn Display| create_body_error(format_args!("invalid JSON body: {error}"));
        let mut deserializer = serde_json::Deserializer::from_slice(&self.bytes);
        let value = serde_path_to_error::deserialize(&mut deserializer)
            .map_err(|error| describe(&error))?;
        deserializer.end().map_err(|error| describe(&error))?;
        Ok(value)
    }

    /// Decodes the start of the body, and ignores the rest.
    pub fn peek_borsh<T: borsh::BorshDeserialize>(&self) -> Option<T> {
        T::deserialize(&mut &self.bytes[..]).ok()
    }

    pub fn parse_borsh<T: borsh::BorshDeserialize>(&self) -> ApiResult<T> {
        borsh::from_slice(&self.bytes)
            .map_err(|error| create_body_error(format_args!("invalid Borsh body: {error}")))
    }
}

impl FromRequest<Arc<ServerState>> for RequestBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &Arc<ServerState>) -> ApiResult<Self> {
        let timeout = state.limits.body_timeout;
        let reading = read_body(request.into_body(), state.limits.max_body_bytes);
        let body = tokio::time::timeout(timeout, reading).await.map_err(|_| {
            let message = format_args!("the body did not arrive within {timeout:?}");
            ApiError::new(ErrorCode::RequestTimeout, message)
        })??;
        Connection::get_current().check_cpu_time().await?;
        Ok(body)
    }
}

async fn read_body(body: Body, max_bytes: usize) -> ApiResult<RequestBody> {
    let declared_length = body.size_hint().lower().try_into().unwrap_or(usize::MAX);
    let mut chunks = body.into_data_stream();
    let mut bytes = Vec::new();
    let mut length = 0;
    let connection = Connection::get_current();
    let mut reservation = connection.reserve_memory(0);
    while length.max(declared_length) / MAX_DISCARD_FACTOR <= max_bytes
        && let Some(chunk) = chunks.next().await
    {
        let chunk =
            chunk.map_err(|error| create_body_error(format_args!("incomplete body: {error}")))?;
        length += chunk.len();
        if length <= max_bytes {
            connection.check_memory()?;
            reservation.add_bytes(chunk.len());
            bytes.extend_from_slice(&chunk);
        }
    }
    let length = length.max(declared_length);
    if length > max_bytes {
        let message =
            format_args!("the body has at least {length} bytes; the limit is {max_bytes}");
        return Err(ApiError::new(ErrorCode::BodyTooLarge, message));
    }
    Ok(RequestBody { bytes, _reservation: reservation })
}
