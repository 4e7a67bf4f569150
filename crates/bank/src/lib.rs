//! The files that the clearing house exchanges with its bank and its back office. This crate performs
//! no I/O of its own, and no bank detail reaches the ledger.

mod bank_details;
mod camt;
mod cycle_csv;
mod matching;
mod ordered_payouts;
mod pain;
mod payment_csv;
mod screening;
mod table;
mod xml;

use hinterland_types::{Amount, CENT};

pub use self::bank_details::{BankAccount, Bic, HolderName, Iban, parse_bank_details};
pub use self::camt::{BankTransaction, parse_statement};
pub use self::cycle_csv::write_cycle_csv;
pub use self::matching::{
    MatchedTransaction, ObligationIndex, UnmatchedTransaction, split_into_actions,
};
pub use self::ordered_payouts::{OrderedTransfer, compute_unrecorded_amount, parse_payout_order};
pub use self::pain::{PayoutOrder, write_payout_order};
pub use self::payment_csv::{
    PaymentFileOptions, parse_payments, parse_transfers, write_unmatched_csv,
};
pub use self::screening::PaymentScreen;

/// Writes whole cents with two decimals, and any other amount with five.
pub fn format_amount(amount: Amount) -> String {
    let mut text = amount.to_string();
    if amount.0 % CENT.0 == 0 {
        text.truncate(text.len() - 3);
    }
    text
}
