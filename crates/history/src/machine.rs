//! Turns the state of the log, the chain and the disk into the actions of a driver.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hinterland_types::clock::Instant;
use hinterland_types::{
    ArchivedHeights, BlockHeader, BlockRef, BlockState, Chain, FinalizedBlock, Height, LostBlocks,
    NodeId, Role,
};

use crate::backfill::{Backfill, Candidate};
use crate::pruning::Statements;
use crate::{BlockMap, DiskBudget, Fork, Link, Retention};

/// What the driver knows at one instant.
pub struct Observation<'a> {
    pub now: Instant,
    pub chain: &'a Chain,
    pub blocks: &'a BlockMap,
    /// Returns the header of a stored block, linked or not.
    pub read_header: &'a dyn Fn(Height) -> Option<BlockHeader>,
    /// The node's latest published block.
    pub final_block: BlockRef,
    /// The declarations in the state after `final_block`.
    pub lost_blocks: &'a [LostBlocks],
    /// No restart needs the blocks up to this height.
    pub covered_height: Height,
    pub disk: DiskBudget,
}

/// The decision to take a step holds until the driver has taken it, so each may be repeated.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HistoryAction {
    /// Asks peers for the blocks from the last height down, for [`History::select_repair`].
    Fetch(RangeInclusive<Height>),
    /// Durably applies the link to the map.
    Link(Link),
    /// Deletes the blocks up to the height.
    Prune(Height),
    /// Durably sets the pruned height to 0, because too few archives hold the pruned blocks.
    Unprune,
    /// Sets [`BlockMap::deferred_height`].
    Defer(Height),
}

/// Fetched blocks to store, after which the link applies.
#[derive(Debug)]
pub struct Repair {
    pub blocks: Vec<FinalizedBlock>,
    pub link: Link,
}

pub struct History {
    retention: Retention,
    statements: Statements,
    backfill: Backfill,
    /// The unlinked blocks that a peer's final block has named as its parent.
    probed_heights: BTreeSet<Height>,
    is_backfill_paused: bool,
    holds_lost_blocks: bool,
}

impl History {
    pub fn new(retention: Retention) -> Self {
        Self {
            retention,
            statements: Statements::default(),
            backfill: Backfill::default(),
            probed_heights: BTreeSet::new(),
            is_backfill_paused: false,
            holds_lost_blocks: false,
        }
    }

    /// Returns whether the disk had no space for some missing blocks at the last poll.
    pub fn is_backfill_paused(&self) -> bool {
        self.is_backfill_paused
    }

    /// Returns whether pruning waits at a stored block that is declared lost, and that an archive lacks.
    pub fn holds_lost_blocks(&self) -> bool {
        self.holds_lost_blocks
    }

    /// Returns whether pruning waits because all archives have named the same object store.
    pub fn has_shared_store(&self) -> bool {
        self.statements.has_shared_store
    }

    /// Records that `archive` holds the blocks at `heights`.
    pub fn record_statement(
        &mut self,
        archive: NodeId,
        heights: ArchivedHeights,
        received_at: Instant,
    ) {
        self.statements.insert_statement(archive, heights, received_at);
    }

    /// The interval between calls paces the backfill.
    pub fn poll_actions(&mut self, observation: &Observation) -> Result<Vec<HistoryAction>, Fork> {
        let mut actions = Vec::new();
        let anchors = observation.list_anchors();
        for (&height, &anchor) in &anchors {
            let link = observation.link_stored_blocks(height, anchor)?;
            actions.extend(link.map(HistoryAction::Link));
        }
        let probe_height = self.find_probe_height(observation);
        actions.extend(self.poll_pruning(observation, probe_height.is_some()));
        actions.extend(self.poll_backfill(observation, anchors.into_keys(), probe_height));
        Ok(actions)
    }

    /// Returns the height whose block must confirm an unlinked parent before the node prunes. The
    /// archives do not hold the blocks of another branch, and the backfill does not reach pruned heights.
    fn find_probe_height(&self, observation: &Observation) -> Option<Height> {
        self.retention.select_archives(observation.chain)?;
        let blocks = observation.blocks;
        let mut heights = blocks.list_unlinked_ends().into_iter();
        let is_unconfirmed = |height: &Height| {
            !self.probed_heights.contains(height) && !blocks.is_lost(height.next())
        };
        heights.find(is_unconfirmed).map(Height::next)
    }

