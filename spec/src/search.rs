//! A parallel breadth-first search. States that differ only in the order of their validators are
//! visited once.

use std::fmt;

use borsh::BorshSerialize;
use dashmap::{DashMap, Entry};
use foldhash::fast::RandomState;
use rayon::prelude::*;

use crate::epochs::EpochState;
use crate::readiness::ReadinessState;
use crate::restores::RestoreState;
use crate::state::State;
use crate::watermark::WatermarkState;
use crate::{Config, Violation};

/// 128 bits of a state's BLAKE3 hash. Among 10¹⁰ states a collision has a probability below 10⁻¹⁸.
type Fingerprint = u128;
/// Maps each visited state to the state from which it was first reached.
type Predecessors = DashMap<Fingerprint, Option<Fingerprint>, RandomState>;

/// A state with its transitions.
pub(crate) trait Model: Clone + Send + BorshSerialize {
    type Step: Copy + fmt::Display;

    fn new(config: &Config) -> Self;

    /// Lists every step that is possible in this state.
    fn list_steps(&self, config: &Config) -> Vec<Self::Step>;

    fn apply_step(&mut self, config: &Config, step: Self::Step);

    fn sort_validators(&mut self);

    fn get_violation(&self) -> Option<Violation>;
}

#[derive(Debug)]
pub struct Verdict {
    pub state_count: usize,
    /// `None` if every execution within the bounds is safe.
    pub counterexample: Option<Counterexample>,
}

/// A shortest execution that violates safety.
#[derive(Debug)]
pub struct Counterexample {
    steps: Vec<String>,
    pub violation: Violation,
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Counterexample { steps, violation }) = &self.counterexample else {
            return write!(formatter, "No violation in {} states.", self.state_count);
        };
        writeln!(formatter, "Counterexample (Byzantine validators sign everything):")?;
        for (step, number) in steps.iter().zip(1..) {
            writeln!(formatter, "{number:4}. {step}")?;
        }
        write!(formatter, "Violation: {violation}.")
    }
}

/// Visits every state within the bounds of `config`, or stops at the first violation.
pub fn check_model(config: &Config) -> Verdict {
    if config.max_restores > 0 {
        search_states::<RestoreState>(config)
    } else if config.has_readiness {
        search_states::<ReadinessState>(config)
    } else if config.has_watermark {
        search_states::<WatermarkState>(config)
    } else if config.has_epochs {
        search_states::<EpochState>(config)
    } else {
        search_states::<State>(config)
    }
}

fn search_states<M: Model>(config: &Config) -> Verdict {
    let predecessors = Predecessors::default();
    let mut initial = M::new(config);
    let fingerprint = canonicalize_state(&mut initial);
    predecessors.insert(fingerprint, None);
    let mut frontier = vec![(fingerprint, initial)];
    while !frontier.is_empty() {
        if let Some(&(last, _)) = frontier.iter().find(|(_, state)| state.get_violation().is_some())
        {
            let counterexample = Some(replay_path::<M>(config, &predecessors, last));
            return Verdict { state_count: predecessors.len(), counterexample };
        }
        let visit_successors = |(fingerprint, state): (Fingerprint, M)| {
            let unvisited = iter_successors(config, &state).filter_map(|(_, mut successor)| {
                let key = canonicalize_state(&mut successor);
                let Entry::Vacant(entry) = predecessors.entry(key) else { return None };
                entry.insert(Some(fingerprint));
                Some((key, successor))
            });
            unvisited.collect::<Vec<_>>()
        };
        frontier = frontier.into_par_iter().flat_map_iter(visit_successors).collect();
    }
    Verdict { state_count: predecessors.len(), counterexample: None }
}

fn iter_successors<M: Model>(config: &Config, state: &M) -> impl Iterator<Item = (M::Step, M)> {
    state.list_steps(config).into_iter().map(|step| {
        let mut successor = state.clone();
        successor.apply_step(config, step);
        (step, successor)
    })
}

/// Sorts the validators, whose indexes nothing in a state refers to, and returns the fingerprint.
fn canonicalize_state(state: &mut impl Model) -> Fingerprint {
    state.sort_validators();
    let hash = blake3::hash(&borsh::to_vec(state).expect("a state is serializable"));
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Finds the steps that lead to `last`. It replays them on unsorted states, so that a validator
/// keeps its index throughout the counterexample.
fn replay_path<M: Model>(
    config: &Config,
    predecessors: &Predecessors,
    last: Fingerprint,
) -> Counterexample {
    let path: Vec<_> = std::iter::successors(Some(last), |key| *predecessors.get(key)?).collect();
    let mut state = M::new(config);
    let mut steps = Vec::new();
    for &expected in path.iter().rev().skip(1) {
        let (step, successor) = iter_successors(config, &state)
            .find(|(_, successor)| canonicalize_state(&mut successor.clone()) == expected)
            .expect("a recorded successor is reachable");
        steps.push(step.to_string());
        state = successor;
    }
    Counterexample {
        steps,
        violation: state.get_violation().expect("the last state has a violation"),
    }
}
