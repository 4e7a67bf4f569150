use hinterland_types::ObligationStatus::{Due, Paid, PartPaid};
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome::*;

use super::*;
use crate::administration::create_payment;

/// Utility 0 owes 50 in the cycle `c`, and utility 1 gets 50.
fn create_cycle_harness() -> Harness {
    let mut harness = create_harness(50 * UNIT);
    harness.submit_trade(0, 1, 1_000, 5_000);
    harness.apply_action(close_cycle("c"));
    harness
}

#[test]
fn each_row_has_its_own_outcome() {
    let mut harness = create_cycle_harness();
    let cases = [
        (create_row(0, FromParticipant, 20 * UNIT, "A", Some("c")), Applied),
        (create_row(0, FromParticipant, 20 * UNIT, "a", Some("c")), AlreadyRecorded),
        (create_row(0, FromParticipant, 21 * UNIT, "A", Some("c")), DuplicateReference),
        (create_row(0, FromParticipant, 20 * UNIT, "A", None), DuplicateReference),
        (create_row(9, FromParticipant, UNIT, "B", None), UnknownParticipant),
        (create_row(2, FromParticipant, UNIT, "B", Some("c")), UnknownObligation),
        (create_row(0, FromParticipant, UNIT, "B", Some("d")), UnknownObligation),
        (create_row(0, ToParticipant, UNIT, "B", Some("c")), UnknownObligation),
        (create_row(1, ToParticipant, 50 * UNIT + CENT.0, "B", Some("c")), ObligationExceeded),
        (create_row(0, ToParticipant, 20 * UNIT + CENT.0, "B", None), CreditExceeded),
        (create_row(2, ToParticipant, UNIT, "B", None), Applied),
    ];
    let (rows, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    assert_eq!(harness.record_rows(&rows), expected);
    assert_eq!(
        [0, 1].map(|utility| harness.list_obligations(utility)[0].get_status()),
        [PartPaid, Due]
    );
    assert_eq!([0, 1, 2].map(|utility| harness.get_balance(utility)), [0, 0, -UNIT]);
}

#[test]
fn excess_raises_the_balance_and_a_reversal_undoes_both_parts_whatever_the_credit() {
    let mut harness = create_cycle_harness();
    let row = create_row(0, FromParticipant, 80 * UNIT, "A", Some("c"));
    harness.record_rows(std::slice::from_ref(&row));
    assert_eq!(
        (harness.list_obligations(0)[0].get_status(), harness.get_balance(0)),
        (Paid, 30 * UNIT)
    );
    assert_eq!(harness.submit_trade(0, 1, 1_000, 8_000), Outcome::Settled);
    let other_amount = PaymentRow { amount: Amount(1), ..row.clone() };
    assert_eq!(harness.apply_action(reverse_payment(&other_amount)), UnknownPayment);
    assert_eq!(harness.apply_action(reverse_payment(&row)), Applied);
    assert_eq!(
        (harness.list_obligations(0)[0].get_status(), harness.get_balance(0)),
        (Due, -80 * UNIT)
    );
    assert_eq!(harness.get_headroom(0).headroom, Amount(-80 * UNIT));
    assert_eq!(harness.apply_action(reverse_payment(&row)), AlreadyReversed);
    assert_eq!(harness.record_rows(&[row]), [AlreadyRecorded]);
}

#[test]
fn single_payment_shares_the_references_and_can_be_reversed() {
    let mut harness = create_harness(0);
    assert_eq!(harness.apply_action(create_payment(0, FromParticipant, 7, "A")), Applied);
    let row = create_row(0, FromParticipant, 7, "A", None);
    assert_eq!(harness.apply_action(reverse_payment(&row)), Applied);
    assert_eq!((harness.record_rows(&[row]), harness.get_balance(0)), (vec![AlreadyRecorded], 0));
}

#[test]
fn action_has_at_most_1000_valid_rows() {
    let check_rows = |count, reference: &str| {
        let payments = vec![create_row(0, FromParticipant, 1, reference, None); count];
        AdminAction::RecordPayments { payments }.check_values().map_err(|error| error.to_string())
    };
    assert_eq!(check_rows(MAX_ROW_COUNT, "A"), Ok(()));
    for (count, reference) in
        [(0, "A"), (MAX_ROW_COUNT + 1, "A"), (MAX_ROW_COUNT, &"A".repeat(100))]
    {
        assert!(check_rows(count, reference).unwrap_err().contains("expected 1 to 1000 rows"));
    }
    assert_eq!(check_rows(1, " "), Err("row 1: reference has only spaces".into()));
}

fn create_bank_row(reference: &str, other_references: &[&str], day: Option<u32>) -> PaymentRow {
    PaymentRow {
        other_references: other_references.iter().map(|text| text.parse().unwrap()).collect(),
        booking_date: day.map(DeliveryDay),
        ..create_row(0, FromParticipant, UNIT, reference, None)
    }
}

#[test]
fn payment_is_found_under_each_reference_and_a_repetition_adds_its_own() {
    let mut harness = create_cycle_harness();
    let cases = [
        (create_bank_row("A", &["B"], None), Applied),
        (create_bank_row("b", &["C"], Some(7)), AlreadyRecorded),
        (create_bank_row("C", &[], None), AlreadyRecorded),
        (create_bank_row("D", &["A"], Some(7)), AlreadyRecorded),
        (create_bank_row("A", &[], Some(8)), DuplicateReference),
        (create_bank_row("E", &["B"], Some(7)), DuplicateReference),
        (PaymentRow { amount: CENT, ..create_bank_row("D", &[], None) }, DuplicateReference),
        (create_bank_row("E", &["X1"], Some(7)), Applied),
        (create_bank_row("XI", &[], None), DuplicateReference),
    ];
    for (row, expected) in cases {
        harness.reload_validator();
        assert_eq!(harness.record_rows(std::slice::from_ref(&row)), [expected], "{row:?}");
    }
    assert_eq!(harness.get_balance(0), 2 * UNIT);
    let stored = create_bank_row("A", &["B", "C", "D"], Some(7));
    let other_cycle = create_row(0, FromParticipant, UNIT, "C", Some("c"));
    assert_eq!(harness.get_view().find_recorded_payment(&other_cycle), Some((stored, true, false)));
    assert_eq!(harness.record_rows(&[other_cycle]), [DuplicateReference]);
    assert_eq!(harness.apply_action(create_payment(1, ToParticipant, 1, "D")), DuplicateReference);
    for (reference, expected) in [("D", Applied), ("A", AlreadyReversed)] {
        let reversal = reverse_payment(&create_bank_row(reference, &[], None));
        assert_eq!(harness.apply_action(reversal), expected);
    }
    assert_eq!(harness.get_balance(0), UNIT);
}

#[test]
fn row_without_the_fields_of_version_5_keeps_its_encoding_and_no_row_has_two() {
    let row = create_row(0, FromParticipant, UNIT, "A", Some("c"));
    let mut bytes = encode(&(row.get_terms(), &row.reference, row.cycle));
    assert_eq!(encode(&row), bytes);
    let extended = create_bank_row("A", &["B"], Some(7));
    assert_eq!(borsh::from_slice::<PaymentRow>(&encode(&extended)).unwrap(), extended);
    let tag_index = bytes.len() - 3;
    bytes[tag_index] = 3;
    bytes.extend([0; 6]);
    assert!(borsh::from_slice::<PaymentRow>(&bytes).is_err());
    let error = create_bank_row("A", &["B", "C", "D", "E"], None).check_values();
    assert_eq!(error, Err(TransactionError::TooManyOtherReferences { count: 4 }));
}
