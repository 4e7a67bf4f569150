//! Searches the nodes' stored blocks for final results that no trade index returns.
//!
//! A result has a proof, and its absence has none. So a range of heights is confirmed only by f + 1
//! validators, by all of at least two archives, or by a party's proven feed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hinterland_api_types::{
    ErrorCode, MAX_PAGE_BLOCKS, ResultsRequest, SearchRequest, SearchResponse, TradeQuery,
};
use hinterland_client_core::quorum::{Quorum, QuorumRead};
use hinterland_types::{Height, Name, NodeId, Role, VerifiedResults};
use tokio::time::{sleep, timeout};

use super::query::HISTORY_ROLES;
use super::{ChainReader, convert_answer};
use crate::failover::{Answer, HEDGE_DELAY, REQUEST_TIMEOUT, run_until_silent};
use crate::transport::{NodeError, Payload};
use crate::{Credentials, FeedError, ReadError, ResultHandle};

const PATH: &str = "/v1/results/search";
/// How long the nodes search before the feed is read too.
const FEED_DELAY: Duration = Duration::from_secs(1);

/// The queries share [`TradeQuery::select_party`]. Cancellation loses no progress.
pub(crate) struct ResultSearch<'a> {
    reader: &'a ChainReader,
    queries: &'a [TradeQuery],
    heights: Range<u64>,
    scope: ResultScope,
    progress: Mutex<Progress>,
}

/// Whose results a search must find. A party's feed has all but the other party's withdrawals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResultScope {
    OwnFeed,
    BothParties,
}

struct Progress {
    /// The latest verified match of each query.
    results: Vec<Option<ResultHandle>>,
    /// The lowest height that each node claims to have searched.
    node_heights: BTreeMap<NodeId, u64>,
    feed_height: u64,
    timed_out_nodes: BTreeSet<NodeId>,
}

impl<'a> ResultSearch<'a> {
    pub fn new(reader: &'a ChainReader, queries: &'a [TradeQuery], heights: Range<u64>) -> Self {
        let results = vec![None; queries.len()];
        let (node_heights, timed_out_nodes) = Default::default();
        let progress =
            Progress { results, node_heights, feed_height: heights.end, timed_out_nodes };
        Self { reader, queries, heights, scope: ResultScope::OwnFeed, progress: progress.into() }
    }

    pub fn with_scope(self, scope: ResultScope) -> Self {
        Self { scope, ..self }
    }

    /// Asks one node at a time until one has searched all heights. Its proofs decide the queries that
    /// have a delivery, so that no other node has to send them.
    pub async fn query_single_node(&self, received_bytes: Arc<AtomicUsize>) {
        let lock_node = || self.reader.0.search_node.lock().expect("no holder of the node panics");
        // It is taken, so that a node whose search fails or is cancelled is not preferred again.
        let preferred_node = lock_node().take();
        let mut nodes = self.reader.list_nodes(&HISTORY_ROLES, rand::random::<u16>().into());
        nodes.sort_by_key(|&node| Some(node) != preferred_node);
        for node in nodes {
            if self.query_node(node, received_bytes.clone()).await.is_ok() {
                *lock_node() = Some(node);
                return;
            }
        }
    }

    /// Decides every query, however long that takes. Fails only if no node can complete the search
    /// and one refuses the credentials, as after the revocation of an agent.
    pub async fn run_to_completion(&self) -> Result<(), ReadError> {
        let query_nodes = async {
            loop {
                match self.run_round().await {
                    (node, Err(error)) if is_forbidden(&error) => {
                        return convert_answer(
                            PATH,
                            (node, Err(NodeError::Unconfirmed(error.into()))),
                        );
                    }
                    (node, Err(error)) => tracing::warn!(%node, %error, "a search is incomplete"),
                    (_, Ok(())) => return Ok(()),
                }
                self.reader.discover_epochs().await;
            }
        };
        tokio::select! {
            result = query_nodes => result,
            Some(()) = self.scan_feed() => Ok(()),
        }
    }

    /// Returns the latest result of each query that has been found so far.
    pub fn list_results(&self) -> Vec<Option<ResultHandle>> {
        self.lock_progress().results.clone()
    }

    /// Returns the height from which on no result is hidden.
    pub fn get_confirmed_height(&self) -> u64 {
        let progress = self.lock_progress();
        let find_height = |quorum| {
            let answers = progress.node_heights.iter().map(|(&node, &height)| (node, height));
            Some(QuorumRead::from_answers(quorum, answers).find_upper_bound()?.0)
        };
        let quorums = [
            Quorum::with_honest_validator(&self.reader.chain()),
            Quorum::of_archives(self.reader.list_archives()),
        ];
        quorums.into_iter().filter_map(find_height).fold(progress.feed_height, u64::min)
    }

    pub fn is_complete(&self) -> bool {
        self.list_open_queries(self.get_confirmed_height()).is_empty()
    }

    /// Returns the queries that a search down to `height` leaves undecided.
    fn list_open_queries(&self, height: u64) -> Vec<TradeQuery> {
        let progress = self.lock_progress();
        let is_open = |(query, result): &(&TradeQuery, &Option<ResultHandle>)| {
            let is_latest =
                |r: &ResultHandle| query.delivery_start.is_some() || r.height().0 >= height;
            height > self.heights.start && !result.as_ref().is_some_and(is_latest)
        };
        self.queries.iter().zip(&progress.results).filter(is_open).map(|q| q.0.clone()).collect()
    }

