use hinterland_ledger::ExecutionError;

use super::*;
use crate::tests::harness::*;
use crate::{SnapshotPart, SnapshotRequest};

const OTHER_PRODUCER: NodeId = NodeId::new(Role::Producer, 1);
/// Longer than the fetch delay of a small block.
const FETCH_DELAY_MS: u64 = 30;

struct TestLayer {
    layer: CompactionLayer,
    inner: MockProtocol,
    elapsed: Duration,
}

impl TestLayer {
    /// Returns a layer that has just finalized height 1.
    fn new(node: NodeId) -> Self {
        Self::with_chain(&FIXTURE.chain, node)
    }

    fn with_chain(chain: &Arc<Chain>, node: NodeId) -> Self {
        let inner = MockProtocol::default();
        let layer = CompactionLayer::new(Box::new(inner.clone()), chain.clone(), node);
        let mut layer = Self { layer, inner, elapsed: Duration::ZERO };
        layer.finalize_block(&create_block(1, &[]));
        layer
    }

    fn deliver_event(&mut self, event: Event) -> Output {
        self.layer.handle_event(read_time(self.elapsed), event)
    }

    fn deliver_message(&mut self, sender: NodeId, message: Message) -> Output {
        self.deliver_event(Event::MessageReceived { sender, message })
    }

    fn deliver_batches(&mut self, sender: NodeId, batches: &[Arc<Batch>]) {
        self.deliver_message(sender, Message::Batches(batches.to_vec()));
    }

    /// Returns the requests that the layer then sends to `peer`.
    fn list_requests_after(&mut self, duration_ms: u64, peer: NodeId) -> Vec<Message> {
        self.elapsed += Duration::from_millis(duration_ms);
        let get_request = |action| match action {
            Action::Send { recipients, message } if recipients == [peer] => Some(message),
            _ => None,
        };
        self.deliver_event(Event::Tick).actions.into_iter().filter_map(get_request).collect()
    }

    /// Returns the number of requests that the layer then sends to `PRODUCER`.
    fn advance_time_ms(&mut self, duration_ms: u64) -> usize {
        self.list_requests_after(duration_ms, PRODUCER).len()
    }

    fn output_action(&mut self, action: Action) -> Vec<Action> {
        self.inner.actions.lock().unwrap().push(action);
        self.deliver_event(Event::Tick).actions
    }

    /// Returns the messages that leave the layer instead of `message`.
    fn broadcast_message(&mut self, message: Message) -> Vec<Message> {
        let get_message = |action| match action {
            Action::Send { message, .. } => message,
            action => panic!("the layer has replaced a message with {action:?}"),
        };
        let actions =
            self.output_action(Action::Send { recipients: vec![LEADER, VALIDATOR], message });
        actions.into_iter().map(get_message).collect()
    }

    /// Returns the batches that are streamed ahead of `block`, or `None` if it is sent whole.
    fn broadcast_block(&mut self, block: &Arc<Block>) -> Option<Vec<Arc<Batch>>> {
        match &self.broadcast_message(Message::Block(block.clone()))[..] {
            [Message::Block(_)] => None,
            [Message::CompactBlock(_)] => Some(Vec::new()),
            [Message::Batches(batches), Message::CompactBlock(_)] => Some(batches.clone()),
            messages => panic!("the layer has replaced a block with {messages:?}"),
        }
    }

    fn finalize_block(&mut self, block: &Arc<Block>) {
        self.output_action(Action::Execute(Task::Replay(block.clone())));
        self.output_action(Action::Execute(Task::Finalize(create_proof(block))));
    }

    fn take_received(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.inner.received.lock().unwrap())
    }
}

/// The layer reads only the header of a proof.
fn create_proof(block: &Block) -> FinalityProof {
    FinalityProof { certificate: create_genesis_qc(), headers: vec![block.header().clone()] }
}

