//! Admission, the order of the signers, and the limits on a block in an overload.

use std::sync::{Arc, LazyLock};

use hinterland_types::clock::Time;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{
    BatchContent, Intent, Nonce, Regions, SessionId, Topology, compute_payload_root,
};

use super::outcomes::InclusionLimit;
use super::queued_batch::QueuedBatch;
use super::*;
use crate::verification::Verifier;
use crate::{Manifest, SlotStatus};

pub(super) static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);

/// The expiry of a batch that a client has just signed.
const NEW_EXPIRY: u64 = 60;

pub(super) fn create_context() -> Context {
    let chain = FIXTURE.chain.clone();
    let topology = Topology::new(&chain, &Regions::default()).into();
    let directory = chain.genesis_directory().clone();
    let time = Time { monotonic: Instant::default(), wall: FIXTURE_GENESIS_TIME };
    Context::new(
        chain,
        topology,
        directory,
        ProducerIndex(0).into(),
        hinterland_types::Hash::ZERO,
        time,
    )
}

pub(super) fn create_batch(signer: u16, trade_count: usize, expiry_slot: u64) -> Arc<Batch> {
    let create_trade = |index| FIXTURE.create_trade(&format!("{index:09}"), 0, 1);
    let trades = (0..trade_count).map(create_trade).collect();
    FIXTURE.sign_batch(get_utility_name(signer), Slot(expiry_slot), trades)
}

fn create_numbered_batch(trade_count: usize, number: u16) -> Arc<Batch> {
    let signer = get_utility_name(0);
    let trades =
        (0..trade_count).map(|index| FIXTURE.create_trade(&index.to_string(), 0, 1)).collect();
    let nonce = Nonce::ZERO.with_sequence_number(SessionId::ZERO, number);
    let content = BatchContent { signer, nonce, expiry_slot: Slot(NEW_EXPIRY + 1), trades };
    Batch::sign(&FIXTURE.chain, &FIXTURE.member_keys[&signer], content).into()
}

/// Offers 100 equal batches of `signer`, and returns how many were admitted.
fn fill_queue(queue: &mut Queue, signer: u16, capacity_in_batches: usize) -> usize {
    let batches = (100..200).map(|expiry_slot| create_batch(signer, 10, expiry_slot));
    let admit_batch = |batch: &Arc<Batch>| {
        let has_capacity =
            queue.has_capacity(batch, capacity_in_batches * batch.encoded_length(), 0);
        if has_capacity {
            push_batch(queue, batch.clone());
        }
        has_capacity
    };
    batches.filter(admit_batch).count()
}

fn push_batch(queue: &mut Queue, batch: Arc<Batch>) {
    queue.push_batch(QueuedBatch::new(&create_context(), batch));
}

fn pop_batch(queue: &mut Queue) -> Option<Arc<Batch>> {
    queue.peek_batch()?;
    let batch = queue.take_batch().batch;
    queue.release_batch(&batch);
    Some(batch)
}

#[test]
fn flood_from_one_signer_leaves_a_share_for_the_others() {
    let mut queue = Queue::default();
    assert_eq!([0, 1, 2].map(|signer| fill_queue(&mut queue, signer, 12)), [12, 5, 4]);
}

#[test]
fn idle_signer_has_capacity_after_the_capacity_has_fallen() {
    let mut queue = Queue::default();
    fill_queue(&mut queue, 0, 20);
    assert_eq!([0, 1].map(|signer| fill_queue(&mut queue, signer, 0)), [0, 1]);
}

#[test]
fn overtaken_batch_is_admitted_to_a_full_queue_and_goes_first() {
    let mut queue = Queue::default();
    fill_queue(&mut queue, 0, 5);
    let [older, newer] = [99, 200].map(|expiry_slot| create_batch(0, 10, expiry_slot));
    let capacity_bytes = queue.byte_count();
    assert!(
        queue.has_capacity(&older, capacity_bytes, 0)
            && !queue.has_capacity(&newer, capacity_bytes, 0)
    );
    assert!(!queue.has_capacity(&older, capacity_bytes / 4, 0));
    push_batch(&mut queue, older.clone());
    assert_eq!(pop_batch(&mut queue), Some(older));
}

#[test]
fn batches_with_the_same_expiry_go_in_order_of_their_sequence_numbers_or_else_of_arrival() {
    let mut queue = Queue::default();
    [1, u16::MAX, 0, 0x4003, 0x2002]
        .into_iter()
        .for_each(|number| push_batch(&mut queue, create_numbered_batch(1, number)));
    let batches = std::iter::from_fn(|| pop_batch(&mut queue));
    assert_eq!(Vec::from_iter(batches.map(|batch| batch.nonce().0[9])), [255, 0, 1, 3, 2]);
}

