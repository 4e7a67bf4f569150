//! The trade index against a model, across reopen and damage.

mod common;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use common::*;
use hinterland_storage::{DiskTradeIndex, StorageError};
use hinterland_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const NO_EXPIRY: QuarterHour = QuarterHour(0);

fn open_index(directory: &TempDir, finalized_height: u64) -> DiskTradeIndex {
    let mut index = DiskTradeIndex::open(directory.path(), Height(finalized_height)).unwrap();
    index.set_memtable_capacity(100);
    index.set_small_merge_ratio(3);
    index.set_min_prefetched_entry_count(0);
    index
}

/// The identities are small integers, as if a participant had ground them.
fn create_entry(identity: u64, height: u64, delivery_start: u32) -> IndexEntry {
    IndexEntry {
        identity: IdentityDigest(identity.into()),
        terms_digest: u128::MAX - u128::from(identity),
        delivery_start: QuarterHour(delivery_start),
        location: ResultLocation { height: Height(height), leaf_index: identity as u32 },
    }
}

/// Each block fills exactly two pages.
fn create_block(height: u64) -> Vec<IndexEntry> {
    (0..194).map(|index| create_entry(height * 1_000 + index, height, height as u32)).collect()
}

fn insert_blocks(index: &DiskTradeIndex, last_height: u64) {
    (1..=last_height).for_each(|h| index.insert_entries(Height(h), &create_block(h), NO_EXPIRY));
}

fn list_entries(index: &DiskTradeIndex) -> Vec<IndexEntry> {
    let mut entries = Vec::new();
    index.visit_entries(&mut |entry| entries.push(entry));
    entries.sort_by_key(|entry| (entry.identity, entry.location));
    entries
}

fn assert_holds_blocks(index: &DiskTradeIndex, last_height: u64) {
    let expected: Vec<_> = (1..=last_height).flat_map(create_block).collect();
    assert_eq!(list_entries(index), expected);
    assert!(expected.iter().all(|&entry| index.find_entry(entry.identity) == Some(entry)));
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout");
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn index_matches_a_model_across_expiry_reopen_and_rollback() {
    const IDENTITY_COUNT: u64 = 5_000;
    let get_oldest_retained = |height: usize| QuarterHour(height as u32 / 4);
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let directory = create_directory();
        let mut blocks: Vec<Vec<IndexEntry>> = Vec::new();
        for _ in 0..8 {
            blocks.truncate(blocks.len().saturating_sub(rng.random_range(0..10)));
            let mut index = open_index(&directory, blocks.len() as u64);
            if seed >= 8 {
                index.set_min_synced_entry_count(600);
            }
            let mut model = BTreeMap::<IdentityDigest, IndexEntry>::new();
            for height in 1..=blocks.len() + 40 {
                let oldest = get_oldest_retained(height);
                model.retain(|_, entry| entry.delivery_start >= oldest);
                if height > blocks.len() {
                    let mut block = BTreeMap::new();
                    for _ in 0..rng.random_range(0..120) {
                        let identity = rng.random_range(..IDENTITY_COUNT);
                        let start = oldest.0 + rng.random_range(0..12);
                        let entry = create_entry(identity, height as u64, start);
                        block.insert(entry.identity, entry);
                    }
                    block.retain(|identity, _| !model.contains_key(identity));
                    blocks.push(block.into_values().collect());
                }
                if seed % 2 == 1 {
                    let first = rng.random_range(..IDENTITY_COUNT).into();
                    index.prefetch_entries(&Vec::from_iter(
                        (first..first + 200).map(IdentityDigest),
                    ));
                }
                index.insert_entries(Height(height as u64), &blocks[height - 1], oldest);
                model.extend(blocks[height - 1].iter().map(|&entry| (entry.identity, entry)));
            }
            let oldest = get_oldest_retained(blocks.len());
            let is_retained = |entry: &IndexEntry| entry.delivery_start >= oldest;
            let identities: Vec<_> = (0..IDENTITY_COUNT.into()).map(IdentityDigest).collect();
            let mut found = index.find_entries(&identities).into_iter().peekable();
            for (position, identity) in identities.iter().enumerate() {
                let batched = found.next_if(|found| found.0 == position).map(|found| found.1);
                let actual = [index.find_entry(*identity), batched].map(|e| e.filter(is_retained));
                assert_eq!(actual, [model.get(identity).copied(); 2], "seed {seed}");
            }
            let retained = list_entries(&index).into_iter().filter(is_retained);
            assert!(retained.eq(model.into_values()), "seed {seed}");
        }
    }
}

