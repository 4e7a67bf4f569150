//! Runs a node as a process: its sockets, runtimes, signals and limits.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use hinterland_api::{Api, ApiConfig, Limits, TlsFiles};
use hinterland_consensus::{Fault, FaultError, NodeSetup, Protocol, Time, create_node};
use hinterland_types::{Chain, EpochRegistry, NodeKeys, Role};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::handle::SharedHandle;
use crate::health::SYSTEM_CLOCK;
use crate::known_epochs::load_known_epochs;
use crate::logging::schedule_exit;
use crate::metrics::Metrics;
use crate::releases::{Predecessor, check_data_release, select_release};
use crate::runtimes::Runtimes;
use crate::startup::Startup;
use crate::{NodeConfig, NodeError, ObjectStoreConfig};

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
    start_staged_release(&config)?;
    let peer = bind_listener("peer_listen_address", config.peer_listen_address)?;
    let api = bind_listener("api_listen_address", config.api_listen_address)?;
    let duplicate = |listener: &TcpListener| {
        listener.try_clone().map_err(NodeError::wrap_io_error("duplicate a socket"))
    };
    // This runtime outlives those of each run, so it also receives a signal between two runs.
    let signal_runtime =
        Builder::new_multi_thread().worker_threads(1).thread_name("signal").enable_io().build();
    let signal_runtime = signal_runtime.map_err(NodeError::wrap_io_error("start a runtime"))?;
    let confirmations = {
        let _guard = signal_runtime.enter();
        signal(SignalKind::user_defined1()).map_err(NodeError::wrap_io_error("handle SIGUSR1"))?
    };
    signal_runtime.spawn(confirm_clock_steps(confirmations));
    let mut signal_task = signal_runtime.spawn(wait_for_signal());
    loop {
        let listeners = Listeners { peer: duplicate(&peer)?, api: duplicate(&api)? };
        let shutdown = async { (&mut signal_task).await? };
        match run_node_until(&config, listeners, create_node, shutdown) {
            Err(error @ NodeError::RestartRequired { .. }) => tracing::warn!("{error}"),
            result => return result,
        }
        start_staged_release(&config)?;
    }
}

/// A supervisor restarts the installed binary, which may precede the release of the stored epoch.
fn start_staged_release(config: &NodeConfig) -> Result<(), NodeError> {
    let (chain, _) = config.load_chain_and_keys()?;
    if let Some(release) = select_release(config, &load_known_epochs(config, &chain)?) {
        let predecessor = Predecessor::find().unwrap_or(Predecessor::Starting);
        config.get_release_directory().execute_binary(release, predecessor)?;
    }
    Ok(())
}

/// Checks that this binary accepts the configuration, the keys and the stored formats of a node. It
/// writes only the owner of a configured watermark, so the node may be running.
pub fn check_node(config: &NodeConfig) -> Result<(), NodeError> {
    let (chain, _) = load_chain(config)?;
    check_data_release(config)?;
    crate::watermark::claim_watermark(config)?;
    config.history.object_store.iter().try_for_each(ObjectStoreConfig::validate)?;
    hinterland_storage::check_log_formats(&config.data_directory, chain.id(), config.node)?;
    config.get_state_directory().inspect_checkpoints(&chain)?;
    let handle = Arc::new(SharedHandle::new(&chain, config.node, Arc::new(Metrics::new())));
    Api::new(EpochRegistry::new(chain.clone()), handle, create_api_config(config, &chain))?;
    Ok(())
}

/// Returns the chain in the latest stored epoch, and the keys of `key_file`.
fn load_chain(config: &NodeConfig) -> Result<(Arc<Chain>, NodeKeys), NodeError> {
    let (chain, keys) = config.load_chain_and_keys()?;
    let chain = chain
        .with_min_network_delay(config.min_network_delay_ms.unwrap_or(1))
        .map_err(NodeError::WrongMinNetworkDelay)?;
    Ok((Arc::new(load_known_epochs(config, &chain)?), keys))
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
    let (chain, keys) = load_chain(config)?;
    let runtimes = Runtimes::new(config.node.role, &chain)
        .map_err(NodeError::wrap_io_error("start a runtime"))?;
    let metrics = Arc::new(Metrics::new());
    let handle = Arc::new(SharedHandle::new(&chain, config.node, metrics.clone()));
    let registry = EpochRegistry::new(chain.clone());
    let api = Api::new(registry.clone(), handle.clone(), create_api_config(config, &chain))?;
    start_api(&api, listeners.api, &runtimes).map_err(NodeError::wrap_io_error("serve the API"))?;
    let startup =
        Startup { config, chain, registry, keys, runtimes: &runtimes, metrics, handle, api };
    thread::scope(|scope| {
        runtimes.control.block_on(async {
            tokio::select! {
                biased;
                result = shutdown => result.map_err(NodeError::wrap_io_error("wait for a signal")),
                result = startup.run_threads(scope, listeners.peer, create_protocol) => result,
            }
        })
    })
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

fn bind_listener(field: &'static str, address: SocketAddr) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address).map_err(|cause| NodeError::Listen { field, address, cause })
}

async fn confirm_clock_steps(mut confirmations: Signal) {
    while confirmations.recv().await.is_some() {
        SYSTEM_CLOCK.confirm_time();
    }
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
