//! Detects stray quotation marks, which change a cell or hide rows.

use csv::StringRecord;

use crate::header::{COLUMNS, Cells, Header, create_reader};
use crate::names::Names;

/// `text` is the part of the file that `record` was read from.
pub fn find_quote_defect(
    record: &StringRecord,
    text: &str,
    is_last: bool,
    header: &Header,
    names: &Names,
) -> Option<String> {
    let separator = header.separator;
    let split_cells = |text| str::split(text, [char::from(separator), '\n']);
    let is_row_like = |text| split_cells(text).count() >= COLUMNS.len();
    // Quotation marks in two consecutive rows enclose the end of one and the start of the other.
    let hides_row = |cell| {
        record.len() > header.names.len()
            || str::lines(cell).skip(1).any(is_row_like)
            || (is_row_like(cell)
                && split_cells(cell).any(|text| names.is_name(text.trim_matches([' ', '"']))))
    };
    if record.iter().filter(|cell| cell.contains('\n')).any(hides_row) {
        return Some("an unclosed quotation mark makes later rows part of a cell".into());
    }
    (is_last && has_open_quote(text, separator))
        .then(|| "an unclosed quotation mark extends to the end of the file".into())
}

/// Returns whether the row with `text` ends within a quoted cell.
pub fn has_open_quote(text: &str, separator: u8) -> bool {
    // The reader closes a cell at the end of the data, so only a further row shows an open one.
    create_reader(&format!("{text}\nfurther row"), separator).into_records().count() == 1
}

/// The reader keeps a quotation mark that is not escaped. Only a `trade_id` is then still valid.
pub fn find_stray_quote([trade_id, ..]: &Cells, text: &str) -> Option<String> {
    let is_escaped = || text.contains(&format!("\"{}\"", trade_id.replace('"', "\"\"")));
    (trade_id.contains('"') && !is_escaped())
        .then(|| format!("trade_id {trade_id:?} has a quotation mark that is not escaped"))
}
