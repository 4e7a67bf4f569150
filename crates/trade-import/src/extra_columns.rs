//! Checks the columns that hold no term of a trade. A currency, a unit, a status or an action
//! changes the meaning of a row, so it must agree with what the ledger does with that row.

mod kind;

use anyhow::{Result, anyhow, bail, ensure};
use csv::StringRecord;

use hinterland_types::Currency;

use self::kind::{ColumnKind, find_currency, is_same_currency};
use crate::TableOptions;
use crate::header::{normalize_name, trim_cell};

/// A notice names at most this many columns.
const MAX_LISTED_COLUMNS: usize = 50;

pub struct ExtraColumns {
    columns: Vec<Column>,
    currency: Option<FileCurrency>,
}

/// The currency that a file states first.
#[derive(Debug, Clone)]
pub struct FileCurrency {
    code: String,
    row_number: u64,
}

impl FileCurrency {
    /// Fails unless the file's prices are in `ledger_currency`.
    pub fn check_ledger_currency(&self, ledger_currency: Currency) -> Result<()> {
        let (Self { code, row_number, .. }, expected) = (self, ledger_currency.to_string());
        ensure!(
            is_same_currency(code, &expected),
            "row {row_number}: the prices are in {code}, but the ledger's currency is {expected}, \
             and nothing is converted. The operators choose it with `transaction set-currency`. If a \
             further column states {code} for another value, pass --ignore-column with that column"
        );
        Ok(())
    }
}

struct Column {
    /// The normalized header, which is empty for a column without one.
    name: String,
    kind: ColumnKind,
    has_value: bool,
}

impl ExtraColumns {
    /// `term_names` are the columns that the caller reads.
    pub fn new(
        header: &StringRecord,
        row_number: u64,
        term_names: &[&str],
        options: &TableOptions,
    ) -> Result<Self> {
        let ignored_names =
            Vec::from_iter(options.ignored_columns.iter().map(|n| normalize_name(n)));
        let create_column = |(text, number): (&str, usize)| {
            let name = normalize_name(text);
            let kind = if term_names.contains(&&*name) {
                ColumnKind::Term
            } else if ignored_names.contains(&name) || ignored_names.contains(&number.to_string()) {
                ColumnKind::Ignored
            } else {
                ColumnKind::classify(text)
            };
            Column { name, kind, has_value: false }
        };
        let columns = header.iter().zip(1..).map(create_column).collect();
        let mut extra_columns = Self { columns, currency: None };
        extra_columns.check_header(header, row_number)?;
        Ok(extra_columns)
    }

    /// Checks the first header or a repetition of it. A header may state a currency, as
    /// `price_per_mwh (€)` and `Amount (GBP)` do.
    pub(crate) fn check_header(&mut self, header: &StringRecord, row_number: u64) -> Result<()> {
        for (index, text) in header.iter().enumerate().take(self.columns.len()) {
            let (name, first_name) = (normalize_name(text), &self.columns[index].name);
            let kind = self.columns[index].kind;
            ensure!(
                name == *first_name
                    || kind == ColumnKind::Ignored
                    || (kind, ColumnKind::classify(text)) == (ColumnKind::Other, ColumnKind::Other),
                "row {row_number} is a header with {text:?} in place of {first_name:?}"
            );
            let currencies = match kind {
                ColumnKind::Term => text.matches(kind::is_unit_symbol).collect(),
                ColumnKind::Other => kind::list_header_currencies(text),
                _ => Vec::new(),
            };
            for currency in currencies {
                let result = self.check_currency(currency, row_number);
                let label = self.format_label(index);
                let remedy = match kind {
                    ColumnKind::Term => String::new(),
                    _ => format!("; pass --ignore-column {label} to confirm it as it is"),
                };
                result.map_err(|error| {
                    anyhow!("row {row_number}, header {text:?}: {error}{remedy}")
                })?;
            }
        }
        Ok(())
    }

