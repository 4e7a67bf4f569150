use super::*;

#[test]
fn chunk_with_any_altered_byte_is_not_stored_and_does_not_displace_the_original() {
    let (mut node, mut stream) = start_validator();
    let chunk = write_run(&mut stream, &create_batch(0, 1)).remove(0);
    let original = encode(&chunk);
    for offset in 0..original.len() {
        let mut frame = original.clone();
        frame[offset] ^= 1;
        let Ok(altered) = borsh::from_slice::<Arc<Chunk>>(&frame) else { continue };
        // An honest relay may know a stream before this node does.
        let is_known = altered.id().stream == stream.id();
        assert_eq!(node.deliver_chunk(&altered).is_err(), is_known, "offset {offset}");
        altered.prepare(&FIXTURE.chain);
        assert_eq!(altered.batches.get(), None, "offset {offset}");
        assert_eq!(node.deliver_chunk(&altered).is_err(), is_known, "offset {offset}");
        assert_eq!(node.get_store_bytes(), 0, "offset {offset}");
    }
    node.deliver_chunk(&chunk).unwrap();
    assert!(node.has_chunk(stream.id(), 0));
}

#[test]
fn preparation_decodes_a_run_of_one_chunk_and_leaves_a_longer_one_to_the_store() {
    for (trade_count, is_one_chunk) in [(1, true), (1_000, false)] {
        let (mut node, mut stream) = start_validator();
        let batch = create_batch(0, trade_count);
        let chunks = write_run(&mut stream, &batch);
        for chunk in &chunks {
            chunk.prepare(&FIXTURE.chain);
            assert_eq!(chunk.batches.get(), is_one_chunk.then_some(&vec![batch.clone()]));
            node.deliver_chunk(chunk).unwrap();
        }
        let block = sign_block(1, vec![batch]);
        node.deliver_manifest(&block, stream.id(), &[(0, chunks.len() as u64)]);
        assert_eq!(node.blocks, [block]);
    }
}

#[test]
fn fast_stream_splits_a_run_only_beyond_about_twice_its_chunk_length() {
    let batch = create_batch(0, 400);
    let mut writer = crate::chunk::ChunkWriter::new(ProducerIndex(0), Hash::ZERO.into(), false);
    let min_chunk_bytes = (batch.encoded_length() + BASE_CHUNK_BYTES).div_ceil(2);
    assert!(min_chunk_bytes > BASE_CHUNK_BYTES, "min_chunk_bytes is {min_chunk_bytes}");
    for (chunk_bytes, expected_count) in [(min_chunk_bytes, 1), (min_chunk_bytes - 1, 2)] {
        writer.chunk_bytes = chunk_bytes;
        let chunks = writer.write_run(&FIXTURE.chain, std::slice::from_ref(&batch));
        assert_eq!(chunks.len(), expected_count, "chunk_bytes is {chunk_bytes}");
    }
}

#[test]
fn signed_chunk_beyond_a_limit_is_an_error() {
    let (mut node, mut stream) = start_validator();
    let template = write_run(&mut stream, &create_batch(0, 1))[0].header().clone();
    for (index, first_needed, preceding_count, following_count, length, is_valid) in [
        (40, 0, 0, 0, MAX_CHUNK_BYTES + 1, false),
        (40, 41, 0, 0, 1, false),
        (40, 0, 16, 16, 1, false),
        (400, 0, 255, 255, 1, false),
        (3, 0, 4, 0, 1, false),
        (u64::MAX, 0, 0, 1, 1, false),
        (40, 40, 16, 15, MAX_CHUNK_BYTES, true),
    ] {
        let id = ChunkId { index, ..template.id };
        let header =
            ChunkHeader { id, first_needed, preceding_count, following_count, ..template.clone() };
        let chunk = stream.sign_chunk(&FIXTURE.chain, header, vec![0; length]);
        let expected = if is_valid { Ok(()) } else { Err(DataError::for_chunk(id)) };
        assert_eq!(node.deliver_chunk(&chunk), expected, "header is {:?}", chunk.header());
        assert_eq!(node.get_store_bytes() > 0, is_valid);
    }
}

