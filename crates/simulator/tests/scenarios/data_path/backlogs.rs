//! More two-sided trades than the validators can replay, from the product's client core.

use std::ops::Range;

use super::support::*;

/// A block may hold just under 5,000 trades. In whole batches, an agent therefore settles at this rate.
const PEAK_RATE: u32 = 8_000;
const REPLAY_TIME_PER_1500: Duration = milliseconds(120);
/// Without pacing, an overload exceeds this quota within seconds.
const PENDING_QUOTA: u32 = 100_000;
/// The participants after those of the overloading market, which trade only among themselves.
const BYSTANDER_COUNT: u16 = 4;

/// Returns a cluster at 3 s.
fn start_slow_cluster(market_size: u16) -> Result<Cluster, Violation> {
    let config = ClusterConfig {
        producer_count: 7,
        participant_count: market_size + BYSTANDER_COUNT,
        parameters: Parameters { pending_quota: PENDING_QUOTA, ..Default::default() },
        uses_client_core: market_size <= 100,
        load: NO_LOAD,
        ..Size { validator_count: 4, region_count: 1 }.create_config()
    };
    start_cluster(config.with_fault((0..4).map(validator), Fault::SlowReplay(REPLAY_TIME_PER_1500)))
}

fn create_market(participants: Range<u16>, trades_per_s: u32) -> Market {
    Market { trade_id_length: 36, ..Market::new(participants, trades_per_s) }
}

/// Asserts that trades have settled at `PEAK_RATE` in the last `duration_s`, and that the confirmations
/// without a result have never exceeded 60% of `PENDING_QUOTA`.
#[track_caller]
fn assert_peak_goodput(cluster: &Cluster, duration_s: u32) {
    let start = cluster.now() - duration_s * SECOND;
    let is_recent = |trade: &&TradeRecord| trade.settled_at.is_some_and(|at| at >= start);
    let goodput = cluster.trade_records().iter().filter(is_recent).count() as u32 / duration_s;
    let mut pending_count = 0;
    let mut max_pending_count = 0;
    for header in cluster.final_blocks().iter().map(|entry| entry.block.header()) {
        pending_count += i64::from(header.confirmation_count) - 2 * i64::from(header.trade_count);
        max_pending_count = max_pending_count.max(pending_count);
    }
    println!("goodput {goodput}, max_pending_count {max_pending_count}");
    assert!(goodput >= PEAK_RATE, "goodput is {goodput} trades/s");
    assert!(
        max_pending_count < i64::from(PENDING_QUOTA) * 6 / 10,
        "{max_pending_count} are pending"
    );
}

fn run_overload(market: Market) -> TestResult {
    let market_size = market.participants.end;
    let mut cluster = start_slow_cluster(market_size)?;
    cluster.add_market(market);
    cluster.add_market(create_market(market_size..market_size + BYSTANDER_COUNT, 20));
    cluster.run_for_ms(16_000)?;
    assert_peak_goodput(&cluster, 12);
    assert_p99_latency(&cluster, 1_500, |trade| {
        trade.buyer >= market_size && trade.created_at > 8 * SECOND
    });
    assert_first_term(&cluster);
    Ok(())
}

#[test]
fn fivefold_overload_settles_at_the_peak_rate() -> TestResult {
    run_overload(create_market(0..40, 5 * PEAK_RATE))
}

#[test]
fn overload_of_200_members_settles_at_the_peak_rate() -> TestResult {
    run_overload(create_market(0..200, 3 * PEAK_RATE))
}

/// With this exponent, participant 0 is a party to 60% of the trades.
#[test]
fn overload_with_one_party_to_most_trades_settles_at_the_peak_rate() -> TestResult {
    run_overload(Market { zipf_exponent: 1.3, ..create_market(0..40, 3 * PEAK_RATE) })
}

#[test]
fn bursts_of_5000_trades_settle_at_the_peak_rate() -> TestResult {
    let mut cluster = start_slow_cluster(40)?;
    cluster.add_market(create_market(0..40, PEAK_RATE));
    for index in 0..32 {
        cluster.add_burst(&create_market(index % 39..index % 39 + 2, 0), 5_000);
        cluster.run_for_ms(500)?;
    }
    assert_peak_goodput(&cluster, 12);
    Ok(())
}

#[test]
fn backlog_of_a_pause_drains_at_the_peak_rate() -> TestResult {
    let mut cluster = start_slow_cluster(40)?;
    cluster.add_market(create_market(0..40, 7_000));
    cluster.run_for_ms(4_000)?;
    [0, 1].map(validator).into_iter().for_each(|node| cluster.pause_process(node));
    cluster.run_for_ms(4_000)?;
    cluster.heal_cluster();
    cluster.run_for_ms(8_000)?;
    assert_peak_goodput(&cluster, 6);
    cluster.run_for_ms(7_000)?;
    let recovered_at = cluster.now();
    cluster.run_for_ms(2_000)?;
    cluster.run_until_converged()?;
    assert_p99_latency(&cluster, 1_500, |trade| trade.created_at >= recovered_at);
    Ok(())
}

/// Participant 0 is the furthest behind. It never confirms the 350 trades/s of participant 40, which is within
/// an equal share and also trades with participant 41.
#[test]
fn counterparty_that_withholds_in_an_overload_delays_nobody_else() -> TestResult {
    let mut cluster = start_slow_cluster(40)?;
    cluster.add_market(create_market(0..40, 2 * PEAK_RATE));
    cluster.add_market(create_market(40..42, 20));
    let mut one_sided = BTreeMap::new();
    for step in 0..150 {
        let create_trade =
            |index| cluster.fixture().create_trade(&format!("{step}-{index}"), 40, 0);
        let trades = (0..35).map(create_trade).collect();
        let content = BatchContent { trades, ..create_content(&cluster, 40, "", 0) };
        let batch = sign_content(&cluster, content);
        one_sided.insert(batch.id(), cluster.now());
        cluster.submit_batch(ProducerIndex(step % 7), batch);
        cluster.run_for_ms(100)?;
    }
    cluster.run_for_ms(3_000)?;
    for entry in cluster.final_blocks() {
        for sent_at in entry.block.batches().iter().filter_map(|b| one_sided.remove(&b.id())) {
            let delay = entry.finalized_at - sent_at;
            assert!(delay < 5 * SECOND, "a batch became pending after {delay:?}");
        }
    }
    assert_eq!(one_sided.len(), 0, "one-sided batches are not final");
    assert_p99_latency(&cluster, 2_000, |trade| trade.buyer >= 40 && trade.created_at > 8 * SECOND);
    Ok(())
}
