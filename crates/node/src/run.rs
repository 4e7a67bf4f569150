//! Starts a node's threads, and stops them again.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, mpsc};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use hinterland_api::{Api, ApiConfig, Limits, TlsFiles};
use hinterland_consensus::{
    Fault, FaultError, NodeSetup, PROTOCOL_VERSION, Protocol, Time, create_node,
};
use hinterland_history::{History, Retention};
use hinterland_network::{Network, NetworkConfig, PeerScope};
use hinterland_storage::Scrubber;
use hinterland_types::{Chain, EpochRegistry, NodeKeys, Nonce, Role};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::checkpoints::{CHECKPOINT_QUEUE_LENGTH, CheckpointThread, DiskSnapshotStore};
use crate::disk_meter::DiskMeter;
use crate::driver::{Clock, Dispatcher, Driver};
use crate::epoch_files::EpochWrite;
use crate::epochs::{EpochFollower, KeyLookup, poll_epoch_proofs};
use crate::execution::{Execution, StopSignal, run_verifications};
use crate::frame_admission::FrameAdmission;
use crate::handle::SharedHandle;
use crate::health::Monitor;
use crate::history_thread::{
    FinalState, HistoryGuard, HistoryQueue, HistoryThread, restore_pruned_height,
};
use crate::inbox::{Inbox, PeerHandler};
use crate::indexing::IndexThread;
use crate::known_epochs::load_known_epochs;
use crate::logging::schedule_exit;
use crate::metrics::Metrics;
use crate::outbound::{LANE_LIMITS, MessageSender};
use crate::recording::run_recorder;
use crate::reference_relay::{ReceivedReferences, ReferenceRelay};
use crate::restore::{Restored, restore_ledger};
use crate::runtimes::Runtimes;
use crate::scrubbing::ScrubThread;
use crate::serving::SyncServer;
use crate::storage::{StorageThread, WriteQueue};
use crate::watermark::EpochWatermark;
use crate::{NodeConfig, NodeError};

/// Covers the log, the trade index, checkpoints, the runtimes and the spare peer handshakes.
const STORAGE_DESCRIPTOR_COUNT: usize = 384;
/// Three lanes, and one connection that is in its handshake.
const DESCRIPTORS_PER_NODE: usize = 4;

/// How long the threads get to end after a signal. A process may end at any time without loss.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

/// A node's bound sockets.
pub struct Listeners {
    pub peer: TcpListener,
    pub api: TcpListener,
}

/// Runs a node on the calling thread, which must not belong to a Tokio runtime, until SIGTERM,
/// SIGINT or a storage failure. `fault` overrides the fault of `config`. The caller installs the
/// `tracing` subscriber.
pub fn run_node(config: &NodeConfig, fault: Option<Fault>) -> Result<(), NodeError> {
    raise_open_file_limit();
    let config = NodeConfig { fault: fault.or(config.fault), ..config.clone() };
    let peer = bind_listener("peer_listen_address", config.peer_listen_address)?;
    let api = bind_listener("api_listen_address", config.api_listen_address)?;
    let duplicate = |listener: &TcpListener| {
        listener.try_clone().map_err(NodeError::during("duplicate a socket"))
    };
    // This runtime outlives those of each run, so it also receives a signal between two runs.
    let signal_runtime =
        Builder::new_multi_thread().worker_threads(1).thread_name("signal").enable_io().build();
    let signal_runtime = signal_runtime.map_err(NodeError::during("start a runtime"))?;
    let mut signal_task = signal_runtime.spawn(wait_for_signal());
    loop {
        let listeners = Listeners { peer: duplicate(&peer)?, api: duplicate(&api)? };
        let shutdown = async { (&mut signal_task).await? };
        match run_node_until(&config, listeners, create_node, shutdown) {
            Err(error @ NodeError::RestartRequired { .. }) => tracing::warn!("{error}"),
            result => return result,
        }
    }
}

/// The signature of [`create_node`].
pub trait ProtocolFactory: FnOnce(NodeSetup, Option<Fault>, Time) -> ProtocolResult {}

impl<F: FnOnce(NodeSetup, Option<Fault>, Time) -> ProtocolResult> ProtocolFactory for F {}

type ProtocolResult = Result<Box<dyn Protocol>, FaultError>;

