//! Restarts, power loss, epochs and abandoned blocks, with batches in the streams.

use std::sync::Mutex;

use rayon::prelude::*;
use tracing_subscriber::util::SubscriberInitExt;

use super::support::*;

test_at_both_sizes!(restarted_validator_votes_again_without_earlier_chunks, TWO_REGIONS);

/// f + 1 validators restart in turn, and the last one from a snapshot.
fn restarted_validator_votes_again_without_earlier_chunks(size: Size) -> TestResult {
    let config = ClusterConfig { snapshot_threshold: Some(10), ..size.create_config() };
    let mut cluster = size.start_cluster(config, 100)?;
    let requests = Rc::new(RefCell::new(Vec::new()));
    let votes = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_requests = requests.clone();
    let shared_votes = votes.clone();
    let downloads = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_downloads = downloads.clone();
    let log = record_streams(&mut cluster, move |Envelope { now, sender, message, .. }| {
        match message {
            Message::Data(DataMessage::Request(Item::Chunk(id))) => {
                shared_requests.borrow_mut().push((now, *id));
            }
            Message::Data(DataMessage::Request(Item::Batches((height, _), _))) => {
                shared_downloads.borrow_mut().insert((sender, *height));
            }
            Message::Vote(vote) => {
                shared_votes.borrow_mut().insert((sender, vote.data.block.slot));
            }
            _ => {}
        }
        DELIVER
    });
    cluster.add_market(Market::new(0..8, 1_000));
    cluster.run_for_ms(3_000)?;
    let mut expected_assemblies = Vec::new();
    for index in 0..=size.get_fault_threshold() {
        let node = validator(index);
        let is_last = index == size.get_fault_threshold();
        if is_last {
            cluster.wipe_disk(node)
        } else {
            cluster.kill_process(node)
        }
        cluster.run_for_ms(330)?;
        cluster.restore_process(node);
        let deadline = cluster.now() + if is_last { 10 * SECOND } else { 2 * SECOND };
        // It takes part from the first slot after it has connected and caught up.
        let has_caught_up = |cluster: &Cluster| {
            get_statistics(cluster, node).streams.len() == 7 && get_lag(cluster, node) == 0
        };
        let timeout = if is_last { 10 * SECOND } else { SECOND };
        assert!(cluster.run_until(timeout, has_caught_up)?, "{node} has not caught up");
        let mut slot = cluster.get_current_slot().next();
        if is_last {
            // With an empty disk it must not vote before it has recovered its safety record.
            let has_voted =
                |_: &Cluster| votes.borrow().range((node, slot)..).any(|vote| vote.0 == node);
            assert!(cluster.run_until(timeout, has_voted)?, "{node} has not voted");
            slot = cluster.get_current_slot().next();
        }
        let has_voted = cluster.run_until(SECOND, |_| votes.borrow().contains(&(node, slot)))?;
        assert!(has_voted, "{node} has not voted in slot {slot}");
        assert!(cluster.now() <= deadline, "{node} has voted after the deadline {deadline:?}");
        expected_assemblies.push((node, slot));
    }
    cluster.run_for_ms(1_000)?;
    for (node, slot) in expected_assemblies {
        let mut headers = cluster.final_blocks().iter().map(|entry| entry.block.header());
        let height = headers.find(|header| header.slot == slot).unwrap().height;
        assert!(!downloads.borrow().contains(&(node, height)), "{node} has downloaded slot {slot}");
    }
    assert!(cluster.get_snapshot_count() > 0 && !requests.borrow().is_empty());
    for (requested_at, id) in requests.take() {
        let age = requested_at - log.borrow().chunks[&id].0;
        assert!(age < 2 * SECOND, "a chunk was requested at the age of {age:?}");
    }
    assert_slots_filled(&cluster, &[]);
    converge_in_first_term(&mut cluster)
}

test_at_both_sizes!(certified_block_finalizes_from_disk_after_power_loss_everywhere, TWO_REGIONS);

