//! Reads trades from CSV as spreadsheets and people save it. A value has exactly one
//! interpretation, or is refused with its row, its column and the option that resolves it.
//!
//! `header` and `table` find the rows of trades, and `row_parser` converts their cells.
//! [`TableOptions`] and [`ExtraColumns`] hold the checks that apply to other files of trades too.

mod completeness;
mod control_count;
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
mod samples;
mod table;
#[cfg(test)]
mod tests;
mod text;
mod time;
mod trade_id;
mod trade_list;

use std::ops::RangeInclusive;

use anyhow::Result;
use hinterland_reports::parse_time_zone;
use hinterland_types::{Directory, Name, QuarterHour};
use jiff::tz::TimeZone;

pub use self::extra_columns::{ExtraColumns, FileCurrency};
pub use self::header::{
    MAX_TITLE_LINES, SEPARATORS, create_reader, normalize_name, parse_line, trim_cell,
};
use self::names::Names;
pub use self::number::{DecimalMark, NumberFormat, is_scientific_notation};
pub use self::row_kind::HashRows;
use self::row_parser::RowParser;
use self::table::Table;
pub use self::text::{TradeText, read_trade_bytes};
pub use self::time::DateOrder;
pub use self::trade_list::TradeList;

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
    pub trades: TradeList,
    /// For the file's author: the columns and the rows that were left out, and the currency.
    pub notices: Vec<String>,
    /// The caller compares it with the ledger's currency before it sends a trade.
    pub currency: Option<FileCurrency>,
    /// Whether a later directory, which has more names, could give the file another meaning.
    pub needs_current_directory: bool,
}

/// Returns the trade of every row, each of which `signer` may confirm, or lists the errors.
/// With a `window`, a delivery outside it is an error.
pub fn parse_trades(
    text: &TradeText,
    options: &ReadOptions,
    directory: &Directory,
    signer: Name,
    window: Option<RangeInclusive<QuarterHour>>,
) -> Result<TradeFile> {
    let names = &Names::new(directory);
    let table = Table::parse(text, names, options)?;
    let trades = RowParser::new(&table, options, names, signer, window).parse_rows(&table)?;
    options.table.check_row_count(trades.row_count())?;
    let Table { notices, currency, .. } = table;
    Ok(TradeFile { trades, notices, currency, needs_current_directory: names.has_miss() })
}
