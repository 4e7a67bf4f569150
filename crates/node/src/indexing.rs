//! The thread that builds the member index with a bounded share of a core and of the disk. Only archives
//! and producers keep the index. See `journal/storage/member-index-roles.md`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use hinterland_api::{Api, Rate};
use hinterland_history::IndexBudget;
use hinterland_types::Role;

use crate::disk_meter::refresh_budget;
use crate::execution::StopSignal;
use crate::health::LocalHealth;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The share of the time in which the thread works while no read has requested a block. Its waits for
/// a processor count, so it takes less from a busy machine. See `journal/storage/member-index.md`.
const PRODUCER_TIME_SHARE: f64 = 0.03;
const ARCHIVE_TIME_SHARE: f64 = 0.5;
/// The other nodes read history from their log, in a tenth of a core.
const HISTORY_CPU_TIME_US: Rate = Rate { per_second: 100_000, burst: 1_000_000 };

pub(crate) struct IndexThread {
    pub api: Api,
    pub directory: PathBuf,
    pub role: Role,
    /// Whether the parts move to the object store. On the node's own disk they stay files, which a short
    /// disk may delete.
    pub uploads_parts: bool,
    pub health: Arc<LocalHealth>,
    pub stop: StopSignal,
}

impl IndexThread {
    /// An error does not stop the node, because reads then use the log.
    pub fn run_indexer(self) {
        hinterland_storage::lower_thread_priority();
        let share = match self.role {
            Role::Archive => ARCHIVE_TIME_SHARE,
            Role::Producer => PRODUCER_TIME_SHARE,
            Role::Validator | Role::Leader => return self.serve_without_index(),
        };
        let mut indexer = match self.api.open_indexer(&self.directory, self.uploads_parts) {
            Ok(indexer) => indexer,
            Err(error) => return tracing::error!(%error, "cannot open the member index"),
        };
        let mut resume_at = Instant::now();
        let mut delay = Duration::ZERO;
        while !self.stop.wait_timeout(delay) {
            delay = resume_at.saturating_duration_since(Instant::now()).min(POLL_INTERVAL);
            if !delay.is_zero() && !indexer.is_requested() {
                continue;
            }
            let start = Instant::now();
            let budget = refresh_budget(&self.health, &self.directory);
            let has_progressed = match budget.map_or(IndexBudget::Hold, |b| b.get_index_budget()) {
                IndexBudget::Grow => indexer.index_next_block(),
                IndexBudget::Hold => indexer.remove_pruned_parts().map(|()| false),
                IndexBudget::Shrink => indexer.remove_oldest_part(),
            };
            delay = match has_progressed {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "cannot extend the member index");
                    RETRY_INTERVAL
                }
            };
            resume_at = start + start.elapsed().div_f64(share);
        }
    }

    /// Also deletes the index that an earlier release has built.
    fn serve_without_index(self) {
        self.api.limit_history_reads(HISTORY_CPU_TIME_US);
        if let Err(error) = fs::remove_dir_all(&self.directory)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot delete the member index");
        }
    }
}
