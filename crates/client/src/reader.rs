//! Verified reads.

mod current_height;
mod download;
mod history;
mod monitoring;
mod search;
mod status_pacer;
mod trades;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hinterland_api_types::{AccountResponse, BlockResponse, PositionsResponse, ResultsRequest};
use hinterland_types::{
    Account, BlockHeader, Chain, Directory, EpochRegistry, FinalityProof, Height, Name, NodeId,
    Position, ProofError, ProvenResults, Role, SigningKey, Timestamp, Token, VerifiedResults,
};
use rand::seq::SliceRandom;
use tokio::sync::{Notify, OnceCell};

pub use self::download::*;
pub use self::history::*;
pub use self::search::MIN_ARCHIVE_COUNT;
pub(crate) use self::search::ResultSearch;
pub use self::trades::*;
use crate::clock::{ChainClock, Now, get_slot_time};
use crate::failover::{Answer, get_error_kind, query_nodes};
use crate::feed::FeedProgress;
use crate::limits::{JsonResponse, get_max_positions_bytes, get_max_results_bytes};
use crate::transport::{NodeError, Payload, Transport, read_body};
use crate::{ClientOptions, ConfigError, ReadError};

const TOKEN_LIFETIME: Duration = Duration::from_secs(300);

/// What authorises reads of private data.
pub enum Credentials {
    /// A participant's or an auditor's key, with which short-lived tokens are signed.
    Key {
        name: Name,
        key: SigningKey,
    },
    Token(Token),
    /// Only public data can be read.
    Anonymous,
}

/// A value that is proven against the final block at `height`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Verified<T> {
    pub height: Height,
    pub value: T,
}

/// Verified reads with failover across nodes. The height of its answers never decreases.
#[derive(Clone)]
pub struct ChainReader(Arc<ReaderState>);

struct ReaderState {
    epochs: EpochRegistry,
    credentials: Credentials,
    transport: Transport,
    read_timeout: Duration,
    verified_height: AtomicU64,
    /// The timestamp of the highest verified header.
    latest_block_time_ms: AtomicU64,
    /// By how much the system clock was ahead of the validators' median at the latest synchronization.
    clock_lead_ms: AtomicU64,
    /// The number of downloads that a status request's timeout has ended.
    probe_failure_count: AtomicU32,
    /// Whether the latest round of status requests was fast enough to need no pacing.
    is_link_fast: AtomicBool,
    has_min_height: AtomicBool,
    /// Whether an answer without a proof may have been above `verified_height`.
    has_unproven_height: AtomicBool,
    /// Lets concurrent first reads share one synchronization.
    is_synchronized: OnceCell<()>,
    /// When a read last ended a synchronization, with or without success.
    refreshed_at: tokio::sync::Mutex<Option<tokio::time::Instant>>,
    /// Held by a search's request to a node that has timed out.
    search_retry_lock: tokio::sync::Mutex<()>,
    /// The index of the validator that is asked first.
    preferred_index: AtomicUsize,
    clock: Mutex<ChainClock>,
    /// That of the client that owns this reader, if one does.
    feed_progress: FeedProgress,
    /// The latest verified directory, with its height.
    directory: Mutex<(Height, Arc<Directory>)>,
}

impl ChainReader {
    /// Checks a key against the genesis file, without a network.
    pub fn new(
        chain: Arc<Chain>,
        credentials: Credentials,
        options: &ClientOptions,
    ) -> Result<Self, ConfigError> {
        let reader = Self::new_unchecked(chain, credentials, options)?;
        reader.check_credentials().map(|()| reader)
    }

    pub(crate) fn new_unchecked(
        chain: Arc<Chain>,
        credentials: Credentials,
        options: &ClientOptions,
    ) -> Result<Self, ConfigError> {
        let epochs = EpochRegistry::new(chain.clone());
        Ok(Self(Arc::new(ReaderState {
            transport: Transport::new(epochs.clone(), options)?,
            directory: Mutex::new((Height(0), chain.genesis_directory().clone())),
            epochs,
            credentials,
            read_timeout: options.read_timeout,
            verified_height: AtomicU64::new(0),
            latest_block_time_ms: AtomicU64::new(0),
            clock_lead_ms: AtomicU64::new(0),
            probe_failure_count: AtomicU32::new(0),
            is_link_fast: AtomicBool::new(false),
            has_min_height: AtomicBool::new(false),
            has_unproven_height: AtomicBool::new(false),
            is_synchronized: OnceCell::new(),
            refreshed_at: Default::default(),
            search_retry_lock: Default::default(),
            preferred_index: AtomicUsize::new(rand::random::<u16>().into()),
            clock: ChainClock::new(chain.parameters().block_interval()).into(),
            feed_progress: FeedProgress::new(),
        })))
    }

