//! Tells trades, even damaged ones, from the other rows of an export.

use csv::StringRecord;
use hinterland_types::{Directory, Name};

use super::number::parse_duration;
use super::table::{COLUMNS, Cells, normalize_name};

/// Returns whether a row is empty, a rule, a comment, a total or a repetition of the header.
pub fn is_decoration(record: &StringRecord, cells: &Cells) -> bool {
    let Some(first_text) = find_first_text(record) else { return true };
    let [_, buyer, seller, zone, ..] = cells;
    let name_count = [buyer, seller, zone].iter().filter(|name| !name.is_empty()).count();
    let is_label = first_text.starts_with('#')
        || ["total", "totals", "sum", "grand_total"].contains(&&*normalize_name(first_text));
    (is_label && name_count <= 1 && !has_terms(cells))
        || cells.iter().zip(COLUMNS).all(|(cell, column)| normalize_name(cell) == column)
}

/// Returns whether a row above the header is a trade. A title or a control record may name its
/// sender and its recipient.
pub fn is_misplaced_trade(record: &StringRecord, cells: &Cells, directory: &Directory) -> bool {
    has_terms(cells) || record.iter().filter(|cell| is_name(cell.trim(), directory)).count() >= 3
}

/// Returns whether a row below the last trade is a control record or a note, such as `TRL,3,37.5`,
/// and not a trade that is incomplete or has another separator.
pub fn is_trailer(record: &StringRecord, cells: &Cells, directory: &Directory) -> bool {
    if has_terms(cells) {
        return false;
    }
    let [_, buyer, seller, ..] = cells;
    let words = record.iter().flat_map(|cell| cell.split([',', ';', '\t', '|', ' ', '"']));
    let name_count = words.filter(|word| is_name(word, directory)).count();
    let is_name_prefix = |text: &str| {
        let text = text.to_lowercase();
        iter_names(directory).any(|name| name.as_str().to_lowercase().starts_with(&text))
    };
    let starts_with_value =
        find_first_text(record).is_some_and(|text| has_digit(text) && !text.contains([' ', '=']));
    let is_incomplete =
        is_name_prefix(buyer) && (starts_with_value || (!buyer.is_empty() && seller.is_empty()));
    name_count <= 1 && !is_incomplete
}

fn has_terms([.., delivery_start, duration, quantity, price]: &Cells) -> bool {
    matches!(parse_duration(duration), Ok(15 | 30 | 60))
        && [delivery_start, quantity, price].into_iter().all(|cell| has_digit(cell))
}

fn has_digit(text: &str) -> bool {
    text.contains(|c: char| c.is_ascii_digit())
}

fn find_first_text(record: &StringRecord) -> Option<&str> {
    record.iter().map(str::trim).find(|text| text.contains(char::is_alphanumeric))
}

fn is_name(text: &str, directory: &Directory) -> bool {
    iter_names(directory).any(|name| name.as_str().eq_ignore_ascii_case(text))
}

fn iter_names(directory: &Directory) -> impl Iterator<Item = &Name> {
    directory.participants().iter().map(|entry| &entry.name).chain(directory.zones())
}
