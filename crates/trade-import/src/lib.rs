//! Reads trades from CSV as spreadsheets and people save it. A value has exactly one
//! interpretation, or is refused with its row, its column and the option that resolves it.
//!
//! `header` and `table` find the rows of trades, and `row_parser` converts their cells.
//! [`TableOptions`] and [`ExtraColumns`] hold the checks that apply to other files of trades too.

mod completeness;
mod convention;
mod extra_columns;
mod header;
mod names;
mod number;
#[cfg(test)]
mod property_tests;
mod quotes;
mod row_kind;
mod row_parser;
mod table;
#[cfg(test)]
mod tests;
mod time;
mod trade_id;

use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Result, ensure};
use hinterland_reports::parse_time_zone;
use hinterland_types::{Directory, Name, QuarterHour, Trade};
use jiff::tz::TimeZone;

pub use self::extra_columns::ExtraColumns;
pub use self::header::{
    MAX_TITLE_LINES, SEPARATORS, create_reader, normalize_name, parse_line, trim_cell,
};
use self::names::Names;
pub use self::number::{DecimalMark, NumberFormat, is_scientific_notation};
pub use self::row_kind::HashRows;
use self::row_parser::RowParser;
use self::table::Table;
pub use self::time::DateOrder;

const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Default, clap::Args)]
pub struct ReadOptions {
    /// The time zone of times without a UTC offset, such as UTC or Europe/Berlin
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone)]
    pub time_zone: Option<TimeZone>,
    /// How to read a date such as 01/02/2030 [default: as the other dates of the file show]
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
    /// How to read a number such as 1.234 [default: as the other numbers of the file show]
    #[arg(long, value_name = "MARK")]
    pub decimal_mark: Option<DecimalMark>,
    /// How to read a row that starts with # and has the cells of a trade [default: as a comment after "# ", and otherwise as an error]
    #[arg(long, value_name = "KIND")]
    pub hash_rows: Option<HashRows>,
    #[command(flatten)]
    pub table: TableOptions,
}

// What a CSV file cannot show about itself. A doc comment would replace the command's help text.
#[derive(Default, clap::Args)]
pub struct TableOptions {
    /// Accepts a last row without a line ending, which otherwise may be truncated
    #[arg(long)]
    pub assume_complete: bool,
    /// Refuses the file unless it has this many rows of trades, which detects a truncation between rows
    #[arg(long, value_name = "N")]
    pub expected_row_count: Option<usize>,
    /// Ignores a column, given by its header or number, although it holds a currency, a unit, a status or an action
    #[arg(long = "ignore-column", value_name = "COLUMN")]
    pub ignored_columns: Vec<String>,
}

pub struct TradeFile {
    pub trades: Vec<Trade>,
    /// For the file's author: the columns and the rows that were left out, and the currency.
    pub notices: Vec<String>,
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
    let table = Table::parse(bytes, names, options)?;
    let trades = RowParser::new(&table, options, names, signer, window).parse_rows(&table)?;
    options.table.check_row_count(trades.len())?;
    Ok(TradeFile { trades, notices: table.notices, needs_current_directory: names.has_miss() })
}
