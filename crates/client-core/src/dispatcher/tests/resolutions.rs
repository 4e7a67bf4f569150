//! Which result resolves which submission.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::Outcome::{
    Conflict, Expired, Mismatch, OutsideWindow, QuotaExceeded, Settled, Suspended, Withdrawn,
};
use hinterland_types::testing::FixtureConfig;
use hinterland_types::{
    AdminAction, Batch, BatchContent, Height, Intent, MAX_EXPIRIES_PER_BLOCK, Nonce, Parameters,
    Price, QuarterHour, Slot, Trade,
};

use super::harness::Harness;
use crate::dispatcher::DispatcherOptions;

#[test]
fn a_pending_trade_resolves_when_the_other_party_confirms() {
    let mut harness = Harness::new();
    let trade = harness.create_trade("a", 100);
    harness.submit_trade(trade.clone(), 0);
    harness.submit_trade(trade.clone(), 1);
    harness.execute_sent_batches(2, &[]);
    assert_eq!((harness.list_outcomes(), &harness.pending_tags), (vec![], &vec![0, 1]));
    harness.execute_sent_batches(3, &[harness.sign_as_seller(trade)]);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, Settled)]);
}

#[test]
fn a_refusal_resolves_only_the_confirmation_that_was_executed() {
    let mut harness = Harness::new();
    harness.submit_trade(harness.create_trade("a", 100), 0);
    harness
        .submit_trade(Trade { delivery_start: QuarterHour(1), ..harness.create_trade("b", 1) }, 1);
    harness.run_until(999);
    harness.submit_trade(harness.create_trade("a", 100), 2);
    harness.execute_sent_batches(2, &[harness.sign_as_seller(harness.create_trade("a", 200))]);
    assert_eq!(harness.list_outcomes(), [(0, Mismatch), (1, OutsideWindow)]);
}

#[test]
fn a_correction_waits_for_the_earlier_terms_and_supersedes_them() {
    let mut harness = Harness::new();
    let corrected = harness.create_trade("a", 200);
    harness.submit_trade(harness.create_trade("a", 100), 0);
    harness.submit_with_intent(corrected.clone(), Intent::Replace, 1);
    harness.execute_sent_batches(2, &[]);
    assert_eq!(harness.pending_tags, [0]);
    harness.execute_sent_batches(3, &[]);
    harness.execute_sent_batches(4, &[harness.sign_as_seller(corrected)]);
    assert_eq!(harness.list_outcomes(), [(0, Conflict), (1, Settled)]);
    assert_eq!(harness.resolutions[&0].result().unwrap().trade().price_per_mwh, Price(200));
}

#[test]
fn a_settled_identity_gives_a_duplicate_or_a_conflict() {
    let mut harness = Harness::new();
    let trade = harness.create_trade("a", 100);
    harness.submit_trade(trade.clone(), 0);
    harness.execute_sent_batches(2, &[harness.sign_as_seller(trade.clone())]);
    harness.submit_trade(trade, 1);
    harness.submit_trade(harness.create_trade("a", 200), 2);
    harness.execute_sent_batches(3, &[]);
    harness.execute_sent_batches(4, &[]);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (2, Conflict)]);
    let heights = Vec::from_iter(harness.duplicates.iter().map(|d| d.location.height));
    assert_eq!(heights, [Height(2)]);
}

#[test]
fn an_unmatched_trade_expires_at_gate_closure() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.execute_sent_batches(2, &[]);
    // The skipped slots are an outage, after which nothing expires for 20 blocks.
    (0..=20).for_each(|offset| harness.finalize_block(2 * 24 * 3_600 + offset, &[]));
    assert_eq!(harness.list_outcomes(), [(0, Expired)]);
}

/// Returns a client whose quota is used up by tag 0, and a batch of its key in which another
/// process confirms the terms that the client has submitted as tag 1.
fn create_quota_race() -> (Harness, Arc<Batch>) {
    let parameters = Parameters { pending_quota: 1, ..Default::default() };
    let options = DispatcherOptions { max_batch_size: 10, quota_timeout: Duration::ZERO };
    let mut harness =
        Harness::with_config(FixtureConfig { parameters, ..Default::default() }, options);
    harness.submit_trades(0..1);
    harness.execute_sent_batches(2, &[]);
    harness.submit_trades(1..2);
    let trade = harness.create_trade("1", 100);
    let foreign_batch = harness.fixture.sign_batch(trade.buyer, Slot(100), vec![trade]);
    (harness, foreign_batch)
}

fn confirm_as_seller(harness: &Harness, trade_id: &str) -> Arc<Batch> {
    harness.sign_as_seller(harness.create_trade(trade_id, 100))
}

