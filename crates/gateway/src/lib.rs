//! `hinterland gateway`: a JSON API that a member runs beside its own systems. It holds the trading
//! key and verifies every answer of the network. `docs/reference/gateway.md` describes its use.

mod api;
mod data_directory;
mod mirror;
mod outbox;
mod restore;
mod server;
mod sqlite;
mod sqlite_wal;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hinterland_api::{TlsFiles, TlsServer};
use hinterland_client::{ChainReader, Client, ClientOptions, ConfigError, Credentials};
use hinterland_provisioning::files::read_file;
use hinterland_types::{Chain, Name, SigningKey};

use self::data_directory::{DataDirectory, TABLES_FILE_NAME};
use self::mirror::{DatabaseLocation, Mirror, PostgresqlServer, Scope};
use self::outbox::Outbox;

const CONNECT_RETRY_DELAY: Duration = Duration::from_secs(1);
const CONTRADICTION_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct GatewayOptions {
    /// The directory of the outbox, the tokens and the SQLite tables. It is created if it is absent
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: PathBuf,
    /// The address of the API, which needs --tls-certificate unless it is on loopback. Port 0 selects a free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8400")]
    pub listen: SocketAddr,
    /// The API's PEM certificate chain, starting with its own certificate. A renewed file is read without a restart
    #[arg(long, value_name = "FILE", requires = "tls_private_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_private_key: Option<PathBuf>,
    /// Each token's requests beyond this rate get status 429
    #[arg(long, value_name = "N", default_value = "10000")]
    pub max_requests_per_s: NonZeroU32,
    /// The PostgreSQL database of the SQL tables, such as postgresql://USER:PASSWORD@HOST/NAME
    /// [default: the SQLite file DIRECTORY/ledger.sqlite]
    #[arg(long, value_name = "URL", env = "HINTERLAND_DATABASE", hide_env_values = true)]
    pub database: Option<String>,
    /// The PEM certificates that the database's certificate must chain to [default: the Mozilla roots]
    #[arg(long, value_name = "FILE", requires = "database")]
    pub database_tls_roots: Option<PathBuf>,
}

impl GatewayOptions {
    fn load_tls_server(&self) -> Result<Option<TlsServer>> {
        let paths = self.tls_certificate.clone().zip(self.tls_private_key.clone());
        let Some((certificate_file, private_key_file)) = paths else {
            ensure!(
                self.listen.ip().to_canonical().is_loopback(),
                "--listen {} is not a loopback address, so the tokens need --tls-certificate and --tls-private-key",
                self.listen
            );
            return Ok(None);
        };
        let server = TlsServer::new(&TlsFiles { certificate_file, private_key_file });
        server.map(Some).context("cannot use --tls-certificate and --tls-private-key")
    }

    fn locate_database(&self) -> Result<DatabaseLocation> {
        let Some(url) = &self.database else {
            return Ok(DatabaseLocation::Sqlite(self.data_dir.join(TABLES_FILE_NAME)));
        };
        let roots_pem = self.database_tls_roots.as_deref().map(read_file).transpose()?;
        let server = PostgresqlServer::parse_url(url, roots_pem.as_deref());
        Ok(DatabaseLocation::Postgresql(Box::new(server.context("cannot use --database")?)))
    }
}

pub struct Member {
    pub chain: Arc<Chain>,
    pub name: Name,
    pub key: SigningKey,
}

/// Serves until an error that needs the member's attention. Cancelling it loses nothing.
/// `report_address` gets the URL scheme and the address once the gateway accepts requests.
pub async fn run_gateway(
    options: GatewayOptions,
    member: Member,
    client_options: ClientOptions,
    report_address: impl FnOnce(&'static str, SocketAddr) -> Result<()>,
) -> Result<()> {
    // The migration library would log each connection to a database.
    log::set_max_level(log::LevelFilter::Warn);
    let database = options.locate_database()?;
    let tls = options.load_tls_server()?.map(Arc::new);
    let directory = DataDirectory::open(&options.data_dir)?;
    let name = member.name;
    let (reader, client) = loop {
        match connect_member(&member, &client_options).await {
            Err(ConfigError::Unreachable(error)) if is_transient(&error) => {
                tracing::warn!("the gateway waits for the network: {error}");
                tokio::time::sleep(CONNECT_RETRY_DELAY).await;
            }
            result => break result?,
        }
    };
    let (outbox, outbox_exit) = match &client {
        Some(client) => Some(Outbox::open(&directory.get_outbox_path(), client, name).await?),
        None => None,
    }
    .unzip();
    let scope = if client.is_some() { Scope::Participant(name) } else { Scope::AllParticipants };
    let mirror = Arc::new(Mirror::new(database, reader.clone(), name, scope));
    let mut mirror_task = tokio::task::JoinSet::new();
    mirror_task.spawn(mirror.clone().run());
    let state = api::GatewayState::new(name, reader.clone(), outbox, mirror, options.data_dir);
    let router = api::create_router(state, directory.tokens.clone(), options.max_requests_per_s);
    let listener = server::bind_listener(options.listen)
        .with_context(|| format!("cannot listen on {}", options.listen))?;
    report_address(if tls.is_some() { "https" } else { "http" }, listener.local_addr()?)?;
    tokio::select! {
        biased;
        contradiction = wait_for_contradiction(&reader) => Err(contradiction),
        Some(cause) = async { Some(client.as_ref()?.wait_until_stopped().await) } => {
            reader.find_contradiction().map_or(Ok(()), Err)?;
            bail!(cause)
        }
        Some(result) = async { Some(outbox_exit?.await) } => result?.context("the outbox has failed"),
        Some(error) = mirror_task.join_next() => Err(error?),
        result = server::serve_connections(listener, tls.clone(), router) => result,
        Some(never) = async { Some(tls?.watch_files().await) } => match never {},
    }
}

fn is_transient(error: &hinterland_client::ReadError) -> bool {
    error.kind != hinterland_client::ReadErrorKind::Contradiction
}

/// An auditor or an operator gets no client.
async fn connect_member(
    Member { chain, name, key }: &Member,
    options: &ClientOptions,
) -> Result<(ChainReader, Option<Client>), ConfigError> {
    // The outbox limits the submissions, and keeps those that wait for quota. It checks their ids itself.
    let options = ClientOptions {
        max_queued_bytes: usize::MAX,
        quota_timeout: Duration::MAX,
        allow_id_reuse: true,
        ..options.clone()
    };
    match Client::connect(chain.clone(), *name, key.clone(), options.clone()).await {
        Ok(client) => Ok((client.reader().clone(), Some(client))),
        Err(ConfigError::NotParticipant { .. }) => {
            let credentials = Credentials::Key { name: *name, key: key.clone() };
            Ok((ChainReader::connect(chain.clone(), credentials, &options).await?, None))
        }
        Err(error) => Err(error),
    }
}

async fn wait_for_contradiction(reader: &ChainReader) -> anyhow::Error {
    loop {
        if let Some(contradiction) = reader.find_contradiction() {
            return contradiction.into();
        }
        tokio::time::sleep(CONTRADICTION_POLL_INTERVAL).await;
    }
}
