//! The log of an archive with its objects in a directory.

mod adoption;
#[path = "../common/mod.rs"]
mod common;

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use common::*;
use hinterland_storage::*;
use hinterland_types::testing::Fixture;
use hinterland_types::*;
use tempfile::TempDir;

struct Archive {
    store: Store,
    log: StoreReader,
    uploader: BlockUploader,
    scrubber: ObjectScrubber,
}

impl Archive {
    fn open(data_directory: &TempDir, store_directory: &TempDir) -> Self {
        let objects = Arc::new(mount_directory(data_directory, store_directory, &FIXTURE.chain));
        Self::open_mounted(data_directory, objects)
    }

    fn open_mounted(data_directory: &TempDir, objects: Arc<ObjectHistory>) -> Self {
        let path = data_directory.path();
        let (mut store, _) =
            Store::open_with_objects(path, get_chain_id(), NODE, Some(objects.clone())).unwrap();
        // Each block then seals a segment, which makes an upload due.
        store.set_segment_length(2);
        let log = store.create_reader();
        let uploader = BlockUploader::new(objects.clone(), log.clone(), path.into());
        Self { store, scrubber: ObjectScrubber::new(objects, log.clone()), log, uploader }
    }

    fn append_blocks(&mut self, blocks: &[FinalizedBlock]) {
        blocks.iter().for_each(|block| self.store.append_finalized(block).unwrap());
        self.store.sync().unwrap();
    }

    fn upload_blocks(&mut self) {
        assert!(matches!(self.uploader.check_manifest(), Ok(ManifestState::Current { .. })));
        while self.uploader.upload_blocks(|| FIXTURE.chain.clone()).unwrap() {}
    }

    /// Makes one pack of each `pack_length` blocks.
    fn archive_blocks(&mut self, blocks: &[FinalizedBlock], pack_length: usize) {
        for blocks in blocks.chunks(pack_length) {
            self.append_blocks(blocks);
            self.upload_blocks();
        }
    }

    fn evict_segments(&mut self, height: u64) {
        let eviction = self.scrubber.verify_oldest_segments(usize::MAX, Height(height)).unwrap();
        while eviction.as_ref().is_some_and(|e| self.store.evict_segment(e).unwrap()) {}
    }

    fn scrub_packs(&mut self) {
        while self.scrubber.verify_next_pack().unwrap() {}
        while self.scrubber.recheck_next_pack().unwrap() {}
    }

    fn get_stated_height(&self) -> u64 {
        self.log.get_archived_heights().last_height.0
    }

    /// Returns the heights of `blocks` that cannot be read. Every other read must be right.
    fn list_unreadable_heights(&self, blocks: &[FinalizedBlock]) -> Vec<u64> {
        let is_unreadable = |expected: &&FinalizedBlock| {
            let read = ignore_corruption(self.log.read_finalized(expected.block.header().height));
            read.unwrap().inspect(|actual| assert_eq!(actual, *expected)).is_none()
        };
        blocks.iter().filter(is_unreadable).map(|block| block.block.header().height.0).collect()
    }
}

/// `trade_count` also distinguishes branches.
fn create_chain(block_count: u64, trade_count: u32) -> Vec<FinalizedBlock> {
    create_branch(&FIXTURE, BlockId::ZERO, 1..=block_count, trade_count)
}

/// Returns a chain whose first block links to genesis.
fn create_linked_chain(block_count: u64) -> Vec<FinalizedBlock> {
    create_branch(&FIXTURE, FIXTURE.chain.genesis_block().id, 1..=block_count, 1)
}

fn create_branch(
    fixture: &Fixture,
    mut parent_id: BlockId,
    heights: RangeInclusive<u64>,
    trade_count: u32,
) -> Vec<FinalizedBlock> {
    let create_child = |height| {
        let FinalizedBlock { block, results, .. } = create_finalized(height, trade_count);
        let header =
            BlockHeader { parent_id, epoch: fixture.chain.epoch(), ..block.header().clone() };
        let block = FIXTURE.sign_block(header, block.batches().to_vec());
        parent_id = block.id();
        FinalizedBlock { proof: fixture.prove_finality(&block), block, results }
    };
    heights.map(create_child).collect()
}

fn list_packs(store_directory: &TempDir) -> Vec<PathBuf> {
    list_files_recursively(&store_directory.path().join("archive/blocks"))
}

fn copy_directory(source: &Path) -> TempDir {
    let copy = create_directory();
    copy_files(source, copy.path());
    copy
}

/// Deletes nothing in `destination`.
fn copy_files(source: &Path, destination: &Path) {
    for path in list_files_recursively(source) {
        let target = destination.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(path, target).unwrap();
    }
}

