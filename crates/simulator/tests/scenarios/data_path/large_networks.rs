//! The rules of a large network: rows, collected acknowledgements and relayed heartbeats.

use hinterland_consensus::{Decision, HeartbeatData, SignedHeartbeat, TimeoutReason};
use hinterland_dissemination::{AcknowledgementBundle, RelayTask, Tag};

use super::support::*;

/// Each region has four groups of six validators.
const SIZE: Size = Size { validator_count: 48, region_count: 2 };
const GROUP_COUNT: usize = 8;
const HEARTBEAT_MISSING: Decision = Decision::Timeout(TimeoutReason::HeartbeatMissing);

/// Returns a cluster that has run for 3 s. It loses no packet, so that only the test delays a message.
fn start_large_cluster(scripted_nodes: Vec<NodeId>) -> Result<Cluster, Violation> {
    let topology_scale = TopologyScale { group_size: 6, min_large_count: 0 };
    let mut config = ClusterConfig { topology_scale, scripted_nodes, ..SIZE.create_config() };
    config.link.packet_loss_probability = 0.0;
    SIZE.start_cluster(config, 100)
}

/// They are a third of almost every group.
fn list_faulty_validators() -> Vec<NodeId> {
    list_nodes(0..0, 0..0, 0..SIZE.get_fault_threshold())
}

#[test]
fn producers_and_the_leader_exchange_periodic_messages_only_with_the_groups() -> TestResult {
    let mut cluster = start_large_cluster(Vec::new())?;
    cluster.add_market(Market::new(0..16, 1_000));
    cluster.run_for_ms(1_000)?;
    let counts = Rc::new(RefCell::new(BTreeMap::<&str, usize>::new()));
    let shared_counts = counts.clone();
    let streams =
        record_streams(&mut cluster, move |Envelope { sender, recipient, message, .. }| {
            let kind = match (sender.role, recipient.role, message) {
                (Role::Producer, _, Message::Data(DataMessage::Chunk(..))) => "chunk",
                (Role::Producer, Role::Validator, _) if message.find_block_header().is_some() => {
                    "manifest"
                }
                (_, Role::Validator, Message::Data(DataMessage::StreamStatus(_))) => "status",
                (Role::Leader, Role::Validator, Message::SignedHeartbeat { .. }) => "heartbeat",
                (
                    Role::Validator,
                    Role::Producer,
                    Message::Data(DataMessage::AcknowledgementBundle(_)),
                ) => "collection",
                (
                    _,
                    _,
                    Message::Data(DataMessage::Acknowledgement(_))
                    | Message::LeaderHeartbeat { .. },
                )
                | (Role::Validator, _, Message::Progress(_))
                | (Role::Producer, Role::Validator, Message::Progress(_)) => "direct",
                _ => return DELIVER,
            };
            *shared_counts.borrow_mut().entry(kind).or_default() += 1;
            DELIVER
        });
    cluster.run_for_ms(4_000)?;
    let counts = counts.take();
    assert_eq!(counts["chunk"], 2 * usize::from(SIZE.region_count) * streams.borrow().chunks.len());
    assert_eq!(counts["manifest"], 8 * 2 * GROUP_COUNT);
    assert_eq!(counts["heartbeat"], 80 * GROUP_COUNT);
    assert_eq!(counts["status"], 7 * usize::from(SIZE.validator_count));
    // A collector sends at most once per 12.5 ms.
    assert!(counts["collection"] <= 320 * 7 * GROUP_COUNT, "{counts:?}");
    assert_eq!(counts.get("direct"), None);
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 800, |_| true);
    Ok(())
}

