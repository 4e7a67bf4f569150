//! The pending confirmations.
//!
//! The committed trie has one group per batch, ordered by arrival. A block therefore appends to it,
//! and changes mostly recent neighbours. A confirmation that is matched in its own block never
//! reaches the trie.

mod draft;
mod group;
mod group_entry;
mod level;

use hinterland_types::{Confirmation, Hash, IdentityDigest, OpenItemCursor, QuarterHour};

pub(crate) use self::draft::PendingDraft;
pub(crate) use self::group::BatchOrigin;
use self::group::get_group_key;
pub(crate) use self::group_entry::GroupEntry;
use self::level::{Levels, RecordIndex};
use crate::identity_table::Identified;
use crate::trie::Trie;
pub(crate) use hinterland_types::count_quota_units;

/// All of a pending confirmation but its trade.
#[derive(Clone, Copy)]
pub(crate) struct PendingRecord {
    pub identity: IdentityDigest,
    pub trade_digest: Hash,
    pub origin: BatchOrigin,
    /// The index in the executed batch.
    trade_index: u32,
    pub delivery_start: QuarterHour,
    quota_units: u8,
}

impl PendingRecord {
    /// The participant index of the signer.
    pub fn submitter(&self) -> usize {
        self.origin.submitter as usize
    }
}

impl Identified for PendingRecord {
    #[inline]
    fn identity(&self) -> IdentityDigest {
        self.identity
    }
}

/// An immutable set of pending confirmations with distinct identities.
#[derive(Clone)]
pub(crate) struct PendingSet {
    trie: Trie<GroupEntry>,
    levels: Levels,
}

impl PendingSet {
    pub fn new(trie: Trie<GroupEntry>) -> Self {
        let mut levels = Levels::default();
        let mut records = Vec::new();
        for entry in trie.list_entries() {
            records.extend(entry.get_group().iter_records());
        }
        levels.append_records(records);
        Self { trie, levels }
    }

    pub fn trie(&self) -> &Trie<GroupEntry> {
        &self.trie
    }

    /// Like the other methods, it does not know whether a rotation has cancelled the confirmation.
    pub fn find_confirmation(
        &self,
        identity: IdentityDigest,
    ) -> Option<(BatchOrigin, Confirmation)> {
        let record = self.levels.get_record(self.levels.find_indexes(&[identity])[0]?);
        let group = self.trie.find_entry(record.origin.get_key())?.get_group();
        Some((record.origin, group.get_confirmation(record)))
    }

    /// Iterates over the groups from `cursor`, in order of execution.
    pub fn iter_groups(&self, cursor: OpenItemCursor) -> impl Iterator<Item = &GroupEntry> {
        self.trie.iter_from(get_group_key(cursor))
    }

    pub fn find_earliest_delivery(&self) -> Option<QuarterHour> {
        self.trie.min_expiry().try_into().ok().map(QuarterHour)
    }

    /// Returns the first `limit` confirmations, in order of execution, whose delivery is before
    /// `first_open`.
    pub fn list_expired(
        &self,
        first_open: QuarterHour,
        limit: usize,
    ) -> Vec<(PendingRecord, Confirmation)> {
        let entries = self.trie.list_expired(first_open.0.into(), limit).into_iter();
        let expired = entries.map(GroupEntry::get_group).flat_map(|group| {
            let records = group.iter_records().filter(|record| record.delivery_start < first_open);
            records.map(|record| (record, group.get_confirmation(&record))).collect::<Vec<_>>()
        });
        expired.take(limit).collect()
    }

    pub fn find_indexes(&self, identities: &[IdentityDigest]) -> Vec<Option<PendingIndex>> {
        let indexes = self.levels.find_indexes(identities).into_iter();
        indexes.map(|index| index.map(PendingIndex::Inherited)).collect()
    }
}

/// Where a [`PendingDraft`] holds a confirmation.
#[derive(Clone, Copy)]
pub(crate) enum PendingIndex {
    Inherited(RecordIndex),
    Added(u32),
}
