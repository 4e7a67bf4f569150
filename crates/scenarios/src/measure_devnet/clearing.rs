//! The cost of risk prices and of closing a cycle.

use std::time::Instant;

use anyhow::{Context, Result};
use clap::value_parser;
use hinterland_devnet::DevnetOptions;
use hinterland_types::{NodeId, Role};
use serde::Deserialize;
use serde_json::json;

use super::cluster::{Cluster, TRADE_FILE, check_report};
use super::{Environment, format_participant};
use crate::resources::read_cpu_time;

const VALIDATOR: NodeId = NodeId::new(Role::Validator, 0);
const WARM_UP_S: u64 = 3;
/// Missed slots are counted within this many blocks of the cycle.
const CYCLE_WINDOW_BLOCKS: u64 = 5;

/// Prints a validator's CPU time and the p99 latency under load, with or without clearing.
#[derive(clap::Args)]
pub struct Options {
    mode: Mode,
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u16).range(2..))]
    participants: u16,
    /// Trades per second.
    #[arg(long, value_name = "N", default_value_t = 3_000)]
    rate: u32,
    #[arg(long, value_name = "N", default_value_t = 15, value_parser = value_parser!(u64).range(10..=900))]
    duration_s: u64,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Mode {
    /// No zone has a risk price.
    Plain,
    /// Every zone has a risk price.
    Risk,
    /// Every member also has a balance, and a cycle closes halfway.
    Cycle,
}

pub fn measure_clearing(environment: &Environment, options: &Options) -> Result<()> {
    let &Options { mode, participants, rate, duration_s } = options;
    let devnet_options = DevnetOptions {
        validator_count: 4,
        producer_count: 3,
        leader_count: 2,
        archive_count: 2,
        participant_count: participants,
        ..DevnetOptions::default()
    };
    let cluster = Cluster::launch(environment, &devnet_options)?;
    if mode != Mode::Plain {
        for zone in cluster.devnet.chain().genesis_directory().zones() {
            cluster.run_command(&format!("transaction apply set-risk-price {zone} 100"))?;
        }
    }
    if mode == Mode::Cycle {
        cluster
            .write_trade_file((1..participants).map(|index| [index, 0].map(format_participant)))?;
        let submit = format!("submit --as exchange --receipt-file receipts {TRADE_FILE}");
        cluster.run_command(&submit)?;
    }

    let signing = if mode == Mode::Cycle { "agent" } else { "two-sided" };
    let bench = cluster
        .start_bench(&format!("--rate {rate} --duration-s {duration_s} --signing {signing}"))?;
    let pid = cluster.get_pid(VALIDATOR)?;
    let read_validator_time = || read_cpu_time(pid).context("the validator has exited");
    cluster.sleep_ms(WARM_UP_S * 1_000)?;
    let (start_cpu_time, start) = (read_validator_time()?, Instant::now());
    cluster.sleep_ms(duration_s * 500 - WARM_UP_S * 1_000)?;
    if mode == Mode::Cycle {
        let day = cluster.delivery_day;
        cluster.run_command(&format!("transaction apply close-cycle day --value-date {day}"))?;
    }
    cluster.sleep_ms(duration_s * 500 - 2_000)?;
    let cores = (read_validator_time()? - start_cpu_time).div_duration_f64(start.elapsed());

    let report = cluster.wait_for_report(bench)?;
    let line = json!({
        "validator_cpu_ms_per_s": (cores * 1e3).round(),
        "p99_ms": report.latency_ms.p99,
        "missing_count": report.missing_count,
    });
    println!("{line}");
    // The cycle moves the balances that `bench` checks at its end.
    if mode == Mode::Cycle { print_cycle(&cluster) } else { check_report(&report) }
}

fn print_cycle(cluster: &Cluster) -> Result<()> {
    #[derive(Deserialize)]
    struct Cycle {
        height: u64,
        obligation_count: u64,
    }
    #[derive(Deserialize)]
    struct Header {
        slot: u64,
    }
    let cycle: Cycle = serde_json::from_str(&cluster.run_command("cycle list --as auditor")?)?;
    let api_url = &cluster.get_node(VALIDATOR)?.api_url;
    let token = cluster.devnet.auditor_token().to_string();
    let fetch_header =
        |height| cluster.fetch_json::<Header>(&format!("{api_url}/v1/blocks/{height}"), &token);
    let slot_count = fetch_header(cycle.height + CYCLE_WINDOW_BLOCKS)?.slot
        - fetch_header(cycle.height - CYCLE_WINDOW_BLOCKS)?.slot;
    let line = json!({
        "obligation_count": cycle.obligation_count,
        "missed_slot_count": slot_count - 2 * CYCLE_WINDOW_BLOCKS,
    });
    println!("{line}");
    Ok(())
}