#[test]
fn lookups_find_every_entry_during_flushes_and_merges() {
    const LAST_HEIGHT: u64 = 1_100;
    let directory = create_directory();
    let index = open_index(&directory, 0);
    let inserted_height = AtomicU64::new(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            for height in 1..=LAST_HEIGHT {
                index.insert_entries(Height(height), &create_block(height), NO_EXPIRY);
                inserted_height.store(height, Ordering::Release);
            }
        });
        wait_until(|| {
            let last_height = inserted_height.load(Ordering::Acquire);
            for entry in (last_height.saturating_sub(4) + 1..=last_height).flat_map(create_block) {
                assert_eq!(index.find_entry(entry.identity), Some(entry));
            }
            last_height == LAST_HEIGHT
        });
    });
    assert_holds_blocks(&index, LAST_HEIGHT);
}

#[test]
fn prefetched_lookup_reads_only_the_runs_of_later_heights() {
    let directory = create_directory();
    let mut index = open_index(&directory, 0);
    index.set_small_merge_ratio(100);
    insert_blocks(&index, 1);
    drop(index);
    let mut index = open_index(&directory, 1);
    index.set_small_merge_ratio(100);
    let entries = create_block(1);
    index.prefetch_entries(&Vec::from_iter(entries.iter().map(|entry| entry.identity)));
    // A read of this run would now panic.
    fs::write(directory.path().join("000000000001-000000000001.run"), []).unwrap();
    let successor = create_entry(1_000, 2, 2);
    index.insert_entries(Height(2), &[create_block(2), vec![successor]].concat(), NO_EXPIRY);
    wait_until(|| directory.path().join("000000000002-000000000002.run").exists());
    assert_eq!(index.find_entry(successor.identity), Some(successor));
    assert!(entries[1..].iter().all(|&entry| index.find_entry(entry.identity) == Some(entry)));
}

#[test]
fn newest_entry_of_an_identity_survives_a_merge() {
    let directory = create_directory();
    let index = open_index(&directory, 0);
    let create_entries = |height| (0..200).map(|i| create_entry(i, height, 0)).collect::<Vec<_>>();
    for height in 1..=4 {
        index.insert_entries(Height(height), &create_entries(height), NO_EXPIRY);
        assert_eq!(index.find_entry(IdentityDigest(7)), Some(create_entry(7, height, 0)));
    }
    wait_until(|| list_entries(&index) == create_entries(4));
}

#[test]
fn large_block_replaces_an_entry_of_its_memtable_before_and_after_the_flush() {
    let directory = TempDir::new().unwrap();
    let mut index = open_index(&directory, 0);
    index.set_memtable_capacity(40_002);
    let old_entry = create_entry(7, 1, 0);
    index.insert_entries(Height(1), &[old_entry], NO_EXPIRY);
    assert_eq!(index.find_entry(old_entry.identity), Some(old_entry));
    let mut entries: Vec<_> = (0..40_000).map(|identity| create_entry(identity, 2, 0)).collect();
    index.insert_entries(Height(2), &entries, NO_EXPIRY);
    assert!(entries.iter().all(|&entry| index.find_entry(entry.identity) == Some(entry)));

    entries.push(create_entry(40_000, 3, 0));
    index.insert_entries(Height(3), &entries[40_000..], NO_EXPIRY);
    drop(index);
    assert!(list_entries(&open_index(&directory, 3)) == entries);
}

/// Two threads write them, which differ in their priority.
#[test]
fn large_and_small_memtables_are_flushed_in_order() {
    let directory = TempDir::new().unwrap();
    let index = open_index(&directory, 0);
    let mut expected = BTreeMap::new();
    for (entry_count, height) in [140_000, 200, 135_000, 132_000, 100].into_iter().zip(1..) {
        let entries = Vec::from_iter((0..entry_count).map(|id| create_entry(id, height, 0)));
        index.insert_entries(Height(height), &entries, NO_EXPIRY);
        expected.extend(entries.into_iter().map(|entry| (entry.identity, entry)));
    }
    drop(index);
    let index = open_index(&directory, 5);
    assert_eq!(index.get_indexed_height(), Height(5));
    for (&identity, &entry) in expected.iter().step_by(97) {
        assert_eq!(index.find_entry(identity), Some(entry));
    }
}

