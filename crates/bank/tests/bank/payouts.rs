use hinterland_bank::*;
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::testing::get_utility_name;

use super::*;

fn list_obligations() -> Vec<ObligationReport> {
    let Cycle { cycle, cycle_number, value_date, .. } = create_cycle();
    let lines = [
        (FromParticipant, "30.51", "0"),
        (ToParticipant, "20.50", "0.25"),
        (ToParticipant, "10", "10"),
    ];
    let create_report = |((direction, amount, paid_amount), index)| {
        let [amount, paid_amount] = [amount, paid_amount].map(parse_amount);
        let obligation =
            Obligation { cycle, cycle_number, value_date, direction, amount, paid_amount };
        let (participant, reference) = (get_utility_name(index), get_reference(index));
        ObligationReport { participant, obligation, status: obligation.get_status(), reference }
    };
    lines.into_iter().zip(0..).map(create_report).collect()
}

#[test]
fn net_amounts_of_a_cycle_sum_to_zero_with_the_line_of_the_house() {
    let mut output = Vec::new();
    write_cycle_csv(&mut output, &create_cycle(), Currency::default(), &list_obligations())
        .unwrap();
    let text = String::from_utf8(output).unwrap();
    let rows = Vec::from_iter(text.lines().skip(1).map(|line| Vec::from_iter(line.split(','))));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[4])), ["-30.51", "20.50", "10.00", "0.01"]);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[9])), ["due", "part_paid", "paid", ""]);
}

#[test]
fn order_pays_only_what_is_unpaid_and_needs_each_account() {
    let details = "participant,name,iban\nutility-001,One,NL91ABNA0417164300\n";
    let accounts = parse_bank_details(details.as_bytes()).unwrap();
    let cycle = create_cycle();
    let order = PayoutOrder {
        message_id: "M-1",
        cycle: &cycle,
        currency: Currency::default(),
        execution_date: cycle.value_date,
        house: &accounts[&get_utility_name(1)],
        accounts: &accounts,
    };
    let mut output = Vec::new();
    let totals = write_payout_order(&mut output, &order, &list_obligations()).unwrap();
    assert_eq!(totals, (1, parse_amount("20.25")));
    let text = String::from_utf8(output).unwrap();
    assert!(
        text.contains(&format!("<EndToEndId>{}<", get_reference(1)))
            && text.contains("\"EUR\">20.25<")
    );

    let mut output = Vec::new();
    let order = PayoutOrder { accounts: &Default::default(), ..order };
    let error = write_payout_order(&mut output, &order, &list_obligations()).unwrap_err();
    assert_eq!(
        (error.to_string().as_str(), output.len()),
        ("the bank details have no row for utility-001", 0)
    );
}

#[test]
fn transfer_is_unrecorded_unless_its_own_or_a_repeated_obligation_covers_it() {
    let [_, mut payout, _] = list_obligations()[..] else { panic!("the cycle has three lines") };
    let abandoned =
        ObligationReference::new(CHAIN_ID, (2, parse_name("tuesday")), (1, payout.participant));
    let create_transfer = |(reference, amount)| OrderedTransfer {
        message_id: "M-1".into(),
        reference,
        amount: parse_amount(amount),
        iban: "NL91ABNA0417164300".parse().unwrap(),
    };
    let transfers = [(payout.reference, "1000"), (abandoned, "700")].map(create_transfer);
    for (amount, paid_amount, first_new_cycle_number, expected) in [
        ("1700", "0", 1, "700"),
        ("1700", "1000", 1, "700"),
        ("1700", "1400", 1, "300"),
        ("1700", "1700", 1, "0"),
        ("600", "600", 1, "1100"),
        ("1700", "1700", 2, "700"),
        ("1000", "0", 3, "0"),
    ] {
        payout.obligation.amount = parse_amount(amount);
        payout.obligation.paid_amount = parse_amount(paid_amount);
        let actual = compute_unrecorded_amount(&transfers, &[payout], first_new_cycle_number);
        assert_eq!(actual, parse_amount(expected), "{paid_amount} of {amount}");
    }
}
