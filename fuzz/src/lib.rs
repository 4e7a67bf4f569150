//! The valid chain that the fuzz targets and their seeds start from.

pub mod clearing;
pub mod data_path;
pub mod file_edits;
pub mod restore;

use std::sync::{Arc, LazyLock};

use hinterland_consensus::{HeartbeatData, SignedHeartbeat};
use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::{
    CompactResults, Epoch, FinalizedBlock, NodeId, Nonce, ProducerIndex, ProvenResults, ResultTree,
    Role, SessionId, Slot, Term,
};

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);

/// The session of every batch that the fixture signs.
const SESSION: SessionId = SessionId::ZERO;

pub fn create_ledger() -> Ledger {
    Ledger::new(FIXTURE.chain.clone(), Arc::new(MemoryIndex::default()))
}

/// Three final blocks. In each, the exchange settles three trades. From the second on, it also
/// repeats a settled trade, and the first utility confirms one that stays pending.
pub static BLOCKS: LazyLock<Vec<(FinalizedBlock, Arc<ResultTree>)>> = LazyLock::new(|| {
    let mut ledger = create_ledger();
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

/// The only heartbeat that a leader has signed.
pub static HEARTBEAT: LazyLock<SignedHeartbeat> = LazyLock::new(|| {
    let data = HeartbeatData {
        epoch: Epoch(0),
        term: Term(0),
        handback_term: Some(Term(1)),
        nonce: Nonce::ZERO,
        sent_at_ms: 1,
    };
    let key = FIXTURE.node_keys[&NodeId::new(Role::Leader, 0)].leader_key.as_ref().unwrap();
    SignedHeartbeat { data, signature: FIXTURE.chain.sign(key, &data) }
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
