//! Follows the participant's results height by height, and changes node when one fails or lags.

mod frames;
mod lag_checks;
mod nearest;
mod opening;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hinterland_api_types::FeedCursor;
use hinterland_client_core::clock::get_slot_time;
use hinterland_client_core::feed_timing::FeedTiming;
use hinterland_client_core::refusals::may_hide_pending;
use hinterland_client_core::session::Session;
use hinterland_types::{
    CompactResults, Height, Name, NodeId, Outcome, ProofError, Role, Timestamp, VerifiedResults,
};
use hyper::body::Incoming;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::sleep;

use self::frames::FrameStream;
use self::nearest::NearestNodes;
pub(crate) use self::nearest::RoundTrips;
use crate::failover::{Answer, REQUEST_TIMEOUT};
use crate::transport::{NodeError, Payload};
use crate::{ChainReader, SubmitError};

const FEED_ROLES: [Role; 3] = [Role::Producer, Role::Validator, Role::Archive];
/// The node sends a keep-alive once a block is this much later than the one before, so a timely chain
/// causes none. With longer slots it sends one per `MAX_KEEP_ALIVE_INTERVAL`.
const KEEP_ALIVE_MARGIN: Duration = Duration::from_millis(100);
const MAX_KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(600);
/// A node is silent once its keep-alive is late by this time and the tolerance.
const SILENCE_MARGIN: Duration = Duration::from_millis(100);
const MIN_ROUND_TRIP_TIMEOUT: Duration = Duration::from_millis(250);
/// A frame with at most this many entries is verified without a change of thread.
const MAX_INLINE_ENTRY_COUNT: usize = 1_000;
/// A first block that is older than this may come from a stale node.
const MAX_START_AGE: Duration = Duration::from_secs(2);
/// The timeout of the search for a first block doubles, so that it gets past many silent nodes.
const MIN_START_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_START_TIMEOUT: Duration = Duration::from_secs(16);
/// Its first round has at most this many requests open, and each later one as many more.
const START_REQUEST_COUNT: usize = 4;
const START_RETRY_DELAY: Duration = Duration::from_millis(100);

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
    /// That of the trusted block at the start. No earlier block is sent.
    trusted_height: Height,
    /// The last block that was sent.
    cursor: watch::Sender<FeedCursor>,
    /// The earliest timestamp that the block at `next_height` can have.
    next_slot_time: Duration,
    timing: FeedTiming,
    /// The nodes that have been asked for the feed since the last block.
    asked_nodes: BTreeSet<NodeId>,
    failure_count: u32,
    /// Whether the next node is first asked for its epochs.
    needs_epochs: bool,
    /// Exceeds the time that opening the feed took, which is at least one round trip.
    round_trip_timeout: Duration,
}

fn get_first_index(reader: &ChainReader, participant: Name) -> usize {
    reader.get_directory().find_participant_index(participant).unwrap_or(0)
}

