use hinterland_api_types::RecordedPayment;
use hinterland_bank::*;
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};

use super::statements::{create_entry, create_remittance, match_transactions, wrap_entries};
use super::*;

/// Returns the screen of books in which `utility-001` has one obligation of 10.
fn create_screen(
    direction: PaymentDirection,
    kept_height: Option<Height>,
    new_rows: &[&PaymentRow],
) -> PaymentScreen {
    let Cycle { cycle, cycle_number, value_date, .. } = create_cycle();
    let [amount, paid_amount] = ["10", "0"].map(parse_amount);
    let obligation = Obligation { cycle, cycle_number, value_date, direction, amount, paid_amount };
    let (participant, reference) = (get_utility_name(1), get_reference(1));
    let report =
        ObligationReport { participant, obligation, status: obligation.get_status(), reference };
    PaymentScreen::new(vec![report], &[create_cycle()], kept_height, new_rows)
}

fn create_payment(indicator: &str, amount: &str, reference: &str) -> MatchedTransaction {
    let entry = create_entry(amount, &[create_remittance(get_reference(1))]);
    let entry = entry.replace("CRDT", indicator).replace(">B1<", &format!(">{reference}<"));
    match_transactions(&wrap_entries(&entry)).remove(0).unwrap()
}

fn assert_unmatched(result: Result<PaymentRow, UnmatchedTransaction>, expected: &str) {
    let reason = result.unwrap_err().reason;
    assert!(reason.contains(expected), "{reason}");
}

#[test]
fn payments_of_one_import_never_exceed_their_obligation() {
    let mut screen = create_screen(FromParticipant, None, &[]);
    let mut check = |indicator, amount, reference| {
        screen.check_payment(create_payment(indicator, amount, reference), None)
    };
    check("CRDT", "6", "B1").unwrap();
    // A second file of the import holds the same payment.
    check("CRDT", "6", "b 1").unwrap();
    assert_unmatched(check("CRDT", "3", "B1"), "its reference is that of the payment B1 of 6.00");
    assert_unmatched(check("CRDT", "6", "B2"), "it exceeds the 4.00 that is unpaid");
    assert_unmatched(check("DBIT", "4", "B3"), "it may be a return");
    check("CRDT", "4", "B4").unwrap();
}

#[test]
fn debit_below_the_payout_may_be_a_charge_unless_the_debits_of_a_repeated_cycle_add_up() {
    let list_verdicts = |kept_height, debits: &[(&str, &str)]| {
        let payments = Vec::from_iter(
            debits.iter().map(|(amount, reference)| create_payment("DBIT", amount, reference)),
        );
        let rows = Vec::from_iter(payments.iter().map(|payment| &payment.row));
        let mut screen = create_screen(ToParticipant, Some(kept_height), &rows);
        Vec::from_iter(
            payments.into_iter().map(|payment| screen.check_payment(payment, None).is_ok()),
        )
    };
    let (after_cycle, before_cycle) = (create_cycle().height, Height(1));
    for kept_height in [after_cycle, before_cycle] {
        assert_eq!(list_verdicts(kept_height, &[("0.25", "B1"), ("10", "B2")]), [false, true]);
    }
    let parts = [("3", "B1"), ("7", "B2"), ("3", "B1")];
    assert_eq!(list_verdicts(after_cycle, &parts), [false; 3]);
    assert_eq!(list_verdicts(before_cycle, &parts), [true; 3]);
}

#[test]
fn recorded_payment_is_a_repetition_and_no_excess() {
    let payment = || create_payment("CRDT", "10", "B1");
    let (mut screen, earlier) = (create_screen(FromParticipant, None, &[]), payment().row);
    screen.check_payment(create_payment("CRDT", "10", "B2"), None).unwrap();
    let mut check = |earlier: &PaymentRow, is_repetition, is_reversed| {
        screen.check_payment(
            payment(),
            Some(&RecordedPayment { payment: earlier.clone(), is_repetition, is_reversed }),
        )
    };
    check(&earlier, true, false).unwrap();
    assert_unmatched(check(&earlier, false, false), "record it with a suffix if it is a further");
    let without_cycle = PaymentRow { cycle: None, ..earlier.clone() };
    assert_unmatched(check(&without_cycle, true, false), "already recorded");
    for row in [&earlier, &without_cycle] {
        assert_unmatched(check(row, true, true), "has been reversed");
    }
}
