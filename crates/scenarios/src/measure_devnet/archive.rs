//! An archive with a long history, and a restore of the whole network from its objects.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_devnet::Signal;
use hinterland_node::{NodeConfig, ObjectStoreConfig};
use hinterland_provisioning::files::{create_directory, read_json};
use hinterland_types::{NodeId, Role};
use serde_json::{Value, json};

use super::Environment;
use super::cluster::Cluster;
use super::filled::{SOURCE, link_state};
use crate::process::run_command;
use crate::resources::{read_cpu_time, read_memory_mib};

const ARCHIVE: NodeId = NodeId::new(Role::Archive, 0);
const RETENTION_BLOCKS: u64 = 100;
const CHECKPOINT_INTERVAL_BLOCKS: u32 = 16;
const LOOKUP_COUNT: usize = 500;
const RESTART_COUNT: usize = 3;
/// The id of the first trade of `fill_devnet`.
const OLDEST_TRADE_ID: &str = "1-0";

/// Times an archive's start and lookups, or a restore of the network from the archive's objects.
///
/// The archives first move their logs to their stores, as those of an earlier release do.
#[derive(clap::Args)]
pub struct Options {
    measurement: Measurement,
    /// The output of the example `fill_devnet`, which the run modifies.
    devnet_directory: PathBuf,
    /// A JSON file with the keys of history.object_store. The default is a directory in the devnet.
    #[arg(long, value_name = "FILE")]
    object_store: Option<PathBuf>,
    /// Gets the data of the restored validators.
    #[arg(long, value_name = "DIR")]
    validator_directory: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Measurement {
    /// Needs `fill_devnet --archives 2 --expire`.
    History,
    /// Needs `fill_devnet --archives 1`.
    Restore,
}

pub fn measure_archive(environment: &Environment, options: &Options) -> Result<()> {
    let cluster = &mut Cluster::open(environment, &options.devnet_directory)?;
    let object_store = match &options.object_store {
        Some(file) => read_json(file)?,
        None => {
            let directory = cluster.devnet_directory.join("store");
            create_directory(&directory)?;
            ObjectStoreConfig { directory: Some(directory), ..ObjectStoreConfig::default() }
        }
    };
    for node in cluster.devnet.nodes() {
        let mut config = NodeConfig::load(&node.config_file)?;
        config.history.checkpoint_interval_blocks = CHECKPOINT_INTERVAL_BLOCKS.try_into()?;
        config.history.retention_blocks = RETENTION_BLOCKS;
        config.history.snapshot_threshold_blocks = RETENTION_BLOCKS;
        config.history.object_store = (node.role == Role::Archive).then(|| object_store.clone());
        config.save(&node.config_file)?;
    }
    match options.measurement {
        Measurement::History => measure_history(cluster),
        Measurement::Restore => measure_restore(cluster, options.validator_directory.as_deref()),
    }
}

/// Prints the time from `start` until `condition` holds.
fn measure_phase(
    cluster: &Cluster,
    (step, start): (&str, Instant),
    phase: &str,
    condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    cluster.wait_until(condition)?;
    println!(
        "{}",
        json!({ "step": step, "phase": phase, "elapsed_ms": start.elapsed().as_millis() })
    );
    Ok(())
}

/// Returns the HTTP status of a lookup on the archive, or `None` without an answer.
fn look_up_trade(cluster: &Cluster, trade_id: &str) -> Option<u16> {
    let path = format!("/v1/trades/utility-000/utility-001/{trade_id}");
    Some(cluster.query_node(ARCHIVE, &path, None).ok()?.0)
}

fn fetch_archived_height(cluster: &Cluster, archive: NodeId) -> Option<u64> {
    let (_, metrics) = cluster.query_node(archive, "/metrics", None).ok()?;
    metrics.lines().find_map(|line| line.strip_prefix("hinterland_archived_height ")?.parse().ok())
}

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
}

/// Starts `nodes` from the state of the source, and returns the height that the archives have uploaded.
fn migrate_archives(cluster: &mut Cluster, nodes: &[NodeId], start: Instant) -> Result<u64> {
    link_state(cluster, nodes)?;
    let generations = fs::read_dir(cluster.get_state_directory(SOURCE)?)?.flatten();
    let checkpoints = generations.flat_map(|entry| list_files(&entry.path(), "checkpoint"));
    let heights = checkpoints.filter_map(|path| path.file_stem()?.to_str()?.parse().ok());
    let height = heights.max().context("the devnet has no checkpoint")?;
    cluster.start_nodes(nodes)?;
    measure_phase(cluster, ("migration", start), "upload", || {
        let mut archives = nodes.iter().filter(|node| node.role == Role::Archive);
        Ok(archives.all(|&archive| fetch_archived_height(cluster, archive) >= Some(height)))
    })?;
    Ok(height)
}

