//! The measurements that have limits. `docs/internals/benchmarking.md` describes each of them.

mod capacity;
mod long_overloads;

use std::fmt;
use std::time::Duration;

use hinterland_devnet::Fault;
use hinterland_types::Role;

use super::event::{Action, Event, NodeAction};
use super::limits::Limit::{self, *};
use super::side_load::{SideLoad, format_load};
use super::{MeasureOptions, Measurement};
use crate::network::Profile::{self, Loopback, OneSite, Ordinary, Poor};
use crate::scenario::{Nodes, list_nodes};
use crate::workload::LoadPhase;

const BASE_RATE: u32 = 3_000;
const HIGH_RATE: u32 = 30_000;
const WARM_UP_S: u32 = 4;
/// A kill or a burst precedes the end of the load by this much, and only that time is measured.
const FAULT_WINDOW_S: u32 = 10;
const ISOLATION_S: u32 = 15;
const CATCH_UP_S: u32 = 20;

#[derive(Clone)]
pub struct Benchmark {
    pub name: &'static str,
    pub options: MeasureOptions,
    limits: Vec<Limit>,
    /// Whether the run ends with its load, so that the backlog has no results.
    is_overload: bool,
}

impl Benchmark {
    pub fn list_misses(&self, measurement: &Measurement) -> Vec<String> {
        self.limits.iter().filter_map(|limit| limit.find_miss(measurement)).collect()
    }

    pub fn list_failures(&self, measurement: &Measurement) -> Vec<String> {
        let Measurement { missing_count, trade_count, exited_nodes, .. } = measurement;
        let backlog_failure = format!("{missing_count} of {trade_count} trades have no result");
        let mut failures = measurement.failures.clone();
        failures.retain(|failure| !(self.is_overload && *failure == backlog_failure));
        failures.extend(exited_nodes.iter().map(|node| format!("{node} has exited")));
        failures
    }

    fn create_variant(&self, name: &'static str, profile: Profile, limits: &[Limit]) -> Self {
        let options = MeasureOptions { profile, ..self.options.clone() };
        Self { name, options, limits: limits.into(), is_overload: self.is_overload }
    }

    fn with_load(&self, rate: u32, duration_s: u32, warm_up_s: u32) -> Self {
        let bench_arguments =
            format_load(rate, duration_s, warm_up_s).split(' ').map(String::from).collect();
        Self { options: MeasureOptions { bench_arguments, ..self.options.clone() }, ..self.clone() }
    }

    fn with_overload(&self, rate: u32, duration_s: u32) -> Self {
        let mut benchmark = self.with_load(rate, duration_s, 0);
        benchmark.options.bench_arguments.push("--drain-timeout-s=1".into());
        Self { is_overload: true, ..benchmark }
    }

    fn with_event(mut self, offset_s: u32, action: Action) -> Self {
        self.options.events.push(Event { offset: Duration::from_secs(offset_s.into()), action });
        self
    }

    fn with_fault(mut self, nodes: Nodes, fault: Fault) -> Self {
        self.options.faults.extend(nodes.into_iter().map(|node| (node, fault)));
        self
    }

    fn with_side_load(mut self, load: SideLoad) -> Self {
        self.options.devnet.participant_count =
            self.options.devnet.participant_count.saturating_add(2);
        self.options.side_load = Some(load);
        self
    }
}

impl fmt::Display for Benchmark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, options, limits, .. } = self;
        let format_phase =
            |phase: &LoadPhase| format!("{}/s for {} s, ", phase.rate, phase.duration_s);
        write!(
            formatter,
            "{name:26} {:9} {}{} {limits:?}",
            options.profile.to_string(),
            String::from_iter(options.load_phases.iter().map(format_phase)),
            options.bench_arguments.join(" ")
        )
    }
}

pub fn list_benchmarks(
    options: &MeasureOptions,
    peak_rate: u32,
    duration_s: u32,
) -> Vec<Benchmark> {
    let base =
        Benchmark { name: "", options: options.clone(), limits: Vec::new(), is_overload: false };
    [
        list_steady_benchmarks(&base, peak_rate, duration_s),
        list_fault_benchmarks(&base, duration_s),
        list_overload_benchmarks(&base, peak_rate, duration_s),
        list_burst_benchmarks(&base, peak_rate, duration_s),
        capacity::list_capacity_benchmarks(&base, duration_s),
        long_overloads::list_long_overload_benchmarks(&base),
    ]
    .concat()
}

fn list_steady_benchmarks(base: &Benchmark, peak_rate: u32, duration_s: u32) -> Vec<Benchmark> {
    let [low, high, peak] =
        [BASE_RATE, HIGH_RATE, peak_rate].map(|rate| base.with_load(rate, duration_s, WARM_UP_S));
    vec![
        low.create_variant(
            "base-rate",
            Ordinary,
            &[P99(750), SealToFinalP50(180), InterRegionTraffic(80)],
        ),
        low.create_variant("base-rate-poor", Poor, &[P99(800)]),
        low.create_variant("base-rate-one-site", OneSite, &[P99(570)]),
        high.create_variant("high-rate", Ordinary, &[P99(780), ValidatorIngress(38)]),
        high.create_variant("high-rate-poor", Poor, &[P99(1_000)]),
        base.with_load(2 * HIGH_RATE, duration_s, WARM_UP_S).create_variant(
            "high-rate-doubled",
            Ordinary,
            &[P99(1_500)],
        ),
        peak.create_variant("peak-rate", Ordinary, &[P99(1_500)]),
    ]
}