    /// Returns the highest height whose finality has been verified.
    pub fn get_verified_height(&self) -> Height {
        Height(self.0.verified_height.load(Ordering::Relaxed))
    }

    /// Makes later reads answer at or above `height`, which the caller has verified elsewhere.
    pub fn raise_verified_height(&self, height: Height) {
        self.0.verified_height.fetch_max(height.0, Ordering::Relaxed);
    }

    pub async fn get_account(&self, participant: Name) -> Result<Verified<Account>, ReadError> {
        let verify = |response: AccountResponse, min_height| {
            let header = self.verify_account_header(&response, participant, min_height)?;
            response.proof.verify_account(header, &response.account)?;
            Ok(Verified { height: header.height, value: response.account })
        };
        self.read_json(&format!("/v1/accounts/{participant}"), verify).await
    }

    /// Returns the participant's nonzero positions.
    pub async fn get_positions(
        &self,
        participant: Name,
    ) -> Result<Verified<Vec<Position>>, ReadError> {
        let min_height = self.select_min_height().await?;
        let path = format!("/v1/accounts/{participant}/positions");
        let query = async |node| {
            // The directory names the zones, whose number also limits the response.
            let directory = self.fetch_node_directory(node, min_height).await?;
            let max_bytes = get_max_positions_bytes(&self.chain(), directory.zones().len());
            let path = format!("{path}?min_height={min_height}");
            let token = self.create_token();
            let body =
                self.transport().send_request(node, &path, token.as_ref(), Payload::None).await?;
            let PositionsResponse { proven_account: response, positions } =
                serde_json::from_slice(&read_body(body, max_bytes).await?)
                    .map_err(NodeError::from_malformed)?;
            let header = self.verify_account_header(&response, participant, min_height)?;
            response.proof.verify_positions(&directory, header, &response.account, &positions)?;
            Ok(Verified { height: header.height, value: positions })
        };
        convert_answer(&path, self.query_read_nodes(query).await)
    }

    /// Returns the header of the final block at `height`.
    pub async fn get_block(&self, height: Height) -> Result<BlockHeader, ReadError> {
        let verify = |response, _| self.verify_block(&response, height);
        let path = format!("/v1/blocks/{height}");
        let min_height = self.refresh_height().await;
        // Only the absence of a block depends on the current height.
        if !self.has_min_height()
            && let (_, Ok(header)) = self.query_json_from(min_height, &path, verify).await
        {
            return Ok(header);
        }
        self.read_json(&path, verify).await
    }

    /// Returns the chain in the latest epoch that this reader has verified.
    pub fn chain(&self) -> Arc<Chain> {
        self.0.epochs.get_chain()
    }

    pub fn epochs(&self) -> &EpochRegistry {
        &self.0.epochs
    }

    /// Returns the latest directory that this reader has verified, or that of genesis.
    pub fn get_directory(&self) -> Arc<Directory> {
        self.get_verified_directory().value
    }

    /// Like [`ChainReader::get_directory`], with the height at which it was proven.
    pub fn get_verified_directory(&self) -> Verified<Arc<Directory>> {
        let (height, value) =
            self.0.directory.lock().expect("no holder of the directory panics").clone();
        Verified { height, value }
    }

    pub(crate) fn update_directory(&self, height: Height, directory: Directory) {
        let mut latest = self.0.directory.lock().expect("no holder of the directory panics");
        if height > latest.0 {
            *latest = (height, Arc::new(directory));
        }
    }

    /// Checks the key against the latest verified directory.
    pub(crate) fn check_credentials(&self) -> Result<(), ConfigError> {
        let &Credentials::Key { name, ref key } = &self.0.credentials else { return Ok(()) };
        match self.get_directory().find_member_key(name) {
            None => Err(ConfigError::UnknownMember { name }),
            Some(expected) if expected != key.public_key() => Err(ConfigError::WrongKey { name }),
            Some(_) => Ok(()),
        }
    }

    pub(crate) fn credentials(&self) -> &Credentials {
        &self.0.credentials
    }

    pub(crate) fn transport(&self) -> &Transport {
        &self.0.transport
    }

    pub(crate) fn feed_progress(&self) -> &FeedProgress {
        &self.0.feed_progress
    }

