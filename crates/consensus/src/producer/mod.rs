//! A producer: it accepts batches from clients, and builds a block when the leader asks for one.

mod admission;
mod deferrals;
mod draft;

use std::sync::Arc;
use std::time::Duration;

use hinterland_dissemination::{DataMessage, Manifest, SlotStatus};
use hinterland_ledger::BlockTemplate;
use hinterland_types::clock::RateLimiter;
use hinterland_types::{
    Batch, Block, BlockHeader, BlockRef, Height, NodeId, Nonce, ProducerIndex, Role, Slot, Term,
};

pub(crate) use self::admission::handle_submission;
use self::deferrals::Deferrals;
use self::draft::send_draft;
use crate::context::{Context, Ticker};
use crate::replica::{Demand, Replica, get_key};
use crate::{BuildRequest, ExecutionReport, Instant, Message};

pub(crate) struct Producer {
    index: ProducerIndex,
    /// The latest unanswered request.
    request: Option<BuildRequest>,
    /// The slot of the latest request, answered or not.
    requested_slot: Slot,
    /// The slot of its latest block on a draft.
    drafted_slot: Slot,
    /// The slots of its latest block that `is_overdue` has limited, and of its latest final one. No two
    /// final ones in a row are limited, or a faulty leader could keep all blocks small.
    limited_slot: Option<Slot>,
    final_slot: Slot,
    deferrals: Deferrals,
    /// The draft of the running build that not every node has, and when they get it.
    unsent_draft: Option<(Arc<Manifest>, Instant)>,
    request_limiter: RateLimiter<Term>,
    /// The `attempt` of the latest build. It starts at a random value, so that a producer that
    /// restarts does not repeat one, whatever its clock and its disk hold.
    attempt: u32,
    /// When the epoch started, a block of this producer with a batch last became final, or the
    /// producer last could not have produced one.
    waiting_since: Instant,
    complaint: Ticker,
}

impl Producer {
    pub fn new(index: ProducerIndex, nonce: Nonce, now: Instant) -> Self {
        Self {
            index,
            request: None,
            requested_slot: Slot(0),
            drafted_slot: Slot(0),
            limited_slot: None,
            final_slot: Slot(0),
            deferrals: Deferrals::default(),
            unsent_draft: None,
            request_limiter: RateLimiter::default(),
            attempt: u32::from_le_bytes(nonce.0.as_chunks().0[0]),
            waiting_since: now,
            complaint: Ticker::default(),
        }
    }

    pub fn handle_build_request(
        &mut self,
        context: &Context,
        replica: &Replica,
        sender: NodeId,
        request: BuildRequest,
    ) {
        if request.term == replica.certificates().term()
            && context.chain.is_leader(sender, request.term)
            && request.slot > request.parent.slot
        {
            // The clock of an honest leader is ahead of this one by at most twice the allowance.
            let max_age =
                context.get_slot_age(request.slot) + 2 * context.timing.clock_skew_allowance;
            let is_overdue = request.is_overdue && max_age >= context.timing.producer_timeout;
            self.request = Some(BuildRequest { is_overdue, ..request });
        }
    }

    pub fn handle_report(&mut self, context: &mut Context, report: &ExecutionReport) {
        let ExecutionReport::Built { template, result, .. } = report else { return };
        self.deferrals.finish_build(context, template);
        self.unsent_draft.take_if(|(draft, _)| draft.header.header.attempt == template.attempt);
        match result {
            Ok(block) if report.is_fallback_build() => {
                context.multicast(context.iter_nodes(), Message::for_fallback_block(block))
            }
            Ok(block) => {
                context.data.record_built_block(block);
                if let Some(manifest) = context.data.find_manifest(block) {
                    broadcast_manifest(context, manifest, false);
                }
                context.send(context.node, Message::Block(block.clone()));
            }
            Err(error) => tracing::debug!(%error, "a block could not be built"),
        }
    }

    pub fn end_epoch(&mut self, context: &Context) {
        self.unsent_draft = None;
        self.request = None;
        self.waiting_since = context.now.monotonic;
    }

