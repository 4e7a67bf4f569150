use std::collections::BTreeMap;
use std::env;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hinterland_bench::{Event, Options, Pattern, Progress, Report, Workload, run_bench};
use hinterland_devnet::{Devnet, DevnetOptions, Signal};
use hinterland_types::{NodeId, Role};
use indicatif::ProgressBar;

use super::devnet::compute_launch_timeout;
use crate::terminal::{create_progress_bar, intercept_termination, wait_until_interrupted};

const TRADES_PER_S: u32 = 3_000;
const KILLED_PRODUCER: NodeId = NodeId::new(Role::Producer, 1);
const VALIDATORS_PER_CORE: u64 = 13;
const MEMORY_PER_NODE_BYTES: u64 = 64 << 20;
const MIN_VALIDATOR_COUNT: u64 = 4;

/// Shows a full cluster settling 3,000 trades/s while a producer is killed.
///
/// Starts a devnet in a temporary directory, verifies every result, prints the measurements and
/// cleans up, also on Ctrl-C. On a small machine it starts fewer validators.
#[derive(clap::Args)]
pub struct Args {
    /// How long trades are sent
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=600))]
    duration_s: u32,
    /// The number of validators [default: 100, or as many as fit on this machine]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    validators: Option<u16>,
}

/// Stops the nodes on every return path.
struct DevnetGuard(Devnet);

impl Drop for DevnetGuard {
    fn drop(&mut self) {
        if let Err(error) = self.0.stop_nodes() {
            eprintln!("error: {error:#}");
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let is_interrupted = intercept_termination()?;
    let mut options = DevnetOptions::default();
    options.validator_count = args.validators.map_or_else(|| fit_validator_count(&options), Ok)?;
    let directory = tempfile::Builder::new().prefix("hinterland-demo-").tempdir()?;
    print_line(format_args!(
        "Starting {} validators, {} producers and {} leaders, one process each, in {}",
        options.validator_count,
        options.producer_count,
        options.leader_count,
        directory.path().display()
    ));
    let start = Instant::now();
    let mut guard = DevnetGuard(Devnet::create(directory.path(), &options)?);
    let timeout = compute_launch_timeout(&options);
    guard.0.launch_cluster(&env::current_exe()?, &BTreeMap::new(), timeout, &is_interrupted)?;
    print_line(format_args!(
        "Ready after {:.1?}. {} participants now send {TRADES_PER_S} trades/s for {} s.",
        start.elapsed(),
        options.participant_count,
        args.duration_s
    ));

    let dashboard_node = guard.0.find_node(NodeId::new(Role::Validator, 0));
    let api_url = &dashboard_node.expect("a devnet has a validator").api_url;
    print_line(format_args!("Live dashboard: {api_url}/dashboard"));

    let runtime = tokio::runtime::Runtime::new()?;
    let report = runtime.block_on(send_load(&guard.0, args.duration_s, &is_interrupted))?;
    print_line(format_args!("\n{report}\n"));
    drop((runtime, guard));
    directory.close()?;
    print_line("Stopped all nodes and deleted the directory.");
    ensure!(report.failures.is_empty(), "{} checks failed", report.failures.len());
    Ok(())
}

/// Ignores a failed write, because progress is printed from callbacks that cannot return an error.
fn print_line(line: impl std::fmt::Display) {
    crate::terminal::print_line(line).ok();
}

/// Returns the default number of validators, or fewer if the cores or the memory require it.
fn fit_validator_count(options: &DevnetOptions) -> Result<u16> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get) as u64;
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    let cgroup_limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    let memory_bytes = system.available_memory().min(cgroup_limit);

    let other_node_count = u64::from(options.producer_count + options.leader_count);
    let memory_limit = (memory_bytes / MEMORY_PER_NODE_BYTES).saturating_sub(other_node_count);
    let limit = memory_limit.min(core_count * VALIDATORS_PER_CORE).max(MIN_VALIDATOR_COUNT);
    let validator_count = limit.min(options.validator_count.into()) as u16;
    if validator_count < options.validator_count {
        print_line(format_args!(
            "This machine has {core_count} cores and {} MiB of available memory, so the demo \
             scales down from {} validators to {validator_count}.",
            memory_bytes >> 20,
            options.validator_count
        ));
    }
    Ok(validator_count)
}

async fn send_load(
    devnet: &Devnet,
    duration_s: u32,
    is_interrupted: &AtomicBool,
) -> Result<Report> {
    let participants = devnet.chain().genesis_directory().participants().iter();
    let keys = participants.map(|member| Ok((member.name, devnet.read_member_key(member.name)?)));
    let keys = keys.collect::<Result<_>>()?;
    let workload =
        Workload::Generated { rate: TRADES_PER_S, duration_s, seed: 0, pattern: Pattern::Zipf };
    let mut display = ProgressDisplay {
        bar: create_progress_bar(u64::from(TRADES_PER_S * duration_s)),
        printed_s: 0,
    };
    let mut kill_result = None;
    let handle_event = |event| {
        let Event::Progress(progress) = event else { return };
        display.update(&progress);
        if kill_result.is_none() && progress.elapsed >= Duration::from_secs(duration_s.into()) / 2 {
            kill_result = Some(devnet.signal_node(KILLED_PRODUCER, Signal::SIGKILL));
            let message = format!("Sent SIGKILL to {KILLED_PRODUCER}. Backups now fill its slots.");
            display.bar.suspend(|| print_line(message));
        }
    };
    let chain = Arc::clone(devnet.chain());
    let report = tokio::select! {
        report = run_bench(chain, devnet.chain().genesis_directory(), keys, workload, Options::default(), handle_event) => report?,
        () = wait_until_interrupted(is_interrupted) => bail!("interrupted by a signal"),
    };
    display.bar.finish_and_clear();
    let was_killed = kill_result.transpose()? == Some(true);
    ensure!(was_killed, "{KILLED_PRODUCER} was not running when it was due to be killed");
    Ok(report)
}

/// A progress bar on a terminal, and otherwise one line per second.
struct ProgressDisplay {
    bar: ProgressBar,
    printed_s: u64,
}

impl ProgressDisplay {
    fn update(&mut self, progress: &Progress) {
        let Progress { elapsed, settled_count, height, latency_ms, .. } = progress;
        let [p50, p99] = [latency_ms.p50, latency_ms.p99]
            .map(|value| value.map_or("-".into(), |value| format!("{value:.0}")));
        let message = format!("trades settled, height {height}, p50 {p50} ms, p99 {p99} ms");
        if self.bar.is_hidden() && elapsed.as_secs() > self.printed_s {
            self.printed_s = elapsed.as_secs();
            print_line(format_args!("{:>3} s {settled_count:>7} {message}", self.printed_s));
        }
        self.bar.set_position(*settled_count);
        self.bar.set_message(message);
    }
}
