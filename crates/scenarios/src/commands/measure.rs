//! The command `measure`.

use std::process::ExitCode;

use anyhow::Result;
use hinterland_devnet::Fault;
use hinterland_emulator::enter_private_namespace;
use hinterland_scenarios::measure::MeasureOptions;
use hinterland_scenarios::measure::event::{Event, parse_fault};
use hinterland_scenarios::network::Profile;
use hinterland_scenarios::scenario::Nodes;

use super::deployment::DeploymentArgs;
use super::{exit_with_usage_error, get_exit_code};

/// Runs `hinterland bench` against a new deployment on the emulated network, and prints one JSON line.
///
/// It requires root. Node i of each role is in region i mod 4, and `bench` is in region 1.
#[derive(clap::Args)]
pub struct MeasureArgs {
    #[arg(long, value_name = "PROFILE", default_value_t = Profile::Ordinary)]
    network: Profile,
    #[command(flatten)]
    deployment: DeploymentArgs,
    /// Launches nodes with a fault, such as leader-0,validator-3..5=invalid.
    #[arg(long = "fault", value_name = "NODES=MODE", value_parser = parse_fault)]
    faults: Vec<(Nodes, Fault)>,
    /// Acts at a time after the start of the load. The actions are kill, wipe, start, pause and
    /// resume, each with :NODES, and rate:NODES:MBIT_S, loss:PERCENT, isolate:REGION, release:BINARY, heal and
    /// count-lagging.
    #[arg(long = "event", value_name = "OFFSET_S:ACTION")]
    events: Vec<Event>,
    /// The arguments of `hinterland bench`, such as --rate 3000 --duration-s 60.
    #[arg(last = true, required = true, value_name = "BENCH_ARGUMENT")]
    bench_arguments: Vec<String>,
}

pub fn run_measurement(args: MeasureArgs) -> Result<ExitCode> {
    let faults = args.faults.iter().flat_map(|(nodes, fault)| nodes.iter().map(|&n| (n, *fault)));
    let options = MeasureOptions {
        profile: args.network,
        faults: faults.collect(),
        events: args.events,
        bench_arguments: args.bench_arguments,
        ..args.deployment.create_options()?
    };
    let (nodes, event_nodes) =
        (options.devnet.list_nodes(), options.events.iter().flat_map(Event::nodes));
    if let Some(node) = options.faults.keys().chain(event_nodes).find(|node| !nodes.contains(node))
    {
        exit_with_usage_error(format!("the network has no {node}"));
    }
    enter_private_namespace()?;
    let measurement = args.deployment.measure_network(&options, "")?;
    println!("{}", serde_json::to_string(&measurement)?);
    let has_passed = measurement.failures.is_empty() && measurement.exited_nodes.is_empty();
    Ok(get_exit_code(!has_passed, false))
}
