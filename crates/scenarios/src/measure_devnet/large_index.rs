//! A restart of all nodes and the join of an empty validator, with a large trade index.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use hinterland_devnet::{Health, Signal};
use hinterland_types::{NodeId, NodeState, Role};
use serde_json::json;

use super::cluster::{Cluster, check_report};
use super::{Environment, measure_ms};
use crate::process::run_command;
use crate::resources::read_memory_mib;

/// The node that `fill_devnet` gives the checkpoints and the journal.
const SOURCE: NodeId = NodeId::new(Role::Validator, 0);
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
    let nodes = Vec::from_iter(cluster.devnet.nodes().iter().map(|node| node.name));
    if !get_state_directory(cluster, PAUSED)?.exists() {
        distribute_state(cluster, &nodes)?;
    }
    start_nodes(cluster, &nodes)?;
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
    let source_directory = get_state_directory(cluster, SOURCE)?;
    start_nodes(cluster, &[SOURCE])?;
    cluster.wait_until(|| {
        let mut generations = fs::read_dir(&source_directory)?.flatten();
        Ok(generations.any(|entry| entry.path().join("index/filter").exists()))
    })?;
    cluster.devnet.stop_nodes()?;
    for &node in nodes.iter().filter(|&&node| node != SOURCE) {
        let target_directory = get_state_directory(cluster, node)?;
        run_command(Command::new("cp").arg("-al").args([&source_directory, &target_directory]))?;
    }
    Ok(())
}

fn measure_restart(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    kill_nodes(cluster, nodes)?;
    let ((), restart_ms) = measure_ms(|| {
        start_nodes(cluster, nodes)?;
        wait_for_blocks(cluster, 1)
    })?;
    println!("{}", json!({ "restart_ms": restart_ms }));
    wait_until_active(cluster, nodes)
}

fn measure_join(cluster: &mut Cluster, joiner_directory: &Path) -> Result<()> {
    fs::create_dir(joiner_directory)?;
    kill_nodes(cluster, &[JOINER])?;
    let data_directory = &cluster.get_node(JOINER)?.data_directory;
    fs::remove_dir_all(data_directory)?;
    symlink(joiner_directory.canonicalize()?, data_directory)?;
    let ((), join_ms) = measure_ms(|| {
        start_nodes(cluster, &[JOINER])?;
        wait_until_active(cluster, &[JOINER])?;
        // A quorum of 4 validators now needs the votes of the joiner.
        cluster.pause_nodes(&[PAUSED], || wait_for_blocks(cluster, 3))
    })?;
    println!("{}", json!({ "join_ms": join_ms }));
    Ok(())
}

fn get_state_directory(cluster: &Cluster, node: NodeId) -> Result<PathBuf> {
    Ok(cluster.get_node(node)?.data_directory.join("state"))
}

fn start_nodes(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    let nodes = Vec::from_iter(nodes.iter().map(|&node| (node, None)));
    cluster.devnet.start_nodes(&cluster.environment.executable, &nodes)
}

fn kill_nodes(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    cluster.signal_nodes(nodes, Signal::SIGKILL)?;
    cluster.sleep_ms(1_000)
}

/// Returns the finalized height of `node` if it is active.
fn probe_height(cluster: &Cluster, node: NodeId) -> Result<Option<u64>> {
    Ok(match &cluster.devnet.probe_nodes(&[cluster.get_node(node)?])?[..] {
        [Health::Serving(status)] if status.state == NodeState::Active => {
            Some(status.finalized_height.0)
        }
        _ => None,
    })
}

fn wait_until_active(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    nodes
        .iter()
        .try_for_each(|&node| cluster.wait_until(|| Ok(probe_height(cluster, node)?.is_some())))
}

/// Waits until the source is active, and has then finalized `block_count` more blocks.
fn wait_for_blocks(cluster: &Cluster, block_count: u64) -> Result<()> {
    let mut first_height = None;
    cluster.wait_until(|| {
        let height = probe_height(cluster, SOURCE)?;
        Ok(height.is_some_and(|height| height >= *first_height.get_or_insert(height) + block_count))
    })
}
