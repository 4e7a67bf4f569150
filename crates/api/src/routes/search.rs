//! Searches the parties' stored results, latest first, for those that the trade index has dropped.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::response::Response;
use hinterland_api_types::{MAX_SEARCHED_TRADES, SearchRequest, SearchResponse, TradeQuery};
use hinterland_types::{Height, Outcome, ProvenResults, ResultRef};

use super::{JSON_MEDIA_TYPE, SharedState};
use crate::blocks::MemberReader;
use crate::error::ApiResult;
use crate::extract::{Caller, QueryParameters, RequestBody, create_body_error};
use crate::scan::stream_scan;
use crate::state::ServerState;

const MAX_PAGE_DURATION: Duration = Duration::from_millis(100);
/// A page also ends with the block whose finality proof reaches this number of headers.
const MAX_PAGE_HEADERS: usize = 256;
/// A [`MemberReader`] only ascends, so a page descends by windows of heights, whose length doubles.
const MIN_WINDOW_LENGTH: u64 = 16;
const MAX_WINDOW_LENGTH: u64 = 4_096;

/// The queries without a match, by `trade_id`.
type Queries = HashMap<Vec<u8>, Vec<TradeQuery>>;

/// Searches stored blocks for the final results of trades.
#[utoipa::path(
    post, path = "/v1/results/search",
    security(("token" = [])),
    request_body = SearchRequest,
    responses((status = 200, body = SearchResponse)),
)]
pub async fn search_results(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
    body: RequestBody,
) -> ApiResult<Response> {
    let SearchRequest { trades, from_height, end_height } = body.parse_json()?;
    let count = trades.len();
    if !(1..=MAX_SEARCHED_TRADES).contains(&count) {
        return Err(create_body_error(format!(
            "trades has {count} entries; a request holds 1 to {MAX_SEARCHED_TRADES}"
        )));
    }
    if from_height >= end_height {
        return Err(create_body_error(format!(
            "from_height {from_height} is not below end_height {end_height}"
        )));
    }
    let view =
        caller.get_readable_view(&state, query.min_height.max(Height(end_height.0 - 1))).await?;
    let (height, directory) = (view.block().height, view.directory());
    let party = trades[0].select_party(caller.subject());
    let mut parties = vec![party];
    let mut queries = Queries::new();
    for trade in trades {
        caller.authorise_parties(directory, trade.buyer, trade.seller)?;
        // Only the party that has withdrawn a trade has that result, which may be the latest.
        if trade.delivery_start.is_none() {
            parties.push(if party == trade.buyer { trade.seller } else { trade.buyer });
            parties.dedup();
        }
        if trade.select_party(caller.subject()) != party || parties.len() > 2 {
            return Err(create_body_error(
                "the token's subject must be a party to all trades, or all must have one buyer, \
                 and those without delivery_start must have the same parties",
            ));
        }
        queries.entry(trade.trade_id.as_str().into()).or_default().push(trade);
    }
    // A name that is not in the directory has no trades.
    let indexes =
        Vec::from_iter(parties.iter().map_while(|&p| directory.find_participant_index(p)));
    let admission_height = indexes.first().map(|&i| directory.participants()[i].admission_height);
    let first_height = admission_height.map_or(end_height, |height| from_height.max(height.next()));
    let response = stream_scan(state, &caller, JSON_MEDIA_TYPE, move |state, output| {
        let mut page = SearchResponse { height, end_height, blocks: Vec::new() };
        fill_page(state, &indexes, queries, first_height, &mut page)?;
        if page.end_height <= first_height {
            page.end_height = from_height;
        }
        Ok(serde_json::to_writer(output, &page).map_err(io::Error::from)?)
    });
    response.await
}

/// Lowers the `end_height` of `page` towards `first_height`, and adds the matches in between.
fn fill_page(
    state: &ServerState,
    participant_indexes: &[usize],
    mut queries: Queries,
    first_height: Height,
    page: &mut SearchResponse,
) -> ApiResult<()> {
    let deadline = Instant::now() + MAX_PAGE_DURATION;
    let mut length = MIN_WINDOW_LENGTH;
    let mut header_count = 0;
    let initial_end_height = page.end_height;
    while page.end_height > first_height && queries.values().any(|list| !list.is_empty()) {
        let window =
            page.end_height.0.saturating_sub(length).max(first_height.0)..page.end_height.0;
        // Each page advances. A later window is left to the next page, which reports its error.
        let deadline = (page.end_height < initial_end_height).then_some(deadline);
        let blocks = match search_window(state, participant_indexes, &queries, &window, deadline) {
            Ok(Some(blocks)) => blocks,
            // The blocks above a missing one can hold the match.
            Err(_) if deadline.is_none() && length > 1 => {
                length /= 2;
                continue;
            }
            Err(error) if deadline.is_none() => return Err(error),
            _ => break,
        };
        for block in blocks.into_iter().rev() {
            let height = block.finality_proof.header().height;
            if header_count >= MAX_PAGE_HEADERS && height < page.end_height {
                return Ok(());
            }
            for result in block.results.iter().map(|result| result.as_result()) {
                if let Some(list) = queries.get_mut(result.trade.trade_id_bytes()) {
                    list.retain(|query| !query.matches_result(result));
                }
            }
            header_count += block.finality_proof.headers.len();
            page.end_height = height;
            page.blocks.push(state.apply_fault(block));
        }
        page.end_height = Height(window.start);
        length = MAX_WINDOW_LENGTH.min(2 * length);
    }
    Ok(())
}

/// Proves the matches at `heights`, in ascending order: those of the first participant, and the
/// withdrawals of the second. Returns `None` if `deadline` passes.
fn search_window(
    state: &ServerState,
    participant_indexes: &[usize],
    queries: &Queries,
    heights: &Range<u64>,
    deadline: Option<Instant>,
) -> ApiResult<Option<Vec<ProvenResults>>> {
    let mut blocks = Vec::new();
    for (rank, &participant_index) in participant_indexes.iter().enumerate() {
        let is_match = |result: ResultRef| {
            (rank == 0 || result.outcome == Outcome::Withdrawn)
                && queries
                    .get(result.trade.trade_id_bytes())
                    .is_some_and(|list| list.iter().any(|query| query.matches_result(result)))
        };
        let mut reader = MemberReader::new(participant_index);
        let mut height = reader.skip_empty_blocks(&state.blocks, Height(heights.start));
        while height.0 < heights.end {
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(None);
            }
            // A block outside the member index needs its result tree only if it has a match.
            let mut has_match = false;
            reader.visit_results(&state.blocks, height, |result| {
                has_match |= is_match(result);
                Ok(())
            })?;
            if has_match {
                blocks.extend(reader.prove_selection(&state.blocks, height, is_match)?);
            }
            height = reader.skip_empty_blocks(&state.blocks, height.next());
        }
    }
    blocks.sort_by_key(|block| block.finality_proof.header().height);
    Ok(Some(blocks))
}