    /// Lets each node continue until it fails. Faulty validators cannot occupy all f + 1 requests.
    async fn run_round(&self) -> Answer<()> {
        let list_nodes = |role| self.reader.list_nodes(&[role], rand::random::<u16>().into());
        let (archives, validators) = (list_nodes(Role::Archive), list_nodes(Role::Validator));
        let mut answer = (NodeId::new(Role::Validator, 0), Err(NodeError::Timeout));
        let query_nodes = |nodes: Vec<NodeId>, max_count| {
            let query = |node| async move { (node, self.query_node(node, Arc::default()).await) };
            stream::iter(nodes).map(query).buffer_unordered(max_count)
        };
        let quorum = Quorum::with_honest_validator(&self.reader.chain());
        let validators = query_nodes(validators, quorum.size());
        let mut answers = stream::select(query_nodes(archives, usize::MAX), validators);
        while !self.is_complete() {
            match answers.next().await {
                Some((node, Err(error))) => answer = (node, Err(error)),
                Some(_) => {}
                None => return answer,
            }
        }
        (answer.0, Ok(()))
    }

    /// Requests the pages of `node` until it has decided every query.
    async fn query_node(
        &self,
        node: NodeId,
        received_bytes: Arc<AtomicUsize>,
    ) -> Result<(), NodeError> {
        loop {
            let end = *self.lock_progress().node_heights.entry(node).or_insert(self.heights.end);
            let trades = self.list_open_queries(end);
            if trades.is_empty() {
                return Ok(());
            }
            let (from_height, end_height) = (Height(self.heights.start), Height(end));
            let request = SearchRequest { trades, from_height, end_height };
            let page = run_until_silent(received_bytes.clone(), self.fetch_page(node, request));
            let page = self.serialize_after_timeout(node, page).await;
            if let Err(error) = &page {
                self.reader.follow_epochs(node, error).await;
            }
            let end_height = page?;
            self.lock_progress().node_heights.insert(node, end_height.0);
        }
    }

    /// Concurrent uploads can all time out on a slow link, so the later requests to a node that has
    /// timed out run one at a time. Each delays the next by at most `REQUEST_TIMEOUT`.
    async fn serialize_after_timeout<T>(
        &self,
        node: NodeId,
        request: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let mut request = std::pin::pin!(request);
        if self.lock_progress().timed_out_nodes.contains(&node) {
            let _guard = self.reader.0.search_retry_lock.lock().await;
            if let Ok(result) = timeout(REQUEST_TIMEOUT, &mut request).await {
                return result;
            }
        }
        let result = request.await;
        if let Err(NodeError::Timeout) = result {
            self.lock_progress().timed_out_nodes.insert(node);
        }
        result
    }

    /// Records the results of one page, and returns its `end_height`.
    async fn fetch_page(&self, node: NodeId, request: SearchRequest) -> Result<Height, NodeError> {
        let payload = Payload::Json(serde_json::to_vec(&request).expect("it is JSON").into());
        let (transport, token) = (self.reader.transport(), self.reader.create_token());
        let body = transport.send_request(node, PATH, token.as_ref(), payload).await?;
        let SearchResponse { end_height, blocks, .. } = transport.decode_json(body).await?;
        if end_height >= request.end_height {
            return Err(NodeError::from_malformed("end_height does not decrease"));
        }
        for block in blocks {
            self.record_results(block.verify(&self.reader.chain())?.into());
        }
        Ok(end_height)
    }

    fn record_results(&self, results: Arc<VerifiedResults>) {
        for (query, latest) in self.queries.iter().zip(&mut self.lock_progress().results) {
            let index = results.results().iter().rposition(|r| query.matches_result(r.as_result()));
            // One block can expire an identity's terms and settle its next ones.
            if let Some(result) = index.map(|index| ResultHandle::new(results.clone(), index))
                && latest.as_ref().is_none_or(|latest| latest.location() < result.location())
            {
                *latest = Some(result);
            }
        }
    }

    /// Completes the search of a party while an archive is down or there is none, because validators
    /// search slowly and may have pruned the blocks. Returns `None` for any other reader, or after a restore.
    async fn scan_feed(&self) -> Option<()> {
        let &Credentials::Key { name, .. } = self.reader.credentials() else { return None };
        let admission_height = self.reader.get_directory().find_participant(name)?.admission_height;
        if self.scope == ResultScope::BothParties || self.queries[0].select_party(name) != name {
            return None;
        }
        sleep(FEED_DELAY).await;
        while !self.is_complete() {
            let end = self.get_confirmed_height();
            let start = end.saturating_sub(MAX_PAGE_BLOCKS as u64).max(self.heights.start);
            match self.read_feed(name, start.max(admission_height.0 + 1)..end).await {
                Ok(()) => self.lock_progress().feed_height = start,
                Err(FeedError::Read(_)) => sleep(HEDGE_DELAY).await,
                Err(FeedError::CursorMismatch(_) | FeedError::Contradiction(_)) => return None,
            }
        }
        Some(())
    }

    async fn read_feed(&self, name: Name, heights: Range<u64>) -> Result<(), FeedError> {
        let mut height = Height(heights.start - 1);
        while height.next().0 < heights.end {
            for mut block in
                self.reader.read_feed_page(name, self.reader.create_cursor(height)).await?
            {
                height = block.height;
                block
                    .results
                    .retain(|r| self.queries.iter().any(|q| q.matches_result(r.as_result())));
                // A page keeps no finality proof of the block.
                let leaf_indexes = Vec::from_iter(block.results.iter().map(|r| r.leaf_index));
                if !leaf_indexes.is_empty() {
                    let request = ResultsRequest { height, leaf_indexes };
                    let answer = self.reader.fetch_results(&request).await;
                    self.record_results(convert_answer("/v1/results", answer)?.into());
                }
            }
        }
        Ok(())
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("no holder of the progress panics")
    }
}

fn is_forbidden(error: &NodeError) -> bool {
    matches!(error, NodeError::Refused(response) if response.code == ErrorCode::Forbidden)
}

#[cfg(test)]
mod tests;
