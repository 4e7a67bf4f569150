//! Links that are slow or full.

use std::ops::Range;

use rayon::prelude::*;

use super::support::*;

#[track_caller]
fn assert_few_copies(cluster: &Cluster, nodes: &[NodeId]) {
    let compute_copies = |&node| {
        let counters = get_statistics(cluster, node).counters;
        1.0 + counters.duplicate_chunk_count as f64 / counters.received_chunk_count as f64
    };
    let copy_count = nodes.iter().map(compute_copies).fold(0.0, f64::max);
    println!("{copy_count:.2} copies");
    assert!(copy_count <= 1.2, "a node has received {copy_count:.2} copies of each chunk");
}

test_at_both_sizes!(slow_forwarding_causes_few_repairs, TWO_FULL_GROUPS);

/// At 20 Mbit/s a relay takes 130 ms to send a full chunk to its group.
fn slow_forwarding_causes_few_repairs(size: Size) -> TestResult {
    let mut cluster = size.start_cluster(size.create_config(), 20)?;
    let initial_delay = get_statistics(&cluster, validator(0)).repair_delay;
    pin_clients(&mut cluster, 0..2, 0..2);
    cluster.add_market(Market::new(0..2, 3_000));
    cluster.run_for_ms(8_000)?;
    let validators = size.list_validators();
    assert!(
        validators
            .iter()
            .any(|&node| get_statistics(&cluster, node).repair_delay > 2 * initial_delay)
    );
    assert_few_copies(&cluster, &validators);
    converge_in_first_term(&mut cluster)
}

test_at_both_sizes!(relays_that_deceive_the_second_relay_cost_little_latency, TWO_FULL_GROUPS);

/// Eight members of each group forward only to the second relay, which therefore announces nothing.
fn relays_that_deceive_the_second_relay_cost_little_latency(size: Size) -> TestResult {
    let faulty = list_nodes(0..0, 0..0, 0..8 * size.region_count);
    let config = ClusterConfig { scripted_nodes: faulty.clone(), ..size.create_config() };
    let mut cluster = size.start_cluster(config, 100)?;
    let honest = size.list_validators().split_off(faulty.len());
    let mut second_relays = BTreeSet::new();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| match message {
        Message::Data(DataMessage::Chunk(chunk, RelayDuty::Announce)) => {
            second_relays.insert((chunk.id(), recipient));
            DELIVER
        }
        Message::Data(DataMessage::Chunk(chunk, _)) if faulty.contains(&sender) => {
            DELIVER.filter(|_| second_relays.contains(&(chunk.id(), recipient)))
        }
        Message::Data(DataMessage::Announcement(_)) if faulty.contains(&sender) => None,
        _ => DELIVER,
    });
    cluster.add_market(Market::new(0..16, 3_000));
    cluster.run_for_ms(6_000)?;
    let received_count = sum_counters(&cluster, &honest, |c| c.received_chunk_count);
    assert!(sum_counters(&cluster, &honest, |c| c.chunk_request_count) > received_count / 5);
    assert_few_copies(&cluster, &honest);
    converge_in_first_term(&mut cluster)?;
    assert_p99_latency(&cluster, 1_200, |_| true);
    Ok(())
}

/// Returns the trades per second that the clients of each producer have settled in `seconds`.
fn compute_rates(cluster: &Cluster, seconds: Range<u32>) -> [f64; 7] {
    let period = seconds.start * SECOND..seconds.end * SECOND;
    let mut rates = [0.0; 7];
    for trade in cluster.trade_records() {
        if trade.settled_at.is_some_and(|settled_at| period.contains(&settled_at)) {
            rates[usize::from(trade.buyer / 2)] += 1.0 / seconds.len() as f64;
        }
    }
    rates
}

/// Asserts the shares from 10 s after `start_s` until 20 s, and the goodput from 2 s.
#[track_caller]
fn assert_fair_and_steady(cluster: &Cluster, start_s: u32) -> f64 {
    let compute_goodput = |first_s, last_s| {
        compute_rates(cluster, start_s + first_s..start_s + last_s).iter().sum::<f64>()
    };
    let peak = (2..=16).map(|first_s| compute_goodput(first_s, first_s + 4)).fold(0.0, f64::max);
    let goodput = compute_goodput(2, 20);
    let rates = compute_rates(cluster, start_s + 10..start_s + 20);
    let summary =
        format!("from {start_s} s: goodput {goodput:.0}, peak {peak:.0}, rates {rates:.0?}");
    println!("{summary}");
    let equal_share = rates.iter().sum::<f64>() / 7.0;
    assert!(rates.iter().all(|rate| (rate / equal_share - 1.0).abs() <= 0.2), "{summary}");
    assert!(goodput >= 0.85 * peak, "{summary}");
    goodput
}