    pub(crate) fn read_clock(&self) -> Now {
        self.lock_clock().read()
    }

    /// Records a header whose finality has been verified.
    pub(crate) fn observe_header(&self, header: &BlockHeader) {
        self.raise_verified_height(header.height);
        let slot_time = get_slot_time(&self.chain(), header.slot);
        self.0.latest_block_time_ms.fetch_max(slot_time.as_millis() as u64, Ordering::Relaxed);
        self.lock_clock().observe_block(Instant::now(), slot_time);
    }

    pub(crate) fn create_token(&self) -> Option<Token> {
        match &self.0.credentials {
            Credentials::Key { name, key } => {
                Some(Token::sign(&self.chain(), key, *name, self.get_token_expiry()))
            }
            Credentials::Token(token) => Some(token.clone()),
            Credentials::Anonymous => None,
        }
    }

    fn get_token_expiry(&self) -> Timestamp {
        let clock_lead_ms = self.0.clock_lead_ms.load(Ordering::Relaxed);
        let system_time = Timestamp(Timestamp::now().0.saturating_sub(clock_lead_ms));
        // After an old block the estimate is behind, and so may the system clock be.
        system_time.max(Timestamp(0) + self.read_clock().estimate) + TOKEN_LIFETIME
    }

    /// Returns the verified header of the block that `node` claims to be its latest.
    pub(crate) async fn fetch_latest_header(&self, node: NodeId) -> Result<BlockHeader, NodeError> {
        let height = self.fetch_status(node).await?.status.finalized_height;
        self.fetch_header(node, height).await
    }

    async fn fetch_header(&self, node: NodeId, height: Height) -> Result<BlockHeader, NodeError> {
        let path = format!("/v1/blocks/{height}");
        self.verify_block(&self.transport().get_json(node, &path, None).await?, height)
    }

    /// Returns exactly the results that `request` names, whose indexes are strictly increasing.
    pub(crate) async fn fetch_results(&self, request: &ResultsRequest) -> Answer<VerifiedResults> {
        const PATH: &str = "/v1/results";
        let max_bytes = get_max_results_bytes(request.leaf_indexes.len());
        let json = bytes::Bytes::from(serde_json::to_vec(request).expect("the request is JSON"));
        let query = async |node| {
            let token = self.create_token();
            let payload = Payload::Json(json.clone());
            let body = self.transport().send_request(node, PATH, token.as_ref(), payload).await?;
            let proven = borsh::from_slice::<ProvenResults>(&read_body(body, max_bytes).await?);
            let results = proven.map_err(NodeError::from_malformed)?.verify(&self.chain())?;
            ProofError::check_field("height", results.header().height, request.height)?;
            if !results.results().iter().map(|result| &result.leaf_index).eq(&request.leaf_indexes)
            {
                return Err(NodeError::from_malformed("the results differ from leaf_indexes"));
            }
            Ok(results)
        };
        self.query_read_nodes(query).await
    }

    pub(crate) async fn read_json<R: JsonResponse, T>(
        &self,
        path: &str,
        verify: impl Fn(R, Height) -> Result<T, NodeError>,
    ) -> Result<T, ReadError> {
        let min_height = self.select_min_height().await?;
        convert_answer(path, self.query_json_from(min_height, path, verify).await)
    }

    /// Applies `verify` to each node's response and `min_height`.
    pub(crate) async fn query_json_from<R: JsonResponse, T>(
        &self,
        min_height: Height,
        path: &str,
        verify: impl Fn(R, Height) -> Result<T, NodeError>,
    ) -> Answer<T> {
        let separator = if path.contains('?') { '&' } else { '?' };
        let path = &format!("{path}{separator}min_height={min_height}");
        let verify = &verify;
        let query = |node| async move {
            let token = if R::IS_PUBLIC { None } else { self.create_token() };
            let response = self.transport().get_json(node, path, token.as_ref());
            verify(response.await?, min_height)
        };
        self.query_read_nodes(query).await
    }

