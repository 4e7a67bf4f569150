//! The log after a crash or on a damaged disk.

mod common;

use std::fs;
use std::path::PathBuf;

use common::*;
use hinterland_storage::{Scrubber, StorageError, Store};
use hinterland_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

/// A closed log in which each height was followed by a safety record and a sync.
struct TestLog {
    directory: TempDir,
    chain: Vec<FinalizedBlock>,
    /// The length of the last segment after each sync, without the sync marker.
    synced_lengths: Vec<usize>,
    snapshot: Snapshot,
}

const RECORD_HEADER_LENGTH: usize = 48;
const ONE_SEGMENT: u32 = 1 << 20;

impl TestLog {
    fn new(height_count: u64, trade_count: u32, segment_length: u32) -> Self {
        let directory = create_directory();
        let chain: Vec<_> = (1..=height_count).map(|h| create_finalized(h, trade_count)).collect();
        let (mut store, _) = open_store(&directory);
        store.set_segment_length(segment_length);
        let mut synced_lengths = Vec::new();
        for finalized in &chain {
            store.append_finalized(finalized).unwrap();
            store.append_safety_record(&create_safety_record(finalized)).unwrap();
            synced_lengths.push(get_file_length(list_files(&directory, "log").last().unwrap()));
            store.sync().unwrap();
        }
        Self { snapshot: Snapshot::capture(&directory), directory, chain, synced_lengths }
    }

    /// Undoes all changes, and returns the paths of the segments.
    fn restore(&self) -> Vec<PathBuf> {
        self.snapshot.restore(&self.directory);
        list_files(&self.directory, "log")
    }

    fn get_latest_safety_record(&self) -> SafetyRecord {
        create_safety_record(self.chain.last().unwrap())
    }

    /// Returns the heights that cannot be read, and asserts that the others are right.
    fn list_lost_heights(&self, store: &Store) -> Vec<u64> {
        let is_lost = |&height: &u64| match store.create_reader().read_finalized(Height(height)) {
            Ok(Some(finalized)) => {
                assert_eq!(finalized, self.chain[height as usize - 1]);
                false
            }
            Ok(None) | Err(StorageError::CorruptBlock { .. }) => true,
            Err(error) => panic!("{error}"),
        };
        (1..=self.chain.len() as u64).filter(is_lost).collect()
    }

    /// Appends everything again, and asserts that the log is complete after a reopen.
    fn repair_and_check(&self, mut store: Store) {
        self.chain.iter().for_each(|finalized| store.append_finalized(finalized).unwrap());
        store.append_safety_record(&self.get_latest_safety_record()).unwrap();
        store.sync().unwrap();
        link_blocks(&mut store, 1..=self.chain.len() as u64);
        assert_eq!(store.create_reader().list_gaps(), []);
        drop(store);
        let (store, contents) = open_store(&self.directory);
        assert_eq!(contents.safety_record, Some(self.get_latest_safety_record()));
        assert_eq!(contents.contiguous_height, Height(self.chain.len() as u64));
        assert_eq!(self.list_lost_heights(&store), [0; 0]);
    }
}

#[test]
fn truncation_at_every_byte_keeps_every_earlier_sync() {
    let log = TestLog::new(3, 1, ONE_SEGMENT);
    let path = &log.restore()[0];
    for length in 0..get_file_length(path) {
        log.restore();
        fs::write(path, &log.snapshot.0[path][..length]).unwrap();
        let (store, contents) = open_store(&log.directory);
        let synced_chain = &log.chain[..log.synced_lengths.partition_point(|&l| l <= length)];
        assert_eq!(contents.safety_record, synced_chain.last().map(create_safety_record));
        assert!(contents.contiguous_height.0 >= synced_chain.len() as u64, "length {length}");
        assert_eq!(log.list_lost_heights(&store).len() as u64, 3 - contents.contiguous_height.0);
        log.repair_and_check(store);
    }
}

#[test]
fn bit_flip_at_every_byte_loses_one_record_and_never_yields_an_old_safety_record() {
    let log = TestLog::new(3, 1, ONE_SEGMENT);
    let path = &log.restore()[0];
    let end = log.synced_lengths[2];
    let start = end - encode(&log.get_latest_safety_record()).len() - RECORD_HEADER_LENGTH;
    for offset in 0..get_file_length(path) {
        log.restore();
        flip_bit(path, offset);
        let expected = (!(start..end).contains(&offset)).then(|| log.get_latest_safety_record());
        assert_eq!(open_store(&log.directory).1.safety_record, expected, "offset {offset}");
        let (store, contents) = open_store(&log.directory);
        assert_eq!(contents.safety_record, expected, "offset {offset}, second open");
        let lost_heights = log.list_lost_heights(&store);
        assert!(lost_heights.len() <= 1, "offset {offset} lost {lost_heights:?}");
        assert_eq!(contents.contiguous_height.0, lost_heights.first().map_or(3, |h| h - 1));
        log.repair_and_check(store);
    }
}