#[test]
fn signers_with_small_and_large_batches_get_equal_bytes() {
    let mut queue = Queue::default();
    (0..400).for_each(|index| push_batch(&mut queue, create_batch(0, 10, index)));
    (0..40).for_each(|index| push_batch(&mut queue, create_batch(1, 200, index)));
    let mut byte_counts = [0.0; 2];
    for batch in std::iter::from_fn(|| pop_batch(&mut queue)).take(300) {
        byte_counts[usize::from(batch.signer() == get_utility_name(1))] +=
            batch.encoded_length() as f64;
    }
    assert!(
        (byte_counts[0] / byte_counts[1] - 1.0).abs() < 0.15,
        "byte_counts are {byte_counts:?}"
    );
}

#[test]
fn paused_signer_is_skipped_and_does_not_delay_a_small_one_once_it_is_resumed() {
    let mut queue = Queue::default();
    push_batch(&mut queue, create_batch(0, 1_000, 0));
    queue.pause_signer();
    assert_eq!((pop_batch(&mut queue), queue.ready_bytes()), (None, 0));
    (0..10).for_each(|index| push_batch(&mut queue, create_batch(1, 1_000, index)));
    for _ in 0..5 {
        assert_eq!(pop_batch(&mut queue).unwrap().signer(), get_utility_name(1));
    }
    queue.resume_batches();
    push_batch(&mut queue, create_batch(2, 1, 0));
    assert_eq!(queue.ready_bytes(), queue.byte_count());
    assert_eq!(pop_batch(&mut queue).unwrap().signer(), get_utility_name(2));
    assert_eq!(std::iter::from_fn(|| pop_batch(&mut queue)).count(), 6);
}

#[test]
fn eligible_batch_passes_up_to_63_batches_of_its_signer() {
    for (eligible_slot, expected_slot) in [(63, 63), (64, 0)] {
        let mut queue = Queue::default();
        (0..70).for_each(|index| push_batch(&mut queue, create_batch(0, 1, index)));
        let is_promoted =
            queue.promote_batch(|queued| queued.batch.expiry_slot() == Slot(eligible_slot));
        assert_eq!(is_promoted, eligible_slot == expected_slot);
        assert_eq!(pop_batch(&mut queue).unwrap().expiry_slot(), Slot(expected_slot));
    }
}

fn create_withdrawal(trade_id: &str) -> Arc<Batch> {
    let signer = get_utility_name(0);
    let trades = vec![FIXTURE.create_trade(trade_id, 0, 1)];
    let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot: Slot(200), trades };
    let key = &FIXTURE.member_keys[&signer];
    Batch::sign_with_intent(&FIXTURE.chain, key, content, Intent::Withdraw).into()
}

#[test]
fn withdrawal_enters_a_full_queue_and_passes_all_but_the_confirmation_of_its_trade() {
    for (trade_id, expected) in [("other", true), ("000000007", false)] {
        let mut queue = Queue::default();
        (0..5).for_each(|index| push_batch(&mut queue, create_batch(0, 1_000, index)));
        let withdrawal = create_withdrawal(trade_id);
        assert!(queue.has_capacity(&withdrawal, 0, 0));
        assert!(!queue.has_capacity(&create_batch(0, 100, 200), 0, 0));
        push_batch(&mut queue, withdrawal.clone());
        assert_eq!(queue.promote_batch(|queued| queued.batch == withdrawal), expected);
    }
}

#[test]
fn extra_share_admits_a_signer_to_a_full_queue() {
    let mut queue = Queue::default();
    fill_queue(&mut queue, 0, 5);
    let batch = create_batch(0, 10, 200);
    let byte_count = queue.byte_count();
    let has_capacity = |extra_bytes| queue.has_capacity(&batch, byte_count, extra_bytes);
    assert_eq!([byte_count / 4, byte_count].map(has_capacity), [false, true]);
}

fn sign_block(height: u64, confirmation_count: u32, batches: Vec<Arc<Batch>>) -> Arc<Block> {
    let zeroed = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let header = BlockHeader {
        height: Height(height),
        slot: Slot(height),
        confirmation_count,
        payload_root: compute_payload_root(&batches),
        ..zeroed
    };
    FIXTURE.sign_block(header, batches)
}

#[test]
fn repeated_batch_is_queued_once_and_a_final_block_removes_executed_and_expired_ones() {
    let mut context = create_context();
    let mut store = ChunkStore::default();
    let mut producer = Producer::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
    let [executed, expired, waiting] =
        [9, 1, 2].map(|expiry_slot| create_batch(0, 10, expiry_slot));
    for batch in [&executed, &expired, &waiting, &waiting] {
        producer.submit_batch(&mut context, batch.clone()).unwrap();
    }
    assert_eq!(producer.queue.count_confirmations(get_utility_name(0)), 30);
    producer.handle_final_block(
        &mut context,
        &mut store,
        &sign_block(1, 10, vec![executed.clone()]),
    );
    producer.submit_batch(&mut context, executed).unwrap();
    let selected = producer.select_batches(
        &mut context,
        (&mut store, &Verifier::default()),
        Slot(2),
        &[],
        SlotStatus::default(),
        &|_| true,
    );
    assert_eq!((selected, producer.queue.byte_count()), (vec![waiting], 0));
}

