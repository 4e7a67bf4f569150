//! When batches are sent, and to which producers.

use std::collections::BTreeSet;
use std::time::Duration;

use hinterland_types::testing::FixtureConfig;
use hinterland_types::{ProducerIndex, Trade};

use super::harness::{Harness, SentBatch};
use crate::probe::Probe;
use crate::router::Reply;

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
fn flushes_earlier_to_any_producer_in_a_large_network() {
    let config = FixtureConfig { validator_count: 301, ..Default::default() };
    let mut harness = Harness::with_config(config, 1_000);
    for index in 0..20 {
        harness.submit_trades(2 * index..2 * index + 1);
        harness.run_until(900 + 500 * index);
        harness.submit_trades(2 * index + 1..2 * index + 2);
        harness.run_until(1_000 + 500 * index);
    }
    // No block is final, so some batches are resent.
    let mut batch_ids = BTreeSet::new();
    harness.sent.retain(|sent| batch_ids.insert(sent.batch.id()));
    let get_rank = |&(time_ms, producer, _): &(u64, u16, usize)| {
        (u64::from(producer) + 7 - (time_ms / 500 + 1) % 7) % 7
    };
    let (shared, late): (Vec<_>, Vec<_>) =
        harness.list_sent().into_iter().partition(|sent| sent.0 % 500 < 400);
    assert_eq!((shared.len(), late.len()), (20, 20));
    assert!(shared.iter().any(|sent| get_rank(sent) != 0));
    assert!(late.iter().all(|sent| get_rank(sent) == 0));
}

#[test]
fn flushes_earlier_while_blocks_are_large() {
    let config = FixtureConfig { validator_count: 100, ..Default::default() };
    let mut harness = Harness::with_config(config, 1_000);
    let mut is_early = Vec::new();
    for (index, block_size) in (0..).zip([6_000, 20_000, 0, 0]) {
        harness.dispatcher.schedule.record_block_size(block_size);
        harness.submit_trades(index..index + 1);
        harness.run_until(900 + 500 * index);
        let has_trade = |sent: &SentBatch| {
            sent.batch
                .iter_trades()
                .any(|trade| trade.to_trade_id().to_string() == index.to_string())
        };
        is_early.push(harness.sent.iter().any(has_trade));
        harness.run_until(1_000 + 500 * index);
    }
    assert_eq!(is_early, [false, true, true, false]);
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
    assert_eq!(harness.list_sent(), [(510, 2, 1_000)]);
}

#[test]
fn sends_full_batches_to_the_producers_in_turn_and_the_remainder_to_the_primary() {
    let mut harness = Harness::new();
    harness.submit_trades(0..3_001);
    harness.run_until(1_000);
    let expected = [(510, 2, 1_000), (510, 3, 1_000), (510, 4, 1_000), (934, 2, 1)];
    assert_eq!(harness.list_sent(), expected);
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
fn a_silent_primary_is_replaced_before_its_slot() {
    let mut harness = Harness::new();
    harness.replies[2] = None;
    harness.submit_trades(0..1);
    harness.run_until(1_000);
    assert_eq!(harness.list_sent(), [(909, 2, 1), (979, 3, 1)]);
}

#[test]
fn resends_the_same_batch_after_a_failure_and_after_a_timeout() {
    let mut harness = Harness::with_parameters(500, 1);
    (harness.replies[2], harness.replies[3]) = (Some(Reply::Failed), None);
    harness.submit_trades(0..1);
    harness.run_until(900);
    harness.submit_trades(1..2);
    assert_eq!(harness.list_sent(), [(510, 2, 1), (510, 3, 1), (580, 4, 1), (900, 4, 1)]);
    assert!(harness.sent[..3].iter().all(|sent| sent.batch == harness.sent[0].batch));
}

#[test]
fn two_omissions_send_the_batch_to_every_producer() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.finalize_block(2, &[]);
    assert_eq!(harness.list_sent(), [(909, 2, 1), (1_010, 3, 1)]);
    harness.finalize_block(3, &[]);
    harness.finalize_block(4, &[]);
    let producers = Vec::from_iter(harness.sent.iter().map(|sent| sent.producer));
    assert_eq!(producers, [2, 3, 4, 5, 6, 0, 1]);
}

#[test]
fn a_producer_that_omits_batches_repeatedly_is_bypassed() {
    assert_primary_is_bypassed(Harness::new());
}

#[test]
fn a_primary_whose_backups_lack_its_batches_is_bypassed() {
    let mut harness = Harness::new();
    harness.producer_rank = 1;
    assert_primary_is_bypassed(harness);
}

fn assert_primary_is_bypassed(mut harness: Harness) {
    for (slot, expected) in [(2, 2), (9, 2), (16, 3)] {
        harness.run_until(slot * 500 - 100);
        harness.submit_trades(slot..slot + 1);
        harness.finalize_block(slot, &[]);
        assert_eq!(harness.sent[0].producer, expected, "slot {slot}");
        harness.execute_sent_batches(slot + 1, &[]);
    }
}

