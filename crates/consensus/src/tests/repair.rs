//! Repairing the stored blocks below the finalized height.

use std::sync::Arc;

use super::harness::*;
use crate::history::repair::decode_verified_block;

/// Returns a validator that has lost its only final block, that block, and the peer that it asked.
fn start_repair() -> (TestNode, Vec<FinalizedBlock>, NodeId) {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let chain = build_chain(1, 0);
    let progress = create_progress(chain[0].proof.certificate.clone());
    validator.deliver_message(LEADER, Message::Progress(progress.into()));
    // Until then it expects the block from the data path.
    validator.advance_time_ms(500);
    validator.serve_blocks(&chain);
    let peer = report_gap(&mut validator)[0];
    (validator, chain, peer)
}

/// Returns the peers that `node` asks for height 1.
fn report_gap(node: &mut TestNode) -> Vec<NodeId> {
    node.deliver_event(Event::BlocksMissing { heights: Height(1)..=Height(1) });
    node.take_sync_requests().into_iter().map(|(peer, _)| peer).collect()
}

fn wait_for_request(node: &mut TestNode) -> Vec<NodeId> {
    let peers = (0..110).find_map(|_| {
        node.advance_time_ms(10);
        Some(report_gap(node)).filter(|peers| !peers.is_empty())
    });
    peers.unwrap()
}

fn is_answer_accepted(node: &mut TestNode, sender: NodeId, blocks: &[FinalizedBlock]) -> bool {
    let message = Message::FinalizedBlocks(pack_blocks(blocks));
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
fn false_answer_does_not_cancel_the_request_to_another_peer() {
    let (mut validator, chain, faulty_peer) = start_repair();
    let [honest_peer] = wait_for_request(&mut validator).try_into().unwrap();
    assert!(is_answer_accepted(&mut validator, faulty_peer, &build_chain(1, 1)));
    assert!(is_answer_accepted(&mut validator, honest_peer, &chain));
}

#[test]
fn gap_that_an_answer_has_not_filled_is_requested_from_another_peer() {
    let (mut validator, _, faulty_peer) = start_repair();
    assert!(is_answer_accepted(&mut validator, faulty_peer, &build_chain(1, 1)));
    let [peer] = wait_for_request(&mut validator).try_into().unwrap();
    assert_ne!(peer, faulty_peer);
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

#[test]
fn snapshot_download_restarts_if_one_peer_falsifies_a_chunk_that_the_others_lack() {
    let mut node = TestNode::start(VALIDATOR, |setup| setup.snapshot_threshold = Some(2));
    let finalized = build_chain(3, 0).pop().unwrap();
    let progress = create_progress(finalized.proof.certificate.clone());
    node.deliver_message(LEADER, Message::Progress(progress.into()));
    let end = ResultLocation { height: Height(4), leaf_index: 0 };
    let chunk_id = hinterland_ledger::ChunkId::Index { delivery_start: QuarterHour(0), end };
    let (mut manifest_count, mut false_count) = (0, 0);
    for _ in 0..1_000 {
        node.advance_time_ms(10);
        for (recipients, message) in std::mem::take(&mut node.sent_messages) {
            let Message::SnapshotRequest(request) = message else { continue };
            let answer = match request {
                SnapshotRequest::Manifest { .. } => {
                    manifest_count += 1;
                    let part = SnapshotPart::Manifest {
                        finalized: finalized.clone(),
                        manifest: Vec::new(),
                    };
                    Some((Arc::new(part), Ok(vec![chunk_id])))
                }
                _ if recipients == [PRODUCER] => {
                    false_count += 1;
                    let error = hinterland_ledger::SnapshotError::WrongChunk { chunk_id };
                    Some((Arc::new(SnapshotPart::Chunk(Vec::new())), Err(error.into())))
                }
                _ => None,
            };
            let (part, result) = answer.unzip();
            node.deliver_message(recipients[0], Message::Snapshot { request, part });
            result
                .into_iter()
                .for_each(|result| node.deliver_event(Event::Imported(request, result)));
        }
    }
    assert!(manifest_count > 1, "manifest_count is {manifest_count}, false_count {false_count}");
    assert!((1..=manifest_count).contains(&false_count), "false_count is {false_count}");
}

#[test]
fn repair_ends_at_a_block_with_another_parent() {
    let [chain, other_branch] = [0, 1].map(|attempt| build_chain(2, attempt));
    for (child, expected_count) in [(&chain[1], 2), (&other_branch[1], 1)] {
        let blocks = vec![child.clone(), chain[0].clone()];
        let directory = FIXTURE.chain.genesis_directory();
        let verified =
            crate::select_verified_blocks(&FIXTURE.chain, directory, &pack_blocks(&blocks));
        assert_eq!(verified.len(), expected_count);
    }
}

#[test]
fn repaired_block_is_decoded_only_after_its_proof_and_up_to_its_confirmation_count() {
    let trades = vec![FIXTURE.create_trade("repeated", 0, 1); 1_000];
    let batch = FIXTURE.sign_batch(trades[0].buyer, Slot(1), trades);
    let finalized = &build_chain(1, 0)[0];
    for (confirmation_count, expected) in [(0, "max_trade_count 0"), (1_000, "block_id")] {
        let mut synced = SyncedBlock::from(finalized);
        let packed = synced.block.as_mut().unwrap();
        packed.signed_header.header.confirmation_count = confirmation_count;
        packed.columns.clear();
        append_columns(&mut packed.columns, std::slice::from_ref(&batch));
        let directory = FIXTURE.chain.genesis_directory();
        let error = decode_verified_block(&FIXTURE.chain, directory, &synced).unwrap_err();
        assert!(error.to_string().contains(expected), "error is {error}");
    }
}
