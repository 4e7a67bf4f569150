//! Changes of the nodes and releases, which activate only once their nodes are ready.

use std::time::Duration;

use hinterland_simulator::{Cluster, ClusterConfig, Violation};
use hinterland_types::{
    AdminAction, Epoch, NodeChange, NodeId, NodeState, ReadinessSignature, Role, Signature,
};

use crate::support::validator;

fn start_cluster(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(ClusterConfig { spare_count: 3, ..config });
    cluster.run_for_ms(2_000)?;
    Ok(cluster)
}

/// Requires that blocks continue in `epoch` for `duration_ms`.
fn run_in_epoch(cluster: &mut Cluster, epoch: u32, duration_ms: u64) -> Result<(), Violation> {
    let start = cluster.now();
    cluster.run_for_ms(duration_ms)?;
    assert_eq!(cluster.get_current_epoch().epoch(), Epoch(epoch));
    assert!(cluster.get_longest_gap(start) < Duration::from_millis(600));
    Ok(())
}

fn wait_for_epoch(cluster: &mut Cluster, epoch: u32) -> Result<(), Violation> {
    let has_started = |cluster: &Cluster| cluster.get_current_epoch().epoch() == Epoch(epoch);
    assert!(cluster.run_until(Duration::from_secs(10), has_started)?);
    Ok(())
}

/// Makes the removal of `validator-0` pending while `validator-3` is stopped, so that the next epoch has no
/// quorum. A producer then gets an activation whose signatures are `age_ms` old, with `edit` applied.
fn submit_false_activation(
    age_ms: u64,
    edit: impl FnOnce(&mut Vec<ReadinessSignature>),
) -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let change = NodeChange::new(Epoch(0), vec![validator(0)], Vec::new());
    cluster.kill_process(validator(3));
    cluster.submit_action(AdminAction::ChangeNodes(change.clone()), 20);
    cluster.run_for_ms(1_500)?;
    let slot = cluster.final_blocks().last().unwrap().block.header().slot;
    let mut signatures = cluster.fixture().sign_readiness(&change, slot, &[]);
    cluster.run_for_ms(age_ms)?;
    edit(&mut signatures);
    cluster.submit_action(AdminAction::ActivateChange { change, signatures }, 20);
    run_in_epoch(&mut cluster, 0, 3_000)
}

#[test]
fn activation_without_a_quorum_is_in_no_block() -> Result<(), Violation> {
    submit_false_activation(0, |signatures| signatures.retain(|entry| entry.node != validator(3)))
}

#[test]
fn activation_with_a_forged_signature_is_in_no_block() -> Result<(), Violation> {
    submit_false_activation(0, |signatures| {
        signatures.last_mut().unwrap().signature = Signature::ZERO
    })
}

#[test]
fn activation_with_old_signatures_is_in_no_block() -> Result<(), Violation> {
    submit_false_activation(10_000, |_| {})
}

#[test]
fn change_waits_for_every_added_node_and_then_misses_no_slot() -> Result<(), Violation> {
    for snapshot_threshold in [None, Some(3)] {
        let mut cluster =
            start_cluster(ClusterConfig { snapshot_threshold, ..Default::default() })?;
        let additions = [4, 5, 6].map(validator);
        cluster.submit_node_change(Epoch(0), &[], &additions);
        additions.into_iter().for_each(|node| cluster.kill_process(node));
        for node in additions {
            run_in_epoch(&mut cluster, 0, 4_000)?;
            cluster.restore_process(node);
        }
        run_in_epoch(&mut cluster, 1, 4_000)?;
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn learner_gets_blocks_only_while_its_change_is_pending() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let get_height =
        |cluster: &Cluster, index| cluster.get_status(validator(index)).unwrap().finalized_height.0;
    cluster.submit_node_change(Epoch(0), &[], &[4, 5].map(validator));
    cluster.kill_process(validator(5));
    run_in_epoch(&mut cluster, 0, 5_000)?;
    assert!(get_height(&cluster, 4) + 4 >= cluster.get_final_height().0);
    assert_eq!(get_height(&cluster, 6), 0);

    cluster.submit_action(AdminAction::CancelChange { epoch: Epoch(0) }, 20);
    cluster.run_for_ms(2_000)?;
    let last_height = get_height(&cluster, 4);
    cluster.restore_process(validator(5));
    run_in_epoch(&mut cluster, 0, 4_000)?;
    assert_eq!([get_height(&cluster, 4), get_height(&cluster, 5)], [last_height, 0]);
    Ok(())
}

#[test]
fn release_waits_for_every_node_and_has_a_gap_under_3_s() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let leader = NodeId::new(Role::Leader, 1);
    cluster.set_releases_staged(leader, false);
    cluster.submit_release(Epoch(0), &[]);
    run_in_epoch(&mut cluster, 0, 4_000)?;
    let start = cluster.now();
    cluster.set_releases_staged(leader, true);
    wait_for_epoch(&mut cluster, 1)?;
    cluster.run_for_ms(5_000)?;
    assert!(cluster.get_longest_gap(start) < Duration::from_secs(3));
    cluster.run_until_converged()
}

/// The old processes keep their connections until each is replaced, so they could continue the chain.
#[test]
fn nodes_that_lose_the_binary_do_not_vote_until_they_have_it() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let nodes = Vec::from_iter(cluster.chain().nodes().iter().map(|(node, _)| node));
    cluster.submit_release(Epoch(0), &[]);
    wait_for_epoch(&mut cluster, 1)?;
    nodes.iter().for_each(|&node| cluster.set_releases_staged(node, false));
    cluster.run_for_ms(4_000)?;
    assert_eq!(cluster.get_final_height(), cluster.get_current_epoch().start_block().height);
    assert_eq!(cluster.get_status(validator(0)).unwrap().state, NodeState::Syncing);
    nodes.iter().for_each(|&node| cluster.set_releases_staged(node, true));
    cluster.run_until_converged()
}

#[test]
fn absent_validator_catches_up_across_two_releases() -> Result<(), Violation> {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.kill_process(validator(0));
    for epoch in 0..2 {
        cluster.submit_release(Epoch(epoch), &[validator(0)]);
        wait_for_epoch(&mut cluster, epoch + 1)?;
        cluster.run_for_ms(4_000)?;
    }
    cluster.restore_process(validator(0));
    cluster.run_for_ms(3_000)?;
    cluster.kill_process(validator(1));
    cluster.run_until_converged()
}

#[test]
fn power_loss_of_every_host_at_any_point_of_a_switch_loses_nothing() -> Result<(), Violation> {
    for delay_ms in [0, 5, 20, 120, 300, 700] {
        let mut cluster = start_cluster(ClusterConfig { seed: delay_ms, ..Default::default() })?;
        cluster.submit_release(Epoch(0), &[]);
        wait_for_epoch(&mut cluster, 1)?;
        cluster.run_for_ms(delay_ms)?;
        let chain = cluster.get_current_epoch();
        chain.nodes().iter().for_each(|(node, _)| cluster.cut_power(node));
        cluster.heal_cluster();
        cluster.run_until_converged()?;
    }
    Ok(())
}
