//! The model of restores. One set of validators is rolled back as a whole, and signs plans that start
//! new epochs.

use borsh::BorshSerialize;
use derive_more::Display;

use crate::Mutation::*;
use crate::search::Model;
use crate::state::{Block, Certificate, Proposal, SafetyRecord, View};
use crate::steps::ValidatorSet;
use crate::{Config, Violation};

/// An index into [`RestoreState::epochs`].
type EpochIndex = u8;

/// The epoch of genesis, or the one that a plan would start.
#[derive(Debug, Clone, BorshSerialize)]
struct Epoch {
    number: u8,
    /// The epoch that the plan ends.
    previous: EpochIndex,
    /// The height up to which a report has proven the ancestors of the start block final.
    proven_height: u8,
    signer_count: u8,
    /// Sorted. The first is the synthetic certificate of the start block.
    certificates: Vec<Certificate>,
    /// The certificates whose blocks a certificate of the next round has finalized, sorted.
    final_certificates: Vec<Certificate>,
    final_block: Block,
}

/// A certificate that a disk holds. The order is that in which a plan prefers them.
#[derive(Debug, Display, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
#[display("{certificate} of epoch {epoch}")]
pub struct Lock {
    epoch: EpochIndex,
    certificate: Certificate,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
struct Validator {
    lock: Lock,
    last_voted_view: View,
    /// The epoch of the latest plan that it has signed, below which it signs nothing.
    signing_epoch: EpochIndex,
    is_rolled_back: bool,
    /// Whether the latest plan has its current report.
    is_reported: bool,
}

#[derive(Debug, Clone, BorshSerialize)]
pub struct RestoreState {
    validators: Vec<Validator>,
    epochs: Vec<Epoch>,
    rollback_count: u8,
    violation: Option<Violation>,
}

#[derive(Debug, Display, Clone, Copy)]
pub enum RestoreStep {
    #[display("validators {voters} complete the QC for {proposal} in epoch {epoch}")]
    Certify { epoch: EpochIndex, voters: ValidatorSet, proposal: Proposal },
    #[display("validators {validators} return to a backup with the lock {backup}")]
    RollBack { validators: ValidatorSet, backup: Lock },
    #[display("validator {index} recovers from validators {peers} in epoch {epoch}")]
    Recover { epoch: EpochIndex, index: usize, peers: ValidatorSet },
    #[display("a plan has the validators' reports, and another with {_0}")]
    Plan(Lock),
    #[display("validator {_0} signs the latest plan")]
    Sign(usize),
}

impl Epoch {
    fn new(number: u8, previous: EpochIndex, start_block: Block, proven_height: u8) -> Self {
        Self {
            number,
            previous,
            proven_height,
            signer_count: 0,
            certificates: vec![Certificate { view: View::default(), block: start_block }],
            final_certificates: Vec::new(),
            final_block: start_block,
        }
    }

    fn get_start_block(&self) -> Block {
        self.certificates[0].block
    }

    /// Returns whether a verifier with the certificate of this epoch accepts a final `block` of `previous`.
    fn accepts_block(&self, config: &Config, block: Block) -> bool {
        let (start_block, height) = (self.get_start_block(), block.compute_height());
        let is_unlisted = height <= self.proven_height || config.has_mutation(SkipAncestorIds);
        start_block.extends(block) || (is_unlisted && height < start_block.compute_height())
    }
}

impl Validator {
    fn may_sign(self, config: &Config, epoch: EpochIndex) -> bool {
        self.lock.epoch <= epoch && config.require(self.signing_epoch <= epoch, SignInOldEpoch)
    }

    /// A record of an earlier epoch states that the validator has not voted in `epoch`.
    fn get_record(self, epoch: EpochIndex) -> SafetyRecord {
        let (last_voted_view, locked_view) = (self.last_voted_view, self.lock.certificate.view);
        let record = SafetyRecord { last_voted_view, locked_view };
        if self.lock.epoch == epoch { record } else { SafetyRecord::default() }
    }
}

impl RestoreState {
    fn select_validators(&self, is_selected: impl Fn(&Validator) -> bool) -> ValidatorSet {
        ValidatorSet::from_flags(self.validators.iter().map(is_selected))
    }

    /// Iterates over epoch 0 and the epochs whose plans a quorum has signed.
    fn iter_started_epochs(&self, config: &Config) -> impl Iterator<Item = (EpochIndex, &Epoch)> {
        let quorum = config.quorum_threshold() - config.byzantine_count;
        (0..).zip(&self.epochs).filter(move |(index, e)| *index == 0 || e.signer_count >= quorum)
    }

    fn list_locks(&self, config: &Config) -> Vec<Lock> {
        let locks = self.iter_started_epochs(config).flat_map(|(epoch, state)| {
            state.certificates.iter().map(move |&certificate| Lock { epoch, certificate })
        });
        locks.collect()
    }

