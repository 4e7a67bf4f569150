//! Administrative transactions, and the state that they change.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{ClearingResponse, DirectoryResponse, ErrorCode, TransactionResponse};
use hinterland_ledger::{InvalidBlock, LedgerView};
use hinterland_types::{
    AdminAction, Authority, Batch, BatchError, Height, MAX_BATCH_LIFETIME, MAX_EXAMINED_SIGNATURES,
    Name, Outcome, PublicKey, ResultLocation, SignedTransaction, Slot, Timestamp, Transaction,
    TransactionError, TransactionId, TransactionOutcome,
};

use super::SharedState;
use crate::budget::admit_transaction;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, QueryParameters, RequestBody, TypedQuery};
use crate::state::ServerState;

/// Submissions within one such period get the same batch, which a producer holds once.
const EXPIRY_GRANULARITY_MS: u64 = 10_000;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TransactionQuery {
    /// Has no effect, because only the signers can allow a look-alike reference.
    #[serde(default, rename = "allow_similar_reference")]
    #[param(rename = "allow_similar_reference", required = false)]
    _allow_similar_reference: bool,
    /// Every route has this parameter.
    #[serde(default)]
    #[param(ignore)]
    min_height: Height,
}

/// Answers with the result of the transaction, whether it executes now or has executed before.
#[utoipa::path(
    post, path = "/v1/transactions",
    params(TransactionQuery),
    request_body = SignedTransaction,
    responses((status = 200, body = TransactionResponse)),
)]
pub async fn submit_transaction(
    State(state): SharedState,
    TypedQuery(query): TypedQuery<TransactionQuery>,
    body: RequestBody,
) -> ApiResult<Json<TransactionResponse>> {
    let mut signed: SignedTransaction = body.parse_json()?;
    let transaction_id = signed.transaction.compute_id();
    let transaction = &signed.transaction.clone();
    let mut view = state.get_readable_view(query.min_height).await?;
    if find_location(&view, transaction)?.is_none() {
        check_member_signature(&signed, &view)?;
        signed.remove_foreign_signatures(&state.chain, view.directory());
        let batch = Batch::from_transaction(signed.clone(), get_expiry_slot(&state));
        let batch = batch.map_err(BatchError::from)?;
        batch.verify(&state.chain, view.directory())?;
        admit_transaction(transaction).await?;
        check_action(&view, &transaction.action)?;
        check_cancelled_trade(&state, &view, &transaction.action).await?;
        check_similar_payment(&view, &transaction.action)?;
        match state.submit_batch(Arc::new(batch)).await {
            // An earlier submission may be in a block that has yet to become final.
            Err(error)
                if error.code() == ErrorCode::InvalidTransaction
                    && state.node.read_time() + state.chain.parameters().block_interval()
                        >= transaction.expires_at.0 => {}
            result => result?,
        }
    }
    let wait_for_location = async {
        loop {
            match find_location(&view, transaction).transpose() {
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
    })??;
    let mut response = prove_result(&state, transaction_id, location, view.block().height).await?;
    if response.result.outcome == TransactionOutcome::DuplicateReference
        && let Some((terms, reference)) = transaction.action.as_payment()
        && has_valid_signature(&signed, &view, |signer| {
            view.directory().find_signing_key(Authority::Operators, signer)
        })
    {
        response.earlier_payment = (view.find_duplicated_payment(reference))
            .or_else(|| view.find_similar_payment(terms, reference));
    }
    Ok(response)
}

fn has_valid_signature(
    signed: &SignedTransaction,
    view: &LedgerView,
    find_key: impl Fn(Name) -> Option<PublicKey>,
) -> bool {
    let transaction_id = signed.transaction.compute_id();
    signed.signatures.iter().take(MAX_EXAMINED_SIGNATURES).any(|entry| {
        let key = find_key(entry.signer);
        key.is_some_and(|key| view.chain().verify(key, &transaction_id, entry.signature))
    })
}

/// Refuses a transaction that no member has signed. The other errors describe the directory, which
/// only members may read.
fn check_member_signature(signed: &SignedTransaction, view: &LedgerView) -> Result<(), BatchError> {
    let SignedTransaction { transaction, signatures } = signed;
    let (actual, expected) = (transaction.chain_id, view.chain().id());
    if actual != expected {
        return Err(TransactionError::WrongChain { actual, expected }.into());
    }
    let signer = signatures.first().ok_or(TransactionError::Unsigned)?.signer;
    let is_signed =
        has_valid_signature(signed, view, |name| view.directory().find_member_key(name));
    is_signed.then_some(()).ok_or(BatchError::InvalidSignature { signer })
}

/// Fails if `transaction` has no result in `view`, and no later block may execute it.
fn find_location(
    view: &LedgerView,
    transaction: &Transaction,
) -> Result<Option<ResultLocation>, BatchError> {
    let location = view.find_transaction(transaction.compute_id());
    let next_timestamp = view.chain().get_slot_start(view.block().slot.next());
    if location.is_none() && next_timestamp >= transaction.expires_at.0 {
        transaction.check_expiry(next_timestamp)?;
    }
    Ok(location)
}

/// Refuses an action that the next block may not hold.
fn check_action(view: &LedgerView, action: &AdminAction) -> ApiResult<()> {
    view.check_action(action).map_err(|error| match error {
        InvalidBlock::UnrevealedReference { .. } => {
            let message = format_args!("{error}, which any running node with that block does");
            ApiError::new(ErrorCode::StorageUnavailable, message)
        }
        error => ApiError::new(ErrorCode::InvalidTransaction, error),
    })
}

/// Refuses the cancellation of a trade that this node's blocks contradict. The ledger cannot check the terms,
/// and neither can a node that lacks the block.
async fn check_cancelled_trade(
    state: &ServerState,
    view: &LedgerView,
    action: &AdminAction,
) -> ApiResult<()> {
    let AdminAction::CancelTrade { trade, location, .. } = action else { return Ok(()) };
    let &ResultLocation { height, leaf_index } = location;
    if height > view.block().height {
        let message =
            format_args!("the cancelled trade's height {height} is not final on this node");
        return Err(ApiError::new(ErrorCode::HeightNotReached, message));
    }
    let Ok(block) = state.blocks.load_block(height).await else { return Ok(()) };
    let result = block.tree.get_result(leaf_index);
    if !result
        .is_some_and(|result| result.outcome == Outcome::Settled && result.trade == trade.to_ref())
    {
        let message = format_args!(
            "leaf_index {leaf_index} at height {height} is not the settlement of trade"
        );
        return Err(ApiError::new(ErrorCode::InvalidTransaction, message));
    }
    Ok(())
}

/// Refuses a payment that is probably an earlier one with a mistyped reference. The ledger would too, but
/// its outcome does not name the remedy.
fn check_similar_payment(view: &LedgerView, action: &AdminAction) -> ApiResult<()> {
    let rows = action.list_payments();
    let similar = (rows.iter())
        .filter(|row| !row.allow_similar_reference && view.find_recorded_payment(row).is_none())
        .flat_map(|row| row.iter_references().map(|reference| (row.get_terms(), reference)))
        .find_map(|(terms, reference)| {
            Some((reference, view.find_similar_payment(terms, reference)?))
        });
    let Some((reference, earlier)) = similar else { return Ok(()) };
    let message = format_args!(
        "reference {:?} looks like that of {earlier}. If these are two payments, propose it again \
         with --allow-similar-reference, or as a row with \"allow_similar_reference\": true",
        reference.as_str()
    );
    Err(ApiError::new(ErrorCode::InvalidTransaction, message))
}

fn get_expiry_slot(ServerState { chain, node, .. }: &ServerState) -> Slot {
    let Timestamp(now_ms) = node.read_time();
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
    Ok(Json(TransactionResponse { height, transaction_id, result, earlier_payment: None }))
}

/// Returns the participants and the changed settings, with a proof.
#[utoipa::path(
    get, path = "/v1/directory",
    security(("token" = [])),
    responses((status = 200, body = DirectoryResponse)),
)]
pub async fn get_directory(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
) -> ApiResult<Json<DirectoryResponse>> {
    // Genesis has no header that a proof could lead to.
    let view = caller.get_readable_view(&state, query.min_height.max(Height(1))).await?;
    Ok(Json(prove_directory(&state, &view).await?))
}

pub(super) async fn prove_directory(
    state: &ServerState,
    view: &LedgerView,
) -> ApiResult<DirectoryResponse> {
    let height = view.block().height;
    let (proof, settings) = view.prove_directory();
    Ok(DirectoryResponse {
        height,
        directory: view.directory().state().clone(),
        proof,
        settings,
        finality_proof: state.blocks.load_proof(height).await?,
    })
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
    let view = caller.get_readable_view(&state, query.min_height).await?;
    Ok(Json(ClearingResponse {
        height: view.block().height,
        cash_balance: view.clearing_balance(),
    }))
}
