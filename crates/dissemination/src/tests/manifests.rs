use super::*;
use crate::manifest::get_batch_key;

fn create_index(block: &Block) -> PayloadIndex {
    let batch_keys = block.batches().iter().map(|batch| get_batch_key(batch)).collect();
    PayloadIndex { header: block.signed_header().clone(), batch_keys, batches: Vec::new() }
}

fn deliver_index(node: &mut TestNode, index: PayloadIndex) -> Result<(), DataError> {
    node.deliver_message(PEER, DataMessage::PayloadIndex(index.into()))
}

#[test]
fn block_assembles_from_chunks_that_arrive_in_reverse_after_its_manifest() {
    let (mut node, mut stream) = start_validator();
    let block = sign_block(1, vec![create_batch(0, 1_000), create_batch(1, 1)]);
    let chunks: Vec<_> = block.batches().iter().flat_map(|b| write_run(&mut stream, b)).collect();
    node.deliver_manifest(&block, stream.id(), &[(0, chunks.len() as u64)]);
    for chunk in chunks.iter().rev() {
        assert_eq!(node.blocks, []);
        node.deliver_chunk(chunk).unwrap();
    }
    assert_eq!(node.blocks, [block]);
}

#[test]
fn malformed_manifest_leads_to_the_payload_index() {
    let cases: [&[_]; 7] = [
        &[],
        &[(0, 1)],
        &[(2, 0)],
        &[(0, u64::MAX)],
        &[(0, 2), (1, 2)],
        &[(1, 2), (0, 1)],
        &[(0, 1); 1_300],
    ];
    for bounds in cases {
        let (mut node, mut stream) = start_validator();
        let block = sign_block(1, vec![create_batch(0, 1), create_batch(1, 1)]);
        block.batches().iter().for_each(|batch| node.deliver_run(&mut stream, batch));
        node.deliver_manifest(&block, stream.id(), bounds);
        assert_eq!(node.blocks, [], "bounds are {bounds:?}");
        assert!(node.take_requests().contains(&(PRODUCER, Item::PayloadIndex(get_key(&block)))));
        deliver_index(&mut node, create_index(&block)).unwrap();
        assert_eq!(node.blocks, [block], "bounds are {bounds:?}");
    }
}

#[test]
fn holder_of_another_version_fetches_only_the_batches_that_differ_and_checks_them() {
    let (mut node, mut stream) = start_validator();
    let [common, held, missing] = [0, 1, 2].map(|label| create_batch(label, 1));
    node.deliver_run(&mut stream, &common);
    node.deliver_run(&mut stream, &held);
    let block = sign_block(1, vec![common, missing.clone()]);
    node.deliver_manifest(&block, stream.id(), &[(0, 2)]);
    deliver_index(&mut node, create_index(&block)).unwrap();
    let (peer, item) = node.take_requests().pop().unwrap();
    assert_eq!(item, Item::Batches(get_key(&block), vec![1]));
    node.deliver_message(peer, DataMessage::Batches(item.clone(), vec![held; 1_300])).unwrap();
    assert_eq!(node.blocks, []);
    node.deliver_message(peer, DataMessage::Batches(item, vec![missing; 1_300])).unwrap();
    assert_eq!(node.blocks, [block]);
}

#[test]
fn holder_of_another_version_requests_the_payload_index_before_its_missing_chunks_arrive() {
    let (mut node, mut stream) = start_validator();
    let block = sign_block(1, vec![create_batch(0, 1), create_batch(1, 1)]);
    write_run(&mut stream, &block.batches()[0]);
    node.deliver_run(&mut stream.clone(), &create_batch(2, 1));
    let last = write_run(&mut stream, &block.batches()[1]).remove(0);
    let last_digest = FIXTURE.chain.compute_digest(last.header()).truncate();
    let range = ChunkRange { stream: stream.id(), indexes: 0..2, last_digest, inclusions: vec![3] };
    let manifest = Manifest { header: block.signed_header().clone(), ranges: vec![range] };
    node.deliver_message(PRODUCER, DataMessage::Manifest(manifest.into())).unwrap();
    assert!(node.take_requests().contains(&(PRODUCER, Item::PayloadIndex(get_key(&block)))));
}

#[test]
fn payload_index_must_be_requested_and_match_its_signed_header() {
    let (mut node, stream) = start_validator();
    let block = sign_block(1, vec![create_batch(0, 1), create_batch(1, 1)]);
    let index = PayloadIndex { batches: block.batches().to_vec(), ..create_index(&block) };
    deliver_index(&mut node, index.clone()).unwrap();
    node.deliver_manifest(&block, stream.id(), &[]);
    let mut reordered = index.clone();
    let mut unsigned = index.clone();
    reordered.batch_keys.reverse();
    unsigned.header.signature = block.batches()[0].signature();
    for invalid in [reordered, unsigned] {
        let expected = Err(DataError::InvalidPayloadIndex { height: Height(1) });
        assert_eq!(deliver_index(&mut node, invalid), expected);
    }
    assert_eq!(node.blocks, []);
    deliver_index(&mut node, index).unwrap();
    assert_eq!(node.blocks, [block]);
}

#[test]
fn manifest_counts_only_from_its_producer() {
    let (mut node, _) = start_validator();
    let header = sign_block(1, Vec::new()).signed_header().clone();
    let message = DataMessage::Manifest(Manifest { header, ranges: Vec::new() }.into());
    for (sender, expected_count) in [(PEER, 0), (PRODUCER, 1)] {
        node.deliver_message(sender, message.clone()).unwrap();
        assert_eq!(node.blocks.len(), expected_count);
    }
}

#[test]
fn flood_of_manifests_assembles_few_blocks() {
    let (mut node, mut stream) = start_validator();
    let batch = create_batch(0, 100);
    node.deliver_run(&mut stream, &batch);
    for height in 1..=1_000 {
        node.deliver_manifest(&sign_block(height, vec![batch.clone()]), stream.id(), &[(0, 1)]);
    }
    assert!((1..=40).contains(&node.blocks.len()), "{} blocks were assembled", node.blocks.len());
}

#[test]
fn manifest_of_chunks_that_do_not_exist_is_given_up() {
    let (mut node, stream) = start_validator();
    node.deliver_manifest(&sign_block(1, vec![create_batch(0, 1)]), stream.id(), &[(0, 5_000)]);
    node.run_for_ms(3_000);
    let request_count = node.take_requests().len();
    assert!((1..500).contains(&request_count), "request_count is {request_count}");
    node.run_for_ms(3_000);
    assert_eq!(node.take_requests(), []);
}
