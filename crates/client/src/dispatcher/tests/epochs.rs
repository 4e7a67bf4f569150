//! Changes of the node set, which another task may verify at any time.

use std::sync::Arc;

use hinterland_ledger::{BlockTemplate, Ledger};
use hinterland_types::Chain;
use hinterland_types::testing::Fixture;
use hinterland_types::*;

use super::harness::{Harness, create_ledger};

/// Returns the chain in an epoch whose only producer is the new `producer-7`.
pub fn replace_producers(fixture: &Fixture) -> Arc<Chain> {
    let removals = fixture.chain.iter_node_ids(Role::Producer).collect();
    change_nodes(fixture, &mut create_ledger(fixture), removals, NodeId::new(Role::Producer, 7))
}

/// Returns the chain in epoch 1, without `removals` and with `new_node`.
pub fn change_nodes(
    fixture: &Fixture,
    ledger: &mut Ledger,
    removals: Vec<NodeId>,
    new_node: NodeId,
) -> Arc<Chain> {
    let chain = &fixture.chain;
    let parent = ledger.get_view().block();
    let slot = parent.slot.next();
    let update = NodeUpdate {
        node: new_node,
        address: String::new(),
        api_url: String::new(),
        keys: NodeKeys::generate(new_node.role).public_keys(),
    };
    let change = NodeChange { epoch: Epoch(0), removals, updates: vec![update] };
    let signed = fixture.sign_transaction(AdminAction::ChangeNodes(change), slot);
    let batch = Arc::new(Batch::from_transaction(signed, slot).unwrap());
    let producer = chain.get_producer(slot, 0);
    let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 1 };
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let block = ledger.build_block(&template, &[batch], key).unwrap();
    let proof = EpochProof::for_block(&block, &fixture.prove_finality(&block).certificate);
    Arc::new(chain.with_epoch(&Arc::new(proof.unwrap())).unwrap())
}

#[test]
fn flushes_to_a_producer_that_was_added_after_the_last_poll() {
    let mut harness = Harness::new();
    harness.submit_trades(0..1);
    harness.epochs.advance_to(replace_producers(&harness.fixture));
    harness.run_until(1_000);
    assert_eq!(harness.list_sent(), [(909, 7, 1)]);
}
