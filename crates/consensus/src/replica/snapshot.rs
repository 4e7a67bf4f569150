//! Catching up from a peer's snapshot, when the node is too far behind to apply every block.
//!
//! Only a certificate decides that the node is behind, and the executor checks every part against a
//! final header, so a peer can waste a request but cannot mislead the node. Block sync resumes
//! whenever the download makes no progress, and the download ends if block sync overtakes it.
//!
//! The manifest and the state come from one peer. The hash chains of the index are independent, so
//! several are fetched at a time, with one request per peer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::ChunkId;
use hinterland_types::{BlockRef, Height, NodeId};

use super::Replica;
use super::request::select_random_peers;
use crate::context::Context;
use crate::{Action, ImportResult, ImportTask, Instant, Message, SnapshotPart, SnapshotRequest};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
/// Block sync pauses for this long after each verified part, and a peer that takes longer to send
/// one is not preferred for the next index chunk.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a failure, per consecutive failure.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// After this many failures a chunk has probably expired on every peer.
const MAX_FAILURE_COUNT: u32 = 64;

pub(super) struct SnapshotSync {
    /// The lag in blocks from which the node asks for a snapshot.
    threshold: Option<u64>,
    /// The snapshots since the lag was last below `threshold`. Each adds that to the lag that the next
    /// needs, or a download that takes longer than `threshold` blocks would repeat for ever.
    install_count: u64,
    attempt: Option<Attempt>,
}

struct Attempt {
    /// The block of the verified manifest, and the peer that sent it.
    download: Option<(BlockRef, NodeId)>,
    /// The parts that are needed next, most urgent first. There is none once all are verified.
    fetches: Vec<Fetch>,
    /// The peers whose latest answer was correct and in time.
    preferred_peers: BTreeSet<NodeId>,
    progress_at: Instant,
}

struct Fetch {
    /// `None` stands for the manifest.
    chunk_id: Option<ChunkId>,
    step: Step,
    failure_count: u32,
}

#[derive(Clone, Copy)]
enum Step {
    Idle { until: Instant },
    Waiting { peer: NodeId, request: SnapshotRequest, sent_at: Instant },
    Verifying { peer: NodeId, request: SnapshotRequest, block: BlockRef, is_slow: bool },
}

impl Fetch {
    fn new(chunk_id: Option<ChunkId>, now: Instant) -> Self {
        Self { chunk_id, step: Step::Idle { until: now }, failure_count: 0 }
    }
}

impl SnapshotSync {
    pub fn new(threshold: Option<u64>) -> Self {
        Self { threshold, install_count: 0, attempt: None }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        (request, part): (SnapshotRequest, Option<Arc<SnapshotPart>>),
        final_height: Height,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        let find_request = |(index, fetch): (usize, &Fetch)| match fetch.step {
            Step::Waiting { peer, request: expected, sent_at } => {
                ((peer, expected) == (sender, request)).then_some((index, sent_at))
            }
            _ => None,
        };
        let Some((index, sent_at)) = attempt.fetches.iter().enumerate().find_map(find_request)
        else {
            return;
        };
        let block = match (request, part.as_deref()) {
            (
                SnapshotRequest::Manifest { min_height },
                Some(SnapshotPart::Manifest { finalized, .. }),
            ) => Some(finalized.block.to_ref())
                // The node enters the epoch of the snapshot's state before it installs that.
                .filter(|_| {
                    let has_ended = finalized.block.header().node_change.is_some();
                    let state_epoch =
                        finalized.block.header().epoch.0.saturating_add(has_ended.into());
                    state_epoch <= context.chain.epoch().0
                })
                .filter(|block| (min_height..=final_height).contains(&block.height)),
            (SnapshotRequest::Chunk { .. }, Some(SnapshotPart::Chunk(_))) => {
                attempt.download.map(|(block, _)| block)
            }
            _ => None,
        };
        let (Some(block), Some(part)) = (block, part) else {
            return attempt.record_failure(context, index, sender);
        };
        let is_slow = context.now.monotonic > sent_at + PROGRESS_TIMEOUT;
        attempt.fetches[index].step = Step::Verifying { peer: sender, request, block, is_slow };
        context.emit(Action::Import(ImportTask::Verify(request, part)));
    }
}

