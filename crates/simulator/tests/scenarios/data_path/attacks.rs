//! Six Byzantine producers, and f Byzantine validators, against the honest `producer-6`.

use super::support::*;

const HONEST_PRODUCER: NodeId = producer(6);

/// Returns a cluster whose clients send to the honest producer, and which scripts the six others and
/// the first `faulty_validator_count` validators.
fn start_attacked_cluster(size: Size, faulty_validator_count: u16) -> Result<Cluster, Violation> {
    let scripted_nodes = list_nodes(0..0, 0..6, 0..faulty_validator_count);
    let mut cluster =
        size.start_cluster(ClusterConfig { scripted_nodes, ..size.create_config() }, 100)?;
    pin_clients(&mut cluster, 0..16, 6..7);
    Ok(cluster)
}

fn is_faulty_producer(node: NodeId) -> bool {
    node.role == Role::Producer && node != HONEST_PRODUCER
}

fn create_streams() -> Vec<ScriptedStream> {
    (0..6).map(|index| ScriptedStream::new(ProducerIndex(index), 0)).collect()
}

test_at_both_sizes!(
    producers_that_ignore_their_windows_leave_the_honest_stream_its_share,
    TWO_FULL_GROUPS,
    long_full_size
);

/// Each sends 10 Mbit/s to every node, and asks every validator to forward it. Two send invalid
/// batches, two send copies of the honest stream, and two begin a new stream every 10 ms.
fn producers_that_ignore_their_windows_leave_the_honest_stream_its_share(size: Size) -> TestResult {
    let mut cluster = start_attacked_cluster(size, 0)?;
    let log = record_streams(&mut cluster, |envelope| {
        DELIVER.filter(|_| !is_faulty_producer(envelope.sender))
    });
    let recipients = list_nodes(0..3, 6..7, 0..size.validator_count);
    let mut streams = create_streams();
    let start = cluster.now();
    let mut max_store_bytes = 0;
    // 5,400 two-sided trades/s are 10.2 Mbit/s.
    cluster.add_market(Market::new(0..16, 5_400));
    for step in 0..1_500 {
        let forged = forge_batch(&cluster, 0, &step.to_string());
        let latest_run = log.borrow().chunks.values().rev().find_map(|(_, chunk)| {
            let is_honest = HONEST_PRODUCER == chunk.id().stream.producer.into();
            borsh::BorshDeserialize::deserialize(&mut chunk.payload.as_slice())
                .ok()
                .filter(|_| is_honest)
        });
        let copy: Arc<Batch> = latest_run.unwrap_or(forged.clone());
        for (index, stream) in (0..).zip(&mut streams) {
            if index >= 4 || step % 50 == 0 {
                inject_status(&mut cluster, stream, &recipients);
            }
            let batch = if index / 2 == 1 { copy.clone() } else { forged.clone() };
            inject_run(&mut cluster, stream, batch, (&recipients, RelayDuty::Forward));
            if index >= 4 {
                *stream = ScriptedStream::new(ProducerIndex(index), step + 1);
                inject_status(&mut cluster, stream, &recipients);
            }
        }
        cluster.run_for_ms(10)?;
        let store_sizes = recipients.iter().map(|&node| get_statistics(&cluster, node).store_bytes);
        max_store_bytes = store_sizes.fold(max_store_bytes, usize::max);
    }
    let mbit_per_s =
        log.borrow().count_bytes(HONEST_PRODUCER, start + 5 * SECOND) as f64 * 8.0 / 10e6;
    // The queued floods still delay the last receipts.
    converge_in_first_term(&mut cluster)?;
    let max_latency = *cluster.client_statistics().latencies.iter().max().unwrap();
    let summary = format!("{mbit_per_s:.1} Mbit/s, {max_latency:.1?}, {max_store_bytes} bytes");
    println!("{summary}, gap {:?}", cluster.get_longest_gap(start));
    assert!(cluster.link_statistics().dropped_frame_count > 0, "the links are not saturated");
    assert!(
        mbit_per_s >= 10.0 && max_latency < 10 * SECOND && max_store_bytes <= 256_000_000,
        "{summary}"
    );
    Ok(())
}

test_at_both_sizes!(two_versions_of_each_stream_cost_at_most_every_second_block, TWO_REGIONS);

