//! Rebuilds the state of the log from its files, and repairs a torn tail.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use hinterland_types::{Block, BlockId, ChainId, Height, NodeId, SafetyRecord};

use super::StoreReader;
use super::catalog::Catalog;
use super::record::{Entry, LogOffset, RecordKey};
use super::segment::{LogLocation, SEGMENT_HEADER_LENGTH, Segment, Summary};
use crate::ObjectHistory;
use crate::envelope::check_envelope_version;
use crate::error::{IoContext, Result};
use crate::files::{self, SalvagedBytes};

/// What `Store::open` found. All of it is durable.
#[derive(Debug)]
pub struct StoreContents {
    /// `None` on an empty disk, and whenever damage may have hidden the latest record.
    pub safety_record: Option<SafetyRecord>,
    /// Every height from 1 to this one is stored. `open` does not read sealed segments, so a read
    /// can still discover corruption and return `StorageError::CorruptBlock`.
    pub contiguous_height: Height,
    /// The least stored height, or 0 if there is none.
    pub least_height: Height,
    /// The greatest stored height, or 0 if there is none.
    pub greatest_height: Height,
    /// The stored blocks above `contiguous_height` without a finalization record, by height.
    pub unfinalized_blocks: Vec<Arc<Block>>,
}

pub struct RecoveredLog {
    pub reader: StoreReader,
    pub contents: StoreContents,
    pub unfinalized_blocks: BTreeMap<(Height, BlockId), LogOffset>,
    /// The segment to append to.
    pub segment: Segment,
    pub summary: Summary,
}

/// Fails if a segment in `directory` has an unknown format or another owner. It modifies nothing.
pub fn check_log_formats(directory: &Path, chain_id: ChainId, node: NodeId) -> Result<()> {
    let location = LogLocation { directory: directory.into(), chain_id, node };
    let segments = if directory.is_dir() { location.list_segments()? } else { Vec::new() };
    check_segments(&segments).map(drop)
}

/// Returns whether the header of the last segment is intact.
fn check_segments(segments: &[Segment]) -> Result<bool> {
    let mut is_last_header_intact = false;
    for segment in segments {
        is_last_header_intact = segment.check_header()?;
        check_envelope_version(&segment.get_summary_path())?;
    }
    Ok(is_last_header_intact)
}

pub fn recover_log(
    location: &LogLocation,
    objects: Option<Arc<ObjectHistory>>,
) -> Result<RecoveredLog> {
    let mut sealed_segments = location.list_segments()?;
    // Nothing is modified until every header and version has been checked.
    let is_last_header_intact = check_segments(&sealed_segments)?;
    let create_segment = |sequence| location.create_segment(sequence).map(|new| (new, None));
    let (segment, bytes) = match sealed_segments.last() {
        None => create_segment(1)?,
        // A summary is written after the next segment is created, so that one has been lost.
        // Skipping its sequence number keeps the loss visible to later opens.
        Some(last) if last.get_summary_path().exists() => create_segment(last.sequence() + 2)?,
        Some(last) => match last.read_bytes()? {
            SalvagedBytes { bytes, is_complete: true } if is_last_header_intact => {
                (sealed_segments.pop().expect("a last segment exists"), Some(bytes))
            }
            // An unreadable page is no torn tail, so the segment is sealed and not truncated.
            _ => {
                let result = File::open(&last.path).and_then(|file| file.sync_data());
                files::ignore_data_loss(result).context("sync", &last.path)?;
                create_segment(last.sequence() + 1)?
            }
        },
    };
    files::sync_directory(&location.directory)?;

    let mut replay = Replay::default();
    for sealed_segment in &sealed_segments {
        replay.apply_segment(sealed_segment, &load_summary(sealed_segment)?);
    }
    let summary = match bytes {
        Some(bytes) => repair_tail(&segment, &bytes)?,
        None => segment.create_empty_summary(),
    };
    replay.apply_segment(&segment, &summary);
    replay.finish(segment, summary, objects)
}

/// Reads the summary of a sealed segment, or rebuilds it if it does not match the segment. One that
/// lists damage is rebuilt too, because the segment may have been restored from a backup.
pub fn load_summary(segment: &Segment) -> Result<Summary> {
    let length = files::ignore_data_loss(fs::metadata(&segment.path).map(|m| m.len()));
    let length = length.context("read", &segment.path)?;
    let stored = match segment.read_summary()? {
        Some(summary) if Some(summary.length.into()) == length && !summary.has_damage() => {
            return Ok(summary);
        }
        summary => summary,
    };
    let SalvagedBytes { bytes, is_complete } = segment.read_bytes()?;
    let mut summary = segment.scan_bytes(&bytes);
    // A scan cannot detect a truncation at the end of a record.
    let truncation = (summary.length, Entry::DamagedRange);
    if stored.is_some_and(|stored| {
        summary.length < stored.length || stored.entries.contains(&truncation)
    }) {
        summary.entries.push(truncation);
    }
    // Without a summary, the next open tries the unreadable pages again.
    if is_complete {
        segment.write_summary(&mut summary)?;
    }
    Ok(summary)
}

