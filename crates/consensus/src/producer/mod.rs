//! A producer: it accepts batches from clients, and builds a block when the leader asks for one.

mod mempool;
mod stream;
mod surplus;

use std::sync::Arc;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{
    Batch, BatchError, Block, BlockRef, Chain, Directory, Name, NodeId, Nonce, ProducerIndex, Role,
    SubmissionError, Term, Timestamp,
};

use self::mempool::Mempool;
use self::stream::BatchStream;
use self::surplus::PendingSurplus;
use crate::context::{Context, Ticker};
use crate::rate_limiter::RateLimiter;
use crate::replica::{BlockState, Replica, get_key};
use crate::{BuildRequest, Instant, Message};

/// The mempool holds this many blocks of the leader's current size limit.
const MEMPOOL_BLOCK_COUNT: usize = 4;
/// The stream runs this many blocks ahead: the one that awaits finality, and the next.
const STREAM_WINDOW_BLOCK_COUNT: usize = 2;
/// The limit on the capacity, in confirmations of at most 128 bytes.
const MAX_MEMPOOL_CAPACITY: usize = 1_000_000;
/// The size beyond which even a participant below its share is refused.
const MAX_MEMPOOL_SIZE: usize = 2 * MAX_MEMPOOL_CAPACITY;

pub(crate) struct Producer {
    index: ProducerIndex,
    mempool: Mempool,
    pub surplus: PendingSurplus,
    stream: BatchStream,
    /// The latest request that has not been answered.
    request: Option<BuildRequest>,
    is_building: bool,
    request_limiter: RateLimiter<Term>,
    /// The `attempt` of the latest build. It starts at a random value, so that a producer that
    /// restarts does not repeat one, whatever its clock and its disk hold.
    attempt: u32,
    /// The current term, and when it started or last finalized a block of this producer.
    inclusion: (Term, Instant),
    complaint: Ticker,
}

impl Producer {
    pub fn new(index: ProducerIndex, nonce: Nonce, now: Instant) -> Self {
        Self {
            index,
            mempool: Mempool::default(),
            surplus: PendingSurplus::default(),
            stream: BatchStream::default(),
            request: None,
            is_building: false,
            request_limiter: RateLimiter::new(),
            attempt: u32::from_le_bytes(nonce.0.as_chunks().0[0]),
            inclusion: (Term::default(), now),
            complaint: Ticker::default(),
        }
    }

    /// Queues a client's batch and streams it, so that any primary or backup can include it.
    pub fn handle_submission(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        batch: Arc<Batch>,
    ) -> Result<(), SubmissionError> {
        let chain = context.chain;
        let stalled_for = context.now.monotonic.duration_since(replica.progress_at());
        if stalled_for >= context.timing.write_refusal_timeout {
            return Err(SubmissionError::Stalled { duration_ms: stalled_for.as_millis() as u64 });
        }
        // A producer that has finalized the previous epoch does not wait for recovery in this one.
        let is_at_epoch_start = chain.start_proof().is_some()
            && replica.tree.finalized() == chain.start_block()
            && replica.certificates.final_block() == chain.start_block();
        if !is_at_epoch_start && !replica.is_caught_up(chain, context.timing) {
            return Err(SubmissionError::Syncing);
        }
        batch.verify(chain, &replica.directory)?;
        check_expiry(chain, replica, &batch, context.now.wall)?;
        if self.mempool.is_known(&batch) {
            return Ok(());
        }
        let signer = batch.signer();
        if !self.admits_signer(context, replica, signer) {
            self.surplus.record_refusal(context.now.monotonic);
            let queued_count = self.mempool.get_queued_size(signer);
            return Err(SubmissionError::Overloaded { signer, queued_count });
        }
        let excess_size = self.get_excess_size(context, replica);
        self.mempool.insert_batch(batch.clone(), context.now.monotonic);
        self.stream.push_batch(context, batch, excess_size);
        Ok(())
    }

    /// A signer that is ahead of its counterparties leaves the second half of the mempool to them.
    fn admits_signer(&self, context: &Context, replica: &Replica, signer: Name) -> bool {
        let capacity = get_mempool_capacity(context, replica);
        let index = replica.directory.find_participant_index(signer);
        let is_ahead = index.is_some_and(|index| self.surplus.is_ahead(index, capacity / 4));
        if is_ahead && self.mempool.get_queued_size(signer) > 0 {
            return self.mempool.size() < capacity / 2;
        }
        self.mempool.has_room(signer, capacity, MAX_MEMPOOL_SIZE)
    }

    /// Returns by how much the mempool exceeds the window of the stream.
    fn get_excess_size(&self, context: &Context, replica: &Replica) -> usize {
        let window = STREAM_WINDOW_BLOCK_COUNT * get_size_limit(context, replica);
        self.mempool.size().saturating_sub(window)
    }

    pub fn handle_streamed_batches(
        &mut self,
        context: &Context,
        replica: &Replica,
        batches: &[Arc<Batch>],
    ) {
        self.stream.remove_batches(batches);
        for batch in batches {
            self.insert_forwarded_batch(context, replica, batch);
        }
    }

    pub fn handle_backlog(&mut self, context: &Context, replica: &Replica, batch: Arc<Batch>) {
        if self.insert_forwarded_batch(context, replica, &batch) {
            self.stream.push_backlog(batch, false);
        }
    }

