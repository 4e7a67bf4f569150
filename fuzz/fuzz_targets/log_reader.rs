//! A damaged log opens and reads without a panic, and returns only records that were written.
#![no_main]

use std::sync::LazyLock;

use hinterland_fuzz::file_edits::{Files, read_files, write_edited_files};
use hinterland_fuzz::{BLOCKS, FIXTURE};
use hinterland_storage::Store;
use hinterland_types::{FinalizedBlock, NodeId, Role, SafetyRecord};

const NODE: NodeId = NodeId::new(Role::Validator, 0);

fn create_safety_record(finalized: &FinalizedBlock) -> SafetyRecord {
    let locked_qc = finalized.proof.certificate.clone();
    SafetyRecord { last_vote: Some(locked_qc.data), locked_qc, timeout_certificate: None }
}

/// The names and contents of the files of a log with sealed segments.
static FILES: LazyLock<Files> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(directory.path(), FIXTURE.chain.id(), NODE).unwrap();
    store.set_segment_length(2_000);
    for (finalized, _) in BLOCKS.iter() {
        store.append_safety_record(&create_safety_record(finalized)).unwrap();
        store.append_finalized(finalized).unwrap();
        store.sync().unwrap();
    }
    read_files(directory.path())
});

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let directory = write_edited_files(FILES.clone(), edits);
    let Ok((store, contents)) = Store::open(directory.path(), FIXTURE.chain.id(), NODE) else {
        return;
    };
    let iter_written = || BLOCKS.iter().map(|(finalized, _)| finalized);
    if let Some(record) = contents.safety_record {
        assert!(iter_written().any(|finalized| create_safety_record(finalized) == record));
    }
    for block in contents.unfinalized_blocks {
        assert!(iter_written().any(|finalized| finalized.block == block));
    }
    let reader = store.create_reader();
    for expected in iter_written() {
        if let Ok(Some(actual)) = reader.read_finalized(expected.block.header().height) {
            assert_eq!(actual, *expected);
        }
    }
});
