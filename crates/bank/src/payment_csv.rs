//! Tables of payments. The list of unmatched bank entries is one, once it names the participants.

use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use hinterland_reports::escape_formula;
use hinterland_trade_import::{DecimalMark, NumberFormat, is_scientific_notation, normalize_name};
use hinterland_types::{PaymentDirection, PaymentRow};

use crate::table::Table;
use crate::{BankTransaction, format_amount};

const COLUMNS: [&str; 6] = ["participant", "direction", "amount", "reference", "cycle", "currency"];

// A doc comment would replace the command's help text.
#[derive(Default, clap::Args)]
pub struct PaymentFileOptions {
    /// How to read a number such as 1.234 [default: as the other numbers of the file show]
    #[arg(long, value_name = "MARK")]
    pub decimal_mark: Option<DecimalMark>,
    /// Accepts a last row without a line ending, which otherwise may be truncated
    #[arg(long)]
    pub assume_complete: bool,
}

/// Reads the columns `participant`, `direction`, `amount`, `reference` and optionally `cycle`.
pub fn parse_payments(bytes: &[u8], options: &PaymentFileOptions) -> Result<Vec<PaymentRow>> {
    let Table { separator, rows, has_final_line_ending } = Table::parse(bytes, COLUMNS, 4)?;
    let (Some((_, [.., first_currency])), Some((last_number, _))) = (rows.first(), rows.last())
    else {
        bail!("the file has no rows");
    };
    ensure!(
        has_final_line_ending || options.assume_complete,
        "the file may be cut off within row {last_number}, because it has no line ending; if the \
         file is complete, add one or pass --assume-complete"
    );
    let amounts = rows.iter().map(|(number, [_, _, amount, ..])| (*number, amount.as_str()));
    let number_format = NumberFormat::select(options.decimal_mark, separator, amounts);
    let parse_row = |[participant, direction, amount, reference, cycle, currency]: &[String; 6]| {
        ensure!(
            currency.eq_ignore_ascii_case(first_currency),
            "currency is {currency:?} here and {first_currency:?} in the first row, but a chain has one"
        );
        ensure!(
            !is_scientific_notation(reference),
            "reference {reference:?} is in scientific notation, so a spreadsheet may have rounded it"
        );
        let row = PaymentRow {
            participant: participant.parse().context("participant")?,
            direction: match normalize_name(direction).as_str() {
                "from_participant" | "from" => PaymentDirection::FromParticipant,
                "to_participant" | "to" => PaymentDirection::ToParticipant,
                _ => {
                    bail!("direction is {direction:?}; expected from_participant or to_participant")
                }
            },
            amount: number_format.parse_number(amount).context("amount")?,
            reference: reference
                .strip_prefix('\'')
                .unwrap_or(reference)
                .parse()
                .context("reference")?,
            cycle: (!cycle.is_empty()).then(|| cycle.parse()).transpose().context("cycle")?,
        };
        row.check_values()?;
        Ok(row)
    };
    rows.iter()
        .map(|(number, cells)| parse_row(cells).with_context(|| format!("row {number}")))
        .collect()
}

/// Each item is the name of a file, one of its transactions, and why that has no payment.
pub fn write_unmatched_csv(
    output: impl Write,
    unmatched: &[(String, BankTransaction, String)],
) -> Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(COLUMNS.iter().chain(&[
        "reason",
        "counterparty",
        "text",
        "file",
        "entry",
    ]))?;
    for (file, transaction, reason) in unmatched {
        let cells = [
            "",
            &transaction.direction.to_string(),
            &format_amount(transaction.amount),
            transaction.bank_reference.as_deref().unwrap_or_default(),
            "",
            &transaction.currency,
            reason,
            &transaction.counterparty,
            &transaction.texts.join(" "),
            file,
            &transaction.entry_number.to_string(),
        ];
        // A payer chooses the texts, and a spreadsheet may split a line at these characters too.
        writer.write_record(cells.map(|cell| escape_formula(&cell.replace([';', '\t'], " "))))?;
    }
    Ok(writer.flush()?)
}
