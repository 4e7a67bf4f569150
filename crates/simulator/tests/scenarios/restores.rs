//! Restores of the whole network from backups.

use crate::support::*;

fn list_hosts(cluster: &Cluster) -> Vec<NodeId> {
    cluster.chain().nodes().iter().map(|(node, _)| node).collect()
}

fn back_up_network(cluster: &Cluster, nodes: &[NodeId]) -> Vec<(NodeId, Backup)> {
    nodes.iter().map(|&node| (node, cluster.back_up_disk(node))).collect()
}

fn restore_disks(cluster: &mut Cluster, backups: &[(NodeId, Backup)]) {
    backups.iter().for_each(|(node, backup)| cluster.restore_disk(*node, backup));
}

/// Installs the certificate on the first of `nodes` only, and starts them one second apart.
fn start_in_order(cluster: &mut Cluster, nodes: &[NodeId]) -> TestResult {
    cluster.install_restore(nodes[0]);
    for &node in nodes {
        cluster.restore_process(node);
        cluster.run_for(SECOND)?;
    }
    Ok(())
}

#[test]
fn rolled_back_quorum_waits_for_a_certificate_but_a_power_loss_does_not() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let nodes = list_hosts(&cluster);
    let backups = back_up_network(&cluster, &nodes);
    nodes.iter().for_each(|&node| cluster.cut_power(node));
    cluster.heal_cluster();
    cluster.run_until_stored(Height(cluster.get_final_height().0 + 5))?;

    restore_disks(&mut cluster, &backups);
    let height = cluster.get_final_height();
    cluster.heal_cluster();
    cluster.run_for(20 * SECOND)?;
    assert_eq!(cluster.get_final_height(), height);
    assert!(nodes.iter().all(|&node| !get_status(&cluster, node).state.may_answer_reads()));
    cluster.certify_restore(&[])?;
    start_in_order(&mut cluster, &nodes)?;
    cluster.run_until_converged()
}

#[test]
fn signers_that_start_without_the_certificate_do_not_resume_their_epoch() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let height = cluster.certify_restore(&[validator(3)])?.start_block().height;
    cluster.heal_cluster();
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.get_final_height() <= height);
    cluster.install_restore(validator(3));
    cluster.heal_cluster();
    cluster.run_until_converged()
}

#[test]
fn newest_backup_survives_whichever_node_has_it_and_whenever_that_starts() -> TestResult {
    for (holder, rotation) in [(leader(0), 1), (producer(1), 0), (validator(2), 4)] {
        let mut cluster = start_cluster(ClusterConfig::default())?;
        let mut nodes = list_hosts(&cluster);
        let mut backups = back_up_network(&cluster, &nodes);
        backups[nodes.len() - 1].1 = Backup::default();
        cluster.run_for(3 * SECOND)?;
        backups.push((holder, cluster.back_up_disk(holder)));
        let height = get_status(&cluster, holder).finalized_height;
        let expected = cluster.final_blocks()[height.0 as usize - 1].block.id();
        cluster.run_for(3 * SECOND)?;

        restore_disks(&mut cluster, &backups);
        cluster.certify_restore(&[])?;
        nodes.rotate_left(rotation);
        start_in_order(&mut cluster, &nodes)?;
        cluster.run_until_converged()?;
        assert_eq!(cluster.final_blocks()[height.0 as usize - 1].block.id(), expected);
    }
    Ok(())
}

#[test]
fn second_restore_from_one_backup_abandons_the_first() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let nodes = list_hosts(&cluster);
    let mut backups = back_up_network(&cluster, &nodes);
    let mut chains = Vec::new();
    let mut last_blocks = Vec::new();
    for lost_nodes in [vec![], vec![validator(3)]] {
        cluster.run_for(2 * SECOND)?;
        last_blocks.push(cluster.final_blocks().last().unwrap().block.clone());
        backups.retain(|(node, _)| !lost_nodes.contains(node));
        restore_disks(&mut cluster, &backups);
        chains.push(cluster.certify_restore(&lost_nodes)?);
        start_in_order(&mut cluster, &nodes)?;
    }
    cluster.run_until_converged()?;
    assert_eq!(chains[0].start_block(), chains[1].start_block());
    assert_eq!(last_blocks[1].header().epoch, chains[0].epoch());
    for block in last_blocks {
        let result = chains[1].check_block(block.header().epoch, block.to_ref());
        assert!(matches!(result, Err(ProofError::Abandoned { .. })), "{result:?}");
    }
    Ok(())
}

