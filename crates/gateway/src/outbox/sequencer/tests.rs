use hinterland_types::Intent::{Confirm, Replace, Withdraw};
use hinterland_types::testing::Fixture;
use hinterland_types::{DateTime, Price, Timestamp};

use super::Status::*;
use super::*;
use crate::outbox::submission::{RequestOptions, find_repeated_index};

const RECOVERY_DURATION: Duration = Duration::from_secs(35);
/// The ledger no longer retains the result of terms with this price.
const OLD_PRICE: i64 = 99;
const FIRST_EXPIRY: Slot = Slot(67);

/// All submissions have one identity, and the price stands for the terms.
fn create_history(requests: &[(Intent, i64, Status)]) -> Vec<Submission> {
    let trade = Fixture::default().create_trade("T-1", 0, 1);
    let create_submission = |(&(intent, price, status), id)| Submission {
        id,
        status,
        height: None,
        leaf_index: None,
        was_executed: status == Pending,
        recorded_height: None,
        intent,
        trade: Trade { price_per_mwh: Price(price), ..trade.clone() },
        accepted_at: DateTime(Timestamp(0)),
        first_expiry: FIRST_EXPIRY,
        options: RequestOptions::default(),
    };
    requests.iter().zip(1..).map(create_submission).collect()
}

fn is_retained_at(trade: &Trade, _: Timestamp) -> bool {
    trade.price_per_mwh.0 != OLD_PRICE
}

struct Harness {
    sequencer: Sequencer,
    now: Instant,
    history: Vec<Submission>,
}

impl Harness {
    fn recover(requests: &[(Intent, i64, Status)]) -> Self {
        let now = Instant::now();
        let mut sequencer = Sequencer::new(now + RECOVERY_DURATION, is_retained_at);
        let history = create_history(requests);
        for submission in history.iter().filter(|submission| submission.status.is_open()) {
            sequencer.recover_submission(submission, &history);
        }
        Self { sequencer, now, history }
    }

    fn accept_request(&mut self, intent: Intent, price: i64) {
        let submission = create_history(&[(intent, price, Accepted)]).remove(0);
        let submission = Submission { id: self.history.len() as u64 + 1, ..submission };
        self.sequencer.insert_submission(&submission, &self.history);
        self.history.push(submission);
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.sequencer.handle_timers(self.now);
    }

    /// Returns the next steps, with the price of each. No id is reused.
    fn take_actions(&mut self) -> Vec<(SubmissionId, Action, i64)> {
        let mut actions = Vec::new();
        for Dispatch { id, trade, action } in self.sequencer.take_dispatches(self.now) {
            match action {
                Action::Screen => {
                    actions.extend(self.pass_answer(id, Answer::Screened(None)).take_actions())
                }
                _ => actions.push((id, action, trade.price_per_mwh.0)),
            }
        }
        actions
    }

    /// Expects `Confirm` and `Replace` as repetitions with [`FIRST_EXPIRY`].
    #[track_caller]
    fn assert_sends(&mut self, expected: &[(SubmissionId, Intent, i64)]) {
        let create_action = |intent: Intent| Action::Send(intent.to_repetition(FIRST_EXPIRY));
        let expected = expected.iter().map(|&(id, i, price)| (id, create_action(i), price));
        assert_eq!(self.take_actions(), Vec::from_iter(expected));
    }

    #[track_caller]
    fn assert_changes(&mut self, expected: &[(SubmissionId, Status)]) {
        let changes = self.sequencer.take_changes();
        assert_eq!(Vec::from_iter(changes.iter().map(|c| (c.id, c.status))), expected);
    }

    fn answer_with(&mut self, id: SubmissionId, status: Status) -> &mut Self {
        self.pass_answer(id, Answer::Status(status, None))
    }

    fn pass_answer(&mut self, id: SubmissionId, answer: Answer) -> &mut Self {
        self.sequencer.handle_answer((self.now, Timestamp(0)), id, answer);
        self
    }

    fn pass_pending_terms(&mut self, id: SubmissionId, price: Option<i64>) -> &mut Self {
        let trade = &self.history[0].trade;
        let terms = price.map(|price| Trade { price_per_mwh: Price(price), ..trade.clone() });
        self.pass_answer(id, Answer::PendingTerms(terms.map(Box::new)))
    }
}