/// One version goes to the honest producer, f + 1 honest validators and the f Byzantine ones, which
/// acknowledge it and never vote. Every quorum therefore needs the holders of the other version.
fn two_versions_of_each_stream_cost_at_most_every_second_block(size: Size) -> TestResult {
    let fault_threshold = size.get_fault_threshold();
    let mut cluster = start_attacked_cluster(size, fault_threshold)?;
    let built_blocks = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_blocks = built_blocks.clone();
    cluster.set_interceptor(move |Envelope { sender, message, .. }| match message {
        _ if is_faulty_producer(sender) => None,
        Message::Data(DataMessage::Acknowledgement(_)) => DELIVER,
        _ if sender.role == Role::Validator && sender.index < fault_threshold => None,
        _ => {
            let header = message.find_block_header().filter(|_| sender == HONEST_PRODUCER);
            shared_blocks.borrow_mut().extend(header.map(BlockHeader::compute_id));
            DELIVER
        }
    });
    let boundary = 2 * fault_threshold + 1;
    let sides = [
        list_nodes(0..0, 6..7, 0..boundary),
        list_nodes(0..3, 0..0, boundary..size.validator_count),
    ];
    let start = cluster.now();
    let mut versions = [create_streams(), create_streams()];
    cluster.add_market(Market::new(0..16, 1_000));
    for step in 0..200 {
        for (version, (streams, recipients)) in versions.iter_mut().zip(&sides).enumerate() {
            for (index, stream) in (0..).zip(streams) {
                inject_status(&mut cluster, stream, recipients);
                let batch = create_batch(&cluster, 20 + index, &format!("{version}-{step}"), 20);
                inject_run(&mut cluster, stream, batch, (recipients, RelayDuty::None));
            }
        }
        cluster.run_for_ms(100)?;
    }
    cluster.run_for_ms(400)?;
    let built_blocks = built_blocks.take();
    let final_count = cluster
        .final_blocks()
        .iter()
        .filter(|entry| built_blocks.contains(&entry.block.id()))
        .count();
    let gap = cluster.get_longest_gap(start);
    let summary = format!("{final_count} of {} blocks are final, gap {gap:?}", built_blocks.len());
    println!("{summary}");
    assert!(sum_counters(&cluster, &sides[1], |c| c.batch_request_count) > 0);
    assert!(2 * final_count >= built_blocks.len() && gap < MAX_FINALITY_GAP, "{summary}");
    converge_in_first_term(&mut cluster)
}

test_at_both_sizes!(withheld_streams_and_false_repairs_cost_no_slot_and_no_relay, TWO_REGIONS);

/// The honest producer learns of no other stream, so it has to fetch every other block. The Byzantine
/// validators request each chunk that an honest relay has brought them, from it and from its producer.
fn withheld_streams_and_false_repairs_cost_no_slot_and_no_relay(size: Size) -> TestResult {
    let fault_threshold = size.get_fault_threshold();
    let scripted_nodes = list_nodes(0..0, 0..6, 0..fault_threshold);
    let mut cluster = Cluster::new(ClusterConfig { scripted_nodes, ..size.create_config() });
    size.set_bandwidth(&mut cluster, 100);
    let requests = Rc::new(RefCell::new(Vec::new()));
    let relays = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_requests = requests.clone();
    let shared_relays = relays.clone();
    let mut requested = BTreeSet::new();
    let is_faulty =
        move |node: NodeId| node.role == Role::Validator && node.index < fault_threshold;
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        match message {
            Message::Data(DataMessage::StreamStatus(_)) if recipient == HONEST_PRODUCER => {
                return None;
            }
            Message::Data(DataMessage::Chunk(_, RelayDuty::Forward))
                if sender == HONEST_PRODUCER =>
            {
                shared_relays.borrow_mut().insert(recipient);
            }
            Message::Data(DataMessage::Chunk(chunk, _))
                if is_faulty(recipient)
                    && sender.role == Role::Validator
                    && !is_faulty(sender)
                    && requested.insert((recipient, chunk.id())) =>
            {
                shared_requests.borrow_mut().push((recipient, sender, chunk.id()));
            }
            _ => {}
        }
        DELIVER
    });
    cluster.run_for_ms(3_000)?;
    cluster.add_market(Market::new(0..16, 3_000));
    for step in 0..1_200 {
        for (requester, relay, id) in requests.take() {
            let recipients = [relay, id.stream.producer.into()];
            inject_data(
                &mut cluster,
                requester,
                &recipients,
                DataMessage::Request(Item::Chunk(id)),
            );
        }
        if step == 600 {
            relays.borrow_mut().clear();
        }
        cluster.run_for_ms(10)?;
    }
    assert!(sum_counters(&cluster, &[HONEST_PRODUCER], |c| c.batch_request_count) > 0);
    let counters = get_statistics(&cluster, validator(0)).counters;
    assert!(counters.duplicate_chunk_count > counters.received_chunk_count, "{counters:?}");
    assert_slots_filled(&cluster, &list_nodes(0..0, 0..6, 0..0));
    let unused: Vec<_> = (fault_threshold..size.validator_count)
        .filter(|&i| !relays.borrow().contains(&validator(i)))
        .collect();
    assert_eq!(unused, [0u16; 0], "the honest validators that relay nothing");
    converge_in_first_term(&mut cluster)
}
