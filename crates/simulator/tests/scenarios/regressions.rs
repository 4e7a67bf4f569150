//! Faults that random schedules once found, as scripts that assert that they reach the fault.

use std::cell::Cell;
use std::rc::Rc;

use hinterland_consensus::{BackupReason, Decision, ReplacementReason, TimeoutReason};
use hinterland_dissemination::RelayDuty;

use crate::support::*;

#[test]
fn leader_that_restarts_with_its_clock_at_a_used_round_does_not_equivocate() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    let log = record_messages(&mut cluster);
    cluster.run_for_ms(700)?;
    let used_view = log.take().proposals.last().expect("leader-0 has proposed").signed.data.view;
    cluster.kill_process(leader(0));
    // After its recovery, its clock passes through the rounds that it has used.
    let offset_ms = used_view.round.0 as i64 - 200 - cluster.now().as_millis() as i64;
    cluster.set_clock_offset(leader(0), offset_ms);
    cluster.restore_process(leader(0));
    let first_view = Rc::new(Cell::new(None));
    let shared_view = first_view.clone();
    cluster.set_interceptor(move |Envelope { message, .. }| {
        if let Message::Proposal(proposal) = message {
            shared_view.set(shared_view.get().or(Some(proposal.signed.data.view)));
        }
        (!matches!(message, Message::Timeout(_))).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(1_000)?;
    let view = first_view.get().expect("leader-0 has proposed again");
    assert!(view.term == used_view.term && view > used_view, "{view} follows {used_view}");
    cluster.set_interceptor(|_| Some(Duration::ZERO));
    cluster.heal_cluster();
    cluster.run_until_converged()
}

#[test]
fn stall_ends_although_the_locked_block_was_withheld_from_the_honest_standby() -> TestResult {
    let faulty = list_nodes(0..3, 0..6, 0..0);
    let link = LinkQuality::with_delay_ms(50, 50);
    let config = ClusterConfig { link, scripted_nodes: faulty.clone(), ..create_config(6) };
    let mut cluster = start_cluster(config)?;
    cluster.run_for_ms(400)?;
    let height = cluster.get_final_height().next();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        let is_commit =
            matches!(message, Message::Vote(vote) if vote.data.get_finalized_block().is_some());
        let is_dropped = (faulty.contains(&sender) && recipient == producer(6))
            || (faulty.contains(&recipient) && is_commit);
        (!is_dropped).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(400)?;
    let heights =
        [validator(0), producer(6)].map(|node| get_status(&cluster, node).certified_height);
    assert!(heights[0] == height && heights[1] < height, "certified heights are {heights:?}");
    assert!(cluster.run_until(3 * SECOND, |cluster| cluster.get_final_height() >= height)?);
    Ok(())
}

#[test]
fn checker_follows_a_block_that_a_faulty_producer_finalizes_first() -> TestResult {
    let mut cluster = start_cluster(create_config(4).with_fault([producer(0)], Fault::Censor))?;
    let is_ahead = |cluster: &Cluster| {
        get_status(cluster, producer(0)).finalized_height > cluster.get_final_height()
    };
    assert!(cluster.run_until(60 * SECOND, is_ahead)?);
    cluster.remove_fault(producer(0));
    cluster.run_until_converged()
}

#[test]
fn only_honest_producer_ends_a_stall_although_it_asks_mute_peers_for_a_snapshot() -> TestResult {
    let mute_nodes = list_nodes(0..3, 0..6, 3..4);
    let config = ClusterConfig { snapshot_threshold: Some(8), ..create_config(4) };
    let mut cluster = start_cluster(config.with_fault(mute_nodes.clone(), Fault::Mute))?;
    cluster.run_for_ms(27_000)?;
    let has_asked = Rc::new(Cell::new(false));
    let shared_flag = has_asked.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| {
        let is_request = matches!(message, Message::SnapshotRequest(_));
        shared_flag.set(shared_flag.get() || (is_request && mute_nodes.contains(&recipient)));
        Some(Duration::ZERO)
    });
    cluster.wipe_disk(producer(6));
    cluster.run_for_ms(3_000)?;
    cluster.restore_process(producer(6));
    let height = cluster.get_final_height();
    assert!(cluster.run_until(MAX_FINALITY_GAP, |cluster| cluster.get_final_height() > height)?);
    assert!(has_asked.get(), "no mute peer was asked");
    Ok(())
}

