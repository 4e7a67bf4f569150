//! A restart of all nodes and the join of an empty validator, with a large trade index.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::Result;
use hinterland_devnet::Signal;
use hinterland_types::{NodeId, Role};
use serde_json::json;

use super::cluster::{Cluster, check_report};
use super::filled::{SOURCE, link_state};
use super::{Environment, measure_ms};
use crate::resources::read_memory_mib;

const PAUSED: NodeId = NodeId::new(Role::Validator, 1);
const JOINER: NodeId = NodeId::new(Role::Validator, 3);
const RESTART_INTERVAL_MS: u64 = 8_000;

/// Times restarts of all nodes and the join of an empty validator, under 3,000 trades/s.
///
/// The nodes share the immutable state files through hard links, so the devnet needs the space of
/// one node, and the joining validator that of a second.
#[derive(clap::Args)]
pub struct Options {
    /// The output of the example `fill_devnet`.
    devnet_directory: PathBuf,
    #[arg(long, value_name = "N", default_value_t = 3)]
    restart_count: u32,
    /// Is created for the joining validator's data. Without it, no validator joins.
    #[arg(long, value_name = "DIR")]
    joiner_directory: Option<PathBuf>,
    /// The duration of the load.
    #[arg(long, value_name = "N", default_value_t = 180)]
    duration_s: u32,
}

pub fn measure_large_index(environment: &Environment, options: &Options) -> Result<()> {
    let cluster = &mut Cluster::open(environment, &options.devnet_directory)?;
    let nodes = cluster.list_nodes();
    if !cluster.get_state_directory(PAUSED)?.exists() {
        distribute_state(cluster, &nodes)?;
    }
    cluster.start_nodes(&nodes)?;
    wait_until_active(cluster, &nodes)?;
    let bench = cluster.start_bench(&format!("--rate 3000 --duration-s {}", options.duration_s))?;
    for _ in 0..options.restart_count {
        cluster.sleep_ms(RESTART_INTERVAL_MS)?;
        measure_restart(cluster, &nodes)?;
    }
    if let Some(directory) = &options.joiner_directory {
        measure_join(cluster, directory)?;
    }
    let report = cluster.wait_for_report(bench)?;
    for node in nodes {
        let peak_memory_mib = read_memory_mib(cluster.get_pid(node)?, "VmHWM:");
        println!("{}", json!({ "node": node, "peak_memory_mib": peak_memory_mib }));
    }
    check_report(&report)
}

/// Lets the source build its index from the journal, and links its state into every other node.
fn distribute_state(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    let source_directory = cluster.get_state_directory(SOURCE)?;
    cluster.start_nodes(&[SOURCE])?;
    cluster.wait_until(|| {
        let mut generations = fs::read_dir(&source_directory)?.flatten();
        Ok(generations.any(|entry| entry.path().join("index/filter").exists()))
    })?;
    cluster.devnet.stop_nodes()?;
    link_state(cluster, nodes)
}

fn measure_restart(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    cluster.stop_nodes(nodes, Signal::SIGKILL)?;
    let ((), restart_ms) = measure_ms(|| {
        cluster.start_nodes(nodes)?;
        wait_for_blocks(cluster, 1)
    })?;
    println!("{}", json!({ "restart_ms": restart_ms }));
    wait_until_active(cluster, nodes)
}

fn measure_join(cluster: &mut Cluster, joiner_directory: &Path) -> Result<()> {
    fs::create_dir(joiner_directory)?;
    cluster.stop_nodes(&[JOINER], Signal::SIGKILL)?;
    let data_directory = &cluster.get_node(JOINER)?.data_directory;
    fs::remove_dir_all(data_directory)?;
    symlink(joiner_directory.canonicalize()?, data_directory)?;
    let ((), join_ms) = measure_ms(|| {
        cluster.start_nodes(&[JOINER])?;
        wait_until_active(cluster, &[JOINER])?;
        // A quorum of 4 validators now needs the votes of the joiner.
        cluster.pause_nodes(&[PAUSED], || wait_for_blocks(cluster, 3))
    })?;
    println!("{}", json!({ "join_ms": join_ms }));
    Ok(())
}

fn wait_until_active(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    nodes
        .iter()
        .try_for_each(|&node| cluster.wait_until(|| Ok(cluster.probe_height(node)?.is_some())))
}

/// Waits until the source is active, and has then finalized `block_count` more blocks.
fn wait_for_blocks(cluster: &Cluster, block_count: u64) -> Result<()> {
    let mut first_height = None;
    cluster.wait_until(|| {
        let height = cluster.probe_height(SOURCE)?;
        Ok(height.is_some_and(|height| height >= *first_height.get_or_insert(height) + block_count))
    })
}
