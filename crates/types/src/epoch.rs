//! The proof that an epoch has ended, and the methods of [`Chain`] that move between epochs.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AdminAction, Block, BlockRef, Chain, Epoch, FinalityProof, GenesisError, Height, NodeChange,
    NodeChangeError, NodeId, NodePublicKeys, NodeSet, NodeUpdate, ProofError, QuorumCertificate,
    SignatureScheme, iter_transactions,
};

/// Proves, to whoever knows the nodes of `change.epoch`, the nodes of the next epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct EpochProof {
    pub change: NodeChange,
    /// Has one header, whose `node_change` is the digest of `change`.
    pub finality_proof: FinalityProof,
}

impl EpochProof {
    /// Returns `None` unless `block`, which `certificate` finalizes, ends its epoch.
    pub fn for_block(block: &Block, certificate: &QuorumCertificate) -> Option<Self> {
        let digest = block.header().node_change?;
        let change = iter_transactions(block.batches()).find_map(|t| match &t.action {
            AdminAction::ChangeNodes(change) if change.compute_digest() == digest => Some(change),
            _ => None,
        })?;
        let certificate = certificate.clone();
        let headers = vec![block.header().clone()];
        Some(Self {
            change: change.clone(),
            finality_proof: FinalityProof { certificate, headers },
        })
    }

    /// Returns the block that ends the epoch of `chain`.
    fn verify(&self, chain: &Chain) -> Result<BlockRef, ProofError> {
        let FinalityProof { certificate, headers } = &self.finality_proof;
        ProofError::check_field("the number of headers", headers.len(), 1)?;
        let header = self.finality_proof.verify_headers()?;
        let expected = header.node_change.ok_or(ProofError::EpochNotEnded)?;
        ProofError::check_root("node_change", self.change.compute_digest(), expected)?;
        certificate.verify(chain)?;
        Ok(BlockRef { height: header.height, slot: header.slot, id: header.compute_id() })
    }
}

/// What is constant within one epoch.
pub(crate) struct EpochState {
    pub epoch: Epoch,
    pub nodes: NodeSet,
    pub scheme: Arc<dyn SignatureScheme>,
    pub start_block: BlockRef,
    /// `None` for epoch 0.
    pub start_proof: Option<Arc<EpochProof>>,
}

impl Chain {
    pub fn epoch(&self) -> Epoch {
        self.current.epoch
    }

    /// The block from which this epoch starts: the last of the previous epoch, or genesis.
    pub fn start_block(&self) -> BlockRef {
        self.current.start_block
    }

    /// The proof that ended the previous epoch.
    pub fn start_proof(&self) -> Option<&Arc<EpochProof>> {
        self.current.start_proof.as_ref()
    }

    /// Returns the chain in `epoch`, unless that is later than the epoch of `self`.
    pub fn find_epoch(&self, epoch: Epoch) -> Option<Self> {
        let current = self.list_states().get(epoch.0 as usize)?.clone();
        Some(Self { current, ..self.clone() })
    }

    /// Lists the proofs that lead from the genesis file to `epoch`, or to the epoch of `self` if
    /// that is earlier.
    pub fn list_epoch_proofs(&self, epoch: Epoch) -> Vec<Arc<EpochProof>> {
        let states = self.list_states().iter().take_while(|state| state.epoch <= epoch);
        states.filter_map(|state| state.start_proof.clone()).collect()
    }

    /// Iterates over the chain in each epoch from 0 to that of `self`.
    pub fn iter_epochs(&self) -> impl Iterator<Item = Self> {
        (0..).map_while(|index| self.find_epoch(Epoch(index)))
    }

    /// Returns the height of the latest block that removed `node`.
    pub fn find_removal_height(&self, node: NodeId) -> Option<Height> {
        let removal = self.list_states().iter().rfind(|state| {
            state.start_proof.as_ref().is_some_and(|proof| proof.change.removals.contains(&node))
        });
        removal.map(|state| state.start_block.height)
    }

    /// Returns the chain in epoch 0.
    pub fn to_genesis(&self) -> Self {
        Self { current: self.epochs[0].clone(), ..self.clone() }
    }

    fn list_states(&self) -> &[Arc<EpochState>] {
        &self.epochs[..=self.epoch().0 as usize]
    }

