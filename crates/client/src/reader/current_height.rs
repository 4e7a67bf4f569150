//! Finds a height that is at least that of every block that is already final, with no stored state.
//!
//! A quorum has voted on the certificate of a final block, so every quorum includes an honest
//! validator whose `certified_height` is at least that block's. A validator that reports too great a
//! height is outvoted by the others, and one that reports too small a height changes nothing.

use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use hinterland_types::{Height, NodeId, NodeState, NodeStatus, ProofError, Role};
use tokio::time::{Instant, sleep, timeout};

use super::monitoring::STATUS_PATH;
use super::{ChainReader, convert_answer};
use crate::ReadError;
use crate::failover::Answer;
use crate::transport::NodeError;

const MAX_CONCURRENT_REQUESTS: usize = 256;
const MAX_STATUS_TIMEOUT: Duration = Duration::from_millis(2_500);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl ChainReader {
    /// Makes later reads include every block that is final now, whichever client has seen it. The
    /// first read of a reader does this by itself.
    ///
    /// If no quorum answers, or the chain is stalled, they include every block that any reachable
    /// node can prove.
    pub async fn synchronize_height(&self) -> Result<(), ReadError> {
        convert_answer(STATUS_PATH, self.find_current_height().await)
    }

    /// Makes later reads include what those of `other` do, in place of this reader's own first
    /// synchronization. The readers of one process then ask the validators once in all.
    pub async fn inherit_height(&self, other: &Self) -> Result<(), ReadError> {
        self.raise_verified_height(other.select_min_height().await?);
        self.0.is_synchronized.get_or_init(|| async {}).await;
        Ok(())
    }

    /// Synchronizes the height unless that has been done, and returns the `min_height` of a read.
    pub(crate) async fn select_min_height(&self) -> Result<Height, ReadError> {
        self.0.is_synchronized.get_or_try_init(|| self.synchronize_height()).await?;
        Ok(self.get_verified_height())
    }

    /// For mocks that serve no status.
    #[cfg(test)]
    pub(crate) fn skip_synchronization(self) -> Self {
        self.0.is_synchronized.set(()).expect("the reader is new");
        self
    }

    async fn find_current_height(&self) -> Answer<()> {
        let deadline = Instant::now() + self.read_timeout();
        loop {
            let epoch = self.chain().epoch();
            let answer = match self.verify_quorum_height().await {
                Ok(node) => (node, Ok(())),
                Err(statuses) => self.verify_reported_heights(statuses).await,
            };
            if self.chain().epoch() > epoch {
                continue;
            }
            if answer.1.is_ok() || Instant::now() >= deadline {
                return answer;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Verifies a final block whose height no `certified_height` of some quorum exceeds, and returns
    /// the node that served it. On failure, returns the validators' answers.
    async fn verify_quorum_height(&self) -> Result<NodeId, Vec<Answer<NodeStatus>>> {
        let quorum_size = self.chain().quorum_threshold();
        let mut requests = std::pin::pin!(self.request_statuses(&[Role::Validator]).fuse());
        let mut answers = Vec::new();
        let mut heights = Vec::new();
        loop {
            let target = heights.get(quorum_size - 1).copied();
            // Returns true once a further answer completes the quorum or lowers its height.
            let collect_answers = async {
                while let Some(answer) = requests.next().await {
                    heights.extend(answer.1.as_ref().map(|status| status.certified_height));
                    heights.sort_unstable();
                    answers.push(answer);
                    if heights.get(quorum_size - 1).copied() != target {
                        return true;
                    }
                }
                false
            };
            let Some(target) = target else {
                if collect_answers.await {
                    continue;
                }
                return Err(answers);
            };
            let verification = timeout(self.get_status_timeout() * 2, self.wait_for_block(target));
            tokio::select! {
                true = collect_answers => {}
                result = verification => return result.ok().flatten().ok_or(answers),
            }
        }
    }

    async fn wait_for_block(&self, height: Height) -> Option<NodeId> {
        let height = height.max(self.get_verified_height());
        let path = format!("/v1/blocks/{height}");
        let verify = |response, _| self.verify_block(&response, height);
        let (node, header) = self.query_json_from(height, &path, verify).await;
        if header.ok()?.node_change.is_some() {
            self.refresh_epochs(self.get_status_timeout()).await;
        }
        Some(node)
    }

    /// Verifies the latest block of every node that claims to be ahead. Fails if no node serves reads.
    async fn verify_reported_heights(&self, mut answers: Vec<Answer<NodeStatus>>) -> Answer<()> {
        let other_requests = self.request_statuses(&[Role::Producer, Role::Archive]);
        answers.extend(other_requests.collect::<Vec<_>>().await);
        let get_height = |(node, result): &Answer<NodeStatus>| {
            Some((*node, result.as_ref().ok()?.finalized_height))
        };
        let heights: Vec<_> = answers.iter().filter_map(get_height).collect();
        let verify = |(node, height)| async move {
            if height > self.get_verified_height() {
                // A claim without a proof is ignored.
                let _ = timeout(self.get_status_timeout(), self.fetch_header(node, height)).await;
            }
        };
        stream::iter(heights).for_each_concurrent(MAX_CONCURRENT_REQUESTS, verify).await;
        let answer = answers.into_iter().max_by_key(|(_, result)| result.is_ok());
        let (node, result) = answer.expect("every producer has an api_url");
        (node, result.map(drop))
    }

    /// Asks every node of `roles` once. A node that may not answer reads counts as failed.
    fn request_statuses(&self, roles: &[Role]) -> impl Stream<Item = Answer<NodeStatus>> {
        let request = move |node| async move {
            let status = timeout(self.get_status_timeout(), self.fetch_serving_status(node)).await;
            (node, status.unwrap_or(Err(NodeError::Timeout)))
        };
        let nodes = self.transport().list_nodes(roles, rand::random::<u16>().into());
        stream::iter(nodes).map(request).buffer_unordered(MAX_CONCURRENT_REQUESTS)
    }

    async fn fetch_serving_status(&self, node: NodeId) -> Result<NodeStatus, NodeError> {
        let response = self.fetch_status(node).await?;
        ProofError::check_field("chain_id", response.chain_id, self.chain().id())?;
        let state = response.status.state;
        if state == NodeState::Syncing {
            // A node that has left reports this state.
            self.fetch_epochs(node).await?;
        }
        if !state.may_answer_reads() {
            return Err(NodeError::Transport(format!("the node is {state}")));
        }
        Ok(response.status)
    }

    fn get_status_timeout(&self) -> Duration {
        MAX_STATUS_TIMEOUT.min(self.read_timeout() / 2)
    }
}
