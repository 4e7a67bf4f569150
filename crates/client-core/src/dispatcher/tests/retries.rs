//! When a batch is sent again, and to which producer.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hinterland_types::{BlockHeader, ProducerIndex, Setting, Settings, Slot, Trade};

use super::harness::Harness;
use crate::probe::Probe;
use crate::router::Reply;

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
fn a_probe_times_the_first_flushes_to_a_distant_producer_whose_clock_is_ahead() {
    let mut harness = Harness::new();
    let [round_trip, clock_offset] = [80, 25].map(Duration::from_millis);
    harness
        .dispatcher
        .router
        .record_probe(ProducerIndex(2), Probe { round_trip, clock_offset, ..Probe::default() });
    harness.replies[2] = None;
    harness.submit_trades(0..1);
    harness.run_until(1_000);
    assert_eq!(harness.list_sent(), [(709, 2, 1), (919, 3, 1)]);
}

#[test]
fn a_request_that_needs_a_further_connection_has_time_for_a_tls_handshake() {
    let mut harness = Harness::with_parameters(500, 1);
    let probe = Probe { round_trip: Duration::from_millis(80), ..Probe::default() };
    harness.dispatcher.router.record_probe(ProducerIndex(2), probe);
    harness.replies[2] = None;
    harness.submit_trades(0..3);
    harness.run_until(1_000);
    assert_eq!(harness.list_sent()[3..], [(720, 3, 1), (800, 3, 1), (800, 3, 1)]);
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
fn a_large_block_causes_a_resend_only_of_an_old_batch_that_a_timely_one_overtakes() {
    for (time_ms, slot, expected_count) in [(510, 2, 2), (1_100, 3, 3), (510, 3, 2)] {
        let mut harness = Harness::with_parameters(500, 1);
        harness.dispatcher.awaited_slot = None;
        harness.submit_trades(0..1);
        harness.run_until(time_ms);
        harness.submit_trades(1..2);
        let mut batches = vec![harness.sent[1].batch.clone()];
        for index in 0..6 {
            let create_trade = |number| harness.create_trade(&format!("{index}-{number}"), 1);
            let trades = Vec::from_iter((0..1_000).map(create_trade));
            batches.push(harness.fixture.sign_batch(trades[0].seller, Slot(100), trades));
        }
        harness.finalize_block(slot, &batches);
        assert_eq!(harness.sent.len(), expected_count, "time_ms {time_ms}, slot {slot}");
    }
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

#[test]
fn each_omission_sends_the_batch_to_one_more_producer() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    (2..5).for_each(|slot| harness.finalize_block(slot, &[]));
    assert_eq!(harness.list_sent(), [(909, 2, 1), (1_010, 3, 1), (1_510, 4, 1), (2_010, 5, 1)]);
}

#[test]
fn an_overdue_block_causes_no_resend_of_what_other_producers_have() {
    let mut harness = Harness::new();
    harness.submit_trades(0..20_000);
    let primary_count = harness.sent.iter().filter(|sent| sent.producer == 2).count();
    harness.run_until(3_000);
    assert_eq!(harness.sent.len(), 20 + primary_count);
}

#[test]
fn another_producers_block_may_omit_a_batch_for_four_network_delays() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[5]);
    harness.run_until(850);
    harness.submit_trades(0..1);
    harness.finalize_block(2, &[]);
    assert_eq!(harness.sent.len(), 1);
    harness.finalize_block(3, &[]);
    assert_eq!(harness.sent[1].batch, harness.sent[0].batch);
}

#[test]
fn a_raised_network_delay_postpones_the_resend_for_an_overdue_block() {
    let mut harness = Harness::new();
    let settings = Settings::new(harness.fixture.chain.genesis(), &[Setting::NetworkDelayMs(200)]);
    harness.dispatcher.adopt_network_delay(&settings);
    harness.submit_trades(0..1);
    harness.run_until(3_000);
    assert_eq!(harness.list_sent(), [(909, 2, 1), (2_000, 5, 1)]);
}

#[test]
fn behind_large_blocks_the_delay_of_a_resend_doubles_from_2_s() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    let create_batch = |harness: &Harness, slot, index| {
        let create_trade = |row| harness.create_trade(&format!("{slot}-{index}-{row}"), 100);
        let trades = Vec::from_iter((0..850).map(create_trade));
        harness.fixture.sign_batch(trades[0].seller, Slot(100), trades)
    };
    for slot in 2..18 {
        let batches = Vec::from_iter((0..6).map(|index| create_batch(&harness, slot, index)));
        harness.finalize_block(slot, &batches);
    }
    let times_ms = Vec::from_iter(harness.sent.iter().map(|sent| sent.time_ms));
    assert_eq!(times_ms, [909, 3_010, 7_510]);
}

#[test]
fn the_block_that_ends_a_stall_causes_no_resend_of_recent_batches() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[5]);
    harness.submit_trades(0..200);
    harness.run_until(2_000);
    harness.attempt = BlockHeader::FALLBACK_ATTEMPT;
    harness.finalize_block(2, &[]);
    assert_eq!(harness.sent.len(), 1);
}

#[test]
fn a_late_regular_block_causes_a_resend_of_what_it_omits() {
    let mut harness = Harness::new();
    harness.set_near_producers(&[5]);
    harness.submit_trades(0..200);
    harness.run_until(2_000);
    harness.finalize_block(2, &[]);
    assert_eq!(harness.sent[1].batch, harness.sent[0].batch);
}

