//! The mirror in a SQLite file.

use std::path::Path;

use anyhow::{Result, ensure};
use hinterland_types::Amount;
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, TransactionBehavior, params_from_iter};

use super::rows::{CursorMoved, Table, Writes};
use crate::sqlite::{Text, open_database};
use crate::sqlite_wal::count_commit;

refinery::embed_migrations!("migrations/sqlite");

pub const DECIMAL_SUFFIX: &str = "_text";

pub struct SqliteDatabase(Connection);

impl SqliteDatabase {
    pub fn open(path: &Path) -> Result<Self> {
        let connection = open_database(path)?;
        // A power loss may then undo the last transactions, each together with its cursor.
        connection.execute_batch("PRAGMA synchronous = NORMAL")?;
        connection.create_scalar_function(
            "add_amounts",
            2,
            FunctionFlags::default(),
            |context| {
                let (Text(Amount(first)), Text(Amount(second))) =
                    (context.get(0)?, context.get(1)?);
                Ok(Amount(first + second).to_string())
            },
        )?;
        Ok(Self(connection))
    }

    pub fn migrate_schema(&mut self) -> Result<()> {
        // The member rebuilds the tables by dropping them, which leaves the record of their creation.
        if !self.0.table_exists(None, "mirror")? {
            self.0.execute_batch("DROP TABLE IF EXISTS refinery_schema_history")?;
        }
        migrations::runner().set_grouped(true).run(&mut self.0)?;
        Ok(())
    }

    pub fn open_snapshot(path: &Path) -> Result<Self> {
        let connection = open_database(path)?;
        connection.execute_batch("BEGIN")?;
        Ok(Self(connection))
    }

    pub fn query_rows(&self, query: &str, parameters: &[&str]) -> Result<Vec<Vec<Option<String>>>> {
        let mut statement = self.0.prepare(query)?;
        let column_count = statement.column_count();
        let rows = statement.query_map(params_from_iter(parameters), |row| {
            (0..column_count).map(|index| row.get(index)).collect()
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub fn apply_writes(&mut self, writes: &Writes) -> Result<()> {
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
        ensure!(transaction.execute(&writes.cursor_update, ())? == 1, CursorMoved);
        count_commit(&transaction)?;
        writes.deletions.iter().try_for_each(|statement| transaction.execute_batch(statement))?;
        for rows in &writes.rows {
            let mut statement = transaction.prepare_cached(&format_insertion(rows.table))?;
            for cells in rows.iter_rows() {
                statement.execute(params_from_iter(cells))?;
            }
        }
        Ok(transaction.commit()?)
    }
}

fn format_insertion(table: &Table) -> String {
    let names = table.list_column_names(DECIMAL_SUFFIX);
    let (list, values) = (names.join(", "), vec!["?"; names.len()].join(", "));
    let insertion = format!("INSERT INTO {} ({list}) VALUES ({values})", table.name);
    match names.last().filter(|_| table.is_sum) {
        None => insertion,
        Some(sum) => {
            format!(
                "{insertion} ON CONFLICT DO UPDATE SET {sum} = add_amounts({sum}, excluded.{sum})"
            )
        }
    }
}
