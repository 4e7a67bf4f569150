//! The transitions: what the adversary may do next, and what follows from it.

use std::fmt;

use crate::search::Model;
use crate::state::{
    Block, BlockSet, Certificate, Proposal, Recovery, SafetyRecord, State, Validator, View,
};
use crate::{Config, Mutation, Violation};

/// A set of honest validators, one bit per index.
#[derive(Debug, Clone, Copy)]
pub struct ValidatorSet(u16);

impl ValidatorSet {
    pub fn from_flags(flags: impl Iterator<Item = bool>) -> Self {
        Self(
            flags.zip(0..).fold(0, |bits, (is_member, index)| bits | u16::from(is_member) << index),
        )
    }

    pub fn iter_indexes(self) -> impl Iterator<Item = usize> {
        (0..u16::BITS as usize).filter(move |index| self.0 >> index & 1 == 1)
    }

    pub fn iter_subsets(self) -> impl Iterator<Item = Self> {
        let get_next = move |bits: &u16| bits.checked_sub(1).map(|bits| bits & self.0);
        std::iter::successors(Some(self.0), get_next).map(Self)
    }

    pub fn count_members(self) -> u8 {
        self.0.count_ones() as u8
    }
}

impl fmt::Display for ValidatorSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter_indexes()).finish()
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Step {
    /// One vote that does not complete a certificate.
    Vote { index: usize, proposal: Proposal },
    /// The votes that complete a certificate, with the open votes and the Byzantine ones.
    Certify { voters: ValidatorSet, proposal: Proposal },
    /// The validator restarts on the record that `init` created, and begins a recovery.
    LoseData { index: usize },
    /// The validator restarts before it has stored its recovered lock. That does not count toward a.
    Restart { index: usize },
    /// The recovery of `index` gets the status of `responder`. It finishes on the last one it needs.
    SendStatus { index: usize, responder: usize },
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Vote { index, proposal } => {
                write!(formatter, "validator {index} votes for {proposal}")
            }
            Self::Certify { voters, proposal } => {
                write!(formatter, "validators {voters} complete the QC for {proposal}")
            }
            Self::LoseData { index } => write!(formatter, "validator {index} loses its data"),
            Self::Restart { index } => {
                write!(formatter, "validator {index} restarts without its recovered lock")
            }
            Self::SendStatus { index, responder } => {
                write!(formatter, "validator {responder} sends its status to validator {index}")
            }
        }
    }
}

impl Model for State {
    type Step = Step;

    fn new(config: &Config) -> Self {
        Self::new(config)
    }

    fn sort_validators(&mut self) {
        self.validators.sort_unstable();
    }

    fn get_violation(&self) -> Option<Violation> {
        self.violation
    }

    fn list_steps(&self, config: &Config) -> Vec<Step> {
        let mut steps = Vec::new();
        for proposal in self.list_proposals(config) {
            self.add_vote_steps(config, proposal, &mut steps);
        }
        let lost_count = self.select_validators(|v| v.has_lost_data).count_members();
        for (index, validator) in self.validators.iter().enumerate() {
            let new_lost_count = lost_count + u8::from(!validator.has_lost_data);
            if self.loss_count < config.max_losses && config.tolerates_losses(new_lost_count) {
                steps.push(Step::LoseData { index });
            }
            if validator.has_unstored_lock {
                steps.push(Step::Restart { index });
            }
            if let Some(Recovery { nonce, .. }) = validator.recovery {
                let responders = self.select_validators(|v| v.answered_nonces & nonce == 0);
                let may_respond = |responder: &usize| {
                    *responder != index || config.has_mutation(Mutation::CountOwnStatus)
                };
                let responders = responders.iter_indexes().filter(may_respond);
                steps.extend(responders.map(|responder| Step::SendStatus { index, responder }));
            }
        }
        steps
    }

