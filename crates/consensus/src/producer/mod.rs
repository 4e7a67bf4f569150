//! A producer: it accepts batches from clients, and builds a block when the leader asks for one.

mod admission;
mod mempool;
mod overload;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{Block, BlockRef, NodeId, Nonce, ProducerIndex, Role, Term};

use self::mempool::Mempool;
use self::overload::Overload;
use self::stream::BatchStream;
use crate::context::{Context, Ticker};
use crate::rate_limiter::RateLimiter;
use crate::replica::{BlockState, Replica, get_key};
use crate::{BuildRequest, Instant, MIN_SIZE_LIMIT, Message};

/// The mempool holds this many blocks of the leader's current size limit.
const MEMPOOL_BLOCK_COUNT: usize = 4;
/// The stream runs this many blocks ahead: the one that awaits finality, and the next.
const STREAM_WINDOW_BLOCK_COUNT: usize = 2;

pub(crate) struct Producer {
    index: ProducerIndex,
    mempool: Mempool,
    overload: Overload,
    stream: BatchStream,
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
            mempool: Mempool::default(),
            overload: Overload::default(),
            stream: BatchStream::default(),
            requests: Vec::new(),
            current_build: None,
            request_limiter: RateLimiter::new(),
            attempt: u32::from_le_bytes(nonce.0.as_chunks().0[0]),
            inclusion: (Term::default(), now),
            complaint: Ticker::default(),
        }
    }

    /// Returns by how much the mempool exceeds the window of the stream.
    fn get_excess_size(&self, context: &Context, replica: &Replica) -> usize {
        let window = STREAM_WINDOW_BLOCK_COUNT * get_size_limit(context, replica);
        self.mempool.size().saturating_sub(window)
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
            self.requests.retain(|held| {
                held.term == request.term
                    && held.is_for_empty_block() != request.is_for_empty_block()
            });
            self.requests.push(request);
            self.requests.sort_by_key(BuildRequest::is_for_empty_block);
        }
    }

    pub fn handle_built_block(&mut self, context: &mut Context, block: Option<&Arc<Block>>) {
        let (Some((request, started_at)), Some(block)) = (self.current_build.take(), block) else {
            return;
        };
        let leader = context.chain.get_leader(request.term);
        if request.is_for_empty_block() {
            // Most such blocks are never proposed, and the leader forwards those that are.
            context.send(leader, Message::Block(block.clone()));
        } else {
            // A slow producer has no time for a second block. Only a standby depends on that one.
            let is_slow = context.now.monotonic > started_at + context.timing.build_interval;
            if is_slow && leader != context.node {
                self.requests.retain(|held| {
                    !held.is_for_empty_block()
                        || (held.term, held.parent) != (request.term, request.parent)
                });
            }
            self.stream.remove_batches(block.batches());
            self.stream.flush_batches(context);
            let recipients = context.connected_peers.iter().copied().chain([context.node]);
            context.multicast(recipients, Message::Block(block.clone()));
        }
    }

    /// Passes on the accepted batches, since this node may be leaving, and keeps them itself.
    pub fn end_epoch(&mut self, context: &mut Context) {
        self.stream.flush_backlog(context);
        (self.requests, self.inclusion.1) = (Vec::new(), context.now.monotonic);
    }

    pub fn handle_final_block(&mut self, context: &Context, block: &Block) {
        self.mempool.remove_final_batches(block);
        self.stream.remove_final_batches(block);
        let confirmation_count = block.header().confirmation_count as usize;
        self.overload.record_final_block(context.now.monotonic, confirmation_count);
        if block.header().producer == self.index && !block.batches().is_empty() {
            self.inclusion.1 = context.now.monotonic;
        }
    }

    /// Builds the requested block once its slot has started. Returns the parent that it needs
    /// executed first.
    pub fn advance(&mut self, context: &mut Context, replica: &mut Replica) -> Option<BlockRef> {
        self.stream.advance(context, self.get_excess_size(context, replica));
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
            && self.request_limiter.try_acquire(context, self.requests[index].term, build_interval)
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
        let BuildRequest { term, slot, parent, size_limit } = request;
        let min_size_limit = if request.is_for_empty_block() { 0 } else { MIN_SIZE_LIMIT };
        let size_limit =
            size_limit.max(min_size_limit).min(context.chain.parameters().max_block_size);
        // A new leader may ask for a block that the previous one has already received.
        let existing = replica.tree.iter_children(parent).find(|entry| {
            let header = entry.block.header();
            (header.producer, header.slot, entry.state) == (self.index, slot, BlockState::Executed)
                && request.admits_size(header)
        });
        if let Some(entry) = existing {
            return context
                .send(context.chain.get_leader(term), Message::Block(entry.block.clone()));
        }

        let attempt = self.attempt.wrapping_add(1);
        (self.attempt, self.current_build) = (attempt, Some((request, context.now.monotonic)));
        let ancestors = replica.tree.iter_ancestors(get_key(parent));
        let included = ancestors.flat_map(|entry| entry.block.batches()).map(|batch| batch.id());
        // Spare candidates replace the batches that the ledger skips.
        let spare_size =
            if size_limit == 0 { 0 } else { context.chain.parameters().base_block_size as usize };
        let max_age = context.chain.parameters().block_interval() * MEMPOOL_BLOCK_COUNT as u32;
        let (limit, now) = (size_limit as usize + spare_size, context.now.monotonic);
        let is_backlogged = |signer| {
            let index = replica.directory.find_participant_index(signer);
            index.is_some_and(|index| self.overload.is_backlogged(now, index))
        };
        let candidates =
            self.mempool.select_batches(&included.collect(), limit, now, max_age, is_backlogged);
        let template = BlockTemplate { parent, slot, producer: self.index, attempt, size_limit };
        replica.start_build(context, template, candidates);
        self.stream.flush_batches(context);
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
            && self
                .mempool
                .get_oldest_arrival()
                .is_some_and(|arrived_at| now >= arrived_at + timeout)
            && self.complaint.poll_tick(context, context.timing.resend_interval * 2)
        {
            context.send_to_role(Role::Validator, Message::Complaint { term });
        }
    }
}

/// Returns whether the parent is executed and the slot has started. An empty block may be early,
/// because it misses no batch by that.
fn is_due(context: &mut Context, replica: &Replica, request: &BuildRequest) -> bool {
    let lead_time = match request.is_for_empty_block() {
        true => context.timing.producer_timeout,
        false => Duration::ZERO,
    };
    replica.tree.find_executed(request.parent).is_some_and(|found| found.block() == request.parent)
        && context.starts_within(request.slot, lead_time)
}

fn get_size_limit(context: &Context, replica: &Replica) -> usize {
    let size_limit = replica.get_announced_size_limit();
    size_limit.unwrap_or(context.chain.parameters().base_block_size) as usize
}
