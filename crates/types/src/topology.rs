//! The relay groups, and which nodes connect to each other.

use crate::{Chain, NodeId, Role};

impl Chain {
    /// The number of groups into which the validators are divided. A producer sends each group one
    /// copy of a batch.
    pub fn count_relay_groups(&self) -> usize {
        self.count_nodes(Role::Validator).min(self.parameters().relay_group_count.into())
    }

    /// Returns whether any relay group has more than one member.
    pub fn has_relays(&self) -> bool {
        self.count_relay_groups() < self.count_nodes(Role::Validator)
    }

    /// Consecutive validators tend to share an operator and a site, so they are in different groups.
    pub fn get_relay_group(&self, validator: NodeId) -> usize {
        self.get_offset(validator) % self.count_relay_groups()
    }

    pub fn iter_group_members(&self, group_index: usize) -> impl Iterator<Item = NodeId> {
        let validators = self.nodes().get_role(Role::Validator).iter();
        validators.skip(group_index).step_by(self.count_relay_groups()).map(|member| member.0)
    }

    /// Returns whether two nodes keep a connection. Leaders and producers connect to every node.
    /// A validator connects to its relay group and its two neighbours by index on each side, and an
    /// archive to the validators with the lowest indexes, so that catch-up does not load the producers.
    pub fn are_peers(&self, first: NodeId, second: NodeId) -> bool {
        const NEIGHBOUR_DISTANCE: usize = 2;
        let (first, second) = (first.min(second), first.max(second));
        let distance = self.get_offset(first).abs_diff(self.get_offset(second));
        match (first.role, second.role) {
            _ if first == second => false,
            (Role::Validator, Role::Validator) => {
                distance.min(self.count_nodes(Role::Validator) - distance) <= NEIGHBOUR_DISTANCE
                    || self.get_relay_group(first) == self.get_relay_group(second)
            }
            (Role::Validator, Role::Archive) => distance <= NEIGHBOUR_DISTANCE,
            _ => true,
        }
    }
}
