//! Reads of the outbox.

use axum::Json;
use axum::extract::State;
use hinterland_types::{Receipt, TradeId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedState;
use super::cancellations::mark_cancelled_submissions;
use super::error::{ApiResult, ErrorCode};
use super::extract::{Path, Query, ReadPermit};
use super::writes::create_wait;
use crate::outbox::{Status, Submission, SubmissionId, WaitCondition};

const DEFAULT_PAGE_LENGTH: u32 = 1_000;
const MAX_PAGE_LENGTH: u32 = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListParameters {
    /// The `id` of the previous page's last submission.
    after_id: Option<u64>,
    /// `settled` also selects the submissions that are `cancelled`, which is no filter of its own.
    status: Option<Status>,
    /// Selects the submissions with this id that have not settled, whatever their parties.
    unsettled_trade_id: Option<TradeId>,
    /// By default 1,000, and at most 10,000.
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct SubmissionList {
    submissions: Vec<Submission>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitParameters {
    /// The state for which the request waits. By default it does not wait.
    #[param(inline)]
    wait: Option<WaitCondition>,
    timeout_s: Option<u32>,
}

/// Lists submissions in the order of acceptance.
#[utoipa::path(
    get, path = "/v1/submissions", params(ListParameters),
    responses((status = 200, description = "A page", body = SubmissionList)),
)]
pub async fn list_submissions(
    State(state): SharedState,
    _: ReadPermit,
    Query(ListParameters { after_id, status, unsettled_trade_id, limit }): Query<ListParameters>,
) -> ApiResult<Json<SubmissionList>> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_PAGE_LENGTH).contains(&limit) {
        let message = format!("limit {limit} must be from 1 to {MAX_PAGE_LENGTH}");
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    if status == Some(Status::Cancelled) {
        let message = "status=cancelled is no filter; status=settled includes those submissions";
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    let outbox = state.get_outbox()?;
    let start_height = state.reader.compute_max_height();
    let read = outbox.read_store(move |s| {
        s.list_submissions(after_id.unwrap_or(0), status, unsettled_trade_id.as_ref(), limit)
    });
    let mut submissions = read.await?;
    mark_cancelled_submissions(&state, start_height, &mut submissions).await?;
    Ok(Json(SubmissionList { submissions }))
}

/// Returns one submission.
#[utoipa::path(
    get, path = "/v1/submissions/{id}", params(("id" = u64, Path), WaitParameters),
    responses((status = 200, description = "The submission", body = Submission)),
)]
pub async fn get_submission(
    State(state): SharedState,
    Path(id): Path<SubmissionId>,
    Query(WaitParameters { wait, timeout_s }): Query<WaitParameters>,
) -> ApiResult<Json<Submission>> {
    let wait = create_wait(wait.unwrap_or(WaitCondition::Accepted), timeout_s)?;
    let start_height = state.reader.compute_max_height();
    let mut submission = state.get_outbox()?.wait_for_submission(id, wait).await?;
    mark_cancelled_submissions(&state, start_height, submission.as_mut_slice()).await?;
    let create_error = || ErrorCode::NotFound.with_message(format!("submission {id} is unknown"));
    submission.map(Json).ok_or_else(create_error)
}

/// Returns the receipt of a final result. It needs no network, and `hinterland verify` checks it.
#[utoipa::path(
    get, path = "/v1/submissions/{id}/receipt", params(("id" = u64, Path)),
    responses((status = 200, description = "The receipt", body = Receipt)),
)]
pub async fn get_submission_receipt(
    State(state): SharedState,
    _: ReadPermit,
    Path(id): Path<SubmissionId>,
) -> ApiResult<Json<Receipt>> {
    let chain = state.reader.chain();
    let receipt = state.get_outbox()?.read_store(move |s| s.find_receipt(id, &chain)).await?;
    let message = format!("submission {id} is unknown or has no final result");
    receipt.map(Json).ok_or_else(|| ErrorCode::NotFound.with_message(message))
}
