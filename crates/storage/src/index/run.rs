//! An immutable file with the entries of a range of heights, sorted by salted hash.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hinterland_types::{Height, IdentityDigest, IndexEntry, QuarterHour, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::page::{
    self, COMPACT_ENTRIES_PER_PAGE, HashedEntry, IndexSalt, PAGE_LENGTH, PageEntries,
};
use super::panic_on_error;
use super::summary::{LastPage, SUMMARY_EXTENSION, Summary};
use crate::error::{IoContext, Result, StorageError};
use crate::files;

/// The number of pages in one sequential read or write.
const BUFFER_PAGE_COUNT: usize = 16;

/// The heights that a run covers, which are also its file name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RunHeights {
    pub first: Height,
    pub last: Height,
}

impl RunHeights {
    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (first, last) = name.strip_suffix(".run")?.split_once('-')?;
        let heights = Self { first: Height(first.parse().ok()?), last: Height(last.parse().ok()?) };
        (heights.first <= heights.last && heights.format_file_name() == name).then_some(heights)
    }

    pub fn format_file_name(self) -> String {
        format!("{:012}-{:012}.run", self.first.0, self.last.0)
    }
}

/// Every page but the last is full, so a truncated run is detectable.
pub struct Run {
    pub heights: RunHeights,
    pub summary: Summary,
    path: PathBuf,
    file: File,
    salt: IndexSalt,
    checksum_seed: u64,
    is_summary_stored: AtomicBool,
}

impl Run {
    fn new(path: PathBuf, file: File, salt: IndexSalt, heights: RunHeights) -> Self {
        let checksum_seed = xxh3_64(&encode(&(salt, heights.first, heights.last)));
        Self {
            heights,
            summary: Default::default(),
            path,
            file,
            salt,
            checksum_seed,
            is_summary_stored: Default::default(),
        }
    }

    /// Writes `entries`, which are sorted, to a temporary file. If the caller will sync the run,
    /// `is_synced` spreads that work over the writes.
    pub fn create(
        directory: &Path,
        salt: IndexSalt,
        heights: RunHeights,
        is_synced: bool,
        entries: impl Iterator<Item = HashedEntry>,
    ) -> Result<Self> {
        let path = directory.join(heights.format_file_name()).with_extension("tmp");
        let file = File::create_new(&path).context("create", &path)?;
        let mut run = Self::new(path, file, salt, heights);
        let mut pages = [[0; PAGE_LENGTH]; BUFFER_PAGE_COUNT];
        let mut entries = entries.map(|entry| entry.bytes).fuse();
        let mut next_entries = Vec::with_capacity(COMPACT_ENTRIES_PER_PAGE);
        let mut is_complete = false;
        while !is_complete {
            let mut page_count = 0;
            while page_count < BUFFER_PAGE_COUNT && !is_complete {
                let seed = run.get_page_seed(run.summary.fences.len());
                let missing_count = COMPACT_ENTRIES_PER_PAGE - next_entries.len();
                next_entries.extend(entries.by_ref().take(missing_count));
                let page_entries = page::encode_page(&mut pages[page_count], &next_entries, seed);
                next_entries.drain(..page_entries.count());
                is_complete = run.register_page(page_entries);
                page_count += 1;
            }
            run.file.write_all(pages[..page_count].as_flattened()).context("write", &run.path)?;
            let length = (run.summary.fences.len() * PAGE_LENGTH) as u64;
            if is_synced && length.is_multiple_of(files::SYNC_INTERVAL_BYTES) {
                run.file.sync_data().context("sync", &run.path)?;
            }
        }
        Ok(run)
    }

