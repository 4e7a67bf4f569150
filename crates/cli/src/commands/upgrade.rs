use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_devnet::Devnet;
use hinterland_node::{NodeConfig, run_check};
use hinterland_types::{AdminAction, DateTime, Epoch, NodeChange, NodeId, Release};

use super::UsageError;
use super::status::fetch_latest_epoch;
use super::transaction::{apply_on_devnet, write_proposal};
use crate::identity::{ChainArgs, TlsArgs};
use crate::readiness::{NodeRow, ReadinessReport};
use crate::terminal::{format_cell, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Switches a running network to a release with other rules or another protocol.
///
/// Each host stages the new binary, and the operators schedule the release. Once every node has
/// checked that binary, the epoch ends and each node replaces its own process.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Has a binary check the nodes of this host, copies it to their release_directory, and prints its release
    Stage {
        /// The new hinterland binary
        #[arg(long, value_name = "FILE")]
        binary: PathBuf,
        /// The TOML configuration of each node
        #[arg(long = "config", value_name = "FILE", num_args = 1.., required = true)]
        config_files: Vec<PathBuf>,
    },
    /// Proposes the transaction that makes a release pending
    ///
    /// The operators sign and submit the file like any transaction. On a devnet, and without
    /// --output, it does that too.
    Schedule(ScheduleArgs),
    /// Prints the pending change of the nodes or of their release, and which nodes are ready
    ///
    /// The exit status is 0 if no change is pending and every node runs RELEASE and has a final block under its rules.
    Status {
        /// The expected release [default: the pending one, or else the latest that a node runs or has staged]
        release: Option<Release>,
        #[command(flatten)]
        chain: ChainArgs,
        #[command(flatten)]
        tls: TlsArgs,
        /// Polls for up to this long until the exit status would be 0
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        wait_s: u32,
        /// Prints one JSON line per node instead of a table
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
struct ScheduleArgs {
    /// The release, as printed by `hinterland upgrade stage`
    release: Release,
    #[command(flatten)]
    chain: ChainArgs,
    #[command(flatten)]
    tls: TlsArgs,
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The current epoch. The release activates in no other [default: asks the nodes]
    #[arg(long, value_name = "N")]
    epoch: Option<u32>,
    /// Nodes for which the release does not wait. Such validators count as faulty until they have it
    #[arg(long = "absent", value_name = "NODE", num_args = 1..)]
    absent_nodes: Vec<NodeId>,
    /// The time at which the release ceases to be pending [default: in 72 h]
    #[arg(long, value_name = "TIME", requires = "output")]
    expires_at: Option<DateTime>,
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Stage { binary, config_files } => stage_binary(&binary, &config_files),
        Command::Schedule(args) => schedule_release(args),
        Command::Status { release, chain, tls, wait_s, json } => {
            let options = tls.create_options()?;
            let reader = ChainReader::new(chain.load()?, Credentials::Anonymous, &options)?;
            print_status(&reader, &options, release, Duration::from_secs(wait_s.into()), json)
        }
    }
}

/// Copies nothing unless the binary accepts every node.
#[tokio::main(flavor = "current_thread")]
async fn stage_binary(binary: &Path, config_files: &[PathBuf]) -> Result<()> {
    // A bare name would be looked up in PATH.
    let binary = &std::path::absolute(binary)?;
    let mut targets = Vec::new();
    for path in config_files {
        let directory = NodeConfig::load(path)?.get_release_directory();
        let result = run_check(binary, vec!["run".into(), "--config".into(), path.into()]).await;
        let release =
            result.map_err(anyhow::Error::msg).with_context(|| path.display().to_string())?;
        if !targets.contains(&(directory.clone(), release)) {
            targets.push((directory, release));
        }
    }
    for (directory, release) in &targets {
        eprintln!("Staged {}", directory.stage_binary(binary, *release)?.display());
    }
    print_line(targets[0].1)
}

fn schedule_release(args: ScheduleArgs) -> Result<()> {
    let ScheduleArgs { release, chain: chain_args, tls, output, epoch, absent_nodes, expires_at } =
        args;
    if output.is_none() && chain_args.dir.is_none() {
        bail!(UsageError("--genesis requires --output".into()));
    }
    let chain = chain_args.load()?;
    let mut change = NodeChange { release: Some(release), absent_nodes, ..NodeChange::default() };
    if let Some(epoch) = epoch {
        change.epoch = Epoch(epoch);
    } else {
        let reader =
            ChainReader::new(chain.clone(), Credentials::Anonymous, &tls.create_options()?)?;
        let latest = tokio::runtime::Runtime::new()?.block_on(async {
            reader.get_status().await.context("no node answers; pass --epoch")?;
            anyhow::Ok(fetch_latest_epoch(&reader).await)
        })?;
        change.epoch = latest.epoch();
        latest.check_node_change(&change)?;
    }
    let action = AdminAction::ChangeNodes(change);
    match (output, chain_args.dir) {
        (None, Some(directory)) => apply_on_devnet(&Devnet::open(&directory)?, action),
        (output, _) => write_proposal(&chain, action, expires_at, &output.expect("checked above")),
    }
}

#[tokio::main]
async fn print_status(
    reader: &ChainReader,
    options: &ClientOptions,
    mut release: Option<Release>,
    wait: Duration,
    is_json: bool,
) -> Result<()> {
    let deadline = Instant::now() + wait;
    let report = loop {
        let mut report = ReadinessReport::fetch(fetch_latest_epoch(reader).await, options).await?;
        release =
            release.or(report.pending_change.as_ref().and_then(|pending| pending.change.release));
        report.require_release(release);
        if report.describe_wait().is_none() || Instant::now() >= deadline {
            break report;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    if is_json {
        report.rows.iter().try_for_each(|row| print_line(serde_json::to_string(row)?))?;
    } else {
        print_table(&report)?;
    }
    let release = report.chain.release().map(|release| format!(", release {release}"));
    eprintln!("Epoch {}{}", report.chain.epoch(), release.unwrap_or_default());
    match &report.pending_change {
        Some(pending) => {
            eprintln!(
                "Pending until {}: {}",
                pending.expires_at,
                serde_json::to_string(&pending.change)?
            );
        }
        None => eprintln!("No change is pending"),
    }
    let wait = report.describe_wait();
    ensure!(wait.is_none(), "{}", wait.unwrap_or_default());
    Ok(())
}

fn print_table(report: &ReadinessReport) -> Result<()> {
    let header = ["NODE", "RUNS", "STAGED", "REQUIRED", "READY"].map(String::from);
    let format_row = |row: &NodeRow| {
        [
            row.node.to_string(),
            format_cell(row.release),
            format_cell(row.staged_releases.last()),
            if row.is_required { "yes" } else { "no" }.to_owned(),
            row.unready_reason.as_ref().map_or("yes".into(), |reason| format!("no: {reason}")),
        ]
    };
    let mut lines = std::iter::once(header).chain(report.rows.iter().map(format_row));
    lines.try_for_each(|[node, release, staged, required, ready]| {
        print_line(format_args!("{node:14} {release:21} {staged:21} {required:8} {ready}"))
    })
}
