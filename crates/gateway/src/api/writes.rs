//! The routes that confirm, replace and withdraw trades.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use hinterland_client::TradeLookup;
use hinterland_types::{Directory, Intent, Name, Trade, TradeId, TradeIdentity};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::cancellations::mark_cancelled_submissions;
use super::csv::CsvOptions;
use super::error::{ApiResult, ErrorCode};
use super::extract::{Body, Query, Trader};
use super::{GatewayState, SharedState};
use crate::outbox::{RequestOptions, Submission, Wait, WaitCondition, read_latest_time};

const MAX_REQUEST_TRADES: usize = 10_000;
const DEFAULT_TIMEOUT_S: u32 = 10;
const MAX_TIMEOUT_S: u32 = 300;

type Reply<T> = ApiResult<(StatusCode, Json<T>)>;

pub fn create_wait(condition: WaitCondition, timeout_s: Option<u32>) -> ApiResult<Wait> {
    match timeout_s.unwrap_or(DEFAULT_TIMEOUT_S) {
        timeout_s @ ..=MAX_TIMEOUT_S => {
            Ok(Wait { condition, timeout: Duration::from_secs(timeout_s.into()) })
        }
        timeout_s => Err(ErrorCode::InvalidRequest
            .with_message(format_args!("timeout_s is {timeout_s}; the limit is {MAX_TIMEOUT_S}"))),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmitParameters {
    /// The state for which the request waits. The default is `executed`.
    #[param(inline)]
    wait: Option<WaitCondition>,
    /// The longest wait, by default 10 and at most 300. The trade stays in the outbox after it.
    timeout_s: Option<u32>,
    /// Sends a trade whose `trade_id` has had a final result for an earlier delivery.
    allow_id_reuse: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WithdrawParameters {
    buyer: Name,
    seller: Name,
    trade_id: TradeId,
    #[param(inline)]
    wait: Option<WaitCondition>,
    timeout_s: Option<u32>,
}

#[derive(Default, Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum BulkIntent {
    #[default]
    Confirm,
    Replace,
    Withdraw,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BulkParameters {
    /// What to do with each trade. The default is `confirm`.
    #[param(inline)]
    intent: Option<BulkIntent>,
    #[param(inline)]
    wait: Option<WaitCondition>,
    timeout_s: Option<u32>,
    allow_id_reuse: Option<bool>,
    /// For CSV: the IANA time zone of times without a UTC offset.
    time_zone: Option<String>,
    /// For CSV: `day-first` or `month-first`.
    date_order: Option<String>,
    /// For CSV: `point` or `comma`.
    decimal_mark: Option<String>,
    /// For CSV: whether a row that starts with `#` is a `comment` or a `trade`.
    hash_rows: Option<String>,
    /// For CSV: accepts a last row without a line ending.
    assume_complete: Option<bool>,
    /// For CSV: refuses a file with another number of trades.
    expected_row_count: Option<usize>,
    /// For CSV: the headers or numbers of columns to ignore, separated by commas.
    ignore_column: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct BulkResponse {
    /// One per trade of the request, in its order.
    submissions: Vec<Submission>,
    /// The rows and columns of a CSV file that were left out.
    notices: Vec<String>,
}

/// Confirms a trade. Repeating the request is safe.
#[utoipa::path(
    post, path = "/v1/trades", params(SubmitParameters), request_body = Trade,
    responses(
        (status = 200, description = "The submission has its result", body = Submission),
        (status = 202, description = "The submission is stored and still open", body = Submission),
    ),
)]
pub async fn submit_trade(
    State(state): SharedState,
    trader: Trader,
    Query(parameters): Query<SubmitParameters>,
    body: Body,
) -> Reply<Submission> {
    accept_trade(&state, trader, body.parse_json()?, Intent::Confirm, parameters).await
}

/// Confirms a trade in place of the member's pending terms with the same buyer, seller and id.
#[utoipa::path(
    put, path = "/v1/trades", params(SubmitParameters), request_body = Trade,
    responses(
        (status = 200, description = "The submission has its result", body = Submission),
        (status = 202, description = "The submission is stored and still open", body = Submission),
    ),
)]
pub async fn replace_trade(
    State(state): SharedState,
    trader: Trader,
    Query(parameters): Query<SubmitParameters>,
    body: Body,
) -> Reply<Submission> {
    accept_trade(&state, trader, body.parse_json()?, Intent::Replace, parameters).await
}

/// Withdraws the member's confirmation permanently. The result is `withdrawn`, or the one that came
/// first.
#[utoipa::path(
    delete, path = "/v1/trades", params(WithdrawParameters),
    responses(
        (status = 200, description = "The submission has its result", body = Submission),
        (status = 202, description = "The submission is stored and still open", body = Submission),
    ),
)]
pub async fn withdraw_trade(
    State(state): SharedState,
    trader: Trader,
    Query(parameters): Query<WithdrawParameters>,
) -> Reply<Submission> {
    let WithdrawParameters { buyer, seller, trade_id, wait, timeout_s } = parameters;
    let trade =
        Box::pin(find_current_terms(&state, TradeIdentity { buyer, seller, trade_id })).await?;
    let parameters = SubmitParameters { wait, timeout_s, allow_id_reuse: None };
    accept_trade(&state, trader, trade, Intent::Withdraw, parameters).await
}

