//! What a person reads before signing a plan.

use std::collections::BTreeMap;

use anyhow::Result;
use hinterland_types::{
    BlockHeader, BlockRef, Chain, Epoch, Height, NodeId, RestoreReport, RestoreSelection,
};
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
    abandoned_block_count: u64,
    gaps: &'a [(Height, Height)],
    release: Option<String>,
    last_voted_height: Option<Height>,
    lost_nodes: &'a [NodeId],
    node_heights: BTreeMap<NodeId, Height>,
}

/// Prints the outcome of `file` as JSON, and its losses as sentences on standard error.
pub fn print_summary(chain: &Chain, file: &PlanFile) -> Result<()> {
    let selection = file.plan.evaluate(chain)?;
    let RestoreSelection { restore, abandoned_blocks, undone_block, .. } = &selection;
    let start_block = restore.start_block;
    let start_ms = chain.get_slot_start(start_block.slot).0;
    let node_heights =
        file.plan.reports.iter().map(|report| (report.node, report.get_final_height()));
    let summary = Summary {
        epoch: restore.epoch,
        next_epoch: restore.next_epoch,
        start_block,
        start_time: jiff::Timestamp::from_millisecond(start_ms.try_into()?)?.to_string(),
        abandoned_blocks: abandoned_blocks.iter().copied().collect(),
        abandoned_block_count: selection.count_abandoned_blocks(file.last_final_height),
        gaps: &file.gaps,
        release: selection.find_release().map(|release| release.to_string()),
        last_voted_height: file.last_voted_height,
        lost_nodes: &file.plan.lost_nodes,
        node_heights: node_heights.collect(),
    };
    print_line(serde_json::to_string_pretty(&summary)?)?;
    eprintln!(
        "The restore keeps the chain up to height {}, of {}, and abandons every later block.",
        start_block.height, summary.start_time
    );
    if let Some(release) = &summary.release {
        eprintln!("The restored chain runs release {release}.");
    }
    if let Some((block, release)) = undone_block.zip(selection.chain.release()) {
        eprintln!(
            "The restore undoes release {release}, of which no report proves a final block, and abandons \
             its certified blocks up to height {}. To keep them, write the plan with that release, without --undo-release.",
            block.height
        );
    }
    if summary.abandoned_block_count > 0 {
        eprintln!(
            "warning: the restore abandons {} blocks that are known to be final",
            summary.abandoned_block_count
        );
    }
    for (first, last) in summary.gaps {
        eprintln!("warning: no node holds the kept blocks at heights {first} to {last}");
    }
    for (node, block) in &summary.abandoned_blocks {
        eprintln!("warning: {node} knows of abandoned final blocks up to height {}", block.height);
    }
    if let Some((node, holder)) = find_useful_import(&file.plan.reports, start_block) {
        eprintln!(
            "warning: {node} holds later final blocks, but not the block before them; to keep them, run \
             `hinterland restore import` for it with the data directory of {holder}, and report it again"
        );
    }
    if let Some(height) = summary.last_voted_height.filter(|&height| height > start_block.height) {
        eprintln!(
            "warning: validators have voted up to height {height}, which the restore abandons"
        );
    }
    for node in summary.lost_nodes {
        eprintln!("warning: {node} is lost, so any later blocks that it holds are abandoned");
    }
    let genesis_chain = chain.to_genesis();
    for (node, entry) in selection.list_next_nodes()?.iter() {
        if genesis_chain.get_node(node).is_none_or(|listed| listed.address != entry.address) {
            eprintln!(
                "A change of the nodes has put {node} at {}. If it has moved since, add it to \
                 moved_nodes in the genesis file, with epoch {}.",
                entry.address, restore.epoch
            );
        }
    }
    Ok(())
}

/// Returns a node with final blocks above a gap, and another that has their parent without knowing that it is
/// final. That parent is `start_block` or its child.
fn find_useful_import(
    reports: &[RestoreReport],
    start_block: BlockRef,
) -> Option<(NodeId, NodeId)> {
    reports.iter().find_map(|holder| {
        let headers = holder.unfinalized_headers.iter();
        let headers = headers.filter(|h| [h.parent_id, h.compute_id()].contains(&start_block.id));
        let ids = Vec::from_iter(headers.map(BlockHeader::compute_id));
        let has_child = |report: &&RestoreReport| {
            report.node != holder.node
                && report.served.later_runs.iter().any(|run| ids.contains(&run.parent_id))
        };
        Some((reports.iter().find(has_child)?.node, holder.node))
    })
}
