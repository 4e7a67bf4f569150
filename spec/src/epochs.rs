//! The model of epoch changes. The child `A` of a block changes nothing. Its children `B` and `X`
//! end the epoch, and each activates a set of validators that is disjoint from every other set.

use borsh::BorshSerialize;
use derive_more::Display;

use crate::search::Model;
use crate::state::{Block, Certificate, Proposal, SafetyRecord, View};
use crate::steps::ValidatorSet;
use crate::{Config, Mutation, Violation};

/// The validators that `start_block` has activated. They stay active for ever.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
struct Epoch {
    start_block: Block,
    /// One per honest validator.
    records: Vec<SafetyRecord>,
    /// Whether the validators have been restored since the epoch ended.
    is_restored: bool,
    /// Sorted. The first is the synthetic certificate of `start_block`.
    certificates: Vec<Certificate>,
}

#[derive(Debug, Clone, BorshSerialize)]
pub struct EpochState {
    /// Sorted by `start_block`.
    epochs: Vec<Epoch>,
    final_block: Block,
    violation: Option<Violation>,
}

#[derive(Debug, Display, Clone, Copy)]
#[display("validators {voters} of the set of {start_block} complete the QC for {proposal}")]
pub struct Certification {
    start_block: Block,
    voters: ValidatorSet,
    proposal: Proposal,
}

#[derive(Debug, Display, Clone, Copy)]
pub enum EpochStep {
    Certify(Certification),
    /// They are within the fault bound of a later, larger set that they also belong to.
    #[display("the validators of the set of {_0}, whose epoch has ended, lose their data")]
    Restore(Block),
}

fn ends_epoch(block: Block) -> bool {
    block.get_parent().is_some_and(|parent| block != parent.list_children()[0])
}

impl Epoch {
    fn list_proposals(&self, config: &Config) -> Vec<Proposal> {
        let mut proposals = Vec::new();
        for &justify in &self.certificates {
            // Rule 6.
            let has_ended = justify.block != self.start_block && ends_epoch(justify.block);
            let may_extend = justify.block.compute_height() < config.max_height
                && (!has_ended || config.has_mutation(Mutation::SkipEpochEndCheck));
            let children = justify.block.list_children().into_iter().filter(|_| may_extend);
            for block in children.chain([justify.block]) {
                let views = config.iter_views().filter(|&view| justify.view < view);
                proposals.extend(views.map(|view| Proposal { view, block, justify }));
            }
        }
        proposals
    }
}

impl EpochState {
    fn activate_set(&mut self, config: &Config, start_block: Block) {
        if let Err(index) = self.epochs.binary_search_by_key(&start_block, |e| e.start_block) {
            let honest_count = config.validator_count - config.byzantine_count;
            let records = vec![SafetyRecord::default(); honest_count.into()];
            let certificates = vec![Certificate { view: View::default(), block: start_block }];
            self.epochs
                .insert(index, Epoch { start_block, records, is_restored: false, certificates });
        }
    }
}

impl Model for EpochState {
    type Step = EpochStep;

    fn new(config: &Config) -> Self {
        let mut state = Self { epochs: Vec::new(), final_block: Block::GENESIS, violation: None };
        state.activate_set(config, Block::GENESIS);
        state
    }

    fn list_steps(&self, config: &Config) -> Vec<EpochStep> {
        let voter_count = config.quorum_threshold().saturating_sub(config.byzantine_count);
        let mut steps = Vec::new();
        for epoch @ &Epoch { start_block, .. } in &self.epochs {
            // The watermark keeps a restored validator out of an epoch whose end it has seen.
            if epoch.is_restored && !config.has_mutation(Mutation::SkipEpochWatermark) {
                continue;
            }
            let is_later = |other: &Epoch| {
                other.start_block != start_block && other.start_block.extends(start_block)
            };
            if config.max_losses > 0 && !epoch.is_restored && self.epochs.iter().any(is_later) {
                steps.push(EpochStep::Restore(start_block));
            }
            for proposal in epoch.list_proposals(config) {
                let may_vote =
                    epoch.records.iter().map(|&record| config.may_vote(record, proposal));
                let subsets = ValidatorSet::from_flags(may_vote).iter_subsets();
                let quorums = subsets.filter(|voters| voters.count_members() == voter_count);
                steps.extend(quorums.map(|voters| {
                    EpochStep::Certify(Certification { start_block, voters, proposal })
                }));
            }
        }
        steps
    }

    fn apply_step(&mut self, config: &Config, step: EpochStep) {
        let (EpochStep::Certify(Certification { start_block, .. })
        | EpochStep::Restore(start_block)) = step;
        let epoch = self.epochs.iter_mut().find(|epoch| epoch.start_block == start_block);
        let Epoch { records, is_restored, certificates, .. } = epoch.expect("the set is active");
        let EpochStep::Certify(Certification { voters, proposal, .. }) = step else {
            *is_restored = true;
            return records.fill(SafetyRecord::default());
        };
        voters.iter_indexes().for_each(|index| config.record_vote(&mut records[index], proposal));
        let certificate = Certificate { view: proposal.view, block: proposal.block };
        if let Err(index) = certificates.binary_search(&certificate) {
            certificates.insert(index, certificate);
        }
        if let Some(block) = config.find_finalized_block(proposal, certificates) {
            self.violation = self.final_block.advance_to(block).err();
            if ends_epoch(block) {
                self.activate_set(config, block);
            }
        }
        if config.has_mutation(Mutation::ActivateOnCertificate) && ends_epoch(proposal.block) {
            self.activate_set(config, proposal.block);
        }
    }

    fn sort_validators(&mut self) {
        self.epochs.iter_mut().for_each(|epoch| epoch.records.sort_unstable());
    }

    fn get_violation(&self) -> Option<Violation> {
        self.violation
    }
}
