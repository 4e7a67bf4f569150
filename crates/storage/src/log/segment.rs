//! One file of the log, and the summary that replaces a scan of it once it is sealed.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{ChainId, Height, NodeId};

use super::record::{Entry, HEADER_LENGTH, LogOffset, RecordCodec, RecordHeader, RecordKey};
use crate::envelope::{decode_envelope, encode_envelope, read_envelope};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, SalvagedBytes};

/// The length of the envelope of `(MAGIC, chain_id, node)`. Later versions must keep it.
pub const SEGMENT_HEADER_LENGTH: usize = 55;
const MAGIC: [u8; 8] = *b"HINTLOG\0";
/// Bounds the memory of a scan. The writer's segments are shorter.
const MAX_SEGMENT_LENGTH: u64 = 1 << 31;

/// The directory of a log, and the node that it belongs to.
#[derive(Debug, Clone)]
pub struct LogLocation {
    pub directory: PathBuf,
    pub chain_id: ChainId,
    pub node: NodeId,
}

impl LogLocation {
    /// The salt is in the file name so that the records outlive a damaged segment header.
    fn locate_segment(&self, sequence: u32, salt: u64) -> Segment {
        let path = self.directory.join(format!("{sequence:010}-{salt:016x}.log"));
        let codec = RecordCodec { chain_id: self.chain_id, node: self.node, sequence, salt };
        Segment { path, codec }
    }

    /// Lists the segments in the order in which they were written.
    pub fn list_segments(&self) -> Result<Vec<Segment>> {
        let parse_name = |name: &String| {
            let (sequence, salt) = name.strip_suffix(".log")?.split_once('-')?;
            let sequence = sequence.parse().ok().filter(|&sequence| sequence < u32::MAX / 2)?;
            let segment = self.locate_segment(sequence, u64::from_str_radix(salt, 16).ok()?);
            segment.path.ends_with(name).then_some(segment)
        };
        let names = files::list_file_names(&self.directory)?;
        let mut segments: Vec<_> = names.iter().filter_map(parse_name).collect();
        segments.sort_by_key(Segment::sequence);
        if let Some(pair) = segments.windows(2).find(|p| p[0].sequence() == p[1].sequence()) {
            let directory = self.directory.clone();
            let sequence = pair[0].sequence();
            return Err(StorageError::DuplicateSegment { directory, sequence });
        }
        Ok(segments)
    }

    pub fn create_segment(&self, sequence: u32) -> Result<Segment> {
        let segment = self.locate_segment(sequence, rand::random());
        let header = encode_envelope(&(MAGIC, self.chain_id, self.node));
        files::create_file_atomically(&self.directory, &segment.path, &header)?;
        Ok(segment)
    }
}

/// The entries of a segment in order, each with its offset.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub salt: u64,
    pub length: u32,
    pub entries: Vec<(u32, Entry)>,
}

impl Summary {
    pub fn has_damage(&self) -> bool {
        self.entries.iter().any(|(_, entry)| !matches!(entry, Entry::Intact(_)))
    }

    /// Returns the greatest height of a block or a finalization, or 0.
    pub fn get_greatest_height(&self) -> Height {
        let heights = self.entries.iter().filter_map(|&(_, entry)| match entry {
            Entry::Intact(
                RecordKey::Block { height, .. } | RecordKey::Finalization { height, .. },
            ) => Some(height),
            _ => None,
        });
        heights.max().unwrap_or_default()
    }
}

#[derive(Debug, Clone)]
pub struct Segment {
    pub path: PathBuf,
    pub codec: RecordCodec,
}

impl Segment {
    pub fn sequence(&self) -> u32 {
        self.codec.sequence
    }

    pub fn get_position(&self, offset: u32) -> LogOffset {
        LogOffset { sequence: self.sequence(), offset }
    }

