//! Leads one term.
//!
//! | Phase | The open proposal | It ends with |
//! |---|---|---|
//! | `Assigned` | Names a producer and a slot, ahead of the block | Its certificate, or a replacement |
//! | `Reassigned` | Names a backup instead, because this node could not replay its block | The same |
//! | `Named` | Names a backup's block, or a certified one again | The same |
//! | `Fallback` | Names a fallback block | Its certificate, or a higher one |
//!
//! Each proposal takes two rounds, of which the second is the commit round.

use std::sync::Arc;

use hinterland_types::{
    BlockRef, NodeId, ProducerIndex, QuorumCertificate, Role, Round, SignedProposal, SigningKey,
    Slot, Term, ValidatorIndex, View,
};

use super::failure_detector::FailureDetector;
use super::fallback_timer::FallbackTimer;
use super::scheduler::Scheduler;
use super::votes::VoteAggregator;
use crate::context::{Context, PeerError, Ticker};
use crate::fallback::Fallback;
use crate::replica::{Certificates, Demand, Replica, VerifiedProposal, VerifiedQc};
use crate::{Decision, Instant, Message, Proposal, ReplacementReason};

/// More than the rounds that a leader uses in a row without a certificate.
const MAX_UNCERTIFIED_ROUNDS: u64 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Assigned { producer: ProducerIndex, slot: Slot },
    Reassigned { producer: ProducerIndex, slot: Slot },
    Named(BlockRef),
    Fallback(BlockRef),
}

/// A proposal that awaits its certificate.
struct OpenProposal {
    phase: Phase,
    proposal: VerifiedProposal,
    proposed_at: Instant,
    resend: Ticker,
    /// The proposed block, once this node has executed it.
    executed_block: Option<BlockRef>,
    /// Whether the previous proposal had an `executed_block`.
    follows_executed_block: bool,
}

/// What a proposer reads.
pub(super) struct Inputs<'a> {
    pub replica: &'a Replica,
    pub fallback: &'a Fallback,
    pub detector: &'a FailureDetector,
    pub votes: &'a VoteAggregator,
    pub fallback_timer: &'a FallbackTimer,
}

#[derive(Default)]
pub(crate) struct Proposer {
    pub term: Term,
    pub scheduler: Scheduler,
    open: Option<OpenProposal>,
    /// The latest view that was proposed ahead. Validators lock on its certificate by themselves.
    ahead_view: Option<View>,
    /// The highest lock with which a validator has refused a proposal.
    reported_lock: View,
    /// Whether a regular block of this standby's producer has been certified in the term.
    has_own_block: bool,
}

impl Proposer {
    pub fn new(term: Term) -> Self {
        Self { term, ..Self::default() }
    }

    /// Returns the view of the certificate that the open proposal carries.
    pub fn find_justify_view(&self) -> Option<View> {
        Some(self.open.as_ref()?.proposal.justify.view())
    }

    /// Returns when the open proposal has replaced an executed block by a fallback block, if it has.
    pub fn find_replacement_time(&self) -> Option<Instant> {
        let open = self.open.as_ref()?;
        (matches!(open.phase, Phase::Fallback(_)) && open.follows_executed_block)
            .then_some(open.proposed_at)
    }

    pub fn handle_connection(&mut self, context: &mut Context, replica: &Replica, peer: NodeId) {
        context.send(peer, replica.certificates().create_message());
        if let Some(open) = &self.open {
            context.send(peer, Message::Proposal(open.proposal.message.clone()));
        }
        self.scheduler.handle_connection(peer);
    }

    pub fn handle_lock(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        lock: &QuorumCertificate,
    ) -> Result<(), PeerError> {
        if lock.view() > self.reported_lock {
            self.reported_lock = certificates.resolve_qc(context.chain, lock)?.view();
        }
        Ok(())
    }

    /// Proposes, and asks for the next block.
    pub(super) fn poll_proposal(
        &mut self,
        context: &mut Context,
        inputs: &Inputs,
        leader_key: &SigningKey,
        demand: &mut Demand,
    ) -> Option<()> {
        let replica = inputs.replica;
        if self.must_extend_high_qc(context, replica.certificates()) {
            let phase = self.extend_high_qc(context, inputs);
            let justify = replica.certificates().high_qc().clone();
            self.send_proposal(context, replica, leader_key, justify, phase)?;
        }
        match self.choose_replacement(context, inputs) {
            // Validators replace a leader that names an invalid block.
            Some((_, Phase::Named(block) | Phase::Fallback(block)))
                if !replica.tree().is_executed(block) =>
            {
                demand.blocks.push(block)
            }
            Some((reason, phase)) => {
                context.record_decision(Decision::Replacement(reason), format_args!("{phase:?}"));
                let justify = self.open.as_ref()?.proposal.justify.clone();
                self.send_proposal(context, replica, leader_key, justify, phase)?;
            }
            None => {}
        }
        self.prepare_child(context, inputs);
        self.repeat_proposal(context, inputs)
    }

