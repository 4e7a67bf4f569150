//! Selects the rows of a CSV file that hold trades, or should.

use std::ops::ControlFlow;

use anyhow::{Result, bail, ensure};
use csv::StringRecord;

use crate::FileCurrency;
use crate::control_count::ControlCount;
use crate::header::{COLUMNS, Cells, Header, create_reader, parse_line};
use crate::names::Names;
use crate::quotes::{find_quote_defect, find_stray_quote};
use crate::row_kind::{
    has_comment_mark, has_terms, is_certain_comment, is_header, is_misplaced_trade,
    is_non_data_row, is_repeated_header, is_trailer,
};
use crate::samples::Samples;
use crate::{ExtraColumns, ReadOptions, TradeText};

const MAX_ROW_COUNT: usize = 1_000_000;
const MAX_TRAILER_ROWS: usize = 100;
const AMBIGUOUS_COMMENT: &str = "it starts with # and has the cells of a trade; delete it, or pass \
                                 --hash-rows comment or --hash-rows trade";

/// It holds no cells, because reading them again from the text takes less memory.
pub struct Table<'a> {
    header: Header,
    /// The text from the header on.
    body: &'a str,
    rows: Vec<RowEntry>,
    pub samples: Samples,
    pub notices: Vec<String>,
    pub currency: Option<FileCurrency>,
    /// The error of a last row that may be truncated. That row is not in `rows`.
    pub truncation: Option<String>,
}

struct RowEntry {
    /// The index of its record in the body.
    record_index: u32,
    number: u32,
    problem: Option<Box<Problem>>,
}

pub enum Problem {
    /// Why the row's cells cannot be read.
    Defect(String),
    /// Why the row may not be the trade that its cells describe.
    Ambiguity(String),
}

pub struct Row<'a> {
    /// The line of the file on which the row starts, counted from 1.
    pub number: u64,
    pub cells: Cells<'a>,
    pub problem: Option<&'a Problem>,
}

/// A record from the header on, with the part of the file that it was read from.
#[derive(Clone, Copy)]
struct SourceRow<'a> {
    number: u64,
    record_index: u32,
    record: &'a StringRecord,
    text: &'a str,
    is_last: bool,
}

struct TableBuilder<'a> {
    header: &'a Header,
    names: &'a Names<'a>,
    options: &'a ReadOptions,
    /// The name of the encoding, if the file has bytes that are invalid in it.
    violated_encoding: Option<&'static str>,
    extra_columns: ExtraColumns,
    rows: Vec<RowEntry>,
    samples: Samples,
    skipped_row_numbers: Vec<u64>,
    first_commented_trade: Option<u64>,
    /// The number of the last `rows` that are control records or notes.
    trailer_count: usize,
    /// The counts that those rows, and the comments among them, state.
    control_counts: Vec<ControlCount>,
    truncation: Option<String>,
}

impl<'a> Table<'a> {
    pub fn parse(source: &'a TradeText, names: &Names, options: &ReadOptions) -> Result<Self> {
        let &TradeText { ref text, violated_encoding } = source;
        let header = Header::find(text)?;
        let header_number = header.line_index as u64 + 1;
        let mut builder = TableBuilder {
            header: &header,
            names,
            options,
            violated_encoding,
            extra_columns: ExtraColumns::new(
                &header.record,
                header_number,
                &COLUMNS,
                &options.table,
            )?,
            rows: Vec::new(),
            samples: Samples::default(),
            skipped_row_numbers: Vec::new(),
            first_commented_trade: None,
            trailer_count: 0,
            control_counts: Vec::new(),
            truncation: None,
        };
        check_titles(text, &header, names, &mut builder.extra_columns)?;
        let body = &text[header.byte_offset..];
        let mut reader = create_reader(body, header.separator);
        let mut record = StringRecord::new();
        for record_index in 0.. {
            if !reader.read_record(&mut record)? {
                break;
            }
            // The position of a record precedes the empty lines that the reader skipped.
            let position = record.position().expect("the reader sets the position");
            let (start, end) = (position.byte() as usize, reader.position().byte() as usize);
            let text = body[start..end].trim_start_matches('\n');
            let number = position.line() + (header.line_index + end - start - text.len()) as u64;
            builder.add_row(SourceRow {
                number,
                record_index,
                record: &record,
                text,
                is_last: end == body.len(),
            })?;
        }
        let notices = builder.remove_trailers()?;
        let currency = builder.extra_columns.find_currency();
        let TableBuilder { rows, samples, truncation, .. } = builder;
        Ok(Self { header, body, rows, samples, notices, currency, truncation })
    }

