//! The stream of a participant's results.
//!
//! The connection's own task wakes on a published block, proves the results and writes them. No
//! queue lies between them, so a slow client delays only itself and holds one frame at a time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use futures_util::TryFutureExt;
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use hinterland_api_types::{
    CursorMismatch, ErrorCode, FEED_KEEP_ALIVE_INTERVAL, FeedFrame, MAX_FEED_KEEP_ALIVE_INTERVAL,
};
use hinterland_types::{DirectoryEntry, Height, PublicKey, SessionId, Timestamp};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::{SharedState, create_binary_response};
use crate::blocks::{MAX_INLINE_LEAF_COUNT, MemberReader, ProvableBlock, run_blocking_task};
use crate::budget::Connection;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, QueryParameters, create_parameter_error};
use crate::state::ServerState;

/// Streams a participant's results, with proofs.
#[utoipa::path(
    get, path = "/v1/feed",
    params(
        ("from_height" = Option<u64>, Query),
        ("after_cursor" = Option<String>, Query),
        ("session" = Option<String>, Query),
        ("complete" = Option<bool>, Query),
        ("matches" = Option<bool>, Query),
        ("keep_alive_ms" = Option<u64>, Query),
    ),
    security(("token" = [])),
    responses((status = 200, content(("application/octet-stream")))),
)]
pub async fn open_feed(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
) -> ApiResult<Response> {
    let subject = caller.subject();
    let keep_alive_interval = get_keep_alive_interval(&query)?;
    let participant_index = find_feed_index(&caller)?;
    let permit = state.acquire_feed_permit(subject).ok_or_else(|| {
        let limit = state.limits.max_feeds_per_participant;
        ApiError::new(
            ErrorCode::Overloaded,
            format_args!("participant {subject} has {limit} open feeds, which is the limit"),
        )
    })?;
    let latest_height = state.get_readable_view(query.min_height).await?.block().height;
    let &DirectoryEntry { admission_height, public_key, .. } =
        &caller.directory.participants()[participant_index];
    let from_height = resolve_from_height(&state, &query).await?;
    let first_height = from_height.unwrap_or(latest_height).max(admission_height.next());
    if first_height <= latest_height {
        // Once the response has started, a missing block can no longer be reported. The block itself
        // is awaited only briefly, because a client asks further nodes while it waits for the response.
        state.blocks.load_proof(first_height).await?;
    }
    let prover = Prover {
        state: state.clone(),
        participant_index,
        reader: MemberReader::new(participant_index),
        next_height: first_height,
        session: query.session,
        is_complete: query.complete,
        uses_matches: query.matches,
    };
    let results = stream::try_unfold(prover, |prover| prover.wait_for_results().map_ok(Some));
    let mut results = results.boxed();
    if first_height <= latest_height
        && let Ok(first) = timeout(state.limits.first_frame_timeout, results.try_next()).await
    {
        results = stream::iter(first?.map(Ok)).chain(results).boxed();
    }
    let feed = Feed {
        state,
        results,
        participant_index,
        public_key,
        expiry: caller.expiry,
        keep_alive_interval,
        _permit: permit,
    };
    let frames = stream::unfold(feed, |mut feed| async {
        let frame = feed.wait_for_frame().await?;
        Some((Ok::<_, Infallible>(frame), feed))
    });
    Ok(create_binary_response((super::NO_PROXY_BUFFERING, Body::from_stream(frames))))
}

fn get_keep_alive_interval(query: &QueryParameters) -> ApiResult<Duration> {
    let [min, max] = [FEED_KEEP_ALIVE_INTERVAL, MAX_FEED_KEEP_ALIVE_INTERVAL];
    let interval = query.keep_alive_ms.map_or(min, Duration::from_millis);
    if (min..=max).contains(&interval) {
        return Ok(interval);
    }
    let [value, min, max] = [interval, min, max].map(|duration| duration.as_millis());
    Err(create_parameter_error(format_args!("keep_alive_ms is {value}; expected {min} to {max}")))
}

