//! The reports that a restore is based on.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use super::selection::select_restore;
use crate::{
    CertificateError, Chain, Epoch, Height, NodeId, NodeSet, ProofError, RestoreReport,
    RestoreSelection, Role, Signable, Timestamp, compute_fault_threshold,
};

/// How far the clock that selects `next_epoch` may be behind the time of the start block.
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
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct RestorePlan {
    pub next_epoch: Epoch,
    pub lost_nodes: Vec<NodeId>,
    pub reports: Vec<RestoreReport>,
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
        let age = now.duration_since(chain.genesis().genesis_time_ms).as_secs();
        // A validator never returns to a lower epoch, so one false report could use up the numbers.
        let max_epoch = age + MAX_EPOCH_LEAD.as_secs();
        if let Some(report) = reports.iter().find(|r| u64::from(r.get_last_epoch().0) > max_epoch) {
            let (node, epoch) = (report.node, report.get_last_epoch());
            return Err(RestorePlanError::FutureEpoch { node, epoch });
        }
        let last_epoch =
            reports.iter().map(RestoreReport::get_last_epoch).max().unwrap_or_default();
        // An unproven change uses the number after the last epoch.
        let next_epoch = last_epoch.0.saturating_add(2).max(age.try_into().unwrap_or(u32::MAX));
        let plan = Self { next_epoch: Epoch(next_epoch), lost_nodes, reports };
        let block_time = chain.get_slot_start(plan.evaluate(chain)?.restore.start_block.slot);
        if now + MAX_CLOCK_LAG < block_time {
            return Err(RestorePlanError::ClockBehind { lag: block_time.duration_since(now) });
        }
        Ok(plan)
    }

    /// Verifies the reports, and selects the block with the highest certified epoch and view whose
    /// state some node can rebuild. A dead branch can have a greater height.
    pub fn evaluate(&self, chain: &Chain) -> Result<RestoreSelection, RestorePlanError> {
        let next_epoch = self.next_epoch;
        if let Some(report) = self.reports.iter().find(|r| r.get_last_epoch() >= next_epoch) {
            let (node, epoch) = (report.node, report.get_last_epoch());
            return Err(RestorePlanError::OutdatedPlan { next_epoch, node, epoch });
        }
        let selection = select_restore(chain, &self.reports, next_epoch)?;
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
