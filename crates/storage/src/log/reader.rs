//! The reading half of the log.

use std::fs;
use std::ops::RangeInclusive;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use borsh::BorshDeserialize;
use hinterland_history::BlockMap;
use hinterland_types::{
    Block, BlockResults, BlockState, FinalityProof, FinalizedBlock, Height, LostBlocks, PackedBlock,
};

use super::archived::decode_archived_block;
use super::catalog::Catalog;
use super::compression::{BlockEncoding, decode_block, decode_packed_block};
use super::record::{LogOffset, RecordKey};
use super::segment::Segment;
use crate::ObjectHistory;
use crate::error::{Result, StorageError, ignore_corruption};
use crate::files::is_resource_exhaustion;

pub(super) type BlockParts<B> = (Option<B>, BlockResults, FinalityProof);
pub(super) type BlockDecoder<B> = fn(BlockEncoding, &[u8]) -> Option<B>;

/// The reading half: cheap to clone, `Send` and `Sync`. It sees a record once `sync` has returned.
/// On an archive it also reads the blocks that only the objects hold.
#[derive(Clone)]
pub struct StoreReader {
    catalog: Arc<RwLock<Catalog>>,
    pub(super) objects: Option<Arc<ObjectHistory>>,
}

impl StoreReader {
    pub(super) fn new(catalog: Catalog, objects: Option<Arc<ObjectHistory>>) -> Self {
        let reader = Self { catalog: Arc::new(RwLock::new(catalog)), objects };
        reader.refresh_archived_heights();
        reader
    }

    /// Returns `None` if `height` is missing. The read that discovers corruption returns
    /// [`StorageError::CorruptBlock`], and the height is missing from then on.
    pub fn read_finalized(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        let parts = self.read_parts(height, Some(decode_block))?;
        Ok(parts.and_then(|(block, results, proof)| {
            Some(FinalizedBlock { block: Arc::new(block?), results: Arc::new(results), proof })
        }))
    }

    /// Like [`Self::read_finalized`], but leaves the block packed, or omits it unless `includes_block`.
    pub fn read_packed(
        &self,
        height: Height,
        includes_block: bool,
    ) -> Result<Option<BlockParts<PackedBlock>>> {
        self.read_parts(height, includes_block.then_some(decode_packed_block))
    }

    fn read_parts<B>(
        &self,
        height: Height,
        decode: Option<BlockDecoder<B>>,
    ) -> Result<Option<BlockParts<B>>> {
        let read_log = |position| {
            let Some((RecordKey::Finalization { block, .. }, (proof, results))) =
                self.read_record(position)?
            else {
                return Ok(None);
            };
            let Some(decode) = decode else { return Ok(Some((None, results, proof))) };
            Ok(self.decode_block_record(block, decode)?.map(|block| (Some(block), results, proof)))
        };
        self.read_height(height, read_log, |objects| {
            Ok(objects.read_block(height)?.and_then(|block| decode_archived_block(&block, decode)))
        })
    }

    /// Reads the proof, and so the header, without the block's batches.
    pub fn read_proof(&self, height: Height) -> Result<Option<FinalityProof>> {
        self.read_height(
            height,
            |position| self.read_value(position),
            |objects| Ok(objects.read_proof(height)?.and_then(|b| borsh::from_slice(&b).ok())),
        )
    }

    /// Returns the proof of the first intact block above `base`.
    pub(crate) fn read_next_proof(&self, base: Height) -> Result<Option<FinalityProof>> {
        while let Some(height) = self.find_next_height(base) {
            if let Some(proof) = ignore_corruption(self.read_proof(height))? {
                return Ok(Some(proof));
            }
        }
        Ok(None)
    }

    /// Reads the records of `height` like [`Self::read_finalized`], but checks only their checksums.
    /// A file that the node may not open, or that the file system refuses, counts as corrupt.
    pub(super) fn verify_height(&self, height: Height) -> Result<()> {
        let read_key = |position: LogOffset| match self.decode_record(position, |key, _| Some(key))
        {
            Err(StorageError::Io { path, cause, .. }) if !is_resource_exhaustion(&cause) => {
                tracing::warn!(path = %path.display(), %cause, "unreadable log record");
                self.record_damaged_sequence(position.sequence);
                Ok(None)
            }
            result => result,
        };
        let result = self.read_logged_height(height, |position| match read_key(position)? {
            Some(RecordKey::Finalization { block, .. }) => read_key(block),
            _ => Ok(None),
        });
        result.map(drop)
    }