fn remove_objects(store_directory: &TempDir, directory: &str) {
    fs::remove_dir_all(store_directory.path().join("archive").join(directory)).unwrap();
}

/// Returns the heights of `blocks` that a report from an empty data directory cannot read.
fn inspect_store(store_directory: &TempDir, blocks: &[FinalizedBlock]) -> Vec<u64> {
    let (data_directory, names) =
        (create_directory(), list_files_recursively(store_directory.path()));
    let client = create_client(store_directory);
    let objects = inspect_objects(client, data_directory.path(), &FIXTURE.chain, Epoch(0)).unwrap();
    let heights =
        Archive::open_mounted(&data_directory, objects.into()).list_unreadable_heights(blocks);
    assert_eq!(list_files_recursively(store_directory.path()), names);
    heights
}

#[test]
fn empty_data_directory_reads_every_block_through_a_manifest_of_bounded_size() {
    let (chain, store_directory) = (create_chain(260, 1), create_directory());
    let data_directory = create_directory();
    let mut archive = Archive::open(&data_directory, &store_directory);
    let get_manifest_length = || get_file_length(&data_directory.path().join("object-manifest"));
    archive.archive_blocks(&chain[..10], 1);
    let early_length = get_manifest_length();
    archive.archive_blocks(&chain[10..], 1);
    assert!(get_manifest_length() < early_length);
    archive.evict_segments(250);
    assert_eq!(archive.log.find_least_logged_height(), Some(Height(251)));
    assert_eq!(archive.list_unreadable_heights(&chain), [0; 0]);

    // Each page has a second copy, from which the scrubber restores the first.
    let pages = list_files_recursively(&store_directory.path().join("archive/pages/a"));
    pages.iter().for_each(|path| fs::remove_file(path).unwrap());
    let empty_directory = create_directory();
    let mut archive = Archive::open(&empty_directory, &store_directory);
    assert_eq!(
        (archive.list_unreadable_heights(&chain), archive.get_stated_height()),
        (vec![], 260)
    );
    archive.scrub_packs();
    archive.scrub_packs();
    assert!(pages.len() == 2 && pages.iter().all(|path| path.exists()));
}

#[test]
fn block_is_stated_and_evicted_only_while_an_intact_object_holds_it() {
    let (chain, [data_directory, store_directory]) =
        (create_chain(9, 1), [(); 2].map(|()| create_directory()));
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.archive_blocks(&chain[..6], 3);
    archive.append_blocks(&chain[6..]);
    assert_eq!(archive.get_stated_height(), 6);
    flip_bit(&list_packs(&store_directory)[1], 100);
    archive.evict_segments(9);
    assert_eq!(
        (archive.log.find_least_logged_height(), archive.get_stated_height()),
        (Some(Height(4)), 3)
    );
    archive.upload_blocks();
    archive.evict_segments(8);
    assert_eq!(
        (archive.log.find_least_logged_height(), archive.get_stated_height()),
        (Some(Height(9)), 9)
    );
    assert_eq!(archive.list_unreadable_heights(&chain), [0; 0]);
}

#[test]
fn replacement_of_a_damaged_pack_is_read_back_before_its_blocks_are_evicted() {
    let (chain, [data_directory, store_directory]) =
        (create_chain(9, 1), [(); 2].map(|()| create_directory()));
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.archive_blocks(&chain, 3);
    for _ in 0..2 {
        flip_bit(&list_packs(&store_directory)[0], 100);
        archive.evict_segments(8);
        assert_eq!(archive.list_unreadable_heights(&chain), [0; 0]);
        assert_eq!(archive.log.find_least_logged_height(), Some(Height(1)));
        archive.upload_blocks();
    }
    archive.evict_segments(8);
    assert_eq!(archive.log.find_least_logged_height(), Some(Height(9)));
    assert_eq!(archive.list_unreadable_heights(&chain), [0; 0]);
}

#[test]
fn any_damage_to_a_pack_is_found_and_ends_when_the_object_is_put_back() {
    let (chain, store_directory) = (create_chain(6, 1), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&chain, 2);
    let path = list_packs(&store_directory).remove(1);
    let intact = fs::read(&path).unwrap();
    for offset in (0..intact.len()).step_by(97).chain([intact.len() - 1]) {
        for is_truncated in [false, true] {
            if is_truncated {
                fs::write(&path, &intact[..offset]).unwrap()
            } else {
                flip_bit(&path, offset)
            }
            let data_directory = create_directory();
            let mut archive = Archive::open(&data_directory, &store_directory);
            assert_eq!(archive.list_unreadable_heights(&chain), [3, 4], "offset {offset}");
            // The manifest keeps the finding for the next start.
            archive.upload_blocks();
            drop(archive);
            let mut archive = Archive::open(&data_directory, &store_directory);
            assert_eq!(archive.log.list_gaps(), [Height(3)..=Height(4)]);
            fs::write(&path, &intact).unwrap();
            archive.scrub_packs();
            assert_eq!(
                (archive.list_unreadable_heights(&chain), archive.get_stated_height()),
                (vec![], 6)
            );
            archive.upload_blocks();
        }
    }
}

