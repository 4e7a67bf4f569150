//! The scenarios. `docs/internals/scenarios.md` describes each of them.

mod history;
mod operator;
mod random;

use std::time::Duration;

use hinterland_devnet::Fault::{self, *};
use hinterland_types::{NodeId, Parameters, Regions};

use self::history::list_history_scenarios;
use self::operator::list_operator_scenarios;
use self::random::create_random_scenario;
use crate::network::Profile;
use crate::scenario::Liveness::{FilledSlots, FinalityGap, NotPromised, PrimarySlots};
use crate::scenario::Step::{self, *};
use crate::scenario::Target::{self, *};
use crate::scenario::{Blocked, Nodes, Scenario, Topology};

/// Before the slot, while the block is built, while it is voted on, and after it is final.
const SLOT_OFFSETS_MS: [i64; 6] = [-20, 0, 5, 15, 40, 250];
const STALL_TARGETS: [Target; 2] = [StallIsVisible, FlatMemory];
const BOTH_DIRECTIONS: Blocked = Blocked { inbound: true, outbound: true };
const ONE_WAY_PARTITIONS: [(&str, Blocked); 2] = [
    ("inbound", Blocked { inbound: true, outbound: false }),
    ("outbound", Blocked { inbound: false, outbound: true }),
];
const VARIANT_NAMES: [&str; 3] = ["validators-invalid", "worst-case-paused", "random"];

pub fn list_scenarios(topology: &Topology) -> Vec<Scenario> {
    let groups = [
        list_load_scenarios,
        list_producer_scenarios,
        list_leader_scenarios,
        list_validator_scenarios,
        list_combined_scenarios,
        list_partition_scenarios,
        list_disk_scenarios,
        list_history_scenarios,
        list_operator_scenarios,
    ];
    let mut scenarios: Vec<_> = groups.iter().flat_map(|list_group| list_group(topology)).collect();
    scenarios.push(create_random_scenario(topology));
    let variants = list_variants(topology, &scenarios);
    [scenarios, variants].concat()
}

/// Repeats the `scenarios` of `VARIANT_NAMES` in four regions, and with short blocks. Their targets
/// are for the default settings, so a variant checks only P1 to P5.
fn list_variants(topology: &Topology, scenarios: &[Scenario]) -> Vec<Scenario> {
    let regions = Profile::Ideal.create_regions(&topology.list_nodes());
    let variants = [
        ("relayed", Parameters::default(), regions),
        (
            "short-blocks",
            Parameters { block_interval_ms: 60, ..Parameters::default() },
            Regions::default(),
        ),
    ];
    let originals = scenarios.iter().filter(|s| VARIANT_NAMES.contains(&s.name.as_str()));
    let create_variants = |original: &Scenario| {
        variants.clone().map(|(prefix, parameters, regions)| Scenario {
            name: format!("{prefix}-{}", original.name),
            parameters,
            regions,
            liveness: original.liveness.min(FinalityGap),
            targets: Vec::new(),
            ..original.clone()
        })
    };
    originals.flat_map(create_variants).collect()
}

/// Assigns `faults` to `nodes` in turn.
fn assign_faults(nodes: &[NodeId], faults: &[Fault]) -> Vec<(NodeId, Fault)> {
    nodes.iter().copied().zip(faults.iter().copied().cycle()).collect()
}

/// `fault` removes the quorum for long enough that writes are refused, and `repair` restores it.
fn create_stall(fault: Step, repair: Step) -> [Step; 10] {
    [
        Run(4),
        fault,
        BeginStall,
        Hold(7),
        SampleMemory,
        Hold(7),
        SampleMemory,
        repair,
        EndStall,
        Run(10),
    ]
}

fn list_load_scenarios(_: &Topology) -> Vec<Scenario> {
    vec![
        Scenario::new("steady", [Run(60)]).with_targets([P99(1_000), NoMissedSlot, NoBackupBlock]),
        Scenario::new("load-step", [Run(10), MultiplyRate(10), Run(60)])
            .with_targets([NoRefusal, MaxLatency(2_000)]),
    ]
}

