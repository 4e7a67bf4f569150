//! Finds the blocks that no node holds, and tells the operators how to declare them lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hinterland_api_types::BlockRange;
use hinterland_client::ChainReader;
use hinterland_types::{BlockId, BlockState, Height, LostBlocks, Role};
use rangemap::RangeInclusiveSet;
use tokio::time::timeout;

use crate::diagnosis::MAX_CONCURRENT_REQUESTS;

/// Asks every node for its blocks, and prints a declaration for each gap that they all have. With
/// `has_lost_copies`, it also prints the part of each earlier declaration that still holds.
pub async fn report_lost_blocks(
    reader: &ChainReader,
    has_lost_copies: bool,
    request_timeout: Duration,
) {
    let chain = reader.chain();
    let fetch_ranges = |(node, _)| async move {
        let response = timeout(request_timeout, reader.get_block_ranges(node)).await;
        response.ok().and_then(Result::ok).map(|response| response.ranges).ok_or(node)
    };
    let answers = stream::iter(chain.nodes().iter()).map(fetch_ranges);
    let answers: Vec<_> = answers.buffered(MAX_CONCURRENT_REQUESTS).collect().await;
    let reports = Vec::from_iter(answers.iter().flatten().map(Vec::as_slice));
    let silent_nodes = answers.iter().filter_map(|answer| answer.as_ref().err());
    let is_archive_silent = silent_nodes.clone().any(|node| node.role == Role::Archive);
    let silent_names = Vec::from_iter(silent_nodes.map(ToString::to_string)).join(", ");
    let declarations = find_lost_blocks(&reports, has_lost_copies, chain.genesis_block().id);
    for candidates in
        declarations.chunk_by(|first, second| first.first_height == second.first_height)
    {
        let LostBlocks { first_height, last_height, .. } = candidates[0];
        eprintln!(
            "warning: no node that has answered holds the blocks at heights {first_height} to {last_height}"
        );
        if !silent_names.is_empty() {
            eprintln!(
                "These nodes may hold them, so start them first, or remove them: {silent_names}"
            );
        }
        if is_archive_silent {
            continue;
        }
        eprintln!("If no backup holds them either, declare them lost:");
        for LostBlocks { previous_block_id, .. } in candidates {
            eprintln!(
                "  hinterland transaction propose --genesis GENESIS_FILE --output lost.json \
                 declare-lost-blocks {first_height} {last_height} {previous_block_id}"
            );
        }
        eprintln!(
            "The last value is the id that a node reports for the block before them, without a proof. \
             Check that it is not of a branch that a restore has abandoned."
        );
    }
}

/// Returns the ranges that some node is missing and no node stores, in ascending order. A range occurs
/// once for each id that the nodes report for the block before it.
fn find_lost_blocks(
    reports: &[&[BlockRange]],
    includes_declared: bool,
    genesis_id: BlockId,
) -> Vec<LostBlocks> {
    let ranges = reports.iter().copied().flatten();
    let ranges = ranges
        .filter(|range| Height(0) < range.first_height && range.first_height <= range.last_height);
    let to_heights = |range: &BlockRange| range.first_height.0..=range.last_height.0;
    let missing = ranges.clone().filter(|range| range.state == BlockState::Missing);
    let mut lost = RangeInclusiveSet::from_iter(missing.map(to_heights));
    let is_stored =
        |range: &&BlockRange| matches!(range.state, BlockState::Linked | BlockState::Unlinked);
    ranges.clone().filter(is_stored).for_each(|range| lost.remove(to_heights(range)));
    // A node may hold the blocks below the ranges that it has listed.
    let first_ranges = reports.iter().filter_map(|ranges| ranges.first());
    first_ranges.for_each(|range| lost.remove(0..=range.first_height.0.saturating_sub(1)));
    // A declaration that adjoins an earlier one replaces it, and so needs the id below both.
    let declared = ranges.clone().filter(|range| range.state == BlockState::Lost).map(to_heights);
    let mut merged = RangeInclusiveSet::from_iter(declared.chain(lost.iter().cloned()));
    ranges.clone().filter(is_stored).for_each(|range| merged.remove(to_heights(range)));
    let mut declarations = Vec::new();
    for heights in merged.iter().filter(|heights| includes_declared || lost.overlaps(heights)) {
        let (first_height, last_height) = (Height(*heights.start()), Height(*heights.end()));
        let previous = ranges.clone().filter(|range| range.last_height.0 == first_height.0 - 1);
        let ids = previous.filter_map(|range| range.last_block_id);
        let ids = BTreeSet::from_iter(ids.chain((first_height == Height(1)).then_some(genesis_id)));
        let declare =
            |previous_block_id| LostBlocks { first_height, last_height, previous_block_id };
        declarations.extend(ids.into_iter().map(declare));
    }
    declarations
}

#[cfg(test)]
mod tests {
    use BlockState::{Linked, Lost, Missing, Pruned, Unlinked};

    use super::*;

    /// Each range ends at the given height, whose block has that height in every byte of its id.
    fn create_report(ends: &[(u8, BlockState)]) -> Vec<BlockRange> {
        let mut previous_height = Height(0);
        let create_range = |&(end, state): &(u8, BlockState)| {
            let last_height = Height(end.into());
            let first_height = std::mem::replace(&mut previous_height, last_height).next();
            let last_block_id = matches!(state, Linked | Unlinked).then_some(BlockId([end; 32]));
            BlockRange { first_height, last_height, state, last_block_id }
        };
        ends.iter().map(create_range).collect()
    }

    fn list_declarations(
        reports: &[&[(u8, BlockState)]],
        includes_declared: bool,
    ) -> Vec<(u64, u64, u8)> {
        let reports = Vec::from_iter(reports.iter().map(|ends| create_report(ends)));
        let lost = find_lost_blocks(
            &Vec::from_iter(reports.iter().map(Vec::as_slice)),
            includes_declared,
            BlockId::ZERO,
        );
        lost.iter().map(|l| (l.first_height.0, l.last_height.0, l.previous_block_id.0[0])).collect()
    }

    #[test]
    fn only_the_blocks_that_no_node_stores_are_declared() {
        let archive = [(10, Unlinked), (40, Missing), (90, Linked)];
        let other_archive = [(3, Missing), (15, Linked), (50, Missing), (90, Linked)];
        let validator = [(30, Pruned), (90, Linked)];
        assert_eq!(
            list_declarations(&[&archive, &other_archive, &validator], false),
            [(16, 30, 15)]
        );
        assert_eq!(list_declarations(&[&other_archive], false), [(1, 3, 0), (16, 50, 15)]);
        assert_eq!(list_declarations(&[&archive, &[(90, Linked)]], false), []);
        assert_eq!(list_declarations(&[&validator], false), []);
    }

    #[test]
    fn gap_beside_a_declaration_widens_it() {
        assert_eq!(list_declarations(&[&[(10, Linked), (20, Lost), (90, Linked)]], false), []);
        let report = [(10, Linked), (20, Lost), (25, Missing), (90, Linked)];
        assert_eq!(list_declarations(&[&report], false), [(11, 25, 10)]);
    }

    #[test]
    fn copy_of_declared_blocks_narrows_the_declaration() {
        let archive = [(10, Linked), (40, Lost), (90, Linked)];
        let validator = [(10, Pruned), (25, Unlinked), (40, Lost), (90, Linked)];
        assert_eq!(list_declarations(&[&archive, &validator], true), [(26, 40, 25)]);
    }
}
