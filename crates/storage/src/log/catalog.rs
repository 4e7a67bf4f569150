//! The in-memory map of the log's durable records.

use std::collections::BTreeMap;

use hinterland_history::BlockMap;
use hinterland_types::Height;
use rangemap::RangeSet;

use super::record::Position;
use super::segment::Segment;

const CHUNK_LENGTH: u64 = 512;

#[derive(Default)]
pub struct Catalog {
    pub segments: BTreeMap<u32, Segment>,
    pub evidence: Vec<Position>,
    pub blocks: BlockMap,
    /// The greatest sequence of a segment in which a read has found damage, or 0.
    pub last_damaged_sequence: u32,
    /// The end of the durable records.
    pub synced_end: Position,
    /// For each segment, the final heights whose block or finalization record is, or was, in it.
    pub segment_heights: BTreeMap<u32, RangeSet<u64>>,
    /// The finalization records, in arrays so that a height costs 8 bytes.
    chunks: BTreeMap<u64, Box<[Position; CHUNK_LENGTH as usize]>>,
}

impl Catalog {
    pub fn find_finalization(&self, Height(height): Height) -> Option<Position> {
        let chunk = self.chunks.get(&(height / CHUNK_LENGTH))?;
        self.blocks.is_stored(Height(height)).then(|| chunk[(height % CHUNK_LENGTH) as usize])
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
        self.blocks.insert_block(Height(height));
    }

    /// Marks `height` missing, unless a repair has already replaced the record at `position`.
    pub fn remove_finalization(&mut self, height: Height, position: Position) {
        if self.find_finalization(height) == Some(position) {
            self.blocks.remove_blocks(height..=height);
        }
    }

    /// Forgets a segment whose records are all at or below `height`, and the heights up to it.
    pub fn remove_segment(&mut self, sequence: u32, Height(height): Height) {
        self.segments.remove(&sequence);
        self.segment_heights.remove(&sequence);
        self.evidence.retain(|position| position.sequence != sequence);
        self.blocks.remove_blocks(Height(0)..=Height(height));
        self.chunks = self.chunks.split_off(&(height / CHUNK_LENGTH));
    }
}