    /// The nodes refuse the expiry of a token if the client's clock is wrong, so this then learns the
    /// chain's time and repeats `query`, which signs another.
    async fn query_read_nodes<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        let has_wrong_expiry = |(_, result): &Answer<T>| {
            matches!(self.credentials(), Credentials::Key { .. })
                && result.as_ref().is_err_and(NodeError::is_caused_by_expiry)
        };
        let answer = self.query_preferred_nodes(&query).await;
        if !has_wrong_expiry(&answer) {
            return answer;
        }
        drop(answer);
        // The second query reports any failure.
        let _ = self.synchronize_height().await;
        match self.query_preferred_nodes(&query).await {
            answer if !has_wrong_expiry(&answer) => answer,
            // A retry succeeds once a quorum tells the time.
            (node, result) => (node, result.map_err(NodeError::from_transport)),
        }
    }

    async fn query_preferred_nodes<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        let roles = [Role::Validator, Role::Archive, Role::Producer];
        let first_index = self.get_preferred_index();
        let answer = self.query_roles(&roles, first_index, self.read_timeout(), query).await;
        self.0.preferred_index.store(answer.0.index.into(), Ordering::Relaxed);
        answer
    }

    fn get_preferred_index(&self) -> usize {
        self.0.preferred_index.load(Ordering::Relaxed)
    }

    /// Lists the nodes role by role, each starting at `first_index`. The rest are in random order,
    /// because nodes with adjacent indexes share a host or a region, and so fail together.
    pub(crate) fn list_nodes(&self, roles: &[Role], first_index: usize) -> Vec<NodeId> {
        let mut nodes = self.transport().list_nodes(roles, first_index);
        for role_nodes in nodes.chunk_by_mut(|a, b| a.role == b.role) {
            role_nodes[1..].shuffle(&mut rand::rng());
        }
        nodes
    }

    pub(crate) fn read_timeout(&self) -> Duration {
        self.0.read_timeout
    }

    /// Starts again with the new nodes whenever an answer reveals a later epoch. After a failed
    /// round, all known endpoints are asked for one.
    pub(crate) async fn query_roles<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        roles: &[Role],
        first_index: usize,
        total_timeout: Duration,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        loop {
            let chain = self.chain();
            let epoch_change = Notify::new();
            let nodes = self.list_nodes(roles, first_index);
            let failed_round = Notify::new();
            let request_count = AtomicUsize::new(0);
            let discover_epoch = async {
                while self.chain().epoch() == chain.epoch() {
                    failed_round.notified().await;
                    self.discover_epochs().await;
                }
            };
            let query_node = async |node| {
                if request_count.fetch_add(1, Ordering::Relaxed) >= nodes.len() {
                    failed_round.notify_one();
                }
                let result = query(node).await;
                if let Err(error) = &result {
                    self.follow_epochs(node, error).await;
                    if self.chain().epoch() > chain.epoch() {
                        epoch_change.notify_one();
                    }
                }
                result
            };
            let answer = tokio::select! {
                biased;
                () = epoch_change.notified() => continue,
                () = discover_epoch => continue,
                answer = query_nodes(&nodes, chain.fault_threshold(), total_timeout, query_node) => answer,
            };
            if answer.1.is_ok() || self.chain().epoch() == chain.epoch() {
                return answer;
            }
        }
    }

    fn verify_account_header<'a>(
        &self,
        response: &'a AccountResponse,
        participant: Name,
        min_height: Height,
    ) -> Result<&'a BlockHeader, NodeError> {
        ProofError::check_field("participant", response.account.participant, participant)?;
        let header = self.verify_finality(&response.finality_proof)?;
        check_min_height(header.height, min_height)?;
        Ok(header)
    }

    fn verify_block(
        &self,
        response: &BlockResponse,
        height: Height,
    ) -> Result<BlockHeader, NodeError> {
        let header = self.verify_finality(&response.finality_proof)?;
        ProofError::check_field("height", header.height, height)?;
        Ok(header.clone())
    }

    pub(crate) fn verify_finality<'a>(
        &self,
        proof: &'a FinalityProof,
    ) -> Result<&'a BlockHeader, ProofError> {
        proof.verify(&self.chain()).inspect(|header| self.observe_header(header))
    }

    fn lock_clock(&self) -> MutexGuard<'_, ChainClock> {
        self.0.clock.lock().expect("no holder of the clock panics")
    }
}

pub(crate) fn check_min_height(height: Height, min_height: Height) -> Result<(), NodeError> {
    if height < min_height {
        return Err(NodeError::Malformed(format!(
            "height {height} is below min_height {min_height}"
        )));
    }
    Ok(())
}

pub(crate) fn convert_answer<T>(path: &str, (node, result): Answer<T>) -> Result<T, ReadError> {
    result.map_err(|error| ReadError {
        path: path.to_owned(),
        node,
        kind: get_error_kind(&error),
        reason: error.to_string(),
    })
}
