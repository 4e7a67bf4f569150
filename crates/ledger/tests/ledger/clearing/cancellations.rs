use hinterland_ledger::TradeStatus;
use hinterland_types::Outcome::{Conflict, Duplicate, Settled};
use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::get_operator_name;

use super::*;
use crate::harness::{GATE_SLOT, QUARTER_HOUR};

fn settle_trade(harness: &mut Harness, trade: &Trade) -> ResultLocation {
    assert_eq!(harness.confirm_trade(trade), Settled);
    let TradeStatus::Final(location) = harness.get_view().find_trade(&trade.to_identity()) else {
        panic!("the trade has a result");
    };
    location
}

#[test]
fn cancellation_reverses_cash_and_positions_once_whatever_the_credit_and_the_suspension() {
    let mut harness = create_harness(50 * UNIT);
    let trade = harness.create_priced_trade(0, 1, 1_000, 5_000);
    let location = settle_trade(&mut harness, &trade);
    assert_eq!(harness.submit_trade(1, 2, 1_000, 10_000), Settled);
    harness.apply_action(suspend_utility(1));
    assert_eq!(harness.apply_action(cancel_trade(&trade, location, None)), Applied);
    assert_eq!([0, 1].map(|utility| harness.get_balance(utility)), [0, -100 * UNIT]);
    assert_eq!(harness.list_positions(0), []);
    assert_eq!(harness.apply_action(cancel_trade(&trade, location, None)), AlreadyCancelled);
    assert_eq!(harness.confirm_trade(&trade), Duplicate(location));

    let view = harness.get_view();
    let cancellations = Vec::from_iter(view.iter_cancellations(1).cloned());
    assert_eq!(cancellations[0].details.as_ref().unwrap().trade, trade);
    assert_eq!(view.find_cancellation(0, location), cancellations.first());
    assert_eq!(
        (view.find_cancellation(2, location), view.iter_cancellations(2).count()),
        (None, 0)
    );
    let book = view.prove_book(1).0;
    assert!(
        book.verify_cancellations(&cancellations).is_ok()
            && book.verify_cancellations(&[]).is_err()
    );
}

#[test]
fn old_cancellation_changes_only_the_positions_that_are_still_in_the_state() {
    let mut harness = create_harness(50 * UNIT);
    let trade = Trade { duration_min: 60, ..harness.create_priced_trade(0, 1, 1_001, 1_000) };
    let location = settle_trade(&mut harness, &trade);
    harness.append_block(GATE_SLOT + (7 * 96 + 1) * QUARTER_HOUR, &[]);
    assert_eq!(harness.list_positions(0).len(), 2);
    assert_eq!(harness.apply_action(cancel_trade(&trade, location, None)), Applied);
    assert_eq!((harness.list_positions(0), harness.get_balance(0)), (vec![], 0));
}

#[test]
fn replacement_of_a_delivered_trade_has_a_receipt_and_settles_once() {
    let mut harness = create_harness(50 * UNIT);
    let trade = harness.create_priced_trade(0, 1, 1_000, 5_000);
    let location = settle_trade(&mut harness, &trade);
    harness.run_until(2 * GATE_SLOT);
    let replacement = harness.create_priced_trade(0, 2, 1_000, 9_000);
    let action = cancel_trade(&trade, location, Some(&replacement));
    let Finalization { block, tree, view, .. } = harness.finalize_actions(&[action]);
    assert_eq!([0, 1, 2].map(|utility| harness.get_balance(utility)), [-90 * UNIT, 0, 90 * UNIT]);
    let chain = &harness.fixture.chain;
    let proven = tree.prove_participant(2, harness.fixture.prove_finality(&block));
    let receipt = proven.verify(chain).unwrap().create_receipt(0);
    assert_eq!((receipt.verify(chain), receipt.result), (Ok(()), Settled));
    assert_eq!((&receipt.trade, receipt.submitter), (&replacement, get_operator_name(0)));
    let indexed =
        MemberResults::decode(view.directory(), &tree.encode_member_results(view.directory())[2]);
    assert_eq!(
        indexed.unwrap().results[0].as_result(),
        tree.get_result(receipt.leaf_index).unwrap()
    );
    assert_eq!(view.prove_heads(replacement.seller).unwrap().heads[0].event_count, 1);

    let new_location = ResultLocation { height: receipt.height, leaf_index: receipt.leaf_index };
    assert_eq!(harness.confirm_trade(&replacement), Duplicate(new_location));
    assert_eq!(harness.confirm_trade(&Trade { duration_min: 30, ..replacement.clone() }), Conflict);
    assert_eq!(harness.apply_action(cancel_trade(&replacement, new_location, None)), Applied);
    assert_eq!(harness.get_balance(0), 0);
}

