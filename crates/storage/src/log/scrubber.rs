//! Finds damage in the log before a client or a peer needs the block.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::time::SystemTime;

use hinterland_types::{ArchivedHeights, Height};
use rangemap::RangeSet;

use super::StoreReader;
use super::record::LogOffset;
use crate::error::{Result, StorageError};
use crate::files;

/// What the file system reports about a segment.
#[derive(Clone, Copy, PartialEq)]
enum SegmentState {
    Active {
        length: u64,
    },
    /// `height_count` grows when a block that is stored in the segment becomes final.
    Sealed {
        length: u64,
        modified_at: Option<SystemTime>,
        height_count: u64,
    },
    Inaccessible,
}

/// Reads every block in passes, and at once those of a segment whose file has changed. A damaged
/// block becomes a gap of the [`StoreReader`]. The caller sets the pace.
pub struct Scrubber {
    reader: StoreReader,
    segment_states: BTreeMap<u32, SegmentState>,
    /// The heights to read before the pass continues.
    suspect_heights: RangeSet<u64>,
    /// The last height that the running pass has read.
    pass_height: Option<Height>,
    is_first_pass: bool,
    /// The first pass reads the blocks above this height, and then wraps around to the others.
    rotation_height: Height,
    has_wrapped: bool,
    /// The segment of the latest read.
    cached_sequence: Option<u32>,
}

impl Scrubber {
    /// Starts the first pass.
    pub fn new(reader: StoreReader) -> Self {
        Self {
            segment_states: read_segment_states(&reader),
            reader,
            suspect_heights: RangeSet::new(),
            pass_height: Some(Height(0)),
            is_first_pass: true,
            rotation_height: Height(0),
            has_wrapped: false,
            cached_sequence: None,
        }
    }

    /// Starts the first pass `offset` blocks into the log, modulo its length. With a random `offset`, a node
    /// whose restarts interrupt every pass still reads every block. Call it before the first read.
    pub fn rotate_first_pass(&mut self, offset: u64) {
        let base = self.reader.find_least_logged_height().map_or(0, |height| height.0 - 1);
        let height_count = self.reader.get_greatest_height().0 - base;
        self.rotation_height = Height(base + offset % height_count.max(1));
        self.pass_height = Some(self.rotation_height);
    }

    fn is_wrap_pending(&self) -> bool {
        self.rotation_height > Height(0) && !self.has_wrapped
    }

    /// Does nothing while a pass is running.
    pub fn start_pass(&mut self) {
        self.pass_height.get_or_insert_default();
    }

    pub fn is_first_pass(&self) -> bool {
        self.is_first_pass
    }

    /// Returns what an archive may state.
    pub fn get_verified_heights(&self) -> ArchivedHeights {
        let archived = self.reader.get_archived_heights();
        ArchivedHeights {
            last_height: archived.last_height.min(self.get_verified_height()),
            ..archived
        }
    }

    /// Returns the height up to which every block is lost or linked, and this process has written or
    /// read each since its file last changed.
    pub fn get_verified_height(&self) -> Height {
        if self.is_wrap_pending() {
            return Height(0);
        }
        let below_suspects = self.suspect_heights.first().map(|range| Height(range.start - 1));
        let limits = [below_suspects, self.pass_height.filter(|_| self.is_first_pass)];
        let archived_height = self.reader.read_catalog().blocks.get_archived_heights().last_height;
        limits.into_iter().flatten().fold(archived_height, Height::min)
    }

    /// Suspects the blocks of each segment that has been deleted, truncated, modified or sealed.
    pub fn check_segments(&mut self) {
        let states = read_segment_states(&self.reader);
        let has_changed = |(sequence, state): &(&u32, &SegmentState)| {
            use SegmentState::Active;
            match (self.segment_states.get(sequence), state) {
                (Some(Active { length: previous }), Active { length }) => length < previous,
                (None, Active { .. }) => false,
                (previous, _) => previous != Some(state),
            }
        };
        let sequences =
            Vec::from_iter(states.iter().filter(has_changed).map(|(&sequence, _)| sequence));
        self.segment_states = states;
        sequences.into_iter().for_each(|sequence| self.suspect_segment(sequence));
    }