#[test]
fn late_or_abandoned_full_block_halves_the_size_limit_until_a_larger_block_is_final() {
    let own_block = sign_block(1, 100_000, Vec::new());
    let other_block = sign_block(1, 0, Vec::new());
    for (is_full, final_block, delay_ms, expected) in [
        (true, &own_block, 1_000, None),
        (true, &own_block, 1_001, Some(50_000)),
        (true, &other_block, 0, Some(50_000)),
        (false, &other_block, 1_001, None),
    ] {
        let mut context = create_context();
        let mut outcomes = Outcomes::default();
        let manifest = Manifest { header: own_block.signed_header().clone(), ranges: Vec::new() };
        outcomes.record_block(context.now(), manifest.into(), is_full);
        context.time.monotonic = Instant(Duration::from_millis(delay_ms));
        outcomes.handle_final_block(&mut context, final_block);
        assert_eq!(outcomes.size_limit(), expected);
        outcomes.handle_final_block(&mut context, &sign_block(2, 80_000, Vec::new()));
        assert_eq!(outcomes.size_limit(), expected.map(|_| 100_000));
    }
}

#[test]
fn own_replay_of_a_large_block_limits_the_builds_for_2_s() {
    for (size, duration_ms, expected) in
        [(100_000, 800, Some(50_000)), (7_000, 4_000, Some(6_000)), (6_000, 800, None)]
    {
        let mut outcomes = Outcomes::default();
        let block = sign_block(1, size, Vec::new());
        outcomes.record_replay(
            &create_context(),
            block.header(),
            Duration::from_millis(duration_ms),
        );
        let find_at = |time_ms| outcomes.find_own_capacity(Instant(Duration::from_millis(time_ms)));
        assert_eq!([1_999, 2_000].map(find_at), [expected, None]);
    }
}

#[test]
fn batch_counts_as_omitted_only_from_when_it_has_left_the_queue() {
    let mut context = create_context();
    let mut store = ChunkStore::default();
    let mut producer = Producer::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
    producer.send_due_chunks(&mut context, &mut store);
    producer.submit_batch(&mut context, create_batch(0, 10, 9)).unwrap();
    assert_eq!(producer.find_omission_start(&store), None);
    context.time.monotonic = Instant(Duration::from_secs(8));
    producer.send_due_chunks(&mut context, &mut store);
    assert_eq!(producer.find_omission_start(&store), Some(context.now()));
}

#[test]
fn abandoned_block_restricts_its_producer_only_if_it_had_a_slot_for_its_repairs() {
    let stream = OwnStream::new(ProducerIndex(1), hinterland_types::Hash::ZERO.into(), false).id;
    for (delay_ms, expected) in [(500, InclusionLimit::Window), (501, InclusionLimit::None)] {
        let mut context = create_context();
        let mut outcomes = Outcomes::default();
        let header = sign_block(1, 100, Vec::new()).signed_header().clone();
        let ranges = vec![crate::ChunkRange {
            stream,
            indexes: 0..1,
            last_digest: 0,
            inclusions: Vec::new(),
        }];
        outcomes.record_block(context.now(), Manifest { header, ranges }.into(), false);
        outcomes
            .record_request(ProducerIndex(0), &Item::Chunk(crate::ChunkId { stream, index: 0 }));
        context.time.monotonic = Instant(Duration::from_millis(delay_ms));
        outcomes.handle_final_block(&mut context, &sign_block(1, 0, Vec::new()));
        assert_eq!(outcomes.get_inclusion_limit(context.now()), expected);
    }
}

