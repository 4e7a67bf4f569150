//! The changes that one block makes to the pending confirmations.

use std::sync::Arc;

use hinterland_types::merkle::LeafHasher;
use hinterland_types::prefetch::prefetch_value;
use hinterland_types::{Batch, Hash, Height, IdentityDigest, QuarterHour, Slot};

use super::group::{BatchOrigin, PendingGroup, TradeSet};
use super::level::Levels;
use super::{GroupEntry, PendingIndex, PendingRecord, PendingSet, count_quota_units};
use crate::parallel::Parallelism;
use crate::request::{Request, RequestGroup};
use crate::trie::Trie;

/// The number of new groups that a thread creates at a time, in about 0.1 ms.
const GROUPS_PER_TASK: usize = 64;

/// What the rules read of a pending confirmation.
pub(crate) struct PendingRef<'a> {
    /// The participant index of the signer.
    pub submitter: usize,
    pub delivery_start: QuarterHour,
    pub trade_digest: &'a Hash,
}

/// A confirmation of the draft's block.
struct NewPending<'a> {
    /// A copy, so that a match takes one cache miss.
    trade_digest: Hash,
    batch: &'a Arc<Batch>,
    trade_index: u32,
    confirmation_index: u32,
    submitter: u32,
    delivery_start: QuarterHour,
    quota_units: u8,
    is_removed: bool,
}

impl NewPending<'_> {
    fn get_origin(&self, height: Height) -> BatchOrigin {
        let confirmation_index = self.confirmation_index - self.trade_index;
        BatchOrigin { height, confirmation_index, submitter: self.submitter }
    }

    fn get_identity(&self) -> IdentityDigest {
        self.batch.get_digests().identities[self.trade_index as usize]
    }

    fn to_record(&self, height: Height) -> PendingRecord {
        let &Self { trade_digest, trade_index, delivery_start, quota_units, .. } = self;
        let identity = self.get_identity();
        let origin = self.get_origin(height);
        PendingRecord { identity, trade_digest, origin, trade_index, delivery_start, quota_units }
    }
}

/// A [`PendingSet`] with the changes of one block.
pub(crate) struct PendingDraft<'a> {
    parent: &'a PendingSet,
    levels: Levels,
    added: Vec<NewPending<'a>>,
    /// The pending confirmation of each identity of the block, by identity index.
    current: Vec<Option<PendingIndex>>,
}

impl<'a> PendingDraft<'a> {
    pub fn new(parent: &'a PendingSet, capacity: usize) -> Self {
        let added = Vec::with_capacity(capacity);
        let current = Vec::with_capacity(capacity);
        Self { parent, levels: parent.levels.clone(), added, current }
    }

    pub fn add_identities(&mut self, inherited: &[Option<PendingIndex>]) {
        self.current.extend_from_slice(inherited);
    }

    /// Adds the new identities of `group`, and loads the confirmations that it can match into the
    /// processor's cache. The misses overlap here, whereas execution would wait for each.
    pub fn prepare_group(&mut self, group: &RequestGroup) {
        self.add_identities(&group.inherited_pending);
        let indexes: Vec<_> =
            group.identity_indexes.iter().map(|&i| self.current[i as usize]).collect();
        // Without a branch, so that a misprediction does not end the overlap.
        let mut matches = vec![PendingIndex::Added(0); indexes.len()];
        let mut match_count = 0;
        for index in indexes {
            matches[match_count] = index.unwrap_or(PendingIndex::Added(0));
            match_count += usize::from(index.is_some());
        }
        for &index in &matches[..match_count] {
            match index {
                PendingIndex::Inherited(index) => prefetch_value(self.levels.get_record(index)),
                PendingIndex::Added(index) => prefetch_value(&self.added[index as usize]),
            }
        }
    }

