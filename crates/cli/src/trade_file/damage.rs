//! Detects stray quotation marks, and a file that ends within its last row.

use csv::StringRecord;

use super::names::Names;
use super::number::{DecimalMark, NumberFormat};
use super::table::{COLUMNS, Cells, Header, Row, create_reader, normalize_name};
use super::time::has_complete_offset;

/// The first words of the notes that may consist of one word and lack a line ending.
const END_MARKERS: [&str; 8] = ["end", "ende", "eod", "eof", "eot", "fin", "trailer", "trl"];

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
    // The reader closes a cell at the end of the data, so only a further row shows an open one.
    let is_open = is_last
        && create_reader(&format!("{text}\nfurther row"), separator).into_records().count() == 1;
    is_open.then(|| "an unclosed quotation mark extends to the end of the file".into())
}

/// The reader keeps a quotation mark that is not escaped. Only a `trade_id` is then still valid.
pub fn find_stray_quote([trade_id, ..]: &Cells, text: &str) -> Option<String> {
    let is_escaped = || text.contains(&format!("\"{}\"", trade_id.replace('"', "\"\"")));
    (trade_id.contains('"') && !is_escaped())
        .then(|| format!("trade_id {trade_id:?} has a quotation mark that is not escaped"))
}

/// Returns whether `cells[column_index]`, which ends the file without a line ending, may be the start
/// of another valid value.
pub fn may_be_truncated(
    cells: &Cells,
    column_index: usize,
    earlier_rows: &[Row],
    names: &Names,
    declared_mark: Option<DecimalMark>,
    separator: u8,
) -> bool {
    let cell = &*cells[column_index];
    let [.., quantity, price] = cells;
    let may_have_more_digits = |decimal_count, other_number: &str| {
        let numbers =
            earlier_rows.iter().filter(|row| row.defect.is_none()).flat_map(Row::list_numbers);
        let numbers = numbers.chain([(0, other_number)]);
        !NumberFormat::select(declared_mark, separator, numbers).has_all_digits(cell, decimal_count)
    };
    match COLUMNS[column_index] {
        "buyer" | "seller" | "zone" => names.is_name_prefix(cell, cell.len() + 1),
        "delivery_start" => !has_complete_offset(cell),
        "duration_min" => false,
        "quantity_mwh" => may_have_more_digits(3, price),
        "price_per_mwh" => {
            let has_trailing_minus = |row: &Row| {
                let magnitude = row.cells[column_index].strip_suffix('-');
                magnitude.is_some_and(|text| !text.ends_with(['.', ',', '-']))
            };
            may_have_more_digits(2, quantity)
                || (!cell.contains('-') && earlier_rows.iter().any(has_trailing_minus))
        }
        _ => true,
    }
}

/// Returns whether `text`, which ends the file without a line ending, starts like one of the trades in
/// `earlier_text`: up to its first cell that is not empty, or with its `trade_id` up to the first digit.
/// So does a single word, unless it is an end marker. Without `earlier_rows`, any text does unless it
/// has a `buyer` that starts no name.
pub fn starts_like_trade(
    text: &str,
    [trade_id, buyer, ..]: &Cells,
    earlier_text: &str,
    earlier_rows: &[Row],
    names: &Names,
    separator: u8,
) -> bool {
    if earlier_rows.is_empty() {
        return names.is_name_prefix(buyer, 0);
    }
    let separator = char::from(separator);
    let padding = [separator, '"', ' '];
    let word = text.trim_matches(padding);
    let is_end_marker =
        normalize_name(word).split('_').next().is_some_and(|start| END_MARKERS.contains(&start));
    if !word.contains([separator, ' ', '=']) && !is_end_marker {
        return true;
    }
    let (_, later_cells) =
        text.trim_start_matches(padding).split_once(separator).unwrap_or_default();
    let first_cells = &text[..text.len() - later_cells.len()];
    // An id without a digit can continue only at the end of `text`.
    let id_prefix = trade_id.split_once(|c: char| c.is_ascii_digit()).map(|(prefix, _)| prefix);
    let id_prefix = id_prefix.or(text.ends_with(&**trade_id).then_some(trade_id));
    earlier_text.lines().skip(1).any(|line| line.starts_with(first_cells))
        || id_prefix.is_some_and(|prefix| {
            !prefix.is_empty() && earlier_rows.iter().any(|row| row.cells[0].starts_with(prefix))
        })
}
