//! A member's statement for a delivery day.

use std::ops::Range;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::Version;
use axum::response::Response;
use hinterland_ledger::LedgerView;
use hinterland_reports::{
    JsonStatement, LocalDay, StatementFormat, StatementScope, StatementWriter,
};
use hinterland_types::{
    Cancellation, DateTime, DeliveryDay, Height, Name, Outcome, Slot, TradeEvent,
};

use super::accounts::find_participant_index;
use super::{JSON_MEDIA_TYPE, SharedState};
use crate::blocks::{BlockSource, MemberReader, create_missing_error};
use crate::error::ApiResult;
use crate::extract::{Caller, PathParameters, TypedQuery, create_parameter_error};
use crate::scan::{ScanOutput, stream_scan};
use crate::state::ServerState;

/// A slow scan sends its rows after this long, so that no proxy times out while a chunk fills.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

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
}

/// Returns the trades, positions and cash of a delivery day.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/statements/{day}",
    params(("participant" = Name, Path), ("day" = String, Path), StatementQuery),
    security(("token" = [])),
    responses((status = 200, content((JsonStatement = "application/json"), ("text/csv")))),
)]
pub async fn get_statement(
    State(state): SharedState,
    version: Version,
    caller: Caller,
    path: PathParameters,
    TypedQuery(query): TypedQuery<StatementQuery>,
) -> ApiResult<Response> {
    let participant: Name = path.parse("participant")?;
    caller.authorise(format!("the statement of {participant}"), |name| name == participant)?;
    let day = LocalDay::parse(&path.parse::<String>("day")?, &query.time_zone);
    let day = day.map_err(create_parameter_error)?;
    if query.height == Some(Height(0)) {
        return Err(create_parameter_error("height is 0; the first block has height 1"));
    }
    // CSV has no end marker, HTTP/1.0 has no final chunk, and nginx ignores a reset under TLS.
    if matches!(query.format, ResponseFormat::Csv) && version == Version::HTTP_10 && state.has_tls {
        return Err(create_parameter_error(
            "format=csv needs HTTP/1.1 on a node with TLS, because a truncated statement would \
             look complete; in nginx, set `proxy_http_version 1.1`",
        ));
    }
    let min_height = query.height.max(query.min_height).unwrap_or_default().max(Height(1));
    let view = caller.get_readable_view(&state, min_height).await?;
    find_participant_index(view.directory(), participant)?;
    let proof = state.blocks.load_proof(query.height.unwrap_or(view.block().height)).await?;
    let scope = StatementScope { participant, day, header: proof.header().clone() };
    let (media_type, format) = match query.format {
        ResponseFormat::Json => (JSON_MEDIA_TYPE, StatementFormat::Json),
        ResponseFormat::Csv => ("text/csv; charset=utf-8", StatementFormat::Csv),
    };
    let response = stream_scan(state, &caller, media_type, move |state, output| {
        write_statement(state, &view, scope, format, output)
    });
    response.await
}

fn write_statement(
    state: &ServerState,
    view: &LedgerView,
    scope: StatementScope,
    format: StatementFormat,
    output: &mut ScanOutput,
) -> ApiResult<()> {
    let participant_index = find_participant_index(view.directory(), scope.participant)?;
    let mut reader = MemberReader::new(participant_index);
    let mut heights = find_trading_heights(state, &scope)?;
    let last_height = scope.header.height;
    // The operators can book a trade long after its gate has closed.
    let Range { start, end } = scope.day.get_possible_starts();
    let days = [start, end].map(DeliveryDay::containing);
    let heads = view.prove_heads(scope.participant).map(|proof| proof.heads).unwrap_or_default();
    let heads = heads.iter().filter(|head| (days[0]..=days[1]).contains(&head.day));
    heights.end =
        heads.map(|head| head.last_height.min(last_height).0 + 1).fold(heights.end, u64::max);
    let sender = output.get_ref().clone();
    let mut writer = StatementWriter::new(&state.chain, scope, format, output)?;
    let mut flushed_at = Instant::now();
    let mut height = Height(heights.start);
    while height.0 < heights.end {
        sender.wait_for_capacity()?;
        let next_height = reader.skip_empty_blocks(&state.blocks, height);
        if next_height > height {
            height = next_height;
            continue;
        }
        let mut trades = Vec::new();
        reader.visit_results(&state.blocks, height, |result| {
            let is_selected =
                result.outcome == Outcome::Settled && writer.includes_trade(result.trade);
            trades.extend(is_selected.then(|| result.trade.to_trade()));
            Ok(())
        })?;
        if !trades.is_empty() {
            let block_time = DateTime(
                state.chain.get_slot_start(state.blocks.read_proof(height)?.header().slot),
            );
            for trade in trades {
                writer.add_event(TradeEvent {
                    height,
                    block_time,
                    trade,
                    is_cancellation: false,
                })?;
            }
        }
        if flushed_at.elapsed() >= FLUSH_INTERVAL {
            flushed_at = Instant::now();
            writer.flush()?;
        }
        height = height.next();
    }
    let cancellations =
        view.iter_cancellations(participant_index).filter_map(Cancellation::to_event);
    cancellations
        .filter(|event| event.height <= last_height)
        .try_for_each(|event| writer.add_event(event))?;
    Ok(writer.finish().map(drop)?)
}

