//! The watermark: the latest epoch and vote of a node, in a file outside its data directory.
//!
//! Validators that are at most f of their epoch can be a quorum of an earlier, smaller one, so a node
//! starts in no epoch before that of its watermark. A validator whose safety record is behind the
//! watermark, or whose watermark is a copy or lost, is rolled back.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hinterland_consensus::Event;
use hinterland_storage::{
    StorageError, VoteMark, Watermark, WatermarkMarker, WatermarkOrigin, WatermarkSlots,
};
use hinterland_types::{Chain, NodeKeys, Role, SafetyRecord, View};

use crate::inbox::Inbox;
use crate::known_epochs::load_known_epochs;
use crate::signing_state::describe_rollback;
use crate::{NodeConfig, NodeError};

/// A vote replaces a file of this age. A backup that is copied over the file keeps the file's birth
/// time, so it shows as a copy only if the file has been replaced since that backup.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(10);

/// Fails if another node uses the same file. Each would erase the votes of the other.
pub(crate) fn claim_watermark(config: &NodeConfig) -> Result<(), NodeError> {
    let path = config.get_watermark_path();
    // The default path belongs to the keys.
    if config.epoch_floor_file.is_none() && !path.is_symlink() {
        return Ok(());
    }
    let expected = format!("{} of chain {}", config.node, config.chain_id);
    match Watermark::claim_file(&path, &expected) {
        Ok((owner_path, owner)) if owner != expected => {
            Err(NodeError::SharedWatermark { path, owner, owner_path })
        }
        // The directory is unwritable, which the first write of the watermark reports.
        _ => Ok(()),
    }
}

/// Removes a watermark whose votes are those of earlier keys, because none of its epochs lists `keys`.
pub(crate) fn remove_obsolete_watermark(
    config: &NodeConfig,
    chain: &Chain,
    keys: &NodeKeys,
) -> Result<(), NodeError> {
    let path = config.get_watermark_path();
    let voting_key = keys.public_keys().voting_key;
    let lists_key = |chain: Chain| {
        chain.get_node(config.node).is_some_and(|node| node.keys.voting_key == voting_key)
    };
    let (watermark, _) = Watermark::load(&path)?;
    if (watermark.last_vote.is_some() || watermark.latest_record.is_some())
        && !load_known_epochs(config, chain)?.iter_epochs().any(lists_key)
    {
        Watermark::remove(&path)?;
    }
    Ok(())
}

/// Returns what shows that a validator may have forgotten votes.
fn find_rollback_cause(
    watermark: &Watermark,
    origin: WatermarkOrigin,
    marker: WatermarkMarker,
    record: Option<&SafetyRecord>,
) -> Option<&'static str> {
    let stored_vote = record.map(VoteMark::from_record);
    Some(match (origin, marker) {
        _ if record.is_none() => "data_directory has no safety record",
        (WatermarkOrigin::Missing, WatermarkMarker::Floor | WatermarkMarker::Watermark) => {
            "epoch_floor_file is lost or damaged"
        }
        (WatermarkOrigin::Copy, _) | (WatermarkOrigin::Floor, WatermarkMarker::Watermark) => {
            "epoch_floor_file is a copy"
        }
        _ if watermark.last_vote.is_some_and(|vote| vote.is_ahead_of(stored_vote)) => {
            "data_directory is older than epoch_floor_file"
        }
        _ => return None,
    })
}

/// Returns the safety record of the watermark if the log lacks only that one. Either a power loss
/// has interrupted the vote, or the vote has left and the log was rolled back by exactly that vote.
pub(crate) fn find_unlogged_record(
    config: &NodeConfig,
    logged_record: Option<&SafetyRecord>,
) -> Result<Option<SafetyRecord>, StorageError> {
    let (watermark, origin) = Watermark::load(&config.get_watermark_path())?;
    let marker = WatermarkMarker::load(&config.data_directory)?;
    let is_intact = find_rollback_cause(&watermark, origin, marker, logged_record).is_none();
    let get_rank = |record: &SafetyRecord| {
        let (vote, lock) = (record.last_vote, record.locked_qc.data);
        (record.get_epoch(), vote.map(|vote| (vote.epoch, vote.view)), lock.view)
    };
    let is_ahead = |record: &SafetyRecord| Some(get_rank(record)) > logged_record.map(get_rank);
    Ok(watermark.latest_record.filter(|record| is_intact && is_ahead(record)))
}