#[test]
fn bit_flip_in_any_sealed_segment_or_summary_is_repairable() {
    let log = TestLog::new(3, 1, 2);
    for (path, bytes) in &log.snapshot.0 {
        for offset in (0..bytes.len()).step_by(7) {
            log.restore();
            flip_bit(path, offset);
            let (store, contents) = open_store(&log.directory);
            assert!(contents.safety_record.is_none_or(|r| r == log.get_latest_safety_record()));
            let max_lost_count = usize::from(path.extension() == Some("log".as_ref()));
            assert!(log.list_lost_heights(&store).len() <= max_lost_count);
            log.repair_and_check(store);
        }
    }
}

#[test]
fn loss_of_any_subset_of_unsynced_blocks_keeps_the_synced_records() {
    const BLOCK_LENGTH: usize = 4096;
    let log = TestLog::new(2, 750, ONE_SEGMENT);
    let path = &log.restore()[0];
    let [synced_length, length] = log.synced_lengths[..] else { unreachable!() };
    let blocks = synced_length / BLOCK_LENGTH..length.div_ceil(BLOCK_LENGTH);
    assert!(blocks.len() >= 4);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (lost_blocks, is_zeroed) in (1..1 << blocks.len()).flat_map(|l| [(l, true), (l, false)]) {
        let mut bytes = log.snapshot.0[path][..length].to_vec();
        for block in blocks.clone().filter(|block| lost_blocks >> (block - blocks.start) & 1 == 1) {
            let range =
                synced_length.max(block * BLOCK_LENGTH)..length.min((block + 1) * BLOCK_LENGTH);
            bytes[range].fill_with(|| if is_zeroed { 0 } else { rng.random() });
        }
        log.restore();
        fs::write(path, bytes).unwrap();
        let (store, contents) = open_store(&log.directory);
        let expected = log.chain.iter().map(create_safety_record).collect::<Vec<_>>();
        assert!(expected.contains(&contents.safety_record.unwrap()));
        assert!(!log.list_lost_heights(&store).contains(&1));
        log.repair_and_check(store);
    }
}

#[test]
fn deleted_or_emptied_segment_loses_one_record_and_never_yields_an_old_safety_record() {
    let log = TestLog::new(3, 1, 2);
    let segment_count = log.restore().len();
    for (index, is_deleted) in (0..segment_count).flat_map(|i| [(i, true), (i, false)]) {
        let path = &log.restore()[index];
        if is_deleted { fs::remove_file(path) } else { fs::write(path, []) }.unwrap();
        let expected = (index + 1 < segment_count).then(|| log.get_latest_safety_record());
        assert_eq!(open_store(&log.directory).1.safety_record, expected);
        let (store, contents) = open_store(&log.directory);
        assert_eq!(contents.safety_record, expected);
        let lost_heights = log.list_lost_heights(&store);
        assert!(lost_heights.len() <= 1);
        assert_eq!(contents.contiguous_height.0, lost_heights.first().map_or(3, |h| h - 1));
        log.repair_and_check(store);
    }
}

#[test]
fn lost_summaries_are_rebuilt() {
    let log = TestLog::new(4, 1, 1_000);
    list_files(&log.directory, "summary").iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(open_store(&log.directory).1.contiguous_height, Height(4));
    assert_eq!(Snapshot::capture(&log.directory), log.snapshot);
}

#[test]
fn corruption_that_a_read_finds_is_missing_until_it_is_repaired() {
    let log = TestLog::new(3, 10, 1_000);
    flip_bit(&log.restore()[0], 500);
    let (store, contents) = open_store(&log.directory);
    assert_eq!(contents.contiguous_height, Height(3), "open does not read sealed segments");
    let reader = store.create_reader();
    let result = reader.read_finalized(Height(1));
    assert!(matches!(result, Err(StorageError::CorruptBlock { height: Height(1) })));
    assert_eq!(reader.list_gaps(), [Height(1)..=Height(1)]);
    drop(store);
    let (store, contents) = open_store(&log.directory);
    assert_eq!((contents.contiguous_height, contents.greatest_height), (Height(0), Height(3)));
    log.repair_and_check(store);
}

