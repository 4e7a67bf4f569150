//! Selects what the leader proposes next: a producer's block, a confirmation round or, in a stall,
//! a block that depends on no other node.

use hinterland_types::{Block, BlockRef, NodeId, Role, Term, ValidatorIndex};

use super::Leader;
use super::proposer::Proposer;
use super::scheduler::{choose_slot, is_too_old};
use crate::context::Context;
use crate::replica::{BlockState, Entry, Replica, VerifiedQc, get_key};
use crate::validator::MAX_UNFINALIZED_HEIGHTS;
use crate::{BuildRequest, Message};

/// Exceeds a batch of one trade with the longest `trade_id` and names.
const MAX_BYTES_PER_CONFIRMATION: usize = 1024;

impl Leader {
    /// Proposes if this node leads and no proposal is open, and then asks for the next block.
    /// Returns the block that it needs executed next.
    pub(super) fn lead_term(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
    ) -> Option<BlockRef> {
        let proposer = self.proposer.as_ref().filter(|_| replica.has_statuses())?;
        let term = proposer.term;
        let is_urgent = self.is_urgent(context, replica);
        if proposer.get_open_block().is_some() {
            return self.prepare_next_block(context, replica, is_urgent);
        }

        // During a stall there is no time to fetch the block of a certificate that a faulty node
        // has just revealed. If an honest validator is locked on it, the proposal is repeated.
        let high_view = replica.certificates.high_qc().view();
        let justify = self.executed_qc.clone().filter(|qc| {
            replica.tree.is_executed(qc.block()) && (qc.view() == high_view || is_urgent)
        })?;
        let parent = justify.block();
        let is_parent_final = parent.height <= replica.certificates.final_block().height;
        let must_confirm = !is_parent_final || proposer.must_propose();
        let candidate = match (is_urgent, is_parent_final) {
            (true, true) => self.find_stall_block(context, replica, term, parent),
            (true, false) => None,
            (false, _) => self.find_next_block(context, replica, term, parent),
        };
        let height_limit = replica.tree.finalized().height.0 + MAX_UNFINALIZED_HEIGHTS / 2;
        let is_ready = |Entry { block, state, .. }: &Entry| {
            *state == BlockState::Executed || (!must_confirm && may_precede_replay(replica, block))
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
        if is_urgent && !proposer.has_proposed() {
            push_block(context, replica, &justify, block);
        }
        let justify = self.announcer.choose_justify(justify, block);
        let proposal = (round, justify, block, self.size_limit.get_limit());
        proposer.propose_block(context, replica, &self.leader_key, proposal);
        self.prepare_next_block(context, replica, is_urgent)
    }

    /// Sends the proposed block once if its producer is dead, and so may have reached only some nodes.
    /// Their fetch would start late, because they cannot tell a dead producer from a slow one.
    pub(super) fn forward_block_of_dead_producer(
        &mut self,
        context: &mut Context,
        replica: &Replica,
    ) {
        if let Some(proposed) = self.proposer.as_ref().and_then(Proposer::get_open_block)
            && proposed.id != self.forwarded_block_id
            && let Some(Entry { block, state: BlockState::Executed, .. }) =
                replica.tree.get_entry(get_key(proposed))
            && context.node != block.header().producer.into()
            && !self.liveness.is_alive(context, block.header().producer.into())
        {
            self.forwarded_block_id = block.id();
            context.broadcast(Message::Block(block.clone()));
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
        let proposer =
            self.proposer.as_ref().filter(|_| !is_urgent && !replica.is_stalled(context))?;
        let (term, parent) = (proposer.term, proposer.get_open_block()?);
        if !replica.tree.is_executed(parent) {
            return None;
        }
        self.find_next_block(context, replica, term, parent).map(|entry| entry.block.to_ref())
    }

    /// Returns whether this node is a standby that validators will replace unless it finalizes a
    /// block at once. That starts 4δ before the stall.
    fn is_urgent(&self, context: &mut Context, replica: &Replica) -> bool {
        let urgent_at = replica.get_stall_start(context.timing) - context.timing.network_delay * 4;
        context.node.role == Role::Producer
            && (context.has_passed(urgent_at) || self.timeouts.is_stall_reported(context, replica))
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
        // A dedicated leader ends a stall with an empty block, as a standby does.
        let size_limit = if replica.is_stalled(context) { 0 } else { self.size_limit.get_limit() };
        let assignment = (term, parent, size_limit);
        self.scheduler.request_block(context, &replica.tree, &self.liveness, assignment);
        self.scheduler.find_candidate(context, &replica.tree, parent)
    }

    /// Returns a block that depends on no other node: a primary's that is already executed, or else
    /// an empty one from the producer in this process. Only the first standby of a stall proposes
    /// trades, because slow validators would otherwise start on another block in every term.
    fn find_stall_block<'a>(
        &mut self,
        context: &mut Context,
        replica: &'a Replica,
        term: Term,
        parent: BlockRef,
    ) -> Option<&'a Entry> {
        let (chain, timing) = (context.chain, context.timing);
        let first_term_end = replica.get_stall_start(timing) + timing.first_finality_timeout;
        let is_first_standby = context.now.monotonic < first_term_end;
        let max_size = if is_first_standby { timing.stall_block_size } else { 0 };
        let waiting_block = replica.tree.iter_children(parent).find(|entry| {
            let header = entry.block.header();
            entry.state == BlockState::Executed
                && (header.producer == chain.get_producer(header.slot, 0)
                    || context.node == header.producer.into())
                && header.confirmation_count <= max_size
                && chain.get_slot_start(header.slot) <= context.now.wall
                && !is_too_old(context, header.slot)
        });
        let slot = choose_slot(context, parent);
        let request = BuildRequest { term, slot, parent, size_limit: 0 };
        if waiting_block.is_none() && self.stall_request.replace(request) != Some(request) {
            context.send(context.node, Message::BuildRequest(request));
        }
        waiting_block
    }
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

/// Sends the first block that a standby proposes during a stall to the validators that may lack
/// it, since they have no time to fetch it.
fn push_block(context: &mut Context, replica: &Replica, justify: &VerifiedQc, block: BlockRef) {
    let Some(Entry { block, .. }) = replica.tree.get_entry(get_key(block)) else { return };
    let header = block.header();
    if context.node != header.producer.into()
        && header.confirmation_count <= context.timing.stall_block_size
    {
        let has_voted = |node: &NodeId| {
            justify.block().id == block.id()
                && justify.votes.signers.contains(ValidatorIndex(node.index))
        };
        let recipients =
            context.chain.iter_node_ids(Role::Validator).filter(|node| !has_voted(node));
        context.multicast(recipients, Message::Block(block.clone()));
    }
}
