//! Finds the trades whose identity has had a final result with an earlier delivery.
//!
//! Only such a trade can settle as a second one under a reused `trade_id`. The ledger itself refuses
//! or recognises every other confirmation whose identity has a result.

mod conflicts;
mod proofs;
mod record_nodes;
#[cfg(test)]
mod tests;
mod wait_budget;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hinterland_api_types::{
    IdentityGroup, LookupRequest, LookupResponse, MAX_LOOKUP_IDENTITIES, RecordedResult,
};
use hinterland_types::{Height, NodeId, QuarterHour, Role, Trade};
use tokio::time::{Instant, sleep};

use self::proofs::ProvenIndexes;
use self::record_nodes::ANSWER_COUNT;
pub(super) use self::record_nodes::RecordNodes;
use super::{ChainReader, check_min_height, convert_answer};
use crate::failover::HEDGE_DELAY;
use crate::transport::{NodeError, Payload};
use crate::{ReadError, ResultHandle};

const PATH: &str = "/v1/results/lookup";
/// Requests start with this many trades, and double while each takes less than `TARGET_DURATION`.
pub(super) const MIN_REQUEST_TRADES: usize = 100;
const TARGET_DURATION: Duration = Duration::from_millis(500);
/// Keeps a request below the nodes' limit on a body.
const MAX_REQUEST_BYTES: usize = 900_000;
const MAX_GROUP_BYTES: usize = 128;

/// Which results a lookup reports.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LookupMode {
    /// None, so that no trade waits for the proof of another. One that may have a result is undecided.
    Absences,
    EarlierResults,
    /// Those with any delivery, because no gate limits a booking.
    AllResults,
}

impl LookupMode {
    fn selects_delivery(self, delivery_start: QuarterHour, trade: &Trade) -> bool {
        self == Self::AllResults || delivery_start < trade.delivery_start
    }
}

/// What one lookup has shown about a trade.
#[derive(Debug, Clone)]
pub(super) enum Finding {
    Absent,
    /// `is_latest` states that two archives give this result as the latest.
    Found {
        result: ResultHandle,
        is_latest: bool,
    },
    Undecided,
}

pub(super) struct PartFindings {
    pub findings: Vec<Finding>,
    /// The claims because of which a trade may have a result.
    pub claims: Vec<(NodeId, RecordedResult)>,
    /// Why a trade is undecided, if a node has failed.
    pub failure: Option<ReadError>,
}

impl ChainReader {
    /// Returns, for each of `trades`, the latest final result of its identity if that has an earlier
    /// delivery. Submit such a trade only to reuse its `trade_id` on purpose. It is `None` too while
    /// this member's own confirmation of the identity is pending, and if the trade itself has a result.
    ///
    /// A result is proven, and its absence is the word of two nodes that keep the permanent record. With fewer
    /// than three archives, one suffices if no other answers. Fails after `read_timeout` without progress.
    pub async fn find_earlier_results(
        &self,
        trades: &[&Trade],
    ) -> Result<Vec<Option<ResultHandle>>, ReadError> {
        self.find_recorded_results(trades, LookupMode::EarlierResults).await
    }

    /// Repeats the lookups until each of `trades` is decided.
    pub(crate) async fn find_recorded_results(
        &self,
        trades: &[&Trade],
        mode: LookupMode,
    ) -> Result<Vec<Option<ResultHandle>>, ReadError> {
        let mut results = vec![None; trades.len()];
        let mut queue = VecDeque::from_iter(0..trades.len());
        let (mut max_count, mut progressed_at) = (MIN_REQUEST_TRADES, Instant::now());
        while !queue.is_empty() {
            let (started_at, queued_count) = (Instant::now(), queue.len());
            let count = count_part_trades(queue.iter().map(|&index| trades[index]), max_count);
            let indexes = Vec::from_iter(queue.drain(..count));
            let part = Vec::from_iter(indexes.iter().map(|&index| trades[index]));
            let PartFindings { findings, failure, .. } =
                self.look_up_part(&part, &[], mode).await?;
            max_count = adapt_max_count(max_count, count, started_at.elapsed());
            for (index, finding) in indexes.into_iter().zip(findings) {
                match finding {
                    Finding::Absent => {}
                    Finding::Found { result, .. } => results[index] = Some(result),
                    Finding::Undecided => queue.push_back(index),
                }
            }
            if queue.len() < queued_count {
                progressed_at = Instant::now();
            } else if progressed_at.elapsed() >= self.read_timeout() {
                return Err(failure.expect("with proofs, only a failure leaves a trade undecided"));
            } else {
                sleep(HEDGE_DELAY).await;
            }
        }
        Ok(results)
    }

