//! The effect on other members of processes that submit a settled file again.

use std::{fs, iter};

use anyhow::Result;
use hinterland_devnet::DevnetOptions;
use serde_json::json;

use super::cluster::{Cluster, check_report};
use super::{Environment, format_participant, map_concurrently, measure_ms};
use crate::process::run_command;

/// The number of participants that trade during the resubmission.
const OTHER_PARTY_COUNT: u16 = 40;
const OFFSET_S: u64 = 3;

/// Prints the p99 latency of 40 members while processes of `submit` send a settled file again.
#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    trade_count: usize,
    #[arg(long, value_name = "N", default_value_t = 8)]
    process_count: usize,
    /// The other members' trades per second.
    #[arg(long, value_name = "N", default_value_t = 3_000)]
    rate: u32,
}

pub fn measure_resubmission(environment: &Environment, options: &Options) -> Result<()> {
    let participant_count = OTHER_PARTY_COUNT + 2;
    let devnet_options =
        DevnetOptions { validator_count: 8, participant_count, ..DevnetOptions::default() };
    let cluster = Cluster::launch(environment, &devnet_options)?;
    let parties = [OTHER_PARTY_COUNT, OTHER_PARTY_COUNT + 1].map(format_participant);
    cluster.write_trade_file(iter::repeat_n(parties.clone(), options.trade_count))?;
    run_command(&mut cluster.create_submit_command())?;

    // `bench` trades among the participants that have a key.
    for party in parties {
        fs::remove_file(cluster.devnet.key_directory().join(format!("{party}.secret.json")))?;
    }
    let rate = options.rate;
    let bench =
        cluster.start_bench(&format!("--rate {rate} --duration-s 9 --warm-up-s {OFFSET_S}"))?;
    cluster.sleep_ms(OFFSET_S * 1_000)?;
    let commands = (0..options.process_count).map(|_| cluster.create_submit_command());
    let (_, resubmission_ms) = measure_ms(|| {
        let outputs = map_concurrently(commands, |mut command| run_command(&mut command));
        outputs.into_iter().collect::<Result<Vec<_>>>()
    })?;
    let report = cluster.wait_for_report(bench)?;
    let line = json!({
        "resubmission_ms": resubmission_ms,
        "others_p99_ms": report.latency_ms.p99,
        "missed_slot_count": report.blocks.missed_slot_count,
    });
    println!("{line}");
    check_report(&report)
}
