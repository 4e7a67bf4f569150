//! The writing half of the log.

mod removal;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::mem;
use std::path::Path;
use std::sync::Arc;

use borsh::BorshSerialize;
use hinterland_history::Link;
use hinterland_types::{
    Block, BlockId, ChainId, Draft, Evidence, FinalizedBlock, Height, NodeId, PackedBlock,
    SafetyRecord,
};

pub use self::removal::Eviction;
use super::compression::{BlockEncoding, pack_block};
use super::record::{Entry, LogOffset, RecordKey};
use super::recovery::{RecoveredLog, recover_log};
use super::segment::{LogLocation, Segment, Summary};
use super::{StoreContents, StoreReader};
use crate::ObjectHistory;
use crate::envelope::{encode_envelope, read_envelope};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, DirectoryLock};

pub const DEFAULT_SEGMENT_LENGTH: u32 = 32 << 20;
const MAX_SEGMENT_LENGTH: u32 = 512 << 20;
/// The end of the active segment stays in the page cache, for peers that fetch the latest blocks.
const CACHED_TAIL_LENGTH: u32 = 1 << 20;
const PRUNED_HEIGHT_FILE_NAME: &str = "pruned";
const LINKS_FILE_NAME: &str = "links";

/// The writing half of the log. One thread owns it. After any error the node must stop, and every
/// later call returns [`StorageError::Poisoned`].
pub struct Store {
    location: LogLocation,
    segment_length: u32,
    active: ActiveSegment,
    reader: StoreReader,
    unfinalized_blocks: BTreeMap<(Height, BlockId), LogOffset>,
    /// The positions of the finalization record and of its block record.
    unsynced_finalizations: BTreeMap<Height, (LogOffset, LogOffset)>,
    unsynced_evidence: Vec<LogOffset>,
    packed_draft: Option<PackedBlock>,
    safety_record: Option<SafetyRecord>,
    /// The sequence and the greatest height of the segment that pruning has last examined.
    oldest_segment: Option<(u32, Height)>,
    /// `None` if the file is absent or damaged.
    stored_pruned_height: Option<Height>,
    /// The first and last height of each unlinked range, once this process has written them.
    stored_links: Option<Vec<(Height, Height)>>,
    is_poisoned: bool,
    _directory_lock: DirectoryLock,
}

struct ActiveSegment {
    segment: Segment,
    summary: Summary,
    file: File,
    /// The bytes before this offset have been evicted from the page cache.
    evicted_length: u32,
    /// A reusable buffer.
    record: Vec<u8>,
}

impl ActiveSegment {
    fn open(segment: Segment, summary: Summary) -> Result<Self> {
        let file = File::options().append(true).open(&segment.path);
        let file = file.context("open", &segment.path)?;
        Ok(Self { file, segment, summary, evicted_length: 0, record: Vec::new() })
    }

    fn write_record(&mut self, key: RecordKey, payload: &impl BorshSerialize) -> Result<LogOffset> {
        let offset = self.summary.length;
        self.segment.codec.encode_record(&mut self.record, offset, key, payload)?;
        self.file.write_all(&self.record).context("write", &self.segment.path)?;
        self.summary.length += self.record.len() as u32;
        self.summary.entries.push((offset, Entry::Intact(key)));
        Ok(self.segment.get_position(offset))
    }

    fn sync_data(&mut self) -> Result<()> {
        self.file.sync_data().context("sync", &self.segment.path)?;
        if self.summary.length - self.evicted_length >= 2 * CACHED_TAIL_LENGTH {
            self.evicted_length = self.summary.length - CACHED_TAIL_LENGTH;
            files::evict_cached_pages(&self.file, self.evicted_length.into());
        }
        Ok(())
    }

    fn has_unsynced_records(&self) -> bool {
        let last_entry = self.summary.entries.last();
        last_entry.is_some_and(|(_, entry)| *entry != Entry::Intact(RecordKey::SyncMarker))
    }
}

