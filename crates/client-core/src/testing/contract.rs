//! The contract of the calls on one identity, as a sequential model.
//!
//! The calls take effect one at a time. Those of one process keep their order, and no call precedes
//! one that was answered before it was made. Only a call that is overtaken may have no effect.

use hinterland_types::{Intent, Outcome};

/// Stands for the terms of a trade.
pub type Terms = u8;
/// Terms whose delivery is beyond the horizon.
pub const MISTYPED: Terms = 9;

/// What the ledger holds for the identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TradeState {
    Free,
    /// The other party's confirmation is pending.
    Awaiting(Terms),
    Pending(Terms),
    Final(Terms, Outcome),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Outcome(Outcome),
    Superseded,
    /// The client was closed first.
    Unknown,
}

/// One call and what was observed of it. A time counts the calls that had been made.
#[derive(Debug, Clone)]
pub struct Call {
    pub process: usize,
    pub intent: Intent,
    pub terms: Terms,
    /// Whether it is a withdrawal of whichever terms are pending.
    pub has_any_terms: bool,
    pub may_supersede: bool,
    /// Whether it was made during a suspension or with a full quota.
    pub may_be_refused: bool,
    pub last_signed_at: Option<usize>,
    pub answers: Vec<(usize, Answer)>,
}

impl Call {
    pub fn new(process: usize, intent: Intent, terms: Terms) -> Self {
        let (has_any_terms, may_be_refused, last_signed_at, answers) = Default::default();
        Self {
            process,
            intent,
            terms,
            has_any_terms,
            may_supersede: true,
            may_be_refused,
            last_signed_at,
            answers,
        }
    }

    fn is_answered_before(&self, index: usize) -> bool {
        self.answers.first().is_some_and(|&(time, _)| time <= index)
    }
}

#[derive(Clone, Copy)]
struct Model {
    state: TradeState,
    /// The index of the call that made the terms pending, or of a later replacement with them.
    rank: usize,
}

impl Model {
    fn execute_call(&mut self, index: usize, intent: Intent, terms: Terms) -> Outcome {
        use TradeState::*;
        self.state = match (self.state, intent) {
            (Final(..), _) => self.state,
            _ if terms == MISTYPED => return Outcome::OutsideWindow,
            (Pending(own), Intent::Withdraw) if own == terms => Final(terms, Outcome::Withdrawn),
            (Free | Awaiting(_), Intent::Withdraw) => return Outcome::NotPending,
            (Awaiting(other), _) if other == terms => Final(terms, Outcome::Settled),
            // A replacement never undoes a later call.
            (Free, _) | (Pending(_), Intent::Replace)
                if self.state == Free || self.rank <= index =>
            {
                self.rank = self.rank.max(index);
                Pending(terms)
            }
            (Pending(own), _) if own == terms => self.state,
            _ => return Outcome::Mismatch,
        };
        find_result(self.state, terms).unwrap_or(Outcome::Pending)
    }
}

fn find_result(state: TradeState, terms: Terms) -> Option<Outcome> {
    let TradeState::Final(final_terms, outcome) = state else { return None };
    Some(if final_terms == terms { outcome } else { Outcome::Conflict })
}

/// Returns the first later call of the same process that corrects the call at `index` before its answer.
/// A withdrawal also overtakes what follows the terms that it names.
fn find_overtaker(calls: &[Call], index: usize) -> Option<usize> {
    let call = &calls[index];
    let is_overtaker = |&later_index: &usize| {
        let later = &calls[later_index];
        let is_named = |earlier_index: usize| {
            calls[earlier_index].terms == later.terms
                && find_overtaker(calls, earlier_index) == Some(later_index)
        };
        let has_named_terms = || later.terms == call.terms || (0..index).any(is_named);
        later.process == call.process
            && !call.is_answered_before(later_index)
            && match later.intent {
                Intent::Replace => later.terms != call.terms,
                Intent::Withdraw => later.has_any_terms || has_named_terms(),
                _ => false,
            }
    };
    let may_be_overtaken = call.may_supersede && call.intent != Intent::Withdraw;
    (index + 1..calls.len()).filter(|_| may_be_overtaken).find(is_overtaker)
}

/// Returns the broken rule, if `calls` have led from `first_state` to `last_state` against the contract.
pub fn check_calls(
    first_state: TradeState,
    calls: &[Call],
    last_state: TradeState,
) -> Result<(), &'static str> {
    for (index, call) in calls.iter().enumerate() {
        let &(_, answer) = call.answers.last().ok_or("a call has no answer")?;
        if answer == Answer::Outcome(Outcome::Pending)
            && matches!(last_state, TradeState::Final(..))
        {
            return Err("a call is pending after the final result");
        }
        if find_overtaker(calls, index).is_some_and(|later| call.last_signed_at > Some(later)) {
            return Err("terms were signed after their correction");
        }
    }
    let model = Model { state: first_state, rank: 0 };
    let is_explained = has_order(model, calls, (1 << calls.len()) - 1, last_state);
    is_explained.then_some(()).ok_or("no order of the calls explains the answers and the ledger")
}

