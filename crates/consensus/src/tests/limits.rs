//! A faulty peer or an unresponsive disk causes bounded memory, work and writes.

use std::sync::Arc;

use super::harness::*;

/// The memory of about 200 empty blocks.
const MAX_GROWTH_BYTES: i64 = 100_000;

#[track_caller]
fn assert_bounded_memory(node: &mut TestNode, mut run_step: impl FnMut(&mut TestNode, u64)) {
    let run_steps = || {
        for index in 0..1_000 {
            run_step(node, index);
            node.sent_messages.clear();
        }
    };
    let growth_bytes = allocation_counter::measure(run_steps).bytes_current;
    assert!(growth_bytes < MAX_GROWTH_BYTES, "memory grew by {growth_bytes} bytes");
}

/// Returns a signed, invalid child of `parent`.
fn sign_child(parent: &Block, slot: Slot) -> Arc<Block> {
    let height = parent.header().height.next();
    let parent_id = parent.id();
    FIXTURE.sign_block(BlockHeader { height, slot, parent_id, ..parent.header().clone() }, vec![])
}

/// Returns a block at a height that finalization does not reach.
fn sign_distant_block() -> Arc<Block> {
    let header = BlockHeader { height: Height(1 << 40), ..build_block(0).header().clone() };
    FIXTURE.sign_block(header, vec![])
}

#[test]
fn chain_that_a_producer_extends_in_every_slot_is_evicted() {
    let mut tip = sign_distant_block();
    assert_bounded_memory(&mut TestNode::start_recovered(VALIDATOR), |validator, _| {
        tip = sign_child(&tip, validator.get_current_slot());
        validator.deliver_message(PRODUCER, Message::Block(tip.clone()));
        validator.advance_time_ms(500);
    });
}

#[test]
fn uncertified_ancestors_of_a_proposed_block_are_not_requested() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let block = sign_child(&sign_distant_block(), Slot(3));
    validator.deliver_message(LEADER, create_proposal(1, block.to_ref(), &create_genesis_qc()));
    validator.deliver_message(LEADER, Message::Block(block));
    validator.advance_time_ms(100);
    assert_eq!(
        validator.count_sent(|message| matches!(message, Message::Data(DataMessage::Request(_)))),
        0
    );
}

#[test]
fn block_that_fails_replay_is_released_once_its_height_is_final() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let chain = build_chain(1, 0);
    // The first one stays as evidence.
    let invalid_blocks = [1, 2].map(|attempt| {
        let header =
            BlockHeader { attempt, state_root: Hash::ZERO, ..chain[0].block.header().clone() };
        let block = FIXTURE.sign_block(header, vec![]);
        let proposal = create_proposal(attempt.into(), block.to_ref(), &create_genesis_qc());
        validator.deliver_message(LEADER, proposal);
        validator.deliver_message(LEADER, Message::Block(block.clone()));
        Arc::downgrade(&block)
    });
    assert!(invalid_blocks[1].strong_count() > 0);
    let progress = create_progress(chain[0].proof.certificate.clone());
    validator.deliver_message(LEADER, Message::Progress(progress.into()));
    validator.deliver_message(PRODUCER, Message::Block(chain[0].block.clone()));
    assert_eq!(validator.get_status().finalized_height, Height(1));
    assert_eq!(invalid_blocks[1].strong_count(), 0);
}

#[test]
fn blocks_of_superseded_proposals_are_evicted() {
    let mut tip = sign_distant_block();
    assert_bounded_memory(&mut TestNode::start_recovered(VALIDATOR), |validator, index| {
        tip = sign_child(&tip, Slot(3));
        let proposal = create_proposal(index + 1, tip.to_ref(), &create_genesis_qc());
        validator.deliver_message(LEADER, proposal);
        validator.deliver_message(LEADER, Message::Block(tip.clone()));
    });
}

#[test]
fn uncertified_chain_that_a_leader_makes_a_producer_build_is_evicted() {
    let mut parent = FIXTURE.chain.genesis_block();
    assert_bounded_memory(&mut TestNode::start_recovered(PRODUCER), |producer, _| {
        producer.advance_time_ms(500);
        let slot = producer.get_current_slot();
        let request = BuildRequest { term: Term(0), slot, parent, is_overdue: false };
        producer.deliver_message(LEADER, Message::BuildRequest(request));
        for (_, message) in &producer.sent_messages {
            if let Some(header) = message.find_block_header() {
                parent = BlockRef { height: header.height, slot, id: header.compute_id() };
            }
        }
    });
    assert!(parent.height > Height(1), "the producer must have extended its own block");
}

#[test]
fn builds_that_a_leader_requests_during_a_stall_are_released() {
    let parent = FIXTURE.chain.genesis_block();
    let request_build = |producer: &mut TestNode, _| {
        producer.advance_time_ms(500);
        let slot = producer.get_current_slot();
        let request = BuildRequest { term: Term(0), slot, parent, is_overdue: false };
        producer.deliver_message(LEADER, Message::BuildRequest(request));
    };
    let mut producer = TestNode::start_recovered(PRODUCER);
    // The producer holds its executed blocks for twice `max_block_age`.
    (0..20).for_each(|index| request_build(&mut producer, index));
    assert_bounded_memory(&mut producer, request_build);
}

#[test]
fn flood_of_proposals_causes_one_pending_write() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let justify = create_genesis_qc();
    validator.is_disk_responsive = false;
    for round in 1..=50 {
        validator.deliver_message(LEADER, create_proposal(round, justify.block(), &justify));
    }
    assert_eq!(validator.pending_writes.len(), 1);
    validator.complete_writes();
    let is_last_vote =
        |m: &Message| matches!(m, Message::Vote(v) if v.data.view == create_view(50));
    assert_eq!(validator.count_sent(is_last_vote), 1);
}

