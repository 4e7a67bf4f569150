//! Selects the next heights to fetch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use hinterland_types::Height;
use hinterland_types::clock::Instant;

/// After this time without progress, no peer is assumed to have the selected block.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a node asks for lost blocks, which a backup may have returned to a peer.
const LOST_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Heights that are fetched from the last one down.
pub(crate) struct Candidate {
    pub heights: RangeInclusive<Height>,
    pub is_lost: bool,
}

/// Selects the first candidate. Stalled ones take turns, so that a block that no peer has does not
/// prevent the repair of another gap.
#[derive(Default)]
pub(crate) struct Backfill {
    /// The last height of the selection, and since when it has not changed.
    selection: Option<(Height, Instant)>,
    /// When each candidate last stalled, by its last height.
    stall_times: BTreeMap<Height, Instant>,
}

impl Backfill {
    pub fn select_heights(
        &mut self,
        now: Instant,
        candidates: &[Candidate],
    ) -> Option<RangeInclusive<Height>> {
        if let Some((height, _)) =
            self.selection.take_if(|(_, since)| now >= *since + STALL_TIMEOUT)
        {
            self.stall_times.insert(height, now);
        }
        self.stall_times.retain(|height, _| candidates.iter().any(|c| c.heights.end() == height));
        let get_stall_time = |candidate: &Candidate| self.stall_times.get(candidate.heights.end());
        let is_due = |candidate: &&Candidate| {
            !candidate.is_lost
                || get_stall_time(candidate).is_none_or(|&time| now >= time + LOST_RETRY_INTERVAL)
        };
        let is_selected = |candidate: &Candidate| {
            self.selection.is_some_and(|(height, _)| height == *candidate.heights.end())
        };
        let due = candidates.iter().filter(is_due);
        let next = due.min_by_key(|c| (Reverse(is_selected(c)), get_stall_time(c), c.is_lost));
        let heights = next.map(|candidate| candidate.heights.clone());
        if !next.is_some_and(is_selected) {
            self.selection = heights.as_ref().map(|heights| (*heights.end(), now));
        }
        heights
    }
}
