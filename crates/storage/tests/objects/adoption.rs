//! Stores that are incomplete copies, or whose manifest does not name every pack.

use super::*;

#[test]
fn newer_backup_that_is_copied_over_an_older_one_counts_whatever_has_started_in_between() {
    let (chain, [data_directory, newer_store]) =
        (create_linked_chain(8), [(); 2].map(|()| create_directory()));
    let mut archive = Archive::open(&data_directory, &newer_store);
    archive.archive_blocks(&chain[..4], 2);
    let store_directory = copy_directory(newer_store.path());
    archive.archive_blocks(&chain[4..], 2);
    assert_eq!(inspect_store(&store_directory, &chain), [5, 6, 7, 8]);
    (0..2).for_each(|_| drop(Archive::open(&create_directory(), &store_directory)));
    copy_files(newer_store.path(), store_directory.path());
    assert_eq!(inspect_store(&store_directory, &chain), [0; 0]);
    assert_eq!(Archive::open(&create_directory(), &store_directory).get_stated_height(), 8);
}

#[test]
fn report_reads_the_packs_that_were_absent_at_an_earlier_start() {
    let (chain, store_directory) = (create_linked_chain(8), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&chain, 2);
    let complete_store = copy_directory(store_directory.path());
    list_packs(&store_directory)[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    let data_directory = create_directory();
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.scrub_packs();
    archive.upload_blocks();
    drop(archive);
    copy_files(complete_store.path(), store_directory.path());
    assert_eq!(inspect_store(&store_directory, &chain), [0; 0]);

    // The start after the restore removes only the abandoned heights.
    let restored = FIXTURE.restore(chain[6].block.to_ref(), Epoch(100)).chain;
    let objects = mount_directory(&data_directory, &store_directory, &restored);
    assert_eq!(
        Archive::open_mounted(&data_directory, objects.into()).list_unreadable_heights(&chain),
        [8]
    );
}

#[test]
fn packs_are_found_without_a_manifest_or_its_pages_and_above_a_gap() {
    let (chain, complete_store) = (create_linked_chain(140), create_directory());
    Archive::open(&create_directory(), &complete_store).archive_blocks(&chain, 1);
    for directory in ["manifests", "pages"] {
        let store_directory = copy_directory(complete_store.path());
        remove_objects(&store_directory, directory);
        fs::remove_file(&list_packs(&store_directory)[49]).unwrap();
        assert_eq!(inspect_store(&store_directory, &chain), [50], "{directory}");
    }
}

#[test]
fn packs_of_an_abandoned_branch_are_never_taken_for_those_of_the_restored_one() {
    let (old_chain, store_directory) = (create_linked_chain(9), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&old_chain, 3);
    let start_block = old_chain[3].block.to_ref();
    let restored = FIXTURE.restore(start_block, Epoch(100));
    let chain = [&old_chain[..4], &create_branch(&restored, start_block.id, 5..=7, 2)].concat();
    let data_directory = create_directory();
    let objects = mount_directory(&data_directory, &store_directory, &restored.chain);
    let mut archive = Archive::open_mounted(&data_directory, objects.into());
    for block in chain[4..].chunks(1) {
        archive.append_blocks(block);
        archive.uploader.check_manifest().unwrap();
        assert!(archive.uploader.upload_blocks(|| restored.chain.clone()).unwrap());
    }
    // Only the pages then tell of the restore.
    remove_objects(&store_directory, "manifests");
    assert_eq!(inspect_store(&store_directory, &chain), [0; 0]);
    let is_fifth = |path: &PathBuf| path.to_str().unwrap().contains("000000000005-000000000005");
    fs::remove_file(list_packs(&store_directory).into_iter().find(is_fifth).unwrap()).unwrap();
    assert_eq!(inspect_store(&store_directory, &chain), [5]);
}

#[test]
fn report_refuses_an_earlier_branch_while_later_packs_are_of_an_epoch_without_a_proof() {
    let (old_chain, store_directory) = (create_linked_chain(3), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&old_chain, 3);
    let start_block = old_chain[0].block.to_ref();
    let restored = FIXTURE.restore(start_block, Epoch(100));
    let data_directory = create_directory();
    let objects = mount_directory(&data_directory, &store_directory, &restored.chain);
    let mut archive = Archive::open_mounted(&data_directory, objects.into());
    archive.append_blocks(&create_branch(&restored, start_block.id, 2..=5, 2));
    archive.uploader.check_manifest().unwrap();
    assert!(archive.uploader.upload_blocks(|| restored.chain.clone()).unwrap());
    ["manifests", "pages"].iter().for_each(|name| remove_objects(&store_directory, name));
    let find_error = |chain| {
        let client = create_client(&store_directory);
        inspect_objects(client, create_directory().path(), chain, Epoch(0)).err()
    };
    assert!(matches!(find_error(&FIXTURE.chain), Some(StorageError::UnprovenEpoch { .. })));
    assert!(find_error(&restored.chain).is_none());
}

#[test]
fn running_archive_fills_a_gap_with_the_packs_of_another_copy_that_link_to_it() {
    let (chain, [data_directory, store_directory, other_store, foreign_store]) =
        (create_linked_chain(9), [(); 4].map(|()| create_directory()));
    Archive::open(&create_directory(), &other_store).archive_blocks(&chain, 2);
    Archive::open(&create_directory(), &foreign_store).archive_blocks(&create_chain(9, 2), 1);
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.archive_blocks(&chain, 3);
    archive.evict_segments(8);
    fs::remove_file(&list_packs(&store_directory)[1]).unwrap();
    archive.scrub_packs();
    for (source, expected) in [(&foreign_store, vec![4, 5, 6]), (&other_store, vec![])] {
        let [source, destination] =
            [source, &store_directory].map(|d| d.path().join("archive/blocks"));
        copy_files(&source, &destination);
        assert_eq!(archive.uploader.adopt_packs(&FIXTURE.chain).unwrap(), expected.is_empty());
        assert_eq!(archive.list_unreadable_heights(&chain), expected);
    }
    assert_eq!(Archive::open(&create_directory(), &store_directory).get_stated_height(), 9);
}

#[test]
fn first_pass_finds_an_absent_pack_that_is_older_than_those_it_reads() {
    let (chain, store_directory) = (create_linked_chain(300), create_directory());
    Archive::open(&create_directory(), &store_directory).archive_blocks(&chain, 1);
    fs::remove_file(&list_packs(&store_directory)[2]).unwrap();
    let data_directory = create_directory();
    let mut archive = Archive::open(&data_directory, &store_directory);
    while archive.scrubber.is_first_pass() {
        archive.scrubber.verify_next_pack().unwrap();
    }
    assert_eq!((archive.log.count_damaged_blocks(), archive.get_stated_height()), (1, 2));
}

#[test]
fn absent_epoch_proof_is_written_again() {
    let ([data_directory, store_directory], chain) =
        ([(); 2].map(|()| create_directory()), create_linked_chain(1));
    let restored = FIXTURE.restore(chain[0].block.to_ref(), Epoch(100)).chain;
    let objects = mount_directory(&data_directory, &store_directory, &restored);
    let archive = Archive::open_mounted(&data_directory, objects.into());
    let list_pages = || list_files_recursively(&store_directory.path().join("archive/pages"));
    let pages = list_pages();
    remove_objects(&store_directory, "pages");
    archive.scrubber.repair_epoch_proofs(&restored).unwrap();
    assert!(pages.len() == 2 && list_pages() == pages);
}

#[test]
fn upload_lag_counts_from_the_oldest_block_that_the_store_lacks() {
    let (chain, [data_directory, store_directory]) =
        (create_linked_chain(9), [(); 2].map(|()| create_directory()));
    let mut archive = Archive::open(&data_directory, &store_directory);
    archive.append_blocks(&chain);
    assert_eq!(archive.log.measure_upload_lag(), 8);
    archive.upload_blocks();
    assert_eq!(archive.log.measure_upload_lag(), 0);
}

#[test]
fn archive_with_an_outdated_manifest_restarts_only_once_the_store_accepts_a_write() {
    let (chain, [data_directory, store_directory]) =
        (create_linked_chain(2), [(); 2].map(|()| create_directory()));
    Archive::open(&data_directory, &store_directory).archive_blocks(&chain[..1], 1);
    Archive::open(&create_directory(), &store_directory).archive_blocks(&chain, 1);
    let client = create_client(&store_directory);
    client.refuse_writes("the quota is exceeded".into());
    let objects = mount_objects(client, data_directory.path(), &FIXTURE.chain).unwrap();
    let result = Archive::open_mounted(&data_directory, objects.into()).uploader.check_manifest();
    assert!(result.unwrap_err().to_string().contains("the quota is exceeded"));
}
