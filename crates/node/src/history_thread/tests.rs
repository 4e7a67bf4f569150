use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::{ProducerIndex, Role, Slot};
use tempfile::TempDir;

use hinterland_types::FinalizedBlock;

use super::*;

const NODE: NodeId = NodeId::new(Role::Validator, 0);

/// Opens the log of a node that retains 10 blocks. It stores the block of a snapshot at height 100.
fn open_store(directory: &TempDir) -> Store {
    let fixture = Fixture::new(&FixtureConfig { archive_count: 2, ..Default::default() });
    let (chain, producer) = (&fixture.chain, ProducerIndex(0));
    let (mut store, _) = Store::open(directory.path(), chain.id(), NODE).unwrap();
    let archives = Some(chain.iter_node_ids(Role::Archive).collect());
    restore_pruned_height(&mut store, &Retention { block_count: 10, archives }, chain).unwrap();
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let mut ledger = Ledger::new(chain.clone(), Arc::new(MemoryIndex::default()));
    for slot in (1..=100).map(Slot) {
        let parent = ledger.get_view().block();
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 1 };
        let block = ledger.build_block(&template, &[], key).unwrap();
        let results = ledger.finalize_block(block.id()).tree.results().clone();
        if slot == Slot(100) {
            let finalized =
                FinalizedBlock { proof: fixture.prove_finality(&block), block, results };
            store.append_finalized(&finalized).and_then(|()| store.sync()).unwrap();
        }
    }
    store
}

#[test]
fn restart_marks_as_pruned_only_blocks_that_the_archives_have_stated() {
    let directory = TempDir::new().unwrap();
    drop(open_store(&directory));
    let mut store = open_store(&directory);
    assert_eq!(store.create_reader().list_gaps(), [Height(1)..=Height(99)]);
    store.prune_segment(Height(50)).unwrap();
    drop(store);
    assert_eq!(open_store(&directory).create_reader().list_gaps(), [Height(51)..=Height(99)]);
}

/// An earlier release stored no pruned height.
#[test]
fn start_without_a_stored_pruned_height_continues_the_backfill() {
    let directory = TempDir::new().unwrap();
    drop(open_store(&directory));
    std::fs::remove_file(directory.path().join("pruned")).unwrap();
    drop(open_store(&directory));
    let mut store = open_store(&directory);
    let blocks = store.create_reader().get_block_map();
    assert_eq!(blocks.list_gaps(), [Height(1)..=Height(99)]);
    assert!(blocks.may_be_pruned(Height(90)) && !blocks.may_be_pruned(Height(91)));
    store.prune_segment(Height(50)).unwrap();
    assert_eq!(store.create_reader().list_gaps(), [Height(51)..=Height(99)]);
    drop(store);
    assert!(open_store(&directory).create_reader().get_block_map().may_be_pruned(Height(90)));
}