#[test]
fn a_batch_of_an_overdue_primary_is_resent_once_before_the_backups_build() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.run_until(3_000);
    assert_eq!(harness.list_sent(), [(909, 2, 1), (1_550, 4, 1)]);
}

#[test]
fn an_overdue_block_causes_no_resend_of_what_other_producers_have() {
    let mut harness = Harness::new();
    harness.submit_trades(0..7_000);
    harness.run_until(3_000);
    assert_eq!(harness.sent.len(), 8);
    assert_eq!(harness.sent[7].batch, harness.sent[0].batch);
}

#[test]
fn a_probe_times_the_first_flushes_to_a_distant_producer_whose_clock_is_ahead() {
    let mut harness = Harness::new();
    let [round_trip, clock_offset] = [80, 25].map(Duration::from_millis);
    harness.dispatcher.router.record_probe(ProducerIndex(2), Probe { round_trip, clock_offset });
    harness.replies[2] = None;
    harness.submit_trades(0..1);
    harness.run_until(1_000);
    assert_eq!(harness.list_sent(), [(709, 2, 1), (919, 3, 1)]);
}

#[test]
fn a_request_that_needs_a_further_connection_has_time_for_a_tls_handshake() {
    let mut harness = Harness::with_parameters(500, 1);
    let probe = Probe { round_trip: Duration::from_millis(80), clock_offset: Duration::ZERO };
    harness.dispatcher.router.record_probe(ProducerIndex(2), probe);
    harness.replies[2] = None;
    harness.submit_trades(0..3);
    harness.run_until(1_000);
    assert_eq!(harness.list_sent()[3..], [(720, 3, 1), (720, 3, 1), (800, 3, 1)]);
}

#[test]
fn full_batches_go_to_a_near_producer_only_just_before_a_slot() {
    let mut harness = Harness::new();
    for index in 0..7 {
        let round_trip = Duration::from_millis(if index == 6 { 2 } else { 80 });
        let probe = Probe { round_trip, clock_offset: Duration::ZERO };
        harness.dispatcher.router.record_probe(ProducerIndex(index), probe);
    }
    for (time_ms, first_tag) in [(900, 0), (920, 1_000)] {
        harness.run_until(time_ms);
        harness.submit_trades(first_tag..first_tag + 1_000);
    }
    assert_eq!(harness.list_sent(), [(900, 2, 1_000), (920, 6, 1_000)]);
}

#[test]
fn a_backlog_behind_full_blocks_is_not_resent() {
    let mut harness = Harness::with_parameters(500, 1);
    harness.submit_trades(0..3);
    for slot in 2..5 {
        let batch = harness.sent[slot as usize - 2].batch.clone();
        harness.finalize_block(slot, &[batch]);
    }
    assert_eq!((harness.sent.len(), harness.pending_tags), (3, vec![0, 1, 2]));
}

#[test]
fn a_batch_that_a_later_one_overtakes_is_resent() {
    let mut harness = Harness::with_parameters(500, 1);
    harness.submit_trades(0..2);
    harness.finalize_block(2, &[harness.sent[1].batch.clone()]);
    assert_eq!(harness.sent[2].batch, harness.sent[0].batch);
}

#[test]
fn overload_limits_the_request_rate_and_keeps_the_order() {
    let mut harness = Harness::with_parameters(500, 1);
    harness.replies = [Some(Reply::Overloaded); 7];
    harness.submit_trades(0..100);
    harness.run_until(1_510);
    assert!(harness.sent.len() <= 41, "{} requests in 1 s", harness.sent.len());
    harness.sent.clear();
    harness.replies = [Some(Reply::Accepted); 7];
    harness.execute_sent_batches(4, &[]);
    assert_eq!(harness.pending_tags, Vec::from_iter(0..100));
}

#[test]
fn signs_trades_again_only_after_a_block_passes_the_expiry_slot() {
    let mut harness = Harness::new();
    harness.replies = [Some(Reply::Failed); 7];
    harness.submit_trades(0..2);
    harness.run_until(20_000);
    harness.replies = [Some(Reply::Accepted); 7];
    harness.run_until(3_600_000);
    let batch_ids = BTreeSet::from_iter(harness.sent.iter().map(|sent| sent.batch.id()));
    assert_eq!(batch_ids.len(), 1);

    let expired_trades: Vec<Trade> = harness.sent[0].batch.to_content().trades;
    harness.sent.clear();
    harness.finalize_block(7_200, &[]);
    assert_eq!(harness.sent[0].batch.to_content().trades, expired_trades);
    harness.execute_sent_batches(7_201, &[]);
    assert_eq!(harness.pending_tags, [0, 1]);
}
