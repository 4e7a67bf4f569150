//! Opens the data directory, and restores the epochs and the ledger from it.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Executor, RestoreError, RestoredExecutor, restore_executor};
use hinterland_network::fetch_later_epochs;
use hinterland_storage::{
    CheckpointWriter, ObjectHistory, StorageError, Store, StoreContents, download_checkpoint,
    mount_objects, read_last_proof, rebuild_epoch_proof, set_aside_abandoned_blocks, store_epochs,
};
use hinterland_types::{Chain, Epoch, FinalityProof, NodeKeys, ProofError, SafetyRecord};
use tokio::runtime::Handle;

use crate::archive::{create_object_client, import_epochs};
use crate::epochs::AddressRotation;
use crate::execution::StopSignal;
use crate::history::DiskHistory;
use crate::releases::check_data_release;
use crate::stopped_node::invalidate_report;
use crate::watermark::{claim_watermark, find_unlogged_record};
use crate::{NodeConfig, NodeError};

const EPOCH_QUERY_INTERVAL: Duration = Duration::from_millis(100);

/// The state that the data directory holds.
pub(crate) struct Restored {
    /// In the latest epoch that the stored data needs or the stored proofs show.
    pub chain: Arc<Chain>,
    pub keys: NodeKeys,
    pub store: Store,
    pub contents: StoreContents,
    pub executor: Executor,
    pub checkpoints: CheckpointWriter,
    pub finalized: Option<FinalityProof>,
}

/// Returns `None` if `stop` interrupts it.
pub(crate) fn restore_ledger(
    config: &NodeConfig,
    chain: &Arc<Chain>,
    keys: NodeKeys,
    runtime: &Handle,
    stop: &StopSignal,
) -> Result<Option<Restored>, NodeError> {
    check_data_release(config)?;
    let client = create_object_client(config, chain)?;
    let objects = client.map(|client| mount_objects(client, &config.data_directory, chain));
    let objects = objects.transpose()?;
    if let Some(objects) = &objects
        && import_epochs(config, objects, chain)?
    {
        let reason = "its objects are of a later epoch".into();
        return Err(NodeError::RestartRequired { reason });
    }
    // A certificate that is only fetched below abandons nothing: retired keys may have signed it.
    if chain.iter_restores().next().is_some() {
        let state = config.get_state_directory();
        state.inspect_checkpoints(chain)?;
        set_aside_abandoned_blocks(&config.data_directory, &state, chain, config.node)?;
    }
    if let Some(objects) = &objects {
        let (state, max_lag) =
            (config.get_state_directory(), config.history.snapshot_threshold_blocks);
        download_checkpoint(objects, &state, chain, max_lag, |_| Ok(true))?;
    }
    let opened = OpenedStore::open(config, chain, objects)?;
    invalidate_report(config)?;
    let Some(chain) = recover_epochs(chain, &opened, runtime, stop)? else { return Ok(None) };
    let is_stopping = || stop.wait_timeout(Duration::ZERO);
    let Some(restored) = opened.load_ledger(config, chain, keys, is_stopping)? else {
        return Ok(None);
    };
    store_epochs(&config.data_directory, &restored.chain)?;
    Ok(Some(restored))
}

/// A locked data directory whose ledger is not loaded yet.
pub(crate) struct OpenedStore {
    store: Store,
    contents: StoreContents,
    /// The latest epoch of a final block or a checkpoint.
    pub block_epoch: Epoch,
    /// Of the last intact final block.
    pub last_proof: Option<FinalityProof>,
}

impl OpenedStore {
    pub fn open(
        config: &NodeConfig,
        chain: &Arc<Chain>,
        objects: Option<ObjectHistory>,
    ) -> Result<Self, NodeError> {
        claim_watermark(config)?;
        let checkpoint_epoch = config.get_state_directory().inspect_checkpoints(chain)?;
        let (mut store, mut contents) = Store::open_with_objects(
            &config.data_directory,
            chain.id(),
            config.node,
            objects.map(Arc::new),
        )?;
        if let Some(record) = find_unlogged_record(config, contents.safety_record.as_ref())? {
            store.append_safety_record(&record)?;
            store.sync()?;
            contents.safety_record = Some(record);
        }
        store.create_reader().compare_with_objects()?;
        store.set_segment_length(config.history.segment_bytes);
        let last_proof = read_last_proof(&store.create_reader())?;
        let block_epoch =
            last_proof.iter().map(FinalityProof::get_epoch).fold(checkpoint_epoch, Ord::max);
        Ok(Self { store, contents, block_epoch, last_proof })
    }

