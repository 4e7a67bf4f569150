use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use hinterland_node::{Fault, NodeConfig, check_node, run_node, schedule_exit, start_logging};
use hinterland_types::Release;

use super::UsageError;
use crate::terminal::print_line;

const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs a node until SIGTERM or SIGINT.
///
/// Logs are JSON lines on standard error. RUST_LOG sets their level; the default is info.
#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML configuration; `hinterland init --help` has an example
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Replaces the data_directory of the configuration
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Makes the node faulty, on a development network only; `hinterland devnet up --help` lists
    /// the modes
    #[arg(long, value_name = "MODE")]
    fault: Option<Fault>,
    /// Only checks the configuration, the keys and the stored formats, and prints this binary's
    /// release. The node may be running
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut config = NodeConfig::load(&args.config)?;
    config.data_directory = args.data_directory.unwrap_or(config.data_directory);
    if let Some(fault) = args.fault.filter(|fault| !fault.applies_to(config.node.role)) {
        bail!(UsageError(format!("--fault {fault} does not apply to a {}", config.node.role)));
    }
    if args.check {
        check_node(&config)?;
        return print_line(Release::OWN);
    }
    let _flush_on_drop = start_logging();
    let result = run_node(&config, args.fault);
    // Flushing the log and printing the error block while nothing reads standard error.
    schedule_exit(FLUSH_TIMEOUT, result.is_err().into());
    Ok(result?)
}