pub(crate) struct EpochWatermark {
    path: PathBuf,
    data_directory: PathBuf,
    inbox: Inbox,
    /// The file stays as it is until a recovered lock is durable, so that a restart finds the same rollback.
    is_rolled_back: AtomicBool,
    /// Whether the latest write has failed, which withholds the keys.
    has_failed: AtomicBool,
    /// Held during a write, so the protocol thread never locks it.
    file: Mutex<FileState>,
}

struct FileState {
    /// What the next write stores.
    content: Watermark,
    /// Whether the file is known to cover `content`.
    is_current: bool,
    has_marker: bool,
    /// The slots of the file and the time of its creation, if this run has created it.
    slots: Option<(WatermarkSlots, Instant)>,
}

impl EpochWatermark {
    /// Checks the watermark against `record`, and stores the epoch of `chain` in it.
    pub fn open(
        config: &NodeConfig,
        chain: &Chain,
        record: Option<&SafetyRecord>,
        inbox: Inbox,
    ) -> Result<Arc<Self>, StorageError> {
        let path = config.get_watermark_path();
        let is_validator = config.node.role == Role::Validator;
        let (content, origin) = Watermark::load(&path)?;
        let marker = WatermarkMarker::load(&config.data_directory)?;
        let cause = find_rollback_cause(&content, origin, marker, record).filter(|_| is_validator);
        if let Some(cause) = cause {
            let remedy = describe_rollback(chain);
            tracing::error!(epoch_floor_file = %path.display(), "{cause}; {remedy}");
        }
        let is_durable = origin != WatermarkOrigin::Missing && Watermark::sync(&path).is_ok();
        // Other nodes record only their epoch, and the genesis file gives the first.
        let is_current = match is_validator {
            true => is_durable && origin == WatermarkOrigin::Original,
            false => is_durable || content.proofs.is_empty(),
        };
        let has_marker = marker == WatermarkMarker::Watermark;
        let mut file = FileState { content, is_current, has_marker, slots: None };
        if let Some(record) = record.filter(|_| cause.is_none()) {
            file.record_durable_vote(record);
        }
        let watermark = Self {
            path,
            data_directory: config.data_directory.clone(),
            inbox,
            is_rolled_back: cause.is_some().into(),
            has_failed: false.into(),
            file: file.into(),
        };
        if origin != WatermarkOrigin::Original && is_current {
            let _ = watermark.replace_file(&mut watermark.lock_file());
        }
        watermark.store_epoch(chain);
        if is_validator && Watermark::lacks_birth_time(&watermark.path) {
            tracing::warn!(
                epoch_floor_file = %watermark.path.display(),
                "the file system has no birth times, so a restored copy of epoch_floor_file does not show"
            );
        }
        Ok(Arc::new(watermark))
    }

    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back.load(Ordering::SeqCst)
    }

    /// Returns whether the node withholds its keys, because a rollback would not show.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::SeqCst)
    }

    /// Returns why the node would not sign in a next epoch, unless it would. Only a write shows a full disk.
    pub fn check_next_epoch(&self) -> Result<(), String> {
        if self.is_rolled_back() {
            return Err(
                "the validator is rolled back or has no safety record; if it is no member, \
                        give it new keys, empty its data_directory and run init"
                    .into(),
            );
        }
        let file = &mut *self.lock_file();
        // The votes replace the file often enough, and would wait for another replacement.
        if file
            .slots
            .as_ref()
            .is_some_and(|(_, created_at)| created_at.elapsed() < REPLACEMENT_INTERVAL)
        {
            return Ok(());
        }
        self.replace_file(file)
            .map_err(|error| format!("it cannot write epoch_floor_file: {error}"))
    }

    /// Stores `record` while `sync_log` makes it durable in the log. If the watermark's write fails, the
    /// protocol gets [`Event::KeysWithheld`] before this returns, and so discards the vote.
    pub fn store_record(
        &self,
        record: &SafetyRecord,
        sync_log: impl FnOnce() -> Result<(), StorageError>,
    ) -> Result<(), NodeError> {
        let file = &mut *self.lock_file();
        if self.is_rolled_back() {
            // A new watermark beside the old log would end the rollback.
            sync_log()?;
            file.content.last_vote = None;
            file.record_durable_vote(record);
            self.is_rolled_back.store(false, Ordering::SeqCst);
            self.write_record(file, record);
            return Ok(());
        }
        std::thread::scope(|scope| {
            crate::subsystems::spawn_thread(scope, "watermark", || {
                self.write_record(file, record)
            })?;
            Ok::<_, NodeError>(sync_log()?)
        })?;
        file.record_durable_vote(record);
        Ok(())
    }

    fn write_record(&self, file: &mut FileState, record: &SafetyRecord) {
        file.content.latest_record = Some(record.clone());
        let result = match &mut file.slots {
            Some((slots, created_at)) if created_at.elapsed() < REPLACEMENT_INTERVAL => {
                slots.store_record(file.content.last_vote, record)
            }
            Some((slots, created_at)) => {
                *created_at = Instant::now();
                slots.renew_file(&file.content)
            }
            None => self.replace_file(file),
        };
        self.report_write(file, result);
    }

    /// Writes nothing if the file is current. Otherwise it also repeats a failed write.
    pub fn store_epoch(&self, chain: &Chain) {
        let file = &mut *self.lock_file();
        let proofs = chain.list_epoch_proofs(chain.epoch());
        file.is_current &= file.content.proofs == proofs;
        file.content.proofs = proofs;
        if self.is_rolled_back() {
            return;
        }
        let result = if file.is_current { Ok(()) } else { self.replace_file(file) };
        self.report_write(file, result);
    }

    /// Gives a file with slots a new birth time and the exact last vote, in the format that every
    /// release reads. The log holds the latest record durably.
    pub fn close_file(&self) {
        let file = &mut *self.lock_file();
        if !self.is_rolled_back()
            && file.content.latest_record.take().is_some()
            && let Err(error) = self.replace_file(file)
        {
            tracing::warn!(%error, "cannot write epoch_floor_file");
        }
    }

    fn replace_file(&self, file: &mut FileState) -> Result<(), StorageError> {
        // After a failure the path may name another file than the slots do.
        file.slots = None;
        file.slots = file.content.replace_file(&self.path)?.map(|slots| (slots, Instant::now()));
        Ok(())
    }

    /// Withholds the keys after a failed write, and releases them after a successful one.
    fn report_write(&self, file: &mut FileState, mut result: Result<(), StorageError>) {
        if result.is_ok() && !file.has_marker {
            result = WatermarkMarker::store(&self.data_directory);
            file.has_marker = result.is_ok();
        }
        file.is_current = result.is_ok();
        if result.is_err() {
            file.slots = None;
        }
        if self.has_failed.swap(result.is_err(), Ordering::SeqCst) != result.is_err() {
            self.inbox.push_event(Event::KeysWithheld(result.is_err()));
            if let Err(error) = result {
                tracing::error!(%error, "the node uses no keys until it can write epoch_floor_file");
            }
        }
    }

    fn lock_file(&self) -> MutexGuard<'_, FileState> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl FileState {
    /// Notes for the next write that the log holds `record` durably.
    fn record_durable_vote(&mut self, record: &SafetyRecord) {
        let vote = VoteMark::from_record(record);
        if vote.view > View::default() {
            self.content.last_vote = Some(vote);
        }
    }
}