    pub fn handle_final_block(&mut self, context: &Context, block: &Block) {
        self.deferrals.handle_final_block(context, block);
        if block.header().producer == self.index && !block.batches().is_empty() {
            self.final_slot = block.header().slot;
            self.waiting_since = context.now.monotonic;
        }
    }

    /// Builds the requested block once its slot has started and its parent is executed.
    pub fn build_requested_block(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        demand: &mut Demand,
    ) {
        self.complain_if_omitted(context, replica);
        self.deferrals.defer_slow_batches(context, replica);
        self.poll_draft(context);
        self.build_on_draft(context, replica, demand);
        self.request = self.request.or_else(|| self.predict_request(context, replica));
        self.requested_slot = self.request.map_or(self.requested_slot, |request| request.slot);
        let tree = replica.tree();
        self.request.take_if(|request| {
            request.parent.height < tree.finalized().height
                || tree.ends_epoch(request.parent, context.chain.epoch())
                || context.get_slot_age(request.slot)
                    > replica.get_max_block_age(context, request.slot)
        });
        let Some(BuildRequest { term, slot, parent, is_overdue }) = self.request else { return };
        demand.blocks.push(parent);
        let is_early = self.deferrals.has_single_retry(context, replica);
        let lead_time = context.chain.parameters().block_interval() * u32::from(is_early);
        if !self.deferrals.can_start_build()
            || tree.find_executed(parent).is_none_or(|found| found.block() != parent)
            || !context.poll_deadline(context.get_slot_deadline(slot, lead_time))
            || !context.try_acquire(&mut self.request_limiter, term, context.timing.build_interval)
        {
            return;
        }
        self.request = None;
        // A new leader may ask for a block that the previous one has already received.
        let children = tree.iter_regular_children(parent, slot);
        let mut existing = children.filter(|entry| entry.block.header().producer == self.index);
        if let Some(manifest) = existing.find_map(|e| context.data.find_manifest(&e.block)) {
            return broadcast_manifest(context, manifest, false);
        }
        let is_limited = is_overdue && self.limited_slot != Some(self.final_slot);
        self.limited_slot = is_limited.then_some(slot).or(self.limited_slot);
        let ancestors = Vec::from_iter(tree.iter_ancestors(get_key(parent)).map(|e| &*e.block));
        let status = SlotStatus { is_overdue, is_limited };
        demand.builds.push(self.start_build(context, replica, (parent, &ancestors), slot, status));
    }

    /// Builds this producer's own slot on the draft of a slow predecessor. Waiting for that block would
    /// add a delay, a replay and a build to its 450 ms, so a rotation of slow producers would fall ever
    /// further behind. See `journal/protocol/slow-rotation.md`.
    fn build_on_draft(&mut self, context: &mut Context, replica: &Replica, demand: &mut Demand) {
        let Some(&(ref draft, parent, executed_at)) = replica.find_pending_draft() else { return };
        let slot = parent.slot.next();
        if !self.deferrals.can_start_build()
            || [self.requested_slot, self.drafted_slot].contains(&slot)
            || context.chain.get_producer(slot, 0) != self.index
            || !context.poll_deadline(context.get_slot_deadline(slot, Duration::ZERO))
            // A block that is about to arrive is worth no second execution of its child.
            || !context.poll_deadline(executed_at + context.timing.reply_timeout)
        {
            return;
        }
        (self.requested_slot, self.drafted_slot) = (slot, slot);
        let grandparent = (Height(parent.height.0 - 1), draft.header().parent_id);
        let ancestors = replica.tree().iter_ancestors(grandparent).map(|entry| &*entry.block);
        let ancestors = Vec::from_iter([&**draft.as_block()].into_iter().chain(ancestors));
        demand.builds.push(self.start_build(
            context,
            replica,
            (parent, &ancestors),
            slot,
            SlotStatus::default(),
        ));
    }

