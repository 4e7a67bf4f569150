//! Records each node's memory and disk during a soak.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hinterland_devnet::{Devnet, DevnetNode};
use hinterland_types::NodeId;
use serde::Serialize;

use crate::resources::{read_memory_mib, sum_file_sizes};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A row of `samples.csv`. A node that is down has no row.
#[derive(Serialize)]
pub struct Sample {
    pub elapsed_s: u64,
    pub node: NodeId,
    pub memory_mib: u64,
    /// The greatest resident size since the process started.
    pub peak_memory_mib: u64,
    pub disk_mib: u64,
    /// The part of `disk_mib` that is the trade index, the journal and the checkpoints.
    pub state_mib: u64,
    /// The part of `disk_mib` that is the filters of the identity record, which grow with the chain.
    pub filter_mib: u64,
}

/// Samples until `is_stopped` is set, and once more.
pub fn sample_nodes(
    directory: &Path,
    start: Instant,
    is_stopped: &AtomicBool,
) -> Result<Vec<Sample>> {
    let mut writer = csv::Writer::from_path(directory.join("samples.csv"))?;
    let mut samples = Vec::new();
    let mut sample_at = start;
    loop {
        let is_last = is_stopped.load(Ordering::Relaxed);
        if is_last || sample_at <= Instant::now() {
            sample_at += SAMPLE_INTERVAL;
            let elapsed_s = start.elapsed().as_secs();
            // A restart changes the pids.
            let devnet = Devnet::open(&directory.join("devnet"))?;
            for sample in devnet.nodes().iter().filter_map(|node| sample_node(node, elapsed_s)) {
                writer.serialize(&sample)?;
                samples.push(sample);
            }
            writer.flush()?;
        }
        if is_last {
            return Ok(samples);
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn sample_node(node: &DevnetNode, elapsed_s: u64) -> Option<Sample> {
    let read_mib = |field| read_memory_mib(node.pid?, field);
    Some(Sample {
        elapsed_s,
        node: node.name,
        memory_mib: read_mib("VmRSS:")?,
        peak_memory_mib: read_mib("VmHWM:")?,
        disk_mib: sum_file_sizes(&node.data_directory) >> 20,
        state_mib: sum_file_sizes(&node.data_directory.join("state")) >> 20,
        filter_mib: sum_file_sizes(&node.data_directory.join("identities")) >> 20,
    })
}
