//! The 5 s of P5 and the same slot of P6, where faults combine. A test that is expected to panic shows
//! an open defect.

use rayon::prelude::*;

use crate::support::*;

#[track_caller]
fn assert_promised_gap(cluster: &Cluster, start: Duration) {
    let gap = cluster.get_longest_gap(start);
    assert!(gap < MAX_FINALITY_GAP, "the longest gap is {gap:?}");
}

#[track_caller]
fn assert_max_latency(cluster: &Cluster, limit: Duration) {
    let trades = cluster.trade_records().iter();
    let latencies =
        trades.map(|trade| trade.settled_at.unwrap_or(cluster.now()) - trade.created_at);
    let latency = latencies.max().expect("the clients have created a trade");
    assert!(latency < limit, "the longest latency is {latency:?}");
}

/// Pauses every leader, six producers and f validators at once.
fn check_worst_case_pause(link: LinkQuality) -> TestResult {
    for offset_ms in (0..500).step_by(50) {
        let mut cluster = start_cluster(ClusterConfig { link, ..create_config(4) })?;
        cluster.run_for_ms(offset_ms)?;
        let nodes = list_nodes(0..3, 0..6, 0..1);
        nodes.iter().for_each(|&node| cluster.pause_process(node));
        cluster.run_for_ms(8_000)?;
        assert_slots_filled(&cluster, &nodes);
    }
    Ok(())
}

#[test]
fn nine_paused_leaders_cost_no_slot() -> TestResult {
    check_worst_case_pause(LinkQuality::with_delay_ms(5, 10))
}

#[test]
fn nine_paused_leaders_cost_no_slot_at_the_greatest_delay() -> TestResult {
    check_worst_case_pause(LinkQuality::with_delay_ms(50, 50))
}

/// The leaders are dead, six producers are mute, and the seventh takes 450 ms per block and certificate.
fn run_only_slow_standby(delay_ms: u64) -> Result<Cluster, Violation> {
    let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
    let config = ClusterConfig { link, ..create_config(4) }
        .with_fault((0..6).map(producer), Fault::Mute)
        .with_fault([producer(6)], SLOW_BLOCKS);
    let mut cluster = start_cluster(config)?;
    (0..3).for_each(|index| cluster.kill_process(leader(index)));
    cluster.run_for_ms(40_000)?;
    Ok(cluster)
}

/// A client may try each mute producer first.
#[test]
fn only_slow_standby_fills_every_slot_among_six_mute_ones() -> TestResult {
    let cluster = run_only_slow_standby(2)?;
    assert_slots_filled(&cluster, &list_nodes(0..0, 0..6, 0..0));
    assert_max_latency(&cluster, 10 * SECOND);
    Ok(())
}

#[test]
fn only_slow_standby_keeps_its_term_although_its_certificates_are_late() -> TestResult {
    let cluster = run_only_slow_standby(50)?;
    let last_term = cluster.final_blocks().last().unwrap().term;
    for entry in cluster.final_blocks().iter().filter(|entry| entry.finalized_at > 10 * SECOND) {
        assert_eq!((entry.term, entry.block.header().is_fallback()), (last_term, false));
    }
    assert_max_latency(&cluster, 11 * SECOND);
    Ok(())
}

#[test]
#[should_panic(expected = "missed slots")]
fn only_slow_standby_fills_every_slot_at_the_greatest_delay() {
    assert_slots_filled(&run_only_slow_standby(50).unwrap(), &list_nodes(0..0, 0..6, 0..0));
}

/// A retransmission holds back everything on the control connection from the primary to the leader.
#[test]
fn producer_keeps_its_slot_although_a_heartbeat_is_retransmitted() -> TestResult {
    // Slot 8 of producer-1 starts at 4,000 ms.
    for lost_at in (3_600..4_200).step_by(50).map(Duration::from_millis) {
        let mut cluster = start_cluster(create_config(4).with_fault([producer(1)], SLOW_BLOCKS))?;
        let period = lost_at..lost_at + Duration::from_millis(300);
        cluster.set_interceptor(move |Envelope { now, sender, recipient, message }| {
            let is_delayed = (sender, recipient) == (producer(1), leader(0))
                && message.get_class() == TrafficClass::Control
                && period.contains(&now);
            Some(if is_delayed { period.end - now } else { Duration::ZERO })
        });
        cluster.run_for_ms(4_000)?;
        assert_slots_filled(&cluster, &[]);
    }
    Ok(())
}

