//! A seeded schedule of overlapping faults that stays within the fault model.

use hinterland_types::NodeId;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{BOTH_DIRECTIONS, ONE_WAY_PARTITIONS};
use crate::scenario::Step::{self, *};
use crate::scenario::{Blocked, Nodes, Scenario, Topology};

const ROUND_COUNT: usize = 4;

/// The steps that inject a fault, and the steps that remove it.
type FaultSteps = (Vec<Step>, Vec<Step>);

/// Each round affects f validators, at most all leaders, and at most all producers but one.
pub fn create_random_scenario(topology: &Topology) -> Scenario {
    let mut rng = ChaCha8Rng::seed_from_u64(topology.seed);
    let isolated_nodes = [
        &topology.leaders[..1],
        &topology.producers[..topology.producers.len() / 3],
        &topology.validators[..topology.fault_threshold / 3],
    ]
    .concat();
    let rounds = (0..ROUND_COUNT).flat_map(|round_index| {
        let partitioned_nodes = if round_index % 2 == 1 { &isolated_nodes[..] } else { &[] };
        create_round(topology, partitioned_nodes, &mut rng)
    });
    Scenario::new("random", [Run(3)].into_iter().chain(rounds)).with_isolated_nodes(isolated_nodes)
}

/// Injects the faults 1 s apart in a random order, and removes them in another random order.
fn create_round(
    topology: &Topology,
    partitioned_nodes: &[NodeId],
    rng: &mut ChaCha8Rng,
) -> Vec<Step> {
    let Topology { leaders, producers, validators, fault_threshold, .. } = topology;
    let fault_counts = [
        (leaders, rng.random_range(1..=leaders.len())),
        (producers, rng.random_range(producers.len() / 3..producers.len())),
        (validators, *fault_threshold),
    ];
    let mut groups: [Nodes; 3] = Default::default();
    for (nodes, fault_count) in fault_counts {
        let (partitioned, others): (Nodes, Nodes) =
            nodes.iter().partition(|node| partitioned_nodes.contains(node));
        for &node in others.sample(rng, fault_count - partitioned.len()) {
            groups[rng.random_range(0..groups.len())].push(node);
        }
    }
    let faulty_nodes = [&groups.concat(), partitioned_nodes].concat();
    let [killed, paused, erased] = groups;
    let mut faults: Vec<FaultSteps> = vec![
        (vec![Kill(killed.clone())], vec![Start(killed)]),
        (vec![Pause(paused.clone())], vec![Resume(paused)]),
        (vec![Kill(erased.clone()), EraseDisks(erased.clone())], vec![Start(erased)]),
    ];
    if !partitioned_nodes.is_empty() {
        let directions = [BOTH_DIRECTIONS, ONE_WAY_PARTITIONS[0].1, ONE_WAY_PARTITIONS[1].1];
        let blocked = directions[rng.random_range(0..directions.len())];
        faults.push((vec![Partition(blocked)], vec![Partition(Blocked::default())]));
    }
    let (injections, repairs): (Vec<_>, Vec<_>) = faults.into_iter().unzip();
    let mut steps = Vec::new();
    for mut phase in [injections, repairs] {
        phase.shuffle(rng);
        steps.extend(phase.into_iter().flat_map(|steps| steps.into_iter().chain([Run(1)])));
        steps.push(Run(2));
    }
    // A validator that has lost its disk counts as faulty until a later block is final.
    steps.extend([WaitUntilActive(faulty_nodes, 1), Hold(2)]);
    steps
}
