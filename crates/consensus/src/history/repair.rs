//! The driver's half of a repair.

use std::ops::RangeInclusive;
use std::time::Duration;

use hinterland_types::{Chain, Directory, FinalizedBlock, Hash, Height};

use crate::{Instant, verify_finalized_block};

/// After this time without progress, no peer is assumed to have the first selected block.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long other blocks take precedence over those of the highest gap.
const FALLBACK_DURATION: Duration = Duration::from_secs(30);

/// Returns the blocks of a [`crate::Action::RepairBlocks`] that precede the first false one.
pub fn select_verified_blocks(
    chain: &Chain,
    directory: &Directory,
    blocks: Vec<FinalizedBlock>,
) -> Vec<FinalizedBlock> {
    let mut previous_id = None;
    let is_valid = |finalized: &FinalizedBlock| {
        // The blocks of an abandoned branch have valid proofs too.
        let parent_id = previous_id.replace(finalized.block.id());
        if parent_id.is_some_and(|parent_id| parent_id != finalized.block.header().parent_id) {
            return false;
        }
        let result = verify_finalized_block(chain, directory, finalized);
        result.inspect_err(|error| tracing::warn!(%error, "a peer sent a false block")).is_ok()
    };
    blocks.into_iter().take_while(is_valid).collect()
}

/// Selects the heights of each [`crate::Event::BlocksMissing`]: the highest gap. While its repair is
/// stalled, the other gaps and the parts of each take turns, so that a block that no peer has does
/// not prevent the repair of the rest.
#[derive(Default)]
pub struct GapSelector {
    /// The latest selection, and since when it has not changed.
    selection: Option<(RangeInclusive<Height>, Instant)>,
    /// The heights to which the selection is restricted, and until when.
    fallback: Option<(RangeInclusive<Height>, Instant)>,
    stall_count: usize,
}

impl GapSelector {
    /// `gaps` is in ascending order.
    pub fn select_heights(
        &mut self,
        now: Instant,
        gaps: &[RangeInclusive<Height>],
    ) -> Option<RangeInclusive<Height>> {
        let Some(highest_gap) = gaps.last() else {
            *self = Self::default();
            return None;
        };
        if self.selection.take_if(|(_, since)| now >= *since + STALL_TIMEOUT).is_some() {
            self.fallback = match self.fallback {
                Some(_) => None,
                None => Some((self.select_fallback(gaps), now + FALLBACK_DURATION)),
            };
        }
        let unexpired = self.fallback.as_ref().filter(|&&(_, expiry)| now < expiry);
        let restricted = unexpired.and_then(|(bounds, _)| {
            let restrict = |gap: &RangeInclusive<Height>| {
                *gap.start().max(bounds.start())..=*gap.end().min(bounds.end())
            };
            gaps.iter().map(restrict).rfind(|heights| !heights.is_empty())
        });
        self.fallback.take_if(|_| restricted.is_none());
        let heights = restricted.unwrap_or_else(|| highest_gap.clone());
        self.selection.take_if(|(previous, _)| *previous != heights);
        self.selection.get_or_insert((heights.clone(), now));
        Some(heights)
    }

    /// Gives each gap three turns: for the heights below it, its lower part and its upper part.
    fn select_fallback(&mut self, gaps: &[RangeInclusive<Height>]) -> RangeInclusive<Height> {
        let turn = self.stall_count;
        self.stall_count += 1;
        let (Height(first), Height(last)) =
            gaps[gaps.len() - 1 - turn / 3 % gaps.len()].clone().into_inner();
        let draw = u64::from_le_bytes(Hash::of_value("gap", &turn).0.as_chunks().0[0]);
        let split_height = Height(first + draw % (last - first + 1));
        match turn % 3 {
            0 => Height(0)..=Height(first - 1),
            1 => Height(0)..=split_height,
            _ => split_height..=Height(last),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn blocks_that_no_peer_has_do_not_prevent_the_repair_of_the_others() {
        let lost = BTreeSet::from([20, 100, 101, 130]);
        let mut missing: BTreeSet<u64> = (5..=30).chain(100..=130).collect();
        let mut selector = GapSelector::default();
        for second in 0..3_600 {
            let heights = Vec::from_iter(missing.iter().copied().map(Height));
            let gaps = heights.chunk_by(|height, next| height.next() == *next);
            let gaps = Vec::from_iter(gaps.map(|gap| gap[0]..=gap[gap.len() - 1]));
            let now = Instant(Duration::from_secs(second));
            let (first, last) = selector.select_heights(now, &gaps).unwrap().into_inner();
            assert!(second > 0 || (first.0, last.0) == (100, 130));
            // A peer's answer ends at the first block that it lacks.
            for height in (first.0..=last.0).take_while(|height| !lost.contains(height)) {
                assert!(missing.remove(&height));
            }
        }
        assert_eq!(missing, lost);
    }
}
