//! Restore certificates, and validators that are rolled back.

use std::sync::Arc;

use super::epochs::{create_progress_message, end_epoch_on_other_branch, start_with_blocks};
use super::harness::*;

const NEXT_EPOCH: Epoch = Epoch(100);

fn certify_restore(start_block: BlockRef) -> Arc<EpochProof> {
    FIXTURE.certify_restore(FIXTURE.create_restore(start_block, NEXT_EPOCH))
}

fn deliver_proof(node: &mut TestNode, proof: Arc<EpochProof>) -> Vec<Action> {
    let message = Message::EpochProof(proof);
    node.list_actions(Event::MessageReceived { sender: PRODUCER, message })
}

fn has_entered_epoch(actions: &[Action]) -> bool {
    actions.iter().any(|action| matches!(action, Action::EnterEpoch(_)))
}

fn signs_status(node: &mut TestNode) -> bool {
    node.advance_time_ms(1_000);
    node.sent_messages.clear();
    let request = Message::StatusRequest { nonce_root: Hash::ZERO, high_view: View::default() };
    node.deliver_message(LEADER, request);
    node.count_sent(|message| matches!(message, Message::Status(_))) > 0
}

#[test]
fn node_follows_a_restore_that_keeps_its_final_blocks() {
    let proof = certify_restore(build_chain(3, 0)[2].block.to_ref());
    for length in [1, 3] {
        assert!(has_entered_epoch(&deliver_proof(&mut start_with_blocks(length), proof.clone())));
    }
}

#[test]
fn node_halts_at_a_restore_that_abandons_a_final_block() {
    let lower = FIXTURE.create_restore(build_chain(2, 0)[1].block.to_ref(), NEXT_EPOCH);
    let other_chain = build_chain(4, 1);
    let mut higher = FIXTURE.create_restore(other_chain[3].block.to_ref(), NEXT_EPOCH);
    higher.ancestors = vec![other_chain[2].block.to_ref()];
    for restore in [lower, higher] {
        let mut node = start_with_blocks(3);
        let actions = deliver_proof(&mut node, FIXTURE.certify_restore(restore.clone()));
        assert!(matches!(&actions[..], [Action::ReportRestore(actual)] if *actual == restore));
        assert_eq!(node.get_status().find_readable_height(), None);
    }
}

#[test]
fn restore_of_an_earlier_epoch_neither_reverts_nor_halts_a_node() {
    let chain = FIXTURE.chain.with_epoch(&end_epoch_on_other_branch(3, 5)).unwrap();
    let mut node = TestNode::start(VALIDATOR, |setup| setup.chain = chain.into());
    let actions = deliver_proof(&mut node, certify_restore(FIXTURE.chain.genesis_block()));
    assert!(!has_entered_epoch(&actions));
    node.sent_messages.clear();
    node.deliver_message(PRODUCER, Message::EpochRequest(Epoch(0)));
    assert_eq!(node.count_sent(|message| matches!(message, Message::EpochProof(_))), 1);
}

#[test]
fn restored_node_ignores_an_abandoned_epoch_and_answers_it_with_the_restore_alone() {
    let restored = FIXTURE.restore(FIXTURE.chain.genesis_block(), NEXT_EPOCH);
    let chain = restored.change_nodes(vec![LEADER], vec![]).chain;
    let mut node = TestNode::start(VALIDATOR, |setup| setup.chain = chain);
    assert!(!has_entered_epoch(&deliver_proof(&mut node, end_epoch_on_other_branch(5, 5))));
    node.sent_messages.clear();
    node.deliver_message(PRODUCER, Message::EpochRequest(Epoch(1)));
    let proofs = node.sent_messages.iter().filter_map(|(_, message)| match message {
        Message::EpochProof(proof) => Some(proof),
        _ => None,
    });
    assert_eq!(Vec::from_iter(proofs), [restored.chain.start_proof().unwrap()]);
}

