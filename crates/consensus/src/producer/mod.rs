//! A producer: it accepts batches from clients, and builds a block when the leader asks for one.

mod admission;

use std::sync::Arc;
use std::time::Duration;

use hinterland_dissemination::DataMessage;
use hinterland_ledger::BlockTemplate;
use hinterland_types::clock::RateLimiter;
use hinterland_types::{Block, BlockRef, NodeId, Nonce, ProducerIndex, Role, Term};

pub(crate) use self::admission::handle_submission;
use crate::context::{Context, Ticker};
use crate::replica::{BlockState, Replica, get_key};
use crate::{BuildRequest, Instant, Message};

pub(crate) struct Producer {
    index: ProducerIndex,
    /// The latest unanswered request for a block with batches, and then the latest for an empty one.
    requests: Vec<BuildRequest>,
    /// The request that the executor is answering, and since when.
    current_build: Option<(BuildRequest, Instant)>,
    request_limiter: RateLimiter<Term>,
    /// The `attempt` of the latest build. It starts at a random value, so that a producer that
    /// restarts does not repeat one, whatever its clock and its disk hold.
    attempt: u32,
    /// The current term, and when it started or last finalized batches in a block of this producer.
    inclusion: (Term, Instant),
    complaint: Ticker,
}

impl Producer {
    pub fn new(index: ProducerIndex, nonce: Nonce, now: Instant) -> Self {
        Self {
            index,
            requests: Vec::new(),
            current_build: None,
            request_limiter: RateLimiter::default(),
            attempt: u32::from_le_bytes(nonce.0.as_chunks().0[0]),
            inclusion: (Term::default(), now),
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
        if request.term == replica.certificates.term()
            && sender == context.chain.get_leader(request.term)
            && request.slot > request.parent.slot
        {
            self.requests
                .retain(|held| held.term == request.term && held.is_empty != request.is_empty);
            self.requests.push(request);
            self.requests.sort_by_key(|held| held.is_empty);
        }
    }

    pub fn handle_built_block(&mut self, context: &mut Context, block: Option<&Arc<Block>>) {
        let (Some((request, started_at)), Some(block)) = (self.current_build.take(), block) else {
            return;
        };
        let leader = context.chain.get_leader(request.term);
        if request.is_empty {
            // Most such blocks are never proposed, and the leader forwards those that are.
            context.send(leader, Message::Block(block.clone()));
        } else {
            // A slow producer has no time for a second block. Only a standby depends on that one.
            let is_slow = context.now.monotonic > started_at + context.timing.build_interval;
            if is_slow && leader != context.node {
                self.requests.retain(|held| {
                    !held.is_empty || (held.term, held.parent) != (request.term, request.parent)
                });
            }
            context.data.record_built_block(block);
            context.broadcast(create_block_message(context, block));
            context.send(context.node, Message::Block(block.clone()));
        }
    }

    pub fn end_epoch(&mut self, context: &Context) {
        (self.requests, self.inclusion.1) = (Vec::new(), context.now.monotonic);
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
        let finalized = replica.tree.finalized();
        self.requests.retain(|request| {
            request.parent.height >= finalized.height
                && !replica.tree.ends_epoch(request.parent, context.chain.epoch())
                && context.get_slot_age(request.slot) <= context.timing.max_block_age
        });
        let build_interval = context.timing.build_interval;
        if self.current_build.is_none()
            && let Some(index) = self.requests.iter().position(|r| is_due(context, replica, r))
            && context.try_acquire(
                &mut self.request_limiter,
                self.requests[index].term,
                build_interval,
            )
        {
            let request = self.requests.remove(index);
            self.answer_request(context, replica, request);
        }
        self.requests.first().map(|request| request.parent)
    }

    fn answer_request(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        request: BuildRequest,
    ) {
        let BuildRequest { term, slot, parent, is_empty } = request;
        // A new leader may ask for a block that the previous one has already received.
        let existing = replica.tree.iter_children(parent).find(|entry| {
            let header = entry.block.header();
            (header.producer, header.slot, entry.state) == (self.index, slot, BlockState::Executed)
                && request.admits_size(header)
        });
        if let Some(entry) = existing {
            let leader = context.chain.get_leader(term);
            let is_whole = leader == context.node || is_empty;
            let message = if is_whole {
                Message::Block(entry.block.clone())
            } else {
                create_block_message(context, &entry.block)
            };
            return context.send(leader, message);
        }

        let attempt = self.attempt.wrapping_add(1);
        (self.attempt, self.current_build) = (attempt, Some((request, context.now.monotonic)));
        let ancestors: Vec<_> =
            replica.tree.iter_ancestors(get_key(parent)).map(|entry| &*entry.block).collect();
        let candidates =
            if is_empty { Vec::new() } else { context.data.select_batches(slot, &ancestors) };
        let template =
            BlockTemplate { parent, slot, producer: self.index, attempt, size_limit: u32::MAX };
        replica.start_build(context, template, candidates);
    }

    /// Asks the validators for another leader if a batch has waited for the omission timeout while
    /// no block of this producer became final.
    fn complain_if_omitted(&mut self, context: &mut Context, replica: &Replica) {
        let (term, now) = (replica.certificates.term(), context.now.monotonic);
        if term != self.inclusion.0 {
            self.inclusion = (term, now);
        }
        let timeout = context.timing.omission_timeout;
        if now >= self.inclusion.1 + timeout
            && context
                .data
                .get_oldest_admission()
                .is_some_and(|admitted_at| now >= admitted_at + timeout)
            && self.complaint.poll_tick(context, context.timing.resend_interval * 2)
        {
            context.send_to_role(Role::Validator, Message::Complaint { term });
        }
    }
}

/// Returns whether the parent is executed and the slot has started. An empty block may be early,
/// because it misses no batch by that.
fn is_due(context: &mut Context, replica: &Replica, request: &BuildRequest) -> bool {
    let lead_time = match request.is_empty {
        true => context.timing.producer_timeout,
        false => Duration::ZERO,
    };
    replica.tree.find_executed(request.parent).is_some_and(|found| found.block() == request.parent)
        && context.starts_within(request.slot, lead_time)
}

/// Returns the manifest of this producer's `block`, or the whole block if a restart has lost that.
fn create_block_message(context: &Context, block: &Arc<Block>) -> Message {
    match context.data.find_manifest(block) {
        Some(manifest) => Message::Data(DataMessage::Manifest(manifest)),
        None => Message::Block(block.clone()),
    }
}