/// The faulty validators neither vote nor acknowledge, so a quorum needs every honest one. The run covers two
/// turns of the collectors.
fn check_faulty_relays(delay: Option<Duration>) -> TestResult {
    let faulty = list_faulty_validators();
    let mut cluster = start_large_cluster(faulty.clone())?;
    let request_counts = Rc::new(RefCell::new([0, 0]));
    let shared_counts = request_counts.clone();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        let is_faulty = faulty.contains(&sender);
        let mut counts = shared_counts.borrow_mut();
        match message {
            Message::HeartbeatRequest if !is_faulty => counts[0] += 1,
            Message::Data(DataMessage::AcknowledgementRequest) if !faulty.contains(&recipient) => {
                counts[1] += 1
            }
            Message::SignedHeartbeat { .. }
            | Message::Data(
                DataMessage::Chunk(..)
                | DataMessage::AcknowledgementBundle(_)
                | DataMessage::SignedManifest(_),
            ) if is_faulty => {
                return delay;
            }
            _ if is_faulty => return None,
            _ => {}
        }
        DELIVER
    });
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(12_000)?;
    assert!(request_counts.take().iter().all(|&count| count > 0), "no relay was faulty");
    assert_eq!(cluster.count_decisions(HEARTBEAT_MISSING), 0);
    assert_slots_filled(&cluster, &[]);
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_500, |_| true);
    Ok(())
}

#[test]
fn f_relays_that_drop_everything_cost_no_slot_and_cause_no_timeout() -> TestResult {
    check_faulty_relays(None)
}

#[test]
fn f_relays_that_delay_everything_cost_no_slot_and_cause_no_timeout() -> TestResult {
    check_faulty_relays(Some(milliseconds(400)))
}

/// Pauses the leader, calls `attack` every 50 ms, and requires the next term after one `heartbeat_timeout`, the
/// delay of the last heartbeat and a round trip.
fn check_leader_replacement(
    cluster: &mut Cluster,
    mut attack: impl FnMut(&mut Cluster),
) -> TestResult {
    cluster.pause_process(leader(0));
    for _ in 0..8 {
        attack(cluster);
        cluster.run_for_ms(50)?;
    }
    assert_eq!(get_status(cluster, leader(1)).term, Term(1));
    Ok(())
}

/// Every relay passes the heartbeats on 90 ms apart, and so saves those of a second.
#[test]
fn saved_heartbeats_do_not_hide_a_dead_leader() -> TestResult {
    let mut cluster = start_large_cluster(Vec::new())?;
    cluster.run_for_ms(1_200)?;
    let start = cluster.now();
    cluster.set_interceptor(move |Envelope { now, sender, message, .. }| match message {
        Message::SignedHeartbeat { .. } if sender.role == Role::Validator => {
            Some((now - start) * 4 / 5)
        }
        _ => DELIVER,
    });
    cluster.run_for_ms(2_000)?;
    assert_eq!(cluster.count_decisions(HEARTBEAT_MISSING), 0);
    check_leader_replacement(&mut cluster, |_| ())
}

/// Sends each validator later heartbeats than the leader's, from a faulty member of its group.
fn check_false_heartbeats(
    sign_heartbeat: fn(&Cluster, HeartbeatData) -> SignedHeartbeat,
) -> TestResult {
    let mut cluster = start_large_cluster(list_faulty_validators())?;
    let latest = Rc::new(RefCell::new(None));
    let shared_latest = latest.clone();
    cluster.set_interceptor(move |envelope| {
        if let Message::SignedHeartbeat { heartbeat, must_relay: true } = envelope.message {
            shared_latest.replace(Some(heartbeat.data));
        }
        DELIVER
    });
    cluster.run_for_ms(500)?;
    let mut data = latest.take().expect("the leader sends heartbeats");
    check_leader_replacement(&mut cluster, |cluster| {
        data.sent_at_ms += 100;
        let heartbeat = Arc::new(sign_heartbeat(cluster, data));
        for recipient in SIZE.list_validators().split_off(GROUP_COUNT) {
            let message =
                Message::SignedHeartbeat { heartbeat: heartbeat.clone(), must_relay: false };
            cluster.inject_message(
                validator(recipient.index % GROUP_COUNT as u16),
                recipient,
                message,
            );
        }
    })
}

#[test]
fn heartbeats_of_an_earlier_start_do_not_hide_a_dead_leader() -> TestResult {
    check_false_heartbeats(|cluster, data| {
        let data = HeartbeatData { nonce: Nonce::ZERO, ..data };
        let key = cluster.fixture().node_keys[&leader(0)].leader_key.as_ref().unwrap();
        SignedHeartbeat { data, signature: cluster.chain().sign(key, &data) }
    })
}

#[test]
fn forged_heartbeats_do_not_hide_a_dead_leader() -> TestResult {
    check_false_heartbeats(|_, data| SignedHeartbeat { data, signature: Signature::ZERO })
}

