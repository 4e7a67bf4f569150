use super::*;

const CAPACITY_BYTES: usize = 256_000_000;

#[test]
fn full_store_evicts_the_oldest_chunks_of_the_producer_that_uses_most() {
    let (mut node, mut flood) = start_validator();
    let mut honest = ScriptedStream::new(ProducerIndex(1), 0);
    let batch = create_batch(0, 1_000);
    node.deliver_status(&honest);
    node.deliver_run(&mut honest, &batch);
    for _ in 0..1_000 {
        node.deliver_run(&mut flood, &batch);
        assert!(node.get_store_bytes() <= CAPACITY_BYTES);
    }
    assert!(node.get_counters().evicted_chunk_count > 0);
    assert!((0..10).all(|index| node.has_chunk(honest.id(), index)));
    assert_eq!([0, 9_999].map(|index| node.has_chunk(flood.id(), index)), [false, true]);
}

#[test]
fn only_the_two_latest_streams_of_a_producer_are_kept() {
    let (mut node, _) = start_validator();
    let mut streams = [1, 2, 3, 4].map(|seed| ScriptedStream::new(ProducerIndex(0), seed));
    for stream in &mut streams {
        node.run_for_ms(10);
        node.deliver_status(stream);
        node.deliver_run(stream, &create_batch(0, 1));
    }
    assert_eq!(streams.map(|stream| node.has_chunk(stream.id(), 0)), [false, false, true, true]);
}

#[test]
fn executed_chunk_is_freed_and_a_replay_of_it_is_not_stored() {
    let (mut node, mut stream) = start_validator();
    let chunk = write_run(&mut stream, &create_batch(0, 1)).remove(0);
    node.deliver_chunk(&chunk).unwrap();
    stream.set_first_needed(1);
    node.deliver_status(&stream);
    node.run_for_ms(500);
    assert!(node.has_chunk(stream.id(), 0));
    node.run_for_ms(2_000);
    node.deliver_chunk(&chunk).unwrap();
    assert_eq!(node.get_store_bytes(), 0);
}

#[test]
fn partial_run_of_a_silent_producer_is_freed() {
    let (mut node, mut stream) = start_validator();
    node.deliver_chunk(&write_run(&mut stream, &create_batch(0, 1_000))[3]).unwrap();
    assert!(node.get_store_bytes() > 0);
    node.run_for_ms(11_000);
    assert_eq!(node.get_store_bytes(), 0);
}

/// Delivers a run that its producer no longer needs, and asserts that the node releases it.
fn assert_run_is_released(
    node: &mut TestNode,
    stream: &mut ScriptedStream,
    finalize: impl FnOnce(&mut TestNode, Arc<Block>),
) {
    let batch = create_batch(1, 1);
    let chunk = write_run(stream, &batch).remove(0);
    node.deliver_chunk(&chunk).unwrap();
    let decoded = Arc::downgrade(&chunk.batches.get().unwrap()[0]);
    drop(chunk);
    // The manifest also names a chunk that never arrives.
    let block = sign_block(1, vec![batch]);
    node.deliver_manifest(&block, stream.id(), &[(0, 2)]);
    assert!(decoded.strong_count() > 0);
    finalize(node, block);
    stream.set_first_needed(1);
    node.deliver_status(stream);
    node.run_for_ms(1_500);
    node.deliver_status(stream);
    assert_eq!(decoded.strong_count(), 0);
}

#[test]
fn batch_that_is_never_executed_retains_nothing_of_another_streams_final_batches() {
    let (mut node, mut stream) = start_validator();
    let mut unexecuted = ScriptedStream::new(ProducerIndex(1), 0);
    node.deliver_status(&unexecuted);
    node.deliver_run(&mut unexecuted, &create_batch(0, 1));
    assert_run_is_released(&mut node, &mut stream, |node, block| {
        node.data_path.handle_final_block(&block)
    });
    assert!(node.has_chunk(unexecuted.id(), 0));
}

/// The node finalizes no block during the download.
#[test]
fn download_of_a_snapshot_releases_old_batches() {
    let (mut node, mut stream) = start_validator();
    assert_run_is_released(&mut node, &mut stream, |_, _| {});
}