#[test]
fn start_block_that_was_only_certified_becomes_final_and_its_child_is_dropped() {
    let blocks = Vec::from_iter(build_chain(3, 0).into_iter().map(|stored| stored.block));
    let chain = FIXTURE.restore(blocks[1].to_ref(), NEXT_EPOCH).chain;
    let mut node = TestNode::start(VALIDATOR, |setup| {
        (setup.chain, setup.unfinalized_blocks) = (chain.clone(), blocks.clone());
    });
    node.advance_time_ms(1_000);
    assert_eq!(node.stored_proofs.len(), 2);
    for ((proof, _), block) in node.stored_proofs.iter().zip(&blocks) {
        assert_eq!(proof.verify(&chain), Ok(block.header()));
    }
    let request = hinterland_dissemination::Item::PayloadIndex((Height(3), blocks[2].id()));
    node.deliver_message(PRODUCER, Message::Data(DataMessage::Request(request)));
    let is_index =
        |message: &Message| matches!(message, Message::Data(DataMessage::PayloadIndex(_)));
    assert_eq!(node.count_sent(is_index), 0);
}

#[test]
fn stored_finality_proof_of_a_missing_descendant_does_not_stall_a_restored_network() {
    let blocks = build_chain(2, 0);
    let mut proof = blocks[1].proof.clone();
    proof.headers.push(blocks[0].block.header().clone());
    let chain = FIXTURE.restore(blocks[0].block.to_ref(), NEXT_EPOCH).chain;
    assert_eq!(proof.verify(&chain).unwrap().height, Height(1));
    let mut node = TestNode::start(VALIDATOR, |setup| {
        (setup.chain, setup.finalized) = (chain.clone(), Some(proof));
    });
    let certificate = create_epoch_recovery_certificate(&chain, VALIDATOR, NONCE, &[1, 2, 3]);
    node.deliver_message(LEADER, Message::RecoveryCertificate(certificate.into()));
    assert_eq!(node.get_status().find_readable_height(), Some(Height(1)));
}

#[test]
fn commit_vote_of_a_restore_does_not_disturb_a_node_that_lacks_the_certificate() {
    let proof = certify_restore(build_chain(1, 0)[0].block.to_ref());
    let mut node = start_with_blocks(1);
    node.deliver_message(LEADER, create_progress_message(&proof.get_commit_certificate()));
    node.advance_time_ms(60_000);
    assert!(has_entered_epoch(&deliver_proof(&mut node, proof)));
}

#[test]
fn rolled_back_validator_signs_no_status_until_its_recovered_lock_is_durable() {
    let mut node = TestNode::start(VALIDATOR, |setup| setup.is_rolled_back = true);
    assert!(!signs_status(&mut node));
    let genesis_block = FIXTURE.chain.genesis_block();
    node.deliver_message(PRODUCER, Message::EpochProof(certify_restore(genesis_block)));
    assert!(!signs_status(&mut node));

    node.is_disk_responsive = false;
    let chain = FIXTURE.restore(genesis_block, NEXT_EPOCH).chain;
    let certificate = create_epoch_recovery_certificate(&chain, VALIDATOR, NONCE, &[1, 2]);
    node.deliver_message(LEADER, Message::RecoveryCertificate(certificate.into()));
    assert!(!signs_status(&mut node));
    node.complete_writes();
    assert!(signs_status(&mut node));
}

#[test]
fn status_of_an_archive_that_lacks_the_latest_restore_is_ignored() {
    let fixture =
        testing::Fixture::new(&testing::FixtureConfig { archive_count: 1, ..Default::default() });
    let archive = NodeId::new(Role::Archive, 0);
    let chain = fixture.restore(fixture.chain.genesis_block(), NEXT_EPOCH).chain;
    for (epoch, expected) in [(Epoch(0), false), (NEXT_EPOCH, true)] {
        let mut node = TestNode::start(VALIDATOR, |setup| setup.chain = chain.clone());
        let timestamp = chain.genesis().genesis_time_ms;
        let status = ArchiveStatus { archive, epoch, heights: Default::default(), timestamp };
        let signature = chain.sign(&fixture.node_keys[&archive].network_key, &status);
        let message = Message::ArchiveStatus(status, signature);
        let actions = node.list_actions(Event::MessageReceived { sender: PRODUCER, message });
        let is_recorded = |action: &Action| matches!(action, Action::RecordArchivedHeight { .. });
        assert_eq!(actions.iter().any(is_recorded), expected, "epoch {epoch}");
    }
}
