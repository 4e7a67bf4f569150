//! The commands `list` and `run`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::{env, fs};

use anyhow::{Result, ensure};
use clap::value_parser;
use hinterland_devnet::DevnetOptions;
use hinterland_emulator::enter_private_namespace;
use hinterland_provisioning::files::create_directory;
use hinterland_scenarios::catalog::list_scenarios;
use hinterland_scenarios::network::Profile;
use hinterland_scenarios::run::{Options, run_scenario};
use hinterland_scenarios::scenario::Topology;

use super::{ExecutableArgs, get_exit_code, register_interrupt, select_by_name};

/// Runs scenarios, each on a new devnet, and prints one result line for each.
#[derive(clap::Args)]
pub struct RunArgs {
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
    #[command(flatten)]
    executable: ExecutableArgs,
    /// Gets a subdirectory per run with its history and logs. The default is the temporary directory.
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Keeps the subdirectories of the runs that passed, too.
    #[arg(long)]
    keep: bool,
}

pub fn print_scenario_names() {
    let scenarios = list_scenarios(&Topology::new(&DevnetOptions::default(), 0));
    scenarios.iter().for_each(|scenario| println!("{}", scenario.name));
}

pub fn run_scenarios(args: RunArgs) -> Result<ExitCode> {
    let executable = args.executable.locate_executable()?;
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