#[test]
fn catch_up_waits_for_the_disk() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let chain = build_chain(100, 0);
    validator.is_disk_responsive = false;
    let progress = create_progress(chain[99].proof.certificate.clone());
    validator.deliver_message(LEADER, Message::Progress(progress.into()));
    validator.serve_blocks(&chain);
    assert_eq!(validator.pending_writes.len(), 64);
    validator.complete_writes();
    assert_eq!(validator.get_status().finalized_height, Height(100));
}

#[test]
fn flood_of_status_requests_gets_one_signature_per_sender_and_interval() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    for index in 0..100u8 {
        let (nonce_root, high_view) = (Hash([index; 32]), View::default());
        for sender in [PRODUCER, LEADER] {
            validator.deliver_message(sender, Message::StatusRequest { nonce_root, high_view });
        }
        validator.advance_time_ms(1);
    }
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Status(_))), 4);
}

/// Any leader can sign proposals for its own future terms, each with another old certificate.
#[test]
fn proposal_that_does_not_prove_its_future_term_costs_no_certificate_verification() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let block = build_block(0);
    let justify = FIXTURE.prove_finality(&block).certificate;
    let view = View { term: Term(1), round: Round(1) };
    let data = VoteData { view, ..create_vote_data(1, block.to_ref(), &justify) };
    let leader = FIXTURE.chain.get_leader(view.term);
    let key = FIXTURE.node_keys[&leader].leader_key.as_ref().unwrap();
    let signed = SignedProposal::sign(&FIXTURE.chain, key, data);
    let proposal = Proposal { signed, justify };
    validator.deliver_message(leader, Message::Proposal(proposal.into()));
    assert_eq!(validator.get_status().known_height, Height(0));
}

#[test]
fn node_with_an_unresponsive_disk_does_not_hold_every_final_block() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let chain = build_chain(400, 0);
    validator.is_disk_responsive = false;
    for FinalizedBlock { block, proof, .. } in &chain {
        validator.deliver_message(PRODUCER, Message::Block(block.clone()));
        let progress = create_progress(proof.certificate.clone());
        validator.deliver_message(LEADER, Message::Progress(progress.into()));
        validator.advance_time_ms(500);
    }
    let held_count = chain.iter().filter(|sent| Arc::strong_count(&sent.block) > 1).count();
    assert!(held_count < 50, "held_count is {held_count}");
}

#[test]
fn finality_proof_with_too_many_headers_is_not_stored() {
    let chain = build_chain(1_025, 0);
    for (header_count, expected) in [(1_024, Height(1)), (1_025, Height(0))] {
        let mut validator = TestNode::start_recovered(VALIDATOR);
        let certificate = chain[header_count - 1].proof.certificate.clone();
        let progress = create_progress(certificate.clone());
        validator.deliver_message(LEADER, Message::Progress(progress.into()));
        let headers = chain[..header_count].iter().rev().map(|f| f.block.header().clone());
        let proof = FinalityProof { certificate, headers: headers.collect() };
        let (peer, _) = validator.take_sync_requests().remove(0);
        let response = pack_blocks(&[FinalizedBlock { proof, ..chain[0].clone() }]);
        validator.deliver_message(peer, Message::FinalizedBlocks(response));
        assert_eq!(validator.get_status().finalized_height, expected);
    }
}

/// An outcome takes 1 byte in a frame and 16 in memory. The buffer for the encoded ones grows by doubling.
#[test]
fn outcomes_without_confirmations_do_not_inflate_a_decoded_frame() {
    let block = build_block(0);
    let proof = FIXTURE.prove_finality(&block);
    for (block_count, outcome_count) in [(1, 4_000_000), (200, 20_000)] {
        let results = Arc::new(FIXTURE.create_results(vec![Outcome::Settled; outcome_count]));
        let finalized = FinalizedBlock { block: block.clone(), results, proof: proof.clone() };
        let frame = encode(&Message::FinalizedBlocks(pack_blocks(&vec![finalized; block_count])));
        let parse_frame = || match borsh::from_slice(&frame) {
            Ok(Message::FinalizedBlocks(blocks)) => blocks,
            _ => panic!("the frame does not decode"),
        };
        let peak_bytes = allocation_counter::measure(|| drop(parse_frame())).bytes_max;
        assert!(peak_bytes < 2 * frame.len() as u64, "{} bytes took {peak_bytes}", frame.len());
        let blocks = parse_frame();
        let decode_blocks = || drop(Vec::from_iter(blocks.iter().map(|b| b.decode(None))));
        let peak_bytes = allocation_counter::measure(decode_blocks).bytes_max;
        assert!(peak_bytes < frame.len() as u64, "{} bytes took {peak_bytes}", frame.len());
    }
}

#[test]
fn node_fetches_a_block_whose_own_proof_would_have_too_many_headers() {
    let chain = build_chain(1_025, 0);
    let mut node = TestNode::start(VALIDATOR, |setup| {
        setup.unfinalized_blocks = chain.iter().map(|finalized| finalized.block.clone()).collect();
    });
    let progress = create_progress(chain[1_024].proof.certificate.clone());
    node.deliver_message(LEADER, Message::Progress(progress.into()));
    node.advance_time_ms(300);
    assert_eq!(node.get_status().finalized_height, Height(0));
    node.serve_blocks(&chain);
    assert_eq!(node.get_status().finalized_height, Height(1_025));
}
