//! Fetching, executing and finalizing blocks.

use std::sync::Arc;

use super::harness::*;

#[test]
fn conflicting_block_of_another_epoch_does_not_block_the_proposed_one() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let block = build_block(0);
    let conflicting =
        FIXTURE.sign_block(BlockHeader { epoch: Epoch(1), ..block.header().clone() }, vec![]);
    validator.deliver_message(PRODUCER, Message::Block(conflicting));
    validator.deliver_message(LEADER, create_proposal(1, block.to_ref(), &create_genesis_qc()));
    validator.deliver_message(LEADER, Message::Block(block));
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Vote(_))), 1);
}

#[test]
fn proposed_block_is_admitted_although_its_producer_has_used_its_quota() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let block = build_block(0);
    for attempt in 1..10 {
        validator.deliver_message(PRODUCER, Message::Block(build_block(attempt)));
    }
    validator.deliver_message(LEADER, create_proposal(1, block.to_ref(), &create_genesis_qc()));
    validator.deliver_message(LEADER, Message::Block(block));
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Vote(_))), 1);
}

/// After a power loss on every machine, a lock can prove blocks final that no node has published.
#[test]
fn stored_final_blocks_are_replayed_if_no_peer_serves_them() {
    let chain = build_chain(3, 0);
    let mut validator = TestNode::start(VALIDATOR, |setup| {
        setup.safety_record.as_mut().unwrap().locked_qc = chain[2].proof.certificate.clone();
        setup.unfinalized_blocks = chain.iter().map(|stored| stored.block.clone()).collect();
    });
    for _ in 0..50 {
        validator.advance_time_ms(10);
        for peer in FIXTURE.node_keys.keys().filter(|&&peer| peer != VALIDATOR) {
            validator.deliver_message(*peer, Message::FinalizedBlocks(Vec::new()));
        }
    }
    assert_eq!(validator.get_status().finalized_height, Height(3));
}

#[test]
fn only_a_final_block_makes_a_producer_refuse_a_batch_as_expired() {
    let mut producer = TestNode::start_recovered(PRODUCER);
    let final_block = &build_chain(1, 0)[0];
    let progress = create_progress(final_block.proof.certificate.clone());
    producer.deliver_message(LEADER, Message::Progress(progress.into()));
    assert_eq!(producer.get_current_slot(), Slot(3));
    let mut submit_batch = |expiry_slot| {
        let trades = vec![FIXTURE.create_trade("t", 0, 1)];
        producer.submit_batch(FIXTURE.sign_batch(trades[0].buyer, Slot(expiry_slot), trades))
    };
    assert_eq!(submit_batch(2), Ok(()));
    assert_eq!(
        submit_batch(1),
        Err(BatchError::Expired { expiry_slot: Slot(1), slot: Slot(2) }.into())
    );
    assert!(matches!(
        submit_batch(124),
        Err(SubmissionError::Invalid(BatchError::ExpiryTooLate { .. }))
    ));
}

/// The leader's signature does not cover `justify`.
#[test]
fn copy_of_a_proposal_from_another_peer_does_not_displace_the_leaders() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let block = build_block(0);
    let justify = FIXTURE.certify(create_vote_data(1, block.to_ref(), &create_genesis_qc()));
    let message = create_proposal(2, block.to_ref(), &justify);
    let Message::Proposal(proposal) = &message else { unreachable!() };
    let altered = Proposal { justify: create_genesis_qc(), ..Proposal::clone(proposal) };
    validator.deliver_message(PRODUCER, Message::Block(block));
    validator.deliver_message(PRODUCER, Message::Proposal(altered.into()));
    validator.deliver_message(LEADER, message);
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Vote(_))), 1);
}

/// Returns the rounds and blocks of the votes that `validator` has sent.
fn list_votes(validator: &TestNode) -> Vec<(u64, BlockRef)> {
    let find_vote = |(_, message): &(_, Message)| match message {
        Message::Vote(vote) => Some((vote.data.view.round.0, vote.data.block)),
        _ => None,
    };
    validator.sent_messages.iter().filter_map(find_vote).collect()
}

#[test]
fn only_a_proposal_that_is_sent_ahead_has_an_implicit_commit_round() {
    let block = build_block(0);
    let justify = create_genesis_qc();
    let assignment = Proposal::create_assignment(justify.block(), ProducerIndex(0), Slot(1));
    let qc = FIXTURE.certify(create_vote_data(1, block.to_ref(), &justify));
    for (proposed, expected_rounds) in [(assignment, &[1, 2][..]), (block.to_ref(), &[1])] {
        let mut validator = TestNode::start_recovered(VALIDATOR);
        validator.deliver_message(LEADER, create_proposal(1, proposed, &justify));
        validator.deliver_message(PRODUCER, Message::Block(block.clone()));
        validator.deliver_message(PRODUCER, Message::Progress(create_progress(qc.clone()).into()));
        let expected = expected_rounds.iter().map(|&round| (round, block.to_ref()));
        assert_eq!(list_votes(&validator), Vec::from_iter(expected));
    }
}