/// The retransmitted timeout certificate of attempt 0 makes one validator of the quorum start it late.
#[test]
fn first_attempt_succeeds_although_a_needed_validator_starts_it_late() -> TestResult {
    let config = create_config(4).with_fault(list_nodes(0..3, 0..6, 3..4), Fault::Mute);
    let mut cluster = Cluster::new(config);
    let mut delivered_at = None;
    cluster.set_interceptor(move |Envelope { now, recipient, message, .. }| {
        if let Message::Progress(progress) = message
            && progress.timeout_certificate.is_some()
        {
            delivered_at.get_or_insert(now + Duration::from_millis(350));
        }
        let delivered_at = delivered_at.filter(|_| recipient == validator(2));
        Some(delivered_at.unwrap_or(now).saturating_sub(now))
    });
    assert!(cluster.run_until(10 * SECOND, |cluster| cluster.get_final_height() > Height(0))?);
    assert_eq!(cluster.final_blocks()[0].term.find_attempt_number(), Some(0));
    Ok(())
}

/// Every certificate needs all 67 votes, of which one is usually lost.
fn run_bare_quorum_with_packet_loss(seed: u64) -> Result<Cluster, Violation> {
    let link = LinkQuality { packet_loss_probability: 0.01, ..LinkQuality::with_delay_ms(5, 10) };
    let region_delay = Duration::from_millis(40);
    let config = ClusterConfig {
        seed,
        link,
        region_count: 4,
        region_delay,
        load: NO_LOAD,
        ..ClusterConfig::for_devnet()
    };
    let mut cluster = Cluster::new(config.with_fault(list_nodes(0..3, 0..6, 0..0), Fault::Mute));
    (0..33).for_each(|index| cluster.kill_process(validator(index)));
    cluster.run_for_ms(20_000)?;
    Ok(cluster)
}

#[test]
fn gap_stays_under_5_s_with_33_validators_down_nine_mute_leaders_and_retransmissions() {
    (0..16).into_par_iter().panic_fuse().for_each(|seed| {
        assert_promised_gap(&run_bare_quorum_with_packet_loss(seed).unwrap(), Duration::ZERO)
    });
}

#[test]
fn gap_stays_under_5_s_with_nine_mute_leaders_and_a_bare_quorum_that_replays_in_600_ms()
-> TestResult {
    let link = LinkQuality::with_delay_ms(50, 50);
    let config = ClusterConfig { link, load: FULL_LOAD, ..create_config(4) }
        .with_fault(list_nodes(0..3, 0..6, 3..4), Fault::Mute)
        .with_fault((0..3).map(validator), Fault::SlowReplay(Duration::from_millis(600)));
    let mut cluster = Cluster::new(config);
    cluster.run_for_ms(10_000)?;
    cluster.run_until_converged()?;
    assert_promised_gap(&cluster, Duration::ZERO);
    Ok(())
}

/// `Fault::Slow` delays a block and not its draft. Without drafts, no replay overlaps that delay.
fn drop_drafts(cluster: &mut Cluster) {
    cluster.set_interceptor(|Envelope { message, .. }| match message {
        Message::Data(DataMessage::Draft(_)) => None,
        _ => Some(Duration::ZERO),
    });
}

fn check_seven_slow_producers(prepare_cluster: fn(&mut Cluster)) {
    let link = LinkQuality::with_delay_ms(50, 50);
    let config = ClusterConfig { link, load: FULL_LOAD, ..create_config(4) };
    let mut cluster = Cluster::new(config.with_fault((0..7).map(producer), SLOW_BLOCKS));
    prepare_cluster(&mut cluster);
    cluster.run_for_ms(120_000).unwrap();
    assert_slots_filled(&cluster, &[]);
}

