//! Proofs of results: many results that share one proof, and the receipt of one trade.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{LeafHasher, PartialTree, compute_root_from_path};
use crate::{
    BlockHeader, BlockId, Chain, ChainId, EpochProof, FinalityProof, Hash, Height, Name, Outcome,
    ParticipantSummary, ProofError, ResultRef, Salt, Trade, hash_results,
};

pub const RECEIPT_FORMAT_VERSION: u32 = 1;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ProvenSummary {
    pub leaf_index: u32,
    pub salt: Salt,
    pub summary: ParticipantSummary,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ProvenResult {
    pub leaf_index: u32,
    pub salt: Salt,
    pub submitter: Name,
    pub outcome: Outcome,
    pub trade: Trade,
}

impl ProvenResult {
    pub fn as_result(&self) -> ResultRef<'_> {
        ResultRef { submitter: self.submitter, outcome: self.outcome, trade: self.trade.to_ref() }
    }
}

/// Results of one block with a shared Merkle proof and finality proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ProvenResults {
    /// If present, `results` are all the results that its participant receives in the block.
    pub summary: Option<ProvenSummary>,
    pub results: Vec<ProvenResult>,
    pub siblings: Vec<Hash>,
    pub finality_proof: FinalityProof,
}

impl ProvenResults {
    /// Verifies the finality proof, every leaf and, given a summary, that no result is missing.
    pub fn verify(self, chain: &Chain) -> Result<VerifiedResults, ProofError> {
        self.finality_proof.verify(chain)?;
        self.verify_leaves(chain)
    }

    /// Verifies the results of the parent of the final block `child`, which needs no certificate.
    /// Returns no [`VerifiedResults`], because a receipt would contain the unverified certificate.
    pub fn verify_as_parent(
        self,
        chain: &Chain,
        child: &BlockHeader,
    ) -> Result<(BlockHeader, Vec<ProvenResult>), ProofError> {
        let header = self.finality_proof.headers.last().ok_or(ProofError::NoHeaders)?.clone();
        ProofError::check_field("block_id", header.compute_id(), child.parent_id)?;
        Ok((header, self.verify_leaves(chain)?.results))
    }

    fn verify_leaves(self, chain: &Chain) -> Result<VerifiedResults, ProofError> {
        self.check_completeness()?;
        let digests = hash_results(self.results.iter().map(|r| (r.salt, r.as_result())));
        let leaves = self.results.iter().map(|result| result.leaf_index).zip(digests).collect();
        self.verify_digests(chain, leaves)
    }

    /// Checks that `results` are as many as the summary counts, and all for its participant.
    pub(crate) fn check_completeness(&self) -> Result<(), ProofError> {
        if let Some(ProvenSummary { summary, .. }) = &self.summary {
            let is_received = |result: &&ProvenResult| {
                result.as_result().iter_recipients().any(|name| name == summary.participant)
            };
            let expected = summary.result_count as usize;
            ProofError::check_field("the number of results", self.results.len(), expected)?;
            let received_count = self.results.iter().filter(is_received).count();
            ProofError::check_field("the number of own results", received_count, expected)?;
        }
        Ok(())
    }

    /// Verifies the summary and `leaves`, which are the indexes and the digests of `results`.
    pub(crate) fn verify_digests(
        self,
        chain: &Chain,
        mut leaves: Vec<(u32, Hash)>,
    ) -> Result<VerifiedResults, ProofError> {
        let header = self.finality_proof.header();
        if let Some(ProvenSummary { leaf_index, salt, summary }) = &self.summary {
            leaves.insert(0, (*leaf_index, summary.hash_leaf(&mut LeafHasher::default(), *salt)));
        }
        let tree = PartialTree::new(header.leaf_count, leaves, &self.siblings)?;
        ProofError::check_root("results_root", tree.root(), header.results_root)?;
        let proof = Arc::new(SharedProof {
            chain_id: chain.id(),
            epoch_proofs: chain.list_epoch_proofs(self.finality_proof.get_epoch()),
            block_id: header.compute_id(),
            finality_proof: self.finality_proof,
            tree,
        });
        let summary = self.summary.map(|proven| proven.summary);
        Ok(VerifiedResults { summary, results: self.results, proof })
    }
}

/// The output of [`ProvenResults::verify`], from which receipts are cut on demand.
#[derive(Debug)]
pub struct VerifiedResults {
    summary: Option<ParticipantSummary>,
    results: Vec<ProvenResult>,
    proof: Arc<SharedProof>,
}

#[derive(Debug)]
struct SharedProof {
    chain_id: ChainId,
    block_id: BlockId,
    finality_proof: FinalityProof,
    epoch_proofs: Vec<Arc<EpochProof>>,
    tree: PartialTree,
}

