//! Runs one scenario: a fresh devnet, `hinterland bench`, the recorder, the steps and the checker.

mod cluster;
mod damage;
mod figures;
mod operator;
mod relay;
mod rotation;
mod schedule;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::Result;
use hinterland_devnet::{AGENT_NAME, DevnetOptions};
use hinterland_provisioning::files::{PUBLIC_MODE, create_json};
use hinterland_types::{EpochRegistry, Name, Timestamp};

use self::cluster::Cluster;
use self::figures::Figures;
use self::schedule::{Schedule, StepLog, list_load_phases};
use crate::check::{Violations, check_history};
use crate::history::{
    BENCH_HISTORY_FILE, BENCH_REPORT_FILE, CONDITIONS_FILE, History, KEY_USES_FILE, WORKLOAD_FILE,
    Window,
};
use crate::network::{Network, Profile};
use crate::process::{start_bench, wait_until};
use crate::record::Recorder;
use crate::scenario::{Liveness, Scenario, Step};
use crate::workload::{read_workload, write_workload};

const DEVNET_DIRECTORY: &str = "devnet";
/// How long the faults outlast the load if trades are still unresolved.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT_S: u32 = 60;
/// Probe batches come from the busiest participant and from one that has no other load.
const PROBE_SIGNERS: [&str; 2] = ["utility-000", AGENT_NAME];

pub struct Options {
    /// The `hinterland` binary.
    pub executable: PathBuf,
    pub devnet: DevnetOptions,
    /// `None` is loopback. Otherwise the process must have entered a private network namespace.
    pub network: Option<Profile>,
    /// Trades per second.
    pub rate: u32,
    pub duration_scale: f64,
    pub seed: u64,
    /// Setting this ends the run with an error, and stops its processes.
    pub is_interrupted: Arc<AtomicBool>,
}

pub struct RunReport {
    pub name: String,
    pub figures: String,
    pub violations: Violations,
    pub missed_targets: Vec<String>,
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = format_status(!self.violations.is_empty(), !self.missed_targets.is_empty());
        write!(formatter, "{status:8} {:26} {}\n{}", self.name, self.figures, self.violations)?;
        self.missed_targets.iter().try_for_each(|miss| writeln!(formatter, "  TARGET {miss}"))
    }
}

pub fn format_status(has_violation: bool, has_miss: bool) -> &'static str {
    match (has_violation, has_miss) {
        (true, _) => "VIOLATED",
        (false, true) => "MISSED",
        (false, false) => "PASSED",
    }
}

/// Leaves the history and the nodes' logs in `directory`, and deletes the nodes' data.
pub fn run_scenario(scenario: &Scenario, options: &Options, directory: &Path) -> Result<RunReport> {
    let log = record_scenario(scenario, options, directory);
    fs::remove_dir_all(directory.join(DEVNET_DIRECTORY).join("data")).ok();
    // This releases the devnet's ports.
    fs::remove_file(directory.join(DEVNET_DIRECTORY).join("devnet.lock")).ok();
    let log = log?;
    create_json(&directory.join(CONDITIONS_FILE), &log.conditions, PUBLIC_MODE)?;
    create_json(&directory.join(KEY_USES_FILE), &log.key_uses, PUBLIC_MODE)?;
    let history = History::load(directory)?;
    let verdict = check_history(&history);
    let figures = Figures::new(&history, &verdict, &log);
    let allowance_ms = options.network.map_or(0, Profile::get_latency_allowance_ms);
    Ok(RunReport {
        name: scenario.name.clone(),
        figures: figures.to_string(),
        missed_targets: figures.list_misses(&scenario.targets, allowance_ms),
        violations: verdict.violations,
    })
}

fn record_scenario(scenario: &Scenario, options: &Options, directory: &Path) -> Result<StepLog> {
    let mut cluster = Cluster::launch(directory, scenario, options)?;
    let chain = cluster.devnet.chain().clone();
    let phases = list_load_phases(scenario, options);
    write_workload(&directory.join(WORKLOAD_FILE), &chain, &phases, options.seed)?;
    let read_key = |name: &str| {
        let name: Name = name.parse()?;
        anyhow::Ok((name, cluster.devnet.read_member_key(name)?))
    };
    // A probe batch must be valid, so its key must not be rotated.
    let rotates_key = scenario.steps.iter().any(|step| matches!(step, Step::RotateAgentKey));
    let probe_signers =
        PROBE_SIGNERS.into_iter().filter(|&name| name != AGENT_NAME || !rotates_key);
    let mut recorder = Recorder {
        epochs: EpochRegistry::new(chain.clone()),
        auditor_token: cluster.devnet.auditor_token().clone(),
        probe_keys: probe_signers.map(read_key).collect::<Result<_>>()?,
        lookup_trades: Vec::new(),
        tls_roots_pem: None,
    };
    let (mut bench, start) =
        start_bench(&mut create_bench_command(options, directory)?, directory)?;
    if scenario.history.is_some() {
        recorder.lookup_trades = read_workload(&directory.join(WORKLOAD_FILE), start)?;
    }
    recorder.record_history(directory, || {
        let mut log = Schedule::execute_steps(&mut cluster, scenario, options, start)?;
        let deadline = Instant::now() + REMOVAL_DELAY;
        let is_due = || Ok(bench.has_exited()? || Instant::now() >= deadline);
        wait_until(Duration::MAX, &options.is_interrupted, is_due)?;
        cluster.check_processes()?;
        let is_promised = scenario.liveness != Liveness::NotPromised;
        let outage_start = if is_promised { Timestamp::now() } else { start };
        // Restarting all faulty nodes at once may remove the quorum or every producer.
        if cluster.remove_faults()? {
            log.conditions.outages.push(Window::new(outage_start, Timestamp::now()));
        }
        wait_until(Duration::MAX, &options.is_interrupted, || bench.has_exited())?;
        // The audit downloads every block from every node.
        cluster.network.iter().for_each(Network::remove_limits);
        Ok(log)
    })
}

fn create_bench_command(options: &Options, directory: &Path) -> Result<Command> {
    let mut command = Command::new(options.executable.canonicalize()?);
    command
        .args(["bench", "--dir", DEVNET_DIRECTORY, "--workload", WORKLOAD_FILE])
        .args(["--history", BENCH_HISTORY_FILE, "--report", BENCH_REPORT_FILE])
        .arg(format!("--drain-timeout-s={DRAIN_TIMEOUT_S}"))
        .current_dir(directory);
    Ok(command)
}
