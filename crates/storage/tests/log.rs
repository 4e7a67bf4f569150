//! The log on an undamaged disk.

mod common;

use std::fs;

use common::*;
use hinterland_storage::{StorageError, Store};
use hinterland_types::*;
use xxhash_rust::xxh3::xxh3_64;

#[test]
fn reopen_returns_every_record_across_segments() {
    let directory = create_directory();
    let chain: Vec<_> = (1..=12).map(|height| create_finalized(height, 3)).collect();
    let evidence = Evidence::InvalidBlock { block: chain[0].block.clone(), reason: "root".into() };
    let (mut store, contents) = open_store(&directory);
    assert_eq!((contents.safety_record, contents.greatest_height), (None, Height(0)));
    store.set_segment_length(2_000);
    store.append_evidence(&evidence).unwrap();
    for pair in chain.windows(2) {
        store.append_block(&pair[1].block).unwrap();
        store.append_safety_record(&create_safety_record(&pair[1])).unwrap();
        store.append_finalized(&pair[0]).unwrap();
        store.sync().unwrap();
    }
    drop(store);
    assert!(list_files(&directory, "log").len() > 5);

    let (store, contents) = open_store(&directory);
    assert_eq!(contents.safety_record, Some(create_safety_record(&chain[11])));
    assert_eq!(contents.contiguous_height, Height(11));
    assert_eq!(contents.unfinalized_blocks, [chain[11].block.clone()]);
    let reader = store.create_reader();
    for finalized in &chain[..11] {
        let height = finalized.block.header().height;
        assert_eq!(reader.read_finalized(height).unwrap().as_ref(), Some(finalized));
        assert_eq!(reader.read_proof(height).unwrap().as_ref(), Some(&finalized.proof));
    }
    assert_eq!(reader.read_finalized(Height(12)).unwrap(), None);
    assert_eq!(read_evidence(&reader), [evidence]);
}

#[test]
fn block_is_read_back_after_its_own_draft_and_after_that_of_another_payload() {
    let [finalized, other] = [3, 4].map(|trade_count| create_finalized(1, trade_count));
    for drafted in [&finalized.block, &other.block] {
        let directory = create_directory();
        let (mut store, _) = open_store(&directory);
        store.pack_draft(&Draft::new(drafted.header(), drafted.batches().to_vec()).unwrap());
        store.append_finalized(&finalized).unwrap();
        store.sync().unwrap();
        let actual = store.create_reader().read_finalized(Height(1)).unwrap();
        assert_eq!(actual.as_ref(), Some(&finalized));
    }
}

#[test]
fn only_short_blocks_are_compressed_and_both_kinds_are_read_back() {
    for (batch_count, is_compressed) in [(1, true), (600, false)] {
        let directory = create_directory();
        let mut finalized = create_finalized(1, 1_000);
        let batches = vec![finalized.block.batches()[0].clone(); batch_count];
        let header = BlockHeader {
            confirmation_count: 1_000 * batch_count as u32,
            payload_root: compute_payload_root(&batches),
            ..*finalized.block.header()
        };
        finalized.block = FIXTURE.sign_block(header, batches);
        let (mut store, _) = open_store(&directory);
        store.append_block(&finalized.block).unwrap();
        store.sync().unwrap();
        drop(store);
        let file_length = get_file_length(&list_files(&directory, "log")[0]);
        assert_eq!(file_length < finalized.block.count_payload_bytes(), is_compressed);
        assert_eq!(open_store(&directory).1.unfinalized_blocks, [finalized.block]);
    }
}

#[test]
fn first_block_marks_a_directory_of_version_3_so_that_earlier_releases_refuse_it() {
    let directory = create_directory();
    drop(open_store(&directory));
    let links_path = directory.path().join("links");
    fs::write(&links_path, create_envelope(3, &Vec::<(Height, Height)>::new())).unwrap();
    let (mut store, _) = open_store(&directory);
    assert_eq!(fs::read(&links_path).unwrap()[0], 3);
    store.append_block(&create_finalized(1, 1).block).unwrap();
    assert_eq!(fs::read(&links_path).unwrap()[0], 4);
}

#[test]
fn reader_sees_a_height_only_after_sync() {
    let directory = create_directory();
    let (mut store, _) = open_store(&directory);
    let reader = store.create_reader();
    store.append_finalized(&create_finalized(1, 1)).unwrap();
    assert_eq!(reader.read_proof(Height(1)).unwrap(), None);
    store.sync().unwrap();
    assert!(reader.read_proof(Height(1)).unwrap().is_some());
}

#[test]
fn block_is_written_once_even_across_reopen() {
    let directory = create_directory();
    let finalized = create_finalized(1, 200);
    for _ in 0..2 {
        let (mut store, _) = open_store(&directory);
        store.append_block(&finalized.block).unwrap();
        store.sync().unwrap();
    }
    let (mut store, _) = open_store(&directory);
    store.append_finalized(&finalized).unwrap();
    store.append_finalized(&finalized).unwrap();
    store.append_block(&finalized.block).unwrap();
    let length = get_file_length(&list_files(&directory, "log")[0]);
    assert!(length < encode(&finalized).len() + 500, "the segment has {length} bytes");
}

