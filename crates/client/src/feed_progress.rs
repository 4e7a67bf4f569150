//! How far the feed has come, by which a caller tells a late result from an absent one.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hinterland_types::Height;
use tokio::sync::Notify;

/// Fewer further bytes of a frame are no progress.
const PROGRESS_BYTES: usize = 4 * 1_024;

pub(crate) struct FeedProgress {
    state: Mutex<State>,
    /// Notified after the updates of each block that executes a batch of another process with the same key.
    pub foreign_batch: Notify,
}

struct State {
    /// The timestamp of the latest block whose updates have been delivered.
    block_time: Duration,
    /// The greatest part of a frame that any node has sent, so a repeated download does not count.
    frame: (Height, usize),
    advanced_at: Instant,
}

impl FeedProgress {
    pub fn new() -> Self {
        let frame = (Height(0), 0);
        let state = State { block_time: Duration::ZERO, frame, advanced_at: Instant::now() };
        Self { state: state.into(), foreign_batch: Notify::new() }
    }

    pub fn record_block(&self, block_time: Duration) {
        let mut state = self.lock_state();
        (state.block_time, state.advanced_at) = (block_time, Instant::now());
    }

    pub fn record_frame_length(&self, height: Height, byte_count: usize) {
        let frame = (height, byte_count / PROGRESS_BYTES);
        let mut state = self.lock_state();
        if frame > state.frame {
            (state.frame, state.advanced_at) = (frame, Instant::now());
        }
    }

    /// Returns whether the feed is before `time`, and has advanced within `silence_timeout`.
    pub fn is_approaching(&self, time: Duration, silence_timeout: Duration) -> bool {
        let state = self.lock_state();
        state.block_time < time && state.advanced_at.elapsed() < silence_timeout
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the progress panics")
    }
}
