//! Fork proofs: how a node obtains one, and what it does while it holds one.

use std::sync::Arc;

use super::epochs::{create_progress_message, finalize_other_block, start_with_blocks};
use super::harness::*;

fn find_sent_proof(node: &TestNode) -> Option<Arc<ForkProof>> {
    node.sent_messages.iter().find_map(|(_, message)| match message {
        Message::ForkProof(proof) => Some(proof.clone()),
        _ => None,
    })
}

/// Requires that `node` has sent a valid proof, answers no read, and sends nothing but the proof.
#[track_caller]
fn assert_halted(node: &mut TestNode) {
    assert!(find_sent_proof(node).expect("the node sends a proof").verify(&FIXTURE.chain));
    assert_eq!(node.get_status().find_readable_height(), None);
    node.sent_messages.clear();
    let nonce_root = Hash::ZERO;
    node.deliver_message(LEADER, Message::StatusRequest { nonce_root, high_view: View::default() });
    node.advance_time_ms(10_000);
    assert!(find_sent_proof(node).is_some(), "the node repeats the proof");
    let is_other = |message: &Message| !matches!(message, Message::ForkProof(_) | Message::Data(_));
    assert_eq!(node.count_sent(is_other), 0, "{:?}", node.sent_messages);
}

fn create_fork_proof() -> Arc<ForkProof> {
    let branches =
        [0, 1].map(|attempt| BranchProof::Finality(build_chain(1, attempt).remove(0).proof));
    ForkProof(branches).into()
}

#[test]
fn node_halts_if_another_branch_is_final_in_any_slot() {
    for (round, height, slot) in [(3, 2, 10), (100, 2, 10), (3, 5, 2), (100, 5, 2), (100, 2, 2)] {
        let mut node = start_with_blocks(3);
        node.deliver_message(PRODUCER, finalize_other_block(round, height, slot));
        assert_eq!(node.get_status().known_height, Height(3), "round {round}, slot {slot}");
        assert_halted(&mut node);
    }
}

#[test]
fn node_halts_if_the_next_final_block_has_another_parent() {
    let (mut node, other_chain) = (start_with_blocks(1), build_chain(6, 1));
    node.deliver_message(LEADER, create_progress_message(&other_chain[5].proof.certificate));
    let (peer, indexes) = node.take_sync_requests().remove(0);
    node.deliver_message(
        peer,
        Message::FinalizedBlocks(pack_blocks(&other_chain[indexes.start..])),
    );
    assert_halted(&mut node);
}

#[test]
fn proof_of_a_peer_or_of_the_store_halts_every_role() {
    let proof = create_fork_proof();
    for id in [VALIDATOR, PRODUCER, NodeId::new(Role::Leader, 1)] {
        let message = Message::ForkProof(proof.clone());
        for event in [
            Event::MessageReceived { sender: LEADER, message },
            Event::ForkProofRead(proof.clone()),
        ] {
            let mut node = TestNode::start_recovered(id);
            let actions = node.list_actions(event);
            assert!(actions.iter().any(|action| matches!(action, Action::StoreForkProof(_))));
            node.deliver_event(Event::PeerConnected(LEADER));
            assert_halted(&mut node);
        }
    }
}

#[test]
fn certificates_that_f_faulty_validators_can_cause_halt_nothing() {
    let [chain, other_chain] = [0, 1].map(|attempt| build_chain(3, attempt));
    let prove = |finalized: &FinalizedBlock| BranchProof::Finality(finalized.proof.clone());
    let certify = |round, finalized: &FinalizedBlock| {
        let data = create_vote_data(round, finalized.block.to_ref(), &create_genesis_qc());
        BranchProof::Certificate(FIXTURE.certify(data))
    };
    let mut forged = other_chain[0].proof.clone();
    forged.certificate.votes = chain[0].proof.certificate.votes.clone();
    let mut unlinked = chain[1].proof.clone();
    unlinked.headers = other_chain[1].proof.headers.clone();
    for (name, branches) in [
        ("a parent and its child", [prove(&chain[0]), prove(&chain[1])]),
        ("two certified siblings", [certify(2, &chain[0]), certify(3, &other_chain[0])]),
        ("a sibling of an earlier view", [prove(&chain[2]), certify(1, &other_chain[0])]),
        ("a forged signature", [prove(&chain[0]), BranchProof::Finality(forged)]),
        ("a header of another certificate", [prove(&chain[0]), BranchProof::Finality(unlinked)]),
    ] {
        let mut node = start_with_blocks(3);
        node.deliver_message(PRODUCER, Message::ForkProof(ForkProof(branches).into()));
        assert_eq!(node.get_status().find_readable_height(), Some(Height(3)), "{name}");
    }
}

#[test]
fn proof_under_retired_keys_halts_nothing() {
    let restored = FIXTURE.restore(FIXTURE.chain.genesis_block(), Epoch(1_000)).chain;
    let changed = FIXTURE.change_nodes(vec![NodeId::new(Role::Producer, 1)], vec![]).chain;
    for next_chain in [restored, changed] {
        // The node lags, so the proof halts it until it learns that the keys are retired.
        let mut node = TestNode::start_recovered(VALIDATOR);
        node.deliver_message(PRODUCER, Message::ForkProof(create_fork_proof()));
        assert_halted(&mut node);
        node.deliver_message(
            LEADER,
            Message::EpochProof(next_chain.start_proof().unwrap().clone()),
        );
        node.sent_messages.clear();
        node.deliver_message(PRODUCER, Message::ForkProof(create_fork_proof()));
        node.deliver_event(Event::ForkProofRead(create_fork_proof()));
        node.advance_time_ms(10_000);
        assert_eq!(find_sent_proof(&node), None);
        assert_ne!(node.count_sent(|message| matches!(message, Message::RecoveryRequest(_))), 0);
    }
}
