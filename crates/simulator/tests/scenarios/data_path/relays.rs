//! The selection of relays.

use super::support::*;

test_at_both_sizes!(validators_with_a_queue_of_chunks_stop_relaying, TWO_FULL_GROUPS);

/// A fifth of each group handles every chunk 600 ms late, and still acknowledges in every period.
fn validators_with_a_queue_of_chunks_stop_relaying(size: Size) -> TestResult {
    let slow_validators = list_nodes(0..0, 0..0, 0..size.validator_count / 5);
    let fast_validators = size.list_validators().split_off(slow_validators.len());
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    let delayed = slow_validators.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| match message {
        Message::Data(DataMessage::Chunk(..)) if delayed.contains(&recipient) => {
            Some(milliseconds(600))
        }
        _ => DELIVER,
    });
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(6_000)?;
    let compute_mean_count = |nodes: &[NodeId]| {
        sum_counters(&cluster, nodes, |c| c.forwarded_chunk_count) as f64 / nodes.len() as f64
    };
    let share = compute_mean_count(&slow_validators) / compute_mean_count(&fast_validators);
    assert!(
        share < 0.2,
        "a slow validator has forwarded {share:.2} times the chunks of a fast one"
    );
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_000, |_| true);
    Ok(())
}

#[test]
fn only_one_of_two_validators_that_replay_slowly_in_a_group_of_eight_stops_relaying() -> TestResult
{
    let [slowest, slow, fast] = [0, 2, 4].map(validator);
    let config = (TWO_REGIONS.create_config())
        .with_fault([slowest], Fault::SlowReplay(milliseconds(200)))
        .with_fault([slow], Fault::SlowReplay(milliseconds(100)));
    let mut cluster = TWO_REGIONS.start_cluster(config, 100)?;
    cluster.add_market(Market::new(0..16, 3_000));
    let count_forwarded = |cluster: &Cluster| {
        [slowest, slow, fast]
            .map(|node| get_statistics(cluster, node).counters.forwarded_chunk_count)
    };
    cluster.run_for_ms(3_000)?;
    let earlier = count_forwarded(&cluster);
    cluster.run_for_ms(2_000)?;
    let later = count_forwarded(&cluster);
    assert_eq!([0, 1, 2].map(|index| later[index] > earlier[index]), [false, true, true]);
    converge_in_first_term(&mut cluster)
}

test_at_both_sizes!(f_relays_that_forward_after_the_repair_cause_no_backlog, TWO_FULL_GROUPS);

/// Each copy of a faulty relay follows the repair of its chunk, and so looks like one from a queue.
fn f_relays_that_forward_after_the_repair_cause_no_backlog(size: Size) -> TestResult {
    let faulty = list_nodes(0..0, 0..0, 0..8 * size.region_count);
    let honest = size.list_validators().split_off(faulty.len());
    let config = ClusterConfig { scripted_nodes: faulty.clone(), ..size.create_config() };
    let mut cluster = size.start_cluster(config, 100)?;
    cluster.set_interceptor(move |Envelope { now, sender, message, .. }| match message {
        Message::Data(DataMessage::Chunk(..)) if faulty.contains(&sender) => {
            Some(milliseconds(if now < 6 * SECOND { 900 } else { 1_300 }))
        }
        _ => DELIVER,
    });
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(12_000)?;
    // Without the late copies, only a second relay gets a duplicate: one chunk in 25.
    let received_count = sum_counters(&cluster, &honest, |c| c.received_chunk_count);
    assert!(sum_counters(&cluster, &honest, |c| c.duplicate_chunk_count) > received_count / 8);
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_500, |_| true);
    Ok(())
}

/// Every first relay gets its copy a round trip late, as after a retransmission.
#[test]
fn second_relay_brings_the_last_chunk_before_a_slot_to_a_distant_primary() -> TestResult {
    let mut config = TWO_REGIONS.create_config();
    config.link.packet_loss_probability = 0.0;
    let mut cluster = TWO_REGIONS.start_cluster(config, 100)?;
    cluster.set_interceptor(|envelope| match envelope.message {
        Message::Data(DataMessage::Chunk(_, RelayDuty::Forward)) => Some(milliseconds(80)),
        _ => DELIVER,
    });
    run_into_next_slot(&mut cluster, 445)?;
    let slot = cluster.get_current_slot().next();
    let distant_producer = ProducerIndex(1 - cluster.chain().get_producer(slot, 0).0 % 2);
    let batch = create_batch(&cluster, 0, "a", 10);
    cluster.submit_batch(distant_producer, batch.clone());
    cluster.run_for_ms(1_500)?;
    let entry = cluster.final_blocks().iter().find(|entry| entry.block.batches().contains(&batch));
    assert_eq!(entry.map(|entry| entry.block.header().slot), Some(slot));
    Ok(())
}

