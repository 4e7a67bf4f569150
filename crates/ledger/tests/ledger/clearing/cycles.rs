use hinterland_types::Outcome::{CreditRejected, Settled};
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::{FixtureConfig, get_operator_name};

use super::*;

#[test]
fn cycle_moves_whole_cents_and_carries_the_remainder_forward() {
    let mut harness = create_harness(100 * UNIT);
    assert_eq!(harness.submit_trade(0, 1, 1_001, 1_999), Settled);
    assert_eq!(harness.submit_trade(0, 2, 1, 999), Settled);
    assert_eq!(harness.apply_action(close_cycle("first")), Applied);
    assert_eq!([0, 1, 2].map(|utility| harness.get_balance(utility)), [-998, 999, 999]);
    let view = harness.get_view();
    let [cycle] = view.list_cycles()[..] else { panic!("expected one cycle") };
    assert_eq!(
        (cycle.total_from_participants, cycle.get_house_amount()),
        (Amount(2_001_000), CENT)
    );
    let lines = view.list_cycle_lines(cycle.cycle).unwrap();
    assert_eq!((lines.len(), Cycle::compute_lines_digest(&lines)), (2, cycle.lines_digest));
    assert_eq!(harness.apply_action(close_cycle("first")), NameInUse);
}

#[test]
fn payout_is_capped_at_the_headroom_and_later_trading_cannot_make_it_fail() {
    let mut harness = create_harness(0);
    harness.finalize_actions(&[set_collateral(0, 1_000 * UNIT), set_risk_price("zone-0", 3_000)]);
    assert_eq!(harness.submit_trade(0, 1, 1_000, 10_000), Settled);
    harness.apply_action(close_cycle("c"));
    assert_eq!(harness.list_obligations(1)[0].amount, Amount(70 * UNIT));
    assert_eq!(harness.get_balance(1), 30 * UNIT);
    // The payout is no credit, and the debt still counts.
    assert_eq!(harness.submit_trade(1, 0, 1, 3_001), CreditRejected);
    assert_eq!(harness.get_headroom(0).headroom, Amount(900 * UNIT));
    harness.apply_action(set_risk_price("zone-0", 900_000));
    let payout = create_row(1, ToParticipant, 70 * UNIT, "B1", Some("c"));
    assert_eq!(harness.record_rows(&[payout]), [Applied]);
    assert_eq!(harness.list_obligations(1)[0].get_status(), ObligationStatus::Paid);
    assert_eq!(harness.get_balance(1), 30 * UNIT);
}

#[test]
fn balance_stays_open_at_the_limit_of_unpaid_obligations() {
    let mut harness = create_harness(1_000 * UNIT);
    for index in 0..=MAX_UNPAID_OBLIGATION_COUNT {
        harness.submit_trade(0, 1, 1_000, 100);
        harness.apply_action(close_cycle(&format!("c{index}")));
    }
    assert_eq!(harness.list_obligations(0).len(), MAX_UNPAID_OBLIGATION_COUNT);
    assert_eq!(harness.get_balance(0), -UNIT);
}

#[test]
fn summary_has_only_its_own_entry_and_the_receipt_names_the_signers() {
    let mut harness = create_harness(100 * UNIT);
    harness.submit_trade(0, 1, 1_000, 5_000);
    let Finalization { block, tree, view, .. } = harness.finalize_actions(&[close_cycle("c")]);
    let (chain, proof) = (&harness.fixture.chain, harness.fixture.prove_finality(&block));
    let transaction_id = block.batches()[0].transaction().unwrap().compute_id();
    let proven = tree.prove_participant(0, proof.clone());
    let event = ClearingEvent::Obligation {
        cycle: parse_name("c"),
        value_date: VALUE_DATE,
        direction: FromParticipant,
        amount: Amount(50 * UNIT),
        reference: ObligationReference::new(
            chain.id(),
            (1, parse_name("c")),
            (0, get_utility_name(0)),
        ),
    };
    let expected = ClearingEntry { transaction_id, cash_change: Amount(50 * UNIT), event };
    let decoded: ProvenResults = borsh::from_slice(&encode(&proven)).unwrap();
    assert_eq!(decoded.verify(chain).unwrap().summary().unwrap().entries, [expected]);
    let mut omitted = proven;
    omitted.summary.as_mut().unwrap().summary.entries.clear();
    assert!(omitted.verify(chain).is_err());

    let leaf_index = view.find_transaction(transaction_id).unwrap().leaf_index;
    let mut result = tree.prove_transaction(leaf_index, proof).unwrap();
    assert_eq!(result.details.as_ref().unwrap().signers, [0, 1].map(get_operator_name));
    assert!(result.verify(chain, transaction_id).is_ok());
    result.details.as_mut().unwrap().signers[1] = get_operator_name(2);
    assert!(result.verify(chain, transaction_id).is_err());
}

#[test]
fn stored_entries_outside_the_summaries_do_not_rebuild() {
    let mut harness = create_harness(0);
    let Finalization { block, tree, view, .. } = harness.finalize_actions(&[set_collateral(0, 1)]);
    let proof = harness.fixture.prove_finality(&block);
    let rebuild = |results: BlockResults| {
        let results = borsh::from_slice(&encode(&results)).unwrap();
        let finalized = FinalizedBlock { block: block.clone(), proof: proof.clone(), results };
        ResultTree::rebuild(view.directory(), &finalized).is_ok()
    };
    let results = BlockResults::clone(tree.results());
    let mut altered = [results.clone(), results.clone(), results.clone()];
    altered[0].clearing.entries.insert(99, results.clearing.entries[&0].clone());
    altered[1].clearing.entries.insert(1, Vec::new());
    altered[2].clearing.row_outcomes.push(Applied);
    assert_eq!((rebuild(results), altered.map(rebuild)), (true, [false; 3]));
}

#[test]
fn cycle_of_the_greatest_number_of_participants_has_an_obligation_for_each() {
    let utility_count = MAX_PARTICIPANT_COUNT as u16 - 1;
    let parameters = Parameters { base_block_size: 10_000, ..Parameters::default() };
    let config =
        FixtureConfig { participant_count: utility_count, parameters, ..Default::default() };
    let mut harness = Harness::from_config(&config);
    harness.apply_action(set_risk_price("zone-0", 1_000));
    let trades =
        Vec::from_iter((1..utility_count).map(|i| harness.fixture.create_trade("t", i, 0)));
    harness.append_block(2, &harness.sign_batches(AGENT, 2, &trades));
    harness.apply_action(close_cycle("c"));
    let cycle = harness.get_view().list_cycles()[0];
    assert_eq!(
        (cycle.obligation_count, cycle.get_house_amount()),
        (utility_count.into(), Amount(0))
    );
}

#[test]
fn obligation_reference_has_iso_11649_check_digits() {
    // The expected digits are `98 - int("101112131415" + "000000001200345" + "271500") % 97`.
    let reference: ObligationReference = "RF45ABCDEF000000001200345".parse().unwrap();
    assert_eq!((reference.cycle_number, reference.participant_index), (12, 345));
    let text = reference.to_string();
    assert_eq!(
        (text.as_str(), text.len()),
        ("RF45ABCDEF000000001200345", ObligationReference::LENGTH)
    );
    assert!(text.replace("345", "354").parse::<ObligationReference>().is_err());
}
