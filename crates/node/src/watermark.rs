//! The watermark: the latest epoch and vote of a node, in a file outside its data directory.
//!
//! Validators that are at most f of their epoch can be a quorum of an earlier, smaller one, so a node
//! starts in no epoch before that of its watermark. A validator whose safety record is behind the
//! watermark, or whose watermark is a copy or lost, is rolled back.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hinterland_consensus::Event;
use hinterland_storage::{StorageError, VoteMark, Watermark, WatermarkMarker, WatermarkOrigin};
use hinterland_types::{Chain, Epoch, NodeKeys, Role, SafetyRecord, View};

use crate::inbox::Inbox;
use crate::known_epochs::load_known_epochs;
use crate::signing_state::describe_rollback;
use crate::{NodeConfig, NodeError};

/// A rollback of the data directory by less than this may look like a power loss.
const WRITE_INTERVAL: Duration = Duration::from_secs(10);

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
    if Watermark::load(&path)?.0.last_vote.is_some()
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

pub(crate) struct EpochWatermark {
    path: PathBuf,
    data_directory: PathBuf,
    is_validator: bool,
    inbox: Inbox,
    requests: Sender<Request>,
    /// Held during a write, so the protocol thread never locks it. It is locked before `state`.
    file: Mutex<FileState>,
    state: Mutex<State>,
}

struct FileState {
    /// `None` until the file is a watermark that this node has written.
    content: Option<Watermark>,
    /// The latest epoch that the file is known to hold.
    epoch: Epoch,
    has_marker: bool,
}

struct State {
    /// What the next write stores.
    content: Watermark,
    epoch: Epoch,
    /// Whether the latest write has failed.
    is_outdated: bool,
    /// Whether that failure withholds the keys.
    has_failed: bool,
    /// The file stays as it is until a recovered lock is durable, so that a restart finds the same rollback.
    is_rolled_back: bool,
    /// The safety records that are being stored, by the sequence number of their `Action::Persist`.
    pending_votes: BTreeMap<u64, VoteMark>,
    /// The vote with which the node started.
    initial_vote: Option<VoteMark>,
    /// The epoch of the latest vote that was written without waiting for [`WRITE_INTERVAL`].
    first_vote_epoch: Option<Epoch>,
}

enum Request {
    Write,
    Stop,
}

impl EpochWatermark {
    /// Checks the watermark against `record`, and stores the epoch of `chain` in it.
    pub fn open(
        config: &NodeConfig,
        chain: &Chain,
        record: Option<&SafetyRecord>,
        inbox: Inbox,
    ) -> Result<(Arc<Self>, PeriodicWriter), StorageError> {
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
        let is_current = is_durable && content.proofs == chain.list_epoch_proofs(chain.epoch());
        let file = FileState {
            content: (is_durable && origin == WatermarkOrigin::Original).then(|| content.clone()),
            epoch: if is_current { chain.epoch() } else { Epoch(0) },
            has_marker: marker == WatermarkMarker::Watermark,
        };
        let state = State {
            content,
            epoch: chain.epoch(),
            is_outdated: false,
            has_failed: false,
            is_rolled_back: cause.is_some(),
            pending_votes: BTreeMap::new(),
            initial_vote: record.map(VoteMark::from_record),
            first_vote_epoch: None,
        };
        let (requests, receiver) = mpsc::channel();
        let watermark = Arc::new(Self {
            path,
            data_directory: config.data_directory.clone(),
            is_validator,
            inbox,
            requests,
            file: file.into(),
            state: state.into(),
        });
        watermark.store_epoch(chain);
        if is_validator && Watermark::lacks_birth_time(&watermark.path) {
            tracing::warn!(
                epoch_floor_file = %watermark.path.display(),
                "the file system has no birth times, so a restored copy of epoch_floor_file does not show"
            );
        }
        Ok((watermark.clone(), PeriodicWriter { watermark, requests: receiver }))
    }

    pub fn is_rolled_back(&self) -> bool {
        self.lock_state().is_rolled_back
    }

    /// Returns whether the node withholds its keys, because a rollback would not show.
    pub fn has_failed(&self) -> bool {
        self.lock_state().has_failed
    }

