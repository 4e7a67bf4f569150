//! The command `measure-devnet`.

use std::path::PathBuf;

use anyhow::Result;
use hinterland_scenarios::measure_devnet::{
    Environment, archive, clearing, failover, gateway, large_index, reads, resubmission,
};

use super::{ExecutableArgs, register_interrupt};

/// Measures one feature on a devnet, and prints JSON lines. It does not require root.
#[derive(clap::Args)]
pub struct MeasureDevnetArgs {
    #[command(flatten)]
    executable: ExecutableArgs,
    /// Holds the devnet and the clients' files during the run.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    data_directory: PathBuf,
    #[command(subcommand)]
    case: Case,
}

#[derive(clap::Subcommand)]
enum Case {
    Archive(archive::Options),
    Clearing(clearing::Options),
    Failover(failover::Options),
    Gateway(gateway::Options),
    LargeIndex(large_index::Options),
    Reads(reads::Options),
    Resubmission(resubmission::Options),
}

pub fn measure_case(args: MeasureDevnetArgs) -> Result<()> {
    let directory = tempfile::TempDir::with_prefix_in("hinterland-", &args.data_directory)?;
    let environment = &Environment {
        executable: args.executable.locate_executable()?,
        directory: directory.path().canonicalize()?,
        is_interrupted: register_interrupt()?,
    };
    match &args.case {
        Case::Archive(options) => archive::measure_archive(environment, options),
        Case::Clearing(options) => clearing::measure_clearing(environment, options),
        Case::Failover(options) => failover::measure_failover(environment, options),
        Case::Gateway(options) => gateway::measure_gateway(environment, options),
        Case::LargeIndex(options) => large_index::measure_large_index(environment, options),
        Case::Reads(options) => reads::measure_reads(environment, options),
        Case::Resubmission(options) => resubmission::measure_resubmission(environment, options),
    }
}