    /// Looks up `trades`, which fit in one request. Fails if too few nodes answer within `read_timeout`.
    /// `known_claims` are of an earlier lookup, and count if their node is too slow for this one.
    pub(super) async fn look_up_part(
        &self,
        trades: &[&Trade],
        known_claims: &[(NodeId, RecordedResult)],
        mode: LookupMode,
    ) -> Result<PartFindings, ReadError> {
        let answers = self.collect_claims(trades).await?;
        let mut failure = None;
        let mut record_failure = |node, error: NodeError| {
            failure =
                convert_answer::<()>(PATH, (node, Err(NodeError::Unconfirmed(error.into())))).err();
        };
        let mut denial_counts = vec![answers.len(); trades.len()];
        let mut is_suspected = vec![false; trades.len()];
        let mut selected_claims = Vec::new();
        let mut all_claims = BTreeMap::<NodeId, Vec<RecordedResult>>::new();
        for &(node, claim) in known_claims {
            if answers.iter().all(|answer| answer.0 != node) {
                is_suspected[claim.index] = true;
                selected_claims.push((node, claim));
                all_claims.entry(node).or_default().push(claim);
            }
        }
        for (node, claims) in &answers {
            all_claims.insert(*node, claims.clone());
            for &claim @ RecordedResult { index, delivery_start, .. } in claims {
                let is_selected =
                    delivery_start.map(|start| mode.selects_delivery(start, trades[index]));
                if is_selected == Some(true) {
                    is_suspected[index] = true;
                    selected_claims.push((*node, claim));
                }
                denial_counts[index] -= usize::from(is_selected != Some(false));
            }
            if claims.iter().any(|claim| claim.delivery_start.is_none()) {
                let error = NodeError::from_transport("it cannot read a part of its record");
                self.0.record_nodes.record_failure(*node, &error);
                record_failure(*node, error);
            }
        }
        let has_denials = |index: usize| denial_counts[index] >= self.count_required_answers();
        let mut proven = ProvenIndexes::new();
        for (node, claims) in all_claims.iter().filter(|_| mode != LookupMode::Absences) {
            // A node may show an old result of a reused identity, so another's later one is proven too.
            let claims = Vec::from_iter(claims.iter().filter(|c| is_suspected[c.index]).copied());
            let is_disputed = claims.iter().any(|claim| has_denials(claim.index));
            if let Err(error) =
                self.prove_claims(*node, &claims, is_disputed, trades, &mut proven).await
            {
                record_failure(*node, error);
            }
        }
        let select_finding = |index: usize| match proven.remove(&index) {
            Some(result) if mode.selects_delivery(result.trade().delivery_start, trades[index]) => {
                let has_claim = |(node, claims): &&(NodeId, Vec<RecordedResult>)| {
                    let claim = claims.binary_search_by_key(&index, |claim| claim.index);
                    node.role == Role::Archive
                        && claim.is_ok_and(|i| claims[i].get_location() == Some(result.location()))
                };
                let is_latest = answers.iter().filter(has_claim).count() == ANSWER_COUNT;
                Finding::Found { result, is_latest }
            }
            Some(_) => Finding::Absent,
            None if mode == LookupMode::Absences && is_suspected[index] => Finding::Undecided,
            None if has_denials(index) => Finding::Absent,
            None => Finding::Undecided,
        };
        let mut part = PartFindings {
            findings: (0..trades.len()).map(select_finding).collect(),
            claims: selected_claims,
            failure,
        };
        if mode == LookupMode::EarlierResults {
            self.confirm_conflicts(trades, &mut part).await;
        }
        Ok(part)
    }