#[test]
fn only_the_producer_can_make_a_validator_forward_a_chunk() -> TestResult {
    // The two validators share a row.
    let (sender, recipient) = (validator(0), validator(2));
    let mut cluster = start_large_cluster(vec![producer(1), sender])?;
    let mut stream = ScriptedStream::new(ProducerIndex(1), 0);
    inject_status(&mut cluster, &stream, &[recipient]);
    cluster.run_for_ms(100)?;
    let duties = [
        RelayDuty::Forward,
        RelayDuty::Row(RelayTask::Forward, Vec::new()),
        RelayDuty::Delegated(RelayTask::Forward, Tag(0)),
    ];
    for (index, duty) in duties.into_iter().enumerate() {
        let batch = create_batch(&cluster, 0, &index.to_string(), 1);
        let chunk = stream.write_run(cluster.chain(), &[batch]).remove(0);
        inject_data(&mut cluster, sender, &[recipient], DataMessage::Chunk(chunk, duty));
    }
    cluster.run_for_ms(50)?;
    let counters = get_statistics(&cluster, recipient).counters;
    assert_eq!((counters.received_chunk_count, counters.forwarded_chunk_count), (3, 0));
    Ok(())
}

/// The faulty validators acknowledge, so that they are selected as relays. A quorum needs every honest one.
#[test]
fn f_relays_that_drop_manifests_cost_no_slot() -> TestResult {
    let faulty = list_faulty_validators();
    let mut cluster = start_large_cluster(faulty.clone())?;
    cluster.set_interceptor(move |Envelope { sender, message, .. }| match message {
        Message::Vote(_) | Message::Data(DataMessage::SignedManifest(_))
            if faulty.contains(&sender) =>
        {
            None
        }
        _ => DELIVER,
    });
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(8_000)?;
    let request_count =
        sum_counters(&cluster, &SIZE.list_validators(), |c| c.payload_index_request_count);
    assert!(request_count > 0, "no group had two faulty relays");
    assert_slots_filled(&cluster, &[]);
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_500, |_| true);
    Ok(())
}

/// Either would use up the rate limit on the producer's manifests, and the true one would be dropped.
#[test]
fn repeated_and_forged_manifests_delay_no_block() -> TestResult {
    let mut cluster = start_large_cluster(list_faulty_validators())?;
    let latest = Rc::new(RefCell::new(None));
    let shared_latest = latest.clone();
    cluster.set_interceptor(move |envelope| {
        if let Message::Data(DataMessage::SignedManifest(signed)) = envelope.message {
            shared_latest.replace(Some(signed.clone()));
        }
        DELIVER
    });
    cluster.run_for_ms(100)?;
    let mut forged = latest.take().expect("a block has been sealed");
    let repeated = forged.clone();
    Arc::make_mut(&mut forged).statement.sequence = u64::MAX;
    let recipients = SIZE.list_validators().split_off(GROUP_COUNT);
    for signed in [repeated, forged] {
        for &recipient in &recipients {
            let sender = validator(recipient.index % GROUP_COUNT as u16);
            inject_data(
                &mut cluster,
                sender,
                &[recipient; 40],
                DataMessage::SignedManifest(signed.clone()),
            );
        }
    }
    cluster.run_for_ms(4_000)?;
    assert_eq!(sum_counters(&cluster, &recipients, |c| c.payload_index_request_count), 0);
    assert_slots_filled(&cluster, &[]);
    Ok(())
}

