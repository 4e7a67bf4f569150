//! Chains whose parameters are at the ends of their ranges.

use std::time::Duration;

use hinterland_simulator::{Cluster, ClusterConfig, LinkQuality, Violation};
use hinterland_types::{
    AdminAction, MAX_BATCH_CONFIRMATIONS, NodeId, Parameters, Price, Quantity, Role,
    iter_transactions,
};

fn list_nodes(role: Role, count: u16) -> Vec<NodeId> {
    (0..count).map(|index| NodeId::new(role, index)).collect()
}

fn restart_all_nodes(cluster: &mut Cluster) {
    cluster.get_current_epoch().nodes().iter().for_each(|(node, _)| cluster.kill_process(node));
    cluster.heal_cluster();
}

/// Returns whether a transaction that sets `network_delay_ms` is final within `timeout`.
fn set_network_delay(
    cluster: &mut Cluster,
    network_delay_ms: u64,
    timeout: Duration,
) -> Result<bool, Violation> {
    let action = AdminAction::SetNetworkDelay { network_delay_ms };
    let (deadline, first_index) = (cluster.now() + timeout, cluster.final_blocks().len());
    let slot_count = 20_000u64.div_ceil(cluster.chain().parameters().block_interval_ms);
    while cluster.now() < deadline {
        cluster.submit_action(action.clone(), slot_count);
        cluster.run_for_ms(500)?;
        let blocks = cluster.final_blocks()[first_index..].iter();
        let mut transactions = blocks.flat_map(|entry| iter_transactions(entry.block.batches()));
        if transactions.any(|transaction| transaction.action == action) {
            return Ok(true);
        }
    }
    Ok(false)
}

#[test]
fn seven_producers_continue_and_restart_with_a_network_delay_of_100_ms() -> Result<(), Violation> {
    let mut cluster = Cluster::new(ClusterConfig { producer_count: 7, ..Default::default() });
    assert!(set_network_delay(&mut cluster, 100, Duration::from_secs(5))?);
    restart_all_nodes(&mut cluster);
    cluster.run_until_converged()
}

#[test]
fn transactions_finalize_at_the_ends_of_every_parameter_range() -> Result<(), Violation> {
    let minimum = Parameters {
        block_interval_ms: 10,
        network_delay_ms: 1,
        base_block_size: MAX_BATCH_CONFIRMATIONS as u32,
        max_block_size: MAX_BATCH_CONFIRMATIONS as u32,
        price_limit: Price(0),
        quantity_limit: Quantity(1),
        gate_closure_min: 0,
        delivery_horizon_days: 1,
        pending_quota: 1,
        relay_group_count: 1,
    };
    let maximum = Parameters {
        block_interval_ms: 60_000,
        network_delay_ms: 5_000,
        base_block_size: 1_000_000,
        max_block_size: 1_000_000,
        price_limit: Price(1_000_000_000_000),
        quantity_limit: Quantity(10_000_000_000),
        gate_closure_min: 24 * 60,
        delivery_horizon_days: 366,
        pending_quota: u32::MAX,
        relay_group_count: u16::MAX,
    };
    for producer_count in 1..=10 {
        for (parameters, opposite) in [(&minimum, &maximum), (&maximum, &minimum)] {
            let mut cluster = Cluster::new(ClusterConfig {
                producer_count,
                block_interval_ms: parameters.block_interval_ms as u16,
                parameters: parameters.clone(),
                // The checker's 5 s between blocks apply only to the default interval and delay.
                scripted_nodes: list_nodes(Role::Producer, producer_count),
                ..Default::default()
            });
            cluster.stop_load();
            let timeout = 2 * parameters.block_interval() + Duration::from_secs(5);
            for delay_ms in [opposite.network_delay_ms, parameters.network_delay_ms] {
                let is_final = set_network_delay(&mut cluster, delay_ms, timeout)?;
                assert!(is_final, "{producer_count} producers, {delay_ms} ms, {parameters:?}");
            }
        }
    }
    Ok(())
}

#[test]
fn min_network_delay_lets_a_transaction_repair_a_delay_that_is_far_too_low() -> Result<(), Violation>
{
    let mut cluster = Cluster::new(ClusterConfig {
        parameters: Parameters { network_delay_ms: 1, ..Default::default() },
        link: LinkQuality::with_delay_ms(1_800, 2_000),
        ..Default::default()
    });
    cluster.stop_load();
    let timeout = Duration::from_secs(90);
    assert!(!set_network_delay(&mut cluster, 2_000, timeout)?);
    cluster.min_network_delay_ms = 2_000;
    restart_all_nodes(&mut cluster);
    assert!(set_network_delay(&mut cluster, 2_000, timeout)?);
    cluster.run_for_ms(10_000)?;
    cluster.min_network_delay_ms = 1;
    restart_all_nodes(&mut cluster);
    assert!(set_network_delay(&mut cluster, 2_500, timeout)?);
    Ok(())
}