    /// Returns whether the file lacks a validator's latest votes because of a failed write.
    pub fn is_outdated(&self) -> bool {
        self.is_validator && self.lock_state().is_outdated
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
        self.update_file();
        let file = self.lock_file();
        let content = file.content.clone().unwrap_or_else(|| self.lock_state().content.clone());
        content
            .store(&self.path)
            .map_err(|error| format!("it cannot write epoch_floor_file: {error}"))
    }

    pub fn record_persisting(&self, sequence: u64, record: &SafetyRecord) {
        self.lock_state().pending_votes.insert(sequence, VoteMark::from_record(record));
    }

    /// Advances the watermark to the safety record of `sequence`, which is durable. A validator stores
    /// none before it has recovered from others.
    pub fn record_persisted(&self, sequence: u64) {
        let mut state = self.lock_state();
        let durable_votes = state.pending_votes.extract_if(..=sequence, |_, _| true);
        let Some((_, vote)) = durable_votes.last() else { return };
        let was_rolled_back = std::mem::take(&mut state.is_rolled_back);
        let has_voted = vote.view > View::default();
        if has_voted || was_rolled_back {
            state.content.last_vote = has_voted.then_some(vote);
        }
        let is_first_vote = has_voted
            && vote.is_ahead_of(state.initial_vote)
            && state.first_vote_epoch.replace(vote.epoch) != Some(vote.epoch);
        if is_first_vote || was_rolled_back {
            // The receiver is gone only while the node stops.
            let _ = self.requests.send(Request::Write);
        }
    }

    pub fn store_epoch(&self, chain: &Chain) {
        let mut state = self.lock_state();
        state.epoch = chain.epoch();
        state.content.proofs = chain.list_epoch_proofs(chain.epoch());
        drop(state);
        self.update_file();
    }

    /// A failure withholds the keys while the file lacks the epoch, or is not a validator's own watermark.
    /// Any other only widens the rollback that does not show, so it never stops the votes.
    fn update_file(&self) {
        let mut file = self.lock_file();
        let state = self.lock_state();
        if state.is_rolled_back {
            return;
        }
        let (content, epoch) = (state.content.clone(), state.epoch);
        drop(state);
        let error = self.write_file(&mut file, content, epoch).err();
        let has_failed = file.epoch < epoch || self.is_validator && file.content.is_none();
        let had_error = std::mem::replace(&mut self.lock_state().is_outdated, error.is_some());
        let has_changed =
            std::mem::replace(&mut self.lock_state().has_failed, has_failed) != has_failed;
        if has_changed {
            self.inbox.push_event(Event::KeysWithheld(has_failed));
        }
        match error {
            Some(error) if has_changed && has_failed => {
                tracing::error!(%error, "the node uses no keys until it can write epoch_floor_file");
            }
            Some(error) if !had_error => {
                tracing::warn!(%error, "cannot write epoch_floor_file, so a rollback may not show");
            }
            _ => {}
        }
    }

    /// Writes nothing if the file is current, so a restart needs no free space.
    fn write_file(
        &self,
        file: &mut FileState,
        content: Watermark,
        epoch: Epoch,
    ) -> Result<(), StorageError> {
        if file.content.as_ref() != Some(&content) {
            content.store(&self.path)?;
            (file.content, file.epoch) = (Some(content), epoch);
        }
        if !file.has_marker {
            WatermarkMarker::store(&self.data_directory)?;
            file.has_marker = true;
        }
        Ok(())
    }

    fn lock_file(&self) -> MutexGuard<'_, FileState> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Writes the votes to the watermark on its own thread, so that no vote waits for that.
pub(crate) struct PeriodicWriter {
    watermark: Arc<EpochWatermark>,
    requests: Receiver<Request>,
}

/// Stops a [`PeriodicWriter`] when it is dropped.
pub(crate) struct StopGuard(Sender<Request>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        let _ = self.0.send(Request::Stop);
    }
}

impl PeriodicWriter {
    pub fn create_stop_guard(&self) -> StopGuard {
        StopGuard(self.watermark.requests.clone())
    }

    pub fn run_writes(self) {
        loop {
            let request = self.requests.recv_timeout(WRITE_INTERVAL);
            self.watermark.update_file();
            if matches!(request, Ok(Request::Stop) | Err(RecvTimeoutError::Disconnected)) {
                return;
            }
        }
    }
}