#[test]
fn encoded_entry_equals_the_borsh_encoding_of_its_fields() {
    let entry = create_entry(0x0102_0304_0506, 0x0708_090a_0b0c, 0x0d0e_0f10);
    let expected =
        encode(&(entry.identity, entry.terms_digest, entry.delivery_start, entry.location));
    assert_eq!(encode(&entry), expected);
    assert_eq!(IndexEntry::from_bytes(&entry.to_bytes()), entry);
}

#[test]
fn run_takes_42_bytes_per_entry() {
    let directory = create_directory();
    let entries = Vec::from_iter((0..97_000).map(|identity| create_entry(identity, 1, 2_000_000)));
    open_index(&directory, 0).insert_entries(Height(1), &entries, NO_EXPIRY);
    assert_eq!(get_file_length(&list_files(&directory, "run")[0]) / entries.len(), 42);
}

/// Each field is at the limit of the compact layout, or in a few entries just above it.
#[test]
fn entries_with_large_fields_survive_a_merge_and_a_reopen() {
    let create_large_entry = |identity: u64| {
        let get_excess = |remainder| u32::from(identity % 400 == remainder);
        let height = u64::from(u32::MAX) + u64::from(get_excess(0));
        let mut entry = create_entry(identity, height, 0xff_ffff + get_excess(1));
        entry.location.leaf_index = 0xff_ffff + get_excess(2);
        entry
    };
    let entries = Vec::from_iter((0..8_000).map(create_large_entry));
    let directory = create_directory();
    let mut index = open_index(&directory, 0);
    index.set_min_synced_entry_count(1);
    for (block, height) in entries.chunks(2_000).zip(1..) {
        index.insert_entries(Height(height), block, NO_EXPIRY);
    }
    wait_until(|| directory.path().join("000000000001-000000000004.run").exists());
    drop(index);
    for has_summary in [true, false] {
        if !has_summary {
            fs::remove_file(&list_files(&directory, "summary")[0]).unwrap();
        }
        let index = open_index(&directory, 4);
        assert!(list_entries(&index) == entries);
        assert!(entries.iter().all(|&entry| index.find_entry(entry.identity) == Some(entry)));
    }
}

/// The files are those of `create_summarized_index` with 170 entries per block, as a build without
/// compact pages wrote them.
#[test]
fn wide_runs_and_their_summary_are_read_and_merged() {
    let directory = create_directory();
    let fixture_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/wide-index");
    for file in fs::read_dir(fixture_directory).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), directory.path().join(file.file_name())).unwrap();
    }
    let mut index = open_index(&directory, 5);
    index.set_min_synced_entry_count(1);
    let mut expected = Vec::from_iter((1..=5).flat_map(|h| create_block(h).into_iter().take(170)));
    assert_eq!(list_entries(&index), expected);
    assert!(expected.iter().all(|&entry| index.find_entry(entry.identity) == Some(entry)));

    index.set_small_merge_ratio(0);
    index.insert_entries(Height(6), &create_block(6), NO_EXPIRY);
    wait_until(|| directory.path().join("000000000001-000000000006.run").exists());
    drop(index);
    expected.extend(create_block(6));
    assert_eq!(list_entries(&open_index(&directory, 6)), expected);
}

#[test]
fn expired_entries_are_dropped() {
    let directory = create_directory();
    let index = open_index(&directory, 0);
    insert_blocks(&index, 20);
    index.insert_entries(Height(21), &create_block(21), QuarterHour(21));
    wait_until(|| list_entries(&index) == create_block(21));
}

#[test]
fn damaged_run_is_discarded_with_all_later_runs() {
    let directory = create_directory();
    insert_blocks(&open_index(&directory, 0), 3);
    let snapshot = Snapshot::capture(&directory);
    let reopen_and_check = |expected_height| {
        let index = open_index(&directory, 3);
        assert_eq!(index.get_indexed_height(), Height(expected_height));
        assert_holds_blocks(&index, expected_height);
        insert_blocks(&index, 3);
        assert_holds_blocks(&index, 3);
        drop(index);
        snapshot.restore(&directory);
    };
    reopen_and_check(3);
    let path = &list_files(&directory, "run")[1];
    for offset in (0..get_file_length(path)).step_by(128) {
        flip_bit(path, offset + offset / 128);
        reopen_and_check(1);
        fs::write(path, &snapshot.0[path][..offset]).unwrap();
        reopen_and_check(1);
    }
    fs::remove_file(path).unwrap();
    reopen_and_check(1);
    flip_bit(&directory.path().join("salt"), 5);
    reopen_and_check(0);
}