#[test]
fn seven_producers_that_take_450_ms_keep_their_slots_at_full_load_and_the_greatest_delay() {
    check_seven_slow_producers(|_| {});
}

#[test]
#[should_panic(expected = "missed slots")]
fn seven_producers_that_take_450_ms_keep_their_slots_without_drafts() {
    check_seven_slow_producers(drop_drafts);
}

/// Such small blocks have a draft only for the next primary.
#[test]
fn seven_producers_that_take_450_ms_do_not_fall_behind_at_a_light_load() -> TestResult {
    let config = ClusterConfig { link: LinkQuality::with_delay_ms(50, 50), ..create_config(4) };
    let mut cluster = Cluster::new(config.with_fault((0..7).map(producer), SLOW_BLOCKS));
    cluster.run_for_ms(120_000)?;
    assert_slots_filled(&cluster, &[]);
    let FinalBlock { block, finalized_at, .. } = cluster.final_blocks().last().unwrap();
    let age = *finalized_at - SECOND / 2 * block.header().slot.0 as u32;
    assert!(age < Duration::from_millis(750), "the last block was final after {age:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "the longest gap")]
fn paused_leader_is_replaced_within_5_s_at_any_configured_network_delay() {
    let parameters = Parameters { network_delay_ms: 5_000, ..Parameters::default() };
    let mut cluster = Cluster::new(ClusterConfig { parameters, ..create_config(4) });
    // The network counts as untimely, or the checker would end the run before the assertion.
    cluster.set_link_quality(LinkQuality {
        reordering_probability: 1e-9,
        ..ClusterConfig::default().link
    });
    cluster.run_for_ms(60_000).unwrap();
    cluster.pause_process(cluster.get_leader());
    cluster.run_for_ms(20_000).unwrap();
    assert_promised_gap(&cluster, 60 * SECOND);
}

#[test]
#[should_panic(expected = "the longest gap")]
fn gap_stays_under_5_s_on_a_network_far_slower_than_assumed() {
    let mut cluster =
        Cluster::new(create_config(4).with_fault(list_nodes(0..3, 0..6, 3..4), Fault::Mute));
    cluster.run_for_ms(3_000).unwrap();
    cluster.set_link_quality(LinkQuality::with_delay_ms(1_000, 1_000));
    cluster.run_for_ms(60_000).unwrap();
    assert_promised_gap(&cluster, Duration::ZERO);
}

#[test]
#[should_panic(expected = "the longest gap")]
fn gap_stays_under_5_s_when_all_clocks_are_set_back() {
    let mut cluster = start_cluster(create_config(4)).unwrap();
    for offset_ms in [20_000, 10_000] {
        for node in list_nodes(0..3, 0..7, 0..4) {
            cluster.set_clock_offset(node, offset_ms);
        }
        cluster.run_for_ms(20_000).unwrap();
    }
    assert_promised_gap(&cluster, 20 * SECOND);
}

/// What the quorum of [`start_backlog_under_attack`] needs to replay its 16,000 trades.
const BACKLOG_REPLAY_TIME: Duration = Duration::from_millis(6_400);

/// Six producers are Byzantine, two validators are mute, and the others take 600 ms per 1,500 trades.
fn start_backlog_under_attack(seed: u64) -> Result<Cluster, Violation> {
    let link = LinkQuality::with_delay_ms(25, 50);
    let twins = list_nodes(0..0, 0..3, 0..0);
    let config = ClusterConfig { seed, link, twins, participant_count: 24, ..create_config(7) }
        .with_fault((3..6).map(producer), Fault::Withhold)
        .with_fault((5..7).map(validator), Fault::Mute)
        .with_fault((0..5).map(validator), Fault::SlowReplay(Duration::from_millis(600)));
    let mut cluster = start_cluster(config)?;
    cluster.add_burst(&Market::new(0..24, 0), 16_000);
    Ok(cluster)
}

#[test]
fn backlog_settles_with_six_byzantine_producers_and_a_slow_quorum() -> TestResult {
    let count_fallback_blocks = |seed| {
        let mut cluster = start_backlog_under_attack(seed)?;
        cluster.run_for(BACKLOG_REPLAY_TIME)?;
        cluster.run_until_converged()?;
        Ok(cluster.final_blocks().iter().filter(|entry| entry.block.header().is_fallback()).count())
    };
    let counts: Vec<_> =
        (0..8).into_par_iter().map(count_fallback_blocks).collect::<Result<_, Violation>>()?;
    assert!(
        counts.iter().sum::<usize>() <= 4 * counts.len(),
        "fallback blocks per seed: {counts:?}"
    );
    Ok(())
}

#[test]
#[should_panic(expected = "the longest latency")]
fn backlog_settles_within_5_s_of_its_replay_time_with_six_byzantine_producers() {
    for seed in 0..8 {
        let mut cluster = start_backlog_under_attack(seed).unwrap();
        cluster.run_for_ms(12_000).unwrap();
        assert_max_latency(&cluster, BACKLOG_REPLAY_TIME + MAX_FINALITY_GAP);
    }
}

/// The clients try the producers in turn, 2 s each, and the Byzantine standbys lead.
#[test]
#[should_panic(expected = "the longest latency")]
fn backlog_settles_within_5_s_although_six_producers_drop_their_batches() {
    let config = ClusterConfig { participant_count: 24, load: NO_LOAD, ..create_config(4) };
    let mut cluster =
        start_cluster(config.with_fault((0..6).map(producer), Fault::Censor)).unwrap();
    (0..3).for_each(|index| cluster.kill_process(leader(index)));
    cluster.add_burst(&Market::new(0..24, 0), 1_000);
    cluster.run_until_converged().unwrap();
    assert_max_latency(&cluster, MAX_FINALITY_GAP);
}

/// For 42 s the 14 nodes share one processor, in time slices of 150 ms.
fn run_on_one_processor() -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(ClusterConfig { load: NO_LOAD, ..create_config(4) })?;
    cluster.add_market(Market::new(0..4, 1_000));
    let nodes = list_nodes(0..3, 0..7, 0..4);
    nodes.iter().for_each(|&node| cluster.pause_process(node));
    for &node in nodes.iter().cycle().take(20 * nodes.len()) {
        cluster.restore_process(node);
        cluster.run_for_ms(150)?;
        cluster.pause_process(node);
    }
    Ok(cluster)
}

/// The checker requires the first block within 5 s of its end.
#[test]
fn every_trade_settles_once_a_shortage_of_processor_time_ends() -> TestResult {
    let mut cluster = run_on_one_processor()?;
    cluster.heal_cluster();
    cluster.run_until_converged()
}

#[test]
#[should_panic(expected = "the longest gap")]
fn gap_stays_under_5_s_during_a_shortage_of_processor_time() {
    assert_promised_gap(&run_on_one_processor().unwrap(), Duration::ZERO);
}

#[test]
fn block_is_final_within_5_s_of_the_long_catch_up_of_a_paused_validator() -> TestResult {
    for duration_ms in (100_000..120_000).step_by(5_000) {
        // The checker cannot tell that the interceptor keeps this validator from catching up.
        let config = ClusterConfig { scripted_nodes: vec![validator(2)], ..create_config(4) };
        let mut cluster = start_cluster(config)?;
        cluster.pause_process(validator(2));
        cluster.set_interceptor(|Envelope { recipient, message, .. }| {
            (recipient != validator(2) || !carries_data(message)).then_some(Duration::ZERO)
        });
        cluster.run_for_ms(5_000)?;
        cluster.kill_process(validator(3));
        cluster.restore_process(validator(2));
        cluster.run_for_ms(duration_ms)?;
        assert!(get_lag(&cluster, validator(2)) > 0);
        cluster.set_interceptor(|_| Some(Duration::ZERO));
        assert!(cluster.run_until(60 * SECOND, |cluster| get_lag(cluster, validator(2)) == 0)?);
        let start = cluster.now();
        cluster.run_for_ms(6_000)?;
        assert_promised_gap(&cluster, start);
    }
    Ok(())
}

/// Its heartbeats still arrive on the bulk connection, so the leader does not count it as dead.
#[test]
fn slot_is_filled_while_the_control_connection_of_its_primary_is_stalled() -> TestResult {
    for (delay_ms, is_sending_stalled, is_receiving_stalled) in
        [2, 50].into_iter().flat_map(|ms| [(ms, true, false), (ms, false, true), (ms, true, true)])
    {
        let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
        let mut cluster = start_cluster(ClusterConfig { link, ..create_config(4) })?;
        cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
            let is_stalled = (is_sending_stalled && sender == producer(1))
                || (is_receiving_stalled && recipient == producer(1));
            (!is_stalled || message.get_class() != TrafficClass::Control).then_some(Duration::ZERO)
        });
        cluster.run_for_ms(10_000)?;
        assert_slots_filled(&cluster, &[producer(1)]);
    }
    Ok(())
}

