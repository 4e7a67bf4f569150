//! Encodes the rows of a statement as CSV or JSON.

use std::io::{self, Write};

use hinterland_types::{Amount, BlockId, DateTime, Height, Name, Price, Quantity};
use serde::Serialize;

use super::{PositionRow, StatementFormat, StatementSummary, TradeRow};

/// One row of any kind. `trade_id` is the only free text. As the first, quoted field it stays one
/// cell even if a spreadsheet splits the line at another separator.
#[derive(Default, Serialize)]
struct CsvRow<'a> {
    trade_id: &'a str,
    record: &'a str,
    side: &'a str,
    counterparty: Option<Name>,
    zone: Option<Name>,
    delivery_start: &'a str,
    duration_min: Option<usize>,
    quantity_mwh: Option<Quantity>,
    price_per_mwh: Option<Price>,
    net_quantity_mwh: Option<Amount>,
    cash: Option<Amount>,
    height: Height,
    participant: Option<Name>,
    time_zone: &'a str,
    block_id: Option<BlockId>,
    block_time: Option<DateTime>,
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate, and to text that starts with
/// one, so that removing one leading apostrophe always restores `text`.
fn escape_formula(text: &str) -> String {
    let triggers = ['=', '+', '-', '@', '\'', '＝', '＋', '－', '＠'];
    if text.trim_start().starts_with(triggers) { format!("'{text}") } else { text.to_owned() }
}

pub(super) enum Output<W: Write> {
    Csv(Box<csv::Writer<W>>),
    Json(W),
}

impl<W: Write> Output<W> {
    pub fn new(format: StatementFormat, mut writer: W) -> io::Result<Self> {
        Ok(match format {
            StatementFormat::Csv => {
                let mut builder = csv::WriterBuilder::new();
                builder.quote_style(csv::QuoteStyle::NonNumeric);
                Self::Csv(Box::new(builder.from_writer(writer)))
            }
            StatementFormat::Json => {
                writer.write_all(b"{\"trades\":[")?;
                Self::Json(writer)
            }
        })
    }

    pub fn write_trade(&mut self, row: &TradeRow, is_first: bool) -> io::Result<()> {
        match self {
            Self::Json(writer) => {
                writer.write_all(if is_first { b"\n" } else { b",\n" })?;
                Ok(serde_json::to_writer(writer, row)?)
            }
            Self::Csv(writer) => Ok(writer.serialize(CsvRow {
                trade_id: &escape_formula(row.trade_id),
                record: "trade",
                side: row.side,
                counterparty: Some(row.counterparty),
                zone: Some(row.zone),
                delivery_start: row.delivery_start,
                duration_min: Some(row.duration_min.into()),
                quantity_mwh: Some(row.quantity_mwh),
                price_per_mwh: Some(row.price_per_mwh),
                cash: Some(row.cash),
                height: row.height,
                ..CsvRow::default()
            })?),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Csv(writer) => writer.flush(),
            Self::Json(writer) => writer.flush(),
        }
    }

    pub fn write_end(
        self,
        positions: Vec<PositionRow>,
        summary: &StatementSummary,
        day_start: &str,
    ) -> io::Result<()> {
        match self {
            Self::Json(mut writer) => {
                let positions = serde_json::to_string(&positions)?;
                let summary = serde_json::to_string(summary)?;
                writeln!(writer, "],\n\"positions\":{positions},\n\"summary\":{summary}}}")?;
                writer.flush()
            }
            Self::Csv(mut writer) => {
                for PositionRow { zone, delivery_start, net_quantity_mwh } in positions {
                    writer.serialize(CsvRow {
                        record: "position",
                        zone: Some(zone),
                        delivery_start,
                        duration_min: Some(15),
                        net_quantity_mwh: Some(net_quantity_mwh),
                        height: summary.height,
                        ..CsvRow::default()
                    })?;
                }
                writer.serialize(CsvRow {
                    record: "summary",
                    delivery_start: day_start,
                    duration_min: Some(15 * summary.quarter_hour_count),
                    cash: Some(summary.net_cash),
                    height: summary.height,
                    participant: Some(summary.participant),
                    time_zone: &summary.time_zone,
                    block_id: Some(summary.block_id),
                    block_time: Some(summary.block_time),
                    ..CsvRow::default()
                })?;
                writer.flush()
            }
        }
    }
}
