//! The CPU time and the wake-ups of each role's threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hinterland_types::{NodeId, Role, Timestamp};
use serde::Serialize;

use crate::resources::read_thread_statistics;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The sum of the threads with one name, as a mean of the role's nodes.
#[derive(Debug, Default, Clone, PartialEq, Serialize)]
pub struct ThreadUsage {
    pub cpu_ms_per_s: f64,
    pub timeslices_per_s: f64,
}

/// By role and thread name.
pub type ThreadReport = BTreeMap<Role, BTreeMap<String, ThreadUsage>>;

struct ThreadSample {
    time: Timestamp,
    /// The result of [`read_thread_statistics`] for each node.
    nodes: BTreeMap<NodeId, BTreeMap<u32, (String, Duration, u64)>>,
}

#[derive(Default)]
pub struct ThreadSampler(Vec<ThreadSample>);

impl ThreadSampler {
    /// Takes a sample if one is due.
    pub fn poll(&mut self, pids: impl Iterator<Item = (NodeId, u32)>) {
        let time = Timestamp::now();
        if self.0.last().is_none_or(|last| time >= last.time + SAMPLE_INTERVAL) {
            let nodes = pids.map(|(node, pid)| (node, read_thread_statistics(pid))).collect();
            self.0.push(ThreadSample { time, nodes });
        }
    }

    /// Returns the usage between the first and the last sample within `period`.
    pub fn compute_usage(&self, period: Range<Timestamp>) -> Option<ThreadReport> {
        let mut samples = self.0.iter().filter(|sample| period.contains(&sample.time));
        let first = samples.next()?;
        Some(samples.next_back()?.compute_usage_since(first))
    }
}

impl ThreadSample {
    /// Omits the threads that have ended since `first`.
    fn compute_usage_since(&self, first: &Self) -> ThreadReport {
        let duration_s = self.time.0.saturating_sub(first.time.0).max(1) as f64 / 1e3;
        let mut report = ThreadReport::new();
        for (node, threads) in &self.nodes {
            let node_count = self.nodes.keys().filter(|other| other.role == node.role).count();
            let divisor = duration_s * node_count as f64;
            for (id, (name, time, count)) in threads {
                let first_thread = first.nodes.get(node).and_then(|threads| threads.get(id));
                let (_, first_time, first_count) = first_thread.cloned().unwrap_or_default();
                let usage = report.entry(node.role).or_default().entry(name.clone()).or_default();
                usage.cpu_ms_per_s += time.saturating_sub(first_time).as_secs_f64() * 1e3 / divisor;
                usage.timeslices_per_s += count.saturating_sub(first_count) as f64 / divisor;
            }
        }
        for usage in report.values_mut().flat_map(BTreeMap::values_mut) {
            usage.cpu_ms_per_s = (usage.cpu_ms_per_s * 10.0).round() / 10.0;
            usage.timeslices_per_s = usage.timeslices_per_s.round();
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_is_the_mean_of_a_role_and_counts_a_new_thread_from_zero() {
        let create_sample = |time_s: u64, second_id| {
            let thread = ("driver".to_owned(), Duration::from_millis(100 * time_s), 10 * time_s);
            let create_node =
                |(index, id)| (NodeId::new(Role::Validator, index), [(id, thread.clone())].into());
            let nodes = [(0, 1), (1, second_id)].map(create_node).into();
            ThreadSample { time: Timestamp(1_000 * time_s), nodes }
        };
        let sampler =
            ThreadSampler(vec![create_sample(0, 2), create_sample(1, 2), create_sample(3, 3)]);
        let report = sampler.compute_usage(Timestamp(500)..Timestamp(4_000)).unwrap();
        let expected = ThreadUsage { cpu_ms_per_s: 125.0, timeslices_per_s: 13.0 };
        assert_eq!(report[&Role::Validator]["driver"], expected);
    }
}
