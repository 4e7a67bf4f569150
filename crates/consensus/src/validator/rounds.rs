//! Chooses a validator's votes in a term that has a leader.
//!
//! A proposal in round r that is sent ahead of its block stands for two rounds. The validator votes
//! for the assigned producer's block in round r, and for that block again in the *commit round*
//! r + 1 once it sees the certificate. A proposal that names its block gets a commit round only when
//! the leader justifies its next proposal with that certificate.

use hinterland_types::clock::RateLimiter;
use hinterland_types::{BlockRef, Term, View, VoteData};

use crate::Message;
use crate::context::Context;
use crate::replica::{Replica, VerifiedQc};
use crate::voter::Voter;

/// The number of votes for new blocks in one term on one justification. It bounds the memory and
/// the disk space that a faulty leader can occupy.
const MAX_VOTES_PER_JUSTIFY: u32 = 8;

#[derive(Default)]
pub(super) struct Rounds {
    /// The view of the latest proposal that was sent ahead.
    ahead_view: Option<View>,
    /// The view of the proposal that the validator has answered with its lock.
    refused_view: Option<View>,
    /// The term and the `justify_view` of the latest votes for new blocks.
    vote_key: (Term, View),
    /// The number of votes with `vote_key`.
    vote_count: u32,
    /// Each vote costs a signature and a synced write.
    vote_limiter: RateLimiter<Term>,
}

impl Rounds {
    pub fn repeat_refusal(&mut self) {
        self.refused_view = None;
    }

    pub fn poll_vote(&mut self, context: &mut Context, replica: &Replica, voter: &mut Voter) {
        if let Some(proposal) = replica.get_proposal().filter(|proposal| proposal.is_ahead()) {
            self.ahead_view = Some(proposal.data().view);
        }
        if !voter.can_vote(replica) {
            return;
        }
        // A round that is already certified needs no further vote.
        let last_view = voter.decided_view().max(replica.certificates().high_qc().view());
        let Some((view, justify, block)) = (self.find_commit_round(replica, voter, last_view))
            .or_else(|| self.find_proposed_round(context, replica, voter, last_view))
        else {
            return;
        };
        let Some(executed) = replica.tree().find_executed(block) else { return };
        let data = justify.create_vote_data(view, block);
        let is_new = block != justify.block();
        if (is_new && !self.admits_new_block(context, replica, &data))
            || !context.try_acquire(&mut self.vote_limiter, view.term, context.timing.vote_interval)
        {
            return;
        }
        if is_new {
            self.vote_count = self.count_votes(&data) + 1;
            self.vote_key = (view.term, data.justify_view);
        }
        voter.cast_vote(context, replica, data, &justify, executed);
    }

    fn find_commit_round(
        &self,
        replica: &Replica,
        voter: &Voter,
        last_view: View,
    ) -> Option<(View, VerifiedQc, BlockRef)> {
        let certificates = replica.certificates();
        let qc = certificates.high_qc();
        let view = View { round: qc.view().round.next(), ..qc.view() };
        let is_extended = replica
            .get_proposal()
            .is_some_and(|proposal| proposal.is_ahead() && proposal.justify.view() == qc.view());
        let is_due = (is_extended || self.ahead_view == Some(qc.view()))
            && view.term == certificates.term()
            && view > last_view
            && qc.block().height > certificates.final_block().height
            && voter.locked_qc().is_some_and(|lock| lock.view() <= qc.view());
        is_due.then(|| (view, qc.clone(), qc.block()))
    }

    /// Answers a proposal below the lock with the lock.
    fn find_proposed_round(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        voter: &Voter,
        last_view: View,
    ) -> Option<(View, VerifiedQc, BlockRef)> {
        let proposal = replica.get_proposal().filter(|p| p.data().view > last_view)?;
        let VoteData { view, justify_view, .. } = proposal.data();
        if let Some(lock) = voter.locked_qc().filter(|lock| lock.view() > justify_view) {
            if self.refused_view.replace(view) != Some(view) {
                let leader = context.chain.get_leader(view.term);
                context.send(leader, Message::Lock(lock.clone().into()));
            }
            return None;
        }
        Some((view, proposal.justify.clone(), proposal.find_block(replica.tree())?))
    }

    /// The conditions on an uncertified block that safety does not depend on: its slot is current,
    /// so that block timestamps follow real time, it has the latest rules, and few certified blocks
    /// can await replay. A fallback block is empty, and may predate an upgrade.
    fn admits_new_block(&self, context: &mut Context, replica: &Replica, data: &VoteData) -> bool {
        let timing = context.timing;
        let block = data.block;
        let held = replica.tree().find_block(block);
        let is_fallback = block.slot == data.justify_block.slot.next()
            && held.is_some_and(|held| held.header().is_fallback() && held.batches().is_empty());
        let max_height = replica.tree().finalized().height.0 + timing.max_unfinalized_heights;
        context.poll_deadline(context.get_slot_deadline(block.slot, timing.clock_skew_allowance))
            && (is_fallback
                || context.get_slot_age(block.slot)
                    <= replica.get_max_block_age(context, block.slot))
            && (is_fallback || !replica.tree().has_old_rules(block))
            && block.height.0 <= max_height
            && self.count_votes(data) < MAX_VOTES_PER_JUSTIFY
    }

    /// Returns the number of earlier votes with the term and the justification of `data`.
    fn count_votes(&self, data: &VoteData) -> u32 {
        if self.vote_key == (data.view.term, data.justify_view) { self.vote_count } else { 0 }
    }
}
