//! Catching up from snapshots.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use hinterland_consensus::{SnapshotPart, SnapshotRequest};
use hinterland_ledger::ChunkId;

use crate::support::*;

const JOINER: NodeId = validator(0);

/// Returns a cluster whose joiner has just started on an empty disk, 40 blocks behind.
fn start_joiner(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(ClusterConfig { snapshot_threshold: Some(8), ..config })?;
    cluster.run_for_ms(17_000)?;
    cluster.wipe_disk(JOINER);
    cluster.restore_process(JOINER);
    Ok(cluster)
}

#[test]
fn empty_validator_loads_a_snapshot_votes_and_backfills() -> TestResult {
    let mut cluster = start_joiner(create_config(4))?;
    cluster.run_for_ms(2_000)?;
    assert_eq!(cluster.get_snapshot_count(), 1);
    // The quorum now needs the joiner.
    cluster.kill_process(validator(1));
    cluster.run_for_ms(3_000)?;
    assert_slots_filled(&cluster, &[]);
    cluster.run_until_converged()
}

#[test]
fn index_chunks_are_requested_from_several_peers_before_any_answers() -> TestResult {
    let mut cluster = start_joiner(create_config(4))?;
    let asked_peers = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_peers = asked_peers.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| match message {
        Message::SnapshotRequest(SnapshotRequest::Chunk {
            chunk_id: ChunkId::Index { .. },
            ..
        }) => {
            shared_peers.borrow_mut().insert(recipient);
            None
        }
        Message::SyncRequest { .. } => None,
        _ => Some(Duration::ZERO),
    });
    cluster.run_for_ms(2_000)?;
    assert!(asked_peers.borrow().len() >= 4, "{asked_peers:?}");
    cluster.set_interceptor(|_| Some(Duration::ZERO));
    cluster.run_until_converged()
}

#[test]
fn power_loss_at_any_time_of_a_download_is_harmless() -> TestResult {
    for delay_ms in (0..400).step_by(10) {
        let mut cluster = start_joiner(create_config(4))?;
        cluster.run_for_ms(delay_ms)?;
        cluster.cut_power(JOINER);
        cluster.restore_process(JOINER);
        cluster.run_until_converged()?;
        assert!(cluster.get_snapshot_count() > 0, "delay_ms {delay_ms}");
    }
    Ok(())
}

fn alter_part(part: &SnapshotPart) -> Arc<SnapshotPart> {
    let mut part = part.clone();
    let (SnapshotPart::Manifest { manifest: bytes, .. } | SnapshotPart::Chunk(bytes)) = &mut part;
    bytes[10] ^= 1;
    Arc::new(part)
}

/// Only validators serve the truth, and nobody serves the first blocks.
#[test]
fn lying_and_stalling_peers_are_replaced() -> TestResult {
    let mut false_part_count = 0;
    for seed in 0..8 {
        let mut cluster = start_joiner(ClusterConfig { seed, ..ClusterConfig::default() })?;
        let false_parts = Rc::new(RefCell::new(Vec::new()));
        let shared_parts = false_parts.clone();
        cluster.set_interceptor(move |Envelope { sender, message, .. }| match message {
            Message::SyncRequest { first_height: Height(..20), .. } => None,
            Message::Snapshot { request, part: Some(part) } if sender.role != Role::Validator => {
                let is_manifest = matches!(**part, SnapshotPart::Manifest { .. });
                if is_manifest && seed % 2 == 0 {
                    return Some(Duration::ZERO);
                }
                if sender.role == Role::Producer {
                    let request = *request;
                    let part = Some(alter_part(part));
                    shared_parts.borrow_mut().push((sender, Message::Snapshot { request, part }));
                }
                None
            }
            _ => Some(Duration::ZERO),
        });
        for _ in 0..4_000 {
            cluster.run_for_ms(10)?;
            for (sender, message) in false_parts.take() {
                false_part_count += 1;
                cluster.inject_message(sender, JOINER, message);
            }
        }
        assert_eq!(get_status(&cluster, JOINER).state, NodeState::Active, "seed {seed}");
        cluster.set_interceptor(|_| Some(Duration::ZERO));
        cluster.run_until_converged()?;
    }
    assert!(false_part_count > 0);
    Ok(())
}

/// The replay takes over a minute.
#[test]
fn snapshot_is_installed_while_an_earlier_block_still_replays() -> TestResult {
    let config = ClusterConfig {
        snapshot_threshold: Some(8),
        load: NO_LOAD,
        overrunning_validators: vec![JOINER],
        ..create_config(4)
    };
    let mut cluster =
        start_cluster(config.with_fault([JOINER], Fault::SlowReplay(1_500 * SECOND)))?;
    cluster.add_burst(&Market { uses_agent: true, ..Market::new(0..2, 0) }, 100);
    cluster.run_for_ms(1_500)?;
    cluster.pause_process(JOINER);
    cluster.run_for_ms(10_000)?;
    cluster.restore_process(JOINER);
    cluster.run_for_ms(3_000)?;
    assert_eq!(cluster.get_snapshot_count(), 1);
    assert!(get_lag(&cluster, JOINER) <= 1, "the lag is {}", get_lag(&cluster, JOINER));
    Ok(())
}