    /// Returns whether `batch` was queued. Its sender has acknowledged it, so the limits are looser.
    /// An invalid batch is dropped without a penalty, because its sender may have another directory.
    fn insert_forwarded_batch(
        &mut self,
        context: &Context,
        replica: &Replica,
        batch: &Arc<Batch>,
    ) -> bool {
        let chain = context.chain;
        let expiry_check =
            check_expiry(chain, replica, batch, context.now.wall + context.timing.max_block_age);
        let is_admitted = !self.mempool.is_known(batch)
            && expiry_check.is_ok()
            && self.mempool.has_room(
                batch.signer(),
                2 * get_mempool_capacity(context, replica),
                2 * MAX_MEMPOOL_SIZE,
            )
            && batch.verify(chain, &replica.directory).is_ok();
        if is_admitted {
            self.mempool.insert_batch(batch.clone(), context.now.monotonic);
        }
        is_admitted
    }

    /// Drops the batches of each participant whose key has been rotated.
    pub fn handle_directory(&mut self, old: &Directory, new: &Directory) {
        if old.digest() != new.digest() {
            for (before, after) in old.participants().iter().zip(new.participants()) {
                if before.public_key != after.public_key {
                    self.mempool.remove_signer(before.name);
                }
            }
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
            self.request = Some(request);
        }
    }

    pub fn handle_built_block(&mut self, context: &mut Context, block: Option<&Arc<Block>>) {
        self.is_building = false;
        if let Some(block) = block {
            self.stream.remove_batches(block.batches());
            self.stream.flush_batches(context);
            let recipients = context.connected_peers.iter().copied().chain([context.node]);
            context.multicast(recipients, Message::Block(block.clone()));
        }
    }

    /// Passes on the accepted batches, since this node may be leaving, and keeps them itself.
    pub fn end_epoch(&mut self, context: &mut Context) {
        self.stream.flush_backlog(context);
        (self.request, self.inclusion.1) = (None, context.now.monotonic);
    }

    pub fn handle_final_block(&mut self, context: &Context, block: &Block) {
        self.mempool.remove_final_batches(block);
        self.stream.remove_final_batches(block);
        if block.header().producer == self.index {
            self.inclusion.1 = context.now.monotonic;
        }
    }

    /// Builds the requested block once its slot has started. Returns the parent that it needs
    /// executed first.
    pub fn advance(&mut self, context: &mut Context, replica: &mut Replica) -> Option<BlockRef> {
        self.stream.advance(context, self.get_excess_size(context, replica));
        self.complain_if_omitted(context, replica);
        let finalized = replica.tree.finalized();
        self.request.take_if(|request| {
            request.parent.height < finalized.height
                || replica.tree.ends_epoch(request.parent, context.chain.epoch())
                || context.get_slot_age(request.slot) > context.timing.max_block_age
        });
        let request = self.request?;
        let parent = replica.tree.find_executed(request.parent).map(|parent| parent.block());
        if parent == Some(request.parent)
            && !self.is_building
            && context.starts_within(request.slot, Default::default())
            && self.request_limiter.try_acquire(
                context,
                request.term,
                context.timing.build_interval,
            )
        {
            self.request = None;
            self.answer_request(context, replica, request);
        }
        Some(request.parent)
    }

    fn answer_request(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        request: BuildRequest,
    ) {
        let BuildRequest { term, slot, parent, size_limit } = request;
        let size_limit = size_limit.min(context.chain.parameters().max_block_size);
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
        (self.attempt, self.is_building) = (attempt, true);
        let ancestors = replica.tree.iter_ancestors(get_key(parent));
        let included = ancestors.flat_map(|entry| entry.block.batches()).map(|batch| batch.id());
        // The surplus replaces batches that the ledger skips.
        let surplus =
            if size_limit == 0 { 0 } else { context.chain.parameters().base_block_size as usize };
        let max_age = context.chain.parameters().block_interval() * MEMPOOL_BLOCK_COUNT as u32;
        let (limit, now) = (size_limit as usize + surplus, context.now.monotonic);
        let candidates = self.mempool.select_batches(&included.collect(), limit, now, max_age);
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

/// Only a final block makes a batch expire, because this node's clock may be wrong and a client
/// acts on the refusal. `now` limits how far ahead the expiry may be.
fn check_expiry(
    chain: &Chain,
    replica: &Replica,
    batch: &Batch,
    now: Timestamp,
) -> Result<(), BatchError> {
    let next_slot = replica.certificates.final_block().slot.next();
    batch.check_expiry(chain, chain.get_slot_at(now).min(batch.expiry_slot()).max(next_slot))
}

fn get_size_limit(context: &Context, replica: &Replica) -> usize {
    let size_limit = replica.get_announced_size_limit();
    size_limit.unwrap_or(context.chain.parameters().base_block_size) as usize
}

fn get_mempool_capacity(context: &Context, replica: &Replica) -> usize {
    let capacity = MEMPOOL_BLOCK_COUNT * get_size_limit(context, replica);
    capacity.min(MAX_MEMPOOL_CAPACITY).max(context.chain.parameters().base_block_size as usize)
}
