//! The time that nodes spend on replay, fsync and aggregation, from their metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use hinterland_client::ChainReader;
use hinterland_types::{NodeId, Role};
use tokio::time::timeout;

const MAX_VALIDATOR_COUNT: usize = 16;
/// How long a paused node can delay the report.
const METRICS_TIMEOUT: Duration = Duration::from_secs(1);

/// The mean duration of one operation, in milliseconds. It is 0 if no node reported one.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub(crate) struct NodeTimes {
    pub replay_ms: f64,
    pub fsync_ms: f64,
    pub aggregation_ms: f64,
}

/// The metrics of the possible leaders and of a sample of the validators.
pub(crate) struct MetricsSnapshot(BTreeMap<NodeId, String>);

impl MetricsSnapshot {
    pub async fn read(reader: &ChainReader) -> Self {
        let chain = reader.chain();
        let leaders = chain.iter_node_ids(Role::Leader).chain(chain.iter_node_ids(Role::Producer));
        let step = chain.count_nodes(Role::Validator).div_ceil(MAX_VALIDATOR_COUNT);
        let nodes = leaders.chain(chain.iter_node_ids(Role::Validator).step_by(step));
        let read_metrics = async |node| {
            Some((node, timeout(METRICS_TIMEOUT, reader.get_metrics(node)).await.ok()?.ok()?))
        };
        Self(join_all(nodes.map(read_metrics)).await.into_iter().flatten().collect())
    }

    pub fn compute_times_since(&self, earlier: &Self) -> NodeTimes {
        let is_validator = |node: NodeId| node.role == Role::Validator;
        NodeTimes {
            replay_ms: self.compute_mean_ms(earlier, "replay", is_validator),
            fsync_ms: self.compute_mean_ms(earlier, "fsync", is_validator),
            aggregation_ms: self.compute_mean_ms(earlier, "aggregation", |_| true),
        }
    }

    fn compute_mean_ms(&self, earlier: &Self, name: &str, filter: impl Fn(NodeId) -> bool) -> f64 {
        let get_increase = |node: &NodeId, suffix| {
            let prefix = format!("hinterland_{name}_seconds_{suffix} ");
            let find_value = |snapshot: &Self| {
                let mut lines = snapshot.0.get(node)?.lines();
                lines.find_map(|line| line.strip_prefix(&prefix)?.parse::<f64>().ok())
            };
            // A node that has restarted counts from zero.
            Some(find_value(self)? - find_value(earlier)?).filter(|increase| *increase >= 0.0)
        };
        let nodes = self.0.keys().filter(|&&node| filter(node));
        let (sum_s, count) = nodes
            .filter_map(|node| get_increase(node, "sum").zip(get_increase(node, "count")))
            .fold((0.0, 0.0), |total, (sum_s, count)| (total.0 + sum_s, total.1 + count));
        1e3 * sum_s / f64::max(count, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn means_cover_the_interval_and_omit_restarted_nodes() {
        let create_snapshot = |values: [(f64, u32); 3]| {
            let format_metrics = |(index, (sum_s, count))| {
                let name = "hinterland_fsync_seconds";
                let text = format!("{name}_sum {sum_s}\n{name}_count {count}\n");
                (NodeId::new(Role::Validator, index), text)
            };
            MetricsSnapshot((0..).zip(values).map(format_metrics).collect())
        };
        let earlier = create_snapshot([(1.0, 10), (2.0, 10), (9.0, 90)]);
        let times = create_snapshot([(1.5, 13), (2.5, 11), (1.0, 1)]).compute_times_since(&earlier);
        assert_eq!(times, NodeTimes { fsync_ms: 250.0, ..NodeTimes::default() });
    }
}
