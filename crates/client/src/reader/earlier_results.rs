//! Finds the trades whose identity has had a final result with an earlier delivery.
//!
//! Only such a trade can settle as a second one under a reused `trade_id`. The ledger itself refuses
//! or recognises every other trade whose identity has a result.

mod record_nodes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hinterland_api_types::{
    IdentityGroup, LookupRequest, LookupResponse, MAX_LEAF_INDEXES, MAX_LOOKUP_IDENTITIES,
    RecordedResult, ResultsRequest,
};
use hinterland_types::{Height, NodeId, ProofError, Trade};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::record_nodes::{GRACE_PERIOD, RecordNodes};
use super::{ChainReader, check_min_height, convert_answer};
use crate::failover::Answer;
use crate::transport::{NodeError, Payload};
use crate::{ReadError, ResultHandle};

const PATH: &str = "/v1/results/lookup";
/// Requests start with this many trades, and double while each takes less than `TARGET_DURATION`.
const MIN_REQUEST_TRADES: usize = 100;
const TARGET_DURATION: Duration = Duration::from_millis(500);
/// Keeps a request below the nodes' limit on a body.
const MAX_REQUEST_BYTES: usize = 900_000;
const MAX_GROUP_BYTES: usize = 128;
const PROOF_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The latest proven result of each trade of a request, by its index.
type ProvenIndexes = BTreeMap<usize, ResultHandle>;

/// Looks trades up in parts, and remembers between them which nodes fail and how fast the link is.
pub struct ResultFinder<'a> {
    pub(super) reader: &'a ChainReader,
    nodes: RecordNodes<'a>,
    max_count: usize,
}

impl ResultFinder<'_> {
    /// Returns whether it has stopped waiting for a node, for which a new finder would wait again.
    pub fn has_silent_node(&self) -> bool {
        self.nodes.has_silent_node()
    }

    pub(super) fn get_refusal_signal(&self) -> Arc<Notify> {
        self.nodes.refusal.clone()
    }

    /// See [`ChainReader::find_earlier_results`].
    pub async fn find_earlier_results(
        &mut self,
        trades: &[&Trade],
    ) -> Result<Vec<Option<ResultHandle>>, ReadError> {
        let mut results = vec![None; trades.len()];
        let mut groups = HashMap::<_, Vec<usize>>::default();
        for (index, trade) in trades.iter().enumerate() {
            groups.entry((&trade.buyer, &trade.seller)).or_default().push(index);
        }
        let indexes = Vec::from_iter(groups.into_values().flatten());
        let grouped_trades = Vec::from_iter(indexes.iter().map(|&index| trades[index]));
        let mut offset = 0;
        while offset < trades.len() {
            let started_at = Instant::now();
            let (request, count) = create_request(&grouped_trades[offset..], self.max_count);
            let part = &grouped_trades[offset..offset + count];
            let answer = self.reader.look_up_part(&mut self.nodes, &request, part).await;
            for (index, result) in convert_answer(PATH, answer)? {
                let is_earlier = result.trade().delivery_start < part[index].delivery_start;
                results[indexes[offset + index]] = is_earlier.then_some(result);
            }
            offset += count;
            let is_fast = started_at.elapsed() < TARGET_DURATION;
            let max_count = if is_fast { self.max_count.max(2 * count) } else { count / 2 };
            self.max_count = max_count.clamp(MIN_REQUEST_TRADES, MAX_LOOKUP_IDENTITIES);
        }
        Ok(results)
    }
}

