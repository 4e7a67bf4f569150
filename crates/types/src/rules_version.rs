//! The versions of the ledger's rules.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

/// The rules under which a block executes. The state after the block commits to the version, and no
/// block has a lower version than its parent.
#[derive(
    Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
pub enum RulesVersion {
    /// The rules of release 0.1.0.
    #[display("1")]
    V1 = 1,
    #[display("2")]
    V2 = 2,
    #[display("3")]
    V3 = 3,
}

impl RulesVersion {
    /// The version of every block that a producer builds.
    pub const LATEST: Self = Self::V3;

    /// Returns the version after this one, unless this is the latest.
    pub fn get_next(self) -> Option<Self> {
        match self {
            Self::V1 => Some(Self::V2),
            Self::V2 => Some(Self::V3),
            Self::V3 => None,
        }
    }
}