#[test]
fn assignment_gets_a_vote_only_for_a_block_of_its_producer_and_slot() {
    let justify = create_genesis_qc();
    for (producer, slot, expected) in [(0, 1, 1), (1, 1, 0), (0, 2, 0)] {
        let mut validator = TestNode::start_recovered(VALIDATOR);
        let block =
            Proposal::create_assignment(justify.block(), ProducerIndex(producer), Slot(slot));
        validator.deliver_message(LEADER, create_proposal(1, block, &justify));
        for attempt in 0..2 {
            validator.deliver_message(PRODUCER, Message::Block(build_block(attempt)));
        }
        assert_eq!(list_votes(&validator).len(), expected, "producer {producer}, slot {slot}");
    }
}

#[test]
fn validator_votes_for_no_block_more_than_two_above_its_final_height() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let mut justify = create_genesis_qc();
    for (round, FinalizedBlock { block, .. }) in (2..).step_by(2).zip(build_chain(3, 0)) {
        validator.deliver_message(PRODUCER, Message::Block(block.clone()));
        validator.deliver_message(LEADER, create_proposal(round, block.to_ref(), &justify));
        justify = FIXTURE.certify(create_vote_data(round, block.to_ref(), &justify));
    }
    let heights = list_votes(&validator).into_iter().map(|(_, block)| block.height.0);
    assert_eq!(Vec::from_iter(heights), [1, 2]);
}

#[test]
fn fetched_block_is_applied_in_the_background_only_while_the_chain_advances() {
    for (stall_ms, expected) in [(0, true), (1_100, false)] {
        let chain = build_chain(5, 1);
        let mut validator = TestNode::start_recovered(VALIDATOR);
        let progress = create_progress(chain[4].proof.certificate.clone());
        validator.deliver_message(LEADER, Message::Progress(progress.into()));
        validator.advance_time_ms(stall_ms);
        let (sender, _) = validator.take_sync_requests().pop().unwrap();
        let message = Message::FinalizedBlocks(pack_blocks(&chain[..1]));
        let actions = validator.list_actions(Event::MessageReceived { sender, message });
        let is_background = actions.iter().find_map(|action| match action {
            Action::Execute(task @ Task::Apply { .. }) => Some(task.is_background()),
            _ => None,
        });
        assert_eq!(is_background, Some(expected), "stall_ms is {stall_ms}");
    }
}

#[test]
fn block_whose_columns_are_false_or_absent_is_fetched_from_another_peer() {
    let chain = build_chain(5, 0);
    let corrupt_columns =
        |block: &mut Option<PackedBlock>| block.as_mut().unwrap().columns = vec![0xff; 9];
    for corrupt_block in [corrupt_columns, |block: &mut Option<PackedBlock>| *block = None] {
        let mut validator = TestNode::start_recovered(VALIDATOR);
        let progress = create_progress(chain[4].proof.certificate.clone());
        validator.deliver_message(LEADER, Message::Progress(progress.into()));
        let (faulty_peer, _) = validator.take_sync_requests().remove(0);
        let mut synced = SyncedBlock::from(&chain[0]);
        corrupt_block(&mut synced.block);
        validator.deliver_message(faulty_peer, Message::FinalizedBlocks(vec![synced.into()]));
        assert_eq!(validator.get_status().finalized_height, Height(0));
        let requests = validator.take_sync_requests();
        let (peer, _) = requests.iter().find(|(_, indexes)| indexes.start == 0).unwrap();
        assert_ne!(*peer, faulty_peer);
        validator.deliver_message(*peer, Message::FinalizedBlocks(pack_blocks(&chain[..1])));
        assert_eq!(validator.get_status().finalized_height, Height(1));
    }
}

#[test]
fn blocked_disk_limits_the_large_blocks_of_a_producer_which_then_catches_up() {
    let create_batches = |slot: Slot| {
        let create_batch = |index| {
            let trades = vec![FIXTURE.create_trade(&format!("{slot}-{index}"), 0, 1); 1_000];
            FIXTURE.sign_batch(trades[0].buyer, slot, trades)
        };
        (0..60).map(create_batch).collect()
    };
    let chain = build_chain_of_batches(30, 0, create_batches);
    let mut producer = TestNode::start_recovered(ProducerIndex(1).into());
    producer.is_disk_responsive = false;
    for FinalizedBlock { block, proof, .. } in &chain {
        while producer.get_current_slot() < block.header().slot {
            producer.advance_time_ms(500);
        }
        producer.deliver_message(PRODUCER, Message::Block(block.clone()));
        let progress = create_progress(proof.certificate.clone());
        producer.deliver_message(LEADER, Message::Progress(progress.into()));
    }
    // The first two blocks are smaller.
    assert_eq!(producer.stored_proofs.len(), 10);
    producer.sent_messages.clear();
    let is_held = |finalized: &&FinalizedBlock| Arc::strong_count(&finalized.block) > 1;
    let held_count = chain[10..].iter().filter(is_held).count();
    assert!(held_count <= 12, "held_count is {held_count}");

    producer.complete_writes();
    for _ in 0..20 {
        producer.advance_time_ms(100);
        producer.serve_blocks(&chain);
    }
    assert_eq!(producer.get_status().finalized_height, Height(30));
}
