//! Lookup of results, by a trade's identity or by their location.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use hinterland_api_types::{
    ErrorCode, MAX_LEAF_INDEXES, ResultsRequest, ResultsResponse, TradeResponse, TradeState,
};
use hinterland_ledger::{LedgerView, TradeStatus};
use hinterland_types::{
    Confirmation, Height, Name, Outcome, Receipt, ResultLocation, ResultRef, Role, TradeIdentity,
    encode,
};

use super::{SharedState, create_binary_response};
use crate::error::{ApiError, ApiResult};
use crate::extract::{
    Caller, PathParameters, QueryParameters, RequestBody, create_body_error,
    create_parameter_error, has_binary_media_type,
};
use crate::state::ServerState;

/// Returns a trade's status, and its receipt once it is final.
#[utoipa::path(
    get, path = "/v1/trades/{buyer}/{seller}/{*trade_id}",
    params(("buyer" = Name, Path), ("seller" = Name, Path), ("trade_id" = String, Path)),
    security(("token" = [])),
    responses((status = 200, body = TradeResponse)),
)]
pub async fn get_trade(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<TradeResponse>> {
    let buyer = path.parse("buyer")?;
    let seller = path.parse("seller")?;
    let trade_id = query.trade_id.map_or_else(|| path.parse("trade_id"), Ok)?;
    let identity = TradeIdentity { buyer, seller, trade_id };
    let (view, mut status) =
        find_trade_status(&state, &caller, &identity, query.min_height).await?;
    if matches!(status, TradeStatus::Unknown) && state.node.get_status().role == Role::Archive {
        status = find_recorded_status(&state, view.clone(), &identity).await?;
    }
    let height = view.block().height;
    let mut response = match status {
        TradeStatus::Unknown => {
            let message =
                format!("trade {identity} has no confirmation or result at height {height}");
            return Err(ApiError::new(ErrorCode::UnknownTrade, message).with_height(height));
        }
        TradeStatus::Pending(Confirmation { submitter, trade }) => {
            TradeResponse { height, status: TradeState::Pending, trade, submitter, receipt: None }
        }
        TradeStatus::Final(location) => {
            create_final_response(height, &identity, state.blocks.load_receipt(location).await?)?
        }
    };
    if let Some(Receipt { height, leaf_index, .. }) = response.receipt
        && let Some(buyer_index) = view.directory().find_participant_index(buyer)
        && view.find_cancellation(buyer_index, ResultLocation { height, leaf_index }).is_some()
    {
        response.status = TradeState::Cancelled;
    }
    Ok(Json(state.apply_fault(response)))
}

/// Returns the same for a `trade_id` in the query, which no proxy normalizes.
#[utoipa::path(
    get, path = "/v1/trades/{buyer}/{seller}",
    params(("buyer" = Name, Path), ("seller" = Name, Path), ("trade_id" = String, Query)),
    security(("token" = [])),
    responses((status = 200, body = TradeResponse)),
)]
pub async fn get_trade_by_query(
    state: SharedState,
    caller: Caller,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<TradeResponse>> {
    if query.trade_id.is_none() {
        return Err(create_parameter_error("the query parameter \"trade_id\" is required"));
    }
    get_trade(state, caller, path, query).await
}

/// Returns the status of `identity`, and the view in which it holds. The index is ahead of the
/// published view and has only an identity's latest result, so this may wait for that result's block.
async fn find_trade_status(
    state: &ServerState,
    caller: &Caller,
    identity: &TradeIdentity,
    mut min_height: Height,
) -> ApiResult<(LedgerView, TradeStatus)> {
    loop {
        let view = caller.get_readable_view(state, min_height).await?;
        caller.authorise_parties(view.directory(), identity.buyer, identity.seller)?;
        let identity = identity.clone();
        let find_trade = move || {
            let status = view.find_trade(&identity);
            let later_height = match status {
                TradeStatus::Unknown => view.find_later_result_height(&identity),
                _ => None,
            };
            Ok((view, status, later_height))
        };
        match state.blocks.lookups.run_task(find_trade).await? {
            (view, status, None) => return Ok((view, status)),
            (.., Some(later_height)) => min_height = later_height,
        }
    }
}

/// Searches the identity record of an archive. Clients take an absence as final, so that is an error if
/// the archive has skipped blocks.
async fn find_recorded_status(
    state: &Arc<ServerState>,
    view: LedgerView,
    identity: &TradeIdentity,
) -> ApiResult<TradeStatus> {
    let (shared_state, digest) = (state.clone(), identity.compute_digest());
    let find_entry = move || {
        let has_skipped_blocks = shared_state.has_skipped_blocks();
        let entry = shared_state.search_identities(&view, &[digest])?.into_values().next();
        Ok((entry, has_skipped_blocks))
    };
    match state.blocks.lookups.run_task(find_entry).await? {
        (Some(Some(entry)), _) => Ok(TradeStatus::Final(entry.location)),
        (Some(None), _) => {
            let message = format!("the archive cannot read its record of trade {identity}");
            Err(ApiError::new(ErrorCode::StorageUnavailable, message))
        }
        (None, false) => Ok(TradeStatus::Unknown),
        (None, true) => {
            let message = format!("the archive lacks blocks that may hold trade {identity}");
            Err(ApiError::new(ErrorCode::StorageUnavailable, message))
        }
    }
}

fn create_final_response(
    height: Height,
    identity: &TradeIdentity,
    receipt: Receipt,
) -> ApiResult<TradeResponse> {
    // The caller is authorised for `identity` only, so a wrong index entry must reveal nothing.
    let status = match (receipt.trade.to_identity() == *identity, receipt.result) {
        (true, Outcome::Settled) => TradeState::Settled,
        (true, Outcome::CreditRejected) => TradeState::CreditRejected,
        (true, Outcome::Expired) => TradeState::Expired,
        (true, Outcome::Withdrawn) => TradeState::Withdrawn,
        _ => {
            let message = format!("the index entry of trade {identity} does not locate its result");
            return Err(ApiError::new(ErrorCode::StorageUnavailable, message));
        }
    };
    let trade = receipt.trade.clone();
    let submitter = receipt.submitter;
    Ok(TradeResponse { height, status, trade, submitter, receipt: Some(receipt) })
}

/// Returns results by location, with proofs.
#[utoipa::path(
    post, path = "/v1/results",
    security(("token" = [])),
    request_body = ResultsRequest,
    responses((status = 200, content((ResultsResponse = "application/json"), ("application/octet-stream")))),
)]
pub async fn prove_results(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
    headers: HeaderMap,
    body: RequestBody,
) -> ApiResult<Response> {
    let ResultsRequest { height, mut leaf_indexes } = body.parse_json()?;
    let count = leaf_indexes.len();
    if !(1..=MAX_LEAF_INDEXES).contains(&count) {
        return Err(create_body_error(format!(
            "leaf_indexes has {count} entries; a request holds 1 to {MAX_LEAF_INDEXES}"
        )));
    }
    if height == Height(0) {
        return Err(create_body_error("height is 0; the first block has height 1"));
    }
    leaf_indexes.sort_unstable();
    leaf_indexes.dedup();

    let view = caller.get_readable_view(&state, height.max(query.min_height)).await?;
    let block = state.blocks.load_block(height).await?;
    for &leaf_index in &leaf_indexes {
        // A participant gets the same refusal for another's result as for a leaf without a result.
        let result = block.tree.get_result(leaf_index);
        let may_confirm = |subject| {
            result.is_some_and(|ResultRef { trade, .. }| {
                view.directory().may_confirm(subject, *trade.buyer, *trade.seller)
            })
        };
        caller
            .authorise(format_args!("leaf_index {leaf_index} at height {height}"), may_confirm)?;
        if result.is_none() {
            return Err(create_body_error(format!(
                "leaf_index {leaf_index} holds no result at height {height}"
            )));
        }
    }
    let proven_results =
        state.apply_fault(block.tree.prove_results(&leaf_indexes, block.proof.clone()));
    if has_binary_media_type(&headers, header::ACCEPT) {
        return Ok(create_binary_response(encode(&proven_results)));
    }
    Ok(Json(ResultsResponse { height: view.block().height, proven_results }).into_response())
}
