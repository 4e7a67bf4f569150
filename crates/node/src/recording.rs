//! The thread that builds the identity record.

use std::path::Path;
use std::time::Duration;

use hinterland_api::IdentityRecorder;

use crate::disk_meter::refresh_budget;
use crate::execution::StopSignal;
use crate::health::{LocalHealth, ObjectTask};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// An archive reports the error as a problem of its object store, which logs it once.
const ARCHIVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The record waits after an error, and while the disk is at its reserve. The node continues, and refuses
/// lookups once the record lags.
pub(crate) fn run_recorder(
    recorder: &IdentityRecorder,
    is_archive: bool,
    health: &LocalHealth,
    data_directory: &Path,
    stop: &StopSignal,
) {
    hinterland_storage::lower_thread_priority();
    let mut delay = Duration::ZERO;
    while !stop.wait_timeout(delay) {
        let has_space = refresh_budget(health, data_directory)
            .is_some_and(|budget| budget.permits_retained_blocks());
        let result = if has_space { recorder.run_step() } else { Ok(false) };
        if is_archive && !stop.wait_timeout(Duration::ZERO) {
            let error = result.as_ref().err().map(ToString::to_string);
            health.lock_objects().set_error(ObjectTask::IdentityRecord, error);
        }
        delay = match result {
            Ok(true) => Duration::ZERO,
            Ok(false) => POLL_INTERVAL,
            Err(_) if is_archive => ARCHIVE_RETRY_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "cannot extend the identity record");
                RETRY_INTERVAL
            }
        };
    }
}
