//! The simulator itself: it is deterministic, and its checks can fail.

use rayon::prelude::*;

use crate::support::*;

/// A seed that prunes or restores the network runs again without either, which gives it other faults. One
/// that scales the topology also runs with the default one.
fn check_seed(seed: u64, validator_count: Option<u16>) {
    let validators =
        validator_count.map_or(String::new(), |count| format!(" --validators {count}"));
    let check_schedule = |options, flags| {
        let command = format!("simulate{validators} --seed {seed} --trace{flags}");
        assert_eq!(run_schedule(seed, options).result, Ok(()), "replay with `{command}`");
    };
    let options = ScheduleOptions { validator_count, ..Default::default() };
    if options.scales_topology(seed) {
        check_schedule(options, "");
    }
    let options = ScheduleOptions { keeps_default_topology: true, ..options };
    check_schedule(options, " --keep-default-topology");
    if options.may_remove_blocks(seed) {
        let options = ScheduleOptions { keeps_all_blocks: true, ..options };
        check_schedule(options, " --keep-default-topology --keep-all-blocks");
    }
}

#[test]
fn random_schedules_keep_every_promise() {
    (0..200).into_par_iter().for_each(|seed| check_seed(seed, None));
}

#[test]
fn random_schedules_with_slow_blocks_keep_every_promise() {
    let options = ScheduleOptions { has_slow_blocks: true, ..Default::default() };
    (0..40).into_par_iter().for_each(|seed| {
        let command = format!("simulate --slow-blocks --seed {seed} --trace");
        assert_eq!(run_schedule(seed, options).result, Ok(()), "replay with `{command}`");
    });
}

#[test]
fn random_schedules_with_100_validators_keep_every_promise() {
    (0..4).into_par_iter().for_each(|seed| check_seed(seed, Some(100)));
}

#[test]
fn a_seed_determines_the_trace() {
    let run_seed = |seed| run_schedule(seed, ScheduleOptions::default());
    for seed in 0..10 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
    assert_ne!(run_seed(0).trace_hash, run_seed(1).trace_hash);
}

#[test]
fn trades_settle_with_real_signatures_and_a_lying_validator() -> TestResult {
    let config = ClusterConfig { uses_real_signatures: true, ..Default::default() };
    let mut cluster = start_cluster(config.with_fault([validator(0)], Fault::Invalid))?;
    cluster.kill_process(leader(0));
    cluster.run_until_converged()
}

/// Gives each side of a partition a leader, a producer and one copy of each twin.
fn run_split_cluster(validator_twins: std::ops::Range<u16>) -> TestResult {
    let twins = list_nodes(0..1, 0..0, validator_twins);
    let copies = twins.iter().map(|&node| HostId { node, is_twin: true });
    let side = copies.chain([producer(0).into(), validator(3).into()]).collect();
    let mut cluster = start_cluster(ClusterConfig { twins, ..Default::default() })?;
    cluster.add_partition(&Partition { side, detection_time: Some(SECOND), ..Default::default() });
    cluster.run_for_ms(10_000)
}

#[test]
fn f_byzantine_validators_cannot_fork_the_chain() -> TestResult {
    run_split_cluster(0..1)
}

#[test]
fn checker_reports_a_fork_with_more_than_f_byzantine_validators() {
    let result = run_split_cluster(0..2);
    assert!(matches!(result, Err(Violation::Fork { .. })), "result is {result:?}");
}

#[test]
fn checker_reports_a_gap_on_a_network_that_only_seems_timely() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.set_interceptor(|_| None);
    let result = cluster.run_for_ms(6_000);
    assert!(matches!(result, Err(Violation::FinalityGap { .. })), "result is {result:?}");
    Ok(())
}

#[test]
fn checker_reports_the_slot_of_a_fallback_block_as_missed() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.run_for_ms(1_000)?;
    cluster.set_interceptor(|Envelope { message, .. }| {
        (!matches!(message, Message::BuildRequest(_))).then_some(Duration::ZERO)
    });
    let result = cluster.run_for_ms(2_000);
    assert_eq!(result, Err(Violation::MissedSlot { slot: Slot(9) }));
    Ok(())
}