fn certified_block_finalizes_from_disk_after_power_loss_everywhere(size: Size) -> TestResult {
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    cluster.add_market(Market::new(0..8, 3_000));
    cluster.run_for_ms(2_400)?;
    let get_certified_height = |cluster: &Cluster| get_status(cluster, leader(0)).certified_height;
    let height = get_certified_height(&cluster).next();
    assert!(cluster.run_until(SECOND, |cluster| get_certified_height(cluster) == height)?);
    assert!(cluster.get_final_height() < height);
    let slot = cluster.get_current_slot();
    size.list_all_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.stop_load();
    cluster.run_for_ms(1_000)?;
    cluster.heal_cluster();
    cluster.run_until_converged()?;
    let header = cluster.final_blocks()[height.0 as usize - 1].block.header();
    assert!(header.slot == slot && header.confirmation_count > 1_000, "header is {header:?}");
    Ok(())
}

test_at_both_sizes!(epoch_change_loses_no_batch_of_a_remaining_producer, TWO_REGIONS);

fn epoch_change_loses_no_batch_of_a_remaining_producer(size: Size) -> TestResult {
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    let (removals, updates) = ([producer(6), validator(0)], [producer(1), validator(1)]);
    let height = cluster.get_final_height().0 as usize;
    cluster.submit_node_change(hinterland_types::Epoch(0), &removals, &updates);
    // The batches arrive once the change is pending, and so just before its activation.
    let is_pending = |cluster: &Cluster| {
        let blocks = cluster.final_blocks()[height..].iter();
        blocks.flat_map(|entry| entry.block.batches()).any(|batch| batch.transaction().is_some())
    };
    assert!(cluster.run_until(Duration::from_secs(5), is_pending)?);
    let batches: Vec<_> = (0..24).map(|signer| create_batch(&cluster, signer, "a", 900)).collect();
    for (batch, index) in batches.iter().zip((0..6).cycle()) {
        cluster.submit_batch(ProducerIndex(index), batch.clone());
    }
    cluster.run_for_ms(6_000)?;
    let counts: Vec<_> = batches.iter().map(|batch| count_executions(&cluster, batch)).collect();
    assert_eq!(counts, [1; 24]);
    let headers = cluster.final_blocks().iter().map(|entry| entry.block.header());
    let later_size: u32 = headers.filter(|h| h.epoch.0 == 1).map(|h| h.confirmation_count).sum();
    assert!(
        later_size >= 2 * cluster.chain().parameters().base_block_size,
        "later_size is {later_size}"
    );
    converge_in_first_term(&mut cluster)
}

/// Collects the warnings of this thread's nodes.
#[derive(Default)]
struct WarningLog(Mutex<Vec<u8>>);

