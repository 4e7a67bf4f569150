//! Finds a height that is at least that of every block that is already final, with no stored state.
//!
//! A quorum has voted on the certificate of a final block, so every quorum includes an honest
//! validator whose `certified_height` is at least that block's. A validator that reports too great a
//! height is outvoted by the others, and one that reports too small a height changes nothing.
//!
//! A height counts only with its epoch. The quorum that has signed a restore no longer reports an earlier
//! epoch, so the reader learns of the restore before it accepts an abandoned block of that height.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};
use hinterland_api_types::{CursorMismatch, FeedCursor, StatusResponse};
use hinterland_client_core::quorum::{Quorum, QuorumRead};
use hinterland_types::{
    BlockHeader, Chain, Epoch, Height, NodeId, NodeStatus, ProofError, Role, Timestamp,
};
use tokio::time::{Instant, sleep, timeout};

use super::monitoring::STATUS_PATH;
use super::status_pacer::StatusPacer;
use super::{ChainReader, convert_answer};
use crate::ReadError;
use crate::failover::{Answer, MAX_CONCURRENT_REQUESTS};
use crate::transport::NodeError;

/// The timeout of the first round. It doubles with each round, for a slow link.
const MAX_STATUS_TIMEOUT: Duration = Duration::from_millis(2_500);
const MAX_TIMEOUT_FACTOR: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A reader whose latest block and latest synchronization are older asks the validators again.
const MAX_HEIGHT_AGE: Duration = Duration::from_secs(2);
/// The interval doubles during a stall, in which every client makes these checks.
const RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(8);

/// The latest answer of each validator of `epoch`.
struct StatusAnswers {
    epoch: Epoch,
    heights: QuorumRead<Height>,
    clock_leads_ms: QuorumRead<u64>,
}

impl StatusAnswers {
    fn new(chain: &Chain) -> Self {
        let quorum = Quorum::with_honest_signer(chain);
        let heights = QuorumRead::new(quorum.clone());
        Self { epoch: chain.epoch(), heights, clock_leads_ms: QuorumRead::new(quorum) }
    }
}

