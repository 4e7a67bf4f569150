//! Loads a node's ledger, starts its subsystems and runs its protocol.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread::Scope;

use hinterland_api::Api;
use hinterland_consensus::{Event, NodeSetup};
use hinterland_network::{Network, NetworkConfig, PeerScope};
use hinterland_storage::load_fork_proof;
use hinterland_types::{Chain, EpochRegistry, NodeKeys, Nonce, Release, Role};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::driver::{Clock, Dispatcher, Driver};
use crate::execution::StopSignal;
use crate::frame_admission::FrameAdmission;
use crate::handle::SharedHandle;
use crate::health::Monitor;
use crate::history_thread::restore_pruned_height;
use crate::inbox::{Inbox, PeerHandler};
use crate::metrics::Metrics;
use crate::outbound::{LANE_LIMITS, MessageSender};
use crate::reference_relay::ReceivedReferences;
use crate::releases::Predecessor;
use crate::restore::{Restored, restore_ledger};
use crate::runtimes::Runtimes;
use crate::storage::WriteQueue;
use crate::subsystems::{Subsystems, spawn_thread};
use crate::watermark::EpochWatermark;
use crate::{NodeConfig, NodeError, ProtocolFactory};

/// What exists before the ledger is restored.
pub(crate) struct Startup<'a> {
    pub config: &'a NodeConfig,
    pub chain: Arc<Chain>,
    pub registry: EpochRegistry,
    pub keys: NodeKeys,
    pub runtimes: &'a Runtimes,
    pub metrics: Arc<Metrics>,
    pub handle: Arc<SharedHandle>,
    pub api: Api,
}

impl<'a> Startup<'a> {
    /// Cancelling this closes the queues of the threads, which `scope` then joins.
    pub async fn run_threads(
        mut self,
        scope: &'a Scope<'a, '_>,
        peer_listener: TcpListener,
        create_protocol: impl ProtocolFactory,
    ) -> Result<(), NodeError> {
        let Restored { chain, keys, mut store, contents, executor, checkpoints, finalized } =
            self.restore_state(scope).await?;
        let view = executor.get_view();
        self.registry.advance_to(chain.clone());
        let adopted = chain.adopt_network_delay(view.directory().settings());
        (self.chain, self.keys) = (adopted.map_or(chain, Arc::new), keys);

        let (inbox, mut inputs) = Inbox::new();
        // It precedes every message of a peer.
        if let Some(proof) = load_fork_proof(&self.config.data_directory)? {
            inbox.push_event(Event::ForkProofRead(proof.into()));
        }
        let (writes, write_receiver) = WriteQueue::new(self.metrics.clone());
        let mut subsystems = Subsystems::new(scope, &self, inbox.clone(), writes.clone());
        let watermark = EpochWatermark::open(
            self.config,
            &self.chain,
            contents.safety_record.as_ref(),
            inbox.clone(),
        )?;
        let (monitor, peer_events) = tokio::sync::mpsc::unbounded_channel();
        let (admission, references) = (FrameAdmission::default(), ReceivedReferences::default());
        let handler = PeerHandler {
            inbox,
            monitor,
            metrics: self.metrics.clone(),
            admission: admission.clone(),
            references: references.clone(),
        };
        let network = self.start_network(peer_listener, handler)?;
        let Self { config, chain, registry, keys, metrics, handle, api, .. } = &self;
        api.restore(store.create_reader(), view.clone());
        let submissions = handle.start_submissions(&network);
        let sender = MessageSender { network: network.clone(), metrics: metrics.clone() };
        let monitor = Monitor::new(registry.clone(), handle.clone(), api.clone(), sender.clone());
        let sync_server = subsystems.start_serving(&store, &sender, references);
        let epochs = subsystems.start_epochs(watermark.clone(), network);
        subsystems.start_chunk_preparation(&mut inputs);
        subsystems.start_readiness(watermark.clone());
        subsystems.start_release_switch(&epochs);
        restore_pruned_height(&mut store, &config.get_retention(chain), chain)?;
        subsystems.start_log_readers(&store)?;
        let history = subsystems.start_storage(
            store,
            watermark.clone(),
            checkpoints,
            &view,
            write_receiver,
        )?;
        let directory = view.directory().clone();
        // A view keeps the state of its block in memory.
        drop(view);
        let (jobs, verifications) = subsystems.start_executor(executor)?;

        // A validator that has an outdated watermark too learns of its epoch before it has any peer.
        // One that has only switched its release has been running, and so has learned of it before.
        if config.node.role == Role::Validator && Predecessor::find() != Some(Predecessor::Running)
        {
            epochs.wait_for_proofs().await;
        }
        let setup = NodeSetup {
            chain: chain.clone(),
            node: config.node,
            regions: Arc::new(config.regions.clone()),
            topology_scale: Default::default(),
            keys: keys.clone(),
            compresses_runs: true,
            is_rolled_back: watermark.is_rolled_back(),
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
            health: handle.health.clone(),
            metrics: metrics.clone(),
            block_timer,
            replies,
        };
        let driver = Driver { protocol, clock, dispatcher, handle: handle.clone() };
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
            pending_change: None,
            protocol_version: Release::OWN.protocol_version,
            limits: LANE_LIMITS,
            runtimes: self.runtimes.get_lane_handles(),
        };
        let network = Network::start(config, listener, Arc::new(handler));
        network.map(Arc::new).map_err(NodeError::wrap_io_error("accept peers"))
    }
}
