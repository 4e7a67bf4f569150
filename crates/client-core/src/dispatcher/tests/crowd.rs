//! Flushes and resends in a network with many members.

use std::collections::BTreeSet;

use hinterland_types::testing::FixtureConfig;
use hinterland_types::{ProducerIndex, Slot};

use super::harness::Harness;
use crate::router::Reply;

const SLOT_COUNT: u64 = 30;

fn create_harness() -> Harness {
    Harness::with_config(
        FixtureConfig { participant_count: 600, ..Default::default() },
        Default::default(),
    )
}

/// Submits `trade_count` trades evenly before each slot, whose block has `block_size` confirmations
/// unless the chain is stalled. Returns the time before the next slot and the size of each batch.
fn run_slots(
    harness: &mut Harness,
    block_size: u32,
    trade_count: u64,
    is_stalled: bool,
) -> Vec<(u64, usize)> {
    let (mut ids, mut sent) = (BTreeSet::new(), Vec::new());
    let first_slot = harness.time_ms / 500 + 1;
    for slot in first_slot..first_slot + SLOT_COUNT {
        harness.dispatcher.schedule.record_block_size(block_size);
        for index in 0..trade_count {
            harness.run_until(500 * (slot - 1) + 10 + index * 490 / trade_count);
            harness.submit_trades(slot * trade_count + index..slot * trade_count + index + 1);
        }
        harness.run_until(500 * slot);
        let new = harness.sent.iter().filter(|sent| ids.insert(sent.batch.id()));
        sent.extend(new.map(|sent| (500 - sent.time_ms % 500, sent.batch.trade_count())));
        if !is_stalled {
            harness.execute_sent_batches(slot, &[]);
        }
    }
    sent
}

#[test]
fn quiet_member_of_a_busy_network_flushes_once_per_block_at_a_random_time() {
    let sent = run_slots(&mut create_harness(), 40_000, 25, false);
    let leads_ms = BTreeSet::from_iter(sent.iter().map(|batch| batch.0));
    assert!(sent.len() as u64 == SLOT_COUNT && leads_ms.len() > 8, "batches {sent:?}");
    assert!(leads_ms.iter().all(|lead_ms| (20..80).contains(lead_ms)), "batches {sent:?}");
}

#[test]
fn only_flush_between_sites_goes_to_a_near_producer_equally_early_for_every_primary() {
    let mut harness = create_harness();
    harness.set_near_producers(&[0, 4]);
    harness.replies =
        [0, 1, 2, 3, 4, 5, 6].map(|index| (index % 4 == 0).then_some(Reply::Accepted));
    let sent = run_slots(&mut harness, 40_000, 25, false);
    assert!(
        (0..7).all(|index| harness
            .dispatcher
            .router
            .list_candidates(harness.read_clock().instant, Slot(0), &[])
            .contains(&ProducerIndex(index))),
        "a distant producer has timed out"
    );
    assert!(sent[1..].iter().all(|batch| (70..115).contains(&batch.0)), "batches {sent:?}");
    assert!((SLOT_COUNT..=SLOT_COUNT + 1).contains(&(sent.len() as u64)), "batches {sent:?}");
}

#[test]
fn active_member_of_a_busy_network_flushes_every_128_trades_within_a_site() {
    let sent = run_slots(&mut create_harness(), 40_000, 200, false);
    assert!(sent.iter().all(|batch| batch.1 <= 128), "batches {sent:?}");
    assert!(sent.len() as u64 <= 2 * SLOT_COUNT, "batches {sent:?}");
    assert!(sent.iter().all(|&(lead_ms, size)| size == 128 || lead_ms < 45), "batches {sent:?}");
}

#[test]
fn active_member_of_a_busy_network_flushes_every_48_trades_between_sites() {
    let mut harness = create_harness();
    harness.set_near_producers(&[0, 4]);
    let sent = run_slots(&mut harness, 40_000, 200, false);
    assert_eq!(sent.iter().map(|batch| batch.1).max(), Some(48), "batches {sent:?}");
    assert!(sent.len() as u64 <= 5 * SLOT_COUNT, "batches {sent:?}");
}

