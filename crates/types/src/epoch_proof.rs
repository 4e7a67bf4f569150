//! The proof that an epoch has ended.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AdminAction, AggregateSignature, Block, BlockRef, Chain, Epoch, FinalityProof, NodeChange,
    ProofError, QuorumCertificate, Restore, RestoreCertificate, iter_transactions,
};

/// Starts the binary form of a restore certificate. That of a node change starts with its epoch.
const RESTORE_TAG: Epoch = Epoch(u32::MAX);

/// Proves, to whoever knows the nodes of one epoch, the number, the start block and the nodes of the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged, try_from = "JsonFields")]
pub enum EpochProof {
    NodeChange(NodeChangeProof),
    Restore(RestoreCertificate),
}

/// The fields of both variants. Unlike an untagged enum, it reports which field is malformed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonFields {
    change: Option<NodeChange>,
    finality_proof: Option<FinalityProof>,
    restore: Option<Restore>,
    signatures: Option<AggregateSignature>,
    commit_votes: Option<AggregateSignature>,
}

impl TryFrom<JsonFields> for EpochProof {
    type Error = &'static str;

    fn try_from(fields: JsonFields) -> Result<Self, Self::Error> {
        let JsonFields { change, finality_proof, restore, signatures, commit_votes } = fields;
        match (change, finality_proof, restore, signatures, commit_votes) {
            (Some(change), Some(proof), None, None, None) => Ok(Self::for_change(change, proof)),
            (None, None, Some(restore), Some(signatures), Some(commit_votes)) => {
                Ok(Self::Restore(RestoreCertificate { restore, signatures, commit_votes }))
            }
            _ => Err("an epoch proof must have either change and finality_proof, or restore, \
                      signatures and commit_votes"),
        }
    }
}

/// Proves that a final block has applied `change`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NodeChangeProof {
    pub change: NodeChange,
    /// Has one header, whose `node_change` is the digest of `change`.
    pub finality_proof: FinalityProof,
}

impl NodeChangeProof {
    fn verify(&self, chain: &Chain) -> Result<BlockRef, ProofError> {
        let FinalityProof { certificate, headers } = &self.finality_proof;
        ProofError::check_field("the number of headers", headers.len(), 1)?;
        let header = self.finality_proof.verify_headers()?;
        let expected = header.node_change.ok_or(ProofError::EpochNotEnded)?;
        ProofError::check_root("node_change", self.change.compute_digest(), expected)?;
        certificate.verify(chain)?;
        Ok(header.to_ref())
    }
}

/// Returns the change with which `block` ends its epoch.
pub(crate) fn find_node_change(block: &Block) -> Option<&NodeChange> {
    let digest = block.header().node_change?;
    iter_transactions(block.batches()).find_map(|transaction| match &transaction.action {
        AdminAction::ChangeNodes(change) | AdminAction::ActivateChange { change, .. }
            if change.compute_digest() == digest =>
        {
            Some(change)
        }
        _ => None,
    })
}

impl EpochProof {
    pub fn for_change(change: NodeChange, finality_proof: FinalityProof) -> Self {
        Self::NodeChange(NodeChangeProof { change, finality_proof })
    }

    /// Returns `None` unless `block`, which `certificate` finalizes, changes the nodes.
    pub fn for_block(block: &Block, certificate: &QuorumCertificate) -> Option<Self> {
        let change = find_node_change(block)?.clone();
        let (certificate, headers) = (certificate.clone(), vec![block.header().clone()]);
        Some(Self::for_change(change, FinalityProof { certificate, headers }))
    }

    pub fn as_node_change(&self) -> Option<&NodeChangeProof> {
        match self {
            Self::NodeChange(proof) => Some(proof),
            Self::Restore(_) => None,
        }
    }

    pub fn as_restore(&self) -> Option<&Restore> {
        match self {
            Self::NodeChange(_) => None,
            Self::Restore(certificate) => Some(&certificate.restore),
        }
    }

    /// Returns the epoch that the proof ends.
    pub fn get_epoch(&self) -> Epoch {
        match self {
            Self::NodeChange(proof) => proof.change.epoch,
            Self::Restore(certificate) => certificate.restore.epoch,
        }
    }

    pub fn get_next_epoch(&self) -> Epoch {
        match self {
            Self::NodeChange(proof) => Epoch(proof.change.epoch.0.saturating_add(1)),
            Self::Restore(certificate) => certificate.restore.next_epoch,
        }
    }

    /// Returns the certificate of the ended epoch that finalizes the start block of the next one.
    pub fn get_commit_certificate(&self) -> QuorumCertificate {
        match self {
            Self::NodeChange(proof) => proof.finality_proof.certificate.clone(),
            Self::Restore(certificate) => certificate.get_commit_certificate(),
        }
    }

    /// Returns the start block of the epoch after that of `chain`.
    pub(crate) fn verify(&self, chain: &Chain) -> Result<BlockRef, ProofError> {
        match self {
            Self::NodeChange(proof) => proof.verify(chain),
            Self::Restore(certificate) => certificate.verify(chain),
        }
    }
}

impl BorshSerialize for EpochProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::NodeChange(proof) => BorshSerialize::serialize(proof, writer),
            Self::Restore(certificate) => {
                BorshSerialize::serialize(&(RESTORE_TAG, certificate), writer)
            }
        }
    }
}

impl BorshDeserialize for EpochProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; size_of::<Epoch>()]>::deserialize_reader(reader)?;
        if prefix == RESTORE_TAG.0.to_le_bytes() {
            RestoreCertificate::deserialize_reader(reader).map(Self::Restore)
        } else {
            NodeChangeProof::deserialize_reader(&mut prefix.chain(reader)).map(Self::NodeChange)
        }
    }
}
