//! An archive opens damaged objects without a panic, and returns only blocks that were uploaded.
#![no_main]

use std::path::Path;
use std::sync::{Arc, LazyLock};

use hinterland_fuzz::file_edits::{Files, read_files, write_edited_files};
use hinterland_fuzz::{BLOCKS, FIXTURE};
use hinterland_objects::{ObjectClient, ObjectStoreConfig};
use hinterland_storage::{
    BlockUploader, ObjectHistory, ObjectScrubber, StorageError, Store, mount_objects,
};
use hinterland_types::{NodeId, Role};

const NODE: NodeId = NodeId::new(Role::Archive, 0);

fn open_archive(
    data_directory: &Path,
    store_directory: &Path,
) -> Result<(Store, Arc<ObjectHistory>), StorageError> {
    let client =
        ObjectClient::new(&ObjectStoreConfig::default(), store_directory, "archive").unwrap();
    let objects = Arc::new(mount_objects(client, data_directory, &FIXTURE.chain)?);
    let (store, _) =
        Store::open_with_objects(data_directory, FIXTURE.chain.id(), NODE, Some(objects.clone()))?;
    Ok((store, objects))
}

/// A store with one pack per block.
static FILES: LazyLock<Files> = LazyLock::new(|| {
    let [data_directory, store_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut store, objects) = open_archive(data_directory.path(), store_directory.path()).unwrap();
    // Each block then seals a segment, which makes an upload due.
    store.set_segment_length(2);
    let mut uploader =
        BlockUploader::new(objects, store.create_reader(), data_directory.path().into());
    for (finalized, _) in BLOCKS.iter() {
        store.append_finalized(finalized).unwrap();
        store.sync().unwrap();
        uploader.check_manifest().unwrap();
        assert!(uploader.upload_blocks(|| FIXTURE.chain.clone()).unwrap());
    }
    read_files(store_directory.path())
});

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let store_directory = write_edited_files(FILES.clone(), edits);
    let data_directory = tempfile::tempdir().unwrap();
    let Ok((store, objects)) = open_archive(data_directory.path(), store_directory.path()) else {
        return assert!(!edits.is_empty(), "the intact store does not open");
    };
    let reader = store.create_reader();
    for (expected, _) in BLOCKS.iter() {
        match reader.read_finalized(expected.block.header().height) {
            Ok(Some(actual)) => assert_eq!(actual, *expected),
            _ => assert!(!edits.is_empty(), "the intact store lacks a block"),
        }
    }
    drop(objects.read_unknown_epochs(&FIXTURE.chain));
    let mut scrubber = ObjectScrubber::new(objects, reader);
    while scrubber.verify_next_pack().unwrap_or(false) {}
});