#[test]
fn only_its_producer_can_begin_a_stream() {
    let (mut node, _) = start_validator();
    let mut forged = ScriptedStream::new(ProducerIndex(1), 0);
    for sender in [PEER, PRODUCER] {
        node.deliver_message(sender, forged.create_status()).unwrap();
    }
    node.deliver_run(&mut forged, &create_batch(0, 1));
    assert_eq!(node.get_store_bytes(), 0);
}

#[test]
fn relay_forwards_a_chunk_once_and_only_for_its_producer() {
    let (mut node, mut stream) = start_validator();
    let conflicting = write_run(&mut stream.clone(), &create_batch(1, 1)).remove(0);
    let chunk = write_run(&mut stream, &create_batch(0, 1)).remove(0);
    let other_producer = NodeId::new(Role::Producer, 1);
    for (sender, chunk, expected_count) in [
        (other_producer, &chunk, 0),
        (PRODUCER, &conflicting, 0),
        (PRODUCER, &chunk, 1),
        (PRODUCER, &chunk, 1),
    ] {
        node.deliver_message(sender, DataMessage::Chunk(chunk.clone(), RelayDuty::Forward))
            .unwrap();
        assert_eq!(node.get_counters().forwarded_chunk_count, expected_count);
    }
}

#[test]
fn run_ends_at_its_first_malformed_batch() {
    let (mut node, mut stream) = start_validator();
    let batch = create_batch(0, 1);
    let header = write_run(&mut stream, &batch)[0].header().clone();
    let payload = [encode(&batch), vec![u8::MAX; 100], encode(&create_batch(1, 1))].concat();
    node.deliver_chunk(&stream.sign_chunk(&FIXTURE.chain, header, payload)).unwrap();
    let block = sign_block(1, vec![batch]);
    node.deliver_manifest(&block, stream.id(), &[(0, 1)]);
    assert_eq!(node.blocks, [block]);
}

#[test]
fn run_beyond_max_run_bytes_has_no_batches() {
    let batch = create_batch(0, 1);
    let block = sign_block(1, vec![batch.clone()]);
    for (excess_bytes, expected_blocks) in [(0, vec![block.clone()]), (1, Vec::new())] {
        let (mut node, mut stream) = start_validator();
        let mut header = write_run(&mut stream, &batch)[0].header().clone();
        let mut payload = encode(&batch);
        payload.resize(MAX_RUN_BYTES + excess_bytes, u8::MAX);
        let chunk_count = payload.len().div_ceil(MAX_CHUNK_BYTES) as u8;
        for (part, index) in payload.chunks(MAX_CHUNK_BYTES).zip(0..) {
            header.id.index = index.into();
            (header.preceding_count, header.following_count) = (index, chunk_count - 1 - index);
            let chunk = stream.sign_chunk(&FIXTURE.chain, header.clone(), part.to_vec());
            header.previous_digest = FIXTURE.chain.compute_digest(chunk.header());
            node.deliver_chunk(&chunk).unwrap();
        }
        node.deliver_manifest(&block, stream.id(), &[(0, chunk_count.into())]);
        assert_eq!(node.blocks, expected_blocks);
    }
}

/// Each empty chunk claims to end a run that begins with the first chunk.
#[test]
fn overlapping_runs_do_not_decode_a_payload_again() {
    let (mut node, mut stream) = start_validator();
    let mut chunk = write_run(&mut stream, &create_batch(0, 100)).remove(0);
    node.deliver_chunk(&chunk).unwrap();
    let first_bytes = node.get_store_bytes();
    for _ in 1..MAX_RUN_CHUNKS {
        let mut header = chunk.header().clone();
        header.previous_digest = FIXTURE.chain.compute_digest(&header);
        header.id.index += 1;
        header.preceding_count += 1;
        chunk = stream.sign_chunk(&FIXTURE.chain, header, Vec::new());
        node.deliver_chunk(&chunk).unwrap();
    }
    let store_bytes = node.get_store_bytes();
    assert!(
        store_bytes < 3 * first_bytes,
        "the store grew from {first_bytes} to {store_bytes} bytes"
    );
}

