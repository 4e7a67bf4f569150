//! A pending change of the nodes or of their release, and the signatures that activate it.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Chain, DateTime, Hash, NodeChange, NodeId, NodePublicKeys, Role, Settings, Signable, Signature,
    SignatureClaim, SigningKey, Slot, compute_fault_threshold,
};

/// How long a readiness signature counts, unless blocks or the network are very slow.
const MIN_READINESS_LIFETIME: Duration = Duration::from_secs(10);
/// Added to the index of a node whose next machine syncs while its current one is a member.
pub const LEARNER_ALIAS_OFFSET: u16 = 50_000;

/// A change that the operators have signed, and that waits for the readiness of its nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PendingChange {
    pub change: NodeChange,
    /// That of its transaction. Only a block with an earlier timestamp may activate the change.
    pub expires_at: DateTime,
}

/// States that `node` has finalized the block of `slot`, and could work in the epoch that the change starts.
#[derive(BorshSerialize)]
struct Readiness {
    change_digest: Hash,
    node: NodeId,
    slot: Slot,
}

impl Signable for Readiness {
    const DOMAIN: &'static str = "hinterland/readiness";
}

/// A node's signature of readiness, under the `network_key` that it has after the change.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ReadinessSignature {
    pub node: NodeId,
    /// That of the node's latest final block.
    pub slot: Slot,
    pub signature: Signature,
}

impl ReadinessSignature {
    pub fn sign(
        chain: &Chain,
        key: &SigningKey,
        change_digest: Hash,
        node: NodeId,
        slot: Slot,
    ) -> Self {
        Self { node, slot, signature: chain.sign(key, &Readiness { change_digest, node, slot }) }
    }

    /// Returns whether the signature counts in the block of `slot`.
    pub fn is_current(&self, chain: &Chain, settings: &Settings, slot: Slot) -> bool {
        let block_time = chain.parameters().block_interval() + settings.network_delay();
        let lifetime = MIN_READINESS_LIFETIME.max(10 * block_time);
        self.slot < slot && chain.get_slot_start(slot) <= chain.get_slot_start(self.slot) + lifetime
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReadinessError {
    #[error("the change is not the pending one")]
    NotPending,
    #[error("the change waits for {node}")]
    MissingNode { node: NodeId },
    #[error("the next epoch needs {threshold} of its {role}s, and {ready_count} are ready")]
    TooFewNodes { role: Role, threshold: usize, ready_count: usize },
    #[error("signatures is not in ascending order of node")]
    Unordered,
    #[error("the signature of {node} for slot {slot} is too old, or not of an earlier block")]
    OutdatedSignature { node: NodeId, slot: Slot },
    #[error("a signature does not verify under the network_key of a node of the next epoch")]
    InvalidSignature,
}

/// In each method, `chain` is in the epoch that the change ends.
impl NodeChange {
    /// Returns the keys that `node` has after the change.
    pub fn find_next_keys<'a>(
        &'a self,
        chain: &'a Chain,
        node: NodeId,
    ) -> Option<&'a NodePublicKeys> {
        let update = self.updates.iter().find(|update| update.node == node);
        let member = chain.get_node(node).filter(|_| !self.removals.contains(&node));
        update.map(|update| &update.keys).or(member.map(|member| &member.keys))
    }

    pub fn list_next_nodes(&self, chain: &Chain) -> BTreeSet<NodeId> {
        let members =
            chain.nodes().iter().map(|(id, _)| id).filter(|id| !self.removals.contains(id));
        members.chain(self.updates.iter().map(|update| update.node)).collect()
    }

    /// Returns whether the change cannot activate without `node`, which is in the next epoch.
    pub fn requires_node(&self, chain: &Chain, node: NodeId) -> bool {
        let has_new_keys =
            self.find_next_keys(chain, node) != chain.get_node(node).map(|n| &n.keys);
        (self.release.is_some() || has_new_keys) && !self.absent_nodes.contains(&node)
    }

    /// Checks that `ready_nodes` include the required ones, a quorum of the next validators and a next
    /// producer, which can also lead.
    pub fn check_ready_nodes(
        &self,
        chain: &Chain,
        ready_nodes: &BTreeSet<NodeId>,
    ) -> Result<(), ReadinessError> {
        let next_nodes = self.list_next_nodes(chain);
        let iter_role = |role| next_nodes.iter().filter(move |node| node.role == role);
        let validator_count = iter_role(Role::Validator).count();
        let quorum_size = validator_count - compute_fault_threshold(validator_count);
        for (role, threshold) in [(Role::Validator, quorum_size), (Role::Producer, 1)] {
            let ready_count = iter_role(role).filter(|node| ready_nodes.contains(node)).count();
            if ready_count < threshold {
                return Err(ReadinessError::TooFewNodes { role, threshold, ready_count });
            }
        }
        let missing =
            next_nodes.difference(ready_nodes).find(|&&node| self.requires_node(chain, node));
        missing.map_or(Ok(()), |&node| Err(ReadinessError::MissingNode { node }))
    }

    /// Verifies each of `signatures`, whatever its age.
    pub fn verify_readiness(
        &self,
        chain: &Chain,
        signatures: &[ReadinessSignature],
    ) -> Result<(), ReadinessError> {
        let change_digest = self.compute_digest();
        let claims = signatures.iter().map(|&ReadinessSignature { node, slot, signature }| {
            let public_key = self.find_next_keys(chain, node)?.network_key;
            let digest = chain.compute_digest(&Readiness { change_digest, node, slot });
            Some(SignatureClaim::new(public_key, digest, signature))
        });
        let claims: Option<Vec<_>> = claims.collect();
        let is_valid = claims.is_some_and(|claims| chain.scheme().verify_all(&claims));
        is_valid.then_some(()).ok_or(ReadinessError::InvalidSignature)
    }

    /// Checks that `signatures` let the block of `slot` activate the change.
    pub fn check_activation(
        &self,
        chain: &Chain,
        settings: &Settings,
        slot: Slot,
        signatures: &[ReadinessSignature],
    ) -> Result<(), ReadinessError> {
        if !signatures.is_sorted_by(|left, right| left.node < right.node) {
            return Err(ReadinessError::Unordered);
        }
        if let Some(outdated) = signatures.iter().find(|s| !s.is_current(chain, settings, slot)) {
            return Err(ReadinessError::OutdatedSignature {
                node: outdated.node,
                slot: outdated.slot,
            });
        }
        self.check_ready_nodes(chain, &signatures.iter().map(|entry| entry.node).collect())?;
        self.verify_readiness(chain, signatures)
    }

    /// Iterates over the *learners*, which sync while the change is pending: the updates with a new
    /// `network_key`, each with its name as a peer. That is an alias if a member has the node's own name.
    pub fn iter_learners<'a>(
        &'a self,
        chain: &'a Chain,
    ) -> impl Iterator<Item = (NodeId, &'a crate::NodeUpdate)> {
        self.updates.iter().filter_map(|update| {
            let NodeId { role, index } = update.node;
            match chain.get_node(update.node) {
                None => Some((update.node, update)),
                Some(member) if member.keys.network_key == update.keys.network_key => None,
                Some(_) => Some((NodeId::new(role, LEARNER_ALIAS_OFFSET + index), update)),
            }
        })
    }
}
