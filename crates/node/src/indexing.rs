//! The thread that builds the member index with a bounded share of a core.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use hinterland_api::{Api, read_thread_cpu_time};

use crate::execution::StopSignal;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The share of a core while no read has requested a block. See `journal/member-index.md`.
const CPU_SHARE: f64 = 0.03;
const ARCHIVE_CPU_SHARE: f64 = 0.5;

pub(crate) struct IndexThread {
    pub api: Api,
    pub directory: PathBuf,
    pub is_archive: bool,
    pub stop: StopSignal,
}

impl IndexThread {
    /// An error does not stop the node, because reads then use the log.
    pub fn run_indexer(self) {
        hinterland_storage::lower_thread_priority();
        let mut indexer = match self.api.open_indexer(&self.directory) {
            Ok(indexer) => indexer,
            Err(error) => return tracing::error!(%error, "cannot open the member index"),
        };
        let share = if self.is_archive { ARCHIVE_CPU_SHARE } else { CPU_SHARE };
        let mut resume_at = Instant::now();
        let mut delay = Duration::ZERO;
        while !self.stop.wait_timeout(delay) {
            delay = resume_at.saturating_duration_since(Instant::now()).min(POLL_INTERVAL);
            if !delay.is_zero() && !indexer.is_requested() {
                continue;
            }
            let start = Instant::now();
            let start_cpu_time = read_thread_cpu_time();
            delay = match indexer.index_next_block() {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "cannot extend the member index");
                    RETRY_INTERVAL
                }
            };
            resume_at = start + (read_thread_cpu_time() - start_cpu_time).div_f64(share);
        }
    }
}