impl ChainReader {
    /// Makes later reads include every block that is final now, whichever client has seen it. The
    /// first read of a reader does this by itself.
    ///
    /// Fails unless a quorum answers within `read_timeout` with a height that is final, because a
    /// stall cannot be told from a chain that continues without the nodes that answer.
    pub async fn synchronize_height(&self) -> Result<(), ReadError> {
        let deadline = Instant::now() + self.read_timeout();
        let min_timeout = self.get_status_timeout();
        let mut status_timeout = min_timeout;
        // On a lossy link, no single round may get the answers of a quorum.
        let mut answers = StatusAnswers::new(&self.chain());
        loop {
            let result = self.complete_statuses(status_timeout, &mut answers).await;
            let time_left = deadline.saturating_duration_since(Instant::now());
            if result.is_ok() || time_left.is_zero() || self.find_contradiction().is_some() {
                return result.map(drop);
            }
            status_timeout = (2 * status_timeout).min(time_left / 2);
            status_timeout = status_timeout.clamp(min_timeout, MAX_TIMEOUT_FACTOR * min_timeout);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Makes later reads include what those of `other` do, in place of this reader's own first
    /// synchronization. The readers of one process then ask the validators once in all.
    pub async fn inherit_height(&self, other: &Self) -> Result<(), ReadError> {
        self.set_min_height(other.select_min_height().await?);
        self.epochs().advance_to(other.chain());
        *self.0.refreshed_at.lock().await = Some(Instant::now());
        Ok(())
    }

    /// Makes later reads answer at or above `height` even if no quorum answers, as in a stall. They
    /// may then lack later blocks.
    pub fn set_min_height(&self, height: Height) {
        self.raise_verified_height(height);
        self.0.has_min_height.store(true, Ordering::Release);
    }

    /// Returns whether a synchronization has succeeded, or the caller has supplied a height.
    pub fn has_min_height(&self) -> bool {
        self.0.has_min_height.load(Ordering::Acquire)
    }

    /// Returns a height that no block exceeds which is final now, because a slot has at most one block.
    /// It needs no request, so it also holds while the reader is cut off.
    pub fn compute_max_height(&self) -> Height {
        let block_time = Timestamp(self.0.latest_block_time_ms.load(Ordering::Relaxed));
        let now = Timestamp::now().max(Timestamp(0) + self.read_clock().estimate);
        let [last_slot, slot] = [block_time, now].map(|time| self.chain().get_slot_at(time).0);
        Height(self.get_verified_height().0 + slot.saturating_sub(last_slot))
    }

    /// Returns the least age of the latest verified block, whatever the system clock says.
    pub fn get_block_age(&self) -> Duration {
        let block_time = Duration::from_millis(self.0.latest_block_time_ms.load(Ordering::Relaxed));
        self.read_clock().lower_bound.saturating_sub(block_time)
    }

    /// Returns the `min_height` of a read of current state.
    pub(crate) async fn select_min_height(&self) -> Result<Height, ReadError> {
        if self.has_min_height() {
            return Ok(self.refresh_height().await);
        }
        self.0.is_synchronized.get_or_try_init(|| self.synchronize_height()).await?;
        *self.0.refreshed_at.lock().await = Some(Instant::now());
        Ok(self.get_verified_height())
    }

    /// Tries once to synchronize unless the verified height is recent, and returns that height. An
    /// idle reader thereby leaves a node that is cut off or removed.
    pub(crate) async fn refresh_height(&self) -> Height {
        let block_time = Duration::from_millis(self.0.latest_block_time_ms.load(Ordering::Relaxed));
        let max_age = MAX_HEIGHT_AGE + self.chain().parameters().block_interval();
        let is_behind = self.0.has_unproven_height.swap(false, Ordering::Relaxed);
        if is_behind
            || !self.has_min_height()
            || self.read_clock().lower_bound > block_time + max_age
        {
            let mut refreshed_at = self.0.refreshed_at.lock().await;
            if is_behind || refreshed_at.is_none_or(|instant| instant.elapsed() > MAX_HEIGHT_AGE) {
                let _ = self.find_current_height(self.get_status_timeout()).await;
                *refreshed_at = Some(Instant::now());
            }
        }
        self.get_verified_height()
    }

    /// Returns once a quorum shows that the chain is below the block of `cursor`, which was final.
    pub(crate) async fn wait_for_restore(&self, cursor: impl Fn() -> FeedCursor) -> CursorMismatch {
        let status_timeout = self.get_status_timeout();
        let mut interval = RESTORE_CHECK_INTERVAL;
        loop {
            let earlier = cursor();
            sleep(rand::random_range(interval..interval * 3 / 2)).await;
            if earlier.height == Height(0) || cursor() != earlier {
                interval = RESTORE_CHECK_INTERVAL;
                continue;
            }
            interval = MAX_RESTORE_CHECK_INTERVAL.min(2 * interval);
            // Asking one validator first spares the others in a stall.
            let nodes =
                self.transport().list_nodes(&[Role::Validator], rand::random::<u16>().into());
            if let Some(&node) = nodes.first()
                && let Ok(Ok(StatusResponse { status, .. })) =
                    timeout(status_timeout, self.fetch_serving_status(node)).await
                && status.certified_height < earlier.height
                && self.find_current_height(status_timeout).await.is_ok_and(|h| h < earlier.height)
            {
                return earlier.create_mismatch();
            }
        }
    }

    /// For mocks that serve no status.
    #[cfg(test)]
    pub(crate) fn skip_synchronization(self) -> Self {
        self.set_min_height(Height(0));
        *self.0.refreshed_at.try_lock().unwrap() = Some(Instant::now() + Duration::from_hours(1));
        self
    }

    /// Asks the validators once in each epoch that it learns of. The result is below the verified
    /// height at the start only if a restore has removed blocks.
    pub(crate) async fn find_current_height(
        &self,
        status_timeout: Duration,
    ) -> Result<Height, ReadError> {
        self.complete_statuses(status_timeout, &mut StatusAnswers::new(&self.chain())).await
    }

    /// Like [`Self::find_current_height`], for the time at which `answers` was empty.
    async fn complete_statuses(
        &self,
        status_timeout: Duration,
        answers: &mut StatusAnswers,
    ) -> Result<Height, ReadError> {
        loop {
            let epoch = self.chain().epoch();
            let started_at = Instant::now();
            let answer =
                self.query_trusted_chain(self.verify_quorum_height(status_timeout, answers)).await;
            let is_link_fast = answer.1.is_ok() && started_at.elapsed() < status_timeout;
            self.0.is_link_fast.store(is_link_fast, Ordering::Relaxed);
            if answer.1.is_err()
                && self.chain().epoch() == epoch
                && self.find_contradiction().is_none()
            {
                self.refresh_epochs(status_timeout).await;
            }
            if self.chain().epoch() == epoch {
                return convert_answer(STATUS_PATH, answer).inspect(|&h| self.set_min_height(h));
            }
        }
    }

    /// Verifies a final block whose height no `certified_height` of some quorum exceeds.
    async fn verify_quorum_height(
        &self,
        status_timeout: Duration,
        answers: &mut StatusAnswers,
    ) -> Answer<Height> {
        let chain = self.chain();
        if answers.epoch != chain.epoch() {
            *answers = StatusAnswers::new(&chain);
        }
        let StatusAnswers { heights, clock_leads_ms, .. } = answers;
        let quorum_size = heights.quorum().size();
        // The previous epoch's quorum finalized the start block, so this epoch's quorum may lack it.
        let min_height = chain.start_block().height.max(Height(1));
        let mut requests = std::pin::pin!(self.request_statuses(status_timeout).fuse());
        let mut failure = (
            NodeId::new(Role::Validator, 0),
            "the other validators are silent or share an api_url".to_owned(),
        );
        let (node, cause) = loop {
            let target = heights.find_upper_bound();
            // Returns true once a further answer completes the quorum or lowers its height.
            let collect_answers = async {
                while self.chain().epoch() == chain.epoch()
                    && let Some((node, result)) = requests.next().await
                {
                    match result {
                        Ok(StatusResponse { status, time_ms, .. }) => {
                            heights.record_answer(node, status.certified_height.max(min_height));
                            let lead_ms = Timestamp::now().0.saturating_sub(time_ms.0);
                            clock_leads_ms.record_answer(node, lead_ms);
                        }
                        Err(error) => failure = (node, error.to_string()),
                    }
                    if heights.find_upper_bound().map(|entry| entry.0) != target.map(|t| t.0) {
                        return true;
                    }
                }
                false
            };
            let Some((height, node)) = target else {
                if collect_answers.await {
                    continue;
                }
                let ((node, error), count) = (failure, heights.count_answers());
                break (
                    node,
                    format!("{error}; {count} of the {quorum_size} required validators answered"),
                );
            };
            let header = tokio::select! {
                true = collect_answers => continue,
                header = timeout(status_timeout * 2, self.wait_for_block(height)) => header,
            };
            match header {
                // Only the next epoch's validators know how far the chain has continued.
                Ok(Ok(header)) if header.node_change.is_some() && header.epoch == chain.epoch() => {
                    break (
                        node,
                        format!("epoch {} has ended, and no node has its proof", header.epoch),
                    );
                }
                Ok(Ok(_)) => {
                    let lead_ms = clock_leads_ms.find_median().expect("a quorum has answered");
                    self.0.clock_lead_ms.store(lead_ms, Ordering::Relaxed);
                    return (node, Ok(height));
                }
                _ => break (node, format!("certified_height {height} is not final on any node")),
            }
        };
        (node, Err(NodeError::UnknownHeight(cause)))
    }

    /// Waits at most `read_timeout` for the final block at `height`.
    pub async fn wait_for_block(&self, height: Height) -> Result<BlockHeader, ReadError> {
        let path = &format!("/v1/blocks/{height}?min_height={height}");
        let query = |node| async move {
            self.verify_block(&self.transport().get_json(node, path, None).await?, height)
        };
        convert_answer(path, self.query_preferred_nodes(query).await)
    }

    /// Asks every validator once. One that may not answer reads counts as failed. The stream ends
    /// after `status_timeout` or more without any answer, so the requests can share a slow link.
    fn request_statuses(
        &self,
        status_timeout: Duration,
    ) -> impl Stream<Item = Answer<StatusResponse>> {
        let request = move |node| async move {
            let sent_at = Instant::now();
            let status = timeout(self.read_timeout(), self.fetch_serving_status(node)).await;
            (node, status.unwrap_or(Err(NodeError::Timeout)), sent_at.elapsed())
        };
        let nodes = self.list_nodes(&[Role::Validator], rand::random::<u16>().into());
        // Silent validators must not occupy all requests.
        let max_count = MAX_CONCURRENT_REQUESTS.max(2 * self.chain().fault_threshold());
        let pacer = StatusPacer::new(status_timeout, self.0.is_link_fast.load(Ordering::Relaxed));
        let state = (nodes, FuturesUnordered::new(), pacer);
        stream::unfold(state, move |(mut nodes, mut requests, mut pacer)| async move {
            let count = pacer.take_requests(nodes.len().min(max_count - requests.len()));
            requests.extend(nodes.drain(..count).map(request));
            let (node, status, latency) =
                timeout(pacer.get_timeout(), requests.next()).await.ok()??;
            pacer.record_answer(status.is_ok().then_some(latency));
            Some(((node, status), (nodes, requests, pacer)))
        })
    }

    async fn fetch_serving_status(&self, node: NodeId) -> Result<StatusResponse, NodeError> {
        let response = self.fetch_status(node).await?;
        let chain = self.chain();
        ProofError::check_field("chain_id", response.chain_id, chain.id())?;
        let NodeStatus { name, state, .. } = response.status;
        // An edited genesis file may give one validator the endpoint of another.
        let [asked_url, own_url] = [node, name].map(|node| self.transport().find_base_url(node));
        if name.role != node.role || chain.get_node(name).is_none() || asked_url != own_url {
            ProofError::check_field("name", name, node)?;
        }
        if response.epoch > chain.epoch() && self.confirm_reported_epoch(node, response.epoch) {
            self.fetch_epochs_up_to(node, response.epoch).await?;
        }
        ProofError::check_field("epoch", response.epoch, self.chain().epoch())?;
        if !state.may_answer_reads() {
            return Err(NodeError::Transport(format!("the node is {state}")));
        }
        Ok(response)
    }

    /// Records the epoch of `node`, and returns whether f + 1 validators report it. One alone may have
    /// missed a restore that abandons it.
    fn confirm_reported_epoch(&self, node: NodeId, epoch: Epoch) -> bool {
        let (chain, reported) =
            (self.chain(), &mut self.0.trust.lock_observations().reported_epochs);
        reported.insert(node, epoch);
        let validators = chain.iter_node_ids(Role::Validator);
        validators.filter(|node| reported.get(node) == Some(&epoch)).count()
            > chain.fault_threshold()
    }

    pub(crate) fn get_status_timeout(&self) -> Duration {
        MAX_STATUS_TIMEOUT.min(self.read_timeout() / 2)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hinterland_client_core::testing::{create_ledger, create_session, finalize_results};
    use hinterland_types::Slot;
    use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::mock_node::{connect_to_nodes, encode_block, encode_status};
    use crate::{ClientOptions, Credentials};

    /// The connections share a link, on which each needs 3 kB for a handshake and a status. All times
    /// are a tenth of those at 100 kbit/s with the default `read_timeout`.
    #[tokio::test]
    async fn first_read_of_100_validators_succeeds_on_a_slow_link() {
        let fixture = Fixture::new(&FixtureConfig { validator_count: 100, ..Default::default() });
        let (chain, mut ledger) = (fixture.chain.clone(), create_ledger(&fixture));
        let session = (get_utility_name(0), create_session().id, false);
        let block = finalize_results(&fixture, &mut ledger, (Slot(1), 0, 0), &[], session);
        let status = String::from_utf8(encode_status(&chain, Height(1))).unwrap();
        let respond = move |node: NodeId, path: &str| match path {
            STATUS_PATH => (200, status.replace("producer-0", &node.to_string()).into()),
            _ => (200, encode_block(&block.finality_proof)),
        };
        let mock =
            connect_to_nodes(chain.clone(), Duration::ZERO, Default::default(), respond).await;
        let mock_url = mock.transport().list_known_urls().pop_first().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            let link = Arc::new(tokio::sync::Mutex::new(()));
            while let Ok((mut client, _)) = listener.accept().await {
                let (link, address) =
                    (link.clone(), mock_url.split('/').nth(2).unwrap().to_owned());
                tokio::spawn(async move {
                    for _kilobyte in 0..3 {
                        let _guard = link.lock().await;
                        sleep(Duration::from_millis(8)).await;
                    }
                    let mut node = TcpStream::connect(address).await?;
                    tokio::io::copy_bidirectional(&mut client, &mut node).await
                });
            }
        });
        let nodes = Role::ALL.into_iter().flat_map(|role| chain.iter_node_ids(role));
        let endpoints = nodes.map(|node| (node, format!("{url}/{node}"))).collect();
        let options =
            ClientOptions { endpoints, read_timeout: Duration::from_secs(1), ..Default::default() };
        let reader = ChainReader::new(chain, Credentials::Anonymous, &options).unwrap();
        reader.synchronize_height().await.unwrap();
    }
}
