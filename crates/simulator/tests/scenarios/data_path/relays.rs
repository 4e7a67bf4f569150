//! The selection of relays.

use super::support::*;

test_at_both_sizes!(validators_with_a_queue_of_chunks_stop_relaying, TWO_FULL_GROUPS);

/// A fifth of each group handles every chunk 600 ms late, and still acknowledges in every period.
fn validators_with_a_queue_of_chunks_stop_relaying(size: Size) -> TestResult {
    let slow_validators = list_nodes(0..0, 0..0, 0..size.validator_count / 5);
    let fast_validators = size.list_validators().split_off(slow_validators.len());
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    let delayed = slow_validators.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| match message {
        Message::Data(DataMessage::Chunk(..)) if delayed.contains(&recipient) => {
            Some(milliseconds(600))
        }
        _ => DELIVER,
    });
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(6_000)?;
    let compute_mean_count = |nodes: &[NodeId]| {
        sum_counters(&cluster, nodes, |c| c.forwarded_chunk_count) as f64 / nodes.len() as f64
    };
    let share = compute_mean_count(&slow_validators) / compute_mean_count(&fast_validators);
    assert!(
        share < 0.2,
        "a slow validator has forwarded {share:.2} times the chunks of a fast one"
    );
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_000, |_| true);
    Ok(())
}