    pub fn get_block_map(&self) -> BlockMap {
        self.inspect_blocks(BlockMap::clone)
    }

    /// Calls `inspect` with the log locked, so it must not read a block.
    pub fn inspect_blocks<T>(&self, inspect: impl FnOnce(&BlockMap) -> T) -> T {
        inspect(&self.read_catalog().blocks)
    }

    /// The reads of this type also return unlinked blocks, which must not leave the node.
    pub fn get_block_state(&self, height: Height) -> BlockState {
        self.read_catalog().blocks.get_state(height)
    }

    /// See [`BlockMap::list_gaps`].
    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.inspect_blocks(BlockMap::list_gaps)
    }

    pub fn has_height(&self, height: Height) -> bool {
        self.read_catalog().blocks.is_stored(height)
    }

    /// Returns the least stored height above `base`.
    pub fn find_next_height(&self, base: Height) -> Option<Height> {
        self.read_catalog().blocks.find_next_height(base)
    }

    /// Returns the greatest height such that every height above `base` and up to it is stored.
    pub fn get_contiguous_height(&self, base: Height) -> Height {
        self.read_catalog().blocks.get_contiguous_height(base)
    }

    /// Returns the height up to which blocks may have been deleted on purpose.
    pub fn get_pruned_height(&self) -> Height {
        self.read_catalog().blocks.pruned_height
    }

    /// Returns the greatest height that is known to be final, or 0.
    pub fn get_greatest_height(&self) -> Height {
        self.inspect_blocks(BlockMap::get_greatest_height)
    }

    /// The log does not store the declarations, because they are in the ledger's state.
    pub fn set_lost_blocks(&self, declarations: &[LostBlocks]) {
        self.write_catalog().blocks.set_lost_blocks(declarations);
    }

    /// Sets [`BlockMap::deferred_height`].
    pub fn set_deferred_height(&self, height: Height) {
        self.write_catalog().blocks.deferred_height = height;
    }

    /// Prefers the segments to the objects.
    fn read_height<T>(
        &self,
        height: Height,
        read_log: impl FnOnce(LogOffset) -> Result<Option<T>>,
        read_objects: impl FnOnce(&ObjectHistory) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let logged = self.read_logged_height(height, read_log);
        let is_absent = matches!(logged, Ok(None) | Err(StorageError::CorruptBlock { .. }));
        match &self.objects {
            Some(objects)
                if is_absent && self.read_catalog().archived_heights.contains(&height.0) =>
            {
                let value = read_objects(objects)?.ok_or(StorageError::CorruptBlock { height });
                value.map(Some).inspect_err(|_| self.refresh_archived_heights())
            }
            _ => logged,
        }
    }

    pub(super) fn read_logged_height<T>(
        &self,
        height: Height,
        read: impl FnOnce(LogOffset) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let Some(position) = self.read_catalog().find_finalization(height) else { return Ok(None) };
        let value = read(position)?;
        if value.is_none() {
            self.write_catalog().remove_finalization(height, position);
            return Err(StorageError::CorruptBlock { height });
        }
        Ok(value)
    }

    /// Returns `None` if the record at `position` is damaged.
    pub(super) fn read_block(&self, position: LogOffset) -> Result<Option<Arc<Block>>> {
        Ok(self.decode_block_record(position, decode_block)?.map(Arc::new))
    }

    pub(super) fn decode_block_record<B>(
        &self,
        position: LogOffset,
        decode: BlockDecoder<B>,
    ) -> Result<Option<B>> {
        self.decode_record(position, |key, payload| match key {
            RecordKey::Block { encoding, .. } => decode(encoding, payload),
            _ => None,
        })
    }

    /// Decodes the start of the payload at `position`. Returns `None` if the record is damaged.
    pub(super) fn read_value<T: BorshDeserialize>(&self, position: LogOffset) -> Result<Option<T>> {
        Ok(self.read_record(position)?.map(|(_, value)| value))
    }

    fn read_record<T: BorshDeserialize>(
        &self,
        position: LogOffset,
    ) -> Result<Option<(RecordKey, T)>> {
        self.decode_record(position, |key, mut payload| {
            Some((key, T::deserialize(&mut payload).ok()?))
        })
    }

    pub(super) fn decode_record<T>(
        &self,
        position: LogOffset,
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

    /// Returns whether a read of this process has found damage in a segment.
    pub fn has_found_damage(&self) -> bool {
        self.read_catalog().last_damaged_sequence > 0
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
