//! Messages that describe far more work than they may cause.

use hinterland_dissemination::{ChunkRange, Manifest, PayloadIndex};

use super::support::*;

const COPY_COUNT: usize = 10_000;

/// Returns a cluster in the middle of a slot. The next primary, which it also returns, sends only
/// what the test injects.
fn start_with_scripted_primary() -> Result<(Cluster, NodeId), Violation> {
    let faulty = producer(0);
    let config = ClusterConfig { scripted_nodes: vec![faulty], load: NO_LOAD, ..create_config(4) };
    let mut cluster = Cluster::new(config);
    cluster.set_interceptor(move |envelope| DELIVER.filter(|_| envelope.sender != faulty));
    cluster.run_for_ms(3_250)?;
    while faulty != cluster.chain().get_producer(cluster.get_current_slot().next(), 0).into() {
        cluster.run_for_ms(500)?;
    }
    Ok((cluster, faulty))
}

/// Returns a signed child of the final block for the next slot.
fn sign_block(cluster: &Cluster, batches: Vec<Arc<Batch>>) -> Arc<Block> {
    let parent = &cluster.final_blocks().last().unwrap().block;
    let header = BlockHeader {
        height: parent.header().height.next(),
        slot: cluster.get_current_slot().next(),
        parent_id: parent.id(),
        producer: ProducerIndex(0),
        confirmation_count: 1,
        payload_root: compute_payload_root(&batches),
        ..parent.header().clone()
    };
    cluster.fixture().sign_block(header, batches)
}

#[test]
fn unrequested_copies_with_an_invalid_batch_cost_no_verification_and_no_gap() -> TestResult {
    let count_verifications = |has_flood: bool| {
        let (mut cluster, faulty) = start_with_scripted_primary()?;
        // Each copy is a value of its own, as after decoding.
        let mut batches: Vec<_> =
            (0..COPY_COUNT).map(|_| create_batch(&cluster, 0, "a", 1)).collect();
        batches.push(forge_batch(&cluster, 1, "a"));
        let block = sign_block(&cluster, batches.clone());
        let item =
            Item::Batches((block.header().height, block.id()), (0..COPY_COUNT as u32).collect());
        let start = cluster.now();
        let initial_count = get_verification_count();
        let recipients = if has_flood { list_nodes(0..3, 1..7, 0..4) } else { Vec::new() };
        inject_data(&mut cluster, faulty, &recipients, DataMessage::Batches(item, batches));
        cluster.run_for_ms(2_000)?;
        assert!(cluster.get_longest_gap(start) < milliseconds(600));
        assert_slots_filled(&cluster, &[faulty]);
        Ok(get_verification_count() - initial_count)
    };
    let expected_count = count_verifications(false)?;
    assert!((1..COPY_COUNT).contains(&expected_count));
    assert_eq!(count_verifications(true)?, expected_count);
    Ok(())
}

/// Returns how many blocks a validator has stored after a manifest that names one batch `copy_count`
/// times, and then the matching payload index.
fn count_stored_blocks(copy_count: usize) -> Result<usize, Violation> {
    let (mut cluster, faulty) = start_with_scripted_primary()?;
    let recipients = list_nodes(0..3, 1..7, 0..4);
    let mut stream = ScriptedStream::new(ProducerIndex(0), 0);
    let batch = create_batch(&cluster, 0, "a", 1);
    inject_status(&mut cluster, &stream, &recipients);
    cluster.run_for_ms(10)?;
    let chunk = stream.write_run(cluster.chain(), std::slice::from_ref(&batch)).remove(0);
    let last_digest = cluster.chain().compute_digest(chunk.header()).truncate();
    inject_data(&mut cluster, faulty, &recipients, DataMessage::Chunk(chunk, RelayDuty::None));
    let header = sign_block(&cluster, vec![batch.clone(); copy_count]).signed_header().clone();
    let range = ChunkRange { stream: stream.id(), indexes: 0..1, last_digest, inclusions: vec![1] };
    let manifest = Manifest { header: header.clone(), ranges: vec![range; copy_count] };
    cluster.run_for_ms(230)?;
    inject_data(&mut cluster, faulty, &recipients, DataMessage::Manifest(manifest.into()));
    cluster.run_for_ms(6)?;
    let request_count = get_statistics(&cluster, validator(0)).counters.payload_index_request_count;
    assert_eq!(request_count > 0, copy_count > 1);
    let batch_keys = vec![(batch.id(), batch.signature()); copy_count];
    let index = PayloadIndex { header, batch_keys, batches: vec![batch] };
    inject_data(&mut cluster, faulty, &recipients, DataMessage::PayloadIndex(index.into()));
    cluster.run_for_ms(2_000)?;
    assert_slots_filled(&cluster, &[faulty]);
    Ok((0..4).map(|index| cluster.count_stored_blocks(validator(index), faulty)).sum())
}

