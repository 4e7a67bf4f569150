//! The in-memory map of the log's durable records.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hinterland_types::Height;
use rangemap::RangeInclusiveSet;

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
    /// The greatest sequence of a segment in which a read has found damage, or 0.
    pub last_damaged_sequence: u32,
    stored_heights: RangeInclusiveSet<u64>,
    /// The finalization records, in arrays so that a height costs 8 bytes.
    chunks: BTreeMap<u64, Box<[Position; CHUNK_LENGTH as usize]>>,
}

impl Catalog {
    pub fn find_finalization(&self, Height(height): Height) -> Option<Position> {
        let chunk = self.chunks.get(&(height / CHUNK_LENGTH))?;
        self.stored_heights.contains(&height).then(|| chunk[(height % CHUNK_LENGTH) as usize])
    }

    pub fn insert_finalization(&mut self, Height(height): Height, position: Position) {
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

    /// Iterates over the heights whose finalization record is, or was, at a selected position.
    pub fn select_heights(
        &self,
        is_selected: impl Fn(Position) -> bool,
    ) -> impl Iterator<Item = Height> {
        let chunks = self.chunks.iter();
        let positions = chunks.flat_map(|(index, chunk)| (index * CHUNK_LENGTH..).zip(&**chunk));
        positions.filter(move |(_, position)| is_selected(**position)).map(|(h, _)| Height(h))
    }

    /// Forgets a segment whose records are all at or below `height`, and the heights up to it.
    pub fn remove_segment(&mut self, sequence: u32, Height(height): Height) {
        self.segments.remove(&sequence);
        self.evidence.retain(|position| position.sequence != sequence);
        self.stored_heights.remove(0..=height);
        self.chunks = self.chunks.split_off(&(height / CHUNK_LENGTH));
    }
}
