//! Child processes, and waiting that a signal can interrupt.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hinterland_types::Timestamp;
use serde::Deserialize;

/// A process that is killed when this is dropped.
pub struct Process(pub Child);

impl Process {
    pub fn has_exited(&mut self) -> Result<bool> {
        Ok(self.0.try_wait()?.is_some())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Returns the standard output of `command`, which must succeed.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} has failed: {}", message.trim());
    Ok(String::from_utf8(output.stdout)?)
}

/// Runs a `hinterland bench` command. Returns when the load starts, with the time of that.
pub fn start_bench(command: &mut Command, log_directory: &Path) -> Result<(Process, Timestamp)> {
    #[derive(Deserialize)]
    struct Started {
        unix_ms: Timestamp,
    }
    let log_file = log_directory.join("bench.log");
    let child = command.stdout(Stdio::piped()).stderr(File::create(&log_file)?).spawn();
    let mut bench = Process(child.context("cannot run bench")?);
    let mut line = String::new();
    BufReader::new(bench.0.stdout.as_mut().expect("stdout is piped")).read_line(&mut line)?;
    let Ok(Started { unix_ms }) = serde_json::from_str(&line) else {
        bail!("bench did not start: {}", fs::read_to_string(log_file)?.trim());
    };
    Ok((bench, unix_ms))
}

/// Polls `condition` until it holds. Fails after `timeout`, or once `is_interrupted` is set.
pub fn wait_until(
    timeout: Duration,
    is_interrupted: &AtomicBool,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
        ensure!(start.elapsed() < timeout, "the timeout of {timeout:?} has passed");
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}