/// The primary sends heartbeats, and waits for a slot that its clock does not reach.
#[test]
fn backup_fills_the_slot_of_a_silent_primary_before_a_fallback_block_does() -> TestResult {
    for delay_ms in [1, 10, 25, 50] {
        let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
        let mut cluster = start_cluster(ClusterConfig { link, ..create_config(4) })?;
        cluster.set_clock_offset(producer(2), -60_000);
        cluster.run_for_ms(6_000)?;
        assert_slots_filled(&cluster, &[producer(2)]);
        let decision = Decision::BackupRequest(BackupReason::ProducerTimeout);
        assert!(cluster.count_decisions(decision) > 0, "no timeout at delay_ms {delay_ms}");
    }
    Ok(())
}

/// A producer whose stream reaches no quorum refuses batches as overloaded for good.
#[test]
fn trades_settle_although_faulty_producers_censor_or_refuse_them() -> TestResult {
    let config = ClusterConfig { participant_count: 24, region_count: 4, ..create_config(5) }
        .with_fault([0, 3, 5, 6].map(producer), Fault::Censor)
        .with_fault([1, 2].map(producer), Fault::Withhold);
    let mut cluster = start_cluster(config)?;
    cluster.kill_process(producer(4));
    cluster.add_market(Market::new(0..24, 300));
    cluster.add_burst(&Market::new(0..2, 0), 8_000);
    cluster.run_for_ms(8_000)?;
    cluster.heal_cluster();
    cluster.run_until_converged()?;
    assert!(!cluster.client_statistics().overload_counts.is_empty(), "no batch was refused");
    Ok(())
}

/// The certificate of round 1 proves the term, but it is too late to be accepted, and so to be locked.
#[test]
fn validators_restart_in_the_attempt_of_their_last_vote() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    cluster.set_interceptor(|Envelope { message, .. }| match message {
        Message::Vote(vote) => {
            let View { term, round } = vote.data.view;
            (term.is_attempt() && round == Round(1)).then_some(SECOND / 2)
        }
        Message::Item(_) => None,
        _ => Some(Duration::ZERO),
    });
    cluster.run_for_ms(3_500)?;
    let NodeStatus { term, certified_height, .. } = get_status(&cluster, validator(0));
    assert!(term.is_attempt() && certified_height > cluster.get_final_height(), "term is {term}");
    list_nodes(0..3, 0..7, 0..4).into_iter().for_each(|node| cluster.cut_power(node));
    cluster.set_interceptor(|_| Some(Duration::ZERO));
    cluster.heal_cluster();
    assert_eq!(get_status(&cluster, validator(0)).term, term);
    cluster.run_until_converged()
}

/// A round trip through the leader and 450 ms are more than a slot.
#[test]
fn seven_producers_that_take_450_ms_keep_their_slots_on_a_wide_area_network() -> TestResult {
    let config = ClusterConfig { link: LinkQuality::with_delay_ms(45, 45), ..create_config(4) };
    let mut cluster = start_cluster(config.with_fault((0..7).map(producer), SLOW_BLOCKS))?;
    cluster.run_for_ms(60_000)?;
    assert_slots_filled(&cluster, &[]);
    Ok(())
}

/// The block holds over a second of trades, and is proposed just before the fallback block is due.
#[test]
fn large_backup_block_gets_its_certificate_before_a_fallback_block_replaces_it() -> TestResult {
    let link = LinkQuality::with_delay_ms(30, 30);
    let load = Load { trade_count: 400, ..FULL_LOAD };
    let mut cluster = start_cluster(ClusterConfig { link, load, ..create_config(4) })?;
    cluster.set_clock_offset(producer(2), -60_000);
    cluster.run_for_ms(4_000)?;
    assert_slots_filled(&cluster, &[producer(2)]);
    assert!(cluster.count_decisions(Decision::Replacement(ReplacementReason::BackupBlock)) > 0);
    Ok(())
}

/// The quorum needs a validator that takes over 2 s for a block of the reported capacity.
#[test]
fn blocks_shrink_although_a_byzantine_validator_overstates_the_replay_capacity() -> TestResult {
    let config = ClusterConfig { participant_count: 24, ..create_config(4) }
        .with_fault([validator(2)], Fault::Invalid)
        .with_fault([validator(3)], Fault::SlowReplay(SECOND));
    let mut cluster = start_cluster(config)?;
    cluster.add_burst(&Market { uses_agent: true, ..Market::new(0..24, 0) }, 8_000);
    cluster.run_until_converged()?;
    assert!(cluster.count_decisions(Decision::Replacement(ReplacementReason::FallbackBlock)) > 1);
    Ok(())
}

