//! Starts the threads and tasks that surround the protocol.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Scope};
use std::time::Instant;

use hinterland_consensus::Executor;
use hinterland_dissemination::VerificationTask;
use hinterland_history::History;
use hinterland_ledger::LedgerView;
use hinterland_network::{Network, PeerScope};
use hinterland_storage::{
    BlockUploader, CheckpointUploader, CheckpointWriter, ObjectScrubber, Scrubber, Store,
};
use hinterland_types::{Height, Role};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::NodeError;
use crate::checkpoints::{CHECKPOINT_QUEUE_LENGTH, CheckpointThread, DiskSnapshotStore};
use crate::chunk_preparation::insert_preparation;
use crate::disk_meter::DiskMeter;
use crate::epoch_files::EpochWrite;
use crate::epochs::{EpochFollower, KeyLookup, poll_epoch_proofs};
use crate::execution::{Execution, Job, StopSignal};
use crate::history_thread::{FinalState, HistoryGuard, HistoryQueue, HistoryThread};
use crate::inbox::{Inbox, Inputs};
use crate::indexing::IndexThread;
use crate::object_threads::{EvictionPolicy, ObjectThread, RequestGuard};
use crate::outbound::MessageSender;
use crate::readiness::{ReadinessSigner, follow_pending_change};
use crate::recording::run_recorder;
use crate::reference_relay::{ReceivedReferences, ReferenceRelay};
use crate::release_switch::ReleaseSwitch;
use crate::scrubbing::ScrubThread;
use crate::serving::SyncServer;
use crate::startup::Startup;
use crate::storage::{StorageThread, Write, WriteQueue};
use crate::watermark::EpochWatermark;

/// Dropping it stops the tasks, and the threads that no queue of the protocol stops.
pub(crate) struct Subsystems<'node, 'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    node: &'node Startup<'scope>,
    inbox: Inbox,
    writes: WriteQueue,
    /// Each stops a thread when it is dropped.
    stop_guards: Vec<Box<dyn Any>>,
    tasks: JoinSet<()>,
    release_checkpoint_height: watch::Sender<Height>,
}

impl<'node, 'scope, 'env> Subsystems<'node, 'scope, 'env> {
    pub fn new(
        scope: &'scope Scope<'scope, 'env>,
        node: &'node Startup<'scope>,
        inbox: Inbox,
        writes: WriteQueue,
    ) -> Self {
        let (stop_guards, tasks, release_checkpoint_height) = Default::default();
        Self { scope, node, inbox, writes, stop_guards, tasks, release_checkpoint_height }
    }

    fn create_stop_signal(&mut self) -> StopSignal {
        let (guard, stop) = StopSignal::new();
        self.stop_guards.push(Box::new(guard));
        stop
    }

    /// Erases retired keys, and starts the polling for later epochs.
    pub fn start_epochs(
        &mut self,
        watermark: Arc<EpochWatermark>,
        network: Arc<Network>,
    ) -> EpochFollower {
        let Startup { config, chain, registry, keys, runtimes, handle, api, .. } = self.node;
        let key_files = config.get_key_files();
        key_files.update_key_file(chain, keys);
        let inbox = self.inbox.clone();
        let poll =
            poll_epoch_proofs(registry.clone(), config.node, handle.clone(), api.clone(), inbox);
        self.tasks.spawn_on(poll, runtimes.bulk.handle());
        EpochFollower {
            current: EpochWrite {
                chain: chain.clone(),
                keys: Arc::new(keys.clone()),
                data_directory: config.data_directory.clone(),
                watermark,
                key_files,
                inbox: self.inbox.clone(),
                fork_height: None,
                stored_chain: watch::Sender::new(chain.clone()),
            },
            registry: registry.clone(),
            network,
            writes: self.writes.clone(),
            peer_scope: PeerScope::Empty,
            watermark_retry_at: Instant::now(),
            key_lookup: Some(KeyLookup::RetryAt(Instant::now())),
        }
    }

