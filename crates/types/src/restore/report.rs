//! What one stopped node holds.

use std::sync::Arc;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::epoch_proof::find_node_change;
use crate::{
    Block, BlockHeader, BlockRef, Chain, ChainId, Epoch, EpochProof, FinalityProof, Hash, Height,
    NodeChange, NodeId, Nonce, ProofError, QuorumCertificate, SafetyRecord, ServedBlocks,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreReport {
    pub chain_id: ChainId,
    pub node: NodeId,
    /// Random, and forgotten when the node starts or its files are restored. So no plan is signed a
    /// second time after a further restore, which would use its epoch twice.
    pub nonce: Nonce,
    pub epoch_proofs: Vec<Arc<EpochProof>>,
    /// The proof of the last final block whose state the node can rebuild, or `None` at genesis.
    pub finalized: Option<FinalityProof>,
    /// The result of [`crate::create_outline`] for that block, which the caller of [`Self::new`] sets.
    pub outline: Vec<FinalityProof>,
    /// The headers of the other blocks that the node holds in full.
    pub unfinalized_headers: Vec<BlockHeader>,
    /// The changes that those blocks apply.
    pub node_changes: Vec<NodeChange>,
    pub locked_qc: Option<QuorumCertificate>,
    /// The epoch of the safety record, below which the validator signs nothing.
    pub signing_epoch: Epoch,
    /// The caller of [`Self::new`] sets it. It is at the end of the plan's binary form.
    #[serde(default, skip_serializing_if = "ServedBlocks::is_default")]
    #[borsh(skip)]
    pub served: ServedBlocks,
}

impl RestoreReport {
    pub fn new(
        chain: &Chain,
        node: NodeId,
        nonce: Nonce,
        finalized: Option<FinalityProof>,
        unfinalized_blocks: &[Arc<Block>],
        safety_record: Option<&SafetyRecord>,
    ) -> Self {
        let blocks = unfinalized_blocks.iter();
        Self {
            chain_id: chain.id(),
            node,
            nonce,
            epoch_proofs: chain.list_epoch_proofs(chain.epoch()),
            finalized,
            outline: Vec::new(),
            unfinalized_headers: blocks.clone().map(|block| block.header().clone()).collect(),
            node_changes: blocks.filter_map(|block| find_node_change(block).cloned()).collect(),
            locked_qc: safety_record.map(|record| record.locked_qc.clone()),
            signing_epoch: safety_record.map_or(Epoch(0), SafetyRecord::get_epoch),
            served: ServedBlocks::default(),
        }
    }

    pub fn compute_digest(&self) -> Hash {
        Hash::of_value("hinterland/restore-report", &(self, &self.served))
    }

    /// Requires a verified report.
    pub fn get_final_height(&self) -> Height {
        self.finalized.as_ref().map_or(Height(0), |proof| proof.header().height)
    }

    /// Returns `chain` in the latest epoch of the report. The last final block may be one that
    /// those epochs abandon, so it verifies under its own.
    pub(super) fn verify(&self, chain: &Chain) -> Result<Chain, ProofError> {
        ProofError::check_field("chain_id", self.chain_id, chain.id())?;
        let chain = chain.to_genesis().with_epochs(&self.epoch_proofs)?;
        if let Some(proof) = &self.finalized {
            proof.verify(&chain.get_epoch(proof.get_epoch())?)?;
        }
        Ok(chain)
    }

    /// Requires a verified report.
    pub(super) fn get_final_block(&self, chain: &Chain) -> BlockRef {
        self.finalized.as_ref().map_or(chain.genesis_block(), |proof| proof.header().to_ref())
    }

    /// Returns the greatest epoch number that the node knows or has signed for.
    pub(super) fn get_last_epoch(&self) -> Epoch {
        self.signing_epoch.max(self.get_known_epoch())
    }

    pub(super) fn get_known_epoch(&self) -> Epoch {
        self.epoch_proofs.last().map_or(Epoch(0), |proof| proof.get_next_epoch())
    }

    pub(super) fn iter_certificates(&self) -> impl Iterator<Item = &QuorumCertificate> {
        self.finalized.iter().map(|proof| &proof.certificate).chain(&self.locked_qc)
    }
}
