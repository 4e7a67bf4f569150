//! The time from submission to the start of the executing slot, for `journal/clients/client-batching.md`.

use std::time::{Duration, Instant};

use hinterland_api::ApiConfig;
use hinterland_types::testing::{FixtureConfig, get_utility_name};
use hinterland_types::*;
use tokio::sync::mpsc;

use crate::harness::{Cluster, wait_for};

const TRADES_PER_SECOND: u32 = 3_000;
const DURATION_S: u32 = 8;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement: run it with --release --ignored --nocapture"]
async fn measure_slot_wait() {
    let genesis_time = Timestamp::now();
    let config = FixtureConfig {
        producer_count: 7,
        participant_count: 40,
        genesis_time,
        ..Default::default()
    };
    let cluster = Cluster::start_chain(&config, |_| ApiConfig::default());
    let clients = Vec::from_iter(
        (0..40).map(|index| cluster.create_client(get_utility_name(index).as_str())),
    );
    let (sender, mut updates) = mpsc::unbounded_channel();
    let submitters =
        Vec::from_iter(clients.iter().map(|client| client.create_bulk_submitter(sender.clone())));
    for client in &clients {
        wait_for(client.wait_until_ready()).await;
    }

    let start = Instant::now();
    let trade_count = TRADES_PER_SECOND * DURATION_S;
    for index in 0..trade_count {
        let scheduled_at = start + Duration::from_secs(index.into()) / TRADES_PER_SECOND;
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        let buyer = rand::random_range(0..20);
        let seller = rand::random_range(20..40);
        let trade = cluster.fixture.create_trade(&format!("{index:036}"), buyer, seller);
        for party in [buyer, seller] {
            submitters[usize::from(party)].submit(trade.clone(), Timestamp::now().0).unwrap();
        }
    }

    let chain = &cluster.fixture.chain;
    let mut waits_ms = Vec::new();
    while waits_ms.len() < 2 * trade_count as usize {
        for (submitted_ms, resolution) in wait_for(updates.recv()).await.unwrap().resolutions {
            assert_eq!(resolution.outcome(), Outcome::Settled);
            let slot = resolution.result().unwrap().create_receipt().finality_proof.header().slot;
            waits_ms.push(chain.get_slot_start(slot).0.saturating_sub(submitted_ms));
        }
    }
    waits_ms.sort();
    let p99 = waits_ms[waits_ms.len() * 99 / 100];
    let max = waits_ms[waits_ms.len() - 1];
    let batch_count = cluster.count_accepted_batches() / (2 * DURATION_S as usize);
    println!("slot wait p99 {p99} ms, max {max} ms, {batch_count} batches per block");
}
