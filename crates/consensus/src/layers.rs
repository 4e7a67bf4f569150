//! Assembles what a driver runs: a [`Node`], wrapped in `compaction` and then in `relay`.

use std::sync::Arc;

use hinterland_types::Role;

use crate::compaction::CompactionLayer;
use crate::fault::{FaultyNode, FaultyRelay, create_behaviour};
use crate::relay::RelayLayer;
use crate::{Fault, FaultError, Node, NodeSetup, Protocol, Time};

/// Creates a node that is honest if `fault` is `None`.
pub fn create_node(
    setup: NodeSetup,
    fault: Option<Fault>,
    now: Time,
) -> Result<Box<dyn Protocol>, FaultError> {
    if let Some(fault) = fault {
        fault.check_node(&setup.chain, setup.node)?;
    }
    let protocol: Box<dyn Protocol> = match fault.and_then(create_behaviour) {
        Some(behaviour) => Box::new(FaultyNode::new(setup.clone(), behaviour, now)),
        None => Box::new(Node::new(setup.clone(), now)),
    };
    let chain = Arc::new(setup.chain.get_latest_epoch());
    let protocol = Box::new(CompactionLayer::new(protocol, chain, setup.node));
    let protocol = Box::new(RelayLayer::new(protocol, &setup));
    Ok(match fault {
        Some(fault) if setup.node.role == Role::Validator => {
            Box::new(FaultyRelay { inner: protocol, fault })
        }
        _ => protocol,
    })
}
