//! What the validators sign to resume the chain from backups, in a new epoch with the same nodes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AggregateSignature, BlockId, BlockRef, Chain, Epoch, Height, ProofError, QuorumCertificate,
    Round, Signable, Term, View, VoteData,
};

/// Bounds the size of a certificate.
pub const MAX_RESTORE_ANCESTORS: usize = 512;

/// The term of the commit vote of a restore, which no chain reaches. It is the greatest integer that
/// every JSON parser preserves.
const RESTORE_TERM: Term = Term((1 << 53) - 1);

impl View {
    /// Returns whether this is a view of the commit vote of a restore.
    pub fn is_of_restore(self) -> bool {
        self.term == RESTORE_TERM
    }
}

/// Ends `epoch` at `start_block`, and abandons every block and epoch that does not lead to that block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// The epoch whose validators sign.
    pub epoch: Epoch,
    /// The id of the start block of `epoch`. An abandoned epoch can have the same number and keys.
    pub epoch_start_id: BlockId,
    pub start_block: BlockRef,
    /// Ancestors of `start_block` at whose heights, or in whose slots, other blocks may have become final.
    pub ancestors: Vec<BlockRef>,
    /// A height up to which the abandoned branches have the blocks that remain.
    pub common_height: Height,
    /// Greater than every abandoned epoch.
    pub next_epoch: Epoch,
}

impl Signable for Restore {
    const DOMAIN: &'static str = "hinterland/restore";
}

impl Restore {
    /// Returns whether `block` can be neither `start_block` nor an ancestor of it.
    pub fn abandons_block(&self, block: BlockRef) -> bool {
        let conflicts =
            |&ancestor: &BlockRef| ancestor.max(block).excludes_block(ancestor.min(block));
        self.start_block.excludes_block(block) || self.ancestors.iter().any(conflicts)
    }

    /// Returns whether the block at `height` of a branch from before the restore is known to remain.
    pub fn keeps_position(&self, height: Height, block_id: Option<BlockId>) -> bool {
        let mut blocks = self.ancestors.iter().chain([&self.start_block]);
        height <= self.common_height
            || blocks.any(|block| (block.height, Some(block.id)) == (height, block_id))
    }

    /// Returns the vote that finalizes `start_block` in `epoch`. A lock may be the only trace of
    /// that block's finality.
    pub fn create_commit_vote(&self, epoch: Epoch) -> VoteData {
        let justify_view = View { term: RESTORE_TERM, round: Round(self.next_epoch.0.into()) };
        let view = View { round: justify_view.round.next(), ..justify_view };
        let block = self.start_block;
        VoteData { epoch, view, block, justify_view, justify_block: block }
    }

    pub(crate) fn create_abandonment_error(&self) -> ProofError {
        ProofError::Abandoned { next_epoch: self.next_epoch, start_height: self.start_block.height }
    }

    pub(super) fn validate(&self) -> Result<(), ProofError> {
        let reason = if self.next_epoch <= self.epoch || self.next_epoch.0 > u32::MAX / 2 {
            "next_epoch must be above epoch and below 2^31"
        } else if self.ancestors.len() > MAX_RESTORE_ANCESTORS {
            "ancestors is too long"
        } else {
            return Ok(());
        };
        Err(ProofError::InvalidRestore { reason })
    }
}

/// A [`Restore`] that a quorum of the validators of its `epoch` has signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct RestoreCertificate {
    pub restore: Restore,
    pub signatures: AggregateSignature,
    /// The votes that give `start_block` an ordinary finality proof.
    pub commit_votes: AggregateSignature,
}

impl RestoreCertificate {
    pub fn get_commit_certificate(&self) -> QuorumCertificate {
        let data = self.restore.create_commit_vote(self.restore.epoch);
        QuorumCertificate { data, votes: self.commit_votes.clone() }
    }

    pub(crate) fn verify(&self, chain: &Chain) -> Result<BlockRef, ProofError> {
        self.restore.validate()?;
        let epoch_start = chain.start_block();
        ProofError::check_field("epoch_start_id", self.restore.epoch_start_id, epoch_start.id)?;
        if self.restore.abandons_block(epoch_start) {
            let reason = "start_block does not descend from the start block of epoch";
            return Err(ProofError::InvalidRestore { reason });
        }
        self.signatures.verify(chain, &self.restore, chain.quorum_threshold())?;
        self.get_commit_certificate().verify(chain)?;
        Ok(self.restore.start_block)
    }
}
