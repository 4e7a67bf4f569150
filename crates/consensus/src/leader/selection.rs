//! Selects what the leader proposes next: a producer's block, a confirmation round or, to avert or
//! end a stall, a block that can be final at once.

use hinterland_types::{Block, BlockRef, Term};

use super::Leader;
use crate::context::Context;
use crate::replica::{BlockState, Entry, Replica, get_key};
use crate::validator::MAX_UNFINALIZED_HEIGHTS;

/// Exceeds a batch of one trade with the longest `trade_id` and names.
const MAX_BYTES_PER_CONFIRMATION: usize = 1024;

impl Leader {
    /// Proposes if this node leads, unless an open proposal must stand, and then asks for the next
    /// block. Returns the block that it needs executed next.
    pub(super) fn lead_term(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
    ) -> Option<BlockRef> {
        let proposer = self.proposer.as_ref().filter(|_| replica.has_statuses())?;
        let (term, is_urgent) = (proposer.term, self.is_urgent(context, replica));
        // During a stall there is no time to fetch the block of a certificate that a faulty node
        // has just revealed. If an honest validator is locked on it, the proposal is repeated.
        let high_view = replica.certificates.high_qc().view();
        let justify = self.executed_qc.clone().filter(|qc| {
            replica.tree.is_executed(qc.block()) && (qc.view() == high_view || is_urgent)
        })?;
        let parent = justify.block();
        let is_parent_final = parent.height <= replica.certificates.final_block().height;
        // A large block cannot be sent to every validator in time, so a stall block replaces it.
        let open_block = proposer.get_open_block();
        let is_replaceable = open_block.is_none_or(|open| is_large(context, replica, open));
        let stall_block = (is_parent_final && is_replaceable)
            .then(|| self.stall_blocks.obtain_block(context, replica, (term, parent), is_urgent))
            .flatten();
        if open_block.is_some() && !(stall_block.is_some() && proposer.is_overdue()) {
            return self.prepare_next_block(context, replica, is_urgent);
        }

        let must_confirm = !is_parent_final || proposer.must_propose();
        let candidate = match is_urgent {
            true => stall_block,
            false => self.find_next_block(context, replica, term, parent),
        };
        let height_limit = replica.tree.finalized().height.0 + MAX_UNFINALIZED_HEIGHTS / 2;
        let is_ready = |Entry { block, state, .. }: &Entry| {
            *state == BlockState::Executed
                || (!must_confirm && !is_urgent && may_precede_replay(replica, block))
        };
        let block = match candidate {
            Some(entry) if is_ready(entry) && parent.height.0 < height_limit => {
                entry.block.to_ref()
            }
            _ if must_confirm && !(is_urgent && is_parent_final) => parent,
            _ => return candidate.map(|entry| entry.block.to_ref()),
        };

        let proposer = self.proposer.as_mut()?;
        let round = proposer.choose_round(context, justify.view())?;
        let justify = self.announcer.choose_justify(justify, block);
        let proposal = (round, justify, block);
        proposer.propose_block(context, replica, &self.leader_key, proposal);
        self.prepare_next_block(context, replica, is_urgent)
    }

    /// Sends a small proposed block once to the nodes that may lack it, if no time is left for a fetch.
    pub(super) fn forward_proposed_block(&mut self, context: &mut Context, replica: &Replica) {
        let is_urgent = self.is_urgent(context, replica);
        let Some(proposer) = &mut self.proposer else { return };
        let entry =
            proposer.get_open_block().and_then(|open| replica.tree.get_entry(get_key(open)));
        let Some(Entry { block, state: BlockState::Executed, .. }) = entry else { return };
        if is_urgent && !is_large(context, replica, block.to_ref()) {
            proposer.forward_block(context, block);
        }
    }

    /// Asks for a child of the proposed block while the validators vote. During a stall it does
    /// not: if they are overloaded, a full block from every standby in turn would keep them so.
    fn prepare_next_block(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        is_urgent: bool,
    ) -> Option<BlockRef> {
        let proposer = self.proposer.as_ref().filter(|_| !is_urgent)?;
        let (term, parent) = (proposer.term, proposer.get_open_block()?);
        if !replica.tree.is_executed(parent) {
            return None;
        }
        self.find_next_block(context, replica, term, parent).map(|entry| entry.block.to_ref())
    }

    /// Returns whether validators will replace this leader unless it finalizes a block at once.
    fn is_urgent(&self, context: &mut Context, replica: &Replica) -> bool {
        let timing = context.timing;
        context.has_passed(replica.get_stall_start(timing) - timing.max_urgency_lead_time)
            || self.timeouts.is_stall_reported(context, replica)
    }

    fn find_next_block<'a>(
        &mut self,
        context: &mut Context,
        replica: &'a Replica,
        term: Term,
        parent: BlockRef,
    ) -> Option<&'a Entry> {
        if replica.tree.ends_epoch(parent, context.chain.epoch()) {
            return None;
        }
        let assignment = (term, parent);
        let busy_until = self.stall_blocks.busy_until();
        self.scheduler.request_block(context, replica, &self.liveness, assignment, busy_until);
        self.scheduler.find_candidate(context, replica, parent)
    }
}

fn is_large(context: &Context, replica: &Replica, block: BlockRef) -> bool {
    let entry = replica.tree.get_entry(get_key(block));
    entry.is_some_and(|e| e.block.header().confirmation_count > context.timing.stall_block_size)
}

/// Validators replay a block anyway, so its proposal need not wait for this node's replay. A producer
/// can waste one round that way, and is then known by the evidence. The size limit applies to
/// `confirmation_count`, so a block that is longer than that count explains has to wait.
fn may_precede_replay(replica: &Replica, block: &Block) -> bool {
    let header = block.header();
    !replica.evidence.is_offender(header.producer.into())
        && block.count_payload_bytes()
            <= header.confirmation_count as usize * MAX_BYTES_PER_CONFIRMATION
}
