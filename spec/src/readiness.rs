//! The model of a pending change and its activation. The operators can schedule either of two changes
//! at any time, and the model's validators are those of the next epoch. The change adds the first one.
//! By symmetry, only change 0 activates.

use borsh::BorshSerialize;
use derive_more::Display;

use crate::search::Model;
use crate::{Config, Mutation, Violation};

/// The greatest age of a signature that counts, in ticks.
const LIFETIME: u8 = 1;

/// `None` is never. Every age above `LIFETIME` is stored as `LIFETIME + 1`.
type Age = Option<u8>;

fn is_recent(age: Age) -> bool {
    age.is_some_and(|age| age <= LIFETIME)
}

#[derive(Debug, Default, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
struct Validator {
    /// The change whose keys and binary it holds, while it runs and has caught up.
    prepared_change: Option<usize>,
    /// The age of its latest signature that counts for change 0.
    signature_age: Age,
    /// Whether it was prepared for change 0 during the previous tick, and during this one.
    was_prepared: [bool; LIFETIME as usize + 1],
}

#[derive(Debug, Clone, BorshSerialize)]
pub struct ReadinessState {
    /// The honest ones. Byzantine validators have signed everything.
    validators: Vec<Validator>,
    pending_change: Option<usize>,
    has_activated: bool,
    violation: Option<Violation>,
}

#[derive(Debug, Display, Clone, Copy)]
pub enum ReadinessStep {
    #[display("the pending change becomes {_0:?}")]
    Schedule(Option<usize>),
    #[display("validator {_0} becomes prepared for change {_1:?}")]
    Prepare(usize, Option<usize>),
    #[display("validator {_0} signs its readiness for change {_1}")]
    Sign(usize, usize),
    #[display("time passes")]
    Tick,
    #[display("a producer activates change 0")]
    Activate,
}

impl ReadinessState {
    /// Returns whether the added validator and a quorum satisfy `is_ready`, unless `mutation` skips one.
    fn suffices(
        &self,
        config: &Config,
        mutation: Option<Mutation>,
        is_ready: impl Fn(&Validator) -> bool,
    ) -> bool {
        let ready_count = self.validators.iter().filter(|validator| is_ready(validator)).count();
        let has_quorum = ready_count as u8 + config.byzantine_count >= config.quorum_threshold();
        (has_quorum || mutation == Some(Mutation::SkipReadyQuorum))
            && (is_ready(&self.validators[0]) || mutation == Some(Mutation::SkipRequiredNodes))
    }

    /// The ledger's rule.
    fn may_activate(&self, config: &Config) -> bool {
        let has_signed = |&Validator { signature_age: age, .. }: &Validator| {
            is_recent(age) || (age.is_some() && config.has_mutation(Mutation::SkipReadinessAge))
        };
        (self.pending_change == Some(0) || config.has_mutation(Mutation::SkipPendingCheck))
            && self.suffices(config, config.mutation, has_signed)
    }
}

impl Model for ReadinessState {
    type Step = ReadinessStep;

    fn new(config: &Config) -> Self {
        let honest_count = config.validator_count - config.byzantine_count;
        let validators = vec![Validator::default(); honest_count.into()];
        Self { validators, pending_change: None, has_activated: false, violation: None }
    }

    fn list_steps(&self, config: &Config) -> Vec<ReadinessStep> {
        if self.has_activated {
            return Vec::new();
        }
        let options = [None, Some(0), Some(1)];
        let mut steps = vec![ReadinessStep::Tick];
        steps.extend(options.map(ReadinessStep::Schedule));
        for (index, validator) in self.validators.iter().enumerate() {
            steps.extend(options.map(|change| ReadinessStep::Prepare(index, change)));
            let is_prepared = |&change: &usize| {
                validator.prepared_change == Some(change)
                    || config.has_mutation(Mutation::SignUnprepared)
            };
            steps.extend(
                self.pending_change
                    .filter(is_prepared)
                    .map(|change| ReadinessStep::Sign(index, change)),
            );
        }
        steps.extend(self.may_activate(config).then_some(ReadinessStep::Activate));
        steps
    }

    fn apply_step(&mut self, config: &Config, step: ReadinessStep) {
        match step {
            ReadinessStep::Schedule(change) => self.pending_change = change,
            ReadinessStep::Prepare(index, change) => {
                self.validators[index].prepared_change = change
            }
            ReadinessStep::Sign(index, change) => {
                if change == 0 || config.has_mutation(Mutation::SkipChangeDigest) {
                    self.validators[index].signature_age = Some(0);
                }
            }
            ReadinessStep::Tick => {
                for validator in &mut self.validators {
                    validator.signature_age =
                        validator.signature_age.map(|age| (age + 1).min(LIFETIME + 1));
                    validator.was_prepared = [validator.was_prepared[1], false];
                }
            }
            ReadinessStep::Activate => {
                let was_prepared = |validator: &Validator| validator.was_prepared.contains(&true);
                self.violation = if self.pending_change != Some(0) {
                    Some(Violation::UnscheduledActivation)
                } else {
                    (!self.suffices(config, None, was_prepared))
                        .then_some(Violation::UnreadyActivation)
                };
                self.validators.fill(Validator::default());
                self.has_activated = true;
            }
        }
        for validator in &mut self.validators {
            validator.was_prepared[1] |= validator.prepared_change == Some(0);
        }
    }

    fn sort_validators(&mut self) {
        self.validators[1..].sort_unstable();
    }

    fn get_violation(&self) -> Option<Violation> {
        self.violation
    }
}
