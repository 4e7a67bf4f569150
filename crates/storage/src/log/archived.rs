//! How the log of an archive relates to its objects.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::BorshDeserialize;
use hinterland_history::BlockMap;
use hinterland_objects::Bytes;
use hinterland_types::{ArchivedHeights, BlockState, FinalityProof, Height, encode};
use rangemap::RangeSet;

use super::StoreReader;
use super::catalog::is_subset;
use super::compression::BlockEncoding;
use super::reader::{BlockDecoder, BlockParts};
use super::record::RecordKey;
use crate::ObjectHistory;
use crate::archive::EncodedBlock;
use crate::error::{Result, StorageError, ignore_corruption};

impl StoreReader {
    pub fn get_objects(&self) -> Option<&Arc<ObjectHistory>> {
        self.objects.as_ref()
    }

    /// Returns what an archive may state. A block that only the segments hold does not count.
    pub fn get_archived_heights(&self) -> ArchivedHeights {
        let catalog = self.read_catalog();
        let mut blocks = catalog.blocks.clone();
        blocks.set_stored_heights(catalog.archived_heights.clone());
        blocks.get_archived_heights()
    }

    /// Returns the number of blocks whose object is absent or corrupt, and that are not declared lost.
    pub fn count_damaged_blocks(&self) -> u64 {
        let mut heights =
            self.objects.as_ref().map(|o| o.get_damaged_heights()).unwrap_or_default();
        for (lost, state) in self.inspect_blocks(BlockMap::list_ranges) {
            if state == BlockState::Lost {
                heights.remove(lost.start().0..lost.end().next().0);
            }
        }
        heights.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the least height that the segments hold.
    pub fn find_least_logged_height(&self) -> Option<Height> {
        self.read_catalog().find_next_logged_height(Height(0))
    }

    /// Fails if the segments and the objects differ at the greatest height that both hold.
    pub fn compare_with_objects(&self) -> Result<()> {
        let catalog = self.read_catalog();
        let last_range = catalog.logged_heights.intersection(&catalog.archived_heights).last();
        drop(catalog);
        let Some((objects, range)) = self.objects.as_ref().zip(last_range) else { return Ok(()) };
        let height = Height(range.end - 1);
        let archived = match objects.read_proof(height) {
            // The next upload compares the parent id instead.
            Err(StorageError::ObjectStore(_)) => return Ok(()),
            result => result?,
        };
        self.refresh_archived_heights();
        let archived = archived.and_then(|bytes| borsh::from_slice::<FinalityProof>(&bytes).ok());
        match archived.zip(ignore_corruption(self.read_proof(height))?) {
            Some((archived, logged)) if archived.header() != logged.header() => {
                Err(StorageError::ForeignObjects { height })
            }
            _ => Ok(()),
        }
    }

    /// See [`hinterland_history::BlockMap::restore_links`]. Damage to a pack unlinks no other block.
    pub(super) fn restore_links(&self, unlinked_ranges: Option<Vec<RangeInclusive<Height>>>) {
        let mut catalog = self.write_catalog();
        let uploaded = self.objects.as_ref().map(|objects| objects.get_uploaded_heights());
        let heights = &catalog.logged_heights | &uploaded.unwrap_or_default();
        catalog.blocks.set_stored_heights(heights);
        catalog.blocks.restore_links(unlinked_ranges);
        catalog.update_stored_heights();
    }

    /// Follows every change of the objects' heights.
    pub(crate) fn refresh_archived_heights(&self) {
        if let Some(objects) = &self.objects {
            let mut catalog = self.write_catalog();
            catalog.archived_heights = objects.get_heights();
            catalog.update_stored_heights();
        }
    }

    pub(crate) fn get_active_sequence(&self) -> u32 {
        self.read_catalog().synced_end.sequence
    }

    /// Returns the first range of final heights from `start` on that neither the segments nor the objects hold.
    pub(crate) fn find_absent_heights(&self, start: u64) -> Option<Range<u64>> {
        let catalog = self.read_catalog();
        let heights = start..catalog.blocks.get_greatest_height().next().0.max(start);
        (&catalog.logged_heights | &catalog.archived_heights).gaps(&heights).next()
    }

    /// Returns the number of final blocks above the oldest one that waits for its upload.
    pub fn measure_upload_lag(&self) -> u64 {
        let oldest_height = self.list_unarchived_heights().first().map(|heights| heights.start);
        oldest_height.map_or(0, |height| self.get_greatest_height().0.saturating_sub(height))
    }

    /// Returns the linked heights that only the segments hold.
    pub(crate) fn list_unarchived_heights(&self) -> RangeSet<u64> {
        let catalog = self.read_catalog();
        let mut heights = catalog.logged_heights.clone();
        let unlinked = catalog.blocks.list_unlinked_ranges().into_iter();
        let unlinked = unlinked.map(|range| range.start().0..range.end().next().0);
        unlinked.chain(catalog.archived_heights.clone()).for_each(|range| heights.remove(range));
        heights
    }

    /// Returns the heights of the oldest sealed segments, up to `segment_count`, that have no block above
    /// `height` and none that the objects lack. Returns `None` if the oldest segment is not among them.
    pub(crate) fn list_evictable_heights(
        &self,
        segment_count: usize,
        height: Height,
    ) -> Option<RangeSet<u64>> {
        let catalog = self.read_catalog();
        let sealed = catalog.segments.range(..catalog.synced_end.sequence).take(segment_count);
        let heights = sealed.map(|(&sequence, _)| catalog.get_segment_heights(sequence));
        let is_evictable = |heights: &RangeSet<u64>| {
            heights.last().is_none_or(|range| range.end <= height.next().0)
                && is_subset(heights, &catalog.archived_heights)
        };
        heights.take_while(is_evictable).reduce(|first, second| &first | &second)
    }

    /// Reads the records of `height` from the segments, without decoding the block or the results.
    pub(crate) fn read_logged_block(
        &self,
        height: Height,
    ) -> Result<Option<(FinalityProof, EncodedBlock)>> {
        let split_finalization = |key, payload: &[u8]| {
            let RecordKey::Finalization { block, .. } = key else { return None };
            let mut results = payload;
            let proof = FinalityProof::deserialize(&mut results).ok()?;
            let parts = [&payload[..payload.len() - results.len()], results];
            Some((block, proof, parts.map(Bytes::copy_from_slice)))
        };
        ignore_corruption(self.read_logged_height(height, |position| {
            let finalization = self.decode_record(position, split_finalization)?;
            let Some((position, decoded, [proof, results])) = finalization else { return Ok(None) };
            let block = self.decode_block_record(position, |encoding, payload| {
                Some(Bytes::from([&encode(&encoding), payload].concat()))
            })?;
            Ok(block.map(|block| (decoded, EncodedBlock { proof, results, block })))
        }))
    }
}

/// Omits the block without `decode`.
pub(super) fn decode_archived_block<B>(
    encoded: &EncodedBlock,
    decode: Option<BlockDecoder<B>>,
) -> Option<BlockParts<B>> {
    let mut payload = &encoded.block[..];
    let block = match decode {
        Some(decode) => Some(decode(BlockEncoding::deserialize(&mut payload).ok()?, payload)?),
        None => None,
    };
    Some((
        block,
        borsh::from_slice(&encoded.results).ok()?,
        borsh::from_slice(&encoded.proof).ok()?,
    ))
}
