//! What a person reads before signing a plan.

use std::collections::BTreeMap;

use anyhow::Result;
use hinterland_types::{BlockRef, Chain, Epoch, Height, NodeId, RestoreSelection};
use serde::Serialize;

use super::plan_file::PlanFile;
use crate::terminal::print_line;

#[derive(Serialize)]
struct Summary<'a> {
    epoch: Epoch,
    next_epoch: Epoch,
    start_block: BlockRef,
    start_time: String,
    abandoned_blocks: BTreeMap<NodeId, BlockRef>,
    last_voted_height: Option<Height>,
    lost_nodes: &'a [NodeId],
    node_heights: BTreeMap<NodeId, Height>,
}

/// Prints the outcome of `file` as JSON, and its losses as sentences on standard error.
pub fn print_summary(chain: &Chain, file: &PlanFile) -> Result<()> {
    let RestoreSelection { restore, abandoned_blocks, .. } = file.plan.evaluate(chain)?;
    let start_block = restore.start_block;
    let start_ms = chain.get_slot_start(start_block.slot).0;
    let node_heights = file.plan.reports.iter().map(|report| {
        (report.node, report.finalized.as_ref().map_or(Height(0), |proof| proof.header().height))
    });
    let summary = Summary {
        epoch: restore.epoch,
        next_epoch: restore.next_epoch,
        start_block,
        start_time: jiff::Timestamp::from_millisecond(start_ms.try_into()?)?.to_string(),
        abandoned_blocks: abandoned_blocks.into_iter().collect(),
        last_voted_height: file.last_voted_height,
        lost_nodes: &file.plan.lost_nodes,
        node_heights: node_heights.collect(),
    };
    print_line(serde_json::to_string_pretty(&summary)?)?;
    eprintln!(
        "The restore keeps the chain up to height {}, of {}, and abandons every later block.",
        start_block.height, summary.start_time
    );
    for (node, block) in &summary.abandoned_blocks {
        eprintln!("warning: {node} knows of abandoned final blocks up to height {}", block.height);
    }
    if let Some(height) = summary.last_voted_height.filter(|&height| height > start_block.height) {
        eprintln!(
            "warning: validators have voted up to height {height}, which the restore abandons"
        );
    }
    for node in summary.lost_nodes {
        eprintln!("warning: {node} is lost, so any later blocks that it holds are abandoned");
    }
    Ok(())
}
