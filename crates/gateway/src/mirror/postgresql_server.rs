//! The URL of a PostgreSQL database, and the connections to it.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::postgresql::PostgresqlDatabase;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time without an acknowledgement or traffic, TCP gives up or probes the server.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeouts end the sessions of a gateway that has died, which lock the cursor or wait for a lock.
const SESSION_SETTINGS: &str = "SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; \
    SET idle_in_transaction_session_timeout = '60s'; SET lock_timeout = '60s'";
const SNAPSHOT_START: &str =
    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL statement_timeout = '10s'";

pub struct PostgresqlServer {
    /// One for each host of the URL, in order. The driver would wait for ever for a silent one.
    configs: Vec<Config>,
    /// The index of the host that the last call of `connect` has selected.
    selected_index: AtomicUsize,
    tls: MakeRustlsConnect,
}

impl PostgresqlServer {
    /// TLS always verifies the server against `roots_pem`, or else the Mozilla roots. Without
    /// `sslmode`, it is required unless the server is on this host.
    pub fn parse_url(url: &str, roots_pem: Option<&[u8]>) -> Result<Self> {
        let mut config = parse_config(url)?;
        if config.get_ssl_mode() == SslMode::Prefer {
            let is_local = config.get_hosts().iter().all(is_local_host)
                && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
            config.ssl_mode(if is_local { SslMode::Disable } else { SslMode::Require });
        }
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
        let tls = MakeRustlsConnect::new(builder.with_no_client_auth());
        let host_count = config.get_hosts().len().max(config.get_hostaddrs().len()).max(1);
        let configs = (0..host_count).map(|index| select_host(&config, index)).collect();
        Ok(Self { configs, selected_index: AtomicUsize::new(0), tls })
    }

    /// Connects to the first host that answers.
    pub async fn connect(&self) -> Result<PostgresqlDatabase> {
        let mut errors = Vec::new();
        for (index, config) in self.configs.iter().enumerate() {
            match self.connect_host(config).await {
                Ok(database) => {
                    self.selected_index.store(index, Ordering::Relaxed);
                    return Ok(database);
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        Err(anyhow!(errors.join("; ")))
    }

    /// Starts a read at the host that gets the writes.
    pub async fn open_snapshot(&self) -> Result<PostgresqlDatabase> {
        let database =
            self.connect_host(&self.configs[self.selected_index.load(Ordering::Relaxed)]).await?;
        database.0.batch_execute(SNAPSHOT_START).await?;
        Ok(database)
    }

    async fn connect_host(&self, config: &Config) -> Result<PostgresqlDatabase> {
        let timeout = *config.get_connect_timeout().unwrap_or(&CONNECT_TIMEOUT);
        let attempt = tokio::time::timeout(timeout, config.connect(self.tls.clone()));
        let (client, connection) = attempt.await.context("PostgreSQL does not answer")??;
        // It ends with the client, whose calls report its errors.
        tokio::spawn(connection);
        client.batch_execute(SESSION_SETTINGS).await?;
        Ok(PostgresqlDatabase(client))
    }
}

/// An error holds no part of `url`, because an unescaped password can end up in any field.
fn parse_config(url: &str) -> Result<Config> {
    const ADVICE: &str = "it is not a PostgreSQL URL with known parameters; percent-encode each of @ : / ? # % in the user and the password";
    // The driver ends the password at the first `@`, and would look the rest up as a host.
    ensure!(!url.contains("://") || url.matches('@').count() <= 1, ADVICE);
    // The driver lacks these modes, and its `require` verifies as much here.
    let url = url
        .replace("sslmode=verify-full", "sslmode=require")
        .replace("sslmode=verify-ca", "sslmode=require");
    url.parse().ok().context(ADVICE)
}

/// Returns `config` with only its host at `index`.
fn select_host(config: &Config, index: usize) -> Config {
    let mut selected = Config::new();
    config.get_hosts().get(index).map(|host| match host {
        Host::Tcp(name) => selected.host(name),
        Host::Unix(path) => selected.host_path(path),
    });
    config.get_hostaddrs().get(index).map(|&address| selected.hostaddr(address));
    config.get_ports().get(index).or(config.get_ports().first()).map(|&port| selected.port(port));
    config.get_user().map(|user| selected.user(user));
    config.get_password().map(|password| selected.password(password));
    config.get_dbname().map(|name| selected.dbname(name));
    config.get_options().map(|options| selected.options(options));
    config.get_application_name().map(|name| selected.application_name(name));
    config.get_connect_timeout().map(|&timeout| selected.connect_timeout(timeout));
    selected.ssl_mode(config.get_ssl_mode()).ssl_negotiation(config.get_ssl_negotiation());
    selected
        .target_session_attrs(config.get_target_session_attrs())
        .channel_binding(config.get_channel_binding());
    selected.tcp_user_timeout(SILENCE_TIMEOUT).keepalives_idle(SILENCE_TIMEOUT);
    selected
}

fn is_local_host(host: &Host) -> bool {
    match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|a: IpAddr| a.is_loopback())
        }
        Host::Unix(_) => true,
    }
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
            ("postgresql://127.0.0.1/mirror?sslmode=verify-full", SslMode::Require),
            ("postgresql://127.0.0.1/mirror", SslMode::Disable),
            ("postgresql:///mirror?host=/run/postgresql", SslMode::Disable),
        ] {
            let server = PostgresqlServer::parse_url(url, None).unwrap();
            assert_eq!(server.configs[0].get_ssl_mode(), expected, "{url}");
        }
    }

    #[test]
    fn error_holds_no_part_of_the_password() {
        for url in [
            "postgresql://user:a@secret@db.example/mirror",
            "postgresql://user:a@b?secret=1",
            "host=db.example password=a secret=b",
        ] {
            let error = PostgresqlServer::parse_url(url, None).err().unwrap();
            assert!(!format!("{error:?}").contains("secret"), "{error:?}");
        }
    }
}
