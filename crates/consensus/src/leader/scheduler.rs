//! Assigns each slot to its primary, and to backups when the primary is dead, late or faulty.
//!
//! Heartbeats tell dead from slow. A late certificate shortens no deadline, so a slow leader or slow
//! validators cause no backup block.

use std::collections::{BTreeMap, BTreeSet};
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
    parent: BlockRef,
    slot: Slot,
    /// Whether the producer of the leading standby is asked before the primary.
    prefers_own: bool,
    /// When every producer is asked.
    deadline: Instant,
    asked_producers: BTreeSet<ProducerIndex>,
}

/// Lasts for one term, because a leader that lost its term may have missed deadlines itself.
#[derive(Default)]
pub(crate) struct Scheduler {
    assignment: Option<Assignment>,
    /// The deadline of each unanswered request.
    deadlines: BTreeMap<(ProducerIndex, Slot), Instant>,
    /// Each producer's late blocks in a row. After one, it gets a backup early in its slot.
    miss_counts: BTreeMap<ProducerIndex, u32>,
}

impl Scheduler {
    /// A header counts even if this node lacks the batches, or a backup's block is already final.
    pub fn handle_header(&mut self, header: &BlockHeader) {
        if self.deadlines.remove(&(header.producer, header.slot)).is_some() {
            self.miss_counts.remove(&header.producer);
        }
    }

    /// Ends the search if validators might refuse its block by the time that arrives.
    pub fn discard_old_slot(&mut self, context: &Context) {
        let max_age = context.timing.max_block_age - context.timing.producer_timeout;
        self.assignment.take_if(|old| context.get_slot_age(old.slot) > max_age);
    }

    /// Makes a request be repeated, because it may have been lost with the previous connection.
    pub fn handle_connection(&mut self, peer: NodeId) {
        if let (Some(assignment), Some(producer)) = (&mut self.assignment, peer.as_producer()) {
            assignment.asked_producers.remove(&producer);
        }
    }