fn list_fault_benchmarks(base: &Benchmark, duration_s: u32) -> Vec<Benchmark> {
    let devnet = &base.options.devnet;
    let list_minority = || list_nodes(Role::Validator, (devnet.validator_count - 1) / 3);
    let kill_s = duration_s - FAULT_WINDOW_S;
    let create_kill = |name, nodes| {
        base.with_load(HIGH_RATE, duration_s, kill_s)
            .with_event(kill_s, Action::Nodes(nodes, NodeAction::Kill))
            .create_variant(name, Ordinary, &[NoMissedSlot, P99(1_100)])
    };
    let (isolation_start_s, heal_s) = (2 * WARM_UP_S, 2 * WARM_UP_S + ISOLATION_S);
    vec![
        create_kill("high-rate-producer-killed", list_nodes(Role::Producer, 1)),
        create_kill("high-rate-leader-killed", list_nodes(Role::Leader, 1)),
        create_kill("high-rate-minority-killed", list_minority()),
        // The load outlasts the count, because catching up without load is easier.
        base.with_load(HIGH_RATE, duration_s.max(heal_s + CATCH_UP_S + 2), WARM_UP_S)
            .with_event(isolation_start_s, Action::Isolate { region_index: 0 })
            .with_event(heal_s, Action::Heal)
            .with_event(heal_s + CATCH_UP_S, Action::CountLagging)
            .create_variant(
                "high-rate-region-isolated",
                Ordinary,
                &[LongestGap(1_500), P99(1_500), NoLaggingNode],
            ),
        base.with_load(BASE_RATE, duration_s, WARM_UP_S)
            .with_fault(list_minority(), Fault::Mute)
            .create_variant("relays-mute", Ordinary, &[P99(1_200)]),
        base.with_load(BASE_RATE, duration_s, WARM_UP_S)
            .with_fault(list_minority(), Fault::Mute)
            .with_fault(list_nodes(Role::Producer, devnet.producer_count - 1), Fault::Equivocate)
            .create_variant(
                "streams-equivocate",
                Ordinary,
                &[LongestGap(5_000), MaxLatency(10_000)],
            ),
    ]
}

fn list_overload_benchmarks(base: &Benchmark, peak_rate: u32, duration_s: u32) -> Vec<Benchmark> {
    let limits = [MinTradesPerSecond(peak_rate * 85 / 100), NoTermChange, LongestGap(2_000)];
    let create_load =
        |rate, signing| SideLoad::Steady { rate, duration_s, warm_up_s: WARM_UP_S, signing };
    let [twofold, fivefold] =
        [2, 5].map(|factor| base.with_overload(factor * peak_rate, duration_s));
    vec![
        twofold.create_variant("overload-twofold", Ordinary, &limits),
        fivefold.create_variant("overload-fivefold", Ordinary, &limits),
        twofold.with_side_load(create_load(50, "two-sided")).create_variant(
            "overload-small-signers",
            Ordinary,
            &[SideP99(1_500)],
        ),
        // Two confirmations of 5,000 trades/s are 5,000 batches per block.
        base.with_load(BASE_RATE, duration_s, WARM_UP_S)
            .with_side_load(create_load(5_000, "per-trade"))
            .create_variant("small-batches-one-site", OneSite, &[P99(800)]),
    ]
}

fn list_burst_benchmarks(base: &Benchmark, peak_rate: u32, duration_s: u32) -> Vec<Benchmark> {
    let offset_s = duration_s - FAULT_WINDOW_S;
    let create_burst = |name, profile, trade_count: u32, is_resubmission| {
        let p99_ms = if profile == OneSite { 800 } else { 1_500 };
        let clearance_ms = 1_500 + trade_count * 1_000 / (peak_rate * 70 / 100);
        base.with_load(BASE_RATE, duration_s, offset_s)
            .with_side_load(SideLoad::Burst {
                trade_count,
                offset_s,
                is_resubmission,
                signing: "agent",
            })
            .create_variant(name, profile, &[P99(p99_ms), SideMaxLatency(clearance_ms)])
    };
    vec![
        create_burst("burst-small", Ordinary, 50_000, false),
        create_burst("burst-large", Ordinary, 200_000, false),
        create_burst("burst-resubmitted", Ordinary, 200_000, true),
        create_burst("burst-large-one-site", OneSite, 200_000, false),
        create_burst("burst-resubmitted-one-site", OneSite, 200_000, true),
        base.with_load(BASE_RATE, duration_s, offset_s)
            .with_side_load(SideLoad::Burst {
                trade_count: 200_000,
                offset_s,
                is_resubmission: false,
                signing: "two-sided",
            })
            .create_variant("burst-two-sided", Loopback, &[P99(800)]),
    ]
}