    fn poll_pruning(
        &mut self,
        observation: &Observation,
        is_probing: bool,
    ) -> Option<HistoryAction> {
        let blocks = observation.blocks;
        let Some(archives) = self.retention.select_archives(observation.chain) else {
            (self.holds_lost_blocks, self.statements.has_shared_store) = (false, false);
            let has_pruned = blocks.pruned_height.max(blocks.estimated_pruned_height) > Height(0);
            return has_pruned.then_some(HistoryAction::Unprune);
        };
        let archived = self.statements.take_archived_heights(&archives, blocks, observation.now)?;
        // A declaration can be wrong, so the node keeps its copy until the archives have fetched it.
        let last_copy = blocks.find_last_copy(archived);
        self.holds_lost_blocks = last_copy.is_some();
        let below_copy = last_copy.map(|height| Height(height.0 - 1));
        let archived_height = below_copy.unwrap_or(archived.last_height).min(archived.last_height);
        let expired_height = self.retention.get_expired_height(blocks.get_greatest_height());
        let height = archived_height.min(expired_height).min(observation.covered_height);
        (!is_probing).then_some(HistoryAction::Prune(height))
    }

    fn poll_backfill(
        &mut self,
        observation: &Observation,
        anchor_heights: impl DoubleEndedIterator<Item = Height>,
        probe_height: Option<Height>,
    ) -> Vec<HistoryAction> {
        let Observation { blocks, chain, disk, .. } = *observation;
        let expired_height = match self.retention.is_limited(chain) {
            true => self.retention.get_expired_height(blocks.get_greatest_height()),
            false => Height(0),
        };
        let unaffordable_height = if disk.permits_expired_blocks() {
            Height(0)
        } else if disk.permits_retained_blocks() {
            expired_height
        } else {
            blocks.get_greatest_height()
        };
        let ranges = blocks.list_ranges();
        self.is_backfill_paused = ranges.iter().any(|(heights, state)| {
            *state == BlockState::Missing && *heights.start() <= unaffordable_height
        });

        let probe = probe_height.filter(|&height| !blocks.is_stored(height));
        let probe = probe.map(|height| Candidate { heights: height..=height, is_lost: false });
        let create_candidate = |height: Height| {
            let (heights, state) =
                &ranges[ranges.partition_point(|(heights, _)| *heights.end() < height)];
            let heights = unaffordable_height.next().max(*heights.start())..=height;
            let is_lost = *state == BlockState::Lost;
            let is_absent = *state == BlockState::Missing || (is_lost && !blocks.is_stored(height));
            (is_absent && !heights.is_empty()).then_some(Candidate { heights, is_lost })
        };
        let gaps = anchor_heights.rev().filter_map(create_candidate);
        let candidates = Vec::from_iter(probe.into_iter().chain(gaps));
        let heights = self.backfill.select_heights(observation.now, &candidates);
        let mut actions = Vec::from_iter(heights.map(HistoryAction::Fetch));

        // Every node lacks the same blocks after the removal of an archive, and must stay in service.
        let is_deferred = self.is_backfill_paused && chain.count_nodes(Role::Archive) == 1;
        let deferred_height = if is_deferred { expired_height } else { Height(0) };
        if deferred_height != blocks.deferred_height {
            actions.push(HistoryAction::Defer(deferred_height));
        }
        actions
    }

    /// Returns what to store of a peer's answer to [`HistoryAction::Fetch`]. Each of `blocks` must have
    /// a valid finality proof, and be the child of the next one.
    pub fn select_repair(
        &mut self,
        observation: &Observation,
        mut blocks: Vec<FinalizedBlock>,
    ) -> Result<Option<Repair>, Fork> {
        let is_stored =
            |block: &FinalizedBlock| observation.blocks.is_stored(block.block.header().height);
        blocks.truncate(blocks.iter().position(is_stored).unwrap_or(blocks.len()));
        let Some((last, first)) = blocks.first().zip(blocks.last()) else { return Ok(None) };
        let (last, first) = (last.block.to_ref(), first.block.header());
        let anchor = observation.list_anchors().remove(&last.height);
        let expected_id =
            anchor.and_then(|anchor| observation.read_expected_id(last.height, anchor));
        let is_probe = self.find_probe_height(observation) == Some(first.height);
        if expected_id.map_or(!is_probe, |id| id != last.id) {
            return Ok(None);
        }
        if let Some(parent) = observation.find_conflicting_parent(first) {
            // An unlinked child with an earlier slot is itself of the branch that was abandoned.
            let is_proven = expected_id.is_some() || parent.slot < first.slot;
            let is_fork = is_proven && !observation.blocks.is_lost(parent.height);
            return if is_fork { Err(Fork { height: parent.height }) } else { Ok(None) };
        }
        if is_probe {
            self.probed_heights.insert(Height(first.height.0 - 1));
        }
        let link = observation.blocks.create_link(first.height..=last.height);
        Ok(expected_id.map(|_| Repair { blocks, link }))
    }
}

#[cfg(test)]
mod tests;
