//! The member index: a copy of the results of final blocks, ordered by participant. It is derived
//! from the log, so any part of it may be absent, and a damaged part is deleted.

mod part;
mod part_reader;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use hinterland_types::{BlockRef, Directory, Height, ResultTree};
use rangemap::RangeInclusiveSet;

use self::part::{IndexedBlock, OpenPart, PartRange, read_last_block_id};
pub use self::part_reader::MemberPart;
use crate::error::{IoContext, Result, StorageError, ignore_corruption};
use crate::{StoreReader, files};

/// One thread appends, and any number read.
pub struct MemberIndex {
    directory: PathBuf,
    log: StoreReader,
    catalog: RwLock<Catalog>,
}

#[derive(Default)]
struct Catalog {
    /// The parts on disk, by their last height.
    stored_parts: BTreeMap<Height, PartRange>,
    open_part: Option<OpenPart>,
    /// The heights of all parts.
    indexed_heights: RangeInclusiveSet<u64>,
}

impl MemberIndex {
    /// Creates `directory` if it is missing. The caller holds the lock of `log`.
    pub fn open(directory: &Path, log: StoreReader) -> Result<Self> {
        fs::create_dir_all(directory).context("create", directory)?;
        let mut catalog = Catalog::default();
        for name in files::list_file_names(directory)? {
            match PartRange::parse_file_name(&name) {
                Some(range) if !catalog.indexed_heights.overlaps(&range.to_heights()) => {
                    catalog.indexed_heights.insert(range.to_heights());
                    catalog.stored_parts.insert(range.last, range);
                }
                _ => files::remove_file(&directory.join(name))?,
            }
        }
        let index = Self { directory: directory.into(), log, catalog: RwLock::new(catalog) };
        index.remove_foreign_parts()?;
        Ok(index)
    }

    /// The log may have been replaced by an older one, after which the chain may have continued
    /// differently. A part whose last block is in the log vouches for all earlier parts.
    fn remove_foreign_parts(&self) -> Result<()> {
        let ranges = Vec::from_iter(self.read_catalog().stored_parts.values().copied());
        for range in ranges.into_iter().rev() {
            let proof = ignore_corruption(self.log.read_proof(range.last))?;
            let block_id = read_last_block_id(&self.directory, range).ok();
            if proof.is_some_and(|proof| Some(proof.header().compute_id()) == block_id) {
                break;
            }
            self.remove_part(range)?;
        }
        Ok(())
    }

    /// Returns the least height above `base` that is linked in the log and the index lacks.
    pub fn find_unindexed_height(&self, mut base: Height) -> Option<Height> {
        base = base.max(self.log.get_pruned_height());
        loop {
            let height = self.log.inspect_blocks(|blocks| blocks.find_next_linked_height(base))?;
            match self.read_catalog().indexed_heights.get(&height.0) {
                Some(heights) => base = Height(*heights.end()),
                None => return Some(height),
            }
        }
    }

    /// Adds the unindexed final `block`, whose results are `tree`. Consecutive heights share a file.
    pub fn append_block(
        &self,
        block: BlockRef,
        tree: &ResultTree,
        directory: &Directory,
    ) -> Result<()> {
        let is_closed = |part: &OpenPart| part.is_full() || part.range.last.next() != block.height;
        if self.read_catalog().open_part.as_ref().is_some_and(is_closed) {
            self.store_open_part()?;
        }
        let indexed_block = IndexedBlock::new(block, tree, directory);
        let mut catalog = self.write_catalog();
        catalog.indexed_heights.insert(block.height.0..=block.height.0);
        catalog.open_part.get_or_insert_with(|| OpenPart::new(block)).append_block(indexed_block);
        Ok(())
    }

    /// Moves the part that is in memory to a file.
    pub fn store_open_part(&self) -> Result<()> {
        // A clone shares the blocks, and keeps the lock free during the write.
        let Some(part) = self.read_catalog().open_part.clone() else { return Ok(()) };
        part.write_file(&self.directory)?;
        let mut catalog = self.write_catalog();
        catalog.stored_parts.insert(part.range.last, part.range);
        catalog.open_part = None;
        Ok(())
    }

    /// Deletes the parts whose blocks the log has all pruned.
    pub fn remove_pruned_parts(&self) -> Result<()> {
        let heights = ..=self.log.get_pruned_height();
        let ranges =
            Vec::from_iter(self.read_catalog().stored_parts.range(heights).map(|(_, r)| *r));
        ranges.into_iter().try_for_each(|range| self.remove_part(range))
    }

    /// Deletes the part with the lowest heights, and returns whether there was one.
    pub fn remove_oldest_part(&self) -> Result<bool> {
        let oldest = self.read_catalog().stored_parts.values().next().copied();
        oldest.map_or(Ok(false), |range| self.remove_part(range).map(|()| true))
    }

    /// Returns what the part that contains `height` holds for the participant at
    /// `participant_index`. After an error the part is deleted.
    pub fn find_part(&self, participant_index: usize, height: Height) -> Option<MemberPart> {
        let catalog = self.read_catalog();
        if let Some(part) = catalog.open_part.as_ref().filter(|part| part.range.contains(height)) {
            let part = part.clone();
            drop(catalog);
            return Some(MemberPart::from_memory(&part, participant_index));
        }
        let range = *catalog.stored_parts.range(height..).next()?.1;
        drop(catalog);
        if !range.contains(height) {
            return None;
        }
        let result = MemberPart::open(&self.directory, range, participant_index);
        result.inspect_err(|error| self.discard_range(range, error)).ok()
    }

    /// Deletes `part` after a read of it has failed with `error`, so that it is built again.
    pub fn discard_part(&self, part: &MemberPart, error: &StorageError) {
        self.discard_range(part.range, error);
    }

    fn discard_range(&self, range: PartRange, error: &StorageError) {
        tracing::warn!(%error, "cannot read a part of the member index");
        // A lack of file descriptors, for example, says nothing about the file.
        if matches!(error, StorageError::Io { .. }) && !error.is_damage() {
            return;
        }
        if let Err(error) = self.remove_part(range) {
            tracing::warn!(%error, "cannot delete a part of the member index");
        }
    }

    fn remove_part(&self, range: PartRange) -> Result<()> {
        let mut catalog = self.write_catalog();
        if catalog.stored_parts.get(&range.last) != Some(&range) {
            return Ok(());
        }
        catalog.stored_parts.remove(&range.last);
        catalog.indexed_heights.remove(range.to_heights());
        let path = range.get_path(&self.directory);
        files::ignore_data_loss(fs::remove_file(&path)).map(drop).context("remove", &path)
    }

    fn read_catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.catalog.read().expect("no thread panics with the catalog locked")
    }

    fn write_catalog(&self) -> RwLockWriteGuard<'_, Catalog> {
        self.catalog.write().expect("no thread panics with the catalog locked")
    }
}
