//! The benchmarks of capacity. Each has its own numbers of nodes, members and cores.

use std::num::NonZeroUsize;

use hinterland_types::Role;

use super::{BASE_RATE, Benchmark, WARM_UP_S, list_nodes};
use crate::measure::event::{Action, NodeAction};
use crate::measure::limits::Limit::*;
use crate::network::Profile::{Ideal, Loopback};
use crate::scenario::Nodes;
use crate::workload::LoadPhase;

const MEMBER_COUNT: u16 = 2_000;
const TARGET_RATE: u32 = 40_000;
const BURST: LoadPhase = LoadPhase { rate: 100_000, duration_s: 20 };
const BURST_START_S: u32 = 8;
const BURST_VALIDATOR_COUNT: u16 = 31;
const ONE_CORE_RATE: u32 = 400_000;
const FOUR_CORE_RATE: u32 = 600_000;
/// One machine holds the data of all nodes, which limits the loads of over 100,000 trades/s.
const ONE_CORE_DURATION_S: u32 = 20;
const PAUSE_S: u32 = 4;
/// The time from the end of a pause until the latency must be normal.
const RECOVERY_S: u32 = 15;

impl Benchmark {
    pub(super) fn with_members(mut self) -> Self {
        self.options.devnet.participant_count = MEMBER_COUNT;
        self
    }

    fn with_max_cores(mut self, core_count: usize) -> Self {
        self.options.max_core_count = Some(core_count);
        self
    }

    /// Selects four validators with `core_count` cores each, and two archives.
    pub(super) fn with_pinned_validators(mut self, core_count: usize) -> Self {
        (self.options.devnet.validator_count, self.options.devnet.archive_count) = (4, 2);
        self.options.cores_per_validator = NonZeroUsize::new(core_count);
        self
    }

    fn with_node_event(self, offset_s: u32, nodes: &Nodes, action: NodeAction) -> Self {
        self.with_event(offset_s, Action::Nodes(nodes.clone(), action))
    }

    /// Pauses f + 1 validators under `rate`, and measures the 5 s after the time to recover.
    fn with_quorum_pause(&self, rate: u32) -> Self {
        let paused = list_nodes(Role::Validator, (self.options.devnet.validator_count - 1) / 3 + 1);
        let recovered_s = WARM_UP_S + PAUSE_S + RECOVERY_S;
        self.with_load(rate, recovered_s + 5, recovered_s)
            .with_node_event(WARM_UP_S, &paused, NodeAction::Pause)
            .with_node_event(WARM_UP_S + PAUSE_S, &paused, NodeAction::Resume)
    }

    /// Measures from the start of a burst until `later_s` after its end.
    fn with_burst(mut self, later_s: u32) -> Self {
        let create_phase = |duration_s| LoadPhase { rate: TARGET_RATE, duration_s };
        self.options.devnet.validator_count = BURST_VALIDATOR_COUNT;
        self.options.load_phases = vec![create_phase(BURST_START_S), BURST, create_phase(later_s)];
        self.options.bench_arguments = vec![format!("--warm-up-s={BURST_START_S}")];
        self
    }
}

pub(super) fn list_capacity_benchmarks(base: &Benchmark, duration_s: u32) -> Vec<Benchmark> {
    [
        list_base_rate_benchmarks(base, duration_s),
        list_one_core_benchmarks(&base.clone().with_pinned_validators(1)),
        vec![create_four_core_benchmark(base)],
        list_member_benchmarks(&base.clone().with_members(), duration_s),
    ]
    .concat()
}

fn list_base_rate_benchmarks(base: &Benchmark, duration_s: u32) -> Vec<Benchmark> {
    let mut short_blocks = base.with_load(BASE_RATE, duration_s, WARM_UP_S);
    short_blocks.options.parameters.push("block_interval_ms=120".into());
    let base = base.clone().with_max_cores(6);
    let kill_s = duration_s - super::FAULT_WINDOW_S;
    vec![
        short_blocks.create_variant("short-blocks", Ideal, &[P99(340)]),
        base.with_load(BASE_RATE, duration_s, WARM_UP_S).create_variant(
            "six-cores",
            Loopback,
            &[P99(570)],
        ),
        base.with_load(BASE_RATE, duration_s, kill_s)
            .with_node_event(kill_s, &list_nodes(Role::Producer, 1), NodeAction::Kill)
            .create_variant("six-cores-producer-killed", Loopback, &[P99(700)]),
    ]
}

