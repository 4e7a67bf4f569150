//! Rows as text, which both databases convert to their column types.

use std::fmt::{Display, Write};

#[derive(Clone, Copy)]
pub enum Column {
    Plain(&'static str),
    /// An exact number, whose column has another name in SQLite.
    Decimal(&'static str),
}

impl Column {
    pub fn format_name(&self, decimal_suffix: &str) -> String {
        match self {
            Self::Plain(name) => name.to_string(),
            Self::Decimal(name) => format!("{name}{decimal_suffix}"),
        }
    }
}

pub struct Table {
    pub name: &'static str,
    pub columns: &'static [Column],
    /// Whether the last column is added to that of the row with the same other columns.
    pub is_sum: bool,
}

impl Table {
    pub fn list_column_names(&self, decimal_suffix: &str) -> Vec<String> {
        self.columns.iter().map(|column| column.format_name(decimal_suffix)).collect()
    }
}

/// Each cell ends with a tab, which no value contains. An empty cell is NULL.
pub struct Rows {
    pub table: &'static Table,
    text: String,
}

impl Rows {
    pub fn new(table: &'static Table) -> Self {
        Self { table, text: String::new() }
    }

    pub fn push_row(&mut self, cells: &[&dyn Display]) {
        assert_eq!(cells.len(), self.table.columns.len(), "a row of {}", self.table.name);
        for cell in cells {
            write!(self.text, "{cell}\t").expect("a String accepts every write");
        }
        self.text.push('\n');
    }

    pub fn is_empty(&self) -> bool {
        self.text.is_empty()
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = impl Iterator<Item = Option<&str>>> {
        let rows = self.text.split_terminator('\n');
        rows.map(|row| row.split_terminator('\t').map(|cell| Some(cell).filter(|c| !c.is_empty())))
    }
}

pub fn to_cell(value: Option<&impl Display>) -> &dyn Display {
    value.map_or(&"", |value| value)
}

/// What one transaction does.
pub struct Writes {
    /// Runs first. The transaction fails unless it changes one row.
    pub cursor_update: String,
    pub deletions: Vec<String>,
    pub rows: Vec<Rows>,
}

#[derive(Debug, thiserror::Error)]
#[error("the cursor in the table `mirror` has changed, as when two gateways write to one database")]
pub struct CursorMoved;
