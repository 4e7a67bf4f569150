//! Nodes execute the draft of a block while its producer builds it.

use crate::support::*;

/// A block of `FULL_LOAD` takes this long to build, and again to replay.
const EXECUTION_TIME: Duration = Duration::from_millis(150);

fn start_slow_cluster() -> Result<Cluster, Violation> {
    let config = ClusterConfig { load: FULL_LOAD, ..create_config(4) }
        .with_fault((0..4).map(validator), Fault::SlowReplay(EXECUTION_TIME))
        .with_fault((0..7).map(producer), Fault::Slow(EXECUTION_TIME));
    start_cluster(config)
}

/// Returns the median time from the start of a slot to the finality of its block.
fn measure_finality(delivers_drafts: bool) -> Result<Duration, Violation> {
    let mut cluster = start_slow_cluster()?;
    cluster.set_interceptor(move |envelope| {
        let is_draft = matches!(envelope.message, Message::Data(DataMessage::Draft(_)));
        (delivers_drafts || !is_draft).then_some(Duration::ZERO)
    });
    let first_index = cluster.final_blocks().len() + 2;
    cluster.run_for_ms(5_000)?;
    let mut delays = Vec::from_iter(
        cluster.final_blocks()[first_index..]
            .iter()
            .map(|block| block.finalized_at - SECOND / 2 * block.block.header().slot.0 as u32),
    );
    delays.sort();
    Ok(delays[delays.len() / 2])
}

#[test]
fn replay_overlaps_the_build() -> TestResult {
    let [overlapped, sequential] = [measure_finality(true)?, measure_finality(false)?];
    assert!(overlapped + EXECUTION_TIME * 3 / 4 < sequential, "{overlapped:?}, {sequential:?}");
    Ok(())
}

#[test]
fn draft_without_a_block_costs_no_slot() -> TestResult {
    let config = ClusterConfig { load: FULL_LOAD, ..create_config(4) }
        .with_fault((0..4).map(validator), Fault::SlowReplay(EXECUTION_TIME));
    let mut cluster = start_cluster(ClusterConfig { scripted_nodes: vec![producer(0)], ..config })?;
    cluster.set_interceptor(|envelope| {
        let is_withheld =
            envelope.sender == producer(0) && envelope.message.find_block_header().is_some();
        (!is_withheld).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(10_000)?;
    assert_slots_filled(&cluster, &[producer(0)]);
    cluster.run_until_converged()
}
