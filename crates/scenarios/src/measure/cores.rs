//! The cores on which the processes of a measurement run.

use anyhow::{Result, ensure};
use hinterland_types::{NodeId, Role};
use rustix::thread::{CpuSet, sched_getaffinity};

use super::MeasureOptions;

pub struct CoreAllocation {
    /// The list of cores of each validator, or none.
    dedicated: Vec<String>,
    shared: Vec<String>,
}

impl CoreAllocation {
    pub fn new(options: &MeasureOptions) -> Result<Self> {
        let affinity = sched_getaffinity(None)?;
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core));
        let cores = cores.take(options.max_core_count.unwrap_or(usize::MAX));
        let mut cores = Vec::from_iter(cores.map(|core| core.to_string()));
        let mut dedicated = Vec::new();
        if let Some(core_count) = options.cores_per_validator {
            let validator_count = usize::from(options.devnet.validator_count);
            ensure!(
                cores.len() / core_count > validator_count,
                "{validator_count} validators with {core_count} cores each need more than {} cores",
                cores.len()
            );
            let take_cores = |_| Vec::from_iter(cores.drain(..core_count.get())).join(",");
            dedicated.extend((0..validator_count).map(take_cores));
        }
        Ok(Self { dedicated, shared: cores })
    }

    /// Returns the list for `taskset --cpu-list`. A client has no `node`.
    pub fn format_list(&self, node: Option<NodeId>) -> String {
        let validator = node.filter(|node| node.role == Role::Validator);
        let own_cores = validator.and_then(|node| self.dedicated.get(usize::from(node.index)));
        own_cores.cloned().unwrap_or_else(|| self.shared.join(","))
    }
}