    fn apply_step(&mut self, config: &Config, step: Step) {
        match step {
            Step::Vote { index, proposal } => {
                let validator = &mut self.validators[index];
                validator.store_vote(config, proposal);
                validator.open_votes.push(proposal);
                validator.open_votes.sort_unstable();
            }
            Step::Certify { voters, proposal } => {
                for index in voters.iter_indexes() {
                    self.validators[index].store_vote(config, proposal);
                }
                self.add_certificate(config, proposal);
            }
            Step::LoseData { index } => {
                self.loss_count += 1;
                if self.loss_count == config.max_losses {
                    self.finalized_views = Default::default();
                }
                self.validators[index].has_lost_data = true;
                self.start_recovery(config, index, true);
            }
            Step::Restart { index } => {
                self.restart_count += 1;
                if self.restart_count == config.max_restarts {
                    self.validators.iter_mut().for_each(|v| v.has_unstored_lock = false);
                }
                self.start_recovery(config, index, false);
            }
            Step::SendStatus { index, responder } => {
                let reported_view = self.validators[responder].record.locked_view;
                let recovery = self.validators[index].recovery.as_mut().expect("it is recovering");
                recovery.highest_reported_view = recovery.highest_reported_view.max(reported_view);
                let nonce = recovery.nonce;
                self.validators[responder].answered_nonces |= nonce;
                self.try_finish_recovery(config, index);
            }
        }
    }
}

impl Validator {
    /// The first vote after a recovery is the latest point at which a node stores the recovered lock.
    fn store_vote(&mut self, config: &Config, proposal: Proposal) {
        config.record_vote(&mut self.record, proposal);
        self.has_unstored_lock = false;
    }
}

impl State {
    fn select_validators(&self, is_member: impl Fn(&Validator) -> bool) -> ValidatorSet {
        ValidatorSet::from_flags(self.validators.iter().map(is_member))
    }

    /// Lists what a Byzantine leader can propose and the rules do not refuse outright. Forged
    /// certificates and unrelated blocks are enumerated only if a mutation could accept them.
    fn list_proposals(&self, config: &Config) -> Vec<Proposal> {
        let views = || config.iter_views();
        let mut justifies = self.certificates.clone();
        if config.has_mutation(Mutation::SkipCertificateCheck) {
            let blocks = Block::iter_all(config.max_height);
            justifies.extend(
                blocks.flat_map(|block| views().map(move |view| Certificate { view, block })),
            );
        }
        let voted_blocks = self.collect_voted_blocks();
        let mut proposals = Vec::new();
        for justify in justifies {
            let mut blocks = vec![justify.block];
            if config.has_mutation(Mutation::SkipParentCheck) {
                blocks = Block::iter_all(config.max_height).collect();
            } else if justify.block.compute_height() < config.max_height {
                blocks.extend(justify.block.list_children());
            }
            // Unused siblings are interchangeable, so the first one to be proposed is `A`.
            blocks
                .retain(|block| block.get_left_sibling().is_none_or(|a| voted_blocks.contains(a)));
            for block in blocks {
                proposals.extend(views().map(|view| Proposal { view, block, justify }));
            }
        }
        proposals.retain(|&proposal| config.is_acceptable(proposal, &self.certificates));
        proposals
    }

    fn add_vote_steps(&self, config: &Config, proposal: Proposal, steps: &mut Vec<Step>) {
        let has_voted = |validator: &Validator| validator.open_votes.contains(&proposal);
        let candidates = self.select_validators(|validator| {
            validator.recovery.is_none()
                && !has_voted(validator)
                && config.may_vote(validator.record, proposal)
        });
        let vote_count = config.byzantine_count + self.select_validators(has_voted).count_members();
        let missing_count = config.quorum_threshold().saturating_sub(vote_count);
        let voter_sets = candidates.iter_subsets().filter(|s| s.count_members() == missing_count);
        steps.extend(voter_sets.map(|voters| Step::Certify { voters, proposal }));

        let open_count: usize = self.validators.iter().map(|v| v.open_votes.len()).sum();
        if missing_count > 1 && open_count < config.max_open_votes.into() {
            steps.extend(candidates.iter_indexes().map(|index| Step::Vote { index, proposal }));
        }
    }

