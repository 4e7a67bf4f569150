//! Uneven load from the clients. The clients are the simulator's model, so these tests show what the
//! nodes do for a client that follows the rules.

use super::support::*;

const BURST_SIZE: usize = 20_000;

test_at_both_sizes!(burst_from_a_region_without_producers_uses_several_connections, FOUR_REGIONS);

/// With 0.5% loss one connection carries 2.5 Mbit/s, and would take 8 s for the burst.
fn burst_from_a_region_without_producers_uses_several_connections(size: Size) -> TestResult {
    let mut config = size.create_config();
    config.link.packet_loss_probability = 0.005;
    let mut cluster = size.start_cluster(config, 100)?;
    cluster.kill_process(producer(3));
    let log = record_streams(&mut cluster, |_| DELIVER);
    let profile = ClientProfile { region: Some(3), ..Default::default() };
    cluster.set_client_profile(cluster.get_agent_index(), profile);
    cluster.add_market(Market::new(2..18, 300));
    cluster.run_for_ms(2_000)?;
    let start = cluster.now();
    cluster.add_burst(&Market { uses_agent: true, ..Market::new(0..2, 0) }, BURST_SIZE);
    cluster.run_for_ms(5_000)?;
    let has_share =
        |&index: &u16| log.borrow().count_bytes(producer(index), start) > BURST_SIZE * 128 / 12;
    assert_eq!((0..7).filter(has_share).count(), 6);
    assert!(cluster.link_statistics().retransmission_count > 0);
    assert_p99_latency(&cluster, 4_000, |trade| trade.buyer < 2);
    assert_p99_latency(&cluster, 1_500, |trade| trade.buyer >= 2);
    assert_slots_filled(&cluster, &list_nodes(0..0, 0..7, 0..0));
    converge_in_first_term(&mut cluster)
}

/// The first burst raises the size limit, so three blocks would hold all of the second.
#[test]
fn burst_is_streamed_only_as_fast_as_blocks_execute_it() -> TestResult {
    let link = LinkQuality::with_delay_ms(0, 1);
    let mut cluster = start_cluster(ClusterConfig { link, load: NO_LOAD, ..create_config(4) })?;
    let market = Market { uses_agent: true, ..Market::new(0..2, 0) };
    cluster.add_burst(&market, 3 * BURST_SIZE);
    cluster.run_for_ms(5_050)?;
    let log = record_streams(&mut cluster, |_| DELIVER);
    cluster.add_burst(&market, 5 * BURST_SIZE);
    cluster.run_for_ms(400)?;
    let count_bytes = |index| log.borrow().count_bytes(producer(index), Duration::ZERO);
    let streamed_count = (0..7).map(count_bytes).sum::<usize>() / 128;
    assert!((10_000..45_000).contains(&streamed_count), "streamed_count is {streamed_count}");
    cluster.run_until_converged()
}

test_at_both_sizes!(load_moves_when_one_of_the_two_near_producers_is_killed, FOUR_REGIONS);

fn load_moves_when_one_of_the_two_near_producers_is_killed(size: Size) -> TestResult {
    let mut cluster = size.start_cluster(size.create_config(), 100)?;
    let log = record_streams(&mut cluster, |_| DELIVER);
    let profile = ClientProfile { region: Some(0), ..Default::default() };
    (0..16).for_each(|index| cluster.set_client_profile(index, profile.clone()));
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(3_250)?;
    let list_bytes =
        |start| [0, 1, 2, 3, 4, 5, 6].map(|i| log.borrow().count_bytes(producer(i), start));
    assert_eq!(
        list_bytes(Duration::ZERO).map(|bytes| bytes > 0),
        [true, false, false, false, true, false, false]
    );
    cluster.kill_process(producer(0));
    let killed_at = cluster.now();
    cluster.run_for_ms(5_000)?;
    let moved_bytes: usize = list_bytes(killed_at).iter().sum();
    assert!(moved_bytes > 5 * 3_000 * 2 * 120, "moved_bytes is {moved_bytes}");
    assert!(cluster.client_statistics().resend_count > 0);
    assert_slots_filled(&cluster, &[producer(0)]);
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_100, |trade| trade.created_at >= killed_at);
    Ok(())
}

test_at_both_sizes!(flood_of_one_trade_batches_causes_no_refusal_of_other_clients, TWO_REGIONS);

/// Only a refusal makes a client flush less often.
fn flood_of_one_trade_batches_causes_no_refusal_of_other_clients(size: Size) -> TestResult {
    let link = LinkQuality::with_delay_ms(0, 1);
    let config = ClusterConfig { link, region_count: 1, ..size.create_config() };
    let mut cluster = start_cluster(config)?;
    cluster.add_market(Market::new(2..PARTICIPANT_COUNT, 3_000));
    cluster.run_for_ms(4_000)?;
    let start = cluster.now();
    let profile = ClientProfile { max_batch_size: 1, max_request_count: 64, ..Default::default() };
    cluster.set_client_profile(cluster.get_agent_index(), profile);
    cluster.add_market(Market { uses_agent: true, ..Market::new(0..2, 10_000) });
    cluster.run_for_ms(4_000)?;
    converge_in_first_term(&mut cluster)?;
    assert!(cluster.final_blocks().iter().any(|entry| entry.block.batches().len() >= 5_000));
    assert_p99_latency(&cluster, 570, |trade| trade.created_at < start - SECOND);
    assert_p99_latency(&cluster, 800, |trade| trade.created_at >= start && trade.buyer >= 2);
    let refused_signers = cluster.client_statistics().overload_counts.keys();
    assert!(refused_signers.into_iter().all(|signer| signer.as_str() == "exchange"));
    Ok(())
}
