//! What a node stores when it enters an epoch.
//!
//! Validators that are at most f of their epoch can be a quorum of an earlier, smaller one. So the proofs
//! also go to the *epoch floor*, a file that outlives the loss or restore of the data directory.

use std::fs;
use std::path::{PathBuf, absolute};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hinterland_consensus::Event;
use hinterland_storage::{
    EpochFile, FloorMarker, StorageError, load_epoch_file, read_epoch_file, remove_epoch_file,
    store_epoch_file, store_epochs,
};
use hinterland_types::{Chain, Height, NodeKeys, Role, Timestamp};
use nix::unistd::{AccessFlags, access};

use crate::inbox::Inbox;
use crate::key_rotation::{KeyFiles, get_inode};
use crate::{NodeConfig, NodeError};

/// In place of a floor, it declares a restore of the whole network, so that no other node has one.
const RESTORE_DECLARATION: &str = "restored";
/// It also declares that the epochs after the backup are void, whose proofs otherwise show a fork.
const ABANDON_DECLARATION: &str = "abandon-epochs";

/// Returns the content of the floor file, if that is text.
fn read_declaration(config: &NodeConfig) -> String {
    fs::read_to_string(config.get_epoch_floor_path()).unwrap_or_default().trim().to_owned()
}

pub(crate) fn abandons_epochs(config: &NodeConfig) -> bool {
    read_declaration(config) == ABANDON_DECLARATION
}

/// Returns the floor that the data directory last wrote, if it exists and `epoch_floor_file` names another.
fn find_previous_floor(config: &NodeConfig) -> Result<Option<PathBuf>, StorageError> {
    let Some(marker) = FloorMarker::load(&config.data_directory)? else { return Ok(None) };
    let epoch_floor_file = marker.configured_path.map(PathBuf::from);
    let path = NodeConfig { epoch_floor_file, ..config.clone() }.get_epoch_floor_path();
    let is_other = get_inode(&path).ok() != get_inode(&config.get_epoch_floor_path()).ok();
    Ok((is_other && read_epoch_file(&path)?.is_some()).then_some(path))
}

fn read_floor(config: &NodeConfig) -> Result<Option<EpochFile>, StorageError> {
    let previous = find_previous_floor(config)?.map(|path| read_epoch_file(&path)).transpose()?;
    Ok(read_epoch_file(&config.get_epoch_floor_path())?.or(previous.flatten()))
}

/// Returns `chain` in the epoch of the floor, if that is later. Fails if `chain` is in an abandoned epoch.
pub(crate) fn load_floor(config: &NodeConfig, chain: &Chain) -> Result<Chain, NodeError> {
    if let Some(EpochFile { proofs, abandoned_before: Some(time) }) = read_floor(config)? {
        for (index, stored) in chain.iter_epochs().skip(1).enumerate() {
            let start_block = stored.start_block();
            let certificate = proofs.get(index).map(|proof| proof.get_commit_certificate());
            if certificate.and_then(|qc| qc.get_finalized_block()) != Some(start_block)
                && stored.get_slot_start(start_block.slot) < time
            {
                return Err(NodeError::AbandonedEpoch { epoch: stored.epoch() });
            }
        }
    }
    let chain = load_epoch_file(&config.get_epoch_floor_path(), chain)?;
    Ok(match find_previous_floor(config)? {
        Some(path) => load_epoch_file(&path, &chain)?,
        None => chain,
    })
}

#[derive(Clone)]
pub(crate) struct EpochFloor {
    path: PathBuf,
    /// It is removed, because it would be outdated if the setting returned to it.
    previous_path: Option<PathBuf>,
    data_directory: PathBuf,
    marker: FloorMarker,
    /// Whether a block after `restored_at` is final. The floor then keeps that time for an emptied node.
    has_resumed: bool,
    has_failed: Arc<AtomicBool>,
    /// A validator that may have lost a later floor writes none until the others have confirmed its epoch.
    awaits_recovery: Arc<AtomicBool>,
}