    /// Returns `chain` in its next epoch, if the log has the block that changes the nodes.
    pub fn rebuild_next_epoch(&self, chain: &Chain) -> Result<Option<Chain>, StorageError> {
        let proof = rebuild_epoch_proof(&self.store.create_reader(), chain.epoch())?;
        Ok(proof.and_then(|proof| chain.with_epoch(&Arc::new(proof)).ok()))
    }

    /// `chain` is in `block_epoch` or later. Returns `None` once `is_stopping` returns true.
    pub fn load_ledger(
        self,
        config: &NodeConfig,
        chain: Arc<Chain>,
        keys: NodeKeys,
        is_stopping: impl Fn() -> bool,
    ) -> Result<Option<Restored>, NodeError> {
        let Self { mut store, mut contents, .. } = self;
        contents.unfinalized_blocks.retain(|block| block.header().epoch <= chain.epoch());
        let keys = config.get_key_files().find_keys(&chain).unwrap_or(keys);
        let history = DiskHistory::new(store.create_reader(), config.get_state_directory());
        let restored = restore_executor(&history, &chain, keys.producer_key.clone(), is_stopping)
            .map_err(convert_restore_error)?;
        let Some(RestoredExecutor {
            executor,
            finalized,
            checkpoint_writer: checkpoints,
            checkpoint_height,
        }) = restored
        else {
            return Ok(None);
        };
        if let Some(proof) = finalized.as_ref().filter(|proof| proof.get_epoch() < chain.epoch())
            && let Err(cause) = proof.verify(&chain)
            && let Some(error) = convert_contradiction(&cause)
        {
            return Err(error);
        }
        // The node may have stopped between the checkpoint of a snapshot and its block.
        store.raise_greatest_height(checkpoint_height);
        tracing::info!(
            node = %config.node,
            %checkpoint_height,
            finalized_height = %executor.get_view().block().height,
            has_safety_record = contents.safety_record.is_some(),
            fault = config.fault.map(tracing::field::display),
            "restored the ledger"
        );
        Ok(Some(Restored { chain, keys, store, contents, executor, checkpoints, finalized }))
    }
}

/// Returns the error for a stored final block that the node's epochs exclude.
fn convert_contradiction(cause: &ProofError) -> Option<NodeError> {
    match *cause {
        ProofError::AfterEpochEnd { last_height: height, .. } => Some(NodeError::Fork { height }),
        ProofError::Abandoned { next_epoch, start_height } => {
            Some(NodeError::UninstalledRestore { next_epoch, start_height })
        }
        _ => None,
    }
}

fn convert_restore_error(error: RestoreError<StorageError>) -> NodeError {
    match &error {
        RestoreError::Store(StorageError::UnverifiableCheckpoint { cause, .. }) => {
            convert_contradiction(cause).unwrap_or_else(|| error.into())
        }
        _ => error.into(),
    }
}

/// Returns `chain` in the epoch of the stored blocks and safety record, or a later one. The proofs that
/// it lacks come from the log, or else from other nodes. Returns `None` if `stop` interrupts it.
fn recover_epochs(
    chain: &Chain,
    opened: &OpenedStore,
    runtime: &Handle,
    stop: &StopSignal,
) -> Result<Option<Arc<Chain>>, StorageError> {
    let voting_epoch = opened.contents.safety_record.as_ref().map(SafetyRecord::get_epoch);
    let required_epoch = opened.block_epoch.max(voting_epoch.unwrap_or_default());
    let mut chain = chain.clone();
    let mut addresses = AddressRotation::default();
    while chain.epoch() < required_epoch {
        let ended_epoch = chain.epoch();
        tracing::warn!(
            epoch = %ended_epoch,
            %required_epoch,
            "recovering the lost proof that ends an epoch; if a restore starts required_epoch, stop \
             the node and run `hinterland restore install`"
        );
        chain = opened.rebuild_next_epoch(&chain)?.unwrap_or(chain);
        while chain.epoch() == ended_epoch {
            if stop.wait_timeout(EPOCH_QUERY_INTERVAL) {
                return Ok(None);
            }
            chain = runtime.block_on(fetch_later_epochs(&addresses.select_address(&chain), chain));
        }
    }
    Ok(Some(Arc::new(chain)))
}