#[test]
fn backup_fills_each_slot_of_a_producer_that_sends_headers_without_batches() -> TestResult {
    for delay_ms in [2, 50] {
        let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
        let load = Load { trade_count: 2, ..FULL_LOAD };
        let scripted_nodes = vec![producer(6)];
        let mut cluster =
            start_cluster(ClusterConfig { link, load, scripted_nodes, ..create_config(4) })?;
        cluster.set_interceptor(|Envelope { sender, message, .. }| {
            let has_batches =
                matches!(message, Message::Data(data) if data.get_class() != TrafficClass::Control);
            (sender != producer(6) || !has_batches).then_some(Duration::ZERO)
        });
        cluster.run_for_ms(20_000)?;
        assert_slots_filled(&cluster, &[producer(6)]);
        assert!(list_irregular_slots(&cluster).len() >= 5, "the attack has failed");
    }
    Ok(())
}

/// The primary builds nothing, because its clock is behind.
#[test]
fn backup_fills_the_slot_of_a_silent_primary_although_the_leader_changes() -> TestResult {
    for delay_ms in [2, 50] {
        for offset_ms in (0..900).step_by(60) {
            let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
            let mut cluster = start_cluster(ClusterConfig { link, ..create_config(4) })?;
            cluster.set_clock_offset(producer(1), -19_000);
            // Slot 8 of producer-1 starts at 4,000 ms.
            cluster.run_for_ms(1_000 + offset_ms)?;
            cluster.kill_process(leader(0));
            cluster.run_for_ms(2_000)?;
            assert_ne!(cluster.get_leader(), leader(0));
            assert_slots_filled(&cluster, &[producer(1)]);
        }
    }
    Ok(())
}

