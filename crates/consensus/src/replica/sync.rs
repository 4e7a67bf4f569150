//! Connects a replica to its [`CatchUp`](super::catch_up::CatchUp): decides which final blocks to
//! fetch, and verifies each before it is applied.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use hinterland_dissemination::Lag;
use hinterland_types::{BranchProof, ForkProof, Height, NodeId, ProofError};

use super::Replica;
use super::block_tree::Branch;
use super::catch_up::{ChainProgress, SnapshotState, sample_peers};
use crate::context::{Context, PeerError};
use crate::snapshot::MAX_PROOF_HEADERS;
use crate::{ImportResult, Message, SnapshotRequest, SyncProgress, SyncedBlock};

/// A slow node whose final blocks await replay for this much slot time applies write sets instead.
const MAX_REPLAY_LAG: Duration = Duration::from_secs(1);
/// A node that lacks more final blocks than this catches up instead of fetching them singly.
const MAX_FETCHED_LAG: u64 = 2;
/// A node that is further behind leaves the streams, until half of this remains. It bounds the memory
/// of the blocks that wait for their ancestors.
const MAX_STREAMED_LAG: Duration = Duration::from_secs(20);
/// The same in blocks, on a chain with long block intervals.
const MIN_STREAMED_BLOCKS: u64 = 16;
/// Large blocks lower that lag to about 1.5 times `max_block_size` confirmations, but not below this many
/// blocks. Their streams would leave a slow node neither the memory nor the link to catch up.
const MIN_STREAMED_LARGE_BLOCKS: u64 = 8;
const PROGRESS_REQUEST_COUNT: usize = 3;

impl Replica {
    pub(super) fn get_position(&self) -> ChainProgress {
        ChainProgress {
            final_height: self.certificates.final_block().height,
            finalized: self.tree.finalized(),
            finalized_block_size: self.finalized_block_size,
            published_height: self.published_height,
        }
    }

    pub fn handle_sync_message(&mut self, context: &mut Context, sender: NodeId, message: Message) {
        let position = self.get_position();
        // The quorum may be waiting for this node, which then cannot wait for a busy peer.
        if matches!(message, Message::SyncProgress(_, SyncProgress::Busy))
            && !self.is_chain_advancing(context)
        {
            self.catch_up.suspect_peer(context, sender);
        }
        self.catch_up.handle_message(context, &position, &self.directory, sender, message);
    }

    pub fn handle_served(&mut self, context: &mut Context, peer: NodeId, byte_count: u64) {
        self.catch_up.handle_served(context, &self.get_position(), peer, byte_count);
    }

    pub fn handle_imported(
        &mut self,
        context: &Context,
        request: SnapshotRequest,
        result: ImportResult,
    ) {
        self.catch_up.handle_imported(context, request, result);
    }

    pub fn handle_next_block(&mut self, context: &Context, synced: Arc<SyncedBlock>) {
        self.catch_up.handle_next_block(context, synced);
    }

    /// Repairs a gap in the store, unless the node is catching up.
    pub fn handle_missing_blocks(&mut self, context: &Context, gap: RangeInclusive<Height>) {
        if *gap.end() <= self.published_height && self.is_caught_up(context.chain, context.timing) {
            self.catch_up.handle_missing_blocks(context, gap);
        }
    }

    /// Returns whether a block has become final in the last second. Otherwise the quorum may need this node.
    pub(super) fn is_chain_advancing(&self, context: &mut Context) -> bool {
        !context.poll_deadline(self.progress_at() + context.timing.progress_poll_age)
    }

    /// Returns whether the node lags, and the chain advances without it.
    fn is_left_behind(&self, context: &mut Context) -> bool {
        self.is_lagging(context.chain, context.timing) && self.is_chain_advancing(context)
    }

