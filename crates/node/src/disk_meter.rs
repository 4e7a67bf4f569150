//! Measures the data directory and its file system for the [`DiskBudget`].

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hinterland_history::DiskBudget;
use nix::sys::statvfs::statvfs;

use crate::archive::DEFAULT_STORE_NAME;
use crate::health::LocalHealth;

/// The least interval between two listings of the data directory.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is at least this many times the duration of a listing.
const LISTING_INTERVAL_FACTOR: u32 = 200;

pub(crate) struct DiskMeter {
    data_directory: PathBuf,
    budget: DiskBudget,
    listing_at: Instant,
}

impl DiskMeter {
    pub fn new(data_directory: PathBuf) -> Self {
        let budget = DiskBudget::UNLIMITED;
        Self { data_directory, budget, listing_at: Instant::now() }
    }

    /// It may block. If the file system gives no answer, the previous figures remain.
    pub fn measure_budget(&mut self) -> DiskBudget {
        let Some((available_bytes, capacity_bytes)) = measure_file_system(&self.data_directory)
        else {
            return self.budget;
        };
        let start = Instant::now();
        if self.listing_at <= start {
            let (member_index_bytes, trade_index_bytes) = (0, 0);
            let total_bytes = available_bytes;
            self.budget = DiskBudget {
                total_bytes,
                available_bytes,
                capacity_bytes,
                member_index_bytes,
                trade_index_bytes,
            };
            add_files(&self.data_directory, &mut self.budget);
            self.listing_at =
                start + MIN_LISTING_INTERVAL.max(start.elapsed() * LISTING_INTERVAL_FACTOR);
        }
        (self.budget.available_bytes, self.budget.capacity_bytes) =
            (available_bytes, capacity_bytes);
        self.budget
    }
}

/// Returns the latest budget with the space that is available now, for a thread that can write faster
/// than the history thread measures. Returns `None` until the first measurement.
pub(crate) fn refresh_budget(health: &LocalHealth, directory: &Path) -> Option<DiskBudget> {
    let budget = health.get_disk().budget?;
    let available_bytes =
        measure_file_system(directory).map_or(budget.available_bytes, |sizes| sizes.0);
    Some(DiskBudget { available_bytes, ..budget })
}

/// Returns the available bytes and the size of the file system that holds `path`.
#[allow(clippy::useless_conversion, reason = "the field types depend on the platform")]
fn measure_file_system(path: &Path) -> Option<(u64, u64)> {
    let statistics = statvfs(path).ok()?;
    let count_bytes = |count: u64| count.saturating_mul(statistics.fragment_size().into());
    Some((
        count_bytes(statistics.blocks_available().into()),
        count_bytes(statistics.blocks().into()),
    ))
}

/// Skips a file that is deleted meanwhile.
fn add_files(directory: &Path, budget: &mut DiskBudget) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let (path, Ok(metadata)) = (entry.path(), entry.metadata()) else { continue };
        if metadata.is_dir() {
            // The objects grow with the chain's age, and count like the files of another program.
            if !path.ends_with(DEFAULT_STORE_NAME) {
                add_files(&path, budget);
            }
            continue;
        }
        budget.total_bytes += metadata.len();
        match path.extension().and_then(|extension| extension.to_str()) {
            Some("members") => budget.member_index_bytes += metadata.len(),
            Some("run") => budget.trade_index_bytes += metadata.len(),
            _ => {}
        }
    }
}
