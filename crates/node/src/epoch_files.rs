//! What a node stores when it enters an epoch.

use std::path::PathBuf;
use std::sync::Arc;

use hinterland_storage::{StorageError, store_epochs};
use hinterland_types::{Chain, Height, NodeKeys};
use tokio::sync::watch;

use crate::NodeError;
use crate::inbox::Inbox;
use crate::key_rotation::KeyFiles;
use crate::watermark::EpochWatermark;

/// What the storage thread does when an epoch starts.
#[derive(Clone)]
pub(crate) struct EpochWrite {
    pub chain: Arc<Chain>,
    pub keys: Arc<NodeKeys>,
    pub data_directory: PathBuf,
    pub watermark: Arc<EpochWatermark>,
    pub key_files: KeyFiles,
    pub inbox: Inbox,
    /// The height of a final block that a proof contradicts. The node then stops, and erases nothing.
    pub fork_height: Option<Height>,
    /// Gets `chain` once its proofs are durable.
    pub stored_chain: watch::Sender<Arc<Chain>>,
}

impl EpochWrite {
    /// The old keys may be needed until the proof is durable.
    pub fn store_epoch(&self) -> Result<(), StorageError> {
        store_epochs(&self.data_directory, &self.chain)?;
        self.watermark.store_epoch(&self.chain);
        match self.fork_height {
            Some(height) => self.inbox.push_failure(NodeError::Fork { height }),
            None => {
                self.key_files.update_key_file(&self.chain, &self.keys);
                self.stored_chain.send_if_modified(|stored| {
                    std::mem::replace(stored, self.chain.clone()).epoch() != self.chain.epoch()
                });
            }
        }
        Ok(())
    }
}
