use super::*;

/// Returns the message of the draft of `block`, whose batches are the runs of `chunks`.
fn create_draft_message(block: &Block, chunks: &[Arc<Chunk>]) -> DataMessage {
    let last = chunks.last().unwrap();
    let range = ChunkRange {
        stream: last.id().stream,
        indexes: chunks[0].id().index..last.id().index + 1,
        last_digest: FIXTURE.chain.compute_digest(last.header()).truncate(),
        inclusions: vec![u8::MAX],
    };
    let header = block.signed_header().clone();
    DataMessage::Draft(Manifest { header, ranges: vec![range] }.into())
}

#[test]
fn draft_of_its_producer_assembles_with_its_last_chunk_and_is_no_block() {
    for (sender, expected_count) in [(PEER, 0), (PRODUCER, 1)] {
        let (mut node, mut stream) = start_validator();
        let block = sign_block(1, vec![create_batch(0, 1_000)]);
        let chunks = write_run(&mut stream, &block.batches()[0]);
        node.deliver_message(sender, create_draft_message(&block, &chunks)).unwrap();
        for chunk in &chunks {
            assert_eq!(node.drafts, []);
            node.deliver_chunk(chunk).unwrap();
        }
        let expected = Draft::new(block.header(), block.batches().to_vec()).unwrap();
        assert_eq!(node.drafts, vec![expected; expected_count]);
        assert_eq!(node.blocks, []);
    }
}

#[test]
fn draft_with_another_payload_root_is_dropped_without_a_request() {
    let (mut node, mut stream) = start_validator();
    let chunks = write_run(&mut stream, &create_batch(0, 1));
    node.deliver_chunk(&chunks[0]).unwrap();
    let block = sign_block(1, vec![create_batch(1, 1)]);
    node.deliver_message(PRODUCER, create_draft_message(&block, &chunks)).unwrap();
    node.run_for_ms(1_000);
    assert_eq!(node.drafts, []);
    assert_eq!(node.take_requests(), []);
}

#[test]
fn flood_of_drafts_assembles_only_a_burst() {
    let (mut node, mut stream) = start_validator();
    let batch = create_batch(0, 1);
    let chunks = write_run(&mut stream, &batch);
    node.deliver_chunk(&chunks[0]).unwrap();
    for height in 1..=1_000 {
        let message = create_draft_message(&sign_block(height, vec![batch.clone()]), &chunks);
        node.deliver_message(PRODUCER, message).unwrap();
    }
    assert_eq!(node.drafts.len(), 5);
}