fn list_producer_scenarios(Topology { producers, .. }: &Topology) -> Vec<Scenario> {
    let first = || producers[..1].to_vec();
    let slow = [Slow(Duration::from_millis(450))];
    let list_slot_trials = |fault: fn(Nodes) -> Step, repair: fn(Nodes) -> Step| {
        let trials = producers.iter().zip(SLOT_OFFSETS_MS).flat_map(|(&producer, offset_ms)| {
            [
                WaitForSlot { producer, offset_ms },
                fault(vec![producer]),
                Hold(2),
                repair(vec![producer]),
            ]
        });
        [Run(2)].into_iter().chain(trials).chain([Run(3)]).collect::<Vec<_>>()
    };
    let create_faulty_producers = |name: &str, faults: &[Fault], targets: &[Target]| {
        Scenario::new(format!("producers-{name}"), [Run(20)])
            .with_faults(assign_faults(&producers[..producers.len() - 1], faults))
            .with_targets([&[MaxLatency(10_000)], targets].concat())
    };
    vec![
        Scenario::new("producer-slow", [Run(20)])
            .with_faults(assign_faults(&first(), &slow))
            .with_liveness(PrimarySlots)
            .with_targets([P99(1_100)]),
        Scenario::new("producers-slow", [Run(20)])
            .with_faults(assign_faults(producers, &slow))
            .with_liveness(PrimarySlots),
        Scenario::new("producer-killed", [Run(5), Kill(first()), Run(15)])
            .with_liveness(FilledSlots)
            .with_targets([P99AfterFault(700)]),
        Scenario::new("producer-paused", [Run(5), Pause(first()), Run(15)])
            .with_liveness(FilledSlots)
            .with_targets([P99AfterFault(1_000)]),
        Scenario::new("producer-killed-in-slot", list_slot_trials(Kill, Start))
            .with_liveness(FilledSlots),
        Scenario::new("producer-paused-in-slot", list_slot_trials(Pause, Resume))
            .with_liveness(FilledSlots),
        Scenario::new(
            "producer-mute",
            [Run(5), InjectFaults(assign_faults(&first(), &[Mute])), Run(15)],
        )
        .with_liveness(FilledSlots)
        .with_targets([P99AfterFault(1_300)]),
        create_faulty_producers("invalid", &[Invalid], &[EvidenceIsServed]),
        create_faulty_producers("equivocate", &[Equivocate], &[]),
        create_faulty_producers("withhold", &[Withhold], &[]),
        create_faulty_producers("censor", &[Censor], &[]),
        create_faulty_producers("mute", &[Mute], &[]),
        create_faulty_producers(
            "mixed",
            &[Invalid, Equivocate, Withhold, Censor, Mute],
            &[EvidenceIsServed],
        ),
    ]
}

fn list_leader_scenarios(Topology { leaders, .. }: &Topology) -> Vec<Scenario> {
    let first = || leaders[..1].to_vec();
    vec![
        Scenario::new("leader-killed", [Run(5), Kill(first()), Run(15)]).with_targets([
            LeaderIsReplaced,
            NoMissedSlot,
            P99AfterFault(700),
        ]),
        Scenario::new("leader-paused", [Run(5), Pause(first()), Run(15)]).with_targets([
            LeaderIsReplaced,
            NoMissedSlot,
            P99AfterFault(1_000),
        ]),
        Scenario::new("leader-slow", [Run(20)])
            .with_faults(assign_faults(&first(), &[Slow(Duration::from_millis(700))]))
            .with_targets([LeaderIsReplacedOrP99(1_000), NoBackupBlock]),
        // A leader that is mute from its launch is replaced before the load starts, so the mute
        // one is the successor of a killed one.
        Scenario::new("leader-mute", [Run(5), Kill(first()), Run(15)])
            .with_faults(assign_faults(&leaders[1..2], &[Mute]))
            .with_targets([LeaderIsReplaced, P99AfterFault(2_200)]),
    ]
}

