//! Chooses a validator's votes in an attempt.
//!
//! Until the attempt closes, the validator locks only certificates that it has accepted. So every
//! honest validator can cast the same vote in round 3.

use hinterland_types::{BlockRef, Round, Term, View};

use crate::context::Context;
use crate::fallback::{Attempt, AttemptPhase};
use crate::replica::Replica;
use crate::voter::Voter;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum AttemptRound {
    /// It succeeds unless faulty nodes have given the validators different items.
    Early = 1,
    EarlyCommit = 2,
    Agreed = 3,
    AgreedCommit = 4,
}

impl AttemptRound {
    fn to_view(self, term: Term) -> View {
        View { term, round: Round(self as u64) }
    }
}

/// `accepted_view` is that of the highest accepted certificate, and `high_view` of the highest held.
fn choose_round(
    term: Term,
    phase: AttemptPhase,
    accepted_view: View,
    high_view: View,
) -> AttemptRound {
    match phase {
        _ if high_view == AttemptRound::Agreed.to_view(term) => AttemptRound::AgreedCommit,
        AttemptPhase::Closed | AttemptPhase::Expired => AttemptRound::Agreed,
        AttemptPhase::Open if accepted_view == AttemptRound::Early.to_view(term) => {
            AttemptRound::EarlyCommit
        }
        AttemptPhase::Open => AttemptRound::Early,
    }
}

pub(super) fn vote_in_attempt(
    context: &mut Context,
    replica: &Replica,
    voter: &mut Voter,
    attempt: &Attempt,
    choice: Option<BlockRef>,
) {
    let high_qc = replica.certificates().high_qc();
    let (phase, _) = attempt.get_phase(context.now.monotonic);
    let round = choose_round(attempt.term(), phase, attempt.high_qc().view(), high_qc.view());
    let (justify, block) = match round {
        AttemptRound::AgreedCommit => (high_qc.clone(), Some(high_qc.block())),
        _ => (attempt.high_qc().clone(), choice),
    };
    let view = round.to_view(attempt.term());
    if voter.can_vote(replica)
        && view > voter.decided_view()
        && let Some(executed) = block.and_then(|block| replica.tree().find_executed(block))
    {
        let data = justify.create_vote_data(view, executed.block());
        voter.cast_vote(context, replica, data, &justify, executed);
    }
}

#[cfg(test)]
mod tests;
