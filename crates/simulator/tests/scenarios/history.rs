//! Pruning, and the blocks of another branch.

use hinterland_types::BlockState;

use crate::support::*;

const ARCHIVES: [NodeId; 2] = [NodeId::new(Role::Archive, 0), NodeId::new(Role::Archive, 1)];

fn create_pruning_config() -> ClusterConfig {
    ClusterConfig {
        archive_count: 2,
        snapshot_threshold: Some(4),
        retention_blocks: Some(8),
        ..create_config(4)
    }
}

#[test]
fn pruning_pauses_while_an_archive_is_down_and_an_emptied_one_regains_every_block() -> TestResult {
    let mut cluster = start_cluster(create_pruning_config())?;
    cluster.run_for_ms(20_000)?;
    assert_eq!(cluster.get_block_state(validator(0), Height(10)), BlockState::Pruned);
    cluster.wipe_disk(ARCHIVES[1]);
    let height = cluster.get_final_height();
    cluster.run_for_ms(70_000)?;
    assert_eq!(cluster.get_block_state(validator(0), height), BlockState::Linked);
    cluster.restore_process(ARCHIVES[1]);
    cluster.run_for_ms(20_000)?;
    assert_eq!(cluster.get_block_state(ARCHIVES[1], Height(1)), BlockState::Linked);
    assert_eq!(cluster.get_block_state(validator(0), height), BlockState::Pruned);
    cluster.run_until_converged()
}

#[test]
fn checker_detects_pruning_on_the_statement_of_an_archive_that_lacks_the_blocks() -> TestResult {
    let mut cluster = start_cluster(create_pruning_config())?;
    cluster.kill_process(ARCHIVES[1]);
    cluster.run_for_ms(15_000)?;
    let timestamp = hinterland_types::testing::FIXTURE_GENESIS_TIME + cluster.now();
    let status =
        create_archive_status(&cluster, ARCHIVES[1], cluster.get_final_height(), timestamp);
    cluster.inject_message(leader(0), validator(0), status);
    let result = cluster.run_for_ms(5_000);
    assert!(matches!(result, Err(Violation::LastCopiesPruned { copy_count: 1, .. })), "{result:?}");
    Ok(())
}

fn create_archive_status(
    cluster: &Cluster,
    archive: NodeId,
    height: Height,
    timestamp: hinterland_types::Timestamp,
) -> Message {
    let status = hinterland_consensus::ArchiveStatus {
        epoch: cluster.chain().epoch(),
        archive,
        heights: hinterland_types::ArchivedHeights { last_height: height, ..Default::default() },
        timestamp,
    };
    let key = &cluster.fixture().node_keys[&archive].network_key;
    Message::ArchiveStatus(status, cluster.chain().sign(key, &status))
}

/// Returns a block with a valid proof that the chain of `create_config` does not have at `height`.
fn create_foreign_block(height: Height) -> Result<hinterland_types::FinalizedBlock, Violation> {
    let load = Load { trade_count: 7, ..create_config(4).load };
    let mut cluster = start_cluster(ClusterConfig { load, ..create_config(4) })?;
    cluster.run_for_ms(10_000)?;
    Ok(cluster.find_stored_block(validator(0), height).expect("the block is final"))
}

fn request_block(cluster: &mut Cluster, height: Height) -> TestResult {
    let kind = hinterland_consensus::SyncKind::Ascending;
    let request = Message::SyncRequest { first_height: height, max_count: 1, kind };
    cluster.inject_message(validator(1), validator(0), request);
    cluster.run_for_ms(1_000)
}

#[test]
fn block_of_another_branch_in_a_gap_is_served_only_if_it_counts_as_linked() -> TestResult {
    let foreign_block = create_foreign_block(Height(10))?;
    let mut cluster =
        start_cluster(ClusterConfig { snapshot_threshold: Some(8), ..create_config(4) })?;
    cluster.run_for_ms(17_000)?;
    cluster.set_interceptor(|Envelope { sender, message, .. }| {
        let is_old = matches!(message, Message::SyncRequest { first_height: Height(..30), .. });
        (sender != validator(0) || !is_old).then_some(Duration::ZERO)
    });
    cluster.wipe_disk(validator(0));
    cluster.restore_process(validator(0));
    // The peers lack the child, so the backfill stalls above it.
    (1..4).map(validator).chain((0..3).map(producer)).chain((0..2).map(leader)).for_each(|node| {
        (11..=20).for_each(|height| cluster.corrupt_block(node, Height(height)));
    });
    cluster.run_for_ms(20_000)?;
    cluster.insert_stored_block(validator(0), foreign_block.clone());
    cluster.run_for_ms(20_000)?;
    assert_eq!(cluster.get_block_state(validator(0), Height(10)), BlockState::Unlinked);
    request_block(&mut cluster, Height(10))?;

    // The checker notices a block that has replaced a linked one.
    let mut cluster = start_cluster(create_config(4))?;
    cluster.run_for_ms(10_000)?;
    cluster.insert_stored_block(validator(0), foreign_block);
    let result = request_block(&mut cluster, Height(10));
    assert_eq!(
        result,
        Err(Violation::OtherBranchServed { node: validator(0), height: Height(10) })
    );
    Ok(())
}
