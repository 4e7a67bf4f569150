//! Blocks and syncs that outlast the timeouts. They cost time, but never progress.

use hinterland_consensus::{Decision, TimeoutReason};

use crate::support::*;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns the longest wait of a trade that was created from `start` on.
fn get_max_latency(cluster: &Cluster, start: Duration) -> Duration {
    let trades = cluster.trade_records().iter().filter(|trade| trade.created_at >= start);
    let latencies = trades.map(|t| t.settled_at.unwrap_or(cluster.now()) - t.created_at);
    latencies.max().expect("trades have been created")
}

fn has_final_batch(cluster: &Cluster, is_expected: impl Fn(&Batch) -> bool) -> bool {
    let mut batches = cluster.final_blocks().iter().flat_map(|entry| entry.block.batches());
    batches.any(|batch| is_expected(batch))
}

fn are_trades_settled(cluster: &Cluster) -> bool {
    let statistics = cluster.client_statistics();
    statistics.latencies.len() == statistics.trade_count
}

fn is_expensive(batch: &Batch) -> bool {
    batch.trade_count() == 7
}

/// Offers every producer a batch that takes `cost` in any block.
fn submit_expensive_batch(cluster: &mut Cluster, cost: Duration) {
    cluster.set_block_cost(move |work| {
        cost * work.batches.iter().filter(|batch| is_expensive(batch)).count() as u32
    });
    let fixture = cluster.fixture();
    let trades = (0..7).map(|index| fixture.create_trade(&format!("expensive-{index}"), 0, 1));
    let expiry_slot = Slot(cluster.get_current_slot().0 + 110);
    let batch = fixture.sign_batch(testing::parse_name("exchange"), expiry_slot, trades.collect());
    (0..7).for_each(|index| cluster.submit_batch(ProducerIndex(index), batch.clone()));
}

#[test]
fn batch_that_takes_up_to_1_2_s_is_final_without_a_fallback_block() -> TestResult {
    for cost_ms in [500, 900, 1_200] {
        let mut cluster = start_cluster(create_config(4))?;
        submit_expensive_batch(&mut cluster, ms(cost_ms));
        let is_final = |cluster: &Cluster| has_final_batch(cluster, is_expensive);
        assert!(cluster.run_until(3 * SECOND, is_final)?, "cost_ms {cost_ms}");
        assert!(cluster.final_blocks().iter().all(|entry| !entry.block.header().is_fallback()));
    }
    Ok(())
}

#[test]
fn batch_that_takes_2_s_is_final_in_a_retry_of_its_own() -> TestResult {
    for load in [NO_LOAD, ClusterConfig::default().load] {
        let mut cluster = start_cluster(ClusterConfig { load, ..create_config(4) })?;
        submit_expensive_batch(&mut cluster, 2 * SECOND);
        let is_final = |cluster: &Cluster| has_final_batch(cluster, is_expensive);
        assert!(cluster.run_until(50 * SECOND, is_final)?, "{load:?}");
        println!("{load:?}: final at {:?}", cluster.now());
    }
    Ok(())
}

#[test]
fn expensive_batch_holds_back_no_other_trade_and_causes_no_gap_of_5_s() -> TestResult {
    for cost_s in [3, 20] {
        let mut cluster = start_cluster(create_config(4))?;
        let start = cluster.now();
        submit_expensive_batch(&mut cluster, cost_s * SECOND);
        cluster.run_for(60 * SECOND)?;
        // The trades that have shared a block with the batch wait for the retries.
        let latencies = [start, start + 3 * SECOND].map(|start| get_max_latency(&cluster, start));
        println!("cost_s {cost_s}: the longest waits are {latencies:?}");
        assert!(latencies[0] < 30 * SECOND, "cost_s {cost_s}: latencies are {latencies:?}");
        assert!(latencies[1] < MAX_FINALITY_GAP, "cost_s {cost_s}: latencies are {latencies:?}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the batch has expired")]
fn batch_of_a_member_that_takes_3_s_becomes_final() {
    let mut cluster = start_cluster(create_config(4)).unwrap();
    submit_expensive_batch(&mut cluster, 3 * SECOND);
    let is_final = |cluster: &Cluster| has_final_batch(cluster, is_expensive);
    assert!(cluster.run_until(60 * SECOND, is_final).unwrap(), "the batch has expired");
}

#[test]
fn checker_detects_batches_that_wait_while_only_empty_blocks_are_final() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    cluster.set_block_cost(|work| 5 * SECOND * u32::from(!work.batches.is_empty()));
    let result = cluster.run_for(40 * SECOND);
    assert!(matches!(result, Err(Violation::OnlyEmptyBlocks { .. })), "result: {result:?}");
    Ok(())
}

#[test]
fn transaction_of_the_operators_becomes_final_however_long_it_takes() -> TestResult {
    for (producer_ms, validator_ms) in [(2_000, 2_000), (8_000, 8_000), (2_000, 4_000)] {
        let mut cluster = start_cluster(create_config(4))?;
        cluster.set_block_cost(move |BlockWork { node, batches, .. }| {
            let cost_ms = if node.role == Role::Validator { validator_ms } else { producer_ms };
            ms(cost_ms)
                * batches.iter().filter(|batch| batch.transaction().is_some()).count() as u32
        });
        let participant = testing::get_utility_name(0);
        let credit_limit = MAX_CREDIT_LIMIT;
        cluster.submit_action(AdminAction::SetCreditLimit { participant, credit_limit }, 110);
        let is_final = |c: &Cluster| has_final_batch(c, |batch| batch.transaction().is_some());
        assert!(cluster.run_until(40 * SECOND, is_final)?, "validator_ms {validator_ms}");
        println!("validator_ms {validator_ms}: final at {:?}", cluster.now());
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn slow_transaction_that_needs_no_signature_causes_no_gap_of_5_s() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: NO_LOAD, ..create_config(4) })?;
    cluster.set_block_cost(|work| 8 * SECOND * work.batches.len() as u32);
    let action = AdminAction::RevealReferences { references: Vec::new() };
    let mut signed = cluster.fixture().sign_transaction(action, cluster.get_current_slot());
    signed.signatures.clear();
    let expiry_slot = Slot(cluster.get_current_slot().0 + 20);
    let batch = Batch::wrap_transaction(&signed, testing::parse_name("exchange"), expiry_slot);
    (0..7).for_each(|index| cluster.submit_batch(ProducerIndex(index), batch.clone().into()));
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.final_blocks().iter().any(|entry| entry.block.header().is_fallback()));
    Ok(())
}

