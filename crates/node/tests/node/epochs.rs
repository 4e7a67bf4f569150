//! A node that has missed a change of the node set.

use std::sync::Arc;

use hinterland_consensus::{Action, Event, ExecutionReport, Task};
use hinterland_ledger::BlockTemplate;
use hinterland_storage::store_epochs;
use hinterland_types::{
    AdminAction, Batch, Epoch, EpochProof, NodeChange, NodeId, ProducerIndex, Role, Slot,
};

use crate::harness::{PRODUCER, TestNetwork};
use crate::scripted::{ScriptedNode, expect_event};

#[test]
fn a_removed_node_without_new_blocks_fetches_the_epoch_proof_without_a_peer() {
    let network = TestNetwork::new();
    let fixture = &network.fixture;
    let removed_node = NodeId::new(Role::Producer, 1);
    let (parent, slot) = (fixture.chain.genesis_block(), Slot(1));
    let change = NodeChange { epoch: Epoch(0), removals: vec![removed_node], updates: Vec::new() };
    let signed = fixture.sign_transaction(AdminAction::ChangeNodes(change), slot);
    let candidates = vec![Arc::new(Batch::from_transaction(signed, slot).unwrap())];
    let template =
        BlockTemplate { parent, slot, producer: ProducerIndex(0), attempt: 0, size_limit: 1 };

    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    producer.output_action(Action::Execute(Task::Build { template, candidates }));
    let block =
        expect_event!(producer, Event::Executed(ExecutionReport::Built { result, .. }) => result)
            .unwrap();
    producer.running.stop_node();
    let proof = EpochProof::for_block(&block, &fixture.prove_finality(&block).certificate);
    let expected = Arc::new(proof.unwrap());
    let config = network.create_config(PRODUCER);
    store_epochs(&config.data_directory, &fixture.chain.with_epoch(&expected).unwrap()).unwrap();
    let producer = ScriptedNode::start(&network, config);

    let removed = ScriptedNode::start(&network, network.create_config(removed_node));
    assert_eq!(expect_event!(removed, Event::EpochProofFetched(proof) => proof), expected);
    removed.running.stop_node();
    producer.running.stop_node();
}
