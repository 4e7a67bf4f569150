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
        intent,
        trade: Trade { price_per_mwh: Price(price), ..trade.clone() },
        accepted_at: DateTime(Timestamp(0)),
        first_expiry: FIRST_EXPIRY,
        options: RequestOptions::default(),
    };
    requests.iter().zip(1..).map(create_submission).collect()
}

struct Harness {
    sequencer: Sequencer,
    now: Instant,
    next_id: SubmissionId,
}

impl Harness {
    fn recover(requests: &[(Intent, i64, Status)]) -> Self {
        let now = Instant::now();
        let is_retained = |trade: &Trade| trade.price_per_mwh.0 != OLD_PRICE;
        let mut sequencer = Sequencer::new(now + RECOVERY_DURATION, is_retained);
        let history = create_history(requests);
        for submission in history.iter().filter(|submission| submission.status.is_open()) {
            sequencer.recover_submission(submission, &history);
        }
        Self { sequencer, now, next_id: requests.len() as u64 + 1 }
    }

    fn accept_request(&mut self, intent: Intent, price: i64) {
        let submission = create_history(&[(intent, price, Accepted)]).remove(0);
        self.sequencer.insert_submission(&Submission { id: self.next_id, ..submission });
        self.next_id += 1;
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.sequencer.handle_timers(self.now);
    }

    /// Expects `Confirm` and `Replace` as repetitions with [`FIRST_EXPIRY`].
    #[track_caller]
    fn assert_sends(&mut self, expected: &[(SubmissionId, Intent, i64)]) {
        let dispatches = self.sequencer.take_dispatches(self.now).into_iter();
        let actual = Vec::from_iter(dispatches.map(|d| (d.id, d.intent, d.trade.price_per_mwh.0)));
        let expected =
            expected.iter().map(|&(id, i, price)| (id, i.to_repetition(FIRST_EXPIRY), price));
        assert_eq!(actual, Vec::from_iter(expected));
    }

    #[track_caller]
    fn assert_changes(&mut self, expected: &[(SubmissionId, Status)]) {
        let changes = self.sequencer.take_changes();
        assert_eq!(Vec::from_iter(changes.iter().map(|c| (c.id, c.status))), expected);
    }

    fn answer_with(&mut self, id: SubmissionId, status: Status) -> &mut Self {
        self.sequencer.handle_answer(self.now, id, Answer::Status(status, None));
        self
    }
}

#[test]
fn a_correction_waits_until_the_sent_terms_have_executed() {
    let mut harness = Harness::recover(&[]);
    harness.accept_request(Confirm, 1);
    harness.assert_sends(&[(1, Confirm, 1)]);
    harness.accept_request(Replace, 2);
    harness.assert_sends(&[]);
    harness.answer_with(1, Pending).assert_sends(&[(2, Replace, 2)]);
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
    harness.assert_sends(&[(1, Intent::RepeatReplace(Slot(0)), 1)]);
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
            let dispatches = harness.sequencer.take_dispatches(harness.now);
            assert_eq!(dispatches[0].overtaken_status, Some(expected));
            harness.answer_with(1, expected).assert_changes(expected_changes);
            harness.advance_time(RECOVERY_DURATION);
        }
    }
}

#[test]
fn a_revoked_agent_reports_no_refusal_of_what_it_may_have_sent() {
    let mut harness = Harness::recover(&[(Confirm, 1, Accepted)]);
    harness.advance_time(RECOVERY_DURATION);
    harness.assert_sends(&[(1, Confirm, 1)]);
    harness.answer_with(1, Unauthorised).assert_changes(&[(1, Unknown)]);
    harness.accept_request(Confirm, 2);
    harness.assert_sends(&[(2, Confirm, 2)]);
    harness.answer_with(2, Unauthorised).assert_changes(&[(2, Unauthorised)]);
}

#[test]
fn a_withdrawal_finds_the_pending_terms_behind_an_unsent_replacement() {
    let mut harness =
        Harness::recover(&[(Confirm, 1, Pending), (Replace, 2, Accepted), (Withdraw, 2, Accepted)]);
    harness.assert_sends(&[(3, Withdraw, 2)]);
    let lookup =
        harness.answer_with(3, Mismatch).sequencer.take_dispatches(Instant::now()).remove(0);
    assert!(lookup.needs_pending_terms);
    let terms = Trade { price_per_mwh: Price(1), ..lookup.trade };
    harness.sequencer.handle_answer(harness.now, 3, Answer::PendingTerms(Some(terms.into())));
    harness.assert_sends(&[(3, Withdraw, 1)]);
    harness.answer_with(3, Withdrawn);
    harness.assert_changes(&[(1, Withdrawn), (2, Superseded), (3, Withdrawn)]);
}

#[test]
fn terms_past_their_retention_get_their_own_result() {
    let mut harness = Harness::recover(&[(Replace, OLD_PRICE, Accepted), (Replace, 2, Accepted)]);
    harness.assert_sends(&[(2, Replace, 2)]);
    harness.answer_with(2, Pending).assert_sends(&[(1, Intent::RepeatReplace(Slot(0)), OLD_PRICE)]);
    harness.answer_with(1, Settled).assert_changes(&[(2, Pending), (1, Settled)]);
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
        assert_eq!(find_repeated_index(&history, trade, *intent, None), expected, "{requests:?}");
        assert_eq!(find_repeated_index(&history, trade, *intent, Some("new")), None);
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
