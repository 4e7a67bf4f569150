//! Tables of payments and transfers. The list of unmatched bank entries is one of payments, once it names the participants.

use std::collections::HashMap;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use hinterland_reports::escape_formula;
use hinterland_trade_import::{DecimalMark, NumberFormat, is_scientific_notation, normalize_name};
use hinterland_types::{
    Name, PaymentDirection, PaymentReference, PaymentRow, TransferRow, normalize_payment_reference,
};

use crate::table::Table;
use crate::{UnmatchedTransaction, format_amount};

const COLUMNS: [&str; 8] = [
    "participant",
    "direction",
    "amount",
    "reference",
    "cycle",
    "currency",
    "other_reference",
    "booking_date",
];
/// The index in [`COLUMNS`] before which `unmatched.csv` has the columns that explain a row.
const EXPLANATION_INDEX: usize = 6;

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

/// Reads the columns `participant`, `direction`, `amount`, `reference` and optionally `cycle`,
/// `other_reference` and `booking_date`.
pub fn parse_payments(bytes: &[u8], options: &PaymentFileOptions) -> Result<Vec<PaymentRow>> {
    let table = Table::parse(bytes, COLUMNS, 4)?;
    let number_format = options.check_table(&table, 2)?;
    let parse_row = |cells: &[String; 8]| {
        let [participant, direction, amount, reference, cycle, currency, other, date] = cells;
        options.check_currency(currency)?;
        let other = Some(other).filter(|text| !text.is_empty());
        let date = Some(date).filter(|text| !text.is_empty());
        let row = PaymentRow {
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
            reference: parse_reference(reference)?,
            other_references: other
                .into_iter()
                .map(|text| parse_reference(text))
                .collect::<Result<_>>()?,
            booking_date: date
                .map(|text| strip_text_mark(text).parse())
                .transpose()
                .context("booking_date")?,
            cycle: parse_cycle(cycle)?,
        };
        row.check_values()?;
        Ok(row)
    };
    let rows = table.convert_rows(parse_row)?;
    // The ledger would report the second of two equal payments as `already_recorded`.
    let mut row_numbers = HashMap::new();
    for (PaymentRow { reference, .. }, (number, _)) in rows.iter().zip(&table.rows) {
        let key = normalize_payment_reference(reference.as_str());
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
    let (first_columns, last_columns) = COLUMNS.split_at(EXPLANATION_INDEX);
    let explanations = ["reason", "counterparty", "text", "file", "entry"];
    writer.write_record([first_columns, &explanations, last_columns].concat())?;
    // A payer chooses the texts, and a spreadsheet may split a line at these characters too.
    let escape_text = |text: &str| escape_formula(&text.replace([';', '\t'], " "));
    for (file, UnmatchedTransaction { transaction, reason }) in unmatched {
        writer.write_record([
            String::new(),
            transaction.direction.to_string(),
            format_amount(transaction.amount),
            add_text_mark(transaction.bank_reference.as_deref()),
            String::new(),
            escape_text(&transaction.currency),
            escape_text(reason),
            escape_text(&transaction.counterparty),
            escape_text(&transaction.texts.join(" ")),
            escape_text(file),
            transaction.entry_number.to_string(),
            add_text_mark(transaction.entry_reference.as_deref()),
            add_text_mark(transaction.booking_date.map(|date| date.to_string()).as_deref()),
        ])?;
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

/// Keeps a spreadsheet from reading a reference as a formula, a number or a date, which would change it.
fn add_text_mark(text: Option<&str>) -> String {
    let text = text.unwrap_or_default().replace([';', '\t'], " ");
    match text.starts_with(|c: char| c.is_ascii_digit() || ".,(".contains(c)) {
        true => format!("'{text}"),
        false => escape_formula(&text),
    }
}

fn strip_text_mark(text: &str) -> &str {
    text.strip_prefix('\'').unwrap_or(text)
}

fn parse_reference(text: &str) -> Result<PaymentReference> {
    ensure!(
        !is_scientific_notation(text),
        "reference {text:?} is in scientific notation, so a spreadsheet may have rounded it"
    );
    strip_text_mark(text).parse().context("reference")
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