#[test]
fn records_inside_a_payload_are_not_taken_for_records() {
    let log = TestLog::new(2, 1, ONE_SEGMENT);
    let path = &log.restore()[0];
    // The payload is a copy of the segment itself, so its records even have the right salt.
    let copy = &log.snapshot.0[path][..log.synced_lengths[0]];
    let placeholder = "x".repeat(copy.len());
    let evidence =
        Evidence::InvalidBlock { block: log.chain[0].block.clone(), reason: placeholder };
    let record_offset = get_file_length(path);
    let (mut store, _) = open_store(&log.directory);
    store.append_evidence(&evidence).unwrap();
    let record_end = get_file_length(path);
    store.sync().unwrap();
    drop(store);
    let mut bytes = fs::read(path).unwrap();
    bytes[record_end - copy.len()..record_end].copy_from_slice(copy);
    bytes[record_offset] ^= 1;
    fs::write(path, bytes).unwrap();
    let (store, contents) = open_store(&log.directory);
    assert_eq!(contents.safety_record, None, "the copy holds the safety record of height 1");
    assert_eq!(log.list_lost_heights(&store), [0; 0]);
}

#[test]
fn arbitrary_damage_never_panics_or_yields_a_wrong_block() {
    let log = TestLog::new(6, 4, 4_000);
    let files: Vec<_> = log.snapshot.0.iter().collect();
    for seed in 0..1_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        log.restore();
        for _ in 0..rng.random_range(1..4) {
            let (path, bytes) = files[rng.random_range(..files.len())];
            let source = files[rng.random_range(..files.len())].1;
            let mut replacement = source[rng.random_range(..source.len())..].to_vec();
            match rng.random_range(0..3) {
                0 => rng.fill(&mut replacement[..]),
                1 => replacement.fill(rng.random()),
                _ => {}
            }
            let start = rng.random_range(..bytes.len());
            let end = rng.random_range(start..=bytes.len());
            fs::write(path, [&bytes[..start], &replacement, &bytes[end..]].concat()).unwrap();
        }
        let (store, _) = open_store(&log.directory);
        log.list_lost_heights(&store);
        log.repair_and_check(store);
    }
}

/// Returns the verified height after each step.
fn run_scrubber(scrubber: &mut Scrubber) -> Vec<u64> {
    scrubber.check_segments();
    let run_step =
        || scrubber.verify_next_block().unwrap().then(|| scrubber.get_verified_height().0);
    std::iter::from_fn(run_step).collect()
}

#[test]
fn scrubber_vouches_only_for_blocks_that_it_has_read() {
    let log = TestLog::new(3, 10, 1_000);
    flip_bit(&log.restore()[0], 500);
    let (store, _) = open_store(&log.directory);
    let mut scrubber = Scrubber::new(store.create_reader());
    assert_eq!(scrubber.get_verified_height(), Height(0));
    assert_eq!(run_scrubber(&mut scrubber), [0, 0, 0]);
    assert_eq!(store.create_reader().list_gaps(), [Height(1)..=Height(1)]);
    log.repair_and_check(store);
    let (store, _) = open_store(&log.directory);
    assert_eq!(run_scrubber(&mut Scrubber::new(store.create_reader())), [1, 2, 3]);
}

#[test]
fn scrubber_finds_a_deleted_or_truncated_segment_of_an_open_log_without_a_new_pass() {
    let delete_file = |path: &PathBuf| fs::remove_file(path).unwrap();
    let truncate_file = |path: &PathBuf| fs::write(path, []).unwrap();
    // With one segment, the repair cannot use the file that the store has open.
    for segment_length in [1_000, ONE_SEGMENT] {
        let log = TestLog::new(3, 10, segment_length);
        for damage_file in [delete_file, truncate_file] {
            let path = &log.restore()[0];
            let (store, _) = open_store(&log.directory);
            let mut scrubber = Scrubber::new(store.create_reader());
            run_scrubber(&mut scrubber);
            assert_eq!(scrubber.get_verified_height(), Height(3));
            damage_file(path);
            scrubber.check_segments();
            assert_eq!(scrubber.get_verified_height(), Height(0));
            run_scrubber(&mut scrubber);
            let missing_count = store.create_reader().get_block_map().count_missing_blocks();
            assert_eq!(missing_count, if segment_length == ONE_SEGMENT { 3 } else { 1 });
            log.repair_and_check(store);
        }
    }
}

#[test]
fn next_pass_of_the_scrubber_finds_damage_that_changes_no_metadata() {
    let log = TestLog::new(3, 10, 1_000);
    let path = &log.restore()[0];
    let (store, _) = open_store(&log.directory);
    let mut scrubber = Scrubber::new(store.create_reader());
    run_scrubber(&mut scrubber);
    let modified_at = fs::metadata(path).unwrap().modified().unwrap();
    flip_bit(path, 500);
    fs::File::open(path).unwrap().set_modified(modified_at).unwrap();
    scrubber.start_pass();
    run_scrubber(&mut scrubber);
    assert_eq!(store.create_reader().list_gaps(), [Height(1)..=Height(1)]);
}

