//! Admission, the order of the signers, and the limits on a block in an overload.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hinterland_types::clock::Time;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, Fixture, get_utility_name};
use hinterland_types::{
    BatchContent, BlockHeader, Nonce, Regions, SessionId, Topology, compute_payload_root,
};

use super::outcomes::InclusionLimit;
use super::queue::QueuedBatch;
use super::*;
use crate::verification::Verifier;
use crate::{Manifest, SlotStatus};

static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);

/// The expiry of a batch that a client has just signed.
const NEW_EXPIRY: u64 = 60;
const BLOCK_SIZE: u32 = 51_200;

fn create_context() -> Context {
    let chain = FIXTURE.chain.clone();
    let topology = Topology::new(&chain, &Regions::default()).into();
    let directory = chain.genesis_directory().clone();
    let time = Time { monotonic: Instant::default(), wall: FIXTURE_GENESIS_TIME };
    Context::new(chain, topology, directory, ProducerIndex(0).into(), time)
}

/// Returns `trade_count` confirmations of `signer` for trades between `parties`.
fn sign_trades(signer: u16, parties: [u16; 2], trade_count: usize, expiry_slot: u64) -> Arc<Batch> {
    let create_trade = |index| FIXTURE.create_trade(&format!("{index:09}"), parties[0], parties[1]);
    let trades = (0..trade_count).map(create_trade).collect();
    FIXTURE.sign_batch(get_utility_name(signer), Slot(expiry_slot), trades)
}

fn create_batch(signer: u16, trade_count: usize, expiry_slot: u64) -> Arc<Batch> {
    sign_trades(signer, [0, 1], trade_count, expiry_slot)
}

fn create_numbered_batch(trade_count: usize, number: u16) -> Arc<Batch> {
    let signer = get_utility_name(0);
    let trades =
        (0..trade_count).map(|index| FIXTURE.create_trade(&index.to_string(), 0, 1)).collect();
    let nonce = Nonce::ZERO.with_sequence_number(SessionId::ZERO, number);
    let content = BatchContent { signer, nonce, expiry_slot: Slot(NEW_EXPIRY + 1), trades };
    Batch::sign(&FIXTURE.chain, &FIXTURE.member_keys[&signer], content).into()
}

struct Overload {
    context: Context,
    surpluses: Surpluses,
}

impl Overload {
    /// Returns an overload in which the participants `confirming` have confirmed trades of their own.
    fn start(confirming: &[u16]) -> Self {
        let mut overload = Self { context: create_context(), surpluses: Surpluses::default() };
        overload.surpluses.record_refusal(&overload.context);
        for &signer in confirming {
            // The trades with participant 3 do not count, because it confirms nothing.
            overload.record_trades(signer, [signer, 3], 1);
        }
        overload
    }

    fn record_trades(&mut self, signer: u16, parties: [u16; 2], trade_count: usize) {
        let batch = sign_trades(signer, parties, trade_count, NEW_EXPIRY);
        self.surpluses.record_batch(&self.context, &batch);
    }

    fn finalize_block(&mut self, confirmation_count: u32) {
        self.surpluses.handle_final_block(self.context.now(), confirmation_count);
    }

    /// Returns by how much each participant's surplus exceeds 500.
    fn list_excesses(&self) -> [u64; 4] {
        let get_excess = |signer| {
            self.surpluses.get_excess(&self.context, &create_batch(signer, 1_000, NEW_EXPIRY))
        };
        [0, 1, 2, 3].map(get_excess)
    }
}

#[test]
fn signer_is_ahead_until_its_counterparty_follows() {
    let mut overload = Overload::start(&[0, 1]);
    for (signer, expected) in
        [(0, [2_500, 0, 0, 0]), (1, [0; 4]), (1, [0, 2_500, 0, 0]), (0, [0; 4])]
    {
        (0..3).for_each(|_| overload.record_trades(signer, [0, 1], 1_000));
        assert_eq!(overload.list_excesses(), expected);
    }
}

