//! Finds the header and the data rows of a CSV file.

use anyhow::{Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};

use super::damage::{find_quote_defect, find_stray_quote, may_be_truncated, starts_like_trade};
use super::names::Names;
use super::row_kind::{
    has_comment_mark, has_terms, is_certain_comment, is_decoration, is_header, is_misplaced_trade,
    is_trailer,
};
use super::{MAX_ROW_COUNT, ReadOptions};

pub const COLUMNS: [&str; 8] = [
    "trade_id",
    "buyer",
    "seller",
    "zone",
    "delivery_start",
    "duration_min",
    "quantity_mwh",
    "price_per_mwh",
];
const SEPARATORS: [u8; 4] = *b",;\t|";
const MAX_TITLE_LINES: usize = 100;
const MAX_TRAILER_ROWS: usize = 100;
const AMBIGUOUS_COMMENT: &str = "it starts with # and has the cells of a trade; delete it, or pass \
                                 --hash-rows comment or --hash-rows trade";
const TRUNCATED: &str = "the file may be cut off within it; if it is complete, add a line ending";

/// The trimmed cells of a row in the order of [`COLUMNS`].
pub type Cells = [Box<str>; COLUMNS.len()];

pub struct Table {
    pub separator: u8,
    pub rows: Vec<Row>,
    /// The rows that are neither trades nor decoration: commented trades, and trailers.
    pub skipped_row_numbers: Vec<u64>,
}

pub struct Row {
    /// The line of the file on which the row starts, counted from 1.
    pub number: u64,
    pub cells: Cells,
    /// Why the row's cells cannot be read.
    pub defect: Option<String>,
    /// Why the row may not be the trade that its cells describe.
    pub ambiguity: Option<&'static str>,
}

impl Row {
    /// Returns the quantity and the price, each with the row number.
    pub fn list_numbers(&self) -> [(u64, &str); 2] {
        let [.., quantity, price] = &self.cells;
        [(self.number, quantity), (self.number, price)]
    }
}

pub struct Header {
    line_index: usize,
    byte_offset: usize,
    pub separator: u8,
    pub names: Vec<String>,
}

impl Table {
    pub fn parse(bytes: &[u8], names: &Names, options: &ReadOptions) -> Result<Self> {
        let &ReadOptions { hash_rows, decimal_mark, .. } = options;
        // Invalid bytes become U+FFFD, which matters only in a cell that is used.
        let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(bytes);
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let header = Header::find(&text)?;
        let column_indexes = header.find_column_indexes()?;
        let select_cells = |record: &StringRecord| -> Cells {
            column_indexes.map(|index| trim_cell(record.get(index).unwrap_or_default()).into())
        };
        for (line, number) in text.lines().take(header.line_index).zip(1..) {
            let record = parse_line(line, header.separator)?;
            ensure!(
                !is_misplaced_trade(&record, &select_cells(&record), names),
                "row {number} has data above the header in row {}",
                header.line_index + 1
            );
        }
        let find_encoding_defect = |cells: &Cells| {
            let index = cells.iter().position(|cell| has_errors && cell.contains('\u{fffd}'))?;
            let column = COLUMNS[index];
            let encoding = encoding.name();
            Some(format!("{column} is not valid {encoding}; save the file as CSV UTF-8"))
        };
        let body = &text[header.byte_offset..];
        let mut rows = Vec::new();
        let mut skipped_row_numbers = Vec::new();
        let mut first_commented_trade = None;
        let mut trailer_count = 0;
        let mut reader = create_reader(body, header.separator);
        let mut record = StringRecord::new();
        while reader.read_record(&mut record)? {
            // The position of a record precedes the empty lines that the reader skipped.
            let position = record.position().expect("the reader sets the position");
            let (start, end) = (position.byte() as usize, reader.position().byte() as usize);
            let text = body[start..end].trim_start_matches('\n');
            let number = position.line() + (header.line_index + end - start - text.len()) as u64;
            let cells = select_cells(&record);
            let is_last = end == body.len();
            let quote_defect = find_quote_defect(&record, text, is_last, &header, names);
            let has_mark = has_comment_mark(&record, hash_rows);
            let mut defect = quote_defect.clone().or_else(|| header.find_defect(&record));
            if quote_defect.is_none() {
                if start == 0 || (defect.is_none() && is_decoration(&record, &cells, has_mark)) {
                    continue;
                }
                if has_mark && is_certain_comment(text, hash_rows) {
                    ensure!(!is_header(&record), "row {number} is a header with other columns");
                    if hash_rows.is_none() && has_terms(&cells) {
                        first_commented_trade.get_or_insert(number);
                    }
                    skipped_row_numbers.push(number);
                    continue;
                }
            }
            let is_truncated = || {
                let last_index = column_indexes.iter().position(|&index| index + 1 == record.len());
                // In a `trade_id`, the quotation mark may be the first of an escaped pair.
                let open_index = last_index
                    .filter(|&index| COLUMNS[index] == "trade_id" || !text.ends_with('"'));
                header.names.iter().skip(record.len()).any(|name| !name.is_empty())
                    || open_index.is_some_and(|index| {
                        may_be_truncated(
                            &cells,
                            index,
                            &rows,
                            names,
                            decimal_mark,
                            header.separator,
                        )
                    })
            };
            defect = (defect.or_else(|| find_encoding_defect(&cells)))
                .or_else(|| find_stray_quote(&cells, text));
            let ambiguity = (has_mark.then_some(AMBIGUOUS_COMMENT))
                .or_else(|| (!text.ends_with('\n') && is_truncated()).then_some(TRUNCATED));
            // Beyond the limit, such rows are reported as errors.
            if trailer_count <= MAX_TRAILER_ROWS {
                let is_cut_trade = trailer_count == 0
                    && ambiguity == Some(TRUNCATED)
                    && starts_like_trade(
                        text,
                        &cells,
                        &body[..start],
                        &rows,
                        names,
                        header.separator,
                    );
                let is_trailer =
                    quote_defect.is_none() && !is_cut_trade && is_trailer(&record, &cells, names);
                trailer_count = if is_trailer { trailer_count + 1 } else { 0 };
            }
            ensure!(rows.len() < MAX_ROW_COUNT, "the file has more than {MAX_ROW_COUNT} rows");
            rows.push(Row { number, cells, defect, ambiguity });
        }
        if trailer_count <= MAX_TRAILER_ROWS {
            skipped_row_numbers.extend(rows.drain(rows.len() - trailer_count..).map(|r| r.number));
        }
        // If every trade starts with the mark, it may be part of the first cell.
        if let Some(number) = first_commented_trade.filter(|_| rows.is_empty()) {
            bail!("row {number}: {AMBIGUOUS_COMMENT}");
        }
        Ok(Self { separator: header.separator, rows, skipped_row_numbers })
    }
}