#[test]
fn manifest_that_names_one_batch_many_times_assembles_and_stores_nothing() -> TestResult {
    assert_eq!(count_stored_blocks(1)?, 4);
    assert_eq!(count_stored_blocks(2_000)?, 0);
    Ok(())
}

/// The backlog that the first blocks leave is the largest that flow control allows.
#[test]
fn store_holds_the_backlog_of_a_cold_start_that_reaches_max_block_size() -> TestResult {
    let config = ClusterConfig {
        parameters: Parameters { max_block_size: 1 << 17, ..Default::default() },
        uses_client_core: true,
        compresses_runs: true,
        leader_count: 1,
        ..Size { validator_count: 4, region_count: 4 }.create_config()
    };
    let mut cluster = start_cluster(config)?;
    cluster
        .add_market(Market { trade_id_length: 45, ..Market::new(0..PARTICIPANT_COUNT, 160_000) });
    cluster.run_for_ms(4_000)?;
    let sizes = cluster.final_blocks().iter().map(|entry| entry.block.header().confirmation_count);
    let sizes = Vec::from_iter(sizes);
    let nodes = list_nodes(0..1, 0..7, 0..4);
    assert_eq!(sum_counters(&cluster, &nodes, |counters| counters.evicted_chunk_count), 0);
    assert!(sizes.iter().rev().take(4).all(|&size| size > 130_000), "sizes are {sizes:?}");
    Ok(())
}

/// Returns a transaction that almost fills a chunk, needs no signature, and is rejected by the ledger.
fn create_unsigned_transaction(cluster: &Cluster, signer: &str) -> Arc<Batch> {
    let expiry_slot = Slot(cluster.get_current_slot().0 + 100);
    let references = vec!["r".repeat(60).parse().unwrap(); 150];
    let transaction = Transaction {
        chain_id: cluster.chain().id(),
        nonce: Nonce::ZERO,
        expires_at: DateTime(cluster.chain().get_slot_start(expiry_slot.next())),
        action: AdminAction::RevealReferences { references },
    };
    let signed = SignedTransaction::new(transaction);
    Batch::wrap_transaction(&signed, signer.parse().unwrap(), expiry_slot).into()
}

/// The faulty stream carries three times `base_block_size` per slot, each batch under a new name.
#[test]
fn unsigned_transactions_of_one_producer_delay_no_trade() -> TestResult {
    let size = Size { validator_count: 4, region_count: 1 };
    let scripted_nodes = vec![producer(0)];
    let mut cluster = start_cluster(ClusterConfig { scripted_nodes, ..size.create_config() })?;
    let recipients = list_nodes(0..3, 1..7, 0..4);
    let mut stream = ScriptedStream::new(ProducerIndex(0), 0);
    pin_clients(&mut cluster, 0..16, 6..7);
    cluster.add_market(Market::new(0..16, 3_000));
    for step in 0..4_000 {
        if step % 250 == 0 {
            inject_status(&mut cluster, &stream, &recipients);
        }
        let batch = create_unsigned_transaction(&cluster, &format!("invented-{step}"));
        inject_run(&mut cluster, &mut stream, batch, (&recipients, RelayDuty::None));
        cluster.run_for_ms(2)?;
    }
    let settled_count = cluster.client_statistics().latencies.len();
    println!("settled_count is {settled_count}");
    assert!(settled_count >= 7 * 3_000, "settled_count is {settled_count} after 8 s");
    assert_p99_latency(&cluster, 1_200, |_| true);
    Ok(())
}
