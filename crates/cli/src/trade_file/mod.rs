//! Reads trades from CSV as spreadsheets and people save it. A value has exactly one
//! interpretation, or is refused with its row, its column and the option that resolves it.

mod convention;
mod damage;
mod names;
mod number;
#[cfg(test)]
mod property_tests;
mod row_kind;
mod table;
#[cfg(test)]
mod tests;
mod time;
mod trade_id;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hinterland_reports::parse_time_zone;
use hinterland_types::{Directory, Name, QuarterHour, Trade, TradeError, TradeIdentity};
use jiff::tz::TimeZone;

use convention::Convention;
use names::Names;
use number::{DecimalMark, NumberFormat, parse_duration};
use row_kind::HashRows;
use table::{COLUMNS, Row, Table};
use time::DateOrder;

const MAX_FILE_BYTES: u64 = 256 << 20;
const MAX_ROW_COUNT: usize = 1_000_000;
const MAX_REPORTED_ERRORS: usize = 50;
/// The date order is inferred from this many distinct times, which cover 100 days.
const MAX_SAMPLED_TIMES: usize = 9_600;

#[derive(Default, clap::Args)]
pub struct ReadOptions {
    /// The time zone of times without a UTC offset, such as UTC or Europe/Berlin
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone)]
    time_zone: Option<TimeZone>,
    /// How to read a date such as 01/02/2030 [default: as the other dates of the file show]
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// How to read a number such as 1.234 [default: as the other numbers of the file show]
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMark>,
    /// How to read a row that starts with # and has the cells of a trade [default: as a comment after "# ", and otherwise as an error]
    #[arg(long, value_name = "KIND")]
    hash_rows: Option<HashRows>,
}

pub struct TradeFile {
    pub trades: Vec<Trade>,
    /// The rows that are neither trades nor decoration: commented trades, and trailers.
    pub skipped_row_numbers: Vec<u64>,
    /// Whether a later directory, which has more names, could give the file another meaning.
    pub needs_current_directory: bool,
}

pub fn read_trade_bytes(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
    Ok(bytes)
}

/// Returns the trade of every row, each of which `signer` may confirm, or lists the errors.
/// With a `window`, a delivery outside it is an error.
pub fn parse_trades(
    bytes: &[u8],
    options: &ReadOptions,
    directory: &Directory,
    signer: Name,
    window: Option<RangeInclusive<QuarterHour>>,
) -> Result<TradeFile> {
    let names = &Names::new(directory);
    let Table { separator, rows, skipped_row_numbers } = Table::parse(bytes, names, options)?;
    let intact_rows = rows.iter().filter(|row| row.defect.is_none());
    let numbers = intact_rows.clone().flat_map(Row::list_numbers);
    let mut distinct_times = HashSet::new();
    let times = intact_rows.map(|row| (row.number, &*row.cells[4]));
    let times = times.filter(|&(_, text)| distinct_times.insert(text)).take(MAX_SAMPLED_TIMES);
    let mut parser = RowParser {
        options,
        names,
        signer,
        number_format: NumberFormat::select(options.decimal_mark, separator, numbers),
        date_order: Convention::select(options.date_order, times, time::interpret_time),
        window,
        quarter_hours: HashMap::new(),
        errors: Vec::new(),
    };
    let mut trades: Vec<Trade> = Vec::with_capacity(rows.len());
    let mut first_rows: HashMap<TradeIdentity, (u64, usize)> = HashMap::new();
    for row in &rows {
        if parser.errors.len() >= MAX_REPORTED_ERRORS {
            parser.errors.push(format!("row {} and later rows were not checked", row.number));
            break;
        }
        let Some(trade) = parser.parse_row(row) else { continue };
        let (first_row, index) =
            *first_rows.entry(trade.to_identity()).or_insert((row.number, trades.len()));
        if trades.get(index).is_some_and(|first_trade| *first_trade != trade) {
            let error = format!("row {first_row} has {} with other terms", trade.to_identity());
            parser.report_error(row, "trade_id", error);
        } else if first_row != row.number && trade_id::may_be_rounded(trade.trade_id.as_str()) {
            let error = format!(
                "row {first_row} also has {}, which a spreadsheet may have rounded; {}",
                trade.trade_id,
                trade_id::REMEDY
            );
            parser.report_error(row, "trade_id", error);
        }
        trades.push(trade);
    }
    ensure!(parser.errors.is_empty(), "the file has errors:\n  {}", parser.errors.join("\n  "));
    Ok(TradeFile { trades, skipped_row_numbers, needs_current_directory: names.has_miss() })
}

