//! The threads that write and check the objects of an archive. A failure of the store stops none of them:
//! each reports it and tries again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use hinterland_history::{DiskBudget, IndexBudget};
use hinterland_objects::ObjectClient;
use hinterland_storage::{
    BlockUploader, CheckpointUploader, ManifestState, ObjectScrubber, StorageError, StoreReader,
};
use hinterland_types::{EpochRegistry, Height};

use crate::NodeError;
use crate::execution::StopSignal;
use crate::health::{LocalHealth, ObjectTask};
use crate::inbox::Inbox;
use crate::storage::{Write, WriteQueue};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between two checks of the store's manifest.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An archive that has started without its store serves its log for this long before it starts again.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// The least interval between the starts of two passes over the packs, or over the damaged ones.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
/// The least interval between two searches for unnamed packs, or for damaged epoch proofs.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(10);
/// The shares of the time in which the scrubber reads all packs, and the damaged ones.
const PASS_TIME_SHARE: f64 = 0.02;
const RECHECK_TIME_SHARE: f64 = 0.5;
/// Bounds the time for which one [`Write::Evict`] can delay a block.
const MAX_SEGMENTS_PER_EVICTION: usize = 4;

/// Dropping it ends the requests that the threads wait for.
pub(crate) struct RequestGuard(pub ObjectClient);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.cancel_requests();
    }
}

/// What each of the threads has.
pub(crate) struct ObjectThread {
    pub client: ObjectClient,
    pub epochs: EpochRegistry,
    /// Whether the objects take space from the log.
    pub shares_disk: bool,
    pub health: Arc<LocalHealth>,
    pub inbox: Inbox,
    pub stop: StopSignal,
}

impl ObjectThread {
    /// `run_step` returns the delay until its next call.
    fn run_steps(
        &self,
        task: ObjectTask,
        mut run_step: impl FnMut() -> Result<Duration, NodeError>,
    ) {
        // The uploads of blocks must keep up with the chain.
        if task != ObjectTask::BlockUpload {
            hinterland_storage::lower_thread_priority();
        }
        let mut delay = Duration::ZERO;
        while !self.stop.wait_timeout(delay) {
            let result = run_step();
            if self.stop.wait_timeout(Duration::ZERO) {
                return;
            }
            self.health
                .lock_objects()
                .set_error(task, result.as_ref().err().map(ToString::to_string));
            delay = match result {
                Ok(delay) => delay,
                Err(
                    error @ (NodeError::RestartRequired { .. }
                    | NodeError::Storage(StorageError::ForeignObjects { .. })),
                ) => return self.inbox.push_failure(error),
                Err(_) => RETRY_INTERVAL,
            };
        }
    }

    /// New blocks need the reserve of the disk.
    fn check_space(&self) -> Result<(), StorageError> {
        let budget = self.health.get_disk().budget.filter(|_| self.shares_disk);
        if budget.is_some_and(|budget| !budget.permits_retained_blocks()) {
            let cause = "the disk of data_directory is at its reserve".into();
            return Err(self.client.create_error("write", "objects", cause).into());
        }
        Ok(())
    }

    pub fn run_block_uploads(self, mut uploader: BlockUploader) {
        let [mut check_at, mut adoption_at] = [Instant::now(); 2];
        let restart_at = Instant::now() + MIN_RESTART_INTERVAL;
        self.run_steps(ObjectTask::BlockUpload, || {
            if check_at <= Instant::now() {
                let started_at = Instant::now();
                let ManifestState::Current { store_id } = uploader.check_manifest()? else {
                    self.stop.wait_timeout(restart_at.saturating_duration_since(Instant::now()));
                    let reason = "the object store has another manifest than the archive".into();
                    return Err(NodeError::RestartRequired { reason });
                };
                self.health.lock_objects().record_check(store_id, started_at);
                check_at = started_at + CHECK_INTERVAL;
            }
            let result =
                run_search(&mut adoption_at, || uploader.adopt_packs(&self.epochs.get_chain()));
            let result = result.and_then(|()| self.check_space());
            let result = result.and_then(|()| uploader.upload_blocks(|| self.epochs.get_chain()));
            let has_uploaded = result.inspect_err(|_| check_at = Instant::now())?;
            Ok(if has_uploaded { Duration::ZERO } else { POLL_INTERVAL })
        });
    }

