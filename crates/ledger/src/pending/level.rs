//! The index of pending confirmations by identity, which is outside the commitment.
//!
//! It is a log-structured list of immutable hash tables. The versions of the state share the
//! tables, and each has its own bitmaps of the records that it has removed.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use hinterland_types::IdentityDigest;

use super::PendingRecord;
use crate::identity_table::IdentityTable;

/// An old level has this many times the live records of all later old levels, and at least one of
/// this many of its records is live.
const LEVEL_RATIO: usize = 4;
/// A level is not merged for this many blocks. Under a backlog most of its records are matched in
/// that time, and probing it costs less than copying them.
const YOUNG_BLOCK_COUNT: usize = 3;
/// The least size of a level's filter per record. At most one in this many other identities passes it.
const FILTER_BITS_PER_RECORD: usize = 16;

struct RecordTable {
    records: IdentityTable<PendingRecord>,
    /// A Bloom filter with one bit per record. It is a quarter of the size of the table's buckets
    /// and needs no branch. Only the identities that a participant has chosen to collide get slower.
    filter: FixedBitSet,
}

impl RecordTable {
    fn new(records: Vec<PendingRecord>) -> Self {
        let bit_count = (FILTER_BITS_PER_RECORD * records.len()).next_power_of_two();
        let mut filter = FixedBitSet::with_capacity(bit_count);
        records.iter().for_each(|record| filter.insert(get_bit_index(record.identity, bit_count)));
        Self { records: IdentityTable::from_items(records), filter }
    }

    /// Has the result of [`IdentityTable::find_matches`].
    fn find_matches(&self, identities: &[IdentityDigest]) -> Vec<(usize, usize)> {
        let mut indexes = vec![0; identities.len()];
        let mut count = 0;
        for (index, &identity) in identities.iter().enumerate() {
            indexes[count] = index;
            count += usize::from(self.filter[get_bit_index(identity, self.filter.len())]);
        }
        let candidates: Vec<_> = indexes[..count].iter().map(|&index| identities[index]).collect();
        let mut matches = self.records.find_matches(&candidates);
        matches.iter_mut().for_each(|(index, _)| *index = indexes[*index]);
        matches
    }
}

fn get_bit_index(identity: IdentityDigest, bit_count: usize) -> usize {
    identity.0 as usize & (bit_count - 1)
}

#[derive(Clone)]
struct Level {
    table: Arc<RecordTable>,
    removed: FixedBitSet,
    /// The number of blocks since the records were added.
    age: usize,
}

impl Level {
    fn new(records: Vec<PendingRecord>, age: usize) -> Option<Self> {
        let removed = FixedBitSet::with_capacity(records.len());
        (!records.is_empty()).then(|| Self {
            table: RecordTable::new(records).into(),
            removed,
            age,
        })
    }

    fn records(&self) -> &[PendingRecord] {
        self.table.records.items()
    }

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
            for (index, item_index) in level.table.find_matches(identities) {
                if !level.removed[item_index] {
                    indexes[index] =
                        Some(RecordIndex { level_index, item_index: item_index as u32 });
                }
            }
        }
        indexes
    }

    pub fn get_record(&self, index: RecordIndex) -> &PendingRecord {
        &self.0[index.level_index as usize].records()[index.item_index as usize]
    }

    /// Returns false if the record has been removed before.
    pub fn remove_record(&mut self, index: RecordIndex) -> bool {
        !self.0[index.level_index as usize].removed.put(index.item_index as usize)
    }

    /// Removes the live records that satisfy `is_removed`, and returns them.
    pub fn remove_matching(
        &mut self,
        is_removed: impl Fn(&PendingRecord) -> bool,
    ) -> Vec<PendingRecord> {
        let mut records = Vec::new();
        for Level { table, removed, .. } in &mut self.0 {
            for (index, record) in table.records.items().iter().enumerate() {
                if is_removed(record) && !removed.put(index) {
                    records.push(*record);
                }
            }
        }
        records
    }

    /// Iterates in key order over the records that were removed since this was cloned from `old`.
    pub fn iter_removed<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = &'a PendingRecord> {
        self.0.iter().zip(&old.0).flat_map(|(new, old)| {
            new.removed.difference(&old.removed).map(|index| &new.records()[index])
        })
    }

    /// Adds the records of the next block.
    pub fn append_records(&mut self, records: Vec<PendingRecord>) {
        self.0.retain(|level| !level.removed.is_full());
        self.0.iter_mut().for_each(|level| level.age += 1);
        self.merge_old_levels();
        self.0.extend(Level::new(records, 0));
    }

    /// Merges the oldest level that violates [`LEVEL_RATIO`] with all later old levels.
    fn merge_old_levels(&mut self) {
        let old_count = self.0.partition_point(|level| level.age >= YOUNG_BLOCK_COUNT);
        let mut first_merged = old_count;
        let mut merged_count = 0;
        let mut later_count = 0;
        for (index, level) in self.0[..old_count].iter().enumerate().rev() {
            let live_count = level.count_live();
            if live_count < later_count * LEVEL_RATIO
                || live_count * LEVEL_RATIO < level.removed.len()
            {
                (first_merged, merged_count) = (index, live_count + later_count);
            }
            later_count += live_count;
        }
        let mut records = Vec::with_capacity(merged_count);
        for level in &self.0[first_merged..old_count] {
            records.extend(level.removed.zeroes().map(|index| level.records()[index]));
        }
        self.0.splice(first_merged..old_count, Level::new(records, YOUNG_BLOCK_COUNT));
    }
}