    /// Starts to follow the pending change, and to sign for it.
    pub fn start_readiness(&mut self, watermark: Arc<EpochWatermark>) {
        let Startup { config, registry, keys, runtimes, handle, api, .. } = self.node;
        let (sender, changes) = watch::channel(None);
        let follow =
            follow_pending_change(api.clone(), registry.clone(), self.inbox.clone(), sender);
        let signer = ReadinessSigner {
            api: api.clone(),
            registry: registry.clone(),
            handle: handle.clone(),
            inbox: self.inbox.clone(),
            keys: keys.clone(),
            key_files: config.get_key_files(),
            watermark,
            releases: config.get_release_directory(),
        };
        self.tasks.spawn_on(follow, runtimes.bulk.handle());
        self.tasks.spawn_on(signer.run_checks(changes), runtimes.bulk.handle());
    }

    pub fn start_release_switch(&mut self, epochs: &EpochFollower) {
        let Startup { config, api, .. } = self.node;
        let switch = ReleaseSwitch {
            api: api.clone(),
            inbox: self.inbox.clone(),
            releases: config.get_release_directory(),
            data_directory: config.data_directory.clone(),
            stored_chain: epochs.current.stored_chain.subscribe(),
            checkpoint_height: self.release_checkpoint_height.subscribe(),
        };
        self.tasks.spawn(switch.follow_releases());
    }

    /// Does nothing if the protocol thread serves the stream lane.
    pub fn start_chunk_preparation(&mut self, inputs: &mut Inputs) {
        if let Some(pool) = &self.node.runtimes.peer_pool {
            let preparation = insert_preparation(self.node.chain.clone(), &mut inputs.chunks);
            self.tasks.spawn_on(preparation, pool.handle());
        }
    }

    /// Starts what sends stored data to peers.
    pub fn start_serving(
        &mut self,
        store: &Store,
        sender: &MessageSender,
        references: ReceivedReferences,
    ) -> SyncServer {
        let Startup { config, runtimes, handle, api, .. } = self.node;
        let runtime = runtimes.bulk.handle();
        let relay = ReferenceRelay {
            api: api.clone(),
            store: store.create_reader(),
            handle: handle.clone(),
            sender: sender.clone(),
            received: references,
        };
        self.tasks.spawn_on(relay.run_rounds(), runtime);
        let (reader, state) = (store.create_reader(), config.get_state_directory());
        SyncServer::new(sender.clone(), reader, state, self.inbox.clone(), runtime.clone())
    }

    /// Starts the threads that check or index the stored blocks.
    pub fn start_log_readers(&mut self, store: &Store) -> Result<(), NodeError> {
        let Startup { config, metrics, handle, api, .. } = self.node;
        let scrubbing = ScrubThread {
            scrubber: Scrubber::new(store.create_reader()),
            health: handle.health.clone(),
            log: store.create_reader(),
            is_archive: config.is_archive(),
            inbox: self.inbox.clone(),
            metrics: metrics.clone(),
            stop: self.create_stop_signal(),
        };
        spawn_thread(self.scope, "scrub", move || scrubbing.run_passes())?;
        let indexing = IndexThread {
            api: api.clone(),
            directory: config.data_directory.join("members"),
            role: config.node.role,
            uploads_parts: config.has_external_objects(),
            health: handle.health.clone(),
            stop: self.create_stop_signal(),
        };
        spawn_thread(self.scope, "member-index", move || indexing.run_indexer())?;
        let recorder = api.create_recorder(&config.data_directory.join("identities"));
        if matches!(config.node.role, Role::Producer | Role::Archive) {
            let (stop, is_archive) = (self.create_stop_signal(), config.is_archive());
            let (health, directory) = (handle.health.clone(), config.data_directory.clone());
            spawn_thread(self.scope, "identity-record", move || {
                run_recorder(&recorder, is_archive, &health, &directory, &stop)
            })?;
        }
        Ok(())
    }

