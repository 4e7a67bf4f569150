//! Restores the ledger from the latest checkpoint and the final blocks that follow it.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Executor, Publication};
use hinterland_storage::{CheckpointWriter, RestoredState, StorageError, Store, StoreContents};
use hinterland_types::{Chain, FinalityProof, Height, SigningKey};

use crate::execution::StopSignal;
use crate::{NodeConfig, NodeError};

/// The state that the data directory holds.
pub(crate) struct Restored {
    pub store: Store,
    pub contents: StoreContents,
    pub executor: Executor,
    pub checkpoints: CheckpointWriter,
    pub finalized: Option<FinalityProof>,
}

/// Returns `None` if `stop` interrupts it.
pub(crate) fn restore_ledger(
    config: &NodeConfig,
    chain: Arc<Chain>,
    producer_key: Option<SigningKey>,
    stop: &StopSignal,
) -> Result<Option<Restored>, NodeError> {
    let state = config.get_state_directory();
    state.check_formats(&chain)?;
    let (mut store, contents) = Store::open(&config.data_directory, chain.id(), config.node)?;
    store.set_segment_length(config.history.segment_bytes);
    let reader = store.create_reader();
    'attempt: loop {
        let RestoredState { ledger, proof, writer } = state.restore_ledger(&chain, &reader)?;
        let (mut finalized, mut checkpoints) = (proof, writer);
        let mut executor = Executor::new(ledger, producer_key.clone());
        let checkpoint_height = executor.get_view().block().height;
        let last_height = reader.get_contiguous_height(checkpoint_height);
        for height in (checkpoint_height.next().0..=last_height.0).map(Height) {
            if stop.wait_timeout(Duration::ZERO) {
                return Ok(None);
            }
            let stored = match reader.read_finalized(height) {
                Ok(Some(stored)) => stored,
                // The log now ends before `height`, and the index must not hold later entries.
                Ok(None) | Err(StorageError::CorruptBlock { .. }) => continue 'attempt,
                Err(error) => return Err(error.into()),
            };
            let restored = executor.restore_block(stored);
            let Publication { finalized: block, view, entries, .. } =
                restored.map_err(|cause| NodeError::Restore { height, cause: cause.into() })?;
            checkpoints.append_block(&view, &block.proof, &entries)?;
            finalized = Some(block.proof);
        }
        // The node may have stopped between the checkpoint of a snapshot and its block.
        store.raise_greatest_height(checkpoint_height);
        tracing::info!(
            node = %config.node,
            %checkpoint_height,
            finalized_height = %last_height,
            has_safety_record = contents.safety_record.is_some(),
            fault = config.fault.map(tracing::field::display),
            "restored the ledger"
        );
        return Ok(Some(Restored { store, contents, executor, checkpoints, finalized }));
    }
}