/// The primary sends heartbeats, but its slot has not started on its clock. The quorum needs a validator
/// that takes the longest repair delay for the backups' data. With three such validators, the leader has
/// too few votes to wait for their disks.
#[test]
fn backup_fills_an_overdue_slot_although_a_needed_validator_repairs_a_chunk() -> TestResult {
    [2..4, 1..4].into_iter().try_for_each(|indexes| check_repairs(indexes.map(validator).collect()))
}

fn check_repairs(delayed_validators: Vec<NodeId>) -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    cluster.set_clock_offset(producer(1), -19_000);
    cluster.set_interceptor(move |Envelope { now, recipient, message, .. }| {
        // Slot 8 of producer-1 starts at 4,000 ms.
        let is_delayed = (4 * SECOND..5 * SECOND).contains(&now)
            && delayed_validators.contains(&recipient)
            && carries_data(message);
        Some(SECOND / 4 * u32::from(is_delayed))
    });
    cluster.run_for_ms(4_000)?;
    assert_slots_filled(&cluster, &[producer(1)]);
    assert_eq!(cluster.get_leader(), leader(0));
    Ok(())
}

/// The twins of the backup split the votes two to one, which is no more than f, and `validator-3` is mute.
#[test]
fn slot_is_filled_although_an_equivocating_backup_splits_off_one_needed_vote() -> TestResult {
    for delay_ms in [2, 50] {
        let link = LinkQuality::with_delay_ms(delay_ms, delay_ms);
        let config = ClusterConfig { link, twins: vec![producer(2)], ..create_config(4) };
        let mut cluster = start_cluster(config.with_fault([validator(3)], Fault::Mute))?;
        cluster.kill_process(producer(1));
        let mut first_id = None;
        cluster.set_interceptor(move |Envelope { recipient, message, .. }| {
            let header = message.find_block_header().filter(|header| header.slot == Slot(8));
            let Some(id) = header.map(BlockHeader::compute_id) else { return Some(Duration::ZERO) };
            let is_first = *first_id.get_or_insert(id) == id;
            Some(SECOND / 10 * u32::from(is_first == (recipient == validator(0))))
        });
        cluster.run_for_ms(3_000)?;
        assert_slots_filled(&cluster, &[producer(1)]);
        assert!(cluster.count_decisions(Decision::Replacement(ReplacementReason::SplitVotes)) > 0);
    }
    Ok(())
}

/// No quorum gets the stream of `producer-6`. The other producers request it just before the slot is
/// overdue, or have long had it from its two relays.
#[test]
fn backups_of_an_overdue_slot_omit_a_stream_that_no_quorum_acknowledges() -> TestResult {
    for is_relayed in [false, true] {
        let config = ClusterConfig { load: NO_LOAD, ..create_config(4) };
        let mut cluster = start_cluster(config.with_fault([producer(0)], Fault::Mute))?;
        cluster.set_interceptor(move |Envelope { recipient, message, .. }| {
            let is_withheld = match message {
                Message::Data(DataMessage::Chunk(_, RelayDuty::Forward | RelayDuty::Announce)) => {
                    !is_relayed
                }
                Message::Data(data) => data.get_class() != TrafficClass::Control,
                _ => false,
            };
            (!is_withheld || recipient.role == Role::Producer).then_some(Duration::ZERO)
        });
        let profile =
            ClientProfile { producers: Some(vec![ProducerIndex(6)]), ..Default::default() };
        (0..4).for_each(|participant| cluster.set_client_profile(participant, profile.clone()));
        // Slot 7 of producer-0 is overdue at 4,150 ms.
        cluster.run_for_ms(if is_relayed { 600 } else { 700 })?;
        cluster.add_burst(&Market::new(0..4, 0), 5);
        cluster.run_for_ms(900)?;
        let header = cluster.final_blocks()[6].block.header();
        assert_eq!((header.slot, header.is_fallback()), (Slot(7), false));
    }
    Ok(())
}

