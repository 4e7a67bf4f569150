use hinterland_client::Verified;
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{Amount, Price};
use serde_json::{Value, json};

use super::*;

const START: Timestamp = Timestamp(1_000_000);
const START_HEIGHT: Height = Height(10);
const STARTING_BALANCE: Amount = Amount(700);

fn create_tracker(warm_up_ms: u64, history: Option<HistoryWriter>) -> Tracker {
    let mut balances = ExpectedBalances::default();
    for party in [0, 1].map(get_utility_name) {
        let balance = Verified { height: START_HEIGHT, value: STARTING_BALANCE };
        balances.set_starting_balance(party, balance);
    }
    let warm_up = Duration::from_millis(warm_up_ms);
    let config =
        TrackerConfig { start: START, warm_up, signer_count: 2, has_repeated_identities: true };
    Tracker::new(config, balances, history)
}

fn create_trade(trade_id: &str) -> Trade {
    Fixture::new(&FixtureConfig::default()).create_trade(trade_id, 0, 1)
}

fn create_row(row_index: u64, offset_ms: u64, trade: &Trade) -> ScheduledTrade {
    ScheduledTrade { row_index, offset: Duration::from_millis(offset_ms), trade: trade.clone() }
}

fn create_answer(outcome: Outcome, height: u8) -> Answer {
    let block_id = Some(BlockId([height; 32]));
    let height = Height(height.into());
    Answer::Resolved(ProvenOutcome { outcome, height, block_id })
}

/// Gives the row the buyer's and the seller's answers, both verified at `offset_ms`.
fn add_answers(tracker: &mut Tracker, sequence: u64, answers: [Answer; 2], offset_ms: u64) {
    for (signer_index, answer) in answers.into_iter().enumerate() {
        tracker.add_answer(sequence, signer_index, answer, Duration::from_millis(offset_ms));
    }
}

/// Returns the report and the change of the seller's expected balance after one row per element.
fn track_rows(rows: &[(&Trade, [Answer; 2])]) -> (Report, i128) {
    let mut tracker = create_tracker(0, None);
    for (&(trade, answers), row_index) in rows.iter().zip(0..) {
        tracker.add_row(create_row(row_index, 0, trade));
        add_answers(&mut tracker, row_index, answers, 1);
    }
    let (report, balances) = tracker.into_report(std::iter::empty());
    let [buyer_change, seller_change] = [0, 1]
        .map(|index| balances.get_balance(get_utility_name(index)).unwrap().0 - STARTING_BALANCE.0);
    assert_eq!(buyer_change, -seller_change);
    (report, seller_change)
}

#[test]
fn measures_latency_from_scheduled_time_to_later_receipt() {
    let mut tracker = create_tracker(0, None);
    let settled = create_answer(Outcome::Settled, 11);
    tracker.add_row(create_row(0, 100, &create_trade("a")));
    tracker.add_answer(0, 1, settled, Duration::from_millis(102));
    assert_eq!(tracker.count_completed(), 0);
    tracker.add_answer(0, 0, settled, Duration::from_millis(101));
    assert!(tracker.open_rows.is_empty());
    assert_eq!(tracker.into_report(std::iter::empty()).0.latency_ms.max, Some(2.0));
}

#[test]
fn counts_missing_and_unsent_trades_as_infinitely_slow() {
    let mut tracker = create_tracker(0, None);
    let trade = create_trade("a");
    for row_index in 0..99 {
        tracker.add_row(create_row(row_index, 0, &trade));
    }
    for row_index in 0..98 {
        add_answers(&mut tracker, row_index, [create_answer(Outcome::Settled, 11); 2], 1);
    }
    add_answers(&mut tracker, 98, [create_answer(Outcome::Settled, 11), Answer::Pending], 1);
    let (report, _) = tracker.into_report([create_row(99, 0, &trade)].into_iter());
    assert_eq!((report.trade_count, report.settled_count, report.missing_count), (100, 98, 2));
    let expected = json!({"p50": 1.0, "p90": 1.0, "p99": null, "max": null});
    assert_eq!(json!(report.latency_ms), expected);
    assert_eq!(report.failures, ["2 of 100 trades have no result"]);
}

