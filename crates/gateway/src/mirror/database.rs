//! Selects SQLite or PostgreSQL. A query is the same in both, and takes and returns text.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::postgresql::PostgresqlDatabase;
use super::postgresql_server::PostgresqlServer;
use super::rows::{Column, Writes};
use super::sqlite::{DECIMAL_SUFFIX, SqliteDatabase};

/// A frozen server still acknowledges every packet. This exceeds its `lock_timeout`.
const WRITE_TIMEOUT: Duration = Duration::from_secs(70);

pub enum DatabaseLocation {
    Sqlite(PathBuf),
    Postgresql(Box<PostgresqlServer>),
}

impl DatabaseLocation {
    pub async fn connect(&self) -> Result<Database> {
        Ok(match self {
            Self::Sqlite(path) => Database::Sqlite(block_in_place(|| SqliteDatabase::open(path))?),
            Self::Postgresql(server) => Database::Postgresql(server.connect().await?),
        })
    }

    /// Returns a connection whose queries all see one state of the database.
    pub async fn open_snapshot(&self) -> Result<Database> {
        Ok(match self {
            Self::Sqlite(path) => {
                Database::Sqlite(block_in_place(|| SqliteDatabase::open_snapshot(path))?)
            }
            Self::Postgresql(server) => Database::Postgresql(server.open_snapshot().await?),
        })
    }
}

pub enum Database {
    Sqlite(SqliteDatabase),
    Postgresql(PostgresqlDatabase),
}

impl Database {
    pub async fn migrate_schema(&mut self) -> Result<()> {
        match self {
            Self::Sqlite(database) => block_in_place(|| database.migrate_schema()),
            Self::Postgresql(database) => database.migrate_schema().await,
        }
    }

    pub async fn apply_writes(&mut self, writes: &Writes) -> Result<()> {
        match self {
            Self::Sqlite(database) => block_in_place(|| database.apply_writes(writes)),
            Self::Postgresql(database) => timeout(WRITE_TIMEOUT, database.apply_writes(writes))
                .await
                .context("PostgreSQL does not answer")?,
        }
    }

    /// Runs `SELECT columns FROM source`. `source` names the parameters `$1`, `$2` and so on, in order.
    pub async fn select_rows(
        &mut self,
        columns: &[Column],
        source: &str,
        parameters: &[&str],
    ) -> Result<Vec<TextRow>> {
        let suffix = if matches!(self, Self::Sqlite(_)) { DECIMAL_SUFFIX } else { "" };
        // Without an alias, `ORDER BY` would refer to the text.
        let format_cell = |(index, column): (usize, &Column)| {
            format!("CAST({} AS TEXT) AS cell_{index}", column.format_name(suffix))
        };
        let cells = Vec::from_iter(columns.iter().enumerate().map(format_cell)).join(", ");
        self.query_rows(&format!("SELECT {cells} FROM {source}"), parameters).await
    }

    pub async fn query_rows(&mut self, query: &str, parameters: &[&str]) -> Result<Vec<TextRow>> {
        let rows = match self {
            Self::Sqlite(database) => block_in_place(|| database.query_rows(query, parameters)),
            Self::Postgresql(database) => database.query_rows(query, parameters).await,
        };
        Ok(rows?.into_iter().map(|cells| TextRow(cells.into_iter())).collect())
    }
}

/// Yields the cells of a row in order.
pub struct TextRow(std::vec::IntoIter<Option<String>>);

impl TextRow {
    pub fn parse_optional<T>(&mut self) -> Result<Option<T>>
    where
        T: FromStr<Err: std::error::Error + Send + Sync + 'static>,
    {
        Ok(self.0.next().flatten().map(|text| text.parse()).transpose()?)
    }

    pub fn parse_next<T>(&mut self) -> Result<T>
    where
        T: FromStr<Err: std::error::Error + Send + Sync + 'static>,
    {
        self.parse_optional()?.context("a required column is NULL")
    }
}