    /// Reads the durable records of the last segment, and suspects its blocks unless all are intact.
    /// The metadata of that file cannot show a modification, because every append changes it.
    pub fn check_last_segment(&mut self) {
        let catalog = self.reader.read_catalog();
        let LogOffset { sequence, offset: synced_length } = catalog.synced_end;
        let Some(segment) = catalog.segments.get(&sequence).cloned() else { return };
        drop(catalog);
        // The reads of the suspects report the error.
        let Ok(content) = segment.read_bytes() else { return self.suspect_segment(sequence) };
        let synced_bytes = content.bytes.get(..synced_length as usize);
        if synced_bytes.is_none_or(|bytes| segment.scan_bytes(bytes).has_damage()) {
            self.reader.mark_damaged(&segment);
            self.suspect_segment(sequence);
        }
    }

    fn suspect_segment(&mut self, sequence: u32) {
        if let Some(heights) = self.reader.read_catalog().segment_heights.get(&sequence) {
            self.suspect_heights.extend(heights.iter().cloned());
        }
    }

    /// Returns false if no block is due. After an error the block is a suspect.
    pub fn verify_next_block(&mut self) -> Result<bool> {
        let suspect = self.suspect_heights.first().map(|range| Height(range.start));
        let Some(height) = suspect.or_else(|| self.advance_pass()) else { return Ok(false) };
        self.evict_previous_segment(height);
        let heights = height.0..height.0 + 1;
        match self.reader.verify_height(height) {
            Ok(()) | Err(StorageError::CorruptBlock { .. }) => self.suspect_heights.remove(heights),
            Err(error) => {
                self.suspect_heights.insert(heights);
                return Err(error);
            }
        }
        Ok(true)
    }

    fn advance_pass(&mut self) -> Option<Height> {
        self.pass_height = self.reader.read_catalog().find_next_logged_height(self.pass_height?);
        if self.pass_height.is_none() && self.is_wrap_pending() {
            self.has_wrapped = true;
            self.pass_height = self.reader.find_least_logged_height();
        }
        if self.is_first_pass && self.has_wrapped {
            self.pass_height.take_if(|height| *height > self.rotation_height);
        }
        self.is_first_pass &= self.pass_height.is_some();
        self.pass_height
    }

    /// Keeps a pass from filling the page cache, and makes the next one read the disk.
    fn evict_previous_segment(&mut self, height: Height) {
        let catalog = self.reader.read_catalog();
        let Some(LogOffset { sequence, .. }) = catalog.find_finalization(height) else { return };
        let previous = self.cached_sequence.replace(sequence).filter(|&other| other != sequence);
        let segment = previous.and_then(|previous| catalog.segments.get(&previous)).cloned();
        drop(catalog);
        if let Some(file) = segment.and_then(|segment| File::open(segment.path).ok()) {
            files::evict_cached_pages(&file, u32::MAX.into());
        }
    }
}

fn read_segment_states(reader: &StoreReader) -> BTreeMap<u32, SegmentState> {
    let segments = reader.read_catalog().segments.clone();
    let active_sequence = segments.keys().next_back().copied();
    let states = segments.into_iter().map(|(sequence, segment)| {
        let state = match fs::metadata(segment.path) {
            Ok(file) if Some(sequence) == active_sequence => {
                SegmentState::Active { length: file.len() }
            }
            Ok(file) => {
                let catalog = reader.read_catalog();
                let ranges =
                    catalog.segment_heights.get(&sequence).into_iter().flat_map(RangeSet::iter);
                let height_count = ranges.map(|range| range.end - range.start).sum();
                SegmentState::Sealed {
                    length: file.len(),
                    modified_at: file.modified().ok(),
                    height_count,
                }
            }
            Err(_) => SegmentState::Inaccessible,
        };
        (sequence, state)
    });
    states.collect()
}
