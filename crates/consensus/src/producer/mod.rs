//! A producer: it accepts batches from clients, and builds a block when the leader asks for one.

mod admission;
mod fallback;

use std::time::Duration;

use hinterland_dissemination::DataMessage;
use hinterland_ledger::BlockTemplate;
use hinterland_types::clock::RateLimiter;
use hinterland_types::{Block, BlockHeader, BlockRef, NodeId, Nonce, ProducerIndex, Role, Term};

pub(crate) use self::admission::handle_submission;
use self::fallback::FallbackBuilder;
use crate::context::{Context, Ticker};
use crate::replica::{BlockState, Replica, get_key};
use crate::{BuildRequest, ExecutionReport, Instant, Message};

pub(crate) struct Producer {
    index: ProducerIndex,
    /// The latest unanswered request.
    request: Option<BuildRequest>,
    is_building: bool,
    fallback: FallbackBuilder,
    request_limiter: RateLimiter<Term>,
    /// The `attempt` of the latest build. It starts at a random value, so that a producer that
    /// restarts does not repeat one, whatever its clock and its disk hold.
    attempt: u32,
    /// The leader, and when it started or last finalized a regular block of this producer.
    inclusion: (Option<NodeId>, Instant),
    complaint: Ticker,
}

impl Producer {
    pub fn new(index: ProducerIndex, nonce: Nonce, now: Instant) -> Self {
        Self {
            index,
            request: None,
            is_building: false,
            fallback: FallbackBuilder::default(),
            request_limiter: RateLimiter::default(),
            attempt: u32::from_le_bytes(nonce.0.as_chunks().0[0]),
            inclusion: (None, now),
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
            self.request = Some(request);
        }
    }

    pub fn handle_report(&mut self, context: &mut Context, report: &ExecutionReport) {
        let ExecutionReport::Built { result, .. } = report else { return };
        self.is_building &= report.is_fallback_build();
        match result {
            Ok(block) if report.is_fallback_build() => {
                self.fallback.handle_built_block(context, block)
            }
            Ok(block) => {
                context.data.record_built_block(block);
                if let Some(manifest) = context.data.find_manifest(block) {
                    context.broadcast(Message::Data(DataMessage::Manifest(manifest)));
                }
                context.send(context.node, Message::Block(block.clone()));
            }
            Err(error) => tracing::debug!(%error, "a block could not be built"),
        }
    }

    pub fn repeat_fallback_block(&self, context: &mut Context, replica: &Replica, peer: NodeId) {
        self.fallback.repeat_block(context, replica, peer);
    }

    pub fn end_epoch(&mut self, context: &Context) {
        self.request = None;
        self.inclusion.1 = context.now.monotonic;
    }

    pub fn handle_final_block(&mut self, context: &Context, block: &Block) {
        if block.header().producer == self.index && !block.batches().is_empty() {
            self.inclusion.1 = context.now.monotonic;
        }
    }

    /// Builds the requested block once its slot has started. Returns the parent that it needs
    /// executed first.
    pub fn advance(&mut self, context: &mut Context, replica: &mut Replica) -> Option<BlockRef> {
        self.complain_if_omitted(context, replica);
        self.fallback.advance(context, replica, self.index);
        let tree = replica.tree();
        self.request.take_if(|request| {
            request.parent.height < tree.finalized().height
                || tree.ends_epoch(request.parent, context.chain.epoch())
                || context.get_slot_age(request.slot) > context.timing.max_block_age
        });
        let request @ BuildRequest { term, slot, parent } = self.request?;
        if !self.is_building
            && tree.find_executed(parent).is_some_and(|found| found.block() == parent)
            && context.poll_deadline(context.get_slot_deadline(slot, Duration::ZERO))
            && context.try_acquire(&mut self.request_limiter, term, context.timing.build_interval)
        {
            self.request = None;
            self.answer_request(context, replica, request);
        }
        Some(parent)
    }

    fn answer_request(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        BuildRequest { slot, parent, .. }: BuildRequest,
    ) {
        // A new leader may ask for a block that the previous one has already received.
        let mut existing = replica.tree().iter_children(parent).filter(|entry| {
            let header = entry.block.header();
            (header.producer, header.slot, entry.state) == (self.index, slot, BlockState::Executed)
                && !header.is_fallback()
        });
        if let Some(manifest) = existing.find_map(|e| context.data.find_manifest(&e.block)) {
            return context.broadcast(Message::Data(DataMessage::Manifest(manifest)));
        }
        drop(existing);
        self.attempt = self.attempt.wrapping_add(1) % BlockHeader::FALLBACK_ATTEMPT;
        self.is_building = true;
        let ancestors: Vec<_> =
            replica.tree().iter_ancestors(get_key(parent)).map(|entry| &*entry.block).collect();
        let candidates = context.data.select_batches(slot, &ancestors);
        let (producer, attempt) = (self.index, self.attempt);
        let template = BlockTemplate { parent, slot, producer, attempt, size_limit: u32::MAX };
        replica.start_build(context, template, candidates);
    }

    /// Asks the validators for another leader if a batch has waited for the omission timeout while
    /// no block of this producer became final.
    fn complain_if_omitted(&mut self, context: &mut Context, replica: &Replica) {
        let now = context.now.monotonic;
        let leader = Some(context.chain.get_leader(replica.certificates().regular_term()));
        if leader != self.inclusion.0 {
            self.inclusion = (leader, now);
        }
        let timeout = context.timing.omission_timeout;
        if now >= self.inclusion.1 + timeout
            && context
                .data
                .get_oldest_admission()
                .is_some_and(|admitted_at| now >= admitted_at + timeout)
            && self.complaint.poll_tick(context, context.timing.resend_interval * 2)
        {
            context.send_to_role(Role::Validator, Message::Complaint);
        }
    }
}