    /// Returns whether the header is intact, or an error if it shows that the segment is not ours.
    pub fn check_header(&self) -> Result<bool> {
        let mut bytes = [0; SEGMENT_HEADER_LENGTH];
        let result = File::open(&self.path).and_then(|mut file| file.read_exact(&mut bytes));
        files::ignore_data_loss(result).context("read", &self.path)?;
        let header = decode_envelope::<([u8; 8], ChainId, NodeId)>(&bytes, &self.path)?;
        let path = self.path.clone();
        match header {
            Some((MAGIC, actual, _)) if actual != self.codec.chain_id => {
                Err(StorageError::WrongChain { path, actual, expected: self.codec.chain_id })
            }
            Some((MAGIC, _, actual)) if actual != self.codec.node => {
                Err(StorageError::WrongNode { path, actual, expected: self.codec.node })
            }
            header => Ok(matches!(header, Some((MAGIC, ..)))),
        }
    }

    pub fn read_bytes(&self) -> Result<SalvagedBytes> {
        let read = |file: File| {
            files::salvage_bytes(&file, file.metadata()?.len().min(MAX_SEGMENT_LENGTH) as usize)
        };
        let content = files::ignore_data_loss(File::open(&self.path).and_then(read));
        let content = content.context("read", &self.path)?.unwrap_or_default();
        if !content.is_complete {
            tracing::warn!(path = %self.path.display(), "a log segment is partly unreadable");
        }
        Ok(content)
    }

    /// Returns the summary of a segment that has just been created.
    pub fn create_empty_summary(&self) -> Summary {
        Summary { salt: self.codec.salt, length: SEGMENT_HEADER_LENGTH as u32, entries: Vec::new() }
    }

    pub fn scan_bytes(&self, bytes: &[u8]) -> Summary {
        let mut entries = self.codec.scan_records(bytes, SEGMENT_HEADER_LENGTH);
        if bytes.len() < SEGMENT_HEADER_LENGTH {
            entries.push((0, Entry::DamagedRange));
        }
        Summary { salt: self.codec.salt, length: bytes.len() as u32, entries }
    }

    /// Returns the key and the payload of the record at `offset`, or `None` if it is damaged.
    pub fn read_record(&self, offset: u32) -> Result<Option<(RecordKey, Vec<u8>)>> {
        let record = self.read_unverified(offset, usize::MAX)?;
        let record = record.filter(|(header, payload)| header.verify_payload(payload));
        Ok(record.map(|(header, payload)| (header.key, payload)))
    }

    /// Returns the header of the record at `offset` and up to `max_length` bytes of its payload,
    /// whose checksum is not verified.
    pub fn read_unverified(
        &self,
        offset: u32,
        max_length: usize,
    ) -> Result<Option<(RecordHeader, Vec<u8>)>> {
        let read = || {
            let file = File::open(&self.path)?;
            let mut header = [0; HEADER_LENGTH];
            file.read_exact_at(&mut header, offset.into())?;
            let Some(header) = self.codec.decode_header(offset, &header) else { return Ok(None) };
            let mut payload = vec![0; max_length.min(header.payload_length as usize)];
            file.read_exact_at(&mut payload, u64::from(offset) + HEADER_LENGTH as u64)?;
            Ok(Some((header, payload)))
        };
        Ok(files::ignore_data_loss(read()).context("read", &self.path)?.flatten())
    }

    pub fn get_summary_path(&self) -> PathBuf {
        self.path.with_extension("summary")
    }

    pub fn read_summary(&self) -> Result<Option<Summary>> {
        let summary = read_envelope::<Summary>(&self.get_summary_path())?;
        Ok(summary.filter(|summary| summary.salt == self.codec.salt))
    }

    /// Writes the entries that recovery needs. A scan replaces a lost summary, so it is not synced.
    pub fn write_summary(&self, summary: &mut Summary) -> Result<()> {
        let is_safety = |entry: &Entry| *entry == Entry::Intact(RecordKey::Safety);
        let last_safety = summary.entries.iter().rfind(|(_, entry)| is_safety(entry)).copied();
        summary.entries.retain(|&(offset, entry)| {
            entry != Entry::Intact(RecordKey::SyncMarker)
                && (!is_safety(&entry) || Some((offset, entry)) == last_safety)
        });
        let path = self.get_summary_path();
        let result = files::ignore_data_loss(fs::write(&path, encode_envelope(summary)));
        result.map(drop).context("write", &path)
    }
}
