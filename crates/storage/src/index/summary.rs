//! What a run keeps in memory about its pages, and the file from which a start reads that.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::QuarterHour;

use super::page::ENTRIES_PER_PAGE;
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
}

#[derive(Default)]
pub struct Summary {
    pub entry_count: usize,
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
        let page_count = entry_count.div_ceil(ENTRIES_PER_PAGE);
        let mut summary = Self { entry_count, ..Self::default() };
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
        let samples = self.delivery_samples.chunks(PART_PAGE_COUNT);
        for (part_index, part) in self.fences.chunks(PART_PAGE_COUNT).zip(samples).enumerate() {
            table.append_bound_value(SummaryKey::Part { checksum_seed, part_index }, &part)?;
        }
        table.commit()
    }
}