    pub fn separator(&self) -> u8 {
        self.header.separator
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Passes each row to `visit`, until that breaks.
    pub fn visit_rows(&self, mut visit: impl FnMut(&Row) -> ControlFlow<()>) -> Result<()> {
        let mut reader = create_reader(self.body, self.header.separator);
        let (mut record, mut record_count) = (StringRecord::new(), 0);
        for RowEntry { record_index, number, problem } in &self.rows {
            while record_count <= *record_index {
                reader.read_record(&mut record)?;
                record_count += 1;
            }
            let cells = self.header.select_cells(&record);
            if visit(&Row { number: (*number).into(), cells, problem: problem.as_deref() })
                .is_break()
            {
                break;
            }
        }
        Ok(())
    }
}

/// Refuses a trade or another unit among the lines of `text` above the header.
fn check_titles(
    text: &str,
    header: &Header,
    names: &Names,
    extra_columns: &mut ExtraColumns,
) -> Result<()> {
    for (line, number) in text.lines().take(header.line_index).zip(1..) {
        let record = parse_line(line, header.separator)?;
        ensure!(
            !is_misplaced_trade(&record, &header.select_cells(&record), names),
            "row {number} has data above the header in row {}",
            header.line_index + 1
        );
        extra_columns.check_note(record.iter(), number)?;
    }
    Ok(())
}

impl TableBuilder<'_> {
    fn add_row(&mut self, source: SourceRow) -> Result<()> {
        let SourceRow { number, record_index, record, text, is_last } = source;
        let Self { header, names, options, .. } = *self;
        let quote_defect = find_quote_defect(record, text, is_last, header, names);
        if is_last
            && quote_defect.is_none()
            && let Err(error) =
                options.table.check_last_row(record, text, header.separator, &self.extra_columns)
        {
            self.truncation = Some(format!("row {number}: {error}"));
            return Ok(());
        }
        let cells = header.select_cells(record);
        if !has_terms(&cells) && !is_header(record) {
            // A total such as `1.2 GWh` does not state the unit of the column.
            let has_digit = |cell: &str| cell.bytes().any(|byte| byte.is_ascii_digit());
            self.extra_columns.check_note(record.iter().filter(|cell| !has_digit(cell)), number)?;
        }
        if quote_defect.is_none() && self.skip_row(source, &cells)? {
            if has_comment_mark(record, options.hash_rows) {
                self.control_counts.extend(ControlCount::parse(record, number));
            }
            return Ok(());
        }
        // Beyond the limit, such rows are reported as errors.
        if self.trailer_count <= MAX_TRAILER_ROWS {
            let is_trailer = quote_defect.is_none() && is_trailer(record, &cells, names);
            if is_trailer {
                self.trailer_count += 1;
                self.control_counts.extend(ControlCount::parse(record, number));
            } else {
                self.trailer_count = 0;
                self.control_counts.clear();
            }
        }
        let defect = quote_defect
            .or_else(|| header.find_defect(record))
            .or_else(|| self.find_encoding_defect(&cells))
            .or_else(|| find_stray_quote(&cells, text));
        if defect.is_none() {
            self.samples.add_row(number, &cells);
        }
        let problem = if let Some(defect) = defect {
            Some(Problem::Defect(defect))
        } else if has_comment_mark(record, options.hash_rows) {
            Some(Problem::Ambiguity(AMBIGUOUS_COMMENT.into()))
        } else if self.trailer_count == 0 {
            let error = self.extra_columns.check_row(record, number).err();
            error.map(|error| Problem::Ambiguity(error.to_string()))
        } else {
            None
        };
        ensure!(self.rows.len() < MAX_ROW_COUNT, "the file has more than {MAX_ROW_COUNT} rows");
        self.rows.push(RowEntry {
            record_index,
            number: number as u32,
            problem: problem.map(Box::new),
        });
        Ok(())
    }

    /// Returns whether the row is a header, a comment or another row without data.
    fn skip_row(&mut self, source: SourceRow, cells: &Cells) -> Result<bool> {
        let SourceRow { number, record, text, .. } = source;
        let hash_rows = self.options.hash_rows;
        let has_mark = has_comment_mark(record, hash_rows);
        if self.header.find_defect(record).is_none() {
            if is_repeated_header(cells) || number == self.header.line_index as u64 + 1 {
                return self.extra_columns.check_header(record, number).map(|()| true);
            }
            if is_non_data_row(record, cells, has_mark) {
                return Ok(true);
            }
        }
        let is_comment = has_mark && is_certain_comment(text, hash_rows);
        if is_comment {
            ensure!(!is_header(record), "row {number} is a header with other columns");
            if hash_rows.is_none() && has_terms(cells) {
                self.first_commented_trade.get_or_insert(number);
            }
            self.skipped_row_numbers.push(number);
        }
        Ok(is_comment)
    }

    fn find_encoding_defect(&self, cells: &Cells) -> Option<String> {
        let encoding = self.violated_encoding?;
        let column = COLUMNS[cells.iter().position(|cell| cell.contains('\u{fffd}'))?];
        Some(format!("{column} is not valid {encoding}; save the file as CSV UTF-8"))
    }

    /// Returns the notices.
    fn remove_trailers(&mut self) -> Result<Vec<String>> {
        let Self { rows, skipped_row_numbers, .. } = self;
        if (1..=MAX_TRAILER_ROWS).contains(&self.trailer_count) {
            let trailers = rows.split_off(rows.len() - self.trailer_count);
            self.samples.truncate(trailers[0].number.into());
            skipped_row_numbers.extend(trailers.iter().map(|row| u64::from(row.number)));
        }
        let is_complete = self.trailer_count <= MAX_TRAILER_ROWS && self.truncation.is_none();
        if is_complete && self.options.table.expected_row_count.is_none() {
            for count in &self.control_counts {
                // A comment that counts is no trailer row, and may count itself.
                count.check_counts(rows.len(), self.trailer_count.max(1))?;
            }
        }
        // If every trade starts with the mark, it may be part of the first cell.
        if let Some(number) = self.first_commented_trade.filter(|_| rows.is_empty()) {
            bail!("row {number}: {AMBIGUOUS_COMMENT}");
        }
        let mut notices = self.extra_columns.list_notices();
        notices.extend(skipped_row_numbers.iter().map(|number| {
            format!("row {number} is skipped as a comment, a note or a control record")
        }));
        Ok(notices)
    }
}
