//! The state of each height of a node's log.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use hinterland_types::{ArchivedHeights, BlockState, Hash, Height, LostBlocks};
use rangemap::{RangeMap, RangeSet};

/// The store keeps this up to date. Stored blocks at adjacent heights are always parent and child,
/// unless the upper one is that of a snapshot.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct BlockMap {
    stored: RangeSet<u64>,
    /// Also has absent heights, so that a block that appears there is not linked by default.
    unlinked: RangeSet<u64>,
    lost: RangeSet<u64>,
    greatest_height: Height,
    snapshot_count: u64,
    /// The heights up to this one need not be stored.
    pub pruned_height: Height,
    /// An earlier run may have pruned up to this height without storing it.
    pub estimated_pruned_height: Height,
    /// The disk has no space for the missing blocks up to this height, which an archive should hold.
    pub deferred_height: Height,
}

/// The finding that the blocks at some heights are on the chain. A later snapshot voids it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Link {
    pub heights: RangeInclusive<Height>,
    snapshot_count: u64,
}

fn to_range(heights: &RangeInclusive<Height>) -> Range<u64> {
    heights.start().0..heights.end().0 + 1
}

fn to_heights(range: &Range<u64>) -> RangeInclusive<Height> {
    Height(range.start)..=Height(range.end - 1)
}

impl BlockMap {
    pub fn get_state(&self, height: Height) -> BlockState {
        match (self.is_stored(height), self.is_unlinked(height)) {
            (true, false) => BlockState::Linked,
            _ if height <= self.pruned_height => BlockState::Pruned,
            _ if self.is_lost(height) => BlockState::Lost,
            (true, true) => BlockState::Unlinked,
            (false, _) => BlockState::Missing,
        }
    }

    /// Lists the states from height 1 to the greatest height, in ascending order.
    pub fn list_ranges(&self) -> Vec<(RangeInclusive<Height>, BlockState)> {
        let end = self.greatest_height.next().0;
        let ranges =
            [&self.stored, &self.unlinked, &self.lost].into_iter().flat_map(RangeSet::iter);
        let bounds = ranges.flat_map(|range| [range.start, range.end]);
        let bounds = bounds.chain([1, self.pruned_height.next().0, end]);
        let bounds = BTreeSet::from_iter(bounds.filter(|bound| (1..=end).contains(bound)));
        let ranges = bounds.iter().zip(bounds.iter().skip(1));
        let states = ranges.map(|(&start, &end)| (start..end, self.get_state(Height(start))));
        let states = RangeMap::from_iter(states);
        states.into_iter().map(|(range, state)| (to_heights(&range), state)).collect()
    }

