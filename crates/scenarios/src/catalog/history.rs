//! Scenarios with damaged disks, backups, snapshots and pruning.

use std::num::NonZeroU32;

use hinterland_node::HistoryConfig;
use hinterland_types::{NodeId, Role};

use crate::scenario::Step::{self, *};
use crate::scenario::Target::NodesPrune;
use crate::scenario::{Damage, Nodes, Scenario, Topology};

/// A run has several checkpoints and segments, and a node that is down for 8 s needs a snapshot.
const SHORT_HISTORY: HistoryConfig = HistoryConfig {
    object_store: None,
    checkpoint_interval_blocks: NonZeroU32::new(6).unwrap(),
    snapshot_threshold_blocks: 12,
    archives: None,
    retention_blocks: 14,
    segment_bytes: 1 << 20,
};
const SNAPSHOT_MESSAGE: &str = "installing a snapshot";

pub fn list_history_scenarios(topology: &Topology) -> Vec<Scenario> {
    let f = topology.fault_threshold;
    let all = || topology.list_nodes();
    let minority = || {
        [&topology.select_validators(0..f), &topology.leaders[..1], &topology.producers[..1]]
            .concat()
    };
    let archive = || vec![NodeId::new(Role::Archive, 0)];
    // With f others killed, no block is final without the vote of each validator of the minority.
    let require_votes = || [Run(2), Kill(topology.select_validators(f..2 * f)), Run(6)];
    let restart = |nodes: Nodes| [Start(nodes.clone()), WaitUntilActive(nodes, 5)];
    let stop_all = |steps: &[Step]| {
        let stop = [Run(10), Kill(all()), BeginStall];
        [&stop, steps, &[Hold(2), Start(all()), EndStall, Run(12)]].concat()
    };
    // The copy of a paused node's directory is an atomic file system snapshot.
    let save_running = [Pause(minority()), SaveDisks(minority()), Resume(minority())];
    let create_scenario = |name: &str, archive_count, phases: &[&[Step]]| Scenario {
        history: Some(SHORT_HISTORY),
        archive_count,
        targets: Vec::from_iter((archive_count > 0).then_some(NodesPrune)),
        ..Scenario::new(name, phases.concat())
    };
    vec![
        create_scenario(
            "disks-corrupt",
            0,
            &[
                &[Run(14), Kill(minority()), DamageDisks(minority(), Damage::Random)],
                &restart(minority()),
                &require_votes(),
            ],
        ),
        create_scenario(
            "disks-corrupt-running",
            0,
            &[
                &[Run(8), DamageDisks(minority(), Damage::FlippedLog), Run(8)],
                &require_votes(),
                &[ExpectLog(minority(), "corrupt log record")],
            ],
        ),
        create_scenario(
            "all-disks-torn",
            0,
            &[
                &stop_all(&[DamageDisks(all(), Damage::TornTail)]),
                &[ExpectLog(all(), "truncating a torn tail")],
            ],
        ),
        create_scenario("all-restored", 0, &[&stop_all(&[SaveDisks(all()), RestoreDisks(all())])]),
        create_scenario(
            "all-restored-by-certificate",
            0,
            &[&[Run(4)], &save_running, &stop_all(&[RestoreDisks(minority()), RestoreNetwork])],
        ),
        create_scenario(
            "pruned-disks-empty",
            2,
            &[
                &[Run(16), Kill(minority()), EraseDisks(minority())],
                &restart(minority()),
                &require_votes(),
                &[ExpectLog(minority(), SNAPSHOT_MESSAGE), ReplayChain],
            ],
        ),
        create_scenario(
            "pruned-disks-old",
            2,
            &[
                &[Run(4)],
                &save_running,
                &[Run(14), Kill(minority()), RestoreDisks(minority())],
                &restart(minority()),
                &require_votes(),
                &[ExpectLog(minority(), SNAPSHOT_MESSAGE)],
            ],
        ),
        create_scenario(
            "archive-killed",
            2,
            &[&[Run(12), Kill(archive()), Run(16)], &restart(archive()), &[Run(2), ReplayChain]],
        ),
        create_scenario(
            "archive-disk-empty",
            2,
            &[
                &[Run(18), Kill(archive()), EraseDisks(archive())],
                &restart(archive()),
                &[Run(4), ReplayChain],
            ],
        ),
    ]
}