impl Store {
    /// Opens the log in `directory`, creating it if the directory is missing or empty.
    pub fn open(
        directory: &Path,
        chain_id: ChainId,
        node: NodeId,
    ) -> Result<(Self, StoreContents)> {
        Self::open_with_objects(directory, chain_id, node, None)
    }

    /// Like [`Self::open`]. The blocks of `objects` count as stored.
    pub fn open_with_objects(
        directory: &Path,
        chain_id: ChainId,
        node: NodeId,
        objects: Option<Arc<ObjectHistory>>,
    ) -> Result<(Self, StoreContents)> {
        let directory_lock = files::lock_directory(directory)?;
        let stored_pruned_height = read_envelope(&directory.join(PRUNED_HEIGHT_FILE_NAME))?;
        let stored_links: Option<Vec<_>> = read_envelope(&directory.join(LINKS_FILE_NAME))?;
        let location = LogLocation { directory: directory.into(), chain_id, node };
        let RecoveredLog { reader, contents, unfinalized_blocks, segment, summary } =
            recover_log(&location, objects)?;
        reader.write_catalog().synced_end = segment.get_position(summary.length);
        let to_range = |&(first, last): &(Height, Height)| first..=last;
        let unlinked_ranges =
            stored_links.as_ref().map(|ranges| ranges.iter().map(to_range).collect());
        reader.restore_links(unlinked_ranges);
        let mut store = Self {
            location,
            segment_length: DEFAULT_SEGMENT_LENGTH,
            active: ActiveSegment::open(segment, summary)?,
            reader,
            unfinalized_blocks,
            packed_draft: None,
            unsynced_finalizations: BTreeMap::new(),
            unsynced_evidence: Vec::new(),
            safety_record: contents.safety_record.clone(),
            oldest_segment: None,
            stored_pruned_height,
            stored_links: None,
            is_poisoned: false,
            _directory_lock: directory_lock,
        };
        store.sync()?;
        Ok((store, contents))
    }

    /// Seals each segment once it has between half of `length` and `length` bytes.
    pub fn set_segment_length(&mut self, length: u32) {
        self.segment_length = length.clamp(2, MAX_SEGMENT_LENGTH);
    }

    pub fn create_reader(&self) -> StoreReader {
        self.reader.clone()
    }

    /// Does nothing if the block, or a final block at its height, is already stored.
    pub fn append_block(&mut self, block: &Block) -> Result<()> {
        self.poison_on_error(|store| {
            if !store.is_finalized(block.header().height) {
                store.store_block(block)?;
            }
            Ok(())
        })
    }

    /// Encodes the batches of `draft` for the block with the same payload, whose vote waits for its record.
    /// It writes nothing.
    pub fn pack_draft(&mut self, draft: &Draft) {
        self.packed_draft = pack_block(draft.as_block());
    }

    pub fn append_safety_record(&mut self, record: &SafetyRecord) -> Result<()> {
        self.safety_record = Some(record.clone());
        self.poison_on_error(|store| store.append_record(RecordKey::Safety, record).map(drop))
    }

    /// Accepts heights in any order. It does not write a block that is already stored again, and
    /// does nothing if the height is stored. A block above a new gap makes all earlier heights unlinked.
    pub fn append_finalized(&mut self, finalized: &FinalizedBlock) -> Result<()> {
        self.poison_on_error(|store| {
            let height = finalized.block.header().height;
            if store.is_finalized(height) { Ok(()) } else { store.store_finalized(finalized) }
        })
    }

    fn store_finalized(&mut self, finalized: &FinalizedBlock) -> Result<()> {
        let height = finalized.block.header().height;
        let unsynced_height = self.unsynced_finalizations.keys().next_back().copied();
        if height
            > self.reader.get_greatest_height().max(unsynced_height.unwrap_or_default()).next()
        {
            self.reader.write_catalog().blocks.skip_blocks(Height(height.0 - 1));
        }
        self.store_links()?;
        let block = self.store_block(&finalized.block)?;
        let key = RecordKey::Finalization { height, block };
        let position = self.append_record(key, &(&finalized.proof, &finalized.results))?;
        self.unsynced_finalizations.insert(height, (position, block));
        let ids = (height, BlockId::ZERO)..=(height, BlockId([u8::MAX; 32]));
        self.unfinalized_blocks.extract_if(ids, |_, _| true).for_each(drop);
        Ok(())
    }

