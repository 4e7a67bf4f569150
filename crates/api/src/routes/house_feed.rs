//! Whole blocks with their results, from which an operator or an auditor derives every participant's feed.

use std::io::Write;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::response::Response;
use hinterland_api_types::{BINARY_MEDIA_TYPE, HOUSE_PAGE_BYTES, MAX_PAGE_BLOCKS};
use hinterland_types::{Height, append_encoding};

use super::SharedState;
use crate::error::ApiResult;
use crate::extract::{Caller, QueryParameters};
use crate::scan::stream_scan;

/// A page also ends with the block that reaches this limit.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(100);

/// Returns a page of final blocks, each with its results and its finality proof.
#[utoipa::path(
    get, path = "/v1/clearing/feed",
    params(("from_height" = Option<u64>, Query)),
    security(("token" = [])),
    responses((status = 200, content(("application/octet-stream")))),
)]
pub async fn get_house_feed_page(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
) -> ApiResult<Response> {
    caller.authorise("the feed of all participants", |_| false)?;
    let last_height = caller.get_readable_view(&state, query.min_height).await?.block().height;
    let first_height = query.from_height.unwrap_or_default().max(Height(1));
    let response = stream_scan(state, &caller, BINARY_MEDIA_TYPE, move |state, output| {
        let (start, mut bytes, mut block_count) = (Instant::now(), Vec::new(), 0_u32);
        for height in (first_height.0..=last_height.0).map(Height).take(MAX_PAGE_BLOCKS) {
            output.get_ref().wait_for_capacity()?;
            match state.blocks.read_finalized(height) {
                // The next page reports the error.
                Err(_) if height > first_height => break,
                result => append_encoding(&mut bytes, &result?),
            }
            block_count += 1;
            if bytes.len() >= HOUSE_PAGE_BYTES || start.elapsed() >= MAX_PAGE_DURATION {
                break;
            }
        }
        output.write_all(&block_count.to_le_bytes())?;
        Ok(output.write_all(&bytes)?)
    });
    response.await
}