#[test]
fn producer_fits_more_batches_into_compressed_chunks_and_a_validator_assembles_them() {
    let mut producer = TestNode::with_compression(&FIXTURE, PRODUCER, true);
    let batches = Vec::from_iter((0..24).map(|label| create_batch(label, 100)));
    for batch in &batches {
        producer.data_path.submit_batch(batch.clone()).unwrap();
        producer.run_for_ms(1);
    }
    producer.run_for_ms(200);
    let mut validator = TestNode::new(&FIXTURE, PEER);
    let mut chunk_ids = Vec::new();
    for (recipient, message) in &producer.sent_messages {
        match message {
            DataMessage::Chunk(chunk, _) => chunk_ids.push(chunk.id()),
            _ if *recipient == PEER => {}
            _ => continue,
        }
        validator.deliver_message(PRODUCER, borsh::from_slice(&encode(message)).unwrap()).unwrap();
    }
    let ChunkId { stream, index: last_index } = *chunk_ids.last().unwrap();
    assert!(last_index < 14, "last_index is {last_index}");
    let block = sign_block(1, batches);
    validator.deliver_manifest(&block, stream, &[(0, last_index + 1)]);
    assert_eq!(validator.blocks, [block]);
}

#[test]
fn producer_that_names_its_chunks_early_delays_no_repair_of_another_stream() {
    let (mut node, mut faulty) = start_validator();
    let chunks = [1, 2, 3].map(|label| write_run(&mut faulty, &create_batch(label, 1)).remove(0));
    node.deliver_status(&faulty);
    node.run_for_ms(250);
    for (index, chunk) in (1..).zip(chunks) {
        let relay = NodeId::new(Role::Validator, index);
        node.deliver_message(relay, DataMessage::Chunk(chunk, RelayDuty::None)).unwrap();
    }
    assert!(node.data_path.get_statistics().repair_delay.as_millis() > 900);

    let mut honest = ScriptedStream::new(ProducerIndex(1), 0);
    let lost = Item::Chunk(write_run(&mut honest, &create_batch(0, 1))[0].id());
    node.deliver_status(&honest);
    node.run_for_ms(25);
    assert!(node.take_requests().iter().any(|(_, item)| *item == lost));
}

/// An open defect: only the turns of the streams on each connection limit a faulty producer.
#[test]
#[should_panic(expected = "the relay has forwarded")]
fn relay_limits_the_rate_of_a_stream_whose_batches_never_execute() {
    let (mut node, mut stream) = start_validator();
    let batch = create_batch(0, 1_000);
    for chunk in (0..100).flat_map(|_| write_run(&mut stream, &batch)) {
        node.deliver_message(PRODUCER, DataMessage::Chunk(chunk, RelayDuty::Forward)).unwrap();
    }
    let count = node.get_counters().forwarded_chunk_count;
    assert!(count < 1_000, "the relay has forwarded {count} chunks at once");
}

#[test]
fn fast_stream_does_not_enlarge_the_window_of_an_idle_one() {
    let mut node = TestNode::new(&FIXTURE, ProducerIndex(1).into());
    let mut fast = ScriptedStream::new(ProducerIndex(0), 0);
    node.deliver_status(&fast);
    let batch = create_batch(0, 1_000);
    (0..50).for_each(|_| node.deliver_run(&mut fast, &batch));
    // The producer's claim that its chunks are executed counts as their acknowledgement.
    fast.set_first_needed(500);
    node.deliver_run(&mut fast, &batch);
    node.run_for_ms(50);
    let streams = node.data_path.get_statistics().streams;
    let [fast_window, idle_window] = [0, 1].map(|index| streams[index].window_bytes);
    assert!(fast_window > Some(1 << 20), "fast_window is {fast_window:?}");
    assert_eq!(idle_window, Some(crate::producer::BASE_WINDOW_BYTES));
}
