//! The command `workload`.

use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use hinterland_provisioning::files::{create_directory, read_json};
use hinterland_scenarios::workload::{LoadPhase, write_workload};
use hinterland_types::Chain;

/// Writes a file for `hinterland bench --workload`, which lets `check` compare trade terms.
#[derive(clap::Args)]
pub struct WorkloadArgs {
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
}

pub fn write_workload_file(args: WorkloadArgs) -> Result<()> {
    let WorkloadArgs { genesis, rate, duration_s, seed, output_file } = args;
    let chain = Chain::new(read_json(&genesis)?)?;
    output_file.parent().map(create_directory).transpose()?;
    write_workload(&output_file, &chain, &[LoadPhase { rate, duration_s }], seed)
}
