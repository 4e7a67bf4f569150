use super::{MIN_SIZE_LIMIT, SizeLimit};
use crate::tests::harness::*;

const ROUND_LATENCY_MS: u64 = 100;

/// Returns the limit after a block of `confirmation_count` was replayed in `replay_ms`.
fn compute_next_limit(limit: u32, confirmation_count: u32, replay_ms: u64) -> u32 {
    let round_latency = Duration::from_millis(ROUND_LATENCY_MS);
    let mut size_limit = SizeLimit { limit, round_latency, ..SizeLimit::new(&FIXTURE.chain) };
    let latency = round_latency + Duration::from_millis(replay_ms);
    run_in_context(|context| size_limit.update_limit(context, confirmation_count, latency));
    size_limit.get_limit()
}

#[test]
fn one_full_block_sets_the_limit_to_what_a_quorum_replays_within_the_budget() {
    // A quorum replays 5 confirmations per millisecond, and the budget is 400 ms.
    for limit in [500, 100_000] {
        assert_eq!(compute_next_limit(limit, limit, (limit / 5).into()), 2_000);
    }
}

#[test]
fn small_block_raises_the_limit_no_further_than_it_proves() {
    assert_eq!(compute_next_limit(10_000, 400, 100), 10_000);
    assert_eq!(compute_next_limit(1_000, 400, 100), 1_600);
}

#[test]
fn limit_grows_by_an_eighth_per_block_only_while_two_overruns_are_recent() {
    let measure_blocks = |replay_times_ms: &[u64]| {
        let mut size_limit = SizeLimit::new(&FIXTURE.chain);
        for &replay_ms in replay_times_ms {
            let (size, latency) = (size_limit.get_limit(), Duration::from_millis(replay_ms));
            run_in_context(|context| size_limit.update_limit(context, size, latency));
        }
        size_limit.get_limit()
    };
    assert_eq!(measure_blocks(&[800, 40]), 30_000);
    assert_eq!(measure_blocks(&[800, 1_000, 40]), 1_350);
    assert_eq!(measure_blocks(&[&[800, 1_000], &[400; 14][..], &[40]].concat()), 12_000);
}

#[test]
fn replay_counts_as_at_least_half_of_the_latency() {
    assert_eq!(compute_next_limit(1_000, 1_000, 0), 8_000);
}

#[test]
fn one_slow_confirmation_round_barely_raises_the_round_latency() {
    let round_latency = Duration::from_millis(16);
    let mut size_limit = SizeLimit { round_latency, ..SizeLimit::new(&FIXTURE.chain) };
    size_limit.update_round_latency(Duration::from_millis(900));
    assert_eq!(size_limit.round_latency, Duration::from_millis(28));
    size_limit.update_round_latency(Duration::from_millis(12));
    assert_eq!(size_limit.round_latency, Duration::from_millis(12));
}

#[test]
fn slow_certificate_of_a_small_block_leaves_the_limit_unchanged() {
    assert_eq!(compute_next_limit(10_000, MIN_SIZE_LIMIT, 60_000), 10_000);
}

#[test]
fn limit_stays_between_the_minimum_and_max_block_size() {
    let max_limit = FIXTURE.chain.parameters().max_block_size;
    assert_eq!(compute_next_limit(300, 300, 60_000), MIN_SIZE_LIMIT);
    assert_eq!(compute_next_limit(max_limit, u32::MAX, 0), max_limit);
}
