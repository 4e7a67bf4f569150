//! The reader and the client of one connection. Each starts with the first call that needs it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hinterland_client::{ChainReader, Client, ClientOptions, Credentials, SubmitError};
use hinterland_types::{Chain, EpochProof, Genesis, Height, Name, NodeId, SigningKey};
use serde::Deserialize;
use tokio::sync::OnceCell;

use crate::diagnostics::NodeErrors;
use crate::failure::{Exception, Failure};

#[derive(Deserialize)]
pub struct SessionConfig {
    genesis: Genesis,
    epoch_proofs: Vec<Arc<EpochProof>>,
    name: Name,
    signing_key: SigningKey,
    endpoints: BTreeMap<NodeId, String>,
    tls_roots_pem: String,
    read_timeout_ms: u64,
    verified_height: Height,
}

pub struct Session {
    pub node_errors: Arc<NodeErrors>,
    config: SessionConfig,
    trust_file: Option<PathBuf>,
    options: ClientOptions,
    chain: OnceLock<Result<Arc<Chain>, Failure>>,
    reader: OnceLock<ChainReader>,
    client: OnceCell<Client>,
    has_read: AtomicBool,
}

impl Session {
    pub fn new(config: SessionConfig, trust_file: Option<PathBuf>) -> Self {
        let options = ClientOptions {
            endpoints: config.endpoints.clone(),
            tls_roots_pem: Some(config.tls_roots_pem.clone().into()),
            read_timeout: Duration::from_millis(config.read_timeout_ms),
            // The caller holds the trades anyway, and a call must queue all of them or none.
            max_queued_bytes: usize::MAX,
            ..ClientOptions::default()
        };
        let (node_errors, chain, reader, client, has_read) = Default::default();
        Self { node_errors, config, trust_file, options, chain, reader, client, has_read }
    }

    pub fn get_name(&self) -> Name {
        self.config.name
    }

    pub fn get_read_timeout(&self) -> Duration {
        self.options.read_timeout
    }

    pub fn find_reader(&self) -> Option<&ChainReader> {
        self.reader.get()
    }

    /// Concurrent first calls each connect, so that none waits for the timeouts of the others.
    pub async fn connect_reader(&self) -> Result<&ChainReader, Failure> {
        if let Some(reader) = self.reader.get() {
            return Ok(reader);
        }
        let SessionConfig { name, ref signing_key, verified_height, .. } = self.config;
        let chain = self.chain.get_or_init(|| self.create_chain()).clone()?;
        let credentials = Credentials::Key { name, key: signing_key.clone() };
        let reader = ChainReader::connect(chain, credentials, &self.options).await?;
        if verified_height > Height(0) {
            reader.set_min_height(verified_height);
        }
        Ok(self.reader.get_or_init(|| reader))
    }

    /// The first read includes every block that is final now, even if a submission has connected earlier.
    pub async fn prepare_read(&self) -> Result<&ChainReader, Failure> {
        let has_height =
            self.config.verified_height > Height(0) || self.has_read.load(Ordering::Relaxed);
        if let Some(reader) = self.reader.get().filter(|_| !has_height) {
            reader.synchronize_height().await?;
        }
        let reader = self.connect_reader().await?;
        self.has_read.store(true, Ordering::Relaxed);
        Ok(reader)
    }

    pub async fn connect_client(&self) -> Result<&Client, Failure> {
        let reader = self.connect_reader().await?.clone();
        let (name, key) = (self.config.name, self.config.signing_key.clone());
        let start_client = async || Client::from_reader(reader, name, key, &self.options);
        Ok(self.client.get_or_try_init(start_client).await?)
    }

    fn create_chain(&self) -> Result<Arc<Chain>, Failure> {
        let create_failure = |message| Failure::new(Exception::Verification, message);
        let chain = Chain::new(self.config.genesis.clone())
            .map_err(|error| create_failure(format!("invalid genesis file: {error}")))?
            .with_epochs(&self.config.epoch_proofs)
            .map_err(|error| create_failure(format!("invalid epoch proof: {error}")))?;
        Ok(Arc::new(match &self.trust_file {
            Some(path) => chain.with_trust_file(path.clone()),
            None => chain,
        }))
    }
}

/// A contradiction names the step that `SubmitError::ChainRestored` does not.
pub fn convert_submit_error(client: &Client, error: SubmitError) -> Failure {
    match client.reader().find_contradiction() {
        Some(contradiction) => Failure::new(Exception::Contradiction, contradiction),
        None => error.into(),
    }
}
