//! One of four regions is cut off at 40,000 trades/s, while its producer is sending.

use crate::support::*;

const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[0, 20, 40, 60], [20, 0, 70, 90], [40, 70, 0, 100], [60, 90, 100, 0]];
/// How much later region 0 loses each other region. The next leader's region receives the most.
const CUT_DELAYS_MS: [u64; 4] = [0, 80, 40, 0];
/// When producer 0 seals its block.
const SLOT_START_MS: u64 = 3_500;

/// Region 0 has the first leader and the first two standbys.
fn get_region(node: NodeId) -> usize {
    usize::from(if node.role == Role::Producer { node.index / 2 } else { node.index })
}

/// Requires that the next leader finalizes a block before the validators turn to the standbys.
fn check_cut(cut_ms: u64) -> TestResult {
    let link = LinkQuality::with_delay_ms(0, 1);
    let uplink_bytes_per_s = Some(50_000_000);
    let load = Load { interval: Duration::from_millis(10), trade_count: 0 };
    let mut cluster =
        Cluster::new(ClusterConfig { link, uplink_bytes_per_s, load, ..create_config(4) });
    cluster.set_interceptor(move |Envelope { now, sender, recipient, .. }| {
        let source = get_region(sender);
        let target = get_region(recipient);
        let cut_at = Duration::from_millis(cut_ms + CUT_DELAYS_MS[source.max(target)]);
        let is_cut = (source == 0) != (target == 0) && now >= cut_at;
        (!is_cut).then(|| Duration::from_millis(ROUND_TRIPS_MS[source][target] / 2))
    });
    cluster.run_for_ms(2_000)?;
    cluster.set_load(Load { trade_count: 400, ..load });
    cluster.run_for_ms(cut_ms - 2_000)?;
    let start = cluster.now() - SECOND / 2;
    cluster.run_for_ms(1_500)?;
    let gap = cluster.get_longest_gap(start);
    assert!(gap < SECOND * 5 / 4, "no block is final for {gap:?}");
    assert_eq!(get_status(&cluster, validator(3)).term, Term(1));
    Ok(())
}

#[test]
fn batches_that_reached_only_some_regions_cause_no_stall() -> TestResult {
    check_cut(SLOT_START_MS - 100)
}

#[test]
fn block_that_reached_only_some_regions_causes_no_stall() -> TestResult {
    check_cut(SLOT_START_MS + 10)
}