    /// Reads the summary, or else the whole run, and returns an error if what it reads is damaged.
    pub fn open(directory: &Path, salt: IndexSalt, heights: RunHeights) -> Result<Self> {
        let path = directory.join(heights.format_file_name());
        let file = File::open(&path).context("open", &path)?;
        let mut run = Self::new(path, file, salt, heights);
        if run.load_summary()? {
            return Ok(run);
        }
        let mut page = [0; PAGE_LENGTH];
        loop {
            let entries = run.read_page(run.summary.fences.len(), &mut page)?;
            if run.register_page(entries) {
                return Ok(run);
            }
        }
    }

    /// Returns whether there is a summary, and the run ends where the summary says.
    fn load_summary(&mut self) -> Result<bool> {
        let summary = match Summary::read(&self.get_summary_path(), self.checksum_seed) {
            Err(StorageError::DamagedState { .. }) => return Ok(false),
            result => result?,
        };
        let mut page = [0; PAGE_LENGTH];
        let LastPage { index, entry_count } = summary.last_page;
        let is_current = (self.read_page(index, &mut page))
            .is_ok_and(|entries| !entries.is_full() && entries.count() == entry_count);
        if is_current {
            (self.summary, self.is_summary_stored) = (summary, true.into());
        }
        Ok(is_current)
    }

    /// Syncs the run and stores its summary, unless that has been done.
    pub fn store_summary(&self) -> Result<()> {
        if !self.is_summary_stored.swap(true, Ordering::Relaxed) {
            self.file.sync_data().context("sync", &self.path)?;
            self.summary.write(self.get_summary_path(), self.checksum_seed)?;
        }
        Ok(())
    }

    fn get_summary_path(&self) -> PathBuf {
        self.path.with_extension(SUMMARY_EXTENSION)
    }

    /// Deletes the summary after a failed read, so that the next `open` finds the damage.
    fn remove_summary_on_error<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| drop(fs::remove_file(self.get_summary_path())))
    }

    /// Returns whether the page is the last one.
    fn register_page(&mut self, entries: PageEntries) -> bool {
        self.summary.last_page =
            LastPage { index: self.summary.fences.len(), entry_count: entries.count() };
        if let Some(entry) = &entries.iter().next_back() {
            self.summary.fences.push(self.salt.hash_entry(entry));
            self.summary.delivery_samples.push(page::decode_delivery_start(entry));
            self.summary.entry_count += entries.count();
        }
        let is_last = !entries.is_full();
        if is_last {
            self.summary.fences.shrink_to_fit();
            self.summary.delivery_samples.shrink_to_fit();
            self.summary.delivery_samples.sort_unstable();
        }
        is_last
    }

    /// Renames the temporary file, so that the next `open` of the index uses it.
    pub fn publish(&mut self) -> Result<()> {
        let path = self.path.with_extension("run");
        fs::rename(&self.path, &path).context("create", &path)?;
        self.path = path;
        Ok(())
    }

    /// Deletes the file. Lookups that hold the run can still read it.
    pub fn remove_file(&self) -> Result<()> {
        // A failed read may have deleted the summary, and the next start deletes a remaining one.
        fs::remove_file(self.get_summary_path()).ok();
        files::remove_file(&self.path)
    }

    pub fn estimate_expired_count(&self, oldest_retained: QuarterHour) -> usize {
        let page_count =
            self.summary.delivery_samples.partition_point(|&start| start < oldest_retained);
        self.summary.entry_count * page_count / self.summary.fences.len().max(1)
    }

    pub fn find_entry(&self, hash: u64, identity: IdentityDigest) -> Result<Option<IndexEntry>> {
        let mut page = [0; PAGE_LENGTH];
        for page_index in self.find_pages(&(hash..=hash)) {
            let mut entries = self.read_page(page_index, &mut page)?.iter();
            if let Some(bytes) = entries.find(|bytes| page::decode_identity(bytes) == identity) {
                return Ok(Some(IndexEntry::from_bytes(&bytes)));
            }
        }
        Ok(None)
    }

    /// Iterates in order over the entries whose hash is in `hashes`. Damage causes a panic.
    pub fn iter_entries(&self, hashes: RangeInclusive<u64>) -> RunIterator<'_> {
        let pages = self.find_pages(&hashes);
        RunIterator {
            run: self,
            hashes,
            buffered_pages: pages.start..pages.start,
            end_page_index: pages.end,
            buffer: Vec::new(),
            entries: Vec::with_capacity(COMPACT_ENTRIES_PER_PAGE),
            next_index: 0,
        }
    }

    fn find_pages(&self, hashes: &RangeInclusive<u64>) -> Range<usize> {
        let start = self.summary.fences.partition_point(|fence| fence < hashes.start());
        let covered_count =
            self.summary.fences[start..].iter().take_while(|f| *f <= hashes.end()).count();
        start..self.summary.fences.len().min(start + covered_count + 1)
    }

    fn get_page_seed(&self, page_index: usize) -> u64 {
        self.checksum_seed.wrapping_add(page_index as u64)
    }

    fn read_at_page(&self, page_index: usize, buffer: &mut [u8]) -> Result<()> {
        let offset = (page_index * PAGE_LENGTH) as u64;
        let result = self.file.read_exact_at(buffer, offset);
        self.remove_summary_on_error(result.context("read", &self.path))
    }

    fn read_page<'a>(&self, index: usize, page: &'a mut page::Page) -> Result<PageEntries<'a>> {
        self.read_at_page(index, page)?;
        self.verify_page(index, page)
    }

    fn verify_page<'a>(&self, index: usize, page: &'a page::Page) -> Result<PageEntries<'a>> {
        let result = page::decode_page(page, self.get_page_seed(index))
            .ok_or_else(|| io::Error::other(format!("page {index} has a wrong checksum")));
        self.remove_summary_on_error(result.context("read", &self.path))
    }
}