#[test]
fn agent_that_floods_and_withholds_puts_nobody_ahead() {
    let mut overload = Overload::start(&[0, 1]);
    for _ in 0..10 {
        overload.record_trades(2, [0, 1], 1_000);
        overload.record_trades(0, [0, 2], 1_000);
    }
    assert_eq!(overload.list_excesses(), [0; 4]);
}

#[test]
fn counterparty_that_confirms_only_other_trades_does_not_throttle_a_usual_rate() {
    let mut overload = Overload::start(&[0, 1]);
    for block_index in 0..100 {
        assert_eq!(overload.list_excesses(), [0; 4], "block_index is {block_index}");
        overload.record_trades(1, [0, 1], 500);
        overload.finalize_block(BLOCK_SIZE);
    }
}

/// An open defect: such a counterparty looks like a slow one.
#[test]
#[should_panic(expected = "participant 1 goes last")]
fn counterparty_that_withholds_does_not_throttle_the_other_trades_of_a_signer() {
    let mut overload = Overload::start(&[0, 1, 2]);
    for _ in 0..10 {
        overload.record_trades(1, [0, 1], 1_000);
        overload.finalize_block(BLOCK_SIZE);
    }
    let other_trades = sign_trades(1, [1, 2], 1_000, NEW_EXPIRY);
    let excess = overload.surpluses.get_excess(&overload.context, &other_trades);
    assert_eq!(excess, 0, "participant 1 goes last");
}

#[test]
fn surpluses_divide_the_decay_and_the_large_ones_get_what_the_small_ones_leave() {
    let mut overload = Overload::start(&[0, 1, 2]);
    overload.record_trades(3, [2, 3], 1);
    for (signer, trade_count) in [(0, 1_000), (0, 1_000), (1, 20), (2, 1_000), (2, 901)] {
        overload.record_trades(signer, [signer, 3], trade_count);
    }
    overload.finalize_block(BLOCK_SIZE);
    assert_eq!(overload.list_excesses(), [1_110, 0, 1_010, 0]);
}

#[test]
fn batch_that_follows_the_streamed_ones_goes_before_later_ones() {
    let mut overload = Overload::start(&[0, 1]);
    overload.surpluses.record_batch(&overload.context, &create_numbered_batch(480, 5));
    let get_excess = |(trade_count, number)| {
        overload
            .surpluses
            .get_excess(&overload.context, &create_numbered_batch(trade_count, number))
    };
    let batches = [(900, 4), (900, 6), (900, 7), (10, 7), (900, 20_000)];
    assert_eq!(batches.map(get_excess), [0, 0, 1_680, 0, 0]);
    overload.context.time.monotonic = Instant(Duration::from_secs(15));
    assert_eq!(overload.surpluses.get_excess(&overload.context, &create_numbered_batch(900, 7)), 0);
}

#[test]
fn surpluses_end_5_s_after_the_last_refusal() {
    let mut overload = Overload::start(&[0, 1]);
    for (time_ms, expected) in [(4_999, 1_500), (5_000, 0), (5_500, 0)] {
        (0..2).for_each(|_| overload.record_trades(0, [0, 1], 1_000));
        overload.context.time.monotonic = Instant(Duration::from_millis(time_ms));
        overload.finalize_block(0);
        assert_eq!(overload.list_excesses()[0], expected, "time_ms is {time_ms}");
    }
}

/// Offers 100 equal batches of `signer`, and returns how many were admitted.
fn fill_queue(queue: &mut Queue, signer: u16, capacity_in_batches: usize) -> usize {
    let batches = (100..200).map(|expiry_slot| create_batch(signer, 10, expiry_slot));
    let admit_batch = |batch: &Arc<Batch>| {
        let has_capacity = queue.has_capacity(batch, capacity_in_batches * batch.encoded_length());
        if has_capacity {
            push_batch(queue, batch.clone());
        }
        has_capacity
    };
    batches.filter(admit_batch).count()
}

fn push_batch(queue: &mut Queue, batch: Arc<Batch>) {
    queue.push_batch(QueuedBatch { batch, admitted_at: Instant::default() });
}

