//! The scrub thread. It searches the log for damage, and on an archive states how much is intact.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_consensus::Event;
use hinterland_storage::{Scrubber, StoreReader};
use hinterland_types::ArchivedHeights;

use crate::execution::StopSignal;
use crate::health::LocalHealth;
use crate::inbox::Inbox;
use crate::metrics::Metrics;

/// The interval between statements. Each follows a check of the segments' files.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
const PASS_INTERVAL: Duration = Duration::from_secs(3_600);
/// The time of each interval that the first pass reads. Pruning and the health checks wait for it.
const FIRST_PASS_READ_TIME: Duration = Duration::from_secs(1);
/// The same for an archive's later passes.
const READ_TIME: Duration = Duration::from_millis(200);
/// The same for any other node, whose votes and blocks wait for the same disk.
const NON_ARCHIVE_READ_TIME: Duration = Duration::from_millis(40);

pub(crate) struct ScrubThread {
    pub scrubber: Scrubber,
    pub log: StoreReader,
    pub is_archive: bool,
    pub health: Arc<LocalHealth>,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
    pub stop: StopSignal,
}

impl ScrubThread {
    pub fn run_passes(mut self) {
        hinterland_storage::lower_thread_priority();
        self.scrubber.rotate_first_pass(rand::random());
        let mut next_pass_at = Instant::now() + PASS_INTERVAL;
        loop {
            if next_pass_at <= Instant::now() {
                next_pass_at = Instant::now() + PASS_INTERVAL;
                self.scrubber.start_pass();
            }
            self.scrubber.check_segments();
            if self.is_archive {
                self.scrubber.check_last_segment();
            }
            let read_time = self.verify_blocks();
            if self.is_archive {
                self.state_heights();
            }
            let has_read_objects =
                !self.is_archive || self.health.lock_objects().is_first_pass_complete;
            if !self.scrubber.is_first_pass() && has_read_objects {
                self.health.record_first_scrub();
            }
            if self.stop.wait_timeout(STATUS_INTERVAL.saturating_sub(read_time)) {
                return;
            }
        }
    }

    /// Makes no statement while the object store is in doubt.
    fn state_heights(&self) {
        let damaged_block_count = self.log.count_damaged_blocks();
        let store_id = {
            let mut health = self.health.lock_objects();
            health.damaged_block_count = damaged_block_count;
            health.find_confirmed_store()
        };
        let Some(store_id) = store_id else { return };
        let heights = ArchivedHeights { store_id, ..self.scrubber.get_verified_heights() };
        self.metrics.archived_height.set(heights.last_height.0);
        self.inbox.push_event(Event::HistoryStored { heights });
    }

    /// Returns the time that it took.
    fn verify_blocks(&mut self) -> Duration {
        let start = Instant::now();
        let limit = match (self.is_archive, self.scrubber.is_first_pass()) {
            (_, true) => FIRST_PASS_READ_TIME,
            (true, false) => READ_TIME,
            (false, false) => NON_ARCHIVE_READ_TIME,
        };
        while start.elapsed() < limit {
            let result = self.scrubber.verify_next_block();
            if !result.inspect_err(|error| tracing::error!(%error, "cannot scrub")).unwrap_or(false)
            {
                break;
            }
        }
        start.elapsed()
    }
}
