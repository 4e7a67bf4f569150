use std::path::PathBuf;

use anyhow::{Context, Result};
use hinterland_bench::Report;
use hinterland_provisioning::files::read_json;

use super::bench::{create_report_file, publish_report};

/// Combines the reports of `hinterland bench --shard` runs. Exits 1 if one of the runs failed.
#[derive(clap::Args)]
pub struct Args {
    /// Writes the combined measurements as one JSON object
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The report of each run
    #[arg(value_name = "REPORT", required = true)]
    inputs: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let mut merged: Report = read_json(&args.inputs[0])?;
    for path in &args.inputs[1..] {
        let result = merged.merge_report(read_json(path)?);
        merged = result.with_context(|| format!("cannot merge {}", path.display()))?;
    }
    publish_report(&merged, create_report_file(args.report)?)
}
