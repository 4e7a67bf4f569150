//! Proofs that a block is final.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Block, BlockHeader, BlockId, BlockResults, CertificateError, Chain, Epoch, Hash, Height,
    NodeChangeError, QuorumCertificate, View,
};

/// Why a proof, a receipt or an answer from a node does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the certificate is invalid: {0}")]
    Certificate(#[from] CertificateError),
    #[error("view {view} does not directly follow justify_view {justify_view}")]
    NotFinalizing { view: View, justify_view: View },
    #[error("epoch {epoch} is unknown; its epoch proof is required")]
    UnknownEpoch { epoch: Epoch },
    #[error(
        "epoch {epoch} ended at height {last_height}; the proof finalizes a later or conflicting block"
    )]
    AfterEpochEnd { epoch: Epoch, last_height: Height },
    #[error(
        "a restore of the network has abandoned the block or its epoch, and the chain continues from \
         height {start_height} in epoch {next_epoch}; look the trade or transaction up, and submit it \
         again if it has no result"
    )]
    Abandoned { next_epoch: Epoch, start_height: Height },
    #[error(
        "a restore of the network to height {start_height}, which starts epoch {next_epoch}, abandons \
         blocks or epochs that were verified earlier; if the operators confirm it, run `hinterland \
         trust import` with their certificate"
    )]
    UnimportedRestore { next_epoch: Epoch, start_height: Height },
    #[error("two valid proofs end epoch {epoch} with different blocks")]
    ConflictingEpochEnd { epoch: Epoch },
    #[error("the restore certificate is invalid: {reason}")]
    InvalidRestore { reason: &'static str },
    #[error("the header of an epoch proof has no node_change")]
    EpochNotEnded,
    #[error("the node change is invalid: {0}")]
    NodeChange(#[from] Box<NodeChangeError>),
    #[error("headers is empty")]
    NoHeaders,
    #[error("headers[{index}] has block_id {actual}; expected {expected}")]
    BrokenHeaderChain { index: usize, actual: BlockId, expected: BlockId },
    #[error("the Merkle proof does not fit the tree of {leaf_count} leaves")]
    MalformedMerkleProof { leaf_count: u32 },
    #[error("the proof leads to {field} {actual}; expected {expected}")]
    WrongRoot { field: &'static str, actual: Hash, expected: Hash },
    #[error("{field} is {actual}; expected {expected}")]
    WrongField { field: &'static str, actual: String, expected: String },
}

impl ProofError {
    pub fn check_root(field: &'static str, actual: Hash, expected: Hash) -> Result<(), Self> {
        if actual == expected { Ok(()) } else { Err(Self::WrongRoot { field, actual, expected }) }
    }

    pub fn check_field<T>(field: &'static str, actual: T, expected: T) -> Result<(), Self>
    where
        T: PartialEq + ToString,
    {
        if actual == expected {
            return Ok(());
        }
        Err(Self::WrongField { field, actual: actual.to_string(), expected: expected.to_string() })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct FinalityProof {
    pub certificate: QuorumCertificate,
    /// The headers from the block that `certificate` finalizes back to the proven block.
    pub headers: Vec<BlockHeader>,
}

impl FinalityProof {
    /// Returns the header of the proven block. Panics if `headers` is empty, which
    /// [`FinalityProof::verify`] rejects.
    pub fn header(&self) -> &BlockHeader {
        self.headers.last().expect("a verified proof has a header")
    }

    /// Returns the epoch of the certificate, which is that of every header of a valid proof.
    pub fn get_epoch(&self) -> Epoch {
        self.certificate.data.epoch
    }

    /// Returns the header of the proven block if that block is final on `chain`.
    pub fn verify(&self, chain: &Chain) -> Result<&BlockHeader, ProofError> {
        let header = self.verify_headers()?;
        let signing_chain = chain.get_epoch(self.get_epoch())?;
        chain.certificates.verify_certificate(&signing_chain, &self.certificate)?;
        self.check_epoch_end(chain)?;
        Ok(header)
    }

    /// The proof of a block that a restore keeps may name an abandoned descendant. No block descends
    /// from one that changes the nodes within its epoch.
    fn check_epoch_end(&self, chain: &Chain) -> Result<(), ProofError> {
        let epoch = self.get_epoch();
        let Some(next) = chain.find_next_epoch(epoch) else { return Ok(()) };
        let is_restore =
            chain.iter_restores().any(|restore| restore.start_block == next.start_block());
        let header = if is_restore { self.header() } else { &self.headers[0] };
        chain.check_block(epoch, header.to_ref())
    }

    /// Checks everything except the signature of `certificate`, for a caller that has verified it.
    pub fn verify_headers(&self) -> Result<&BlockHeader, ProofError> {
        let view = self.certificate.view();
        let justify_view = self.certificate.data.justify_view;
        let finalized = self.certificate.get_finalized_block();
        let mut expected = finalized.ok_or(ProofError::NotFinalizing { view, justify_view })?.id;
        for (index, header) in self.headers.iter().enumerate() {
            let actual = header.compute_id();
            if actual != expected {
                return Err(ProofError::BrokenHeaderChain { index, actual, expected });
            }
            ProofError::check_field("epoch", header.epoch, self.get_epoch())?;
            expected = header.parent_id;
        }
        self.headers.last().ok_or(ProofError::NoHeaders)
    }
}

/// What a node stores and serves for each height.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct FinalizedBlock {
    pub block: Arc<Block>,
    pub results: Arc<BlockResults>,
    pub proof: FinalityProof,
}

/// Refuses more outcomes than confirmations, with which many small blocks would fill the memory.
impl BorshDeserialize for FinalizedBlock {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (block, results, proof) = BorshDeserialize::deserialize_reader(reader)?;
        Self { block, results, proof }.check_outcome_count()
    }
}

impl FinalizedBlock {
    /// Refuses decoded results with more outcomes than the block has confirmations.
    pub fn check_outcome_count(self) -> io::Result<Self> {
        let count = self.results.outcomes.len();
        let limit: usize = self.block.batches().iter().map(|batch| batch.trade_count()).sum();
        if count > limit {
            let message = format!("outcomes has {count} entries for {limit} confirmations");
            return Err(io::Error::other(message));
        }
        Ok(self)
    }
}
