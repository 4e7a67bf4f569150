//! The in-memory map of the log's durable records.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hinterland_types::Height;
use rangemap::{RangeInclusiveSet, RangeSet};

use super::record::Position;
use super::segment::Segment;

const CHUNK_LENGTH: u64 = 512;

#[derive(Default)]
pub struct Catalog {
    pub segments: BTreeMap<u32, Segment>,
    pub evidence: Vec<Position>,
    /// The greatest height that was ever inserted.
    pub greatest_height: Height,
    /// The heights up to this one need not be stored.
    pub pruned_height: Height,
    /// An earlier run may have pruned up to this height without storing it.
    pub estimated_pruned_height: Height,
    /// The last stored height before each snapshot, or 0, and the snapshot's height, until the gap is closed.
    pub snapshot_gaps: Vec<(Height, Height)>,
    /// The greatest sequence of a segment in which a read has found damage, or 0.
    pub last_damaged_sequence: u32,
    /// The end of the durable records.
    pub synced_end: Position,
    /// For each segment, the final heights whose block or finalization record is, or was, in it.
    pub segment_heights: BTreeMap<u32, RangeSet<u64>>,
    stored_heights: RangeInclusiveSet<u64>,
    /// The finalization records, in arrays so that a height costs 8 bytes.
    chunks: BTreeMap<u64, Box<[Position; CHUNK_LENGTH as usize]>>,
}

impl Catalog {
    pub fn find_finalization(&self, Height(height): Height) -> Option<Position> {
        let chunk = self.chunks.get(&(height / CHUNK_LENGTH))?;
        self.stored_heights.contains(&height).then(|| chunk[(height % CHUNK_LENGTH) as usize])
    }

    /// Inserts the finalization record at `position`, which refers to the record at `block`.
    pub fn insert_finalization(
        &mut self,
        Height(height): Height,
        position: Position,
        block: Position,
    ) {
        for Position { sequence, .. } in [position, block] {
            self.segment_heights.entry(sequence).or_default().insert(height..height + 1);
        }
        let create_chunk = || Box::new([Position::default(); CHUNK_LENGTH as usize]);
        let chunk = self.chunks.entry(height / CHUNK_LENGTH).or_insert_with(create_chunk);
        chunk[(height % CHUNK_LENGTH) as usize] = position;
        self.stored_heights.insert(height..=height);
        self.greatest_height = self.greatest_height.max(Height(height));
    }

    /// Marks `height` missing, unless a repair has already replaced the record at `position`.
    pub fn remove_finalization(&mut self, height: Height, position: Position) {
        if self.find_finalization(height) == Some(position) {
            self.stored_heights.remove(height.0..=height.0);
        }
    }

    pub fn get_least_height(&self) -> Height {
        Height(self.stored_heights.first().map_or(0, |range| *range.start()))
    }

    pub fn get_contiguous_height(&self, base: Height) -> Height {
        self.stored_heights.get(&base.next().0).map_or(base, |range| Height(*range.end()))
    }

    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let retained = self.pruned_height.next().0..=self.greatest_height.0;
        if retained.is_empty() {
            return Vec::new();
        }
        let gaps = self.stored_heights.gaps(&retained);
        gaps.map(|gap| Height(*gap.start())..=Height(*gap.end())).collect()
    }

    /// Returns the least stored height above `base`.
    pub fn find_next_height(&self, base: Height) -> Option<Height> {
        let range = self.stored_heights.overlapping(base.next().0..=u64::MAX).next()?;
        Some(base.next().max(Height(*range.start())))
    }

    /// Returns the greatest stored height up to `limit`.
    pub fn find_last_height(&self, limit: Height) -> Option<Height> {
        let range = self.stored_heights.overlapping(0..=limit.0).next_back()?;
        Some(limit.min(Height(*range.end())))
    }

    /// Returns the greatest absent height in any of `snapshot_gaps`.
    fn find_snapshot_gap_end(&self) -> Option<Height> {
        let find_height = |&(base, snapshot_height): &(Height, Height)| {
            let linked_range = self.stored_heights.get(&snapshot_height.0);
            let last_missing =
                linked_range.map_or(snapshot_height, |range| Height(range.start() - 1));
            (last_missing >= base).then_some(last_missing)
        };
        self.snapshot_gaps.iter().filter_map(find_height).max()
    }

    pub fn find_unlinked_height(&self) -> Option<Height> {
        self.find_last_height(self.find_snapshot_gap_end()?)
    }

    /// Returns whether a stored block is unlinked, or one that the backfill adds can be.
    pub fn has_open_snapshot_gap(&self) -> bool {
        self.find_unlinked_height().is_some()
            || self.find_snapshot_gap_end() > Some(self.pruned_height)
    }

    /// Forgets a segment whose records are all at or below `height`, and the heights up to it.
    pub fn remove_segment(&mut self, sequence: u32, Height(height): Height) {
        self.segments.remove(&sequence);
        self.segment_heights.remove(&sequence);
        self.evidence.retain(|position| position.sequence != sequence);
        self.stored_heights.remove(0..=height);
        self.chunks = self.chunks.split_off(&(height / CHUNK_LENGTH));
    }
}