#[test]
fn checker_reports_lost_blocks_when_every_disk_is_rolled_back() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::default())?;
    cluster.run_for_ms(20_000)?;
    // After one random rollback, some disk often still has every block.
    list_nodes(0..2, 0..3, 0..4)
        .repeat(3)
        .into_iter()
        .for_each(|node| cluster.roll_back_disk(node));
    cluster.heal_cluster();
    let result = cluster.run_for_ms(6_000);
    let is_loss = matches!(result, Err(Violation::HeightDecreased { .. } | Violation::Fork { .. }));
    assert!(is_loss, "result is {result:?}");
    Ok(())
}

/// Returns a cluster whose quorum needs a validator that takes 1 s per trade, once that validator has
/// begun to replay a final block of 40 trades.
fn start_replay_overrun() -> Result<Cluster, Violation> {
    let overrunning_validators = vec![validator(3)];
    let config =
        ClusterConfig { load: NO_LOAD, overrunning_validators, ..ClusterConfig::default() };
    let mut cluster =
        start_cluster(config.with_fault([validator(3)], Fault::SlowReplay(1_500 * SECOND)))?;
    cluster.set_load(Load { interval: 100 * SECOND, trade_count: 40 });
    let has_settled = |cluster: &Cluster| cluster.client_statistics().latencies.len() == 40;
    assert!(cluster.run_until(3 * SECOND, has_settled)?);
    cluster.kill_process(validator(0));
    Ok(cluster)
}

#[test]
fn finality_gap_is_excused_only_while_a_certified_block_replays() -> TestResult {
    let mut cluster = start_replay_overrun()?;
    cluster.run_for_ms(50_000)?;
    assert!(cluster.get_longest_gap(Duration::ZERO) > 35 * SECOND);

    let mut cluster = start_replay_overrun()?;
    let started_at = cluster.now();
    cluster.set_interceptor(|_| None);
    assert!(matches!(cluster.run_for_ms(45_100), Err(Violation::FinalityGap { .. })));
    assert!(cluster.now() > started_at + 44 * SECOND);
    Ok(())
}

#[test]
fn byzantine_producer_excuses_no_fallback_block_in_the_slot_of_an_honest_one() -> TestResult {
    let mut cluster = start_cluster(create_config(4).with_fault([producer(6)], Fault::Withhold))?;
    cluster.run_for_ms(1_400)?;
    let slot = cluster.get_current_slot().next();
    assert_ne!(cluster.chain().get_producer(slot, 0), ProducerIndex(6));
    drop_manifests(&mut cluster);
    assert_eq!(cluster.run_for_ms(2_000), Err(Violation::MissedSlot { slot }));
    Ok(())
}