    fn add_certificate(&mut self, config: &Config, proposal: Proposal) {
        for validator in &mut self.validators {
            validator.open_votes.retain(|&vote| vote != proposal);
        }
        let certificate = Certificate { view: proposal.view, block: proposal.block };
        if let Err(index) = self.certificates.binary_search(&certificate) {
            self.certificates.insert(index, certificate);
        }
        if let Some(block) = config.find_finalized_block(proposal, &self.certificates) {
            self.finalize_block(block);
            if !self.blocks_before_recovery.contains(block) {
                self.try_reset_losses();
            }
            let view = proposal.justify.view;
            if self.loss_count < config.max_losses && !self.finalized_views.contains(&view) {
                self.finalized_views[0] = self.finalized_views[0].max(view);
                self.finalized_views.sort_unstable();
                self.activate_validators(config);
            }
        }
    }

    /// A validator reports `active`, and stops counting toward a, once two finalizing certificates
    /// are justified above the view that its recovery found.
    fn activate_validators(&mut self, config: &Config) {
        let index = usize::from(config.has_mutation(Mutation::ActivateOnFirstCertificate));
        for validator in &mut self.validators {
            if validator
                .recovered_view
                .take_if(|view| *view < self.finalized_views[index])
                .is_some()
            {
                validator.has_lost_data = false;
            }
        }
    }

    /// Starts the validator `index` on the initial record.
    fn start_recovery(&mut self, config: &Config, index: usize, follows_loss: bool) {
        self.end_recovery(index);
        let nonce = 1 << (self.loss_count + self.restart_count - 1);
        let validator = &mut self.validators[index];
        validator.record = SafetyRecord::default();
        validator.has_unstored_lock = false;
        validator.recovered_view = None;
        validator.recovery =
            Some(Recovery { nonce, highest_reported_view: View::default(), follows_loss });
        self.try_finish_recovery(config, index);
    }

    /// Finishes the recovery of `index` if it has enough statuses. Every Byzantine validator
    /// supplies one that reports the genesis certificate.
    fn try_finish_recovery(&mut self, config: &Config, index: usize) {
        let recovery = self.validators[index].recovery.expect("the validator is recovering");
        let responders = self.select_validators(|v| v.answered_nonces & recovery.nonce != 0);
        let status_count = config.byzantine_count + responders.count_members();
        if status_count < config.count_required_statuses(recovery) {
            return;
        }
        let validator = &mut self.validators[index];
        validator.record.locked_view = recovery.highest_reported_view;
        validator.has_unstored_lock = self.restart_count < config.max_restarts;
        validator.recovered_view = (validator.has_lost_data && self.loss_count < config.max_losses)
            .then_some(recovery.highest_reported_view);
        self.activate_validators(config);
        self.end_recovery(index);
        if recovery.follows_loss {
            self.blocks_before_recovery = self.collect_voted_blocks();
        }
        if config.has_mutation(Mutation::ResetFaultsOnRecovery) {
            self.try_reset_losses();
        }
    }

    fn end_recovery(&mut self, index: usize) {
        if let Some(Recovery { nonce, .. }) = self.validators[index].recovery.take() {
            self.validators.iter_mut().for_each(|validator| validator.answered_nonces &= !nonce);
        }
    }

    /// Returns a to zero, unless a validator is still recovering from a loss.
    fn try_reset_losses(&mut self) {
        if self.validators.iter().all(|v| v.recovery.is_none_or(|recovery| !recovery.follows_loss))
        {
            for validator in &mut self.validators {
                (validator.has_lost_data, validator.recovered_view) = (false, None);
            }
            self.blocks_before_recovery = BlockSet::default();
        }
    }
}
