//! File operations that the log, the index and the checkpoints share.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::Mode;
use rustix::process::{geteuid, umask};

use crate::error::{IoContext, Result, StorageError};

/// A large file is synced after each part of this length. A vote's `fdatasync` waits for the writes
/// that the disk has queued, and would wait up to a second behind one sync of a whole run.
pub const SYNC_INTERVAL_BYTES: u64 = 4 << 20;
const PAGE_LENGTH: usize = 4_096;
const OTHERS_MASK: u32 = 0o007;
const EIO: i32 = 5;
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

pub struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a forked child or a reader of `/proc` can still hold the handle.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// Creates `directory` if it is missing, and locks it. It holds all trades, so if every user has
/// access, its mode becomes 0700, or that of its entries excludes them if another user owns it.
pub fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    create_directory(&std::path::absolute(directory).context("resolve", directory)?)?;
    let handle = File::open(directory).context("open", directory)?;
    if handle.metadata().context("inspect", directory)?.permissions().mode() & OTHERS_MASK != 0
        && let Err(error) = handle.set_permissions(fs::Permissions::from_mode(0o700))
    {
        tracing::warn!(directory = %directory.display(), %error, "cannot set mode 0700; restricting the entries instead");
        restrict_entries(directory).context("restrict the entries of", directory)?;
    }
    match handle.try_lock() {
        Ok(()) => Ok(DirectoryLock(handle)),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked { directory: directory.into() }),
        Err(TryLockError::Error(error)) => Err(error).context("lock", directory),
    }
}

/// Denies other users access to the entries of `directory` that this user owns, and to every file
/// that this process creates from now on.
fn restrict_entries(directory: &Path) -> io::Result<()> {
    umask(umask(Mode::RWXG | Mode::RWXO) | Mode::RWXO);
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Some(metadata) = ignore_data_loss(entry.metadata())? else { continue };
        let is_open = metadata.mode() & OTHERS_MASK != 0 && !metadata.is_symlink();
        if is_open && metadata.uid() == geteuid().as_raw() {
            let permissions = fs::Permissions::from_mode(metadata.mode() & !OTHERS_MASK);
            fs::set_permissions(entry.path(), permissions)?;
        }
    }
    Ok(())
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

/// Makes the directory entry of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Makes the content and the directory entry of `path` durable.
pub fn sync_file(path: &Path) -> Result<()> {
    let result = File::open(path).and_then(|file| file.sync_all());
    result.and_then(|()| sync_parent(path)).context("sync", path)
}

/// Syncs `file`, which is open at `source`, and durably renames it to `path` in the same directory.
/// After a crash, `path` has its previous content or all of the new one.
pub fn commit_file(file: &File, source: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    fs::rename(source, path)?;
    sync_parent(path)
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

/// Durably moves `source` to `name` in `directory`, which it creates if it is missing. It does nothing
/// if `source` is lost.
pub fn move_file(source: &Path, directory: &Path, name: impl AsRef<Path>) -> Result<()> {
    create_directory(&std::path::absolute(directory).context("resolve", directory)?)?;
    ignore_data_loss(fs::rename(source, directory.join(name))).context("move", source)?;
    sync_directory(directory)?;
    sync_parent(source).context("sync", source)
}

/// Creates `path` in `directory` durably. After a crash the file is absent or complete.
pub fn create_file_atomically(directory: &Path, path: &Path, content: &[u8]) -> Result<()> {
    replace_file(&directory.join("new.tmp"), path, content)
}

/// Writes `content` to `temporary_path`, and durably renames that to `path`.
pub fn replace_file(temporary_path: &Path, path: &Path, content: &[u8]) -> Result<()> {
    File::create(temporary_path)
        .and_then(|mut file| file.write_all(content).map(|()| file))
        .and_then(|file| commit_file(&file, temporary_path, path))
        .context("create", path)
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

pub fn is_data_loss(error: &io::Error) -> bool {
    use io::ErrorKind::{NotFound, UnexpectedEof};
    matches!(error.kind(), NotFound | UnexpectedEof) || error.raw_os_error() == Some(EIO)
}

/// Returns whether `error` is a lack of memory or descriptors, which says nothing about the file.
pub fn is_resource_exhaustion(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(error.raw_os_error(), Some(ENFILE | EMFILE))
}

/// Maps the errors that mean that data is lost to `None`.
pub fn ignore_data_loss<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_data_loss(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// The content of a file, with zeros in place of each page that the disk cannot read.
#[derive(Default)]
pub struct SalvagedBytes {
    pub bytes: Vec<u8>,
    pub is_complete: bool,
}

/// Reads the first `length` bytes of `file`. A bad sector costs only its page.
pub fn salvage_bytes(file: &impl FileExt, length: usize) -> io::Result<SalvagedBytes> {
    let mut bytes = vec![0; length];
    let is_complete = ignore_data_loss(file.read_exact_at(&mut bytes, 0))?.is_some();
    if !is_complete {
        for (page, offset) in bytes.chunks_mut(PAGE_LENGTH).zip((0..).step_by(PAGE_LENGTH)) {
            if ignore_data_loss(file.read_exact_at(page, offset))?.is_none() {
                page.fill(0);
            }
        }
    }
    Ok(SalvagedBytes { bytes, is_complete })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restricting_entries_covers_existing_and_later_files() {
        let directory = tempfile::tempdir().unwrap();
        let [existing, later] = ["existing", "later"].map(|name| directory.path().join(name));
        File::create(&existing)
            .unwrap()
            .set_permissions(fs::Permissions::from_mode(0o664))
            .unwrap();
        restrict_entries(directory.path()).unwrap();
        assert_eq!(existing.metadata().unwrap().mode() & 0o777, 0o660);
        assert_eq!(File::create(later).unwrap().metadata().unwrap().mode() & OTHERS_MASK, 0);
    }
}
