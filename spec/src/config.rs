//! The bounds of a check, and the defects that can be injected.

use clap::value_parser;

use crate::state::{Block, View};

/// Checks every execution within these bounds. The exit status is 1 if one violates safety.
#[derive(Debug, Clone, Copy, clap::Parser)]
pub struct Config {
    /// The number n of validators.
    #[arg(long = "validators", default_value_t = 4, value_parser = value_parser!(u8).range(4..=16))]
    pub validator_count: u8,
    /// The number b of Byzantine validators.
    #[arg(long = "byzantine", default_value_t = 0)]
    pub byzantine_count: u8,
    #[arg(long = "terms", default_value_t = 1, value_parser = value_parser!(u8).range(1..=16))]
    pub term_count: u8,
    /// The number of rounds in each term. A leader may start at any of them and skip any.
    #[arg(long = "rounds", default_value_t = 4, value_parser = value_parser!(u8).range(1..=16))]
    pub round_count: u8,
    /// The greatest height of a block.
    #[arg(long, default_value_t = 2)]
    #[arg(value_parser = value_parser!(u8).range(1..=i64::from(Block::MAX_HEIGHT)))]
    pub max_height: u8,
    /// How often in total a validator may lose its data.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(0..=8))]
    pub max_losses: u8,
    /// How often in total a validator may restart before it has stored its recovered lock.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(0..=8))]
    pub max_restarts: u8,
    /// How many honest votes may exist at one time that are not yet part of a certificate.
    #[arg(long, default_value_t = 1)]
    pub max_open_votes: u8,
    /// Models changes of the validator set, in place of recovery, open votes and invalid blocks.
    #[arg(long = "epochs")]
    pub has_epochs: bool,
    /// Models only the readiness signatures and the activation of a pending change.
    #[arg(long = "readiness", conflicts_with_all = ["has_epochs", "max_restores"])]
    pub has_readiness: bool,
    /// Models only the syncs of the log and the watermark, for one validator with one vote per round.
    #[arg(long = "watermark", conflicts_with_all = ["has_epochs", "has_readiness", "max_restores"])]
    pub has_watermark: bool,
    /// How many restore plans may exist. It selects the model of restores, in which each loss rolls back a quorum.
    #[arg(long, default_value_t = 0, conflicts_with = "has_epochs")]
    pub max_restores: u8,
    /// A defect to inject, for which the check should find a counterexample.
    #[arg(long, value_enum)]
    pub mutation: Option<Mutation>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutation {
    /// Rule 1: `justify` need not be a valid certificate.
    SkipCertificateCheck,
    /// Rule 1: `justify.view` need not be below the view.
    SkipJustifyViewCheck,
    /// Rule 1: the block need not be the block of `justify` or its child.
    SkipParentCheck,
    /// Rule 2: the view need not exceed `last_voted_view`.
    SkipLastVotedCheck,
    /// Rule 2: `justify.view` may be below the lock.
    SkipLockCheck,
    /// Rule 3: the block is not replayed.
    SkipReplay,
    /// Rule 4: a vote does not update `last_voted_view`.
    SkipLastVotedUpdate,
    /// Rule 4: a vote does not update the lock.
    SkipLockUpdate,
    /// Rule 4: the record is not synced, so crashes, which do not count as faults, can lose it.
    SkipFsync,
    /// Rule 5: every certificate finalizes the block of its `justify`.
    FinalizeAcrossRounds,
    /// Rule 5: consecutive rounds finalize even if their terms differ.
    FinalizeAcrossTerms,
    /// Rule 5: two certificates for a block in consecutive rounds finalize it, whatever their `justify`.
    FinalizeOnCertificatePair,
    /// Rule 6: validators vote for a child of the block that ends their epoch.
    SkipEpochEndCheck,
    /// Epochs: a set is active once its block is certified, before that is final.
    ActivateOnCertificate,
    /// Epochs: a validator that loses its data forgets that its epoch has ended.
    SkipEpochWatermark,
    /// Watermark: a vote leaves before the watermark is synced, or although that has failed.
    SkipWatermarkSync,
    /// Watermark: a start ignores a record that only the watermark holds.
    SkipRecordAdoption,
    /// Watermark: it states that the log holds a vote whose sync is still running.
    MarkUnsyncedVote,
    /// Watermark: a vote overwrites the slot of the previous one.
    OverwriteNewestSlot,
    /// Readiness: a validator signs without the keys or the binary of the change.
    SignUnprepared,
    /// Readiness: a signature counts for ever.
    SkipReadinessAge,
    /// Readiness: a signature counts for any change.
    SkipChangeDigest,
    /// Readiness: an activation needs no quorum of the next validators.
    SkipReadyQuorum,
    /// Readiness: an activation does not need the nodes that the change adds.
    SkipRequiredNodes,
    /// Readiness: a cancelled or replaced change can activate.
    SkipPendingCheck,
    /// Restores: a rolled-back validator signs statuses before it has recovered.
    SignStatusAfterRollback,
    /// Restores: a validator that has signed a plan still signs in the earlier epochs.
    SignInOldEpoch,
    /// Restores: a validator signs a plan although it has voted or been rolled back since its report.
    SignOutdatedPlan,
    /// Restores: the start block is the certified block of the greatest height, not of the highest view.
    SelectGreatestHeight,
    /// Restores: the new epoch is the one after those of the reports, whatever the time.
    CountReportedEpochs,
    /// Restores: a certificate does not list the ancestors of its start block that were not final.
    SkipAncestorIds,
    /// Recovery: a validator votes without collecting statuses.
    SkipRecovery,
    /// Recovery: a validator that restarts with its data votes without collecting statuses again.
    SkipRecoveryAfterRestart,
    /// Recovery: n − f − 2 statuses suffice.
    OneStatusFewer,
    /// Recovery: a validator's own status counts.
    CountOwnStatus,
    /// Fault bound: b + a may reach f + 1.
    ExceedFaultThreshold,
    /// Fault bound: a returns to zero on recovery, before a new block is final.
    ResetFaultsOnRecovery,
    /// Fault bound: a validator is active after one finalizing certificate, not two.
    ActivateOnFirstCertificate,
}

impl Config {
    pub(crate) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    pub(crate) fn iter_views(&self) -> impl Iterator<Item = View> {
        let iter_rounds = |term| (1..=self.round_count).map(move |round| View { term, round });
        (0..self.term_count).flat_map(iter_rounds)
    }

    /// f.
    pub fn fault_threshold(&self) -> u8 {
        (self.validator_count - 1) / 3
    }

    /// n − f.
    pub fn quorum_threshold(&self) -> u8 {
        self.validator_count - self.fault_threshold()
    }
}