#[test]
fn damage_to_a_chunk_costs_only_its_blocks() {
    let (chain, store_directory) = (create_chain(4, 8_000), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&chain, 4);
    let path = list_packs(&store_directory).remove(0);
    flip_bit(&path, get_file_length(&path) - 1);
    let data_directory = create_directory();
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.scrub_packs();
    let first_damaged = archive.get_stated_height() + 1;
    assert!((2..=4).contains(&first_damaged), "{first_damaged}");
    assert_eq!(archive.list_unreadable_heights(&chain), Vec::from_iter(first_damaged..=4));

    // A declaration ends the problem.
    assert_eq!(archive.log.count_damaged_blocks(), 5 - first_damaged);
    let (first_height, previous_block_id) = (Height(first_damaged), BlockId::ZERO);
    archive.log.set_lost_blocks(&[LostBlocks {
        first_height,
        last_height: Height(4),
        previous_block_id,
    }]);
    assert_eq!((archive.log.count_damaged_blocks(), archive.get_stated_height()), (0, 4));
}

#[test]
fn store_that_has_returned_to_a_backup_confirms_only_what_it_holds() {
    let (chain, [data_directory, store_directory]) =
        (create_chain(6, 1), [(); 2].map(|()| create_directory()));
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.archive_blocks(&chain[..3], 1);
    let backup = copy_directory(store_directory.path());
    archive.archive_blocks(&chain[3..], 1);
    archive.evict_segments(4);
    fs::remove_dir_all(store_directory.path()).unwrap();
    fs::rename(backup.path(), store_directory.path()).unwrap();
    assert_eq!(archive.uploader.check_manifest().unwrap(), ManifestState::Outdated);
    drop(archive);
    let mut archive = Archive::open(&data_directory, &store_directory);
    assert_eq!(archive.get_stated_height(), 3);
    archive.upload_blocks();
    assert_eq!(
        (archive.list_unreadable_heights(&chain), archive.get_stated_height()),
        (vec![4], 3)
    );
    archive.archive_blocks(&chain[3..4], 1);
    assert_eq!(archive.get_stated_height(), 6);
}

#[test]
fn upload_does_not_conceal_that_the_store_was_emptied_since_the_last_check() {
    for is_checked in [true, false] {
        let (chain, [data_directory, store_directory]) =
            (create_chain(4, 1), [(); 2].map(|()| create_directory()));
        let mut archive = Archive::open(&data_directory, &store_directory);
        archive.archive_blocks(&chain[..3], 1);
        archive.scrub_packs();
        fs::remove_dir_all(store_directory.path().join("archive")).unwrap();
        archive.append_blocks(&chain[3..]);
        assert!(archive.uploader.upload_blocks(|| FIXTURE.chain.clone()).unwrap());
        if is_checked {
            assert_eq!(archive.uploader.check_manifest().unwrap(), ManifestState::Outdated);
            drop(archive);
            assert_eq!(Archive::open(&data_directory, &store_directory).get_stated_height(), 0);
        } else {
            // The first damaged pack suspends the statements until the scrubber has read the older ones.
            (0..2).for_each(|_| assert!(archive.scrubber.verify_next_pack().unwrap()));
            assert!(archive.scrubber.is_first_pass());
        }
    }
}

#[test]
fn later_manifest_of_another_store_replaces_no_pack() {
    let chain = create_chain(6, 1);
    for (other_block_count, is_in_store) in [(0, false), (2, false), (6, false), (0, true)] {
        let [data_directory, store_directory, other_store] = [(); 3].map(|()| create_directory());
        Archive::open(&create_directory(), &store_directory).archive_blocks(&chain[..4], 2);
        // Each start raises the sequence. The other store has other packs of the same blocks.
        (0..2).for_each(|_| drop(Archive::open(&data_directory, &other_store)));
        let mut archive = Archive::open(&data_directory, &other_store);
        archive.archive_blocks(&chain[..other_block_count], 1);
        archive.evict_segments(6);
        drop(archive);
        let manifests = list_files_recursively(&other_store.path().join("archive/manifests"));
        for path in manifests.iter().filter(|_| is_in_store) {
            let name = path.strip_prefix(other_store.path()).unwrap();
            fs::copy(path, store_directory.path().join(name)).unwrap();
        }
        let mut archive = Archive::open(&data_directory, &store_directory);
        assert_eq!(archive.get_stated_height(), 4);
        (0..3).for_each(|_| archive.upload_blocks());
        let empty_directory = create_directory();
        let archive = Archive::open(&empty_directory, &store_directory);
        assert_eq!(archive.list_unreadable_heights(&chain[..4]), [0; 0]);
    }
}