/// Fallback blocks skip no slot, so they stay cheap and the chain falls ever further behind.
#[test]
fn trades_settle_after_an_outage_although_the_block_that_skips_its_slots_is_slow() -> TestResult {
    for cost_ms in [1_300, 3_000, 10_000] {
        let mut cluster = start_cluster(create_config(4))?;
        cluster.set_block_cost(move |work| {
            ms(cost_ms) * u32::from(work.slot.0 > work.parent_slot.0 + 60)
        });
        let nodes = list_nodes(0..3, 0..7, 0..4);
        nodes.iter().for_each(|&node| cluster.kill_process(node));
        cluster.run_for(60 * SECOND)?;
        nodes.iter().for_each(|&node| cluster.restore_process(node));
        let (start, count) = (cluster.now(), cluster.client_statistics().latencies.len());
        let has_settled = |cluster: &Cluster| cluster.client_statistics().latencies.len() > count;
        assert!(cluster.run_until(5 * SECOND + 3 * ms(cost_ms), has_settled)?, "cost_ms {cost_ms}");
        println!("cost_ms {cost_ms}: a trade has settled after {:?}", cluster.now() - start);
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn trades_settle_although_every_block_is_slow() -> TestResult {
    for cost_ms in [1_300, 3_000] {
        let mut cluster = start_cluster(create_config(4))?;
        cluster.set_block_cost(move |_| ms(cost_ms));
        cluster.run_for(20 * SECOND)?;
        cluster.stop_load();
        assert!(cluster.run_until(30 * ms(cost_ms), are_trades_settled)?, "cost_ms {cost_ms}");
        println!("cost_ms {cost_ms}: settled at {:?}", cluster.now());
    }
    Ok(())
}

#[test]
fn trades_settle_although_a_quorum_replays_only_five_per_second() -> TestResult {
    for slow_count in [2, 4] {
        let slow_replay = Fault::SlowReplay(Duration::from_secs(300));
        let config = ClusterConfig { load: NO_LOAD, ..create_config(4) };
        let mut cluster =
            start_cluster(config.with_fault((0..slow_count).map(validator), slow_replay))?;
        cluster.run_for(SECOND)?;
        cluster.set_load(Load { interval: ms(20), trade_count: 2 });
        cluster.run_for(ms(1_400))?;
        cluster.stop_load();
        assert!(cluster.run_until(240 * SECOND, are_trades_settled)?, "slow_count {slow_count}");
        println!("slow_count {slow_count}: settled at {:?}", cluster.now());
    }
    Ok(())
}

#[test]
fn trades_settle_although_the_quorum_needs_a_slow_disk() -> TestResult {
    for (slow_count, sync_ms) in [(1, 450), (1, 1_500), (3, 1_500), (1, 4_000), (3, 4_000)] {
        let mut cluster = start_cluster(create_config(4))?;
        cluster.kill_process(validator(3));
        (0..slow_count)
            .for_each(|index| cluster.set_sync_time(validator(index), Some(ms(sync_ms))));
        cluster.run_for(20 * ms(sync_ms))?;
        let (start, height) = (cluster.now(), cluster.final_blocks().len());
        cluster.run_for(40 * ms(sync_ms))?;
        let blocks = &cluster.final_blocks()[height..];
        let regular_count = blocks.iter().filter(|entry| !entry.block.batches().is_empty()).count();
        println!(
            "slow_count {slow_count}, sync_ms {sync_ms}: {regular_count} of {} blocks have batches, gap {:?}",
            blocks.len(),
            cluster.get_longest_gap(start)
        );
        assert!(regular_count >= 6, "slow_count {slow_count}, sync_ms {sync_ms}: {regular_count}");
        for reason in [TimeoutReason::ProducerComplaint, TimeoutReason::LateCertificates] {
            let count = cluster.count_decisions(Decision::Timeout(reason));
            assert!(sync_ms < 1_500 || count == 0, "sync_ms {sync_ms}: {count} of {reason:?}");
        }
        (0..slow_count).for_each(|index| cluster.set_sync_time(validator(index), None));
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// The checker requires a final block within 5 s of the release of the disk.
#[test]
fn blocked_sync_lengthens_no_timeout_beyond_its_own_duration() -> TestResult {
    let scripted_nodes = list_nodes(0..3, 0..6, 3..4);
    let mut cluster = start_cluster(ClusterConfig { scripted_nodes, ..create_config(4) })?;
    cluster.kill_process(validator(3));
    cluster.block_disk(validator(0), 10 * SECOND);
    cluster.run_for(SECOND)?;
    cluster.set_interceptor(|Envelope { message, .. }| {
        (!matches!(message, Message::Proposal(_))).then_some(Duration::ZERO)
    });
    cluster.run_for(20 * SECOND)
}
