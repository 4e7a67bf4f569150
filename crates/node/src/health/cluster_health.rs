//! An observer's findings about all nodes, and the combination of several observers' findings.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_api_types::{ProblemKind, Unavailability};
use hinterland_types::{Chain, NodeId};

/// It has no entry for a healthy node, so it is usually empty.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ClusterHealth {
    pub unavailable_nodes: BTreeMap<NodeId, Unavailability>,
    /// How far each skewed system clock is ahead of the validators' median.
    pub clock_offsets_ms: BTreeMap<NodeId, i64>,
    pub warnings: BTreeSet<(ProblemKind, NodeId)>,
}

impl ClusterHealth {
    /// Returns what more than half of `observations` state about the nodes of `chain`. A duplicate key
    /// needs only one, because a node dials only the observers that precede it.
    pub fn combine(observations: &[&Self], chain: &Chain) -> Self {
        let is_member = |node: NodeId| chain.get_node(node).is_some();
        let reasons =
            observations.iter().flat_map(|cluster_health| cluster_health.unavailable_nodes.clone());
        let offsets =
            observations.iter().flat_map(|cluster_health| cluster_health.clock_offsets_ms.clone());
        let warnings =
            observations.iter().flat_map(|cluster_health| cluster_health.warnings.iter().copied());
        let warnings: Vec<_> = warnings.filter(|&(_, node)| is_member(node)).collect();
        let duplicates = warnings.iter().filter(|(kind, _)| *kind == ProblemKind::DuplicateKey);
        let agreed =
            select_majority(warnings.iter().map(|&warning| (warning, ())), observations.len());
        Self {
            unavailable_nodes: select_majority(
                reasons.filter(|e| is_member(e.0)),
                observations.len(),
            ),
            clock_offsets_ms: select_majority(
                offsets.filter(|e| is_member(e.0)),
                observations.len(),
            ),
            warnings: agreed.into_keys().chain(duplicates.copied()).collect(),
        }
    }
}

/// Returns the median value of each key that occurs in more than half of `observer_count` `ClusterHealth` reports.
fn select_majority<K: Ord, V: Ord + Copy>(
    entries: impl Iterator<Item = (K, V)>,
    observer_count: usize,
) -> BTreeMap<K, V> {
    let mut values_by_key = BTreeMap::<K, Vec<V>>::new();
    entries.for_each(|(key, value)| values_by_key.entry(key).or_default().push(value));
    values_by_key.retain(|_, values| 2 * values.len() > observer_count);
    let select_median = |(key, mut values): (K, Vec<V>)| {
        values.sort_unstable();
        (key, values[values.len() / 2])
    };
    values_by_key.into_iter().map(select_median).collect()
}
