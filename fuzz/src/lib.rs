//! The valid chain that the fuzz targets and their seeds start from.

pub mod data_path;

use std::sync::{Arc, LazyLock};

use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::{
    CompactResults, FinalizedBlock, ProducerIndex, ProvenResults, ResultTree, SessionId, Slot,
};

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);

/// The session of every batch that the fixture signs.
const SESSION: SessionId = SessionId::ZERO;

/// Three final blocks. In each, the exchange settles three trades. From the second on, it also
/// repeats a settled trade, and the first utility confirms one that stays pending.
pub static BLOCKS: LazyLock<Vec<(FinalizedBlock, Arc<ResultTree>)>> = LazyLock::new(|| {
    let mut ledger = Ledger::new(FIXTURE.chain.clone(), Arc::new(MemoryIndex::default()));
    let mut parent = FIXTURE.chain.genesis_block();
    let producer = ProducerIndex(0);
    let key = FIXTURE.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let create_block = |slot| {
        let trades = (1..4).map(|seller| FIXTURE.create_trade(&format!("t{slot}"), 0, seller));
        let mut batches = vec![FIXTURE.sign_batch(parse_name("exchange"), slot, trades.collect())];
        if slot > Slot(1) {
            for (signer, trade_id) in [("exchange", "t1"), ("utility-000", "pending")] {
                let trades = vec![FIXTURE.create_trade(trade_id, 0, 1)];
                batches.push(FIXTURE.sign_batch(parse_name(signer), slot, trades));
            }
        }
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 100 };
        let block = ledger.build_block(&template, &batches, key).unwrap();
        let tree = ledger.finalize_block(block.id()).tree;
        parent = block.to_ref();
        let results = tree.results().clone();
        let proof = FIXTURE.prove_finality(&block);
        (FinalizedBlock { block, results, proof }, tree)
    };
    (1..4).map(Slot).map(create_block).collect()
});

/// Proves the results of each utility in each of [`BLOCKS`].
pub fn iter_proven_results() -> impl Iterator<Item = ProvenResults> {
    BLOCKS.iter().flat_map(|(finalized, tree)| {
        (0..4).map(|index| tree.prove_participant(index, finalized.proof.clone()))
    })
}

/// Proves the session of each participant in each of [`BLOCKS`], with and without other results.
pub fn iter_compact_results() -> impl Iterator<Item = CompactResults> {
    BLOCKS.iter().flat_map(|(finalized, tree)| {
        (0..5).flat_map(|index| {
            [false, true].map(|is_complete| {
                tree.prove_session(index, SESSION, is_complete, finalized.proof.clone())
            })
        })
    })
}
