//! What a node stores when it enters an epoch.
//!
//! Validators that are at most f of their epoch can be a quorum of an earlier, smaller one. So the proofs
//! also go to the *epoch floor*, a file that outlives the loss or restore of the data directory.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hinterland_consensus::Event;
use hinterland_storage::{StorageError, store_epoch_file, store_epochs};
use hinterland_types::{Chain, Height, NodeKeys};
use nix::unistd::{AccessFlags, access};

use crate::NodeError;
use crate::inbox::Inbox;
use crate::key_rotation::KeyFiles;

#[derive(Clone)]
pub(crate) struct EpochFloor {
    path: PathBuf,
    has_failed: Arc<AtomicBool>,
}

impl EpochFloor {
    pub fn new(path: PathBuf) -> Self {
        Self { path, has_failed: Arc::default() }
    }

    /// Returns whether the latest write has failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Returns whether the node may create the file.
    pub fn is_writable(&self) -> bool {
        access(&self.path.with_file_name("."), AccessFlags::W_OK).is_ok()
    }

    /// Stores the epoch of `chain`. The node withholds its keys from a failure until a success.
    pub fn store_epoch(&self, chain: &Chain, inbox: &Inbox) {
        if chain.start_proof().is_none() {
            return;
        }
        let result = store_epoch_file(&self.path, chain);
        if self.has_failed.swap(result.is_err(), Ordering::Relaxed) != result.is_err() {
            inbox.push_event(Event::KeysWithheld(result.is_err()));
            if let Err(error) = result {
                tracing::error!(%error, "the node uses no keys until it can write epoch_floor_file");
            }
        }
    }
}

/// What the storage thread does when an epoch starts.
#[derive(Clone)]
pub(crate) struct EpochWrite {
    pub chain: Arc<Chain>,
    pub keys: Arc<NodeKeys>,
    pub data_directory: PathBuf,
    pub floor: EpochFloor,
    pub key_files: KeyFiles,
    pub inbox: Inbox,
    /// The height of a final block that a proof contradicts. The node then stops, and erases nothing.
    pub fork_height: Option<Height>,
}

impl EpochWrite {
    /// The old keys may be needed until the proof is durable.
    pub fn store_epoch(&self) -> Result<(), StorageError> {
        store_epochs(&self.data_directory, &self.chain)?;
        self.floor.store_epoch(&self.chain, &self.inbox);
        match self.fork_height {
            Some(height) => self.inbox.push_failure(NodeError::Fork { height }),
            None => self.key_files.update_key_file(&self.chain, &self.keys),
        }
        Ok(())
    }
}
