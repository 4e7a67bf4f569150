//! Whether a node may use its keys, and what an operator reads if it may not.

use hinterland_types::Chain;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SigningState {
    #[default]
    Enabled,
    /// The validator may have forgotten votes. It signs no status until other validators have sent theirs,
    /// so that rolled-back validators cannot recover from each other.
    AwaitingRecovery,
    /// The latest write of the watermark has failed, so a rollback would not show.
    WriteFailed,
    /// No key file holds the keys that the epoch lists.
    KeysMissing,
}

impl SigningState {
    /// Returns why the node has no usable keys, unless it has them or only awaits its recovery.
    pub fn describe_missing_keys(self) -> Option<&'static str> {
        match self {
            Self::Enabled | Self::AwaitingRecovery => None,
            Self::WriteFailed => Some("it uses none until it can write epoch_floor_file"),
            Self::KeysMissing => Some("no key file holds them"),
        }
    }
}

/// Returns from how many validators a rolled-back one recovers. None of them may be rolled back.
pub(crate) fn count_confirming_validators(chain: &Chain) -> usize {
    (chain.quorum_threshold() - 1).max(1)
}

/// Says how [`SigningState::AwaitingRecovery`] ends.
pub(crate) fn describe_rollback(chain: &Chain) -> String {
    format!(
        "a rolled-back validator does not vote until it has recovered from {} that kept their files. \
         If fewer have, stop every node and follow `hinterland restore --help`",
        count_confirming_validators(chain)
    )
}