impl Header {
    /// Returns the first line, with its separator, that names the most columns.
    fn find(text: &str) -> Result<Self> {
        let mut best: Option<(usize, Self)> = None;
        let mut byte_offset = 0;
        for (line_index, line) in text.split_inclusive('\n').take(MAX_TITLE_LINES + 1).enumerate() {
            for separator in SEPARATORS {
                let record = parse_line(line, separator)?;
                let names: Vec<String> = record.iter().map(normalize_name).collect();
                let count =
                    COLUMNS.iter().filter(|&column| names.iter().any(|n| n == column)).count();
                if count > best.as_ref().map_or(0, |(best_count, _)| *best_count) {
                    best = Some((count, Self { line_index, byte_offset, separator, names }));
                }
            }
            byte_offset += line.len();
        }
        let Some((_, header)) = best else {
            bail!("the file has no header row; expected the columns {}", COLUMNS.join(","));
        };
        Ok(header)
    }

    fn find_column_indexes(&self) -> Result<[usize; COLUMNS.len()]> {
        let row = self.line_index + 1;
        let mut indexes = [0; COLUMNS.len()];
        for (index, column) in indexes.iter_mut().zip(COLUMNS) {
            let mut matches = (0..self.names.len()).filter(|&index| self.names[index] == column);
            match (matches.next(), matches.next()) {
                (Some(first), None) => *index = first,
                (None, _) => bail!("the header in row {row} has no column {column}"),
                _ => bail!("the header in row {row} has the column {column} twice"),
            }
        }
        Ok(indexes)
    }

    /// Detects an unquoted separator, which shifts cells.
    fn find_defect(&self, record: &StringRecord) -> Option<String> {
        let separator = char::from(self.separator);
        let named_count = self.names.iter().rposition(|name| !name.is_empty())? + 1;
        let ends_with_optional_column = !COLUMNS.contains(&&*self.names[named_count - 1]);
        let has_surplus = record.iter().skip(named_count).any(|cell| !cell.trim().is_empty())
            || (ends_with_optional_column && record.len() > self.names.len());
        has_surplus.then(|| {
            format!(
                "it has {} cells and the header names {named_count}; quote a value that contains \
                 {separator:?}",
                record.len()
            )
        })
    }
}

pub fn create_reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

fn parse_line(line: &str, separator: u8) -> Result<StringRecord> {
    Ok(create_reader(line, separator).into_records().next().transpose()?.unwrap_or_default())
}

/// Trims white space, and the quotes that the reader keeps when a space precedes them.
fn trim_cell(cell: &str) -> &str {
    let trimmed = cell.trim();
    let unquoted = trimmed.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    unquoted.filter(|_| cell.starts_with(' ')).unwrap_or(trimmed)
}

/// Maps `Trade ID` to `trade_id`, and `Quantity (MWh)` to `quantity_mwh`.
pub fn normalize_name(name: &str) -> String {
    let words = name.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_").to_lowercase()
}
