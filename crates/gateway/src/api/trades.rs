//! The lookup of a trade on the ledger, and receipts.

use axum::Json;
use axum::extract::State;
use hinterland_client::TradeLookup;
use hinterland_receipts::{ReceiptVerifier, VerifiedReceipt};
use hinterland_types::{Height, Name, QuarterHour, Receipt, Trade, TradeId, TradeIdentity};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedState;
use super::cancellations::{mark_cancelled_rows, mark_cancelled_submissions};
use super::error::{ApiResult, ErrorCode};
use super::extract::{Body, Query, ReadPermit};
use crate::mirror::ResultRow;
use crate::outbox::Submission;

const MAX_LISTED_RESULTS: u32 = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct IdentityParameters {
    buyer: Name,
    seller: Name,
    trade_id: TradeId,
}

#[derive(Serialize, ToSchema)]
pub struct TradeResponse {
    /// `unknown` or `pending`, which have no proof, a final result, or `cancelled`.
    status: String,
    height: Option<Height>,
    /// The terms of a final result.
    trade: Option<Trade>,
    /// This gateway's submissions of the trade, in order.
    submissions: Vec<Submission>,
}

#[derive(Default, Serialize, ToSchema)]
pub struct Verdict {
    is_valid: bool,
    /// Why the receipt is invalid.
    reason: Option<String>,
    /// What a valid receipt proves.
    result: Option<String>,
    height: Option<Height>,
    /// Null in the receipt of a transaction.
    trade: Option<Trade>,
}

/// Returns the state of the latest trade with an identity, whoever has submitted it.
#[utoipa::path(
    get, path = "/v1/trades", params(IdentityParameters),
    responses((status = 200, description = "The trade's state", body = TradeResponse)),
)]
pub async fn get_trade(
    State(state): SharedState,
    _: ReadPermit,
    Query(IdentityParameters { buyer, seller, trade_id }): Query<IdentityParameters>,
) -> ApiResult<Json<TradeResponse>> {
    let identity = TradeIdentity { buyer, seller, trade_id };
    let (status, height, trade) = match state.reader.find_trade(&identity).await? {
        TradeLookup::Unknown => ("unknown".into(), None, None),
        TradeLookup::Pending => ("pending".into(), None, None),
        TradeLookup::Final(found) => {
            (found.result.to_string(), Some(found.height), Some(found.trade))
        }
        TradeLookup::Cancelled(found, _) => {
            ("cancelled".into(), Some(found.height), Some(found.trade))
        }
    };
    let mut submissions = match &state.outbox {
        Some(outbox) => outbox.read_store(move |store| store.list_history(&identity)).await?,
        None => Vec::new(),
    };
    mark_cancelled_submissions(&state, state.reader.compute_max_height(), &mut submissions).await?;
    Ok(Json(TradeResponse { status, height, trade, submissions }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ResultParameters {
    /// Selects the results with this id, whatever their parties.
    trade_id: Option<TradeId>,
}

#[derive(Serialize, ToSchema)]
pub struct ResultList {
    /// The list covers the blocks up to at least this height.
    height: Height,
    results: Vec<ResultRow>,
}

/// Lists the latest 100 final results in the SQL tables.
#[utoipa::path(
    get, path = "/v1/results", params(ResultParameters),
    responses((status = 200, description = "The results, from the latest", body = ResultList)),
)]
pub async fn list_results(
    State(state): SharedState,
    _: ReadPermit,
    Query(ResultParameters { trade_id }): Query<ResultParameters>,
) -> ApiResult<Json<ResultList>> {
    let (mut results, height) = state.mirror.list_results(trade_id, MAX_LISTED_RESULTS).await?;
    mark_cancelled_rows(&state, &mut results).await?;
    Ok(Json(ResultList { height, results }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReceiptParameters {
    buyer: Name,
    seller: Name,
    trade_id: TradeId,
    /// Selects one of the trades with a reused id. Only a party or an auditor gets an earlier one, if
    /// it has settled.
    delivery_start: Option<QuarterHour>,
}

/// Returns the receipt of the latest trade with an identity, from the network.
#[utoipa::path(
    get, path = "/v1/receipts", params(ReceiptParameters),
    responses((status = 200, description = "The receipt", body = Receipt)),
)]
pub async fn get_receipt(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<ReceiptParameters>,
) -> ApiResult<Json<Receipt>> {
    let ReceiptParameters { buyer, seller, trade_id, delivery_start } = parameters;
    let identity = TradeIdentity { buyer, seller, trade_id };
    let latest = state.reader.find_trade(&identity).await?.into_receipt();
    let receipt = match delivery_start {
        Some(start) if latest.as_ref().is_none_or(|r| r.trade.delivery_start != start) => {
            let party = if state.name == seller { seller } else { buyer };
            let deliveries = start..QuarterHour(start.0.saturating_add(1));
            state.reader.find_settled_trade(party, &identity, deliveries).await?.value
        }
        _ => latest,
    };
    let message = format!("the nodes know no such result of trade {identity}");
    receipt.map(Json).ok_or_else(|| ErrorCode::NotFound.with_message(message))
}

/// Checks a receipt file as `hinterland verify` does. It needs no network.
#[utoipa::path(
    post, path = "/v1/receipts/verify", request_body = Receipt,
    responses((status = 200, description = "Whether the receipt is valid", body = Verdict)),
)]
pub async fn verify_receipt(
    State(state): SharedState,
    _: ReadPermit,
    body: Body,
) -> ApiResult<Json<Verdict>> {
    let verify =
        || anyhow::Ok(ReceiptVerifier::new(state.reader.chain())?.verify_json(&body.bytes));
    let (result, height, trade) = match tokio::task::block_in_place(verify)? {
        Ok(VerifiedReceipt::Trade(r)) => (r.result.to_string(), r.height, Some(r.trade)),
        Ok(VerifiedReceipt::Transaction(r)) => {
            (r.result.outcome.to_string(), r.result.finality_proof.header().height, None)
        }
        Err(error) => {
            return Ok(Json(Verdict { reason: Some(format!("{error:#}")), ..Verdict::default() }));
        }
    };
    let (result, height) = (Some(result), Some(height));
    Ok(Json(Verdict { is_valid: true, reason: None, result, height, trade }))
}