    /// Starts the threads that write the log and the checkpoints, and decide which blocks those hold.
    pub fn start_storage(
        &mut self,
        store: Store,
        watermark: Arc<EpochWatermark>,
        writer: CheckpointWriter,
        view: &LedgerView,
        write_receiver: Receiver<Write>,
    ) -> Result<HistoryQueue, NodeError> {
        let Startup { config, registry, metrics, handle, api, .. } = self.node;
        let covered_height = Arc::new(AtomicU64::new(0));
        self.start_object_threads(&store, covered_height.clone())?;
        let (history, history_receiver) = HistoryQueue::new();
        self.stop_guards.push(Box::new(HistoryGuard(history.clone())));
        let history_thread = HistoryThread {
            history: History::new(config.get_retention(&registry.get_chain())),
            final_state: FinalState::new(view),
            log: store.create_reader(),
            epochs: registry.clone(),
            covered_height: covered_height.clone(),
            disk_meter: DiskMeter::new(config.data_directory.clone()),
            is_repairing: false,
            started_at: Instant::now(),
            writes: self.writes.clone(),
            health: handle.health.clone(),
            inbox: self.inbox.clone(),
            metrics: metrics.clone(),
        };
        spawn_thread(self.scope, "history", move || history_thread.run_history(history_receiver))?;
        let (checkpoint_jobs, job_receiver) = mpsc::sync_channel(CHECKPOINT_QUEUE_LENGTH);
        let checkpointing = CheckpointThread {
            writer,
            covered_height,
            release_checkpoint_height: self.release_checkpoint_height.clone(),
            inbox: self.inbox.clone(),
        };
        spawn_thread(self.scope, "checkpoint", move || checkpointing.run_jobs(job_receiver))?;
        let storage = StorageThread {
            store,
            data_directory: config.data_directory.clone(),
            watermark,
            api: api.clone(),
            checkpoint_jobs,
            history: history.clone(),
            health: handle.health.clone(),
            inbox: self.inbox.clone(),
            metrics: metrics.clone(),
        };
        spawn_thread(self.scope, "storage", move || storage.run_writes(write_receiver))?;
        Ok(history)
    }

    /// Does nothing unless the node is an archive.
    fn start_object_threads(
        &mut self,
        store: &Store,
        covered_height: Arc<AtomicU64>,
    ) -> Result<(), NodeError> {
        let Startup { config, registry, handle, .. } = self.node;
        let log = store.create_reader();
        let Some(objects) = log.get_objects().cloned() else { return Ok(()) };
        let [first, second, third] = [(); 3].map(|()| ObjectThread {
            client: objects.get_client().clone(),
            epochs: registry.clone(),
            shares_disk: config.has_objects_on_data_disk(),
            health: handle.health.clone(),
            inbox: self.inbox.clone(),
            stop: self.create_stop_signal(),
        });
        let block_interval = registry.get_chain().parameters().block_interval();
        handle.health.lock_objects().log = Some((log.clone(), block_interval));
        self.stop_guards.push(Box::new(RequestGuard(objects.get_client().clone())));
        let blocks =
            BlockUploader::new(objects.clone(), log.clone(), config.data_directory.clone());
        spawn_thread(self.scope, "block-upload", move || first.run_block_uploads(blocks))?;
        let checkpoints = CheckpointUploader::new(objects.clone(), config.get_state_directory());
        spawn_thread(self.scope, "state-upload", move || {
            second.run_checkpoint_uploads(checkpoints)
        })?;
        let scrubber = ObjectScrubber::new(objects, log.clone());
        let retention_blocks = config.history.retention_blocks;
        let eviction =
            EvictionPolicy { log, retention_blocks, covered_height, writes: self.writes.clone() };
        spawn_thread(self.scope, "object-scrub", move || third.run_scrubs(scrubber, eviction))
    }

    /// Starts the executor thread and the verifier thread.
    pub fn start_executor(
        &mut self,
        executor: Executor,
    ) -> Result<(Sender<Job>, Sender<VerificationTask>), NodeError> {
        let Startup { config, metrics, api, .. } = self.node;
        let ((jobs, receiver), stop) = (mpsc::channel(), self.create_stop_signal());
        let execution = Arc::new(Execution {
            executor: executor.into(),
            api: api.clone(),
            fault: config.fault,
            inbox: self.inbox.clone(),
            writes: self.writes.clone(),
            metrics: metrics.clone(),
        });
        let ((verifications, tasks), verifier) = (mpsc::channel(), execution.clone());
        spawn_thread(self.scope, "verifier", move || verifier.run_verifications(tasks))?;
        let snapshots = DiskSnapshotStore { state: config.get_state_directory(), writer: None };
        spawn_thread(self.scope, "executor", move || {
            execution.run_jobs(receiver, snapshots, stop)
        })?;
        Ok((jobs, verifications))
    }
}

pub(crate) fn spawn_thread<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    run_thread: impl FnOnce() + Send + 'scope,
) -> Result<(), NodeError> {
    let spawned = thread::Builder::new().name(name.into()).spawn_scoped(scope, run_thread);
    spawned.map(drop).map_err(NodeError::wrap_io_error("start a thread"))
}
