//! The steps that run on a host, for all its nodes at once.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hinterland_node::{NodeConfig, NodeError, StoppedNode};
use hinterland_trust::TrustFile;
use hinterland_types::{Chain, NodeId, RestorePlanError, RestoreSignature, Role};
use rayon::prelude::*;

use super::plan_file::{FORMAT_VERSION, PlanFile, ReportFile};

fn open_node(config: &NodeConfig) -> Result<StoppedNode> {
    StoppedNode::open(config).with_context(|| describe_failure(config))
}

fn describe_failure(config: &NodeConfig) -> String {
    format!("cannot load the stopped node {}", config.node)
}

pub fn create_reports(configs: &[NodeConfig]) -> Result<Vec<ReportFile>> {
    let create_report = |config| {
        let (node, report) =
            StoppedNode::create_report(config).with_context(|| describe_failure(config))?;
        let warnings = [node.describe_damaged_objects(), node.describe_forked_snapshot()];
        warnings.iter().flatten().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(ReportFile {
            format_version: FORMAT_VERSION,
            report,
            last_voted_height: node.find_last_voted_height(),
            directory: node.prove_directory(),
            last_final_height: node.get_last_final_height(),
            held_heights: Some(node.list_held_heights()),
        })
    };
    configs.par_iter().map(create_report).collect()
}

pub fn import_blocks(configs: &[NodeConfig], directory: &Path, source_node: NodeId) -> Result<()> {
    // Opening a log would create it.
    let has_files = directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    ensure!(has_files, "{} is no data directory", directory.display());
    for config in configs.iter().filter(|config| config.node != source_node) {
        let block_count = open_node(config)?.import_blocks(directory, source_node)?;
        eprintln!("Imported {block_count} final blocks for {}. Report it again.", config.node);
    }
    Ok(())
}

/// Skips a validator that is lost or has no key of the epoch, because a quorum of the others suffices.
pub fn sign_plan(
    chain: &Chain,
    configs: &[NodeConfig],
    plan: &PlanFile,
) -> Result<Vec<RestoreSignature>> {
    let selection = plan.plan.evaluate(chain)?;
    selection.check_resumption()?;
    let sign_as_validator = |config: &NodeConfig| {
        let mut node = open_node(config)?;
        plan.check_approvals(&selection, &node)?;
        match node.sign_plan(&plan.plan) {
            Err(NodeError::RestorePlan(error))
                if matches!(*error, RestorePlanError::NoVotingKey { .. }) =>
            {
                eprintln!("warning: {error}");
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    };
    let validators = configs.par_iter().filter(|config| {
        config.node.role == Role::Validator && !plan.plan.lost_nodes.contains(&config.node)
    });
    validators.map(sign_as_validator).filter_map(Result::transpose).collect()
}

/// `restored` is the chain with the certificate.
pub fn install_certificate(configs: &[NodeConfig], restored: &Chain) -> Result<()> {
    let restore = restored.iter_restores().next_back();
    let epoch = restore.context("the file has no restore certificate")?.next_epoch;
    for path in BTreeSet::from_iter(configs.iter().map(NodeConfig::get_trust_path)) {
        let installed = TrustFile::new(&path).import(restored)?.state.chain;
        ensure!(
            installed.find_epoch(epoch).is_some(),
            "{} has a later restore, which abandons epoch {epoch}",
            path.display()
        );
        eprintln!("Installed the certificate of epoch {epoch} in {}.", path.display());
    }
    Ok(())
}
