//! One run of `hinterland bench` against a deployment on the emulated network, with timed events.

pub mod benchmarks;
mod cores;
mod deployment;
pub mod event;
mod limits;
pub mod side_load;
mod threads;
mod usage;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_bench::{BlockReport, Percentiles, Report};
use hinterland_devnet::{DevnetOptions, Fault};
use hinterland_provisioning::files::read_json;
use hinterland_types::{Chain, NodeId, NodeState, NodeStatus, Term, Timestamp};
use serde::{Deserialize, Serialize};

use self::deployment::Deployment;
use self::event::{Action, Event};
use self::side_load::SideLoad;
use self::threads::{ThreadReport, ThreadSampler};
use self::usage::{CpuSampler, Usage};
use crate::history::{BENCH_REPORT_FILE, WORKLOAD_FILE};
use crate::network::{Network, Profile, Traffic};
use crate::process::{start_bench, wait_until};
use crate::scenario::Nodes;
use crate::workload::{LoadPhase, write_workload};

const LAUNCH_TIMEOUT_S: u32 = 60;
/// A faulty node may never become active.
const FAULTY_LAUNCH_TIMEOUT_S: u32 = 15;
/// The time from the launch to the load, in which the remaining connections are established.
const IDLE_TIME: Duration = Duration::from_secs(4);
/// A node that lacks more final blocks has not caught up.
const MAX_CURRENT_LAG: u64 = 2;

#[derive(Clone)]
pub struct MeasureOptions {
    /// The `hinterland` binary.
    pub executable: PathBuf,
    /// Runs `bench` instead of `executable`.
    pub bench_executable: Option<PathBuf>,
    /// Whether the measurement has [`Measurement::threads`].
    pub has_thread_usage: bool,
    pub profile: Profile,
    /// Only its counts of nodes and participants apply.
    pub devnet: DevnetOptions,
    /// Genesis parameters, each as `NAME=VALUE`.
    pub parameters: Vec<String>,
    pub faults: BTreeMap<NodeId, Fault>,
    pub events: Vec<Event>,
    pub bench_arguments: Vec<String>,
    /// If there are any, `bench` gets them as its workload.
    pub load_phases: Vec<LoadPhase>,
    pub side_load: Option<SideLoad>,
    /// Limits the nodes and clients to that many of this process's cores.
    pub max_core_count: Option<usize>,
    pub cores_per_validator: Option<NonZeroUsize>,
    /// Setting this ends the run with an error, and stops its processes.
    pub is_interrupted: Arc<AtomicBool>,
}

#[derive(Serialize)]
pub struct Measurement {
    pub trade_count: u64,
    pub missing_count: u64,
    pub trades_per_s: u64,
    pub quota_exceeded_count: u64,
    pub latency_ms: Percentiles,
    pub seal_to_final_ms: Percentiles,
    #[serde(flatten)]
    pub blocks: BlockReport,
    /// The increase of the nodes' median term. A fallback attempt adds at least 2¹⁷.
    pub term_increase: u64,
    /// The greatest number of final blocks that a reachable node lacks after the run.
    pub final_max_lag: u64,
    /// The nodes that had not caught up at the last `count-lagging` event.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lagging_node_count: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub side_latency_ms: Option<Percentiles>,
    #[serde(flatten)]
    pub traffic: Option<Traffic>,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threads: Option<ThreadReport>,
    /// The nodes that have exited without an event.
    pub exited_nodes: Nodes,
    /// The checks of `bench` that failed.
    pub failures: Vec<String>,
}

/// What `hinterland status` reports.
struct NetworkStatus {
    is_healthy: bool,
    median_term: Term,
    max_lag: u64,
    lagging_node_count: usize,
}