#[test]
fn the_refusal_of_another_process_does_not_resolve_a_pending_confirmation() {
    let (mut harness, foreign_batch) = create_quota_race();
    harness.execute_sent_batches(3, &[foreign_batch, confirm_as_seller(&harness, "0")]);
    assert_eq!(harness.list_outcomes(), [(0, Settled)]);
    harness.execute_sent_batches(4, &[]);
    assert_eq!(harness.pending_tags, [0, 1]);
    harness.execute_sent_batches(5, &[confirm_as_seller(&harness, "1")]);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, Settled)]);
}

#[test]
fn a_refusal_that_both_processes_get_resolves_at_once() {
    let (mut harness, foreign_batch) = create_quota_race();
    harness.execute_sent_batches(3, &[foreign_batch]);
    assert_eq!(harness.list_outcomes(), [(1, QuotaExceeded)]);
}

#[test]
fn of_two_refusals_for_the_same_terms_the_client_reports_its_own() {
    let (mut harness, foreign_batch) = create_quota_race();
    let other_terms = harness.sign_as_seller(harness.create_trade("1", 200));
    harness.execute_sent_batches(3, &[foreign_batch, other_terms]);
    harness.execute_sent_batches(4, &[]);
    assert_eq!(harness.list_outcomes(), [(1, Mismatch)]);
}

#[test]
fn a_suspension_does_not_resolve_a_confirmation_that_may_be_pending() {
    let (mut harness, foreign_batch) = create_quota_race();
    let participant = harness.create_trade("1", 100).seller;
    let [suspension, reinstatement] = [
        AdminAction::SuspendParticipant { participant },
        AdminAction::ReinstateParticipant { participant },
    ]
    .map(|action| harness.fixture.sign_transaction(action, Slot(1)))
    .map(|signed| Arc::new(Batch::from_transaction(signed, Slot(100)).unwrap()));
    harness.execute_sent_batches(3, &[foreign_batch, confirm_as_seller(&harness, "0"), suspension]);
    harness.execute_sent_batches(4, &[reinstatement]);
    harness.execute_sent_batches(5, &[confirm_as_seller(&harness, "1")]);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, Settled)]);
}

#[test]
fn a_closed_gate_does_not_resolve_a_confirmation_during_an_expiry_hold() {
    let (mut harness, foreign_batch) = create_quota_race();
    harness.execute_sent_batches(3, &[foreign_batch, confirm_as_seller(&harness, "0")]);
    (0..=20).for_each(|offset| harness.execute_sent_batches(2 * 24 * 3_600 + offset, &[]));
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, Expired)]);
}

#[test]
fn a_closed_gate_resolves_a_confirmation_that_was_not_pending_after_the_expiry_hold() {
    let (mut harness, foreign_batch) = create_quota_race();
    harness.run_until(1_500);
    let own_batch = harness.sent.remove(0).batch;
    harness.finalize_block(3, &[foreign_batch, own_batch, confirm_as_seller(&harness, "0")]);
    (0..=20).for_each(|offset| harness.execute_sent_batches(2 * 24 * 3_600 + offset, &[]));
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, OutsideWindow)]);
}

#[test]
fn a_closed_gate_does_not_resolve_a_confirmation_whose_expiry_carries_over() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.execute_sent_batches(2, &[]);
    let trade = harness.create_trade("0", 200);
    // These expire first.
    let delivery_start = QuarterHour(trade.delivery_start.0 - 4);
    for slot in 3..13 {
        let create_trade =
            |index| Trade { delivery_start, ..harness.create_trade(&format!("{slot}-{index}"), 1) };
        let trades = (0..MAX_EXPIRIES_PER_BLOCK / 10).map(create_trade).collect();
        harness
            .finalize_block(slot, &[harness.fixture.sign_batch(trade.seller, Slot(100), trades)]);
    }
    harness.submit_with_intent(trade.clone(), Intent::Replace, 1);
    let foreign_batch = harness.fixture.sign_batch(trade.buyer, Slot(100), vec![trade]);
    harness.execute_sent_batches(13, &[foreign_batch]);
    (0..=21).for_each(|offset| harness.execute_sent_batches(2 * 24 * 3_600 + offset, &[]));
    assert_eq!(harness.list_outcomes(), [(0, Conflict), (1, Expired)]);
}

#[test]
fn a_withdrawal_waits_for_its_confirmation_and_resolves_it() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.submit_with_intent(harness.create_trade("0", 100), Intent::Withdraw, 1);
    harness.execute_sent_batches(2, &[]);
    assert_eq!((harness.list_outcomes(), &harness.pending_tags), (vec![], &vec![0]));
    harness.execute_sent_batches(3, &[]);
    assert_eq!(harness.list_outcomes(), [(0, Withdrawn), (1, Withdrawn)]);
}

#[test]
fn a_withdrawal_that_loses_the_race_resolves_with_the_settlement() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.execute_sent_batches(2, &[]);
    harness.submit_with_intent(harness.create_trade("0", 100), Intent::Withdraw, 1);
    harness.submit_trades(2..3);
    harness.execute_sent_batches(3, &[confirm_as_seller(&harness, "0")]);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, Settled)]);
    assert_eq!(harness.pending_tags, [0, 2]);
}