    /// Selects the batches of a new block. `ancestors` are the unfinalized ones, from `parent` down.
    fn start_build(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        (parent, ancestors): (BlockRef, &[&Block]),
        slot: Slot,
        status: SlotStatus,
    ) -> (BlockTemplate, Vec<Arc<Batch>>) {
        self.attempt = self.attempt.wrapping_add(1) % BlockHeader::FALLBACK_ATTEMPT;
        let Self { index: producer, attempt, .. } = *self;
        let template = BlockTemplate { parent, slot, producer, attempt, size_limit: u32::MAX };
        let select_batches = |context: &mut Context, is_eligible: &dyn Fn(&Batch) -> bool| {
            context.data.select_batches(slot, ancestors, status, is_eligible)
        };
        let candidates = self.deferrals.start_build(
            context,
            replica,
            template,
            status.is_overdue,
            select_batches,
        );
        let delay = context.timing.slow_draft_delay * u32::from(!self.deferrals.is_retrying());
        let send_at = context.now.monotonic + delay;
        self.unsent_draft =
            send_draft(context, &template, &candidates).map(|draft| (draft, send_at));
        self.poll_draft(context);
        (template, candidates)
    }

    /// Lets the other nodes execute a slow block while it is built, and so learn to wait for it.
    fn poll_draft(&mut self, context: &mut Context) {
        if let Some((draft, _)) = self.unsent_draft.take_if(|(_, at)| context.poll_deadline(*at)) {
            broadcast_manifest(context, draft, true);
        }
    }

    /// Returns the request that the leader is about to send, if this producer's slot has started.
    /// Waiting for it would add δ to every block of a chain that is late, so that producers which
    /// take 450 ms would fall ever further behind.
    fn predict_request(&self, context: &Context, replica: &Replica) -> Option<BuildRequest> {
        let proposal = replica.get_proposal()?;
        let tree = replica.tree();
        let parent = proposal.find_block(tree).filter(|&block| tree.is_executed(block))?;
        let slot = parent.slot.next();
        let age = context.get_slot_age(slot);
        let is_due = slot != self.requested_slot
            && context.chain.get_producer(slot, 0) == self.index
            && !age.is_zero()
            && age < 2 * context.chain.parameters().block_interval();
        let term = proposal.data().view.term;
        is_due.then_some(BuildRequest { term, slot, parent, is_overdue: false })
    }

    /// Asks the validators for another leader if a batch has waited for the omission timeout while
    /// no block of this producer became final. Its own partition or lag is no fault of the leader.
    fn complain_if_omitted(&mut self, context: &mut Context, replica: &Replica) {
        if context.connected_peers.len() < context.chain.quorum_threshold()
            || !replica.is_caught_up(context.chain, context.timing)
            // Connections can survive a partition, and would deliver the complaints at its end.
            || context.is_due(replica.progress_at() + context.timing.get_isolation_timeout())
            // No leader can remedy the slow disks or blocks for which validators extend their timeouts.
            || (!replica.certificates().term().is_attempt()
                && context.is_due(replica.progress_at() + context.timing.compute_max_regular_gap()))
        {
            self.waiting_since = context.now.monotonic;
        }
        // The first condition spares a scan of all queues at nearly every event.
        if context.is_due(self.waiting_since + context.timing.omission_timeout)
            && let Some(admitted_at) = context.data.find_omission_start()
            && context.is_due(admitted_at + context.timing.omission_timeout)
            && self.complaint.poll_tick(context, context.timing.resend_interval * 2)
        {
            context.send_to_role(Role::Validator, Message::Complaint);
        }
    }
}

/// Sends the `manifest` of a block or a draft to every peer. In a large network, relays serve the validators.
fn broadcast_manifest(context: &mut Context, manifest: Arc<Manifest>, is_draft: bool) {
    let is_relayed = context.data.relay_manifest(&manifest, is_draft);
    let peers = context.connected_peers.iter().copied();
    let recipients = peers.filter(|peer| !is_relayed || peer.role != Role::Validator);
    let create_message = if is_draft { DataMessage::Draft } else { DataMessage::Manifest };
    context.multicast(recipients, Message::Data(create_message(manifest)));
}