#[test]
fn a_correction_stops_the_sent_terms_and_ends_them_once_it_has_executed() {
    let mut harness = Harness::recover(&[]);
    harness.accept_request(Confirm, 1);
    harness.assert_sends(&[(1, Confirm, 1)]);
    harness.accept_request(Replace, 2);
    let replacement = Action::Send(Replace.to_repetition(FIRST_EXPIRY));
    assert_eq!(harness.take_actions(), [(1, Action::Stop, 1), (2, replacement, 2)]);
    harness.answer_with(1, Pending).assert_sends(&[]);
    harness.answer_with(2, Pending).assert_changes(&[(1, Pending), (2, Pending), (1, Superseded)]);
    harness.answer_with(1, Conflict).answer_with(2, Settled).assert_changes(&[(2, Settled)]);
    assert_eq!((harness.sequencer.count_open(), harness.sequencer.count_unexecuted()), (0, 0));
}

#[test]
fn a_restart_sends_only_the_last_replacement() {
    let mut harness =
        Harness::recover(&[(Confirm, 1, Pending), (Replace, 2, Accepted), (Replace, 3, Accepted)]);
    harness.assert_sends(&[(3, Replace, 3)]);
    harness.answer_with(3, Settled);
    harness.assert_changes(&[(1, Superseded), (2, Superseded), (3, Settled)]);
    harness.assert_sends(&[]);
}

#[test]
fn a_refused_replacement_leaves_the_earlier_terms_open() {
    let mut harness = Harness::recover(&[(Replace, 1, Pending), (Replace, 2, Accepted)]);
    harness.advance_time(RECOVERY_DURATION);
    harness.assert_sends(&[(2, Replace, 2)]);
    harness.answer_with(2, OutsideLimits).assert_changes(&[(2, OutsideLimits)]);
    assert_eq!(harness.take_actions(), [(1, Action::CheckTerms, 1)]);
    harness.pass_answer(1, Answer::HasTerms(true));
    harness.assert_sends(&[(1, Intent::RepeatConfirm(Slot(0)), 1)]);
}

#[test]
fn a_refusal_counts_only_after_the_batches_of_the_previous_process_have_expired() {
    let mut harness = Harness::recover(&[(Confirm, 1, Accepted), (Withdraw, 1, Accepted)]);
    harness.assert_sends(&[(2, Withdraw, 1)]);
    harness.answer_with(2, NotPending).assert_changes(&[]);
    harness.accept_request(Confirm, 2);
    harness.assert_sends(&[]);
    harness.advance_time(RECOVERY_DURATION);
    harness.assert_sends(&[(2, Withdraw, 1)]);
    harness.answer_with(2, NotPending).assert_changes(&[(1, Retracted), (2, NotPending)]);
    harness.assert_sends(&[(3, Confirm, 2)]);
}

#[test]
fn corrected_terms_are_only_looked_up_although_the_correction_was_refused() {
    for (correction, expected) in
        [((Replace, 2, Mismatch), Superseded), ((Withdraw, 1, NotPending), Retracted)]
    {
        let mut harness = Harness::recover(&[(Confirm, 1, Accepted), correction]);
        for expected_changes in [&[][..], &[(1, expected)]] {
            assert_eq!(harness.take_actions(), [(1, Action::CheckTerms, 1)]);
            harness.pass_answer(1, Answer::HasTerms(false)).assert_changes(expected_changes);
            harness.advance_time(RECOVERY_DURATION);
        }
    }
}

#[test]
fn a_revoked_agent_takes_the_result_of_what_it_may_have_sent_from_its_feed() {
    for status in [Settled, Unauthorised] {
        let mut harness = Harness::recover(&[(Confirm, 1, Accepted)]);
        harness.advance_time(RECOVERY_DURATION);
        harness.assert_sends(&[(1, Confirm, 1)]);
        harness.answer_with(1, Unauthorised).assert_changes(&[]);
        assert_eq!(harness.take_actions(), [(1, Action::SearchFeed(FIRST_EXPIRY), 1)]);
        harness.pass_answer(1, Answer::FeedResult(status, None)).assert_changes(&[(1, status)]);
        harness.accept_request(Confirm, 2);
        harness.assert_sends(&[(2, Confirm, 2)]);
        harness.answer_with(2, Unauthorised).assert_changes(&[(2, Unauthorised)]);
    }
}