    /// Tells the data path how far the node is behind. A node that can lead keeps the streams, because
    /// a producer's pool consists of them, and a leader watches for late blocks.
    pub(super) fn report_lag(&self, context: &mut Context) {
        let ChainProgress { final_height, finalized, .. } = self.get_position();
        let previous = context.data.lag();
        let divisor = if previous == Lag::Long { 2 } else { 1 };
        // A node that the quorum waits for is fastest without the streams too. It returns to them once
        // peers supply no block, because only the data path can fetch one that no node has published.
        let lag = if !context.node.role.can_lead()
            && final_height.0 > finalized.height.0 + self.get_max_streamed_lag(context) / divisor
            && (self.is_chain_advancing(context) || self.is_finalizing(context))
        {
            Lag::Long
        } else if self.is_left_behind(context) {
            Lag::Short
        } else {
            Lag::None
        };
        if (lag == Lag::Long) != (previous == Lag::Long) {
            let event = if lag == Lag::Long { "left the streams" } else { "rejoined the streams" };
            tracing::info!(%final_height, finalized_height = %finalized.height, "{event}");
        }
        context.data.set_lag(lag);
    }

    /// Returns whether the node is applying a block, or has finalized one in the last second.
    fn is_finalizing(&self, context: &mut Context) -> bool {
        self.applying.is_some()
            || !context.poll_deadline(self.finalized_at + context.timing.progress_poll_age)
    }

    /// Returns whether the node holds a block within `MAX_FETCHED_LAG` heights of the final one.
    fn holds_recent_block(&self) -> bool {
        let min_height = self.certificates.final_block().height.0.saturating_sub(MAX_FETCHED_LAG);
        self.tree.iter_entries().any(|entry| entry.block.header().height.0 >= min_height)
    }

    /// Returns the lag in blocks beyond which the node leaves the streams.
    fn get_max_streamed_lag(&self, context: &Context) -> u64 {
        let parameters = context.chain.parameters();
        let interval = parameters.block_interval();
        let count_blocks = |lag: Duration| lag.div_duration_f64(interval) as u64;
        // The streams take more of the processor than fetching their blocks. But a large block takes
        // about 2 s to fetch from a busy peer, so a node keeps them longer while they yield blocks.
        if self.catch_up.priority.is_overloaded(context.now.monotonic, interval) {
            let min_count = if self.holds_recent_block() {
                MIN_STREAMED_LARGE_BLOCKS
            } else {
                2 * MAX_FETCHED_LAG
            };
            return count_blocks(context.timing.max_active_lag).max(min_count);
        }
        let size = self.finalized_block_size.max(context.data.get_announced_block_size()).max(1);
        let count_by_size = u64::from(parameters.max_block_size) * 3 / 2 / u64::from(size);
        let count_by_time = count_blocks(MAX_STREAMED_LAG).max(MIN_STREAMED_BLOCKS);
        count_by_time.min(count_by_size.max(MIN_STREAMED_LARGE_BLOCKS))
    }

    /// Continues the download of a snapshot. Returns whether the executor should wait for it.
    pub(super) fn load_snapshot(&mut self, context: &mut Context) -> bool {
        let position = self.get_position();
        let busy_height = match self.applying {
            Some(_) => Some(position.final_height),
            None => self.tasks.iter_blocks().map(|block| block.height).max(),
        };
        match self.catch_up.advance_snapshot(context, &position, busy_height) {
            SnapshotState::Idle => false,
            SnapshotState::Loading => {
                self.catch_up.send_requests(context, &position, None, BTreeSet::new());
                true
            }
            SnapshotState::Installing(block) => {
                self.tree.skip_to_block(block);
                self.finalized_proof = None;
                context.data.skip_to_block(block);
                false
            }
        }
    }

