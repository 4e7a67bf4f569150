//! A validator whose machine cannot both receive the streams and execute their blocks.

use std::cell::Cell;
use std::rc::Rc;

use crate::support::*;

const LAGGARD: NodeId = validator(0);
/// At `FULL_LOAD`, the streams take more than the core, replays take two cores, and write sets two thirds of one.
const SLOW_CORE: ProcessorCosts = ProcessorCosts {
    per_stream_byte: Duration::from_micros(8),
    per_replayed_confirmation: Duration::from_micros(450),
    per_applied_confirmation: Duration::from_micros(150),
};

/// Counts the bytes of the chunks that are sent to `LAGGARD`, and drops its messages that satisfy `is_dropped`.
fn count_stream_bytes(cluster: &mut Cluster, is_dropped: fn(&Message) -> bool) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let shared_count = byte_count.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| {
        if let (LAGGARD, Message::Data(DataMessage::Chunk(chunk, _))) = (recipient, message) {
            shared_count.update(|count| count + chunk.payload.len());
        }
        (recipient != LAGGARD || !is_dropped(message)).then_some(Duration::ZERO)
    });
    byte_count
}

#[test]
fn validator_on_a_slow_core_keeps_finalizing_and_stays_within_3_s_of_the_chain() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: NO_LOAD, ..create_config(4) })?;
    cluster.limit_processor(LAGGARD, SLOW_CORE);
    cluster.set_load(FULL_LOAD);
    let start = cluster.now();
    while cluster.now() < start + 20 * SECOND {
        let height = get_status(&cluster, LAGGARD).finalized_height;
        let has_advanced =
            |cluster: &Cluster| get_status(cluster, LAGGARD).finalized_height > height;
        assert!(cluster.run_until(3 * SECOND, has_advanced)?, "no block follows height {height}");
        let lag = get_lag(&cluster, LAGGARD);
        assert!(lag <= 6, "the lag is {lag} blocks at {:?}", cluster.now());
    }
    cluster.kill_process(validator(1));
    cluster.run_for_ms(10_000)?;
    let gap = cluster.get_longest_gap(start);
    assert!(gap <= MAX_FINALITY_GAP, "the longest gap is {gap:?}");
    cluster.restore_process(validator(1));
    cluster.run_until_converged()
}

#[test]
fn validator_on_a_slow_core_keeps_the_streams_for_eight_blocks_if_they_yield_blocks() -> TestResult
{
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..create_config(4) })?;
    let costs = ProcessorCosts {
        per_stream_byte: Duration::ZERO,
        per_applied_confirmation: Duration::from_micros(300),
        ..SLOW_CORE
    };
    cluster.limit_processor(LAGGARD, costs);
    let stream_bytes = count_stream_bytes(&mut cluster, |_| false);
    for (lag, expects_streams) in [(7, true), (11, false)] {
        assert!(cluster.run_until(20 * SECOND, |cluster| get_lag(cluster, LAGGARD) >= lag)?);
        stream_bytes.take();
        cluster.run_for_ms(400)?;
        assert_eq!(stream_bytes.take() > 0, expects_streams, "the lag is {lag} blocks");
    }
    cluster.run_until_converged()
}

#[test]
fn validator_that_has_received_no_large_block_leaves_the_streams_after_eight() -> TestResult {
    let parameters = Parameters { max_block_size: 6_000, ..Parameters::default() };
    let mut cluster =
        start_cluster(ClusterConfig { parameters, load: NO_LOAD, ..create_config(4) })?;
    let stream_bytes = count_stream_bytes(&mut cluster, |message| {
        message.get_class() != TrafficClass::Control && message.find_block_header().is_none()
    });
    cluster.set_load(FULL_LOAD);
    assert!(cluster.run_until(10 * SECOND, |cluster| get_lag(cluster, LAGGARD) >= 11)?);
    assert!(stream_bytes.take() > 0);
    cluster.run_for_ms(2_000)?;
    assert_eq!(stream_bytes.take(), 0);
    count_stream_bytes(&mut cluster, |_| false);
    cluster.run_until_converged()
}

#[test]
fn validator_that_the_quorum_waits_for_gets_no_streams_until_it_has_nearly_caught_up() -> TestResult
{
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..create_config(4) })?;
    cluster.kill_process(LAGGARD);
    cluster.run_for_ms(10_000)?;
    cluster.restore_process(LAGGARD);
    cluster.limit_processor(LAGGARD, SLOW_CORE);
    cluster.run_for_ms(5_000)?;
    cluster.kill_process(validator(1));
    let stream_bytes = count_stream_bytes(&mut cluster, |_| false);
    assert!(cluster.run_until(10 * SECOND, |cluster| get_lag(cluster, LAGGARD) <= 4)?);
    assert_eq!(stream_bytes.take(), 0);
    cluster.restore_process(validator(1));
    cluster.run_until_converged()
}