/// Returns the heights of the blocks that can hold a trade of `scope`.
fn find_trading_heights(state: &ServerState, scope: &StatementScope) -> ApiResult<Range<u64>> {
    let ServerState { chain, blocks, .. } = state;
    let window = chain.get_trading_window(&scope.day.get_possible_starts());
    let end = scope.header.height.0 + 1;
    let find_height =
        |start, time| find_first_height(blocks, start..end, |s| chain.get_slot_start(s) >= time);
    let first = find_height(1, window.start)?;
    Ok(first..find_height(first, window.end)?)
}

/// Searches `heights` for the first block whose slot satisfies the monotonic `predicate`.
fn find_first_height(
    blocks: &BlockSource,
    heights: Range<u64>,
    predicate: impl Fn(Slot) -> bool,
) -> ApiResult<u64> {
    let store = blocks.get_store();
    let Range { start: mut low, end: mut high } = heights;
    let find_stored =
        |height: u64| store.inspect_blocks(|map| map.find_next_linked_height(Height(height - 1)));
    while low < high {
        let middle = low.midpoint(high);
        match find_stored(middle).filter(|height| height.0 < high) {
            Some(height) if !predicate(blocks.read_proof(height)?.header().slot) => {
                low = height.0 + 1;
            }
            _ => high = middle,
        }
    }
    // An absent block matters only between the last that fails the predicate and the first that does not.
    if low < heights.end && find_stored(low) != Some(Height(low)) {
        return Err(create_missing_error(Height(low), &store));
    }
    // A backfill may have stored the block after the search found it absent.
    if low < heights.end && !predicate(blocks.read_proof(Height(low))?.header().slot) {
        return find_first_height(blocks, low + 1..heights.end, predicate);
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::sync::Arc;

    use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
    use hinterland_storage::Store;
    use hinterland_types::testing::Fixture;
    use hinterland_types::{EpochRegistry, FinalizedBlock, ProducerIndex};

    use super::*;

    #[test]
    fn backfill_during_the_search_does_not_end_the_trading_window_early() {
        let fixture = Fixture::default();
        let (chain, producer) = (&fixture.chain, ProducerIndex(0));
        let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let mut ledger = Ledger::new(chain.clone(), Arc::new(MemoryIndex::default()));
        let finalized_blocks = Vec::from_iter((1..=8).map(|slot| {
            let (parent, slot) = (ledger.get_view().block(), Slot(slot));
            let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 1 };
            let block = ledger.build_block(&template, &[], key).unwrap();
            let results = ledger.finalize_block(block.id()).tree.results().clone();
            FinalizedBlock { proof: fixture.prove_finality(&block), block, results }
        }));
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(directory.path(), chain.id(), producer.into()).unwrap();
        let blocks = BlockSource::new(EpochRegistry::new(chain.clone()), &Default::default());
        blocks.set_store(store.create_reader());
        let store = RefCell::new(store);
        let store_block = |block| {
            let mut store = store.borrow_mut();
            store.append_finalized(block).and_then(|()| store.sync()).unwrap();
            let link = store.create_reader().get_block_map().create_link(Height(1)..=Height(8));
            store.link_blocks(&link).unwrap();
        };
        [&finalized_blocks[0], &finalized_blocks[7]].into_iter().for_each(store_block);
        let missing_blocks = RefCell::new(finalized_blocks[1..7].iter());
        let predicate = |slot| {
            missing_blocks.borrow_mut().by_ref().for_each(store_block);
            slot >= Slot(7)
        };
        assert_eq!(find_first_height(&blocks, 1..9, predicate).unwrap(), 7);
    }
}