    fn list_epoch_steps(&self, config: &Config, epoch: EpochIndex, steps: &mut Vec<RestoreStep>) {
        let voter_count = config.quorum_threshold() - config.byzantine_count;
        let is_current = |v: &Validator| v.may_sign(config, epoch) && !v.is_rolled_back;
        for proposal in list_proposals(config, &self.epochs[usize::from(epoch)].certificates) {
            let may_vote = |v: &_| is_current(v) && config.may_vote(v.get_record(epoch), proposal);
            let subsets = self.select_validators(may_vote).iter_subsets();
            let quorums = subsets.filter(|voters| voters.count_members() == voter_count);
            steps.extend(quorums.map(|voters| RestoreStep::Certify { epoch, voters, proposal }));
        }
        let responders = self.select_validators(|v| {
            v.may_sign(config, epoch) && config.require(!v.is_rolled_back, SignStatusAfterRollback)
        });
        let rolled_back = self.select_validators(|v| v.is_rolled_back && v.may_sign(config, epoch));
        for index in rolled_back.iter_indexes() {
            let subsets = responders.iter_subsets().filter(|peers| {
                peers.count_members() == voter_count - 1 && peers.iter_indexes().all(|i| i != index)
            });
            steps.extend(subsets.map(|peers| RestoreStep::Recover { epoch, index, peers }));
        }
    }

    fn certify_proposal(&mut self, config: &Config, epoch: EpochIndex, proposal: Proposal) {
        if self.iter_started_epochs(config).any(|(later, _)| later > epoch) {
            self.violation = Some(Violation::CertificateAfterRestore { block: proposal.block });
            return;
        }
        let state = &mut self.epochs[usize::from(epoch)];
        insert_sorted(
            &mut state.certificates,
            Certificate { view: proposal.view, block: proposal.block },
        );
        if let Some(block) = config.find_finalized_block(proposal, &state.certificates) {
            insert_sorted(&mut state.final_certificates, proposal.justify);
            self.violation = state.final_block.advance_to(block).err();
        }
    }

    fn create_plan(&mut self, config: &Config, other_report: Lock) {
        let reports = self.validators.iter().map(|validator| validator.lock).chain([other_report]);
        let get_rank = |lock: &Lock| {
            let height = lock.certificate.block.compute_height();
            (lock.epoch, config.has_mutation(SelectGreatestHeight).then_some(height), *lock)
        };
        let highest = reports.clone().max_by_key(get_rank).expect("a report exists");
        // A newer backup replaces a restore whose epoch has no certificate.
        let is_synthetic = |lock: &Lock| lock.certificate.view == View::default();
        let certified = reports.filter(|lock| !is_synthetic(lock)).max_by_key(get_rank);
        let start_block = highest.certificate.block;
        let newer = certified.filter(|Lock { certificate: Certificate { block, .. }, .. }| {
            is_synthetic(&highest) && *block != start_block && block.extends(start_block)
        });
        let Lock { epoch: previous, certificate } = newer.unwrap_or(highest);
        let signing_epochs = self.validators.iter().map(|validator| validator.signing_epoch);
        let last_epoch = signing_epochs.fold(previous, Ord::max);
        // The index stands for the clock.
        let mut number = self.epochs.len() as u8;
        if config.has_mutation(CountReportedEpochs) {
            number = self.epochs[usize::from(last_epoch)].number + 1;
        }
        // The more ancestors a report proves final, the fewer the certificate lists.
        let final_block = self.epochs[usize::from(previous)].final_block;
        let mut ancestors = certificate.block.iter_ancestors();
        let proven = ancestors.find(|&block| final_block.extends(block)).unwrap_or_default();
        self.epochs.push(Epoch::new(number, previous, certificate.block, proven.compute_height()));
        self.validators.iter_mut().for_each(|validator| validator.is_reported = true);
    }

    fn sign_plan(&mut self, index: usize) {
        let signing_epoch = self.epochs.len() as u8 - 1;
        let validator = &mut self.validators[index];
        *validator =
            Validator { signing_epoch, is_rolled_back: false, is_reported: false, ..*validator };
        let Lock { epoch, certificate } = validator.lock;
        let is_final = self.epochs[usize::from(epoch)].final_certificates.contains(&certificate);
        let plan = &mut self.epochs[usize::from(signing_epoch)];
        plan.signer_count += 1;
        if is_final && epoch == plan.previous && !plan.get_start_block().extends(certificate.block)
        {
            self.violation = Some(Violation::LostBlock { block: certificate.block });
        }
    }

