//! The product's client core against the real nodes. Every client verifies its proofs, and must
//! learn the result of every trade.

use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::support::*;

fn use_core(config: ClusterConfig) -> ClusterConfig {
    ClusterConfig { uses_client_core: true, load: NO_LOAD, ..config }
}

fn converge_with_all_results(cluster: &mut Cluster) -> TestResult {
    cluster.run_until_converged()?;
    let statistics = cluster.client_statistics();
    assert!(statistics.submission_count > 0);
    assert_eq!(statistics.settled_submission_count, statistics.submission_count);
    Ok(())
}

#[test]
fn healthy_regions_need_no_resend_and_settle_within_a_slot_and_a_half() -> TestResult {
    let mut config = use_core(FOUR_REGIONS.create_config());
    config.link.packet_loss_probability = 0.0;
    let mut cluster = FOUR_REGIONS.start_cluster(config, 100)?;
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(5_000)?;
    converge_with_all_results(&mut cluster)?;
    assert_eq!(cluster.client_statistics().resend_count, 0);
    assert_p99_latency(&cluster, 900, |_| true);
    Ok(())
}

#[test]
fn batches_move_to_another_producer_when_a_near_one_is_killed_or_paused() -> TestResult {
    for is_killed in [true, false] {
        let mut cluster =
            FOUR_REGIONS.start_cluster(use_core(FOUR_REGIONS.create_config()), 100)?;
        let profile = ClientProfile { region: Some(0), ..Default::default() };
        (0..16).for_each(|index| cluster.set_client_profile(index, profile.clone()));
        cluster.add_market(Market::new(0..16, 3_000));
        cluster.run_for_ms(3_250)?;
        match is_killed {
            true => cluster.kill_process(producer(0)),
            false => cluster.pause_process(producer(0)),
        }
        let failed_at = cluster.now();
        cluster.run_for_ms(5_000)?;
        assert!(cluster.client_statistics().resend_count > 0);
        converge_with_all_results(&mut cluster)?;
        assert_p99_latency(&cluster, 1_100, |trade| trade.created_at >= failed_at);
    }
    Ok(())
}

/// The model client, which tries each producer for 2 s, needs 14 s here.
#[test]
fn backlog_settles_within_5_s_although_six_producers_drop_their_batches() -> TestResult {
    let config = use_core(ClusterConfig { participant_count: 24, ..create_config(4) });
    let mut cluster = start_cluster(config.with_fault((0..6).map(producer), Fault::Censor))?;
    (0..3).for_each(|index| cluster.kill_process(leader(index)));
    cluster.add_burst(&Market::new(0..24, 0), 1_000);
    converge_with_all_results(&mut cluster)?;
    assert!(
        cluster.client_statistics().latencies.iter().all(|&latency| latency <= MAX_FINALITY_GAP)
    );
    Ok(())
}

#[test]
fn batches_that_expire_in_a_stall_are_signed_again_and_settle_once() -> TestResult {
    let mut cluster = start_cluster(use_core(create_config(4)))?;
    cluster.add_market(Market::new(0..4, 50));
    cluster.run_for_ms(1_000)?;
    [0, 1].map(validator).into_iter().for_each(|node| cluster.pause_process(node));
    cluster.run_for_ms(40_000)?;
    cluster.heal_cluster();
    converge_with_all_results(&mut cluster)
}

#[test]
fn clients_follow_a_change_that_replaces_every_producer() -> TestResult {
    let mut cluster =
        start_cluster(use_core(ClusterConfig { spare_count: 3, ..Default::default() }))?;
    cluster.add_market(Market::new(0..4, 200));
    cluster.run_for_ms(1_000)?;
    cluster.change_nodes(&list_nodes(0..0, 0..3, 0..0), &list_nodes(0..0, 3..6, 0..0))?;
    cluster.run_for_ms(3_000)?;
    converge_with_all_results(&mut cluster)
}

/// The clients' batches reach the blocks in different orders, so both parties exceed the quota.
#[test]
fn burst_settles_although_it_exceeds_the_pending_quota() -> TestResult {
    let parameters = Parameters { pending_quota: 100, ..Default::default() };
    let mut cluster = start_cluster(use_core(ClusterConfig { parameters, ..create_config(4) }))?;
    cluster.add_burst(&Market::new(0..2, 0), 1_500);
    converge_with_all_results(&mut cluster)?;
    let blocks = cluster.final_blocks().iter();
    let confirmation_count: u32 = blocks.map(|entry| entry.block.header().confirmation_count).sum();
    assert!(
        (3_001..=12_000).contains(&confirmation_count),
        "confirmation_count is {confirmation_count}"
    );
    Ok(())
}

/// Kills or pauses one random node of each role at a time. Returns the hash of the trace.
fn run_random_faults(seed: u64) -> Result<u64, Violation> {
    let mut cluster =
        start_cluster(use_core(ClusterConfig { seed, ..TWO_REGIONS.create_config() }))?;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    cluster.add_market(Market::new(0..12, 300));
    for _ in 0..4 {
        let nodes = [
            producer(random.random_range(0..7)),
            leader(random.random_range(0..3)),
            validator(random.random_range(0..16)),
        ];
        for node in nodes {
            cluster.run_for_ms(random.random_range(0..500))?;
            if random.random() { cluster.kill_process(node) } else { cluster.pause_process(node) }
        }
        cluster.run_for_ms(random.random_range(0..2_000))?;
        cluster.heal_cluster();
    }
    converge_with_all_results(&mut cluster)?;
    Ok(cluster.get_trace_hash())
}

#[test]
fn every_trade_gets_its_result_under_random_faults_and_a_seed_determines_the_trace() {
    (0..8).into_par_iter().for_each(|seed| {
        let trace_hash =
            run_random_faults(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(run_random_faults(seed), Ok(trace_hash), "seed {seed}");
    });
}