#[test]
fn segment_that_is_restored_after_a_scan_found_it_damaged_is_used() {
    let log = TestLog::new(3, 10, 1_000);
    let path = &log.restore()[0];
    flip_bit(path, 500);
    for _ in 0..2 {
        assert_eq!(log.list_lost_heights(&open_store(&log.directory).0), [1]);
    }
    fs::write(path, &log.snapshot.0[path]).unwrap();
    assert_eq!(log.list_lost_heights(&open_store(&log.directory).0), [0; 0]);
}

#[test]
fn truncation_at_the_end_of_a_record_hides_the_safety_record_at_every_open() {
    let log = TestLog::new(2, 1, ONE_SEGMENT);
    let (mut store, _) = open_store(&log.directory);
    store.set_segment_length(2);
    store.append_block(&create_finalized(3, 1).block).unwrap();
    drop(store);
    let path = &list_files(&log.directory, "log")[0];
    fs::write(path, &log.snapshot.0[path][..log.synced_lengths[0]]).unwrap();
    for _ in 0..3 {
        assert_eq!(open_store(&log.directory).1.safety_record, None);
    }
}

#[test]
fn scrubber_finds_a_modification_or_short_truncation_of_the_growing_last_segment() {
    let log = TestLog::new(3, 10, ONE_SEGMENT);
    let modify_file = |path: &PathBuf| flip_bit(path, 500);
    let truncate_file = |path: &PathBuf| {
        fs::write(path, &fs::read(path).unwrap()[..get_file_length(path) - 1]).unwrap();
    };
    for (damage_file, lost_height) in [(modify_file as fn(&PathBuf), 1), (truncate_file, 4)] {
        let path = &log.restore()[0];
        let (mut store, _) = open_store(&log.directory);
        let mut scrubber = Scrubber::new(store.create_reader());
        run_scrubber(&mut scrubber);
        scrubber.check_last_segment();
        assert_eq!(scrubber.get_verified_height(), Height(3));
        damage_file(path);
        store.append_finalized(&create_finalized(4, 10)).and_then(|()| store.sync()).unwrap();
        scrubber.check_last_segment();
        run_scrubber(&mut scrubber);
        assert_eq!(scrubber.get_verified_height(), Height(lost_height - 1));
        assert_eq!(store.create_reader().list_gaps(), [Height(lost_height)..=Height(lost_height)]);
    }
}

#[test]
fn scrubber_finds_damage_to_a_block_that_is_several_segments_before_its_finalization() {
    for is_damaged_first in [false, true] {
        let directory = create_directory();
        let (mut store, _) = open_store(&directory);
        store.set_segment_length(2);
        store.append_block(&create_finalized(1, 10).block).unwrap();
        let mut scrubber = Scrubber::new(store.create_reader());
        for height in [2, 1] {
            store
                .append_finalized(&create_finalized(height, 10))
                .and_then(|()| store.sync())
                .unwrap();
            run_scrubber(&mut scrubber);
            if is_damaged_first == (height == 2) {
                fs::write(&list_files(&directory, "log")[1], []).unwrap();
                run_scrubber(&mut scrubber);
            }
        }
        assert_eq!(store.create_reader().list_gaps(), [Height(1)..=Height(1)]);
    }
}

#[test]
fn rotated_first_pass_starts_within_the_log_and_reads_every_block_once() {
    let log = TestLog::new(3, 10, 1_000);
    for (offset, expected_heights) in [(3, [1, 2, 3]), (1, [0, 0, 1]), (5, [0, 1, 2])] {
        let mut scrubber = Scrubber::new(open_store(&log.directory).0.create_reader());
        scrubber.rotate_first_pass(offset);
        assert_eq!(run_scrubber(&mut scrubber), expected_heights);
        assert_eq!((scrubber.is_first_pass(), scrubber.get_verified_height()), (false, Height(3)));
        scrubber.start_pass();
        assert_eq!(run_scrubber(&mut scrubber), [3, 3, 3]);
    }
}

#[test]
fn segment_that_cannot_be_opened_becomes_a_gap_and_the_pass_continues() {
    for (segment_length, last_lost_height) in [(1_000, 1), (ONE_SEGMENT, 3)] {
        let log = TestLog::new(3, 10, segment_length);
        let path = &log.restore()[0];
        let (mut store, _) = open_store(&log.directory);
        let mut scrubber = Scrubber::new(store.create_reader());
        // This gives ELOOP. No file mode gives EACCES to root.
        fs::remove_file(path).and_then(|()| std::os::unix::fs::symlink(path, path)).unwrap();
        run_scrubber(&mut scrubber);
        assert!(!scrubber.is_first_pass());
        assert_eq!(store.create_reader().list_gaps(), [Height(1)..=Height(last_lost_height)]);
        for finalized in &log.chain {
            store.append_finalized(finalized).and_then(|()| store.sync()).unwrap();
        }
        assert_eq!(log.list_lost_heights(&store), [0; 0]);
    }
}
