//! The positions of one account: a trie, and the recent changes that have not reached it.

use std::hint::black_box;
use std::iter;
use std::sync::Arc;

use hinterland_types::merkle::LeafHasher;
use hinterland_types::{
    Amount, ChangeHasher, Hash, PositionChange, PositionRecord, QuarterHour, sum_position_changes,
};
use smallvec::SmallVec;

use crate::trie::{Entry, Trie};

/// The recent changes of an account are due for a merge into its trie once there are this many.
pub(crate) const MERGE_CHANGE_COUNT: usize = 256;
const MAX_SHARES_PER_CHANGE: usize = 4;

#[derive(Clone)]
pub(crate) struct Positions {
    pub trie: Trie<PositionRecord>,
    recent: Option<Arc<RecentChanges>>,
    // These fields cover all of `recent`, which only a merge has to read.
    change_count: usize,
    min_recent_expiry: u64,
    hasher: ChangeHasher,
}

/// The changes of one block, linked to those of earlier blocks.
struct RecentChanges {
    changes: SmallVec<[PositionChange; 2]>,
    previous: Option<Arc<Self>>,
}

impl Positions {
    pub fn from_trie(trie: Trie<PositionRecord>) -> Self {
        let hasher = ChangeHasher::new(&[]);
        Self { trie, recent: None, change_count: 0, min_recent_expiry: u64::MAX, hasher }
    }

    /// Returns the account's `positions_root`, given the root of its trie.
    pub fn compute_root(&self, trie_root: Hash) -> Hash {
        self.hasher.compute_positions_root(trie_root)
    }

    /// Returns the earliest delivery in the trie and in the recent changes.
    pub fn get_min_expiry(&self) -> u64 {
        self.trie.min_expiry().min(self.min_recent_expiry)
    }

    pub fn change_count(&self) -> usize {
        self.change_count
    }

    /// Returns the number of positions in the trie whose delivery is before `cutoff`.
    pub fn count_expired(&self, cutoff: QuarterHour) -> usize {
        self.trie.count_below(u128::from(cutoff.0) << u16::BITS)
    }

    /// Returns an upper bound on the length of [`Self::iter_summands`].
    pub fn count_summands(&self) -> usize {
        self.trie.entry_count() + MAX_SHARES_PER_CHANGE * self.change_count
    }

    /// See [`crate::member_table::MemberEntry::prefetch`].
    #[inline]
    pub fn prefetch(&self, depth: usize) {
        if depth == 0 {
            black_box((self.change_count, self.hasher.clone()));
        } else {
            black_box(self.recent.as_ref().map(Arc::strong_count));
            self.trie.prefetch_root(0);
        }
    }

    /// Iterates over the recent changes block by block, newest first.
    fn iter_recent_blocks(&self) -> impl Iterator<Item = &[PositionChange]> {
        let blocks = iter::successors(self.recent.as_deref(), |recent| recent.previous.as_deref());
        blocks.map(|recent| &recent.changes[..])
    }

    /// Returns the recent changes in order of execution.
    pub fn list_recent_changes(&self) -> Vec<PositionChange> {
        let mut blocks: Vec<_> = self.iter_recent_blocks().collect();
        blocks.reverse();
        blocks.concat()
    }

    /// Iterates over records whose sums per key are the positions from `first_delivery`.
    pub fn iter_summands(
        &self,
        first_delivery: QuarterHour,
    ) -> impl Iterator<Item = PositionRecord> {
        let merged = self.trie.iter_from(u128::from(first_delivery.0) << u16::BITS).copied();
        let recent = self.iter_recent_blocks().flatten().flat_map(PositionChange::iter_shares);
        merged.chain(recent.filter(move |share| share.delivery_start >= first_delivery))
    }

    /// Returns the nonzero net positions.
    pub fn list_records(&self) -> Vec<PositionRecord> {
        self.merge_changes(&mut LeafHasher::default(), &[]).list_entries()
    }

    /// Applies the `changes` of one block. A merge also drops the positions of deliveries before `cutoff`.
    pub fn update(
        &mut self,
        hasher: &mut LeafHasher,
        changes: &[PositionChange],
        cutoff: QuarterHour,
        is_merge_planned: bool,
    ) {
        // A cancellation or a booked trade can have a delivery that has left the state.
        if is_merge_planned || changes.iter().any(|change| change.delivery_start < cutoff) {
            let merged = self.merge_changes(hasher, changes);
            *self = Self::from_trie(merged.remove_expired(hasher, cutoff.0.into(), usize::MAX));
        } else {
            self.append_changes(changes);
        }
    }

    pub fn append_changes(&mut self, changes: &[PositionChange]) {
        let Some(first_delivery) = changes.iter().map(|change| change.delivery_start).min() else {
            return;
        };
        self.min_recent_expiry = self.min_recent_expiry.min(first_delivery.0.into());
        self.change_count += changes.len();
        self.hasher.append_changes(changes);
        let previous = self.recent.take();
        self.recent =
            Some(Arc::new(RecentChanges { changes: SmallVec::from_slice(changes), previous }));
    }

    /// Returns the trie after the recent changes and `changes`, without positions that net to zero.
    fn merge_changes(
        &self,
        hasher: &mut LeafHasher,
        changes: &[PositionChange],
    ) -> Trie<PositionRecord> {
        let sums = sum_position_changes(self.iter_recent_blocks().flatten().chain(changes));
        let sums = Vec::from_iter(sums.into_iter().map(|sum| (sum.get_key(), sum)));
        self.trie.update(hasher, &sums, &|old, change| {
            let sum = old.map_or(0, |old| old.net_quantity_mwh.0) + change.net_quantity_mwh.0;
            (sum != 0).then_some(PositionRecord { net_quantity_mwh: Amount(sum), ..*change })
        })
    }
}
