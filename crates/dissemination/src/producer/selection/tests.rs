use std::time::Duration;

use hinterland_types::testing::get_utility_name;
use hinterland_types::{AdminAction, Hash, SignedTransaction};

use super::super::OwnStream;
use super::super::tests::{FIXTURE, create_batch, create_context};
use super::*;
use crate::testing::{ScriptedStream, TestNode};
use crate::{Acknowledgement, ChunkId, DataMessage, RelayDuty};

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
    let carried_indexes = [(ProducerIndex(0), Vec::from_iter(0..signers.len()))].into();
    let has_omitted = reduce_to_limits(
        &mut candidates,
        carried_indexes,
        limits,
        get_instant(100),
        get_ready_time,
    );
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

fn create_unsigned_transaction(signer: &str) -> Arc<Batch> {
    let references = vec!["r".repeat(60).parse().unwrap(); 20];
    let action = AdminAction::RevealReferences { references };
    let transaction = FIXTURE.sign_transaction(action, Slot(0)).transaction;
    let signed = SignedTransaction::new(transaction);
    Batch::wrap_transaction(&signed, signer.parse().unwrap(), Slot(100)).into()
}

/// Returns the selection of `producer-0` for a limited block, `age_ms` after the producers 1, 2, …
/// have streamed `streams`, one after the other.
fn select_from_streams(streams: &[Vec<Arc<Batch>>], age_ms: u64) -> Vec<Arc<Batch>> {
    let mut node = TestNode::new(&FIXTURE, ProducerIndex(0).into());
    for (batches, index) in streams.iter().zip(1..) {
        let mut stream = ScriptedStream::new(ProducerIndex(index), 0);
        let sender = ProducerIndex(index).into();
        node.deliver_message(sender, stream.create_status()).unwrap();
        for chunk in stream.write_run(&FIXTURE.chain, batches) {
            node.deliver_message(sender, DataMessage::Chunk(chunk, RelayDuty::None)).unwrap();
        }
        node.run_for_ms(10);
    }
    let streams = node.data_path.store.streams.iter();
    let positions = streams.map(|(&id, stream)| (id, stream.position)).collect();
    let acknowledgement = Arc::new(Acknowledgement { positions, replay_capacity: 6_000 });
    for validator in FIXTURE.chain.iter_node_ids(Role::Validator) {
        let message = DataMessage::Acknowledgement(acknowledgement.clone());
        node.deliver_message(validator, message).unwrap();
    }
    node.run_for_ms(age_ms);
    let status = SlotStatus { is_overdue: false, is_limited: true };
    node.data_path.select_batches(Slot(1), &[], status, &|_| true)
}

#[test]
fn transactions_of_one_stream_displace_no_trade_and_no_other_streams_transaction() {
    let names = (0..200).map(|index| format!("invented-{index}"));
    let flood = Vec::from_iter(names.map(|name| create_unsigned_transaction(&name)));
    let honest = vec![create_batch(0, 800, 100), create_unsigned_transaction("operator-0")];
    // The faulty stream has copies of the honest batches behind its own.
    let selected = select_from_streams(&[[flood, honest.clone()].concat(), honest.clone()], 100);
    assert!(honest.iter().all(|batch| selected.contains(batch)));
    let size: usize = selected.iter().map(|batch| get_size(batch)).sum();
    assert!((1_900..=2_000).contains(&size), "size is {size} for a size limit of 2,000");
}

#[test]
fn stream_gets_its_share_although_another_has_older_batches_of_smaller_signers() {
    let create_backlog = |signer, batch_count: u64, trade_count| {
        let trades = vec![FIXTURE.create_trade("repeated", signer, (signer + 1) % 4); trade_count];
        let sign_batch = |slot| FIXTURE.sign_batch(get_utility_name(signer), slot, trades.clone());
        Vec::from_iter((100..100 + batch_count).map(Slot).map(sign_batch))
    };
    let older = [0, 1, 2].map(|signer| create_backlog(signer, 20, 50)).concat();
    let honest = create_backlog(3, 20, 100);
    let streams = [older, honest.clone()];
    let count_honest = |age_ms| {
        select_from_streams(&streams, age_ms).iter().filter(|batch| honest.contains(batch)).count()
    };
    // The size limit is 2,000, of which each of the two streams is guaranteed a quarter.
    assert_eq!([1_000, 3_500].map(count_honest), [0, 5]);
}