/// Returns an unsigned batch of one trade. The driver verifies signatures, and this layer does not.
fn create_batch(index: u64, expiry_slot: u64) -> Arc<Batch> {
    let trades = vec![FIXTURE.create_trade(&format!("trade-{index}"), 0, 1)];
    let (signer, expiry_slot) = (trades[0].buyer, Slot(expiry_slot));
    let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades };
    Arc::new(Batch::new(content, Signature::ZERO))
}

fn replace_signature(batch: &Batch) -> Arc<Batch> {
    Arc::new(Batch::new(batch.to_content(), Signature([1; 64])))
}

/// Returns an unsigned block of `PRODUCER`, whose slot is its height.
fn create_block(height: u64, batches: &[Arc<Batch>]) -> Arc<Block> {
    static TEMPLATE: std::sync::LazyLock<Arc<Block>> = std::sync::LazyLock::new(|| build_block(0));
    let header = BlockHeader {
        height: Height(height),
        slot: Slot(height),
        confirmation_count: iter_confirmations(batches).count() as u32,
        payload_root: compute_payload_root(batches),
        ..TEMPLATE.header().clone()
    };
    let signed_header = SignedHeader { header, signature: Signature::ZERO };
    Arc::new(Block::new(signed_header, batches.to_vec()).unwrap())
}

fn compact_block(block: &Arc<Block>) -> Message {
    let mut producer = TestLayer::new(PRODUCER);
    producer.broadcast_message(Message::Batches(block.batches().to_vec()));
    let message = producer.broadcast_message(Message::Block(block.clone())).remove(0);
    assert!(matches!(message, Message::CompactBlock(_)), "{message:?}");
    message
}

#[test]
fn block_is_assembled_when_its_last_batch_arrives() {
    let batches = [0, 1, 2].map(|index| create_batch(index, 9));
    let (mut validator, block) = (TestLayer::new(VALIDATOR), create_block(2, &batches));
    validator.deliver_batches(PRODUCER, &batches[..1]);
    validator.deliver_message(PRODUCER, compact_block(&block));
    validator.deliver_batches(OTHER_PRODUCER, &batches[2..]);
    assert_eq!(validator.take_received(), []);
    validator.deliver_batches(OTHER_PRODUCER, &batches[1..2]);
    assert_eq!(validator.take_received(), [Message::Block(block)]);
    assert_eq!(validator.advance_time_ms(FETCH_DELAY_MS), 0);
}

#[test]
fn block_with_a_transaction_is_assembled() {
    let action = AdminAction::SuspendParticipant { participant: testing::get_utility_name(0) };
    let batch = Batch::from_transaction(FIXTURE.sign_transaction(action, Slot(1)), Slot(9));
    let block = create_block(2, &[batch.unwrap().into()]);
    let mut validator = TestLayer::new(VALIDATOR);
    validator.deliver_batches(PRODUCER, block.batches());
    validator.deliver_message(PRODUCER, compact_block(&block));
    assert_eq!(validator.take_received(), [Message::Block(block)]);
}

#[test]
fn block_is_fetched_once_if_a_batch_is_missing_or_has_another_signature() {
    let batches = [create_batch(0, 9)];
    for streamed in [vec![], vec![replace_signature(&batches[0])]] {
        let mut validator = TestLayer::new(VALIDATOR);
        validator.deliver_batches(OTHER_PRODUCER, &streamed);
        let output = validator.deliver_message(PRODUCER, compact_block(&create_block(2, &batches)));
        assert!(output.actions.is_empty() && output.wake_at.is_some(), "{output:?}");
        assert_eq!([FETCH_DELAY_MS, 1_000].map(|ms| validator.advance_time_ms(ms)), [1, 0]);
        assert_eq!(validator.take_received(), []);
    }
}