/// Each acknowledgement reports a replay capacity, from which the producer derives its size limit.
#[test]
fn collector_can_neither_change_nor_repeat_an_acknowledgement() -> TestResult {
    let collector = validator(0);
    let mut cluster = start_large_cluster(vec![collector])?;
    let recorded = Rc::new(RefCell::new(BTreeMap::new()));
    let shared_record = recorded.clone();
    cluster.set_interceptor(move |envelope| {
        if let Message::Data(DataMessage::AcknowledgementBundle(bundle)) = envelope.message {
            shared_record.borrow_mut().extend(
                bundle.iter_acknowledgements().map(|tagged| (tagged.validator, Arc::new(tagged))),
            );
        }
        DELIVER
    });
    cluster.run_for_ms(1_500)?;
    let get_size_limit =
        |cluster: &Cluster| get_statistics(cluster, producer(0)).producer.unwrap().size_limit;
    let (old, old_limit) =
        (Vec::from_iter(recorded.take().into_values()), get_size_limit(&cluster));
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(2_000)?;
    let mut forged = old.clone();
    for tagged in forged.iter_mut().map(Arc::make_mut) {
        tagged.sequence = u64::MAX;
        Arc::make_mut(&mut tagged.acknowledgement).replay_capacity = 0;
    }
    // No true acknowledgement may overwrite a false one.
    cluster.set_interceptor(|envelope| match envelope.message {
        Message::Data(DataMessage::Acknowledgement(_) | DataMessage::AcknowledgementBundle(_)) => {
            None
        }
        _ => DELIVER,
    });
    cluster.run_for_ms(100)?;
    assert!(
        get_size_limit(&cluster) > old_limit,
        "the load has not raised the limit of {old_limit}"
    );
    for list in [old, forged] {
        inject_data(
            &mut cluster,
            collector,
            &[producer(0)],
            DataMessage::AcknowledgementBundle(AcknowledgementBundle::new(&list).into()),
        );
        cluster.run_for_ms(20)?;
        assert!(get_size_limit(&cluster) > old_limit);
    }
    Ok(())
}

/// The relays add a further δ to every block.
#[test]
fn producers_that_take_450_ms_keep_their_slots_if_each_hop_takes_50_ms() -> TestResult {
    for slow_count in [1, 7] {
        let topology_scale = TopologyScale { group_size: 6, min_large_count: 0 };
        let link = LinkQuality::with_delay_ms(49, 50);
        let config = ClusterConfig { topology_scale, link, ..create_config(12) };
        let mut cluster =
            start_cluster(config.with_fault((0..slow_count).map(producer), SLOW_BLOCKS))?;
        cluster.run_for_ms(12_000)?;
        assert_slots_filled(&cluster, &[]);
    }
    Ok(())
}

#[test]
fn change_of_nodes_makes_a_network_large_and_small_again() -> TestResult {
    let topology_scale = TopologyScale { group_size: 4, min_large_count: 9 };
    let mut cluster =
        start_cluster(ClusterConfig { topology_scale, spare_count: 1, ..create_config(8) })?;
    let has_row = Rc::new(RefCell::new(false));
    let shared_flag = has_row.clone();
    cluster.set_interceptor(move |envelope| {
        *shared_flag.borrow_mut() |=
            matches!(envelope.message, Message::Data(DataMessage::Chunk(_, RelayDuty::Row(..))));
        DELIVER
    });
    let spare = [validator(8)];
    for (added, removed, is_large) in [(&spare[..], &[][..], true), (&[], &spare, false)] {
        cluster.change_nodes(removed, added)?;
        cluster.run_for_ms(3_000)?;
        has_row.take();
        cluster.run_for_ms(2_000)?;
        assert_eq!(has_row.take(), is_large);
    }
    assert_eq!(cluster.count_decisions(HEARTBEAT_MISSING), 0);
    cluster.run_until_converged()
}

#[test]
fn loss_of_the_leaders_region_and_its_return_cause_no_gap_over_2_s() -> TestResult {
    let size = Size { validator_count: 48, region_count: 4 };
    let topology_scale = TopologyScale { group_size: 4, min_large_count: 0 };
    let mut cluster =
        size.start_cluster(ClusterConfig { topology_scale, ..size.create_config() }, 100)?;
    cluster.add_market(Market::new(0..16, 1_000));
    cluster.run_for_ms(1_000)?;
    let start = cluster.now();
    let side =
        size.list_all_nodes().into_iter().filter(|node| node.index % 4 == 0).map(HostId::from);
    let detection_time = Some(milliseconds(2_500));
    cluster.add_partition(&Partition { side: side.collect(), is_one_way: false, detection_time });
    cluster.run_for_ms(5_000)?;
    cluster.heal_partitions();
    cluster.run_until_converged()?;
    let gap = cluster.get_longest_gap(start);
    assert!(gap < 2 * SECOND, "no block is final for {gap:?}");
    Ok(())
}