struct OpenFeed {
    node: NodeId,
    body: Incoming,
    /// The time from the request to the head of its response.
    duration: Duration,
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
            trusted_height: reader.get_trusted_height(),
            reader,
            participant,
            session,
            needs_other_results: false,
            nearest: NearestNodes::new(round_trips),
            sender,
            next_height: Height(0),
            cursor: watch::Sender::default(),
            next_slot_time: Duration::ZERO,
            timing: FeedTiming::new(&mut rand::rng()),
            asked_nodes: BTreeSet::new(),
            failure_count: 0,
            needs_epochs: false,
            round_trip_timeout: MIN_ROUND_TRIP_TIMEOUT,
        }
    }

    /// Sends every block from a recent one onward, until the task is cancelled, the key is rotated or
    /// the chain no longer contains the last block. Returns the error for later submissions.
    pub async fn run(mut self) -> SubmitError {
        let (reader, cursor) = (self.reader.clone(), self.cursor.subscribe());
        tokio::select! {
            cause = self.follow_nodes() => cause,
            _ = reader.wait_for_restore(|| *cursor.borrow()) => SubmitError::ChainRestored,
            () = reader.maintain_trust() => SubmitError::ChainRestored,
        }
    }

    async fn follow_nodes(&mut self) -> SubmitError {
        let (start_node, start_height) = self.find_start().await;
        let directory = self.reader.get_directory();
        let entry =
            directory.find_participant(self.participant).expect("the client has checked its name");
        self.next_height = start_height.max(entry.admission_height.next());
        let mut preferred = Some(start_node);
        loop {
            let Some(opened) = self.open_feed(preferred.take()).await else {
                return SubmitError::KeyRotated { name: self.participant };
            };
            let node = opened.node;
            match self.follow_node(opened).await {
                Ok(next_node) => preferred = Some(next_node),
                Err(NodeError::CursorMismatch(error)) => {
                    tracing::error!(%node, %error, "the feed cannot continue");
                    return SubmitError::ChainRestored;
                }
                Err(error) => {
                    self.needs_epochs = error.may_follow_epoch_change();
                    self.record_failure(node, &error);
                }
            }
        }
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
        let permits = Semaphore::new(START_REQUEST_COUNT);
        let query = async |node| {
            let _permit = permits.acquire().await;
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
            permits.add_permits(
                START_REQUEST_COUNT
                    .min(self.nodes.len().saturating_sub(permits.available_permits())),
            );
            sleep(START_RETRY_DELAY).await;
        }
    }

    /// Follows one node until it fails, or returns a node that is ahead, nearer or faster. At the
    /// end of an epoch it returns the same node.
    async fn follow_node(&mut self, opened: OpenFeed) -> Result<NodeId, NodeError> {
        let OpenFeed { node, body, duration } = opened;
        self.round_trip_timeout = MIN_ROUND_TRIP_TIMEOUT.max(duration * 3 / 2);
        let mut stream =
            FrameStream::new(body, self.reader.clone(), Duration::ZERO, self.round_trip_timeout);
        loop {
            let (height, tolerance) = (self.next_height, self.timing.draw_tolerance());
            stream.silence_timeout = self.get_keep_alive_interval() + SILENCE_MARGIN + tolerance;
            let (result, faster_node) = tokio::select! {
                biased;
                result = stream.read_results(height) => (Some(result), node),
                faster_node = self.find_faster_node(node) => {
                    let tolerance = tolerance + self.nearest.get_move_time(faster_node);
                    (stream.read_results_within(height, tolerance).await, faster_node)
                }
            };
            if matches!(result, None | Some(Err(NodeError::Timeout))) {
                self.timing.record_late_node();
            }
            match result {
                // The cause may be the client's own link, on which no node meets these timeouts.
                None | Some(Err(NodeError::Timeout)) if stream.has_partial_frame() => {
                    drop(stream);
                    self.nearest.remove_node(node);
                    let (next_node, proven) = self.fetch_frame().await;
                    self.accept_results(proven?).await?;
                    return Ok(next_node);
                }
                None => {
                    self.nearest.remove_node(node);
                    return Ok(faster_node);
                }
                Some(proven) => self.accept_results(proven?).await?,
            }
            if self.needs_epochs {
                return Ok(node);
            }
            self.nearest.record_transfer_time(node, stream.get_transfer_time());
            // Only a long frame can be late because its node is distant.
            if self.timing.shows_overload() && stream.get_transfer_time().is_zero() {
                self.nearest.doubt_distances();
            }
            self.nearest.continue_search(&self.reader, &self.nodes);
            if self.timing.allows_move()
                && let Some(nearer_node) = self.nearest.take_move(&self.nodes, node)
            {
                return Ok(nearer_node);
            }
        }
    }

    fn get_keep_alive_interval(&self) -> Duration {
        let block_interval = self.reader.chain().parameters().block_interval();
        MAX_KEEP_ALIVE_INTERVAL.min(block_interval + KEEP_ALIVE_MARGIN)
    }

    /// Reads the frame at `next_height` with the timeouts of a read, which measure silence.
    async fn fetch_frame(&self) -> Answer<Box<CompactResults>> {
        let (reader, path, height) = (&self.reader, &self.format_path(), self.next_height);
        let silence_timeout = self.get_keep_alive_interval() + MIN_ROUND_TRIP_TIMEOUT;
        let query = |node| async move {
            let token = reader.create_token();
            let body = reader.transport().send_request(node, path, token.as_ref(), Payload::None);
            let mut stream =
                FrameStream::new(body.await?, reader.clone(), silence_timeout, REQUEST_TIMEOUT);
            stream.read_results(height).await
        };
        let roles = [Role::Validator, Role::Producer, Role::Archive];
        reader.query_roles(&roles, rand::random::<u16>().into(), REQUEST_TIMEOUT, query).await
    }

    async fn accept_results(&mut self, proven: Box<CompactResults>) -> Result<(), NodeError> {
        if self.needs_other_results && proven.other_results.is_none() {
            return Err(NodeError::from_malformed("other_results is absent"));
        }
        let chain = self.reader.chain();
        let session = self.session.clone();
        let ends_epoch =
            proven.finality_proof.headers.last().is_some_and(|h| h.node_change.is_some());
        let has_pending = proven.has_pending();
        let is_small = proven.count_entries() <= MAX_INLINE_ENTRY_COUNT;
        let verify = move || proven.verify(&chain, |id| session.find_batch(id));
        let results = match is_small {
            true => verify()?,
            false => {
                tokio::task::spawn_blocking(verify).await.map_err(NodeError::from_malformed)??
            }
        };
        let header = results.header();
        let summary = results.summary();
        let summary = summary.ok_or_else(|| NodeError::from_malformed("summary is absent"))?;
        ProofError::check_field("participant", summary.participant, self.participant)?;
        ProofError::check_field("height", header.height, self.next_height)?;
        self.cursor.borrow().check_block(header.parent_id)?;

        self.reader.observe_header(header);
        self.reader.find_contradiction().map_or(Ok(()), Err)?;
        self.cursor.send_replace(FeedCursor::for_header(&self.reader.chain(), header));
        self.needs_epochs |= ends_epoch;
        // After a refusal the node does not know this, so its next frame makes the feed reopen.
        self.needs_other_results = self.needs_other_results
            || has_pending
            || results.results().iter().any(|result| {
                result.outcome == Outcome::Mismatch || may_hide_pending(result, self.participant)
            });
        self.next_height = header.height.next();
        self.next_slot_time = get_slot_time(&self.reader.chain(), header.slot.next());
        let slot_time = get_slot_time(&self.reader.chain(), header.slot);
        self.timing.record_block(self.reader.read_clock().estimate.saturating_sub(slot_time));
        self.asked_nodes.clear();
        self.failure_count = 0;
        // The first block lets the client send, and a rolled-back chain shows only in a new block.
        if header.height < self.trusted_height {
            return Ok(());
        }
        let block = FeedBlock { results: Arc::new(results), verified_at: Instant::now() };
        // The receiver is dropped only together with this task.
        let _ = self.sender.send(block).await;
        Ok(())
    }
}
