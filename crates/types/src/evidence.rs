//! Signed proof that a node broke the protocol.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Block, BlockHeader, Chain, Epoch, NodeId, SignedHeader, SignedProposal, ValidatorIndex, Vote,
    VoteData,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two blocks of one producer for one slot, parent and attempt.
    ConflictingBlocks(Box<[SignedHeader; 2]>),
    /// Two proposals for one view.
    ConflictingProposals(Box<[SignedProposal; 2]>),
    /// Two votes of one validator in one view.
    ConflictingVotes { voter: ValidatorIndex, votes: Box<[Vote; 2]> },
    /// A signed block that fails replay on its parent. It contains private trades.
    InvalidBlock { block: Arc<Block>, reason: String },
}

impl Evidence {
    pub fn get_epoch(&self) -> Epoch {
        match self {
            Self::ConflictingBlocks(headers) => headers[0].header.epoch,
            Self::ConflictingProposals(proposals) => proposals[0].data.epoch,
            Self::ConflictingVotes { votes, .. } => votes[0].data.epoch,
            Self::InvalidBlock { block, .. } => block.header().epoch,
        }
    }

    /// The result is meaningful only if the evidence verifies.
    pub fn get_offender(&self, chain: &Chain) -> NodeId {
        let chain = chain.find_epoch(self.get_epoch()).unwrap_or_else(|| chain.clone());
        match self {
            Self::ConflictingBlocks(headers) => headers[0].header.producer.into(),
            Self::ConflictingProposals(proposals) => chain.get_leader(proposals[0].data.view.term),
            Self::ConflictingVotes { voter, .. } => (*voter).into(),
            Self::InvalidBlock { block, .. } => block.header().producer.into(),
        }
    }

    /// Checks the signatures and that two messages conflict. Only a replay on the parent's state
    /// confirms the `reason` of an invalid block.
    pub fn verify(&self, chain: &Chain) -> bool {
        let Some(chain) = &chain.find_epoch(self.get_epoch()) else { return false };
        match self {
            Self::ConflictingBlocks(headers) => {
                headers[0].header.conflicts_with(&headers[1].header)
                    && headers.iter().all(|signed| signed.verify(chain))
            }
            Self::ConflictingProposals(proposals) => {
                proposals[0].data.conflicts_with(&proposals[1].data)
                    && proposals.iter().all(|proposal| proposal.verify(chain))
            }
            Self::ConflictingVotes { voter, votes } => {
                votes[0].data.conflicts_with(&votes[1].data)
                    && votes.iter().all(|vote| vote.verify(chain, *voter))
            }
            Self::InvalidBlock { block, .. } => block.signed_header().verify(chain),
        }
    }
}

impl BlockHeader {
    /// Returns whether a producer that signs both headers equivocates. Its fallback block can differ
    /// after a software upgrade.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let get_key = |h: &Self| (h.epoch, h.producer, h.slot, h.parent_id, h.attempt);
        self != other && get_key(self) == get_key(other) && !self.is_fallback()
    }
}

impl VoteData {
    fn conflicts_with(&self, other: &Self) -> bool {
        self != other && (self.epoch, self.view) == (other.epoch, other.view)
    }
}
