//! A long run on a small devnet with two archives, pruning, faults, bursts and changes of the nodes.
//!
//! The load is a sequence of *segments*, each one run of `hinterland bench`, which verifies every
//! result and the balances. No list of all trades exists, so memory does not limit the length.

mod faults;
mod follower;
mod report;
mod sampler;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hinterland_bench::Report;
use hinterland_devnet::{AGENT_NAME, Devnet, DevnetOptions};
use hinterland_node::{NodeConfig, ObjectStoreConfig};
use hinterland_provisioning::files::{create_directory, read_json};
use hinterland_types::{EpochRegistry, Role, Timestamp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::faults::{Injector, SoakFault};
use self::follower::Follower;
use self::report::Segment;
pub use self::report::SoakReport;
use self::sampler::sample_nodes;
use crate::check::check_history_without_results;
use crate::history::{BenchReport, Conditions, History};
use crate::process::{Process, wait_until};
use crate::record::Recorder;
use crate::record::http::create_tls_config;

const LAUNCH_TIMEOUT: Duration = Duration::from_secs(120);
/// At 100,000 trades/s, a checkpoint covers 1.6 million trades, and the log keeps 12 million.
const CHECKPOINT_INTERVAL_BLOCKS: u32 = 32;
const RETENTION_BLOCKS: u64 = 240;
const SNAPSHOT_THRESHOLD_BLOCKS: u64 = 120;
const BURST_RATE_FACTOR: u32 = 3;

pub struct SoakOptions {
    /// The `hinterland` binary.
    pub executable: PathBuf,
    /// The binary of a later release, to which the nodes switch in the middle of the run.
    pub next_executable: Option<PathBuf>,
    /// Trades per second.
    pub rate: u32,
    pub segment_s: u32,
    pub trade_count: u64,
    pub seed: u64,
    /// Is created for the archives' objects, instead of `stores` in the devnet.
    pub archive_directory: Option<PathBuf>,
    /// Setting this ends the run with an error, and stops its processes.
    pub is_interrupted: Arc<AtomicBool>,
}

/// Leaves `segments.csv`, `samples.csv` and the devnet in `directory`.
pub fn run_soak(options: &SoakOptions, directory: &Path) -> Result<SoakReport> {
    let devnet_directory = directory.join("devnet");
    let mut devnet = create_devnet(options, &devnet_directory)?;
    let SoakOptions { executable, is_interrupted, .. } = options;
    devnet.launch_cluster(executable, &BTreeMap::new(), LAUNCH_TIMEOUT, is_interrupted)?;
    let result = observe_soak(&mut devnet, options, directory);
    devnet.stop_nodes().and(result)
}

fn create_devnet(options: &SoakOptions, directory: &Path) -> Result<Devnet> {
    let devnet_options = DevnetOptions {
        validator_count: 4,
        producer_count: 2,
        leader_count: 2,
        archive_count: 2,
        ..DevnetOptions::default()
    };
    let devnet = Devnet::create(directory, &devnet_options)?;
    for node in devnet.nodes() {
        let mut config = NodeConfig::load(&node.config_file)?;
        config.history.checkpoint_interval_blocks = CHECKPOINT_INTERVAL_BLOCKS.try_into()?;
        config.history.retention_blocks = RETENTION_BLOCKS;
        config.history.snapshot_threshold_blocks = SNAPSHOT_THRESHOLD_BLOCKS;
        if node.role == Role::Archive {
            let stores = options.archive_directory.clone().unwrap_or(directory.join("stores"));
            let store = stores.join(node.name.to_string());
            create_directory(&store)?;
            let directory = Some(store.canonicalize()?);
            config.history.object_store =
                Some(ObjectStoreConfig { directory, ..Default::default() });
        }
        config.save(&node.config_file)?;
    }
    Ok(devnet)
}

/// Runs the segments while the pollers, the follower and the sampler observe, and then checks.
fn observe_soak(
    devnet: &mut Devnet,
    options: &SoakOptions,
    directory: &Path,
) -> Result<SoakReport> {
    let chain = devnet.chain().clone();
    let tls = create_tls_config(None)?;
    let auditor_token = devnet.auditor_token().clone();
    let recorder = Recorder {
        epochs: EpochRegistry::new(chain.clone()),
        auditor_token,
        probe_keys: Vec::new(),
        lookup_trades: Vec::new(),
        tls_roots_pem: None,
    };
    let endpoints = recorder.list_endpoints(&tls);
    let agent = AGENT_NAME.parse()?;
    let follower = Follower::new(&chain, &endpoints, (agent, devnet.read_member_key(agent)?));
    let start = Instant::now();
    let started_unix_ms = Timestamp::now();
    let is_stopped = &AtomicBool::new(false);
    let mut conditions = Conditions::default();
    let (segments, observations, samples, findings) = thread::scope(|scope| {
        let (sender, receiver) = sync_channel(endpoints.len());
        scope.spawn(|| recorder.poll_nodes(&tls, sender, is_stopped));
        let observations = scope.spawn(|| Vec::from_iter(receiver));
        let samples = scope.spawn(|| sample_nodes(directory, start, is_stopped));
        let findings = scope.spawn(|| follower.follow_chain(is_stopped));
        let segments = run_segments(devnet, options, directory, start, &mut conditions);
        is_stopped.store(true, Ordering::Relaxed);
        const NO_PANIC: &str = "an observer does not panic";
        let observations = observations.join().expect(NO_PANIC);
        let samples = samples.join();
        anyhow::Ok((
            segments?,
            observations,
            samples.expect(NO_PANIC)?,
            findings.join().expect(NO_PANIC),
        ))
    })?;

    let history = History {
        chain: (*recorder.epochs.get_chain()).clone(),
        observations,
        audit: findings.audit.clone(),
        results: Vec::new(),
        rows: Vec::new(),
        report: BenchReport { started_unix_ms, trade_count: 0, failures: Vec::new() },
        submitted_trades: None,
        transactions: Vec::new(),
        key_uses: Vec::new(),
        conditions,
    };
    let verdict = check_history_without_results(&history);
    Ok(SoakReport::new(&history, verdict, &findings, &segments, &samples))
}

/// Every second segment has a fault, a burst or a change. After the last one, an empty validator joins.
fn run_segments(
    devnet: &mut Devnet,
    options: &SoakOptions,
    directory: &Path,
    start: Instant,
    conditions: &mut Conditions,
) -> Result<Vec<Segment>> {
    let segment_count =
        options.trade_count.div_ceil(u64::from(options.rate) * u64::from(options.segment_s));
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut writer = csv::Writer::from_path(directory.join("segments.csv"))?;
    let mut segments = Vec::new();
    let members = &Vec::from_iter(devnet.nodes().iter().map(|node| node.name));
    let devnet_directory = &directory.join("devnet");
    let upgrade_index = options.next_executable.as_ref().map(|_| segment_count / 4 * 2);
    for index in 0..=segment_count {
        let fault = match index {
            _ if index == segment_count => Some(SoakFault::draw_join(members, &mut rng)),
            _ if index % 2 == 1 => {
                Some(SoakFault::draw(members, &mut rng, options.segment_s, index / 2))
            }
            _ if Some(index) == upgrade_index => Some(SoakFault::Upgrade),
            _ => None,
        };
        let start_s = start.elapsed().as_secs();
        let report_file = directory.join("report.json");
        let mut bench =
            start_bench(options, directory, index, matches!(fault, Some(SoakFault::Burst)))?;
        let next_executable = options.next_executable.as_ref();
        let mut injector = Injector {
            active_executable: next_executable
                .filter(|_| Some(index) > upgrade_index)
                .unwrap_or(&options.executable),
            devnet,
            devnet_directory,
            members,
            options,
            outages: &mut conditions.outages,
        };
        let recovery = fault.map(|fault| injector.inject_fault(fault)).transpose();
        let recovery =
            recovery.with_context(|| format!("segment {index} with {fault:?} failed"))?;
        wait_until(Duration::MAX, &options.is_interrupted, || bench.has_exited())?;
        injector.check_processes()?;
        let report: Report = read_json(&report_file).context("bench failed; see bench.log")?;
        fs::remove_file(report_file)?;
        let segment = Segment::new(start_s, &report, fault.zip(recovery));
        println!("{segment}");
        writer.serialize(&segment)?;
        writer.flush()?;
        segments.push(segment);
    }
    Ok(segments)
}

fn start_bench(
    options: &SoakOptions,
    directory: &Path,
    segment_index: u64,
    is_burst: bool,
) -> Result<Process> {
    let (rate, pattern) = match is_burst {
        true => (options.rate.saturating_mul(BURST_RATE_FACTOR), "bursts"),
        false => (options.rate, "zipf"),
    };
    let child = Command::new(options.executable.canonicalize()?)
        .args(["bench", "--dir=devnet", "--signing=agent", "--report=report.json"])
        .args([format!("--rate={rate}"), format!("--pattern={pattern}")])
        .arg(format!("--duration-s={}", options.segment_s))
        .arg(format!("--seed={}", options.seed.wrapping_add(segment_index)))
        .current_dir(directory)
        .stdout(Stdio::null())
        .stderr(File::options().create(true).append(true).open(directory.join("bench.log"))?)
        .spawn();
    child.map(Process).context("cannot run bench")
}