/// Accepts up to 10,000 trades, or none of them. Repeating the request is safe.
#[utoipa::path(
    post, path = "/v1/trades/bulk", params(BulkParameters),
    request_body(content((Vec<Trade> = "application/json"), (String = "text/csv"))),
    responses(
        (status = 200, description = "Each submission has its result", body = BulkResponse),
        (status = 202, description = "All are stored, and some are open", body = BulkResponse),
    ),
)]
pub async fn submit_bulk(
    State(state): SharedState,
    trader: Trader,
    Query(parameters): Query<BulkParameters>,
    body: Body,
) -> Reply<BulkResponse> {
    state.get_outbox()?;
    let BulkParameters { intent, wait, timeout_s, allow_id_reuse, .. } = parameters;
    let (trades, notices) = if body.is_csv {
        let options = CsvOptions {
            time_zone: parameters.time_zone,
            date_order: parameters.date_order,
            decimal_mark: parameters.decimal_mark,
            hash_rows: parameters.hash_rows,
            assume_complete: parameters.assume_complete,
            expected_row_count: parameters.expected_row_count,
            ignore_column: parameters.ignore_column,
        };
        let file = Box::pin(options.parse_file(&state, &body.bytes)).await?;
        (file.trades.iter_rows().collect(), file.notices)
    } else {
        (body.parse_json()?, Vec::new())
    };
    drop(body);
    let intent = match intent.unwrap_or_default() {
        BulkIntent::Confirm => Intent::Confirm,
        BulkIntent::Replace => Intent::Replace,
        BulkIntent::Withdraw => Intent::Withdraw,
    };
    let parameters = SubmitParameters { wait, timeout_s, allow_id_reuse };
    let (status, submissions) = accept_trades(&state, trader, trades, intent, parameters).await?;
    Ok((status, Json(BulkResponse { submissions, notices })))
}

async fn accept_trade(
    state: &GatewayState,
    trader: Trader,
    trade: Trade,
    intent: Intent,
    parameters: SubmitParameters,
) -> Reply<Submission> {
    let (status, mut all) = accept_trades(state, trader, vec![trade], intent, parameters).await?;
    Ok((status, Json(all.remove(0))))
}

async fn accept_trades(
    state: &GatewayState,
    Trader { idempotency_key }: Trader,
    trades: Vec<Trade>,
    intent: Intent,
    SubmitParameters { wait, timeout_s, allow_id_reuse }: SubmitParameters,
) -> ApiResult<(StatusCode, Vec<Submission>)> {
    let outbox = state.get_outbox()?;
    let wait = create_wait(wait.unwrap_or_default(), timeout_s)?;
    if trades.len() > MAX_REQUEST_TRADES {
        let count = trades.len();
        let message = format!("the request has {count} trades; the limit is {MAX_REQUEST_TRADES}");
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    let check_trades = |directory: &Directory| {
        trades.iter().enumerate().try_for_each(|(index, trade)| {
            directory.check_trade(state.name, trade).map(drop).map_err(|error| {
                let trade_id = trade.trade_id.as_str();
                format!("nothing was accepted: trade {trade_id:?} at index {index}: {error}")
            })
        })
    };
    if check_trades(&state.reader.get_directory()).is_err() {
        // Unboxed, the future of this rare read would take memory in every waiting request.
        let result = Box::pin(state.reader.check_directory(check_trades)).await?;
        result.map_err(|message| ErrorCode::InvalidRequest.with_message(message))?;
    }
    let options = RequestOptions { allow_id_reuse: allow_id_reuse == Some(true), idempotency_key };
    let start_height = state.reader.compute_max_height();
    let mut submissions = outbox.accept_trades(trades, intent, options, wait).await?;
    mark_cancelled_submissions(state, start_height, &mut submissions).await?;
    let has_open = submissions.iter().any(|submission| submission.status.is_open());
    Ok((if has_open { StatusCode::ACCEPTED } else { StatusCode::OK }, submissions))
}

/// Returns the terms that a withdrawal of `identity` names. The ledger checks them.
async fn find_current_terms(state: &GatewayState, identity: TradeIdentity) -> ApiResult<Trade> {
    let key = identity.clone();
    let history = state.get_outbox()?.read_store(move |store| store.list_history(&key)).await?;
    let (directory, time) = (state.reader.get_directory(), read_latest_time(&state.reader));
    // A restore may have made open terms invalid, and a past delivery may be mistyped.
    let valid = history.iter().filter(|s| directory.check_trade(state.name, &s.trade).is_ok());
    let is_current = |Submission { status, trade, .. }: &&Submission| {
        (status.is_open() || status.is_final()) && state.reader.is_retained_at(trade, time)
    };
    let find_open = || valid.clone().rfind(|submission| submission.status.is_open());
    if let Some(submission) = valid.clone().rfind(is_current).or_else(find_open) {
        return Ok(submission.trade.clone());
    }
    // Another process of the member may have confirmed it.
    if let Some(trade) = state.reader.find_pending_terms(state.name, &identity).await? {
        return Ok(trade);
    }
    match (state.reader.find_own_trade(&identity).await?, history.last()) {
        (TradeLookup::Final(receipt) | TradeLookup::Cancelled(receipt, _), _) => Ok(receipt.trade),
        (_, Some(submission)) => Ok(submission.trade.clone()),
        (_, None) => Err(ErrorCode::NotFound
            .with_message(format_args!("{} has no confirmation of trade {identity}", state.name))),
    }
}
