//! Catching up from a peer's snapshot, when the node is too far behind to apply every block.
//!
//! Only a certificate decides that the node is behind, and the executor checks every part against a
//! final header, so a peer can waste a request but cannot mislead the node. Block sync resumes
//! whenever the download makes no progress, and the download ends if block sync overtakes it.
//!
//! The manifest and the state come from one peer. The hash chains of the index are independent, so
//! any peers supply several at a time.

use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::ChunkId;
use hinterland_types::{BlockRef, Height, NodeId, Role};

use super::downloader::{Demand, Downloader, Source};
use super::{ChainProgress, SyncItem};
use crate::context::Context;
use crate::{
    Action, ImportResult, ImportTask, Instant, SYNC_RESPONSE_BYTES, SnapshotPart, SnapshotRequest,
};

/// Block sync pauses for this long after each verified part.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A chunk that all its sources have failed to send this often has probably expired.
const MAX_FAILED_ROUNDS: u32 = 3;

pub enum SnapshotState {
    /// The executor and block sync may proceed.
    Idle,
    /// They wait for the download.
    Loading,
    /// The executor has been told to install the snapshot of this block.
    Installing(BlockRef),
}

pub struct SnapshotSync {
    /// The lag in blocks from which the node asks for a snapshot.
    threshold: Option<u64>,
    /// The snapshots since the lag was last below `threshold`. Each adds that to the lag that the next
    /// needs, or a download that takes longer than `threshold` blocks would repeat for ever.
    install_count: u64,
    attempt: Option<Attempt>,
    refusal: Option<Refusal>,
    /// The block that the node needs next, once it has concluded that no node has it.
    lost_height: Option<Height>,
}

/// When the node noticed that its peers refuse its next block.
struct Refusal {
    height: Height,
    start: Instant,
    initial_round_count: u32,
}

struct Attempt {
    /// The block of the verified manifest, and the peer that sent it.
    manifest: Option<(BlockRef, NodeId)>,
    /// The parts that are needed next, most urgent first. There is none once all are verified.
    parts: Vec<Part>,
    /// Only the sender of the manifest has the state, so the download has to start again.
    has_false_state: bool,
    progress_at: Instant,
}

struct Part {
    request: SnapshotRequest,
    /// The snapshot's block and the part's sender, while the executor verifies the part.
    verifying: Option<(BlockRef, NodeId)>,
}

impl Attempt {
    fn new(position: &ChainProgress, threshold: u64, progress_at: Instant) -> Self {
        let min_height = Height(position.finalized.height.0 + threshold.div_ceil(2));
        let part = Part { request: SnapshotRequest::Manifest { min_height }, verifying: None };
        Self { manifest: None, parts: vec![part], has_false_state: false, progress_at }
    }

    fn is_verifying(&self) -> bool {
        self.parts.iter().any(|part| part.verifying.is_some())
    }

    /// Keeps the parts that are under way, and adds the new ones.
    fn set_next_chunks(&mut self, height: Height, chunk_ids: Vec<ChunkId>) {
        let create_part = |chunk_id| {
            let request = SnapshotRequest::Chunk { height, chunk_id };
            let previous = self.parts.iter().find(|part| part.request == request);
            Part { request, verifying: previous.and_then(|part| part.verifying) }
        };
        self.parts = chunk_ids.into_iter().map(create_part).collect();
    }
}

impl SnapshotSync {
    pub fn new(threshold: Option<u64>) -> Self {
        Self { threshold, install_count: 0, attempt: None, refusal: None, lost_height: None }
    }

    /// Returns whether the node has to skip the block at `height`, because its peers have refused it for
    /// `write_refusal_timeout`. For an archive, those must include the other archives and a further node.
    fn is_block_lost(
        &mut self,
        context: &Context,
        downloader: &Downloader,
        height: Height,
    ) -> bool {
        let is_archive = context.node.role == Role::Archive;
        if !is_archive && self.threshold.is_none() || self.lost_height == Some(height) {
            return self.lost_height == Some(height);
        }
        let (peers, now) = (context.connected_peers, context.now.monotonic);
        let mut archives = context.chain.iter_node_ids(Role::Archive);
        let round_count = downloader.count_block_refusals(height);
        let is_refused = round_count > 0
            && match is_archive {
                true => {
                    archives.all(|archive| archive == context.node || peers.contains(&archive))
                        && peers.iter().any(|peer| peer.role != Role::Archive)
                }
                false => !peers.is_empty(),
            };
        self.refusal.take_if(|refusal| !is_refused || refusal.height != height);
        if !is_refused {
            return false;
        }
        let refusal = Refusal { height, start: now, initial_round_count: round_count };
        let refusal = self.refusal.get_or_insert(refusal);
        let is_lost = now >= refusal.start + context.timing.write_refusal_timeout
            && round_count >= refusal.initial_round_count + MAX_FAILED_ROUNDS;
        if is_lost {
            tracing::warn!(%height, "no peer has the next block, so the node asks for a snapshot");
            (self.lost_height, self.install_count) = (Some(height), 0);
            // An attempt that waits for a snapshot at a greater distance starts again.
            self.attempt.take_if(|attempt| attempt.manifest.is_none() && !attempt.is_verifying());
        }
        is_lost
    }

