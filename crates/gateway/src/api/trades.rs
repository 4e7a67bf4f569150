//! The lookup of a trade on the ledger, and receipts.

use axum::Json;
use axum::extract::State;
use hinterland_client::TradeLookup;
use hinterland_receipts::{ReceiptVerifier, VerifiedReceipt};
use hinterland_types::{Height, Name, Receipt, Trade, TradeId, TradeIdentity};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedState;
use super::error::{ApiResult, ErrorCode};
use super::extract::{Body, Query, ReadPermit};
use crate::outbox::Submission;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct IdentityParameters {
    buyer: Name,
    seller: Name,
    trade_id: TradeId,
}

impl From<IdentityParameters> for TradeIdentity {
    fn from(IdentityParameters { buyer, seller, trade_id }: IdentityParameters) -> Self {
        Self { buyer, seller, trade_id }
    }
}

#[derive(Serialize, ToSchema)]
pub struct TradeResponse {
    /// `unknown` or `pending`, which have no proof, or a final result.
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
    Query(parameters): Query<IdentityParameters>,
) -> ApiResult<Json<TradeResponse>> {
    let identity = parameters.into();
    let (status, height, trade) = match state.reader.find_trade(&identity).await? {
        TradeLookup::Unknown => ("unknown".into(), None, None),
        TradeLookup::Pending => ("pending".into(), None, None),
        TradeLookup::Final(found) => {
            (found.result.to_string(), Some(found.height), Some(found.trade))
        }
    };
    let submissions = match &state.outbox {
        Some(outbox) => outbox.read_store(move |store| store.list_history(&identity)).await?,
        None => Vec::new(),
    };
    Ok(Json(TradeResponse { status, height, trade, submissions }))
}

/// Returns the receipt of the latest trade with an identity, from the network.
#[utoipa::path(
    get, path = "/v1/receipts", params(IdentityParameters),
    responses((status = 200, description = "The receipt", body = Receipt)),
)]
pub async fn get_receipt(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<IdentityParameters>,
) -> ApiResult<Json<Box<Receipt>>> {
    let identity = parameters.into();
    match state.reader.find_trade(&identity).await? {
        TradeLookup::Final(receipt) => Ok(Json(receipt)),
        _ => Err(ErrorCode::NotFound
            .with_message(format_args!("the nodes know no final result of trade {identity}"))),
    }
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