#[test]
fn the_mismatch_of_another_process_does_not_resolve_a_replacement() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.execute_sent_batches(2, &[]);
    let trade = harness.create_trade("0", 200);
    harness.submit_with_intent(trade.clone(), Intent::Replace, 1);
    let foreign_batch = harness.fixture.sign_batch(trade.buyer, Slot(100), vec![trade]);
    harness.execute_sent_batches(3, &[foreign_batch]);
    harness.execute_sent_batches(4, &[]);
    assert_eq!((harness.list_outcomes(), &harness.pending_tags), (vec![], &vec![0, 1]));
}

fn sign_as_other_process(harness: &Harness, trade: Trade, intent: Intent) -> Arc<Batch> {
    let (signer, fixture) = (trade.buyer, &harness.fixture);
    let content =
        BatchContent { signer, nonce: Nonce::ZERO, expiry_slot: Slot(100), trades: vec![trade] };
    Batch::sign_with_intent(&fixture.chain, &fixture.member_keys[&signer], content, intent).into()
}

#[test]
fn the_refusal_of_another_process_does_not_resolve_a_confirmation_after_a_withdrawal() {
    let (mut harness, foreign_batch) = create_quota_race();
    let withdrawal =
        sign_as_other_process(&harness, harness.create_trade("0", 100), Intent::Withdraw);
    harness.execute_sent_batches(3, &[foreign_batch, withdrawal]);
    harness.execute_sent_batches(4, &[confirm_as_seller(&harness, "1")]);
    assert_eq!(harness.list_outcomes(), [(0, Withdrawn), (1, Settled)]);
}

#[test]
fn a_suspension_ends_the_repetition_after_an_ambiguous_mismatch() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    let other_terms = harness.create_trade("0", 200);
    let action = AdminAction::SuspendParticipant { participant: other_terms.seller };
    let suspension =
        Batch::from_transaction(harness.fixture.sign_transaction(action, Slot(1)), Slot(100));
    let foreign_batch =
        sign_as_other_process(&harness, harness.create_trade("1", 1), Intent::Confirm);
    let others = [harness.sign_as_seller(other_terms), foreign_batch, suspension.unwrap().into()];
    harness.execute_sent_batches(2, &others);
    harness.execute_sent_batches(3, &[]);
    assert_eq!(harness.list_outcomes(), [(0, Suspended)]);
}

#[test]
fn a_replacement_is_not_signed_with_the_time_of_the_first_block() {
    let mut harness = Harness::new();
    harness.submit_with_intent(harness.create_trade("0", 100), Intent::Replace, 0);
    harness.run_until(20_000);
    assert_eq!(harness.list_sent(), []);
    harness.execute_sent_batches(41, &[]);
    harness.execute_sent_batches(42, &[]);
    assert_eq!(harness.pending_tags, [0]);
}

#[test]
fn the_mismatch_of_a_later_batch_does_not_resolve_pending_terms() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.run_until(1_000);
    let mut batches = vec![harness.sent.remove(0).batch];
    for (price, intent) in [(200, Intent::Replace), (100, Intent::Confirm), (100, Intent::Replace)]
    {
        batches.push(sign_as_other_process(&harness, harness.create_trade("0", price), intent));
    }
    harness.finalize_block(2, &batches);
    harness.execute_sent_batches(3, &[confirm_as_seller(&harness, "0")]);
    assert_eq!(harness.list_outcomes(), [(0, Settled)]);
}

#[test]
fn old_terms_get_a_search_if_the_next_trade_settles_in_the_block_that_refuses_them() {
    let mut harness = Harness::new();
    let next = harness.create_trade("a", 100);
    harness.submit_trade(next.clone(), 0);
    harness.execute_sent_batches(2, &[]);
    harness.submit_trade(Trade { delivery_start: QuarterHour(1), ..next.clone() }, 1);
    harness.run_until(1_500);
    let batches = [harness.sent[0].batch.clone(), harness.sign_as_seller(next)];
    harness.finalize_block(3, &batches);
    assert_eq!(harness.list_outcomes(), [(0, Settled), (1, Conflict)]);
    assert_eq!(harness.searched_tags, [1]);
}

#[test]
fn settlement_that_may_precede_the_call_is_checked_for_a_cancellation() {
    let mut harness = Harness::new();
    let trade = harness.create_trade("x", 50);
    harness.submit_trade(trade.clone(), 0);
    let earlier = harness.fixture.sign_batch(trade.buyer, Slot(100), vec![trade.clone()]);
    harness.finalize_block(2, &[earlier, harness.sign_as_seller(trade)]);
    assert_eq!((harness.resolutions.len(), harness.duplicates.len()), (0, 1));
}