    /// Asks producers for a child of `parent`. Returns the producer that is expected to deliver it,
    /// and the slot. `prefers_own` applies if the search starts with this call.
    pub(super) fn request_block(
        &mut self,
        context: &mut Context,
        Inputs { replica, fallback, detector, .. }: &Inputs,
        term: Term,
        parent: BlockRef,
        prefers_own: bool,
    ) -> (ProducerIndex, Slot) {
        let Context { chain, timing, .. } = *context;
        // A producer may take as long for its block as this node takes for the draft.
        let is_missed = |&(_, slot): &_, at: &mut Instant| {
            context.poll_deadline(*at + replica.get_slot_extension(context, slot))
        };
        for ((producer, _), _) in self.deadlines.extract_if(.., is_missed) {
            *self.miss_counts.entry(producer).or_default() += 1;
        }
        // A slot beyond `last_slot` was chosen while this node's clock was ahead.
        let last_slot = chain.get_slot_at(context.now.wall).max(parent.slot).next();
        self.assignment.take_if(|old| old.parent != parent || old.slot > last_slot);
        let assignment = self.assignment.get_or_insert_with(|| {
            let slot = choose_slot(context, parent);
            let deadline = get_first_deadline(context, replica, parent, slot);
            Assignment { parent, slot, prefers_own, deadline, asked_producers: BTreeSet::new() }
        });
        let slot = assignment.slot;
        let ranks = 0..chain.count_nodes(Role::Producer) as u16;
        let mut producers = Vec::from_iter(ranks.map(|rank| chain.get_producer(slot, rank)));
        let mut unresponsive = BTreeSet::from_iter(producers.iter().copied());
        unresponsive
            .retain(|&producer| fallback.responsiveness.poll_overdue(context, producer.into()));
        producers[1..].sort_by_key(|p| (unresponsive.contains(p), self.miss_counts.get(p)));
        let mut reason = None;
        if assignment.prefers_own {
            producers.sort_by_key(|&producer| context.node != producer.into());
            reason = Some(BackupReason::OwnBatchWaiting);
        }
        let mut eligible =
            producers.iter().copied().filter(|&producer| !replica.is_offender(producer));
        let expected = eligible.find(|&producer| detector.is_alive(context, producer.into()));
        let result = (expected.unwrap_or(producers[0]), slot);
        if replica.tree().ends_epoch(parent, chain.epoch()) {
            return result;
        }

        // A producer may take as long for the parent as a quorum does.
        if replica.certificates().high_qc().block() != parent {
            assignment.deadline = get_deadline(context, slot);
        }
        let is_overdue =
            context.poll_deadline(assignment.deadline + replica.get_slot_extension(context, slot));
        let request = BuildRequest { term, slot, parent, is_overdue };
        for (rank, producer) in producers.into_iter().enumerate() {
            let is_alive = detector.is_alive(context, producer.into());
            if (is_alive || is_overdue) && assignment.asked_producers.insert(producer) {
                context.send(producer.into(), Message::BuildRequest(request));
                if let Some(reason) = reason {
                    let detail = format_args!("producer {producer}, slot {slot}");
                    context.record_decision(Decision::BackupRequest(reason), detail);
                }
                // A producer that is still starting must not lose its first slot for that.
                if is_alive {
                    self.deadlines.insert((producer, slot), get_deadline(context, slot));
                }
            }
            let started_at = context.get_slot_deadline(slot, Duration::ZERO);
            // A live producer must get to start its block, or it could never show that it is
            // reliable again: a faster backup's block would be final before then.
            let early_backup_at = context
                .convert_to_instant(chain.get_slot_start(slot) + timing.clock_skew_allowance);
            let backup = if !is_alive {
                // Just early enough to seal at the start of the slot, so that a primary whose
                // heartbeats pause earlier keeps it.
                Some((BackupReason::ProducerDead, started_at - timing.network_delay * 2))
            } else if replica.is_offender(producer) {
                Some((BackupReason::ProducerFaulty, early_backup_at))
            } else if rank == 0
                && (self.miss_counts.contains_key(&producer) || unresponsive.contains(&producer))
            {
                Some((BackupReason::ProducerUnreliable, early_backup_at))
            } else {
                context.set_timer(detector.get_expiry(context, producer.into()));
                None
            };
            let backup = backup.filter(|&(_, due_at)| context.poll_deadline(due_at));
            reason = backup
                .map(|(reason, _)| reason)
                .or(is_overdue.then_some(BackupReason::ProducerTimeout));
            if reason.is_none() {
                break;
            }
        }
        result
    }

    /// Returns the live producer that is likeliest to fill `slot` instead of `assigned`, once that is overdue.
    pub(super) fn find_backup(
        &self,
        context: &Context,
        Inputs { replica, detector, .. }: &Inputs,
        assigned: ProducerIndex,
        slot: Slot,
    ) -> Option<ProducerIndex> {
        let assignment = self.assignment.as_ref();
        let extension = replica.get_slot_extension(context, slot);
        let assignment =
            assignment.filter(|a| a.slot == slot && context.is_due(a.deadline + extension))?;
        let backups = assignment.asked_producers.iter().copied().filter(|&producer| {
            producer != assigned
                && detector.is_alive(context, producer.into())
                && !replica.is_offender(producer)
        });
        backups.min_by_key(|p| (self.miss_counts.get(p), context.chain.get_producer_rank(slot, *p)))
    }

    /// Returns the requested block to propose, or else one to execute first.
    pub fn find_candidate(&self, context: &Context, replica: &Replica) -> Option<BlockRef> {
        let Assignment { parent, slot, asked_producers, .. } = self.assignment.as_ref()?;
        let children = replica.tree().iter_regular_children(*parent, *slot);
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

/// A leader whose term starts during `slot` must still ask the backups before it proposes a fallback block.
fn get_first_deadline(
    context: &Context,
    replica: &Replica,
    parent: BlockRef,
    slot: Slot,
) -> Instant {
    let Context { chain, timing, .. } = *context;
    let deadline = get_deadline(context, slot);
    let fallback_at = replica.progress_at() + timing.fallback_proposal_delay;
    if parent != replica.certificates().final_block() || context.is_due(fallback_at) {
        return deadline;
    }
    let earliest = context.convert_to_instant(chain.get_slot_start(slot) + timing.producer_timeout);
    deadline.min(earliest.max(fallback_at - timing.reply_timeout))
}
