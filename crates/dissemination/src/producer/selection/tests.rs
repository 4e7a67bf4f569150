use std::time::Duration;

use hinterland_types::testing::get_utility_name;
use hinterland_types::{Hash, ProducerIndex};

use super::super::OwnStream;
use super::super::tests::{create_batch, create_context};
use super::*;
use crate::ChunkId;

fn get_instant(time_ms: u64) -> Instant {
    Instant(Duration::from_millis(time_ms))
}

/// Returns `batch` as the chunk `index` of the stream of `producer`.
fn create_candidate(
    producer: u16,
    index: u64,
    batch: Arc<Batch>,
    arrival_ms: u64,
) -> (Location, Candidate) {
    let stream = OwnStream::new(ProducerIndex(producer), Hash::ZERO.into(), false).id;
    let candidate = Candidate {
        batch,
        arrived_at: get_instant(arrival_ms),
        is_verified: true,
        run_indexes: index..index + 1,
        run_digest: 0,
        run_length: 1,
    };
    ((ChunkId { stream, index }, 0), candidate)
}

/// Returns the indexes of the batches that remain, of one trade each. Later ones are older, and the
/// limits count batches. Those of signer 3 are not ready.
fn list_remaining(signers: &[u16], block_limit: usize, signer_limit: usize) -> Vec<u64> {
    let candidates = signers.iter().zip(0..);
    let mut candidates = Vec::from_iter(candidates.map(|(&signer, index)| {
        create_candidate(0, index, create_batch(signer, 1, 1), 100 - index)
    }));
    let size = get_size(&candidates[0].1.batch);
    let limits = Limits {
        size_limit: block_limit * size,
        signer_limit: signer_limit * size,
        priority_limit: 3 * size,
    };
    let get_ready_time = |candidate: &Candidate| {
        let is_waiting = candidate.batch.signer() == get_utility_name(3);
        candidate.arrived_at + Duration::from_secs(is_waiting.into())
    };
    let has_omitted = reduce_to_limits(&mut candidates, limits, get_instant(100), get_ready_time);
    assert_eq!(has_omitted, candidates.len() < signers.len());
    candidates.iter().map(|((id, _), _)| id.index).collect()
}

#[test]
fn burst_keeps_its_oldest_batches_and_is_limited_only_while_a_small_signer_waits() {
    assert_eq!(list_remaining(&[1, 0, 0, 0, 0], 100, 2), [0, 3, 4]);
    assert_eq!(list_remaining(&[0, 0, 0], 100, 2), [0, 1, 2]);
    assert_eq!(list_remaining(&[0, 0, 0, 1, 1, 1], 100, 2), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn full_block_gives_half_to_the_smallest_signers_and_the_rest_to_the_oldest_batches() {
    assert_eq!(list_remaining(&[2, 1, 1, 1, 0, 0, 0, 0, 0, 0], 6, 100), [0, 3, 6, 7, 8, 9]);
}

#[test]
fn smallest_signers_pass_the_older_batches_only_up_to_the_priority_limit() {
    let signers = [[1; 5].as_slice(), &[0; 10]].concat();
    assert_eq!(list_remaining(&signers, 10, 100), [3, 4, 7, 8, 9, 10, 11, 12, 13, 14]);
}

#[test]
fn party_to_all_trades_gets_as_much_as_its_counterparties_together() {
    assert_eq!(list_remaining(&[1, 1, 2, 2, 0, 0, 0, 0, 0], 100, 3), [0, 1, 2, 3, 5, 6, 7, 8]);
}

#[test]
fn oldest_batch_goes_even_beyond_the_size_limit() {
    assert_eq!(list_remaining(&[1, 0, 0], 0, 100), [2]);
}

#[test]
fn batches_that_await_their_counterparts_go_last_unless_their_signer_is_within_an_equal_share() {
    assert_eq!(list_remaining(&[0, 0, 0, 0, 3, 3], 4, 100), [0, 1, 2, 3]);
    assert_eq!(list_remaining(&[0, 0, 0, 0, 3, 3], 5, 100), [0, 1, 2, 3, 5]);
    assert_eq!(list_remaining(&[0, 0, 0, 0, 3], 4, 100), [1, 2, 3, 4]);
}

#[test]
fn streams_take_turns_only_in_a_large_block_and_each_keeps_its_order() {
    let batch = create_batch(0, 1_000, 1);
    for (chunk_count, expected_turn_count) in [(25, 2), (26, 50)] {
        let create_stream = |producer| {
            // Chunk 3 has been repaired.
            let get_arrival = |index| if index == 3 { 9_000 } else { 50 * index };
            let batch = &batch;
            (0..chunk_count)
                .map(move |i| create_candidate(producer, i, batch.clone(), get_arrival(i)))
        };
        let mut candidates = Vec::from_iter(create_stream(0).chain(create_stream(1)));
        order_candidates(&create_context(), Slot(0), &mut candidates);
        let ids = Vec::from_iter(candidates.iter().map(|((id, _), _)| id));
        assert_eq!(
            ids.chunk_by(|left, right| left.stream == right.stream).count(),
            expected_turn_count
        );
        assert!(ids.iter().filter(|id| id.stream == ids[0].stream).is_sorted());
    }
}