#[test]
fn finalization_drops_conflicting_blocks() {
    let directory = create_directory();
    let (mut store, _) = open_store(&directory);
    store.append_block(&create_finalized(2, 5).block).unwrap();
    store.append_finalized(&create_finalized(2, 1)).unwrap();
    drop(store);
    assert_eq!(open_store(&directory).1.unfinalized_blocks, []);
}

#[test]
fn log_that_starts_above_height_1_is_filled_downwards() {
    let directory = create_directory();
    let (mut store, _) = open_store(&directory);
    for height in [6, 3, 5] {
        store.append_finalized(&create_finalized(height, 1)).unwrap();
    }
    drop(store);
    let (mut store, contents) = open_store(&directory);
    let heights = [contents.contiguous_height, contents.least_height, contents.greatest_height];
    assert_eq!(heights, [0, 3, 6].map(Height));
    for height in (1..=5).rev() {
        assert_eq!(store.create_reader().list_gaps(), [Height(1)..=Height(height)]);
        store.append_finalized(&create_finalized(height, 1)).unwrap();
        store.sync().unwrap();
        link_blocks(&mut store, height..=height);
    }
    assert_eq!(store.create_reader().list_gaps(), []);
}

#[test]
fn links_outlive_a_restart_and_without_their_file_only_the_last_range_is_linked() {
    use BlockState::{Linked, Missing, Unlinked};
    let directory = create_directory();
    let (mut store, _) = open_store(&directory);
    for height in [1, 2, 4] {
        store.append_finalized(&create_finalized(height, 1)).unwrap();
    }
    store.sync().unwrap();
    let list_states = |store: Store| {
        drop(store);
        let reader = open_store(&directory).0.create_reader();
        [1, 2, 3, 4].map(|height| reader.get_block_state(Height(height)))
    };
    assert_eq!(list_states(store), [Unlinked, Unlinked, Missing, Linked]);
    let (mut store, _) = open_store(&directory);
    link_blocks(&mut store, 1..=1);
    assert_eq!(list_states(store), [Linked, Unlinked, Missing, Linked]);
    // An earlier release wrote no such file.
    std::fs::remove_file(directory.path().join("links")).unwrap();
    assert_eq!(list_states(open_store(&directory).0), [Unlinked, Unlinked, Missing, Linked]);
}

#[test]
fn second_open_of_a_directory_is_refused() {
    let directory = create_directory();
    let _store = open_store(&directory);
    let result = Store::open(directory.path(), get_chain_id(), NODE);
    assert!(matches!(result, Err(StorageError::Locked { .. })));
}

#[test]
fn directory_that_mixes_two_logs_is_refused() {
    let directories = [create_directory(), create_directory()];
    directories.iter().for_each(|directory| drop(open_store(directory)));
    let segment = &list_files(&directories[0], "log")[0];
    fs::copy(segment, directories[1].path().join(segment.file_name().unwrap())).unwrap();
    let result = Store::open(directories[1].path(), get_chain_id(), NODE);
    assert!(matches!(result, Err(StorageError::DuplicateSegment { sequence: 1, .. })));
}

#[test]
fn open_creates_missing_parent_directories() {
    let directory = create_directory();
    let path = directory.path().join("node/log");
    Store::open(&path, get_chain_id(), NODE).unwrap();
    assert_eq!(fs::read_dir(path).unwrap().count(), 1);
}

#[test]
fn other_chain_node_or_version_is_refused_without_a_change() {
    let directory = create_directory();
    open_store(&directory).0.append_finalized(&create_finalized(1, 1)).unwrap();
    let get_open_error = |chain_id, node| {
        let snapshot = Snapshot::capture(&directory);
        let error = Store::open(directory.path(), chain_id, node).err().unwrap();
        assert_eq!(Snapshot::capture(&directory), snapshot);
        error
    };
    assert!(matches!(get_open_error(ChainId::ZERO, NODE), StorageError::WrongChain { .. }));
    let error = get_open_error(get_chain_id(), NodeId::new(Role::Validator, 1));
    assert!(error.to_string().ends_with("belongs to node validator-0; expected validator-1"));

    let path = &list_files(&directory, "log")[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[0] = 5;
    let checksum = xxh3_64(&bytes[..47]);
    bytes[47..55].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
    let error = get_open_error(get_chain_id(), NODE);
    assert!(matches!(error, StorageError::UnsupportedVersion { actual: 5, expected: 4, .. }));
}

#[test]
fn summary_of_an_unknown_version_is_refused_without_a_change() {
    let directory = create_directory();
    drop(open_store(&directory));
    let path = list_files(&directory, "log")[0].with_extension("summary");
    fs::write(path, create_envelope(99, &())).unwrap();
    let snapshot = Snapshot::capture(&directory);
    let result = Store::open(directory.path(), get_chain_id(), NODE);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { actual: 99, .. })));
    assert_eq!(Snapshot::capture(&directory), snapshot);
}