    pub fn run_checkpoint_uploads(self, mut uploader: CheckpointUploader) {
        self.run_steps(ObjectTask::CheckpointUpload, || {
            if self.health.lock_objects().is_manifest_current() {
                self.check_space()?;
                uploader.upload_checkpoint(&self.epochs.get_chain())?;
            }
            Ok(RETRY_INTERVAL)
        });
    }

    pub fn run_scrubs(self, mut scrubber: ObjectScrubber, eviction: EvictionPolicy) {
        let [mut proofs_at, mut pass_at, mut recheck_at, mut eviction_at] = [Instant::now(); 4];
        self.run_steps(ObjectTask::Scrub, || {
            run_search(&mut proofs_at, || {
                scrubber.repair_epoch_proofs(&self.epochs.get_chain()).map(|()| false)
            })?;
            let share = if scrubber.is_first_pass() { 1.0 } else { PASS_TIME_SHARE };
            run_paced(&mut pass_at, share, || scrubber.verify_next_pack())?;
            run_paced(&mut recheck_at, RECHECK_TIME_SHARE, || scrubber.recheck_next_pack())?;
            self.health.lock_objects().is_first_pass_complete = !scrubber.is_first_pass();
            if eviction_at <= Instant::now() {
                eviction.evict_segments(&mut scrubber, self.health.get_disk().budget)?;
                eviction_at = Instant::now() + POLL_INTERVAL;
            }
            Ok(pass_at.min(recheck_at).min(eviction_at).saturating_duration_since(Instant::now()))
        });
    }
}

/// Calls `read_pack` if `due_at` has passed, and then moves that so that the calls take `time_share`.
fn run_paced(
    due_at: &mut Instant,
    time_share: f64,
    read_pack: impl FnOnce() -> Result<bool, StorageError>,
) -> Result<(), StorageError> {
    let start = Instant::now();
    if *due_at <= start {
        let delay = match read_pack()? {
            true => start.elapsed().div_f64(time_share),
            false => MIN_PASS_INTERVAL,
        };
        *due_at = start + delay;
    }
    Ok(())
}

/// Calls `search` if `due_at` has passed. Unless that finds something, it moves `due_at` so that the calls
/// take [`PASS_TIME_SHARE`].
fn run_search(
    due_at: &mut Instant,
    search: impl FnOnce() -> Result<bool, StorageError>,
) -> Result<(), StorageError> {
    let start = Instant::now();
    if *due_at <= start && !search()? {
        *due_at = start + start.elapsed().div_f64(PASS_TIME_SHARE).max(MIN_SEARCH_INTERVAL);
    }
    Ok(())
}

/// Selects the blocks that an archive serves from its objects alone.
pub(crate) struct EvictionPolicy {
    pub log: StoreReader,
    pub retention_blocks: u64,
    /// No restart needs the blocks up to this height, so a restart does not depend on the store.
    pub covered_height: Arc<AtomicU64>,
    pub writes: WriteQueue,
}

impl EvictionPolicy {
    fn evict_segments(
        &self,
        scrubber: &mut ObjectScrubber,
        budget: Option<DiskBudget>,
    ) -> Result<(), StorageError> {
        let retention_blocks = limit_retention(self.retention_blocks, budget);
        let expired_height = self.log.get_greatest_height().0.saturating_sub(retention_blocks);
        let height = Height(expired_height.min(self.covered_height.load(Ordering::Relaxed)));
        if let Some(eviction) =
            scrubber.verify_oldest_segments(MAX_SEGMENTS_PER_EVICTION, height)?
        {
            self.writes.push_write(Write::Evict(eviction));
        }
        Ok(())
    }
}

/// The log is only a cache of the objects, so it gives up its retention before the disk reaches its reserve.
/// The blocks of a repair are in the newest segments, and would otherwise stay for the whole retention.
fn limit_retention(retention_blocks: u64, budget: Option<DiskBudget>) -> u64 {
    let lacks_space = budget.is_some_and(|budget| budget.get_index_budget() != IndexBudget::Grow);
    if lacks_space { 0 } else { retention_blocks }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_ends_before_a_repair_has_to_pause() {
        let create_budget = |available_gib: u64| DiskBudget {
            total_bytes: 100 << 30,
            available_bytes: available_gib << 30,
            ..DiskBudget::UNLIMITED
        };
        assert_eq!(limit_retention(7, Some(create_budget(30))), 7);
        assert!(create_budget(15).permits_retained_blocks());
        assert_eq!(limit_retention(7, Some(create_budget(15))), 0);
    }
}
