//! An observer's findings about all nodes, and the combination of several observers' findings.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_api_types::{ProblemKind, Unavailability};
use hinterland_types::{Chain, NodeId, Role};

/// It has no entry for a healthy node, so it is usually empty.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ClusterHealth {
    pub unavailable_nodes: BTreeMap<NodeId, Unavailability>,
    /// How far each skewed system clock is ahead of the validators' median.
    pub clock_offsets_ms: BTreeMap<NodeId, i64>,
    pub warnings: BTreeSet<(ProblemKind, NodeId)>,
}

impl ClusterHealth {
    /// Returns whether the chain would stop without the nodes that have no space for trades. At most f
    /// faulty validators cannot cause that, nor can faulty producers beside an honest one.
    pub fn lacks_space_for_trades(&self, chain: &Chain) -> bool {
        let is_full = |node: NodeId| self.warnings.contains(&(ProblemKind::NoSpaceForTrades, node));
        let is_usable =
            |node: &NodeId| !is_full(*node) && !self.unavailable_nodes.contains_key(node);
        let needs_full_node = |(role, min_count): (Role, usize)| {
            chain.iter_node_ids(role).any(is_full)
                && chain.iter_node_ids(role).filter(is_usable).count() < min_count
        };
        [(Role::Validator, chain.quorum_threshold()), (Role::Producer, 1)]
            .into_iter()
            .any(needs_full_node)
    }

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

#[cfg(test)]
mod tests {
    use hinterland_types::testing::Fixture;

    use super::*;

    #[test]
    fn trades_stop_only_if_the_chain_needs_a_node_without_space() {
        let chain = Fixture::default().chain;
        for (full_names, unavailable_names, expected) in [
            ("validator-0 producer-0 producer-1 leader-0 leader-1", "", false),
            ("", "validator-0 validator-1", false),
            ("validator-0", "validator-0", false),
            ("validator-0 validator-1", "", true),
            ("validator-0", "validator-1", true),
            ("producer-0 producer-1", "producer-2", true),
        ] {
            let parse_nodes =
                |names: &'static str| names.split_whitespace().map(|name| name.parse().unwrap());
            let health = ClusterHealth {
                warnings: parse_nodes(full_names)
                    .map(|node| (ProblemKind::NoSpaceForTrades, node))
                    .collect(),
                unavailable_nodes: parse_nodes(unavailable_names)
                    .map(|node| (node, Unavailability::Disconnected))
                    .collect(),
                ..ClusterHealth::default()
            };
            assert_eq!(health.lacks_space_for_trades(&chain), expected, "{health:?}");
        }
    }
}