    pub fn list_demands(&self) -> Vec<Demand> {
        let Some(Attempt { manifest, parts, .. }) = &self.attempt else { return Vec::new() };
        let create_demand = |&Part { request, .. }: &Part| {
            let source = match (request, manifest) {
                (
                    SnapshotRequest::Chunk { chunk_id: ChunkId::State { .. }, .. },
                    Some((_, peer)),
                ) => Source::Only(*peer),
                _ => Source::Any,
            };
            let item = SyncItem::Snapshot(request);
            let expected_bytes = SYNC_RESPONSE_BYTES as u64;
            Demand { item, source, expected_bytes }
        };
        parts.iter().filter(|part| part.verifying.is_none()).map(create_demand).collect()
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        sender: NodeId,
        (request, answer): (SnapshotRequest, Option<Arc<SnapshotPart>>),
        final_height: Height,
    ) {
        let manifest = self.attempt.as_ref().and_then(|attempt| attempt.manifest);
        let block = match (request, answer.as_deref()) {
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
                manifest.map(|(block, _)| block)
            }
            _ => None,
        };
        let item = SyncItem::Snapshot(request);
        let (Some(block), Some(answer)) = (block, answer) else {
            return downloader.handle_refusal(sender, |requested| requested == item);
        };
        let mut parts = self.attempt.iter_mut().flat_map(|attempt| &mut attempt.parts);
        if downloader.admit_answer(context, sender, item).is_some()
            && let Some(part) =
                parts.find(|part| part.request == request && part.verifying.is_none())
        {
            part.verifying = Some((block, sender));
            context.emit(Action::Import(ImportTask::Verify(request, answer)));
        }
    }

    /// Ignores the result of a part of an abandoned download. Results arrive in the order of their
    /// tasks, so such a result precedes that of the next manifest.
    pub fn handle_imported(
        &mut self,
        context: &Context,
        downloader: &mut Downloader,
        request: SnapshotRequest,
        result: ImportResult,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        let part = attempt.parts.iter_mut().find(|part| part.request == request);
        let Some((block, peer)) = part.and_then(|part| part.verifying.take()) else { return };
        match result {
            Ok(chunk_ids) => {
                downloader.record_verified_answer(request);
                attempt.manifest.get_or_insert((block, peer));
                attempt.set_next_chunks(block.height, chunk_ids);
                attempt.progress_at = context.now.monotonic;
            }
            Err(error) => {
                tracing::warn!(%peer, %error, "a peer sent a false snapshot part");
                downloader.suspect_peer(context, peer);
                match request {
                    SnapshotRequest::Manifest { .. } => {}
                    SnapshotRequest::Chunk { chunk_id: ChunkId::State { .. }, .. } => {
                        attempt.has_false_state = true;
                    }
                    // A peer that has lost a file of its journal repeats its answer.
                    SnapshotRequest::Chunk { .. } => downloader.record_false_answer(request, peer),
                }
            }
        }
    }

    /// Starts, restarts or ends the download. The installation waits for the executor's tasks if
    /// `busy_height` reaches the snapshot. The result of a task below it is discarded.
    pub fn poll_download(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        position: &ChainProgress,
        busy_height: Option<Height>,
    ) -> SnapshotState {
        let height = position.finalized.height;
        let is_lost = self.is_block_lost(context, downloader, height.next());
        let Some(threshold) = is_lost.then_some(1).or(self.threshold) else {
            self.install_count = 0;
            if self.attempt.take().is_some() {
                context.emit(Action::Import(ImportTask::Discard));
            }
            return SnapshotState::Idle;
        };
        let lag = position.final_height.0.saturating_sub(height.0);
        if lag < threshold {
            self.install_count = 0;
        }
        if lag >= threshold.saturating_mul(self.install_count + 1) && self.attempt.is_none() {
            self.attempt = Some(Attempt::new(position, threshold, context.now.monotonic));
        }
        let Some(attempt) = &mut self.attempt else { return SnapshotState::Idle };
        let has_failed = |part: &Part| {
            downloader.count_failed_rounds(SyncItem::Snapshot(part.request)) >= MAX_FAILED_ROUNDS
        };
        if let Some((_, source)) = attempt.manifest
            && (attempt.has_false_state || attempt.parts.iter().any(has_failed))
        {
            downloader.suspect_peer(context, source);
            *attempt = Attempt::new(position, threshold, attempt.progress_at);
        }
        let is_useful =
            attempt.manifest.map_or(lag >= threshold, |(block, _)| block.height > height);
        match attempt.manifest {
            _ if attempt.is_verifying() => SnapshotState::Loading,
            _ if !is_useful => {
                self.attempt = None;
                context.emit(Action::Import(ImportTask::Discard));
                SnapshotState::Idle
            }
            Some((block, _)) if attempt.parts.is_empty() && busy_height >= Some(block.height) => {
                SnapshotState::Loading
            }
            // Tasks run in order, so every later task finds the snapshot installed.
            Some((block, _)) if attempt.parts.is_empty() => {
                tracing::info!(height = %block.height, "installing a snapshot");
                self.attempt = None;
                self.install_count += 1;
                context.emit(Action::Import(ImportTask::Install));
                SnapshotState::Installing(block)
            }
            _ if context.poll_deadline(attempt.progress_at + PROGRESS_TIMEOUT) => {
                SnapshotState::Idle
            }
            _ => SnapshotState::Loading,
        }
    }
}