/// Runs a node on `listeners`, which are bound to the addresses of `config`, until `shutdown`
/// completes. Its threads have ended and its files are closed when this returns.
pub fn run_node_until(
    config: &NodeConfig,
    listeners: Listeners,
    create_protocol: impl ProtocolFactory,
    shutdown: impl Future<Output = io::Result<()>>,
) -> Result<(), NodeError> {
    let (chain, keys) = config.load_chain_and_keys()?;
    let chain = chain
        .with_min_network_delay(config.min_network_delay_ms.unwrap_or(1))
        .map_err(NodeError::WrongMinNetworkDelay)?;
    let chain = Arc::new(load_known_epochs(config, &chain)?);
    let runtimes =
        Runtimes::new(config.node.role, &chain).map_err(NodeError::during("start a runtime"))?;
    let metrics = Arc::new(Metrics::new());
    let handle = Arc::new(SharedHandle::new(&chain, config.node, metrics.clone()));
    let registry = EpochRegistry::new(chain.clone());
    let api = Api::new(registry.clone(), handle.clone(), create_api_config(config, &chain))?;
    start_api(&api, listeners.api, &runtimes).map_err(NodeError::during("serve the API"))?;
    let startup =
        Startup { config, chain, registry, keys, runtimes: &runtimes, metrics, handle, api };
    // Cancelling `run_threads` closes the queues of its threads, and the scope joins them.
    thread::scope(|scope| {
        runtimes.control.block_on(async {
            tokio::select! {
                biased;
                result = shutdown => result.map_err(NodeError::during("wait for a signal")),
                result = startup.run_threads(scope, listeners.peer, create_protocol) => result,
            }
        })
    })
}

/// What exists before the ledger is restored.
struct Startup<'a> {
    config: &'a NodeConfig,
    chain: Arc<Chain>,
    registry: EpochRegistry,
    keys: NodeKeys,
    runtimes: &'a Runtimes,
    metrics: Arc<Metrics>,
    handle: Arc<SharedHandle>,
    api: Api,
}

