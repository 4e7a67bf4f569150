//! Networks in which validators relay the producers' batches.

use crate::support::*;

/// 40 validators in 4 groups, with uplinks that carry about 30 copies of 3,000 trades/s.
fn create_relay_config() -> ClusterConfig {
    let uplink_bytes_per_s = Some(3_500_000);
    ClusterConfig { region_count: 4, uplink_bytes_per_s, load: FULL_LOAD, ..create_config(40) }
}

#[test]
fn egress_of_the_producers_hardly_grows_with_the_validator_count() -> TestResult {
    let measure_egress = |validator_count| {
        let cluster = start_cluster(ClusterConfig { validator_count, ..create_relay_config() })?;
        Ok((0..7).map(|index| cluster.get_sent_bytes(producer(index))).sum::<u64>())
    };
    let (small_bytes, large_bytes) = (measure_egress(8)?, measure_egress(64)?);
    assert!(
        large_bytes < 2 * small_bytes,
        "egress grows from {small_bytes} to {large_bytes} bytes"
    );
    Ok(())
}

#[test]
fn every_slot_has_its_primarys_block_when_f_relays_are_faulty() -> TestResult {
    for fault in [Fault::Mute, Fault::Invalid, Fault::Equivocate] {
        let mut cluster =
            start_cluster(create_relay_config().with_fault((0..13).map(validator), fault))?;
        cluster.run_for_ms(3_000)?;
        assert_slots_filled(&cluster, &[]);
        assert!((0..7).all(|index| cluster.get_evidence(producer(index)).is_none()));
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// The faulty validators vote in every other second, so that the producers select them. In the
/// seconds between, a quorum needs every honest validator.
#[test]
fn relays_that_vote_and_forward_nothing_cost_no_slot() -> TestResult {
    let faulty = list_nodes(0..0, 0..0, 0..13);
    let config = ClusterConfig { scripted_nodes: faulty.clone(), ..create_relay_config() };
    let mut cluster = start_cluster(config)?;
    let request_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let shared_count = request_count.clone();
    cluster.set_interceptor(move |Envelope { now, sender, message, .. }| match message {
        Message::Data(DataMessage::Request(_)) => {
            shared_count.update(|count| count + 1);
            Some(Duration::ZERO)
        }
        Message::Vote(_) if now.as_secs() % 2 == 0 => Some(Duration::ZERO),
        _ => (!faulty.contains(&sender)).then_some(Duration::ZERO),
    });
    cluster.run_for_ms(6_000)?;
    assert!(request_count.get() > 0);
    assert_slots_filled(&cluster, &[]);
    cluster.run_until_converged()
}

#[test]
fn backlog_is_settled_within_5_s_of_a_restart_of_every_node_under_load() -> TestResult {
    let mut cluster = start_cluster(create_relay_config())?;
    list_nodes(0..3, 0..7, 0..40).into_iter().for_each(|node| cluster.cut_power(node));
    cluster.run_for_ms(6_000)?;
    cluster.heal_cluster();
    cluster.run_for_ms(5_000)?;
    let statistics = cluster.client_statistics();
    let unsettled_count = statistics.trade_count - statistics.latencies.len();
    assert!(unsettled_count < 3_000, "{unsettled_count} trades are unsettled");
    cluster.run_until_converged()
}