    /// Returns whether the open proposal is certified or can no longer be.
    fn must_extend_high_qc(&self, context: &mut Context, certificates: &Certificates) -> bool {
        let high_view = certificates.high_qc().view();
        let Some(open) = self.open.as_ref().filter(|open| open.proposal.data().view > high_view)
        else {
            return true;
        };
        let final_block = certificates.final_block();
        let justify = &open.proposal.justify;
        // After a round trip every honest validator has reported its lock, so one more proposal
        // satisfies them all. Reacting to each report at once would let faulty validators restart
        // the round with one withheld certificate after another.
        let reason =
            if final_block.height >= justify.block().height && final_block != justify.block() {
                ReplacementReason::ParentSuperseded
            } else if (self.ahead_view == Some(high_view) && high_view > justify.view())
                || (self.reported_lock > justify.view()
                    && context.poll_deadline(open.proposed_at + context.timing.reply_timeout))
            {
                ReplacementReason::HigherLock
            } else {
                return false;
            };
        context.record_decision(Decision::Replacement(reason), format_args!("{high_view}"));
        true
    }

    /// Chooses a child of the highest certified block. If that block can have no commit round,
    /// because a later round has been proposed, it is certified again first.
    fn extend_high_qc(&mut self, context: &mut Context, inputs: &Inputs) -> Phase {
        let certificates = inputs.replica.certificates();
        let parent = certificates.high_qc().block();
        let open_view = self.open.as_ref().map(|open| open.proposal.data().view);
        if open_view != Some(certificates.high_qc().view()) && parent != certificates.final_block()
        {
            return Phase::Named(parent);
        }
        self.has_own_block |= inputs.replica.tree().is_regular_block_of(parent, context.node);
        self.scheduler.discard_old_slot(context);
        self.assign_slot(context, inputs, parent)
    }

    /// Asks for a child of `parent`, and returns the phase that waits for it.
    fn assign_slot(&mut self, context: &mut Context, inputs: &Inputs, parent: BlockRef) -> Phase {
        context.data.remove_final_batches();
        let is_own_batch_late = (context.data.find_omission_start())
            .is_some_and(|admitted_at| context.is_due(admitted_at + context.timing.stall_timeout));
        let prefers_own = is_own_batch_late
            && !self.has_own_block
            && !inputs.replica.tree().is_regular_block_of(parent, context.node);
        let (producer, slot) =
            self.scheduler.request_block(context, inputs, self.term, parent, prefers_own);
        Phase::Assigned { producer, slot }
    }

    fn choose_replacement(
        &mut self,
        context: &mut Context,
        inputs: &Inputs,
    ) -> Option<(ReplacementReason, Phase)> {
        let replica = inputs.replica;
        let OpenProposal { phase, proposal, proposed_at, executed_block, .. } =
            self.open.as_ref()?;
        let parent = proposal.justify.block();
        // A parent that was final before its own slot must not shorten the time of the backups.
        let final_age = context.now.monotonic.duration_since(replica.progress_at());
        let lead_time = final_age.saturating_sub(context.get_slot_age(parent.slot));
        let block = executed_block.and_then(|block| replica.tree().find_block(block));
        let vote_count = inputs.votes.count_votes(proposal.data().view);
        let delay = inputs.fallback_timer.find_delay(
            context,
            replica,
            block.map(|b| &**b),
            *proposed_at,
            vote_count,
        );
        let mut fallback_at = replica.progress_at()
            + lead_time.min(context.timing.clock_skew_allowance)
            + delay.unwrap_or_default();
        // A backup's block gets a round trip for its certificate, however late it was proposed. Once a
        // validator has voted for it, the others also get the repair delay and a round trip to fetch it.
        if matches!(phase, Phase::Named(_) | Phase::Reassigned { .. }) {
            let has_vote = vote_count > 0;
            let repair_time = (context.timing.resend_interval + 2 * context.timing.network_delay)
                * u32::from(has_vote);
            fallback_at =
                fallback_at.max(*proposed_at + context.timing.reply_timeout + repair_time);
        }
        // An offender could keep replacing its block by one that awaits replay.
        let blocks =
            inputs.fallback.blocks.iter().filter(|b| !replica.tree().is_invalid(b.to_ref()));
        if !matches!(phase, Phase::Fallback(_))
            && parent == replica.certificates().final_block()
            && delay.is_some()
            && context.poll_deadline(fallback_at)
            && let Some(block) = blocks.min_by_key(|b| replica.is_offender(b.header().producer))
        {
            return Some((ReplacementReason::FallbackBlock, Phase::Fallback(block.to_ref())));
        }
        let (Phase::Assigned { producer, slot } | Phase::Reassigned { producer, slot }) = *phase
        else {
            return None;
        };
        // A leader that is catching up cannot check a backup's block, so the validators alone do.
        let may_reassign = matches!(phase, Phase::Assigned { .. })
            && !replica.tree().is_executed(parent)
            && inputs.votes.count_votes(proposal.data().view) == 0;
        if let Some(block) = proposal.find_block(replica.tree()) {
            let is_split = inputs.votes.poll_split(context, proposal.data().view);
            return is_split.then_some((ReplacementReason::SplitVotes, Phase::Named(block)));
        }
        self.assign_slot(context, inputs, parent);
        if may_reassign {
            let producer = self.scheduler.find_backup(context, inputs, producer, slot)?;
            return Some((ReplacementReason::BackupBlock, Phase::Reassigned { producer, slot }));
        }
        let block = self.scheduler.find_candidate(context, replica)?;
        Some((ReplacementReason::BackupBlock, Phase::Named(block)))
    }

