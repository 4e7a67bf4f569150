//! The steps that run on a host, for all its nodes at once.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use hinterland_node::{NodeConfig, NodeError, StoppedNode};
use hinterland_trust::TrustFile;
use hinterland_types::{Chain, RestorePlanError, RestoreSignature, Role};
use rayon::prelude::*;

use super::plan_file::{FORMAT_VERSION, PlanFile, ReportFile};

fn open_node(config: &NodeConfig) -> Result<StoppedNode> {
    StoppedNode::open(config)
        .with_context(|| format!("cannot load the stopped node {}", config.node))
}

pub fn create_reports(configs: &[NodeConfig]) -> Result<Vec<ReportFile>> {
    let create_report = |config| {
        let node = open_node(config)?;
        node.describe_damaged_objects().iter().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(ReportFile {
            format_version: FORMAT_VERSION,
            report: node.create_report()?,
            last_voted_height: node.find_last_voted_height(),
            directory: node.prove_directory(),
        })
    };
    configs.par_iter().map(create_report).collect()
}

/// Skips a validator that is lost or has no key of the epoch, because a quorum of the others suffices.
pub fn sign_plan(
    chain: &Chain,
    configs: &[NodeConfig],
    plan: &PlanFile,
) -> Result<Vec<RestoreSignature>> {
    let selection = plan.plan.evaluate(chain)?;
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
