use hinterland_ledger::InvalidBlock;
use hinterland_types::Outcome::{CreditRejected, Settled};
use hinterland_types::PaymentDirection::ToParticipant;
use hinterland_types::TransactionOutcome::*;

use super::*;
use crate::administration::create_payment;
use crate::harness::QUARTER_HOUR;

#[test]
fn seller_without_credit_cannot_sell_short_or_withdraw_the_proceeds() {
    let mut harness = create_harness(0);
    harness
        .finalize_actions(&[set_collateral(0, 1_000_000 * UNIT), set_risk_price("zone-0", 15_000)]);
    assert_eq!(harness.submit_trade(0, 1, 10_000, 10_000), CreditRejected);
    // 10 MWh at a risk price of 150 less the price of 100.
    assert_eq!(harness.apply_action(set_collateral(1, 500 * UNIT)), Applied);
    assert_eq!(harness.submit_trade(0, 1, 10_001, 10_000), CreditRejected);
    assert_eq!(harness.submit_trade(0, 1, 10_000, 10_000), Settled);
    let headroom = harness.get_headroom(1);
    assert_eq!((headroom.short_exposure, headroom.headroom), (Amount(1_500 * UNIT), Amount(0)));
    assert_eq!(harness.apply_action(create_payment(1, ToParticipant, 1, "P")), CreditExceeded);
}

#[test]
fn participant_beyond_its_limit_can_lower_its_exposure() {
    let mut harness = create_harness(1_000 * UNIT);
    assert_eq!(harness.submit_trade(0, 1, 10_000, 1_000), Settled);
    harness.apply_action(set_risk_price("zone-0", 50_000));
    assert_eq!(harness.get_headroom(1).headroom, Amount(-3_900 * UNIT));
    assert_eq!(harness.submit_trade(2, 1, 1, 49_999), CreditRejected);
    assert_eq!(harness.submit_trade(1, 0, 1_000, 50_001), CreditRejected);
    assert_eq!(harness.submit_trade(1, 0, 1_000, 40_000), Settled);
    assert_eq!(harness.get_headroom(1).headroom, Amount(-3_800 * UNIT));
}

/// The sum of utility 1's sales exceeds its limit from the third trade on, but its net position does not.
#[test]
fn trades_of_one_block_are_decided_by_the_exact_exposure() {
    let mut harness = create_harness(1_000 * UNIT);
    harness.apply_action(set_risk_price("zone-0", 10_000));
    let cases = [
        ("zone-0", (0, 1), 6_000, 0, Settled),
        ("zone-0", (1, 0), 6_000, 0, Settled),
        ("zone-0", (0, 1), 6_000, 0, Settled),
        ("zone-0", (1, 0), 3_000, 0, Settled),
        ("zone-1", (1, 2), 1_000, 70_001, CreditRejected),
        ("zone-1", (1, 2), 1_000, 60_000, Settled),
        ("zone-0", (0, 1), 1_000, 0, Settled),
        ("zone-0", (0, 1), 1, 0, CreditRejected),
    ];
    let trades = Vec::from_iter(cases.iter().enumerate().map(|(index, case)| {
        let &(zone, (buyer, seller), kwh, hundredths, _) = case;
        let trade = harness.create_priced_trade(buyer, seller, kwh, hundredths);
        Trade { trade_id: index.to_string().parse().unwrap(), zone: parse_name(zone), ..trade }
    }));
    let confirmations = Vec::from_iter(trades.iter().map(|trade| (AGENT, trade)));
    let outcomes = harness.submit_confirmations(harness.get_next_slot(), &confirmations);
    assert_eq!(outcomes, cases.map(|case| case.4));
    let headroom = harness.get_headroom(1);
    assert_eq!((headroom.short_exposure, headroom.headroom), (Amount(400 * UNIT), Amount(0)));
}

#[test]
fn exposure_nets_only_within_a_zone_and_quarter_hour_and_ends_with_the_delivery() {
    let mut harness = create_harness(1_000_000 * UNIT);
    harness.finalize_actions(&[set_risk_price("zone-0", 10_000), set_risk_price("zone-1", 10_000)]);
    let sale = Trade { duration_min: 60, ..harness.create_priced_trade(0, 1, 4_000, 0) };
    assert_eq!(harness.confirm_trade(&sale), Settled);
    let other_zone =
        Trade { zone: parse_name("zone-1"), ..harness.create_priced_trade(1, 0, 9_000, 0) };
    assert_eq!(harness.confirm_trade(&other_zone), Settled);
    assert_eq!(harness.submit_trade(1, 0, 9_000, 0), Settled);
    for (slot, expected) in [
        (98 * QUARTER_HOUR - 1, 300),
        (98 * QUARTER_HOUR, 200),
        (99 * QUARTER_HOUR, 100),
        (102 * QUARTER_HOUR, 0),
    ] {
        harness.append_block(slot, &[]);
        assert_eq!(harness.get_headroom(1).short_exposure, Amount(expected * UNIT), "slot {slot}");
    }
}

#[test]
fn risk_price_needs_a_zone_and_the_first_cycle_fixes_the_currency() {
    let mut harness = create_harness(0);
    let set_currency = |code: &str| AdminAction::SetCurrency { currency: code.parse().unwrap() };
    let actions =
        [set_risk_price("mars", 1), set_currency("CHF"), close_cycle("c"), set_currency("GBP")];
    assert_eq!(harness.submit_actions(1, &actions), [UnknownZone, Applied, Applied, TooLate]);
    assert_eq!(harness.get_view().prove_clearing().unwrap().terms.currency.to_string(), "CHF");
}

#[test]
fn upgraded_chain_gets_its_books_with_the_first_block_of_version_4() {
    let mut harness = create_harness(100 * UNIT);
    harness.producer.set_build_version(RulesVersion::V3);
    assert_eq!(harness.submit_trade(0, 1, 1_000, 5_000), Settled);
    assert_eq!(harness.submit_actions(2, &[set_collateral(0, 1)]), []);
    assert_eq!(harness.get_view().prove_clearing(), None);
    harness.producer.set_build_version(RulesVersion::LATEST);
    harness.finalize_actions(&[set_risk_price("zone-0", 7_000), close_cycle("c")]);
    assert_eq!(harness.get_headroom(1).short_exposure, Amount(70 * UNIT));
    assert_eq!(harness.get_headroom(0).unpaid_from_participant, Amount(50 * UNIT));
    let batches = harness.wrap_actions(4, &[close_cycle("d"), close_cycle("e")]);
    assert!(matches!(harness.reject_last_batch(4, &batches), InvalidBlock::TooManyRows { .. }));
}
