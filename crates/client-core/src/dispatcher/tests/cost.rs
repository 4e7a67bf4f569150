//! The CPU time per trade, for `journal/clients/client-batching.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;

use crate::clock::ChainClock;
use crate::submission::QueuedTrade;
use crate::testing::{TaggedUpdates, create_ledger, create_session, finalize_results};
use crate::tracker::Tracker;

#[test]
#[ignore = "a measurement: run it with --release --ignored --nocapture"]
fn measure_cost_per_trade() {
    const TRADE_COUNT: u32 = 6_000;
    let fixture = Fixture::default();
    let signer = parse_name("exchange");
    let mut ledger = create_ledger(&fixture);
    let mut tracker = Tracker::new(fixture.chain.clone(), signer, Duration::ZERO);
    let session = create_session();
    for slot in 1..=20 {
        let create_trade = |index| fixture.create_trade(&format!("{slot:016}-{index:019}"), 0, 1);
        let trades = Vec::from_iter((0..TRADE_COUNT).map(create_trade));
        let start = Instant::now();
        for trade in trades {
            fixture.chain.genesis_directory().check_trade(signer, &trade).unwrap();
            let (intent, called_at) = (Intent::Confirm, Instant::now());
            tracker.insert_trade(QueuedTrade { trade, intent, called_at, recipient: 0 });
        }
        let queue_time = start.elapsed() / TRADE_COUNT;
        let start = Instant::now();
        let now = ChainClock::default().read_at(start, Duration::ZERO);
        let mut keys = Vec::new();
        let mut batches = Vec::new();
        while tracker.count_unsigned() > 0 {
            let (batch_keys, trades, _) = tracker.take_unsigned(MAX_BATCH_CONFIRMATIONS, now);
            keys.extend(batch_keys);
            let content = BatchContent {
                signer,
                nonce: session.create_nonce(&mut rand::rng()),
                expiry_slot: Slot(slot),
                trades,
            };
            let batch = Batch::sign(&fixture.chain, &fixture.member_keys[&signer], content);
            batches.push(encode(&batch));
            session.insert_batch(batch);
        }
        let sign_time = start.elapsed() / TRADE_COUNT;
        let batches = Vec::from_iter(batches.iter().map(|bytes| borsh::from_slice(bytes).unwrap()));
        let feed = (signer, session.id, false);
        let bytes =
            encode(&finalize_results(&fixture, &mut ledger, (Slot(slot), 0, 0), &batches, feed));
        let start = Instant::now();
        let proven: CompactResults = borsh::from_slice(&bytes).unwrap();
        let results = Arc::new(proven.verify(&fixture.chain, |id| session.find_batch(id)).unwrap());
        let verify_time = start.elapsed() / TRADE_COUNT;
        let start = Instant::now();
        let mut updates = TaggedUpdates::default();
        tracker.apply_block(&results, &keys, false, false, &mut updates);
        let match_time = start.elapsed() / TRADE_COUNT;
        assert_eq!(updates.resolutions.len(), TRADE_COUNT as usize);
        println!(
            "queue {queue_time:?} sign {sign_time:?} verify {verify_time:?} match {match_time:?}, \
             {} bytes in the feed",
            bytes.len() / TRADE_COUNT as usize
        );
    }
}
