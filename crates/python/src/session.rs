//! The reader and the client of one connection. Each starts with the first call that needs it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hinterland_client::{ChainReader, Client, ClientOptions, Credentials, SubmitError};
use hinterland_types::{Chain, EpochProof, Genesis, Height, Name, NodeId, SigningKey};
use serde::Deserialize;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, timeout_at};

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
    allow_id_reuse: bool,
    verified_height: Height,
}

pub struct Session {
    pub node_errors: Arc<NodeErrors>,
    config: SessionConfig,
    trust_file: Option<PathBuf>,
    options: ClientOptions,
    chain: OnceLock<Result<Arc<Chain>, Failure>>,
    reader: OnceLock<ChainReader>,
    /// Held during an attempt to connect `reader`. It has the latest failure and its time.
    connect_failure: Mutex<Option<(Instant, Failure)>>,
    client: OnceCell<Client>,
    has_read: AtomicBool,
}

impl Session {
    pub fn new(config: SessionConfig, trust_file: Option<PathBuf>) -> Self {
        let options = ClientOptions {
            endpoints: config.endpoints.clone(),
            tls_roots_pem: Some(config.tls_roots_pem.clone().into()),
            read_timeout: Duration::from_millis(config.read_timeout_ms),
            allow_id_reuse: config.allow_id_reuse,
            // The caller holds the trades anyway, and a call must queue all of them or none.
            max_queued_bytes: usize::MAX,
            ..ClientOptions::default()
        };
        let (node_errors, chain, reader, connect_failure, client, has_read) = Default::default();
        Self {
            node_errors,
            config,
            trust_file,
            options,
            chain,
            reader,
            connect_failure,
            client,
            has_read,
        }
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

    /// Concurrent first calls share one attempt, because each needs descriptors. If it finds no node, a later
    /// call tries for the rest of its own timeout.
    pub async fn connect_reader(&self) -> Result<&ChainReader, Failure> {
        if let Some(reader) = self.reader.get() {
            return Ok(reader);
        }
        let started_at = Instant::now();
        let deadline = started_at + self.get_read_timeout();
        let (mut latest_failure, has_waited) = match self.connect_failure.try_lock() {
            Ok(guard) => (guard, false),
            Err(_) => (self.connect_failure.lock().await, true),
        };
        if let Some(reader) = self.reader.get() {
            return Ok(reader);
        }
        let failure = match latest_failure.clone() {
            Some((failed_at, failure)) if failed_at > started_at => failure,
            _ => Failure::new(Exception::Unavailable, "no node answered within read_timeout_s"),
        };
        let result = if !has_waited {
            self.create_reader().await
        } else if failure.is_unavailable() && Instant::now() < deadline {
            timeout_at(deadline, self.create_reader()).await.unwrap_or(Err(failure))
        } else {
            return Err(failure);
        };
        *latest_failure = result.as_ref().err().map(|failure| (Instant::now(), failure.clone()));
        result
    }

    async fn create_reader(&self) -> Result<&ChainReader, Failure> {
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
