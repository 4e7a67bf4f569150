//! Tells branches apart by their slots.
//!
//! Validators that start from disk images fork their epoch, and skip slots where they do. So two branches
//! differ in the slot of the first height after the fork, and the blocks around each skipped slot
//! determine the slots of a whole branch.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{BlockRef, FinalityProof, Height, Slot};

/// The greatest number of proofs in the outline of a report.
const MAX_OUTLINE_LENGTH: usize = 128;
/// Every certificate names the longest of the latest gaps, in case no report is of the other branch.
const RECENT_GAP_COUNT: usize = 32;
const NAMED_GAP_COUNT: usize = 4;

/// Lists the proofs of the first and the last block of each run of consecutive slots, from the block of
/// `last` downwards. `read_proof` returns `None` below the blocks that are known to be its ancestors.
pub fn create_outline<E>(
    last: &FinalityProof,
    mut read_proof: impl FnMut(Height) -> Result<Option<FinalityProof>, E>,
) -> Result<Vec<FinalityProof>, E> {
    let count_skipped_slots =
        |proof: &FinalityProof| proof.header().slot.0 - proof.header().height.0;
    let mut outline = Vec::new();
    let mut run_end = Some(last.clone());
    while let Some(end) = run_end.take().filter(|_| outline.len() < MAX_OUTLINE_LENGTH) {
        // A binary search for the first block of the run, which is above `low`.
        let (mut low, mut start) = (Height(0), end.clone());
        while low.next() < start.header().height {
            let middle = Height(low.0.midpoint(start.header().height.0));
            match read_proof(middle)? {
                Some(proof) if count_skipped_slots(&proof) == count_skipped_slots(&end) => {
                    start = proof
                }
                earlier => (low, run_end) = (middle, earlier),
            }
        }
        outline.extend([end, start]);
    }
    outline.dedup();
    Ok(outline)
}

/// The unverified outline of one branch.
#[derive(Clone, Default)]
pub(super) struct Outline<'a>(BTreeMap<Height, (BlockRef, &'a FinalityProof)>);

impl<'a> Outline<'a> {
    pub fn new(proofs: &'a [FinalityProof]) -> Self {
        let entries = proofs.iter().take(MAX_OUTLINE_LENGTH + 1).filter_map(|proof| {
            let block = proof.headers.last()?.to_ref();
            Some((block.height, (block, proof)))
        });
        Self(entries.collect())
    }

    pub fn find_first_height(&self) -> Option<Height> {
        self.0.keys().next().copied()
    }

    fn find_slot(&self, height: Height) -> Option<Slot> {
        self.0.range(..=height).next()?;
        let (_, (block, _)) = self.0.range(height..).next()?;
        block.slot.0.checked_sub(block.height.0 - height.0).map(Slot)
    }

    /// Adds the lower blocks of those `others` that have the first block of `self`.
    pub fn extend_downwards(&mut self, others: &[Self]) {
        while let Some(first) = self.find_first_height()
            && let Some(other) = others.iter().find(|other| {
                other.find_first_height() < Some(first)
                    && other.find_slot(first) == self.find_slot(first)
            })
        {
            self.0.extend(other.0.range(..first));
        }
    }

    /// Returns `None` unless `other` is of another branch, and else a height up to which the two agree.
    pub fn find_fork_height(&self, other: &Self) -> Option<Height> {
        let mut heights = Vec::from_iter(self.0.keys().chain(other.0.keys()).copied());
        heights.sort_unstable();
        let mut common_height = Height(0);
        for height in heights {
            match (self.find_slot(height), other.find_slot(height)) {
                (Some(own_slot), Some(slot)) if own_slot != slot => return Some(common_height),
                (Some(_), Some(_)) => common_height = height,
                _ => {}
            }
        }
        None
    }

    /// Lists the proofs whose blocks exclude the other branches: those from `fork_height` upwards,
    /// and those around the longest recent gaps.
    pub fn select_proofs(&self, fork_height: Option<Height>) -> Vec<&'a FinalityProof> {
        let entries = Vec::from_iter(self.0.values());
        let count_skipped_slots = |pair: &&[&(BlockRef, _)]| {
            let (before, after) = (pair[0].0, pair[1].0);
            after
                .slot
                .0
                .saturating_sub(before.slot.0)
                .saturating_sub(after.height.0 - before.height.0)
        };
        let gaps = entries.windows(2).rev().filter(|pair| count_skipped_slots(pair) > 0);
        let mut gaps = Vec::from_iter(gaps.take(RECENT_GAP_COUNT));
        gaps.sort_by_key(|pair| Reverse(count_skipped_slots(pair)));
        let around_gaps = gaps.into_iter().take(NAMED_GAP_COUNT).flatten().copied();
        let forked = fork_height.into_iter().flat_map(|height| self.0.range(height..));
        let forked = forked.map(|(_, entry)| entry).take(2 * MAX_OUTLINE_LENGTH);
        around_gaps.chain(forked).map(|&(_, proof)| proof).collect()
    }
}
