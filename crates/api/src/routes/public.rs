//! The routes that need no token: metrics, status, headers and timings.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use hinterland_api_types::{BlockResponse, ErrorCode, StatusResponse, TimingsResponse};
use hinterland_types::Height;

use super::SharedState;
use crate::error::{ApiError, ApiResult};
use crate::extract::{PathParameters, QueryParameters};

const METRICS_MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the node's metrics.
#[utoipa::path(
    get, path = "/metrics",
    responses((status = 200, content(("application/openmetrics-text")))),
)]
pub async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, METRICS_MEDIA_TYPE)], state.node.encode_metrics())
}

/// Returns the node's state and height.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = StatusResponse)))]
pub async fn get_status(State(state): SharedState, query: QueryParameters) -> Json<StatusResponse> {
    // The status itself tells the client why `min_height` was not reached.
    let _ = state.get_readable_view(query.min_height).await;
    let status = state.get_status();
    let height = status.find_readable_height();
    let chain_id = state.chain.id();
    // In this order, the count includes what a finished scrub has found.
    let is_first_scrub_pending = state.node.is_first_scrub_pending();
    let missing_block_count = state.blocks.count_missing_blocks();
    Json(StatusResponse {
        height,
        chain_id,
        time_ms: state.node.read_time(),
        missing_block_count,
        is_first_scrub_pending,
        is_backfill_paused: state.node.is_backfill_paused(),
        holds_lost_blocks: state.node.holds_lost_blocks(),
        epoch: state.epochs.get_chain().epoch(),
        network_delay_ms: state.blocks.get_directory().settings().network_delay_ms,
        status,
    })
}

/// Returns a final header and its proof.
#[utoipa::path(
    get, path = "/v1/blocks/{height}",
    params(("height" = u64, Path)),
    responses((status = 200, body = BlockResponse)),
)]
pub async fn get_block(
    State(state): SharedState,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<BlockResponse>> {
    let height = Height(path.parse("height")?);
    let finalized_height = state.get_readable_view(query.min_height).await?.block().height;
    if !(Height(1)..=finalized_height).contains(&height) {
        let message =
            format!("height {height} is not between 1 and finalized_height {finalized_height}");
        return Err(ApiError::new(ErrorCode::UnknownBlock, message).with_height(finalized_height));
    }
    let finality_proof = state.blocks.load_proof(height).await?;
    let header = finality_proof.header();
    Ok(Json(BlockResponse {
        height,
        finalized_height,
        block_id: header.compute_id(),
        parent_id: header.parent_id,
        slot: header.slot,
        timestamp_ms: state.chain.get_slot_start(header.slot),
        producer: header.producer.into(),
        producer_rank: state.epochs.get_chain().get_header_rank(header),
        confirmation_count: header.confirmation_count,
        trade_count: header.trade_count,
        results_root: header.results_root,
        state_root: header.state_root,
        finality_proof,
    }))
}

/// Lists when this producer sealed its blocks and saw them final.
#[utoipa::path(
    get, path = "/v1/timings",
    params(("from_height" = Option<u64>, Query)),
    responses((status = 200, body = TimingsResponse)),
)]
pub async fn list_timings(
    State(state): SharedState,
    query: QueryParameters,
) -> ApiResult<Json<TimingsResponse>> {
    let height = state.get_readable_view(query.min_height).await?.block().height;
    let timings = state.list_timings(query.from_height.unwrap_or_default(), height);
    Ok(Json(TimingsResponse { height, timings }))
}
