//! The watermark file, which a node keeps outside its data directory so that a rollback of that shows.
//!
//! The file is one envelope. While a validator votes, two slots precede that envelope. Each vote
//! overwrites the older slot in place, so a torn write leaves the other one intact.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Epoch, EpochProof, Height, SafetyRecord, Timestamp, View, encode};

pub(crate) use hinterland_types::resolve_symbolic_links;

use crate::envelope::{decode_envelope, encode_envelope};
use crate::error::{IoContext, Result};
use crate::files::{commit_file, ignore_data_loss, sync_file, sync_parent};

/// Starts the content. An epoch floor, which is the file of earlier releases, has its number of proofs there.
const FORMAT_TAG: u32 = u32::MAX;
/// Whole pages that hold a safety record with two signer sets of 65,536 validators.
const SLOT_LENGTH: usize = 20 << 10;
const SLOT_COUNT: usize = 2;
const MARKER_FILE_NAME: &str = "watermark-marker";
const FLOOR_MARKER_FILE_NAME: &str = "floor-marker";

/// How far a validator has voted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteMark {
    pub epoch: Epoch,
    pub view: View,
    /// The height of the last block that the validator has voted for or locked. It only informs operators.
    pub height: Height,
}

impl VoteMark {
    /// Returns the later of the last vote and the lock of `record`.
    pub fn from_record(record: &SafetyRecord) -> Self {
        let lock = record.locked_qc.data;
        let latest =
            record.last_vote.filter(|vote| (vote.epoch, vote.view) > (lock.epoch, lock.view));
        let latest = latest.unwrap_or(lock);
        Self { epoch: latest.epoch, view: latest.view, height: latest.block.height }
    }

    /// Returns whether this is the mark of a validator that has entered `epoch` and not voted in it.
    pub fn is_start_of(self, epoch: Epoch) -> bool {
        (self.epoch, self.view) == (epoch, View::default())
    }

    pub fn is_ahead_of(self, other: Option<Self>) -> bool {
        other.is_none_or(|other| (self.epoch, self.view) > (other.epoch, other.view))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    pub proofs: Vec<Arc<EpochProof>>,
    /// Never ahead of the durable safety record. `None` before the first vote.
    pub last_vote: Option<VoteMark>,
    /// Covers every vote that has left the validator. It is synced in parallel with the log, so a power
    /// loss can leave it ahead of that. `None` if `last_vote` covers those votes. Only a slot stores it.
    #[borsh(skip)]
    pub latest_record: Option<SafetyRecord>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    sequence: u64,
    last_vote: Option<VoteMark>,
    record: SafetyRecord,
}

impl Slot {
    fn encode(&self) -> Vec<u8> {
        let bytes = encode(&encode_envelope(self));
        assert!(bytes.len() <= SLOT_LENGTH, "a slot of {} bytes exceeds SLOT_LENGTH", bytes.len());
        bytes
    }

    /// Returns `None` if the slot is unused, torn or damaged.
    fn decode(mut bytes: &[u8], path: &Path) -> Result<Option<Self>> {
        decode_envelope(&Vec::<u8>::deserialize(&mut bytes).unwrap_or_default(), path)
    }
}

/// An open watermark with slots. After an error the content of the file is unknown, so replace it.
pub struct WatermarkSlots {
    file: File,
    path: PathBuf,
    sequence: u64,
    /// The target of a rename that is not durable yet.
    unsynced_entry: Option<PathBuf>,
}

/// Runs `first` on another thread and `second` on this one, so that their syncs overlap.
fn run_in_parallel<T: Send>(
    first: impl FnOnce() -> io::Result<T> + Send,
    second: impl FnOnce() -> io::Result<()>,
) -> io::Result<T> {
    thread::scope(|scope| {
        let first = thread::Builder::new().spawn_scoped(scope, first)?;
        second().and(first.join().expect("a panic aborts the process"))
    })
}

impl WatermarkSlots {
    /// Durably sets [`Watermark::last_vote`] and [`Watermark::latest_record`] in the time of one sync.
    pub fn store_record(
        &mut self,
        last_vote: Option<VoteMark>,
        record: &SafetyRecord,
    ) -> Result<()> {
        self.write_slot(last_vote, record).context("write", &self.path)
    }