struct RowParser<'a> {
    options: &'a ReadOptions,
    names: &'a Names<'a>,
    signer: Name,
    number_format: NumberFormat,
    date_order: Convention<DateOrder>,
    window: Option<RangeInclusive<QuarterHour>>,
    /// A file has few distinct times, and a time is tried against many formats.
    quarter_hours: HashMap<&'a str, QuarterHour>,
    errors: Vec<String>,
}

impl<'a> RowParser<'a> {
    /// Returns the trade of `row`, or records an error for each invalid cell.
    fn parse_row(&mut self, row: &'a Row) -> Option<Trade> {
        if let Some(defect) = &row.defect {
            self.errors.push(format!("row {}: {defect}", row.number));
            return None;
        }
        self.errors.extend(row.ambiguity.map(|text| format!("row {}: {text}", row.number)));
        let names = self.names;
        let trade_id = self.parse_cell(row, 0, |_, text| trade_id::parse_trade_id(text));
        let buyer = self.parse_cell(row, 1, |_, text| names.find_participant(text));
        let seller = self.parse_cell(row, 2, |_, text| names.find_participant(text));
        let zone = self.parse_cell(row, 3, |_, text| names.find_zone(text));
        let delivery_start = self.parse_cell(row, 4, Self::parse_quarter_hour);
        let duration_min = self.parse_cell(row, 5, |_, text| Ok(parse_duration(text)?));
        let quantity_mwh =
            self.parse_cell(row, 6, |parser, text| parser.number_format.parse_number(text));
        let price_per_mwh =
            self.parse_cell(row, 7, |parser, text| parser.number_format.parse_number(text));
        let trade = Trade {
            trade_id: trade_id?,
            buyer: buyer?,
            seller: seller?,
            zone: zone?,
            delivery_start: delivery_start?,
            duration_min: duration_min?,
            quantity_mwh: quantity_mwh?,
            price_per_mwh: price_per_mwh?,
        };
        let result = names.directory.check_trade(self.signer, &trade);
        result.map_err(|error| self.report_error(row, get_column(&error), error)).ok()?;
        Some(trade)
    }

    fn parse_cell<T>(
        &mut self,
        row: &'a Row,
        column_index: usize,
        parse: impl FnOnce(&mut Self, &'a str) -> Result<T>,
    ) -> Option<T> {
        let text = Some(&*row.cells[column_index]).filter(|text| !text.is_empty());
        let result = text.context("the cell is empty").and_then(|text| parse(self, text));
        result.map_err(|error| self.report_error(row, COLUMNS[column_index], error)).ok()
    }

    fn parse_quarter_hour(&mut self, text: &'a str) -> Result<QuarterHour> {
        if let Some(&quarter_hour) = self.quarter_hours.get(text) {
            return Ok(quarter_hour);
        }
        let time_zone = self.options.time_zone.as_ref();
        let quarter_hour = time::parse_time(text, time_zone, &self.date_order)?.try_into()?;
        if let Some(window) = &self.window {
            ensure!(
                window.contains(&quarter_hour),
                "{text:?} is {quarter_hour}, outside the delivery window from {} to {}",
                window.start(),
                window.end()
            );
        }
        self.quarter_hours.insert(text, quarter_hour);
        Ok(quarter_hour)
    }

    fn report_error(&mut self, row: &Row, column: &str, error: impl std::fmt::Display) {
        self.errors.push(format!("row {}, column {column}: {error:#}", row.number));
    }
}

fn get_column(error: &TradeError) -> &'static str {
    match error {
        TradeError::UnknownParticipant { field, .. } => field,
        TradeError::UnknownZone { .. } => "zone",
        TradeError::SameParty { .. } | TradeError::Unauthorised { .. } => "buyer or seller",
        TradeError::InvalidDuration { .. } => "duration_min",
        TradeError::InvalidQuantity { .. } => "quantity_mwh",
        TradeError::InvalidPrice { .. } => "price_per_mwh",
    }
}