    /// Returns the nodes that follow those of this epoch if `change` applies.
    pub fn apply_node_change(&self, change: &NodeChange) -> Result<NodeSet, NodeChangeError> {
        if change.epoch != self.epoch() {
            let epoch = change.epoch;
            let expected = self.epoch();
            return Err(NodeChangeError::WrongEpoch { epoch, expected });
        }
        self.nodes().apply_change(self.genesis(), self.scheme(), change)
    }

    /// Checks that `change` sets no key that only earlier epochs list, which its node may have erased, and
    /// none of another node, whose name its data directory and the genesis file are bound to.
    pub fn check_retired_keys(&self, change: &NodeChange) -> Result<(), NodeChangeError> {
        let find_last_owner = |has_key: &dyn Fn(&NodePublicKeys) -> bool| {
            self.list_states().iter().rev().find_map(|state| {
                let (owner, _) = state.nodes.iter().find(|(_, node)| has_key(&node.keys))?;
                Some((state.epoch, owner))
            })
        };
        for &NodeUpdate { node, ref keys, .. } in &change.updates {
            let voting_owner = keys
                .voting_key
                .and_then(|key| find_last_owner(&|other| other.voting_key == Some(key)));
            let signing_owners = keys.iter_signing_keys().filter_map(|key| {
                find_last_owner(&|other| other.iter_signing_keys().any(|other| other == key))
            });
            for (epoch, owner) in signing_owners.chain(voting_owner) {
                if epoch < self.epoch() {
                    return Err(NodeChangeError::RetiredKey { node, epoch });
                } else if owner != node {
                    return Err(NodeChangeError::ForeignKey { node, owner });
                }
            }
        }
        Ok(())
    }

    /// Verifies `proof` under the epoch that it ends. Returns the chain in the next epoch, or `self`
    /// if it already contains that epoch.
    pub fn with_epoch(&self, proof: &Arc<EpochProof>) -> Result<Self, ProofError> {
        let epoch = proof.change.epoch;
        let ended = self.find_epoch(epoch).ok_or(ProofError::UnknownEpoch { epoch })?;
        if let Some(next) = self.find_epoch(epoch.next()) {
            if next.start_proof() != Some(proof) {
                let start_block = proof.verify(&ended)?;
                ProofError::check_field("block_id", start_block.id, next.start_block().id)?;
            }
            return Ok(self.clone());
        }
        let start_block = proof.verify(self)?;
        let current = Arc::new(self.create_next_state(proof, start_block).map_err(Box::new)?);
        let epochs = self.list_states().iter().chain([&current]).cloned().collect();
        Ok(Self { current, epochs, ..self.clone() })
    }

    /// Applies [`Chain::with_epoch`] to each of `proofs` in order.
    pub fn with_epochs(&self, proofs: &[Arc<EpochProof>]) -> Result<Self, ProofError> {
        proofs.iter().try_fold(self.clone(), |chain, proof| chain.with_epoch(proof))
    }

    /// Verifies `proofs`, which must lead from epoch 0 to that of `finality_proof`.
    pub(crate) fn with_receipt_epochs(
        &self,
        proofs: &[Arc<EpochProof>],
        finality_proof: &FinalityProof,
    ) -> Result<Self, ProofError> {
        let expected = finality_proof.get_epoch().0 as usize;
        ProofError::check_field("the number of epoch_proofs", proofs.len(), expected)?;
        for (proof, index) in proofs.iter().zip(0..) {
            ProofError::check_field("the epoch of a change", proof.change.epoch, Epoch(index))?;
        }
        self.with_epochs(proofs)
    }

    fn create_next_state(
        &self,
        proof: &Arc<EpochProof>,
        start_block: BlockRef,
    ) -> Result<EpochState, NodeChangeError> {
        let nodes = self.apply_node_change(&proof.change)?;
        let scheme = self.scheme().with_voting_keys(&nodes.list_voting_keys());
        let scheme = scheme.ok_or(GenesisError::MalformedVotingKey)?.into();
        let epoch = self.epoch().next();
        let start_proof = Some(proof.clone());
        Ok(EpochState { epoch, nodes, scheme, start_block, start_proof })
    }
}