/// Keeps the nodes' keys and data in `directory`, and their logs and the report of `bench` in
/// `log_directory`.
pub fn measure_network(
    options: &MeasureOptions,
    directory: &Path,
    log_directory: &Path,
) -> Result<Measurement> {
    let is_interrupted = &options.is_interrupted;
    let mut deployment = Deployment::launch(options, directory, log_directory)?;
    let has_faults = !options.faults.is_empty();
    let timeout_s = if has_faults { FAULTY_LAUNCH_TIMEOUT_S } else { LAUNCH_TIMEOUT_S };
    let is_healthy = read_status(&deployment, timeout_s)?.is_healthy;
    ensure!(is_healthy || has_faults, "the nodes are not all active after {timeout_s} s");
    let launch_time = Instant::now();
    wait_until(Duration::MAX, is_interrupted, || Ok(launch_time.elapsed() >= IDLE_TIME))?;
    let first_term = read_status(&deployment, 0)?.median_term;

    let side_run = options
        .side_load
        .map(|load| load.start_run(&deployment, &options.devnet, log_directory))
        .transpose()?;
    let report_file = log_directory.join(BENCH_REPORT_FILE);
    let mut command = deployment.create_client_command("bench");
    command.arg("--keys").arg(deployment.get_file("keys")).arg("--report").arg(&report_file);
    command.args(side_run.iter().map(|run| format!("--start-unix-ms={}", run.start.0)));
    if !options.load_phases.is_empty() {
        let chain = Chain::new(read_json(&deployment.get_file("genesis.json"))?)?;
        let workload_file = directory.join(WORKLOAD_FILE);
        write_workload(&workload_file, &chain, &options.load_phases, 0)?;
        command.arg("--workload").arg(workload_file);
    }
    let (mut bench, start) = start_bench(command.args(&options.bench_arguments), log_directory)?;
    wait_until(Duration::MAX, is_interrupted, || Ok(Timestamp::now() >= start))?;
    let first_sample = deployment.network.as_ref().map(Network::sample_traffic);
    let (mut sampler, bench_pid) = (CpuSampler::default(), bench.0.id());
    let mut thread_sampler = ThreadSampler::default();
    let mut sample_cpu = |deployment: &Deployment| {
        if options.has_thread_usage {
            thread_sampler.poll(deployment.iter_pids());
        }
        let nodes = deployment.iter_pids().map(|(node, pid)| (Some(node), pid));
        sampler.poll(nodes.chain([(None, bench_pid)]))
    };
    let mut events = Vec::from_iter(&options.events);
    events.sort_by_key(|event| event.offset);
    for Event { offset, action } in events {
        wait_until(Duration::MAX, is_interrupted, || {
            sample_cpu(&deployment);
            Ok(Timestamp::now() >= start + *offset)
        })?;
        deployment.apply_action(action)?;
    }
    wait_until(Duration::MAX, is_interrupted, || {
        sample_cpu(&deployment);
        bench.has_exited()
    })?;
    let traffic = (deployment.network.as_ref().zip(first_sample))
        .map(|(network, sample)| network.compute_traffic_since(&sample));

    let mut report: Report = read_json(&report_file).context("bench has written no report")?;
    let status = read_status(&deployment, 0)?;
    if options.events.iter().any(|event| matches!(event.action, Action::Release { .. })) {
        let output = deployment.create_client_command("upgrade status").output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        if !output.status.success() || !message.contains(", release ") {
            report.failures.push(format!("not every node runs the release: {message}"));
        }
    }
    let side_report = side_run.map(|run| run.wait_for_report(is_interrupted)).transpose()?;
    report.failures.extend(side_report.iter().flat_map(|side| side.failures.clone()));
    let load_end = start + Duration::from_secs(report.seconds.len() as u64);
    let period = start + Duration::from_secs_f64(report.warm_up_s)..load_end;
    let (cores, validator_cores) = sampler.compute_cores(period.clone());
    let (validator_memory_mib, stored_bytes) = deployment.measure_median_validator();
    let validator_bytes_per_trade = stored_bytes / report.settled_count.max(1);
    Ok(Measurement {
        usage: Usage { cores, validator_cores, validator_memory_mib, validator_bytes_per_trade },
        threads: thread_sampler.compute_usage(period),
        quota_exceeded_count: report.result_counts.get("quota_exceeded").copied().unwrap_or(0),
        trade_count: report.trade_count,
        missing_count: report.missing_count,
        trades_per_s: report.trades_per_s.round() as u64,
        latency_ms: round_percentiles(report.latency_ms),
        seal_to_final_ms: round_percentiles(report.seal_to_final_ms),
        blocks: report.blocks,
        term_increase: status.median_term.0.saturating_sub(first_term.0),
        final_max_lag: status.max_lag,
        lagging_node_count: deployment.lagging_node_count,
        side_latency_ms: side_report.map(|side| round_percentiles(side.latency_ms)),
        traffic,
        exited_nodes: deployment.list_exited_nodes(),
        failures: report.failures,
    })
}

fn round_percentiles(Percentiles { p50, p90, p99, max }: Percentiles) -> Percentiles {
    let [p50, p90, p99, max] = [p50, p90, p99, max].map(|value| value.map(f64::round));
    Percentiles { p50, p90, p99, max }
}

/// Waits up to `wait_s` until every node is healthy.
fn read_status(deployment: &Deployment, wait_s: u32) -> Result<NetworkStatus> {
    #[derive(Deserialize)]
    struct Row {
        status: Option<NodeStatus>,
        lag: Option<u64>,
    }
    let mut command = deployment.create_client_command("status");
    let output = command.args(["--json", &format!("--wait-s={wait_s}")]).output()?;
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let rows = rows.collect::<Result<Vec<Row>, _>>().context("cannot parse `status --json`")?;
    let mut terms = Vec::from_iter(rows.iter().filter_map(|row| Some(row.status.as_ref()?.term)));
    terms.sort_unstable();
    let is_lagging = |row: &&Row| {
        row.status.as_ref().is_none_or(|status| status.state != NodeState::Active)
            || row.lag.is_none_or(|lag| lag > MAX_CURRENT_LAG)
    };
    Ok(NetworkStatus {
        lagging_node_count: rows.iter().filter(is_lagging).count(),
        is_healthy: output.status.success(),
        median_term: *terms.get(terms.len() / 2).context("no node reports its status")?,
        max_lag: rows.iter().filter_map(|row| row.lag).max().unwrap_or_default(),
    })
}
