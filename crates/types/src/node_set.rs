//! The nodes of one epoch, and the change that leads to those of the next.

use std::collections::BTreeSet;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis_validation::{
    check_node_counts, reject_small_order_node_keys, verify_possession,
};
use crate::{
    Epoch, Genesis, GenesisError, GenesisNode, Hash, NodeId, NodePublicKeys, Release, Role,
    SignatureScheme, VotingPublicKey,
};

/// Bounds the size of an epoch proof, and the proofs of possession that one block verifies.
pub const MAX_CHANGED_NODE_COUNT: usize = 100;
/// The greatest index of a node that joins. It bounds the bitmap of a certificate.
pub const MAX_INDEX_IN_ROLE: u16 = 9_999;
const MAX_ADDRESS_LENGTH: usize = 255;
/// Starts the binary form of a change with `release` or `absent_nodes`. Any other starts with its epoch.
const EXTENSION_TAG: Epoch = Epoch(u32::MAX - 1);

/// Returns the number f of faulty validators that `validator_count` validators tolerate.
pub fn compute_fault_threshold(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

/// A node that joins, or the new keys and addresses of one that stays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NodeUpdate {
    pub node: NodeId,
    pub address: String,
    pub api_url: String,
    pub keys: NodePublicKeys,
}

/// The difference between the nodes of `epoch` and those of the next epoch.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NodeChange {
    /// The epoch that the change ends. It applies to no other set of nodes.
    pub epoch: Epoch,
    pub removals: Vec<NodeId>,
    pub updates: Vec<NodeUpdate>,
    /// The release that every node runs from the next epoch. Such a change has no removals or updates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<Release>,
    /// The nodes of the next epoch for whose readiness the change does not wait.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent_nodes: Vec<NodeId>,
}

impl BorshSerialize for NodeChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.needs_extension_tag() {
            BorshSerialize::serialize(&(EXTENSION_TAG, self.release, &self.absent_nodes), writer)?;
        }
        BorshSerialize::serialize(&(self.epoch, &self.removals, &self.updates), writer)
    }
}

impl BorshDeserialize for NodeChange {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first = Epoch::deserialize_reader(reader)?;
        let has_tag = first == EXTENSION_TAG;
        let (release, absent_nodes, epoch) = if has_tag {
            BorshDeserialize::deserialize_reader(reader)?
        } else {
            (None, Vec::new(), first)
        };
        let (removals, updates) = BorshDeserialize::deserialize_reader(reader)?;
        let change = Self { epoch, removals, updates, release, absent_nodes };
        if has_tag != change.needs_extension_tag() {
            let message = "a change has the extension tag, but no release or absent_nodes";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(change)
    }
}

impl NodeChange {
    pub fn new(epoch: Epoch, removals: Vec<NodeId>, updates: Vec<NodeUpdate>) -> Self {
        Self { epoch, removals, updates, ..Self::default() }
    }

    /// Returns whether the change has a field that rules before version 4 lack.
    pub fn has_extension(&self) -> bool {
        self.release.is_some() || !self.absent_nodes.is_empty()
    }

    fn needs_extension_tag(&self) -> bool {
        self.has_extension() || self.epoch == EXTENSION_TAG
    }

