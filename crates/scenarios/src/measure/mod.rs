//! One run of `hinterland bench` against a deployment on the emulated network, with timed events.

mod deployment;
pub mod event;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_bench::{BlockReport, Percentiles, Report};
use hinterland_devnet::{DevnetOptions, Fault};
use hinterland_provisioning::files::read_json;
use hinterland_types::{NodeId, NodeStatus, Term, Timestamp};
use serde::{Deserialize, Serialize};

use self::deployment::Deployment;
use self::event::Event;
use crate::history::BENCH_REPORT_FILE;
use crate::network::{Profile, Traffic};
use crate::process::{start_bench, wait_until};
use crate::scenario::Nodes;

const LAUNCH_TIMEOUT_S: u32 = 60;
/// A faulty node may never become active.
const FAULTY_LAUNCH_TIMEOUT_S: u32 = 15;
/// The time from the launch to the load, in which the remaining connections are established.
const IDLE_TIME: Duration = Duration::from_secs(4);

pub struct MeasureOptions {
    /// The `hinterland` binary.
    pub executable: PathBuf,
    pub profile: Profile,
    /// Only its counts of nodes and participants apply.
    pub devnet: DevnetOptions,
    /// Genesis parameters, each as `NAME=VALUE`.
    pub parameters: Vec<String>,
    pub faults: BTreeMap<NodeId, Fault>,
    pub events: Vec<Event>,
    pub bench_arguments: Vec<String>,
    /// Setting this ends the run with an error, and stops its processes.
    pub is_interrupted: Arc<AtomicBool>,
}

#[derive(Serialize)]
pub struct Measurement {
    pub trade_count: u64,
    pub missing_count: u64,
    pub trades_per_s: u64,
    pub latency_ms: Percentiles,
    pub seal_to_final_ms: Percentiles,
    #[serde(flatten)]
    pub blocks: BlockReport,
    /// The increase of the nodes' median term. A fallback attempt adds at least 2¹⁷.
    pub term_increase: u64,
    /// The greatest number of final blocks that a reachable node lacks after the run.
    pub final_max_lag: u64,
    #[serde(flatten)]
    pub traffic: Traffic,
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

    let report_file = log_directory.join(BENCH_REPORT_FILE);
    let mut command = deployment.create_client_command("bench");
    command.arg("--keys").arg(deployment.get_file("keys")).arg("--report").arg(&report_file);
    let (mut bench, start) = start_bench(command.args(&options.bench_arguments), log_directory)?;
    let first_sample = deployment.network.sample_traffic();
    let mut events = Vec::from_iter(&options.events);
    events.sort_by_key(|event| event.offset);
    for Event { offset, action } in events {
        wait_until(Duration::MAX, is_interrupted, || Ok(Timestamp::now() >= start + *offset))?;
        deployment.apply_action(action)?;
    }
    wait_until(Duration::MAX, is_interrupted, || bench.has_exited())?;
    let traffic = deployment.network.compute_traffic_since(&first_sample);

    let report: Report = read_json(&report_file).context("bench has written no report")?;
    let status = read_status(&deployment, 0)?;
    Ok(Measurement {
        trade_count: report.trade_count,
        missing_count: report.missing_count,
        trades_per_s: report.trades_per_s.round() as u64,
        latency_ms: round_percentiles(report.latency_ms),
        seal_to_final_ms: round_percentiles(report.seal_to_final_ms),
        blocks: report.blocks,
        term_increase: status.median_term.0.saturating_sub(first_term.0),
        final_max_lag: status.max_lag,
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
    Ok(NetworkStatus {
        is_healthy: output.status.success(),
        median_term: *terms.get(terms.len() / 2).context("no node reports its status")?,
        max_lag: rows.iter().filter_map(|row| row.lag).max().unwrap_or_default(),
    })
}
