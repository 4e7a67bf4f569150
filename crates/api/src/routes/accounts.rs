//! Accounts and positions, with their proofs.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{AccountResponse, ErrorCode, PositionsResponse};
use hinterland_ledger::LedgerView;
use hinterland_types::{Height, Name};

use super::SharedState;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, QueryParameters};
use crate::state::ServerState;

/// Returns a cash balance and a credit limit, with proofs.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}",
    params(("participant" = Name, Path)),
    security(("token" = [])),
    responses((status = 200, body = AccountResponse)),
)]
pub async fn get_account(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<AccountResponse>> {
    let (mut account, _) =
        prove_account(&state, &caller, path.parse("participant")?, query.min_height).await?;
    account.proof.recent_changes.clear();
    Ok(Json(account))
}

/// Returns an account and its net energy, with proofs.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/positions",
    params(("participant" = Name, Path)),
    security(("token" = [])),
    responses((status = 200, body = PositionsResponse)),
)]
pub async fn list_positions(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<PositionsResponse>> {
    let participant = path.parse("participant")?;
    let (proven_account, view) =
        prove_account(&state, &caller, participant, query.min_height).await?;
    let positions = view.list_positions(participant).expect("the participant has an account");
    Ok(Json(PositionsResponse { proven_account, positions }))
}

async fn prove_account(
    state: &ServerState,
    caller: &Caller,
    participant: Name,
    min_height: Height,
) -> ApiResult<(AccountResponse, LedgerView)> {
    caller.authorise(format!("the account of {participant}"), |subject| subject == participant)?;
    // Genesis has no header that a proof could lead to.
    let view = caller.get_readable_view(state, min_height.max(Height(1))).await?;
    let (account, proof) = view.prove_account(participant).ok_or_else(|| {
        ApiError::new(
            ErrorCode::UnknownParticipant,
            format_args!("participant {participant} does not exist"),
        )
    })?;
    let height = view.block().height;
    let finality_proof = state.blocks.load_proof(height).await?;
    Ok((state.apply_fault(AccountResponse { height, account, proof, finality_proof }), view))
}
