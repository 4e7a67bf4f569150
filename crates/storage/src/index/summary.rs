//! What a run keeps in memory about its pages, and the file from which a start reads that.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::QuarterHour;

use super::page::WIDE_ENTRIES_PER_PAGE;
use crate::error::Result;
use crate::table::{Table, TableWriter};

pub const SUMMARY_EXTENSION: &str = "summary";
/// The number of pages in one value of the file, which bounds the buffers.
const PART_PAGE_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum SummaryKey {
    /// The summary of a run with another salt or other heights has no such key.
    EntryCount {
        checksum_seed: u64,
    },
    Part {
        checksum_seed: u64,
        part_index: usize,
    },
    /// A summary of an earlier release has no such key, and all pages of its run are wide.
    LastPage {
        checksum_seed: u64,
    },
}

/// The only page of a run that is not full. It may be empty.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct LastPage {
    pub index: usize,
    pub entry_count: usize,
}

#[derive(Default)]
pub struct Summary {
    pub entry_count: usize,
    pub last_page: LastPage,
    /// The greatest hash in each page.
    pub fences: Vec<u64>,
    /// The `delivery_start` of one entry per page.
    pub delivery_samples: Vec<QuarterHour>,
}

impl Summary {
    pub fn read(path: &Path, checksum_seed: u64) -> Result<Self> {
        let table = Table::open(path)?;
        let entry_count: usize =
            table.find_bound_value(SummaryKey::EntryCount { checksum_seed })?;
        let last_page_key = SummaryKey::LastPage { checksum_seed };
        let last_page = if table.directory.iter().any(|&(key, _)| key == last_page_key) {
            table.find_bound_value(last_page_key)?
        } else {
            let index = entry_count / WIDE_ENTRIES_PER_PAGE;
            LastPage { index, entry_count: entry_count % WIDE_ENTRIES_PER_PAGE }
        };
        let page_count = last_page.index.saturating_add(usize::from(last_page.entry_count > 0));
        let mut summary = Self { entry_count, last_page, ..Self::default() };
        // A count that cannot be reserved fails below, for lack of parts.
        summary.fences.try_reserve_exact(page_count).ok();
        summary.delivery_samples.try_reserve_exact(page_count).ok();
        for part_index in 0..page_count.div_ceil(PART_PAGE_COUNT) {
            let (fences, samples): (Vec<u64>, Vec<QuarterHour>) =
                table.find_bound_value(SummaryKey::Part { checksum_seed, part_index })?;
            summary.fences.extend(fences);
            summary.delivery_samples.extend(samples);
        }
        Ok(summary)
    }

    pub fn write(&self, path: PathBuf, checksum_seed: u64) -> Result<()> {
        let mut table = TableWriter::create(path)?;
        table.append_bound_value(SummaryKey::EntryCount { checksum_seed }, &self.entry_count)?;
        table.append_bound_value(SummaryKey::LastPage { checksum_seed }, &self.last_page)?;
        let samples = self.delivery_samples.chunks(PART_PAGE_COUNT);
        for (part_index, part) in self.fences.chunks(PART_PAGE_COUNT).zip(samples).enumerate() {
            table.append_bound_value(SummaryKey::Part { checksum_seed, part_index }, &part)?;
        }
        table.commit()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_of_an_earlier_release_has_85_entries_per_page() {
        let directory = tempfile::tempdir().unwrap();
        let (path, checksum_seed) = (directory.path().join("summary"), 7);
        let mut table = TableWriter::create(path.clone()).unwrap();
        table.append_bound_value(SummaryKey::EntryCount { checksum_seed }, &173usize).unwrap();
        let part = (vec![1u64, 2, 3], vec![QuarterHour(0); 3]);
        table.append_bound_value(SummaryKey::Part { checksum_seed, part_index: 0 }, &part).unwrap();
        table.commit().unwrap();
        let Summary { last_page, fences, .. } = Summary::read(&path, checksum_seed).unwrap();
        assert_eq!((last_page.index, last_page.entry_count, fences), (2, 3, part.0));
    }
}
