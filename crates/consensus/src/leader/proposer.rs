//! Leads one term.
//!
//! | Phase | The open proposal | It ends with |
//! |---|---|---|
//! | `Assigned` | Names a producer and a slot, ahead of the block | Its certificate, or a replacement |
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
use super::scheduler::{Scheduler, SlotPolicy};
use super::votes::VoteAggregator;
use crate::context::{Context, PeerError};
use crate::replica::{BlockState, Replica, VerifiedQc, get_key};
use crate::{Decision, Instant, Message, Proposal, ReplacementReason};

/// More than the rounds that a leader uses in a row without a certificate.
const MAX_UNCERTIFIED_ROUNDS: u64 = 64;
/// After this many fallback blocks in a row, every producer is asked for the next block.
const MAX_FALLBACK_COUNT: u32 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Assigned { producer: ProducerIndex, slot: Slot },
    Named(BlockRef),
    Fallback(BlockRef),
}

/// A proposal that awaits its certificate.
struct OpenProposal {
    phase: Phase,
    proposal: Arc<Proposal>,
    justify: VerifiedQc,
    proposed_at: Instant,
    resend_at: Instant,
    /// The proposed block, once this node has executed it.
    executed_block: Option<BlockRef>,
}

impl OpenProposal {
    fn view(&self) -> View {
        self.proposal.signed.data.view
    }
}

pub(super) struct Proposer {
    pub term: Term,
    pub scheduler: Scheduler,
    leader_key: SigningKey,
    open: Option<OpenProposal>,
    /// The latest view that was proposed ahead. Validators lock on its certificate by themselves.
    ahead_view: Option<View>,
    /// The highest lock with which a validator has refused a proposal.
    reported_lock: View,
    /// The number of fallback blocks since the last regular one.
    fallback_count: u32,
    /// Whether a regular block of this standby's producer has been certified in the term.
    has_own_block: bool,
}

impl Proposer {
    pub fn new(term: Term, leader_key: SigningKey) -> Self {
        Self {
            term,
            scheduler: Scheduler::default(),
            leader_key,
            open: None,
            ahead_view: None,
            reported_lock: View::default(),
            fallback_count: 0,
            has_own_block: false,
        }
    }

    pub fn handle_connection(&mut self, context: &mut Context, peer: NodeId) {
        if let Some(open) = &self.open {
            context.send(peer, Message::Proposal(open.proposal.clone()));
        }
        if let Some(producer) = peer.as_producer() {
            self.scheduler.handle_reconnection(producer);
        }
    }

    pub fn handle_lock(
        &mut self,
        context: &Context,
        replica: &mut Replica,
        lock: &QuorumCertificate,
    ) -> Result<(), PeerError> {
        if lock.view() > self.reported_lock {
            self.reported_lock = replica.resolve_qc(context.chain, lock)?.view();
        }
        Ok(())
    }

