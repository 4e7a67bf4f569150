//! Lookup of many identities in the permanent record.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{
    IdentityGroup, LookupRequest, LookupResponse, MAX_LOOKUP_IDENTITIES, RecordedResult,
};
use hinterland_ledger::LedgerView;
use hinterland_types::{BlockState, IndexEntry, Name, QuarterHour, TradeIdentity};

use super::SharedState;
use crate::budget::Connection;
use crate::error::ApiResult;
use crate::extract::{Caller, QueryParameters, RequestBody, create_body_error};
use crate::state::ServerState;

/// What an identity costs of the client's disk budget. A hit reads a page, which others often share.
const BYTES_PER_IDENTITY: usize = 128;
const BYTES_PER_HIT: usize = 512;

/// Locates the latest final result of each identity, however old it is.
#[utoipa::path(
    post, path = "/v1/results/lookup",
    security(("token" = [])),
    request_body = LookupRequest,
    responses((status = 200, body = LookupResponse)),
)]
pub async fn look_up_results(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
    body: RequestBody,
) -> ApiResult<Json<LookupResponse>> {
    let LookupRequest { groups } = body.parse_json()?;
    let count: usize = groups.iter().map(|group| group.trade_ids.len()).sum();
    if !(1..=MAX_LOOKUP_IDENTITIES).contains(&count) {
        return Err(create_body_error(format!(
            "groups has {count} trade_ids; a request holds 1 to {MAX_LOOKUP_IDENTITIES}"
        )));
    }
    let view = caller.get_readable_view(&state, query.min_height).await?;
    let mut identities = Vec::with_capacity(count);
    for IdentityGroup { buyer, seller, trade_ids } in groups {
        caller.authorise_parties(view.directory(), buyer, seller)?;
        identities.extend(trade_ids.into_iter().map(|trade_id| TradeIdentity {
            buyer,
            seller,
            trade_id,
        }));
    }
    let (height, subject, blocks) = (view.block().height, caller.subject(), state.blocks.clone());
    let lookup = move || list_results(&state, &view, subject, &identities);
    Ok(Json(LookupResponse { height, results: blocks.lookups.run_task(lookup).await? }))
}

fn list_results(
    state: &ServerState,
    view: &LedgerView,
    subject: Name,
    identities: &[TradeIdentity],
) -> ApiResult<Vec<RecordedResult>> {
    let digests = Vec::from_iter(identities.iter().map(TradeIdentity::compute_digest));
    let mut entries = state.find_permanent_entries(view, &digests)?;
    let byte_count = identities.len() * BYTES_PER_IDENTITY + entries.len() * BYTES_PER_HIT;
    Connection::get_current().get_account().disk_read_bytes.charge_amount(byte_count as u64);
    // With its own confirmation, the subject has already declared that it reuses the identity.
    let is_confirmed = |index: usize| {
        view.find_pending(digests[index]).is_some_and(|pending| pending.submitter == subject)
    };
    let create_result = |(index, entry): (usize, Option<IndexEntry>)| {
        let delivery_start = entry.and_then(|entry| find_delivery_start(state, view, &entry));
        let location = delivery_start.and(entry).map(|entry| entry.location);
        let (height, leaf_index) = location.map(|l| (l.height(), l.leaf_index)).unzip();
        RecordedResult { index, delivery_start, height, leaf_index }
    };
    // No node could prove the result, so the client's lookup would fail for ever.
    let blocks = state.blocks.get_store().get_block_map();
    let is_lost =
        |entry: &IndexEntry| blocks.get_state(entry.location.height()) == BlockState::Lost;
    entries.retain(|&index, entry| !is_confirmed(index) && !entry.as_ref().is_some_and(is_lost));
    Ok(entries.into_iter().map(create_result).collect())
}

/// The trade index holds a booked trade under the delivery until which it is retained, so that one is read
/// from its block. Returns `None` if the block is unreadable.
fn find_delivery_start(
    state: &ServerState,
    view: &LedgerView,
    entry: &IndexEntry,
) -> Option<QuarterHour> {
    if view.find_booking_height(entry.identity) != Some(entry.location.height()) {
        return Some(entry.delivery_start);
    }
    let block = state.blocks.rebuild_block(entry.location.height()).ok()?;
    Some(block.tree.get_result(entry.location.leaf_index)?.trade.delivery_start)
}
