//! Assigns each slot to its primary, and to one backup at a time when that is dead, late or faulty.
//!
//! Heartbeats tell dead from slow. A late certificate shortens no deadline, so a slow leader or slow
//! validators cause no backup block.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_types::{BlockHeader, BlockRef, NodeId, ProducerIndex, Role, Slot, Term};

use super::proposer::Inputs;
use crate::context::Context;
use crate::replica::{BlockState, Replica};
use crate::{BackupReason, BuildRequest, Decision, Instant, Message};

/// A slot that is further behind the current one is skipped.
const MAX_SLOT_LAG: u64 = 2;

/// The search for one child of one parent.
struct Assignment {
    request: BuildRequest,
    /// In the order of their requests.
    asked_producers: Vec<ProducerIndex>,
}

#[derive(Default)]
struct ProducerRecord {
    /// The slot of the latest request until that is answered, and when its block is due.
    slot: Option<Slot>,
    deadline: Instant,
    /// The timeouts since its last block, plus one if that was late.
    miss_count: u32,
}

/// Lasts for one term, because a leader that lost its term may have missed deadlines itself.
#[derive(Default)]
pub(crate) struct Scheduler {
    assignment: Option<Assignment>,
    records: BTreeMap<ProducerIndex, ProducerRecord>,
}

impl Scheduler {
    /// A header counts even if this node lacks the batches, or a backup's block is already final.
    pub fn handle_header(&mut self, context: &Context, header: &BlockHeader) {
        let record = self.records.entry(header.producer).or_default();
        if record.slot.take_if(|slot| *slot == header.slot).is_some() {
            record.miss_count = context.is_due(record.deadline).into();
        }
    }

    pub fn record_miss(&mut self, producer: ProducerIndex) {
        self.records.entry(producer).or_default().miss_count += 1;
    }

    /// Repeats the request, because it may have been lost with the previous connection.
    pub fn handle_connection(&self, context: &mut Context, peer: NodeId) {
        if let Some(Assignment { request, asked_producers }) = &self.assignment
            && peer.as_producer().is_some_and(|producer| asked_producers.contains(&producer))
        {
            context.send(peer, Message::BuildRequest(*request));
        }
    }

    /// Ends the search if validators might refuse its block by the time that arrives.
    pub fn discard_old_slot(&mut self, context: &Context) {
        let max_age = context.timing.max_block_age - context.timing.producer_timeout;
        self.assignment.take_if(|old| context.get_slot_age(old.request.slot) > max_age);
    }

    /// Asks producers for a child of `parent`. Returns the producer that is expected to deliver it,
    /// and the slot. With `prefers_own`, a new search starts with the leading standby's producer.
    pub(super) fn request_block(
        &mut self,
        context: &mut Context,
        inputs @ Inputs { replica, detector, .. }: &Inputs,
        term: Term,
        parent: BlockRef,
        prefers_own: bool,
    ) -> (ProducerIndex, Slot) {
        let chain = context.chain;
        self.assignment.take_if(|assignment| assignment.request.parent != parent);
        loop {
            let mut reason = self.poll_backup(context, inputs);
            let Assignment { request, asked_producers } =
                self.assignment.get_or_insert_with(|| {
                    let request = BuildRequest { term, slot: choose_slot(context, parent), parent };
                    Assignment { request, asked_producers: Vec::new() }
                });
            let slot = request.slot;
            let primary = chain.get_producer(slot, 0);
            let is_eligible = |producer: ProducerIndex| {
                !replica.is_offender(producer) && detector.is_alive(context, producer.into())
            };
            let ranks = 0..chain.count_nodes(Role::Producer) as u16;
            let producers = ranks.map(|rank| chain.get_producer(slot, rank));
            let count_misses = |p| self.records.get(&p).map_or(0, |record| record.miss_count);
            let unasked = producers.filter(|producer| !asked_producers.contains(producer));
            let mut next = unasked.min_by_key(|&p| (!is_eligible(p), count_misses(p)));
            if asked_producers.is_empty() {
                let own = context.node.as_producer().filter(|_| prefers_own);
                (next, reason) =
                    (own.or(Some(primary)), own.and(Some(BackupReason::OwnBatchWaiting)));
            }
            let is_due = (asked_producers.is_empty() || reason.is_some())
                && !replica.tree().ends_epoch(parent, chain.epoch());
            let Some(producer) = next.filter(|_| is_due) else {
                let expected =
                    asked_producers.iter().copied().chain(next).find(|&p| is_eligible(p));
                return (expected.unwrap_or(primary), slot);
            };
            if let Some(reason) = reason {
                let detail = format_args!("producer {producer}, slot {slot}");
                context.record_decision(Decision::BackupRequest(reason), detail);
            }
            if let (
                Some(BackupReason::ProducerTimeout | BackupReason::ProducerUnreliable),
                Some(&late),
            ) = (reason, asked_producers.last())
            {
                self.records.entry(late).or_default().miss_count += 1;
            }
            asked_producers.push(producer);
            context.send(producer.into(), Message::BuildRequest(*request));
            let record = self.records.entry(producer).or_default();
            (record.slot, record.deadline) = (Some(slot), get_deadline(context, slot));
        }
    }

