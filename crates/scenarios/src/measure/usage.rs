//! The CPU time, memory and disk space that a measurement has used.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hinterland_types::{NodeId, Role, Timestamp};
use serde::Serialize;

use crate::resources::read_cpu_time;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The cores are means between the end of the warm-up and the end of the load.
#[derive(Debug, Clone, Serialize)]
pub struct Usage {
    /// The sum of each role's nodes, and `bench`.
    pub cores: BTreeMap<String, f64>,
    /// The median of the validators, like the next two.
    pub validator_cores: f64,
    /// The peak of the resident size.
    pub validator_memory_mib: u64,
    pub validator_bytes_per_trade: u64,
}

/// Each process by its pid, with its node unless it is `bench`, and its CPU time.
type Sample = BTreeMap<u32, (Option<NodeId>, Duration)>;

#[derive(Default)]
pub struct CpuSampler(BTreeMap<Timestamp, Sample>);

impl CpuSampler {
    /// Takes a sample if one is due.
    pub fn poll(&mut self, processes: impl Iterator<Item = (Option<NodeId>, u32)>) {
        let now = Timestamp::now();
        if self.0.last_key_value().is_none_or(|(&time, _)| now >= time + SAMPLE_INTERVAL) {
            let read_entry = |(node, pid)| Some((pid, (node, read_cpu_time(pid)?)));
            self.0.insert(now, processes.filter_map(read_entry).collect());
        }
    }

    /// Returns [`Usage::cores`] and [`Usage::validator_cores`], from the processes that ran throughout
    /// `period`.
    pub fn compute_cores(&self, period: Range<Timestamp>) -> (BTreeMap<String, f64>, f64) {
        let mut samples = self.0.range(period.start..period.end.max(period.start));
        let (mut totals, mut validator_cores) = (BTreeMap::new(), Vec::new());
        if let (Some((start, first)), Some((end, last))) = (samples.next(), samples.next_back()) {
            for (pid, &(node, last_time)) in last {
                let Some(&(_, first_time)) = first.get(pid) else { continue };
                let cores = (last_time - first_time).as_millis() as f64 / (end.0 - start.0) as f64;
                let role = node.map(|node| node.role);
                let name = role.map_or("bench".into(), |role| role.to_string());
                *totals.entry(name).or_insert(0.0) += cores;
                validator_cores.extend((role == Some(Role::Validator)).then_some(cores));
            }
        }
        let round = |cores: f64| (cores * 1e3).round() / 1e3;
        totals.values_mut().for_each(|cores| *cores = round(*cores));
        (totals, find_median(validator_cores).map_or(f64::INFINITY, round))
    }
}

pub fn find_median<T: Copy + PartialOrd>(mut values: Vec<T>) -> Option<T> {
    values.sort_by(|a, b| a.partial_cmp(b).expect("no value is NaN"));
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_cover_the_period_and_omit_restarted_processes() {
        let get_validator = |index| Some(NodeId::new(Role::Validator, index));
        let create_sample = |(time_s, restarted_pid): (u64, u32)| {
            let get_time = |cpu_ms_per_s| Duration::from_millis(time_s * time_s * cpu_ms_per_s);
            let sample = Sample::from([
                (1, (None, get_time(500))),
                (2, (get_validator(0), get_time(50))),
                (restarted_pid, (get_validator(1), get_time(900))),
            ]);
            (Timestamp(1_000 * time_s), sample)
        };
        let sampler = CpuSampler([(0, 3), (1, 3), (3, 4), (4, 4)].map(create_sample).into());
        let expected = BTreeMap::from([("bench".into(), 2.0), ("validator".into(), 0.2)]);
        assert_eq!(sampler.compute_cores(Timestamp(900)..Timestamp(3_100)), (expected, 0.2));
    }
}
