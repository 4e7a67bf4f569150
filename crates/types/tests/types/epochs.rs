//! Proofs that the validators of an ended epoch have signed.

use std::sync::Arc;

use hinterland_types::testing::Fixture;
use hinterland_types::*;

use crate::receipts::create_block;

#[test]
fn ended_epoch_finalizes_no_conflicting_or_later_block() {
    let fixture = Fixture::default();
    let (template, _) = create_block(&fixture);
    let prove_block = |(height, slot), node_change| {
        let (height, slot) = (Height(height), Slot(slot));
        let header = BlockHeader { height, slot, node_change, ..*template.header() };
        fixture.prove_finality(&fixture.sign_block(header, template.batches().to_vec()))
    };
    let removals = vec!["producer-1".parse().unwrap()];
    let change = NodeChange::new(Epoch(0), removals, Vec::new());
    let last = prove_block((3, 10), Some(change.compute_digest()));
    let [earlier, conflicting, later, of_later_slot, without_slot_for_child] =
        [(1, 8), (3, 10), (4, 11), (1, 20), (1, 9)].map(|block| prove_block(block, None));
    let epoch_proof = EpochProof::for_change(change, last.clone());
    let registry = EpochRegistry::new(fixture.chain.clone());
    registry.clone().add_epoch(&Arc::new(epoch_proof)).unwrap();
    let chain = registry.get_chain();
    assert_eq!((chain.epoch(), fixture.chain.epoch()), (Epoch(1), Epoch(0)));
    assert!(chain.to_genesis().find_epoch(Epoch(1)).is_none());
    assert!(!registry.advance_to(fixture.chain.clone()));

    for proof in [earlier, last] {
        assert_eq!(proof.verify(&chain), Ok(proof.header()));
    }
    for proof in [conflicting, later, of_later_slot, without_slot_for_child] {
        let expected = ProofError::AfterEpochEnd { epoch: Epoch(0), last_height: Height(3) };
        assert_eq!(proof.verify(&chain), Err(expected));
        assert_eq!(proof.verify(&fixture.chain), Ok(proof.header()));
    }
}

#[test]
fn change_cannot_give_a_node_the_keys_of_another() {
    let chain = Fixture::default().chain;
    let [owner, other] = [3, 4].map(|index| NodeId::new(Role::Validator, index));
    for (node, removals, expected) in [(owner, vec![], true), (other, vec![owner], false)] {
        let GenesisNode { address, api_url, keys } = chain.get_node(owner).unwrap().clone();
        let updates = vec![NodeUpdate { node, address, api_url, keys }];
        let change = NodeChange::new(Epoch(0), removals, updates);
        assert_eq!(chain.check_retired_keys(&change).is_ok(), expected, "{node}");
    }
}

#[test]
fn moved_node_keeps_its_new_address_until_a_later_change_sets_another() {
    let (chain, node) = (Fixture::default().chain, NodeId::new(Role::Validator, 3));
    let GenesisNode { address, api_url, keys } = chain.get_node(node).unwrap().clone();
    let update = NodeUpdate { node, address: address.clone(), api_url: api_url.clone(), keys };
    let change = NodeChange::new(Epoch(0), vec![], vec![update]);
    for (epoch, expected) in [(Epoch(1), "moved:1"), (Epoch(0), &address)] {
        let mut genesis = chain.genesis().clone();
        let moved = NodeMove { epoch, address: "moved:1".into(), api_url: api_url.clone() };
        genesis.moved_nodes.insert(node, moved);
        let nodes = Chain::from_validated(genesis, chain.id()).unwrap().apply_node_change(&change);
        assert_eq!(nodes.unwrap().get_role(Role::Validator)[3].1.address, expected);
    }
}