    /// Like [`Self::store_record`] for the record of `watermark`, and also replaces the file. Both files
    /// then hold that record, so only the next one needs the rename to be durable.
    pub fn renew_file(&mut self, watermark: &Watermark) -> Result<()> {
        let record = watermark.latest_record.as_ref().expect("a file with slots has a record");
        let target = resolve_symbolic_links(&self.path);
        let create_file = || {
            let (file, temporary_path) = watermark.write_temporary_file(&target)?;
            file.sync_all().map(|()| (file, temporary_path))
        };
        let result = run_in_parallel(create_file, || self.write_slot(watermark.last_vote, record));
        let (file, temporary_path) = result.context("create", &self.path)?;
        fs::rename(temporary_path, &target).context("create", &self.path)?;
        (self.file, self.sequence, self.unsynced_entry) = (file, 0, Some(target));
        Ok(())
    }

    fn write_slot(&mut self, last_vote: Option<VoteMark>, record: &SafetyRecord) -> io::Result<()> {
        self.sequence += 1;
        let slot = Slot { sequence: self.sequence, last_vote, record: record.clone() };
        let offset = self.sequence % SLOT_COUNT as u64 * SLOT_LENGTH as u64;
        self.file.write_all_at(&slot.encode(), offset)?;
        match self.unsynced_entry.take() {
            Some(target) => run_in_parallel(|| sync_parent(&target), || self.file.sync_data()),
            None => self.file.sync_data(),
        }
    }
}

/// Where the content of a watermark file comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WatermarkOrigin {
    /// The file is absent or damaged.
    Missing,
    /// The file is an epoch floor, which has only `proofs`.
    Floor,
    /// The file has another birth time than the one that it records.
    Copy,
    Original,
}

impl Watermark {
    /// Reads the file at `path`. It verifies no proof.
    pub fn load(path: &Path) -> Result<(Self, WatermarkOrigin)> {
        let bytes = ignore_data_loss(fs::read(path)).context("read", path)?.unwrap_or_default();
        if let Some((recorded, watermark)) = Self::decode(&bytes, path)? {
            let actual = get_birth_time_ns(&fs::metadata(path).context("inspect", path)?);
            let is_copy = recorded.zip(actual).is_some_and(|(recorded, actual)| recorded != actual);
            let origin = if is_copy { WatermarkOrigin::Copy } else { WatermarkOrigin::Original };
            return Ok((watermark, origin));
        }
        // A floor of a restored network ends with the time of that restore.
        let with_time = decode_envelope::<(_, Timestamp)>(&bytes, path)?.map(|(proofs, _)| proofs);
        Ok(match decode_envelope(&bytes, path)?.or(with_time) {
            Some(proofs) => (Self { proofs, ..Self::default() }, WatermarkOrigin::Floor),
            None => (Self::default(), WatermarkOrigin::Missing),
        })
    }

    /// Returns the latest vote that may have left the validator.
    pub fn get_latest_vote(&self) -> Option<VoteMark> {
        let latest = self.latest_record.as_ref().map(VoteMark::from_record);
        let is_later =
            |vote: &VoteMark| vote.view > View::default() && vote.is_ahead_of(self.last_vote);
        latest.filter(is_later).or(self.last_vote)
    }

    /// Returns the recorded birth time and the content, or `None` if `bytes` is no intact watermark.
    fn decode(bytes: &[u8], path: &Path) -> Result<Option<(Option<u128>, Self)>> {
        if let Some((FORMAT_TAG, birth_time_ns, watermark)) = decode_envelope(bytes, path)? {
            return Ok(Some((birth_time_ns, watermark)));
        }
        let (slots, envelope) = bytes.split_at(bytes.len().min(SLOT_COUNT * SLOT_LENGTH));
        let Some((FORMAT_TAG, birth_time_ns, watermark)) = decode_envelope(envelope, path)? else {
            return Ok(None);
        };
        let slots = slots.chunks(SLOT_LENGTH).map(|slot| Slot::decode(slot, path));
        let slots = slots.collect::<Result<Vec<_>>>()?.into_iter().flatten();
        Ok(slots.max_by_key(|slot| slot.sequence).map(|Slot { last_vote, record, .. }| {
            (birth_time_ns, Self { last_vote, latest_record: Some(record), ..watermark })
        }))
    }

    /// Durably replaces the file at `path`, or its target if it is a symbolic link.
    pub fn store(&self, path: &Path) -> Result<()> {
        self.replace_file(path).map(drop)
    }

