//! The rules under test. Each condition can be switched off by one [`Mutation`].

use crate::Config;
use crate::Mutation::{self, *};
use crate::state::{Block, Certificate, Proposal, Recovery, SafetyRecord, View};

impl Config {
    pub(crate) fn require(&self, condition: bool, mutation: Mutation) -> bool {
        condition || self.has_mutation(mutation)
    }

    /// Rules 1 and 3, which do not depend on the validator.
    pub(crate) fn is_acceptable(&self, proposal: Proposal, certificates: &[Certificate]) -> bool {
        let Proposal { view, block, justify } = proposal;
        let is_linked = block == justify.block || block.get_parent() == Some(justify.block);
        self.require(certificates.contains(&justify), SkipCertificateCheck)
            && self.require(justify.view < view, SkipJustifyViewCheck)
            && self.require(is_linked, SkipParentCheck)
            && self.require(block.is_valid(), SkipReplay)
    }

    /// Rule 2.
    pub(crate) fn may_vote(&self, record: SafetyRecord, proposal: Proposal) -> bool {
        self.require(proposal.view > record.last_voted_view, SkipLastVotedCheck)
            && self.require(proposal.justify.view >= record.locked_view, SkipLockCheck)
    }

    /// Rule 4.
    pub(crate) fn record_vote(&self, record: &mut SafetyRecord, proposal: Proposal) {
        if !self.has_mutation(SkipLastVotedUpdate) {
            record.last_voted_view = proposal.view;
        }
        if !self.has_mutation(SkipLockUpdate) {
            record.locked_view = proposal.justify.view;
        }
    }

    /// Rule 5: returns the block that a certificate for `proposal` finalizes.
    pub(crate) fn find_finalized_block(
        &self,
        proposal: Proposal,
        certificates: &[Certificate],
    ) -> Option<Block> {
        let Proposal { view, block, justify } = proposal;
        let previous = Certificate { view: View { round: view.round - 1, ..view }, block };
        if self.has_mutation(FinalizeOnCertificatePair) && certificates.contains(&previous) {
            return Some(block);
        }
        let is_consecutive = self.require(view.term == justify.view.term, FinalizeAcrossTerms)
            && self.require(view.round == justify.view.round + 1, FinalizeAcrossRounds);
        is_consecutive.then_some(justify.block)
    }

    /// Returns how many other validators' statuses a recovery needs.
    pub(crate) fn count_required_statuses(&self, recovery: Recovery) -> u8 {
        match self.mutation {
            Some(SkipRecovery) => 0,
            Some(SkipRecoveryAfterRestart) if !recovery.follows_loss => 0,
            Some(OneStatusFewer) => self.quorum_threshold() - 2,
            _ => self.quorum_threshold() - 1,
        }
    }

    /// Returns whether `lost_count` validators with lost data are within the bound b + a ≤ f.
    pub(crate) fn tolerates_losses(&self, lost_count: u8) -> bool {
        let limit = self.fault_threshold() + u8::from(self.has_mutation(ExceedFaultThreshold));
        self.require(self.byzantine_count + lost_count <= limit, SkipFsync)
    }
}