/// Truncates the last segment at the first damage after its last sync marker, and syncs the rest.
fn repair_tail(segment: &Segment, bytes: &[u8]) -> Result<Summary> {
    let mut summary = segment.scan_bytes(bytes);
    let entries = &mut summary.entries;
    let marker_index =
        entries.iter().rposition(|(_, entry)| *entry == Entry::Intact(RecordKey::SyncMarker));
    let synced_length = marker_index.map_or(SEGMENT_HEADER_LENGTH, |i| entries[i].0 as usize);
    let torn_index = (marker_index.unwrap_or(0)..entries.len())
        .find(|&index| !matches!(entries[index].1, Entry::Intact(_)));
    if let Some(index) = torn_index {
        summary.length = entries[index].0;
        entries.truncate(index);
        tracing::info!(path = %segment.path.display(), summary.length, "truncating a torn tail");
    }
    // After a failed fsync the page cache can hold clean pages that the disk lacks, so the bytes
    // that no marker covers are written again.
    let unsynced_bytes = &bytes[synced_length..summary.length as usize];
    let rewrite_tail = |file: File| {
        file.set_len(summary.length.into())?;
        file.write_all_at(unsynced_bytes, synced_length as u64)?;
        file.sync_data()
    };
    let file = File::options().write(true).open(&segment.path);
    file.and_then(rewrite_tail).context("repair", &segment.path)?;
    Ok(summary)
}

/// The state after the entries of a prefix of the log.
#[derive(Default)]
struct Replay {
    catalog: Catalog,
    safety_record: Option<LogOffset>,
    unfinalized_blocks: BTreeMap<Height, BTreeSet<LogOffset>>,
}

impl Replay {
    fn apply_segment(&mut self, segment: &Segment, summary: &Summary) {
        let path = segment.path.display();
        let previous_sequence = self.catalog.segments.keys().next_back();
        if previous_sequence.is_some_and(|sequence| sequence + 1 != segment.sequence()) {
            tracing::warn!(%path, "the log segment before this one is missing");
            self.safety_record = None;
        }
        self.catalog.segments.insert(segment.sequence(), segment.clone());
        for &(offset, entry) in &summary.entries {
            match entry {
                Entry::Intact(key) => self.apply_record(key, segment.get_position(offset)),
                damage => tracing::warn!(%path, offset, ?damage, "skipping damage in the log"),
            }
            if entry == Entry::DamagedRange {
                self.safety_record = None;
            }
        }
    }

    fn apply_record(&mut self, key: RecordKey, position: LogOffset) {
        match key {
            RecordKey::SyncMarker => {}
            RecordKey::Block { height, .. } => {
                self.unfinalized_blocks.entry(height).or_default().insert(position);
            }
            RecordKey::Finalization { height, block } => {
                let blocks = self.unfinalized_blocks.remove(&height);
                if blocks.is_some_and(|blocks| blocks.contains(&block)) {
                    self.catalog.insert_finalization(height, position, block);
                }
            }
            RecordKey::Safety => self.safety_record = Some(position),
            RecordKey::Evidence => self.catalog.evidence.push(position),
        }
    }

    fn finish(
        mut self,
        segment: Segment,
        summary: Summary,
        objects: Option<Arc<ObjectHistory>>,
    ) -> Result<RecoveredLog> {
        let reader = StoreReader::new(self.catalog, objects);
        let blocks = reader.get_block_map();
        self.unfinalized_blocks.retain(|&height, _| !blocks.is_stored(height));
        let mut contents = StoreContents {
            safety_record: None,
            contiguous_height: blocks.get_contiguous_height(Height(0)),
            least_height: blocks.get_least_height(),
            greatest_height: blocks.get_greatest_height(),
            unfinalized_blocks: Vec::new(),
        };
        if let Some(position) = self.safety_record {
            contents.safety_record = reader.read_value(position)?;
        }
        let mut unfinalized_blocks = BTreeMap::new();
        for position in self.unfinalized_blocks.into_values().flatten() {
            let Some(block) = reader.read_block(position)? else { continue };
            if unfinalized_blocks.insert((block.header().height, block.id()), position).is_none() {
                contents.unfinalized_blocks.push(block);
            }
        }
        Ok(RecoveredLog { reader, contents, unfinalized_blocks, segment, summary })
    }
}
