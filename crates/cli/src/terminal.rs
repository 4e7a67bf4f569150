//! Standard output, progress bars and termination signals.

use std::fmt::Display;
use std::io::{self, BufWriter, ErrorKind, StdoutLock, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Standard output that discards its data once a reader such as `head` has closed the pipe, so that
/// the exit status is that of the operation.
struct StandardOutput(StdoutLock<'static>);

static IS_OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// Returns whether a write has found the pipe of standard output closed.
pub fn is_output_closed() -> bool {
    IS_OUTPUT_CLOSED.load(Ordering::Relaxed)
}

fn ignore_broken_pipe<T>(result: io::Result<T>, fallback: T) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {
            IS_OUTPUT_CLOSED.store(true, Ordering::Relaxed);
            Ok(fallback)
        }
        result => result,
    }
}

impl Write for StandardOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        ignore_broken_pipe(self.0.write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        ignore_broken_pipe(self.0.flush(), ())
    }
}

/// Returns buffered standard output, on which a closed pipe is no error. The caller flushes it.
pub fn open_standard_output() -> impl Write {
    BufWriter::new(StandardOutput(io::stdout().lock()))
}

/// Prints and flushes `line`.
pub fn print_line(line: impl Display) -> Result<()> {
    let mut output = open_standard_output();
    let result = writeln!(output, "{line}").and_then(|()| output.flush());
    result.context("cannot write to standard output")
}

/// Prints each of `values` as one line of JSON, and flushes once.
pub fn print_json_lines(values: impl IntoIterator<Item: serde::Serialize>) -> Result<()> {
    let mut output = open_standard_output();
    for value in values {
        writeln!(output, "{}", serde_json::to_string(&value)?)?;
    }
    Ok(output.flush()?)
}

/// Formats a table cell that may have no value.
pub fn format_cell(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Returns a progress bar on standard error, which is hidden unless that is a terminal.
pub fn create_progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{elapsed:>3} {bar:24} {pos}/{len} {wide_msg}");
    ProgressBar::new(length).with_style(style.expect("the template is valid"))
}

static SHOULD_EXIT_ON_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Makes the termination signals end process 1 too, for which the kernel has no default action.
pub fn handle_termination_as_process_1() -> io::Result<()> {
    if std::process::id() == 1 {
        for signal in list_termination_signals() {
            let condition = SHOULD_EXIT_ON_SIGNAL.clone();
            signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, condition)?;
        }
    }
    Ok(())
}

/// Makes the termination signals set the returned flag instead of ending the process.
pub fn intercept_termination() -> io::Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::default();
    for signal in list_termination_signals() {
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    SHOULD_EXIT_ON_SIGNAL.store(false, Ordering::SeqCst);
    Ok(is_interrupted)
}

fn list_termination_signals() -> impl Iterator<Item = i32> {
    [SIGINT, SIGTERM].into_iter().chain((!is_hangup_ignored()).then_some(SIGHUP))
}

/// Returns whether the process inherited an ignored SIGHUP, as it does under `nohup`.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (SIGHUP - 1)) != 0)
}

pub async fn wait_until_interrupted(is_interrupted: &AtomicBool) {
    while !is_interrupted.load(Ordering::Relaxed) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
