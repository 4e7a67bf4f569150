//! Scenarios with administrative transactions.

use hinterland_types::{AdminAction, Amount, NodeId, PaymentDirection, Role, SigningKey};

use crate::scenario::Step::*;
use crate::scenario::Target::CreditIsRejected;
use crate::scenario::{Nodes, Scenario, Topology};

pub fn list_operator_scenarios(topology: &Topology) -> Vec<Scenario> {
    [create_validator_replacement, create_node_rekeying, create_key_rotation, create_credit_change]
        .map(|create_scenario| create_scenario(topology))
        .into()
}

fn list_killed_nodes(topology: &Topology) -> Nodes {
    [&topology.validators[..topology.fault_threshold], &topology.producers[..1]].concat()
}

fn create_validator_replacement(topology: &Topology) -> Scenario {
    let f = topology.fault_threshold;
    let added = vec![NodeId::new(Role::Validator, topology.validators.len() as u16)];
    let killed = list_killed_nodes(topology);
    // `bench` expects that only trades change the balances of its parties.
    let participant = "newcomer".parse().expect("the name is valid");
    let public_key = SigningKey::generate().public_key();
    let record_payment = |direction, amount, reference: &str| {
        let reference = reference.parse().expect("the reference is valid");
        Apply(AdminAction::RecordPayment { participant, direction, amount, reference })
    };
    // With f validators killed, no block of the new epoch is final without the added one's vote.
    let steps = [
        Run(4),
        Kill(killed.clone()),
        Apply(AdminAction::AdmitParticipant { participant, public_key, credit_limit: Amount(0) }),
        record_payment(PaymentDirection::FromParticipant, Amount(10_000_000), "deposit"),
        ChangeNodes {
            additions: added,
            removals: topology.select_validators(f..f + 1),
            rekeyings: vec![],
        },
        record_payment(PaymentDirection::ToParticipant, Amount(2_500_000), "withdrawal"),
        Run(6),
        Start(killed.clone()),
        WaitUntilActive(killed, 4),
        Run(4),
    ];
    Scenario::new("validator-replaced", steps)
}

fn create_node_rekeying(topology: &Topology) -> Scenario {
    let f = topology.fault_threshold;
    let killed = list_killed_nodes(topology);
    // The second change needs the votes of new keys, and includes nodes that are down.
    let rekey_nodes = |rekeyings| ChangeNodes { additions: vec![], removals: vec![], rekeyings };
    let others = topology.select_validators(f..2 * f);
    let steps = [
        Run(4),
        rekey_nodes([&others, &topology.leaders[..1], &topology.producers[1..2]].concat()),
        Run(4),
        Kill(killed.clone()),
        rekey_nodes(killed.clone()),
        Run(4),
        Start(killed.clone()),
        WaitUntilActive(killed, 4),
        Run(2),
        Kill(others),
        Run(5),
        ReplayChain,
    ];
    Scenario::new("nodes-rekeyed", steps)
}

fn create_key_rotation(topology: &Topology) -> Scenario {
    let killed = list_killed_nodes(topology);
    let steps = [
        Run(3),
        RotateAgentKey,
        Kill(killed.clone()),
        RotateAgentKey,
        Start(killed.clone()),
        RotateAgentKey,
        WaitUntilActive(killed, 2),
        RotateAgentKey,
        Run(3),
        ReplayChain,
    ];
    Scenario::new("key-rotated", steps)
}

fn create_credit_change(topology: &Topology) -> Scenario {
    let killed = list_killed_nodes(topology);
    // The busiest participants buy and sell, so their balances cross a limit of zero repeatedly.
    let set_limit = |name: &str| {
        let participant = name.parse().expect("the name is valid");
        Apply(AdminAction::SetCreditLimit { participant, credit_limit: Amount(0) })
    };
    let steps = [
        Run(2),
        set_limit("utility-000"),
        Kill(killed.clone()),
        set_limit("utility-001"),
        set_limit("utility-002"),
        Run(6),
        Start(killed.clone()),
        WaitUntilActive(killed, 4),
        Run(4),
    ];
    Scenario::new("credit-exhausted", steps).with_targets([CreditIsRejected])
}
