//! The cores on which the processes of a measurement run.

use anyhow::{Result, ensure};
use hinterland_types::{NodeId, Role};
use rustix::thread::{CpuSet, sched_getaffinity};

use super::MeasureOptions;

pub struct CoreAllocation {
    /// One core per validator, or none.
    dedicated: Vec<String>,
    shared: Vec<String>,
}

impl CoreAllocation {
    pub fn new(options: &MeasureOptions) -> Result<Self> {
        let affinity = sched_getaffinity(None)?;
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core));
        let cores = cores.take(options.max_core_count.unwrap_or(usize::MAX));
        let mut dedicated = Vec::from_iter(cores.map(|core| core.to_string()));
        let dedicated_count =
            if options.pins_validators { options.devnet.validator_count.into() } else { 0 };
        ensure!(
            dedicated.len() > dedicated_count,
            "{dedicated_count} pinned validators need more than {} cores",
            dedicated.len()
        );
        let shared = dedicated.split_off(dedicated_count);
        Ok(Self { dedicated, shared })
    }

    /// Returns the list for `taskset --cpu-list`. A client has no `node`.
    pub fn format_list(&self, node: Option<NodeId>) -> String {
        let validator = node.filter(|node| node.role == Role::Validator);
        let own_core = validator.and_then(|node| self.dedicated.get(usize::from(node.index)));
        own_core.cloned().unwrap_or_else(|| self.shared.join(","))
    }
}