fn measure_history(cluster: &mut Cluster) -> Result<()> {
    let migration = ("migration", Instant::now());
    let height = migrate_archives(cluster, &cluster.list_nodes(), migration.1)?;
    measure_phase(cluster, migration, "identities", || {
        Ok(look_up_trade(cluster, "absent") == Some(404))
    })?;
    let data_directory = cluster.get_node(ARCHIVE)?.data_directory.clone();
    measure_phase(cluster, migration, "eviction", || {
        Ok(list_files(&data_directory, "log").len() <= 2)
    })?;
    // The index is complete once the archive is idle.
    let pid = cluster.get_pid(ARCHIVE)?;
    let read_archive_time = || read_cpu_time(pid).context("the archive has exited");
    measure_phase(cluster, migration, "member_index", || {
        let first_time = read_archive_time()?;
        cluster.sleep_ms(2_000)?;
        Ok(read_archive_time()? - first_time < Duration::from_millis(300))
    })?;
    for _ in 0..RESTART_COUNT {
        cluster.stop_nodes(&[ARCHIVE], Signal::SIGTERM)?;
        measure_start(cluster, "restart", height)?;
    }
    cluster.stop_nodes(&[ARCHIVE], Signal::SIGTERM)?;
    fs::remove_dir_all(data_directory)?;
    measure_start(cluster, "empty_disk", height)
}

fn measure_start(cluster: &mut Cluster, name: &str, height: u64) -> Result<()> {
    let step = (name, Instant::now());
    cluster.start_nodes(&[ARCHIVE])?;
    let cluster = &*cluster;
    measure_phase(cluster, step, "active", || Ok(cluster.probe_height(ARCHIVE)?.is_some()))?;
    measure_phase(cluster, step, "old_trade", || {
        Ok(look_up_trade(cluster, OLDEST_TRADE_ID) == Some(200))
    })?;
    measure_phase(cluster, step, "ready", || {
        Ok(matches!(cluster.query_node(ARCHIVE, "/health/ready", None), Ok((200, _))))
    })?;
    let draw_absent_id = || format!("absent-{}", rand::random::<u64>());
    let draw_old_id = || format!("{}-0", rand::random_range(1..=(height / 3).max(1)));
    let look_up_absent_ids = || {
        let trade_ids = Vec::from_iter((0..1_000).map(|_| draw_absent_id()));
        let group =
            json!({ "buyer": "utility-000", "seller": "utility-001", "trade_ids": trade_ids });
        let body = json!({ "groups": [group] });
        Some(cluster.query_node(ARCHIVE, "/v1/results/lookup", Some(&body)).ok()?.0)
    };
    let pid = cluster.get_pid(ARCHIVE)?;
    let line = json!({
        "step": name,
        "hit_ms": measure_median_ms(LOOKUP_COUNT, 200, || look_up_trade(cluster, &draw_old_id()))?,
        "miss_ms": measure_median_ms(LOOKUP_COUNT, 404, || look_up_trade(cluster, &draw_absent_id()))?,
        "bulk_miss_ms": measure_median_ms(LOOKUP_COUNT / 10, 200, look_up_absent_ids)?,
        "memory_mib": read_memory_mib(pid, "VmRSS:"),
        "peak_memory_mib": read_memory_mib(pid, "VmHWM:"),
    });
    println!("{line}");
    Ok(())
}

fn measure_median_ms(
    request_count: usize,
    expected_status: u16,
    send_request: impl Fn() -> Option<u16>,
) -> Result<f64> {
    let mut durations = Vec::new();
    for _ in 0..request_count {
        let (start, status) = (Instant::now(), send_request());
        durations.push(start.elapsed());
        ensure!(
            status == Some(expected_status),
            "a lookup has status {status:?}; expected {expected_status}"
        );
    }
    durations.sort_unstable();
    Ok(durations[request_count / 2].as_micros() as f64 / 1e3)
}

fn measure_restore(cluster: &mut Cluster, validator_directory: Option<&Path>) -> Result<()> {
    migrate_archives(cluster, &[ARCHIVE], Instant::now())?;
    let log_file = &cluster.get_node(ARCHIVE)?.log_file;
    cluster.wait_until(|| {
        Ok(fs::read_to_string(log_file)?.contains("uploaded the first checkpoint"))
    })?;
    cluster.devnet.stop_nodes()?;
    for node in cluster.devnet.nodes() {
        fs::remove_dir_all(&node.data_directory)?;
        match validator_directory.filter(|_| node.role == Role::Validator) {
            Some(directory) => {
                let target = directory.join(node.name.to_string());
                create_directory(&target)?;
                symlink(target.canonicalize()?, &node.data_directory)?;
            }
            None => create_directory(&node.data_directory)?,
        }
    }

    let step = ("restore", Instant::now());
    let mut command = cluster.create_command("restore run --dir");
    let restore: Value =
        serde_json::from_str(&run_command(command.arg(&cluster.devnet_directory))?)?;
    let start_height = restore["start_block"]["height"].as_u64().context("no start_block")?;
    measure_phase(cluster, step, "certificate", || Ok(true))?;
    // A quorum, one producer and one leader, because each node needs the space of the whole state.
    let mut nodes = cluster.list_nodes();
    nodes.retain(|node| node.index < if node.role == Role::Validator { 3 } else { 1 });
    cluster.start_nodes(&nodes)?;
    measure_phase(cluster, step, "final_block", || {
        Ok(cluster.probe_height(SOURCE)? > Some(start_height))
    })?;
    measure_phase(cluster, step, "old_trade", || {
        Ok(look_up_trade(cluster, OLDEST_TRADE_ID) == Some(200))
    })
}