    /// Asks for a child of the proposed block while the validators vote.
    fn prepare_child(&mut self, context: &mut Context, inputs: &Inputs) {
        let tree = inputs.replica.tree();
        if let Some(open) = &mut self.open
            && let Some(block) = open.proposal.find_block(tree).filter(|&b| tree.is_executed(b))
        {
            if open.executed_block.replace(block).is_none() {
                open.resend =
                    Ticker::starting_at(context.now.monotonic + context.timing.reply_timeout);
            }
            self.assign_slot(context, inputs, block);
        }
    }

    /// Repeats the proposal to the validators that have not voted, and tells them what to fetch.
    fn repeat_proposal(&mut self, context: &mut Context, inputs: &Inputs) -> Option<()> {
        let open = self.open.as_mut()?;
        open.resend.poll_tick(context, context.timing.resend_interval).then_some(())?;
        let view = open.proposal.data().view;
        let mut absent = Vec::from_iter(context.chain.iter_node_ids(Role::Validator));
        absent.retain(|node| !inputs.votes.has_voted(ValidatorIndex(node.index), view));
        open.send_to(context, inputs.replica, &absent);
        if let (Phase::Assigned { .. } | Phase::Reassigned { .. }, Some(block)) =
            (open.phase, open.executed_block)
        {
            // The next primary needs the block as its parent.
            let recipients = absent.into_iter().chain(context.iter_leaders());
            context.multicast(recipients, Message::ProposedBlock { view, block });
        }
        Some(())
    }

    fn send_proposal(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        leader_key: &SigningKey,
        justify: VerifiedQc,
        phase: Phase,
    ) -> Option<()> {
        let view = View { term: self.term, round: self.choose_round(context, justify.view())? };
        let now = context.now.monotonic;
        let (block, expected_at) = match phase {
            Phase::Assigned { producer, slot } | Phase::Reassigned { producer, slot } => {
                self.ahead_view = Some(view);
                let block = Proposal::create_assignment(justify.block(), producer, slot);
                (block, context.convert_to_instant(context.chain.get_slot_start(slot)))
            }
            Phase::Named(block) | Phase::Fallback(block) => (block, now),
        };
        let data = justify.create_vote_data(view, block);
        let signed = SignedProposal::sign(context.chain, leader_key, data);
        let message = Arc::new(Proposal { signed, justify: QuorumCertificate::clone(&justify) });
        let follows_executed_block =
            self.open.as_ref().is_some_and(|open| open.executed_block.is_some());
        let open = self.open.insert(OpenProposal {
            phase,
            proposal: VerifiedProposal::new(message, justify),
            proposed_at: now,
            resend: Ticker::starting_at(expected_at + context.timing.resend_interval),
            executed_block: None,
            follows_executed_block,
        });
        let mut recipients = Vec::from_iter(context.iter_nodes());
        if context.topology.is_large() {
            // The validators of the other regions get `justify` from their own collectors.
            recipients.sort_by_cached_key(|&node| {
                node.role == Role::Validator && !context.share_region(node, context.node)
            });
        }
        open.send_to(context, replica, &recipients);
        Some(())
    }

    /// A term's first round is the number of milliseconds since genesis. Rounds advance more slowly
    /// than that, so a leader that restarts within its term never reuses a view, and it needs no
    /// durable state. It proposes nothing while its clock is behind a certified round of its term, or
    /// among the following rounds, which it may already have used.
    fn choose_round(&self, context: &Context, justify_view: View) -> Option<Round> {
        let genesis_time = context.chain.genesis().genesis_time_ms;
        let (round, margin) = match &self.open {
            Some(open) => (open.proposal.data().view.round.next().next(), 0),
            None => {
                let elapsed_ms = context.now.wall.0.checked_sub(genesis_time.0)?;
                (Round(elapsed_ms).next(), MAX_UNCERTIFIED_ROUNDS)
            }
        };
        let last_used_round = Round(justify_view.round.0.saturating_add(margin));
        (View { term: self.term, round } > View { round: last_used_round, ..justify_view })
            .then_some(round)
    }
}

impl OpenProposal {
    fn send_to(&self, context: &mut Context, replica: &Replica, recipients: &[NodeId]) {
        context.multicast(recipients.to_vec(), Message::Proposal(self.proposal.message.clone()));
        // A faulty producer may have sent its fallback block to the leader alone.
        if let Phase::Fallback(block) = self.phase
            && let Some(block) = replica.tree().find_block(block)
        {
            context.multicast(recipients.to_vec(), Message::for_fallback_block(block));
        }
    }
}
