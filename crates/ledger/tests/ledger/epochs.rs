//! The end of an epoch, as the ledger sees it.

use std::sync::Arc;

use hinterland_ledger::{BlockTemplate, ExecutionError, InvalidBlock, Ledger, MemoryIndex};
use hinterland_types::testing::Fixture;
use hinterland_types::*;

use crate::harness::Harness;

fn create_removal(node: &str) -> NodeChange {
    NodeChange::new(Epoch(0), vec![node.parse().unwrap()], Vec::new())
}

/// Finalizes the blocks of `slot` and the next, which schedule and activate `change`, and enters its epoch.
fn apply_change(harness: &mut Harness, slot: u64, change: &NodeChange) {
    let [schedule, activation] = harness.fixture.create_change_batches(change, Slot(slot), &[]);
    assert_eq!(harness.append_block(slot, &[schedule]).block.header().node_change, None);
    let last = harness.append_block(slot + 1, &[activation]).block;
    let proof = EpochProof::for_block(&last, &harness.fixture.prove_finality(&last).certificate);
    let chain = harness.fixture.chain.with_epoch(&Arc::new(proof.unwrap())).unwrap();
    set_chain(harness, chain.into());
}

fn set_chain(harness: &mut Harness, chain: Arc<Chain>) {
    for ledger in [&mut harness.producer, &mut harness.validator, &mut harness.follower] {
        ledger.set_chain(chain.clone());
    }
    harness.fixture.chain = chain;
}

/// Returns why a validator refuses a block of `slot` with the activation of `change`, unless it does not.
fn replay_activation(
    harness: &mut Harness,
    slot: u64,
    change: &NodeChange,
    signatures: Vec<ReadinessSignature>,
) -> Result<(), ReadinessError> {
    let action = AdminAction::ActivateChange { change: change.clone(), signatures };
    let mut signed = harness.fixture.sign_transaction(action, Slot(slot));
    signed.signatures.clear();
    let batches =
        vec![Arc::new(Batch::wrap_transaction(&signed, "operator-0".parse().unwrap(), Slot(slot)))];
    let built = harness.build_block(harness.get_view().block(), slot, &batches);
    let header =
        BlockHeader { payload_root: compute_payload_root(&batches), ..built.header().clone() };
    match harness.validator.replay_block(&harness.fixture.sign_block(header, batches)) {
        Err(ExecutionError::Invalid(InvalidBlock::NotReady(error))) => {
            assert_eq!(built.batches(), []);
            Err(error)
        }
        result => result.map_err(|error| panic!("{error}")),
    }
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
    let [[replaced, _], [schedule, activation]] = ["producer-2", "producer-1"]
        .map(|node| fixture.create_change_batches(&create_removal(node), Slot(1), &[]));
    let first =
        build_block(&mut ledger, fixture.chain.genesis_block(), 0, &[replaced, schedule]).unwrap();
    let [late_schedule, _] =
        fixture.create_change_batches(&create_removal("producer-2"), Slot(2), &[]);
    let signed =
        fixture.sign_transaction(activation.transaction().unwrap().action.clone(), Slot(2));
    let repetition = Arc::new(Batch::from_transaction(signed, Slot(2)).unwrap());
    let last =
        build_block(&mut ledger, first.to_ref(), 0, &[activation, repetition, late_schedule])
            .unwrap();
    let outcomes = &ledger.find_result_tree(last.id()).unwrap().results().transaction_outcomes;
    assert_eq!(outcomes, &[TransactionOutcome::Applied, TransactionOutcome::InvalidNodeChange]);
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
        let change = NodeChange::new(Epoch(500), removals, Vec::new());
        for (batch, slot) in
            harness.fixture.create_change_batches(&change, Slot(3), &[]).into_iter().zip(3..)
        {
            let tree = harness.append_block(slot, &[batch]).tree;
            assert_eq!(tree.results().transaction_outcomes, [TransactionOutcome::Applied]);
        }
        let (parent, producer) = (harness.get_view().block(), ProducerIndex(0));
        let template = BlockTemplate { parent, slot: Slot(5), producer, attempt: 0, size_limit: 1 };
        let key = harness.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let expected = InvalidBlock::EpochNotStarted { epoch: Epoch(501) };
        assert_eq!(harness.producer.build_block(&template, &[], key), Err(expected.into()));
    }
}

