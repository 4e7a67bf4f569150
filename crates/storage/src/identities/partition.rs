//! Reads the buckets of partitions. A file per partition caches their headers, which hold the filters.

use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::Path;

use hinterland_types::{Hash, IndexEntry};

use super::IdentityRecord;
use super::format::{
    BucketHeader, ENTRY_LENGTH, HEADER_LENGTH, IdentityHash, Partition, compute_bucket_seed,
    format_shard_name,
};
use crate::error::{IoContext, Result, StorageError};

/// A lookup that lacks more headers of one partition fails until the filter has been downloaded.
const MAX_FETCHED_SPAN_COUNT: usize = 256;

pub struct OpenPartition {
    pub description: Partition,
    pub id: Hash,
    /// Has the header of each bucket at the bucket's index. It is never synced, and may have holes.
    filter_file: File,
}

/// Consecutive buckets of one shard.
pub struct BucketSpan<'a> {
    pub partition: &'a OpenPartition,
    pub buckets: Range<u64>,
}

pub type LoadedSpan<'a> = (BucketSpan<'a>, Vec<BucketHeader>);

impl OpenPartition {
    pub fn open(directory: &Path, description: Partition) -> Result<Self> {
        let id = description.compute_id();
        let path = directory.join(id.to_string());
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        Ok(Self { description, id, filter_file: file.context("open", &path)? })
    }

    /// Requires a partition with entries.
    pub fn locate_bucket(&self, hash: &IdentityHash) -> BucketSpan<'_> {
        let index = self.description.get_bucket_index(hash.position);
        BucketSpan { partition: self, buckets: index..index + 1 }
    }

    pub fn locate_shard(&self, shard_index: u64) -> BucketSpan<'_> {
        BucketSpan { partition: self, buckets: self.description.get_shard_buckets(shard_index) }
    }

    /// Returns the spans with the entries at `positions`.
    pub fn locate_positions(&self, positions: &RangeInclusive<u64>) -> Vec<BucketSpan<'_>> {
        if self.description.entry_count == 0 {
            return Vec::new();
        }
        let [first, last] =
            [positions.start(), positions.end()].map(|&p| self.description.get_bucket_index(p));
        let count = self.description.count_buckets_per_shard();
        let locate_span = |index| {
            let buckets = first.max(index * count)..(last + 1).min((index + 1) * count);
            BucketSpan { partition: self, buckets }
        };
        (first / count..=last / count).map(locate_span).collect()
    }

    /// Returns whether the file has the first and the last header of the shard.
    pub fn has_filter(&self, shard_index: u64) -> bool {
        let buckets = self.description.get_shard_buckets(shard_index);
        [buckets.start, buckets.end - 1].into_iter().all(|index| {
            BucketSpan { partition: self, buckets: index..index + 1 }.read_cached().is_some()
        })
    }
}

impl BucketSpan<'_> {
    pub fn get_shard_index(&self) -> u64 {
        self.buckets.start / self.partition.description.count_buckets_per_shard()
    }

    pub fn format_name(&self) -> String {
        format_shard_name(self.partition.id, self.get_shard_index())
    }

    fn get_headers_length(&self) -> u64 {
        (self.buckets.end - self.buckets.start) * HEADER_LENGTH
    }

    fn iter_seeds(&self) -> impl Iterator<Item = u64> {
        self.buckets.clone().map(|index| compute_bucket_seed(self.partition.id, index))
    }

    fn decode_headers(&self, bytes: &[u8]) -> Option<Vec<BucketHeader>> {
        let headers = bytes.chunks(HEADER_LENGTH as usize).zip(self.iter_seeds());
        headers.map(|(bytes, seed)| BucketHeader::decode(bytes, seed)).collect()
    }

    fn read_cached(&self) -> Option<Vec<BucketHeader>> {
        let mut bytes = vec![0; self.get_headers_length() as usize];
        let offset = self.buckets.start * HEADER_LENGTH;
        self.partition.filter_file.read_exact_at(&mut bytes, offset).ok()?;
        self.decode_headers(&bytes)
    }

    /// `bytes` start with the headers. After a failed write, reads use the object.
    pub fn write_cached(&self, bytes: &[u8]) -> std::io::Result<()> {
        let headers = &bytes[..self.get_headers_length() as usize];
        self.partition.filter_file.write_all_at(headers, self.buckets.start * HEADER_LENGTH)
    }

    fn locate_headers(&self) -> (String, Range<u64>) {
        let start = self.buckets.start % self.partition.description.count_buckets_per_shard();
        (
            self.format_name(),
            start * HEADER_LENGTH..start * HEADER_LENGTH + self.get_headers_length(),
        )
    }

    fn locate_entries(&self, headers: &[BucketHeader]) -> (String, Range<u64>) {
        let base = self.partition.description.count_buckets_per_shard() * HEADER_LENGTH;
        let indexes = [headers[0].entries.start, headers[headers.len() - 1].entries.end];
        let [start, end] = indexes.map(|index| base + u64::from(index) * ENTRY_LENGTH);
        (self.format_name(), start..end)
    }

    fn decode_entries(
        &self,
        headers: &[BucketHeader],
        mut bytes: &[u8],
    ) -> Option<Vec<IndexEntry>> {
        let mut entries = Vec::with_capacity(bytes.len() / ENTRY_LENGTH as usize);
        for (header, seed) in headers.iter().zip(self.iter_seeds()) {
            let length = header.entries.len() * ENTRY_LENGTH as usize;
            header.decode_entries(bytes.split_off(..length)?, seed, &mut entries)?;
        }
        Some(entries)
    }
}

/// Returns the headers of each of `spans`, from the filter's file or else from the object.
pub fn load_buckets<'a>(
    record: &IdentityRecord,
    spans: Vec<BucketSpan<'a>>,
) -> Result<Vec<LoadedSpan<'a>>> {
    let cached = Vec::from_iter(spans.iter().map(BucketSpan::read_cached));
    let absent = spans.iter().zip(&cached).filter(|(_, headers)| headers.is_none());
    let requests = Vec::from_iter(absent.map(|(span, _)| span.locate_headers()));
    if requests.len() > MAX_FETCHED_SPAN_COUNT {
        *record.incomplete_filter.lock() = Some(spans[0].partition.description.clone());
        return Err(StorageError::damaged(&record.directory, "a filter is not downloaded yet"));
    }
    if !requests.is_empty() {
        record.client.check_availability()?;
    }
    let mut fetched = record.client.read_ranges(&requests)?.into_iter();
    let load_span = |(span, cached): (BucketSpan<'a>, Option<_>)| {
        let headers = cached.or_else(|| {
            let bytes = fetched.next().flatten()?;
            span.decode_headers(&bytes).inspect(|_| drop(span.write_cached(&bytes)))
        });
        match headers {
            Some(headers) => Ok((span, headers)),
            None => Err(record.report_damage(&span)),
        }
    };
    spans.into_iter().zip(cached).map(load_span).collect()
}

pub fn load_entries(record: &IdentityRecord, spans: &[LoadedSpan]) -> Result<Vec<Vec<IndexEntry>>> {
    let requests = Vec::from_iter(spans.iter().map(|(span, headers)| span.locate_entries(headers)));
    let contents = spans.iter().zip(record.client.read_ranges(&requests)?);
    let decoded = contents.map(|((span, headers), bytes)| {
        let entries = bytes.and_then(|bytes| span.decode_entries(headers, &bytes));
        entries.ok_or_else(|| record.report_damage(span))
    });
    decoded.collect()
}