    /// Like [`Self::store`]. Returns the slots of the new file, unless `latest_record` is `None`.
    pub fn replace_file(&self, path: &Path) -> Result<Option<WatermarkSlots>> {
        let target = resolve_symbolic_links(path);
        let (file, temporary_path) = self.write_temporary_file(&target).context("create", path)?;
        commit_file(&file, &temporary_path, &target).context("create", path)?;
        Ok(self.latest_record.is_some().then(|| WatermarkSlots {
            file,
            path: path.into(),
            sequence: 0,
            unsynced_entry: None,
        }))
    }

    /// Writes the content to a new file beside `target`, without a sync.
    fn write_temporary_file(&self, target: &Path) -> io::Result<(File, PathBuf)> {
        let temporary_path = target.with_added_extension("tmp");
        let mut bytes = Vec::new();
        if let Some(record) = self.latest_record.clone() {
            bytes = Slot { sequence: 0, last_vote: self.last_vote, record }.encode();
            bytes.resize(SLOT_COUNT * SLOT_LENGTH, 0);
        }
        let mut file = File::create(&temporary_path)?;
        let birth_time_ns = get_birth_time_ns(&file.metadata()?);
        bytes.extend(encode_envelope(&(FORMAT_TAG, birth_time_ns, self)));
        file.write_all(&bytes)?;
        Ok((file, temporary_path))
    }

    /// Records `owner` beside the file at `path`, unless an owner is recorded there. Returns the path
    /// of that record and its owner.
    pub fn claim_file(path: &Path, owner: &str) -> io::Result<(PathBuf, String)> {
        let owner_path = resolve_symbolic_links(path).with_added_extension("owner");
        // A check that ran as root may have created the file.
        let file = File::options().create(true).append(true).open(&owner_path);
        let mut file = file.or_else(|_| File::open(&owner_path))?;
        file.lock()?;
        let content = String::from_utf8_lossy(&fs::read(&owner_path)?).into_owned();
        // A line without its end is a torn write.
        if let Some((recorded, _)) = content.split_once('\n').filter(|_| !content.contains('\0')) {
            return Ok((owner_path, recorded.into()));
        }
        file.set_len(0)?;
        file.write_all(format!("{owner}\n").as_bytes())?;
        Ok((owner_path, owner.into()))
    }

    /// Makes the existing file at `path` durable, which an operator may have just moved there.
    pub fn sync(path: &Path) -> Result<()> {
        sync_file(&resolve_symbolic_links(path))
    }

    /// Durably removes the file at `path`, or its target if it is a symbolic link.
    pub fn remove(path: &Path) -> Result<()> {
        let target = resolve_symbolic_links(path);
        fs::remove_file(&target).and_then(|()| crate::sync_parent(&target)).context("remove", path)
    }

    /// Returns whether the file system of `path` lacks birth times, without which a copy does not show.
    pub fn lacks_birth_time(path: &Path) -> bool {
        fs::metadata(path).is_ok_and(|metadata| get_birth_time_ns(&metadata).is_none())
    }
}

pub(crate) fn get_birth_time_ns(metadata: &Metadata) -> Option<u128> {
    Some(metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// What a data directory has written outside itself. The loss of that file shows by this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WatermarkMarker {
    Absent,
    Floor,
    Watermark,
}

impl WatermarkMarker {
    pub fn load(data_directory: &Path) -> Result<Self> {
        // `store` removes the floor's marker, so an earlier release has run since if both exist.
        for (name, marker) in
            [(FLOOR_MARKER_FILE_NAME, Self::Floor), (MARKER_FILE_NAME, Self::Watermark)]
        {
            let path = data_directory.join(name);
            if path.try_exists().context("inspect", &path)? {
                return Ok(marker);
            }
        }
        Ok(Self::Absent)
    }

    /// Durably records that `data_directory` has written a watermark.
    pub fn store(data_directory: &Path) -> Result<()> {
        let path = data_directory.join(MARKER_FILE_NAME);
        let create_marker = || -> io::Result<()> {
            File::create(&path)?.sync_all()?;
            crate::sync_parent(&path)?;
            ignore_data_loss(fs::remove_file(data_directory.join(FLOOR_MARKER_FILE_NAME))).map(drop)
        };
        create_marker().context("create", &path)
    }
}
