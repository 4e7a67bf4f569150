//! Tells trades, even damaged ones, from the other rows of an export.

use csv::StringRecord;

use crate::header::{COLUMNS, Cells, normalize_name};
use crate::names::Names;
use crate::number::parse_duration;
use crate::time::interpret_time;

/// The meaning of a row that starts with `#` and has the cells of a trade.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum HashRows {
    /// The row is skipped
    Comment,
    /// The # is part of the cell, as in the trade_id #4711
    Trade,
}

/// Returns whether a row starts with `#`, so that it is a comment unless `hash_rows` says otherwise.
pub fn has_comment_mark(record: &StringRecord, hash_rows: Option<HashRows>) -> bool {
    let first_text = record.iter().map(trim_line_start).find(|text| !text.is_empty());
    hash_rows != Some(HashRows::Trade) && first_text.is_some_and(|text| text.starts_with('#'))
}

/// Returns whether the row with `text`, which starts with `#`, is a comment whatever its cells are.
pub fn is_certain_comment(text: &str, hash_rows: Option<HashRows>) -> bool {
    hash_rows == Some(HashRows::Comment) || trim_line_start(text).starts_with("# ")
}

fn trim_line_start(text: &str) -> &str {
    text.trim_start_matches([' ', '\u{feff}'])
}

pub fn is_total_label(text: &str) -> bool {
    !has_digit(text)
        && ["total", "totals", "subtotal", "sum", "grand_total"].contains(&&*normalize_name(text))
}

/// Returns whether a row is empty, a rule, a comment or a total.
pub fn is_non_data_row(record: &StringRecord, cells: &Cells, has_comment_mark: bool) -> bool {
    let Some(first_text) = find_first_text(record) else { return true };
    let [_, buyer, seller, zone, ..] = cells;
    let name_count = [buyer, seller, zone].iter().filter(|name| !name.is_empty()).count();
    let is_label = has_comment_mark || is_total_label(first_text);
    is_label && name_count <= 1 && !has_terms(cells)
}

pub fn is_repeated_header(cells: &Cells) -> bool {
    !has_terms(cells)
        && cells.iter().zip(COLUMNS).all(|(cell, column)| normalize_name(cell) == column)
}

/// Returns whether a row names at least three columns, in any order.
pub fn is_header(record: &StringRecord) -> bool {
    record.iter().filter(|cell| COLUMNS.contains(&&*normalize_name(cell))).count() >= 3
}

/// Returns whether a row above the header is a trade. A title or a control record may name its
/// sender and its recipient.
pub fn is_misplaced_trade(record: &StringRecord, cells: &Cells, names: &Names) -> bool {
    has_terms(cells) || record.iter().filter(|cell| names.is_name(cell.trim())).count() >= 3
}

/// Returns whether a row below the last trade is a control record or a note, such as `TRL,3,37.5`,
/// and not a trade that is incomplete or has another separator.
pub fn is_trailer(record: &StringRecord, cells: &Cells, names: &Names) -> bool {
    let [_, buyer, seller, _, delivery_start, duration, ..] = cells;
    let has_delivery = || is_duration(duration) && !interpret_time(delivery_start).is_empty();
    // UTF-16 that is read as UTF-8 has NUL characters, and the reverse has no ASCII character.
    let is_text =
        || record.as_slice().contains(|c: char| c.is_ascii()) && !record.as_slice().contains('\0');
    if has_terms(cells) || has_delivery() || !is_text() {
        return false;
    }
    let words = record.iter().flat_map(|cell| cell.split([',', ';', '\t', '|', ' ', '"']));
    let name_count = words.filter(|word| names.is_name(word)).count();
    let starts_with_value =
        find_first_text(record).is_some_and(|text| has_digit(text) && !text.contains([' ', '=']));
    let is_incomplete = names.is_name_prefix(buyer)
        && (starts_with_value || (!buyer.is_empty() && names.is_name_prefix(seller)));
    name_count <= 1 && !is_incomplete
}

pub fn has_terms([.., delivery_start, duration, quantity, price]: &Cells) -> bool {
    is_duration(duration)
        && [delivery_start, quantity, price].into_iter().all(|cell| has_digit(cell))
}

fn is_duration(text: &str) -> bool {
    matches!(parse_duration(text), Ok(15 | 30 | 60))
}

fn has_digit(text: &str) -> bool {
    text.contains(|c: char| c.is_ascii_digit())
}

fn find_first_text(record: &StringRecord) -> Option<&str> {
    record.iter().map(str::trim).find(|text| text.contains(char::is_alphanumeric))
}
