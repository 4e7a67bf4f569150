//! The regions and relay groups of an epoch, and which nodes connect to each other.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Chain, NodeId, Role};

/// The most groups that a row spans. Its first member takes 1 ms per full chunk and group at 100 Mbit/s.
pub const MAX_ROW_LENGTH: usize = 12;

/// The sizes from which a topology is derived. Only tests change them, to reach a large network's rules
/// with few validators.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TopologyScale {
    /// The number of validators that a relay group has about.
    pub group_size: usize,
    /// The number of validators from which a network is large.
    pub min_large_count: usize,
}

impl Default for TopologyScale {
    fn default() -> Self {
        Self { group_size: 25, min_large_count: 300 }
    }
}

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
    /// The indexes of the groups that the rows of its validators span.
    row_group_indexes: Range<usize>,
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
    is_large: bool,
    has_single_region: bool,
}

impl Topology {
    pub fn new(chain: &Chain, regions: &Regions) -> Self {
        Self::with_scale(chain, regions, TopologyScale::default())
    }

    pub fn with_scale(chain: &Chain, regions: &Regions, scale: TopologyScale) -> Self {
        let labels = regions.0.values().enumerate();
        let labels = labels.flat_map(|(index, nodes)| nodes.iter().map(move |&node| (node, index)));
        let mut topology = Self {
            chain: chain.clone(),
            region_indexes: labels.collect(),
            groups: Vec::new(),
            group_indexes: BTreeMap::new(),
            is_large: chain.count_nodes(Role::Validator) >= scale.min_large_count,
            has_single_region: false,
        };
        let mut members_by_region = BTreeMap::<_, RelayGroup>::new();
        for (node, _) in chain.nodes().iter() {
            let members = members_by_region.entry(topology.find_region(node)).or_default();
            match node.role {
                Role::Validator => members.validators.push(node),
                _ => members.listeners.push(node),
            }
        }
        topology.has_single_region = members_by_region.len() == 1;
        let mut remote_listeners = Vec::new();
        for RelayGroup { validators, listeners, .. } in members_by_region.into_values() {
            if validators.is_empty() {
                remote_listeners.extend(listeners);
                continue;
            }
            let first_index = topology.groups.len();
            let count = ((validators.len() + scale.group_size / 2) / scale.group_size).max(1);
            topology.add_groups(count);
            topology.distribute_nodes(validators, first_index);
            topology.distribute_nodes(listeners, first_index);
        }
        topology.distribute_nodes(remote_listeners, 0);
        topology
    }

    /// Adds the `count` empty groups of one region.
    fn add_groups(&mut self, count: usize) {
        let end_index = self.groups.len() + count;
        let max_length = if self.is_large { MAX_ROW_LENGTH } else { 1 };
        let row_length = count.div_ceil(count.div_ceil(max_length));
        for first_index in (self.groups.len()..end_index).step_by(row_length) {
            let row_group_indexes = first_index..end_index.min(first_index + row_length);
            let new_length = row_group_indexes.end;
            self.groups.resize(new_length, RelayGroup { row_group_indexes, ..Default::default() });
        }
    }

    /// Adds `nodes` in turn to the groups from `first_index`. Consecutive nodes tend to share an
    /// operator and a site, so they are in different groups.
    fn distribute_nodes(&mut self, nodes: Vec<NodeId>, first_index: usize) {
        for (node, index) in nodes.into_iter().zip((first_index..self.groups.len()).cycle()) {
            let RelayGroup { validators, listeners, .. } = &mut self.groups[index];
            if node.role == Role::Validator { validators } else { listeners }.push(node);
            self.group_indexes.insert(node, index);
        }
    }

    /// Returns a number that the nodes of one region share, or `None` for an unlabelled node.
    pub fn find_region(&self, node: NodeId) -> Option<usize> {
        self.region_indexes.get(&node).copied()
    }

    pub fn has_single_region(&self) -> bool {
        self.has_single_region
    }

    /// Returns whether the groups also carry the periodic messages, and rows the chunks between groups.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Iterates over the *row* of `validator`, with the index of each member's group. A row is the
    /// validators at one index of several groups of a region. Unless the network is large, it has one member.
    pub fn iter_row(&self, validator: NodeId) -> impl Iterator<Item = (usize, NodeId)> {
        let row = self.find_group(validator).and_then(|group| {
            let index = group.validators.binary_search(&validator).ok()?;
            let find_member = move |group_index: usize| {
                Some((group_index, *self.groups[group_index].validators.get(index)?))
            };
            Some(group.row_group_indexes.clone().filter_map(find_member))
        });
        row.into_iter().flatten()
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
    /// so do archives, which alone hold the pruned blocks. The members of a group or a row connect to each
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
                    || self.iter_row(first).any(|(_, member)| member == second)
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
    fn rows_of_a_large_network_divide_the_groups_of_a_region_evenly() {
        let config = FixtureConfig { validator_count: 53, ..Default::default() };
        let chain = Fixture::new(&config).chain;
        let list_row = |min_large_count, index| {
            let scale = TopologyScale { group_size: 4, min_large_count };
            let topology = Topology::with_scale(&chain, &Regions::default(), scale);
            let validator = NodeId::new(Role::Validator, index);
            let row = Vec::from_iter(topology.iter_row(validator).map(|(_, member)| member));
            assert!(
                row.iter().all(|&peer| peer == validator || topology.are_peers(validator, peer))
            );
            Vec::from_iter(row.iter().map(|member| member.index))
        };
        assert_eq!(list_row(53, 14), Vec::from_iter(13..20));
        assert_eq!(list_row(53, 20), Vec::from_iter(20..26));
        assert_eq!(list_row(53, 52), [52]);
        assert_eq!(list_row(54, 14), [14]);
    }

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