/// Only `validator-0` has the backup's block at once, and `validator-2` is mute.
#[test]
fn backup_fills_an_overdue_slot_although_all_validators_but_one_must_fetch_its_block() -> TestResult
{
    let link = LinkQuality::with_delay_ms(50, 50);
    let config = ClusterConfig { link, ..create_config(4) }.with_fault([validator(2)], Fault::Mute);
    let mut cluster = start_cluster(config)?;
    cluster.set_clock_offset(producer(1), -19_000);
    cluster.set_interceptor(|Envelope { recipient, message, .. }| {
        let is_withheld = [validator(1), validator(3)].contains(&recipient)
            && matches!(message, Message::Data(DataMessage::Manifest(manifest)) if manifest.header.header.slot == Slot(8));
        (!is_withheld).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(4_000)?;
    assert_slots_filled(&cluster, &[producer(1)]);
    assert_eq!(cluster.get_leader(), leader(0));
    Ok(())
}

/// A change of the protocol may move these schedules away from their faults, which the scripts above keep.
#[test]
fn schedules_that_lost_a_slot_to_a_fallback_block_keep_every_promise() {
    let options = ScheduleOptions { keeps_default_topology: true, ..Default::default() };
    for seed in [9_019_153, 9_025_544, 10_041_412, 11_012_547, 13_030_646, 13_039_247] {
        assert_eq!(run_schedule(seed, options).result, Ok(()), "seed {seed}");
    }
}

/// The connections of `producer-0` survive the partition, and deliver everything at its end.
fn check_term_after_isolation(network_delay_ms: u64) -> TestResult {
    let mut cluster = start_cluster(ClusterConfig {
        parameters: Parameters { network_delay_ms, ..Parameters::default() },
        load: Load { trade_count: 2, ..FULL_LOAD },
        ..create_config(4)
    })?;
    let healed_at = cluster.now() + 12 * SECOND;
    cluster.set_interceptor(move |Envelope { now, sender, recipient, .. }| {
        let is_blocked = [sender, recipient].contains(&producer(0));
        Some(healed_at.saturating_sub(now) * u32::from(is_blocked))
    });
    cluster.run_for_ms(16_000)?;
    let timeout_count =
        cluster.count_decisions(Decision::Timeout(TimeoutReason::ProducerComplaint));
    assert_eq!(timeout_count, 0, "timeouts after a complaint at {network_delay_ms} ms");
    assert_eq!(cluster.final_blocks().last().unwrap().term, Term(0));
    assert_slots_filled(&cluster, &[producer(0)]);
    Ok(())
}

#[test]
fn producer_that_was_cut_off_does_not_end_the_term_of_a_healthy_leader() -> TestResult {
    [50, 100, 240].into_iter().try_for_each(check_term_after_isolation)
}

#[test]
#[should_panic(expected = "timeouts after a complaint")]
fn isolated_producer_ends_no_term_at_any_configured_network_delay() {
    check_term_after_isolation(400).unwrap();
}

/// The leader asks for a slot 50 s ahead, and its clock is then corrected.
#[test]
fn leader_fills_the_next_slot_once_its_clock_is_corrected() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    for offset_ms in [50_000, 0] {
        cluster.run_for_ms(300)?;
        cluster.set_clock_offset(leader(0), offset_ms);
    }
    cluster.run_for_ms(3_000)?;
    assert_slots_filled(&cluster, &[]);
    Ok(())
}

/// The block of `producer-0` is final before its slot, and `producer-1` builds nothing.
#[test]
fn backup_fills_the_slot_of_a_silent_primary_after_an_early_block() -> TestResult {
    let mut cluster = start_cluster(create_config(4))?;
    cluster.set_clock_offset(producer(0), 250);
    cluster.set_clock_offset(producer(1), -19_000);
    cluster.run_for_ms(4_000)?;
    assert_slots_filled(&cluster, &[producer(1)]);
    Ok(())
}

/// Slow links have multiplied the transfer timeout of `producer-3`, and then an announced answer is lost.
#[test]
fn node_catches_up_soon_after_slow_transfers_and_a_lost_answer() -> TestResult {
    run_schedule(14_024_923, ScheduleOptions::default()).result
}

#[test]
fn schedules_that_failed_after_a_restore_keep_every_promise() {
    for (seed, prefers_restores) in [(20_200_236, false), (20_248_150, false), (20_033_245, true)] {
        let options = ScheduleOptions {
            prefers_restores,
            keeps_default_topology: true,
            ..Default::default()
        };
        assert_eq!(run_schedule(seed, options).result, Ok(()), "seed {seed}");
    }
}

#[test]
fn twin_of_a_node_whose_fault_is_removed_never_starts_again() -> TestResult {
    let twin = HostId { node: producer(0), is_twin: true };
    let mut cluster = start_cluster(ClusterConfig { twins: vec![twin.node], ..create_config(4) })?;
    cluster.remove_fault(twin.node);
    cluster.restore_process(twin);
    assert_eq!(cluster.get_status(twin), None);
    Ok(())
}
