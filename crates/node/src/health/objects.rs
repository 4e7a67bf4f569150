//! What the threads of an archive record about its object store.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hinterland_storage::StoreReader;

/// Without a check of the manifest for this long, the archive makes no statement and reports a problem.
const CHECK_LIFETIME: Duration = Duration::from_secs(8);
/// Twice the interval of the uploads. A store that lacks older blocks is no copy of the history yet.
const MAX_UPLOAD_LAG: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ObjectTask {
    BlockUpload,
    Scrub,
    CheckpointUpload,
    IdentityRecord,
}

#[derive(Default)]
pub(crate) struct ObjectHealth {
    /// The id of the store, and the start of the latest check that found the manifest there.
    last_check: Option<(u64, Instant)>,
    /// The error of each task's latest step.
    errors: BTreeMap<ObjectTask, String>,
    /// The archive's log, and the interval of its blocks.
    pub log: Option<(StoreReader, Duration)>,
    pub is_first_pass_complete: bool,
    pub damaged_block_count: u64,
}

impl ObjectHealth {
    pub fn record_check(&mut self, store_id: u64, started_at: Instant) {
        self.last_check = Some((store_id, started_at));
    }

    /// Logs the first error of a series, and its end.
    pub fn set_error(&mut self, task: ObjectTask, error: Option<String>) {
        match error {
            Some(error) if self.errors.insert(task, error.clone()).is_none() => {
                tracing::warn!(?task, error, "the object store has failed");
            }
            None if self.errors.remove(&task).is_some() => {
                tracing::info!(?task, "the object store works again");
            }
            _ => {}
        }
    }

    pub fn is_manifest_current(&self) -> bool {
        self.last_check.is_some_and(|(_, started_at)| started_at.elapsed() < CHECK_LIFETIME)
    }

    /// Returns the id of the store, if the archive may state that the store holds its blocks.
    pub fn find_confirmed_store(&self) -> Option<u64> {
        let has_failed = [ObjectTask::BlockUpload, ObjectTask::Scrub]
            .iter()
            .any(|task| self.errors.contains_key(task));
        let is_confirmed = self.is_manifest_current() && self.is_first_pass_complete && !has_failed;
        self.last_check.filter(|_| is_confirmed).map(|(store_id, _)| store_id)
    }

    /// Returns why the store is unavailable or slow, if it is.
    pub fn describe_failure(&self) -> Option<String> {
        let age = self.last_check.map(|(_, started_at)| started_at.elapsed());
        let delay = age.filter(|&age| age >= CHECK_LIFETIME);
        let delay =
            delay.map(|age| format!("it has confirmed no manifest for {} s", age.as_secs()));
        self.errors.values().next().cloned().or(delay).or_else(|| self.describe_upload_lag())
    }

    fn describe_upload_lag(&self) -> Option<String> {
        let (log, block_interval) = self.log.as_ref()?;
        let lag = log.measure_upload_lag();
        (block_interval.mul_f64(lag as f64) > MAX_UPLOAD_LAG).then(|| {
            format!("the uploads are {lag} blocks behind, so it lacks part of the history")
        })
    }
}
