//! Known defects: what a client of release 0.1.0 cannot decode or express.

use hinterland_ledger::TradeStatus;
use hinterland_types::*;

use crate::harness::{AGENT, GATE_SLOT, Harness, QUARTER_HOUR};

/// `Suspended` is the last outcome of that release.
#[track_caller]
fn assert_decodable(outcome: Outcome) {
    assert!(
        encode(&outcome)[0] <= encode(&Outcome::Suspended)[0],
        "release 0.1.0 cannot decode {outcome}"
    );
}

#[test]
#[should_panic(expected = "release 0.1.0 cannot decode outside_limits")]
fn release_0_1_0_reads_the_refusal_of_a_trade_beyond_a_lowered_limit() {
    let mut harness = Harness::default();
    harness.submit_actions(1, &[AdminAction::SetPriceLimit { price_limit: Price(1) }]);
    assert_decodable(
        harness.submit_confirmations(2, &[(0, &harness.fixture.create_trade("a", 0, 1))])[0],
    );
}

#[test]
#[should_panic(expected = "release 0.1.0 cannot decode withdrawn")]
fn release_0_1_0_looks_up_a_trade_that_the_other_party_withdrew() {
    let mut harness = Harness::default();
    let trade = harness.fixture.create_trade("a", 0, 1);
    let batches = [Intent::Confirm, Intent::Withdraw]
        .map(|intent| harness.sign_intent(1, (0, intent, &trade)));
    let finalization = harness.append_block(1, &batches);
    let TradeStatus::Final(location) = finalization.view.find_trade(&trade.to_identity()) else {
        panic!("the trade is not final")
    };
    assert_decodable(finalization.tree.get_result(location.leaf_index).unwrap().outcome);
}

/// The same confirmations come from an old file with a wrong delivery, which must not settle.
#[test]
#[should_panic(expected = "release 0.1.0 cannot send the intent replace")]
fn release_0_1_0_repeats_a_trade_that_it_sent_before_its_reused_id_was_free() {
    let mut harness = Harness::default();
    let first = &harness.fixture.create_trade("a", 0, 1);
    let next = &Trade { delivery_start: QuarterHour(first.delivery_start.0 + 96), ..first.clone() };
    harness.submit_confirmations(1, &[(AGENT, first), (0, next)]);
    let slot = GATE_SLOT + 8 * QUARTER_HOUR;
    harness.run_until(slot);
    let outcomes = harness.submit_confirmations(slot, &[(0, next), (1, next)]);
    assert_eq!(outcomes[1], Outcome::Settled, "release 0.1.0 cannot send the intent replace");
}
