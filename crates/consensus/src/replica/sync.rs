//! Catching up from peers' final blocks and write sets, and repairing stored blocks.
//!
//! Only a certificate sets the target, and every block is checked against its own finality proof,
//! so a peer can waste a request but cannot mislead the node.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use hinterland_types::{FinalizedBlock, Height, NodeId, ProofError, Role};

use super::Replica;
use super::request::{Request, select_random_peers};
use crate::context::{Context, PeerError, Ticker};
use crate::snapshot::MAX_PROOF_HEADERS;
use crate::{Action, Instant, Message};

const MAX_BLOCKS_PER_RESPONSE: u32 = 64;
/// The least size that a missing block is assumed to have, in confirmations.
const TYPICAL_BLOCK_SIZE: u32 = 3_000;

#[derive(Default)]
pub(super) struct Synchronizer {
    /// The request for the blocks above the finalized one, while the node needs them.
    request: Option<Request>,
    /// When `request` counts as unanswered.
    request_deadline: Instant,
    /// The blocks of the latest response that are still to be applied, with their sender.
    queue: VecDeque<(NodeId, FinalizedBlock)>,
    /// The requested part of a gap in the store, below the finalized height. An answer may be
    /// false, so the request ends only when the driver reports another gap.
    repair: Option<(RangeInclusive<Height>, Request)>,
    progress_poll: Ticker,
}

impl Synchronizer {
    /// Returns whether peers have had time to serve the requested blocks, and none has.
    pub fn is_request_overdue(&self, context: &mut Context) -> bool {
        self.request.is_some() && context.poll_deadline(self.request_deadline)
    }

    /// Forgets the rest of a response that has proven false.
    pub fn discard_response(&mut self) {
        self.queue.clear();
    }
}

impl Replica {
    /// Requests the highest part of a gap, unless the node is catching up. The parts are aligned,
    /// so that a response that is cut short leaves no further gap.
    pub fn handle_missing_blocks(&mut self, context: &mut Context, gap: RangeInclusive<Height>) {
        let (first, last) = gap.into_inner();
        if last > self.published_height || !self.is_caught_up(context.chain, context.timing) {
            return;
        }
        let first_height = first.max(Height(last.0 - last.0 % u64::from(MAX_BLOCKS_PER_RESPONSE)));
        let mut request = match self.sync.repair.take() {
            Some((heights, request)) if heights == (first_height..=last) => request,
            _ => Request::default(),
        };
        let max_count = (last.0 - first_height.0) as u32 + 1;
        // The other peers of an archive may have pruned the blocks.
        let archive_count = usize::from(context.node.role == Role::Archive);
        let archive =
            select_random_peers(context, archive_count, |peer| peer.role == Role::Archive).pop();
        request.send_if_due(context, archive, || Message::SyncRequest { first_height, max_count });
        self.sync.repair = Some((first_height..=last, request));
    }

    pub fn handle_sync_request(
        &self,
        context: &mut Context,
        peer: NodeId,
        first_height: Height,
        max_count: u32,
    ) {
        if !(Height(1)..=self.published_height).contains(&first_height) {
            return context.send(peer, Message::FinalizedBlocks(Vec::new()));
        }
        let max_count = max_count.min(MAX_BLOCKS_PER_RESPONSE);
        context.emit(Action::ServeFinalized { peer, first_height, max_count });
    }

    pub fn handle_finalized_blocks(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        mut blocks: Vec<FinalizedBlock>,
    ) {
        let Some(first) = blocks.first() else {
            self.sync
                .request
                .iter_mut()
                .for_each(|request| request.handle_refusal(context, sender));
            return;
        };
        let first_height = first.block.header().height;
        if let Some((heights, request)) = &mut self.sync.repair
            && *heights.start() == first_height
        {
            if !request.admit_answer(sender) {
                return;
            }
            blocks.truncate(MAX_BLOCKS_PER_RESPONSE as usize);
            blocks.retain(|finalized| heights.contains(&finalized.block.header().height));
            context.emit(Action::RepairBlocks { blocks, directory: self.directory.clone() });
        } else if self.sync.request.is_some() && self.sync.queue.is_empty() {
            let blocks = blocks.into_iter().take(MAX_BLOCKS_PER_RESPONSE as usize);
            self.sync.queue.extend(blocks.map(|block| (sender, block)));
        }
    }

    fn verify_finalized_block(
        &mut self,
        context: &Context,
        finalized: &FinalizedBlock,
    ) -> Result<(), PeerError> {
        let FinalizedBlock { block, proof, .. } = finalized;
        if proof.headers.len() > MAX_PROOF_HEADERS {
            let (header_count, limit) = (proof.headers.len(), MAX_PROOF_HEADERS);
            return Err(PeerError::ProofTooLong { header_count, limit });
        }
        ProofError::check_field("block_id", proof.verify_headers()?.compute_id(), block.id())?;
        if proof.get_epoch() == context.chain.epoch() {
            self.certificates.insert_qc(context.chain, &proof.certificate)?;
        } else {
            proof.verify(context.chain)?;
        }
        if !block.signed_header().verify(context.chain) {
            return Err(PeerError::Unverifiable { message: "block" });
        }
        Ok(())
    }

    /// Returns the fetched child of the finalized block, if there is one and it is proven final.
    pub(super) fn take_synced_block(
        &mut self,
        context: &Context,
    ) -> Option<(NodeId, FinalizedBlock)> {
        let parent = self.tree.finalized();
        self.sync.queue.retain(|(_, fetched)| fetched.block.header().height > parent.height);
        let (sender, fetched) = self.sync.queue.pop_front()?;
        if fetched.block.header().parent_id != parent.id
            || fetched.proof.get_epoch() > context.chain.epoch()
        {
            self.sync.discard_response();
            return None;
        }
        if let Err(error) = self.verify_finalized_block(context, &fetched) {
            self.sync.discard_response();
            self.penalties.penalize(context, sender, &error);
            return None;
        }
        self.sync.request = None;
        Some((sender, fetched))
    }

    /// Requests final blocks while `needs_sync` holds, and newer certificates once those held are
    /// old.
    pub(super) fn request_final_blocks(&mut self, context: &mut Context, needs_sync: bool) {
        let (finalized, target) = (self.tree.finalized(), self.certificates.final_block());
        if !needs_sync {
            self.sync.request = None;
        } else if self.sync.queue.is_empty() && self.applying.is_none() {
            let lag = target.height.0.saturating_sub(finalized.height.0);
            // A request that is repeated too early fetches the same megabytes from many peers.
            let block_count = lag.min(MAX_BLOCKS_PER_RESPONSE.into()) as u32;
            let block_size = self.finalized_block_size.max(TYPICAL_BLOCK_SIZE);
            let transfer_time =
                context.timing.get_fetch_delay(block_size.saturating_mul(block_count));
            let request = self.sync.request.get_or_insert_with(|| {
                self.sync.request_deadline = context.now.monotonic + context.timing.resend_interval;
                Request::new(transfer_time)
            });
            request.send_if_due(context, None, || Message::SyncRequest {
                first_height: finalized.height.next(),
                max_count: MAX_BLOCKS_PER_RESPONSE,
            });
        }

        let stale_at = context.chain.get_slot_start(target.slot) + context.timing.progress_poll_age;
        if context.poll_deadline(context.convert_to_instant(stale_at))
            && self.sync.progress_poll.poll_tick(context, context.timing.resend_interval)
        {
            let message = Message::ProgressRequest { finalized_height: target.height };
            context.multicast(select_random_peers(context, 3, |_| true), message);
        }
    }
}
