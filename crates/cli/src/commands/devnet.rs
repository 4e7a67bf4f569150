use std::collections::BTreeMap;
use std::env;
use std::path::{Path, PathBuf};
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use hinterland_devnet::{Devnet, DevnetOptions, Fault, Health};
use hinterland_trust::{DEVNET_TRUST_FILE, TrustFile};
use hinterland_types::{Amount, NodeId, Parameters};

use super::UsageError;
use crate::terminal::{format_cell, intercept_termination, print_line};

const FAULT_MODES: &str = "\
Fault modes:
  slow:MS         producer, leader  Takes MS per block or per certificate, and keeps its heartbeats
  slow-replay:MS  validator         Takes MS per 1,500 trades executed
  mute            all               Sends heartbeats, but no block, proposal or vote
  equivocate      all               Sends different blocks or proposals to peers, or votes for all
  invalid         all               Sends invalid blocks, proposals, votes or read answers
  withhold        producer, leader  Sends data or certificates to only some peers
  censor          producer          Accepts trades and never includes or forwards them";

/// Runs a cluster on this machine, with one process per node.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Creates a devnet, starts its nodes and waits for the first final block.
    ///
    /// The nodes keep running until `devnet down`, and nothing restarts a killed one.
    /// DIR/devnet.json lists their pids, API URLs and data directories.
    #[command(after_help = FAULT_MODES)]
    Up(UpArgs),
    /// Starts stopped nodes on whatever their data directories hold.
    #[command(after_help = FAULT_MODES)]
    Start {
        #[command(flatten)]
        directory: DirectoryArg,
        #[command(flatten)]
        faults: FaultArgs,
        /// Fails if a node exits within this time after it has opened its data directory
        #[arg(long, value_name = "SECONDS")]
        #[arg(default_value_t = hinterland_devnet::STARTUP_OBSERVATION_TIME.as_secs() as u32)]
        observe_s: u32,
        /// The nodes to start, such as validator-0
        #[arg(value_name = "NODE", required = true)]
        nodes: Vec<NodeId>,
    },
    /// Adds, removes and rekeys nodes of a running devnet in one change.
    Change(super::devnet_change::Args),
    /// Prints the state, finalized height and leader of every node.
    Status(DirectoryArg),
    /// Stops every node. The directory stays, and `devnet start` resumes from it.
    Down(DirectoryArg),
}

#[derive(clap::Args)]
struct DirectoryArg {
    /// The devnet directory
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct FaultArgs {
    /// Starts a node with a fault, such as producer-1=slow:450; may be repeated
    #[arg(long = "fault", value_name = "NODE=MODE", value_parser = parse_node_fault)]
    faults: Vec<(NodeId, Fault)>,
}

#[derive(clap::Args)]
struct UpArgs {
    #[command(flatten)]
    directory: DirectoryArg,
    /// The number of validators
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=10_000))]
    #[arg(default_value_t = DevnetOptions::default().validator_count)]
    validators: u16,
    /// The number of block producers
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=100))]
    #[arg(default_value_t = DevnetOptions::default().producer_count)]
    producers: u16,
    /// The number of dedicated leaders
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=100))]
    #[arg(default_value_t = DevnetOptions::default().leader_count)]
    leaders: u16,
    /// The number of archives
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=100))]
    #[arg(default_value_t = DevnetOptions::default().archive_count)]
    archives: u16,
    /// The number of participants besides their agent `exchange`
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..10_000))]
    #[arg(default_value_t = DevnetOptions::default().participant_count)]
    participants: u16,
    /// The length of a slot
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(10..=60_000))]
    #[arg(default_value_t = Parameters::default().block_interval_ms)]
    block_interval_ms: u64,
    /// The one-way delay from which the timeouts derive [default: 50, or more if over 32 nodes
    /// share a core]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=5_000))]
    network_delay_ms: Option<u64>,
    /// How far below zero each participant's cash balance may go, such as 2500.50 or 1e9
    #[arg(long, value_name = "AMOUNT", value_parser = parse_credit_limit)]
    #[arg(default_value_t = DevnetOptions::default().credit_limit)]
    credit_limit: Amount,
    /// Gives each node a peer port and an API port, counting up from this one: leaders, producers,
    /// validators, then archives [default: free ports]
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    first_port: Option<u16>,
    #[command(flatten)]
    faults: FaultArgs,
    /// How long the nodes may take to become ready [default: 60 s plus 0.25 s per node and 5 block
    /// intervals]
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Up(args) => create_and_launch(args),
        Command::Start { directory, faults, observe_s, nodes } => {
            start_nodes(&directory.dir, &faults, &nodes, Duration::from_secs(observe_s.into()))
        }
        Command::Change(args) => super::devnet_change::run(args),
        Command::Status(directory) => print_status(&Devnet::open(&directory.dir)?),
        Command::Down(directory) => {
            Devnet::open(&directory.dir)?.stop_nodes()?;
            // The caller may delete the directory next, while a client writes in the background.
            let trust_file = TrustFile::new(directory.dir.join(DEVNET_TRUST_FILE));
            if let Err(error) = trust_file.wait_for_writers() {
                eprintln!("warning: a client may still be writing: {error}");
            }
            print_line("All nodes are stopped.")
        }
    }
}

pub fn compute_launch_timeout(options: &DevnetOptions) -> Duration {
    // A validator is active only two final blocks after its recovery, and a change of leader takes more.
    Duration::from_secs(60 + options.list_nodes().len() as u64 / 4)
        + 5 * options.parameters.block_interval()
}