#[test]
fn a_removed_node_returns_only_with_new_keys() {
    let mut harness = Harness::default();
    let node: NodeId = "validator-3".parse().unwrap();
    apply_change(&mut harness, 1, &create_removal("validator-3"));
    let old_keys = harness.fixture.node_keys[&node].clone();
    let new_keys = NodeKeys::generate(node.role);
    let mixed_keys = NodeKeys { voting_key: old_keys.voting_key.clone(), ..new_keys.clone() };
    let additions = [old_keys, mixed_keys, new_keys].map(|keys| {
        let (address, api_url) = Default::default();
        let updates = vec![NodeUpdate { node, address, api_url, keys: keys.public_keys() }];
        AdminAction::ChangeNodes(NodeChange::new(Epoch(1), Vec::new(), updates))
    });
    let tree = harness.append_block(3, &harness.wrap_actions(3, &additions)).tree;
    let [refused, applied] = [TransactionOutcome::InvalidNodeChange, TransactionOutcome::Applied];
    assert_eq!(tree.results().transaction_outcomes, [refused, refused, applied]);
}

#[test]
fn change_before_rules_version_4_ends_the_epoch_at_once() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V3);
    let change = create_removal("producer-1");
    let batches = harness.fixture.create_change_batches(&change, Slot(0), &[]);
    let block = harness.append_block(1, &batches).block;
    assert_eq!(
        (block.batches().len(), block.header().node_change),
        (1, Some(change.compute_digest()))
    );
}

#[test]
fn activation_needs_the_added_nodes_a_quorum_and_a_producer_within_10_s() {
    let mut harness = Harness::default();
    let added = [4, 5, 6].map(|index| NodeId::new(Role::Validator, index));
    let new_keys = added.map(|node| NodeKeys::generate(node.role));
    let updates = added.iter().zip(&new_keys).map(|(&node, keys)| {
        let (address, api_url) = Default::default();
        NodeUpdate { node, address, api_url, keys: keys.public_keys() }
    });
    let change = NodeChange::new(Epoch(0), Vec::new(), updates.collect());
    let valid = harness.fixture.sign_readiness(&change, Slot(1), &new_keys);
    assert_eq!(
        replay_activation(&mut harness, 2, &change, valid.clone()),
        Err(ReadinessError::NotPending)
    );
    harness.submit_actions(1, &[AdminAction::ChangeNodes(change.clone())]);

    let select = |is_kept: &dyn Fn(NodeId) -> bool| {
        Vec::from_iter(valid.iter().filter(|s| is_kept(s.node)).copied())
    };
    let too_few =
        |role, threshold, ready_count| ReadinessError::TooFewNodes { role, threshold, ready_count };
    let outdated = ReadinessError::OutdatedSignature { node: valid[0].node, slot: Slot(1) };
    let other_change = NodeChange { removals: vec![valid[0].node], ..change.clone() };
    let future = harness.fixture.sign_readiness(&change, Slot(2), &new_keys);
    for (slot, signatures, expected) in [
        (2, select(&|node| !added.contains(&node)), Err(too_few(Role::Validator, 5, 4))),
        (2, select(&|node| node.role != Role::Producer), Err(too_few(Role::Producer, 1, 0))),
        (2, select(&|node| node != added[1]), Err(ReadinessError::MissingNode { node: added[1] })),
        (2, [&valid[..1], &valid].concat(), Err(ReadinessError::Unordered)),
        (
            2,
            harness.fixture.sign_readiness(&other_change, Slot(1), &new_keys),
            Err(ReadinessError::InvalidSignature),
        ),
        (2, future, Err(ReadinessError::OutdatedSignature { node: valid[0].node, slot: Slot(2) })),
        (22, valid.clone(), Err(outdated)),
        (21, select(&|node| node.index > 1), Ok(())),
    ] {
        assert_eq!(replay_activation(&mut harness, slot, &change, signatures), expected);
    }
}

#[test]
fn cancelled_replaced_expired_or_restored_change_does_not_activate() {
    let change = create_removal("leader-1");
    let cancellation = AdminAction::CancelChange { epoch: Epoch(0) };
    type Step<'a> = &'a dyn Fn(&mut Harness);
    let ends: [(u64, Step); 4] = [
        (3, &|harness| {
            let other_epoch = AdminAction::CancelChange { epoch: Epoch(1) };
            let outcomes = harness.submit_actions(2, &[other_epoch, cancellation.clone()]);
            assert_eq!(
                outcomes,
                [TransactionOutcome::InvalidNodeChange, TransactionOutcome::Applied]
            );
        }),
        (3, &|harness| {
            drop(harness.submit_actions(2, &[AdminAction::ChangeNodes(create_removal("leader-0"))]))
        }),
        (7_201, &|_| {}),
        (3, &|harness| {
            set_chain(harness, harness.fixture.restore(harness.get_view().block(), Epoch(9)).chain)
        }),
    ];
    for (slot, end_change) in ends {
        let mut harness = Harness::default();
        harness.append_block(1, &harness.fixture.create_change_batches(&change, Slot(1), &[])[..1]);
        let signatures = harness.fixture.sign_readiness(&change, Slot(slot - 2), &[]);
        assert_eq!(replay_activation(&mut harness, slot - 1, &change, signatures.clone()), Ok(()));
        end_change(&mut harness);
        assert_eq!(
            replay_activation(&mut harness, slot, &change, signatures),
            Err(ReadinessError::NotPending)
        );
    }
}