    /// Checks the row of a trade.
    pub fn check_row(&mut self, record: &StringRecord, row_number: u64) -> Result<()> {
        for (index, cell) in record.iter().enumerate().take(self.columns.len()) {
            let kind = self.columns[index].kind;
            if kind == ColumnKind::Term {
                continue;
            }
            let text = trim_cell(cell);
            self.columns[index].has_value |= !text.is_empty();
            let result = match kind.find_currency_text(text) {
                Some(currency) => self.check_currency(currency, row_number),
                None => kind.check_value(text),
            };
            if let Err(error) = result {
                let label = self.format_label(index);
                bail!(
                    "in column {label}, {error}; correct or delete the row, or pass \
                     --ignore-column {label} to confirm it as it is"
                );
            }
        }
        Ok(())
    }

    /// Refuses a title, a comment or a note that states another unit, and records its currency.
    pub(crate) fn check_note<'a>(
        &mut self,
        cells: impl Iterator<Item = &'a str>,
        row_number: u64,
    ) -> Result<()> {
        for cell in cells {
            ensure!(
                !kind::ends_with_foreign_unit(cell),
                "row {row_number} has {cell:?}, but the columns are in MWh; correct or delete it"
            );
            for word in kind::iter_currency_words(cell) {
                let result = self.check_currency(word, row_number);
                result.map_err(|error| anyhow!("row {row_number}: {error}"))?;
            }
        }
        Ok(())
    }

    fn check_currency(&mut self, text: &str, row_number: u64) -> Result<()> {
        let Some(currency) = find_currency(text) else {
            bail!("{text:?} is not the main unit of a currency, such as EUR");
        };
        let first = self
            .currency
            .get_or_insert_with(|| FileCurrency { code: currency.clone(), row_number });
        ensure!(
            is_same_currency(&currency, &first.code),
            "{text:?} differs from the currency {} in row {}, and the ledger has one currency",
            first.code,
            first.row_number
        );
        if first.code == "$" && currency != "$" {
            *first = FileCurrency { code: currency, row_number };
        }
        Ok(())
    }

    pub fn find_currency(&self) -> Option<FileCurrency> {
        self.currency.clone()
    }

    /// Names the columns that hold no term, and the currency.
    pub fn list_notices(&self) -> Vec<String> {
        let is_extra = |&index: &usize| {
            let Column { name, kind, has_value } = &self.columns[index];
            *kind != ColumnKind::Term && (*has_value || !name.is_empty())
        };
        let indexes = (0..self.columns.len()).filter(is_extra);
        let mut labels = Vec::from_iter(indexes.map(|index| self.format_label(index)));
        if labels.len() > MAX_LISTED_COLUMNS {
            let remainder = format!("and {} more", labels.len() - MAX_LISTED_COLUMNS);
            labels.splice(MAX_LISTED_COLUMNS.., [remainder]);
        }
        let columns = (!labels.is_empty())
            .then(|| format!("these columns are ignored, and not sent: {}", labels.join(", ")));
        let currency = self.currency.as_ref().map(|FileCurrency { code: currency, .. }| {
            format!("the prices are in {currency}, which must be the ledger's currency")
        });
        columns.into_iter().chain(currency).collect()
    }

    /// Returns the number of the header's cells, including those of terms.
    pub(crate) fn count_all(&self) -> usize {
        self.columns.len()
    }

    pub(crate) fn get_name(&self, index: usize) -> &str {
        self.columns.get(index).map_or("", |column| &column.name)
    }

    /// Returns whether a cell that starts with `text` has no meaning in the column at `index`.
    pub(crate) fn is_ignored(&self, index: usize, text: &str) -> bool {
        self.columns.get(index).is_none_or(|column| match column.kind {
            ColumnKind::Other => !kind::starts_keyword(trim_cell(text)),
            kind => kind == ColumnKind::Ignored,
        })
    }

    /// Returns the value of `--ignore-column` that selects a column.
    fn format_label(&self, index: usize) -> String {
        match self.get_name(index) {
            "" => (index + 1).to_string(),
            name => name.into(),
        }
    }
}
