//! Health checks, the diagnosis, and the data of the dashboard.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{Diagnosis, ErrorCode, OverviewResponse, is_first_scrub_required};
use hinterland_types::{Height, NodeState, NodeStatus, Role};

use super::SharedState;
use crate::error::{ApiError, ApiResult};
use crate::extract::QueryParameters;

/// Answers whenever the process serves HTTP.
#[utoipa::path(get, path = "/health/live", responses((status = 200, body = NodeStatus)))]
pub async fn check_liveness(State(state): SharedState) -> Json<NodeStatus> {
    Json(state.get_status())
}

/// Answers with status 503 unless the node is active, lacks no block, and has finalized a block
/// since the latest change of the nodes. An archive, or any node of a chain with fewer than two,
/// must also have checked its blocks since its start.
#[utoipa::path(get, path = "/health/ready", responses((status = 200, body = NodeStatus)))]
pub async fn check_readiness(State(state): SharedState) -> ApiResult<Json<NodeStatus>> {
    let status = state.get_status();
    // In this order, the count includes what a finished scrub has found.
    let is_first_scrub_pending = state.node.is_first_scrub_pending();
    let missing_block_count = state.blocks.count_missing_blocks();
    if state.blocks.lacks_unpruned_block() {
        let message =
            format_args!("missing_block_count of {} is {missing_block_count}", status.name);
        return Err(ApiError::new(ErrorCode::StorageUnavailable, message));
    }
    let chain = state.epochs.get_chain();
    let code = match status.state {
        NodeState::Active if status.precedes_epoch(&chain) => {
            let message =
                format_args!("{} has no final block of epoch {}", status.name, chain.epoch());
            return Err(state.explain_refusal(ErrorCode::Syncing, message));
        }
        NodeState::Active
            if is_first_scrub_pending && is_first_scrub_required(&chain, status.role) =>
        {
            let message =
                format_args!("{} has not checked all its blocks since its start", status.name);
            return Err(ApiError::new(ErrorCode::StorageUnavailable, message));
        }
        NodeState::Active => return Ok(Json(status)),
        NodeState::Stalled => ErrorCode::Stalled,
        NodeState::Recovering | NodeState::Syncing => ErrorCode::Syncing,
    };
    Err(state
        .explain_refusal(code, format_args!("the state of {} is {}", status.name, status.state)))
}

/// Returns what the node knows to be wrong with the network or with itself.
#[utoipa::path(
    get, path = "/v1/diagnosis",
    responses((status = 200, description = "The current problems", body = Diagnosis)),
)]
pub async fn get_diagnosis(State(state): SharedState) -> Json<Diagnosis> {
    Json(Diagnosis::clone(&state.node.get_diagnosis()))
}

/// Returns the public data of the dashboard.
#[utoipa::path(
    get, path = "/v1/overview",
    params(("from_height" = Option<u64>, Query)),
    responses((status = 200, body = OverviewResponse)),
)]
pub async fn get_overview(
    State(state): SharedState,
    query: QueryParameters,
) -> Json<OverviewResponse> {
    // The status in the response tells the client why `min_height` was not reached.
    let _ = state.get_readable_view(query.min_height).await;
    let chain = state.epochs.get_chain();
    let list_indexes = |role| chain.iter_node_ids(role).map(|node| node.index).collect();
    let status = state.get_status();
    let height = status.find_readable_height();
    let now = state.node.read_time();
    let block_age = now.duration_since(state.get_block_timestamp());
    Json(OverviewResponse {
        height,
        diagnosis: Diagnosis::clone(&state.node.get_diagnosis()),
        missing_block_count: state.blocks.count_missing_blocks(),
        block_age_ms: (status.finalized_height > Height(0)).then_some(block_age.as_millis() as u64),
        epoch: chain.epoch(),
        chain_id: chain.id(),
        status,
        current_slot: chain.get_slot_at(now),
        block_interval_ms: chain.parameters().block_interval_ms,
        producers: list_indexes(Role::Producer),
        validators: list_indexes(Role::Validator),
        quorum_threshold: chain.quorum_threshold(),
        blocks: state.recent_blocks.list_blocks(query.from_height.unwrap_or_default()),
    })
}
