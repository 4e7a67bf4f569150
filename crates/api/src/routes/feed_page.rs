//! A member's feed in pages, with the confirmations that await it.

use std::io;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::Response;
use hinterland_api_types::{
    BINARY_MEDIA_TYPE, ErrorCode, FeedCursor, FeedPage, FeedPageBlock, FeedPageResponse,
    MAX_PAGE_BLOCKS, MAX_PAGE_ENTRIES,
};
use hinterland_types::{Height, Name};

use super::feed::{find_feed_index, resolve_from_height};
use super::{JSON_MEDIA_TYPE, SharedState};
use crate::blocks::MemberReader;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, QueryParameters, has_binary_media_type};
use crate::scan::stream_scan;
use crate::state::ServerState;

/// A page also ends with the block that reaches this limit.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(100);

/// Returns a participant's results and the confirmations that await it.
#[utoipa::path(
    get, path = "/v1/feed/page",
    params(("from_height" = Option<u64>, Query), ("after_cursor" = Option<String>, Query), ("participant" = Option<Name>, Query)),
    security(("token" = [])),
    responses((status = 200, content((FeedPageResponse = "application/json"), ("application/octet-stream")))),
)]
pub async fn get_feed_page(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let participant_index = match query.participant {
        Some(participant) => {
            caller.authorise(format!("the feed of {participant}"), |name| name == participant)?;
            caller.directory.find_participant_index(participant).ok_or_else(|| {
                let message = format_args!("participant {participant} does not exist");
                ApiError::new(ErrorCode::UnknownParticipant, message)
            })?
        }
        None => find_feed_index(&caller)?,
    };
    let admission_height = caller.directory.participants()[participant_index].admission_height;
    let from_height = resolve_from_height(&state, &query).await?;
    let height = caller.get_readable_view(&state, query.min_height).await?.block().height;
    let first_height = from_height.unwrap_or(height).max(admission_height.next());
    let is_binary = has_binary_media_type(&headers, header::ACCEPT);
    let media_type = if is_binary { BINARY_MEDIA_TYPE } else { JSON_MEDIA_TYPE };
    let response = stream_scan(state, &caller, media_type, move |state, output| {
        let page = read_page(state, MemberReader::new(participant_index), first_height, height)?;
        if is_binary {
            Ok(borsh::to_writer(output, &page)?)
        } else {
            let chain = state.epochs.get_chain();
            let start = FeedCursor::for_block(&chain, Height(first_height.0 - 1), None);
            let cursor = match page.blocks.last() {
                Some(last) => {
                    FeedCursor::for_header(&chain, last.proven_results.finality_proof.header())
                }
                None => query.after_cursor.unwrap_or(start),
            };
            let response = FeedPageResponse { page, cursor };
            Ok(serde_json::to_writer(output, &response).map_err(io::Error::from)?)
        }
    });
    response.await
}

fn read_page(
    state: &ServerState,
    mut reader: MemberReader,
    first_height: Height,
    last_height: Height,
) -> ApiResult<FeedPage> {
    let mut page = FeedPage { height: last_height, next_height: first_height, blocks: Vec::new() };
    let start = Instant::now();
    let mut entry_count = 0;
    for height in (first_height.0..=last_height.0).map(Height).take(MAX_PAGE_BLOCKS) {
        let (proven, awaiting) = match reader.prove_block(&state.blocks, height) {
            // The next page reports the error.
            Err(_) if height > first_height => break,
            result => result?,
        };
        let page_block =
            FeedPageBlock { height, proven_results: state.apply_fault(proven), awaiting };
        entry_count += page_block.count_entries();
        page.blocks.push(page_block);
        page.next_height = height.next();
        if entry_count >= MAX_PAGE_ENTRIES || start.elapsed() >= MAX_PAGE_DURATION {
            break;
        }
    }
    Ok(page)
}