#[test]
fn lock_keeps_a_block_that_no_backup_has_finalized() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let nodes = list_hosts(&cluster);
    assert!(cluster.run_until(SECOND, Cluster::has_unpublished_lock)?);
    let (backups, height) = (back_up_network(&cluster, &nodes), cluster.get_final_height());
    cluster.run_for(2 * SECOND)?;
    let expected = cluster.final_blocks()[height.0 as usize].block.to_ref();
    restore_disks(&mut cluster, &backups);
    assert_eq!(cluster.certify_restore(&[])?.start_block(), expected);
    start_in_order(&mut cluster, &nodes)?;
    cluster.run_until_converged()
}

/// The backups are taken when the change is certified, or before it. Its epoch then runs, and some
/// nodes keep their disks.
#[test]
fn restore_keeps_a_certified_change_of_the_nodes_and_abandons_a_later_one() -> TestResult {
    for is_certified in [true, false] {
        let mut cluster = start_cluster(ClusterConfig { spare_count: 1, ..Default::default() })?;
        let mut nodes = list_hosts(&cluster);
        let lost_nodes = [leader(0), validator(3)];
        nodes.push(validator(4));
        let mut backups = back_up_network(&cluster, &nodes);
        cluster.submit_node_change(Epoch(0), &[validator(0)], &[validator(1), validator(4)]);
        while cluster.get_current_epoch().epoch() == Epoch(0) {
            cluster.run_until(SECOND, |cluster| !cluster.has_unpublished_lock())?;
            if cluster.get_current_epoch().epoch() == Epoch(0) {
                assert!(cluster.run_until(SECOND, Cluster::has_unpublished_lock)?);
                if is_certified {
                    backups = back_up_network(&cluster, &nodes);
                }
            }
        }
        cluster.run_for(3 * SECOND)?;
        backups.retain(|(node, _)| !lost_nodes.contains(node));
        restore_disks(&mut cluster, &backups);
        let other_spares = [Role::Leader, Role::Producer]
            .map(|role| NodeId::new(role, cluster.chain().count_nodes(role) as u16));
        let chain = cluster.certify_restore(&[lost_nodes, other_spares].concat())?;
        assert_eq!(chain.get_node(validator(4)).is_some(), is_certified);
        nodes.rotate_left(1);
        start_in_order(&mut cluster, &nodes)?;
        cluster.heal_cluster();
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn node_that_was_lost_follows_no_restore_below_its_final_block() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    let (nodes, lost_nodes) = (list_hosts(&cluster), [producer(1), validator(3)]);
    let mut backups = back_up_network(&cluster, &nodes);
    backups.retain(|(node, _)| !lost_nodes.contains(node));
    cluster.run_for(5 * SECOND)?;
    restore_disks(&mut cluster, &backups);
    cluster.certify_restore(&lost_nodes)?;
    cluster.install_restore(nodes[0]);
    cluster.heal_cluster();
    cluster.run_until_converged()
}

#[test]
fn nodes_load_a_near_snapshot_if_the_newest_backup_lacks_their_next_block() -> TestResult {
    let config = ClusterConfig { snapshot_threshold: Some(40), ..ClusterConfig::default() };
    let mut cluster = start_cluster(config)?;
    let (nodes, holder) = (list_hosts(&cluster), leader(0));
    // The holder's first checkpoint is at height 40.
    cluster.run_until_stored(Height(30))?;
    let mut backups = back_up_network(&cluster, &nodes);
    cluster.run_until_stored(Height(45))?;
    cluster.corrupt_block(holder, Height(36));
    backups.push((holder, cluster.back_up_disk(holder)));

    restore_disks(&mut cluster, &backups);
    let height = cluster.certify_restore(&[])?.start_block().height;
    assert!(height >= Height(45));
    start_in_order(&mut cluster, &nodes)?;
    cluster.run_for(20 * SECOND)?;
    assert!(nodes.iter().all(|&node| get_status(&cluster, node).finalized_height > height));
    Ok(())
}