#[test]
fn refused_replacement_leaves_the_original_settled() {
    let mut harness = create_harness(500 * UNIT);
    let [trade, settled, pending, free] =
        ["a", "b", "c", "d"].map(|id| harness.fixture.create_trade(id, 0, 1));
    let location = settle_trade(&mut harness, &trade);
    settle_trade(&mut harness, &settled);
    harness.submit_confirmations(3, &[(0, &pending)]);
    let future = ResultLocation { height: Height(99), leaf_index: 0 };
    for (location, replacement, expected) in [
        (location, &settled, TradeIdInUse),
        (location, &pending, TradeIdInUse),
        (location, &Trade { duration_min: 0, ..free.clone() }, InvalidTrade),
        (location, &Trade { delivery_start: QuarterHour(u32::MAX), ..free.clone() }, InvalidTrade),
        (future, &free, InvalidTrade),
    ] {
        assert_eq!(
            harness.apply_action(cancel_trade(&trade, location, Some(replacement))),
            expected
        );
    }
    // The same block settles the identity first.
    let slot = harness.get_next_slot();
    let action = cancel_trade(&trade, location, Some(&free));
    let batches =
        [harness.wrap_actions(slot, &[action]), harness.sign_batches(AGENT, slot, &[free])];
    assert_eq!(
        harness.append_block(slot, &batches.concat()).tree.results().transaction_outcomes,
        [TradeIdInUse]
    );
    assert_eq!(harness.get_balance(0), -150 * UNIT);
    let same_id = cancel_trade(&trade, location, Some(&trade));
    assert_eq!(same_id.check_values(), Err(TransactionError::ReusedTradeId));
}

#[test]
fn cancellation_that_was_signed_before_a_restore_is_refused() {
    let mut harness = create_harness(500 * UNIT);
    let [kept, trade] = [1_000, 2_000].map(|price| harness.create_priced_trade(0, 1, 1_000, price));
    let kept = Trade { trade_id: "kept".parse().unwrap(), ..kept };
    let kept_location = settle_trade(&mut harness, &kept);
    harness.fixture = harness.fixture.restore(harness.get_view().block(), Epoch(9));
    for ledger in [&mut harness.producer, &mut harness.validator, &mut harness.follower] {
        ledger.set_chain(harness.fixture.chain.clone());
    }
    let location = settle_trade(&mut harness, &trade);
    // After a fork, even a height that the restore keeps may hold another block.
    let settlements = [(trade, location), (kept, kept_location)];
    for (trade, location) in &settlements {
        assert_eq!(harness.apply_action(cancel_trade(trade, *location, None)), InvalidTrade);
    }
    assert_eq!(harness.get_balance(0), -30 * UNIT);
    for (trade, location) in settlements {
        let action = AdminAction::CancelTrade {
            trade: trade.into(),
            location,
            restore_epoch: Epoch(9),
            replacement: None,
        };
        assert_eq!(harness.apply_action(action), Applied);
    }
    assert_eq!(harness.get_balance(0), 0);
}