fn list_one_core_benchmarks(base: &Benchmark) -> Vec<Benchmark> {
    let overload_limits = [MinTradesPerSecond(ONE_CORE_RATE / 10 * 9), NoQuotaExceeded];
    vec![
        base.with_load(ONE_CORE_RATE, ONE_CORE_DURATION_S, WARM_UP_S).create_variant(
            "one-core",
            Loopback,
            &[P99(1_500)],
        ),
        base.with_overload(1_000_000, ONE_CORE_DURATION_S).create_variant(
            "one-core-overload",
            Loopback,
            &overload_limits,
        ),
        base.with_quorum_pause(240_000).create_variant("one-core-paused", Loopback, &[P99(1_500)]),
    ]
}

/// Every node replays every block, so it has few other nodes, which 16 further cores can carry.
fn create_four_core_benchmark(base: &Benchmark) -> Benchmark {
    let mut base = base.clone().with_pinned_validators(4);
    let devnet = &mut base.options.devnet;
    (devnet.producer_count, devnet.leader_count, devnet.archive_count) = (3, 1, 0);
    base.options.parameters.push("max_block_size=1000000".into());
    base.with_load(FOUR_CORE_RATE, ONE_CORE_DURATION_S, WARM_UP_S).create_variant(
        "four-cores",
        Loopback,
        &[P99(1_500)],
    )
}

fn list_member_benchmarks(base: &Benchmark, duration_s: u32) -> Vec<Benchmark> {
    let target = base.with_load(TARGET_RATE, duration_s, WARM_UP_S);
    // The nodes are down for 4 s of the burst, and the load outlasts their time to catch up.
    let create_failure = |name, nodes: Nodes, is_wiped: bool| {
        let (kill_s, start_s) = (BURST_START_S + 4, BURST_START_S + 8);
        let count_s = start_s + if is_wiped { 25 } else { 20 };
        let wiped = if is_wiped { nodes.clone() } else { Vec::new() };
        (base.clone().with_burst(count_s + 2 - BURST_START_S - BURST.duration_s))
            .with_node_event(kill_s, &nodes, NodeAction::Kill)
            .with_node_event(kill_s, &wiped, NodeAction::Wipe)
            .with_node_event(start_s, &nodes, NodeAction::Start)
            .with_event(count_s, Action::CountLagging)
            .create_variant(name, Loopback, &[P99(2_000), LongestGap(1_500), NoLaggingNode])
    };
    let minority = list_nodes(Role::Validator, (BURST_VALIDATOR_COUNT - 1) / 3);
    vec![
        base.with_load(BASE_RATE, duration_s, WARM_UP_S).with_max_cores(12).create_variant(
            "members-base-rate",
            Loopback,
            &[P99(600)],
        ),
        target.clone().with_pinned_validators(1).create_variant(
            "members-one-core",
            Loopback,
            &[P99(750), ValidatorMillicores(280), ValidatorBytesPerTrade(130)],
        ),
        target.create_variant("members", Loopback, &[P99(1_000), ValidatorMemory(512)]),
        base.with_quorum_pause(TARGET_RATE).create_variant(
            "members-paused",
            Loopback,
            &[P99(1_000)],
        ),
        base.clone().with_burst(1).create_variant(
            "members-burst",
            Loopback,
            &[P99(1_500), ValidatorMemory(512)],
        ),
        create_failure("members-producer-killed", list_nodes(Role::Producer, 1), false),
        create_failure("members-leader-killed", list_nodes(Role::Leader, 1), false),
        create_failure("members-minority-killed", minority.clone(), false),
        create_failure("members-minority-wiped", minority, true),
    ]
}
