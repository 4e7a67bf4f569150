//! A replacement beside the later correction of another process with the same key.

use std::collections::BTreeSet;

use std::sync::Arc;

use hinterland_types::Outcome::{Mismatch, NotPending, Settled, Withdrawn};
use hinterland_types::testing::FixtureConfig;
use hinterland_types::{Batch, BatchContent, Intent, Nonce, Parameters, Slot};

use super::harness::Harness;
use crate::router::Reply;

const REPLACEMENT_TAG: u64 = 1;

/// Returns a harness with a quota of 1, whose client may sign replacements.
fn create_harness() -> Harness {
    let parameters = Parameters { pending_quota: 1, ..Default::default() };
    let config = FixtureConfig { parameters, ..Default::default() };
    let mut harness = Harness::with_config(config, Default::default());
    harness.finalize_block(2, &[]);
    harness
}

fn submit_replacement(harness: &mut Harness) {
    harness.submit_with_intent(harness.create_trade("x", 50), Intent::Replace, REPLACEMENT_TAG);
}

/// Returns the correction, which expires one slot after the client's replacement.
fn sign_later_correction(harness: &mut Harness) -> Arc<Batch> {
    sign_later_terms(harness, Intent::Replace)
}

fn sign_later_terms(harness: &mut Harness, intent: Intent) -> Arc<Batch> {
    harness.run_until(1_500);
    let expiry_slot = Slot::next(harness.sent[0].batch.expiry_slot());
    sign_other_terms(harness, expiry_slot, intent)
}

fn sign_other_terms(harness: &Harness, expiry_slot: Slot, intent: Intent) -> Arc<Batch> {
    let trade = harness.create_trade("x", 60);
    let signer = trade.buyer;
    let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades: vec![trade] };
    let key = &harness.fixture.member_keys[&signer];
    Arc::new(Batch::sign_with_intent(&harness.fixture.chain, key, content, intent))
}

fn assert_superseded(harness: &Harness) {
    let resolution = &harness.resolutions[&REPLACEMENT_TAG];
    assert_eq!((resolution.outcome(), resolution.is_superseded()), (Mismatch, true));
}

#[test]
fn a_retry_after_quota_exceeded_leaves_the_correction() {
    for later_intent in [Intent::Confirm, Intent::Replace] {
        let mut harness = create_harness();
        let other = harness.create_trade("other", 100);
        harness.submit_trade(other.clone(), 0);
        submit_replacement(&mut harness);
        let correction = sign_later_terms(&mut harness, later_intent);
        harness.execute_sent_batches(3, &[]);
        harness.finalize_block(8, &[harness.sign_as_seller(other), correction]);
        harness.execute_sent_batches(9, &[]);
        assert_superseded(&harness);
    }
}

#[test]
fn a_retry_after_the_batch_has_expired_leaves_the_correction() {
    for later_intent in [Intent::Confirm, Intent::Replace] {
        let mut harness = create_harness();
        submit_replacement(&mut harness);
        let correction = sign_later_terms(&mut harness, later_intent);
        let expiry_slot = harness.sent[0].batch.expiry_slot().0;
        harness.finalize_block(expiry_slot, &[correction]);
        harness.sent.clear();
        harness.run_until(expiry_slot * 500 + 1_000);
        harness.execute_sent_batches(expiry_slot + 3, &[]);
        assert_superseded(&harness);
    }
}

#[test]
fn the_retry_of_an_earlier_confirmation_yields_to_the_retry_of_its_correction() {
    let mut harness = create_harness();
    let other = harness.create_trade("other", 100);
    harness.submit_trade(other.clone(), 0);
    harness.submit_trade(harness.create_trade("x", 50), 1);
    let correction_expiry = sign_later_correction(&mut harness).expiry_slot();
    harness.execute_sent_batches(3, &[]);
    harness.run_until(4_000);
    harness.finalize_block(8, &[harness.sign_as_seller(other)]);
    harness.execute_sent_batches(9, &[]);
    let retry = sign_other_terms(&harness, Slot(80), Intent::RepeatReplace(correction_expiry));
    harness.finalize_block(10, &[retry, harness.sign_as_seller(harness.create_trade("x", 60))]);
    assert_eq!(harness.resolutions[&1].outcome(), hinterland_types::Outcome::Conflict);
}

