//! Overloads of one-core validators that last until every client has a backlog of full batches.

use super::{Benchmark, WARM_UP_S};
use crate::measure::limits::Limit::*;
use crate::measure::side_load::SideLoad;
use crate::network::Profile::Loopback;

const DURATION_S: u32 = 40;
const WITHHELD_RATE: u32 = 500;
/// The names of the benchmarks with Zipf's distribution, a hub, bursts and a counterparty that withholds.
type Names = [&'static str; 4];

pub(super) fn list_long_overload_benchmarks(base: &Benchmark) -> Vec<Benchmark> {
    let base = base.clone().with_pinned_validators(1);
    let few_members = ["backlog", "backlog-hub", "backlog-bursts", "backlog-withheld"];
    let many_members = [
        "members-backlog",
        "members-backlog-hub",
        "members-backlog-bursts",
        "members-backlog-withheld",
    ];
    [
        list_variants(&base.with_overload(600_000, DURATION_S), few_members, 360_000),
        list_variants(
            &base.with_members().with_overload(300_000, DURATION_S),
            many_members,
            100_000,
        ),
    ]
    .concat()
}

fn list_variants(base: &Benchmark, names: Names, min_rate: u32) -> Vec<Benchmark> {
    let [zipf, hub, bursts, withheld] = names;
    let limits = [MinTradesPerSecond(min_rate), NoQuotaExceeded];
    let create_variant = |name, pattern| {
        let mut benchmark = base.create_variant(name, Loopback, &limits);
        benchmark.options.bench_arguments.push(format!("--pattern={pattern}"));
        benchmark
    };
    let load =
        SideLoad::Withheld { rate: WITHHELD_RATE, duration_s: DURATION_S, warm_up_s: WARM_UP_S };
    let withheld_limits = [&limits[..], &[SideMaxLatency(5_000)]].concat();
    vec![
        create_variant(zipf, "zipf"),
        create_variant(hub, "hub"),
        create_variant(bursts, "bursts"),
        base.clone().with_side_load(load).create_variant(withheld, Loopback, &withheld_limits),
    ]
}
