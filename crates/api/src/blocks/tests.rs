use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::Fixture;
use hinterland_types::{Amount, BlockResults, ClearingEntry, ClearingEvent, Slot, TransactionId};

use super::*;

#[test]
fn size_of_a_block_includes_its_clearing_entries() {
    let fixture = Fixture::default();
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let (parent, slot) = (fixture.chain.genesis_block(), Slot(1));
    let producer = fixture.chain.get_producer(slot, 0);
    let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 0 };
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let block = ledger.build_block(&template, &[], key).unwrap();
    let (tree, proof) = (ledger.finalize_block(block.id()).tree, fixture.prove_finality(&block));

    let event = ClearingEvent::Collateral { collateral: Amount(1) };
    let entry =
        ClearingEntry { transaction_id: TransactionId::ZERO, cash_change: Amount(0), event };
    let mut results = BlockResults::clone(tree.results());
    results.clearing.entries.extend((0..10_000).map(|index| (index, vec![entry.clone()])));
    let provable =
        ProvableBlock::new(FinalizedBlock { block, results: results.into(), proof }, tree);
    assert!(provable.byte_count >= 10_000 * size_of::<ClearingEntry>());
}
