//! Checks that the nodes of the next epoch could finalize blocks, because nothing undoes a change
//! to nodes that cannot.

use std::collections::BTreeMap;

use hinterland_network::check_node_keys;
use hinterland_types::{Chain, NodeSet, Role, compute_fault_threshold};
use tokio::task::JoinSet;

/// Succeeds as soon as a quorum of the validators and one producer have confirmed their keys. A
/// producer can also lead.
pub(crate) async fn check_readiness(chain: Chain, nodes: NodeSet) -> Result<(), String> {
    let validator_count = nodes.get_role(Role::Validator).len();
    let quorum_size = validator_count - compute_fault_threshold(validator_count);
    let (validators, producers) = tokio::join!(
        check_role(&chain, &nodes, Role::Validator, quorum_size),
        check_role(&chain, &nodes, Role::Producer, 1),
    );
    validators.and(producers)
}

async fn check_role(
    chain: &Chain,
    nodes: &NodeSet,
    role: Role,
    required_count: usize,
) -> Result<(), String> {
    let mut queries = JoinSet::new();
    for (node, entry) in nodes.get_role(role).iter().cloned() {
        let chain = chain.clone();
        queries.spawn(async move {
            let result = check_node_keys(&chain, node, &entry).await;
            result.map_err(|error| (node, format!("{node} at {}: {error}", entry.address)))
        });
    }
    let mut ready_count = 0;
    let mut failures = BTreeMap::new();
    while let Some(Ok(result)) = queries.join_next().await {
        ready_count += usize::from(result.is_ok());
        failures.extend(result.err());
        if ready_count == required_count {
            return Ok(());
        }
    }
    Err(format!(
        "the change would stall the chain: the next epoch needs {required_count} of its {role}s, and {ready_count} run with their keys; {}",
        Vec::from_iter(failures.into_values()).join("; ")
    ))
}
