//! Follows the participant's results height by height, and changes node when one fails or lags.

mod frames;
mod nearest;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hinterland_api_types::{ErrorCode, FeedCursor, StatusResponse};
use hinterland_types::{
    CompactResults, Height, Name, NodeId, ProofError, Role, Timestamp, VerifiedResults,
};
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use self::frames::{FrameStream, SILENCE_TIMEOUT};
use self::nearest::{NearestNodes, RoundTrips};
use crate::clock::get_slot_time;
use crate::session::Session;
use crate::transport::{NodeError, Payload};
use crate::{ChainReader, SubmitError};

const FEED_ROLES: [Role; 3] = [Role::Producer, Role::Validator, Role::Archive];
/// The time after a slot's start from which other nodes are asked whether they have its block, if
/// all are at one site, and the first interval between those requests.
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LAG_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// This many requests per block go to probed nodes, which need no new connection. The interval
/// grows after every such number of requests.
const PROBED_CHECK_COUNT: u32 = 4;
/// How much later than another node the feed's node may deliver a block. It doubles after each
/// change of node, so that blocks that take every node long to prove do arrive.
const MIN_LAG_TOLERANCE: Duration = Duration::from_millis(50);
const MAX_LAG_TOLERANCE: Duration = Duration::from_secs(2);
const RECONNECT_DELAY_STEP: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A first block that is older than this may come from a stale node.
const MAX_START_AGE: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout of the search for a first block doubles, so that it gets past many silent nodes.
const MIN_START_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_START_TIMEOUT: Duration = Duration::from_secs(16);
/// The timeout of a request grows by its base after this many timeouts, so a few silent nodes do not
/// slow the failover.
const TIMEOUTS_PER_INCREASE: u32 = 8;
const MAX_TIMEOUT_FACTOR: u32 = 4;

pub(crate) struct FeedBlock {
    pub results: Arc<VerifiedResults>,
    pub verified_at: Instant,
}

pub(crate) struct Feed {
    reader: ChainReader,
    participant: Name,
    session: Arc<Session>,
    /// Whether a confirmation has been pending. Its result is then among the participant's others.
    needs_other_results: bool,
    nearest: NearestNodes,
    sender: mpsc::Sender<FeedBlock>,
    /// The producers, starting at one that depends on the participant, then the other nodes.
    nodes: Vec<NodeId>,
    next_height: Height,
    /// The last block that was sent.
    cursor: FeedCursor,
    /// The earliest timestamp that the block at `next_height` can have.
    next_slot_time: Duration,
    lag_tolerance: Duration,
    failure_count: u32,
    /// The requests that have timed out since the last block.
    timeout_count: u32,
    /// Exceeds the time that opening the feed took, which is at least one round trip.
    round_trip_timeout: Duration,
}

fn get_first_index(reader: &ChainReader, participant: Name) -> usize {
    reader.get_directory().find_participant_index(participant).unwrap_or(0)
}

fn list_feed_nodes(reader: &ChainReader, participant: Name) -> Vec<NodeId> {
    reader.transport().list_nodes(&FEED_ROLES, get_first_index(reader, participant))
}

impl Feed {
    pub fn new(
        reader: ChainReader,
        participant: Name,
        session: Arc<Session>,
        round_trips: RoundTrips,
        sender: mpsc::Sender<FeedBlock>,
    ) -> Self {
        Self {
            nodes: list_feed_nodes(&reader, participant),
            reader,
            participant,
            session,
            needs_other_results: false,
            nearest: NearestNodes::new(round_trips),
            sender,
            next_height: Height(0),
            cursor: FeedCursor::default(),
            next_slot_time: Duration::ZERO,
            lag_tolerance: MIN_LAG_TOLERANCE,
            failure_count: 0,
            timeout_count: 0,
            round_trip_timeout: SILENCE_TIMEOUT,
        }
    }

