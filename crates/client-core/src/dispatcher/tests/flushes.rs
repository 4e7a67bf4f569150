//! When a batch is first sent, and to which producer.

use std::collections::BTreeSet;

use hinterland_types::testing::FixtureConfig;

use super::harness::Harness;
use crate::router::Reply;

/// Submits one trade per millisecond until `slot`, whose block executes them. Returns the time before
/// the slot, the producer and the size of each batch.
fn run_slot(harness: &mut Harness, slot: u64, block_size: u32) -> Vec<(u64, u16, usize)> {
    harness.dispatcher.schedule.record_block_size(block_size);
    for time_ms in harness.time_ms..500 * slot - 60 {
        harness.run_until(time_ms);
        harness.submit_trades(time_ms..time_ms + 1);
    }
    harness.run_until(500 * slot);
    let mut sent = harness.list_sent();
    sent.iter_mut().for_each(|(time_ms, ..)| *time_ms = 500 * slot - *time_ms);
    harness.execute_sent_batches(slot, &[]);
    sent
}

fn collect_producers(sent: impl IntoIterator<Item = (u64, u16, usize)>) -> Vec<u16> {
    Vec::from_iter(BTreeSet::from_iter(sent.into_iter().map(|(_, producer, _)| producer)))
}

#[test]
fn flushes_three_times_to_the_primary_just_before_its_slot() {
    let mut harness = Harness::new();
    harness.submit_trades(0..5);
    harness.run_until(950);
    harness.submit_trades(7..9);
    harness.run_until(995);
    harness.submit_trades(5..6);
    harness.run_until(997);
    harness.submit_trades(6..7);
    harness.run_until(1_500);
    assert_eq!(harness.list_sent(), [(909, 2, 5), (976, 2, 2), (996, 2, 1), (1_434, 3, 1)]);
}

#[test]
fn flushes_before_every_slot_of_20_ms() {
    let mut harness = Harness::with_parameters(20, 1_000);
    harness.submit_trades(0..1);
    harness.run_until(45);
    harness.submit_trades(1..2);
    harness.run_until(60);
    assert_eq!(harness.list_sent(), [(31, 2, 1), (56, 3, 1)]);
}

#[test]
fn sends_a_full_batch_at_once() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1_001);
    assert!(matches!(harness.list_sent()[..], [(510, _, 1_000), (510, 2, 1)]));
}

#[test]
fn splits_a_batch_that_would_exceed_the_byte_limit() {
    let mut harness = Harness::new();
    for tag in 0..1_000 {
        harness.submit_trade(harness.create_trade(&format!("{tag:€>100}"), 100), tag);
    }
    harness.execute_sent_batches(2, &[]);
    assert_eq!(harness.pending_tags, Vec::from_iter(0..1_000));
}

#[test]
fn signs_each_confirmation_alone_on_request() {
    let mut harness = Harness::with_parameters(500, 1);
    harness.submit_trades(0..3);
    assert_eq!(harness.list_sent(), [(510, 2, 1); 3]);
}

#[test]
fn sends_a_small_batch_at_once_but_at_most_every_10_ms() {
    let mut harness = Harness::new();
    (0..3).for_each(|index| harness.submit_trades(200 * index..200 * (index + 1)));
    harness.run_until(900);
    assert_eq!(harness.list_sent(), [(510, 2, 200), (520, 2, 400)]);
}

#[test]
fn light_traffic_goes_to_the_near_producers_in_time_for_a_distant_primary() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[1, 5]);
    let mut all_sent = Vec::new();
    for slot in 2..16 {
        let sent = run_slot(&mut harness, slot, 0);
        assert!(sent.len() <= 5, "slot {slot} has the batches {sent:?}");
        match (slot % 7) as u16 {
            primary @ (1 | 5) => assert_eq!(collect_producers(sent), [primary]),
            _ => all_sent.extend(sent),
        }
    }
    assert_eq!(all_sent.iter().map(|sent| sent.0).min(), Some(55));
    assert_eq!(collect_producers(all_sent), [1, 5]);
}

#[test]
fn a_busy_network_gets_steady_flushes_that_use_distant_producers_while_there_is_time() {
    for (validator_count, block_size, slot_count) in [(4, 30_000, 200), (400, 3_000, 5)] {
        let config = FixtureConfig { validator_count, ..Default::default() };
        let mut harness = Harness::with_config(config, Default::default());
        harness.set_near_producers(&[1, 5]);
        let slots = 2..2 + slot_count;
        let mut sent = Vec::new();
        for slot in slots {
            for batch @ (lead_ms, producer, _) in run_slot(&mut harness, slot, block_size) {
                let route_ms = if u64::from(producer) == slot % 7 { 59 } else { 109 };
                assert!(
                    [1, 5].contains(&producer) || lead_ms > route_ms,
                    "{batch:?} in slot {slot}"
                );
                sent.push(batch);
            }
        }
        assert!(
            sent.iter().filter(|sent| sent.0 > 335).count() >= slot_count as usize,
            "batches {sent:?}"
        );
        sent.retain(|sent| (110..174).contains(&sent.0));
        assert!(slot_count < 200 || collect_producers(sent).len() == 7);
    }
}

#[test]
fn a_busy_network_gives_the_near_producers_only_small_batches_just_before_a_slot() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[1, 5]);
    let mut sent = Vec::from_iter((2..16).flat_map(|slot| run_slot(&mut harness, slot, 30_000)));
    sent.retain(|(_, producer, _)| [1, 5].contains(producer));
    assert!(sent.len() >= 14, "batches {sent:?}");
    assert!(
        sent.iter().all(|&(lead_ms, _, size)| lead_ms <= 174 && size <= lead_ms as usize),
        "batches {sent:?}"
    );
}

#[test]
fn a_busy_network_lengthens_the_timeout_of_an_acknowledgement() {
    for (block_size, expected_ms) in [(0, 70), (30_000, 190)] {
        let mut harness = Harness::new();
        harness.replies = [None; 7];
        harness.dispatcher.schedule.record_block_size(block_size);
        harness.submit_trades(0..200);
        harness.run_until(800);
        assert_eq!(harness.sent[1].time_ms - harness.sent[0].time_ms, expected_ms);
    }
}

#[test]
fn a_doubled_block_size_changes_no_flush_at_one_site() {
    let mut harness = Harness::new();
    let mut list_times = |slot, block_size| {
        Vec::from_iter(run_slot(&mut harness, slot, block_size).into_iter().map(|sent| sent.0))
    };
    (2..9).for_each(|slot| drop(list_times(slot, 3_000)));
    assert_eq!(list_times(9, 3_000), list_times(10, 8_000));
}

#[test]
fn a_backlog_uses_several_connections_to_every_producer() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[1, 5]);
    harness.replies = [None; 7];
    harness.submit_trades(0..50_000);
    harness.run_until(1_500);
    for producer in 0..7 {
        assert_eq!(harness.sent.iter().filter(|sent| sent.producer == producer).count(), 4);
    }
}

#[test]
fn the_load_moves_to_distant_producers_when_the_near_ones_fail() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[1, 5]);
    (harness.replies[1], harness.replies[5]) = (Some(Reply::Failed), Some(Reply::Failed));
    run_slot(&mut harness, 2, 0);
    assert_eq!(collect_producers(run_slot(&mut harness, 3, 0)), [3]);
}