impl std::io::Write for &WarningLog {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl WarningLog {
    fn has_penalty(&self) -> bool {
        String::from_utf8_lossy(&self.0.lock().unwrap()).contains("ignoring a peer")
    }
}

fn create_transaction(cluster: &Cluster, action: AdminAction) -> Arc<Batch> {
    let slot = cluster.get_current_slot();
    let signed = cluster.fixture().sign_transaction(action, slot);
    Arc::new(Batch::from_transaction(signed, Slot(slot.0 + 20)).unwrap())
}

test_at_both_sizes!(each_valid_batch_of_an_abandoned_block_executes_once, TWO_REGIONS);

/// Nothing is sent again: each batch is offered once.
fn each_valid_batch_of_an_abandoned_block_executes_once(size: Size) -> TestResult {
    // With one subscriber, `tracing` disables a warning that another test's thread reaches first.
    let _outer_guard = tracing_subscriber::fmt().with_env_filter("off").set_default();
    let warnings = Arc::new(WarningLog::default());
    let subscriber =
        tracing_subscriber::fmt().with_env_filter("warn").with_writer(warnings.clone());
    let _guard = subscriber.set_default();
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    let participant = get_utility_name(3);
    let new_key = SigningKey::from(Hash([7; 32]));
    let rotation = AdminAction::RotateKey { participant, public_key: new_key.public_key() };
    run_into_next_slot(&mut cluster, 100)?;
    cluster.submit_batch(ProducerIndex(0), create_transaction(&cluster, rotation));

    // The block with the rotation is sealed, and not final.
    run_into_next_slot(&mut cluster, 20)?;
    let slot = cluster.get_current_slot();
    let rotated_content = create_content(&cluster, 3, "a", 5);
    let expired_content = BatchContent { expiry_slot: slot, ..create_content(&cluster, 4, "a", 5) };
    let invalid = [rotated_content.clone(), expired_content].map(|c| sign_content(&cluster, c));
    invalid.iter().for_each(|batch| cluster.submit_batch(ProducerIndex(2), batch.clone()));
    let primary = NodeId::from(cluster.chain().get_producer(slot.next(), 0));
    let abandoned_size = Rc::new(RefCell::new(0));
    let shared_size = abandoned_size.clone();
    let log = record_streams(&mut cluster, move |Envelope { message, .. }| {
        match message.find_block_header() {
            Some(header) if header.slot == slot.next() && primary == header.producer.into() => {
                shared_size.replace(header.confirmation_count);
                None
            }
            _ => DELIVER,
        }
    });
    cluster.run_for_ms(380)?;
    let authorise_agent = |index| {
        let participant = get_utility_name(0);
        let agent = get_utility_name(index);
        create_transaction(&cluster, AdminAction::AuthoriseAgent { participant, agent })
    };
    let valid = [
        authorise_agent(1),
        authorise_agent(2),
        Arc::new(Batch::sign(cluster.chain(), &new_key, rotated_content)),
        create_batch(&cluster, 5, "a", 5),
        create_batch(&cluster, 6, "a", MAX_BATCH_CONFIRMATIONS),
    ];
    assert!(valid[4].encoded_length() > 9 * hinterland_dissemination::BASE_CHUNK_BYTES);
    for (batch_index, index) in [(0, 3), (1, 4), (2, 2), (3, 3), (3, 4)] {
        cluster.submit_batch(ProducerIndex(index), valid[batch_index].clone());
    }
    cluster.run_for_ms(55)?;
    cluster.submit_batch(ProducerIndex(5), valid[4].clone());
    cluster.run_for_ms(4_000)?;

    assert_eq!(cluster.client_statistics().accepted_count, 9);
    let streamed_bytes: usize =
        (0..7).map(|i| log.borrow().count_bytes(producer(i), Duration::ZERO)).sum();
    let batches = valid.iter().chain(&invalid).chain([&valid[3]]);
    assert_eq!(streamed_bytes, batches.map(|batch| batch.encoded_length()).sum::<usize>());
    assert!(*abandoned_size.borrow() > 0);
    assert_eq!(valid.each_ref().map(|batch| count_executions(&cluster, batch)), [1; 5]);
    assert_eq!(invalid.each_ref().map(|batch| count_executions(&cluster, batch)), [0; 2]);
    assert!(!warnings.has_penalty());
    assert!(size.list_all_nodes().iter().all(|&node| cluster.get_evidence(node).is_none()));
    converge_in_first_term(&mut cluster)?;

    // The log does show a penalty.
    let mut stream = ScriptedStream::new(ProducerIndex(0), 0);
    inject_status(&mut cluster, &stream, &[validator(0)]);
    cluster.run_for_ms(50)?;
    let signed = stream.write_run(cluster.chain(), &valid[..1])[0].signed.clone();
    let altered = DataMessage::Chunk(Chunk::new(signed, Vec::new()).into(), RelayDuty::None);
    inject_data(&mut cluster, producer(0), &[validator(0)], altered);
    cluster.run_for_ms(50)?;
    assert!(warnings.has_penalty());
    Ok(())
}

/// `producer-3`, or its region, loses power `offset_ms` into a slot. Half of its large batch has then
/// reached the next primary and that one's group.
fn check_power_loss(
    size: Size,
    offset_ms: u64,
    includes_region: bool,
    has_packet_loss: bool,
) -> TestResult {
    let mut config = size.create_config();
    config.link.packet_loss_probability *= f64::from(has_packet_loss);
    let mut cluster = size.start_cluster(config, 100)?;
    pin_clients(&mut cluster, 0..4, 0..3);
    cluster.add_market(Market::new(0..4, 20));
    run_into_next_slot(&mut cluster, offset_ms)?;
    let primary = NodeId::from(cluster.chain().get_producer(cluster.get_current_slot().next(), 0));
    let log =
        record_streams(&mut cluster, move |Envelope { recipient, message, .. }| match message {
            Message::Data(DataMessage::Chunk(chunk, _)) if chunk.id().stream.producer.0 == 3 => {
                let is_first_half = chunk.header().preceding_count < chunk.header().following_count;
                DELIVER.filter(|_| is_first_half && recipient.index % 4 == primary.index % 4)
            }
            _ => DELIVER,
        });
    let batch = create_batch(&cluster, 5, "a", 1_000);
    cluster.submit_batch(ProducerIndex(3), batch.clone());
    cluster.run_for_ms(5)?;
    assert_eq!(log.borrow().count_bytes(producer(3), Duration::ZERO), batch.encoded_length());
    let mut nodes = size.list_all_nodes();
    nodes.retain(|&node| node == producer(3) || (includes_region && node.index % 4 == 3));
    nodes.iter().for_each(|&node| cluster.cut_power(node));
    cluster.run_for_ms(1_000)?;
    let partial_bytes = get_statistics(&cluster, primary).store_bytes;
    cluster.run_for_ms(3_000)?;
    cluster.stop_load();
    cluster.run_for_ms(8_000)?;
    assert!(partial_bytes > 60_000, "offset_ms {offset_ms}: partial_bytes is {partial_bytes}");
    for node in size.list_all_nodes().into_iter().filter(|node| !nodes.contains(node)) {
        assert_eq!(get_statistics(&cluster, node).store_bytes, 0, "{node}, offset_ms {offset_ms}");
    }
    assert_eq!(count_executions(&cluster, &batch), 0);
    assert_slots_filled(&cluster, &[producer(3)]);
    assert_first_term(&cluster);
    Ok(())
}

test_at_both_sizes!(
    power_loss_in_the_middle_of_a_batch_costs_no_slot_and_no_memory,
    FOUR_REGIONS,
    long_full_size
);

fn power_loss_in_the_middle_of_a_batch_costs_no_slot_and_no_memory(size: Size) -> TestResult {
    (0..80u64)
        .into_par_iter()
        .try_for_each(|case| check_power_loss(size, case / 4 * 25, case & 1 != 0, case & 2 != 0))
}

test_at_both_sizes!(under_one_percent_of_the_streams_are_duplicates_without_a_fault, FOUR_REGIONS);

fn under_one_percent_of_the_streams_are_duplicates_without_a_fault(size: Size) -> TestResult {
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    let log = record_streams(&mut cluster, |_| DELIVER);
    cluster.add_market(Market::new(0..PARTICIPANT_COUNT, 3_000));
    cluster.run_for_ms(5_000)?;
    converge_in_first_term(&mut cluster)?;
    let streamed_bytes: usize =
        (0..7).map(|i| log.borrow().count_bytes(producer(i), Duration::ZERO)).sum();
    let executed_bytes: usize = iter_final_batches(&cluster).map(|b| b.encoded_length()).sum();
    assert!(
        (executed_bytes..executed_bytes * 101 / 100).contains(&streamed_bytes),
        "{streamed_bytes} bytes were streamed and {executed_bytes} executed"
    );
    assert_p99_latency(&cluster, 1_000, |_| true);
    Ok(())
}
