//! Headroom, obligations and cycles, with their proofs.

use std::io;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use hinterland_api_types::{BookResponse, ErrorCode, HouseBooksResponse};
use hinterland_ledger::LedgerView;
use hinterland_types::{Cancellation, ClearingProof, Headroom, Height, Name};

use super::accounts::find_participant_index;
use super::{JSON_MEDIA_TYPE, SharedState};
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, TypedQuery};
use crate::scan::stream_scan;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BookQuery {
    /// Whether the response also has the paid obligations, which an agent may not read.
    #[serde(default)]
    #[param(required = false)]
    with_paid_obligations: bool,
    /// Whether the response also has the cancelled trades. An agent gets them without `details`.
    #[serde(default)]
    #[param(required = false)]
    with_cancellations: bool,
    /// Every route has this parameter.
    #[serde(default)]
    #[param(ignore)]
    min_height: Height,
}

/// Returns a participant's headroom, collateral, obligations and cancellations, with proofs.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/book",
    params(("participant" = Name, Path), BookQuery),
    security(("token" = [])),
    responses((status = 200, body = BookResponse)),
)]
pub async fn get_book(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    TypedQuery(query): TypedQuery<BookQuery>,
) -> ApiResult<Json<BookResponse>> {
    let participant: Name = path.parse("participant")?;
    let view = caller.get_readable_view(&state, query.min_height.max(Height(1))).await?;
    let entry = view.directory().find_participant(participant);
    let agents = entry.filter(|_| !query.with_paid_obligations).map_or(&[][..], |e| &e.agents);
    let is_allowed = |subject| subject == participant || agents.contains(&subject);
    caller.authorise(format!("the book of {participant}"), is_allowed)?;
    let index = find_participant_index(view.directory(), participant)?;
    let proof = prove_clearing(&view)?;
    let (account, mut account_proof) =
        view.prove_account(participant).expect("the participant has an account");
    account_proof.recent_changes.clear();
    let (book, merkle_path) = view.prove_book(index);
    let is_agent = agents.contains(&caller.subject());
    let copy_cancellation = |cancellation: &Cancellation| Cancellation {
        details: cancellation.details.clone().filter(|_| !is_agent),
        ..*cancellation
    };
    let list_cancellations = || view.iter_cancellations(index).map(copy_cancellation).collect();
    let height = view.block().height;
    Ok(Json(state.apply_fault(BookResponse {
        height,
        headroom: Headroom::new(&account, &book).headroom,
        account,
        account_proof,
        book,
        merkle_path,
        paid_obligations: query.with_paid_obligations.then(|| view.list_paid_obligations(index)),
        cancellations: query.with_cancellations.then(list_cancellations),
        proof,
        finality_proof: state.blocks.load_proof(height).await?,
    })))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HouseBooksQuery {
    /// The id of the cycle whose lines the response has.
    cycle: Option<Name>,
    /// Every route has this parameter.
    #[serde(default)]
    #[param(ignore)]
    min_height: Height,
}

/// Returns all accounts, books and cycles of one block, with a proof that none is missing.
#[utoipa::path(
    get, path = "/v1/clearing/books",
    params(HouseBooksQuery),
    security(("token" = [])),
    responses((status = 200, body = HouseBooksResponse)),
)]
pub async fn get_house_books(
    State(state): SharedState,
    caller: Caller,
    TypedQuery(query): TypedQuery<HouseBooksQuery>,
) -> ApiResult<Response> {
    caller.authorise("the books of the clearing house", |_| false)?;
    let view = caller.get_readable_view(&state, query.min_height.max(Height(1))).await?;
    let proof = prove_clearing(&view)?;
    let height = view.block().height;
    let finality_proof = state.blocks.load_proof(height).await?;
    let response = stream_scan(state, &caller, JSON_MEDIA_TYPE, move |state, output| {
        let response = state.apply_fault(HouseBooksResponse {
            height,
            accounts: view.iter_account_leaves().map(Into::into).collect(),
            books: view.list_books(),
            cycles: view.list_cycles(),
            cycle_lines: query.cycle.and_then(|id| view.list_cycle_lines(id)).unwrap_or_default(),
            proof,
            finality_proof,
        });
        Ok(serde_json::to_writer(output, &response).map_err(io::Error::from)?)
    });
    response.await
}

fn prove_clearing(view: &LedgerView) -> ApiResult<ClearingProof> {
    view.prove_clearing().ok_or_else(|| {
        let height = view.block().height;
        let message = format_args!("the block at height {height} precedes rules version 4");
        ApiError::new(ErrorCode::HeightNotReached, message)
    })
}
