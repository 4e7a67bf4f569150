//! Faulty behaviour for tests, which wraps an honest node's inputs and outputs.

mod censor;
mod equivocate;
mod invalid;
mod mode;
mod mute;
mod slow;
mod withhold;
mod wrapper;

pub use mode::{Fault, FaultError};

use self::wrapper::{Behaviour, FaultyNode};
use crate::{Node, NodeSetup, Protocol, Time};

/// Creates a node that is honest if `fault` is `None`.
pub fn create_node(
    setup: NodeSetup,
    fault: Option<Fault>,
    now: Time,
) -> Result<Box<dyn Protocol>, FaultError> {
    if let Some(fault) = fault {
        fault.check_node(&setup.chain, setup.node)?;
    }
    Ok(match fault.and_then(create_behaviour) {
        Some(behaviour) => Box::new(FaultyNode::new(setup, behaviour, now)),
        None => Box::new(Node::new(setup, now)),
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
