use hinterland_types::testing::{Fixture, FixtureConfig};
use tempfile::TempDir;

use super::*;

const GREATEST_HEIGHT: Height = Height(100);

/// Opens the log of a node that has loaded a snapshot at `GREATEST_HEIGHT` and retains 10 blocks.
fn open_pruner(directory: &TempDir) -> (Pruner, Store) {
    let chain = Fixture::new(&FixtureConfig { archive_count: 2, ..Default::default() }).chain;
    let node = NodeId::new(Role::Validator, 0);
    let config =
        HistoryConfig { retention_blocks: 10, ..HistoryConfig::with_all_archives(&chain, node) };
    let is_first_start = directory.path().read_dir().unwrap().next().is_none();
    let (mut store, mut contents) = Store::open(directory.path(), chain.id(), node).unwrap();
    if !is_first_start {
        (contents.least_height, contents.greatest_height) = (GREATEST_HEIGHT, GREATEST_HEIGHT);
    }
    let covered_height = Arc::new(AtomicU64::new(GREATEST_HEIGHT.0));
    let pruner =
        Pruner::new(&config, EpochRegistry::new(chain), &mut store, &contents, covered_height);
    store.raise_greatest_height(GREATEST_HEIGHT);
    (pruner.unwrap(), store)
}

/// Records a statement of height 50, and returns the pruned height.
fn record_statement(
    (pruner, store): &mut (Pruner, Store),
    archive_index: u16,
    now: Instant,
) -> Height {
    let archive = NodeId::new(Role::Archive, archive_index);
    let statement = ArchiveStatement { archive, height: Height(50), received_at: now };
    pruner.record_archived_height(store, statement, now).unwrap();
    store.create_reader().get_pruned_height()
}

#[test]
fn expired_statement_permits_no_pruning() {
    let directory = TempDir::new().unwrap();
    let mut node = open_pruner(&directory);
    let start = Instant::now();
    assert_eq!(record_statement(&mut node, 1, start), Height(0));
    assert_eq!(record_statement(&mut node, 0, start + Duration::from_secs(6)), Height(0));
    assert_eq!(record_statement(&mut node, 1, start + Duration::from_secs(8)), Height(50));
}

#[test]
fn restart_marks_as_pruned_only_blocks_that_the_archives_have_stated() {
    let directory = TempDir::new().unwrap();
    drop(open_pruner(&directory));
    let mut node = open_pruner(&directory);
    assert_eq!(node.1.create_reader().list_gaps(), [Height(1)..=GREATEST_HEIGHT]);
    let now = Instant::now();
    record_statement(&mut node, 0, now);
    record_statement(&mut node, 1, now);
    drop(node);
    assert_eq!(
        open_pruner(&directory).1.create_reader().list_gaps(),
        [Height(51)..=GREATEST_HEIGHT]
    );
}

/// An earlier release stored no pruned height.
#[test]
fn start_without_a_stored_pruned_height_continues_the_backfill() {
    let directory = TempDir::new().unwrap();
    drop(open_pruner(&directory));
    std::fs::remove_file(directory.path().join("pruned")).unwrap();
    drop(open_pruner(&directory));
    let mut node = open_pruner(&directory);
    let reader = node.1.create_reader();
    assert_eq!(reader.list_gaps(), [Height(1)..=GREATEST_HEIGHT]);
    assert!(reader.may_be_pruned(Height(90)) && !reader.may_be_pruned(Height(91)));
    let now = Instant::now();
    record_statement(&mut node, 0, now);
    record_statement(&mut node, 1, now);
    assert_eq!(reader.list_gaps(), [Height(51)..=GREATEST_HEIGHT]);
    drop(node);
    assert!(open_pruner(&directory).1.create_reader().may_be_pruned(Height(90)));
}

#[test]
fn backfill_omits_the_blocks_beyond_the_retention_once_the_disk_is_half_full() {
    let directory = TempDir::new().unwrap();
    let (pruner, _store) = open_pruner(&directory);
    let gaps = vec![Height(1)..=Height(5), Height(20)..=Height(95)];
    assert_eq!(pruner.limit_backfill(gaps.clone(), GREATEST_HEIGHT, false), gaps);
    assert_eq!(pruner.limit_backfill(gaps, GREATEST_HEIGHT, true), [Height(91)..=Height(95)]);
}