    /// Returns why the producer that was asked last needs a backup, and sets the timers for that.
    fn poll_backup(
        &mut self,
        context: &mut Context,
        Inputs { replica, detector, .. }: &Inputs,
    ) -> Option<BackupReason> {
        let has_candidate = self.find_candidate(context, replica).is_some();
        let Assignment { request, asked_producers } = self.assignment.as_ref()?;
        let producer = *asked_producers.last()?;
        let record = self.records.get_mut(&producer)?;
        // A live producer must get to start its block, or it could never show that it is reliable
        // again: a faster backup's block would be final before then.
        let slot_start = context.chain.get_slot_start(request.slot);
        let early_at = context.convert_to_instant(slot_start + context.timing.clock_skew_allowance);
        context.set_timer(detector.get_expiry(context, producer.into()));
        let (reason, due_at) = if replica.is_offender(producer) {
            (BackupReason::ProducerFaulty, early_at)
        } else if has_candidate {
            return None;
        } else if !detector.is_alive(context, producer.into()) {
            // Just early enough to seal at the start of the slot, so that a primary whose
            // heartbeats pause earlier keeps it.
            let lead_time = context.timing.network_delay * 2;
            (BackupReason::ProducerDead, context.get_slot_deadline(request.slot, lead_time))
        } else if record.miss_count > 0 && asked_producers.len() == 1 {
            (BackupReason::ProducerUnreliable, early_at)
        } else if replica.certificates().high_qc().block() == request.parent {
            (BackupReason::ProducerTimeout, record.deadline)
        } else {
            // A producer may take as long for the parent as a quorum does.
            record.deadline = get_deadline(context, request.slot);
            return None;
        };
        context.poll_deadline(due_at).then_some(reason)
    }

    /// Returns the requested block to propose, or else one to execute first.
    pub fn find_candidate(&self, context: &Context, replica: &Replica) -> Option<BlockRef> {
        let Assignment { request, asked_producers } = self.assignment.as_ref()?;
        let children = replica.tree().iter_regular_children(request.parent, request.slot);
        let candidates = children.filter(|e| asked_producers.contains(&e.block.header().producer));
        let best = candidates.min_by_key(|entry| {
            let header = entry.block.header();
            let rank = context.chain.get_producer_rank(header.slot, header.producer);
            (entry.state != BlockState::Executed, replica.is_offender(header.producer), rank)
        });
        best.map(|entry| entry.block.to_ref())
    }
}

/// Fills slots in order, and skips to the current slot from further behind.
fn choose_slot(context: &Context, parent: BlockRef) -> Slot {
    let next_slot = parent.slot.next();
    let current_slot = context.chain.get_slot_at(context.now.wall);
    if current_slot.0.saturating_sub(next_slot.0) > MAX_SLOT_LAG { current_slot } else { next_slot }
}

fn get_deadline(context: &Context, slot: Slot) -> Instant {
    context.get_slot_deadline(slot, Duration::ZERO) + context.timing.producer_timeout
}