#[test]
fn a_withdrawal_finds_the_pending_terms_behind_an_unsent_replacement() {
    for refusal in [Mismatch, OutsideWindow, Invalid] {
        let requests = [(Confirm, 1, Pending), (Replace, 2, Accepted), (Withdraw, 2, Accepted)];
        let mut harness = Harness::recover(&requests);
        harness.assert_sends(&[(3, Withdraw, 2)]);
        assert_eq!(
            harness.answer_with(3, refusal).take_actions(),
            [(3, Action::FindPendingTerms, 2)]
        );
        harness.pass_pending_terms(3, Some(1)).assert_sends(&[(3, Withdraw, 1)]);
        harness.answer_with(3, Withdrawn);
        harness.assert_changes(&[(1, Withdrawn), (2, Superseded), (3, Withdrawn)]);
    }
}

#[test]
fn a_withdrawal_of_a_past_delivery_looks_the_pending_terms_up_first() {
    let mut harness = Harness::recover(&[(Replace, OLD_PRICE, OutsideWindow)]);
    harness.accept_request(Withdraw, OLD_PRICE);
    assert_eq!(harness.take_actions(), [(2, Action::FindPendingTerms, OLD_PRICE)]);
    harness.pass_pending_terms(2, None).assert_sends(&[(2, Withdraw, OLD_PRICE)]);
    harness.answer_with(2, OutsideWindow).take_actions();
    harness.pass_pending_terms(2, None).assert_sends(&[(2, Withdraw, OLD_PRICE)]);
    harness.answer_with(2, OutsideWindow).assert_changes(&[(2, OutsideWindow)]);
}

#[test]
fn a_withdrawal_of_an_earlier_trade_leaves_the_next_one_with_its_id_pending() {
    let mut harness = Harness::recover(&[(Confirm, OLD_PRICE, Settled), (Confirm, 2, Pending)]);
    harness.accept_request(Withdraw, OLD_PRICE);
    harness.assert_sends(&[(3, Withdraw, OLD_PRICE)]);
    harness.answer_with(3, Settled).assert_changes(&[(3, Settled)]);
}

#[test]
fn terms_past_their_retention_get_their_own_result() {
    let mut harness = Harness::recover(&[(Replace, OLD_PRICE, Accepted), (Replace, 2, Accepted)]);
    harness.assert_sends(&[(2, Replace, 2)]);
    assert_eq!(
        harness.answer_with(2, Pending).take_actions(),
        [(1, Action::CheckTerms, OLD_PRICE)]
    );
    harness.pass_answer(1, Answer::HasTerms(true));
    harness.assert_sends(&[(1, Intent::RepeatConfirm(Slot(0)), OLD_PRICE)]);
    harness.answer_with(1, Settled).assert_changes(&[(2, Pending), (1, Settled)]);
}

#[test]
fn terms_that_another_process_has_replaced_end_at_once_after_a_restart() {
    let mut harness = Harness::recover(&[(Confirm, 1, Pending)]);
    assert!(harness.sequencer.take_listing_request());
    harness.assert_sends(&[(1, Intent::RepeatConfirm(Slot(0)), 1)]);
    harness.answer_with(1, Mismatch).assert_changes(&[]);
    let other_terms = Trade { price_per_mwh: Price(2), ..harness.history[0].trade.clone() };
    harness.sequencer.handle_own_terms(&[other_terms]);
    assert_eq!(harness.take_actions(), [(1, Action::CheckTerms, 1)]);
    harness.pass_answer(1, Answer::HasTerms(false)).assert_changes(&[(1, Superseded)]);
}

#[test]
fn quota_exceeded_is_retried_until_a_withdrawal() {
    let mut harness = Harness::recover(&[]);
    harness.accept_request(Confirm, 1);
    for _ in 0..2 {
        harness.advance_time(QUOTA_RETRY_DELAY);
        harness.assert_sends(&[(1, Confirm, 1)]);
        harness.answer_with(1, QuotaExceeded).assert_changes(&[]);
    }
    harness.accept_request(Withdraw, 1);
    harness.assert_sends(&[(2, Withdraw, 1)]);
    harness.answer_with(2, NotPending).assert_changes(&[(1, Retracted), (2, NotPending)]);
    harness.advance_time(QUOTA_RETRY_DELAY);
    harness.assert_sends(&[]);
}