#[test]
fn reports_each_second_and_leaves_warm_up_out_of_totals() {
    let mut tracker = create_tracker(1000, None);
    let settled = [create_answer(Outcome::Settled, 11); 2];
    tracker.add_row(create_row(0, 999, &create_trade("a")));
    tracker.add_row(create_row(1, 1000, &create_trade("b")));
    add_answers(&mut tracker, 1, settled, 1001);
    tracker.add_row(create_row(2, 2998, &create_trade("c")));
    add_answers(&mut tracker, 2, settled, 3000);
    let (report, _) = tracker.into_report(std::iter::empty());
    let seconds: Vec<_> =
        report.seconds.iter().map(|s| (s.offset_s, s.missing_count, s.latency_ms.max)).collect();
    assert_eq!(seconds, [(0, 1, None), (1, 0, Some(1.0)), (2, 0, Some(2.0))]);
    assert_eq!((report.latency_ms.max, report.trades_per_s), (Some(2.0), 1.0));
    assert_eq!(report.missing_count, 1);
}

#[test]
fn moves_cash_once_for_a_resubmitted_trade() {
    let trade = create_trade("a");
    let settled = [create_answer(Outcome::Settled, 11); 2];
    let (report, seller_change) = track_rows(&[(&trade, settled), (&trade, settled)]);
    assert_eq!((report.settled_count, report.failures.len()), (2, 0));
    assert_eq!(seller_change, trade.compute_amount().0);
}

#[test]
fn moves_no_cash_for_a_trade_that_the_starting_balance_includes() {
    let settled_earlier = [create_answer(Outcome::Settled, START_HEIGHT.0 as u8); 2];
    let (report, seller_change) = track_rows(&[(&create_trade("a"), settled_earlier)]);
    assert_eq!((report.settled_count, seller_change), (1, 0));
}

#[test]
fn accepts_rejections_refusals_and_conflicts_as_results() {
    let answer = create_answer;
    let cases = [
        ([answer(Outcome::CreditRejected, 11); 2], "credit_rejected"),
        (
            [answer(Outcome::OutsideWindow, 11), answer(Outcome::OutsideWindow, 12)],
            "outside_window",
        ),
        ([answer(Outcome::Conflict, 11), answer(Outcome::Conflict, 12)], "conflict"),
        ([Answer::Pending, answer(Outcome::QuotaExceeded, 11)], "quota_exceeded"),
        ([answer(Outcome::OutsideWindow, 12), answer(Outcome::Expired, 12)], "expired"),
    ];
    for (answers, expected) in cases {
        let (report, seller_change) = track_rows(&[(&create_trade("a"), answers)]);
        assert_eq!(json!(report.result_counts), json!({expected: 1}));
        assert_eq!((report.failures, seller_change), (vec![], 0));
    }
}

#[test]
fn fails_if_parties_get_different_results() {
    let others = [(Outcome::Settled, 12), (Outcome::CreditRejected, 11), (Outcome::Conflict, 11)];
    for (outcome, height) in others {
        let answers = [create_answer(Outcome::Settled, 11), create_answer(outcome, height)];
        let (report, _) = track_rows(&[(&create_trade("a"), answers)]);
        assert!(report.failures[0].contains("one party got settled at height 11"));
    }
}

#[test]
fn fails_if_an_identity_gets_two_final_results() {
    let trade = create_trade("a");
    let [first, second] = [11, 12].map(|height| [create_answer(Outcome::Settled, height); 2]);
    let (report, _) = track_rows(&[(&trade, first), (&trade, second)]);
    assert!(report.failures[0].contains("a resubmission got settled at height 12"));

    let other_terms = Trade { price_per_mwh: Price(trade.price_per_mwh.0 + 1), ..trade.clone() };
    let (report, _) = track_rows(&[(&trade, first), (&other_terms, first)]);
    assert!(report.failures[0].contains("other terms got settled at height 11"));
}

#[test]
fn writes_history_in_row_order_with_nulls_for_a_missing_result() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut tracker = create_tracker(0, Some(HistoryWriter::new(file.reopen().unwrap())));
    tracker.add_row(create_row(1, 5, &create_trade("b")));
    tracker.add_row(create_row(0, 7, &create_trade("a")));
    add_answers(&mut tracker, 0, [create_answer(Outcome::Settled, 17); 2], 300);
    tracker.into_report(std::iter::empty());

    let text = std::fs::read_to_string(file.path()).unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let expected = [
        json!({"trade_id": "a", "scheduled_unix_ms": 1_000_007, "receipt_unix_ms": null,
               "result": null, "height": null, "block_id": null}),
        json!({"trade_id": "b", "scheduled_unix_ms": 1_000_005, "receipt_unix_ms": 1_000_300,
               "result": "settled", "height": 17, "block_id": "11".repeat(32)}),
    ];
    assert_eq!(lines, expected);
}
