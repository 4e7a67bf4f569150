//! File operations that the log and the index share.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{IoContext, Result, StorageError};

pub const FORMAT_VERSION: u32 = 1;
/// A large file is synced after each part of this length. A vote's `fdatasync` waits for the writes
/// that the disk has queued, and would wait up to a second behind one sync of a whole run.
pub const SYNC_INTERVAL_BYTES: u64 = 4 << 20;

pub struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a forked child or a reader of `/proc` can still hold the handle.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// Creates `directory` if it is missing, and locks it. It holds all trades, so if every user has
/// access, its mode becomes 0700.
pub fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    create_directory(&std::path::absolute(directory).context("resolve", directory)?)?;
    let handle = File::open(directory).context("open", directory)?;
    if handle.metadata().context("inspect", directory)?.permissions().mode() & 0o007 != 0 {
        handle.set_permissions(fs::Permissions::from_mode(0o700)).context("restrict", directory)?;
    }
    match handle.try_lock() {
        Ok(()) => Ok(DirectoryLock(handle)),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked { directory: directory.into() }),
        Err(TryLockError::Error(error)) => Err(error).context("lock", directory),
    }
}

fn create_directory(directory: &Path) -> Result<()> {
    let Some(parent) = directory.parent() else { return Ok(()) };
    if !parent.is_dir() {
        create_directory(parent)?;
    }
    fs::create_dir_all(directory).context("create", directory)?;
    sync_directory(parent)
}

pub fn sync_directory(directory: &Path) -> Result<()> {
    File::open(directory).and_then(|handle| handle.sync_all()).context("sync", directory)
}

pub fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let get_name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| entry.map(get_name)).collect())
        .context("list", directory)
}

pub fn remove_file(path: &Path) -> Result<()> {
    fs::remove_file(path).context("remove", path)
}

/// Creates `path` in `directory` durably. After a crash the file is absent or complete.
pub fn create_file_atomically(directory: &Path, path: &Path, content: &[u8]) -> Result<()> {
    let temporary_path = directory.join("new.tmp");
    File::create(&temporary_path)
        .and_then(|mut file| file.write_all(content).and_then(|()| file.sync_all()))
        .and_then(|()| fs::rename(&temporary_path, path))
        .context("create", path)?;
    sync_directory(directory)
}

/// Evicts the first `length` bytes of `file`, which are synced, from the page cache. Later writes
/// then reuse those pages. On a virtual machine the first write to an unused page is slow.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn evict_cached_pages(file: &File, length: u64) {
    #[cfg(target_os = "linux")]
    if let length @ Some(_) = std::num::NonZeroU64::new(length) {
        // A failure only leaves the pages cached.
        rustix::fs::fadvise(file, 0, length, rustix::fs::Advice::DontNeed).ok();
    }
}

/// Maps the errors that mean that data is lost to `None`.
pub fn ignore_data_loss<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotFound, UnexpectedEof};
    const EIO: i32 = 5;
    match result {
        Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(None),
        Err(error) if error.raw_os_error() == Some(EIO) => Ok(None),
        result => result.map(Some),
    }
}

/// Encodes `value` between the format version and a checksum of both.
pub fn encode_envelope(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_envelope(&mut bytes, value);
    bytes
}

/// Appends the result of [`encode_envelope`] to `output`.
pub fn append_envelope(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    let start = output.len();
    (FORMAT_VERSION, value).serialize(output).expect("writing to a Vec cannot fail");
    output.extend(xxh3_64(&output[start..]).to_le_bytes());
}

/// Decodes the result of [`encode_envelope`], read from `path`. Returns `None` if it is damaged.
pub fn decode_envelope<T: BorshDeserialize>(bytes: &[u8], path: &Path) -> Result<Option<T>> {
    let content = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| xxh3_64(content) == u64::from_le_bytes(**checksum))
        .and_then(|(content, _)| content.split_first_chunk());
    let Some((version, value)) = content else { return Ok(None) };
    let (actual, expected) = (u32::from_le_bytes(*version), FORMAT_VERSION);
    if actual != expected {
        return Err(StorageError::UnsupportedVersion { path: path.into(), actual, expected });
    }
    Ok(borsh::from_slice(value).ok())
}

/// Returns the value in the file at `path`, or `None` if the file is absent or damaged.
pub fn read_envelope<T: BorshDeserialize>(path: &Path) -> Result<Option<T>> {
    let bytes = ignore_data_loss(fs::read(path)).context("read", path)?;
    decode_envelope(&bytes.unwrap_or_default(), path)
}
