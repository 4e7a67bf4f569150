//! It lowers a limit of the process, so it is a test binary of its own.

mod common;

use common::create_index_entry;
use hinterland_ledger::IndexChunk;
use hinterland_storage::{SnapshotWriter, StateDirectory};
use hinterland_types::*;
use rustix::process::{Resource, Rlimit, setrlimit};

#[test]
fn index_of_many_entries_is_built_with_few_file_descriptors() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), maximum: Some(128) }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let checkpoint_interval = 1.try_into().unwrap();
    let state = StateDirectory { path: directory.path().into(), checkpoint_interval };
    let entries =
        Vec::from_iter((0..1_200_000).map(|leaf_index| create_index_entry(1, leaf_index)));
    let mut writer = SnapshotWriter::create(&state, Height(1)).unwrap();
    writer
        .append_chunks(vec![IndexChunk { previous_head: Hash::ZERO, entries: entries.clone() }])
        .unwrap();
    let mut actual = Vec::new();
    writer.build_index().unwrap().visit_entries(&mut |entry| actual.push(entry));
    actual.sort_unstable_by_key(|entry| entry.location);
    assert!(actual == entries);
}
