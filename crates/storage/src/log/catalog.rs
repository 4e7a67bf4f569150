//! The in-memory map of the log's durable records.

use std::collections::BTreeMap;

use hinterland_history::BlockMap;
use hinterland_types::Height;
use rangemap::RangeSet;

use super::record::LogOffset;
use super::segment::Segment;

const CHUNK_LENGTH: u64 = 512;

#[derive(Default)]
pub struct Catalog {
    pub segments: BTreeMap<u32, Segment>,
    pub evidence: Vec<LogOffset>,
    /// Its stored heights are the union of the next two fields.
    pub blocks: BlockMap,
    /// The final heights that the segments hold.
    pub logged_heights: RangeSet<u64>,
    /// The heights that the objects of an archive hold.
    pub archived_heights: RangeSet<u64>,
    /// The greatest sequence of a segment in which a read has found damage, or 0.
    pub last_damaged_sequence: u32,
    /// The end of the durable records.
    pub synced_end: LogOffset,
    /// For each segment, the final heights whose block or finalization record is, or was, in it.
    pub segment_heights: BTreeMap<u32, RangeSet<u64>>,
    /// The finalization records, in arrays so that a height costs 8 bytes.
    chunks: BTreeMap<u64, Box<[LogOffset; CHUNK_LENGTH as usize]>>,
}

impl Catalog {
    pub fn find_finalization(&self, Height(height): Height) -> Option<LogOffset> {
        let chunk = self.chunks.get(&(height / CHUNK_LENGTH))?;
        self.logged_heights.contains(&height).then(|| chunk[(height % CHUNK_LENGTH) as usize])
    }

    /// Inserts the finalization record at `position`, which refers to the record at `block`.
    pub fn insert_finalization(
        &mut self,
        Height(height): Height,
        position: LogOffset,
        block: LogOffset,
    ) {
        for LogOffset { sequence, .. } in [position, block] {
            self.segment_heights.entry(sequence).or_default().insert(height..height + 1);
        }
        let create_chunk = || Box::new([LogOffset::default(); CHUNK_LENGTH as usize]);
        let chunk = self.chunks.entry(height / CHUNK_LENGTH).or_insert_with(create_chunk);
        chunk[(height % CHUNK_LENGTH) as usize] = position;
        self.logged_heights.insert(height..height + 1);
        self.blocks.insert_block(Height(height));
    }

    /// Marks `height` missing, unless a repair has already replaced the record at `position`.
    pub fn remove_finalization(&mut self, height: Height, position: LogOffset) {
        if self.find_finalization(height) == Some(position) {
            self.logged_heights.remove(height.0..height.next().0);
            self.update_stored_heights();
        }
    }

    /// Forgets a segment and `heights`, which include those of its records.
    pub fn remove_segment(&mut self, sequence: u32, heights: &RangeSet<u64>) {
        self.segments.remove(&sequence);
        self.segment_heights.remove(&sequence);
        self.evidence.retain(|position| position.sequence != sequence);
        heights.iter().for_each(|range| self.logged_heights.remove(range.clone()));
        self.update_stored_heights();
        self.chunks.retain(|&index, _| {
            self.logged_heights.overlaps(&(index * CHUNK_LENGTH..(index + 1) * CHUNK_LENGTH))
        });
    }

    pub fn update_stored_heights(&mut self) {
        self.blocks.set_stored_heights(&self.logged_heights | &self.archived_heights);
    }

    /// Returns the final heights that need the segment at `sequence`.
    pub fn get_segment_heights(&self, sequence: u32) -> RangeSet<u64> {
        self.segment_heights.get(&sequence).map(|h| h & &self.logged_heights).unwrap_or_default()
    }

    /// Returns the least height above `base` that the segments hold.
    pub fn find_next_logged_height(&self, base: Height) -> Option<Height> {
        let range = self.logged_heights.overlapping(base.next().0..u64::MAX).next()?;
        Some(base.next().max(Height(range.start)))
    }
}

pub fn is_subset(heights: &RangeSet<u64>, other: &RangeSet<u64>) -> bool {
    heights.iter().all(|range| other.gaps(range).next().is_none())
}
