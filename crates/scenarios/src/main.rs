//! The `hinterland-scenarios` command.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{CommandFactory, Parser, error::ErrorKind, value_parser};
use hinterland_devnet::{DevnetOptions, Fault, raise_open_file_limit};
use hinterland_emulator::enter_private_namespace;
use hinterland_provisioning::files::{create_directory, read_file, read_json};
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_scenarios::catalog::list_scenarios;
use hinterland_scenarios::check::check_history;
use hinterland_scenarios::history::History;
use hinterland_scenarios::measure::benchmarks::list_benchmarks;
use hinterland_scenarios::measure::event::{Event, parse_fault};
use hinterland_scenarios::measure::{MeasureOptions, Measurement, measure_network};
use hinterland_scenarios::network::Profile;
use hinterland_scenarios::record::Recorder;
use hinterland_scenarios::run::{Options, format_status, run_scenario};
use hinterland_scenarios::scenario::{Nodes, Topology};
use hinterland_scenarios::soak::{SoakOptions, run_soak};
use hinterland_scenarios::workload::{LoadPhase, write_workload};
use hinterland_types::{Chain, EpochRegistry, Name, Token};
use signal_hook::consts::{SIGINT, SIGTERM};

const MISSED_TARGET_STATUS: u8 = 3;

/// Tests Hinterland's promises on real processes. See docs/internals/scenarios.md.
///
/// The exit status is 0 on success, 1 if a promise is violated or a run fails, 2 on wrong usage,
/// and 3 if every promise holds and a target is missed.
#[derive(Parser)]
enum Command {
    /// Prints the names of the scenarios.
    List,
    Run(RunArgs),
    Measure(MeasureArgs),
    Benchmark(BenchmarkArgs),
    Soak(SoakArgs),
    Record(RecordArgs),
    /// Checks a recorded history against the promises, offline.
    Check {
        /// The output of `record`, with the history.jsonl and report.json of `hinterland bench`,
        /// and optionally workload.csv and conditions.json.
        directory: PathBuf,
    },
    /// Writes a file for `hinterland bench --workload`, which lets `check` compare trade terms.
    Workload {
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// Trades per second.
        #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
        rate: u32,
        #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
        duration_s: u32,
        #[arg(long, value_name = "N", default_value_t = 0)]
        seed: u64,
        output_file: PathBuf,
    },
}

/// Runs scenarios, each on a new devnet, and prints one result line for each.
#[derive(clap::Args)]
struct RunArgs {
    /// The scenarios, as `list` prints them.
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    names: Vec<String>,
    /// Runs every scenario.
    #[arg(long)]
    all: bool,
    /// Runs on the emulated network instead of loopback, which requires root.
    #[arg(long, value_name = "PROFILE")]
    network: Option<Profile>,
    /// Selects the traffic and the validators that fail.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(4..))]
    validators: u16,
    /// Trades per second.
    #[arg(long, value_name = "N", default_value_t = 3_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Scales the periods of load, except those in which a timeout must pass.
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    duration_percent: u32,
    /// The `hinterland` binary. The default is the one beside this binary.
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// Gets a subdirectory per run with its history and logs. The default is the temporary directory.
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Keeps the subdirectories of the runs that passed, too.
    #[arg(long)]
    keep: bool,
}

/// Runs `hinterland bench` against a new deployment on the emulated network, and prints one JSON line.
///
/// It requires root. Node i of each role is in region i mod 4, and `bench` is in region 1.
#[derive(clap::Args)]
struct MeasureArgs {
    #[arg(long, value_name = "PROFILE", default_value_t = Profile::Ordinary)]
    network: Profile,
    #[command(flatten)]
    deployment: DeploymentArgs,
    /// Launches nodes with a fault, such as leader-0,validator-3..5=invalid.
    #[arg(long = "fault", value_name = "NODES=MODE", value_parser = parse_fault)]
    faults: Vec<(Nodes, Fault)>,
    /// Acts at a time after the start of the load. The actions are kill, wipe, start, pause and
    /// resume, each with :NODES, and rate:NODES:MBIT_S, loss:PERCENT, isolate:REGION, release:BINARY, heal and
    /// count-lagging.
    #[arg(long = "event", value_name = "OFFSET_S:ACTION")]
    events: Vec<Event>,
    /// The arguments of `hinterland bench`, such as --rate 3000 --duration-s 60.
    #[arg(last = true, required = true, value_name = "BENCH_ARGUMENT")]
    bench_arguments: Vec<String>,
}

