//! The files of a report and of a plan, and the operators' approval of a plan.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hinterland_api_types::DirectoryResponse;
use hinterland_node::StoppedNode;
use hinterland_provisioning::files::read_json;
use hinterland_types::{
    Authority, Chain, Directory, FinalityProof, Height, Name, NodeId, ProofError, RestorePlan,
    RestoreReport, RestoreSelection, Signature, SigningKey, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::PlanArgs;

pub const FORMAT_VERSION: u32 = 1;

/// The first and the last height of each range.
type HeightRanges = Vec<(Height, Height)>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportFile {
    pub format_version: u32,
    pub report: RestoreReport,
    pub last_voted_height: Option<Height>,
    pub directory: Option<DirectoryResponse>,
    /// The greatest height that the node's files show to have been final, whether or not they hold it.
    #[serde(default)]
    pub last_final_height: Height,
    /// The blocks that the node holds, or that are declared lost.
    pub held_heights: Option<HeightRanges>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanFile {
    format_version: u32,
    /// The operators' signatures on `plan`.
    approvals: BTreeMap<Name, Signature>,
    /// The greatest of the reports. It only informs the signers.
    pub last_voted_height: Option<Height>,
    /// The greatest of the reports.
    #[serde(default)]
    pub last_final_height: Height,
    /// The kept blocks that no node holds.
    #[serde(default)]
    pub gaps: HeightRanges,
    /// Proves the operators of the newest kept state to a validator whose own state is older.
    directory: Option<DirectoryResponse>,
    pub plan: RestorePlan,
}

impl PlanFile {
    pub fn new(chain: &Chain, files: Vec<ReportFile>, args: PlanArgs) -> Result<Self> {
        for file in &files {
            ProofError::check_field("format_version", file.format_version, FORMAT_VERSION)?;
        }
        let last_voted_height = files.iter().filter_map(|file| file.last_voted_height).max();
        let last_final_height = files.iter().map(|file| file.last_final_height).max();
        let held_heights =
            Vec::from_iter(files.iter().map(|file| (file.report.node, file.held_heights.clone())));
        let (reports, directories): (_, Vec<_>) =
            files.into_iter().map(|file| (file.report, file.directory)).unzip();
        let mut plan = RestorePlan::new(chain, reports, args.lost_nodes, Timestamp::now())?;
        if args.undo_release {
            plan.undo_release(chain)?;
        }
        let selection = plan.evaluate(chain)?;
        selection.check_resumption()?;
        let directories = directories.into_iter().flatten();
        let directory = directories
            .filter(|response| is_kept(&selection, &response.finality_proof))
            .max_by_key(|response| response.finality_proof.header().height);
        Ok(Self {
            format_version: FORMAT_VERSION,
            approvals: BTreeMap::new(),
            last_voted_height,
            last_final_height: last_final_height.unwrap_or_default(),
            gaps: list_gaps(&plan, &selection, held_heights).unwrap_or_default(),
            directory,
            plan,
        })
    }

    /// Fails unless the chain can resume, the plan's epoch is not ahead of the clock, and `abandoned_count` is
    /// the number of final blocks that the plan is known to abandon.
    pub fn check_before_approval(&self, chain: &Chain, abandoned_count: u64) -> Result<()> {
        let selection = self.plan.evaluate(chain)?;
        selection.check_resumption()?;
        self.plan.check_clock(chain, chain.genesis().genesis_time_ms, Timestamp::now())?;
        let expected = selection.count_abandoned_blocks(self.last_final_height);
        ensure!(
            abandoned_count == expected,
            "the plan abandons {expected} blocks that are known to be final, and --abandon-blocks is \
             {abandoned_count}; look for files that hold them and create a new plan, or pass \
             --abandon-blocks {expected}"
        );
        Ok(())
    }

    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = read_json(path)?;
        ProofError::check_field("format_version", file.format_version, FORMAT_VERSION)?;
        Ok(file)
    }

    /// Returns the height and the content of `directory`, or those of genesis if the plan has none.
    fn verify_directory(&self, selection: &RestoreSelection) -> Result<(Height, Arc<Directory>)> {
        let Some(response) = &self.directory else {
            return Ok((Height(0), selection.chain.genesis_directory().clone()));
        };
        ensure!(is_kept(selection, &response.finality_proof), "directory is of no kept block");
        let header = response.finality_proof.header();
        let directory = response.verify(selection.chain.genesis(), header);
        Ok((header.height, directory.context("the directory of the plan is invalid")?.into()))
    }

    /// Returns how many operators have approved, and how many must.
    pub fn add_approval(
        &mut self,
        chain: &Chain,
        operator: Name,
        key: &SigningKey,
    ) -> Result<(usize, usize)> {
        let (height, directory) = self.verify_directory(&self.plan.evaluate(chain)?)?;
        ensure!(
            directory.find_signing_key(Authority::Operators, operator) == Some(key.public_key()),
            "{operator} is no operator with this key at height {height}"
        );
        self.approvals.insert(operator, chain.sign(key, &self.plan));
        Ok((self.count_approvals(chain, &directory), get_threshold(&directory)))
    }

    /// Requires the operators of the later of two states: that of the plan, and that of `validator`.
    /// So the author of a plan cannot return to operators that the validator knows to be replaced.
    pub fn check_approvals(
        &self,
        selection: &RestoreSelection,
        validator: &StoppedNode,
    ) -> Result<()> {
        let (height, mut directory) = self.verify_directory(selection)?;
        if let Some(own_proof) = validator.get_finality_proof() {
            let is_later = own_proof.header().height > height && is_kept(selection, own_proof);
            if is_later || self.directory.is_none() {
                directory = validator.get_directory();
            }
        }
        let (count, threshold) =
            (self.count_approvals(&selection.chain, &directory), get_threshold(&directory));
        ensure!(
            count >= threshold,
            "the plan has {count} of the {threshold} approvals that it needs; the operators add \
             theirs with `hinterland restore approve`"
        );
        Ok(())
    }

    fn count_approvals(&self, chain: &Chain, directory: &Directory) -> usize {
        let is_valid = |&(&operator, &signature): &(&Name, &Signature)| {
            let key = directory.find_signing_key(Authority::Operators, operator);
            key.is_some_and(|key| chain.verify(key, &self.plan, signature))
        };
        self.approvals.iter().filter(is_valid).count()
    }
}

/// Returns `None` if a report does not say which heights its node holds.
fn list_gaps(
    plan: &RestorePlan,
    selection: &RestoreSelection,
    held_heights: Vec<(NodeId, Option<HeightRanges>)>,
) -> Option<HeightRanges> {
    let mut ranges = Vec::new();
    for (node, heights) in held_heights {
        let is_abandoned = selection.abandoned_blocks.iter().any(|&(other, _)| other == node);
        let report = plan.reports.iter().find(|report| report.node == node);
        let limit = match report.and_then(|report| report.finalized.as_ref()) {
            _ if !is_abandoned => Height(u64::MAX - 1),
            // Only the start of the node's epoch is abandoned.
            Some(proof) if is_kept(selection, proof) => proof.header().height,
            _ => selection.restore.common_height,
        };
        let heights = heights?.into_iter().map(|(first, last)| (first, last.min(limit)));
        ranges.extend(heights.filter(|(first, last)| first <= last));
    }
    // The blocks above this one are not final yet, and some node holds them.
    let end = selection.final_height.next();
    ranges.push((end, end));
    ranges.sort_unstable();
    let (mut gaps, mut next_height) = (Vec::new(), Height(1));
    for (first, last) in ranges.into_iter().take_while(|&(first, _)| first <= end) {
        gaps.extend((next_height < first).then(|| (next_height, Height(first.0 - 1))));
        next_height = next_height.max(last.next());
    }
    Some(gaps)
}

/// A chain without operators needs no approval.
fn get_threshold(directory: &Directory) -> usize {
    match directory.settings().operators.is_empty() {
        true => 0,
        false => directory.get_threshold(Authority::Operators),
    }
}

fn is_kept(selection: &RestoreSelection, proof: &FinalityProof) -> bool {
    let header = proof.verify(&selection.chain);
    header.is_ok_and(|header| !selection.restore.abandons_block(header.to_ref()))
}