fn pop_batch(queue: &mut Queue, get_rank: impl Fn(&Batch) -> Option<u64>) -> Option<Arc<Batch>> {
    let (turn, _) = queue.peek_batch(get_rank)?;
    let batch = queue.take_batch(turn).batch;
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
        queue.has_capacity(&older, capacity_bytes) && !queue.has_capacity(&newer, capacity_bytes)
    );
    assert!(!queue.has_capacity(&older, capacity_bytes / 4));
    push_batch(&mut queue, older.clone());
    assert_eq!(pop_batch(&mut queue, |_| Some(0)), Some(older));
}

#[test]
fn batches_with_the_same_expiry_go_in_order_of_their_sequence_numbers_or_else_of_arrival() {
    let mut queue = Queue::default();
    [1, u16::MAX, 0, 0x4003, 0x2002]
        .into_iter()
        .for_each(|number| push_batch(&mut queue, create_numbered_batch(1, number)));
    let batches = std::iter::from_fn(|| pop_batch(&mut queue, |_| Some(0)));
    assert_eq!(Vec::from_iter(batches.map(|batch| batch.nonce().0[9])), [255, 0, 1, 3, 2]);
}

#[test]
fn signers_with_small_and_large_batches_get_equal_bytes() {
    let mut queue = Queue::default();
    (0..400).for_each(|index| push_batch(&mut queue, create_batch(0, 10, index)));
    (0..40).for_each(|index| push_batch(&mut queue, create_batch(1, 200, index)));
    let mut byte_counts = [0.0; 2];
    for batch in std::iter::from_fn(|| pop_batch(&mut queue, |_| Some(0))).take(300) {
        byte_counts[usize::from(batch.signer() == get_utility_name(1))] +=
            batch.encoded_length() as f64;
    }
    assert!(
        (byte_counts[0] / byte_counts[1] - 1.0).abs() < 0.15,
        "byte_counts are {byte_counts:?}"
    );
}

#[test]
fn lowest_rank_goes_first_and_a_signer_that_has_waited_does_not_delay_a_small_one() {
    let mut queue = Queue::default();
    push_batch(&mut queue, create_batch(0, 1_000, 0));
    (0..10).for_each(|index| push_batch(&mut queue, create_batch(1, 1_000, index)));
    let get_rank = |batch: &Batch| Some(1 + u64::from(batch.signer() == get_utility_name(0)));
    for _ in 0..5 {
        assert_eq!(pop_batch(&mut queue, get_rank).unwrap().signer(), get_utility_name(1));
    }
    push_batch(&mut queue, create_batch(2, 1, 0));
    assert_eq!(pop_batch(&mut queue, |_| Some(0)).unwrap().signer(), get_utility_name(2));
    assert_eq!(pop_batch(&mut queue, |_| None), None);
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
        &mut store,
        &Verifier::default(),
        Slot(2),
        &[],
        SlotStatus::default(),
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
    let batch_count = producer.get_signer_backlog_limit(&context).div_ceil(1_000) as u64;
    let backlog: Vec<_> = (0..batch_count).map(|index| create_batch(0, 1_000, 9 + index)).collect();
    for batch in &backlog {
        // A separate store keeps these runs out of the stream's window.
        let mut stream =
            OwnStream::new(ProducerIndex(0), hinterland_types::Hash::ZERO.into(), false);
        let mut other_store = ChunkStore::default();
        stream.send_status_if_due(&mut context, &mut other_store);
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
    assert_eq!(producer.queue.scan_count.get(), 1, "1,000 events may scan the signers once");

    let eligible = create_batch(1, 1, NEW_EXPIRY);
    producer.submit_batch(&mut context, eligible.clone()).unwrap();
    producer.send_due_chunks(&mut context, &mut store);
    assert!(!producer.queue.contains_batch(&eligible));

    producer.send_due_chunks(&mut context, &mut store);
    assert!(producer.queue.contains_batch(&blocked));
    producer.handle_final_block(&mut context, &mut store, &sign_block(1, 0, backlog));
    producer.send_due_chunks(&mut context, &mut store);
    assert!(!producer.queue.contains_batch(&blocked));
}
