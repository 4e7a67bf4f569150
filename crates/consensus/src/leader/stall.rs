//! Obtains a *stall block*: a small child of the final block, which every validator can receive and
//! replay at once. A leader proposes one when a stall is imminent or has started.
//!
//! A standby asks the producer in its process for an empty block. A dedicated leader asks every
//! producer, and does so in advance, because the only honest one may be slow.

use hinterland_types::{BlockRef, Role, Term};

use super::scheduler::{choose_slot, is_too_old};
use crate::context::Context;
use crate::replica::{BlockState, Entry, Replica};
use crate::{BuildRequest, Instant, Message};

#[derive(Default)]
pub(super) struct StallBlockSource {
    last_request: Option<BuildRequest>,
    /// Until when a slow producer may be busy with `last_request`.
    busy_until: Instant,
}

impl StallBlockSource {
    pub fn busy_until(&self) -> Instant {
        self.busy_until
    }

    /// If `is_urgent`, returns the child of the final block `parent` to propose, or else one to
    /// execute first. Requests one when that is due, at most once per slot.
    pub fn obtain_block<'a>(
        &mut self,
        context: &mut Context,
        replica: &'a Replica,
        (term, parent): (Term, BlockRef),
        is_urgent: bool,
    ) -> Option<&'a Entry> {
        if is_urgent && let Some(entry) = find_block(context, replica, parent) {
            return Some(entry);
        }
        let (timing, now) = (context.timing, context.now);
        let needed_at = replica.get_stall_start(timing) - timing.max_urgency_lead_time;
        let is_dedicated = context.node.role == Role::Leader;
        let slot = match (is_dedicated, is_urgent) {
            (false, true) => choose_slot(context, parent),
            (true, true) => context.chain.get_slot_at(now.wall),
            // This slot is later than the scheduler's, so the answers do not compete.
            (true, false) if context.has_passed(needed_at - timing.empty_block_lead_time) => {
                context.chain.get_slot_at(now.wall + needed_at.duration_since(now.monotonic))
            }
            (_, false) => return None,
        };
        let request =
            BuildRequest { term, slot: slot.max(parent.slot.next()), parent, is_empty: true };
        let is_repeated = self.last_request.is_some_and(|last| {
            (last.term, last.parent) == (term, parent) && (!is_urgent || last.slot == request.slot)
        });
        if !is_repeated {
            self.last_request = Some(request);
            self.busy_until =
                now.monotonic + timing.empty_block_lead_time - timing.network_delay * 2;
            let (node, producers) = (context.node, context.chain.iter_node_ids(Role::Producer));
            let recipients = producers.filter(|&producer| is_dedicated || producer == node);
            context.multicast(recipients, Message::BuildRequest(request));
        }
        None
    }
}

/// Prefers a primary's waiting block to a requested one, which has a later slot. Only the first
/// leader of a stall proposes trades, because slow validators would otherwise start on another block
/// in every term.
fn find_block<'a>(context: &Context, replica: &'a Replica, parent: BlockRef) -> Option<&'a Entry> {
    let (chain, timing) = (context.chain, context.timing);
    let first_term_end = replica.get_stall_start(timing) + timing.first_finality_timeout;
    let is_first_leader = context.now.monotonic < first_term_end;
    let max_size = if is_first_leader { timing.stall_block_size } else { 0 };
    let candidates = replica.tree.iter_children(parent).filter(|Entry { block, state, .. }| {
        let header = block.header();
        let is_waiting = *state == BlockState::Executed
            && (header.producer == chain.get_producer(header.slot, 0)
                || context.node == header.producer.into())
            && header.confirmation_count <= max_size;
        let is_requested = context.node.role == Role::Leader
            && *state != BlockState::Invalid
            && block.batches().is_empty();
        (is_waiting || is_requested)
            && chain.get_slot_start(header.slot) <= context.now.wall
            && !is_too_old(context, header.slot)
    });
    candidates.min_by_key(|Entry { block, state, .. }| {
        (*state != BlockState::Executed, block.header().slot)
    })
}