/// A participant can sign one batch twice, and submit each signature to another producer.
#[test]
fn batch_with_another_signature_does_not_shadow_the_one_in_the_block() {
    let (mut validator, block) =
        (TestLayer::new(VALIDATOR), create_block(2, &[create_batch(0, 9)]));
    validator.deliver_batches(OTHER_PRODUCER, &[replace_signature(&block.batches()[0])]);
    validator.deliver_batches(PRODUCER, block.batches());
    validator.deliver_message(PRODUCER, compact_block(&block));
    assert_eq!(validator.take_received(), [Message::Block(block)]);
}

/// The protocol drops a block from a validator or from a penalized peer.
#[test]
fn only_the_whole_block_from_its_producer_cancels_the_fetch() {
    let block = create_block(2, &[create_batch(0, 9)]);
    for (sender, expected_count) in [(PRODUCER, 0), (VALIDATOR, 1)] {
        let mut leader = TestLayer::new(LEADER);
        leader.deliver_message(PRODUCER, compact_block(&block));
        leader.deliver_message(sender, Message::Block(block.clone()));
        assert_eq!(leader.advance_time_ms(FETCH_DELAY_MS), expected_count, "sender is {sender}");
    }
}

#[test]
fn batches_of_other_producers_are_streamed_again_for_10_s_after_a_repaired_block_is_lost() {
    let batches = [0, 1, 2].map(|index| create_batch(index, 99));
    let (own_block, rival) = (create_block(2, &batches[2..]), create_block(2, &[]));
    for (is_requested, final_block, is_restreamed) in
        [(true, &rival, true), (true, &own_block, false), (false, &rival, false)]
    {
        let mut producer = TestLayer::new(PRODUCER);
        producer.broadcast_message(Message::Batches(batches[..1].to_vec()));
        producer.deliver_batches(OTHER_PRODUCER, &batches[1..]);
        producer.output_action(Action::Execute(Task::Replay(own_block.clone())));
        if is_requested {
            let (height, block_id, indexes) = (Height(2), own_block.id(), [0].into());
            producer.deliver_message(LEADER, Message::BatchRequest { height, block_id, indexes });
        }
        producer.finalize_block(final_block);
        let block = create_block(9, &batches[..2]);
        let expected = if is_restreamed { batches[1..2].to_vec() } else { vec![] };
        assert_eq!(producer.broadcast_block(&block), Some(expected.clone()));
        // A stall does not count.
        producer.advance_time_ms(10_000);
        producer.finalize_block(&create_block(3, &[]));
        assert_eq!(producer.broadcast_block(&block), Some(expected));
        for height in 4..14 {
            producer.advance_time_ms(1_000);
            producer.finalize_block(&create_block(height, &[]));
        }
        assert_eq!(producer.broadcast_block(&block), Some(vec![]));
    }
}

#[test]
fn fetch_delay_grows_with_the_missing_batches_only() {
    let batches: Vec<_> = (0..5_000).map(|index| create_batch(index, 9)).collect();
    let message = compact_block(&create_block(2, &batches));
    for (found_count, expected_ms) in [(4_950, 26), (0, 125)] {
        let mut validator = TestLayer::new(VALIDATOR);
        validator.deliver_batches(OTHER_PRODUCER, &batches[..found_count]);
        let wake_at = validator.deliver_message(PRODUCER, message.clone()).wake_at;
        assert_eq!(wake_at, Some(Instant(Duration::from_millis(expected_ms))));
    }
}

/// The driver drops a batch with a false signature, which the block then proves.
#[test]
fn leader_fetches_the_whole_block_if_the_missing_batches_do_not_arrive() {
    let (mut leader, block) = (TestLayer::new(LEADER), create_block(2, &[create_batch(0, 9)]));
    leader.deliver_message(PRODUCER, compact_block(&block));
    let (height, block_id) = (Height(2), block.id());
    assert_eq!(
        [FETCH_DELAY_MS, 130, 5_000].map(|ms| leader.list_requests_after(ms, PRODUCER)),
        [
            vec![Message::BatchRequest { height, block_id, indexes: [0].into() }],
            vec![Message::BlockRequest { height, block_id }],
            vec![]
        ]
    );
}

