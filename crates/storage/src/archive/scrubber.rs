//! Reads the packs back: before the log drops its copy, while they are damaged, and all of them in a cycle.

use std::ops::Range;
use std::sync::Arc;

use hinterland_types::{Chain, EpochProof, Height, encode};
use rangemap::RangeSet;

use super::ObjectHistory;
use super::objects::{ContentId, Source};
use super::pack::ChunkVerdict;
use crate::StoreReader;
use crate::error::Result;
use crate::log::Eviction;

/// The first pass looks for every pack in the store's listing, but reads only the newest ones up to these
/// limits. Each damaged pack starts such a read again.
const FIRST_PASS_BYTES: u64 = 256 << 20;
const FIRST_PASS_PACK_COUNT: u64 = 256;

/// The caller sets the pace. After an error, any call may be repeated.
pub struct ObjectScrubber {
    history: Arc<ObjectHistory>,
    log: StoreReader,
    /// The first pass looks for the packs from this height on in the listing.
    listing_start: Option<u64>,
    /// The pass continues below this height.
    pass_end: u64,
    /// The bytes and the packs that the first pass may still read.
    first_pass_budget: Option<(u64, u64)>,
    /// The next check of a damaged pack starts at this height.
    recheck_start: u64,
    /// The heights of the log's oldest segments whose packs have been read.
    verified_heights: RangeSet<u64>,
    /// That of `history` before those reads. After a later finding, a pack may be an unread replacement.
    finding_count: u64,
}

impl ObjectScrubber {
    /// `log` was opened with `history`.
    pub fn new(history: Arc<ObjectHistory>, log: StoreReader) -> Self {
        Self {
            history,
            log,
            listing_start: Some(0),
            pass_end: u64::MAX,
            first_pass_budget: Some((FIRST_PASS_BYTES, FIRST_PASS_PACK_COUNT)),
            recheck_start: 0,
            verified_heights: RangeSet::new(),
            finding_count: 0,
        }
    }

    pub fn is_first_pass(&self) -> bool {
        self.first_pass_budget.is_some()
    }

    /// Reads both copies of each epoch proof of `chain` that the manifest names, and replaces damaged ones.
    pub fn repair_epoch_proofs(&self, chain: &Chain) -> Result<()> {
        let (objects, ids) =
            (&self.history.objects, self.history.manifest.read().epoch_proofs.clone());
        for (proof, id) in chain.list_epoch_proofs(chain.epoch()).iter().zip(ids) {
            if id == ContentId::compute(&encode(proof))
                && objects.read_page::<Arc<EpochProof>>(id, Source::Store)?.is_none()
            {
                tracing::warn!(epoch = %proof.get_epoch(), "replacing an absent or corrupt epoch proof");
                objects.write_page(proof)?;
            }
        }
        Ok(())
    }

    /// Reads the next older pack, or lists some. Returns false instead at the end of a pass.
    pub fn verify_next_pack(&mut self) -> Result<bool> {
        if let Some(start) = self.listing_start {
            let result = self.history.check_pack_names(start);
            self.log.refresh_archived_heights();
            self.listing_start = result?;
            return Ok(true);
        }
        let heights = self.history.get_heights();
        let Some(range) = heights.iter().rfind(|range| range.start < self.pass_end) else {
            (self.pass_end, self.first_pass_budget) = (u64::MAX, None);
            return Ok(false);
        };
        let damaged_block_count = self.log.count_damaged_blocks();
        let (read_heights, length) = self.verify_pack(Height(range.end.min(self.pass_end) - 1))?;
        self.pass_end = read_heights.start;
        if self.log.count_damaged_blocks() > damaged_block_count {
            // Older packs may be damaged too, and a statement would cover them.
            self.first_pass_budget = Some((FIRST_PASS_BYTES, FIRST_PASS_PACK_COUNT));
        }
        if let Some((byte_count, pack_count)) = self.first_pass_budget {
            self.first_pass_budget = byte_count.checked_sub(length).zip(pack_count.checked_sub(1));
            if self.first_pass_budget.is_none() {
                // A node whose restarts interrupt every pass then still reads every pack.
                self.pass_end = rand::random_range(0..=self.pass_end);
            }
        }
        Ok(true)
    }

    /// Reads the next damaged pack, which an operator may have put back. Returns false instead after the last.
    pub fn recheck_next_pack(&mut self) -> Result<bool> {
        let later = self.recheck_start..u64::MAX;
        let range = self.history.manifest.read().damaged.overlapping(&later).next().cloned();
        let Some(range) = range else {
            self.recheck_start = 0;
            return Ok(false);
        };
        self.recheck_start = self.verify_pack(Height(range.start.max(later.start)))?.0.end;
        Ok(true)
    }

    /// Reads the packs of the log's oldest `segment_count` segments, as far as those have no block above
    /// `height`. Returns what permits the deletion of the segments, unless there is none.
    pub fn verify_oldest_segments(
        &mut self,
        segment_count: usize,
        height: Height,
    ) -> Result<Option<Eviction>> {
        // Each repetition omits the segments from the pack that the previous one has found damaged.
        loop {
            let finding_count = self.history.get_finding_count();
            if std::mem::replace(&mut self.finding_count, finding_count) != finding_count {
                self.verified_heights.clear();
            }
            let Some(heights) = self.log.list_evictable_heights(segment_count, height) else {
                return Ok(None);
            };
            self.verified_heights = self.verified_heights.intersection(&heights).collect();
            for range in heights.iter() {
                while let Some(gap) = self.verified_heights.gaps(range).next() {
                    let (read_heights, _) = self.verify_pack(Height(gap.start))?;
                    self.verified_heights.insert(read_heights);
                }
            }
            if self.history.get_finding_count() == finding_count {
                self.verified_heights = &self.verified_heights & &self.history.get_heights();
                return Ok(Some(Eviction {
                    verified_heights: self.verified_heights.clone(),
                    height,
                }));
            }
        }
    }

    /// Records which blocks of the pack with `height` are intact. Returns its heights and its length.
    fn verify_pack(&self, height: Height) -> Result<(Range<u64>, u64)> {
        let result = self.history.verify_pack(height);
        self.log.refresh_archived_heights();
        result
    }
}

impl ObjectHistory {
    pub(super) fn verify_pack(&self, height: Height) -> Result<(Range<u64>, u64)> {
        let (heights, pack) = self.find_pack(height, Source::Store)?;
        let Some(pack) = pack else { return Ok((heights, 0)) };
        let (length, verdicts) = pack.verify_chunks(&self.objects)?;
        for ChunkVerdict { heights, is_intact } in verdicts {
            match is_intact {
                true => self.manifest.write().damaged.remove(heights),
                false => self.record_damage(heights),
            }
        }
        Ok((heights, length))
    }
}