/// Under that standby only fallback blocks are final, so the chain falls several slots behind.
pub fn run_handback_from_wrong_clock(outage_ms: u64) -> Result<Cluster, Violation> {
    let config = ClusterConfig { leader_count: 1, ..ClusterConfig::default() };
    let mut cluster = start_cluster(config)?;
    cluster.kill_process(leader(0));
    assert!(cluster.run_until(2 * SECOND, |cluster| cluster.get_leader() != leader(0))?);
    cluster.restore_process(leader(0));
    cluster.set_clock_offset(cluster.get_leader(), 21_000);
    let handback_at = cluster.now() + 3 * SECOND + Duration::from_millis(outage_ms);
    cluster.set_interceptor(move |Envelope { now, sender, message, .. }| {
        let is_heartbeat = sender == leader(0) && matches!(message, Message::Heartbeat);
        (!is_heartbeat || now >= handback_at).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(10_000)?;
    Ok(cluster)
}

#[test]
fn leader_may_skip_the_slots_that_passed_under_a_standby_with_a_wrong_clock() -> TestResult {
    let mut skip_count = 0;
    for outage_ms in (3_000..4_300).step_by(20) {
        let cluster = run_handback_from_wrong_clock(outage_ms)?;
        let is_skip = |[parent, child]: &&[FinalBlock; 2]| {
            cluster.chain().get_leader(parent.term) == leader(0)
                && child.block.header().slot > parent.block.header().slot.next()
        };
        skip_count += cluster.final_blocks().array_windows().filter(is_skip).count();
    }
    assert!(skip_count > 0, "no handback has preceded a fallback block");
    Ok(())
}

/// Returns a cluster in epoch 1 whose removed validator and one further validator are dead.
fn start_later_epoch() -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(create_config(5))?;
    cluster.change_nodes(&[validator(4)], &[])?;
    (3..5).for_each(|index| cluster.kill_process(validator(index)));
    cluster.run_for_ms(4_000)?;
    Ok(cluster)
}

fn drop_manifests(cluster: &mut Cluster) {
    cluster.set_interceptor(|Envelope { message, .. }| {
        (!matches!(message, Message::Data(DataMessage::Manifest(_)))).then_some(Duration::ZERO)
    });
}

#[test]
fn checker_reports_a_gap_in_a_later_epoch_with_dead_validators() -> TestResult {
    let mut cluster = start_later_epoch()?;
    cluster.set_interceptor(|_| None);
    let result = cluster.run_for_ms(6_000);
    assert!(matches!(result, Err(Violation::FinalityGap { .. })), "result is {result:?}");
    Ok(())
}

#[test]
fn checker_reports_a_missed_slot_in_a_later_epoch_with_dead_validators() -> TestResult {
    let mut cluster = start_later_epoch()?;
    drop_manifests(&mut cluster);
    let result = cluster.run_for_ms(2_000);
    assert!(matches!(result, Err(Violation::MissedSlot { .. })), "result is {result:?}");
    Ok(())
}

#[test]
fn complaint_excuses_no_fallback_block_in_a_later_term_change() -> TestResult {
    let config = ClusterConfig { load: NO_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config.with_fault([producer(6)], Fault::Mute))?;
    cluster.run_for_ms(5_000)?;
    (0..4).for_each(|index| {
        cluster.inject_message(producer(6), validator(index), Message::Complaint)
    });
    cluster.run_for_ms(1_000)?;
    assert_eq!(cluster.get_leader(), producer(0));
    cluster.remove_fault(producer(6));
    cluster.run_for_ms(12_200)?;
    let old_leader = cluster.get_leader();
    cluster.set_interceptor(move |Envelope { sender, message, .. }| {
        (sender != old_leader && message.find_block_header().is_none()).then_some(Duration::ZERO)
    });
    let result = cluster.run_for_ms(1_200);
    assert!(matches!(result, Err(Violation::MissedSlot { .. })), "result is {result:?}");
    Ok(())
}

#[test]
fn checker_reports_a_missed_slot_under_a_standby_beside_other_faults_and_with_short_blocks()
-> TestResult {
    let cases = [
        (create_config(4), list_nodes(0..3, 0..0, 0..0)),
        (create_config(4), list_nodes(0..0, 0..6, 0..0)),
        (create_config(4).with_fault([leader(2)], Fault::Equivocate), vec![]),
        (create_config(4).with_fault((5..7).map(producer), Fault::Censor), vec![]),
        (ClusterConfig { block_interval_ms: 100, ..create_config(4) }, vec![]),
    ];
    for (index, (config, dead_nodes)) in cases.into_iter().enumerate() {
        let mut cluster = start_cluster(config)?;
        dead_nodes.into_iter().for_each(|node| cluster.kill_process(node));
        cluster.run_for_ms(1_400)?;
        cluster.set_interceptor(|Envelope { message, .. }| {
            message.find_block_header().is_none().then_some(Duration::ZERO)
        });
        let result = cluster.run_for_ms(2_500);
        assert!(matches!(result, Err(Violation::MissedSlot { .. })), "case {index}: {result:?}");
    }
    Ok(())
}

/// The standby of the mute `producer-0` follows `leader-0`, which seems dead, and no regular block arrives.
#[test]
fn term_of_the_only_faulty_standby_excuses_no_slot_after_that_of_a_dedicated_leader() -> TestResult
{
    let config = ClusterConfig { leader_count: 1, load: NO_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config.with_fault([producer(0)], Fault::Mute))?;
    cluster.run_for_ms(1_400)?;
    let slot = cluster.get_current_slot().next();
    cluster.set_interceptor(|Envelope { sender, message, .. }| {
        (sender != leader(0) && !matches!(message, Message::Data(_))).then_some(Duration::ZERO)
    });
    assert_eq!(cluster.run_for_ms(3_000), Err(Violation::MissedSlot { slot }));
    Ok(())
}
