//! The values of the genesis file that the operators can change by transaction.
//!
//! To make a further value changeable, add a field to [`Settings`] and append a variant to
//! [`Setting`]. The encoding of a directory that has no such entry stays the same.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Auditor, Genesis, Operator};

pub const MAX_OPERATOR_COUNT: usize = 100;
/// The number of auditors at which no transaction adds another.
pub const MAX_AUDITOR_COUNT: usize = 1_000;

/// The replacement of one value of the genesis file. The index of a variant is its tag in the
/// binary encoding.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    Auditors(Vec<Auditor>),
    Operators(Vec<Operator>),
    OperatorThreshold(u32),
}

/// The values that are in effect at one height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Settings {
    pub auditors: Vec<Auditor>,
    pub operators: Vec<Operator>,
    pub operator_threshold: u32,
}

impl Settings {
    /// Returns the values of `genesis`, with each of `overrides` applied.
    pub fn new(genesis: &Genesis, overrides: &[Setting]) -> Self {
        let mut settings = Self {
            auditors: genesis.auditors.clone(),
            operators: genesis.operators.clone(),
            operator_threshold: genesis.operator_threshold,
        };
        for setting in overrides.iter().cloned() {
            match setting {
                Setting::Auditors(auditors) => settings.auditors = auditors,
                Setting::Operators(operators) => settings.operators = operators,
                Setting::OperatorThreshold(threshold) => settings.operator_threshold = threshold,
            }
        }
        settings
    }

    /// Returns the values that differ from `genesis`, in order of tag.
    pub fn list_overrides(self, genesis: &Genesis) -> Vec<Setting> {
        let pairs = self.into_list().into_iter().zip(Self::new(genesis, &[]).into_list());
        pairs.filter(|(current, initial)| current != initial).map(|(current, _)| current).collect()
    }

    fn into_list(self) -> Vec<Setting> {
        let Self { auditors, operators, operator_threshold } = self;
        vec![
            Setting::Auditors(auditors),
            Setting::Operators(operators),
            Setting::OperatorThreshold(operator_threshold),
        ]
    }

    /// Iterates over the auditors and the operators, who may read every participant's data.
    pub fn iter_readers(&self) -> impl Iterator<Item = &Auditor> {
        self.auditors.iter().chain(&self.operators)
    }
}
