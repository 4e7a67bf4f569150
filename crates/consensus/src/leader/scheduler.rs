//! Assigns each slot to its primary, and to backups when the primary is dead, late or faulty.
//!
//! Heartbeats tell dead from slow. No decision here depends on how late a certificate is, so a
//! slow leader or slow validators cause no backup block.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{BlockHeader, BlockId, BlockRef, ProducerIndex, Role, Slot, Term};

use super::liveness::Liveness;
use crate::context::Context;
use crate::replica::{BlockState, Entry, Replica};
use crate::{BuildRequest, Instant, Message};

/// A slot that is further behind the current one is skipped.
const MAX_SLOT_LAG: u64 = 2;

/// The search for one child of one parent.
struct Assignment {
    request: BuildRequest,
    /// When every producer is asked.
    deadline: Instant,
    asked_producers: BTreeSet<ProducerIndex>,
}

/// Lasts for one term, because a leader that lost its term may have missed deadlines itself.
#[derive(Default)]
pub(super) struct Scheduler {
    assignment: Option<Assignment>,
    /// The deadline of each unanswered request.
    deadlines: BTreeMap<(ProducerIndex, Slot, BlockId), Instant>,
    /// The producers whose last block was late. They get a backup early in the slot.
    unreliable_producers: BTreeSet<ProducerIndex>,
}

impl Scheduler {
    /// A block counts as on time even if a backup's block for its slot is already final.
    pub fn handle_block(&mut self, header: &BlockHeader) {
        if self.deadlines.remove(&(header.producer, header.slot, header.parent_id)).is_some() {
            self.unreliable_producers.remove(&header.producer);
        }
    }

    /// Makes a request be repeated, because it may have been lost with the previous connection.
    pub fn handle_reconnection(&mut self, producer: ProducerIndex) {
        if let Some(assignment) = &mut self.assignment {
            assignment.asked_producers.remove(&producer);
        }
    }

    /// Asks producers for a child of `parent`. Their time for it starts no earlier than `busy_until`.
    pub fn request_block(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        liveness: &Liveness,
        (term, parent): (Term, BlockRef),
        busy_until: Instant,
    ) {
        let (chain, timing) = (context.chain, context.timing);
        for ((producer, ..), _) in self.deadlines.extract_if(.., |_, at| context.has_passed(*at)) {
            self.unreliable_producers.insert(producer);
        }
        self.assignment.take_if(|assignment| {
            assignment.request.parent != parent || is_too_old(context, assignment.request.slot)
        });
        let assignment = self.assignment.get_or_insert_with(|| {
            let slot = choose_slot(context, parent);
            let deadline = get_deadline(context, slot, busy_until);
            let request = BuildRequest { term, slot, parent, is_empty: false };
            Assignment { request, deadline, asked_producers: BTreeSet::new() }
        });
        let request = assignment.request;

        let started_by = context
            .convert_to_instant(chain.get_slot_start(request.slot) + timing.clock_skew_allowance);
        let asks_all = context.has_passed(assignment.deadline);
        for rank in 0..chain.count_nodes(Role::Producer) as u16 {
            let producer = chain.get_producer(request.slot, rank);
            let is_alive = liveness.is_alive(context, producer.into());
            if (is_alive || asks_all) && assignment.asked_producers.insert(producer) {
                context.send(producer.into(), Message::BuildRequest(request));
                // A producer that is still starting must not lose its first slot for that.
                if is_alive {
                    let deadline = get_deadline(context, request.slot, busy_until);
                    self.deadlines.insert((producer, request.slot, parent.id), deadline);
                }
            }
            let needs_backup = if is_alive {
                // The producer must get to start its block, or it could never show that it is
                // reliable again: a faster backup's block would be final before then.
                (self.unreliable_producers.contains(&producer)
                    || replica.evidence.is_offender(producer.into()))
                    && context.has_passed(started_by)
            } else {
                // Just early enough to seal at the start of the slot, so that a primary whose
                // heartbeats pause earlier keeps it.
                context.starts_within(request.slot, timing.network_delay * 2)
            };
            if !asks_all && !needs_backup {
                break;
            }
        }
    }

    /// Returns the child of `parent` to propose, or else one to execute first.
    pub fn find_candidate<'a>(
        &self,
        context: &Context,
        replica: &'a Replica,
        parent: BlockRef,
    ) -> Option<&'a Entry> {
        let Assignment { request, asked_producers, .. } = self.assignment.as_ref()?;
        let get_rank =
            |header: &BlockHeader| context.chain.get_producer_rank(header.slot, header.producer);
        let candidates = replica.tree.iter_children(parent).filter(|entry| {
            let header = entry.block.header();
            entry.state != BlockState::Invalid
                && (header.slot, header.parent_id) == (request.slot, request.parent.id)
                && (get_rank(header) == 0 || asked_producers.contains(&header.producer))
        });
        // Validators replay the primary's block as it arrives, so it goes before an executed one.
        candidates.min_by_key(|entry| {
            let (header, is_executed) = (entry.block.header(), entry.state == BlockState::Executed);
            let is_doubtful = !is_executed && replica.evidence.is_offender(header.producer.into());
            (is_doubtful, get_rank(header) != 0, !is_executed, get_rank(header))
        })
    }
}

/// Returns whether validators might refuse a block of `slot` by the time it is proposed.
pub(super) fn is_too_old(context: &Context, slot: Slot) -> bool {
    let timing = context.timing;
    context.get_slot_age(slot) + timing.first_finality_timeout > timing.max_block_age
}

/// Fills slots in order, and skips to the current slot from further behind.
pub(super) fn choose_slot(context: &Context, parent: BlockRef) -> Slot {
    let (next_slot, current_slot) =
        (parent.slot.next(), context.chain.get_slot_at(context.now.wall));
    if current_slot.0.saturating_sub(next_slot.0) > MAX_SLOT_LAG { current_slot } else { next_slot }
}

fn get_deadline(context: &Context, slot: Slot, busy_until: Instant) -> Instant {
    let started_at = context.convert_to_instant(context.chain.get_slot_start(slot));
    started_at.max(busy_until) + context.timing.producer_timeout
}