/// Returns a cluster at 7 s, whose links carry about 12,000 trades/s. One producer has saturated them
/// for 4 s, and six more start at five times that rate.
fn start_saturated_cluster(size: Size, config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = size.start_cluster(config, 40)?;
    let start_producer = |cluster: &mut Cluster, index: u16, trades_per_s| {
        let region = Some(index % size.region_count);
        let producers = Some(vec![ProducerIndex(index)]);
        let profile = ClientProfile { region, producers, ..Default::default() };
        let participants = 2 * index..2 * index + 2;
        participants.clone().for_each(|index| cluster.set_client_profile(index, profile.clone()));
        cluster.add_market(Market::new(participants, trades_per_s));
    };
    start_producer(&mut cluster, 0, 20_000);
    cluster.run_for_ms(4_000)?;
    (1..7).for_each(|index| start_producer(&mut cluster, index, 10_000));
    Ok(cluster)
}

test_at_both_sizes!(saturated_links_delay_trades_and_not_blocks, TWO_REGIONS);

fn saturated_links_delay_trades_and_not_blocks(size: Size) -> TestResult {
    let mut cluster = start_saturated_cluster(size, size.create_config())?;
    cluster.run_for_ms(12_000)?;
    assert_eq!(cluster.client_statistics().overload_counts.len(), 14);
    let is_timely = |entry: &&FinalBlock| {
        let header = entry.block.header();
        header.confirmation_count > 0
            && entry.finalized_at < milliseconds(500 * header.slot.0 + 750)
    };
    let timely_count = cluster.final_blocks().iter().rev().take(20).filter(is_timely).count();
    assert!(timely_count >= 16, "{timely_count} of 20 blocks were final within 750 ms");
    assert_first_term(&cluster);
    Ok(())
}

test_at_both_sizes!(
    saturated_streams_get_equal_shares_without_a_loss_of_goodput,
    TWO_REGIONS,
    long_full_size
);

fn saturated_streams_get_equal_shares_without_a_loss_of_goodput(size: Size) -> TestResult {
    run_saturated_streams(size, size.create_config())
}

#[test]
fn saturated_streams_of_unnumbered_batches_have_the_same_limits() -> TestResult {
    let config = ClusterConfig { numbers_batches: false, ..TWO_REGIONS.create_config() };
    run_saturated_streams(TWO_REGIONS, config)
}

/// After 20 s the links are halved.
fn run_saturated_streams(size: Size, config: ClusterConfig) -> TestResult {
    let mut cluster = start_saturated_cluster(size, config)?;
    let single_goodput = compute_rates(&cluster, 5..7)[0];
    cluster.run_for_ms(20_000)?;
    size.set_bandwidth(&mut cluster, 20);
    cluster.run_for_ms(20_000)?;
    assert_first_term(&cluster);
    let gap = cluster.get_longest_gap(3 * SECOND);
    println!("one producer: {single_goodput:.0}, gap {gap:?}");
    assert_eq!(cluster.client_statistics().overload_counts.len(), 14);
    let [goodput, halved_goodput] =
        [7, 27].map(|start_s| assert_fair_and_steady(&cluster, start_s));
    assert!(goodput >= 0.85 * single_goodput && halved_goodput >= 0.85 * goodput / 2.0);
    assert!(gap < MAX_FINALITY_GAP, "gap is {gap:?}");
    Ok(())
}

#[test]
fn seven_saturated_streams_keep_their_goodput_on_links_of_10_mbit_per_s() -> TestResult {
    run_slow_links(TWO_REGIONS.create_config())
}

/// Runs `run_scenario` on the seeds 1 to `last_seed`, at most four at once, and stops at a failure.
fn run_on_further_seeds(
    last_seed: u64,
    run_scenario: impl Fn(ClusterConfig) -> TestResult + Sync,
) -> TestResult {
    let configs = Vec::from_iter(
        (1..=last_seed).map(|seed| ClusterConfig { seed, ..TWO_REGIONS.create_config() }),
    );
    configs.chunks(4).try_for_each(|chunk| chunk.par_iter().cloned().try_for_each(&run_scenario))
}

#[test]
#[ignore = "takes about a minute"]
fn links_of_10_mbit_per_s_keep_their_goodput_and_their_leader_on_12_seeds() -> TestResult {
    run_on_further_seeds(12, run_slow_links)
}

#[test]
fn saturated_streams_of_unnumbered_batches_have_the_same_limits_on_4_further_seeds() -> TestResult {
    run_on_further_seeds(4, |config| {
        run_saturated_streams(TWO_REGIONS, ClusterConfig { numbers_batches: false, ..config })
    })
}

fn run_slow_links(config: ClusterConfig) -> TestResult {
    let mut cluster = start_saturated_cluster(TWO_REGIONS, config)?;
    TWO_REGIONS.set_bandwidth(&mut cluster, 20);
    cluster.run_for_ms(4_000)?;
    TWO_REGIONS.set_bandwidth(&mut cluster, 10);
    cluster.run_for_ms(20_000)?;
    assert_first_term(&cluster);
    let goodput: f64 = compute_rates(&cluster, 13..31).iter().sum();
    println!("goodput {goodput:.0}");
    assert!(goodput >= 0.85 * 12_000.0 / 4.0, "goodput is {goodput:.0} trades/s");
    Ok(())
}

