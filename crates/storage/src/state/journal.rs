//! The retained index entries in the order of their hash chains. The journal is the durable copy of
//! the trade index, and the source of a snapshot's index chunks.

use std::path::PathBuf;

use hinterland_ledger::IndexChunk;
use hinterland_types::{Height, QuarterHour, ResultLocation};

use super::journal_chunk::StoredChunk;
use crate::error::{Result, StorageError};
use crate::files;
use crate::table::{Extent, Table, TableWriter};

/// The delivery and the first location of a chunk.
pub type ChunkKey = (QuarterHour, ResultLocation);

/// A file has all entries of its heights, except that a snapshot fills many parts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct JournalFile {
    pub first: Height,
    pub last: Height,
    pub part: u64,
}

impl JournalFile {
    fn parse_name(name: &str) -> Option<Self> {
        let mut numbers = name.strip_suffix(".entries")?.split('-').map(|text| text.parse().ok());
        let first = Height(numbers.next()??);
        let last = Height(numbers.next()??);
        Some(Self { first, last, part: numbers.next()?? })
    }
}

pub fn append_chunk(table: &mut TableWriter<ChunkKey>, chunk: &IndexChunk) -> Result<()> {
    let first = chunk.entries.first().expect("a stored chunk has an entry");
    table.append_value((first.delivery_start, first.location), &StoredChunk(chunk))
}

fn read_chunk(table: &Table<ChunkKey>, extent: Extent) -> Result<IndexChunk> {
    table.read_value(extent).map(|StoredChunk(chunk)| chunk)
}

pub struct Journal {
    pub directory: PathBuf,
}

impl Journal {
    pub fn get_path(&self, JournalFile { first, last, part }: JournalFile) -> PathBuf {
        self.directory.join(format!("{:012}-{:012}-{part:06}.entries", first.0, last.0))
    }

    pub fn list_files(&self) -> Result<Vec<JournalFile>> {
        super::list_sorted(&self.directory, JournalFile::parse_name)
    }

    pub fn open_file(&self, file: JournalFile) -> Result<Table<ChunkKey>> {
        Table::open(&self.get_path(file))
    }

    pub fn remove_files_above(&self, height: Height) -> Result<()> {
        let mut files = self.list_files()?.into_iter().filter(|file| file.last > height);
        files.try_for_each(|file| files::remove_file(&self.get_path(file)))
    }

    /// Deletes or rewrites each file that is at least half expired.
    pub fn drop_expired(&self, oldest_retained: QuarterHour) -> Result<()> {
        for file in self.list_files()? {
            match self.compact_file(file, oldest_retained) {
                Err(error @ StorageError::DamagedState { .. }) => {
                    tracing::warn!(%error, "deleting a damaged file of the journal");
                    files::remove_file(&self.get_path(file))?;
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn compact_file(&self, file: JournalFile, oldest_retained: QuarterHour) -> Result<()> {
        let table = self.open_file(file)?;
        let extents = table.directory.iter().map(|&(key, extent)| (key.0, extent));
        let (expired, retained): (Vec<_>, Vec<_>) =
            extents.partition(|&(delivery_start, _)| delivery_start < oldest_retained);
        let [expired_bytes, retained_bytes] = [&expired, &retained]
            .map(|extents| extents.iter().map(|(_, extent)| u64::from(extent.length)).sum::<u64>());
        if retained.is_empty() {
            files::remove_file(&self.get_path(file))?;
        } else if expired_bytes >= retained_bytes {
            let mut output = TableWriter::create(self.get_path(file))?;
            for (_, extent) in retained {
                append_chunk(&mut output, &read_chunk(&table, extent)?)?;
            }
            output.commit()?;
        }
        Ok(())
    }
}
