//! The regions and relay groups of an epoch, and which nodes connect to each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Chain, NodeId, Role};

/// The number of validators that a relay group has about.
const TARGET_GROUP_SIZE: usize = 25;

/// The nodes of each region, from a node's configuration. The nodes that no region lists form one
/// more region. Only speed depends on the labels, and on all nodes having the same ones.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Regions(pub BTreeMap<String, Vec<NodeId>>);

impl Regions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<(String, NodeId)> for Regions {
    fn from_iter<I: IntoIterator<Item = (String, NodeId)>>(labels: I) -> Self {
        let mut regions = Self::default();
        for (region, node) in labels {
            regions.0.entry(region).or_default().push(node);
        }
        regions
    }
}

/// Nodes of one region that share each copy of a producer's stream.
#[derive(Debug, Default, Clone)]
pub struct RelayGroup {
    /// They take turns to forward a chunk to the other members.
    pub validators: Vec<NodeId>,
    /// The nodes of other roles that receive through the group.
    pub listeners: Vec<NodeId>,
}

impl RelayGroup {
    pub fn iter_members(&self) -> impl Iterator<Item = NodeId> {
        self.validators.iter().chain(&self.listeners).copied()
    }
}

#[derive(Debug, Clone)]
pub struct Topology {
    chain: Chain,
    region_indexes: BTreeMap<NodeId, usize>,
    groups: Vec<RelayGroup>,
    group_indexes: BTreeMap<NodeId, usize>,
}

impl Topology {
    pub fn new(chain: &Chain, regions: &Regions) -> Self {
        let labels = regions.0.values().enumerate();
        let labels = labels.flat_map(|(index, nodes)| nodes.iter().map(move |&node| (node, index)));
        let mut topology = Self {
            chain: chain.clone(),
            region_indexes: labels.collect(),
            groups: Vec::new(),
            group_indexes: BTreeMap::new(),
        };
        let mut members_by_region = BTreeMap::<_, RelayGroup>::new();
        for (node, _) in chain.nodes().iter() {
            let members = members_by_region.entry(topology.find_region(node)).or_default();
            match node.role {
                Role::Validator => members.validators.push(node),
                _ => members.listeners.push(node),
            }
        }
        let mut remote_listeners = Vec::new();
        for RelayGroup { validators, listeners } in members_by_region.into_values() {
            if validators.is_empty() {
                remote_listeners.extend(listeners);
                continue;
            }
            let first_index = topology.groups.len();
            let count = ((validators.len() + TARGET_GROUP_SIZE / 2) / TARGET_GROUP_SIZE).max(1);
            topology.groups.resize(first_index + count, RelayGroup::default());
            topology.distribute_nodes(validators, first_index);
            topology.distribute_nodes(listeners, first_index);
        }
        topology.distribute_nodes(remote_listeners, 0);
        topology
    }

    /// Adds `nodes` in turn to the groups from `first_index`. Consecutive nodes tend to share an
    /// operator and a site, so they are in different groups.
    fn distribute_nodes(&mut self, nodes: Vec<NodeId>, first_index: usize) {
        for (node, index) in nodes.into_iter().zip((first_index..self.groups.len()).cycle()) {
            let RelayGroup { validators, listeners } = &mut self.groups[index];
            if node.role == Role::Validator { validators } else { listeners }.push(node);
            self.group_indexes.insert(node, index);
        }
    }

    /// Returns a number that the nodes of one region share, or `None` for an unlabelled node.
    pub fn find_region(&self, node: NodeId) -> Option<usize> {
        self.region_indexes.get(&node).copied()
    }

    pub fn groups(&self) -> &[RelayGroup] {
        &self.groups
    }

    /// Returns `None` for a node outside the epoch.
    pub fn find_group(&self, node: NodeId) -> Option<&RelayGroup> {
        Some(&self.groups[*self.group_indexes.get(&node)?])
    }

    pub fn share_group(&self, first: NodeId, second: NodeId) -> bool {
        let index = self.group_indexes.get(&first);
        index.is_some() && index == self.group_indexes.get(&second)
    }

    /// Returns whether two nodes keep a connection. Leaders and producers connect to every node, and
    /// so do archives, which alone hold the pruned blocks. The members of a group connect to each
    /// other. A validator also connects to its two neighbours by index on each side, so that
    /// catch-up does not load the producers.
    pub fn are_peers(&self, first: NodeId, second: NodeId) -> bool {
        const NEIGHBOUR_DISTANCE: usize = 2;
        let (first, second) = (first.min(second), first.max(second));
        let distance = self.chain.get_offset(first).abs_diff(self.chain.get_offset(second));
        let validator_count = self.chain.count_nodes(Role::Validator);
        match (first.role, second.role) {
            _ if first == second => false,
            _ if self.share_group(first, second) => true,
            (Role::Validator, Role::Validator) => {
                distance.min(validator_count - distance) <= NEIGHBOUR_DISTANCE
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, FixtureConfig};

    #[test]
    fn every_validator_is_a_peer_of_every_archive() {
        let config = FixtureConfig { validator_count: 100, archive_count: 2, ..Default::default() };
        let chain = Fixture::new(&config).chain;
        let topology = Topology::new(&chain, &Regions::default());
        for validator in chain.iter_node_ids(Role::Validator) {
            let mut archives = chain.iter_node_ids(Role::Archive);
            assert!(archives.all(|archive| topology.are_peers(validator, archive)), "{validator}");
        }
    }
}