impl Attempt {
    /// Any peer has the index chunks, but only the peer that sent the manifest has its state. A
    /// failure of the state therefore starts the download again.
    fn record_failure(&mut self, context: &Context, index: usize, peer: NodeId) {
        self.preferred_peers.remove(&peer);
        let fetch = &mut self.fetches[index];
        let failure_count = MAX_FAILURE_COUNT.min(fetch.failure_count + 1);
        let step = Step::Idle { until: context.now.monotonic + RETRY_DELAY * failure_count };
        let is_index_chunk = matches!(fetch.chunk_id, Some(ChunkId::Index { .. }));
        if is_index_chunk && failure_count < MAX_FAILURE_COUNT {
            (fetch.step, fetch.failure_count) = (step, failure_count);
        } else {
            self.download = None;
            self.fetches = vec![Fetch { chunk_id: None, step, failure_count }];
        }
    }

    fn expire_requests(&mut self, context: &mut Context) {
        let mut index = 0;
        while let Some(fetch) = self.fetches.get(index) {
            if let Step::Waiting { peer, sent_at, .. } = fetch.step
                && (context.poll_deadline(sent_at + self.get_timeout(context, fetch))
                    || !context.is_reachable(peer))
            {
                self.record_failure(context, index, peer);
            }
            index += 1;
        }
    }

    /// A peer that is not preferred may be mute. It loses its index chunk early only to a preferred
    /// peer that no other fetch needs, so a slow link does not repeat every request.
    fn get_timeout(&self, context: &Context, fetch: &Fetch) -> Duration {
        let is_replaceable = |fetch: &Fetch| {
            matches!(fetch.chunk_id, Some(ChunkId::Index { .. }))
                && matches!(fetch.step, Step::Waiting { peer, .. } if !self.preferred_peers.contains(&peer))
        };
        let preferred = self.preferred_peers.iter().filter(|&&peer| context.is_reachable(peer));
        let needed_count = self.fetches.iter().filter(|fetch| !is_replaceable(fetch)).count();
        if is_replaceable(fetch) && preferred.count() > needed_count {
            context.timing.resend_interval
        } else {
            RESPONSE_TIMEOUT
        }
    }

    /// Returns a peer without an open request.
    fn select_peer(&self, context: &Context, chunk_id: Option<ChunkId>) -> Option<NodeId> {
        if let (Some(ChunkId::State { .. }), Some((_, source))) = (chunk_id, self.download) {
            return Some(source);
        }
        let is_idle = |candidate: &NodeId| {
            let is_asked = |step| matches!(step, Step::Waiting { peer, .. } if peer == *candidate);
            context.is_reachable(*candidate) && !self.fetches.iter().any(|f| is_asked(f.step))
        };
        let preferred = self.preferred_peers.iter().copied().find(is_idle);
        let select_random =
            || select_random_peers(context, self.fetches.len(), |_| true).into_iter().find(is_idle);
        preferred.or_else(select_random)
    }

    fn send_due_requests(&mut self, context: &mut Context, min_height: Height) {
        self.expire_requests(context);
        for index in 0..self.fetches.len() {
            let Fetch { chunk_id, step, .. } = self.fetches[index];
            if !matches!(step, Step::Idle { until } if context.poll_deadline(until)) {
                continue;
            }
            let Some(peer) = self.select_peer(context, chunk_id) else { return };
            let request = match self.download.zip(chunk_id) {
                Some(((BlockRef { height, .. }, _), chunk_id)) => {
                    SnapshotRequest::Chunk { height, chunk_id }
                }
                None => SnapshotRequest::Manifest { min_height },
            };
            let sent_at = context.now.monotonic;
            context.send(peer, Message::SnapshotRequest(request));
            self.fetches[index].step = Step::Waiting { peer, request, sent_at };
            context.poll_deadline(sent_at + RESPONSE_TIMEOUT);
        }
    }

