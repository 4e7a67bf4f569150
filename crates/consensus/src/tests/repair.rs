//! Repairing the stored blocks below the finalized height.

use super::harness::*;

/// Returns a validator that has lost its only final block, that block, and the peer that it asked.
fn start_repair() -> (TestNode, Vec<FinalizedBlock>, NodeId) {
    let (mut validator, chain) = (TestNode::start_recovered(VALIDATOR), build_chain(1, 0));
    let progress = create_progress(chain[0].proof.certificate.clone());
    validator.deliver_message(LEADER, Message::Progress(progress.into()));
    // Until then it expects the block from the data path.
    validator.advance_time_ms(500);
    validator.deliver_message(LEADER, Message::FinalizedBlocks(chain.clone()));
    let peer = report_gap(&mut validator)[0];
    (validator, chain, peer)
}

/// Returns the peers that `node` asks for height 1.
fn report_gap(node: &mut TestNode) -> Vec<NodeId> {
    node.sent_messages.clear();
    node.deliver_event(Event::BlocksMissing { heights: Height(1)..=Height(1) });
    let requests = node.sent_messages.drain(..);
    let requests = requests.filter(|(_, message)| matches!(message, Message::SyncRequest { .. }));
    requests.flat_map(|(recipients, _)| recipients).collect()
}

fn is_answer_accepted(node: &mut TestNode, sender: NodeId, blocks: &[FinalizedBlock]) -> bool {
    let message = Message::FinalizedBlocks(blocks.to_vec());
    let actions = node.list_actions(Event::MessageReceived { sender, message });
    actions.iter().any(|action| matches!(action, Action::RepairBlocks { .. }))
}

#[test]
fn repair_accepts_one_answer_and_only_from_a_peer_that_it_has_asked() {
    let (mut validator, chain, peer) = start_repair();
    for &other in FIXTURE.node_keys.keys().filter(|&&other| other != peer && other != VALIDATOR) {
        assert!(!is_answer_accepted(&mut validator, other, &chain), "{other}");
    }
    assert!(is_answer_accepted(&mut validator, peer, &chain));
    assert!(!is_answer_accepted(&mut validator, peer, &chain));
}

#[test]
fn false_answer_does_not_cancel_the_requests_to_other_peers() {
    let (mut validator, chain, _) = start_repair();
    let peers = (0..100).find_map(|_| {
        validator.advance_time_ms(10);
        Some(report_gap(&mut validator)).filter(|peers| !peers.is_empty())
    });
    let [faulty_peer, honest_peer] = peers.unwrap().try_into().unwrap();
    is_answer_accepted(&mut validator, faulty_peer, &build_chain(1, 1));
    assert!(is_answer_accepted(&mut validator, honest_peer, &chain));
}

#[test]
fn repaired_block_or_snapshot_with_too_many_proof_headers_is_refused() {
    let chain = build_chain(1_025, 0);
    let too_long = ImportError::ProofTooLong { header_count: 1_025 };
    for (header_count, expected) in [(1_024, None), (1_025, Some(too_long))] {
        let certificate = chain[header_count - 1].proof.certificate.clone();
        let headers = chain[..header_count].iter().rev().map(|f| f.block.header().clone());
        let proof = FinalityProof { certificate, headers: headers.collect() };
        let finalized = FinalizedBlock { proof, ..chain[0].clone() };
        let directory = FIXTURE.chain.genesis_directory();
        assert_eq!(verify_finalized_block(&FIXTURE.chain, directory, &finalized).err(), expected);
    }
}
