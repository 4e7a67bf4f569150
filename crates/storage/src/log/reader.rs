//! The reading half of the log.

use std::fs;
use std::ops::RangeInclusive;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use borsh::BorshDeserialize;
use hinterland_types::{FinalityProof, FinalizedBlock, Height};

use super::catalog::Catalog;
use super::compression::decode_payload;
use super::record::{Position, RecordKey};
use super::segment::Segment;
use crate::error::{Result, StorageError};
use crate::files::is_resource_exhaustion;

/// The reading half: cheap to clone, `Send` and `Sync`. It sees a record once `sync` has returned.
#[derive(Clone)]
pub struct StoreReader {
    catalog: Arc<RwLock<Catalog>>,
}

impl StoreReader {
    pub(super) fn new(catalog: Catalog) -> Self {
        Self { catalog: Arc::new(RwLock::new(catalog)) }
    }

    /// Returns `None` if `height` is missing. The read that discovers corruption returns
    /// [`StorageError::CorruptBlock`], and the height is missing from then on.
    pub fn read_finalized(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        self.read_height(height, |position| {
            let Some((RecordKey::Finalization { block, .. }, (proof, results))) =
                self.read_record(position)?
            else {
                return Ok(None);
            };
            Ok(self.read_value(block)?.map(|block| FinalizedBlock { block, results, proof }))
        })
    }

    /// Reads the proof, and so the header, without the block's batches.
    pub fn read_proof(&self, height: Height) -> Result<Option<FinalityProof>> {
        self.read_height(height, |position| self.read_value(position))
    }

    /// Reads the records of `height` like [`Self::read_finalized`], but checks only their checksums.
    /// A file that the node may not open, or that the file system refuses, counts as corrupt.
    pub(super) fn verify_height(&self, height: Height) -> Result<()> {
        let read_key = |position: Position| match self.decode_record(position, |key, _| Some(key)) {
            Err(StorageError::Io { path, cause, .. }) if !is_resource_exhaustion(&cause) => {
                tracing::warn!(path = %path.display(), %cause, "unreadable log record");
                self.record_damaged_sequence(position.sequence);
                Ok(None)
            }
            result => result,
        };
        let result = self.read_height(height, |position| match read_key(position)? {
            Some(RecordKey::Finalization { block, .. }) => read_key(block),
            _ => Ok(None),
        });
        result.map(drop)
    }

    /// Lists in ascending order the ranges of heights, between the pruned height and the greatest
    /// stored one, that are absent or were found corrupt.
    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.read_catalog().list_gaps()
    }

    /// Returns the number of heights in [`Self::list_gaps`].
    pub fn count_missing_blocks(&self) -> u64 {
        self.list_gaps().iter().map(|gap| gap.end().0 - gap.start().0 + 1).sum()
    }

    pub fn has_height(&self, height: Height) -> bool {
        self.read_catalog().find_finalization(height).is_some()
    }

    /// Returns the least stored height above `base`.
    pub fn find_next_height(&self, base: Height) -> Option<Height> {
        self.read_catalog().find_next_height(base)
    }

    /// Returns the greatest height such that every height above `base` and up to it is stored.
    pub fn get_contiguous_height(&self, base: Height) -> Height {
        self.read_catalog().get_contiguous_height(base)
    }

    /// Returns the last stored height below the gap that a snapshot has left. Nothing shows that the
    /// blocks up to it are of the snapshot's branch.
    pub fn find_unlinked_height(&self) -> Option<Height> {
        self.read_catalog().find_unlinked_height()
    }

    /// Returns the height up to which blocks may have been deleted on purpose.
    pub fn get_pruned_height(&self) -> Height {
        self.read_catalog().pruned_height
    }

    /// Returns whether a client should ask an archive for `height` if it is absent.
    pub fn may_be_pruned(&self, height: Height) -> bool {
        let catalog = self.read_catalog();
        height <= catalog.pruned_height.max(catalog.estimated_pruned_height)
    }

    /// Returns the greatest height that has been stored, or 0.
    pub fn get_greatest_height(&self) -> Height {
        self.read_catalog().greatest_height
    }

    fn read_height<T>(
        &self,
        height: Height,
        read: impl FnOnce(Position) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let Some(position) = self.read_catalog().find_finalization(height) else { return Ok(None) };
        let value = read(position)?;
        if value.is_none() {
            self.write_catalog().remove_finalization(height, position);
            return Err(StorageError::CorruptBlock { height });
        }
        Ok(value)
    }

    /// Decodes the start of the payload at `position`. Returns `None` if the record is damaged.
    pub(super) fn read_value<T: BorshDeserialize>(&self, position: Position) -> Result<Option<T>> {
        Ok(self.read_record(position)?.map(|(_, value)| value))
    }

    fn read_record<T: BorshDeserialize>(
        &self,
        position: Position,
    ) -> Result<Option<(RecordKey, T)>> {
        self.decode_record(position, |key, payload| Some((key, decode_payload(key, payload)?)))
    }

    fn decode_record<T>(
        &self,
        position: Position,
        decode: impl FnOnce(RecordKey, &[u8]) -> Option<T>,
    ) -> Result<Option<T>> {
        let segment = self.read_catalog().segments.get(&position.sequence).cloned();
        let Some(segment) = segment else { return Ok(None) };
        let record =
            segment.read_record(position.offset)?.and_then(|(key, payload)| decode(key, &payload));
        // The segment may have been pruned during the read.
        if record.is_none() && self.read_catalog().segments.contains_key(&position.sequence) {
            tracing::warn!(path = %segment.path.display(), position.offset, "corrupt log record");
            self.mark_damaged(&segment);
        }
        Ok(record)
    }

    pub(super) fn mark_damaged(&self, segment: &Segment) {
        // Without the summary the next open scans the segment and reports the gap. If the removal
        // fails, the next read discovers the damage again.
        fs::remove_file(segment.get_summary_path()).ok();
        self.record_damaged_sequence(segment.sequence());
    }

    fn record_damaged_sequence(&self, sequence: u32) {
        let last_sequence = &mut self.write_catalog().last_damaged_sequence;
        *last_sequence = sequence.max(*last_sequence);
    }

    pub(super) fn read_catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.catalog.read().expect("no thread panics with the catalog locked")
    }

    pub(super) fn write_catalog(&self) -> RwLockWriteGuard<'_, Catalog> {
        self.catalog.write().expect("no thread panics with the catalog locked")
    }
}