impl<'a> Startup<'a> {
    async fn run_threads(
        mut self,
        scope: &'a Scope<'a, '_>,
        peer_listener: TcpListener,
        create_protocol: impl ProtocolFactory,
    ) -> Result<(), NodeError> {
        let Restored { chain, keys, mut store, contents, executor, checkpoints, finalized } =
            self.restore_state(scope).await?;
        self.handle.health.set_imported_height(checkpoints.get_imported_height());
        self.registry.advance_to(chain.clone());
        let adopted = chain.adopt_network_delay(executor.get_view().directory().settings());
        (self.chain, self.keys) = (adopted.map_or(chain, Arc::new), keys);
        let (inbox, inputs) = Inbox::new();
        let (monitor, peer_events) = tokio::sync::mpsc::unbounded_channel();
        let admission = FrameAdmission::default();
        let references = ReceivedReferences::default();
        let record = contents.safety_record.as_ref();
        let (watermark, periodic_writer) =
            EpochWatermark::open(self.config, &self.chain, record, inbox.clone())?;
        let _stop_watermark_on_drop = periodic_writer.create_stop_guard();
        if self.config.node.role == Role::Validator {
            spawn_thread(scope, "watermark", move || periodic_writer.run_writes())?;
        }
        let handler = PeerHandler {
            inbox: inbox.clone(),
            monitor,
            metrics: self.metrics.clone(),
            admission: admission.clone(),
            references: references.clone(),
            keys: self.keys.clone(),
            key_files: self.config.get_key_files(),
            watermark: watermark.clone(),
        };
        let network = self.start_network(peer_listener, handler)?;
        let Self { config, chain, registry, keys, runtimes, metrics, handle, api } = self;
        api.restore(store.create_reader(), executor.get_view());
        let directory = executor.get_view().directory().clone();
        let submissions = handle.start_submissions(&network);
        let sender = MessageSender { network: network.clone(), metrics: metrics.clone() };
        let monitor = Monitor::new(registry.clone(), handle.clone(), api.clone(), sender.clone());
        let (writes, write_receiver) = WriteQueue::new(metrics.clone());
        let bulk_runtime = runtimes.bulk.handle().clone();
        let state = config.get_state_directory();
        let reader = store.create_reader();
        let sync_server =
            SyncServer::new(sender.clone(), reader, state.clone(), inbox.clone(), bulk_runtime);

        let key_files = config.get_key_files();
        key_files.update_key_file(&chain, &keys);
        let epochs = EpochFollower {
            current: EpochWrite {
                chain: chain.clone(),
                keys: Arc::new(keys.clone()),
                data_directory: config.data_directory.clone(),
                watermark,
                key_files,
                inbox: inbox.clone(),
                fork_height: None,
            },
            registry: registry.clone(),
            network,
            writes: writes.clone(),
            peer_scope: PeerScope::Empty,
            watermark_retry_at: Instant::now(),
            key_lookup: Some(KeyLookup::RetryAt(Instant::now())),
        };
        let mut poller = JoinSet::new();
        let poll = poll_epoch_proofs(
            registry.clone(),
            config.node,
            handle.clone(),
            api.clone(),
            inbox.clone(),
        );
        poller.spawn_on(poll, runtimes.bulk.handle());

        let relay = ReferenceRelay {
            api: api.clone(),
            store: store.create_reader(),
            handle: handle.clone(),
            sender: sender.clone(),
            received: references,
        };
        let mut relaying = JoinSet::new();
        relaying.spawn_on(relay.run_rounds(), runtimes.bulk.handle());

        let (checkpoint_jobs, checkpoint_receiver) = mpsc::sync_channel(CHECKPOINT_QUEUE_LENGTH);
        let covered_height = Arc::new(AtomicU64::new(0));
        let retention = Retention {
            block_count: config.history.retention_blocks,
            archives: config.history.archives.iter().copied().collect(),
        };
        restore_pruned_height(&mut store, &retention, &chain)?;
        let (history, history_receiver) = HistoryQueue::new();
        let _stop_history_on_drop = HistoryGuard(history.clone());
        let history_thread = HistoryThread {
            history: History::new(retention),
            final_state: FinalState::new(&executor.get_view()),
            log: store.create_reader(),
            state: state.clone(),
            epochs: registry,
            covered_height: covered_height.clone(),
            disk_meter: DiskMeter::new(config.data_directory.clone()),
            imported_index: None,
            started_at: Instant::now(),
            writes: writes.clone(),
            health: handle.health.clone(),
            inbox: inbox.clone(),
            metrics: metrics.clone(),
        };
        spawn_thread(scope, "history", move || history_thread.run_history(history_receiver))?;

        let checkpointing =
            CheckpointThread { writer: checkpoints, covered_height, inbox: inbox.clone() };
        spawn_thread(scope, "checkpoint", move || checkpointing.run_jobs(checkpoint_receiver))?;

        let (_stop_scrub_on_drop, stop) = StopSignal::new();
        let scrubbing = ScrubThread {
            scrubber: Scrubber::new(store.create_reader()),
            health: handle.health.clone(),
            is_archive: config.is_archive(),
            inbox: inbox.clone(),
            metrics: metrics.clone(),
            stop,
        };
        spawn_thread(scope, "scrub", move || scrubbing.run_passes())?;

        let (_stop_indexing_on_drop, stop) = StopSignal::new();
        let indexing = IndexThread {
            api: api.clone(),
            directory: config.data_directory.join("members"),
            is_archive: config.is_archive(),
            health: handle.health.clone(),
            stop,
        };
        spawn_thread(scope, "member-index", move || indexing.run_indexer())?;

        let (_stop_recording_on_drop, stop) = StopSignal::new();
        let recorder = api.create_recorder(&config.data_directory.join("identities"));
        if matches!(config.node.role, Role::Producer | Role::Archive) {
            spawn_thread(scope, "identity-record", move || run_recorder(&recorder, &stop))?;
        }

        let storage = StorageThread {
            store,
            api: api.clone(),
            checkpoint_jobs,
            history: history.clone(),
            health: handle.health.clone(),
            inbox: inbox.clone(),
            metrics: metrics.clone(),
        };
        spawn_thread(scope, "storage", move || storage.run_writes(write_receiver))?;

        let (verifications, verification_receiver) = mpsc::channel();
        let verifier_inbox = inbox.clone();
        spawn_thread(scope, "verifier", move || {
            run_verifications(verification_receiver, &verifier_inbox)
        })?;

        let (jobs, job_receiver) = mpsc::channel();
        let (_stop_on_drop, stop) = StopSignal::new();
        let execution = Execution {
            executor: executor.into(),
            api,
            fault: config.fault,
            inbox,
            writes: writes.clone(),
            metrics: metrics.clone(),
        };
        let snapshots = DiskSnapshotStore { state, writer: None };
        spawn_thread(scope, "executor", move || execution.run_jobs(job_receiver, snapshots, stop))?;

        // A validator that has an outdated watermark too learns of its epoch before it has any peer.
        if config.node.role == Role::Validator {
            epochs.wait_for_proofs().await;
        }
        let setup = NodeSetup {
            chain: chain.clone(),
            node: config.node,
            regions: Arc::new(config.regions.clone()),
            keys,
            compresses_runs: true,
            is_rolled_back: epochs.current.watermark.is_rolled_back(),
            recovery_nonce: Nonce(rand::random()),
            finalized,
            directory,
            safety_record: contents.safety_record,
            unfinalized_blocks: contents.unfinalized_blocks,
            snapshot_threshold: (!config.is_archive())
                .then_some(config.history.snapshot_threshold_blocks),
        };
        let clock = Clock::start(handle.health.clone());
        let protocol = create_protocol(setup, config.fault, clock.read_time())?;
        let (block_timer, replies) = Default::default();
        let dispatcher = Dispatcher {
            sender,
            admission,
            sync_server,
            history,
            epochs,
            jobs,
            verifications,
            writes,
            metrics,
            block_timer,
            replies,
        };
        let driver = Driver { protocol, clock, dispatcher, handle };
        let mut monitoring = JoinSet::new();
        monitoring.spawn(monitor.run_heartbeats(peer_events));
        driver.run_protocol(inputs, submissions).await.map(|never| match never {})
    }

