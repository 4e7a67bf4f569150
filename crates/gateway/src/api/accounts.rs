//! Verified reads of a participant's state, and the gateway's own status.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use hinterland_client::Verified;
use hinterland_types::{
    Account, Amount, ChainId, Currency, Headroom, Height, Name, ObligationReport, OpenItem,
    Position,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::SharedState;
use super::error::ApiResult;
use super::extract::{Query, ReadPermit};
use crate::mirror::MirrorStatus;
use crate::outbox::{Outbox, OutboxCounts};

const STALL_DELAY: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ParticipantParameters {
    /// Whose data an auditor's or an operator's gateway reads.
    participant: Option<Name>,
}

#[derive(Serialize, ToSchema)]
pub struct GatewayStatus {
    member: Name,
    chain_id: ChainId,
    /// The highest block whose finality the gateway has verified.
    verified_height: Height,
    /// Whether the next block is over 10 s late, so that reads may lack later blocks.
    is_stalled: bool,
    /// Null for an auditor or an operator.
    outbox: Option<OutboxCounts>,
    mirror: MirrorStatus,
}

#[derive(Serialize, ToSchema)]
pub struct AccountResponse {
    height: Height,
    #[serde(flatten)]
    account: Account,
    is_suspended: bool,
    agents: Vec<Name>,
}

#[derive(Serialize, ToSchema)]
pub struct HeadroomResponse {
    height: Height,
    currency: Currency,
    #[serde(flatten)]
    headroom: Headroom,
}

#[derive(Serialize, ToSchema)]
pub struct ObligationList {
    height: Height,
    obligations: Vec<ObligationReport>,
}

#[derive(Serialize, ToSchema)]
pub struct PositionsResponse {
    height: Height,
    participant: Name,
    cash_balance: Amount,
    positions: Vec<Position>,
}

#[derive(Serialize, ToSchema)]
pub struct OpenItemList {
    items: Vec<OpenItem>,
}

/// Returns the gateway's state. It needs no network.
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = 200, description = "The state", body = GatewayStatus)),
)]
pub async fn get_status(State(state): SharedState) -> Json<GatewayStatus> {
    Json(GatewayStatus {
        member: state.name,
        chain_id: state.reader.chain().id(),
        verified_height: state.reader.get_verified_height(),
        is_stalled: state.reader.get_block_age()
            > STALL_DELAY + state.reader.chain().parameters().block_interval(),
        outbox: state.outbox.as_ref().map(Outbox::get_counts),
        mirror: state.mirror.get_status(),
    })
}

/// Returns the proven account.
#[utoipa::path(
    get, path = "/v1/account", params(ParticipantParameters),
    responses((status = 200, description = "The account", body = AccountResponse)),
)]
pub async fn get_account(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<ParticipantParameters>,
) -> ApiResult<Json<AccountResponse>> {
    let participant = state.select_participant(parameters.participant)?;
    let Verified { height, value: (account, directory) } =
        state.reader.get_account_with_directory(participant).await?;
    let entry = directory.find_participant(participant);
    let entry = entry.expect("the directory of a block lists each of its accounts");
    let (is_suspended, agents) = (entry.is_suspended, entry.agents.clone());
    Ok(Json(AccountResponse { height, account, is_suspended, agents }))
}

/// Returns how far the exposure may still rise, with the proven values that give it.
#[utoipa::path(
    get, path = "/v1/headroom", params(ParticipantParameters),
    responses((status = 200, description = "The headroom", body = HeadroomResponse)),
)]
pub async fn get_headroom(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<ParticipantParameters>,
) -> ApiResult<Json<HeadroomResponse>> {
    let participant = state.select_participant(parameters.participant)?;
    let (Verified { height, value: headroom }, terms) = tokio::try_join!(
        state.reader.get_headroom(participant),
        state.reader.get_clearing_terms(participant)
    )?;
    Ok(Json(HeadroomResponse { height, currency: terms.value.currency, headroom }))
}

/// Lists the proven obligations from settlement cycles.
#[utoipa::path(
    get, path = "/v1/obligations", params(ParticipantParameters),
    responses((status = 200, description = "The obligations", body = ObligationList)),
)]
pub async fn list_obligations(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<ParticipantParameters>,
) -> ApiResult<Json<ObligationList>> {
    let participant = state.select_participant(parameters.participant)?;
    let Verified { height, value: obligations } =
        state.reader.list_obligations(participant).await?;
    Ok(Json(ObligationList { height, obligations }))
}

/// Returns the proven net energy per zone and quarter-hour, for deliveries from 7 days ago.
#[utoipa::path(
    get, path = "/v1/positions", params(ParticipantParameters),
    responses((status = 200, description = "The nonzero positions", body = PositionsResponse)),
)]
pub async fn list_positions(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<ParticipantParameters>,
) -> ApiResult<Json<PositionsResponse>> {
    let participant = state.select_participant(parameters.participant)?;
    let Verified { height, value: (Account { cash_balance, .. }, positions) } =
        state.reader.get_account_with_positions(participant).await?;
    Ok(Json(PositionsResponse { height, participant, cash_balance, positions }))
}

/// Lists the pending confirmations and mismatches on which f + 1 validators agree. They have no proof.
#[utoipa::path(
    get, path = "/v1/open-items", params(ParticipantParameters),
    responses((status = 200, description = "The open items", body = OpenItemList)),
)]
pub async fn list_open_items(
    State(state): SharedState,
    _: ReadPermit,
    Query(parameters): Query<ParticipantParameters>,
) -> ApiResult<Json<OpenItemList>> {
    let participant = state.select_participant(parameters.participant)?;
    Ok(Json(OpenItemList { items: state.reader.list_open_items(participant).await? }))
}
