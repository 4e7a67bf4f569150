//! The command-line form of the clearing actions, and what their signers see.

use std::path::PathBuf;

use anyhow::{Context, Result};
use hinterland_bank::{PaymentFileOptions, format_amount, parse_payments};
use hinterland_trade_import::read_trade_bytes;
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::{
    AdminAction, Amount, Currency, DeliveryDay, Name, PaymentDirection, PaymentReference,
    PaymentRow, Price, RiskPrice, TransactionOutcome, TransactionReceipt,
};

use crate::terminal::print_line;

#[derive(clap::Subcommand)]
pub enum ClearingArgs {
    /// Sets the collateral that a participant has lodged, which raises its headroom
    SetCollateral { participant: Name, collateral: Amount },
    /// Sets the exposure per MWh that a participant is short in a zone
    SetRiskPrice { zone: Name, risk_price: Price },
    /// Sets the currency of the chain, until its first cycle [initially: EUR]
    SetCurrency { currency: Currency },
    /// Moves each participant's cash balance into an obligation
    CloseCycle {
        #[arg(value_name = "ID")]
        cycle: Name,
        /// The day on which the obligations are due, such as 2030-01-31
        #[arg(long, value_name = "DATE")]
        value_date: DeliveryDay,
    },
    /// Records up to 1,000 payments, each with its own outcome
    RecordPayments {
        /// A CSV file with the columns participant, direction, amount, reference and optionally cycle
        file: PathBuf,
        #[command(flatten)]
        options: PaymentFileOptions,
    },
    /// Undoes a recorded payment from a participant, whatever its credit
    ReversePaymentFrom(ReversalArgs),
    /// Undoes a recorded payment to a participant, as after its return by the bank
    ReversePaymentTo(ReversalArgs),
}

#[derive(clap::Args)]
pub struct ReversalArgs {
    participant: Name,
    amount: Amount,
    /// The reference of the payment. It stays used
    #[arg(long, value_name = "TEXT")]
    reference: PaymentReference,
}

impl ReversalArgs {
    fn into_action(self, direction: PaymentDirection) -> AdminAction {
        let Self { participant, amount, reference } = self;
        AdminAction::ReversePayment { participant, direction, amount, reference }
    }
}

impl ClearingArgs {
    pub fn into_action(self) -> Result<AdminAction> {
        Ok(match self {
            Self::SetCollateral { participant, collateral } => {
                AdminAction::SetCollateral { participant, collateral }
            }
            Self::SetRiskPrice { zone, risk_price } => {
                AdminAction::SetRiskPrice(RiskPrice { zone, risk_price })
            }
            Self::SetCurrency { currency } => AdminAction::SetCurrency { currency },
            Self::CloseCycle { cycle, value_date } => AdminAction::CloseCycle { cycle, value_date },
            Self::RecordPayments { file, options } => {
                let payments =
                    read_trade_bytes(&file).and_then(|bytes| parse_payments(&bytes, &options));
                let payments =
                    payments.with_context(|| format!("cannot use {}", file.display()))?;
                AdminAction::RecordPayments { payments }
            }
            Self::ReversePaymentFrom(args) => args.into_action(FromParticipant),
            Self::ReversePaymentTo(args) => args.into_action(ToParticipant),
        })
    }
}

pub fn describe_payments(rows: &[PaymentRow]) -> String {
    let [from_text, to_text] =
        [(FromParticipant, "from"), (ToParticipant, "to")].map(|(direction, word)| {
            let amounts = Vec::from_iter(
                rows.iter().filter(|row| row.direction == direction).map(|row| row.amount.0),
            );
            let total = format_amount(Amount(amounts.iter().sum()));
            format!("{} {word} participants with a total of {total}", amounts.len())
        });
    format!("{} payments: {from_text}, and {to_text}", rows.len())
}

/// Prints `action` for its signers. `action` has passed `check_values`, which bounds its totals.
pub fn print_action(action: &AdminAction) -> Result<()> {
    let AdminAction::RecordPayments { payments } = action else {
        return print_line(serde_json::to_string_pretty(action)?);
    };
    payments.iter().try_for_each(|row| print_line(serde_json::to_string(row)?))?;
    print_line(format_args!("It records {}.", describe_payments(payments)))
}

/// Prints each row that the ledger did not apply, and returns the number of those that are no repetition.
pub fn print_row_outcomes(receipt: &TransactionReceipt) -> Result<usize> {
    let outcomes = receipt.result.details.iter().flat_map(|details| &details.row_outcomes);
    let mut refusal_count = 0;
    for ((row, &outcome), number) in
        receipt.transaction.action.get_payment_rows().iter().zip(outcomes).zip(1..)
    {
        if outcome != TransactionOutcome::Applied {
            print_line(format_args!("row {number}\t{outcome}\t{}", serde_json::to_string(row)?))?;
            refusal_count += usize::from(outcome != TransactionOutcome::AlreadyRecorded);
        }
    }
    Ok(refusal_count)
}

/// Describes an action on one line. That of many payments names the number of each outcome.
pub fn describe_action(
    TransactionReceipt { transaction, result, .. }: &TransactionReceipt,
) -> String {
    let (AdminAction::RecordPayments { payments }, Some(details)) =
        (&transaction.action, &result.details)
    else {
        return serde_json::to_string(&transaction.action).expect("an action is JSON");
    };
    let mut outcomes = Vec::from_iter(details.row_outcomes.iter().map(ToString::to_string));
    outcomes.sort_unstable();
    let counts =
        outcomes.chunk_by(PartialEq::eq).map(|group| format!("{} {}", group.len(), group[0]));
    format!("{}; {}", describe_payments(payments), Vec::from_iter(counts).join(", "))
}
