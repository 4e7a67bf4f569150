//! The command `benchmark`.

use std::process::ExitCode;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use clap::value_parser;
use hinterland_emulator::enter_private_namespace;
use hinterland_scenarios::measure::benchmarks::list_benchmarks;
use hinterland_scenarios::run::format_status;

use super::deployment::DeploymentArgs;
use super::{get_exit_code, select_by_name};

/// Runs measurements that have limits on latency, throughput and traffic. It requires root.
#[derive(clap::Args)]
pub struct BenchmarkArgs {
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

pub fn run_benchmarks(args: BenchmarkArgs) -> Result<ExitCode> {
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
