use super::*;

#[test]
fn status_that_names_endless_chunks_causes_few_requests() {
    for first_needed in [0, u64::MAX - 1] {
        let (mut node, stream) = start_validator();
        let status = StreamStatus { stream: stream.id(), first_needed, sent_count: u64::MAX };
        node.deliver_message(PRODUCER, DataMessage::StreamStatus(status)).unwrap();
        for _ in 0..5_000 {
            node.run_for_ms(1);
            for (peer, item) in node.take_requests() {
                node.deliver_message(peer, DataMessage::Unavailable(item)).unwrap();
            }
        }
        let request_count = node.get_counters().chunk_request_count;
        assert!((1..1_000).contains(&request_count), "request_count is {request_count}");
    }
}

#[test]
fn forged_announcement_is_an_error_and_causes_no_request() {
    let (mut node, mut stream) = start_validator();
    let mut signed = write_run(&mut stream, &create_batch(0, 1))[0].signed.clone();
    signed.header.id.index = 1_000;
    let expected = Err(DataError::for_chunk(signed.header.id));
    assert_eq!(node.deliver_message(PEER, DataMessage::Announcement(signed.into())), expected);
    node.run_for_ms(1_000);
    assert_eq!(node.take_requests(), []);
}

#[test]
fn peer_that_keeps_announcing_a_chunk_and_never_serves_it_does_not_block_the_repair() {
    let (mut node, mut stream) = start_validator();
    let chunk = write_run(&mut stream, &create_batch(0, 1)).remove(0);
    for _ in 0..1_000 {
        node.deliver_message(PEER, DataMessage::Announcement(chunk.signed.clone().into())).unwrap();
        node.run_for_ms(1);
    }
    let recipients: Vec<_> = node.take_requests().into_iter().map(|(peer, _)| peer).collect();
    assert!(
        recipients[0] == PEER && recipients.contains(&PRODUCER),
        "recipients are {recipients:?}"
    );
}

#[test]
fn peers_that_have_sent_nothing_are_not_asked_while_over_a_third_of_the_group_has() {
    let (mut node, mut stream) = start_validator();
    let mut senders = Vec::from_iter((1..4).map(|index| NodeId::new(Role::Validator, index)));
    senders.push(PRODUCER);
    for (label, &sender) in senders.iter().enumerate() {
        let last = write_run(&mut stream, &create_batch(label, 200)).pop().unwrap();
        node.deliver_message(sender, DataMessage::Chunk(last, RelayDuty::None)).unwrap();
    }
    for _ in 0..200 {
        node.run_for_ms(1);
        for (peer, item) in node.take_requests() {
            assert!(senders.contains(&peer), "{peer} was asked");
            node.deliver_message(peer, DataMessage::Unavailable(item)).unwrap();
        }
    }
    assert!(node.get_counters().chunk_request_count >= 16);
}

/// Returns a validator that holds a block of one 113 KB batch.
fn start_server() -> (TestNode, BlockKey) {
    let (mut node, mut stream) = start_validator();
    let block = sign_block(1, vec![create_batch(0, 1_000)]);
    node.deliver_run(&mut stream, &block.batches()[0]);
    node.deliver_manifest(&block, stream.id(), &[(0, 10)]);
    (node, get_key(&block))
}

#[test]
fn answer_ends_at_its_size_limit_or_at_an_index_beyond_the_block() {
    let (mut node, key) = start_server();
    for (indexes, expected_count) in [(vec![0; 1_300], 3), (vec![0, u32::MAX, 0], 1)] {
        let answer = node.request_item(PEER, Item::Batches(key, indexes));
        let Some(DataMessage::Batches(_, batches)) = answer else { panic!("answer is {answer:?}") };
        assert_eq!(batches.len(), expected_count);
    }
}

#[test]
fn peer_beyond_its_budget_gets_no_answer_while_others_do() {
    let (mut node, key) = start_server();
    let item = Item::Batches(key, vec![0]);
    let answer_count = (0..2_000).filter_map(|_| node.request_item(PEER, item.clone())).count();
    // Each of four validators may take 25 MB/s, with a burst of 2 s.
    assert!((400..450).contains(&answer_count), "answer_count is {answer_count}");
    assert!(node.request_item(NodeId::new(Role::Validator, 2), item.clone()).is_some());
    node.run_for_ms(100);
    assert!(node.request_item(PEER, item).is_some());
}

#[test]
fn chunk_that_its_producer_withholds_is_requested_at_once_from_the_producer_of_a_block() {
    let mut node = TestNode::new(&FIXTURE, NodeId::new(Role::Validator, 0));
    let mut stream = ScriptedStream::new(ProducerIndex(1), 0);
    let withholder = stream.id().producer.into();
    node.deliver_status(&stream);
    let batch = create_batch(0, 1);
    let withheld = Item::Chunk(write_run(&mut stream, &batch)[0].id());
    node.deliver_run(&mut stream, &create_batch(1, 1));
    node.run_for_ms(200);
    node.take_requests();
    while !node.take_requests().contains(&(withholder, withheld.clone())) {
        node.run_for_ms(1);
    }
    node.deliver_manifest(&sign_block(1, vec![batch]), stream.id(), &[(0, 1)]);
    node.run_for_ms(1);
    assert_eq!(node.take_requests(), [(PRODUCER, withheld)]);
}
