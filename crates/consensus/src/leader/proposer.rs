//! Leads one term: proposes blocks and confirmation rounds, and turns votes into certificates.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{
    Block, BlockId, BlockRef, NodeId, QuorumCertificate, Role, Round, SignedProposal, SigningKey,
    Term, ValidatorIndex, View, Vote, VoteData,
};

use super::collector::{SignatureCollector, Suspects};
use crate::context::Context;
use crate::replica::{Replica, VerifiedProposal, VerifiedQc};
use crate::{Instant, Message, Proposal};

/// More than the rounds that a leader proposes in a row without a certificate.
const MAX_UNCERTIFIED_ROUNDS: u64 = 64;

/// A proposal that awaits its certificate.
struct OpenProposal {
    proposal: Arc<Proposal>,
    justify: VerifiedQc,
    votes: SignatureCollector,
    retry_at: Instant,
    /// Whether `retry_at` has passed once.
    has_all_replies: bool,
}

pub(super) struct Proposer {
    pub term: Term,
    open_proposal: Option<OpenProposal>,
    last_round: Option<Round>,
    /// The number of proposals that were abandoned since the last certificate.
    abandoned_count: u32,
    /// Whether the latest proposal names a block that has since failed replay.
    has_invalid_proposal: bool,
    /// The latest block that this leader has sent in place of its producer.
    forwarded_block_id: BlockId,
}

impl Proposer {
    pub fn new(term: Term) -> Self {
        Self {
            term,
            open_proposal: None,
            last_round: None,
            abandoned_count: 0,
            has_invalid_proposal: false,
            forwarded_block_id: BlockId::ZERO,
        }
    }

    fn has_proposed(&self) -> bool {
        self.last_round.is_some()
    }

    /// Returns whether validators replace this leader unless it proposes, with or without a block.
    pub fn must_propose(&self) -> bool {
        !self.has_proposed() || self.has_invalid_proposal
    }

    pub fn get_open_justify_view(&self) -> Option<View> {
        self.open_proposal.as_ref().map(|open| open.justify.view())
    }

    /// Returns the block of the proposal that awaits its certificate.
    pub fn get_open_block(&self) -> Option<BlockRef> {
        self.open_proposal.as_ref().map(|open| open.proposal.signed.data.block)
    }

    /// Returns whether the open proposal has had a round trip without a certificate.
    pub fn is_overdue(&self) -> bool {
        self.open_proposal.as_ref().is_some_and(|open| open.has_all_replies)
    }

    /// Sends `block`, which the open proposal names, once to the peers that have not certified it.
    pub fn forward_block(&mut self, context: &mut Context, block: &Arc<Block>) {
        let Some(OpenProposal { justify, .. }) = &self.open_proposal else { return };
        if std::mem::replace(&mut self.forwarded_block_id, block.id()) != block.id() {
            let has_voted = |peer: &NodeId| {
                justify.block().id == block.id()
                    && peer.as_validator().is_some_and(|v| justify.votes.signers.contains(v))
            };
            let recipients = context.connected_peers.iter().copied().filter(|p| !has_voted(p));
            context.multicast(recipients, Message::Block(block.clone()));
        }
    }

    pub fn handle_vote(&mut self, sender: ValidatorIndex, vote: &Vote, suspects: &Suspects) {
        if let Some(open) = &mut self.open_proposal
            && open.proposal.signed.data == vote.data
        {
            open.votes.insert_share(sender, vote.share, suspects);
        }
    }

    pub fn resend_proposal(&self, context: &mut Context, peer: NodeId) {
        if let Some(open) = &self.open_proposal {
            context.send(peer, Message::Proposal(open.proposal.clone()));
        }
    }

