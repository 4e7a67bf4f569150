//! The mirror in a PostgreSQL database.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use futures_util::SinkExt;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::rows::{CursorMoved, Rows, Writes};

refinery::embed_migrations!("migrations/postgresql");

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time without an acknowledgement or traffic, TCP gives up or probes the server.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const COPY_CHUNK_BYTES: usize = 64 << 10;
/// The last setting ends the transaction of a gateway whose host has died, which locks the cursor.
const SESSION_SETTINGS: &str =
    "SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET idle_in_transaction_session_timeout = '60s'";

#[derive(Clone)]
pub struct PostgresqlServer {
    config: Config,
    tls: MakeRustlsConnect,
}

impl PostgresqlServer {
    /// TLS always verifies the server against `roots_pem`, or else the Mozilla roots. Without
    /// `sslmode`, it is required unless the server is on this host.
    pub fn parse_url(url: &str, roots_pem: Option<&[u8]>) -> Result<Self> {
        let mut config: Config = url.parse().context("it is not a PostgreSQL URL")?;
        if config.get_ssl_mode() == SslMode::Prefer {
            let is_local = config.get_hosts().iter().all(is_local_host)
                && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
            config.ssl_mode(if is_local { SslMode::Disable } else { SslMode::Require });
        }
        config.tcp_user_timeout(SILENCE_TIMEOUT).keepalives_idle(SILENCE_TIMEOUT);
        let mut roots = RootCertStore::empty();
        match roots_pem {
            None => roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()),
            Some(pem) => CertificateDer::pem_slice_iter(pem)
                .try_for_each(|certificate| anyhow::Ok(roots.add(certificate?)?))?,
        }
        #[expect(deprecated, reason = "the ring provider has no post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        Ok(Self { config, tls: MakeRustlsConnect::new(builder.with_no_client_auth()) })
    }

    pub async fn connect(&self) -> Result<PostgresqlDatabase> {
        let attempt = tokio::time::timeout(CONNECT_TIMEOUT, self.config.connect(self.tls.clone()));
        let (client, connection) = attempt.await.context("PostgreSQL does not answer")??;
        // It ends with the client, whose calls report its errors.
        tokio::spawn(connection);
        client.batch_execute(SESSION_SETTINGS).await?;
        Ok(PostgresqlDatabase(client))
    }
}

fn is_local_host(host: &Host) -> bool {
    match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|a: IpAddr| a.is_loopback())
        }
        Host::Unix(_) => true,
    }
}

pub struct PostgresqlDatabase(Client);

impl PostgresqlDatabase {
    pub async fn migrate_schema(&mut self) -> Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_remote_server_needs_tls_unless_the_url_disables_it() {
        for (url, expected) in [
            ("postgresql://db.example/mirror", SslMode::Require),
            ("postgresql://localhost/mirror?hostaddr=192.0.2.1", SslMode::Require),
            ("postgresql://db.example/mirror?sslmode=disable", SslMode::Disable),
            ("postgresql://127.0.0.1/mirror", SslMode::Disable),
            ("postgresql:///mirror?host=/run/postgresql", SslMode::Disable),
        ] {
            let server = PostgresqlServer::parse_url(url, None).unwrap();
            assert_eq!(server.config.get_ssl_mode(), expected, "{url}");
        }
    }
}