/// Runs measurements that have limits on latency, throughput and traffic. It requires root.
#[derive(clap::Args)]
struct BenchmarkArgs {
    /// The benchmarks, as --list prints them.
    #[arg(required_unless_present_any = ["all", "list"], conflicts_with = "all")]
    names: Vec<String>,
    /// Runs every benchmark.
    #[arg(long)]
    all: bool,
    /// Prints each benchmark with its network, its load and its limits.
    #[arg(long)]
    list: bool,
    /// The trades per second of `peak-rate`, to which the overloads and their limits are relative.
    #[arg(long, value_name = "N", default_value_t = 65_000, value_parser = value_parser!(u32).range(100..=10_000_000))]
    peak_rate: u32,
    /// The duration of each load.
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = value_parser!(u32).range(20..))]
    duration_s: u32,
    #[command(flatten)]
    deployment: DeploymentArgs,
}

#[derive(clap::Args)]
struct DeploymentArgs {
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(1..=10_000))]
    validators: u16,
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = value_parser!(u16).range(1..))]
    producers: u16,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    leaders: u16,
    #[arg(long, value_name = "N", default_value_t = 0)]
    archives: u16,
    /// Gives each validator one core, or this many, that no other process uses.
    #[arg(long, value_name = "CORES", num_args = 0..=1, default_missing_value = "1")]
    pin_validators: Option<NonZeroUsize>,
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u16).range(2..))]
    participants: u16,
    /// Sets a genesis parameter.
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<String>,
    /// The `hinterland` binary. The default is the one beside this binary.
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// Holds the nodes' data during the run. The default is in memory, since one disk cannot stand
    /// for those of all nodes.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    data_directory: PathBuf,
    /// Gets the nodes' logs and the report of `bench`.
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

/// Runs 4 validators and two archives under load, faults, bursts and changes of the nodes, and then joins an empty validator.
///
/// Index entries expire within the run only in a build with `--features short-quarter-hours`.
#[derive(clap::Args)]
#[command(args_override_self = true)]
struct SoakArgs {
    #[arg(long, value_name = "N", default_value_t = 260_000_000, value_parser = value_parser!(u64).range(1..))]
    trade_count: u64,
    /// Trades per second.
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The length of one run of `bench`. Every second one has a fault, a burst or a change.
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
    segment_s: u32,
    /// Selects the traffic and the faults.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The `hinterland` binary. The default is the one beside this binary.
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// The binary of a later release, to which the nodes switch in the middle of the run.
    #[arg(long, value_name = "FILE")]
    next_executable: Option<PathBuf>,
    /// Holds the archives' objects, which are the largest part, instead of the output directory.
    #[arg(long, value_name = "DIR")]
    archive_directory: Option<PathBuf>,
    /// Gets segments.csv, samples.csv and the devnet.
    output_directory: PathBuf,
}