#[test]
fn a_repeated_request_is_sent_again_only_after_an_uncorrected_refusal() {
    for (requests, expected) in [
        (&[(Confirm, 1, Pending)][..], Some(0)),
        (&[(Confirm, 1, Settled)], Some(0)),
        (&[(Confirm, 1, Mismatch)], None),
        (&[(Confirm, 1, Mismatch), (Confirm, 2, Mismatch)], None),
        (&[(Confirm, 1, Suspended), (Withdraw, 1, NotPending)], Some(0)),
        (&[(Replace, 1, Suspended), (Replace, 2, Suspended)], None),
        (&[(Withdraw, 1, NotPending), (Replace, 1, Pending)], None),
        (&[(Withdraw, 1, Accepted), (Replace, 1, Accepted)], None),
        (&[(Withdraw, 1, Accepted)], Some(0)),
        (&[(Confirm, 1, Unknown)], Some(0)),
        (&[(Replace, 1, Superseded), (Replace, 2, Pending)], Some(0)),
        (&[(Replace, 1, Suspended), (Replace, 2, Pending)], Some(0)),
    ] {
        let history = create_history(requests);
        let Submission { trade, intent, .. } = &history[0];
        let find_index =
            |key| find_repeated_index(&history, trade, *intent, key, Timestamp(0), is_retained_at);
        assert_eq!((find_index(None), find_index(Some("new"))), (expected, None), "{requests:?}");
    }
}

#[test]
fn a_key_repeats_a_withdrawal_of_other_terms_only_for_the_same_trade() {
    let next_day = Timestamp(0) + Duration::from_hours(24);
    for (price, status, time, expected) in [
        (1, Withdrawn, next_day, Some(0)),
        (1, NotPending, next_day, Some(0)),
        (OLD_PRICE, Accepted, next_day, Some(0)),
        (OLD_PRICE, OutsideWindow, Timestamp(0), Some(0)),
        (OLD_PRICE, NotPending, next_day, None),
        (OLD_PRICE, Withdrawn, Timestamp(0), None),
    ] {
        let mut history = create_history(&[(Withdraw, price, status), (Confirm, 2, Pending)]);
        history[0].options.idempotency_key = Some("key".into());
        let trade = &history[1].trade;
        let index =
            find_repeated_index(&history, trade, Withdraw, Some("key"), time, is_retained_at);
        assert_eq!(index, expected, "price {price}, status {status}");
    }
}

#[test]
fn a_submission_outranks_each_batch_that_may_have_been_sent_and_no_more() {
    let history = create_history(&[(Replace, 1, Accepted)]);
    let select = |harness: &Harness, expiry_slot| {
        harness.sequencer.select_first_expiry(expiry_slot, history.last())
    };
    let mut harness = Harness::recover(&[]);
    harness.accept_request(Replace, 1);
    assert_eq!(select(&harness, Slot(1)), FIRST_EXPIRY);
    harness.assert_sends(&[(1, Replace, 1)]);
    assert_eq!(select(&harness, FIRST_EXPIRY), FIRST_EXPIRY.next());
    assert_eq!(select(&harness, Slot(99)), Slot(99));
    let harness = Harness::recover(&[(Replace, 1, Accepted)]);
    assert_eq!(select(&harness, FIRST_EXPIRY), FIRST_EXPIRY.next());
}

#[test]
fn executed_terms_are_sent_again_if_no_replacement_has_had_an_effect() {
    let requests = [(Confirm, 1, Pending), (Replace, 2, Superseded), (Replace, 3, Suspended)];
    let repetition = Action::Send(Confirm.to_repetition(Slot(0)));
    assert_eq!(Harness::recover(&requests).take_actions(), [(1, repetition, 1)]);
    // Another process has outranked the replacement.
    assert_eq!(Harness::recover(&requests[..2]).take_actions(), [(1, Action::CheckTerms, 1)]);
}

#[test]
fn held_terms_without_quota_are_not_sent_after_later_ones() {
    let mut harness = Harness::recover(&[(Replace, 1, Accepted), (Confirm, 2, Accepted)]);
    harness.assert_sends(&[(1, Replace, 1)]);
    harness.pass_answer(1, Answer::OverQuota).assert_sends(&[(2, Confirm, 2)]);
    harness.answer_with(1, QuotaExceeded).answer_with(2, Pending).assert_changes(&[(2, Pending)]);
    harness.advance_time(RECOVERY_DURATION);
    assert_eq!(harness.take_actions(), [(1, Action::CheckTerms, 1)]);
    harness.pass_answer(1, Answer::HasTerms(false)).assert_changes(&[(1, QuotaExceeded)]);
}