    /// Proposes, and asks for the next block. Returns the block that it needs executed next.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        detector: &FailureDetector,
        votes: &VoteAggregator,
    ) -> Option<BlockRef> {
        if self.must_extend_high_qc(context, replica) {
            self.extend_high_qc(context, replica, detector)?;
        }
        let required_block = match self.choose_replacement(context, replica, detector, votes) {
            Some((reason, phase)) if phase.is_proposable(replica) => {
                context.record_decision(Decision::Replacement(reason), format_args!("{phase:?}"));
                let justify = self.open.as_ref()?.justify.clone();
                self.send_proposal(context, replica, justify, phase)?;
                None
            }
            Some((_, Phase::Named(block) | Phase::Fallback(block))) => Some(block),
            Some((_, Phase::Assigned { .. })) | None => None,
        };
        self.prepare_child(context, replica, detector);
        self.repeat_proposal(context, replica, votes);
        required_block
    }

    /// Returns whether the open proposal is certified or can no longer be.
    fn must_extend_high_qc(&self, context: &mut Context, replica: &Replica) -> bool {
        let Some(open) = &self.open else { return true };
        let certificates = replica.certificates();
        let (high_view, final_block) = (certificates.high_qc().view(), certificates.final_block());
        let (justify_view, parent) = (open.justify.view(), open.justify.block());
        if high_view >= open.view() {
            return true;
        }
        // After a round trip every honest validator has reported its lock, so one more proposal
        // satisfies them all. Reacting to each report at once would let faulty validators restart
        // the round with one withheld certificate after another.
        let reason = if final_block.height >= parent.height && final_block != parent {
            ReplacementReason::ParentSuperseded
        } else if (self.ahead_view == Some(high_view) && high_view > justify_view)
            || (self.reported_lock > justify_view
                && context.poll_deadline(open.proposed_at + context.timing.reply_timeout))
        {
            ReplacementReason::HigherLock
        } else {
            return false;
        };
        context.record_decision(Decision::Replacement(reason), format_args!("{high_view}"));
        true
    }

    /// Proposes a child of the highest certified block. If that block can have no commit round,
    /// because a later round has been proposed, it is certified again first.
    fn extend_high_qc(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        detector: &FailureDetector,
    ) -> Option<()> {
        let justify = replica.certificates().high_qc().clone();
        let parent = justify.block();
        let certified = self.open.as_ref().filter(|open| open.view() == justify.view());
        let phase = if certified.is_some() || parent == replica.certificates().final_block() {
            if let Some(entry) = replica.tree().get_entry(get_key(parent))
                && !entry.block.header().is_fallback()
            {
                self.fallback_count = 0;
                self.has_own_block |= context.node == entry.block.header().producer.into();
            }
            self.assign_slot(context, replica, detector, parent)
        } else {
            Phase::Named(parent)
        };
        self.send_proposal(context, replica, justify, phase)
    }

    /// Asks for a child of `parent`, and returns the phase that waits for it.
    fn assign_slot(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        detector: &FailureDetector,
        parent: BlockRef,
    ) -> Phase {
        let waiting_since = context.data.get_oldest_admission();
        let parent_header = replica.tree().get_entry(get_key(parent)).map(|e| e.block.header());
        let is_own_parent = parent_header
            .is_some_and(|header| context.node == header.producer.into() && !header.is_fallback());
        let is_parent_regular = parent_header.is_some_and(|header| !header.is_fallback());
        let policy = match context.node.as_producer() {
            Some(producer)
                if !self.has_own_block
                    && !is_own_parent
                    && waiting_since
                        .is_some_and(|at| context.is_due(at + context.timing.stall_timeout)) =>
            {
                SlotPolicy::Own(producer)
            }
            _ if self.fallback_count >= MAX_FALLBACK_COUNT && !is_parent_regular => SlotPolicy::All,
            _ => SlotPolicy::Ranked,
        };
        let (producer, slot) =
            self.scheduler.request_block(context, replica, detector, (self.term, parent), policy);
        Phase::Assigned { producer, slot }
    }

    fn choose_replacement(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        detector: &FailureDetector,
        votes: &VoteAggregator,
    ) -> Option<(ReplacementReason, Phase)> {
        let open = self.open.as_ref()?;
        let (phase, view, parent) = (open.phase, open.view(), open.justify.block());
        let fallback_at = replica.progress_at()
            + match open.justify.view().term < self.term {
                true => context.timing.first_fallback_proposal_delay,
                false => context.timing.fallback_proposal_delay,
            };
        if !matches!(phase, Phase::Fallback(_))
            && parent == replica.certificates().final_block()
            && context.poll_deadline(fallback_at)
            && let Some(block) = find_fallback_block(replica)
        {
            return Some((ReplacementReason::FallbackBlock, Phase::Fallback(block)));
        }
        let Phase::Assigned { slot, .. } = phase else { return None };
        if let Some(block) = replica.find_proposed_block() {
            let is_split = votes.count_split_votes(view) > context.chain.fault_threshold();
            return is_split.then_some((ReplacementReason::SplitVotes, Phase::Named(block)));
        }
        match self.assign_slot(context, replica, detector, parent) {
            new_phase @ Phase::Assigned { slot: new_slot, .. } if new_slot != slot => {
                Some((ReplacementReason::SlotExpired, new_phase))
            }
            _ => {
                let block = self.scheduler.find_candidate(context, replica, parent)?;
                Some((ReplacementReason::BackupBlock, Phase::Named(block)))
            }
        }
    }

    /// Asks for a child of the proposed block while the validators vote.
    fn prepare_child(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        detector: &FailureDetector,
    ) {
        let Some(open) = &mut self.open else { return };
        let Some(block) = replica.find_proposed_block().filter(|&b| replica.tree().is_executed(b))
        else {
            return;
        };
        if open.executed_block.replace(block).is_none() {
            open.resend_at = context.now.monotonic + context.timing.reply_timeout;
        }
        self.assign_slot(context, replica, detector, block);
    }

    /// Repeats the proposal to the validators that have not voted, and tells them what to fetch.
    fn repeat_proposal(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        votes: &VoteAggregator,
    ) {
        let Some(open) = &mut self.open else { return };
        if !context.poll_deadline(open.resend_at) {
            return;
        }
        open.resend_at = context.now.monotonic + context.timing.resend_interval;
        context.set_timer(open.resend_at);
        let view = open.view();
        let validators = context.chain.iter_node_ids(Role::Validator);
        let absent =
            Vec::from_iter(validators.filter(|v| !votes.has_voted(ValidatorIndex(v.index), view)));
        context.multicast(absent.iter().copied(), Message::Proposal(open.proposal.clone()));
        match (open.phase, open.executed_block) {
            (Phase::Assigned { .. }, Some(block)) => {
                // The next primary needs the block as its parent.
                let recipients = absent.into_iter().chain(context.iter_leaders());
                context.multicast(recipients, Message::ProposedBlock { view, block });
            }
            (Phase::Fallback(block), _) => send_fallback_block(context, replica, absent, block),
            (Phase::Assigned { .. } | Phase::Named(_), _) => {}
        }
    }

    fn send_proposal(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        justify: VerifiedQc,
        phase: Phase,
    ) -> Option<()> {
        let view = View { term: self.term, round: self.choose_round(context, justify.view())? };
        let now = context.now.monotonic;
        let (block, expected_at) = match phase {
            Phase::Assigned { producer, slot } => {
                self.ahead_view = Some(view);
                let block = Proposal::create_assignment(justify.block(), producer, slot);
                (block, context.convert_to_instant(context.chain.get_slot_start(slot)))
            }
            Phase::Named(block) | Phase::Fallback(block) => (block, now),
        };
        let data = justify.create_vote_data(view, block);
        let proposal = Arc::new(Proposal {
            signed: SignedProposal::sign(context.chain, &self.leader_key, data),
            justify: QuorumCertificate::clone(&justify),
        });
        context.broadcast(Message::Proposal(proposal.clone()));
        if let Phase::Fallback(block) = phase {
            self.fallback_count += 1;
            send_fallback_block(context, replica, context.connected_peers.iter().copied(), block);
        }
        replica.set_proposal(proposal.clone(), justify.clone());
        self.open = Some(OpenProposal {
            phase,
            proposal,
            justify,
            proposed_at: now,
            resend_at: expected_at + context.timing.resend_interval,
            executed_block: None,
        });
        Some(())
    }

    /// A term's first round is the number of milliseconds since genesis. Rounds advance more slowly
    /// than that, so a leader that restarts within its term never reuses a view, and it needs no
    /// durable state. It proposes nothing while its clock is behind a certified round of its term, or
    /// among the following rounds, which it may already have used.
    fn choose_round(&self, context: &Context, justify_view: View) -> Option<Round> {
        let genesis_time = context.chain.genesis().genesis_time_ms;
        let (round, margin) = match &self.open {
            Some(open) => (open.view().round.next().next(), 0),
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

impl Phase {
    /// Validators replace a leader that names an invalid block.
    fn is_proposable(self, replica: &Replica) -> bool {
        match self {
            Self::Assigned { .. } => true,
            Self::Named(block) | Self::Fallback(block) => replica.tree().is_executed(block),
        }
    }
}

/// Returns the first fallback block that has not failed replay.
fn find_fallback_block(replica: &Replica) -> Option<BlockRef> {
    let mut blocks = replica.iter_fallback_blocks().map(|block| block.to_ref());
    blocks.find(|&block| {
        replica.tree().get_entry(get_key(block)).is_none_or(|e| e.state != BlockState::Invalid)
    })
}

/// A faulty producer may have sent its fallback block to the leader alone.
fn send_fallback_block(
    context: &mut Context,
    replica: &Replica,
    recipients: impl IntoIterator<Item = NodeId>,
    block: BlockRef,
) {
    if let Some(entry) = replica.tree().get_entry(get_key(block)) {
        let message = Message::FallbackBlock(entry.block.signed_header().clone().into());
        context.multicast(recipients, message);
    }
}
