//! Validators that take 600 ms to replay the 1,500 trades of a slot.

use crate::support::*;

const SLOW_REPLAY: Fault = Fault::SlowReplay(Duration::from_millis(600));
/// 5 s of blocks.
const MAX_LAG: u64 = 10;

/// Returns a cluster at 3,000 trades/s whose first `slow_count` validators are slow.
fn start_slow_cluster(validator_count: u16, slow_count: u16) -> Result<Cluster, Violation> {
    let config = ClusterConfig { validator_count, load: FULL_LOAD, ..Default::default() };
    start_cluster(config.with_fault((0..slow_count).map(validator), SLOW_REPLAY))
}

fn run_with_bounded_lag(cluster: &mut Cluster, duration_s: u32) -> TestResult {
    for _ in 0..duration_s {
        cluster.run_for(SECOND)?;
        for node in cluster.chain().iter_node_ids(Role::Validator) {
            let lag = cluster.get_status(node).map_or(0, |_| get_lag(cluster, node));
            assert!(lag <= MAX_LAG, "{node} lags by {lag} blocks at {:?}", cluster.now());
        }
    }
    Ok(())
}

/// Runs with f slow validators for `duration_s`, then kills a fast one.
fn run_slow_minority(validator_count: u16, duration_s: u32) -> TestResult {
    let mut cluster = start_slow_cluster(validator_count, (validator_count - 1) / 3)?;
    run_with_bounded_lag(&mut cluster, duration_s)?;
    assert!(cluster.client_statistics().compute_p99_latency() < SECOND);
    cluster.kill_process(validator(validator_count - 1));
    run_with_bounded_lag(&mut cluster, 15)?;
    cluster.run_until_converged()
}

#[test]
fn fewer_than_f_slow_validators_keep_a_bounded_lag_although_no_quorum_needs_them() -> TestResult {
    let mut cluster = start_slow_cluster(7, 1)?;
    run_with_bounded_lag(&mut cluster, 30)?;
    assert!(cluster.client_statistics().compute_p99_latency() < SECOND);
    cluster.run_until_converged()
}

#[test]
fn f_slow_validators_cost_no_latency_and_take_over_when_a_fast_one_dies() -> TestResult {
    run_slow_minority(7, 40)
}

#[test]
#[ignore = "takes about a minute"]
fn f_slow_validators_can_still_take_over_after_10_min() -> TestResult {
    run_slow_minority(7, 600)
}

#[test]
#[ignore = "takes about a minute"]
fn slow_validators_take_over_on_a_devnet_where_33_are_slow() -> TestResult {
    run_slow_minority(100, 40)
}

/// A fifth of the load and of the replay speed, the least at which a block of the leader's minimum
/// size still fits the budget for votes.
#[test]
#[ignore = "takes minutes"]
fn lag_of_33_slow_validators_is_still_bounded_after_10_min() -> TestResult {
    let load = Load { interval: 5 * FULL_LOAD.interval, ..FULL_LOAD };
    let config = ClusterConfig { load, ..ClusterConfig::for_devnet() };
    let slow_replay = Fault::SlowReplay(5 * Duration::from_millis(600));
    let mut cluster = start_cluster(config.with_fault((0..33).map(validator), slow_replay))?;
    run_with_bounded_lag(&mut cluster, 600)?;
    cluster.kill_process(validator(99));
    run_with_bounded_lag(&mut cluster, 15)?;
    cluster.run_until_converged()
}

#[test]
fn slow_quorum_gets_smaller_blocks_and_the_busiest_signer_gets_refusals() -> TestResult {
    for slow_count in [3, 7] {
        let mut cluster = start_slow_cluster(7, slow_count)?;
        run_with_bounded_lag(&mut cluster, 25)?;
        let recent_blocks = cluster.final_blocks().iter().rev().take(20);
        let trade_count: u32 = recent_blocks.map(|b| b.block.header().trade_count).sum();
        assert!((5_000..30_000).contains(&trade_count), "20 blocks settle {trade_count} trades");
        let overload_counts = &cluster.client_statistics().overload_counts;
        assert!(
            overload_counts.contains_key(&testing::parse_name("exchange")),
            "{overload_counts:?}"
        );
        (0..slow_count).for_each(|index| cluster.remove_fault(validator(index)));
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn blocks_shrink_to_what_a_slow_quorum_replays_in_400_ms() -> TestResult {
    let mut cluster = start_slow_cluster(4, 2)?;
    cluster.run_for(5 * SECOND)?;
    let recent_blocks = cluster.final_blocks().iter().rev().take(7);
    let trade_counts = Vec::from_iter(recent_blocks.map(|b| b.block.header().trade_count));
    let trade_count: u32 = trade_counts.iter().sum();
    assert!((7 * 500..7 * 1_100).contains(&trade_count), "trade_counts are {trade_counts:?}");
    Ok(())
}

#[test]
fn empty_blocks_stay_final_while_a_quorum_needs_3_s_for_the_waiting_trades() -> TestResult {
    let slow_replay = Fault::SlowReplay(Duration::from_secs(300));
    let config = ClusterConfig { validator_count: 4, load: NO_LOAD, ..Default::default() };
    let mut cluster = start_cluster(config.with_fault((0..2).map(validator), slow_replay))?;
    cluster.set_load(Load { interval: 100 * SECOND, trade_count: 15 });
    cluster.run_for(2 * SECOND)?;
    assert_eq!(cluster.client_statistics().trade_count, 15);
    let height = cluster.get_final_height();
    cluster.run_for(20 * SECOND)?;
    assert!(cluster.get_final_height().0 >= height.0 + 4);
    (0..2).for_each(|index| cluster.remove_fault(validator(index)));
    cluster.run_until_converged()
}

#[test]
fn replay_of_a_large_final_block_delays_no_later_trade() -> TestResult {
    let config = ClusterConfig { load: FULL_LOAD, ..Default::default() };
    let mut cluster = start_cluster(config.with_fault([validator(0)], SLOW_REPLAY))?;
    cluster.set_load(Load { interval: SECOND / 80, trade_count: 1_000 });
    cluster.run_for(5 * SECOND)?;
    cluster.set_load(Load { trade_count: 0, ..FULL_LOAD });
    cluster.run_for(3 * SECOND)?;
    cluster.kill_process(validator(1));
    let start = cluster.final_blocks().len();
    cluster.set_load(ClusterConfig::default().load);
    let has_trade = |entry: &FinalBlock| entry.block.header().trade_count > 0;
    assert!(cluster.run_until(5 * SECOND, |c| c.final_blocks()[start..].iter().any(has_trade))?);
    Ok(())
}
