//! A participant's proven day heads, and the settled trades that hash to them.

use std::io;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::Response;
use hinterland_api_types::{
    BINARY_MEDIA_TYPE, ErrorCode, HeadsResponse, MAX_SETTLEMENT_PAGE_TRADES, SettlementBlock,
    SettlementPage,
};
use hinterland_types::{DeliveryDay, Height, LostBlocks, Name, Outcome, ResultRef};

use super::accounts::find_participant_index;
use super::{JSON_MEDIA_TYPE, SharedState};
use crate::blocks::MemberReader;
use crate::error::{ApiError, ApiResult};
use crate::extract::{
    Caller, PathParameters, QueryParameters, TypedQuery, create_parameter_error,
    has_binary_media_type,
};
use crate::scan::{ChunkSender, stream_scan};
use crate::state::ServerState;

/// A page also ends with the block that reaches this limit.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(250);

/// Proves the head of each UTC delivery day on which a participant has a settled trade.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/heads",
    params(("participant" = Name, Path)),
    security(("token" = [])),
    responses((status = 200, body = HeadsResponse)),
)]
pub async fn get_heads(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<HeadsResponse>> {
    let participant: Name = path.parse("participant")?;
    caller.authorise(format!("the heads of {participant}"), |name| name == participant)?;
    let view = caller.get_readable_view(&state, query.min_height.max(Height(1))).await?;
    find_participant_index(view.directory(), participant)?;
    let height = view.block().height;
    let proof = view.prove_heads(participant).ok_or_else(|| {
        let message = format_args!("the block at height {height} precedes rules version 4");
        ApiError::new(ErrorCode::HeightNotReached, message)
    })?;
    let finality_proof = state.blocks.load_proof(height).await?;
    Ok(Json(HeadsResponse { height, proof, finality_proof }))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SettlementQuery {
    /// The first UTC day of `delivery_start`, such as `2030-01-31`.
    first_day: DeliveryDay,
    /// The last such day.
    last_day: DeliveryDay,
    from_height: Height,
    /// The number of trades to skip in the block at `from_height`.
    #[serde(default)]
    #[param(required = false)]
    from_index: u32,
    /// The last block to read. The node waits for it.
    to_height: Height,
    /// Every route has this parameter.
    #[param(ignore)]
    min_height: Option<Height>,
}

/// Returns a page of a participant's settled trades, without proofs.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/settlements",
    params(("participant" = Name, Path), SettlementQuery),
    security(("token" = [])),
    responses((status = 200, content(
        (SettlementPage = "application/json"), ("application/octet-stream")
    ))),
)]
pub async fn list_settlements(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    headers: HeaderMap,
    TypedQuery(query): TypedQuery<SettlementQuery>,
) -> ApiResult<Response> {
    let participant: Name = path.parse("participant")?;
    caller.authorise(format!("the settlements of {participant}"), |name| name == participant)?;
    let SettlementQuery { first_day, last_day, from_height, to_height, .. } = query;
    if first_day > last_day {
        let message = format_args!("first_day {first_day} is after last_day {last_day}");
        return Err(create_parameter_error(message));
    }
    if !(Height(1)..=to_height).contains(&from_height) {
        let message = format_args!("from_height {from_height} is not between 1 and {to_height}");
        return Err(create_parameter_error(message));
    }
    let min_height = query.min_height.unwrap_or_default().max(to_height);
    let view = caller.get_readable_view(&state, min_height).await?;
    let reader = MemberReader::new(find_participant_index(view.directory(), participant)?);
    let lost_blocks = view.lost_blocks().to_vec();
    let mut page = SettlementPage {
        height: view.block().height,
        next_height: from_height,
        next_index: query.from_index,
        blocks: Vec::new(),
    };
    let is_selected = move |ResultRef { outcome, trade, .. }: ResultRef| {
        outcome == Outcome::Settled
            && trade.has_party(participant)
            && (first_day..=last_day).contains(&DeliveryDay::containing(trade.delivery_start))
    };
    let is_binary = has_binary_media_type(&headers, header::ACCEPT);
    let media_type = if is_binary { BINARY_MEDIA_TYPE } else { JSON_MEDIA_TYPE };
    let response = stream_scan(state, &caller, media_type, move |state, output| {
        let sender = output.get_ref();
        fill_page(state, reader, to_height, &lost_blocks, is_selected, sender, &mut page)?;
        let page = state.apply_fault(page);
        if is_binary {
            Ok(borsh::to_writer(output, &page)?)
        } else {
            Ok(serde_json::to_writer(output, &page).map_err(io::Error::from)?)
        }
    });
    response.await
}

/// Advances `page` towards `to_height`, and adds the selected trades in between. It passes over an
/// absent block of `lost_blocks`, because the client's heads show whether it had one of the trades.
fn fill_page(
    state: &ServerState,
    mut reader: MemberReader,
    to_height: Height,
    lost_blocks: &[LostBlocks],
    is_selected: impl Fn(ResultRef) -> bool,
    sender: &ChunkSender,
    page: &mut SettlementPage,
) -> ApiResult<()> {
    let start = Instant::now();
    let mut capacity = MAX_SETTLEMENT_PAGE_TRADES;
    while page.next_height <= to_height && capacity > 0 {
        sender.wait_for_capacity()?;
        let height = page.next_height;
        let next_height = reader.skip_empty_blocks(&state.blocks, height);
        (page.next_height, page.next_index) = if next_height > height {
            (next_height.min(to_height.next()), 0)
        } else {
            let indexes = page.next_index as usize..page.next_index as usize + capacity;
            let (mut trades, mut trade_count) = (Vec::new(), 0);
            let visit = reader.visit_results(&state.blocks, height, |result| {
                if is_selected(result) {
                    trades.extend(indexes.contains(&trade_count).then(|| result.trade.to_trade()));
                    trade_count += 1;
                }
                Ok(())
            });
            if !lost_blocks
                .iter()
                .any(|lost| (lost.first_height..=lost.last_height).contains(&height))
            {
                visit?;
            }
            capacity -= trades.len();
            if !trades.is_empty() {
                let slot = state.blocks.read_proof(height)?.header().slot;
                let timestamp_ms = state.chain.get_slot_start(slot);
                page.blocks.push(SettlementBlock { height, timestamp_ms, trades });
            }
            if trade_count > indexes.end {
                (height, indexes.end as u32)
            } else {
                (height.next(), 0)
            }
        };
        if start.elapsed() >= MAX_PAGE_DURATION {
            break;
        }
    }
    Ok(())
}
