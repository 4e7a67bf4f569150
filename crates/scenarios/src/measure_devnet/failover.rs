//! The time that a client takes to find a working node.

use anyhow::Result;
use clap::value_parser;
use hinterland_devnet::{DevnetOptions, Signal};
use hinterland_types::Role;
use serde_json::json;

use super::cluster::{Cluster, check_report};
use super::{Environment, format_participant, measure_ms};
use crate::process::run_command;
use crate::scenario::list_nodes;

const REPETITION_COUNT: usize = 10;
const PAUSE_OFFSET_MS: u64 = 5_000;
const PAUSE_DURATION_MS: u64 = 600;

/// Times `statement` with one of two archives paused, and `trade` and receipts with f validators paused.
#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(4..))]
    validators: u16,
}

pub fn measure_failover(environment: &Environment, options: &Options) -> Result<()> {
    let validator_count = options.validators;
    let devnet_options =
        DevnetOptions { validator_count, archive_count: 2, ..DevnetOptions::default() };
    let cluster = Cluster::launch(environment, &devnet_options)?;
    let [buyer, seller] = [0, 1].map(format_participant);
    cluster.write_trade_file([[buyer.clone(), seller.clone()]])?;
    run_command(&mut cluster.create_submit_command())?;

    let day = cluster.delivery_day;
    cluster.pause_nodes(&list_nodes(Role::Archive, 1), || {
        print_durations(&cluster, &format!("statement --as {buyer} --day {day} --time-zone UTC"))
    })?;
    cluster.pause_nodes(&list_nodes(Role::Validator, (validator_count - 1) / 3), || {
        let lookup = format!("trade --as exchange --buyer {buyer} --seller {seller} T-0");
        print_durations(&cluster, &lookup)?;
        measure_feed(&cluster, devnet_options.producer_count)
    })
}

fn print_durations(cluster: &Cluster, command: &str) -> Result<()> {
    let time_command = |_| Ok(measure_ms(|| cluster.run_command(command))?.1);
    let mut durations_ms = (0..REPETITION_COUNT).map(time_command).collect::<Result<Vec<_>>>()?;
    durations_ms.sort_unstable();
    println!("{}", json!({ "command": command, "durations_ms": durations_ms }));
    Ok(())
}

/// Pauses the only running producer during a load, which moves every client's feed.
fn measure_feed(cluster: &Cluster, producer_count: u16) -> Result<()> {
    let mut producers = list_nodes(Role::Producer, producer_count);
    let last_producer = producers.split_off(producers.len() - 1);
    cluster.signal_nodes(&producers, Signal::SIGKILL)?;
    let bench = cluster.start_bench("--rate 300 --duration-s 12 --drain-timeout-s 60")?;
    cluster.sleep_ms(PAUSE_OFFSET_MS)?;
    cluster.pause_nodes(&last_producer, || cluster.sleep_ms(PAUSE_DURATION_MS))?;
    let report = cluster.wait_for_report(bench)?;
    let slowest_ms = Vec::from_iter(report.seconds.iter().map(|second| second.latency_ms.max));
    println!("{}", json!({ "slowest_receipt_ms_by_second": slowest_ms }));
    check_report(&report)
}