fn list_validator_scenarios(topology: &Topology) -> Vec<Scenario> {
    let f = topology.fault_threshold;
    let select_first = |count| topology.select_validators(0..count);
    let assign_slow_replay =
        |count| assign_faults(&select_first(count), &[SlowReplay(Duration::from_millis(600))]);
    let killed = [&topology.leaders[..1], &topology.producers[..1], &select_first(f)].concat();
    let overload_targets = [SmallerBlocks, FairService, MaxLag(10)];
    vec![
        Scenario::new("validators-killed", [Run(5), Kill(select_first(f)), Run(15)])
            .with_targets([P99(700)]),
        Scenario::new("validators-invalid", [Run(20)])
            .with_faults(assign_faults(&select_first(f), &[Invalid]))
            .with_targets([P99(700)]),
        Scenario::new(
            "minority-slow",
            [Run(600), Kill(topology.select_validators(f..f + 1)), Run(20)],
        )
        .with_faults(assign_slow_replay(f))
        .with_targets([P99BeforeFault(1_000), MaxLag(10)]),
        Scenario::new("quorum-slow", [Run(30)])
            .with_faults(assign_slow_replay(f + 1))
            .with_targets(overload_targets),
        Scenario::new("all-slow", [Run(30)])
            .with_faults(assign_slow_replay(topology.validators.len()))
            .with_targets(overload_targets),
        Scenario::new(
            "overload-killed",
            [Run(10), Kill(killed.clone()), Run(10), Start(killed), Run(10)],
        )
        .with_faults(assign_slow_replay(topology.validators.len()))
        .with_liveness(FilledSlots),
        Scenario::new(
            "quorum-killed",
            create_stall(Kill(select_first(f + 1)), Start(select_first(f + 1))),
        )
        .with_targets(STALL_TARGETS),
        Scenario::new(
            "quorum-paused",
            create_stall(Pause(select_first(f + 1)), Resume(select_first(f + 1))),
        )
        .with_targets(STALL_TARGETS),
    ]
}

fn list_combined_scenarios(topology: &Topology) -> Vec<Scenario> {
    let Topology { leaders, producers, fault_threshold, .. } = topology;
    let validators = topology.select_validators(0..*fault_threshold);
    // The honest producer hosts the last standby leader of the rotation.
    let nodes = [leaders, &producers[..producers.len() - 1], &validators].concat();
    let create_worst_case = |name: &str, fault: Step| {
        Scenario::new(format!("worst-case-{name}"), [Run(5), fault, Run(20)])
    };
    let create_malicious = |name: &str, faults: &[Fault]| {
        let coordinators = assign_faults(&[&leaders[..], producers].concat(), faults);
        let faults = [coordinators, assign_faults(&validators, &[Equivocate])].concat();
        Scenario::new(format!("malicious-{name}"), [Run(3), InjectFaults(faults), Run(17)])
            .with_liveness(NotPromised)
    };
    // The last validator of the quorum must recover through the only standby leader that is left.
    let create_worst_case_stall = |name: &str, fault: Step| {
        let last = topology.select_validators(*fault_threshold..fault_threshold + 1);
        let steps =
            [Run(2), fault].into_iter().chain(create_stall(Kill(last.clone()), Start(last)));
        Scenario::new(format!("worst-case-{name}-stall"), steps).with_targets([StallIsVisible])
    };
    vec![
        create_worst_case("killed", Kill(nodes.clone())).with_liveness(FilledSlots),
        create_worst_case("paused", Pause(nodes.clone())).with_liveness(FilledSlots),
        create_worst_case("mute", InjectFaults(assign_faults(&nodes, &[Mute]))),
        create_worst_case("lying", InjectFaults(assign_faults(&nodes, &[Invalid, Equivocate]))),
        create_worst_case_stall("killed", Kill(nodes.clone())),
        create_worst_case_stall("paused", Pause(nodes.clone())),
        create_worst_case_stall("mute", InjectFaults(assign_faults(&nodes, &[Mute]))),
        create_malicious("equivocate", &[Equivocate]),
        create_malicious("invalid", &[Invalid]),
        create_malicious("mixed", &[Equivocate, Invalid, Withhold]),
    ]
}

