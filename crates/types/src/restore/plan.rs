//! The reports that a restore is based on.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use super::selection::select_restore;
use crate::{
    CertificateError, Chain, Epoch, Height, NodeId, NodeSet, ProofError, RestoreReport,
    RestoreSelection, Role, Signable, Timestamp, compute_fault_threshold,
};

/// How far the clock that selects `next_epoch` may be behind the time of the start block, and may differ
/// from the clock of a signer.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(5);
/// How far the clock of an earlier restore may have been ahead.
const MAX_EPOCH_LEAD: Duration = Duration::from_secs(366 * 24 * 60 * 60);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestorePlanError {
    #[error("the report of {node} is invalid: {cause}")]
    InvalidReport { node: NodeId, cause: ProofError },
    #[error("the plan names {node} twice, in its reports or as lost")]
    RepeatedNode { node: NodeId },
    #[error(
        "{} of the nodes of epoch {epoch} have no report and are not declared lost, such as {}",
        nodes.len(), nodes[0]
    )]
    MissingReports { epoch: Epoch, nodes: Vec<NodeId> },
    #[error(
        "{report_count} validators of epoch {epoch} have a report, and {threshold} must sign; a \
         validator with its keys and an empty data directory can report"
    )]
    TooFewValidators { epoch: Epoch, report_count: usize, threshold: usize },
    #[error(
        "the clock is {lag:?} behind the start block, so it cannot select an unused epoch; correct it"
    )]
    ClockBehind { lag: Duration },
    #[error(
        "{node} reports epoch {epoch}, which is over a year ahead of the seconds since genesis; correct \
         the clock, or declare the node lost"
    )]
    FutureEpoch { node: NodeId, epoch: Epoch },
    #[error(
        "next_epoch is {next_epoch}, but this machine's clock allows only {least_epoch} to \
         {greatest_epoch}, the seconds since genesis; correct the clock here or on the machine that \
         wrote the plan, and create a new plan"
    )]
    ClockMismatch { next_epoch: Epoch, least_epoch: u64, greatest_epoch: u64 },
    #[error(
        "only {holder} holds the block at height {height}, and it is no node of the restored chain, so \
         the chain could not resume; to keep its blocks, run `hinterland restore import` for a node of \
         epoch {epoch} and report that node again; to abandon them, leave out the report of {holder}"
    )]
    StartOutsideEpoch { holder: NodeId, height: Height, epoch: Epoch },
    #[error(
        "{} of the nodes, such as {}, could not reach height {height}, because no node can send the \
         blocks after height {reachable_height} or a later snapshot; to keep that state, run \
         `hinterland restore import` for each with the data directory of {holder}, and report them \
         again; to abandon it, give {holder} another backup",
        nodes.len(), nodes[0]
    )]
    UnreachableStart {
        nodes: Vec<NodeId>,
        reachable_height: Height,
        holder: NodeId,
        height: Height,
    },
    #[error("{node} has signed another plan with this report; create a new plan from new reports")]
    ReportUsed { node: NodeId },
    #[error("no release can be undone: none has been activated, or the latest has a final block")]
    NoReleaseToUndo,
    #[error("the plan has no report")]
    NoReports,
    #[error("next_epoch is {next_epoch}, but {node} has reached epoch {epoch}; create a new plan")]
    OutdatedPlan { next_epoch: Epoch, node: NodeId, epoch: Epoch },
    #[error(
        "the plan has no current report of {node}, which has run or been restored since; create a \
         new plan from new reports"
    )]
    OutdatedReport { node: NodeId },
    #[error("the block at height {height} changes the nodes, but no report has that change")]
    UnknownNodeChange { height: Height },
    #[error("{node} holds no voting key of the validators of epoch {epoch}")]
    NoVotingKey { node: NodeId, epoch: Epoch },
    #[error("the signature of {node} is invalid, or belongs to another plan")]
    InvalidSignature { node: NodeId },
    #[error("the signatures do not certify the plan in epoch {epoch}: {cause}")]
    NoQuorum { epoch: Epoch, cause: CertificateError },
    #[error("the plan yields an invalid epoch proof: {0}")]
    InvalidProof(#[from] ProofError),
}

/// The inputs of a restore. Everyone who checks or signs it derives the outcome from them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestorePlan {
    pub next_epoch: Epoch,
    pub lost_nodes: Vec<NodeId>,
    pub reports: Vec<RestoreReport>,
    /// Excludes the certified blocks of a release of which no report proves a final block.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub undoes_release: bool,
}

/// A plan without the optional fields keeps the form that its operators have approved.
impl BorshSerialize for RestorePlan {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.next_epoch, &self.lost_nodes, &self.reports), writer)?;
        let served = Vec::from_iter(self.reports.iter().map(|report| &report.served));
        if self.undoes_release || !served.iter().all(|served| served.is_default()) {
            BorshSerialize::serialize(&(self.undoes_release, served), writer)?;
        }
        Ok(())
    }
}

impl Signable for RestorePlan {
    const DOMAIN: &'static str = "hinterland/restore-plan";
}