/// Returns `from_height`, or the height after `after_cursor`, unless the chain lacks the preceding
/// block or a restore may have replaced it.
pub async fn resolve_from_height(
    state: &ServerState,
    query: &QueryParameters,
) -> ApiResult<Option<Height>> {
    let cursor = match (query.from_height, query.after_cursor) {
        (None, None) => return Ok(None),
        (Some(height), None) => Height(height.0.saturating_sub(1)).into(),
        (None, Some(cursor)) => cursor,
        _ => return Err(create_parameter_error("from_height and after_cursor exclude each other")),
    };
    let create_error = |mismatch: CursorMismatch| {
        let error = ApiError::new(ErrorCode::CursorMismatch, mismatch);
        mismatch.return_height.into_iter().fold(error, ApiError::with_height)
    };
    cursor.check_restores(&state.epochs.get_chain()).map_err(create_error)?;
    if query.after_cursor.is_some() {
        state.get_readable_view(cursor.height).await?;
    }
    if cursor.block_id.is_some() {
        let block_id = state.blocks.load_proof(cursor.height).await?.header().compute_id();
        cursor.check_block(block_id).map_err(create_error)?;
    }
    Ok(Some(cursor.height.next()))
}

/// Returns the participant index of `caller`.
pub fn find_feed_index(caller: &Caller) -> ApiResult<usize> {
    let subject = caller.subject();
    caller.directory.find_participant_index(subject).ok_or_else(|| {
        ApiError::new(
            ErrorCode::Forbidden,
            format_args!("the token's subject {subject} is not a participant, so it has no feed"),
        )
    })
}

struct Prover {
    state: Arc<ServerState>,
    participant_index: usize,
    reader: MemberReader,
    next_height: Height,
    session: Option<SessionId>,
    /// Whether the session needs the participant's other results too, as it does from its first
    /// pending confirmation on.
    is_complete: bool,
    uses_matches: bool,
}

impl Prover {
    /// Returns the encoded frame of the next block.
    async fn wait_for_results(mut self) -> ApiResult<(Vec<u8>, Self)> {
        self.state.wait_for_height(self.next_height).await;
        Connection::get_current().wait_for_budget().await;
        let blocks = self.state.blocks.clone();
        let height = self.next_height;
        self.next_height = height.next();
        if self.session.is_none() && blocks.find_cached(height).is_none() {
            let read_frame = move || {
                let (results, _) = self.reader.prove_block(&self.state.blocks, height)?;
                let frame = FeedFrame::Results(Box::new(self.state.apply_fault(results)));
                Ok((frame.encode_prefixed(), self))
            };
            return blocks.run_feed_read(height, read_frame).await;
        }
        self.reader = MemberReader::new(self.participant_index);
        let block = blocks.load_feed_block(height, self.participant_index).await?;
        block.prepare_proofs().await?;
        let entry_count = block.tree.count_participant_entries(self.participant_index);
        let prove = move || (self.create_frame(&block).encode_prefixed(), self);
        match entry_count <= MAX_INLINE_LEAF_COUNT as usize {
            true => Ok(prove()),
            false => run_blocking_task(prove).await,
        }
    }

    fn create_frame(&mut self, block: &ProvableBlock) -> FeedFrame {
        let index = self.participant_index;
        let proof = block.proof.clone();
        let Some(session) = self.session else {
            let results = block.tree.prove_participant(index, proof);
            return FeedFrame::Results(Box::new(self.state.apply_fault(results)));
        };
        let results = block.tree.prove_session_with(
            index,
            session,
            self.is_complete,
            self.uses_matches,
            proof,
        );
        self.is_complete |= results.has_pending();
        let results = self.state.apply_fault(results);
        match self.uses_matches {
            true => FeedFrame::Compact(Box::new(results)),
            false => FeedFrame::without_matches(results),
        }
    }
}

struct Feed {
    state: Arc<ServerState>,
    results: BoxStream<'static, ApiResult<Vec<u8>>>,
    participant_index: usize,
    /// The key that signed the token.
    public_key: PublicKey,
    expiry: Timestamp,
    keep_alive_interval: Duration,
    _permit: OwnedSemaphorePermit,
}

impl Feed {
    /// Returns an encoded frame, or `None` when the feed ends.
    async fn wait_for_frame(&mut self) -> Option<Vec<u8>> {
        let frame = match timeout(self.keep_alive_interval, self.results.next()).await {
            Ok(results) => results?.ok()?,
            Err(_) if self.state.get_status().state.may_answer_reads() => {
                FeedFrame::KeepAlive.encode_prefixed()
            }
            // A node that has fallen behind does not keep its clients waiting.
            Err(_) => return None,
        };
        let current_key =
            self.state.blocks.get_directory().participants()[self.participant_index].public_key;
        (self.state.get_token_time(self.expiry) < self.expiry && current_key == self.public_key)
            .then_some(frame)
    }
}
