//! The end of an epoch, as the ledger sees it.

use std::sync::Arc;

use hinterland_ledger::{BlockTemplate, ExecutionError, InvalidBlock, Ledger, MemoryIndex};
use hinterland_types::testing::Fixture;
use hinterland_types::*;

use crate::harness::Harness;

fn create_removal(fixture: &Fixture, node: &str) -> Arc<Batch> {
    let removals = vec![node.parse().unwrap()];
    let change = NodeChange { epoch: Epoch(0), removals, updates: Vec::new() };
    let signed = fixture.sign_transaction(AdminAction::ChangeNodes(change), Slot(1));
    Arc::new(Batch::from_transaction(signed, Slot(5)).unwrap())
}

#[test]
fn block_applies_one_change_and_has_no_child_until_its_epoch_proof_is_known() {
    let fixture = Fixture::default();
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let build_block =
        |ledger: &mut Ledger, parent: BlockRef, producer_index, batches: &[Arc<Batch>]| {
            let slot = parent.slot.next();
            let producer = ProducerIndex(producer_index);
            let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 100 };
            let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
            ledger.build_block(&template, batches, key)
        };
    let batches = ["producer-1", "producer-2"].map(|node| create_removal(&fixture, node));
    let last = build_block(&mut ledger, fixture.chain.genesis_block(), 0, &batches).unwrap();
    assert_eq!(last.batches().len(), 2);
    let expected = InvalidBlock::EpochNotStarted { epoch: Epoch(1) };
    assert_eq!(
        build_block(&mut ledger, last.to_ref(), 0, &[]),
        Err(ExecutionError::Invalid(expected))
    );

    let proof = EpochProof::for_block(&last, &fixture.prove_finality(&last).certificate).unwrap();
    let chain = fixture.chain.with_epoch(&Arc::new(proof)).unwrap();
    assert_eq!(chain.start_block(), last.to_ref());
    ledger.set_chain(Arc::new(chain));
    let expected = InvalidBlock::UnknownProducer { producer: ProducerIndex(1) };
    assert_eq!(
        build_block(&mut ledger, last.to_ref(), 1, &[]),
        Err(ExecutionError::Invalid(expected))
    );
    assert_eq!(build_block(&mut ledger, last.to_ref(), 2, &[]).unwrap().header().epoch, Epoch(1));
}

#[test]
fn restore_continues_a_block_of_any_rules_version_in_its_next_epoch() {
    for version in [RulesVersion::V1, RulesVersion::V2, RulesVersion::V3, RulesVersion::LATEST] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(version);
        let start_block = harness.append_block(1, &[]).block.to_ref();
        harness.fixture = harness.fixture.restore(start_block, Epoch(500));
        for ledger in [&mut harness.producer, &mut harness.validator, &mut harness.follower] {
            ledger.set_chain(harness.fixture.chain.clone());
        }
        harness.producer.set_build_version(RulesVersion::LATEST);
        assert_eq!(harness.append_block(2, &[]).block.header().epoch, Epoch(500));

        let removals = vec!["producer-1".parse().unwrap()];
        let change = NodeChange { epoch: Epoch(500), removals, updates: Vec::new() };
        let outcomes = harness.submit_actions(3, &[AdminAction::ChangeNodes(change)]);
        assert_eq!(outcomes, [TransactionOutcome::Applied]);
        let (parent, producer) = (harness.get_view().block(), ProducerIndex(0));
        let template = BlockTemplate { parent, slot: Slot(4), producer, attempt: 0, size_limit: 1 };
        let key = harness.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let expected = InvalidBlock::EpochNotStarted { epoch: Epoch(501) };
        assert_eq!(harness.producer.build_block(&template, &[], key), Err(expected.into()));
    }
}

#[test]
fn a_removed_node_returns_only_with_new_keys() {
    let mut harness = Harness::default();
    let node: NodeId = "validator-3".parse().unwrap();
    let last = harness.append_block(1, &[create_removal(&harness.fixture, "validator-3")]).block;
    let proof = EpochProof::for_block(&last, &harness.fixture.prove_finality(&last).certificate);
    let chain = Arc::new(harness.fixture.chain.with_epoch(&Arc::new(proof.unwrap())).unwrap());
    for ledger in [&mut harness.producer, &mut harness.validator, &mut harness.follower] {
        ledger.set_chain(chain.clone());
    }
    let old_keys = harness.fixture.node_keys[&node].clone();
    let new_keys = NodeKeys::generate(node.role);
    let mixed_keys = NodeKeys { voting_key: old_keys.voting_key.clone(), ..new_keys.clone() };
    let additions = [old_keys, mixed_keys, new_keys].map(|keys| {
        let (address, api_url) = Default::default();
        let updates = vec![NodeUpdate { node, address, api_url, keys: keys.public_keys() }];
        AdminAction::ChangeNodes(NodeChange { epoch: Epoch(1), removals: Vec::new(), updates })
    });
    let tree = harness.append_block(2, &harness.wrap_actions(2, &additions)).tree;
    let [refused, applied] = [TransactionOutcome::InvalidNodeChange, TransactionOutcome::Applied];
    assert_eq!(tree.results().transaction_outcomes, [refused, refused, applied]);
}

/// A known defect: only an honest producer checks that the new nodes run.
#[test]
#[should_panic(expected = "the change is applied")]
fn validators_refuse_a_change_whose_quorum_needs_nodes_that_do_not_exist() {
    let updates = Vec::from_iter((4..7).map(|index| {
        let (address, api_url) = Default::default();
        let keys = NodeKeys::generate(Role::Validator).public_keys();
        NodeUpdate { node: NodeId::new(Role::Validator, index), address, api_url, keys }
    }));
    let change = NodeChange { epoch: Epoch(0), removals: Vec::new(), updates };
    let outcomes = Harness::default().submit_actions(1, &[AdminAction::ChangeNodes(change)]);
    assert_ne!(outcomes, [TransactionOutcome::Applied], "the change is applied");
}
