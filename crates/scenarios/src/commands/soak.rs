//! The command `soak`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::value_parser;
use hinterland_scenarios::soak::{SoakOptions, run_soak};

use super::{ExecutableArgs, get_exit_code, register_interrupt};

/// Runs 4 validators and two archives under load, faults, bursts and changes of the nodes, and then joins an empty validator.
///
/// Index entries expire within the run only in a build with `--features short-quarter-hours`.
#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct SoakArgs {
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
    #[command(flatten)]
    executable: ExecutableArgs,
    /// The binary of a later release, to which the nodes switch in the middle of the run.
    #[arg(long, value_name = "FILE")]
    next_executable: Option<PathBuf>,
    /// Holds the archives' objects, which are the largest part, instead of the output directory.
    #[arg(long, value_name = "DIR")]
    archive_directory: Option<PathBuf>,
    /// Gets segments.csv, samples.csv and the devnet.
    output_directory: PathBuf,
}

pub fn run_soak_command(args: SoakArgs) -> Result<ExitCode> {
    let SoakArgs { trade_count, rate, segment_s, seed, archive_directory, .. } = args;
    let executable = args.executable.locate_executable()?;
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
