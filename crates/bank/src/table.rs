//! Reads a small table as spreadsheets and people save it.

use anyhow::{Context, Result, bail, ensure};
use hinterland_trade_import::{
    MAX_TITLE_LINES, SEPARATORS, create_reader, normalize_name, parse_line, trim_cell,
};

pub struct Table<const N: usize> {
    pub separator: u8,
    /// Each with the line on which it starts, counted from 1.
    pub rows: Vec<(u64, [String; N])>,
    pub has_final_line_ending: bool,
}

impl<const N: usize> Table<N> {
    /// An error names its row.
    pub fn convert_rows<T>(&self, convert: impl Fn(&[String; N]) -> Result<T>) -> Result<Vec<T>> {
        self.rows
            .iter()
            .map(|(number, cells)| convert(cells).with_context(|| format!("row {number}")))
            .collect()
    }

    /// Selects `columns`, of which the first `required_count` must exist. The others are empty if absent.
    pub fn parse(bytes: &[u8], columns: [&str; N], required_count: usize) -> Result<Self> {
        let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n");
        let (line_index, separator, names) = find_header(&text, &columns[..required_count])?;
        let header_number = line_index + 1;
        let mut indexes = [None; N];
        for (position, (index, column)) in indexes.iter_mut().zip(columns).enumerate() {
            let mut matches = (0..names.len()).filter(|&index| names[index] == column);
            *index = matches.next();
            ensure!(
                matches.next().is_none(),
                "the header in row {header_number} has the column {column} twice"
            );
            ensure!(
                index.is_some() || position >= required_count,
                "the header in row {header_number} has no column {column}"
            );
        }
        let named_count =
            names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let body: String = text.split_inclusive('\n').skip(header_number).collect();
        let mut rows = Vec::new();
        for record in create_reader(&body, separator).records() {
            let record = record?;
            let position = record.position().context("a row has no position")?;
            // The position of a record precedes the empty lines that the reader skipped.
            let skipped_count =
                body[position.byte() as usize..].bytes().take_while(|&b| b == b'\n').count();
            let number = position.line() + (header_number + skipped_count) as u64;
            let cells = Vec::from_iter(record.iter().map(trim_cell));
            let is_header = cells.iter().map(|cell| normalize_name(cell)).eq(names.iter().cloned());
            if is_header || cells.iter().all(|cell| cell.is_empty()) {
                continue;
            }
            ensure!(
                cells.iter().skip(named_count).all(|cell| cell.is_empty()),
                "row {number} has {} cells and the header names {named_count}; quote a value that contains {:?}",
                cells.len(),
                char::from(separator)
            );
            // An unclosed quotation mark would hide the following rows in an ignored cell.
            ensure!(
                !record.as_slice().contains('\n'),
                "row {number} has a line break in a cell, or a quotation mark that is not closed"
            );
            let select_cell =
                |index: Option<usize>| index.and_then(|i| cells.get(i)).map_or("", |c| c).into();
            rows.push((number, indexes.map(select_cell)));
        }
        Ok(Self { separator, rows, has_final_line_ending: text.ends_with('\n') })
    }
}

/// Returns the index, the separator and the names of the first line that has the most of `columns`.
fn find_header(text: &str, columns: &[&str]) -> Result<(usize, u8, Vec<String>)> {
    let (mut best, mut best_count) = (None, 0);
    for (line_index, line) in text.lines().take(MAX_TITLE_LINES + 1).enumerate() {
        for separator in SEPARATORS {
            let names = Vec::from_iter(parse_line(line, separator)?.iter().map(normalize_name));
            let count = columns.iter().filter(|&column| names.iter().any(|n| n == column)).count();
            if count > best_count {
                (best, best_count) = (Some((line_index, separator, names)), count);
            }
        }
    }
    let Some((line_index, separator, names)) = best else {
        bail!("the file has no header row; expected the columns {}", columns.join(","));
    };
    for (line, number) in text.lines().take(line_index).zip(1..) {
        let record = parse_line(line, separator)?;
        let cell_count = record.iter().filter(|cell| !cell.trim().is_empty()).count();
        ensure!(
            cell_count < columns.len(),
            "row {number} has data above the header in row {}",
            line_index + 1
        );
    }
    Ok((line_index, separator, names))
}
