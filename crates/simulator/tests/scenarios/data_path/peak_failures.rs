//! Nodes that fail and return under load, on limited links.

use super::support::*;

/// The streams of 3,000 trades/s take about 1 Mbit/s.
fn start_loaded_cluster(
    size: Size,
    trades_per_s: u32,
    mbit_per_s: u32,
) -> Result<Cluster, Violation> {
    let config = ClusterConfig { compresses_runs: true, ..size.create_config() };
    let mut cluster = size.start_cluster(config, mbit_per_s)?;
    let market = Market::new(0..PARTICIPANT_COUNT, trades_per_s);
    cluster.add_market(Market { trade_id_length: 20, ..market });
    cluster.run_for_ms(3_000)?;
    Ok(cluster)
}

#[track_caller]
fn wait_until_active(cluster: &mut Cluster, nodes: &[NodeId], timeout: Duration) -> TestResult {
    let start = cluster.now();
    let is_active = |cluster: &Cluster, node| {
        get_status(cluster, node).state == NodeState::Active && get_lag(cluster, node) <= 1
    };
    let mut remaining = nodes.to_vec();
    let are_all_active = |cluster: &Cluster| {
        remaining.pop_if(|node| is_active(cluster, *node));
        remaining.is_empty()
    };
    assert!(cluster.run_until(timeout, are_all_active)?, "{nodes:?} lag after {timeout:?}");
    println!("{} nodes are active after {:.1?}", nodes.len(), cluster.now() - start);
    Ok(())
}

test_at_both_sizes!(f_validators_return_without_slowing_the_others, TWO_REGIONS, long_full_size);

/// Every second one has lost its disk.
fn f_validators_return_without_slowing_the_others(size: Size) -> TestResult {
    let mut cluster = start_loaded_cluster(size, 6_000, 15)?;
    let start = cluster.now();
    let nodes = list_nodes(0..0, 0..0, 0..size.get_fault_threshold());
    nodes.iter().for_each(|&node| cluster.kill_process(node));
    nodes.iter().step_by(2).for_each(|&node| cluster.wipe_disk(node));
    cluster.run_for_ms(10_000)?;
    nodes.iter().for_each(|&node| cluster.restore_process(node));
    wait_until_active(&mut cluster, &nodes, 20 * SECOND)?;
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_500, |trade| trade.created_at >= start);
    Ok(())
}

test_at_both_sizes!(isolated_region_catches_up_within_20_s, FOUR_REGIONS, long_full_size);

fn isolated_region_catches_up_within_20_s(size: Size) -> TestResult {
    let mut cluster = start_loaded_cluster(size, 3_000, 5)?;
    let mut nodes = size.list_all_nodes();
    nodes.retain(|node| node.index % size.region_count == 0);
    let side = nodes.iter().map(|&node| node.into()).collect();
    let start = cluster.now();
    cluster.add_partition(&Partition { side, is_one_way: false, detection_time: Some(2 * SECOND) });
    cluster.run_for_ms(15_000)?;
    cluster.heal_partitions();
    wait_until_active(&mut cluster, &nodes, 20 * SECOND)?;
    let gap = cluster.get_longest_gap(start);
    assert!(gap <= milliseconds(1_500), "the longest gap is {gap:?}");
    cluster.run_until_converged()
}

test_at_both_sizes!(restart_of_all_nodes_in_turn_costs_no_slot, TWO_REGIONS, long_full_size);

/// A quarter of the validators restart at a time, and the other nodes one by one.
fn restart_of_all_nodes_in_turn_costs_no_slot(size: Size) -> TestResult {
    let mut cluster = start_loaded_cluster(size, 3_000, 5)?;
    let (start, validators) = (cluster.now(), size.list_validators());
    let coordinators = list_nodes(0..3, 0..7, 0..0);
    for nodes in validators.chunks(validators.len() / 4).chain(coordinators.chunks(1)) {
        nodes.iter().for_each(|&node| cluster.kill_process(node));
        cluster.run_for_ms(if nodes.len() > 1 { 3_000 } else { 500 })?;
        nodes.iter().for_each(|&node| cluster.restore_process(node));
        wait_until_active(&mut cluster, nodes, 10 * SECOND)?;
    }
    assert_slots_filled(&cluster, &coordinators);
    cluster.run_until_converged()?;
    assert_p99_latency(&cluster, 2_000, |trade| trade.created_at >= start);
    Ok(())
}