#[test]
fn release_needs_every_node_but_the_absent_ones_and_fixes_the_rules_until_a_restore_undoes_it() {
    let mut harness = Harness::default();
    let release = Release { rules_version: 200, protocol_version: 1 };
    let create_change = |release, absent_nodes: &[&str]| NodeChange {
        release: Some(release),
        absent_nodes: absent_nodes.iter().map(|node| node.parse().unwrap()).collect(),
        ..NodeChange::default()
    };
    let change = create_change(release, &["validator-0", "leader-0"]);
    let invalid_changes = [
        create_change(Release { rules_version: 3, ..release }, &[]),
        create_change(release, &["validator-0", "validator-1"]),
        create_change(release, &["producer-0", "producer-1", "producer-2"]),
        create_change(release, &["validator-9"]),
        NodeChange { release: Some(release), ..create_removal("leader-1") },
    ];
    let outcomes = harness.submit_actions(1, &invalid_changes.map(AdminAction::ChangeNodes));
    assert_eq!(outcomes, [TransactionOutcome::InvalidNodeChange; 5]);
    harness.submit_actions(2, &[AdminAction::ChangeNodes(change.clone())]);
    let mut signatures = harness.fixture.sign_readiness(&change, Slot(2), &[]);
    signatures.retain(|entry| !change.absent_nodes.contains(&entry.node));
    assert_eq!(replay_activation(&mut harness, 3, &change, signatures.clone()), Ok(()));
    let node = signatures.remove(0).node;
    assert_eq!(
        replay_activation(&mut harness, 3, &change, signatures),
        Err(ReadinessError::MissingNode { node })
    );

    apply_change(&mut harness, 3, &change);
    let (parent, producer) = (harness.get_view().block(), ProducerIndex(0));
    let template = BlockTemplate { parent, slot: Slot(5), producer, attempt: 0, size_limit: 1 };
    let key = harness.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let expected = InvalidBlock::UnknownRules { release };
    assert_eq!(harness.producer.build_block(&template, &[], key), Err(expected.into()));

    let later_block = BlockRef { height: parent.height.next(), slot: Slot(5), ..parent };
    assert_eq!(harness.fixture.restore(later_block, Epoch(9)).chain.release(), Some(release));
    let restored = harness.fixture.restore(parent, Epoch(9)).chain;
    set_chain(&mut harness, restored);
    assert_eq!(harness.append_block(5, &[]).view.rules_version(), RulesVersion::WITHOUT_RELEASE);
}

fn create_release_change(rules_version: u32) -> NodeChange {
    let release = Release { rules_version, protocol_version: 9 };
    NodeChange { release: Some(release), ..NodeChange::default() }
}

#[test]
fn release_of_version_4_can_follow_only_a_block_of_that_version() {
    let mut harness = Harness::default();
    let actions = [AdminAction::ChangeNodes(create_release_change(4))];
    harness.producer.set_build_version(RulesVersion::V4);
    assert_eq!(harness.submit_actions(1, &actions), [TransactionOutcome::Applied]);
    assert!(harness.get_view().find_pending_change(&harness.fixture.chain).is_some());
    harness.producer.set_build_version(RulesVersion::V5);
    assert_eq!(harness.submit_actions(2, &actions), [TransactionOutcome::InvalidNodeChange]);
    assert!(harness.get_view().find_pending_change(&harness.fixture.chain).is_none());
}

#[test]
fn release_of_version_5_starts_that_version_on_a_chain_of_version_4() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V4);
    apply_change(&mut harness, 1, &create_release_change(5));
    assert_eq!(harness.get_view().rules_version(), RulesVersion::V4);
    assert_eq!(harness.append_block(5, &[]).view.rules_version(), RulesVersion::V5);
}
