//! A participant's cash movements in a period, as CSV from the opening to the closing balance.

use std::io::{self, BufWriter, Read, Seek, Write};

use hinterland_types::{Amount, CashMovement, DateTime, Height, Name};

use crate::escape_formula;

/// `reference` is the only free text, and comes first for the same reason as in a statement of trades.
const CSV_HEADER: &str = r#""reference","record","counterparty","cycle","amount","cash_change","cash_balance","height","block_time""#;

/// Collects the rows, which can be written only once the closing balance is known.
pub struct CashStatement<S: Write> {
    rows: BufWriter<S>,
    total_change: i128,
}

/// The last block before a boundary of the period, or the genesis.
pub type Boundary = (Height, DateTime);

impl<S: Read + Write + Seek> CashStatement<S> {
    pub fn new(storage: S) -> Self {
        Self { rows: BufWriter::new(storage), total_change: 0 }
    }

    pub fn add_movement(
        &mut self,
        height: Height,
        block_time: DateTime,
        movement: &CashMovement,
    ) -> io::Result<()> {
        let CashMovement { kind, amount, cash_change, .. } = movement;
        let reference = escape_formula(&movement.reference).replace('"', "\"\"");
        let quote_name =
            |name: Option<Name>| name.map_or(String::new(), |name| format!("\"{name}\""));
        let [counterparty, cycle] = [movement.counterparty, movement.cycle].map(quote_name);
        self.total_change += cash_change.0;
        writeln!(
            self.rows,
            r#""{reference}","{kind}",{counterparty},{cycle},{amount},{cash_change},,{height},"{block_time}""#
        )
    }

    /// Writes the statement, and returns the opening balance. The closing row marks it as whole.
    pub fn finish(
        self,
        mut output: impl Write,
        boundaries: [Boundary; 2],
        closing_balance: Amount,
    ) -> io::Result<Amount> {
        let format_balance = |record, balance, (height, block_time): Boundary| {
            format!(r#","{record}",,,,,{balance},{height},"{block_time}""#)
        };
        let opening_balance = Amount(closing_balance.0 - self.total_change);
        writeln!(
            output,
            "{CSV_HEADER}\n{}",
            format_balance("opening", opening_balance, boundaries[0])
        )?;
        let mut rows = self.rows.into_inner()?;
        rows.rewind()?;
        io::copy(&mut rows, &mut output)?;
        writeln!(output, "{}", format_balance("closing", closing_balance, boundaries[1]))?;
        output.flush().map(|()| opening_balance)
    }
}