impl EpochFloor {
    /// A validator that has lost its floor withholds its keys. Like one without a safety record it then
    /// signs no status, so that a quorum of such validators cannot recover from each other.
    pub fn open(
        config: &NodeConfig,
        has_safety_record: bool,
        inbox: &Inbox,
    ) -> Result<Self, StorageError> {
        let (path, data_directory) = (config.get_epoch_floor_path(), config.data_directory.clone());
        let stored = FloorMarker::load(&data_directory)?;
        let configured_path = config.epoch_floor_file.as_ref().and_then(|path| absolute(path).ok());
        let previous_path = find_previous_floor(config)?;
        let floor = read_floor(config)?;
        let abandoned_before = floor.as_ref().and_then(|floor| floor.abandoned_before);
        let mut marker = FloorMarker {
            configured_path: configured_path.map(|path| path.display().to_string()),
            restored_at: stored
                .as_ref()
                .and_then(|marker| marker.restored_at)
                .max(abandoned_before),
        };
        let declaration = read_declaration(config);
        let is_declared = [RESTORE_DECLARATION, ABANDON_DECLARATION].contains(&&*declaration);
        if declaration == ABANDON_DECLARATION {
            marker.restored_at = Some(Timestamp::now());
            marker.store(&data_directory)?;
        }
        let has_resumed = abandoned_before.is_some() && abandoned_before == marker.restored_at;
        // The previous floor may have outlived its removal, so only the current one shows that none is lost.
        let is_missing = config.node.role == Role::Validator
            && !is_declared
            && read_epoch_file(&path)?.is_none();
        let is_lost = is_missing && stored.is_some();
        if is_lost {
            inbox.push_event(Event::KeysWithheld(true));
            tracing::error!(
                epoch_floor_file = %path.display(),
                previous_file = previous_path.as_ref().map(|path| display(path.display())),
                "epoch_floor_file is lost, so the node uses no keys until other validators confirm its \
                 epoch; if the whole network has lost it, write `{RESTORE_DECLARATION}` to it and start again; \
                 if only its path has just changed, copy previous_file to it and start again"
            );
        }
        let awaits_recovery = Arc::new((is_lost || is_missing && !has_safety_record).into());
        let has_failed = Arc::new(is_lost.into());
        Ok(Self {
            path,
            previous_path,
            data_directory,
            marker,
            has_resumed,
            has_failed,
            awaits_recovery,
        })
    }

    /// Returns whether the floor is lost, or the latest write has failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Returns whether the node may create the file.
    pub fn is_writable(&self) -> bool {
        !self.has_failed() && access(&self.path.with_file_name("."), AccessFlags::W_OK).is_ok()
    }

    /// Returns whether `timestamp` is that of the first final block after a restore.
    pub fn record_final_block(&mut self, timestamp: Timestamp) -> bool {
        self.marker.restored_at.is_some_and(|restored_at| restored_at <= timestamp)
            && !std::mem::replace(&mut self.has_resumed, true)
    }

    /// Allows writes, after a recovery from other validators. Returns whether they were suspended.
    pub fn confirm_epoch(&self) -> bool {
        self.awaits_recovery.swap(false, Ordering::Relaxed)
    }

    /// Stores the epoch of `chain`. After epoch 0, the node withholds its keys from a failure until a success.
    pub fn store_epoch(&self, chain: &Chain, inbox: &Inbox) {
        if self.awaits_recovery.load(Ordering::Relaxed) {
            return;
        }
        let abandoned_before = self.marker.restored_at.filter(|_| self.has_resumed);
        let result = match store_epoch_file(&self.path, chain, abandoned_before) {
            Ok(()) => {
                if let Some(Err(error)) = self.previous_path.as_deref().map(remove_epoch_file) {
                    tracing::error!(%error, "delete the previous epoch_floor_file, which becomes outdated");
                }
                self.marker.store(&self.data_directory)
            }
            Err(_) if chain.start_proof().is_none() && self.previous_path.is_none() => {
                FloorMarker::remove(&self.data_directory)
            }
            Err(error) => Err(error),
        };
        let error = result.err().filter(|_| chain.start_proof().is_some());
        if self.has_failed.swap(error.is_some(), Ordering::Relaxed) != error.is_some() {
            inbox.push_event(Event::KeysWithheld(error.is_some()));
            if let Some(error) = error {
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
