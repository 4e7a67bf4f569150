//! Changes of the node set under load.

use std::ops::Range;
use std::time::Duration;

use hinterland_consensus::Message;
use hinterland_dissemination::DataMessage;
use hinterland_simulator::{Cluster, ClusterConfig, Violation};
use hinterland_types::{Epoch, NodeId, NodeState, Role};

const ROLES: [Role; 3] = [Role::Leader, Role::Producer, Role::Validator];

fn list_nodes(role: Role, indexes: Range<u16>) -> Vec<NodeId> {
    indexes.map(|index| NodeId::new(role, index)).collect()
}

/// Lists `indexes` of every role.
fn list_all_roles(indexes: Range<u16>) -> Vec<NodeId> {
    ROLES.into_iter().flat_map(|role| list_nodes(role, indexes.clone())).collect()
}

/// Starts four nodes of each role, and eight spare ones.
fn start_cluster(config: ClusterConfig) -> Result<Cluster, Violation> {
    let config = ClusterConfig { producer_count: 4, leader_count: 4, spare_count: 8, ..config };
    let mut cluster = Cluster::new(config);
    cluster.run_for_ms(2_000)?;
    Ok(cluster)
}

#[test]
fn adding_removing_and_rekeying_each_role_misses_no_slot() -> Result<(), Violation> {
    let mut cluster =
        start_cluster(ClusterConfig { uses_real_signatures: true, ..Default::default() })?;
    let start = cluster.now();
    for (removals, updates) in [(0..0, 4..5), (0..1, 0..0), (0..0, 1..5)] {
        cluster.change_nodes(&list_all_roles(removals), &list_all_roles(updates))?;
        cluster.run_for_ms(1_200)?;
    }
    assert!(cluster.get_longest_gap(start) < Duration::from_millis(600));
    let chain = cluster.get_current_epoch();
    assert_eq!(Vec::from_iter(chain.nodes().iter().map(|(id, _)| id)), list_all_roles(1..5));
    cluster.run_until_converged()
}

#[test]
fn consecutive_changes_to_disjoint_sets_keep_one_chain_despite_twins() -> Result<(), Violation> {
    for seed in 0..4 {
        let twins = [0, 4, 8].into_iter().flat_map(|index| list_all_roles(index..index + 1));
        let mut cluster =
            start_cluster(ClusterConfig { seed, twins: twins.collect(), ..Default::default() })?;
        // The two changes of epoch 0 compete, and either removes the first set.
        cluster.submit_node_change(Epoch(0), &list_all_roles(0..4), &list_all_roles(8..12));
        cluster.change_nodes(&list_all_roles(0..4), &list_all_roles(4..8))?;
        let is_second_set =
            cluster.get_current_epoch().get_node(NodeId::new(Role::Leader, 4)).is_some();
        let (removals, updates) = if is_second_set { (4..8, 8..12) } else { (8..12, 4..8) };
        cluster.change_nodes(&list_all_roles(removals), &list_all_roles(updates))?;
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn power_loss_of_every_host_at_any_point_of_a_change_loses_nothing() -> Result<(), Violation> {
    for delay_ms in [0, 2, 5, 10, 20, 50, 120, 500] {
        let mut cluster = start_cluster(ClusterConfig { seed: delay_ms, ..Default::default() })?;
        cluster.change_nodes(&list_all_roles(0..4), &list_all_roles(4..8))?;
        cluster.run_for_ms(delay_ms)?;
        list_all_roles(0..12).into_iter().for_each(|node| cluster.cut_power(node));
        cluster.heal_cluster();
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn wiped_and_stopped_validators_catch_up_across_epochs() -> Result<(), Violation> {
    for snapshot_threshold in [None, Some(3)] {
        let mut cluster =
            start_cluster(ClusterConfig { snapshot_threshold, ..Default::default() })?;
        let [stopped, wiped] = [0, 1].map(|index| NodeId::new(Role::Validator, index));
        cluster.kill_process(stopped);
        for _ in 0..3 {
            cluster.change_nodes(&[], &list_all_roles(0..4))?;
        }
        cluster.restore_process(stopped);
        cluster.run_for_ms(2_000)?;
        cluster.wipe_disk(wiped);
        cluster.restore_process(wiped);
        cluster.run_for_ms(2_000)?;
        // The quorum now needs both.
        cluster.kill_process(NodeId::new(Role::Validator, 2));
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn change_that_leaves_no_validator_does_not_end_the_epoch() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.submit_node_change(Epoch(0), &list_nodes(Role::Validator, 0..4), &[]);
    cluster.run_for_ms(2_000)?;
    let mut batches = cluster.final_blocks().iter().flat_map(|block| block.block.batches());
    assert!(batches.any(|batch| batch.transaction().is_some()));
    assert_eq!(cluster.get_current_epoch().epoch(), Epoch(0));
    cluster.run_until_converged()
}

#[test]
fn removed_nodes_are_syncing_before_and_after_a_restart() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.change_nodes(&list_all_roles(0..1), &[])?;
    for _ in 0..2 {
        cluster.run_for_ms(1_000)?;
        for (indexes, expected) in [(0..1, NodeState::Syncing), (4..5, NodeState::Recovering)] {
            for node in list_all_roles(indexes) {
                assert_eq!(cluster.get_status(node).unwrap().state, expected, "{node}");
                cluster.kill_process(node);
                cluster.restore_process(node);
            }
        }
    }
    cluster.run_until_converged()
}

#[test]
fn removed_nodes_that_stay_connected_get_no_chunk_or_block() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.change_nodes(&list_all_roles(0..1), &[])?;
    cluster.run_for_ms(100)?;
    cluster.set_interceptor(|envelope| {
        let has_content = matches!(
            envelope.message,
            Message::Block(_)
                | Message::Data(
                    DataMessage::Chunk(..)
                        | DataMessage::Manifest(_)
                        | DataMessage::PayloadIndex(_)
                        | DataMessage::Batches(..)
                )
        );
        assert!(envelope.recipient.index > 0 || !has_content, "{:?}", envelope.message);
        Some(Duration::ZERO)
    });
    cluster.run_for_ms(3_000)?;
    cluster.run_until_converged()
}