    /// Does nothing with an invalid block whose producer has used its budget of disk space.
    pub fn append_evidence(&mut self, evidence: &Evidence) -> Result<()> {
        self.poison_on_error(|store| {
            if store.reader.admits_evidence(evidence, &store.unsynced_evidence)? {
                store.store_evidence(evidence)?;
            }
            Ok(())
        })
    }

    fn store_evidence(&mut self, evidence: &Evidence) -> Result<()> {
        let position = self.append_record(RecordKey::Evidence, evidence)?;
        self.unsynced_evidence.push(position);
        // The buffer would keep the capacity of the longest invalid block.
        self.active.record = Vec::new();
        Ok(())
    }

    /// Makes everything appended so far durable with one `fdatasync`, or none if nothing is new.
    pub fn sync(&mut self) -> Result<()> {
        self.poison_on_error(|store| {
            if !store.active.has_unsynced_records() {
                return Ok(());
            }
            store.active.sync_data()?;
            // The marker lets recovery tell damage from a torn tail. No promise depends on it, so
            // it becomes durable with the next sync.
            let synced_end = store.active.write_record(RecordKey::SyncMarker, &())?;
            let mut catalog = store.reader.write_catalog();
            catalog.evidence.append(&mut store.unsynced_evidence);
            catalog.synced_end = synced_end;
            for (height, (position, block)) in mem::take(&mut store.unsynced_finalizations) {
                catalog.insert_finalization(height, position, block);
            }
            Ok(())
        })
    }

    /// Durably declares that the state at `height` comes from a snapshot, so that the earlier heights
    /// are unlinked.
    pub fn record_snapshot(&mut self, height: Height) -> Result<()> {
        self.reader.write_catalog().blocks.skip_blocks(Height(height.0 - 1));
        self.poison_on_error(Self::store_links)
    }

    /// Durably applies `link`. It must follow the sync of the linked blocks.
    pub fn link_blocks(&mut self, link: &Link) -> Result<()> {
        self.reader.write_catalog().blocks.apply_link(link);
        self.poison_on_error(Self::store_links)
    }

    /// Does nothing if the file is up to date.
    fn store_links(&mut self) -> Result<()> {
        let ranges = self.reader.read_catalog().blocks.list_unlinked_ranges();
        let links = Vec::from_iter(ranges.into_iter().map(|heights| heights.into_inner()));
        if self.stored_links.as_ref() != Some(&links) {
            let directory = &self.location.directory;
            let path = directory.join(LINKS_FILE_NAME);
            files::create_file_atomically(directory, &path, &encode_envelope(&links))?;
            self.stored_links = Some(links);
        }
        Ok(())
    }

    /// Declares that `height` is final. If the log ends below it, the stored blocks are unlinked.
    pub fn raise_greatest_height(&mut self, height: Height) {
        let blocks = &mut self.reader.write_catalog().blocks;
        if height > blocks.get_greatest_height() {
            blocks.skip_blocks(height);
        }
    }

    /// Declares that the heights up to `height` need not be stored, so they are not missing.
    pub fn raise_pruned_height(&mut self, height: Height) {
        let blocks = &mut self.reader.write_catalog().blocks;
        blocks.pruned_height = blocks.pruned_height.max(height);
    }

    /// Declares that the heights up to `height` may have been pruned. They still count as missing.
    pub fn set_estimated_pruned_height(&mut self, height: Height) {
        self.reader.write_catalog().blocks.estimated_pruned_height = height;
    }

    /// Durably declares that every height must be stored.
    pub fn reset_pruned_height(&mut self) -> Result<()> {
        self.set_estimated_pruned_height(Height(0));
        self.store_pruned_height(Height(0))
    }

    /// Returns the height of the last [`Self::store_pruned_height`], also of an earlier process.
    pub fn get_stored_pruned_height(&self) -> Option<Height> {
        self.stored_pruned_height
    }

