//! Tables of payments and transfers. The list of unmatched bank entries is one of payments, once it names the participants.

use std::collections::HashMap;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use hinterland_reports::escape_formula;
use hinterland_trade_import::{DecimalMark, NumberFormat, is_scientific_notation, normalize_name};
use hinterland_types::{Name, PaymentDirection, PaymentRow, TransferRow};

use crate::table::Table;
use crate::{UnmatchedTransaction, format_amount};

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
    /// The chain's currency, which `books` prints. A file with a currency column needs it
    #[arg(long, value_name = "CODE")]
    pub currency: Option<String>,
}

/// Reads the columns `participant`, `direction`, `amount`, `reference` and optionally `cycle`.
pub fn parse_payments(bytes: &[u8], options: &PaymentFileOptions) -> Result<Vec<PaymentRow>> {
    let table = Table::parse(bytes, COLUMNS, 4)?;
    let number_format = options.check_table(&table, 2)?;
    let parse_row = |[participant, direction, amount, reference, cycle, currency]: &[String; 6]| {
        options.check_currency(currency)?;
        ensure!(
            !is_scientific_notation(reference),
            "reference {reference:?} is in scientific notation, so a spreadsheet may have rounded it"
        );
        let row = PaymentRow {
            other_references: Vec::new(),
            booking_date: None,
            allow_similar_reference: false,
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
            cycle: parse_cycle(cycle)?,
        };
        row.check_values()?;
        Ok(row)
    };
    let rows = table.convert_rows(parse_row)?;
    // The ledger would report the second of two equal payments as `already_recorded`.
    let mut row_numbers = HashMap::new();
    for (PaymentRow { reference, .. }, (number, _)) in rows.iter().zip(&table.rows) {
        let key = String::from_iter(reference.as_str().split_whitespace()).to_lowercase();
        if let Some(earlier_number) = row_numbers.insert(key, number) {
            bail!(
                "rows {earlier_number} and {number} have the reference {:?}; delete one, or add a suffix if they are two payments",
                reference.as_str()
            );
        }
    }
    Ok(rows)
}

/// Each item is the name of a file and one of its transactions.
pub fn write_unmatched_csv(
    output: impl Write,
    unmatched: &[(String, UnmatchedTransaction)],
) -> Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(COLUMNS.iter().chain(&[
        "reason",
        "counterparty",
        "text",
        "file",
        "entry",
    ]))?;
    for (file, UnmatchedTransaction { transaction, reason }) in unmatched {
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

/// Reads the columns `participant`, `amount` and optionally `cycle`. A debit is negative.
pub fn parse_transfers(bytes: &[u8], options: &PaymentFileOptions) -> Result<Vec<TransferRow>> {
    let table = Table::parse(bytes, ["participant", "amount", "cycle", "currency"], 2)?;
    let number_format = options.check_table(&table, 1)?;
    let parse_row = |[participant, amount, cycle, currency]: &[String; 4]| {
        options.check_currency(currency)?;
        let row = TransferRow {
            participant: participant.parse().context("participant")?,
            amount: number_format.parse_number(amount).context("amount")?,
            cycle: parse_cycle(cycle)?,
        };
        row.check_values()?;
        Ok(row)
    };
    table.convert_rows(parse_row)
}

fn parse_cycle(text: &str) -> Result<Option<Name>> {
    (!text.is_empty()).then(|| text.parse()).transpose().context("cycle")
}

impl PaymentFileOptions {
    /// A proposal is made offline, where the chain's currency is unknown.
    fn check_currency(&self, text: &str) -> Result<()> {
        match &self.currency {
            _ if text.is_empty() => Ok(()),
            Some(expected) if expected.eq_ignore_ascii_case(text) => Ok(()),
            Some(expected) => {
                bail!("currency is {text:?}, but the chain has {expected}; nothing is converted")
            }
            None => bail!(
                "currency is {text:?}; pass --currency with the chain's, which `hinterland books` prints"
            ),
        }
    }

    /// Refuses a table that is empty or may be truncated, and returns the format of its amounts.
    fn check_table<const N: usize>(
        &self,
        table: &Table<N>,
        amount_index: usize,
    ) -> Result<NumberFormat> {
        let (last_number, _) = table.rows.last().context("the file has no rows")?;
        ensure!(
            table.has_final_line_ending || self.assume_complete,
            "the file may be cut off within row {last_number}, because it has no line ending; if the \
             file is complete, add one or pass --assume-complete"
        );
        let amounts =
            table.rows.iter().map(|(number, cells)| (*number, cells[amount_index].as_str()));
        Ok(NumberFormat::select(self.decimal_mark, table.separator, amounts))
    }
}