    /// Returns a final block that the restore of epoch `index` abandons, and that a verifier with the
    /// proofs of that epoch accepts.
    fn find_accepted_abandoned_block(
        &self,
        config: &Config,
        mut index: EpochIndex,
    ) -> Option<Block> {
        let mut next = &self.epochs[usize::from(index)];
        while index > 0 {
            let is_namesake = |&(other, state): &(EpochIndex, &Epoch)| {
                other != index && state.number == next.number
            };
            let mut namesakes = self.iter_started_epochs(config).filter(is_namesake);
            if let Some((_, other)) = namesakes.find(|(_, e)| e.final_block != e.get_start_block())
            {
                return Some(other.final_block);
            }
            let previous = &self.epochs[usize::from(next.previous)];
            let mut blocks = previous.final_block.iter_ancestors();
            let start_block = next.get_start_block();
            if let Some(block) = blocks
                .find(|&block| next.accepts_block(config, block) && !start_block.extends(block))
            {
                return Some(block);
            }
            (index, next) = (next.previous, previous);
        }
        None
    }
}

/// `B` is proposed only once its sibling `A` is certified, because the two are symmetric.
fn list_proposals(config: &Config, certificates: &[Certificate]) -> Vec<Proposal> {
    let mut proposals = Vec::new();
    for &justify in certificates {
        let children = justify.block.list_children().into_iter().filter(|child| {
            child.is_valid()
                && child.compute_height() <= config.max_height
                && child
                    .get_left_sibling()
                    .is_none_or(|a| certificates.iter().any(|c| c.block == a))
        });
        for block in children.chain([justify.block]) {
            let views = config.iter_views().filter(|&view| justify.view < view);
            proposals.extend(views.map(|view| Proposal { view, block, justify }));
        }
    }
    proposals
}

fn insert_sorted(certificates: &mut Vec<Certificate>, certificate: Certificate) {
    if let Err(index) = certificates.binary_search(&certificate) {
        certificates.insert(index, certificate);
    }
}

impl Model for RestoreState {
    type Step = RestoreStep;

    fn new(config: &Config) -> Self {
        let honest_count = config.validator_count - config.byzantine_count;
        Self {
            validators: vec![Validator::default(); honest_count.into()],
            epochs: vec![Epoch::new(0, 0, Block::GENESIS, 0)],
            rollback_count: 0,
            violation: None,
        }
    }

    fn list_steps(&self, config: &Config) -> Vec<RestoreStep> {
        let mut steps = Vec::new();
        for (epoch, _) in self.iter_started_epochs(config) {
            self.list_epoch_steps(config, epoch, &mut steps);
        }
        let locks = self.list_locks(config);
        if self.rollback_count < config.max_losses {
            let subsets = self.select_validators(|_| true).iter_subsets();
            for validators in subsets.filter(|set| set.count_members() >= config.quorum_threshold())
            {
                let newest = validators.iter_indexes().map(|i| self.validators[i].lock).max();
                let backups = locks.iter().filter(|&&lock| Some(lock) <= newest);
                steps.extend(backups.map(|&backup| RestoreStep::RollBack { validators, backup }));
            }
        }
        if self.epochs.len() <= config.max_restores.into() {
            steps.extend(locks.into_iter().map(RestoreStep::Plan));
        }
        let plan = self.epochs.len() as u8 - 1;
        let signers = self.select_validators(|validator| {
            validator.signing_epoch.max(validator.lock.epoch) < plan
                && config.require(validator.is_reported, SignOutdatedPlan)
        });
        steps.extend(signers.iter_indexes().map(RestoreStep::Sign));
        steps
    }

    fn apply_step(&mut self, config: &Config, step: RestoreStep) {
        match step {
            RestoreStep::Certify { epoch, voters, proposal } => {
                for index in voters.iter_indexes() {
                    let validator = &mut self.validators[index];
                    validator.lock = Lock { epoch, certificate: proposal.justify };
                    (validator.last_voted_view, validator.is_reported) = (proposal.view, false);
                }
                self.certify_proposal(config, epoch, proposal);
            }
            RestoreStep::RollBack { validators, backup } => {
                self.rollback_count += 1;
                for index in validators.iter_indexes() {
                    self.validators[index] =
                        Validator { lock: backup, is_rolled_back: true, ..Validator::default() };
                }
            }
            RestoreStep::Recover { epoch, index, peers } => {
                let start = self.epochs[usize::from(epoch)].certificates[0];
                let locks = peers.iter_indexes().chain([index]).map(|i| self.validators[i].lock);
                let lock = locks.fold(Lock { epoch, certificate: start }, Ord::max);
                self.validators[index] = Validator { lock, ..Validator::default() };
            }
            RestoreStep::Plan(other_report) => self.create_plan(config, other_report),
            RestoreStep::Sign(index) => self.sign_plan(index),
        }
        // A quorum can sign a new plan at once.
        let latest = match step {
            RestoreStep::Plan(_) => self.epochs.len() as u8 - 1,
            _ => self.iter_started_epochs(config).last().map_or(0, |(index, _)| index),
        };
        let accepted_block = self.find_accepted_abandoned_block(config, latest);
        self.violation =
            self.violation.or(accepted_block.map(|block| Violation::AbandonedBlock { block }));
    }

    fn sort_validators(&mut self) {
        self.validators.sort_unstable();
    }

    fn get_violation(&self) -> Option<Violation> {
        self.violation
    }
}
