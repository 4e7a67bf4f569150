//! The thread that builds the identity record.

use std::time::Duration;

use hinterland_api::IdentityRecorder;

use crate::execution::StopSignal;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// An error does not stop the node, which refuses lookups once the record lags.
pub(crate) fn run_recorder(recorder: &IdentityRecorder, stop: &StopSignal) {
    hinterland_storage::lower_thread_priority();
    let mut delay = Duration::ZERO;
    while !stop.wait_timeout(delay) {
        delay = match recorder.run_step() {
            Ok(true) => Duration::ZERO,
            Ok(false) => POLL_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "cannot extend the identity record");
                RETRY_INTERVAL
            }
        };
    }
}