#[test]
fn full_backlog_is_not_scanned_after_each_event_and_delays_no_eligible_batch() {
    let mut context = create_context();
    let mut store = ChunkStore::default();
    let mut producer = Producer::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
    producer.send_due_chunks(&mut context, &mut store);
    let batch_count = producer.get_backlog_limits(&context).signer_limit.div_ceil(1_000) as u64;
    let backlog: Vec<_> = (0..batch_count).map(|index| create_batch(0, 1_000, 9 + index)).collect();
    for batch in &backlog {
        // A separate store keeps these runs out of the stream's window.
        let mut stream =
            OwnStream::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
        let mut other_store = ChunkStore::default();
        stream.send_status_if_due(&mut context, &mut other_store, &Default::default());
        let mut run = stream.write_run(&mut context, &mut other_store, vec![batch.clone()]);
        run.indexes = 1_000 + batch.expiry_slot().0..1_001 + batch.expiry_slot().0;
        producer.pool.insert_run(context.now(), &run, true);
    }
    let blocked = create_batch(0, 1, NEW_EXPIRY);
    producer.submit_batch(&mut context, blocked.clone()).unwrap();
    context.time.monotonic = Instant(Duration::from_secs(1));
    for _ in 0..1_000 {
        producer.send_due_chunks(&mut context, &mut store);
    }
    assert!(producer.queue.contains_batch(&blocked));
    assert_eq!(producer.queue.pause_count, 1, "1,000 events may scan the signers once");

    let eligible = create_batch(1, 1, NEW_EXPIRY);
    producer.submit_batch(&mut context, eligible.clone()).unwrap();
    context.time.monotonic = context.now() + producer.stream.get_flush_delay(&context);
    producer.send_due_chunks(&mut context, &mut store);
    assert!(!producer.queue.contains_batch(&eligible));

    producer.send_due_chunks(&mut context, &mut store);
    assert!(producer.queue.contains_batch(&blocked));
    producer.handle_final_block(&mut context, &mut store, &sign_block(1, 0, backlog));
    producer.send_due_chunks(&mut context, &mut store);
    assert!(!producer.queue.contains_batch(&blocked));
}

/// Returns the confirmations by `signer` of the `number`th 1,000 trades between participants 0 and 1.
fn sign_confirmations(signer: u16, number: usize) -> Arc<Batch> {
    let create_trade = |index| FIXTURE.create_trade(&format!("{number:09}-{index:030}"), 0, 1);
    let trades = (0..1_000).map(create_trade).collect();
    FIXTURE.sign_batch(get_utility_name(signer), Slot(NEW_EXPIRY), trades)
}

#[test]
fn batches_that_are_ahead_do_not_keep_the_batch_out_that_the_counterparty_waits_for() {
    let mut context = create_context();
    let mut producer = Producer::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
    producer.saturated_until = context.now() + Duration::from_secs(1);
    // The batches 5 to 24 of participant 0 were refused, and its later ones have overtaken them.
    for (signer, numbers) in [(0, 0..5), (1, 0..25), (0, 25..50)] {
        for number in numbers {
            producer.unmatched.record_batch(&context, &sign_confirmations(signer, number));
        }
    }
    (50..70).for_each(|number| push_batch(&mut producer.queue, sign_confirmations(0, number)));
    let mut is_admitted =
        |number| producer.submit_batch(&mut context, sign_confirmations(0, number)).is_ok();
    assert!(!is_admitted(70));
    let admitted_count = (5..25).filter(|&number| is_admitted(number)).count();
    assert!((5..10).contains(&admitted_count), "admitted_count is {admitted_count}");
}

#[test]
fn batch_that_has_left_the_pool_before_its_final_block_does_not_become_unmatched_again() {
    let mut context = create_context();
    let mut store = ChunkStore::default();
    let mut producer = Producer::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
    let [first, second] = [0, 1].map(|signer| create_batch(signer, 10, NEW_EXPIRY));
    producer.send_due_chunks(&mut context, &mut store);
    for batch in [&first, &second] {
        producer.submit_batch(&mut context, batch.clone()).unwrap();
    }
    producer.send_queued_batches(&mut context, &mut store, 1);
    // This happens to another stream's batch if that stream's producer learns of the block first.
    producer.pool.remove_matching(|_, batch| *batch == *first);
    producer.handle_final_block(&mut context, &mut store, &sign_block(1, 20, vec![first, second]));
    assert_eq!(producer.get_statistics(&context).unmatched_count, 0);
}

#[test]
fn partial_chunk_waits_longer_before_a_slot_only_with_many_members_in_one_region() {
    let crowded = Fixture::new(&FixtureConfig { participant_count: 600, ..Default::default() });
    let two_regions = Regions::from_iter([("far".to_owned(), ProducerIndex(1).into())]);
    for (fixture, regions, expected_ms) in [
        (&*FIXTURE, Regions::default(), 3),
        (&crowded, two_regions, 3),
        (&crowded, Regions::default(), 20),
    ] {
        let mut context = create_context();
        context.directory = fixture.chain.genesis_directory().clone();
        context.topology = Topology::new(&fixture.chain, &regions).into();
        context.time.wall = FIXTURE_GENESIS_TIME + Duration::from_millis(455);
        let key = hinterland_types::Hash::ZERO.into();
        let stream = stream::OwnStream::new(ProducerIndex(0), key, false);
        assert_eq!(stream.get_flush_delay(&context), Duration::from_millis(expected_ms));
    }
}