    /// Closes the open proposal if it is certified or can no longer be. If it was certified, returns
    /// its justification.
    pub fn collect_votes(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        suspects: &mut Suspects,
    ) -> Option<VerifiedQc> {
        let open = self.open_proposal.as_mut()?;
        let (chain, data) = (context.chain, open.proposal.signed.data);
        if replica.tree.is_invalid(data.block) {
            (self.open_proposal, self.has_invalid_proposal) = (None, true);
            return None;
        }
        let is_overdue = context.has_passed(open.retry_at);
        if is_overdue {
            open.votes.verify_suspects(chain, chain.quorum_threshold(), suspects);
        }
        if let Some(votes) = open.votes.try_aggregate(chain, chain.quorum_threshold(), suspects) {
            replica.certificates.insert_verified_qc(QuorumCertificate { data, votes });
            self.abandoned_count = 0;
            return self.open_proposal.take().map(|open| open.justify);
        }
        open.has_all_replies |= is_overdue;

        // Every honest validator with a higher lock has had time to reply, so one more proposal
        // satisfies them all. Reacting to each reply at once would let faulty validators restart
        // the round with one withheld certificate after another.
        let high_qc = replica.certificates.high_qc();
        let has_higher_qc = open.has_all_replies
            && high_qc.view() > data.justify_view
            && replica.tree.is_executed(high_qc.block());
        if !is_overdue && !has_higher_qc {
            return None;
        }
        let validators = chain.iter_node_ids(Role::Validator);
        let absent: Vec<NodeId> = validators
            .filter(|&node| !open.votes.has_signer(ValidatorIndex(node.index)))
            .filter(|&node| context.is_reachable(node))
            .collect();
        let has_quorum =
            open.votes.iter_signers().count() + absent.len() >= chain.quorum_threshold();
        // An expired block is replaced only once. Reachable validators may be paused, and the others
        // keep every block that they vote for. A quorum that returns later starts a new term.
        let has_expired = data.block != data.justify_block
            && context.get_slot_age(data.block.slot) > context.timing.max_block_age;
        if has_higher_qc || (has_expired && has_quorum && self.abandoned_count == 0) {
            (self.open_proposal, self.abandoned_count) = (None, self.abandoned_count + 1);
        } else {
            open.retry_at = context.now.monotonic + context.timing.resend_interval;
            context.has_passed(open.retry_at);
            context.multicast(absent, Message::Proposal(open.proposal.clone()));
        }
        None
    }

    pub fn propose_block(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        leader_key: &SigningKey,
        (round, justify, block): (Round, VerifiedQc, BlockRef),
    ) {
        let chain = context.chain;
        let data = VoteData {
            epoch: chain.epoch(),
            view: View { term: self.term, round },
            block,
            justify_view: justify.view(),
            justify_block: justify.block(),
        };
        let proposal = Arc::new(Proposal {
            signed: SignedProposal::sign(chain, leader_key, data),
            justify: QuorumCertificate::clone(&justify),
        });
        context.broadcast(Message::Proposal(proposal.clone()));
        replica.set_proposal(VerifiedProposal {
            proposal: proposal.clone(),
            justify: justify.clone(),
        });

        let reply_time = context.timing.network_delay * 2 + Duration::from_millis(10);
        let retry_at = context.now.monotonic + reply_time * (1 << self.abandoned_count.min(4));
        context.has_passed(retry_at);
        let votes = SignatureCollector::new(chain, &data);
        self.open_proposal =
            Some(OpenProposal { proposal, justify, votes, retry_at, has_all_replies: false });
        (self.last_round, self.has_invalid_proposal) = (Some(round), false);
    }

    /// A term's first round is the number of milliseconds since genesis. Rounds advance more slowly
    /// than that, so a leader that restarts within its term never reuses a view, and it needs no
    /// durable state. It proposes nothing while its clock is behind a certified round of its term, or
    /// among the following rounds, which it may already have used.
    pub fn choose_round(&self, context: &Context, justify_view: View) -> Option<Round> {
        let genesis_time = context.chain.genesis().genesis_time_ms;
        let round = match self.last_round {
            Some(last_round) => last_round.next(),
            None => Round(context.now.wall.0.checked_sub(genesis_time.0)?).next(),
        };
        let margin = if self.has_proposed() { 0 } else { MAX_UNCERTIFIED_ROUNDS };
        let last_used_round = Round(justify_view.round.0.saturating_add(margin));
        (View { term: self.term, round } > View { round: last_used_round, ..justify_view })
            .then_some(round)
    }
}
