//! Faulty behaviour for tests, which wraps an honest node's inputs and outputs.

mod censor;
mod equivocate;
mod invalid;
mod mode;
mod mute;
mod relay;
mod slow;
mod withhold;
mod wrapper;

use std::sync::Arc;

use hinterland_types::Role;
pub use mode::{Fault, FaultError};

use crate::compaction::CompactionLayer;
use crate::relay::RelayLayer;
use crate::{Node, NodeSetup, Protocol, Time};
use wrapper::{Behaviour, FaultyNode};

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
            Box::new(relay::FaultyRelay { inner: protocol, fault })
        }
        _ => protocol,
    })
}

fn create_behaviour(fault: Fault) -> Option<Box<dyn Behaviour>> {
    Some(match fault {
        // The driver slows the replay down, with `Fault::get_execution_delay`.
        Fault::SlowReplay(_) => return None,
        Fault::Slow(delay) => Box::new(slow::Slow::new(delay)),
        Fault::Mute => Box::new(mute::Mute),
        Fault::Equivocate => Box::new(equivocate::Equivocate::default()),
        Fault::Invalid => Box::new(invalid::Invalid::default()),
        Fault::Withhold => Box::new(withhold::Withhold),
        Fault::Censor => Box::new(censor::Censor),
    })
}