    /// Durably declares that exactly the heights up to `height` need not be stored.
    pub fn store_pruned_height(&mut self, height: Height) -> Result<()> {
        self.poison_on_error(|store| {
            if store.stored_pruned_height.replace(height) != Some(height) {
                let directory = &store.location.directory;
                let path = directory.join(PRUNED_HEIGHT_FILE_NAME);
                files::create_file_atomically(directory, &path, &encode_envelope(&height))?;
            }
            store.reader.write_catalog().blocks.pruned_height = height;
            Ok(())
        })
    }

    /// After a failed write or fsync the content of the file is unknown, and a second fsync can
    /// succeed without writing anything.
    fn poison_on_error<T>(&mut self, operation: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.is_poisoned {
            return Err(StorageError::Poisoned { directory: self.location.directory.clone() });
        }
        operation(self).inspect_err(|_| self.is_poisoned = true)
    }

    fn is_finalized(&self, height: Height) -> bool {
        self.unsynced_finalizations.contains_key(&height) || self.reader.has_height(height)
    }

    fn store_block(&mut self, block: &Block) -> Result<LogOffset> {
        self.seal_damaged_segment()?;
        let height = block.header().height;
        if let Some(&position) = self.unfinalized_blocks.get(&(height, block.id())) {
            return Ok(position);
        }
        // The file has the current format version. An earlier release therefore refuses the directory,
        // instead of taking a record that it cannot decode for damage.
        self.store_links()?;
        let create_key = |encoding| RecordKey::Block { height, encoding };
        let payload_root = block.header().payload_root;
        let draft =
            self.packed_draft.take_if(|d| d.signed_header.header.payload_root == payload_root);
        let signed_header = block.signed_header().clone();
        let packed = draft.map(|draft| PackedBlock { signed_header, ..draft });
        let position = match packed.or_else(|| pack_block(block)) {
            Some(packed) => self.append_record(create_key(BlockEncoding::Columns), &packed)?,
            None => self.append_record(create_key(BlockEncoding::Plain), block)?,
        };
        self.unfinalized_blocks.insert((height, block.id()), position);
        Ok(position)
    }

    fn append_record(
        &mut self,
        key: RecordKey,
        payload: &impl BorshSerialize,
    ) -> Result<LogOffset> {
        self.seal_damaged_segment()?;
        // The limit is random, so validators roll over at different blocks and a quorum does not
        // wait for the additional fsyncs.
        let half_length = u64::from(self.segment_length / 2);
        let limit = half_length + self.active.summary.salt % half_length;
        if u64::from(self.active.summary.length) >= limit {
            self.start_next_segment()?;
        }
        self.active.write_record(key, payload)
    }

    fn is_active_segment_damaged(&self) -> bool {
        self.reader.read_catalog().last_damaged_sequence == self.active.segment.sequence()
    }

    /// The records that are appended to a deleted or truncated file could never be read.
    fn seal_damaged_segment(&mut self) -> Result<()> {
        if self.is_active_segment_damaged() {
            let sequence = self.active.segment.sequence();
            self.unfinalized_blocks.retain(|_, position| position.sequence != sequence);
            self.start_next_segment()?;
        }
        Ok(())
    }

    /// Recovery relies on this order: only the last segment can be torn, and a segment with a
    /// summary has a successor.
    fn start_next_segment(&mut self) -> Result<()> {
        self.active.sync_data()?;
        let is_damaged = self.is_active_segment_damaged();
        let segment = self.location.create_segment(self.active.segment.sequence() + 1)?;
        let summary = segment.create_empty_summary();
        self.reader.write_catalog().segments.insert(segment.sequence(), segment.clone());
        let mut sealed = mem::replace(&mut self.active, ActiveSegment::open(segment, summary)?);
        files::evict_cached_pages(&sealed.file, sealed.summary.length.into());
        self.active.record = sealed.record;
        // Without a summary, the next open scans the segment and finds the damage.
        if is_damaged { Ok(()) } else { sealed.segment.write_summary(&mut sealed.summary) }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
