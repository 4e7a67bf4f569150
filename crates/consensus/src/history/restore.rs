//! Restores the ledger from the latest checkpoint and the final blocks that follow it.

use std::sync::Arc;

use hinterland_ledger::ExecutionError;
use hinterland_types::{Chain, FinalityProof, Height, SigningKey};

use super::HistoryStore;
use crate::Executor;

pub struct RestoredExecutor<W> {
    pub executor: Executor,
    /// The proof of the executor's last block, or `None` at genesis.
    pub finalized: Option<FinalityProof>,
    pub checkpoint_writer: W,
    pub checkpoint_height: Height,
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError<E> {
    #[error(transparent)]
    Store(#[from] E),
    #[error("the stored block at height {height} does not apply: {cause}")]
    Block { height: Height, cause: Box<ExecutionError> },
}

/// Applies the blocks up to the first gap. Returns `None` once `is_cancelled` returns true.
pub fn restore_executor<S: HistoryStore>(
    store: &S,
    chain: &Arc<Chain>,
    producer_key: Option<SigningKey>,
    is_cancelled: impl Fn() -> bool,
) -> Result<Option<RestoredExecutor<S::CheckpointWriter>>, RestoreError<S::Error>> {
    'attempt: loop {
        let (ledger, mut finalized, mut checkpoint_writer) = store.load_checkpoint(chain)?;
        let mut executor = Executor::new(ledger, producer_key.clone());
        let checkpoint_height = executor.get_view().block().height;
        let last_height = store.get_contiguous_height(checkpoint_height);
        for height in (checkpoint_height.next().0..=last_height.0).map(Height) {
            if is_cancelled() {
                return Ok(None);
            }
            // The log now ends before `height`, and the index must not hold later entries.
            let Some(stored) = store.read_finalized(height)? else { continue 'attempt };
            let publication = executor
                .restore_block(stored)
                .map_err(|cause| RestoreError::Block { height, cause: cause.into() })?;
            S::append_block(&mut checkpoint_writer, &publication)?;
            finalized = Some(publication.finalized.proof);
        }
        return Ok(Some(RestoredExecutor {
            executor,
            finalized,
            checkpoint_writer,
            checkpoint_height,
        }));
    }
}
