//! Tests a recorded history against the promises P1 to P6, offline.

mod accounts;
mod chain;
mod keys;
mod ledger;
mod liveness;
mod lookups;
mod reads;
mod transactions;

use std::collections::BTreeMap;
use std::fmt;

pub use self::chain::FinalChain;
pub use self::liveness::Progress;
use crate::history::History;

/// How many violations of one check are described. The others are only counted.
const MAX_EXAMPLE_COUNT: usize = 3;

/// `docs/internals/scenarios.md` defines each check.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    EveryResultArrives,
    ReceiptIsKept,
    ExactlyOnce,
    BlockIsKept,
    OneBlockPerHeight,
    ValidProof,
    SubmittedTerms,
    CorrectAccounts,
    OnlyCurrentKey,
    MonotonicHeight,
    ReadIsAnswered,
    FinalityGap,
    OnlyEmptyBlocks,
    StallWithoutQuorum,
    WriteIsRefused,
    StallIsPrompt,
    SlotIsFilled,
    PrimaryKeepsSlot,
}

impl Check {
    pub fn get_promise(self) -> &'static str {
        match self {
            Self::EveryResultArrives
            | Self::ReceiptIsKept
            | Self::ExactlyOnce
            | Self::BlockIsKept => "P1",
            Self::OneBlockPerHeight => "P2",
            Self::ValidProof
            | Self::SubmittedTerms
            | Self::CorrectAccounts
            | Self::OnlyCurrentKey => "P3",
            Self::MonotonicHeight | Self::ReadIsAnswered => "P4",
            Self::FinalityGap
            | Self::OnlyEmptyBlocks
            | Self::StallWithoutQuorum
            | Self::WriteIsRefused
            | Self::StallIsPrompt => "P5",
            Self::SlotIsFilled | Self::PrimaryKeepsSlot => "P6",
        }
    }

    /// Returns whether the check assumes that every process gets its CPU and disk in time.
    pub fn depends_on_speed(self) -> bool {
        matches!(
            self,
            Self::FinalityGap
                | Self::OnlyEmptyBlocks
                | Self::StallIsPrompt
                | Self::SlotIsFilled
                | Self::PrimaryKeepsSlot
        )
    }
}

/// The descriptions of the violations of each check that failed.
#[derive(Debug, Default)]
pub struct Violations(BTreeMap<Check, Vec<String>>);

impl Violations {
    pub(crate) fn add(&mut self, check: Check, description: String) {
        self.0.entry(check).or_default().push(description);
    }

    pub fn list_checks(&self) -> Vec<Check> {
        self.0.keys().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (check, descriptions) in &self.0 {
            let promise = check.get_promise();
            let count = descriptions.len();
            let examples = descriptions[..count.min(MAX_EXAMPLE_COUNT)].join("; ");
            writeln!(formatter, "  VIOLATION {promise} {check:?} ({count}): {examples}")?;
        }
        Ok(())
    }
}

/// The violations, and the views of the history from which they were derived.
pub struct Verdict {
    pub violations: Violations,
    pub final_chain: FinalChain,
    pub progress: Progress,
}

pub fn check_history(history: &History) -> Verdict {
    let mut verdict = check_history_without_results(history);
    ledger::check_ledger(history, &verdict.final_chain, &mut verdict.violations);
    verdict
}

/// Omits the checks that need every result and every client row in memory.
pub fn check_history_without_results(history: &History) -> Verdict {
    let mut violations = Violations::default();
    let final_chain = chain::check_chain(history, &mut violations);
    reads::check_reads(history, &mut violations);
    let progress = Progress::new(history);
    liveness::check_finality(history, &final_chain, &progress, &mut violations);
    liveness::check_empty_blocks(history, final_chain.iter_headers(), &progress, &mut violations);
    liveness::check_slots(history, &final_chain, &mut violations);
    Verdict { violations, final_chain, progress }
}

#[cfg(test)]
mod tests;