pub struct RunIterator<'a> {
    run: &'a Run,
    hashes: RangeInclusive<u64>,
    /// The pages at the end of `buffer` that have not been decoded yet.
    buffered_pages: Range<usize>,
    end_page_index: usize,
    buffer: Vec<page::Page>,
    /// The entries of one page, so that a merge of many runs stays in the processor's cache.
    entries: Vec<HashedEntry>,
    next_index: usize,
}

impl RunIterator<'_> {
    #[inline]
    pub fn peek(&mut self) -> Option<&HashedEntry> {
        while self.next_index == self.entries.len()
            && self.buffered_pages.start < self.end_page_index
        {
            panic_on_error(self.decode_next_page());
        }
        self.entries.get(self.next_index)
    }

    #[inline(never)]
    fn decode_next_page(&mut self) -> Result<()> {
        let page_index = self.buffered_pages.start;
        if self.buffered_pages.is_empty() {
            self.buffered_pages.end = self.end_page_index.min(page_index + BUFFER_PAGE_COUNT);
            self.buffer.resize(self.buffered_pages.len(), [0; PAGE_LENGTH]);
            self.run.read_at_page(page_index, self.buffer.as_flattened_mut())?;
        }
        let page = &self.buffer[self.buffer.len() - self.buffered_pages.len()];
        self.buffered_pages.start += 1;
        let salt = self.run.salt;
        let entries = self.run.verify_page(page_index, page)?;
        self.entries.clear();
        self.entries.extend(entries.iter().map(|bytes| HashedEntry::new(salt, &bytes)));
        self.entries.truncate(self.entries.partition_point(|e| e.hash <= *self.hashes.end()));
        self.next_index = self.entries.partition_point(|e| e.hash < *self.hashes.start());
        Ok(())
    }
}

impl Iterator for RunIterator<'_> {
    type Item = HashedEntry;

    #[inline]
    fn next(&mut self) -> Option<HashedEntry> {
        let entry = *self.peek()?;
        self.next_index += 1;
        Some(entry)
    }
}

pub fn count_entries(runs: &[Arc<Run>]) -> usize {
    runs.iter().map(|run| run.summary.entry_count).sum()
}