#[test]
fn a_repetition_after_an_ambiguous_mismatch_leaves_the_correction() {
    let mut harness = create_harness();
    submit_replacement(&mut harness);
    let correction = sign_later_correction(&mut harness);
    harness.execute_sent_batches(8, &[correction]);
    harness.execute_sent_batches(9, &[]);
    assert_superseded(&harness);
}

#[test]
fn a_correction_in_an_earlier_block_supersedes_the_replacement() {
    let mut harness = create_harness();
    submit_replacement(&mut harness);
    let correction = sign_later_correction(&mut harness);
    harness.finalize_block(3, &[correction]);
    harness.execute_sent_batches(4, &[]);
    assert_superseded(&harness);
}

#[test]
fn a_retry_after_quota_exceeded_replaces_the_terms_that_it_corrects() {
    for earlier_intent in [Intent::Confirm, Intent::Replace] {
        let mut harness = create_harness();
        let other = harness.create_trade("other", 100);
        harness.submit_trade(other.clone(), 0);
        submit_replacement(&mut harness);
        harness.run_until(1_500);
        let earlier_expiry = Slot(harness.sent[0].batch.expiry_slot().0 - 1);
        let earlier = sign_other_terms(&harness, earlier_expiry, earlier_intent);
        harness.execute_sent_batches(3, &[]);
        harness.finalize_block(8, &[harness.sign_as_seller(other), earlier]);
        harness.execute_sent_batches(9, &[]);
        harness.finalize_block(10, &[harness.sign_as_seller(harness.create_trade("x", 50))]);
        assert_eq!(harness.resolutions[&REPLACEMENT_TAG].outcome(), Settled);
    }
}

#[test]
fn withdrawal_ends_the_resends_of_a_confirmation_that_may_be_superseded() {
    let mut harness = create_harness();
    harness.dispatcher.tracker.may_supersede = |_| true;
    harness.submit_trades(0..2);
    harness.run_until(1_500);
    harness.sent.clear();
    harness.submit_with_intent(harness.create_trade("0", 100), Intent::Withdraw, 2);
    (3..60).for_each(|slot| harness.finalize_block(slot, &[]));
    assert_eq!(harness.list_sent(), []);
    assert!(harness.dispatcher.tracker.take_superseded().is_empty(), "a copy may still execute");

    (60..70).for_each(|slot| harness.execute_sent_batches(slot, &[]));
    let superseded = harness.dispatcher.tracker.take_superseded();
    assert_eq!(Vec::from_iter(superseded.iter().map(|queued| queued.recipient)), [0]);
    assert_eq!((harness.list_outcomes(), &harness.pending_tags), (vec![(2, NotPending)], &vec![1]));
}

#[test]
fn withdrawal_that_stops_a_replacement_withdraws_the_pending_terms() {
    for withdrawal_count in [1, 2] {
        let mut harness = create_harness();
        harness.dispatcher.tracker.may_supersede = |_| true;
        harness.finalize_block(3, &[sign_other_terms(&harness, Slot(10), Intent::Confirm)]);
        submit_replacement(&mut harness);
        let tags = 2..2 + withdrawal_count;
        for tag in tags.clone() {
            harness.submit_with_intent(harness.create_trade("x", 50), Intent::Withdraw, tag);
        }
        (4..64).for_each(|slot| harness.finalize_block(slot, &[]));
        harness.sent.retain(|sent| sent.batch.intent() == Intent::Withdraw);
        (64..70).for_each(|slot| harness.execute_sent_batches(slot, &[]));
        assert_eq!(harness.list_outcomes(), Vec::from_iter(tags.map(|tag| (tag, Withdrawn))));
        assert_eq!(
            harness.resolutions[&2].result().unwrap().trade(),
            &harness.create_trade("x", 60)
        );
    }
}

#[test]
fn withdrawal_of_an_executed_replacement_leaves_the_terms_of_another_process() {
    let mut harness = create_harness();
    harness.dispatcher.tracker.may_supersede = |_| true;
    submit_replacement(&mut harness);
    let correction = sign_later_correction(&mut harness);
    harness.submit_with_intent(harness.create_trade("x", 50), Intent::Withdraw, 2);
    harness.execute_sent_batches(4, &[]);
    harness.execute_sent_batches(6, &[correction]);
    (7..12).for_each(|slot| harness.execute_sent_batches(slot, &[]));
    assert_eq!(harness.list_outcomes(), [(2, Mismatch)]);
}

