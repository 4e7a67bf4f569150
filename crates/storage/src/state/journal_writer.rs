//! Writes one file of the journal as its blocks arrive.
//!
//! A chunk starts at a block boundary, where the ledger knows the head of its hash chain. Entries
//! are therefore not sorted, and are hashed only if one block overfills a chunk.

use foldhash::HashMap;
use hinterland_ledger::{IndexChunk, LedgerView};
use hinterland_types::{Hash, Height, IndexEntry, QuarterHour};

use super::journal::{ChunkKey, Journal, JournalFile, append_chunk};
use crate::error::Result;
use crate::table::TableWriter;

/// A delivery's chunk is written after the block that brings it to this many entries.
const MIN_CHUNK_ENTRY_COUNT: usize = 4_096;

pub struct JournalWriter {
    journal: Journal,
    file: JournalFile,
    table: TableWriter<ChunkKey>,
    /// The entries that have not been written yet.
    chunks: HashMap<QuarterHour, IndexChunk>,
    pub entry_count: usize,
}

impl JournalWriter {
    pub fn create(journal: Journal, first: Height) -> Result<Self> {
        let file = JournalFile { first, last: first, part: 0 };
        let table = TableWriter::create(journal.get_path(file))?;
        Ok(Self { journal, file, table, chunks: HashMap::default(), entry_count: 0 })
    }

    /// Adds the `entries` of the block that follows `parent`.
    pub fn append_block(&mut self, parent: &LedgerView, entries: &[IndexEntry]) -> Result<()> {
        assert!(
            entries.is_sorted_by_key(|entry| entry.location),
            "entries are ordered by location"
        );
        let create_chunk = || IndexChunk { previous_head: Hash::ZERO, entries: Vec::new() };
        for &entry in entries {
            let chunk = self.chunks.entry(entry.delivery_start).or_insert_with(create_chunk);
            if chunk.entries.is_empty() {
                chunk.previous_head = parent.get_index_head(entry.delivery_start);
            }
            chunk.entries.push(entry);
        }
        self.entry_count += entries.len();
        self.file.last = parent.block().height.next();
        self.write_chunks(MIN_CHUNK_ENTRY_COUNT)
    }

    fn write_chunks(&mut self, min_entry_count: usize) -> Result<()> {
        for chunk in self.chunks.values_mut().filter(|chunk| chunk.entries.len() >= min_entry_count)
        {
            let stored_chunks = chunk.split_for_storage();
            stored_chunks.iter().try_for_each(|stored| append_chunk(&mut self.table, stored))?;
            chunk.entries.clear();
        }
        Ok(())
    }

    pub fn commit(mut self) -> Result<()> {
        self.write_chunks(1)?;
        self.table.commit_as(&self.journal.get_path(self.file))
    }
}