    /// Returns the value of `node_change` in the header of the block that applies the change.
    pub fn compute_digest(&self) -> Hash {
        Hash::of_value("hinterland/node-change", self)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NodeChangeError {
    #[error("the change is for epoch {epoch}; expected {expected}")]
    WrongEpoch { epoch: Epoch, expected: Epoch },
    #[error("the change names {node_count} nodes; it must name 1 to {MAX_CHANGED_NODE_COUNT}")]
    WrongNodeCount { node_count: usize },
    #[error("the change names {node} twice")]
    RepeatedNode { node: NodeId },
    #[error("removals names {node}, which is not in the epoch")]
    UnknownNode { node: NodeId },
    #[error("the index of {node} exceeds {MAX_INDEX_IN_ROLE}")]
    IndexTooLarge { node: NodeId },
    #[error("address or api_url of {node} has more than {MAX_ADDRESS_LENGTH} bytes")]
    AddressTooLong { node: NodeId },
    #[error("a key of {node} was retired after epoch {epoch}; generate new keys")]
    RetiredKey { node: NodeId, epoch: Epoch },
    #[error("a key of {node} belongs to {owner}; generate new keys")]
    ForeignKey { node: NodeId, owner: NodeId },
    #[error("a change with a release has no removals or updates")]
    MixedRelease,
    #[error("release {release} has an earlier rules version than the chain's {rules_version}")]
    EarlierRules { release: Release, rules_version: u32 },
    #[error("absent_nodes names {node}, which is repeated or not in the next epoch")]
    InvalidAbsentNode { node: NodeId },
    #[error("absent_nodes names too many nodes: {0}")]
    TooManyAbsentNodes(crate::ReadinessError),
    #[error(transparent)]
    InvalidNodes(#[from] GenesisError),
}

/// The nodes of each role, ordered by index. A node keeps its index when others leave, so the
/// indexes can have gaps. Schedules use a node's offset in its list instead.
#[derive(Debug, Clone)]
pub struct NodeSet([Vec<(NodeId, GenesisNode)>; Role::ALL.len()]);

impl NodeSet {
    pub(crate) fn for_genesis(genesis: &Genesis) -> Self {
        Self(Role::ALL.map(|role| {
            let nodes = genesis.iter_nodes().filter(|(id, _)| id.role == role);
            nodes.map(|(id, node)| (id, node.clone())).collect()
        }))
    }

    pub fn get_role(&self, role: Role) -> &[(NodeId, GenesisNode)] {
        &self.0[role as usize]
    }

    /// Iterates over the leaders, producers, validators and archives, in that order.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &GenesisNode)> {
        self.0.iter().flatten().map(|(id, node)| (*id, node))
    }

    /// Returns the offset of `node` among its role, or else the offset at which it would join.
    pub(crate) fn find_offset(&self, node: NodeId) -> Result<usize, usize> {
        let nodes = self.get_role(node.role);
        let index = usize::from(node.index);
        match nodes.get(index) {
            Some((id, _)) if *id == node => Ok(index),
            _ => nodes.binary_search_by_key(&node, |(id, _)| *id),
        }
    }

    pub(crate) fn count_validator_indexes(&self) -> usize {
        self.get_role(Role::Validator).last().map_or(0, |(id, _)| usize::from(id.index) + 1)
    }

    /// Lists the voting keys by validator index.
    pub(crate) fn list_voting_keys(&self) -> Vec<Option<VotingPublicKey>> {
        let mut keys = vec![None; self.count_validator_indexes()];
        for (id, node) in self.get_role(Role::Validator) {
            keys[usize::from(id.index)] = node.keys.voting_key;
        }
        keys
    }

    /// Returns the set after `change`, which ends `epoch` and must satisfy the rules for the nodes of `genesis`.
    pub(crate) fn apply_change(
        &self,
        genesis: &Genesis,
        scheme: &dyn SignatureScheme,
        epoch: Epoch,
        change: &NodeChange,
    ) -> Result<Self, NodeChangeError> {
        check_change_structure(change)?;
        let mut next = self.clone();
        for &node in &change.removals {
            let offset = next.find_offset(node).or(Err(NodeChangeError::UnknownNode { node }))?;
            next.0[node.role as usize].remove(offset);
        }
        for NodeUpdate { node, address, api_url, keys } in change.updates.iter().cloned() {
            let (address, api_url) = match genesis.moved_nodes.get(&node) {
                Some(moved) if epoch < moved.epoch => {
                    (moved.address.clone(), moved.api_url.clone())
                }
                _ => (address, api_url),
            };
            let entry = (node, GenesisNode { address, api_url, keys });
            match next.find_offset(node) {
                Ok(offset) => next.0[node.role as usize][offset] = entry,
                Err(offset) => next.0[node.role as usize].insert(offset, entry),
            }
        }
        check_node_counts(|role| next.get_role(role).len())?;
        genesis.validate_keys(next.iter())?;
        for NodeUpdate { node, keys, .. } in &change.updates {
            reject_small_order_node_keys(keys)?;
            verify_possession(*node, keys, |key, proof| scheme.verify_possession(key, proof))?;
        }
        Ok(next)
    }
}

fn check_change_structure(change: &NodeChange) -> Result<(), NodeChangeError> {
    let node_count = change.removals.len() + change.updates.len();
    if change.release.is_some() {
        return if node_count == 0 { Ok(()) } else { Err(NodeChangeError::MixedRelease) };
    }
    if !(1..=MAX_CHANGED_NODE_COUNT).contains(&node_count) {
        return Err(NodeChangeError::WrongNodeCount { node_count });
    }
    let mut named_nodes = BTreeSet::new();
    let mut nodes = change.removals.iter().chain(change.updates.iter().map(|update| &update.node));
    if let Some(&node) = nodes.find(|&&node| !named_nodes.insert(node)) {
        return Err(NodeChangeError::RepeatedNode { node });
    }
    for &NodeUpdate { node, ref address, ref api_url, .. } in &change.updates {
        if node.index > MAX_INDEX_IN_ROLE {
            return Err(NodeChangeError::IndexTooLarge { node });
        }
        if address.len().max(api_url.len()) > MAX_ADDRESS_LENGTH {
            return Err(NodeChangeError::AddressTooLong { node });
        }
    }
    Ok(())
}