#[test]
fn refusals_delay_the_resend_of_an_omitted_batch_only_if_every_producer_refuses() {
    for (refusing_count, is_resend_expected) in [(6, true), (7, false)] {
        let mut harness = Harness::with_parameters(500, 1);
        harness.submit_trades(0..1);
        harness.replies[..refusing_count].fill(Some(Reply::Overloaded));
        harness.submit_trades(1..2);
        harness.replies = [Some(Reply::Accepted); 7];
        harness.finalize_block(2, &[]);
        let copies = harness.sent.iter().filter(|sent| sent.batch == harness.sent[0].batch);
        assert_eq!(copies.count() > 1, is_resend_expected, "refusing_count {refusing_count}");
    }
}

#[test]
fn a_block_that_executes_only_a_resent_batch_is_not_taken_for_full() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.finalize_block(2, &[]);
    harness.submit_trades(1..2);
    harness.finalize_block(3, &[harness.sent[0].batch.clone()]);
    assert_eq!(harness.list_sent()[2..], [(1_434, 3, 1), (1_510, 4, 1)]);
}

#[test]
fn a_resend_goes_to_the_next_primary_if_every_producer_has_omissions() {
    let mut harness = Harness::new();
    for index in (0..7).chain(0..7).chain([3]) {
        harness.dispatcher.router.record_omission(ProducerIndex(index), Instant::now(), false);
    }
    harness.submit_trades(0..1);
    harness.finalize_block(2, &[]);
    assert_eq!(harness.list_sent(), [(909, 2, 1), (1_010, 3, 1)]);
}

#[test]
fn a_resend_skips_a_producer_whose_batch_was_omitted() {
    let mut harness = Harness::new();
    harness.dispatcher.router.record_omission(ProducerIndex(3), Instant::now(), false);
    harness.submit_trades(0..1);
    harness.finalize_block(2, &[]);
    assert_eq!(harness.list_sent(), [(909, 2, 1), (1_010, 4, 1)]);
}

#[test]
fn a_failed_connection_resends_what_only_its_producer_has_acknowledged() {
    let mut harness = Harness::with_parameters(500, 1);
    harness.submit_trades(0..1);
    harness.replies[2] = Some(Reply::Failed);
    harness.submit_trades(1..2);
    assert_eq!(harness.list_sent(), [(510, 2, 1), (510, 2, 1), (510, 3, 1), (510, 3, 1)]);
    assert_eq!(harness.sent[2].batch, harness.sent[0].batch);
}

#[test]
fn overload_backs_off_to_1_s_per_producer_and_signs_no_backlog() {
    let mut harness = Harness::new();
    harness.replies = [Some(Reply::Overloaded); 7];
    harness.submit_trades(0..50_000);
    harness.run_until(10_000);
    for producer in 0..7 {
        let requests = harness.sent.iter().filter(|sent| sent.producer == producer);
        let mut times_ms = Vec::from_iter(requests.map(|sent| sent.time_ms));
        times_ms.retain(|&time_ms| time_ms > 3_000);
        let delays_ms = BTreeSet::from_iter(times_ms.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(delays_ms.len() > 1, "delays_ms {delays_ms:?} have no jitter");
        assert!(delays_ms.iter().all(|ms| (500..=1_001).contains(ms)), "delays_ms {delays_ms:?}");
    }
    // The first requests fill every producer's initial window.
    let batch_ids = BTreeSet::from_iter(harness.sent.iter().map(|sent| sent.batch.id()));
    assert_eq!(batch_ids.len(), 28);
}

#[test]
fn timeouts_grow_only_if_the_first_recipient_answers_before_the_second() {
    for (order, expected_ms) in [([0, 1], 100..400), ([1, 0], 50..100)] {
        let mut harness = Harness::new();
        harness.replies = [None; 7];
        harness.submit_trades(0..200);
        harness.run_until(600);
        order.into_iter().for_each(|index| harness.acknowledge_request(index));
        let measure_timeout = |harness: &mut Harness, first_tag| {
            harness.sent.clear();
            harness.submit_trades(first_tag..first_tag + 200);
            harness.run_until(harness.time_ms + 330);
            (0..harness.sent.len()).rev().for_each(|index| harness.acknowledge_request(index));
            harness.sent[1].time_ms - harness.sent[0].time_ms
        };
        let timeout_ms = measure_timeout(&mut harness, 200);
        assert!(expected_ms.contains(&timeout_ms), "timeout is {timeout_ms} ms after {order:?}");
        harness.replies = [Some(Reply::Accepted); 7];
        (2..40).for_each(|slot| harness.execute_sent_batches(slot, &[]));
        harness.replies = [None; 7];
        assert!(measure_timeout(&mut harness, 400) < 100);
    }
}

#[test]
fn early_flush_still_leaves_time_for_a_resend_after_the_timeouts_have_grown() {
    let mut harness = Harness::new();
    harness.replies = [None; 7];
    harness.submit_trades(0..200);
    harness.run_until(600);
    (0..2).for_each(|index| harness.acknowledge_request(index));
    harness.sent.clear();
    harness.submit_trades(200..201);
    harness.run_until(990);
    assert_eq!(harness.sent.len(), 2, "batches {:?}", harness.list_sent());
}
