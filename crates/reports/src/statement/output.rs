//! Encodes the rows of a statement as CSV or JSON.

use std::io::{self, Write};

use super::{PositionRow, StatementFormat, StatementSummary, TradeRow};

/// Text is quoted, and a cell without a value is not, so that a database reads it as null.
/// `trade_id` is the only free text. As the first field it stays one cell even if a spreadsheet
/// splits the line at another separator.
const CSV_HEADER: &str = concat!(
    r#""trade_id","record","side","counterparty","zone","delivery_start","duration_min","#,
    r#""quantity_mwh","price_per_mwh","net_quantity_mwh","cash","height","participant","#,
    r#""time_zone","block_id","block_time""#,
);

/// Prefixes an apostrophe to text that a spreadsheet would evaluate, and to text that starts with
/// one, so that removing one leading apostrophe always restores `text`.
pub fn escape_formula(text: &str) -> String {
    let triggers = ['=', '+', '-', '@', '\'', '＝', '＋', '－', '＠'];
    if text.trim_start().starts_with(triggers) { format!("'{text}") } else { text.to_owned() }
}

pub(super) struct Output<W> {
    format: StatementFormat,
    writer: W,
}

impl<W: Write> Output<W> {
    pub fn new(format: StatementFormat, mut writer: W) -> io::Result<Self> {
        match format {
            StatementFormat::Csv => writeln!(writer, "{CSV_HEADER}")?,
            StatementFormat::Json => writer.write_all(b"{\"trades\":[")?,
        }
        Ok(Self { format, writer })
    }

    pub fn write_trade(&mut self, row: &TradeRow, is_first: bool) -> io::Result<()> {
        let writer = &mut self.writer;
        if self.format == StatementFormat::Json {
            writer.write_all(if is_first { b"\n" } else { b",\n" })?;
            return Ok(serde_json::to_writer(writer, row)?);
        }
        let TradeRow { side, counterparty, zone, delivery_start, .. } = row;
        let TradeRow { duration_min, quantity_mwh, price_per_mwh, cash, height, .. } = row;
        let trade_id = escape_formula(row.trade_id).replace('"', "\"\"");
        let record = if row.is_cancellation { "cancellation" } else { "trade" };
        write!(writer, r#""{trade_id}","{record}","{side}","{counterparty}","{zone}","#)?;
        write!(writer, r#""{delivery_start}",{duration_min},{quantity_mwh},{price_per_mwh},"#)?;
        writeln!(writer, r#",{cash},{height},,,,"{}""#, row.block_time)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }

    pub fn write_end(
        self,
        positions: Vec<PositionRow>,
        summary: &StatementSummary,
        day_start: &str,
    ) -> io::Result<()> {
        let Self { format, mut writer } = self;
        if format == StatementFormat::Json {
            let positions = serde_json::to_string(&positions)?;
            let summary = serde_json::to_string(summary)?;
            writeln!(writer, "],\n\"positions\":{positions},\n\"summary\":{summary}}}")?;
            return writer.flush();
        }
        let StatementSummary { net_cash, height, participant, time_zone, .. } = summary;
        let StatementSummary { block_id, block_time, .. } = summary;
        for PositionRow { zone, delivery_start, net_quantity_mwh } in positions {
            write!(writer, r#","position",,,"{zone}","{delivery_start}",15,"#)?;
            writeln!(writer, r#",,{net_quantity_mwh},,{height},,,,"{block_time}""#)?;
        }
        let duration_min = 15 * summary.quarter_hour_count;
        write!(writer, r#","summary",,,,"{day_start}",{duration_min},,,,{net_cash},{height},"#)?;
        writeln!(writer, r#""{participant}","{time_zone}","{block_id}","{block_time}""#)?;
        writer.flush()
    }
}
