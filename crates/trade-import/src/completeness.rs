//! Refuses a file that may be truncated.

use anyhow::{Result, ensure};
use csv::StringRecord;

use crate::quotes::has_open_quote;
use crate::{ExtraColumns, TableOptions};

impl TableOptions {
    /// Checks the row that ends a file. `text` is the part of the file that `record` was read from.
    /// Without a line ending, the row must have all cells, and no cell that matters can continue.
    pub fn check_last_row(
        &self,
        record: &StringRecord,
        text: &str,
        separator: u8,
        columns: &ExtraColumns,
    ) -> Result<()> {
        if self.assume_complete || text.ends_with(['\n', '\r']) || text.trim().is_empty() {
            return Ok(());
        }
        let last_index = record.len() - 1;
        // In a `trade_id`, the last quotation mark may be the first of an escaped pair. After a
        // space, the reader keeps an opening one as the cell's text.
        let is_quoted = text.ends_with('"')
            && columns.get_name(last_index) != "trade_id"
            && record[last_index].trim() != "\"";
        let is_blank = record.as_slice().trim().is_empty();
        ensure!(
            record.len() >= columns.count_all()
                && !has_open_quote(text, separator)
                && (is_quoted || is_blank || columns.is_ignored(last_index, &record[last_index])),
            "the file may be cut off within this row, because it has no line ending; if the file \
             is complete, add one or pass --assume-complete"
        );
        Ok(())
    }

    /// `row_count` counts the rows that hold a trade.
    pub fn check_row_count(&self, row_count: usize) -> Result<()> {
        let expected = self.expected_row_count.unwrap_or(row_count);
        ensure!(
            row_count == expected,
            "the file has {row_count} rows of trades, but --expected-row-count is {expected}"
        );
        Ok(())
    }
}
