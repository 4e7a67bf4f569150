//! The log, and the end of the process. Neither waits for a pipe or a disk without a timeout.

use std::sync::OnceLock;
use std::time::Duration;
use std::{io, process, thread};

use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Further lines are dropped while this many wait for standard error.
const MAX_QUEUED_LINES: usize = 4_096;

static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();

/// Writes the log to standard error as JSON lines, on a thread of its own. Dropping the guard
/// flushes it, which may block.
pub fn start_logging() -> WorkerGuard {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = builder.lossy(true).thread_name("log").finish(io::stderr());
    DROPPED_LINES.get_or_init(|| writer.error_counter());
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let subscriber = tracing_subscriber::fmt().json().flatten_event(true).with_writer(writer);
    subscriber.with_env_filter(filter.from_env_lossy()).init();
    guard
}

pub(crate) fn count_dropped_lines() -> u64 {
    DROPPED_LINES.get().map_or(0, |counter| counter.dropped_lines() as u64)
}

/// Ends the process with `exit_status` if it still runs after `timeout`.
pub fn schedule_exit(timeout: Duration, exit_status: i32) {
    thread::spawn(move || {
        thread::sleep(timeout);
        process::exit(exit_status);
    });
}
