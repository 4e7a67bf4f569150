//! The identity record against a model, across merges, restarts and damage.

mod common;

use std::collections::BTreeMap;
use std::fs;

use common::*;
use hinterland_storage::{IdentityRecord, StorageError};
use hinterland_types::*;
use tempfile::TempDir;

fn open_record(directory: &TempDir) -> IdentityRecord {
    IdentityRecord::open(directory.path(), None).unwrap()
}

/// A tenth of the identities of a block are those of the block before it.
fn create_entries(height: u64, entry_count: u64) -> Vec<IndexEntry> {
    let create_entry = |index: u64| IndexEntry {
        identity: IdentityDigest((height * entry_count * 9 / 10 + index).into()),
        ..create_index_entry(height, index as u32)
    };
    (0..entry_count).map(create_entry).collect()
}

fn append_block(record: &IdentityRecord, entries: &[IndexEntry]) {
    let height = record.get_height().next();
    let block = BlockRef { height, slot: Slot(height.0), id: BlockId([height.0 as u8; 32]) };
    record.append_blocks(entries, block, Vec::new()).unwrap();
}

fn finish_maintenance(record: &IdentityRecord) {
    while record.run_maintenance().unwrap() {}
}

fn create_record(block_count: u64, entry_count: u64) -> TempDir {
    let directory = create_directory();
    let record = open_record(&directory);
    for height in 1..=block_count {
        append_block(&record, &create_entries(height, entry_count));
        finish_maintenance(&record);
    }
    directory
}

/// Looks up every `step`-th identity of the blocks, and absent ones around them.
#[track_caller]
fn assert_holds_blocks(record: &IdentityRecord, block_count: u64, entry_count: u64, step: usize) {
    let entries = (1..=block_count).flat_map(|height| create_entries(height, entry_count));
    let model = BTreeMap::from_iter(entries.map(|entry| (entry.identity, entry)));
    let identities = (0..(block_count + 3) * entry_count).step_by(step);
    let identities = Vec::from_iter(identities.map(|identity| IdentityDigest(identity.into())));
    let find_expected = |(index, identity)| Some((index, *model.get(identity)?));
    let expected = Vec::from_iter(identities.iter().enumerate().filter_map(find_expected));
    assert!(record.find_entries(&identities).unwrap() == expected);
}

fn count_partitions(directory: &TempDir) -> usize {
    list_files_recursively(&directory.path().join("filters")).len()
}

#[test]
fn latest_entry_is_found_after_every_block_and_merged_inputs_are_deleted() {
    let directory = create_directory();
    for height in 1..=37 {
        let record = open_record(&directory);
        append_block(&record, &create_entries(height, 30));
        finish_maintenance(&record);
        assert_holds_blocks(&record, height, 30, 7);
    }
    // 37 is 211 in base 4.
    assert_eq!(count_partitions(&directory), 4);
    assert_eq!(list_files_recursively(&directory.path().join("objects/identities")).len(), 4);
}

#[test]
fn merge_of_several_shards_survives_a_restart_and_blocks_without_entries() {
    let (directory, entry_count) = (create_directory(), 270_000);
    let record = open_record(&directory);
    (1..=3).for_each(|height| append_block(&record, &create_entries(height, entry_count)));
    (0..5).for_each(|_| append_block(&record, &[]));
    assert!(record.run_maintenance().unwrap() && record.run_maintenance().unwrap());
    assert_holds_blocks(&record, 3, entry_count, 101);
    drop(record);
    let record = open_record(&directory);
    finish_maintenance(&record);
    assert_holds_blocks(&record, 3, entry_count, 101);
    assert_eq!((count_partitions(&directory), record.get_height()), (2, Height(8)));
}

#[test]
fn memory_of_an_archive_does_not_grow_with_its_expired_entries() {
    let [small_bytes, large_bytes] = [1_000, 150_000].map(|entry_count| {
        let directory = create_record(4, entry_count);
        let allocations = allocation_counter::measure(|| {
            let identity = create_entries(1, 1)[0].identity;
            open_record(&directory).find_entries(&[identity]).unwrap();
        });
        allocations.bytes_max
    });
    assert!(large_bytes < small_bytes * 6 / 5, "{small_bytes} and {large_bytes} bytes");
}

#[test]
fn lost_or_damaged_filter_gives_no_wrong_answer_and_is_downloaded_again() {
    let directory = create_record(4, 10_000);
    let path = list_files_recursively(&directory.path().join("filters")).remove(0);
    let intact = fs::read(&path).unwrap();
    let record = open_record(&directory);
    finish_maintenance(&record);
    // A power loss may leave such a hole.
    let mut bytes = intact.clone();
    bytes[1_000..intact.len() - 1_000].fill(0);
    fs::write(&path, bytes).unwrap();
    assert_holds_blocks(&record, 4, 10_000, 1_000);
    let identities = Vec::from_iter((0..1_000).map(IdentityDigest));
    assert!(record.find_entries(&identities).is_err());
    finish_maintenance(&record);
    assert!(fs::read(&path).unwrap() == intact);

    drop(record);
    fs::remove_file(&path).unwrap();
    finish_maintenance(&open_record(&directory));
    assert!(fs::read(&path).unwrap() == intact);
}

#[test]
fn damaged_partition_fails_its_lookups_and_is_built_again() {
    let directory = create_record(5, 30);
    let mut shards = list_files_recursively(&directory.path().join("objects/identities"));
    shards.sort_by_key(|path| get_file_length(path));
    let (record, identity) = (open_record(&directory), create_entries(5, 30)[29].identity);
    let intact = fs::read(&shards[0]).unwrap();
    for is_transient in [true, false] {
        flip_bit(&shards[0], intact.len() - 1);
        let result = record.find_entries(&[identity]);
        assert!(matches!(result, Err(StorageError::DamagedState { .. })), "{result:?}");
        if is_transient {
            fs::write(&shards[0], &intact).unwrap();
        }
        assert_eq!(record.find_damaged_height().unwrap(), (!is_transient).then_some(Height(5)));
    }
    record.remove_blocks_from(Height(5)).unwrap();
    assert_holds_blocks(&record, 4, 30, 1);
    append_block(&record, &create_entries(5, 30));
    finish_maintenance(&record);
    assert_holds_blocks(&open_record(&directory), 5, 30, 1);
}
