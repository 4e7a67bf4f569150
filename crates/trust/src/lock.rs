//! The lock of a trust file, which ends with its process even if a forked child has inherited it.
//!
//! Every writer of the file takes `flock` on `PATH.lock`. A child shares that lock, and keeps it if the
//! parent exits without unlocking. So a writer first takes a POSIX lock on `PATH.writer`, which no child
//! inherits, and keeps that file at one byte until it has unlocked. The next writer that finds the byte
//! knows that its predecessor has died, and replaces `PATH.lock`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use hinterland_process_local::ProcessLocal;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

/// The device and the inode of the directory, and the file name.
type FileKey = (u64, u64, OsString);

static CLAIMED_FILES: ProcessLocal<Mutex<BTreeSet<FileKey>>> = ProcessLocal::new(Mutex::default);

pub(crate) struct FileLock {
    lock_file: File,
    writer_file: File,
    /// It must be dropped after `writer_file`.
    _claim: Claim,
}

impl FileLock {
    /// Returns `None` if another writer holds the lock. `trust_path` is no symbolic link.
    pub fn try_acquire(trust_path: &Path) -> io::Result<Option<Self>> {
        let Some(claim) = Claim::try_acquire(trust_path)? else { return Ok(None) };
        let open_file = |path| File::options().create(true).append(true).open(path);
        let writer_file = open_file(trust_path.with_added_extension("writer"))?;
        match fcntl_lock(&writer_file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
            result => result?,
        }
        let lock_path = trust_path.with_added_extension("lock");
        if writer_file.metadata()?.len() > 0 {
            match fs::remove_file(&lock_path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        let lock = Self { lock_file: open_file(lock_path)?, writer_file, _claim: claim };
        lock.writer_file.set_len(1)?;
        match lock.lock_file.try_lock() {
            Ok(()) => Ok(Some(lock)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for FileLock {
    /// A forked child shares the descriptor, so closing it may not release the `flock`.
    fn drop(&mut self) {
        let _ = self.lock_file.unlock();
        let _ = self.writer_file.set_len(0);
    }
}

/// Excludes the other threads. They share a POSIX lock, and would release it by closing its file.
struct Claim(FileKey);

impl Claim {
    fn try_acquire(trust_path: &Path) -> io::Result<Option<Self>> {
        let directory = trust_path.with_file_name(".").metadata()?;
        let file_name = trust_path.file_name().unwrap_or_default().to_owned();
        let key = (directory.dev(), directory.ino(), file_name);
        let is_claimed = lock_claimed_files().insert(key.clone());
        Ok(is_claimed.then(|| Self(key)))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        lock_claimed_files().remove(&self.0);
    }
}

fn lock_claimed_files() -> MutexGuard<'static, BTreeSet<FileKey>> {
    CLAIMED_FILES.get().lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flock_is_replaced_only_after_the_death_of_a_writer() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("trust.json");
        let is_free = || FileLock::try_acquire(&path).unwrap().is_some();
        let lock = FileLock::try_acquire(&path).unwrap();
        assert!(!is_free());
        drop(lock);
        let holder = File::open(path.with_added_extension("lock")).unwrap();
        holder.lock().unwrap();
        assert_eq!([is_free(), is_free()], [false; 2]);
        fs::write(path.with_added_extension("writer"), [0]).unwrap();
        assert_eq!([is_free(), is_free()], [true; 2]);
    }
}