impl VerifiedResults {
    /// Returns `results` as all the leaves of a block, without a check of `finality_proof`.
    #[cfg(feature = "testing")]
    pub fn create_unproven(
        chain: &Chain,
        finality_proof: FinalityProof,
        results: Vec<ProvenResult>,
    ) -> Self {
        let digests = hash_results(results.iter().map(|r| (r.salt, r.as_result())));
        let mut leaves = Vec::from_iter((0..).zip(digests));
        leaves.push((results.len() as u32, Hash::ZERO));
        let tree = PartialTree::new(leaves.len() as u32, leaves, &[]).expect("no leaf is missing");
        let (chain_id, block_id) = (chain.id(), finality_proof.header().compute_id());
        let proof = SharedProof { chain_id, block_id, finality_proof, epoch_proofs: vec![], tree };
        Self { summary: None, results, proof: Arc::new(proof) }
    }

    pub fn header(&self) -> &BlockHeader {
        self.proof.finality_proof.header()
    }

    pub fn block_id(&self) -> BlockId {
        self.proof.block_id
    }

    pub fn summary(&self) -> Option<&ParticipantSummary> {
        self.summary.as_ref()
    }

    pub fn results(&self) -> &[ProvenResult] {
        &self.results
    }

    /// The proofs that lead from the genesis file to the epoch of the block.
    pub fn epoch_proofs(&self) -> &[Arc<EpochProof>] {
        &self.proof.epoch_proofs
    }

    /// Proves the items of `self.results()` at `result_indexes`, and reveals no other.
    pub fn select_results(&self, mut result_indexes: Vec<usize>) -> ProvenResults {
        result_indexes.sort_unstable();
        result_indexes.dedup();
        let results = Vec::from_iter(result_indexes.into_iter().map(|i| self.results[i].clone()));
        let siblings = self.proof.tree.prove_leaves(results.iter().map(|r| r.leaf_index).collect());
        ProvenResults {
            summary: None,
            results,
            siblings,
            finality_proof: self.proof.finality_proof.clone(),
        }
    }

    /// Returns the proof of `self.results()[result_index]`, which keeps no result in memory.
    pub fn detach_proof(&self, result_index: usize) -> DetachedProof {
        let ProvenResult { leaf_index, salt, .. } = self.results[result_index];
        DetachedProof { leaf_index, salt, proof: self.proof.clone() }
    }

    /// Returns the receipt of `self.results()[result_index]`.
    pub fn create_receipt(&self, result_index: usize) -> Receipt {
        let ProvenResult { leaf_index, salt, submitter, outcome, trade } =
            self.results[result_index].clone();
        Receipt {
            format_version: RECEIPT_FORMAT_VERSION,
            chain_id: self.proof.chain_id,
            trade,
            result: outcome,
            submitter,
            height: self.header().height,
            block_id: self.proof.block_id,
            leaf_index,
            salt,
            merkle_path: self.proof.tree.get_path(leaf_index),
            finality_proof: self.proof.finality_proof.clone(),
            epoch_proofs: self.proof.epoch_proofs.clone(),
        }
    }
}

/// The proof of one result, for a caller that knows the result's content.
#[derive(Debug)]
pub struct DetachedProof {
    leaf_index: u32,
    salt: Salt,
    proof: Arc<SharedProof>,
}

impl DetachedProof {
    /// Returns the result with this content, or `None` if the proof is that of another.
    pub fn attach_result(
        self,
        submitter: Name,
        outcome: Outcome,
        trade: Trade,
    ) -> Option<VerifiedResults> {
        let Self { leaf_index, salt, proof } = self;
        let result = ProvenResult { leaf_index, salt, submitter, outcome, trade };
        let digest = hash_results([(salt, result.as_result())].into_iter())[0];
        let is_proven = proof.tree.has_leaf(leaf_index, digest);
        is_proven.then(|| VerifiedResults { summary: None, results: vec![result], proof })
    }
}

/// The result of one trade, verifiable with the genesis file alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub format_version: u32,
    pub chain_id: ChainId,
    pub trade: Trade,
    pub result: Outcome,
    /// The signer of the confirmation that produced the result.
    pub submitter: Name,
    pub height: Height,
    pub block_id: BlockId,
    pub leaf_index: u32,
    pub salt: Salt,
    pub merkle_path: Vec<Hash>,
    pub finality_proof: FinalityProof,
    /// The proofs that lead from the genesis file to the epoch of the finality proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_proofs: Vec<Arc<EpochProof>>,
}

impl Receipt {
    pub fn verify(&self, chain: &Chain) -> Result<(), ProofError> {
        ProofError::check_field("format_version", self.format_version, RECEIPT_FORMAT_VERSION)?;
        ProofError::check_field("chain_id", self.chain_id, chain.id())?;
        let chain = &chain.with_receipt_epochs(&self.epoch_proofs, &self.finality_proof)?;
        let header = self.finality_proof.verify(chain)?;
        ProofError::check_field("height", self.height, header.height)?;
        ProofError::check_field("block_id", self.block_id, header.compute_id())?;
        let result = ResultRef {
            submitter: self.submitter,
            outcome: self.result,
            trade: self.trade.to_ref(),
        };
        let leaf = hash_results([(self.salt, result)].into_iter())[0];
        let root =
            compute_root_from_path(header.leaf_count, self.leaf_index, leaf, &self.merkle_path)?;
        ProofError::check_root("results_root", root, header.results_root)
    }
}
