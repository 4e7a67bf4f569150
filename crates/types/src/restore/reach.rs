//! What the nodes can fetch from each other once they run again.

use std::ops::Range;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{BlockId, Chain, FinalityProof, Height, RestoreReport};

/// What a node can send to its peers, apart from the blocks that are not final.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct ServedBlocks {
    /// A peer needs this height to reach the node's last final block. It is 0 if the node has an intact
    /// snapshot, or every block.
    pub least_peer_height: Height,
    /// The final blocks that follow a gap above that block, in ascending order.
    pub later_runs: Vec<BlockRun>,
}

impl ServedBlocks {
    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Intact final blocks at consecutive heights.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct BlockRun {
    pub first_height: Height,
    /// Of the first block.
    pub parent_id: BlockId,
    pub last: FinalityProof,
}

/// Returns `reports` as they will be once each node has filled its gaps from the others. `chains` has
/// the result of verifying each report.
pub(super) fn fill_gaps(reports: &[RestoreReport], chains: &[Chain]) -> Vec<RestoreReport> {
    let mut reports = reports.to_vec();
    let mut runs = Vec::new();
    for (index, (report, chain)) in reports.iter_mut().zip(chains).enumerate() {
        report.served.later_runs.retain(|run| run.last.verify(chain).is_ok());
        runs.extend(report.served.later_runs.iter().map(|run| (index, run.clone())));
    }
    runs.sort_by_key(|(_, run)| run.first_height);
    for (index, run) in runs {
        let last = run.last.header().to_ref();
        let leads_to_run = |report: &RestoreReport| {
            let Some(header) = report.finalized.as_ref().map(FinalityProof::header) else {
                return false;
            };
            let block = header.to_ref();
            block.height.next() >= run.first_height
                && chains[index].check_block(header.epoch, block).is_ok()
                && !last.max(block).excludes_block(last.min(block))
        };
        if reports[index].get_final_height() < last.height && reports.iter().any(leads_to_run) {
            reports[index].finalized = Some(run.last);
        }
    }
    reports
}

/// A node at any height of one of these ranges can reach the end of that range.
pub(super) struct SyncRanges(Vec<Range<Height>>);

impl SyncRanges {
    /// `sources` are the reports of the nodes that serve the kept branch, before [`fill_gaps`].
    pub fn new<'a>(sources: impl Iterator<Item = &'a RestoreReport>) -> Self {
        let mut ranges = Vec::new();
        for report in sources {
            ranges.push(report.served.least_peer_height..report.get_final_height());
            ranges.extend(report.served.later_runs.iter().filter_map(|run| {
                Some(Height(run.first_height.0.checked_sub(1)?)..run.last.headers.last()?.height)
            }));
        }
        ranges.sort_by_key(|range| range.start);
        Self(ranges)
    }

    /// Returns the greatest height that a node at `height` can reach.
    pub fn find_reachable_height(&self, height: Height) -> Height {
        let advance = |height, range: &Range<Height>| {
            if range.contains(&height) { range.end } else { height }
        };
        self.0.iter().fold(height, advance)
    }
}
