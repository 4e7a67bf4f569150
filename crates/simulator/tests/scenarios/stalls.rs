//! Slow producers, and the fallback blocks with which a leader averts a stall.

use crate::support::*;

/// 10,000 trades/s.
const HIGH_LOAD: Load = Load { trade_count: 200, ..FULL_LOAD };

/// Starts a cluster with `HIGH_LOAD` in which six producers send data to producer-6 alone.
fn start_with_withheld_streams(config: ClusterConfig) -> Result<Cluster, Violation> {
    let config = ClusterConfig { load: HIGH_LOAD, ..config };
    let faulty = (0..6).map(producer);
    // The fault only tells the checker which nodes the interceptor makes faulty.
    let mut cluster = start_cluster(config.with_fault(faulty, Fault::Slow(Duration::ZERO)))?;
    cluster.set_interceptor(|Envelope { sender, recipient, message, .. }| {
        let is_withheld = sender.role == Role::Producer
            && ![sender, recipient].contains(&producer(6))
            && carries_data(message);
        (!is_withheld).then_some(Duration::ZERO)
    });
    Ok(cluster)
}

/// Every other node has to fetch the batches of its first block, which is therefore late.
#[test]
fn only_honest_producer_keeps_its_slots_although_the_others_stream_to_it_alone() -> TestResult {
    let link = LinkQuality::with_delay_ms(0, 2);
    let mut cluster = start_with_withheld_streams(ClusterConfig { link, ..create_config(4) })?;
    cluster.run_for_ms(22_000)?;
    let mut slots = list_irregular_slots(&cluster);
    slots.retain(|&(slot, _)| cluster.chain().get_producer(slot, 0) == ProducerIndex(6));
    assert_eq!(slots, []);
    Ok(())
}

/// Its standby is too slow for P5, so the dedicated leader has to avert every stall. With a delay of
/// 2 ms, its blocks are in time only once the size limit has fallen.
#[test]
fn most_trades_settle_through_a_slow_producer_to_which_the_others_stream_alone() -> TestResult {
    for (seed, delay_ms) in [(0, 45), (6, 2)] {
        let link = LinkQuality::with_delay_ms(0, delay_ms);
        let config = ClusterConfig { seed, link, ..create_config(4) };
        let mut cluster =
            start_with_withheld_streams(config.with_fault([producer(6)], SLOW_BLOCKS))?;
        cluster.run_for_ms(30_000)?;
        assert_steady_progress(&cluster);
    }
    Ok(())
}

/// The leader could replay six large invalid blocks in every slot, and never get to the valid one.
#[test]
fn most_trades_settle_through_a_slow_producer_while_the_others_send_invalid_blocks() -> TestResult {
    let link = LinkQuality::with_delay_ms(50, 50);
    let config = ClusterConfig { link, load: HIGH_LOAD, ..create_config(4) };
    let config = config.with_fault([0, 1, 2, 3, 4, 6].map(producer), Fault::Invalid);
    let mut cluster = start_cluster(config.with_fault([producer(5)], SLOW_BLOCKS))?;
    cluster.run_for_ms(30_000)?;
    assert_steady_progress(&cluster);
    Ok(())
}

/// Asserts that 90% of 33 s of `HIGH_LOAD` has settled, with no stall.
#[track_caller]
fn assert_steady_progress(cluster: &Cluster) {
    let headers = cluster.final_blocks().iter().map(|entry| entry.block.header());
    let trade_count: u32 = headers.map(|header| header.trade_count).sum();
    assert!(trade_count > 33 * 9_000, "trade_count is {trade_count}");
    let gap = cluster.get_longest_gap(Duration::ZERO);
    assert!(gap < SECOND * 3 / 2, "gap is {gap:?}");
}

/// The validators cannot fetch that block, and the leader does not know that in advance.
#[test]
fn leader_keeps_its_term_when_a_large_proposed_block_gets_no_votes() -> TestResult {
    let config = ClusterConfig { load: HIGH_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config)?;
    cluster.allow_missed_slot(Slot(8));
    cluster.set_interceptor(|Envelope { recipient, message, .. }| {
        let Some(header) = message.find_block_header() else { return Some(Duration::ZERO) };
        (header.slot != Slot(8) || recipient.role != Role::Validator).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(5_000)?;
    let mut headers = cluster.final_blocks().iter().map(|entry| entry.block.header());
    assert!(headers.any(|header| header.slot == Slot(8) && header.is_fallback()));
    assert_eq!(list_irregular_slots(&cluster), [(Slot(8), None)]);
    assert_eq!(get_status(&cluster, validator(0)).term, Term(0));
    cluster.run_until_converged()
}

/// Their standbys need 450 ms per certificate too.
#[test]
fn stall_ends_although_every_standby_is_slow() -> TestResult {
    for has_earlier_terms in [false, true] {
        let config = create_config(4).with_fault((0..7).map(producer), SLOW_BLOCKS);
        let mut cluster = start_cluster(config)?;
        // The stall then starts with another standby. The paused validators also miss a final block.
        if has_earlier_terms {
            (0..3).for_each(|index| cluster.kill_process(leader(index)));
            cluster.run_for_ms(500)?;
            cluster.heal_cluster();
            cluster.run_for_ms(12_000)?;
        }
        (0..2).for_each(|index| cluster.pause_process(validator(index)));
        cluster.run_for_ms(1_600)?;
        let height = cluster.get_final_height();
        cluster.heal_cluster();
        cluster.run_for_ms(4_000)?;
        assert!(cluster.get_final_height() > height, "has_earlier_terms is {has_earlier_terms}");
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// The validators acknowledge six streams that the honest producer does not know, before its own.
#[test]
fn trades_settle_through_the_only_honest_producer_although_no_other_talks_to_it() -> TestResult {
    let config = ClusterConfig { load: FULL_LOAD, ..create_config(4) };
    let mut cluster = Cluster::new(config.with_fault((0..6).map(producer), Fault::Censor));
    cluster.set_interceptor(|Envelope { sender, recipient, .. }| {
        let is_between_producers = [sender.role, recipient.role] == [Role::Producer; 2];
        (!is_between_producers || sender == recipient).then_some(Duration::ZERO)
    });
    cluster.run_for(10 * SECOND)?;
    cluster.set_load(NO_LOAD);
    let count_unsettled = |cluster: &Cluster| {
        let statistics = cluster.client_statistics();
        statistics.trade_count - statistics.latencies.len()
    };
    cluster.run_until(30 * SECOND, |cluster| count_unsettled(cluster) == 0)?;
    assert_eq!(count_unsettled(&cluster), 0);
    Ok(())
}
