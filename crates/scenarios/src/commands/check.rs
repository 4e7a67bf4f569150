//! The command `check`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use hinterland_scenarios::check::check_history;
use hinterland_scenarios::history::History;

/// Checks a recorded history against the promises, offline.
#[derive(clap::Args)]
pub struct CheckArgs {
    /// The output of `record`, with the history.jsonl and report.json of `hinterland bench`,
    /// and optionally workload.csv and conditions.json.
    directory: PathBuf,
}

pub fn check_directory(CheckArgs { directory }: CheckArgs) -> Result<()> {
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
    Ok(())
}