/// Polls every node of a network until SIGINT, SIGTERM or --duration-s, then audits them.
///
/// Every node must be running and honest again by then, and `bench` must have ended.
#[derive(clap::Args)]
struct RecordArgs {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[arg(long, value_name = "TOKEN")]
    auditor_token: Token,
    #[arg(long, value_name = "N")]
    duration_s: Option<u64>,
    /// The participant that signs probe batches, which change no account.
    #[arg(long, value_name = "NAME", requires = "probe_key")]
    probe_signer: Option<Name>,
    /// The secret key file of --probe-signer.
    #[arg(long, value_name = "FILE", requires = "probe_signer")]
    probe_key: Option<PathBuf>,
    /// The PEM certificates that https endpoints must chain to.
    #[arg(long, value_name = "FILE")]
    tls_roots: Option<PathBuf>,
    output_directory: PathBuf,
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    raise_open_file_limit()?;
    match command {
        Command::List => {
            let scenarios = list_scenarios(&Topology::new(&DevnetOptions::default(), 0));
            scenarios.iter().for_each(|scenario| println!("{}", scenario.name));
        }
        Command::Run(args) => return run_scenarios(args),
        Command::Measure(args) => return run_measurement(args),
        Command::Benchmark(args) => return run_benchmarks(args),
        Command::Soak(args) => return run_soak_command(args),
        Command::Record(args) => record_network(args)?,
        Command::Check { directory } => {
            let history = History::load(&directory)?;
            let verdict = check_history(&history);
            println!(
                "rows={} blocks={} nodes={} observations={} longest_gap_ms={}",
                history.rows.len(),
                verdict.final_chain.iter_headers().count(),
                history.audit.chains.len(),
                history.observations.len(),
                verdict.progress.find_longest_gap(&history).1.as_millis()
            );
            print!("{}", verdict.violations);
            ensure!(verdict.violations.is_empty(), "the history violates a promise");
        }
        Command::Workload { genesis, rate, duration_s, seed, output_file } => {
            let chain = Chain::new(read_json(&genesis)?)?;
            output_file.parent().map(create_directory).transpose()?;
            write_workload(&output_file, &chain, &[LoadPhase { rate, duration_s }], seed)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn register_interrupt() -> Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    Ok(is_interrupted)
}

fn locate_executable(option: Option<PathBuf>) -> Result<PathBuf> {
    let executable = option.unwrap_or(env::current_exe()?.with_file_name("hinterland"));
    ensure!(executable.is_file(), "{} does not exist; see --executable", executable.display());
    Ok(executable)
}

fn get_exit_code(has_failure: bool, has_miss: bool) -> ExitCode {
    match (has_failure, has_miss) {
        (true, _) => ExitCode::FAILURE,
        (false, true) => MISSED_TARGET_STATUS.into(),
        (false, false) => ExitCode::SUCCESS,
    }
}

fn exit_with_usage_error(message: String) -> ! {
    Command::command().error(ErrorKind::InvalidValue, message).exit()
}

impl DeploymentArgs {
    fn create_options(&self) -> Result<MeasureOptions> {
        Ok(MeasureOptions {
            executable: locate_executable(self.executable.clone())?.canonicalize()?,
            profile: Profile::Ordinary,
            devnet: DevnetOptions {
                validator_count: self.validators,
                producer_count: self.producers,
                leader_count: self.leaders,
                archive_count: self.archives,
                participant_count: self.participants,
                ..DevnetOptions::default()
            },
            parameters: self.parameters.clone(),
            faults: BTreeMap::new(),
            events: Vec::new(),
            bench_arguments: Vec::new(),
            load_phases: Vec::new(),
            max_core_count: None,
            cores_per_validator: self.pin_validators,
            side_load: None,
            is_interrupted: register_interrupt()?,
        })
    }

    /// Writes the logs to `subdirectory` of the output directory.
    fn measure_network(&self, options: &MeasureOptions, subdirectory: &str) -> Result<Measurement> {
        let directory = tempfile::TempDir::with_prefix_in("hinterland-", &self.data_directory)?;
        let log_directory =
            self.output_directory.as_deref().unwrap_or(directory.path()).join(subdirectory);
        create_directory(&log_directory)?;
        measure_network(options, &directory.path().canonicalize()?, &log_directory)
    }
}

fn run_measurement(args: MeasureArgs) -> Result<ExitCode> {
    let faults = args.faults.iter().flat_map(|(nodes, fault)| nodes.iter().map(|&n| (n, *fault)));
    let options = MeasureOptions {
        profile: args.network,
        faults: faults.collect(),
        events: args.events,
        bench_arguments: args.bench_arguments,
        ..args.deployment.create_options()?
    };
    let (nodes, event_nodes) =
        (options.devnet.list_nodes(), options.events.iter().flat_map(Event::nodes));
    if let Some(node) = options.faults.keys().chain(event_nodes).find(|node| !nodes.contains(node))
    {
        exit_with_usage_error(format!("the network has no {node}"));
    }
    enter_private_namespace()?;
    let measurement = args.deployment.measure_network(&options, "")?;
    println!("{}", serde_json::to_string(&measurement)?);
    let has_passed = measurement.failures.is_empty() && measurement.exited_nodes.is_empty();
    Ok(get_exit_code(!has_passed, false))
}

fn run_benchmarks(args: BenchmarkArgs) -> Result<ExitCode> {
    let options = args.deployment.create_options()?;
    let catalog = list_benchmarks(&options, args.peak_rate, args.duration_s);
    let benchmarks =
        select_by_name(&catalog, &args.names, |benchmark| benchmark.name, "benchmark --list");
    if args.list {
        benchmarks.iter().for_each(|benchmark| println!("{benchmark}"));
        return Ok(ExitCode::SUCCESS);
    }
    enter_private_namespace()?;
    let (mut has_failure, mut has_miss) = (false, false);
    for benchmark in benchmarks {
        match args.deployment.measure_network(&benchmark.options, benchmark.name) {
            Ok(measurement) => {
                let (failures, misses) =
                    (benchmark.list_failures(&measurement), benchmark.list_misses(&measurement));
                let status = format_status(!failures.is_empty(), !misses.is_empty());
                println!(
                    "{status:8} {:26} {}",
                    benchmark.name,
                    serde_json::to_string(&measurement)?
                );
                failures.iter().for_each(|failure| println!("  FAILED {failure}"));
                misses.iter().for_each(|miss| println!("  TARGET {miss}"));
                has_failure |= !failures.is_empty();
                has_miss |= !misses.is_empty();
            }
            Err(error) => {
                println!("ERROR    {:26} {error:#}", benchmark.name);
                has_failure = true;
            }
        }
        ensure!(!options.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
    }
    Ok(get_exit_code(has_failure, has_miss))
}

/// Returns the whole `catalog` if `names` is empty.
fn select_by_name<'a, T>(
    catalog: &'a [T],
    names: &[String],
    get_name: fn(&T) -> &str,
    list_command: &str,
) -> Vec<&'a T> {
    let find_entry = |name: &String| {
        catalog.iter().find(|entry| get_name(entry) == name).unwrap_or_else(|| {
            exit_with_usage_error(format!(
                "there is no {name:?}; `{list_command}` prints the names"
            ))
        })
    };
    if names.is_empty() { catalog.iter().collect() } else { names.iter().map(find_entry).collect() }
}

fn run_soak_command(args: SoakArgs) -> Result<ExitCode> {
    let SoakArgs { trade_count, rate, segment_s, seed, archive_directory, .. } = args;
    let executable = locate_executable(args.executable)?;
    let is_interrupted = register_interrupt()?;
    let options = SoakOptions {
        executable,
        next_executable: args.next_executable,
        rate,
        segment_s,
        trade_count,
        seed,
        archive_directory,
        is_interrupted,
    };
    let report = run_soak(&options, &args.output_directory)?;
    print!("{report}");
    Ok(get_exit_code(!report.violations.is_empty(), report.has_missed_target()))
}

fn run_scenarios(args: RunArgs) -> Result<ExitCode> {
    let executable = locate_executable(args.executable)?;
    let options = Options {
        executable,
        devnet: DevnetOptions { validator_count: args.validators, ..DevnetOptions::default() },
        network: args.network.filter(Profile::is_emulated),
        rate: args.rate,
        duration_scale: f64::from(args.duration_percent) / 100.0,
        seed: args.seed,
        is_interrupted: register_interrupt()?,
    };
    let catalog = list_scenarios(&Topology::new(&options.devnet, args.seed));
    let scenarios = select_by_name(&catalog, &args.names, |scenario| &scenario.name, "list");
    let output_directory = args.output_directory.unwrap_or_else(env::temp_dir);
    create_directory(&output_directory)?;
    if options.network.is_some() {
        enter_private_namespace()?;
    }

    let mut has_failure = false;
    let mut has_miss = false;
    for scenario in scenarios {
        let directory =
            tempfile::TempDir::with_prefix_in(format!("{}-", scenario.name), &output_directory);
        let directory = directory?.keep();
        let (is_failure, is_miss) = match run_scenario(scenario, &options, &directory) {
            Ok(report) => {
                print!("{report}");
                (!report.violations.is_empty(), !report.missed_targets.is_empty())
            }
            Err(error) => {
                println!("ERROR    {:26} {error:#}", scenario.name);
                (true, false)
            }
        };
        if is_failure || is_miss || args.keep {
            println!("  The history and the logs are in {}", directory.display());
        } else {
            fs::remove_dir_all(&directory)?;
        }
        (has_failure, has_miss) = (has_failure || is_failure, has_miss || is_miss);
        ensure!(!options.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
    }
    Ok(get_exit_code(has_failure, has_miss))
}

fn record_network(args: RecordArgs) -> Result<()> {
    let chain = Chain::new(read_json(&args.genesis)?).context("the genesis file is invalid")?;
    let probe_key = args.probe_key.as_deref().map(read_member_secret_key).transpose()?;
    let recorder = Recorder {
        epochs: EpochRegistry::new(chain.into()),
        auditor_token: args.auditor_token,
        probe_keys: args.probe_signer.zip(probe_key).into_iter().collect(),
        lookup_trades: Vec::new(),
        tls_roots_pem: args.tls_roots.as_deref().map(read_file).transpose()?,
    };
    let is_interrupted = register_interrupt()?;
    let start = Instant::now();
    let duration = args.duration_s.map_or(Duration::MAX, Duration::from_secs);
    recorder.record_history(&args.output_directory, || {
        while start.elapsed() < duration && !is_interrupted.load(Ordering::Relaxed) {
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    })
}
