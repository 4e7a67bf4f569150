//! The `hinterland-scenarios` command.

mod commands;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use hinterland_devnet::raise_open_file_limit;

use self::commands::{benchmark, check, measure, measure_devnet, record, run, soak, workload};

/// Tests Hinterland's promises on real processes. See docs/internals/scenarios.md.
///
/// The exit status is 0 on success, 1 if a promise is violated or a run fails, 2 on wrong usage,
/// and 3 if every promise holds and a target is missed.
#[derive(Parser)]
enum Command {
    /// Prints the names of the scenarios.
    List,
    Run(run::RunArgs),
    Measure(measure::MeasureArgs),
    Benchmark(benchmark::BenchmarkArgs),
    MeasureDevnet(measure_devnet::MeasureDevnetArgs),
    Soak(soak::SoakArgs),
    Record(record::RecordArgs),
    Check(check::CheckArgs),
    Workload(workload::WorkloadArgs),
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
        Command::List => run::print_scenario_names(),
        Command::Run(args) => return run::run_scenarios(args),
        Command::Measure(args) => return measure::run_measurement(args),
        Command::Benchmark(args) => return benchmark::run_benchmarks(args),
        Command::MeasureDevnet(args) => measure_devnet::measure_case(args)?,
        Command::Soak(args) => return soak::run_soak_command(args),
        Command::Record(args) => record::record_network(args)?,
        Command::Check(args) => check::check_directory(args)?,
        Command::Workload(args) => workload::write_workload_file(args)?,
    }
    Ok(ExitCode::SUCCESS)
}
