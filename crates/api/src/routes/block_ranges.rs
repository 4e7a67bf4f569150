//! Which blocks the node holds.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{BlockRange, BlockRangesResponse, ErrorCode};
use hinterland_types::{BlockState, Height};

use super::SharedState;
use crate::error::{ApiError, ApiResult};

/// Bounds the reads of one request.
const MAX_RANGE_COUNT: usize = 64;

/// Returns the state of the node's blocks, in up to 64 ranges that end at its latest block.
#[utoipa::path(get, path = "/v1/blocks", responses((status = 200, body = BlockRangesResponse)))]
pub async fn list_block_ranges(State(state): SharedState) -> ApiResult<Json<BlockRangesResponse>> {
    let Some(mut blocks) = state.blocks.get_block_map() else {
        return Err(ApiError::new(ErrorCode::Syncing, "the node has not opened its log yet"));
    };
    blocks.reveal_lost_copies();
    let store = state.blocks.get_store();
    let read_ranges = move || {
        let ranges = blocks.list_ranges();
        let read_id = |height| Some(store.read_proof(height).ok()??.header().compute_id());
        let describe_range = |(heights, state): &(std::ops::RangeInclusive<Height>, BlockState)| {
            let (first_height, last_height) = heights.clone().into_inner();
            let is_stored = matches!(state, BlockState::Linked | BlockState::Unlinked);
            let last_block_id = is_stored.then(|| read_id(last_height)).flatten();
            BlockRange { first_height, last_height, state: *state, last_block_id }
        };
        let latest = &ranges[ranges.len().saturating_sub(MAX_RANGE_COUNT)..];
        Ok(latest.iter().map(describe_range).collect())
    };
    let ranges = state.blocks.evidence_reads.run_task(read_ranges).await?;
    Ok(Json(BlockRangesResponse { ranges }))
}
