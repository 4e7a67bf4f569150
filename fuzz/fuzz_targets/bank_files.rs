//! A camt file or a table of payments, transfers or bank details yields only rows that the ledger admits.
#![no_main]

use hinterland_bank::*;
use hinterland_fuzz::FIXTURE;
use hinterland_fuzz::clearing::{HOUSE_IBAN, create_cycle};
use hinterland_types::testing::get_utility_name;
use hinterland_types::{Currency, PaymentRow};

fn assert_valid_payments(rows: Vec<PaymentRow>) {
    rows.iter().for_each(|row| row.check_values().unwrap());
    let actions = split_into_actions(rows.clone());
    assert!(actions.iter().flat_map(|action| action.get_payment_rows()).eq(&rows));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(transactions) = parse_statement(bytes, &HOUSE_IBAN.parse().unwrap()) {
        let index = ObligationIndex {
            chain_id: FIXTURE.chain.id(),
            currency: Currency::default(),
            participants: &[0, 1].map(get_utility_name),
            cycles: &[create_cycle()],
        };
        let (mut rows, mut unmatched) = (Vec::new(), Vec::new());
        for result in index.match_transactions(transactions) {
            match result {
                Ok(matched) => rows.push(matched.row),
                Err(transaction) => unmatched.push(("statement.xml".into(), transaction)),
            }
        }
        assert_valid_payments(rows);
        write_unmatched_csv(&mut Vec::new(), &unmatched).unwrap();
    }
    let options = PaymentFileOptions { currency: Some("EUR".into()), ..Default::default() };
    parse_payments(bytes, &options).into_iter().for_each(assert_valid_payments);
    drop(parse_transfers(bytes, &options));
    drop(parse_bank_details(bytes));
});
