//! Changes of the node set, which another task may verify at any time.

use std::sync::Arc;

use hinterland_ledger::BlockTemplate;
use hinterland_types::testing::Fixture;
use hinterland_types::*;

use super::harness::{Harness, create_ledger};

/// Adds the proof of an epoch whose only producer is the new `producer-7`.
pub fn replace_producers(fixture: &Fixture) {
    let (chain, slot) = (&fixture.chain, Slot(1));
    let update = NodeUpdate {
        node: NodeId::new(Role::Producer, 7),
        address: String::new(),
        api_url: String::new(),
        keys: NodeKeys::generate(Role::Producer).public_keys(),
    };
    let removals = chain.iter_node_ids(Role::Producer).collect();
    let change = NodeChange { epoch: Epoch(0), removals, updates: vec![update] };
    let signed = fixture.sign_transaction(AdminAction::ChangeNodes(change), slot);
    let batch = Arc::new(Batch::from_transaction(signed, slot).unwrap());
    let (parent, producer) = (chain.genesis_block(), chain.get_producer(slot, 0));
    let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 1 };
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let block = create_ledger(fixture).build_block(&template, &[batch], key).unwrap();
    let proof = EpochProof::for_block(&block, &fixture.prove_finality(&block).certificate);
    chain.add_epoch(&Arc::new(proof.unwrap())).unwrap();
}

#[test]
fn flushes_to_a_producer_that_was_added_after_the_last_poll() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    replace_producers(&harness.fixture);
    harness.run_until(1_000);
    assert_eq!(harness.list_sent(), [(909, 7, 1)]);
}
