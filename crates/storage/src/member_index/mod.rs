//! The member index: a copy of the results of final blocks, ordered by participant. It is derived
//! from the log, so any part of it may be absent, and a damaged part is deleted.

mod archived;
mod part;
mod part_reader;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use hinterland_types::{BlockRef, Directory, Height, ResultTree};
use rangemap::RangeInclusiveSet;

use self::archived::ArchivedParts;
use self::part::{IndexedBlock, OpenPart, PartRange, read_last_block_id};
pub use self::part_reader::MemberPart;
use crate::error::{IoContext, Result, StorageError, ignore_corruption};
use crate::{StoreReader, files};

/// A reader of consecutive archived parts doubles the number that it requests at once, up to this.
const MAX_BATCH_LENGTH: usize = 64;

/// One thread appends, and any number read.
pub struct MemberIndex {
    directory: PathBuf,
    log: StoreReader,
    catalog: RwLock<Catalog>,
    archived: Option<ArchivedParts>,
}

#[derive(Default)]
struct Catalog {
    /// The parts on disk, by their last height.
    stored_parts: BTreeMap<Height, PartRange>,
    open_part: Option<OpenPart>,
    /// The parts on disk that end below this height have been uploaded.
    upload_cursor: Height,
    /// The heights of those parts.
    indexed_heights: RangeInclusiveSet<u64>,
}

impl MemberIndex {
    /// Creates `directory` if it is missing. The caller holds the lock of `log`. With `uploads_parts`, the
    /// parts move to the objects of `log`.
    pub fn open(directory: &Path, log: StoreReader, uploads_parts: bool) -> Result<Self> {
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
        let archived = log.get_objects().filter(|_| uploads_parts).cloned().map(ArchivedParts::new);
        let index =
            Self { directory: directory.into(), log, catalog: RwLock::new(catalog), archived };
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
            let end = self.read_catalog().indexed_heights.get(&height.0).map(|h| Height(*h.end()));
            match end.or_else(|| self.archived.as_ref()?.find_indexed_end(height)) {
                Some(end) => base = end,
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
        catalog.upload_cursor = catalog.upload_cursor.min(part.range.last);
        Ok(())
    }

    /// Deletes the files whose blocks have all left the log. An archive first uploads one new part, and
    /// keeps the files that it has not uploaded.
    pub fn remove_pruned_parts(&self) -> Result<()> {
        if let Some(archived) = &self.archived {
            return self.move_parts(archived);
        }
        let heights = ..=self.log.get_pruned_height();
        let ranges =
            Vec::from_iter(self.read_catalog().stored_parts.range(heights).map(|(_, r)| *r));
        ranges.into_iter().try_for_each(|range| self.remove_part(range))
    }

    fn move_parts(&self, archived: &ArchivedParts) -> Result<()> {
        archived.load_tree(&self.log)?;
        let find_next_part = || {
            let catalog = self.read_catalog();
            catalog.stored_parts.range(catalog.upload_cursor..).next().map(|(_, range)| *range)
        };
        while let Some(range) = find_next_part() {
            let is_new = !archived.contains(range);
            if is_new {
                let result = archived.upload_part(&self.directory, range);
                result.inspect_err(|error| self.discard_range(range, error))?;
            }
            self.write_catalog().upload_cursor = range.last.next();
            if is_new {
                break;
            }
        }
        let catalog = self.read_catalog();
        let end =
            self.log.find_least_logged_height().unwrap_or_default().min(catalog.upload_cursor);
        let ranges = Vec::from_iter(catalog.stored_parts.range(..end).map(|(_, range)| *range));
        drop(catalog);
        ranges.into_iter().try_for_each(|range| self.remove_part(range))
    }

    /// Deletes the part with the lowest heights, and returns whether there was one.
    pub fn remove_oldest_part(&self) -> Result<bool> {
        let oldest = self.read_catalog().stored_parts.values().next().copied();
        oldest.map_or(Ok(false), |range| self.remove_part(range).map(|()| true))
    }

    /// Returns what the part that contains `height` holds for the participant at
    /// `participant_index`. After an error the part is deleted. `previous` is the caller's last part.
    pub fn find_part(
        &self,
        participant_index: usize,
        height: Height,
        previous: Option<MemberPart>,
    ) -> Option<MemberPart> {
        self.find_local_part(participant_index, height)
            .or_else(|| self.find_archived_part(participant_index, height, previous))
    }

    fn find_archived_part(
        &self,
        participant_index: usize,
        height: Height,
        previous: Option<MemberPart>,
    ) -> Option<MemberPart> {
        let previous = previous.filter(|previous| previous.range.last.next() == height);
        let (mut parts, mut batch_length) = previous
            .map_or((Vec::new(), 0), |previous| (previous.read_ahead, previous.batch_length));
        if !parts.last().is_some_and(|part| part.contains(height)) {
            batch_length = (2 * batch_length).clamp(1, MAX_BATCH_LENGTH);
            parts =
                self.archived.as_ref()?.open_parts(participant_index, height, batch_length).ok()?;
            parts.reverse();
        }
        let mut part = parts.pop()?;
        (part.read_ahead, part.batch_length) = (parts, batch_length);
        Some(part)
    }

    fn find_local_part(&self, participant_index: usize, height: Height) -> Option<MemberPart> {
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
        match self.archived.as_ref().filter(|_| part.is_archived()) {
            Some(_) if matches!(error, StorageError::ObjectStore(_)) => {}
            Some(archived) => archived.discard_part(part.range),
            None => self.discard_range(part.range, error),
        }
    }

    fn discard_range(&self, range: PartRange, error: &StorageError) {
        tracing::warn!(%error, "cannot read a part of the member index");
        // A lack of file descriptors, for example, says nothing about the file.
        if matches!(error, StorageError::Io { .. } | StorageError::ObjectStore(_))
            && !error.is_damage()
        {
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
