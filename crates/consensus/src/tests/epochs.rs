//! Proofs that contradict a node's final blocks, and what a former node may obtain.

use std::sync::Arc;

use hinterland_dissemination::Item;

use super::harness::*;

pub fn create_progress_message(qc: &QuorumCertificate) -> Message {
    Message::Progress(create_progress(qc.clone()).into())
}

/// Returns a node that has finalized the blocks of `build_chain(length, 0)`.
pub fn start_with_blocks(length: u64) -> TestNode {
    let chain = build_chain(length, 0);
    let mut node = TestNode::start_recovered(VALIDATOR);
    node.deliver_message(LEADER, create_progress_message(&chain.last().unwrap().proof.certificate));
    node.advance_time_ms(1_000);
    node.serve_blocks(&chain);
    assert_eq!(node.get_status().find_readable_height(), Some(Height(length)));
    node
}

#[track_caller]
fn assert_halts(mut node: TestNode, sender: NodeId, message: Message, expected: (Epoch, Height)) {
    let actions = node.list_actions(Event::MessageReceived { sender, message });
    let [Action::ReportFork { chain, height }] = &actions[..] else { panic!("{actions:?}") };
    assert_eq!((chain.epoch(), *height), expected);
    assert_eq!(node.get_status().find_readable_height(), None);
    assert!(node.list_actions(Event::PeerConnected(PRODUCER)).is_empty());
}

#[test]
fn node_halts_if_its_epoch_ended_before_or_beside_its_final_block() {
    let next = FIXTURE.change_nodes(vec![LEADER], vec![]).chain;
    for length in [1, 3] {
        let message = Message::EpochProof(next.start_proof().unwrap().clone());
        assert_halts(start_with_blocks(length), PRODUCER, message, (Epoch(1), Height(length)));
    }
}

/// Returns a proof that epoch 0 ended on another branch, at `height` and `slot`.
pub fn end_epoch_on_other_branch(height: u64, slot: u64) -> Arc<EpochProof> {
    let change = NodeChange::new(Epoch(0), vec![LEADER], vec![]);
    let header = BlockHeader {
        height: Height(height),
        slot: Slot(slot),
        node_change: Some(change.compute_digest()),
        ..build_chain(1, 0)[0].block.header().clone()
    };
    let finality_proof = FIXTURE.prove_finality(&FIXTURE.sign_block(header, vec![]));
    Arc::new(EpochProof::for_change(change, finality_proof))
}

#[test]
fn node_halts_if_its_epoch_ended_at_a_greater_height_in_an_earlier_slot() {
    let mut node = TestNode::start(VALIDATOR, |_| {});
    node.deliver_message(LEADER, finalize_other_block(3, 2, 10));
    let message = Message::EpochProof(end_epoch_on_other_branch(5, 5));
    assert_halts(node, PRODUCER, message, (Epoch(1), Height(2)));
}

/// Returns a certificate of `round` that finalizes a block of another branch.
pub fn finalize_other_block(round: u64, height: u64, slot: u64) -> Message {
    let block = BlockRef { height: Height(height), slot: Slot(slot), id: BlockId::ZERO };
    let justify = FIXTURE.certify(create_vote_data(round - 1, block, &create_genesis_qc()));
    create_progress_message(&FIXTURE.certify(create_vote_data(round, block, &justify)))
}

#[test]
fn former_node_obtains_no_later_block_or_snapshot() {
    let (former, member) = (NodeId::new(Role::Producer, 1), NodeId::new(Role::Validator, 1));
    let fixture = FIXTURE.change_nodes(vec![former], vec![]);
    let block = build_chain(2, 0).remove(1).block;
    let header = BlockHeader { epoch: Epoch(1), slot: Slot(3), ..block.header().clone() };
    let block = fixture.sign_block(header, vec![]);
    let key = (Height(2), block.id());
    for request in [
        Message::Data(DataMessage::Request(Item::PayloadIndex(key))),
        Message::Data(DataMessage::Request(Item::Batches(key, vec![0]))),
        Message::SyncRequest {
            first_height: Height(2),
            max_count: 1,
            kind: crate::SyncKind::Ascending,
        },
        Message::SnapshotRequest(SnapshotRequest::Manifest { min_height: Height(0) }),
    ] {
        for sender in [former, member] {
            let mut node =
                TestNode::start(VALIDATOR, |setup| setup.chain = Arc::clone(&fixture.chain));
            node.deliver_message(PRODUCER, Message::Block(block.clone()));
            node.sent_messages.clear();
            node.deliver_message(sender, request.clone());
            let is_answered =
                node.sent_messages.iter().any(|(recipients, _)| recipients.contains(&sender));
            assert_eq!(is_answered, sender == member, "{request:?}");
        }
    }
}

/// A limit of the threat model: a quorum of retired keys signs the block. A finality proof lacks the
/// headers between its block and the end of its epoch.
#[test]
#[should_panic(expected = "a block of another branch verifies")]
fn block_of_another_branch_does_not_verify_below_the_end_of_its_epoch() {
    let chain = FIXTURE.chain.with_epoch(&end_epoch_on_other_branch(3, 10)).unwrap();
    assert!(
        build_chain(1, 1)[0].proof.verify(&chain).is_err(),
        "a block of another branch verifies"
    );
}

/// The heights and slots of the two branches do not exclude each other.
#[test]
fn abandoned_block_does_not_verify_below_the_start_block_of_a_restore() {
    let other_branch = build_chain(3, 10);
    let mut restore = FIXTURE.create_restore(other_branch[2].block.to_ref(), Epoch(1_000));
    restore.ancestors = vec![other_branch[0].block.to_ref(), other_branch[1].block.to_ref()];
    let chain = FIXTURE.chain.with_epoch(&FIXTURE.certify_restore(restore)).unwrap();
    let abandoned = &build_chain(1, 0)[0];
    assert!(!chain.start_block().excludes_block(abandoned.block.to_ref()));
    assert!(matches!(abandoned.proof.verify(&chain), Err(ProofError::Abandoned { .. })));
    other_branch[0].proof.verify(&chain).unwrap();
}
