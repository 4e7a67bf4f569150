//! The command-line form of the clearing actions, and what their signers see.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use hinterland_bank::{PaymentFileOptions, format_amount, parse_payments, parse_transfers};
use hinterland_provisioning::key_files::read_member_public_key;
use hinterland_trade_import::read_trade_bytes;
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::{
    AdminAction, Amount, Chain, Currency, DeliveryDay, Name, PaymentDirection, PaymentReference,
    PaymentRow, Price, RiskPrice, TransactionOutcome, TransactionReceipt, TransferRow,
};

use super::cancellation::CancellationArgs;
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
    /// Reverses a settled trade, and optionally books a replacement
    CancelTrade(Box<CancellationArgs>),
    /// Opens an account of the clearing house, such as its fees or its default fund
    OpenHouseAccount {
        #[arg(value_name = "NAME")]
        participant: Name,
        /// The public key file with which the house trades on it, from `hinterland keygen`
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
        #[arg(long, value_name = "AMOUNT", default_value = "0")]
        credit_limit: Amount,
    },
    /// Moves cash from one account to another, at least one of which is a house account
    Transfer {
        from: Name,
        to: Name,
        amount: Amount,
        /// The ledger records each reference once
        #[arg(long, value_name = "TEXT")]
        reference: PaymentReference,
        /// Takes the amount from the payout that FROM has in this cycle, instead of from its balance
        #[arg(long, value_name = "ID")]
        from_cycle: Option<Name>,
        /// Pays the debt that TO has in this cycle, instead of raising its balance
        #[arg(long, value_name = "ID")]
        to_cycle: Option<Name>,
    },
    /// Posts up to 1,000 entries that sum to zero, such as the fees of all members
    PostEntries {
        /// A CSV file with the columns participant, amount and optionally cycle. A debit is negative
        file: PathBuf,
        /// The ledger records each reference once
        #[arg(long, value_name = "TEXT")]
        reference: PaymentReference,
        #[command(flatten)]
        options: PaymentFileOptions,
    },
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
    pub fn into_action(self, chain: &Arc<Chain>) -> Result<AdminAction> {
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
            Self::CancelTrade(args) => args.into_action(chain)?,
            Self::OpenHouseAccount { participant, public_key, credit_limit } => {
                let public_key = read_member_public_key(&public_key)?;
                AdminAction::OpenHouseAccount { participant, public_key, credit_limit }
            }
            Self::Transfer { from, to, amount, reference, from_cycle, to_cycle } => {
                let debit =
                    TransferRow { participant: from, amount: Amount(-amount.0), cycle: from_cycle };
                let credit = TransferRow { participant: to, amount, cycle: to_cycle };
                AdminAction::PostEntries { reference, entries: vec![debit, credit] }
            }
            Self::PostEntries { file, reference, options } => {
                let entries =
                    read_trade_bytes(&file).and_then(|bytes| parse_transfers(&bytes, &options));
                let entries = entries.with_context(|| format!("cannot use {}", file.display()))?;
                AdminAction::PostEntries { reference, entries }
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

/// Returns the count and the totals of an action with rows, and each row as JSON.
fn describe_rows(action: &AdminAction) -> Option<(String, Vec<String>)> {
    fn encode_rows(rows: &[impl serde::Serialize]) -> Vec<String> {
        rows.iter().map(|row| serde_json::to_string(row).expect("a row is JSON")).collect()
    }
    Some(match action {
        AdminAction::RecordPayments { payments } => {
            (describe_payments(payments), encode_rows(payments))
        }
        AdminAction::PostEntries { reference, entries } => {
            let total = format_amount(Amount(entries.iter().map(|row| row.amount.0.max(0)).sum()));
            let text = format!(
                "{} entries that move {total} under the reference {:?}",
                entries.len(),
                reference.as_str()
            );
            (text, encode_rows(entries))
        }
        AdminAction::CloseOut { participant, trades, .. } => {
            let receipts = trades.iter().map(|t| {
                t.compute_amount().0.saturating_mul(if t.seller == *participant { 1 } else { -1 })
            });
            let total = format_amount(Amount(receipts.fold(0, i128::saturating_add)));
            let text = format!(
                "{} close-out trades that change the balance of {participant} by {total}",
                trades.len()
            );
            (text, encode_rows(trades))
        }
        _ => return None,
    })
}

/// Prints `action` for its signers. It has passed `check_values`, which bounds its totals.
pub fn print_action(action: &AdminAction) -> Result<()> {
    let Some((totals, rows)) = describe_rows(action) else {
        return print_line(serde_json::to_string_pretty(action)?);
    };
    rows.iter().try_for_each(print_line)?;
    print_line(format_args!("It records {totals}."))
}

/// Prints each row that the ledger did not apply, and returns the number of those that are no repetition.
pub fn print_row_outcomes(receipt: &TransactionReceipt) -> Result<usize> {
    let outcomes = receipt.result.details.iter().flat_map(|details| &details.row_outcomes);
    let (_, rows) = describe_rows(&receipt.transaction.action).unwrap_or_default();
    // Such a row stands for `record_payment`, whose repetition fails because its payout is sent afterwards.
    let is_single_payment = matches!(
        receipt.transaction.action.get_payment_rows(),
        [PaymentRow { cycle: None, allow_similar_reference: true, .. }]
    );
    let mut refusal_count = 0;
    for ((row, &outcome), number) in rows.iter().zip(outcomes).zip(1..) {
        if outcome != TransactionOutcome::Applied {
            print_line(format_args!("row {number}\t{outcome}\t{row}"))?;
            refusal_count +=
                usize::from(is_single_payment || outcome != TransactionOutcome::AlreadyRecorded);
        }
    }
    Ok(refusal_count)
}

/// Describes an action on one line. That of an action with rows names the number of each outcome.
pub fn describe_action(
    TransactionReceipt { transaction, result, .. }: &TransactionReceipt,
) -> String {
    let Some((totals, _)) = describe_rows(&transaction.action) else {
        return serde_json::to_string(&transaction.action).expect("an action is JSON");
    };
    let outcomes = result.details.iter().flat_map(|details| &details.row_outcomes);
    let mut outcomes = Vec::from_iter(outcomes.map(ToString::to_string));
    outcomes.sort_unstable();
    let groups = outcomes.chunk_by(PartialEq::eq);
    groups.fold(totals, |text, group| format!("{text}; {} {}", group.len(), group[0]))
}