    /// Sends every block from a recent one onward, until the task is cancelled, the key is rotated or
    /// the chain no longer contains the last block. Returns the error for later submissions.
    pub async fn run(mut self) -> SubmitError {
        let (start_node, start_height) = self.find_start().await;
        self.refresh_nodes();
        let mut node_index = self.nodes.iter().position(|&node| node == start_node).unwrap_or(0);
        let reader = self.reader.clone();
        let directory = self.reader.get_directory();
        let entry =
            directory.find_participant(self.participant).expect("the client has checked its name");
        self.next_height = start_height.max(entry.admission_height.next());
        loop {
            let first_height = self.next_height;
            let node = self.nodes[node_index];
            let result = self.follow_node(node_index).await;
            self.nearest.remove_node(node);
            node_index = match result {
                Ok(faster_index) => {
                    self.lag_tolerance = MAX_LAG_TOLERANCE.min(2 * self.lag_tolerance);
                    faster_index
                }
                Err(NodeError::CursorMismatch(error)) => {
                    tracing::error!(%node, %error, "the feed cannot continue");
                    return SubmitError::ChainRestored;
                }
                Err(error) => {
                    tracing::debug!(%node, %error, "the feed failed");
                    let _ = self.await_request(reader.follow_epochs(node, &error)).await;
                    if self.is_key_rotated(&error).await {
                        return SubmitError::KeyRotated { name: self.participant };
                    }
                    if self.failure_count > 0 {
                        sleep(MAX_RECONNECT_DELAY.min(RECONNECT_DELAY_STEP * self.failure_count))
                            .await;
                    }
                    self.failure_count = self.failure_count.saturating_add(1);
                    // After a fallback node has served the feed, the producers get another attempt.
                    let is_fallback = node.role != Role::Producer;
                    if let Some(&index) = self.nearest.list_nearest(&self.nodes).first() {
                        index
                    } else if is_fallback && self.next_height > first_height {
                        0
                    } else {
                        (node_index + 1) % self.nodes.len()
                    }
                }
            };
            if self.refresh_nodes() {
                node_index = 0;
            }
        }
    }

    /// Returns whether a new epoch has changed the nodes.
    fn refresh_nodes(&mut self) -> bool {
        let nodes = list_feed_nodes(&self.reader, self.participant);
        !nodes.is_empty() && std::mem::replace(&mut self.nodes, nodes) != self.nodes
    }

    /// Applies the timeout of a request. It grows while requests time out and no block arrives, or
    /// else a distant client would never connect.
    async fn await_request<T>(&mut self, request: impl Future<Output = T>) -> Result<T, NodeError> {
        let base = SILENCE_TIMEOUT + 4 * self.reader.chain().parameters().network_delay();
        let factor = MAX_TIMEOUT_FACTOR.min(1 + self.timeout_count / TIMEOUTS_PER_INCREASE);
        let result = timeout(base * factor, request).await;
        self.timeout_count = self.timeout_count.saturating_add(result.is_err().into());
        result.map_err(|_| NodeError::Timeout)
    }

    /// One node's refusal of a token is only a hint.
    async fn is_key_rotated(&mut self, error: &NodeError) -> bool {
        let reader = self.reader.clone();
        matches!(error, NodeError::Refused(refusal) if refusal.code == ErrorCode::Unauthenticated)
            && matches!(
                self.await_request(reader.is_key_valid(reader.get_verified_height())).await,
                Ok(Ok(false))
            )
    }

    /// Returns a node and the height of a final block that it has. Any final block is a correct
    /// start, and a recent one avoids a long catch-up. If none is recent, the start is the highest
    /// one known when f + 1 validators have answered or the query has timed out.
    async fn find_start(&self) -> (NodeId, Height) {
        let reader = &self.reader;
        let chain = self.reader.chain();
        let max_age = MAX_START_AGE + chain.parameters().block_interval();
        let highest = Mutex::new(None);
        let lock_highest = || highest.lock().expect("no holder of the start panics");
        let query = async |node| {
            let header = reader.fetch_latest_header(node).await?;
            let mut highest = lock_highest();
            if highest.is_none_or(|(_, height)| height < header.height) {
                *highest = Some((node, header.height));
            }
            let age_ms = Timestamp::now().0.abs_diff(chain.get_slot_start(header.slot).0);
            if Duration::from_millis(age_ms) > max_age {
                Err(NodeError::MayBeStale)
            } else {
                Ok(())
            }
        };
        let first_index = get_first_index(reader, self.participant);
        let mut total_timeout = MIN_START_TIMEOUT;
        loop {
            let (node, result) =
                reader.query_roles(&FEED_ROLES, first_index, total_timeout, query).await;
            if let Some(start) = *lock_highest() {
                return start;
            }
            tracing::debug!(%node, ?result, "no node has a final block");
            total_timeout = MAX_START_TIMEOUT.min(2 * total_timeout);
            sleep(MAX_RECONNECT_DELAY).await;
        }
    }

