use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::get_operator_name;

use super::*;
use crate::administration::wrap_transaction;
use crate::harness::GATE_SLOT;

fn create_fund_harness(credit_limit: i128) -> Harness {
    let mut harness = create_harness(100 * UNIT);
    assert_eq!(harness.apply_action(open_house_account(FUND, credit_limit)), Applied);
    harness
}

fn list_row_outcomes(harness: &mut Harness, action: AdminAction) -> Vec<TransactionOutcome> {
    harness.finalize_actions(&[action]).tree.results().clearing.row_outcomes.clone()
}

#[test]
fn fees_fill_the_fund_which_no_cycle_pays_out_and_which_pays_an_obligation() {
    let mut harness = create_fund_harness(0);
    let fees = [(0, -150 * UNIT, None), (1, -10 * UNIT, None), (FUND, 160 * UNIT, None)];
    assert_eq!(harness.apply_action(post_entries("Fees 1", &fees)), Applied);
    assert_eq!(harness.apply_action(post_entries("FEES1", &fees)), DuplicateReference);
    harness.apply_action(close_cycle("c"));
    assert_eq!((harness.get_balance(FUND), harness.list_obligations(FUND)), (160 * UNIT, vec![]));
    for (rows, expected) in [
        ([(FUND, -161 * UNIT, None), (2, 161 * UNIT, None)], CreditExceeded),
        ([(FUND, -151 * UNIT, None), (0, 151 * UNIT, Some("c"))], ObligationExceeded),
        ([(FUND, UNIT, None), (0, -UNIT, Some("c"))], UnknownObligation),
        ([(2, -UNIT, None), (0, UNIT, None)], NoHouseAccount),
        ([(FUND, -UNIT, None), (9, UNIT, None)], UnknownParticipant),
        ([(FUND, -150 * UNIT, None), (0, 150 * UNIT, Some("c"))], Applied),
    ] {
        assert_eq!(harness.apply_action(post_entries("Default", &rows)), expected);
    }
    assert_eq!(harness.list_obligations(0)[0].get_status(), ObligationStatus::Paid);
    assert_eq!([0, FUND].map(|utility| harness.get_balance(utility)), [0, 10 * UNIT]);
}

#[test]
fn entries_must_sum_to_zero_with_one_row_per_participant() {
    let check_rows = |rows: &[_]| post_entries("R", rows).check_values();
    assert_eq!(
        check_rows(&[(0, 2, None), (1, -1, None)]),
        Err(TransactionError::UnbalancedEntries { sum: Amount(1) })
    );
    assert!(matches!(
        check_rows(&[(0, 1, None), (0, -1, None)]),
        Err(TransactionError::RepeatedParticipant { .. })
    ));
    assert!(matches!(
        check_rows(&[(0, i128::MIN, None), (1, i128::MIN, None)]),
        Err(TransactionError::InvalidRow { .. })
    ));
}

#[test]
fn close_out_needs_a_suspension_and_a_willing_counterparty_with_headroom() {
    let mut harness = create_fund_harness(60 * UNIT);
    let trades = [("a", FUND, 0), ("b", FUND, 0), ("c", 1, 0), ("d", 0, FUND)]
        .map(|(id, buyer, seller)| harness.fixture.create_trade(id, buyer, seller));
    assert_eq!(list_row_outcomes(&mut harness, close_out(0, None, &trades)), [NotSuspended; 4]);
    harness.apply_action(suspend_utility(0));
    let outcomes = list_row_outcomes(&mut harness, close_out(0, None, &trades));
    assert_eq!(outcomes, [Applied, CreditExceeded, NotConfirmed, Applied]);
    // The index has dropped the results by then.
    harness.run_until(3 * GATE_SLOT);
    let outcomes = list_row_outcomes(&mut harness, close_out(0, Some(1), &trades));
    assert_eq!(outcomes, [TradeIdInUse, Applied, Applied, TradeIdInUse]);
    assert_eq!([0, 1, FUND].map(|utility| harness.get_balance(utility) / UNIT), [100, -50, -50]);
}

#[test]
fn confirming_member_must_sign_and_does_not_count_as_an_operator() {
    let mut harness = create_fund_harness(0);
    let action = close_out(0, Some(1), &[harness.fixture.create_trade("t", 1, 0)]);
    let signed = harness.fixture.sign_transaction(action, Slot(2));
    let cosigner = get_utility_name(1);
    for (removed, expected) in [
        (cosigner, TransactionError::MissingCosigner { cosigner }),
        (get_operator_name(0), TransactionError::TooFewSignatures { count: 1, threshold: 2 }),
    ] {
        let mut signed = signed.clone();
        signed.signatures.retain(|entry| entry.signer != removed);
        let error = harness.reject_last_batch(2, &[wrap_transaction(signed, 2)]);
        assert_eq!(error, BatchError::from(expected).into());
    }
}

#[test]
fn confirming_member_is_not_the_submitter_of_a_close_out_from_version_5() {
    let member = parse_name("alpha-power");
    for (version, expected) in
        [(RulesVersion::V4, member), (RulesVersion::V5, get_operator_name(0))]
    {
        let mut harness = create_harness(0);
        harness.producer.set_build_version(version);
        let credit_limit = Amount(100 * UNIT);
        let (participant, public_key) = (member, create_key(8).public_key());
        harness.fixture.member_keys.insert(member, create_key(8));
        harness.finalize_actions(&[
            open_house_account(FUND, 100 * UNIT),
            AdminAction::AdmitParticipant { participant, public_key, credit_limit },
            suspend_utility(0),
        ]);
        let house_trade = harness.fixture.create_trade("t", FUND, 0);
        let trades = vec![Trade { buyer: member, ..house_trade.clone() }, house_trade];
        let (participant, confirmed_by) = (get_utility_name(0), Some(member));
        let action = AdminAction::CloseOut { participant, confirmed_by, trades };
        let tree = harness.finalize_actions(&[action]).tree;
        let booked = &tree.results().clearing.booked_trades;
        assert_eq!(Vec::from_iter(booked.iter().map(|entry| entry.submitter)), [expected; 2]);
    }
}