    /// Returns the claims of the nodes that answer, each ordered by its index in `trades`.
    async fn collect_claims(
        &self,
        trades: &[&Trade],
    ) -> Result<Vec<(NodeId, Vec<RecordedResult>)>, ReadError> {
        let (request, indexes) = create_request(trades);
        let json = bytes::Bytes::from(serde_json::to_vec(&request).expect("the request is JSON"));
        let deadline = Instant::now() + self.read_timeout();
        let mut answers = loop {
            let min_height = self.refresh_height().await;
            let query =
                |node| self.clone().fetch_claims(node, json.clone(), trades.len(), min_height);
            // The synchronization may have taken all the time.
            let answer =
                self.collect_answers(deadline.max(Instant::now() + HEDGE_DELAY), query).await;
            if answer.1.is_ok() || Instant::now() >= deadline {
                break convert_answer(PATH, answer)?;
            }
            self.discover_epochs().await;
        };
        for (_, claims) in &mut answers {
            claims.iter_mut().for_each(|claim| claim.index = indexes[claim.index]);
            claims.sort_by_key(|claim| claim.index);
        }
        Ok(answers)
    }

    async fn fetch_claims(
        self,
        node: NodeId,
        json: bytes::Bytes,
        trade_count: usize,
        min_height: Height,
    ) -> Result<Vec<RecordedResult>, NodeError> {
        let (transport, token) = (self.transport(), self.create_token());
        let path = format!("{PATH}?min_height={min_height}");
        let body = transport.send_request(node, &path, token.as_ref(), Payload::Json(json)).await?;
        let LookupResponse { height, results } = transport.decode_json(body).await?;
        check_min_height(height, min_height)?;
        if !results.iter().map(|claim| claim.index).chain([trade_count]).is_sorted_by(|a, b| a < b)
        {
            return Err(NodeError::from_malformed("index does not increase within the request"));
        }
        if results.iter().any(|c| c.delivery_start.is_some() != c.get_location().is_some()) {
            return Err(NodeError::from_malformed("only some fields of a result are null"));
        }
        Ok(results)
    }
}

/// Returns the number of leading `trades` that fit in one request, which is at most `max_count`.
pub(super) fn count_part_trades<'a>(
    trades: impl Iterator<Item = &'a Trade>,
    max_count: usize,
) -> usize {
    let (mut parties, mut byte_count) = (HashSet::default(), 0);
    let fits_request = |trade: &&Trade| {
        // JSON escapes at most every byte, and adds two quotation marks and a comma.
        byte_count += 2 * trade.trade_id.as_str().len() + 3;
        parties.insert((trade.buyer, trade.seller));
        byte_count + parties.len() * MAX_GROUP_BYTES <= MAX_REQUEST_BYTES
    };
    trades.take(max_count).take_while(fits_request).count()
}

/// Returns the `max_count` of the next request, after one with `count` trades has taken `duration`.
pub(super) fn adapt_max_count(max_count: usize, count: usize, duration: Duration) -> usize {
    let max_count = if duration < TARGET_DURATION { max_count.max(2 * count) } else { count / 2 };
    max_count.clamp(MIN_REQUEST_TRADES, MAX_LOOKUP_IDENTITIES)
}

/// Also returns the index in `trades` of each id of the request, which groups them by their parties.
fn create_request(trades: &[&Trade]) -> (LookupRequest, Vec<usize>) {
    let mut groups = HashMap::<_, Vec<usize>>::default();
    for (index, trade) in trades.iter().enumerate() {
        groups.entry((trade.buyer, trade.seller)).or_default().push(index);
    }
    let create_group = |(&(buyer, seller), indexes): (_, &Vec<usize>)| {
        let trade_ids = indexes.iter().map(|&index| trades[index].trade_id.clone()).collect();
        IdentityGroup { buyer, seller, trade_ids }
    };
    let request = LookupRequest { groups: groups.iter().map(create_group).collect() };
    (request, groups.values().flatten().copied().collect())
}
