//! Opens the data directory, and restores the epochs and the ledger from it.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Executor, RestoredExecutor, restore_executor};
use hinterland_network::fetch_epoch_proof;
use hinterland_storage::{
    CheckpointWriter, StorageError, Store, StoreContents, StoreReader, read_last_epoch,
    rebuild_epoch_proof, store_epochs,
};
use hinterland_types::{Chain, Epoch, FinalityProof, NodeKeys, SafetyRecord};
use tokio::runtime::Handle;

use crate::epochs::select_other_address;
use crate::execution::StopSignal;
use crate::history::DiskHistory;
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
    let state = config.get_state_directory();
    let checkpoint_epoch = state.inspect_checkpoints(chain)?;
    let (mut store, mut contents) = Store::open(&config.data_directory, chain.id(), config.node)?;
    store.set_segment_length(config.history.segment_bytes);
    let reader = store.create_reader();
    let voting_epoch = contents.safety_record.as_ref().map(SafetyRecord::get_epoch);
    let epoch =
        checkpoint_epoch.max(read_last_epoch(&reader)?).max(voting_epoch.unwrap_or(Epoch(0)));
    let Some(chain) = recover_epochs(config, chain, epoch, &reader, runtime, stop)? else {
        return Ok(None);
    };
    contents.unfinalized_blocks.retain(|block| block.header().epoch <= chain.epoch());
    let keys = config.get_key_files().find_keys(&chain).unwrap_or(keys);
    let history = DiskHistory::new(reader, state);
    let is_stopping = || stop.wait_timeout(Duration::ZERO);
    let restored = restore_executor(&history, &chain, keys.producer_key.clone(), is_stopping)?;
    let Some(RestoredExecutor {
        executor,
        finalized,
        checkpoint_writer: checkpoints,
        checkpoint_height,
    }) = restored
    else {
        return Ok(None);
    };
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

/// Returns `chain` in `epoch` or a later one. The proofs that the file `epochs` has lost come from
/// the log, or else from other nodes. Returns `None` if `stop` interrupts it.
fn recover_epochs(
    config: &NodeConfig,
    chain: &Chain,
    epoch: Epoch,
    log: &StoreReader,
    runtime: &Handle,
    stop: &StopSignal,
) -> Result<Option<Arc<Chain>>, StorageError> {
    let mut chain = chain.clone();
    while chain.epoch() < epoch {
        tracing::warn!(epoch = %chain.epoch(), "recovering the lost proof that ends an epoch");
        let mut proof = rebuild_epoch_proof(log, chain.epoch())?.map(Arc::new);
        chain = loop {
            let current = proof.filter(|proof| proof.change.epoch == chain.epoch());
            if let Some(next) = current.and_then(|proof| chain.with_epoch(&proof).ok()) {
                break next;
            }
            if stop.wait_timeout(EPOCH_QUERY_INTERVAL) {
                return Ok(None);
            }
            proof = select_other_address(&chain, config.node)
                .and_then(|address| runtime.block_on(fetch_epoch_proof(&address, &chain)).ok()?);
        };
        store_epochs(&config.data_directory, &chain)?;
    }
    Ok(Some(Arc::new(chain)))
}
