//! Proofs that an epoch has forked. At most f faulty validators cannot produce one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockHeader, BlockRef, Chain, Epoch, FinalityProof, QuorumCertificate, VoteData};

/// A certificate of one branch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BranchProof {
    Certificate(QuorumCertificate),
    /// Also proves an ancestor of the block that its certificate finalizes, and that ancestor's parent.
    Finality(FinalityProof),
}

impl BranchProof {
    fn certificate(&self) -> &QuorumCertificate {
        match self {
            Self::Certificate(certificate) => certificate,
            Self::Finality(proof) => &proof.certificate,
        }
    }

    pub fn headers(&self) -> &[BlockHeader] {
        match self {
            Self::Certificate(_) => &[],
            Self::Finality(proof) => &proof.headers,
        }
    }

    fn get_final_block(&self) -> Option<BlockRef> {
        let lowest_block = self.headers().last().map(BlockHeader::to_ref);
        lowest_block.or_else(|| self.certificate().get_finalized_block())
    }

    /// Returns whether the block of `proof` is not of the branch of this proof. It verifies no signature.
    pub fn contradicts(&self, proof: &FinalityProof) -> bool {
        let other = Self::Finality(proof.clone());
        self.find_excluded_block(&other).or_else(|| other.find_excluded_block(self)).is_some()
    }

    /// Returns the final block of this proof, if the branch of `other` cannot include it.
    fn find_excluded_block(&self, other: &Self) -> Option<BlockRef> {
        if self.certificate().data.is_contradicted_by(&other.certificate().data) {
            return self.certificate().get_finalized_block();
        }
        let block = self.get_final_block()?;
        let is_conflicting_child = |header: &BlockHeader| {
            header.height.0.checked_sub(1) == Some(block.height.0) && header.parent_id != block.id
        };
        let is_excluded =
            other.get_final_block().is_some_and(|tip| tip.excludes_lower_block(block))
                || other.headers().last().is_some_and(is_conflicting_child);
        is_excluded.then_some(block)
    }

    fn verify(&self, chain: &Chain) -> bool {
        let has_valid_headers = match self {
            Self::Certificate(_) => true,
            Self::Finality(proof) => proof.verify_headers().is_ok(),
        };
        has_valid_headers && self.certificate().verify(chain).is_ok()
    }
}

impl BlockRef {
    fn excludes_lower_block(self, block: Self) -> bool {
        self.height >= block.height && self.excludes_block(block)
    }
}

impl VoteData {
    /// Returns whether a certificate of this data finalizes a block that one of `other` contradicts. Every
    /// higher final block descends from that block, and so does the block of every later view.
    pub fn is_contradicted_by(&self, other: &Self) -> bool {
        self.get_finalized_block().is_some_and(|block| {
            other.get_finalized_block().is_some_and(|tip| tip.excludes_lower_block(block))
                || (other.view >= self.view && other.block.excludes_block(block))
        })
    }
}

/// Certificates of one epoch that cannot belong to one branch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkProof(pub [BranchProof; 2]);

impl ForkProof {
    pub fn get_epoch(&self) -> Epoch {
        self.0[0].certificate().data.epoch
    }

    /// Returns a final block of one branch that the other branch lacks. It verifies no signature.
    pub fn find_excluded_block(&self) -> Option<BlockRef> {
        let [first, second] = &self.0;
        first.find_excluded_block(second).or_else(|| second.find_excluded_block(first))
    }

    /// Returns whether the validators of the epoch of `chain` have signed both branches. The keys of an
    /// earlier epoch prove nothing, because they may have leaked since their retirement.
    pub fn verify(&self, chain: &Chain) -> bool {
        self.find_excluded_block().is_some() && self.0.iter().all(|branch| branch.verify(chain))
    }
}