    /// Restores on another thread, so that this one can receive a signal.
    async fn restore_state(&self, scope: &'a Scope<'a, '_>) -> Result<Restored, NodeError> {
        let config = self.config;
        let chain = self.chain.clone();
        let keys = self.keys.clone();
        let runtime = self.runtimes.bulk.handle();
        let (_stop_on_drop, stop) = StopSignal::new();
        let (sender, receiver) = oneshot::channel();
        spawn_thread(scope, "restore", move || {
            if let Some(result) = restore_ledger(config, &chain, keys, runtime, &stop).transpose() {
                let _ = sender.send(result);
            }
        })?;
        receiver.await.expect("only cancelling this future stops the restore")
    }

    fn start_network(
        &self,
        listener: TcpListener,
        handler: PeerHandler,
    ) -> Result<Arc<Network>, NodeError> {
        let config = NetworkConfig {
            chain: self.chain.clone(),
            regions: Arc::new(self.config.regions.clone()),
            node: self.config.node,
            network_key: self.keys.network_key.clone(),
            // The protocol connects to its peers at its first event.
            peer_scope: PeerScope::Empty,
            protocol_version: PROTOCOL_VERSION,
            limits: LANE_LIMITS,
            runtimes: self.runtimes.get_lane_handles(),
        };
        let network = Network::start(config, listener, Arc::new(handler));
        network.map(Arc::new).map_err(NodeError::during("accept peers"))
    }
}

fn create_api_config(config: &NodeConfig, chain: &Chain) -> ApiConfig {
    let tls = config.api_tls.clone().map(|files| TlsFiles {
        certificate_file: files.certificate_file,
        private_key_file: files.key_file,
    });
    let falsify_reads = config.fault == Some(Fault::Invalid) && config.node.role == Role::Validator;
    let mut limits = Limits::default();
    limits.max_connections = limits.max_connections.min(count_api_descriptors(chain));
    tracing::info!(limits.max_connections, "limiting the API's connections");
    ApiConfig { tls, falsify_reads, limits }
}

/// Returns the file descriptors that clients may use, so that storage and peers never lack one.
fn count_api_descriptors(chain: &Chain) -> usize {
    let (limit, _) = getrlimit(Resource::RLIMIT_NOFILE).expect("RLIMIT_NOFILE is a valid resource");
    let limit = usize::try_from(limit).unwrap_or(usize::MAX);
    let node_count: usize = Role::ALL.into_iter().map(|role| chain.count_nodes(role)).sum();
    // The proportional part is for the nodes of later epochs.
    let reserved_count = STORAGE_DESCRIPTOR_COUNT + DESCRIPTORS_PER_NODE * node_count + limit / 8;
    limit.saturating_sub(reserved_count).max(limit / 8)
}

fn start_api(api: &Api, listener: TcpListener, runtimes: &Runtimes) -> io::Result<()> {
    let listener = hinterland_network::register_listener(listener, runtimes.api.handle())?;
    runtimes.api.spawn(api.clone().serve(listener));
    Ok(())
}

pub(crate) fn spawn_thread<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    run_thread: impl FnOnce() + Send + 'scope,
) -> Result<(), NodeError> {
    let spawned = thread::Builder::new().name(name.into()).spawn_scoped(scope, run_thread);
    spawned.map(drop).map_err(NodeError::during("start a thread"))
}

fn bind_listener(field: &'static str, address: SocketAddr) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address).map_err(|cause| NodeError::Listen { field, address, cause })
}

async fn wait_for_signal() -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        _ = terminate.recv() => tracing::info!("stopping on SIGTERM"),
        _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
    }
    schedule_exit(SHUTDOWN_TIMEOUT, 1);
    Ok(())
}

/// A producer has three sockets per node, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let limits = getrlimit(Resource::RLIMIT_NOFILE);
    if let Err(error) = limits.and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard))
    {
        tracing::warn!(%error, "cannot raise RLIMIT_NOFILE to its hard limit");
    }
}
