//! The ranges of final blocks that the operators have declared lost.

use hinterland_types::{LostBlocks, MAX_LOST_RANGE_COUNT, TransactionOutcome as Outcome};

use super::{ActionResult, require};
use crate::LedgerView;
use crate::transition::Transition;

impl Transition<'_> {
    /// A declaration replaces those that it overlaps, so the operators can correct or widen one.
    pub fn declare_lost_blocks(&mut self, declared: LostBlocks) -> ActionResult {
        let parent_height = self.parent.fixed_state.height;
        require(declared.last_height <= parent_height, Outcome::InvalidHeightRange)?;
        let kept = self.governance.lost_blocks.iter().filter(|range| !range.overlaps(&declared));
        let mut ranges = Vec::from_iter(kept.copied().chain([declared]));
        require(ranges.len() <= MAX_LOST_RANGE_COUNT, Outcome::LimitReached)?;
        ranges.sort_unstable_by_key(|range| range.first_height);
        self.governance.lost_blocks = ranges.into();
        Ok(())
    }
}

impl LedgerView {
    /// The declared ranges, which are disjoint and ordered by height.
    pub fn lost_blocks(&self) -> &[LostBlocks] {
        &self.state.lost_blocks
    }
}