#[test]
fn large_block_that_a_leader_forwards_is_completed_from_that_leader_at_once() {
    let batches: Vec<_> = (0..6_001).map(|index| create_batch(index, 9)).collect();
    let block = create_block(2, &batches);
    let messages = TestLayer::new(LEADER).broadcast_message(Message::Block(block.clone()));
    let [message @ Message::CompactBlock(_)] = &messages[..] else { panic!("{messages:?}") };
    let mut validator = TestLayer::new(VALIDATOR);
    validator.deliver_batches(PRODUCER, &batches[1..]);
    let actions = validator.deliver_message(LEADER, message.clone()).actions;
    assert!(
        matches!(&actions[..], [Action::Send { recipients, message: Message::BatchRequest { .. } }]
            if *recipients == [LEADER]),
        "{actions:?}"
    );
    validator.deliver_batches(LEADER, &batches[..1]);
    assert_eq!(validator.take_received(), [Message::Block(block)]);
}

#[test]
fn batch_that_nobody_has_streamed_leaves_once_ahead_of_its_block() {
    let batches = [0, 1].map(|index| create_batch(index, 9));
    let (mut producer, block) = (TestLayer::new(PRODUCER), create_block(2, &batches));
    producer.deliver_batches(OTHER_PRODUCER, &batches[..1]);
    assert_eq!(producer.broadcast_block(&block), Some(batches[1..].to_vec()));
    assert_eq!(producer.broadcast_block(&block), Some(vec![]));
}

#[test]
fn small_block_is_sent_whole_while_a_final_block_is_late() {
    let (mut producer, block) = (TestLayer::new(PRODUCER), create_block(9, &[create_batch(0, 9)]));
    producer.deliver_batches(OTHER_PRODUCER, block.batches());
    producer.advance_time_ms(1_250);
    assert_eq!(producer.broadcast_block(&block), None);
    producer.finalize_block(&create_block(2, &[]));
    assert_eq!(producer.broadcast_block(&block), Some(vec![]));
}

#[test]
fn validator_requests_only_the_missing_batches() {
    let batches = [0, 1, 2].map(|index| create_batch(index, 9));
    let block = create_block(2, &batches);
    let expected =
        [Message::BatchRequest { height: Height(2), block_id: block.id(), indexes: [0, 2].into() }];
    for (fixture, delay_ms) in [(&FIXTURE, FETCH_DELAY_MS), (&RELAY_FIXTURE, FETCH_DELAY_MS + 50)] {
        let mut validator = TestLayer::with_chain(&fixture.chain, VALIDATOR);
        validator.deliver_batches(OTHER_PRODUCER, &batches[1..2]);
        validator.deliver_message(PRODUCER, compact_block(&block));
        assert_eq!(validator.list_requests_after(delay_ms, PRODUCER), expected);
        validator.deliver_batches(PRODUCER, &[batches[0].clone(), batches[2].clone()]);
        assert_eq!(validator.take_received(), [Message::Block(block.clone())]);
    }
}

#[test]
fn flood_of_compact_blocks_is_limited_to_four_per_sender() {
    let mut validator = TestLayer::new(VALIDATOR);
    for height in 2..50 {
        let message = compact_block(&create_block(height, &[create_batch(0, 9)]));
        for sender in [NodeId::new(Role::Validator, 1), OTHER_PRODUCER, PRODUCER] {
            validator.deliver_message(sender, message.clone());
        }
    }
    assert_eq!(validator.layer.incomplete_blocks.len(), 8);
    assert_eq!(validator.advance_time_ms(FETCH_DELAY_MS), 4);
}

