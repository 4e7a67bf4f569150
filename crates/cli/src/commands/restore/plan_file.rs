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

pub const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportFile {
    pub format_version: u32,
    pub report: RestoreReport,
    pub last_voted_height: Option<Height>,
    pub directory: Option<DirectoryResponse>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanFile {
    format_version: u32,
    /// The operators' signatures on `plan`.
    approvals: BTreeMap<Name, Signature>,
    /// The greatest of the reports. It only informs the signers.
    pub last_voted_height: Option<Height>,
    /// Proves the operators of the newest kept state to a validator whose own state is older.
    directory: Option<DirectoryResponse>,
    pub plan: RestorePlan,
}

impl PlanFile {
    pub fn new(chain: &Chain, files: Vec<ReportFile>, lost_nodes: Vec<NodeId>) -> Result<Self> {
        for file in &files {
            ProofError::check_field("format_version", file.format_version, FORMAT_VERSION)?;
        }
        let last_voted_height = files.iter().filter_map(|file| file.last_voted_height).max();
        let (reports, directories): (_, Vec<_>) =
            files.into_iter().map(|file| (file.report, file.directory)).unzip();
        let plan = RestorePlan::new(chain, reports, lost_nodes, Timestamp::now())?;
        let selection = plan.evaluate(chain)?;
        let directories = directories.into_iter().flatten();
        let directory = directories
            .filter(|response| is_kept(&selection, &response.finality_proof))
            .max_by_key(|response| response.finality_proof.header().height);
        let approvals = BTreeMap::new();
        Ok(Self { format_version: FORMAT_VERSION, approvals, last_voted_height, directory, plan })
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
