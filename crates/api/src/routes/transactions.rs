//! Administrative transactions, and the state that they change.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{ClearingResponse, DirectoryResponse, ErrorCode, TransactionResponse};
use hinterland_types::{
    AdminAction, Batch, BatchError, Chain, Height, MAX_BATCH_LIFETIME, ResultLocation, Role,
    SignedTransaction, Slot, Timestamp, TransactionId,
};

use super::SharedState;
use crate::budget::admit_transaction;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, QueryParameters, RequestBody};
use crate::state::ServerState;

/// Submissions within one such period get the same batch, which a producer holds once.
const EXPIRY_GRANULARITY_MS: u64 = 10_000;

/// Answers with the result of the transaction, whether it executes now or has executed before.
#[utoipa::path(
    post, path = "/v1/transactions",
    request_body = SignedTransaction,
    responses((status = 200, body = TransactionResponse)),
)]
pub async fn submit_transaction(
    State(state): SharedState,
    query: QueryParameters,
    body: RequestBody,
) -> ApiResult<Json<TransactionResponse>> {
    let mut signed: SignedTransaction = body.parse_json()?;
    let transaction_id = signed.transaction.compute_id();
    let mut view = state.get_readable_view(query.min_height).await?;
    if view.find_transaction(transaction_id).is_none() {
        signed.remove_foreign_signatures(view.directory());
        let batch = Batch::from_transaction(signed, get_expiry_slot(&state.chain));
        let batch = batch.map_err(BatchError::from)?;
        batch.verify(&state.chain, view.directory())?;
        if let Some(transaction) = batch.transaction()
            && transaction.expires_at.0 > state.get_block_timestamp()
        {
            admit_transaction(transaction).await?;
        }
        if let Some(AdminAction::RecordPayment { reference, .. }) =
            batch.transaction().map(|transaction| &transaction.action)
        {
            match state.legacy_payments.check_reference(&state.blocks, &view, reference).await {
                // An archive makes this check, which clients ask first.
                Err(error) if error.code() == ErrorCode::Pruned && is_producer(&state) => {}
                result => result?,
            }
        }
        state.submit_batch(Arc::new(batch)).await?;
    }
    let wait_for_location = async {
        loop {
            match view.find_transaction(transaction_id) {
                Some(location) => return location,
                None => view = state.wait_for_height(view.block().height.next()).await,
            }
        }
    };
    let timeout = state.limits.batch_timeout;
    let location = tokio::time::timeout(timeout, wait_for_location).await.map_err(|_| {
        let message = format_args!(
            "transaction {transaction_id} was not final within {timeout:?}; submit it again"
        );
        ApiError::new(ErrorCode::WaitTimeout, message)
    })?;
    prove_result(&state, transaction_id, location, view.block().height).await
}

fn is_producer(state: &ServerState) -> bool {
    state.get_status().name.role == Role::Producer
}

fn get_expiry_slot(chain: &Chain) -> Slot {
    let Timestamp(now_ms) = Timestamp::now();
    let first_slot = chain.get_slot_at(Timestamp(now_ms - now_ms % EXPIRY_GRANULARITY_MS));
    chain.get_slot_at(chain.get_slot_start(first_slot) + MAX_BATCH_LIFETIME)
}

/// Needs no token: the id is unpredictable, and the result does not reveal the action.
#[utoipa::path(
    get, path = "/v1/transactions/{transaction_id}",
    params(("transaction_id" = String, Path)),
    responses((status = 200, body = TransactionResponse)),
)]
pub async fn get_transaction(
    State(state): SharedState,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<TransactionResponse>> {
    let transaction_id = path.parse("transaction_id")?;
    let view = state.get_readable_view(query.min_height).await?;
    let height = view.block().height;
    let location = view.find_transaction(transaction_id).ok_or_else(|| {
        let message = format_args!("transaction {transaction_id} has no result at height {height}");
        ApiError::new(ErrorCode::UnknownTransaction, message).with_height(height)
    })?;
    prove_result(&state, transaction_id, location, height).await
}

async fn prove_result(
    state: &ServerState,
    transaction_id: TransactionId,
    location: ResultLocation,
    height: Height,
) -> ApiResult<Json<TransactionResponse>> {
    let block = state.blocks.load_block(location.height).await?;
    let result = block.tree.prove_transaction(location.leaf_index, block.proof.clone());
    let result = result.ok_or_else(|| {
        let message = format_args!("the stored block lacks transaction {transaction_id}");
        ApiError::new(ErrorCode::StorageUnavailable, message)
    })?;
    Ok(Json(TransactionResponse { height, transaction_id, result }))
}

/// Returns the participants and the changed settings, with a proof.
#[utoipa::path(
    get, path = "/v1/directory",
    security(("token" = [])),
    responses((status = 200, body = DirectoryResponse)),
)]
pub async fn get_directory(
    State(state): SharedState,
    _caller: Caller,
    query: QueryParameters,
) -> ApiResult<Json<DirectoryResponse>> {
    // Genesis has no header that a proof could lead to.
    let view = state.get_readable_view(query.min_height.max(Height(1))).await?;
    let height = view.block().height;
    let (proof, settings) = view.prove_directory();
    Ok(Json(DirectoryResponse {
        height,
        directory: view.directory().state().clone(),
        proof,
        settings,
        finality_proof: state.blocks.load_proof(height).await?,
    }))
}

/// Returns the clearing house's cash balance.
#[utoipa::path(
    get, path = "/v1/clearing",
    security(("token" = [])),
    responses((status = 200, body = ClearingResponse)),
)]
pub async fn get_clearing_account(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
) -> ApiResult<Json<ClearingResponse>> {
    caller.authorise("the clearing account", |_| false)?;
    let view = state.get_readable_view(query.min_height).await?;
    Ok(Json(ClearingResponse {
        height: view.block().height,
        cash_balance: view.clearing_balance(),
    }))
}