#[test]
fn inputs_of_a_merge_that_a_crash_left_behind_are_deleted() {
    let directory = create_directory();
    insert_blocks(&open_index(&directory, 0), 3);
    let inputs = Snapshot::capture(&directory);
    let index = open_index(&directory, 3);
    insert_blocks(&index, 4);
    wait_until(|| directory.path().join("000000000001-000000000004.run").exists());
    drop(index);
    inputs.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert_holds_blocks(&open_index(&directory, 4), 4);
    assert_eq!(list_files(&directory, "run").len(), 1);
}

#[test]
#[should_panic(expected = "wrong checksum")]
fn lookup_in_a_damaged_page_panics() {
    let directory = create_directory();
    insert_blocks(&open_index(&directory, 0), 1);
    let index = open_index(&directory, 1);
    flip_bit(&list_files(&directory, "run")[0], 0);
    for entry in create_block(1) {
        assert_eq!(index.find_entry(entry.identity), Some(entry));
    }
}

/// Returns a closed index whose first four blocks are in one run with a summary.
fn create_summarized_index() -> TempDir {
    let directory = create_directory();
    let mut index = open_index(&directory, 0);
    index.set_min_synced_entry_count(1);
    insert_blocks(&index, 4);
    wait_until(|| directory.path().join("000000000001-000000000004.run").exists());
    insert_blocks(&index, 5);
    directory
}

#[test]
fn open_reads_no_summarized_run_and_the_first_read_of_damage_makes_it_discard_the_run() {
    let directory = create_summarized_index();
    flip_bit(&list_files(&directory, "run")[0], 0);
    let index = open_index(&directory, 5);
    assert_eq!(index.get_indexed_height(), Height(5));
    assert!(catch_unwind(AssertUnwindSafe(|| list_entries(&index))).is_err());
    drop(index);
    assert_eq!(open_index(&directory, 5).get_indexed_height(), Height(0));
    assert!(list_files(&directory, "summary").is_empty());
}

#[test]
fn damaged_summary_or_filter_loses_no_entry() {
    let directory = create_summarized_index();
    let snapshot = Snapshot::capture(&directory);
    for path in [list_files(&directory, "summary").remove(0), directory.path().join("filter")] {
        let length = get_file_length(&path);
        for offset in [0, length / 2, length - 10, length - 1] {
            flip_bit(&path, offset);
            assert_holds_blocks(&open_index(&directory, 5), 5);
            snapshot.restore(&directory);
        }
    }
}

/// A lost write leaves the blocks of an earlier file, whose values have correct checksums.
#[test]
fn stale_part_of_an_earlier_filter_loses_no_entry() {
    let directory = create_summarized_index();
    let filter_path = directory.path().join("filter");
    let old_filter = fs::read(&filter_path).unwrap();
    let mut index = open_index(&directory, 5);
    index.set_min_synced_entry_count(1);
    // With this ratio, the next flush merges all runs.
    index.set_small_merge_ratio(0);
    insert_blocks(&index, 6);
    wait_until(|| directory.path().join("000000000001-000000000006.run").exists());
    drop(index);
    let mut filter = fs::read(&filter_path).unwrap();
    filter[4_096..65_536].copy_from_slice(&old_filter[4_096..65_536]);
    fs::write(filter_path, filter).unwrap();
    assert_holds_blocks(&open_index(&directory, 6), 6);
}

#[test]
fn truncated_run_is_discarded_despite_its_summary() {
    let directory = create_summarized_index();
    let path = &list_files(&directory, "run")[0];
    fs::write(path, &fs::read(path).unwrap()[..4_096]).unwrap();
    assert_eq!(open_index(&directory, 5).get_indexed_height(), Height(0));
}

#[test]
fn second_open_of_a_directory_is_refused() {
    let directory = create_directory();
    let _index = open_index(&directory, 0);
    let result = DiskTradeIndex::open(directory.path(), Height(0));
    assert!(matches!(result, Err(StorageError::Locked { .. })));
}