/// Returns the confirmations of all final blocks, and how many of them wait for their counterparts.
fn count_confirmations(cluster: &Cluster) -> (i64, i64) {
    let headers = || cluster.final_blocks().iter().map(|entry| entry.block.header());
    let confirmation_count: i64 =
        headers().map(|header| i64::from(header.confirmation_count)).sum();
    let trade_count: i64 = headers().map(|header| i64::from(header.trade_count)).sum();
    (confirmation_count, confirmation_count - 2 * trade_count)
}

test_at_both_sizes!(
    zipf_overload_bounds_pending_confirmations_and_spares_small_signers,
    TWO_REGIONS,
    long_full_size
);

fn zipf_overload_bounds_pending_confirmations_and_spares_small_signers(size: Size) -> TestResult {
    run_zipf_overload(size, size.create_config())
}

#[test]
fn zipf_overload_of_unnumbered_batches_has_the_same_limits() -> TestResult {
    let config = ClusterConfig { numbers_batches: false, ..TWO_REGIONS.create_config() };
    run_zipf_overload(TWO_REGIONS, config)
}

/// The links carry about 12,000 of the 30,000 trades/s. Participants 40 to 47 trade a little with each
/// other, and `producer-0` streams forged batches in the name of the first.
fn run_zipf_overload(size: Size, config: ClusterConfig) -> TestResult {
    let config = ClusterConfig { scripted_nodes: vec![producer(0)], ..config };
    let mut cluster = size.start_cluster(config, 40)?;
    let log = record_streams(&mut cluster, |_| DELIVER);
    let recipients = size.list_all_nodes();
    let mut stream = ScriptedStream::new(ProducerIndex(0), 0);
    cluster.add_market(Market::new(0..40, 30_000));
    cluster.add_market(Market::new(40..48, 100));
    let mut samples = Vec::new();
    for step in 0..=450 {
        inject_status(&mut cluster, &stream, &recipients);
        let forged = forge_batch(&cluster, 40, &step.to_string());
        inject_run(&mut cluster, &mut stream, forged, (&recipients, RelayDuty::None));
        cluster.run_for_ms(100)?;
        samples.extend((step % 50 == 0).then(|| count_confirmations(&cluster)));
    }
    println!(
        "(confirmations, pending) every 5 s: {samples:?}, gap {:?}",
        cluster.get_longest_gap(3 * SECOND)
    );
    let streams = log.borrow().list_producers(get_utility_name(0), 13 * SECOND);
    assert_eq!(streams.len(), 7, "the producers that stream the largest signer's batches");
    let overload_counts = &cluster.client_statistics().overload_counts;
    assert!(overload_counts.contains_key(&get_utility_name(0)));
    assert!((40..48).all(|index| !overload_counts.contains_key(&get_utility_name(index))));
    assert!(iter_final_batches(&cluster).all(|batch| batch.signature() != Signature::ZERO));
    assert!(cluster.get_longest_gap(3 * SECOND) <= 2 * SECOND);
    let confirmation_count = samples[9].0 - samples[6].0;
    let growth = samples[9].1 - samples[6].1;
    assert!(
        growth < confirmation_count / 20,
        "{growth} of the last {confirmation_count} confirmations are pending"
    );
    assert_p99_latency(&cluster, 1_500, |trade| trade.buyer >= 40);
    assert_first_term(&cluster);
    Ok(())
}

test_at_both_sizes!(flood_does_not_throttle_a_signer_whose_counterparty_withholds, TWO_REGIONS);

/// An agent saturates the links. Participant 9 confirms 500 trades/s that participant 10 never confirms,
/// and also trades with participant 8.
fn flood_does_not_throttle_a_signer_whose_counterparty_withholds(size: Size) -> TestResult {
    let mut cluster = size.start_cluster(size.create_config(), 40)?;
    cluster.add_market(Market { uses_agent: true, ..Market::new(0..2, 40_000) });
    cluster.add_market(Market::new(8..10, 200));
    for step in 0..150 {
        let batch = create_batch(&cluster, 9, &step.to_string(), 50);
        cluster.submit_batch(ProducerIndex(step % 7), batch);
        cluster.run_for_ms(100)?;
    }
    let refused_signers = cluster.client_statistics().overload_counts.keys();
    assert_eq!(Vec::from_iter(refused_signers.map(Name::as_str)), ["exchange"]);
    assert_p99_latency(&cluster, 1_500, |trade| trade.buyer >= 8 && trade.created_at > 6 * SECOND);
    assert_first_term(&cluster);
    Ok(())
}