#[test]
fn late_block_causes_single_flushes_of_small_blocks_for_two_to_six_minutes() {
    let mut harness = create_harness();
    harness.submit_trades(0..1);
    harness.run_until(1_900);
    harness.submit_trades(1..2);
    harness.run_until(2_000);
    let mut ids = BTreeSet::new();
    harness.sent.retain(|sent| ids.insert(sent.batch.id()));
    harness.execute_sent_batches(4, &[]);
    let mut count_batches_from = |time_ms| {
        harness.run_until(time_ms);
        let batch_count = run_slots(&mut harness, 3_000, 25, false).len() as u64;
        // The last trades wait for one more block.
        run_slots(&mut harness, 3_000, 0, false);
        batch_count
    };
    assert_eq!(count_batches_from(100_000), SLOT_COUNT);
    assert!(count_batches_from(362_000) >= 2 * SLOT_COUNT);
}

#[test]
fn small_blocks_spread_the_early_flush_and_keep_the_last() {
    let sent = run_slots(&mut create_harness(), 3_000, 100, false);
    let leads_ms = BTreeSet::from_iter(sent.into_iter().map(|batch| batch.0));
    assert!(leads_ms.range(70..300).count() > 15, "leads {leads_ms:?}");
    assert!(leads_ms.first() < Some(&10), "leads {leads_ms:?}");
}

#[test]
fn late_results_make_a_member_flush_every_third_slot_until_they_arrive() {
    let mut harness = create_harness();
    let sent = run_slots(&mut harness, 40_000, 10, true);
    assert!(
        (SLOT_COUNT / 3..=SLOT_COUNT / 3 + 3).contains(&(sent.len() as u64)),
        "batches {sent:?}"
    );
    let mut ids = BTreeSet::new();
    harness.sent.retain(|sent| ids.insert(sent.batch.id()));
    harness.execute_sent_batches(SLOT_COUNT + 2, &[]);
    assert_eq!(run_slots(&mut harness, 40_000, 10, false).len() as u64, SLOT_COUNT);
}

#[test]
fn results_that_are_a_block_and_a_half_late_skip_no_flush() {
    let mut harness = create_harness();
    harness.dispatcher.schedule.record_block_size(40_000);
    for slot in 1..4 {
        harness.run_until(500 * slot + 20);
        harness.submit_trades(slot..slot + 1);
    }
    harness.run_until(2_000);
    let ids = BTreeSet::from_iter(harness.sent.iter().map(|sent| sent.batch.id()));
    assert_eq!(ids.len(), 3);
}

#[test]
fn empty_blocks_of_a_stall_do_not_end_the_single_flush() {
    let mut harness = create_harness();
    harness.dispatcher.schedule.record_block_size(4_000_000);
    assert_eq!(run_slots(&mut harness, 0, 25, false).len() as u64, SLOT_COUNT);
}

#[test]
fn refused_batch_passes_three_producers_at_once_and_then_backs_off() {
    let mut harness = create_harness();
    harness.replies = [Some(Reply::Overloaded); 7];
    harness.submit_trades(0..1);
    harness.run_until(10_000);
    let times_ms = Vec::from_iter(harness.sent.iter().map(|sent| sent.time_ms));
    assert!(times_ms[0] == times_ms[2] && times_ms.len() <= 15, "times {times_ms:?}");
    harness.replies = [Some(Reply::Accepted); 7];
    harness.sent.clear();
    harness.execute_sent_batches(25, &[]);
    assert_eq!(harness.pending_tags, [0]);
}

#[test]
fn backlog_is_cut_into_equal_shares_after_a_refusal_and_then_into_what_a_block_executes() {
    let mut harness = create_harness();
    harness.replies = [Some(Reply::Overloaded); 7];
    harness.submit_trades(0..1);
    harness.run_until(1_000);
    harness.replies = [Some(Reply::Accepted); 7];
    let mut cut_backlog = |tags, slot: u64| {
        harness.submit_trades(tags);
        harness.run_until(500 * slot);
        let max_size = harness.list_sent().iter().map(|sent| sent.2).max();
        harness.execute_sent_batches(slot, &[]);
        max_size
    };
    let equal_share = cut_backlog(1..600, 6).unwrap();
    assert!((200..=125_000 / 600).contains(&equal_share), "equal_share is {equal_share}");
    assert_eq!(cut_backlog(600..2_600, 8), Some(600));
    cut_backlog(0..0, 12);
    assert_eq!(cut_backlog(2_600..3_600, 14), Some(1_000));
}