/// Returns whether the calls in the bit set `remaining` can lead from `model` to `last_state`.
fn has_order(model: Model, calls: &[Call], remaining: u32, last_state: TradeState) -> bool {
    let iter_remaining = || (0..calls.len()).filter(move |index| remaining >> index & 1 == 1);
    let may_be_next = |&index: &usize| {
        let call = &calls[index];
        iter_remaining().take_while(|&earlier| earlier < index).all(|earlier_index| {
            let earlier = &calls[earlier_index];
            let intents = [earlier.intent, call.intent];
            let is_repeated = (earlier.has_any_terms && call.has_any_terms)
                || (earlier.terms == call.terms
                    && (intents[0] == intents[1] || intents == [Intent::Confirm, Intent::Replace]));
            let has_no_effect = matches!(
                (earlier.answers[0].1, earlier.last_signed_at),
                (Answer::Superseded, _) | (Answer::Unknown, None)
            ) && find_overtaker(calls, earlier_index).is_some();
            let is_answered = earlier.is_answered_before(index)
                && matches!(earlier.answers[0].1, Answer::Outcome(_));
            !is_answered && (earlier.process != call.process || is_repeated || has_no_effect)
        })
    };
    let has_rest =
        |model, index: usize| has_order(model, calls, remaining ^ 1 << index, last_state);
    let can_execute = |index: usize| {
        let Call { intent, ref answers, .. } = calls[index];
        let is_true = |outcome| answers[0].1 == Answer::Outcome(outcome);
        // An answer may also tell what a later call has made of the terms.
        let has_result = |terms| match last_state {
            TradeState::Pending(pending) => pending == terms && is_true(Outcome::Pending),
            _ => find_result(last_state, terms).is_some_and(is_true),
        };
        let may_have_no_effect = match answers[0].1 {
            Answer::Unknown => true,
            Answer::Superseded => find_overtaker(calls, index).is_some(),
            Answer::Outcome(Outcome::QuotaExceeded | Outcome::Suspended) => {
                model.state != TradeState::Pending(calls[index].terms)
            }
            _ => {
                (calls[index].may_be_refused || find_overtaker(calls, index).is_some())
                    && has_result(calls[index].terms)
            }
        };
        (may_have_no_effect && has_rest(model, index))
            || list_terms(model.state, calls, index).into_iter().any(|terms| {
                let mut next = model;
                let outcome = next.execute_call(index, intent, terms);
                let is_superseded = (outcome, intent) == (Outcome::Mismatch, Intent::Replace);
                let is_answer = match answers[0].1 {
                    Answer::Unknown => true,
                    Answer::Superseded => is_superseded,
                    Answer::Outcome(_) => is_true(outcome) || has_result(terms),
                };
                is_answer && has_rest(next, index)
            })
    };
    match remaining {
        0 => model.state == last_state,
        _ => iter_remaining().filter(may_be_next).any(can_execute),
    }
}

/// Lists the terms on which the call at `index` may act. A withdrawal that keeps a replacement from
/// executing acts on the terms that it would have replaced.
fn list_terms(state: TradeState, calls: &[Call], index: usize) -> Vec<Terms> {
    let call = &calls[index];
    let (TradeState::Pending(current) | TradeState::Final(current, _)) = state else {
        return vec![call.terms];
    };
    let mut replacements = (0..index).filter(|&earlier| {
        let Call { process, intent, terms, .. } = calls[earlier];
        (process, intent, terms) == (call.process, Intent::Replace, call.terms)
    });
    let is_stopped = |earlier: usize| match calls[earlier].answers[0].1 {
        Answer::Superseded => find_overtaker(calls, earlier) == Some(index),
        Answer::Unknown => calls[earlier].last_signed_at.is_some() && earlier + 1 == index,
        Answer::Outcome(_) => false,
    };
    let is_pending = matches!(state, TradeState::Pending(_));
    let was_unanswered = |earlier: usize| {
        !calls[earlier].is_answered_before(index)
            || !matches!(calls[earlier].answers[0].1, Answer::Outcome(_))
    };
    match call.intent {
        Intent::Withdraw if call.has_any_terms && is_pending => vec![current],
        Intent::Withdraw if call.has_any_terms => vec![call.terms, current],
        Intent::Withdraw if is_pending && replacements.clone().any(is_stopped) => vec![current],
        Intent::Withdraw if replacements.any(was_unanswered) => vec![call.terms, current],
        _ => vec![call.terms],
    }
}