    /// Lists in ascending order the heights that are [pending](BlockState::is_pending).
    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let ranges = self.list_ranges().into_iter().filter(|(_, state)| state.is_pending());
        let gaps = RangeSet::from_iter(ranges.map(|(heights, _)| to_range(&heights)));
        gaps.iter().map(to_heights).collect()
    }

    /// Returns the number of heights in [`Self::list_gaps`].
    pub fn count_missing_blocks(&self) -> u64 {
        self.list_gaps().iter().map(|gap| gap.end().0 - gap.start().0 + 1).sum()
    }

    /// Returns what an archive with this map may state.
    pub fn get_archived_heights(&self) -> ArchivedHeights {
        let mut archived = ArchivedHeights::default();
        for (heights, state) in self.list_ranges() {
            match state {
                BlockState::Linked => {}
                BlockState::Lost => archived.last_lost_height = *heights.end(),
                _ => break,
            }
            archived.last_height = *heights.end();
        }
        for (index, range) in self.lost.iter().enumerate() {
            let is_lacking =
                self.stored.gaps(range).next().is_some() || self.unlinked.overlaps(range);
            archived.lost_range_mask |= u64::from(is_lacking) << (index % 64);
        }
        archived.lost_digest =
            (archived.last_lost_height > Height(0)).then(|| self.compute_lost_digest());
        archived
    }

    pub(crate) fn compute_lost_digest(&self) -> Hash {
        Hash::of_value(
            "lost-heights",
            &Vec::from_iter(self.lost.iter().map(|range| (range.start, range.end))),
        )
    }

    /// Returns the least stored height that is declared lost and that the archives may lack. A snapshot
    /// may have unlinked it.
    pub(crate) fn find_last_copy(&self, archived: ArchivedHeights) -> Option<Height> {
        let ranges = self.lost.iter().enumerate();
        let mut lacking =
            ranges.filter(|(index, _)| archived.lost_range_mask >> (index % 64) & 1 == 1);
        let height = lacking.find_map(|(_, range)| {
            self.find_next_height(Height(range.start - 1))
                .filter(|height| range.contains(&height.0))
        });
        height.filter(|&height| height <= archived.last_lost_height)
    }

    /// Makes the stored blocks that are declared lost appear as unlinked, for a report of what is stored.
    pub fn reveal_lost_copies(&mut self) {
        self.stored.iter().for_each(|range| self.lost.remove(range.clone()));
    }

    /// Returns whether a client should ask an archive for `height` if it is not linked.
    pub fn may_be_pruned(&self, height: Height) -> bool {
        height <= self.pruned_height.max(self.estimated_pruned_height).max(self.deferred_height)
    }

    pub fn is_stored(&self, height: Height) -> bool {
        self.stored.contains(&height.0)
    }

    /// Returns whether a block at `height`, and anything derived from one, may be of another branch.
    pub fn is_unlinked(&self, height: Height) -> bool {
        self.unlinked.contains(&height.0)
    }

    pub fn is_lost(&self, height: Height) -> bool {
        self.lost.contains(&height.0)
    }

    /// Returns the least stored height, or 0.
    pub fn get_least_height(&self) -> Height {
        Height(self.stored.first().map_or(0, |range| range.start))
    }

    /// Returns the greatest height that is known to be final.
    pub fn get_greatest_height(&self) -> Height {
        self.greatest_height
    }

    /// Returns the greatest height such that every height above `base` and up to it is stored.
    pub fn get_contiguous_height(&self, base: Height) -> Height {
        self.stored.get(&base.next().0).map_or(base, |range| Height(range.end - 1))
    }

    /// Returns the least stored height above `base`.
    pub fn find_next_height(&self, base: Height) -> Option<Height> {
        let range = self.stored.overlapping(base.next().0..u64::MAX).next()?;
        Some(base.next().max(Height(range.start)))
    }

    /// Returns the least linked height above `base`.
    pub fn find_next_linked_height(&self, mut base: Height) -> Option<Height> {
        loop {
            let height = self.find_next_height(base)?;
            match self.unlinked.get(&height.0) {
                Some(range) => base = Height(range.end - 1),
                None => return Some(height),
            }
        }
    }

    /// Returns the least height from `height` on that [is unlinked](Self::is_unlinked).
    pub fn find_unlinked_height(&self, height: Height) -> Option<Height> {
        let range = self.unlinked.overlapping(height.0..u64::MAX).next()?;
        Some(height.max(Height(range.start)))
    }

    /// Returns the consecutive stored heights that include `height`.
    pub(crate) fn find_stored_range(&self, height: Height) -> Option<RangeInclusive<Height>> {
        self.stored.get(&height.0).map(to_heights)
    }

    /// Lists the last height of each range of stored blocks that are not linked.
    pub(crate) fn list_unlinked_ends(&self) -> Vec<Height> {
        self.stored.intersection(&self.unlinked).map(|range| Height(range.end - 1)).collect()
    }

    /// Returns what a store must keep across a restart, for [`Self::restore_links`].
    pub fn list_unlinked_ranges(&self) -> Vec<RangeInclusive<Height>> {
        self.unlinked.iter().map(to_heights).collect()
    }

    /// Follows the insertion of the stored blocks at a start. Without a record of `unlinked_ranges`,
    /// only the blocks above the last gap are linked.
    pub fn restore_links(&mut self, unlinked_ranges: Option<Vec<RangeInclusive<Height>>>) {
        let last_range = self.stored.last().cloned().unwrap_or(1..1);
        let ranges = unlinked_ranges.unwrap_or(vec![Height(1)..=Height(last_range.start - 1)]);
        let ranges =
            ranges.iter().map(to_range).map(|range| range.start..range.end.min(last_range.end));
        self.unlinked = ranges.filter(|range| !range.is_empty()).collect();
    }

    pub fn insert_block(&mut self, height: Height) {
        self.stored.insert(height.0..height.0 + 1);
        self.greatest_height = self.greatest_height.max(height);
    }

    pub fn set_stored_heights(&mut self, heights: RangeSet<u64>) {
        let last_height = Height(heights.last().map_or(0, |range| range.end - 1));
        (self.stored, self.greatest_height) = (heights, self.greatest_height.max(last_height));
    }

    pub fn remove_blocks(&mut self, heights: RangeInclusive<Height>) {
        self.stored.remove(to_range(&heights));
    }

    /// Records that the node's final block is no longer known to descend from the blocks up to
    /// `skipped_height`, as after a snapshot of the next height.
    pub fn skip_blocks(&mut self, skipped_height: Height) {
        if skipped_height > Height(0) {
            self.unlinked.insert(1..skipped_height.next().0);
            self.greatest_height = self.greatest_height.max(skipped_height);
            self.snapshot_count += 1;
        }
    }

    pub fn set_lost_blocks(&mut self, declarations: &[LostBlocks]) {
        let ranges = declarations.iter().map(|lost| lost.first_height..=lost.last_height);
        self.lost = ranges.map(|heights| to_range(&heights)).collect();
    }

    pub fn create_link(&self, heights: RangeInclusive<Height>) -> Link {
        Link { heights, snapshot_count: self.snapshot_count }
    }

    pub fn apply_link(&mut self, link: &Link) {
        if link.snapshot_count == self.snapshot_count {
            self.unlinked.remove(to_range(&link.heights));
        }
    }
}
