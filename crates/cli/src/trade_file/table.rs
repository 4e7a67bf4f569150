//! Finds the header and the data rows of a CSV file.

use anyhow::{Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use hinterland_types::Directory;

use super::MAX_ROW_COUNT;
use super::row_kind::{is_decoration, is_misplaced_trade, is_trailer};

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

/// The trimmed cells of a row in the order of [`COLUMNS`].
pub type Cells = [Box<str>; COLUMNS.len()];

pub struct Table {
    pub separator: u8,
    pub rows: Vec<Row>,
}

pub struct Row {
    /// The line of the file on which the row starts, counted from 1.
    pub number: u64,
    pub cells: Cells,
    /// Why the row's cells cannot be read.
    pub defect: Option<String>,
}

struct Header {
    line_index: usize,
    byte_offset: usize,
    separator: u8,
    names: Vec<String>,
}

impl Table {
    pub fn parse(bytes: &[u8], directory: &Directory) -> Result<Self> {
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
                !is_misplaced_trade(&record, &select_cells(&record), directory),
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
        let mut trailer_count = 0;
        for record in create_reader(body, header.separator).into_records().skip(1) {
            let record = record?;
            let cells = select_cells(&record);
            let defect = header.find_defect(&record);
            if defect.is_none() && is_decoration(&record, &cells) {
                continue;
            }
            let defect = defect.or_else(|| find_encoding_defect(&cells));
            // Beyond the limit, such rows are reported as errors.
            if trailer_count <= MAX_TRAILER_ROWS {
                let is_trailer = is_trailer(&record, &cells, directory);
                trailer_count = if is_trailer { trailer_count + 1 } else { 0 };
            }
            ensure!(rows.len() < MAX_ROW_COUNT, "the file has more than {MAX_ROW_COUNT} rows");
            // The position of a record precedes the empty lines that the reader skipped.
            let position = record.position().expect("the reader sets the position");
            let remainder = body.as_bytes()[position.byte() as usize..].iter();
            let skipped_count = remainder.take_while(|&&byte| byte == b'\n').count();
            let number = position.line() + (header.line_index + skipped_count) as u64;
            rows.push(Row { number, cells, defect });
        }
        if trailer_count <= MAX_TRAILER_ROWS {
            rows.truncate(rows.len() - trailer_count);
        }
        Ok(Self { separator: header.separator, rows })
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

    /// Detects an unquoted separator, which shifts cells, and an unclosed quote, which hides rows.
    fn find_defect(&self, record: &StringRecord) -> Option<String> {
        let separator = char::from(self.separator);
        let is_row_like = |line: &str| line.matches(separator).count() >= COLUMNS.len() - 1;
        if record.iter().any(|cell| cell.lines().skip(1).any(is_row_like)) {
            return Some("an unclosed quotation mark makes later rows part of a cell".into());
        }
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

fn create_reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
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