#[test]
fn repeated_chunk_makes_the_second_relay_send_one_copy_to_the_primary() -> TestResult {
    let config = ClusterConfig { scripted_nodes: vec![producer(1)], ..TWO_REGIONS.create_config() };
    let mut cluster = TWO_REGIONS.start_cluster(config, 100)?;
    // The primary of the next slot is `producer-0`, in the region of `validator-0`.
    let recipients = [validator(0), producer(0)];
    let mut stream = ScriptedStream::new(ProducerIndex(1), 0);
    inject_status(&mut cluster, &stream, &recipients);
    cluster.run_for_ms(400)?;
    let batch = create_batch(&cluster, 0, "a", 1);
    let chunk = stream.write_run(cluster.chain(), &[batch]).remove(0);
    let message = DataMessage::Chunk(chunk, RelayDuty::Announce);
    inject_data(&mut cluster, producer(1), &[validator(0); 10], message);
    cluster.run_for_ms(60)?;
    let counters = get_statistics(&cluster, producer(0)).counters;
    assert_eq!((counters.received_chunk_count, counters.duplicate_chunk_count), (1, 0));
    Ok(())
}

#[test]
fn four_validators_of_one_region_forward_fast_streams_only_if_few_producers_have_them() -> TestResult
{
    let size = Size { validator_count: 4, region_count: 1 };
    for (producer_count, expects_relays) in [(7, false), (2, true)] {
        let mut cluster = size.start_cluster(size.create_config(), 1_000)?;
        pin_clients(&mut cluster, 0..16, 0..producer_count);
        cluster.add_market(Market::new(0..16, 16_000));
        let mut count_chunks_after = |duration_ms| {
            cluster.run_for_ms(duration_ms)?;
            let validators = size.list_validators();
            let forwarded_count = sum_counters(&cluster, &validators, |c| c.forwarded_chunk_count);
            let received_count =
                sum_counters(&cluster, &validators[..1], |c| c.received_chunk_count);
            Ok::<_, Violation>((forwarded_count, received_count))
        };
        let (earlier, later) = (count_chunks_after(3_000)?, count_chunks_after(1_000)?);
        let share = (later.0 - earlier.0) as f64 / (later.1 - earlier.1) as f64;
        assert!(if expects_relays { share > 0.9 } else { share < 0.1 }, "{share} were forwarded");
        converge_in_first_term(&mut cluster)?;
    }
    Ok(())
}

/// Each region has two or three validators. The two streams have 7.5 Mbit/s each, and one connection
/// between regions carries 5.5.
#[test]
fn small_groups_receive_streams_that_exceed_one_connection() -> TestResult {
    run_streams_that_exceed_one_connection(false)
}

#[test]
fn client_core_spreads_a_load_that_exceeds_one_connection_over_the_near_producers() -> TestResult {
    run_streams_that_exceed_one_connection(true)
}

fn run_streams_that_exceed_one_connection(uses_client_core: bool) -> TestResult {
    let size = Size { validator_count: 10, region_count: 4 };
    let mut cluster =
        size.start_cluster(ClusterConfig { uses_client_core, ..size.create_config() }, 100)?;
    let producers = Some(vec![ProducerIndex(0), ProducerIndex(4)]);
    let profile = ClientProfile { region: Some(0), producers, ..Default::default() };
    (0..16).for_each(|index| cluster.set_client_profile(index, profile.clone()));
    cluster.add_market(Market::new(0..16, 8_000));
    cluster.run_for_ms(12_000)?;
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_500, |trade| trade.created_at > 8 * SECOND);
    Ok(())
}

#[test]
fn fast_stream_of_a_small_group_uses_longer_chunks_and_a_slow_one_does_not() -> TestResult {
    let size = Size { validator_count: 4, region_count: 1 };
    for (trades_per_s, expects_long_chunks) in [(3_000, false), (15_000, true)] {
        let mut cluster = start_cluster(ClusterConfig {
            producer_count: 1,
            leader_count: 1,
            ..size.create_config()
        })?;
        let max_length = Rc::new(RefCell::new(0));
        let recorded_length = max_length.clone();
        cluster.set_interceptor(move |Envelope { message, .. }| {
            if let Message::Data(DataMessage::Chunk(chunk, _)) = message {
                recorded_length.replace_with(|length| chunk.payload.len().max(*length));
            }
            DELIVER
        });
        cluster.add_market(Market::new(0..16, trades_per_s));
        cluster.run_for_ms(3_000)?;
        converge_in_first_term(&mut cluster)?;
        let has_long_chunks = *max_length.borrow() > hinterland_dissemination::BASE_CHUNK_BYTES;
        assert_eq!(has_long_chunks, expects_long_chunks, "max_length is {max_length:?}");
    }
    Ok(())
}
