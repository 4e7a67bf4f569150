//! When a submission is retried after `quota_exceeded`, and when its refusal is reported.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::Outcome::{NotPending, OutsideWindow, QuotaExceeded, Settled};
use hinterland_types::testing::FixtureConfig;
use hinterland_types::{Batch, Intent, Parameters, Slot, Trade};

use super::harness::Harness;
use crate::dispatcher::DispatcherOptions;
use crate::testing::TaggedUpdates;

/// The quota is 1. After slot 2, trade 0 is pending and the others of `trade_count` wait for quota.
fn exceed_quota(trade_count: u64) -> Harness {
    let parameters = Parameters { pending_quota: 1, ..Default::default() };
    let config = FixtureConfig { parameters, ..Default::default() };
    let mut harness = Harness::with_config(config, Default::default());
    harness.submit_trades(0..trade_count);
    harness.execute_sent_batches(2, &[]);
    assert_eq!((harness.pending_tags.as_slice(), harness.list_outcomes()), (&[0][..], vec![]));
    harness
}

fn get_trade(harness: &Harness, tag: u64) -> Trade {
    harness.create_trade(&tag.to_string(), 100)
}

fn confirm_as_seller(harness: &Harness, tag: u64) -> Arc<Batch> {
    harness.sign_as_seller(get_trade(harness, tag))
}

/// Finalizes `slot` with the client's batches and then `others`. Returns the client's confirmation count.
fn run_slot(harness: &mut Harness, slot: u64, others: &[Arc<Batch>]) -> usize {
    harness.run_until(500 * slot);
    let mut batches = Vec::from_iter(harness.sent.drain(..).map(|sent| sent.batch));
    let confirmation_count = batches.iter().map(|batch| batch.trade_count()).sum();
    batches.extend_from_slice(others);
    harness.finalize_block(slot, &batches);
    confirmation_count
}

#[test]
fn slow_releases_settle_a_backlog_for_longer_than_the_timeout_with_two_retries_each() {
    let mut harness = exceed_quota(30);
    let mut confirmation_count = 0;
    for tag in 0..30 {
        let batch = confirm_as_seller(&harness, tag);
        confirmation_count += run_slot(&mut harness, 3 + 3 * tag, &[batch]);
        for offset in [4, 5] {
            confirmation_count += run_slot(&mut harness, offset + 3 * tag, &[]);
        }
    }
    assert_eq!(harness.list_outcomes(), Vec::from_iter((0..30).map(|tag| (tag, Settled))));
    assert_eq!(confirmation_count, 2 * 29 - 1);
}

#[test]
fn the_refusal_is_reported_after_the_timeout_and_a_read_of_the_open_items() {
    let mut harness = exceed_quota(3);
    let confirmation_count: usize = (3..21).map(|slot| run_slot(&mut harness, slot, &[])).sum();
    assert_eq!((confirmation_count, harness.open_item_read_count), (0, 3));
    assert_eq!(harness.list_outcomes(), []);
    run_slot(&mut harness, 21, &[]);
    assert_eq!(harness.list_outcomes(), [(1, QuotaExceeded), (2, QuotaExceeded)]);
    assert_eq!(harness.open_item_read_count, 4);
    run_slot(&mut harness, 22, &[]);
    assert_eq!(harness.dispatcher.tracker.find_awaiting_height(), None);
}

#[test]
fn a_refusal_that_has_waited_holds_no_other_result_and_has_a_valid_receipt() {
    // The last leaf has no sibling at none, one or several levels.
    for trade_count in 2..20 {
        let mut harness = exceed_quota(trade_count);
        let mut updates = TaggedUpdates::default();
        harness.dispatcher.tracker.stop_quota_retries(&mut updates);
        assert_eq!(updates.resolutions.len() as u64, trade_count - 1);
        for (tag, resolution) in updates.resolutions {
            let (source, index) = resolution.result().unwrap().get_source();
            assert_eq!(source.results().len(), 1);
            let receipt = resolution.result().unwrap().create_receipt();
            receipt.verify(&harness.fixture.chain).unwrap();
            assert_eq!(
                (&receipt.trade, receipt.result),
                (&get_trade(&harness, tag), QuotaExceeded)
            );
            let proof = source.detach_proof(index);
            assert!(proof.attach_result(receipt.submitter, Settled, receipt.trade).is_none());
        }
    }
}

#[test]
fn matches_that_release_no_quota_do_not_hide_the_refusal() {
    for trade_count in [2, 10] {
        let mut harness = exceed_quota(trade_count);
        for slot in 3..30 {
            harness.submit_trades(100 + slot..101 + slot);
            let batch = confirm_as_seller(&harness, 100 + slot);
            harness.execute_sent_batches(slot, &[batch]);
        }
        assert!(
            (1..trade_count).all(|tag| harness.list_outcomes().contains(&(tag, QuotaExceeded)))
        );
    }
}

