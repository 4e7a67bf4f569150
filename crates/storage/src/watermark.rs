//! The watermark file, which a node keeps outside its data directory so that a rollback of that shows.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Epoch, EpochProof, Height, SafetyRecord, Timestamp, View};

use crate::envelope::{encode_envelope, read_envelope};
use crate::error::{IoContext, Result};
use crate::files::{commit_file, ignore_data_loss, sync_file};

/// Starts the content. An epoch floor, which is the file of earlier releases, has its number of proofs there.
const FORMAT_TAG: u32 = u32::MAX;
const MARKER_FILE_NAME: &str = "watermark-marker";
const FLOOR_MARKER_FILE_NAME: &str = "floor-marker";
/// The limit of Linux for one path.
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;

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
        if let Some((FORMAT_TAG, recorded, watermark)) =
            read_envelope::<(u32, Option<u128>, Self)>(path)?
        {
            let actual = get_birth_time_ns(&fs::metadata(path).context("inspect", path)?);
            let is_copy = recorded.zip(actual).is_some_and(|(recorded, actual)| recorded != actual);
            let origin = if is_copy { WatermarkOrigin::Copy } else { WatermarkOrigin::Original };
            return Ok((watermark, origin));
        }
        // A floor of a restored network ends with the time of that restore.
        let with_time = read_envelope::<(_, Timestamp)>(path)?.map(|(proofs, _)| proofs);
        Ok(match read_envelope(path)?.or(with_time) {
            Some(proofs) => (Self { proofs, ..Self::default() }, WatermarkOrigin::Floor),
            None => (Self::default(), WatermarkOrigin::Missing),
        })
    }

    /// Durably replaces the file at `path`, or its target if it is a symbolic link.
    pub fn store(&self, path: &Path) -> Result<()> {
        let target = resolve_symbolic_links(path);
        let temporary_path = target.with_added_extension("tmp");
        let write_file = |mut file: File| {
            let birth_time_ns = get_birth_time_ns(&file.metadata()?);
            file.write_all(&encode_envelope(&(FORMAT_TAG, birth_time_ns, self)))?;
            commit_file(&file, &temporary_path, &target)
        };
        File::create(&temporary_path).and_then(write_file).context("create", path)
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

fn get_birth_time_ns(metadata: &Metadata) -> Option<u128> {
    Some(metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// Unlike `fs::canonicalize`, it also follows a link whose target does not exist yet.
fn resolve_symbolic_links(path: &Path) -> PathBuf {
    let follow_link = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
    let paths = std::iter::successors(Some(path.to_owned()), follow_link);
    paths.take(MAX_SYMBOLIC_LINK_COUNT).last().expect("the first element is path")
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
