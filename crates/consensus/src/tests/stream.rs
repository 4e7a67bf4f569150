//! A producer's stream of accepted batches.

use std::sync::Arc;

use super::harness::*;

const OTHER_PRODUCER: NodeId = NodeId::new(Role::Producer, 1);

fn create_batch(batch_index: u64, trade_count: usize) -> Arc<Batch> {
    let create_trade = |index| FIXTURE.create_trade(&format!("{batch_index}-{index}"), 0, 1);
    let trades = (0..trade_count).map(create_trade).collect();
    FIXTURE.sign_batch(testing::get_utility_name(0), Slot(9), trades)
}

fn announce_size_limit(producer: &mut TestNode, round: u64, size_limit: u32) {
    let justify = create_genesis_qc();
    let mut message = create_proposal(round, justify.block(), &justify);
    if let Message::Proposal(proposal) = &mut message {
        Arc::make_mut(proposal).size_limit = size_limit;
    }
    producer.deliver_message(LEADER, message);
}

/// Submits a batch that is unique to `batch_index`, and returns its encoded length.
fn submit_batch(producer: &mut TestNode, batch_index: u64, trade_count: usize) -> usize {
    let batch = create_batch(batch_index, trade_count);
    let length = batch.encoded_length();
    producer.deliver_event(Event::BatchSubmitted { request_id: batch_index, batch });
    length
}

/// Returns the recipient count and the batch count of each message of the stream.
fn list_messages(producer: &TestNode) -> Vec<(usize, usize)> {
    let count_items = |(recipients, message): &(Vec<_>, _)| match message {
        Message::Batches(batches) => Some((recipients.len(), batches.len())),
        _ => None,
    };
    producer.sent_messages.iter().filter_map(count_items).collect()
}

#[test]
fn batches_share_one_message_to_every_peer_and_a_repeated_one_is_omitted() {
    let mut producer = TestNode::start_recovered(PRODUCER);
    for batch_index in [0, 1, 0] {
        submit_batch(&mut producer, batch_index, 1);
    }
    assert_eq!(list_messages(&producer), []);
    producer.advance_time_ms(1);
    assert_eq!(list_messages(&producer), [(FIXTURE.node_keys.len() - 1, 2)]);
}

#[test]
fn message_leaves_at_once_when_it_reaches_1_mib() {
    let (mut producer, mut byte_count) = (TestNode::start_recovered(PRODUCER), 0);
    // The mempool must hold 1 MiB.
    announce_size_limit(&mut producer, 1, FIXTURE.chain.parameters().max_block_size);
    for batch_index in 0.. {
        byte_count += submit_batch(&mut producer, batch_index, MAX_BATCH_CONFIRMATIONS);
        assert_eq!(list_messages(&producer).len(), byte_count >> 20);
        if byte_count >= 1 << 20 {
            break;
        }
    }
}

#[test]
fn batch_leaves_before_the_block_that_includes_it() {
    let mut producer = TestNode::start_recovered(PRODUCER);
    submit_batch(&mut producer, 0, 1);
    producer.sent_messages.clear();
    let parent = FIXTURE.chain.genesis_block();
    let request = BuildRequest { term: Term(0), slot: Slot(3), parent, size_limit: 10 };
    producer.deliver_message(LEADER, Message::BuildRequest(request));
    let messages: Vec<_> = producer.sent_messages.iter().map(|(_, message)| message).collect();
    assert!(
        matches!(messages[..], [Message::Batches(batches), Message::Block(block)]
            if block.batches() == batches),
        "{messages:?}"
    );
}

/// Returns the batches that `producer` has streamed since the last call.
fn take_streamed_batches(producer: &mut TestNode) -> Vec<Arc<Batch>> {
    producer.advance_time_ms(1);
    let get_batches = |(_, message)| match message {
        Message::Batches(batches) => batches,
        _ => Vec::new(),
    };
    producer.sent_messages.drain(..).flat_map(get_batches).collect()
}

/// Returns a producer whose window of 190 confirmations is full, and three further batches.
fn fill_window() -> (TestNode, [Arc<Batch>; 3]) {
    let mut producer = TestNode::start_recovered(PRODUCER);
    announce_size_limit(&mut producer, 1, 95);
    submit_batch(&mut producer, 0, 100);
    submit_batch(&mut producer, 1, 100);
    assert_eq!(take_streamed_batches(&mut producer).len(), 2);
    (producer, [2, 3, 4].map(|batch_index| create_batch(batch_index, 100)))
}

#[test]
fn batches_beyond_the_window_reach_only_the_producers_until_it_has_capacity() {
    let (mut producer, batches) = fill_window();
    batches.iter().for_each(|batch| producer.submit_batch(batch.clone()).unwrap());
    let producers = vec![OTHER_PRODUCER, NodeId::new(Role::Producer, 2)];
    let expected = batches.clone().map(|batch| (producers.clone(), Message::Backlog(batch)));
    assert_eq!(producer.sent_messages, expected);
    assert_eq!(take_streamed_batches(&mut producer), []);
    announce_size_limit(&mut producer, 2, 200);
    assert_eq!(take_streamed_batches(&mut producer), batches[..2]);
}

#[test]
fn batch_that_another_producer_has_accepted_or_streamed_is_not_streamed_again() {
    let (mut producer, batches) = fill_window();
    producer.deliver_message(OTHER_PRODUCER, Message::Backlog(batches[0].clone()));
    batches.iter().for_each(|batch| producer.submit_batch(batch.clone()).unwrap());
    producer.deliver_message(OTHER_PRODUCER, Message::Batches(batches[1..2].to_vec()));
    announce_size_limit(&mut producer, 2, 1_000);
    assert_eq!(take_streamed_batches(&mut producer), batches[2..]);
}

#[test]
fn request_with_any_size_limit_is_answered() {
    let base_block_size = FIXTURE.chain.parameters().base_block_size;
    for size_limit in [u32::MAX - base_block_size + 1, u32::MAX] {
        let (mut producer, parent) = (TestNode::start_recovered(PRODUCER), create_genesis_qc());
        submit_batch(&mut producer, 0, 1);
        let request =
            BuildRequest { term: Term(0), slot: Slot(3), parent: parent.block(), size_limit };
        producer.deliver_message(LEADER, Message::BuildRequest(request));
        assert_eq!(producer.count_sent(|message| matches!(message, Message::Block(_))), 1);
    }
}
