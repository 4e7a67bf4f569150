//! The voting rules. They read no clock.
//!
//! A validator votes for a proposal only if:
//!
//! 1. Its `justify` is a valid certificate of this epoch from an earlier view, and its block is
//!    the block of `justify` or a child of that block.
//! 2. Its view is above the last voted view, and `justify` is not below the lock.
//! 3. The validator has executed the block on verified parent state and matched its roots.
//!
//! And then:
//!
//! 4. The vote locks `justify`, and leaves the node only once the new [`SafetyRecord`] and the
//!    block are durable.
//! 5. A certificate of view `(t, r + 1)` that is justified by view `(t, r)` finalizes the block of
//!    its justification: see [`QuorumCertificate::get_finalized_block`].
//!
//! Across epochs:
//!
//! 6. A new block is in the epoch of the vote. A child of a block that ends its epoch is in the
//!    next one, so the block that ends an epoch is the last that this epoch can finalize.
//!
//! Two quorums share an honest validator, so by rule 2 a view has at most one certificate. If the
//! certificate of view v + 1 finalizes X, every later certificate has an honest signer that is
//! locked at v or higher. By induction over views and rule 1, it certifies X or a descendant.

use hinterland_types::{
    BlockRef, Chain, Epoch, QuorumCertificate, SafetyRecord, SignatureShare, TimeoutCertificate,
    TimeoutData, View, Vote, VoteData, VotingKey,
};

use crate::StatusData;
use crate::replica::{ExecutedBlock, VerifiedQc};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum SafetyError {
    #[error("the validator has no safety record")]
    NoRecord,
    #[error("epoch {epoch}, justify_view {justify_view} or justify_block differs from justify")]
    WrongJustify { epoch: Epoch, justify_view: View },
    #[error("justify_view {justify_view} must be below view {view}")]
    JustifyNotEarlier { justify_view: View, view: View },
    #[error("block {block:?} does not extend justify_block {justify_block:?}")]
    NotExtension { block: BlockRef, justify_block: BlockRef },
    #[error("view {view} must exceed last_voted_view {last_voted_view}")]
    AlreadyVoted { view: View, last_voted_view: View },
    #[error("justify_view {justify_view} is below locked_view {locked_view}")]
    BelowLock { justify_view: View, locked_view: View },
    #[error("block {block:?} is not in epoch {epoch}")]
    OutsideEpoch { block: BlockRef, epoch: Epoch },
    #[error("block {block:?} is not the executed block")]
    NotExecuted { block: BlockRef },
}

pub(crate) struct SafetyRules {
    voting_key: VotingKey,
    /// `None` from the loss of the disk until recovery.
    record: Option<SafetyRecord>,
}

impl SafetyRules {
    pub fn new(voting_key: VotingKey, record: Option<SafetyRecord>) -> Self {
        Self { voting_key, record }
    }

    pub fn record(&self) -> Option<&SafetyRecord> {
        self.record.as_ref()
    }

    /// Applies rules 1 to 3 and 6, and updates the record. The caller must persist
    /// [`Self::record`] before it sends the vote. A repeated request returns the same vote.
    pub fn sign_vote(
        &mut self,
        chain: &Chain,
        data: VoteData,
        justify: &VerifiedQc,
        block: ExecutedBlock,
    ) -> Result<Vote, SafetyError> {
        let record = self.record.as_mut().ok_or(SafetyError::NoRecord)?;
        if record.last_vote != Some(data) {
            check_justify(&data, justify)?;
            check_extension(&data, block)?;
            check_last_vote(&data, record)?;
            check_lock(&data, record)?;
            check_execution(&data, block)?;
            check_block_epoch(&data, block)?;
            record.last_vote = Some(data);
            record.locked_qc = QuorumCertificate::clone(justify);
        }
        Ok(Vote { data, share: chain.sign_share(&self.voting_key, &data) })
    }

    /// Raises the lock to the highest certificate that recovery found, creating a lost record.
    pub fn raise_lock(&mut self, chain: &Chain, high_qc: &VerifiedQc) {
        let record = self.record.get_or_insert_with(|| SafetyRecord::for_genesis(chain));
        if high_qc.view() > record.locked_qc.view() {
            record.locked_qc = QuorumCertificate::clone(high_qc);
        }
    }

    pub fn set_timeout_certificate(&mut self, certificate: Option<TimeoutCertificate>) {
        if let Some(record) = &mut self.record {
            record.timeout_certificate = certificate;
        }
    }

    /// Signs a status for a recovering node, unless it would understate this validator's lock.
    pub fn sign_status(&self, chain: &Chain, data: StatusData) -> Option<SignatureShare> {
        let covers_lock = self.record.as_ref()?.locked_qc.view() <= data.high_view;
        covers_lock.then(|| chain.sign_share(&self.voting_key, &data))
    }

    /// Signs a timeout. Safety does not depend on which terms exist.
    pub fn sign_timeout(&self, chain: &Chain, data: TimeoutData) -> SignatureShare {
        chain.sign_share(&self.voting_key, &data)
    }
}

/// Rule 1: the vote names `justify`, which is from an earlier view.
fn check_justify(data: &VoteData, justify: &VerifiedQc) -> Result<(), SafetyError> {
    let VoteData { epoch, view, justify_view, justify_block, .. } = *data;
    if (epoch, justify_view, justify_block) != (justify.data.epoch, justify.view(), justify.block())
    {
        return Err(SafetyError::WrongJustify { epoch, justify_view });
    }
    if justify_view >= view {
        return Err(SafetyError::JustifyNotEarlier { justify_view, view });
    }
    Ok(())
}

/// Rule 1: the block is the justified block or its child.
fn check_extension(data: &VoteData, executed: ExecutedBlock) -> Result<(), SafetyError> {
    let VoteData { block, justify_block, .. } = *data;
    if block != justify_block && executed.parent_id() != Some(justify_block.id) {
        return Err(SafetyError::NotExtension { block, justify_block });
    }
    Ok(())
}

/// Rule 2: at most one vote per view, in increasing views.
fn check_last_vote(data: &VoteData, record: &SafetyRecord) -> Result<(), SafetyError> {
    let last_voted_view = record.last_vote.map(|vote| vote.view).unwrap_or_default();
    if data.view <= last_voted_view {
        return Err(SafetyError::AlreadyVoted { view: data.view, last_voted_view });
    }
    Ok(())
}

/// Rule 2: the justification is at least as high as the lock.
fn check_lock(data: &VoteData, record: &SafetyRecord) -> Result<(), SafetyError> {
    let justify_view = data.justify_view;
    let locked_view = record.locked_qc.view();
    if justify_view < locked_view {
        return Err(SafetyError::BelowLock { justify_view, locked_view });
    }
    Ok(())
}

/// Rule 3: the vote names the block that was executed.
fn check_execution(data: &VoteData, executed: ExecutedBlock) -> Result<(), SafetyError> {
    if data.block != executed.block() {
        return Err(SafetyError::NotExecuted { block: data.block });
    }
    Ok(())
}

/// Rule 6: a new block is in the epoch of the vote.
fn check_block_epoch(data: &VoteData, executed: ExecutedBlock) -> Result<(), SafetyError> {
    if data.block != data.justify_block && executed.epoch() != Some(data.epoch) {
        return Err(SafetyError::OutsideEpoch { block: data.block, epoch: data.epoch });
    }
    Ok(())
}

#[cfg(test)]
mod tests;