    #[inline(always)]
    pub fn find_confirmation(&self, identity_index: usize) -> Option<PendingRef<'_>> {
        self.current[identity_index].map(|index| self.get_confirmation(index))
    }

    /// Returns the first expiry of the batch that has stored the identity's confirmation.
    pub fn find_first_expiry(&self, identity_index: usize) -> Option<Slot> {
        Some(match self.current[identity_index]? {
            PendingIndex::Inherited(index) => {
                let key = self.levels.get_record(index).origin.get_key();
                self.parent.trie.find_entry(key)?.get_group().get_first_expiry()
            }
            PendingIndex::Added(index) => self.added[index as usize].batch.get_first_expiry(),
        })
    }

    #[inline(always)]
    fn get_confirmation(&self, index: PendingIndex) -> PendingRef<'_> {
        let (submitter, delivery_start, trade_digest) = match index {
            PendingIndex::Inherited(index) => {
                let record = self.levels.get_record(index);
                (record.origin.submitter, record.delivery_start, &record.trade_digest)
            }
            PendingIndex::Added(index) => {
                let added = &self.added[index as usize];
                (added.submitter, added.delivery_start, &added.trade_digest)
            }
        };
        PendingRef { submitter: submitter as usize, delivery_start, trade_digest }
    }

    /// Returns the signer's participant index and the quota units of the removed confirmation.
    #[inline]
    pub fn remove_confirmation(&mut self, identity_index: usize) -> Option<(usize, u8)> {
        let (submitter, quota_units) = match self.current[identity_index].take()? {
            PendingIndex::Inherited(index) => {
                self.levels.remove_record(index);
                let record = self.levels.get_record(index);
                (record.origin.submitter, record.quota_units)
            }
            PendingIndex::Added(index) => {
                let added = &mut self.added[index as usize];
                added.is_removed = true;
                (added.submitter, added.quota_units)
            }
        };
        Some((submitter as usize, quota_units))
    }

    /// Adds the block's confirmation at `confirmation_index`, whose identity has none pending.
    #[inline]
    pub fn add_confirmation(&mut self, request: &Request<'a>, confirmation_index: usize) {
        self.current[request.identity_index] = Some(PendingIndex::Added(self.added.len() as u32));
        self.added.push(NewPending {
            trade_digest: *request.trade_digest,
            batch: request.batch,
            trade_index: request.trade_index as u32,
            confirmation_index: confirmation_index as u32,
            submitter: request.submitter as u32,
            delivery_start: request.trade.delivery_start,
            quota_units: count_quota_units(&request.trade),
            is_removed: false,
        });
    }

    /// Removes the parent's confirmations of `identities`, which may repeat, and returns them. It
    /// precedes [`Self::add_identities`].
    pub fn remove_inherited(&mut self, identities: &[IdentityDigest]) -> Vec<PendingRecord> {
        let indexes = self.levels.find_indexes(identities).into_iter().flatten();
        let remove =
            |index| self.levels.remove_record(index).then(|| *self.levels.get_record(index));
        indexes.filter_map(remove).collect()
    }

    /// Frees the identity if its confirmation is the parent's and satisfies `is_cancelled`. Returns that
    /// confirmation, unless [`Self::remove_inherited`] has.
    pub fn remove_cancelled(
        &mut self,
        identity_index: usize,
        is_cancelled: impl Fn(BatchOrigin) -> bool,
    ) -> Option<PendingRecord> {
        let PendingIndex::Inherited(index) = self.current[identity_index]? else { return None };
        let record = *self.levels.get_record(index);
        self.current[identity_index].take_if(|_| is_cancelled(record.origin))?;
        self.levels.remove_record(index).then_some(record)
    }

    /// Removes every confirmation whose signer's participant index satisfies `is_removed`, and
    /// returns them in order of execution. `height` is the block's. Only [`Self::commit`] may follow.
    pub fn remove_submitters(
        &mut self,
        height: Height,
        is_removed: impl Fn(usize) -> bool,
    ) -> Vec<PendingRecord> {
        let mut records = self.levels.remove_matching(|record| is_removed(record.submitter()));
        for added in &mut self.added {
            if !added.is_removed && is_removed(added.submitter as usize) {
                added.is_removed = true;
                records.push(added.to_record(height));
            }
        }
        records
    }

    /// Returns the set after the block at `height`.
    pub fn commit(&self, height: Height, parallelism: Parallelism) -> PendingSet {
        let added: Vec<_> = self.added.iter().filter(|added| !added.is_removed).collect();
        let create_groups = || {
            let batches = added.chunk_by(|left, right| Arc::ptr_eq(left.batch, right.batch));
            let create_group = |added: &&[&NewPending]| {
                let trades = added.iter().map(|added| added.trade_index as usize).collect();
                PendingGroup::new(added[0].get_origin(height), added[0].batch.clone(), trades)
            };
            let groups =
                parallelism.map_chunks(&Vec::from_iter(batches), GROUPS_PER_TASK, |batches| {
                    Vec::from_iter(batches.iter().filter_map(create_group).map(GroupEntry::new))
                });
            Trie::from_sorted(&mut LeafHasher::default(), groups.into_iter().flatten().collect())
        };
        let update_old = || {
            let mut levels = self.levels.clone();
            levels.append_records(added.iter().map(|added| added.to_record(height)).collect());
            (self.remove_matched_trades(), levels)
        };
        let (appended, (retained, levels)) = parallelism.run_both(create_groups, update_old);
        PendingSet { trie: Trie::join(&mut LeafHasher::default(), retained, appended), levels }
    }

    /// Returns the parent's groups without the confirmations that the block has removed.
    fn remove_matched_trades(&self) -> Trie<GroupEntry> {
        let removed: Vec<_> = self.levels.iter_removed(&self.parent.levels).collect();
        let removals = removed.chunk_by(|left, right| left.origin == right.origin).map(|records| {
            let trades: TradeSet = records.iter().map(|r| r.trade_index as usize).collect();
            (records[0].origin.get_key(), trades)
        });
        let (hasher, removals) = (&mut LeafHasher::default(), Vec::from_iter(removals));
        self.parent.trie.update(hasher, &removals, &|old, trades| old?.remove_trades(trades))
    }
}