/// `leader-0` asks for no block. The checker excuses this case and the next three.
#[test]
#[should_panic(expected = "missed slots")]
fn slots_are_filled_while_a_faulty_node_leads() {
    let config = ClusterConfig { scripted_nodes: vec![leader(0)], ..create_config(4) };
    let mut cluster = start_cluster(config).unwrap();
    cluster.set_interceptor(|Envelope { sender, message, .. }| {
        (sender != leader(0) || !matches!(message, Message::BuildRequest(_)))
            .then_some(Duration::ZERO)
    });
    cluster.run_for_ms(4_000).unwrap();
    assert_slots_filled(&cluster, &[]);
}

#[track_caller]
fn assert_no_skipped_slot(blocks: &[FinalBlock]) {
    let slots = Vec::from_iter(blocks.iter().map(|entry| entry.block.header().slot));
    assert!(slots.array_windows().all(|[a, b]| a.next() == *b), "skipped slots in {slots:?}");
}

/// Under the standby only fallback blocks are final, so the chain falls behind.
#[test]
#[should_panic(expected = "skipped slots")]
fn leader_fills_the_slots_that_passed_under_a_standby_with_a_wrong_clock() {
    for outage_ms in (3_000..4_300).step_by(20) {
        let cluster = crate::checker::run_handback_from_wrong_clock(outage_ms).unwrap();
        let blocks = cluster.final_blocks();
        let is_by_leader =
            |entry: &&FinalBlock| cluster.chain().get_leader(entry.term) == leader(0);
        assert_no_skipped_slot(
            &blocks[blocks.len() - blocks.iter().rev().take_while(is_by_leader).count()..],
        );
    }
}

