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

pub use mode::{Fault, FaultError};

pub(crate) use relay::FaultyRelay;
use wrapper::Behaviour;
pub(crate) use wrapper::FaultyNode;

pub(crate) fn create_behaviour(fault: Fault) -> Option<Box<dyn Behaviour>> {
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