impl ChainReader {
    pub fn create_result_finder(&self) -> ResultFinder<'_> {
        ResultFinder { reader: self, nodes: RecordNodes::new(self), max_count: MIN_REQUEST_TRADES }
    }

    /// Returns, for each of `trades`, the latest final result of its identity if that has an earlier
    /// delivery. Submit such a trade only to reuse its `trade_id` on purpose. It is `None` too while
    /// this member's own confirmation of the identity is pending.
    ///
    /// A result is proven, and its absence is the word of two nodes that keep the permanent record, or
    /// of one if no other answers. Fails if none makes progress within `read_timeout`.
    pub async fn find_earlier_results(
        &self,
        trades: &[&Trade],
    ) -> Result<Vec<Option<ResultHandle>>, ReadError> {
        self.create_result_finder().find_earlier_results(trades).await
    }

    /// Repeats `request` until the claims of at least one node are proven, and for a grace period while
    /// another node has not proven its own.
    async fn look_up_part(
        &self,
        nodes: &mut RecordNodes<'_>,
        request: &LookupRequest,
        trades: &[&Trade],
    ) -> Answer<ProvenIndexes> {
        let json = bytes::Bytes::from(serde_json::to_vec(request).expect("the request is JSON"));
        let mut proven = ProvenIndexes::new();
        let mut deadline = Instant::now() + self.read_timeout();
        let (mut verified_node, mut unproven_nodes) = (None, BTreeSet::new());
        let mut grace_deadline = None;
        loop {
            let min_height = self.refresh_height().await;
            let query = |node| self.fetch_claims(node, json.clone(), trades.len(), min_height);
            let answers = nodes.collect_answers(deadline, query).await;
            let is_earlier =
                |claim: &&RecordedResult| claim.delivery_start < trades[claim.index].delivery_start;
            let claims = answers.iter().flat_map(|(_, claims)| claims);
            let suspected = BTreeSet::from_iter(claims.filter(is_earlier).map(|claim| claim.index));
            let proven_count = proven.len();
            // A node may show an old result of a reused identity, so another's later one is proven too.
            for (node, mut claims) in answers {
                claims.retain(|claim| suspected.contains(&claim.index));
                match self.prove_claims(node, claims, trades, &mut proven).await {
                    Ok(()) => {
                        verified_node = Some(node);
                        unproven_nodes.remove(&node);
                    }
                    Err(error) => {
                        nodes.record_failure(node, error);
                        unproven_nodes.insert(node);
                    }
                }
            }
            if let Some(node) = verified_node {
                let grace_deadline = *grace_deadline.get_or_insert(Instant::now() + GRACE_PERIOD);
                if Instant::now() >= grace_deadline {
                    nodes.overdue_provers.extend(&unproven_nodes);
                }
                if unproven_nodes.is_subset(&nodes.overdue_provers) {
                    return (node, Ok(proven));
                }
                sleep(PROOF_RETRY_DELAY).await;
                continue;
            }
            if proven.len() > proven_count {
                deadline = Instant::now() + self.read_timeout();
            } else if Instant::now() >= deadline {
                return nodes.take_failure();
            }
            self.discover_epochs().await;
        }
    }

    async fn fetch_claims(
        &self,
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
        Ok(results)
    }

    /// Adds those of `claims` to `proven` that are later than what it holds.
    async fn prove_claims(
        &self,
        node: NodeId,
        mut claims: Vec<RecordedResult>,
        trades: &[&Trade],
        proven: &mut ProvenIndexes,
    ) -> Result<(), NodeError> {
        claims.retain(|claim| proven.get(&claim.index).is_none_or(|r| r.height() < claim.height));
        claims.sort_by_key(|claim| (claim.height, claim.leaf_index));
        let blocks = claims.chunk_by(|a, b| a.height == b.height);
        for claims in blocks.flat_map(|claims| claims.chunks(MAX_LEAF_INDEXES)) {
            let mut leaf_indexes = Vec::from_iter(claims.iter().map(|claim| claim.leaf_index));
            leaf_indexes.dedup();
            let request = ResultsRequest { height: claims[0].height, leaf_indexes };
            let fetch = timeout(self.read_timeout(), self.fetch_node_results(node, &request));
            let results = Arc::new(fetch.await.unwrap_or(Err(NodeError::Timeout))?);
            for claim in claims {
                let index = request.leaf_indexes.partition_point(|&leaf| leaf < claim.leaf_index);
                let result = ResultHandle::new(results.clone(), index);
                let (actual, expected) =
                    (result.trade().to_identity(), trades[claim.index].to_identity());
                ProofError::check_field("the identity", &actual, &expected)?;
                ProofError::check_field(
                    "the finality of result",
                    result.outcome().is_final(),
                    true,
                )?;
                proven.insert(claim.index, result);
            }
        }
        Ok(())
    }
}

/// Returns the request for the first of `trades`, which are grouped by their parties, and their number.
fn create_request(trades: &[&Trade], max_count: usize) -> (LookupRequest, usize) {
    let mut groups: Vec<IdentityGroup> = Vec::new();
    let (mut count, mut byte_count) = (0, 0);
    for &&Trade { buyer, seller, ref trade_id, .. } in trades.iter().take(max_count) {
        if byte_count > MAX_REQUEST_BYTES {
            break;
        }
        if groups.last().is_none_or(|group| (group.buyer, group.seller) != (buyer, seller)) {
            groups.push(IdentityGroup { buyer, seller, trade_ids: Vec::new() });
            byte_count += MAX_GROUP_BYTES;
        }
        groups.last_mut().expect("the group exists").trade_ids.push(trade_id.clone());
        // JSON escapes at most every byte, and adds two quotation marks and a comma.
        byte_count += 2 * trade_id.as_str().len() + 3;
        count += 1;
    }
    (LookupRequest { groups }, count)
}
