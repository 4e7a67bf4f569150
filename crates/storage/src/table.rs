//! An immutable file of checksummed values, followed by the directory of their keys.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::envelope::{append_envelope, decode_envelope, encode_envelope};
use crate::error::{IoContext, Result, StorageError};
use crate::files;

const MIN_WRITE_LENGTH: usize = 128 << 10;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    offset: u64,
    pub length: u32,
}

impl Extent {
    /// Returns the bytes of the value in an object that has the table at `base`.
    pub fn get_range(self, base: u64) -> Range<u64> {
        base + self.offset..base + self.offset + u64::from(self.length)
    }
}

pub struct TableWriter<K> {
    path: PathBuf,
    file: File,
    /// The bytes that have not been written to `file` yet.
    buffer: Vec<u8>,
    directory: Vec<(K, Extent)>,
    length: u64,
    synced_length: u64,
}

impl<K: BorshSerialize> TableWriter<K> {
    pub fn create(path: PathBuf) -> Result<Self> {
        let file = File::create(path.with_added_extension("tmp")).context("create", &path)?;
        let buffer = Vec::with_capacity(2 * MIN_WRITE_LENGTH);
        Ok(Self { path, file, buffer, directory: Vec::new(), length: 0, synced_length: 0 })
    }

    pub fn append_value(&mut self, key: K, value: &impl BorshSerialize) -> Result<()> {
        let extent = self.append_unlisted_value(value)?;
        self.directory.push((key, extent));
        Ok(())
    }

    /// Appends a value that has no key. The caller stores its extent in another value.
    pub fn append_unlisted_value(&mut self, value: &impl BorshSerialize) -> Result<Extent> {
        let start = self.buffer.len();
        append_envelope(&mut self.buffer, value);
        let length = (self.buffer.len() - start) as u32;
        let extent = Extent { offset: self.length, length };
        self.length += u64::from(length);
        if self.buffer.len() >= MIN_WRITE_LENGTH {
            self.file.write_all(&self.buffer).context("write", &self.path)?;
            self.buffer.clear();
            if self.length - self.synced_length >= files::SYNC_INTERVAL_BYTES {
                self.file.sync_data().context("sync", &self.path)?;
                self.synced_length = self.length;
            }
        }
        Ok(extent)
    }

    /// Repeats `key` under the checksum of `value`, for content that no later hash verifies. After a
    /// lost write, an intact value of an earlier file then cannot pass for this one.
    pub fn append_bound_value(&mut self, key: K, value: &impl BorshSerialize) -> Result<()>
    where
        K: Copy,
    {
        self.append_value(key, &(key, value))
    }

    /// Creates or replaces the file durably. After a crash it is the old one or the new one.
    pub fn commit(self) -> Result<()> {
        let path = self.path.clone();
        self.commit_as(&path)
    }

    /// Commits the file under another `path` in the same directory.
    pub fn commit_as(mut self, path: &Path) -> Result<()> {
        let mut footer = encode_envelope(&self.directory);
        footer.extend((footer.len() as u32).to_le_bytes());
        self.buffer.extend(footer);
        (self.file.write_all(&self.buffer))
            .and_then(|()| {
                files::commit_file(&self.file, &self.path.with_added_extension("tmp"), path)
            })
            .context("write", path)?;
        files::evict_cached_pages(&self.file, self.length);
        Ok(())
    }
}

pub struct Table<K> {
    path: PathBuf,
    file: File,
    pub directory: Vec<(K, Extent)>,
}

impl<K: BorshDeserialize> Table<K> {
    pub fn open(path: &Path) -> Result<Self> {
        let file = open_file(path)?;
        let length = file.metadata().context("read", path)?.len();
        let end = length.saturating_sub(size_of::<u32>() as u64);
        let mut bytes = [0; size_of::<u32>()];
        read_bytes(&file, path, &mut bytes, end)?;
        let length = u64::from(u32::from_le_bytes(bytes)).min(end);
        let extent = Extent { offset: end - length, length: length as u32 };
        Ok(Self { path: path.into(), directory: read_value(&file, path, extent)?, file })
    }

    pub fn read_value<V: BorshDeserialize>(&self, extent: Extent) -> Result<V> {
        read_value(&self.file, &self.path, extent)
    }

    /// Reports `None` as damage to this table.
    pub fn require_value<V>(&self, value: Option<V>) -> Result<V> {
        require_intact(Ok(value), &self.path)
    }

    pub fn find_value<V: BorshDeserialize>(&self, key: K) -> Result<V>
    where
        K: PartialEq,
    {
        let found = self.directory.iter().find(|(other, _)| *other == key);
        self.read_value(require_intact(Ok(found), &self.path)?.1)
    }

    /// Reads a value that [`TableWriter::append_bound_value`] wrote.
    pub fn find_bound_value<V: BorshDeserialize>(&self, key: K) -> Result<V>
    where
        K: Copy + PartialEq,
    {
        let (stored_key, value): (K, V) = self.find_value(key)?;
        require_intact(Ok((stored_key == key).then_some(value)), &self.path)
    }
}

/// Fails if the table at `path` has an unknown format version. It may be absent or damaged.
pub fn check_table_version(path: &Path) -> Result<()> {
    // The version is checked before the keys are decoded, so their type does not matter.
    match Table::<u8>::open(path) {
        Ok(_) | Err(StorageError::DamagedState { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}

pub fn open_file(path: &Path) -> Result<File> {
    require_intact(files::ignore_data_loss(File::open(path)), path)
}

/// Reads a value of the table at `path` without its directory.
pub fn read_value<V: BorshDeserialize>(file: &File, path: &Path, extent: Extent) -> Result<V> {
    let mut bytes = vec![0; extent.length as usize];
    read_bytes(file, path, &mut bytes, extent.offset)?;
    require_intact(Ok(decode_envelope(&bytes, path)?), path)
}

fn read_bytes(file: &File, path: &Path, bytes: &mut [u8], offset: u64) -> Result<()> {
    require_intact(files::ignore_data_loss(file.read_exact_at(bytes, offset)), path)
}

fn require_intact<T>(result: std::io::Result<Option<T>>, path: &Path) -> Result<T> {
    let value = result.context("read", path)?;
    value.ok_or_else(|| StorageError::damaged(path, "a value is missing or has a wrong checksum"))
}
