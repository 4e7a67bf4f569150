//! A member's statement for a delivery day.

use std::io::Write;
use std::ops::Range;

use axum::extract::State;
use axum::response::Response;
use hinterland_ledger::Cutoffs;
use hinterland_reports::{
    DeliveryDay, JsonStatement, StatementFormat, StatementScope, StatementWriter,
};
use hinterland_types::api::{BINARY_MEDIA_TYPE, ErrorCode, FeedFrame};
use hinterland_types::{FinalizedBlock, Height, MAX_GATE_EXTENSION, Name, QuarterHour, Slot};

use super::{JSON_MEDIA_TYPE, SharedState};
use crate::blocks::create_missing_error;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, TypedQuery, create_parameter_error};
use crate::scan::{ChunkSender, ScanOutput, stream_scan};
use crate::state::ServerState;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// An IANA name such as `Europe/Berlin`.
    time_zone: String,
    #[serde(default)]
    #[param(inline)]
    format: ResponseFormat,
    /// The last block that the statement covers. The default is the latest.
    height: Option<Height>,
    /// Every route has this parameter.
    #[param(ignore)]
    min_height: Option<Height>,
}

#[derive(Default, Clone, Copy, serde::Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
enum ResponseFormat {
    #[default]
    Json,
    Csv,
    /// The trades with their proofs, in the framing of the feed.
    Proven,
}

/// Returns the trades, positions and cash of a delivery day.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/statements/{day}",
    params(("participant" = Name, Path), ("day" = String, Path), StatementQuery),
    security(("token" = [])),
    responses((status = 200, content(
        (JsonStatement = "application/json"), ("text/csv"), ("application/octet-stream")
    ))),
)]
pub async fn get_statement(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    TypedQuery(query): TypedQuery<StatementQuery>,
) -> ApiResult<Response> {
    let participant: Name = path.parse("participant")?;
    caller.authorise(format!("the statement of {participant}"), |name| name == participant)?;
    let day = DeliveryDay::parse(&path.parse::<String>("day")?, &query.time_zone);
    let day = day.map_err(create_parameter_error)?;
    if query.height == Some(Height(0)) {
        return Err(create_parameter_error("height is 0; the first block has height 1"));
    }
    let min_height = query.height.max(query.min_height).unwrap_or_default().max(Height(1));
    let view = state.get_readable_view(min_height).await?;
    if view.directory().find_participant(participant).is_none() {
        let message = format_args!("participant {participant} does not exist");
        return Err(ApiError::new(ErrorCode::UnknownParticipant, message));
    }
    let proof = state.blocks.load_proof(query.height.unwrap_or(view.block().height)).await?;
    let scope = StatementScope { participant, day, header: proof.header().clone() };
    let (media_type, format) = match query.format {
        ResponseFormat::Json => (JSON_MEDIA_TYPE, Some(StatementFormat::Json)),
        ResponseFormat::Csv => ("text/csv; charset=utf-8", Some(StatementFormat::Csv)),
        ResponseFormat::Proven => (BINARY_MEDIA_TYPE, None),
    };
    let scan = move |state: &ServerState, output: &mut ScanOutput| match format {
        Some(format) => write_statement(state, &scope, format, output),
        None => write_proofs(state, &scope, output),
    };
    stream_scan(state, &caller, media_type, scan).await
}

fn write_statement(
    state: &ServerState,
    scope: &StatementScope,
    format: StatementFormat,
    output: &mut ScanOutput,
) -> ApiResult<()> {
    let blocks = iter_blocks(state, scope, output.get_ref().clone())?;
    let mut writer = StatementWriter::new(&state.chain, scope.clone(), format, output)?;
    for finalized in blocks {
        let FinalizedBlock { block, results, .. } = finalized?;
        for result in results.iter_results(block.batches()) {
            writer.add_result(block.header().height, result)?;
        }
    }
    Ok(writer.finish().map(drop)?)
}

fn write_proofs(
    state: &ServerState,
    scope: &StatementScope,
    output: &mut ScanOutput,
) -> ApiResult<()> {
    for finalized in iter_blocks(state, scope, output.get_ref().clone())? {
        let finalized = finalized?;
        let results = finalized.results.iter_results(finalized.block.batches());
        // The tree ends with the leaves of the results.
        let is_included: Vec<_> = results.map(|result| scope.includes_result(result)).collect();
        let first_leaf = finalized.block.header().leaf_count - is_included.len() as u32;
        let leaves = (first_leaf..).zip(is_included).filter(|(_, is_included)| *is_included);
        let leaf_indexes: Vec<_> = leaves.map(|(leaf_index, _)| leaf_index).collect();
        if leaf_indexes.is_empty() {
            // A client sees progress while the node reads blocks without a trade of the day.
            output.write_all(&FeedFrame::KeepAlive.encode_prefixed())?;
            output.flush()?;
            continue;
        }
        let block = state.blocks.get_provable(finalized);
        let proven =
            state.apply_fault(block.tree.prove_results(&leaf_indexes, block.proof.clone()));
        output.write_all(&FeedFrame::Results(Box::new(proven)).encode_prefixed())?;
    }
    Ok(())
}

/// Reads, in order, the blocks that may have settled a trade of the statement.
fn iter_blocks<'a>(
    state: &'a ServerState,
    scope: &StatementScope,
    sender: ChunkSender,
) -> ApiResult<impl Iterator<Item = ApiResult<FinalizedBlock>> + use<'a>> {
    let (starts, heights) = (scope.day.get_possible_starts(), find_trading_heights(state, scope)?);
    let heights = state.delivery_index.select_heights(scope.participant, starts, heights);
    Ok(heights.into_iter().map(move |height| {
        sender.wait_for_capacity()?;
        let finalized = state.blocks.read_finalized(Height(height))?;
        state.delivery_index.record_block(&finalized);
        Ok(finalized)
    }))
}

/// Returns the heights from the day's entry into the delivery horizon until no extension can keep a
/// gate of it open.
fn find_trading_heights(state: &ServerState, scope: &StatementScope) -> ApiResult<Range<u64>> {
    let (chain, end) = (&state.chain, scope.header.height.0 + 1);
    let starts = scope.day.get_possible_starts();
    let first = find_first_height(state, 1..end, |slot| {
        Cutoffs::new(chain, chain.genesis_directory(), slot).last_open.0 >= starts.start
    })?;
    let closed_at = QuarterHour(starts.end).start() + MAX_GATE_EXTENSION;
    Ok(first..find_first_height(state, first..end, |slot| chain.get_slot_start(slot) >= closed_at)?)
}

/// Searches `heights` for the first block whose slot satisfies the monotonic `predicate`.
fn find_first_height(
    state: &ServerState,
    heights: Range<u64>,
    predicate: impl Fn(Slot) -> bool,
) -> ApiResult<u64> {
    let (store, Range { start: mut low, end: mut high }) = (state.blocks.get_store(), heights);
    let mut is_predecessor_absent = false;
    while low < high {
        let middle = low.midpoint(high);
        match store.read_proof(Height(middle))? {
            Some(proof) if predicate(proof.header().slot) => {
                high = middle;
            }
            proof => (low, is_predecessor_absent) = (middle + 1, proof.is_none()),
        }
    }
    // An absent block matters unless a later one fails the predicate.
    if is_predecessor_absent { Err(create_missing_error(Height(low - 1), &store)) } else { Ok(low) }
}
