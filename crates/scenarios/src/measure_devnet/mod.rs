//! Measurements of single features on a devnet, through the commands that their users run.

pub mod archive;
pub mod clearing;
mod cluster;
pub mod failover;
mod filled;
pub mod gateway;
pub mod large_index;
pub mod reads;
pub mod resubmission;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use anyhow::Result;

pub struct Environment {
    /// The `hinterland` binary.
    pub executable: PathBuf,
    /// An empty directory for the devnet and the clients' files.
    pub directory: PathBuf,
    /// Setting this ends the run with an error, and stops its processes.
    pub is_interrupted: Arc<AtomicBool>,
}

/// Returns the result of `operation`, and the milliseconds that it took.
fn measure_ms<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
    let start = Instant::now();
    Ok((operation()?, start.elapsed().as_millis() as u64))
}

fn format_participant(index: u16) -> String {
    format!("utility-{index:03}")
}

/// Calls `function` for all `inputs` at once, each on its own thread.
fn map_concurrently<T: Send, U: Send>(
    inputs: impl Iterator<Item = T>,
    function: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(inputs.map(|input| scope.spawn(|| function(input))));
        threads.into_iter().map(|thread| thread.join().expect("no thread panics")).collect()
    })
}