#[test]
fn flood_of_small_batches_occupies_bounded_memory_and_evicts_only_the_senders_own() {
    let (mut validator, block) =
        (TestLayer::new(VALIDATOR), create_block(2, &[create_batch(0, 9)]));
    validator.deliver_batches(PRODUCER, block.batches());
    let memory = allocation_counter::measure(|| {
        for index in 1..=MAX_BLOCK_BYTES as u64 / 256 {
            validator.deliver_batches(OTHER_PRODUCER, &[create_batch(index, u64::MAX)]);
        }
    });
    let (actual, limit) = (memory.bytes_current as usize, pool::MAX_BYTES_PER_SOURCE);
    assert!(actual < limit, "the pool occupies {actual} bytes; the limit is {limit}");
    validator.deliver_message(PRODUCER, compact_block(&block));
    assert_eq!(validator.take_received(), [Message::Block(block)]);
}

#[test]
fn batch_that_never_expires_retains_nothing_of_later_final_batches() {
    let mut validator = TestLayer::new(VALIDATOR);
    validator.deliver_batches(PRODUCER, &[create_batch(0, u64::MAX)]);
    let memory = allocation_counter::measure(|| {
        for height in 2..2_000 {
            let block = create_block(height, &[create_batch(height, u64::MAX)]);
            validator.deliver_batches(PRODUCER, block.batches());
            validator.finalize_block(&block);
        }
    });
    assert!(memory.bytes_current < 10_000, "{memory:?}");
}

#[test]
fn block_that_fails_replay_is_released() {
    let (mut validator, block) = (TestLayer::new(VALIDATOR), create_block(2, &[]));
    validator.output_action(Action::Execute(Task::Replay(block.clone())));
    let result = Err(ExecutionError::UnknownParent { parent_id: block.header().parent_id });
    let report = ExecutionReport::Replayed { block: block.clone(), result };
    validator.deliver_event(Event::Executed(report));
    assert_eq!(Arc::strong_count(&block), 1);
}

#[test]
fn first_final_block_after_a_snapshot_releases_what_the_snapshot_skipped() {
    let (mut validator, block) =
        (TestLayer::new(VALIDATOR), create_block(2, &[create_batch(0, 9)]));
    validator.deliver_batches(PRODUCER, block.batches());
    validator.output_action(Action::Execute(Task::Replay(block.clone())));
    validator.deliver_message(PRODUCER, compact_block(&create_block(3, &[create_batch(1, 9)])));
    validator.output_action(Action::Import(ImportTask::Install));
    validator.finalize_block(&create_block(500, &[]));
    assert_eq!([Arc::strong_count(&block), Arc::strong_count(&block.batches()[0])], [1, 1]);
    assert_eq!(validator.advance_time_ms(FETCH_DELAY_MS), 0);
}

#[test]
fn download_of_a_snapshot_releases_old_batches() {
    let mut validator = TestLayer::new(VALIDATOR);
    let batches: Vec<_> = (0..3_000).map(|index| create_batch(index, 9)).collect();
    validator.deliver_batches(PRODUCER, &batches);
    let request = SnapshotRequest::Manifest { min_height: Height(1) };
    let part = Arc::new(SnapshotPart::Chunk(Vec::new()));
    validator.output_action(Action::Import(ImportTask::Verify(request, part)));
    assert_eq!([&batches[0], &batches[2_999]].map(Arc::strong_count), [1, 2]);
}

#[test]
fn batch_request_decodes_only_if_its_indexes_increase() {
    let (height, block_id) = (Height(1), BlockId::ZERO);
    let mut frame = encode(&Message::BatchRequest { height, block_id, indexes: [1, 2].into() });
    let last_index_offset = frame.len() - size_of::<u32>();
    for (last_index, expected) in [(0, false), (1, false), (2, true)] {
        frame[last_index_offset] = last_index;
        assert_eq!(borsh::from_slice::<Message>(&frame).is_ok(), expected, "index {last_index}");
    }
}