impl RestorePlan {
    /// An abandoned branch may have used the next epoch numbers, with the same keys. No chain changes its
    /// nodes once a second, so the seconds since genesis exceed those numbers.
    pub fn new(
        chain: &Chain,
        mut reports: Vec<RestoreReport>,
        lost_nodes: Vec<NodeId>,
        now: Timestamp,
    ) -> Result<Self, RestorePlanError> {
        reports.sort_by_key(|report| report.node);
        let age = count_seconds(chain, now);
        // A validator never returns to a lower epoch, so one false report could use up the numbers.
        let max_epoch = age + MAX_EPOCH_LEAD.as_secs();
        if let Some(report) = reports.iter().find(|r| u64::from(r.get_last_epoch().0) > max_epoch) {
            let (node, epoch) = (report.node, report.get_last_epoch());
            return Err(RestorePlanError::FutureEpoch { node, epoch });
        }
        let next_epoch = find_unused_epoch(&reports).max(age.try_into().unwrap_or(u32::MAX));
        let mut plan =
            Self { next_epoch: Epoch(next_epoch), lost_nodes, reports, undoes_release: true };
        let mut selection = plan.evaluate(chain)?;
        // Only a binary of another release than the block's rolls that release back.
        if selection.undone_block.is_none() || selection.chain.find_other_release().is_none() {
            plan.undoes_release = false;
            selection = plan.evaluate(chain)?;
        }
        let block_time = chain.get_slot_start(selection.restore.start_block.slot);
        if now + MAX_CLOCK_LAG < block_time {
            return Err(RestorePlanError::ClockBehind { lag: block_time.duration_since(now) });
        }
        Ok(plan)
    }

    /// Leaves out the blocks of the latest release even if this binary is of that release.
    pub fn undo_release(&mut self, chain: &Chain) -> Result<(), RestorePlanError> {
        self.undoes_release = true;
        let selection = self.evaluate(chain)?;
        if selection.find_release() == selection.chain.release() {
            return Err(RestorePlanError::NoReleaseToUndo);
        }
        Ok(())
    }

    /// Clients order restores by `next_epoch`, so it must be a time between `reported_at` and `now` by the
    /// clock of each signer too. Only the reported epochs justify a greater number.
    pub fn check_clock(
        &self,
        chain: &Chain,
        reported_at: Timestamp,
        now: Timestamp,
    ) -> Result<(), RestorePlanError> {
        let least_epoch = count_seconds(chain, reported_at).saturating_sub(MAX_CLOCK_LAG.as_secs());
        let greatest_epoch =
            count_seconds(chain, now + MAX_CLOCK_LAG).max(find_unused_epoch(&self.reports).into());
        let next_epoch = self.next_epoch;
        if !(least_epoch..=greatest_epoch).contains(&next_epoch.0.into()) {
            return Err(RestorePlanError::ClockMismatch {
                next_epoch,
                least_epoch,
                greatest_epoch,
            });
        }
        Ok(())
    }

    /// Verifies the reports, and selects the block with the highest certified epoch and view whose
    /// state some node can rebuild. A dead branch can have a greater height.
    pub fn evaluate(&self, chain: &Chain) -> Result<RestoreSelection, RestorePlanError> {
        let next_epoch = self.next_epoch;
        if let Some(report) = self.reports.iter().find(|r| r.get_last_epoch() >= next_epoch) {
            let (node, epoch) = (report.node, report.get_last_epoch());
            return Err(RestorePlanError::OutdatedPlan { next_epoch, node, epoch });
        }
        let selection = select_restore(chain, self)?;
        selection.restore.validate()?;
        self.check_coverage(&selection.chain)?;
        // The nodes that an abandoned epoch has added may hold the newest data.
        let latest = self.reports.iter().max_by_key(|report| report.get_known_epoch());
        let proofs = &latest.expect("a block is selected").epoch_proofs;
        self.check_coverage(&chain.to_genesis().with_epochs(proofs)?)?;
        self.check_signers(selection.chain.epoch(), selection.chain.nodes())?;
        self.check_signers(selection.restore.epoch, &selection.list_next_nodes()?)?;
        Ok(selection)
    }

    /// A signature cannot be withdrawn, so a plan that no quorum can sign gets none.
    fn check_signers(&self, epoch: Epoch, nodes: &NodeSet) -> Result<(), RestorePlanError> {
        let validators = nodes.get_role(Role::Validator);
        let has_report = |node| self.reports.iter().any(|report| report.node == node);
        let report_count = validators.iter().filter(|(node, _)| has_report(*node)).count();
        let threshold = validators.len() - compute_fault_threshold(validators.len());
        if report_count < threshold {
            return Err(RestorePlanError::TooFewValidators { epoch, report_count, threshold });
        }
        Ok(())
    }

    /// A node with a higher certificate must not be left out by accident.
    fn check_coverage(&self, chain: &Chain) -> Result<(), RestorePlanError> {
        let mut named_nodes = BTreeSet::new();
        for &node in self.reports.iter().map(|report| &report.node).chain(&self.lost_nodes) {
            if !named_nodes.insert(node) {
                return Err(RestorePlanError::RepeatedNode { node });
            }
        }
        let members = chain.nodes().iter().map(|(node, _)| node);
        let nodes = Vec::from_iter(members.filter(|node| !named_nodes.contains(node)));
        if nodes.is_empty() {
            return Ok(());
        }
        Err(RestorePlanError::MissingReports { epoch: chain.epoch(), nodes })
    }
}

fn count_seconds(chain: &Chain, time: Timestamp) -> u64 {
    time.duration_since(chain.genesis().genesis_time_ms).as_secs()
}

/// An unproven change uses the number after the last epoch.
fn find_unused_epoch(reports: &[RestoreReport]) -> u32 {
    let last_epoch = reports.iter().map(RestoreReport::get_last_epoch).max().unwrap_or_default();
    last_epoch.0.saturating_add(2)
}
