//! The mirror in a PostgreSQL database.

use std::pin::pin;

use anyhow::{Result, ensure};
use axum::body::Bytes;
use futures_util::SinkExt;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Transaction};

use super::rows::{CursorMoved, Rows, Writes};

refinery::embed_migrations!("migrations/postgresql");

const COPY_CHUNK_BYTES: usize = 64 << 10;

pub struct PostgresqlDatabase(pub Client);

impl PostgresqlDatabase {
    pub async fn migrate_schema(&mut self) -> Result<()> {
        let query = "SELECT current_setting('server_encoding'), to_regclass('mirror') IS NOT NULL";
        let row = self.0.query_one(query, &[]).await?;
        let (encoding, has_tables): (&str, bool) = (row.try_get(0)?, row.try_get(1)?);
        // `SQL_ASCII` stores any bytes unchanged.
        ensure!(
            matches!(encoding, "UTF8" | "SQL_ASCII"),
            "the database has the encoding {encoding}, which cannot store every trade_id; create one with ENCODING 'UTF8'"
        );
        // The member rebuilds the tables by dropping them, which leaves the record of their creation.
        if !has_tables {
            self.0.batch_execute("DROP TABLE IF EXISTS gateway_migrations").await?;
        }
        let mut runner = migrations::runner().set_grouped(true);
        // The database may hold the member's own migrations too.
        runner.set_migration_table_name("gateway_migrations").run_async(&mut self.0).await?;
        Ok(())
    }

    pub async fn query_rows(
        &self,
        query: &str,
        parameters: &[&str],
    ) -> Result<Vec<Vec<Option<String>>>> {
        let parameters = Vec::from_iter(parameters.iter().map(|text| text as &(dyn ToSql + Sync)));
        let rows = self.0.query(query, &parameters).await?;
        let rows = rows.iter().map(|row| (0..row.len()).map(|index| row.try_get(index)).collect());
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub async fn apply_writes(&mut self, writes: &Writes) -> Result<()> {
        let transaction = self.0.transaction().await?;
        ensure!(transaction.execute(&writes.cursor_update, &[]).await? == 1, CursorMoved);
        for statement in &writes.deletions {
            transaction.batch_execute(statement).await?;
        }
        for rows in writes.rows.iter().filter(|rows| !rows.is_empty()) {
            match rows.table.is_sum {
                true => add_rows(&transaction, rows).await?,
                false => copy_rows(&transaction, rows).await?,
            }
        }
        Ok(transaction.commit().await?)
    }
}

async fn copy_rows(transaction: &Transaction<'_>, rows: &Rows) -> Result<()> {
    let (table, names) = (rows.table.name, rows.table.list_column_names("").join(", "));
    let statement = format!("COPY {table} ({names}) FROM STDIN");
    let mut sink = pin!(transaction.copy_in::<_, Bytes>(&statement).await?);
    let mut chunk = String::new();
    for cells in rows.iter_rows() {
        for cell in cells {
            match cell {
                None => chunk.push_str("\\N"),
                Some(text) if text.contains('\\') => chunk.push_str(&text.replace('\\', "\\\\")),
                Some(text) => chunk.push_str(text),
            }
            chunk.push('\t');
        }
        chunk.pop();
        chunk.push('\n');
        if chunk.len() >= COPY_CHUNK_BYTES {
            sink.send(std::mem::take(&mut chunk).into()).await?;
        }
    }
    sink.send(chunk.into()).await?;
    sink.finish().await?;
    Ok(())
}

async fn add_rows(transaction: &Transaction<'_>, rows: &Rows) -> Result<()> {
    let (table, names) = (rows.table.name, rows.table.list_column_names(""));
    let (sum, keys) = names.split_last().expect("a table has columns");
    let create_object = |cells| std::collections::BTreeMap::from_iter(names.iter().zip(cells));
    let json = serde_json::to_string(&Vec::from_iter(rows.iter_rows().map(create_object)))?;
    let (names, keys) = (names.join(", "), keys.join(", "));
    let statement = format!(
        "INSERT INTO {table} ({names}) \
         SELECT {names} FROM json_populate_recordset(NULL::{table}, $1::text::json) \
         ON CONFLICT ({keys}) DO UPDATE SET {sum} = {table}.{sum} + excluded.{sum}"
    );
    transaction.execute(&statement, &[&json]).await?;
    Ok(())
}