#[test]
fn a_first_block_that_may_precede_a_stall_gives_no_confirmation_its_order() {
    let mut harness = Harness::without_block(Default::default(), Default::default());
    harness.is_system_time_ahead = true;
    harness.finalize_block(1, &[]);
    harness.submit_trade(harness.create_trade("x", 50), 0);
    harness.finalize_block(2, &[]);
    assert!(harness.sent.iter().all(|sent| sent.time_ms > 1_000));
    harness.run_until(2_000);
    assert!(!harness.sent.is_empty());
}

#[test]
fn withdrawal_passes_the_unsigned_backlog() {
    let mut harness = Harness::new();
    harness.replies = [Some(Reply::Overloaded); 7];
    harness.submit_trades(0..100_000);
    harness.run_until(600);
    let signed_count = BTreeSet::from_iter(harness.sent.iter().map(|sent| sent.batch.id())).len();
    harness.submit_with_intent(harness.create_trade("wrong", 1), Intent::Withdraw, 100_000);
    harness.sent.clear();
    harness.replies = [Some(Reply::Accepted); 7];
    harness.run_until(2_000);
    let index = harness.sent.iter().position(|sent| sent.batch.intent() == Intent::Withdraw);
    assert!(signed_count < 50 && index == Some(signed_count), "{index:?} of {signed_count}");
}

#[test]
fn delayed_replacement_joins_no_batch_that_ranks_below_the_terms_that_it_replaces() {
    let mut harness = Harness::without_block(Default::default(), Default::default());
    let calls = [
        (500, "y", 1, Intent::Replace),
        (500, "y", 2, Intent::Replace),
        (2_000, "x", 1, Intent::Confirm),
        (2_400, "x", 2, Intent::Replace),
    ];
    for ((time_ms, trade_id, price, intent), tag) in calls.into_iter().zip(0..) {
        harness.time_ms = time_ms;
        harness.submit_with_intent(harness.create_trade(trade_id, price), intent, tag);
    }
    harness.time_ms = 10_000;
    harness.finalize_block(20, &[]);
    harness.finalize_block(21, &[]);
    (22..26).for_each(|slot| harness.execute_sent_batches(slot, &[]));
    harness.pending_tags.sort();
    assert_eq!(harness.pending_tags, [0, 1, 2, 3]);
}

#[test]
fn confirmation_ranks_at_its_signature_if_the_blocks_may_precede_a_stall() {
    let mut harness = Harness::without_block(Default::default(), Default::default());
    harness.is_system_time_ahead = true;
    harness.submit_trade(harness.create_trade("x", 50), 0);
    harness.finalize_block(20, &[]);
    harness.finalize_block(21, &[]);
    harness.run_until(12_000);
    assert_eq!(harness.sent[0].batch.intent(), Intent::Confirm);
}

#[test]
fn confirmation_joins_no_batch_that_ranks_before_its_call() {
    let mut harness = Harness::without_block(Default::default(), Default::default());
    for (time_ms, tag) in [(500, 0), (6_000, 1)] {
        harness.time_ms = time_ms;
        harness.submit_trades(tag..tag + 1);
    }
    harness.finalize_block(20, &[]);
    harness.run_until(10_500);
    let intents = BTreeSet::from_iter(harness.sent.iter().map(|sent| sent.batch.intent()));
    assert_eq!(intents.len(), 2, "{intents:?}");
}

#[test]
fn a_trade_is_signed_only_after_the_check_of_its_id_and_keeps_its_order() {
    let mut harness = Harness::new();
    harness.dispatcher.tracker.needs_screening = |_| true;
    harness.submit_trade(harness.create_trade("a", 100), 0);
    harness.submit_with_intent(harness.create_trade("a", 200), Intent::Replace, 1);
    let unscreened = harness.dispatcher.tracker.take_required_reads().unscreened;
    harness.dispatcher.tracker.accept_id(unscreened[1].0);
    harness.submit_trades(0..0);
    harness.execute_sent_batches(2, &[]);
    harness.execute_sent_batches(3, &[]);
    assert_eq!(harness.list_sent(), []);
    harness.dispatcher.tracker.accept_id(unscreened[0].0);
    harness.submit_trades(0..0);
    harness.execute_sent_batches(4, &[]);
    assert_eq!(harness.pending_tags, [0]);
    harness.execute_sent_batches(5, &[]);
    assert_eq!(harness.pending_tags, [0, 1]);

    // The correction of a pending trade does not depend on the nodes with the permanent record.
    harness.submit_with_intent(harness.create_trade("a", 300), Intent::Replace, 2);
    assert_eq!(harness.dispatcher.tracker.take_required_reads().unscreened, []);
}