#[test]
fn earlier_manifest_with_more_blocks_is_never_deleted() {
    let (chain, [store_directory, other_store]) =
        (create_chain(4, 1), [(); 2].map(|()| create_directory()));
    Archive::open(&create_directory(), &other_store).archive_blocks(&chain, 4);
    let data_directory = create_directory();
    drop(Archive::open(&data_directory, &store_directory));
    let mut archive = Archive::open(&data_directory, &store_directory);
    let path = list_files_recursively(&other_store.path().join("archive/manifests")).pop().unwrap();
    let name = path.strip_prefix(other_store.path()).unwrap();
    fs::copy(&path, store_directory.path().join(name)).unwrap();
    archive.archive_blocks(&chain[..3], 1);
    let kept = list_files_recursively(&store_directory.path().join("archive/abandoned"));
    assert_eq!(Vec::from_iter(kept.iter().map(|path| path.file_name())), [path.file_name()]);
}

#[test]
fn second_writer_stops_the_first_and_both_name_one_store() {
    let [first_directory, second_directory, store_directory] = [(); 3].map(|()| create_directory());
    let mut first = Archive::open(&first_directory, &store_directory);
    let state = first.uploader.check_manifest().unwrap();
    let mut second = Archive::open(&second_directory, &store_directory);
    // This upload precedes the first writer's next check.
    first.append_blocks(&create_chain(1, 1));
    first.uploader.upload_blocks(|| FIXTURE.chain.clone()).unwrap();
    assert_eq!(second.uploader.check_manifest().unwrap(), state);
    let error = first.uploader.check_manifest().unwrap_err().to_string();
    assert!(error.contains("has taken over this prefix"), "{error}");
    let other_state =
        Archive::open(&create_directory(), &create_directory()).uploader.check_manifest();
    assert_ne!(other_state.ok(), Some(state));
}

#[test]
fn log_of_another_branch_is_refused() {
    let store_directory = create_directory();
    Archive::open(&create_directory(), &store_directory).archive_blocks(&create_chain(3, 1), 3);
    let (data_directory, other_chain) = (create_directory(), create_chain(4, 2));
    let mut store = open_store(&data_directory).0;
    other_chain.iter().for_each(|block| store.append_finalized(block).unwrap());
    store.sync().unwrap();
    drop(store);
    let mut archive = Archive::open(&data_directory, &store_directory);
    let upload = archive.uploader.upload_blocks(|| FIXTURE.chain.clone()).map(drop);
    for result in [archive.log.compare_with_objects(), upload] {
        assert!(
            matches!(result, Err(StorageError::ForeignObjects { height: Height(3) })),
            "{result:?}"
        );
    }
}

#[test]
fn abandoned_blocks_leave_the_manifest_but_not_the_store() {
    let (chain, store_directory) = (create_chain(9, 1), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&chain, 3);
    let restored = FIXTURE.restore(chain[3].block.to_ref(), Epoch(100)).chain;
    let data_directory = create_directory();
    let objects = mount_directory(&data_directory, &store_directory, &restored);
    Archive::open_mounted(&data_directory, objects.into()).upload_blocks();
    // The removal is durable, so a start without the certificate agrees.
    let empty_directory = create_directory();
    let archive = Archive::open(&empty_directory, &store_directory);
    assert_eq!(archive.list_unreadable_heights(&chain), [5, 6, 7, 8, 9]);
    assert_eq!(
        (archive.log.get_greatest_height(), list_packs(&store_directory).len()),
        (Height(4), 3)
    );
}

#[test]
fn store_without_an_intact_manifest_is_left_unchanged() {
    let store_directory = create_directory();
    Archive::open(&create_directory(), &store_directory).archive_blocks(&create_chain(2, 1), 1);
    let list_manifests =
        || list_files_recursively(&store_directory.path().join("archive/manifests"));
    let manifests = list_manifests();
    manifests.iter().for_each(|path| flip_bit(path, 10));
    let result =
        mount_objects(create_client(&store_directory), create_directory().path(), &FIXTURE.chain);
    assert!(matches!(result, Err(StorageError::NoIntactManifest { .. })));
    assert_eq!(list_manifests(), manifests);
    manifests.iter().for_each(|path| fs::remove_file(path).unwrap());
    let result =
        mount_objects(create_client(&store_directory), create_directory().path(), &FIXTURE.chain);
    assert!(
        matches!(result, Err(StorageError::NoIntactManifest { .. })) && list_manifests().is_empty()
    );
}
