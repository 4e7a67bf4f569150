//! Leaders that finalize blocks, but none with a trade. Only `producer-6` includes trades, and its
//! standby is the last of the rotation.

use std::collections::BTreeMap;

use hinterland_consensus::{Decision, TimeoutReason};

use crate::support::*;

/// Each of the nine faulty leaders and standbys asks `producer-6` for no block. `intercept` sees all
/// other messages, with the time since the first heartbeat of the latest term.
fn start_censoring_cluster(
    config: ClusterConfig,
    mut intercept: impl FnMut(&Envelope, Duration) -> Option<Duration> + 'static,
) -> Cluster {
    let scripted_nodes = list_nodes(0..3, 0..6, 0..0);
    let config = ClusterConfig { scripted_nodes, ..config };
    let mut cluster = Cluster::new(config.with_fault((0..6).map(producer), Fault::Censor));
    let mut term_starts = BTreeMap::from([(Term(0), Duration::ZERO)]);
    cluster.set_interceptor(move |envelope| {
        if let Message::LeaderHeartbeat { term, .. } = envelope.message {
            term_starts.entry(*term).or_insert(envelope.now);
        }
        match envelope.message {
            _ if envelope.sender == producer(6) => Some(Duration::ZERO),
            Message::BuildRequest(_) if envelope.recipient == producer(6) => None,
            _ => intercept(&envelope, envelope.now - *term_starts.values().last()?),
        }
    });
    cluster
}

/// Requires the first trade within `limit`. Returns how long the honest standby had led by then.
#[track_caller]
fn wait_for_trade(
    name: &str,
    cluster: &mut Cluster,
    limit: Duration,
) -> Result<Duration, Violation> {
    let is_leading = |cluster: &Cluster| get_status(cluster, producer(6)).leader == producer(6);
    let has_trade = |cluster: &Cluster| !cluster.client_statistics().latencies.is_empty();
    cluster.run_until(limit, is_leading)?;
    let leading_since = cluster.now();
    assert!(!has_trade(cluster), "{name}: the attack has failed");
    assert!(cluster.run_until(limit.saturating_sub(leading_since), has_trade)?, "{name}");
    println!("{name}: first trade at {:.3?}", cluster.now());
    Ok(cluster.now() - leading_since)
}

#[test]
fn trades_wait_under_60_s_although_each_faulty_leader_uses_up_its_term() -> TestResult {
    for term_ms in [3_500, 6_500, u64::MAX] {
        let mut cluster = start_censoring_cluster(create_config(4), move |envelope, term_age| {
            let is_heartbeat = matches!(envelope.message, Message::LeaderHeartbeat { .. });
            (!is_heartbeat || term_age < Duration::from_millis(term_ms)).then_some(Duration::ZERO)
        });
        let tenure = wait_for_trade(&format!("term_ms {term_ms}"), &mut cluster, 60 * SECOND)?;
        assert!(tenure < SECOND * 3 / 2, "the honest standby has led for {tenure:?}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "no trade has settled")]
fn trades_settle_within_5_s_although_nine_leaders_omit_the_honest_producer() {
    let mut cluster = start_censoring_cluster(create_config(4), |_, _| Some(Duration::ZERO));
    cluster.run_for(MAX_FINALITY_GAP).unwrap();
    assert!(!cluster.client_statistics().latencies.is_empty(), "no trade has settled");
}

/// Attempts finalize every block. After a late handover, each term is under 1 s old at the next stall.
#[test]
fn faulty_standby_that_proposes_nothing_loses_its_turn_although_each_handover_is_late() -> TestResult
{
    for delay_ms in [0, 700] {
        let mut cluster =
            start_censoring_cluster(create_config(4), move |envelope, _| match envelope.message {
                Message::Proposal(_) => None,
                Message::Timeout(timeout) if !timeout.term.is_attempt() => {
                    Some(Duration::from_millis(delay_ms))
                }
                _ => Some(Duration::ZERO),
            });
        wait_for_trade(&format!("delay_ms {delay_ms}"), &mut cluster, 30 * SECOND)?;
    }
    Ok(())
}

/// Its predecessor falls silent so late that the stall timeout expires in the honest standby's term.
#[test]
fn honest_standby_that_inherits_a_stall_keeps_its_turn() -> TestResult {
    for silence_ms in (500..1_100).step_by(50) {
        let config = ClusterConfig { link: LinkQuality::with_delay_ms(50, 50), ..create_config(4) };
        let mut cluster = start_censoring_cluster(config, move |envelope, term_age| {
            let is_silent = envelope.sender == producer(5) && term_age.as_millis() > silence_ms;
            match envelope.message {
                Message::Proposal(_) => None,
                Message::LeaderHeartbeat { .. } if is_silent => None,
                _ => Some(Duration::ZERO),
            }
        });
        (0..3).for_each(|index| cluster.kill_process(leader(index)));
        let tenure =
            wait_for_trade(&format!("silence_ms {silence_ms}"), &mut cluster, 30 * SECOND)?;
        assert!(tenure < 3 * SECOND, "silence_ms {silence_ms}: tenure is {tenure:?}");
    }
    Ok(())
}

/// Its block misses the fallback unless the leader asks it before a mute primary has timed out.
#[test]
fn slow_producer_gets_regular_blocks_among_six_mute_ones() -> TestResult {
    let config = ClusterConfig { link: LinkQuality::with_delay_ms(50, 50), ..create_config(4) };
    let config = config.with_fault((0..6).map(producer), Fault::Mute);
    let mut cluster = start_cluster(config.with_fault([producer(6)], SLOW_BLOCKS))?;
    cluster.run_for_ms(30_000)?;
    let blocks = cluster.final_blocks().iter();
    let fallback_count = blocks.filter(|entry| entry.block.header().is_fallback()).count();
    assert_eq!(fallback_count, 0);
    Ok(())
}

#[test]
fn only_producer_complains_although_its_fallback_blocks_are_final() -> TestResult {
    let mut cluster = start_censoring_cluster(create_config(4), |_, _| Some(Duration::ZERO));
    (0..6).for_each(|index| cluster.kill_process(producer(index)));
    wait_for_trade("only fallback blocks", &mut cluster, 20 * SECOND)?;
    let is_own_fallback =
        |header: &BlockHeader| header.is_fallback() && header.producer == ProducerIndex(6);
    assert!(cluster.final_blocks()[..3].iter().all(|entry| is_own_fallback(entry.block.header())));
    Ok(())
}

/// Recurring partitions restart the honest producer's omission timeout.
#[test]
fn censoring_leaders_lose_their_terms_although_long_gaps_suppress_every_complaint() -> TestResult {
    for network_delay_ms in [50, 150] {
        let parameters = Parameters { network_delay_ms, ..Parameters::default() };
        let config = ClusterConfig { parameters, ..create_config(4) };
        let mut cluster = start_censoring_cluster(config, |_, _| Some(Duration::ZERO));
        let side = vec![validator(0).into(), validator(1).into()];
        let partition = Partition { side, is_one_way: false, detection_time: None };
        while cluster.client_statistics().latencies.is_empty() {
            assert!(cluster.now() < 120 * SECOND, "no trade has settled at {network_delay_ms} ms");
            cluster.add_partition(&partition);
            cluster.run_for_ms(5_200)?;
            cluster.heal_partitions();
            cluster.run_for_ms(1_000)?;
        }
        let complaint = Decision::Timeout(TimeoutReason::ProducerComplaint);
        assert_eq!(cluster.count_decisions(complaint), 0, "the gaps have suppressed no complaint");
    }
    Ok(())
}
