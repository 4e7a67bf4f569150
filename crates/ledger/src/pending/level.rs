//! The index of pending confirmations by identity, which is outside the commitment.
//!
//! It is a log-structured list of immutable hash tables. The versions of the state share the
//! tables, and each has its own bitmaps of the records that it has removed.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use hinterland_types::IdentityDigest;

use super::PendingRecord;
use crate::identity_table::IdentityTable;

/// A level has this many times the live records of all later levels, and at least one of this many
/// of its records is live.
const LEVEL_RATIO: usize = 4;

#[derive(Clone)]
struct Level {
    records: Arc<IdentityTable<PendingRecord>>,
    removed: FixedBitSet,
}

impl Level {
    fn count_live(&self) -> usize {
        self.removed.count_zeroes(..)
    }
}

/// Where a record is in one version of the index.
#[derive(Clone, Copy)]
pub(crate) struct RecordIndex {
    level_index: u32,
    item_index: u32,
}

/// The levels, oldest first. Their records are ordered by key.
#[derive(Clone, Default)]
pub(super) struct Levels(Vec<Level>);

impl Levels {
    /// Returns the live record of each of `identities`. Only the latest record of one can be live.
    pub fn find_indexes(&self, identities: &[IdentityDigest]) -> Vec<Option<RecordIndex>> {
        let mut indexes = vec![None; identities.len()];
        for (level, level_index) in self.0.iter().zip(0..) {
            for (index, found) in indexes.iter_mut().zip(level.records.find_indexes(identities)) {
                if let Some(item_index) = found.filter(|&found| !level.removed[found]) {
                    *index = Some(RecordIndex { level_index, item_index: item_index as u32 });
                }
            }
        }
        indexes
    }

    pub fn get_record(&self, index: RecordIndex) -> &PendingRecord {
        &self.0[index.level_index as usize].records.items()[index.item_index as usize]
    }

    pub fn remove_record(&mut self, index: RecordIndex) {
        self.0[index.level_index as usize].removed.insert(index.item_index as usize);
    }

    /// Iterates in key order over the records that were removed since this was cloned from `old`.
    pub fn iter_removed<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = &'a PendingRecord> {
        self.0.iter().zip(&old.0).flat_map(|(new, old)| {
            new.removed.difference(&old.removed).map(|index| &new.records.items()[index])
        })
    }

    /// Adds `new_records`. One level takes them and the live records of the oldest level that
    /// violates [`LEVEL_RATIO`] and of all later levels.
    pub fn append_records(&mut self, new_records: impl ExactSizeIterator<Item = PendingRecord>) {
        self.0.retain(|level| !level.removed.is_full());
        let mut later_count = new_records.len();
        let (mut first_merged, mut merged_count) = (self.0.len(), later_count);
        for (index, level) in self.0.iter().enumerate().rev() {
            let live_count = level.count_live();
            if live_count < later_count * LEVEL_RATIO
                || live_count * LEVEL_RATIO < level.removed.len()
            {
                (first_merged, merged_count) = (index, live_count + later_count);
            }
            later_count += live_count;
        }
        let mut records = IdentityTable::with_capacity(merged_count);
        for level in self.0.drain(first_merged..) {
            level
                .removed
                .zeroes()
                .for_each(|index| records.push_item(level.records.items()[index]));
        }
        new_records.for_each(|record| records.push_item(record));
        if merged_count > 0 {
            let removed = FixedBitSet::with_capacity(merged_count);
            self.0.push(Level { records: Arc::new(records), removed });
        }
    }
}