    /// Keeps the fetches that are under way, and adds the new ones.
    fn set_next_chunks(&mut self, chunk_ids: Vec<ChunkId>, now: Instant) {
        let mut previous = std::mem::take(&mut self.fetches);
        for chunk_id in chunk_ids.into_iter().map(Some) {
            let index = previous.iter().position(|fetch| fetch.chunk_id == chunk_id);
            self.fetches.push(index.map_or(Fetch::new(chunk_id, now), |i| previous.swap_remove(i)));
        }
    }
}

impl Replica {
    /// Ignores the result of a part of an abandoned download. Results arrive in the order of their
    /// tasks, so such a result precedes that of the next manifest.
    pub fn handle_imported(
        &mut self,
        context: &mut Context,
        verified_request: SnapshotRequest,
        result: ImportResult,
    ) {
        let Some(attempt) = &mut self.snapshot.attempt else { return };
        let is_match = |f: &Fetch| matches!(f.step, Step::Verifying { request, .. } if request == verified_request);
        let Some(index) = attempt.fetches.iter().position(is_match) else { return };
        let Step::Verifying { peer, block, is_slow, .. } = attempt.fetches[index].step else {
            return;
        };
        match result {
            Ok(chunk_ids) => {
                attempt.download.get_or_insert((block, peer));
                attempt.set_next_chunks(chunk_ids, context.now.monotonic);
                attempt.progress_at = context.now.monotonic;
                if is_slow {
                    attempt.preferred_peers.remove(&peer);
                } else {
                    attempt.preferred_peers.insert(peer);
                }
            }
            Err(error) => {
                attempt.record_failure(context, index, peer);
                self.penalties.penalize(context, peer, &error);
            }
        }
    }

    /// Continues the download. Returns whether the executor and block sync should wait for it.
    pub(super) fn load_snapshot(&mut self, context: &mut Context) -> bool {
        let Some(threshold) = self.snapshot.threshold else { return false };
        let (height, now) = (self.tree.finalized().height, context.now.monotonic);
        let lag = self.certificates.final_block().height.0.saturating_sub(height.0);
        if lag < threshold {
            self.snapshot.install_count = 0;
        }
        if lag >= threshold.saturating_mul(self.snapshot.install_count + 1) {
            self.snapshot.attempt.get_or_insert_with(|| Attempt {
                download: None,
                fetches: vec![Fetch::new(None, now)],
                preferred_peers: BTreeSet::new(),
                progress_at: now,
            });
        }
        let Some(attempt) = &mut self.snapshot.attempt else { return false };
        let is_useful =
            attempt.download.map_or(lag >= threshold, |(block, _)| block.height > height);
        let is_verifying = attempt.fetches.iter().any(|f| matches!(f.step, Step::Verifying { .. }));
        match attempt.download {
            _ if !is_useful && is_verifying => true,
            _ if !is_useful => {
                self.snapshot.attempt = None;
                context.emit(Action::Import(ImportTask::Discard));
                false
            }
            Some(_) if attempt.fetches.is_empty() && self.running_task_count > 0 => true,
            // Tasks run in order, so every later task finds the snapshot installed.
            Some((block, _)) if attempt.fetches.is_empty() => {
                tracing::info!(height = %block.height, "installing a snapshot");
                self.snapshot.attempt = None;
                self.snapshot.install_count += 1;
                self.tree.skip_to_block(block);
                context.data.skip_to_block(block);
                self.sync.discard_response();
                context.emit(Action::Import(ImportTask::Install));
                false
            }
            _ => {
                attempt.send_due_requests(context, Height(height.0 + threshold.div_ceil(2)));
                is_verifying || !context.poll_deadline(attempt.progress_at + PROGRESS_TIMEOUT)
            }
        }
    }
}
