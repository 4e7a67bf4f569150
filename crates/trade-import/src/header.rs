//! Finds the header of a CSV file, with its separator and the index of each column.

use anyhow::{Result, bail};
use csv::{ReaderBuilder, StringRecord};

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
pub const SEPARATORS: [u8; 4] = *b",;\t|";
pub const MAX_TITLE_LINES: usize = 100;

/// The trimmed cells of a row in the order of [`COLUMNS`].
pub type Cells<'a> = [&'a str; COLUMNS.len()];

pub struct Header {
    pub line_index: usize,
    pub byte_offset: usize,
    pub separator: u8,
    pub record: StringRecord,
    /// The normalized cells of `record`.
    pub names: Vec<String>,
    column_indexes: [usize; COLUMNS.len()],
}

impl Header {
    /// Returns the first line, with its separator, that names the most columns.
    pub fn find(text: &str) -> Result<Self> {
        let (mut best, mut best_count) = (None, 0);
        let mut byte_offset = 0;
        for (line_index, line) in text.split_inclusive('\n').take(MAX_TITLE_LINES + 1).enumerate() {
            for separator in SEPARATORS {
                let record = parse_line(line, separator)?;
                let names: Vec<String> = record.iter().map(normalize_name).collect();
                let count =
                    COLUMNS.iter().filter(|&column| names.iter().any(|n| n == column)).count();
                if count > best_count {
                    best = Some((line_index, byte_offset, separator, record, names));
                    best_count = count;
                }
            }
            byte_offset += line.len();
        }
        let Some((line_index, byte_offset, separator, record, names)) = best else {
            bail!("the file has no header row; expected the columns {}", COLUMNS.join(","));
        };
        let column_indexes = find_column_indexes(&names, line_index + 1)?;
        Ok(Self { line_index, byte_offset, separator, record, names, column_indexes })
    }

    pub fn select_cells<'a>(&self, record: &'a StringRecord) -> Cells<'a> {
        self.column_indexes.map(|index| trim_cell(record.get(index).unwrap_or_default()))
    }

    /// Detects an unquoted separator, which shifts cells.
    pub fn find_defect(&self, record: &StringRecord) -> Option<String> {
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

fn find_column_indexes(names: &[String], row_number: usize) -> Result<[usize; COLUMNS.len()]> {
    let mut indexes = [0; COLUMNS.len()];
    for (index, column) in indexes.iter_mut().zip(COLUMNS) {
        let mut matches = (0..names.len()).filter(|&index| names[index] == column);
        match (matches.next(), matches.next()) {
            (Some(first), None) => *index = first,
            (None, _) => bail!("the header in row {row_number} has no column {column}"),
            _ => bail!("the header in row {row_number} has the column {column} twice"),
        }
    }
    Ok(indexes)
}

pub fn create_reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

pub fn parse_line(line: &str, separator: u8) -> Result<StringRecord> {
    Ok(create_reader(line, separator).into_records().next().transpose()?.unwrap_or_default())
}

/// Trims white space, and the quotes that the reader keeps when a space precedes them.
pub fn trim_cell(cell: &str) -> &str {
    let trimmed = cell.trim();
    let unquoted = trimmed.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    unquoted.filter(|_| cell.starts_with(' ')).unwrap_or(trimmed)
}

/// Maps `Trade ID` to `trade_id`, and `Quantity (MWh)` to `quantity_mwh`.
pub fn normalize_name(name: &str) -> String {
    let words = name.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_").to_lowercase()
}
