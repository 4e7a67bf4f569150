//! Accounts and positions, with their proofs.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{AccountResponse, AccountsResponse, ErrorCode, PositionsResponse};
use hinterland_ledger::LedgerView;
use hinterland_types::{Directory, Height, Name};

use super::SharedState;
use super::transactions::prove_directory;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, QueryParameters, TypedQuery};
use crate::state::ServerState;

/// Returns all accounts of one block, with a proof that none is missing.
#[utoipa::path(
    get, path = "/v1/accounts",
    security(("token" = [])),
    responses((status = 200, body = AccountsResponse)),
)]
pub async fn list_accounts(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
) -> ApiResult<Json<AccountsResponse>> {
    caller.authorise("the list of all accounts", |_| false)?;
    let view = caller.get_readable_view(&state, query.min_height.max(Height(1))).await?;
    let directory = prove_directory(&state, &view).await?;
    Ok(Json(state.apply_fault(AccountsResponse {
        accounts: view.iter_account_leaves().map(Into::into).collect(),
        clearing_balance: view.clearing_balance(),
        directory,
    })))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Whether the response also has the directory of its block.
    #[serde(default)]
    #[param(required = false)]
    with_directory: bool,
    /// Every route has this parameter.
    #[serde(default)]
    #[param(ignore)]
    min_height: Height,
}

/// Returns a cash balance and a credit limit, with proofs.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}",
    params(("participant" = Name, Path), AccountQuery),
    security(("token" = [])),
    responses((status = 200, body = AccountResponse)),
)]
pub async fn get_account(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    TypedQuery(query): TypedQuery<AccountQuery>,
) -> ApiResult<Json<AccountResponse>> {
    let (mut account, view) =
        prove_account(&state, &caller, path.parse("participant")?, query.min_height).await?;
    account.proof.recent_changes.clear();
    if query.with_directory {
        account.directory = Some(prove_directory(&state, &view).await?);
    }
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
    find_participant_index(view.directory(), participant)?;
    let (account, proof) = view.prove_account(participant).expect("the participant has an account");
    let height = view.block().height;
    let finality_proof = state.blocks.load_proof(height).await?;
    let response = AccountResponse { height, account, proof, finality_proof, directory: None };
    Ok((state.apply_fault(response), view))
}

pub(super) fn find_participant_index(directory: &Directory, participant: Name) -> ApiResult<usize> {
    directory.find_participant_index(participant).ok_or_else(|| {
        let message = format_args!("participant {participant} does not exist");
        ApiError::new(ErrorCode::UnknownParticipant, message)
    })
}