    /// Follows one node until it fails, or returns the index of a node that is ahead or nearer.
    async fn follow_node(&mut self, node_index: usize) -> Result<usize, NodeError> {
        let reader = self.reader.clone();
        let node = self.nodes[node_index];
        let height = self.next_height;
        let session = self.session.id;
        let complete = self.needs_other_results;
        let token = reader.create_token();
        let path = format!("/v1/feed?from_height={height}&session={session}&complete={complete}");
        let request = reader.transport().send_request(node, &path, token.as_ref(), Payload::None);
        let sent_at = Instant::now();
        let body = self.await_request(request).await??;
        self.round_trip_timeout = SILENCE_TIMEOUT.max(sent_at.elapsed() * 3 / 2);
        let mut stream = FrameStream::new(body, reader.epochs().clone(), self.round_trip_timeout);
        loop {
            let proven = tokio::select! {
                biased;
                proven = stream.read_results(self.next_height) => proven?,
                faster_index = self.find_faster_node(node_index) => {
                    match stream.read_results_within(self.next_height, self.lag_tolerance).await {
                        Some(proven) => proven?,
                        None => return Ok(faster_index),
                    }
                }
            };
            let ends_epoch =
                proven.finality_proof.headers.last().is_some_and(|h| h.node_change.is_some());
            self.accept_results(proven).await?;
            if ends_epoch {
                self.await_request(reader.fetch_epochs(node)).await??;
                // The caller selects a node of the new epoch.
                if list_feed_nodes(&reader, self.participant) != self.nodes {
                    return Ok(node_index);
                }
            }
            self.nearest.continue_search(&reader, &self.nodes);
            if let Some(nearer_index) = self.nearest.take_move(&self.nodes, node_index) {
                return Ok(nearer_index);
            }
        }
    }

    /// Returns once another node claims to have the block at `next_height`. A false claim costs one
    /// reconnection.
    async fn find_faster_node(&self, node_index: usize) -> usize {
        let time_until_slot = self.next_slot_time.saturating_sub(self.reader.read_clock().estimate);
        let chain = self.reader.chain();
        let mut probed = self.nearest.list_probed(&self.nodes);
        let parameters = chain.parameters();
        // Finality takes about two round trips between the sites.
        let round_trip = probed.iter().map(|&(_, time)| time).max().unwrap_or_default();
        let voting_time = 2 * round_trip.min(2 * parameters.network_delay());
        sleep(time_until_slot.min(parameters.block_interval()) + voting_time).await;
        probed.retain(|&(index, _)| index != node_index);
        let mut check_count = 0;
        loop {
            let factor = 1 + check_count / PROBED_CHECK_COUNT;
            sleep(MAX_LAG_CHECK_INTERVAL.min(LAG_CHECK_INTERVAL * factor)).await;
            let known =
                probed.choose(&mut rand::rng()).filter(|_| check_count < PROBED_CHECK_COUNT);
            let index =
                known.map_or_else(|| rand::random_range(0..self.nodes.len()), |node| node.0);
            check_count += 1;
            let reader = self.reader.clone();
            let node = self.nodes[index];
            let request = async move { timeout(STATUS_TIMEOUT, reader.fetch_status(node)).await };
            // The task outlives this future, because cancelling a request closes its connection,
            // which a later flush would have to open again.
            if index != node_index
                && let Ok(Ok(Ok(Ok(StatusResponse { status, .. })))) =
                    timeout(self.round_trip_timeout, tokio::spawn(request)).await
                && status.state.may_answer_reads()
                && status.finalized_height >= self.next_height
            {
                return index;
            }
        }
    }

    async fn accept_results(&mut self, proven: Box<CompactResults>) -> Result<(), NodeError> {
        if self.needs_other_results && proven.other_results.is_none() {
            return Err(NodeError::from_malformed("other_results is absent"));
        }
        let chain = self.reader.chain();
        let session = self.session.clone();
        let has_pending = proven.has_pending();
        let verify = move || proven.verify(&chain, |id| session.find_batch(id));
        let verification = tokio::task::spawn_blocking(verify);
        let results = verification.await.map_err(NodeError::from_malformed)??;
        let header = results.header();
        let summary = results.summary();
        let summary = summary.ok_or_else(|| NodeError::from_malformed("summary is absent"))?;
        ProofError::check_field("participant", summary.participant, self.participant)?;
        ProofError::check_field("height", header.height, self.next_height)?;
        self.cursor.check_block(header.parent_id)?;

        self.cursor = header.into();
        self.reader.observe_header(header);
        self.needs_other_results |= has_pending;
        self.next_height = header.height.next();
        self.next_slot_time = get_slot_time(&self.reader.chain(), header.slot.next());
        self.lag_tolerance = MIN_LAG_TOLERANCE.max(self.lag_tolerance * 3 / 4);
        (self.failure_count, self.timeout_count) = (0, 0);
        let block = FeedBlock { results: Arc::new(results), verified_at: Instant::now() };
        // The receiver is dropped only together with this task.
        let _ = self.sender.send(block).await;
        Ok(())
    }
}
