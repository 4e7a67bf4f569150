//! The locations of all chunks of a journal, for a restart or for serving a snapshot.

use std::path::PathBuf;

use hinterland_ledger::IndexChunk;
use hinterland_types::{Height, QuarterHour, ResultLocation};

use super::journal::{ChunkKey, Journal};
use super::journal_chunk::StoredChunk;
use crate::error::{Result, StorageError};
use crate::table::{self, Extent};

/// It takes 40 bytes per chunk. A journal file that is rewritten or deleted later makes its reads
/// fail.
pub struct JournalCatalog {
    directory: PathBuf,
    paths: Vec<PathBuf>,
    /// Ordered by key. The number is an index into `paths`.
    chunks: Vec<(ChunkKey, u32, Extent)>,
}

impl JournalCatalog {
    /// Skips a damaged file, because the hash chain reveals whether it mattered.
    pub fn load(journal: &Journal) -> Result<Self> {
        let mut paths = Vec::new();
        let mut chunks = Vec::new();
        for file in journal.list_files()? {
            let directory = match journal.open_file(file) {
                Err(StorageError::DamagedState { .. }) => continue,
                result => result?.directory,
            };
            let path_index = paths.len() as u32;
            chunks.extend(directory.into_iter().map(|(key, extent)| (key, path_index, extent)));
            paths.push(journal.get_path(file));
        }
        chunks.sort_unstable_by_key(|&(key, ..)| key);
        chunks.shrink_to_fit();
        Ok(Self { directory: journal.directory.clone(), paths, chunks })
    }

    /// Answers a [`hinterland_ledger::ChunkId::Index`] for an index that holds `indexed_height`.
    pub fn read_chunk(
        &self,
        delivery_start: QuarterHour,
        end: ResultLocation,
        indexed_height: Height,
    ) -> Result<IndexChunk> {
        let count = self.chunks.partition_point(|&(key, ..)| key < (delivery_start, end));
        let located = self.chunks[..count].iter().rev();
        let mut result = Ok(());
        let chunks = located.take_while(|(key, ..)| key.0 == delivery_start).map_while(|located| {
            self.read_stored_chunk(located).map_err(|error| result = Err(error)).ok()
        });
        let joined = IndexChunk::join_stored(chunks, end, indexed_height);
        result?;
        joined.ok_or_else(|| {
            let reason = format!("entries of delivery_start {delivery_start} are missing");
            StorageError::damaged(&self.directory, reason)
        })
    }

    fn read_stored_chunk(&self, located: &(ChunkKey, u32, Extent)) -> Result<IndexChunk> {
        let &(key, path_index, extent) = located;
        let path = &self.paths[path_index as usize];
        let StoredChunk::<IndexChunk>(chunk) =
            table::read_value(&table::open_file(path)?, path, extent)?;
        if chunk.entries.first().map(|entry| (entry.delivery_start, entry.location)) != Some(key) {
            return Err(StorageError::damaged(path, format!("the chunk {key:?} has moved")));
        }
        Ok(chunk)
    }
}