fn create_and_launch(args: UpArgs) -> Result<()> {
    let mut options = DevnetOptions {
        validator_count: args.validators,
        producer_count: args.producers,
        leader_count: args.leaders,
        archive_count: args.archives,
        participant_count: args.participants,
        credit_limit: args.credit_limit,
        first_port: args.first_port,
        parameters: Parameters { block_interval_ms: args.block_interval_ms, ..Default::default() },
        ..DevnetOptions::default()
    };
    let nodes = options.list_nodes();
    let faults = args.faults.assign_to_nodes(&nodes)?;
    let core_count = available_parallelism()?.get();
    if let Some(delay_ms) = args.network_delay_ms {
        options.parameters.network_delay_ms = delay_ms;
    } else if options.adapt_to_cores(core_count) {
        eprintln!(
            "warning: {} nodes share {core_count} cores, so network_delay_ms is {} and failover \
             takes longer; --network-delay-ms overrides it",
            nodes.len(),
            options.parameters.network_delay_ms
        );
    }
    let timeout = args.timeout_s.map(|timeout_s| Duration::from_secs(timeout_s.into()));
    let timeout = timeout.unwrap_or(compute_launch_timeout(&options) + options.genesis_delay);

    let start = Instant::now();
    let mut devnet = Devnet::create(&args.directory.dir, &options)?;
    let is_interrupted = intercept_termination()?;
    devnet.launch_cluster(&env::current_exe()?, &faults, timeout, &is_interrupted)?;
    print_line(format_args!(
        "{} nodes are ready after {:.1?}; {} lists them.",
        nodes.len(),
        start.elapsed(),
        args.directory.dir.join("devnet.json").display()
    ))
}

fn start_nodes(
    directory: &Path,
    faults: &FaultArgs,
    names: &[NodeId],
    observation_time: Duration,
) -> Result<()> {
    let faults = faults.assign_to_nodes(names)?;
    let mut devnet = Devnet::open(directory)?;
    if let Some(name) = names.iter().find(|&&name| devnet.find_node(name).is_none()) {
        bail!(UsageError(format!("{name} is not a node of {}", directory.display())));
    }
    let nodes: Vec<_> = names.iter().map(|name| (*name, faults.get(name).copied())).collect();
    devnet.start_nodes(&env::current_exe()?, &nodes)?;
    devnet.observe_nodes(names, observation_time)?;
    for node in devnet.nodes().iter().filter(|node| names.contains(&node.name)) {
        print_line(format_args!("Started {} with pid {}.", node.name, format_cell(node.pid)))?;
    }
    Ok(())
}

fn print_status(devnet: &Devnet) -> Result<()> {
    let nodes: Vec<_> = devnet.nodes().iter().collect();
    let mut rows =
        vec![["NODE", "PID", "STATE", "HEIGHT", "LEADER", "FAULT", "API"].map(String::from)];
    for (node, health) in nodes.iter().zip(devnet.probe_nodes(&nodes)?) {
        let (state, status) = match &health {
            Health::Stopped => ("stopped".into(), None),
            Health::Unresponsive => ("unresponsive".into(), None),
            Health::Serving(status) => (status.state.to_string(), Some(status)),
        };
        let is_running = health != Health::Stopped;
        rows.push([
            node.name.to_string(),
            format_cell(node.pid.filter(|_| is_running)),
            state,
            format_cell(status.map(|status| status.finalized_height)),
            format_cell(status.map(|status| status.leader)),
            format_cell(node.fault.filter(|_| is_running)),
            node.api_url.clone(),
        ]);
    }
    for [name, pid, state, height, leader, fault, url] in rows {
        print_line(format_args!(
            "{name:14} {pid:>7}  {state:12} {height:>8}  {leader:11} {fault:16} {url}"
        ))?;
    }
    Ok(())
}

impl FaultArgs {
    fn assign_to_nodes(&self, nodes: &[NodeId]) -> Result<BTreeMap<NodeId, Fault>, UsageError> {
        let mut faults = BTreeMap::new();
        for &(node, fault) in &self.faults {
            if !nodes.contains(&node) {
                return Err(UsageError(format!(
                    "--fault names {node}, which is not being started"
                )));
            }
            if faults.insert(node, fault).is_some() {
                return Err(UsageError(format!("--fault names {node} twice")));
            }
        }
        Ok(faults)
    }
}

fn parse_node_fault(text: &str) -> Result<(NodeId, Fault)> {
    let (node, fault) = text.split_once('=').context("expected NODE=MODE")?;
    let (node, fault): (NodeId, Fault) = (node.parse()?, fault.parse()?);
    ensure!(fault.applies_to(node.role), "fault {fault} does not apply to a {}", node.role);
    Ok((node, fault))
}

/// Parses a decimal with an optional exponent, exactly.
fn parse_credit_limit(text: &str) -> Result<Amount> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let mantissa: Amount = mantissa.parse()?;
    let scale = exponent.parse().ok().and_then(|exponent| 10i128.checked_pow(exponent));
    let units = scale.and_then(|scale| mantissa.0.checked_mul(scale));
    let units = units.filter(|units| (0..=10i128.pow(30)).contains(units));
    units.map(Amount).context("expected an amount from 0 to 1e25 with no negative exponent")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn launch_timeout_covers_the_first_three_blocks_of_the_longest_interval() {
        let parameters = Parameters { block_interval_ms: 60_000, ..Default::default() };
        let timeout = compute_launch_timeout(&DevnetOptions { parameters, ..Default::default() });
        assert!(timeout > Duration::from_mins(3), "{timeout:?}");
    }
}