#[test]
fn the_refusal_is_reported_at_once_if_no_submission_can_release_quota() {
    let mut harness = exceed_quota(1);
    let other = get_trade(&harness, 7);
    let batches = [
        confirm_as_seller(&harness, 0),
        harness.fixture.sign_batch(other.buyer, Slot(9), vec![other]),
    ];
    run_slot(&mut harness, 3, &batches);
    harness.submit_trades(1..2);
    run_slot(&mut harness, 4, &[]);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, QuotaExceeded)]);
}

#[test]
fn an_invented_match_causes_one_retry_and_the_open_items_show_a_hidden_one() {
    let mut harness = exceed_quota(3);
    let trades = [get_trade(&harness, 2)];
    for (slot, expected_count) in [(3, 1), (4, 0)] {
        harness.dispatcher.tracker.apply_awaiting(&trades);
        harness.submit_trades(0..0);
        assert_eq!(run_slot(&mut harness, slot, &[]), expected_count);
    }
    let batch = confirm_as_seller(&harness, 2);
    harness.open_trades = trades.into();
    run_slot(&mut harness, 5, &[batch]);
    run_slot(&mut harness, 6, &[]);
    assert_eq!(harness.list_outcomes(), [(2, Settled)]);
}

#[test]
fn a_match_that_is_read_before_the_refusal_causes_a_retry() {
    let mut harness = exceed_quota(1);
    harness.submit_trades(1..2);
    let (trade, batch) = (get_trade(&harness, 1), confirm_as_seller(&harness, 1));
    harness.dispatcher.tracker.apply_awaiting(&[trade]);
    run_slot(&mut harness, 3, &[batch]);
    run_slot(&mut harness, 4, &[]);
    assert_eq!(harness.list_outcomes(), [(1, Settled)]);
}

#[test]
fn a_retry_does_not_reverse_a_withdrawal() {
    let mut harness = exceed_quota(2);
    let trade = get_trade(&harness, 1);
    harness.submit_with_intent(trade.clone(), Intent::Withdraw, 2);
    harness.dispatcher.tracker.apply_awaiting(&[trade]);
    let batch = confirm_as_seller(&harness, 0);
    assert_eq!(run_slot(&mut harness, 3, &[batch]), 1);
    assert_eq!(run_slot(&mut harness, 4, &[]), 0);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, QuotaExceeded), (2, NotPending)]);
}

#[test]
fn stopping_the_retries_reports_the_waiting_refusals_and_later_ones() {
    let mut harness = exceed_quota(2);
    let mut updates = TaggedUpdates::default();
    harness.dispatcher.tracker.stop_quota_retries(&mut updates);
    let outcomes = Vec::from_iter(updates.resolutions.iter().map(|(tag, r)| (*tag, r.outcome())));
    assert_eq!(outcomes, [(1, QuotaExceeded)]);
    harness.submit_trades(2..3);
    run_slot(&mut harness, 3, &[]);
    assert_eq!(harness.list_outcomes(), [(2, QuotaExceeded)]);
}

#[test]
fn probes_find_quota_that_no_result_of_the_client_has_released() {
    let parameters = Parameters { pending_quota: 31, ..Default::default() };
    let config = FixtureConfig { parameters, ..Default::default() };
    let options = DispatcherOptions { quota_timeout: Duration::MAX, ..Default::default() };
    let mut harness = Harness::with_config(config, options);
    // Another process of the member holds all but one unit of the quota.
    let others = Vec::from_iter((100..130).map(|tag| get_trade(&harness, tag)));
    let batch = harness.fixture.sign_batch(others[0].buyer, Slot(60), others.clone());
    harness.finalize_block(2, &[batch]);
    harness.submit_trades(0..31);
    let mut confirmation_count: usize = (3..34).map(|slot| run_slot(&mut harness, slot, &[])).sum();
    assert_eq!((confirmation_count, harness.pending_tags.len()), (31 + 1, 1));

    let batch = harness.fixture.sign_batch(others[0].seller, Slot(60), others);
    run_slot(&mut harness, 34, &[batch]);
    confirmation_count = (35..55).map(|slot| run_slot(&mut harness, slot, &[])).sum();
    assert_eq!((confirmation_count, harness.pending_tags.len()), (30, 31));
}

#[test]
fn submissions_behind_an_older_one_get_outside_window_when_their_gate_closes() {
    const GATE_SLOT: u64 = 96 * 1_800;
    let parameters = Parameters { pending_quota: 1, ..Default::default() };
    let config = FixtureConfig { parameters, has_operators: false, ..Default::default() };
    let options = DispatcherOptions { quota_timeout: Duration::MAX, ..Default::default() };
    let mut harness = Harness::with_config(config, options);
    for tag in 0..5 {
        let mut trade = get_trade(&harness, tag);
        trade.delivery_start.0 += u32::from(tag < 2);
        harness.submit_trade(trade, tag);
    }
    harness.execute_sent_batches(2, &[]);
    assert_eq!(run_slot(&mut harness, GATE_SLOT - 1, &[]), 0);
    let counts =
        Vec::from_iter((0..20).map(|index| run_slot(&mut harness, GATE_SLOT + index, &[])));
    assert_eq!(counts[..4], [0, 1, 2, 0]);
    assert_eq!(harness.list_outcomes(), [2, 3, 4].map(|tag| (tag, OutsideWindow)));
}