#[test]
#[should_panic(expected = "skipped slots")]
fn no_slot_of_100_ms_is_skipped_when_a_primary_is_mute() {
    let config = ClusterConfig { block_interval_ms: 100, ..create_config(4) };
    let cluster = start_cluster(config.with_fault([producer(6)], Fault::Mute)).unwrap();
    assert_no_skipped_slot(cluster.final_blocks());
}

/// Each block is just in time, so no backup is asked.
fn check_six_late_producers(prepare_cluster: fn(&mut Cluster)) {
    let fault = Fault::Slow(Duration::from_millis(630));
    let mut cluster =
        start_cluster(create_config(4).with_fault((0..6).map(producer), fault)).unwrap();
    prepare_cluster(&mut cluster);
    let first_index = cluster.final_blocks().len();
    cluster.run_for_ms(20_000).unwrap();
    assert_no_skipped_slot(&cluster.final_blocks()[first_index..]);
}

#[test]
fn no_slot_is_skipped_when_six_producers_take_630_ms() {
    check_six_late_producers(|_| {});
}

#[test]
#[should_panic(expected = "skipped slots")]
fn no_slot_is_skipped_when_six_producers_take_630_ms_without_drafts() {
    check_six_late_producers(drop_drafts);
}

/// `leader-1` starts its term before it has the latest blocks, so it cannot replay and name a backup's block.
#[test]
fn backup_fills_the_slot_of_a_mute_primary_while_the_leader_catches_up() {
    let mut cluster =
        start_cluster(create_config(4).with_fault([producer(2)], Fault::Mute)).unwrap();
    cluster.kill_process(leader(1));
    cluster.run_for_ms(4_000).unwrap();
    let arrival = cluster.now() + 2 * SECOND;
    cluster.set_interceptor(move |Envelope { now, recipient, message, .. }| {
        let is_late = recipient == leader(1) && carries_data(message);
        Some(arrival.saturating_sub(now) * u32::from(is_late))
    });
    cluster.restore_process(leader(1));
    cluster.run_for_ms(300).unwrap();
    assert_eq!(list_irregular_slots(&cluster), [(Slot(9), Some(1))]);
    cluster.kill_process(leader(0));
    cluster.run_for_ms(300).unwrap();
    assert_eq!(cluster.get_leader(), leader(1));
    cluster.run_for_ms(5_000).unwrap();
    assert_slots_filled(&cluster, &[producer(2)]);
}

/// `producer-0` sends no block, and its stream only to the backup. The spare nodes are connected like removed
/// ones, and the leader's repair of that stream asks them too.
#[test]
fn backup_fills_the_slot_of_a_withholding_primary_although_removed_nodes_are_connected() {
    for seed in 0..32 {
        let mut cluster = Cluster::new(ClusterConfig {
            seed,
            spare_count: 24,
            link: LinkQuality::with_delay_ms(5, 10),
            load: Load { interval: Duration::from_millis(40), trade_count: 2 },
            scripted_nodes: vec![producer(0)],
            region_count: 3,
            producer_count: 2,
            leader_count: 2,
            ..create_config(8)
        });
        cluster.set_interceptor(|Envelope { sender, recipient, message, .. }| {
            if sender != producer(0) || !carries_data(message) {
                return Some(Duration::ZERO);
            }
            let is_sent = recipient == producer(1) && message.find_block_header().is_none();
            is_sent.then_some(Duration::from_millis(300))
        });
        if let Err(violation) = cluster.run_for_ms(15_000) {
            panic!("seed {seed}: {violation}");
        }
    }
}
