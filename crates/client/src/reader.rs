//! The state that all verified reads share. Each submodule adds its calls to [`ChainReader`].

mod accounts;
mod blocks;
mod books;
mod cancellations;
mod current_height;
mod download;
mod earlier_results;
mod history;
mod house_feed;
mod monitoring;
mod own_terms;
mod payments;
mod query;
mod screening;
mod search;
mod settlements;
mod sources;
mod status_pacer;
mod trades;
mod trust;
mod trust_state;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use hinterland_client_core::clock::{ChainClock, Now, get_slot_time};
use hinterland_types::{
    BlockHeader, Chain, Directory, EpochRegistry, FinalityProof, Height, Name, NodeId, ProofError,
    SigningKey, Timestamp, Token,
};
use tokio::sync::OnceCell;

pub use self::accounts::*;
pub use self::books::*;
pub use self::cancellations::*;
pub use self::download::*;
pub(crate) use self::earlier_results::LookupMode;
use self::earlier_results::RecordNodes;
pub use self::history::*;
pub use self::house_feed::*;
pub(crate) use self::query::{check_min_height, convert_answer};
pub use self::screening::{Objection, Screener, ScreeningBacklog};
pub(crate) use self::search::ResultSearch;
pub use self::settlements::*;
pub use self::sources::*;
pub use self::trades::*;
use self::trust_state::ReaderTrust;
use crate::feed_progress::FeedProgress;
use crate::transport::Transport;
use crate::{ClientOptions, ConfigError};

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

impl Credentials {
    fn get_name(&self) -> Option<Name> {
        match self {
            Self::Key { name, .. } => Some(*name),
            Self::Token(token) => Some(token.subject()),
            Self::Anonymous => None,
        }
    }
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
    trust: ReaderTrust,
    credentials: Credentials,
    transport: Transport,
    read_timeout: Duration,
    allow_id_reuse: bool,
    record_nodes: RecordNodes,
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
    /// The node that has completed the latest search alone. The next search asks it first.
    search_node: std::sync::Mutex<Option<NodeId>>,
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
        let (trust, chain) = ReaderTrust::open(&chain)?;
        let epochs = EpochRegistry::new(chain.clone());
        Ok(Self(Arc::new(ReaderState {
            transport: Transport::new(epochs.clone(), options)?,
            directory: Mutex::new((Height(0), chain.genesis_directory().clone())),
            epochs,
            trust,
            credentials,
            read_timeout: options.read_timeout,
            allow_id_reuse: options.allow_id_reuse,
            record_nodes: RecordNodes::new(&chain),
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
            search_node: Default::default(),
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

    pub(crate) fn read_timeout(&self) -> Duration {
        self.0.read_timeout
    }

    pub(crate) fn allows_id_reuse(&self) -> bool {
        self.0.allow_id_reuse
    }

    pub(crate) fn transport(&self) -> &Transport {
        &self.0.transport
    }

    pub(crate) fn feed_progress(&self) -> &FeedProgress {
        &self.0.feed_progress
    }

    /// Returns a time that the chain has reached, or the system's time before the first block.
    pub fn get_chain_time(&self) -> Timestamp {
        Timestamp(0) + self.read_clock().lower_bound
    }

    pub(crate) fn read_clock(&self) -> Now {
        let system_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.lock_clock().read_at(Instant::now(), system_time)
    }

    /// Records a header whose finality has been verified.
    pub(crate) fn observe_header(&self, header: &BlockHeader) {
        self.record_trusted_header(header);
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

    pub(crate) fn get_token_expiry(&self) -> Timestamp {
        let clock_lead_ms = self.0.clock_lead_ms.load(Ordering::Relaxed);
        let system_time = Timestamp(Timestamp::now().0.saturating_sub(clock_lead_ms));
        // After an old block the estimate is behind, and so may the system clock be.
        system_time.max(Timestamp(0) + self.read_clock().estimate) + TOKEN_LIFETIME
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

#[cfg(test)]
mod tests {
    use hinterland_client_core::testing::{create_ledger, create_session, finalize_results};
    use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
    use hinterland_types::{Parameters, Slot};

    use super::*;
    use crate::mock_node::connect_to_mock;

    #[tokio::test]
    async fn reader_uses_the_system_clock_in_the_middle_of_a_long_slot() {
        let parameters = Parameters { block_interval_ms: 60_000, ..Default::default() };
        let genesis_time = Timestamp(Timestamp::now().0 - 80_000);
        let fixture =
            Fixture::new(&FixtureConfig { parameters, genesis_time, ..Default::default() });
        let session = (get_utility_name(0), create_session().id, false);
        let block =
            finalize_results(&fixture, &mut create_ledger(&fixture), (Slot(1), 0, 0), &[], session);
        let reader = connect_to_mock(fixture.chain.clone(), Duration::ZERO, |_| Vec::new()).await;
        reader.observe_header(block.finality_proof.header());
        let now = reader.read_clock();
        assert!(now.estimate >= now.lower_bound + Duration::from_secs(10), "{now:?}");
    }
}