    /// Returns the greatest height whose final block the node needs from a peer's store, if any.
    fn find_last_needed_height(&self, context: &mut Context) -> Option<Height> {
        let final_block = self.certificates.final_block();
        let finalized = self.tree.finalized();
        let is_replay_slow = self.catch_up.is_replay_slow();
        let previous = self.catch_up.last_height().filter(|&last| last > finalized.height);
        match self.tree.get_branch(final_block) {
            // Nodes and clients would refuse the proofs that this node could form.
            Branch::Complete(branch) if branch.len() > MAX_PROOF_HEADERS => {
                Some(final_block.height)
            }
            // A write set costs less than a replay, and can be applied in the background. The latest
            // blocks since the first request may still be on their way through the data path.
            _ if !is_replay_slow && self.is_left_behind(context) => {
                let delivered = Height(final_block.height.0 - MAX_FETCHED_LAG);
                Some(previous.map_or(final_block.height, |previous| previous.max(delivered)))
            }
            Branch::Complete(branch) => {
                let oldest_start = context.chain.get_slot_start(branch.last()?.block.header().slot);
                let is_lagging =
                    context.chain.get_slot_start(final_block.slot) >= oldest_start + MAX_REPLAY_LAG;
                (is_lagging && is_replay_slow).then_some(final_block.height)
            }
            // The node probably holds most batches of a block that has just become final.
            Branch::Missing(_)
                if final_block.height.0 <= finalized.height.0 + MAX_FETCHED_LAG
                    && !context
                        .poll_deadline(self.progress_at() + context.timing.resend_interval * 2) =>
            {
                None
            }
            // It replays the blocks above the missing one, which the data path has delivered.
            Branch::Missing((height, _)) if !is_replay_slow => {
                let is_recent = height.0 + MAX_FETCHED_LAG > final_block.height.0;
                Some(previous.filter(|_| is_recent).map_or(height, |previous| previous.min(height)))
            }
            Branch::Missing(_) | Branch::Abandoned => Some(final_block.height),
        }
    }

    /// Requests the final blocks that the node needs, and newer certificates once those held are old.
    /// Returns the greatest requested height.
    pub(super) fn request_final_blocks(&mut self, context: &mut Context) -> Option<Height> {
        let last_height = self.find_last_needed_height(context);
        let position = self.get_position();
        self.catch_up.send_requests(
            context,
            &position,
            last_height,
            self.tree.list_final_heights(),
        );

        let target = self.certificates.final_block();
        let stale_at = context.chain.get_slot_start(target.slot) + context.timing.progress_poll_age;
        if context.poll_deadline(context.convert_to_instant(stale_at))
            && self.progress_poll.poll_tick(context, context.timing.resend_interval)
        {
            let peers = context.connected_peers.iter().copied().collect();
            let message = Message::ProgressRequest { finalized_height: target.height };
            context.multicast(sample_peers(context, peers, PROGRESS_REQUEST_COUNT), message);
        }
        last_height
    }

    fn verify_finalized_block(
        &mut self,
        context: &Context,
        SyncedBlock { block, proof, .. }: &SyncedBlock,
    ) -> Result<(), PeerError> {
        let parent = self.tree.finalized();
        if proof.headers.len() > MAX_PROOF_HEADERS {
            let header_count = proof.headers.len();
            let limit = MAX_PROOF_HEADERS;
            return Err(PeerError::ProofTooLong { header_count, limit });
        }
        let header = proof.verify_headers()?;
        ProofError::check_field("height", header.height, parent.height.next())?;
        if proof.get_epoch() == context.chain.epoch() {
            self.certificates.insert_qc(context.chain, &proof.certificate)?;
        } else {
            proof.verify(context.chain)?;
        }
        let signed = block.as_ref().map(|packed| &packed.signed_header);
        if signed.is_some_and(|signed| signed.header != *header || !signed.verify(context.chain)) {
            return Err(PeerError::Unverifiable { message: "block" });
        }
        if header.parent_id != parent.id {
            let is_proven = self.finalized_proof.clone().is_some_and(|own_proof| {
                let branches = [own_proof, proof.clone()].map(BranchProof::Finality);
                self.certificates.insert_fork_proof(context.chain, ForkProof(branches).into())
            });
            self.has_conflicting_child |= !is_proven && header.slot > parent.slot;
        }
        Ok(ProofError::check_field("parent_id", header.parent_id, parent.id)?)
    }

    /// Returns the fetched child of the finalized block, if there is one and it is proven final.
    pub(super) fn take_synced_block(
        &mut self,
        context: &Context,
    ) -> Option<(NodeId, Arc<SyncedBlock>)> {
        let (sender, fetched) =
            self.catch_up.get_block(context, self.tree.finalized().height.next())?;
        if let Err(error) = self.verify_finalized_block(context, &fetched) {
            self.catch_up.reject_blocks(context, &self.get_position(), sender, &error);
            return None;
        }
        Some((sender, fetched))
    }
}