fn list_partition_scenarios(topology: &Topology) -> Vec<Scenario> {
    let Topology { leaders, producers, validators, fault_threshold, .. } = topology;
    let heal = || Partition(Blocked::default());
    let half =
        [&leaders[..1], &producers[..producers.len() / 2], &validators[..validators.len() / 2]]
            .concat();
    let minority =
        [&leaders[..1], &producers[..producers.len() / 2], &validators[..*fault_threshold]]
            .concat();
    let isolate_minority = |name: &str, blocked: Blocked| {
        Scenario::new(
            format!("partition-minority{name}"),
            [Run(4), Partition(blocked), Run(12), heal(), Run(8)],
        )
        .with_isolated_nodes(minority.clone())
        // A leader that only sends is not dead, and is replaced after a stall.
        .with_liveness(if blocked.outbound { FilledSlots } else { FinalityGap })
    };
    let mut scenarios = vec![
        Scenario::new("partition-halves", create_stall(Partition(BOTH_DIRECTIONS), heal()))
            .with_isolated_nodes(half)
            .with_targets(STALL_TARGETS),
        isolate_minority("", BOTH_DIRECTIONS),
    ];
    for (direction, blocked) in ONE_WAY_PARTITIONS {
        scenarios.extend([
            Scenario::new(
                format!("partition-quorum-{direction}"),
                create_stall(Partition(blocked), heal()),
            )
            .with_isolated_nodes(topology.select_validators(0..fault_threshold + 1))
            .with_targets(STALL_TARGETS),
            isolate_minority(&format!("-{direction}"), blocked),
        ]);
    }
    scenarios
}

fn list_disk_scenarios(topology: &Topology) -> Vec<Scenario> {
    let f = topology.fault_threshold;
    let all = || topology.list_nodes();
    let minority = || topology.select_validators(0..f);
    // With f others killed afterwards, no block is final without the vote of each returned one.
    let return_and_vote = || {
        let others = topology.select_validators(f..2 * f);
        [Start(minority()), WaitUntilActive(minority(), 8), Run(2), Kill(others), Run(8)]
    };
    let erase = [Run(10), Kill(minority()), EraseDisks(minority())];
    let save = [Run(3), Kill(minority()), SaveDisks(minority()), Start(minority()), Run(10)];
    let restore = [Kill(minority()), RestoreDisks(minority())];
    let group_count = topology.producers.len();
    let restart_groups = (0..group_count).flat_map(|group_index| {
        let group: Nodes = all().into_iter().skip(group_index).step_by(group_count).collect();
        [Kill(group.clone()), Start(group.clone()), WaitUntilActive(group, 3), Run(1)]
    });
    let stop_all = |fault| [Run(8), fault, BeginStall, Hold(2), Start(all()), EndStall, Run(12)];
    vec![
        Scenario::new("disks-empty", erase.into_iter().chain(return_and_vote())),
        Scenario::new("disks-old", save.into_iter().chain(restore).chain(return_and_vote())),
        Scenario::new("rolling-restart", [Run(3)].into_iter().chain(restart_groups))
            .with_liveness(FilledSlots),
        Scenario::new("all-killed", stop_all(Kill(all()))),
        Scenario::new(
            "all-killed-disks-empty",
            [
                Run(8),
                Kill(all()),
                BeginStall,
                EraseDisks(minority()),
                Hold(2),
                Start(all()),
                EndStall,
                Run(12),
            ],
        ),
        Scenario::new(
            "disks-full",
            [Run(5), FillDisks(minority()), Run(3)].into_iter().chain(return_and_vote()),
        ),
        Scenario::new("all-disks-full", stop_all(FillDisks(all()))),
    ]
}
