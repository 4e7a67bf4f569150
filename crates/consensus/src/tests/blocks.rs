//! Fetching, executing and finalizing blocks.

use super::harness::*;

#[test]
fn rival_block_of_another_epoch_does_not_block_the_proposed_one() {
    let (mut validator, block) = (TestNode::start_recovered(VALIDATOR), build_block(0));
    let rival =
        FIXTURE.sign_block(BlockHeader { epoch: Epoch(1), ..block.header().clone() }, vec![]);
    validator.deliver_message(PRODUCER, Message::Block(rival));
    validator.deliver_message(LEADER, create_proposal(1, block.to_ref(), &create_genesis_qc()));
    validator.deliver_message(LEADER, Message::Block(block));
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Vote(_))), 1);
}

#[test]
fn proposed_block_is_admitted_although_its_producer_has_used_its_quota() {
    let (mut validator, block) = (TestNode::start_recovered(VALIDATOR), build_block(0));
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
    let (mut producer, final_block) = (TestNode::start_recovered(PRODUCER), &build_chain(1, 0)[0]);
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
    let (mut validator, block) = (TestNode::start_recovered(VALIDATOR), build_block(0));
    let justify = FIXTURE.certify(create_vote_data(1, block.to_ref(), &create_genesis_qc()));
    let message = create_proposal(2, block.to_ref(), &justify);
    let Message::Proposal(proposal) = &message else { unreachable!() };
    let altered = Proposal { justify: create_genesis_qc(), ..Proposal::clone(proposal) };
    validator.deliver_message(PRODUCER, Message::Block(block));
    validator.deliver_message(PRODUCER, Message::Proposal(altered.into()));
    validator.deliver_message(LEADER, message);
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Vote(_))), 1);
}

/// A standby in a stall sends a block ahead of its proposal, since there is no time to fetch it.
#[test]
fn block_from_the_leader_is_admitted_before_its_proposal_despite_the_quota() {
    let (mut validator, block) = (TestNode::start_recovered(VALIDATOR), build_block(0));
    for attempt in 1..10 {
        validator.deliver_message(PRODUCER, Message::Block(build_block(attempt)));
    }
    validator.deliver_message(LEADER, Message::Block(block.clone()));
    validator.deliver_message(LEADER, create_proposal(1, block.to_ref(), &create_genesis_qc()));
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Vote(_))), 1);
}

/// The leader's size limit relies on `confirmation_count`, which only the replay checks.
#[test]
fn block_that_is_far_larger_than_its_header_states_is_not_proposed_before_its_replay() {
    let trades = Vec::from_iter((0..1_000).map(|i| FIXTURE.create_trade(&format!("t{i}"), 0, 1)));
    let batches = vec![FIXTURE.sign_batch(trades[0].buyer, Slot(9), trades)];
    for (confirmation_count, expected) in [(1_000, true), (1, false)] {
        let mut leader = TestNode::start_recovered(LEADER);
        let find_proposal = |(_, message): &(_, Message)| match message {
            Message::Proposal(proposal) => Some(proposal.signed.data),
            _ => None,
        };
        let data = leader.sent_messages.iter().find_map(find_proposal).unwrap();
        for index in 0..3 {
            let vote = Vote { data, share: FIXTURE.chain.sign_share(get_voting_key(index), &data) };
            leader.deliver_message(ValidatorIndex(index).into(), Message::Vote(vote.into()));
        }
        let header = BlockHeader {
            confirmation_count,
            payload_root: compute_payload_root(&batches),
            producer: FIXTURE.chain.get_producer(Slot(1), 0),
            ..build_block(0).header().clone()
        };
        let sender = header.producer.into();
        let message = Message::Block(FIXTURE.sign_block(header, batches.clone()));
        let actions = leader.list_actions(Event::MessageReceived { sender, message });
        let is_proposed =
            actions.iter().any(|a| matches!(a, Action::Send { message: Message::Proposal(_), .. }));
        assert_eq!(is_proposed, expected, "confirmation_count is {confirmation_count}");
    }
}
