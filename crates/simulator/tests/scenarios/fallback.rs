//! Stalls that combine several faults, and the time to the next final block.

use std::cell::Cell;
use std::rc::Rc;

use hinterland_consensus::Timing;

use crate::support::*;

fn create_slow_config() -> ClusterConfig {
    create_config(4).with_fault((0..7).map(producer), SLOW_BLOCKS)
}

#[track_caller]
fn assert_gap(name: &str, cluster: &Cluster, start: Duration, limit: Duration) {
    let gap = cluster.get_longest_gap(start);
    println!("{name}: longest gap {gap:.3?}");
    assert!(gap < limit, "{name}: gap is {gap:?}");
}

/// Returns the time at which the quorum is back.
fn pause_quorum(cluster: &mut Cluster, duration_ms: u64) -> Result<Duration, Violation> {
    (0..2).for_each(|index| cluster.pause_process(validator(index)));
    cluster.run_for_ms(duration_ms)?;
    (0..2).for_each(|index| cluster.restore_process(validator(index)));
    Ok(cluster.now())
}

#[test]
fn stall_ends_while_slow_producers_keep_restarting() -> TestResult {
    for restarted_count in [1, 7] {
        let mut cluster = start_cluster(create_slow_config())?;
        let start = pause_quorum(&mut cluster, 2_000)?;
        for index in 0..60 {
            cluster.kill_process(producer(index % restarted_count));
            cluster.restore_process(producer(index % restarted_count));
            cluster.run_for_ms(500)?;
        }
        assert_gap("restarting producers", &cluster, start, MAX_FINALITY_GAP);
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn stall_of_slow_producers_ends_while_an_idle_leader_is_dead() -> TestResult {
    for index in [1, 2] {
        let mut cluster = start_cluster(create_slow_config())?;
        cluster.kill_process(leader(index));
        let start = pause_quorum(&mut cluster, 2_000)?;
        cluster.run_for_ms(15_000)?;
        assert_gap("idle leader dead", &cluster, start, MAX_FINALITY_GAP);
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn slow_producers_finalize_while_the_leaders_keep_pausing() -> TestResult {
    for pause_ms in (200..=600).step_by(100) {
        let mut cluster = start_cluster(create_slow_config())?;
        for _ in 0..30 {
            (0..3).for_each(|index| cluster.pause_process(leader(index)));
            cluster.run_for_ms(pause_ms)?;
            cluster.heal_cluster();
            cluster.run_for_ms(400)?;
        }
        assert_gap("pausing leaders", &cluster, Duration::ZERO, MAX_FINALITY_GAP);
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn one_slow_producer_finalizes_without_any_other_leader() -> TestResult {
    for delay_ms in [2, 50] {
        let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
        let config = create_slow_config().with_fault((0..6).map(producer), Fault::Mute);
        let mut cluster = start_cluster(ClusterConfig { link, ..config })?;
        (0..3).for_each(|index| cluster.kill_process(leader(index)));
        cluster.run_for_ms(40_000)?;
        assert_gap("one slow producer", &cluster, Duration::ZERO, MAX_FINALITY_GAP);
    }
    Ok(())
}

/// The other leaders and standbys start attempts, and aggregate no vote.
#[test]
fn honest_producer_that_returns_after_many_failed_attempts_ends_the_stall() -> TestResult {
    let disruptions: [fn(&mut Cluster, NodeId); 2] =
        [Cluster::kill_process, Cluster::pause_process];
    for (absence_ms, disrupt) in
        (60_000..75_000).step_by(2_500).zip(disruptions.into_iter().cycle())
    {
        let link = LinkQuality::with_delay_ms(50, 50);
        let scripted_nodes = list_nodes(0..3, 0..6, 0..0);
        let mut cluster =
            start_cluster(ClusterConfig { link, scripted_nodes, ..create_config(4) })?;
        cluster.set_interceptor(|Envelope { recipient, message, .. }| {
            (recipient == producer(6) || !matches!(message, Message::Vote(_)))
                .then_some(Duration::ZERO)
        });
        disrupt(&mut cluster, producer(6));
        cluster.run_for_ms(absence_ms)?;
        let attempt_number = get_status(&cluster, validator(0)).term.find_attempt_number();
        assert!(attempt_number > Some(8), "attempt_number is {attempt_number:?}");
        cluster.heal_cluster();
        let start = cluster.now();
        cluster.run_for_ms(6_000)?;
        assert_gap("returning producer", &cluster, start, MAX_FINALITY_GAP);
    }
    Ok(())
}

#[test]
fn quorum_that_returns_at_any_point_of_an_attempt_ends_the_stall() -> TestResult {
    for offset_ms in (0..2_000).step_by(100) {
        let link = LinkQuality::with_delay_ms(50, 50);
        let config = create_config(4).with_fault(list_nodes(0..3, 0..6, 3..4), Fault::Mute);
        let mut cluster = start_cluster(ClusterConfig { link, ..config })?;
        cluster.run_for_ms(offset_ms)?;
        let side = vec![validator(0).into()];
        cluster.add_partition(&Partition { side, is_one_way: false, detection_time: Some(SECOND) });
        cluster.run_for_ms(8_000)?;
        cluster.heal_cluster();
        let start = cluster.now();
        cluster.run_for_ms(6_000)?;
        assert_gap("returning quorum", &cluster, start, MAX_FINALITY_GAP);
    }
    Ok(())
}

#[test]
fn term_stays_while_every_producer_is_dead() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    (0..7).for_each(|index| cluster.kill_process(producer(index)));
    cluster.run_for_ms(16_000)?;
    assert_eq!(get_status(&cluster, validator(0)).term, Term(0));
    cluster.heal_cluster();
    cluster.run_until_converged()
}

#[test]
fn gap_stays_under_2_s_while_nine_leaders_are_dead_paused_or_mute() -> TestResult {
    let nodes = list_nodes(0..3, 0..6, 0..0);
    let config = ClusterConfig { link: LinkQuality::with_delay_ms(50, 50), ..create_config(4) };
    let kill: fn(&mut Cluster, NodeId) = Cluster::kill_process;
    for (name, disrupt) in [("nine dead", kill), ("nine paused", Cluster::pause_process)] {
        for offset_ms in (0..500).step_by(100) {
            let mut cluster = start_cluster(config.clone())?;
            cluster.run_for_ms(offset_ms)?;
            nodes.iter().for_each(|&node| disrupt(&mut cluster, node));
            cluster.run_for_ms(10_000)?;
            assert_gap(name, &cluster, 2 * SECOND, 2 * SECOND);
            cluster.run_until_converged()?;
        }
    }
    let mut cluster = start_cluster(config.with_fault(nodes, Fault::Mute))?;
    cluster.run_for_ms(30_000)?;
    assert_gap("nine mute", &cluster, 2 * SECOND, 2 * SECOND);
    cluster.run_until_converged()
}

/// They forward old certificates, so no term of theirs ends early.
#[test]
fn gap_stays_under_2_s_while_nine_responsive_leaders_propose_nothing() -> TestResult {
    let link = LinkQuality::with_delay_ms(50, 50);
    let faulty = list_nodes(0..3, 0..6, 0..0);
    let max_fsync_time = Duration::from_millis(20);
    let config =
        ClusterConfig { link, max_fsync_time, scripted_nodes: faulty.clone(), ..create_config(4) };
    let mut cluster = Cluster::new(config);
    cluster.set_interceptor(move |Envelope { sender, message, .. }| {
        let is_heartbeat = matches!(message, Message::Heartbeat | Message::LeaderHeartbeat { .. });
        (is_heartbeat || !faulty.contains(&sender)).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(33_000)?;
    assert!(cluster.final_blocks().iter().filter(|entry| entry.term.is_attempt()).count() >= 7);
    assert_gap("nine responsive", &cluster, 2 * SECOND, 2 * SECOND);
    cluster.run_until_converged()
}

#[test]
fn replay_of_up_to_20_s_ends_no_term() -> TestResult {
    // The largest block holds 3,000 trades, and takes twice `replay_ms`.
    for replay_ms in [450, 900, 1_500, 3_000, 10_000] {
        let fault = Fault::SlowReplay(Duration::from_millis(replay_ms));
        let config = ClusterConfig { load: FULL_LOAD, ..create_config(4) };
        let mut cluster = start_cluster(config.with_fault((0..4).map(validator), fault))?;
        cluster.run_for_ms(25_000)?;
        assert_eq!(get_status(&cluster, validator(0)).term, Term(0), "replay_ms {replay_ms}");
        assert_gap("slow replay", &cluster, Duration::ZERO, SECOND * 3 / 2);
    }
    Ok(())
}

#[test]
fn lengthened_attempts_finalize_on_a_network_far_slower_than_assumed() -> TestResult {
    for delay_ms in [200, 1_000] {
        let mut cluster =
            start_cluster(create_config(4).with_fault(list_nodes(0..3, 0..6, 3..4), Fault::Mute))?;
        cluster.set_link_quality(LinkQuality::with_delay_ms(delay_ms, delay_ms));
        cluster.run_for_ms(60_000)?;
        assert_gap("slow network", &cluster, Duration::ZERO, 10 * SECOND);
    }
    Ok(())
}

#[test]
fn stall_ends_once_one_of_seven_invalid_producers_is_repaired() -> TestResult {
    let mut cluster =
        start_cluster(create_config(4).with_fault((0..7).map(producer), Fault::Invalid))?;
    cluster.run_for_ms(20_000)?;
    assert_eq!(cluster.get_final_height(), Height(0));
    cluster.remove_fault(producer(6));
    assert!(cluster.run_until(MAX_FINALITY_GAP, |cluster| cluster.get_final_height() > Height(0))?);
    cluster.run_until_converged()
}

#[test]
fn each_further_producer_adds_420_ms_to_the_bound_after_a_partition() {
    let bounds_ms = [7, 8, 9].map(|producer_count| {
        let cluster = Cluster::new(ClusterConfig { producer_count, ..create_config(4) });
        Timing::new(cluster.chain()).compute_max_gap_after_partition().as_millis()
    });
    assert_eq!(bounds_ms, [4_950, 5_370, 5_790]);
}

#[test]
#[should_panic(expected = "the bound is")]
fn bound_after_a_partition_is_under_5_s_with_eight_producers() {
    let cluster = Cluster::new(ClusterConfig { producer_count: 8, ..create_config(4) });
    let bound = Timing::new(cluster.chain()).compute_max_gap_after_partition();
    assert!(bound < MAX_FINALITY_GAP, "the bound is {bound:?}");
}

#[test]
fn standbys_of_a_healthy_chain_forward_no_finality_proof() -> TestResult {
    let mut cluster = start_cluster(create_config(10))?;
    let counts = Rc::new(Cell::new([0, 0]));
    let shared_counts = counts.clone();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        let [to_standbys, to_validators] = shared_counts.get();
        match (message, sender.role, recipient.role) {
            (Message::Progress(_), Role::Validator, _) => {
                shared_counts.set([to_standbys + 1, to_validators])
            }
            (Message::Progress(_), Role::Producer, _) => {
                shared_counts.set([to_standbys, to_validators + 1])
            }
            _ => {}
        }
        Some(Duration::ZERO)
    });
    cluster.run_for_ms(5_000)?;
    assert_eq!(counts.get(), [10 * 10 * 7, 0]);
    Ok(())
}

#[test]
fn nodes_answer_reads_in_a_stall_that_starts_with_an_epoch() -> TestResult {
    let mut cluster = start_cluster(create_config(7))?;
    cluster.change_nodes(&[validator(6)], &[])?;
    (0..2).for_each(|index| cluster.kill_process(validator(index)));
    cluster.run_for_ms(8_000)?;
    assert_eq!(cluster.get_current_epoch().epoch(), Epoch(1));
    let last_header = cluster.final_blocks().last().unwrap().block.header();
    assert_eq!(last_header.epoch, Epoch(0), "the stall must precede the first block of epoch 1");
    for node in list_nodes(0..3, 0..7, 2..6) {
        assert_eq!(get_status(&cluster, node).state, NodeState::Stalled, "{node}");
    }
    cluster.heal_cluster();
    cluster.run_until_converged()
}

/// Earlier versions numbered terms consecutively, so a stored one can be in any range.
#[test]
fn chain_continues_from_any_term() -> TestResult {
    for term in [760, 200_001, 3_000_000].map(Term) {
        let mut cluster = start_cluster(create_config(4))?;
        let data = TimeoutData { epoch: Epoch(0), term };
        let timeouts = cluster.fixture().sign_aggregate(&data, 3);
        let progress = hinterland_consensus::Progress {
            high_qc: QuorumCertificate::for_genesis(cluster.chain()),
            finalizing_qc: None,
            timeout_certificate: Some(TimeoutCertificate { data, timeouts }),
        };
        cluster.inject_message(leader(1), validator(0), Message::Progress(progress.into()));
        cluster.run_for_ms(2_000)?;
        assert_eq!(get_status(&cluster, validator(1)).term == term, !term.is_attempt());
        pause_quorum(&mut cluster, 2_000)?;
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// A block's timestamp must exceed its parent's, and must not be in the future.
#[test]
fn setting_all_clocks_back_stalls_the_chain_for_no_longer_than_they_were_ahead() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    let nodes = list_nodes(0..3, 0..7, 0..4);
    for offset_ms in [20_000, 10_000] {
        nodes.iter().for_each(|&node| cluster.set_clock_offset(node, offset_ms));
        cluster.run_for_ms(20_000)?;
    }
    let mut blocks = cluster.final_blocks().iter().filter(|entry| entry.finalized_at > 24 * SECOND);
    let resumed_at = blocks.find(|entry| !entry.block.header().is_fallback()).unwrap().finalized_at;
    assert!(resumed_at < 35 * SECOND, "resumed_at is {resumed_at:?}");
    Ok(())
}
